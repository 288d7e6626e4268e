//! `parmix issuer add` and `parmix issuer move`.

use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use parmix_crypto::MemberId;
use parmix_desk::{Ask, Placing};
use parmix_protocol::constituency::ConstituencyId;

use super::{deliver::IssueArgs, desk::Counter, report::news, revoke::refuse_past_allowance};

/// The column in which the second issuer's list may have the voter numbers that the first gave.
const NUMBER_COLUMN: &str = "late_number";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    issue: IssueArgs,
    /// For the second issuer: refuse unless the first gave this voter number. A list has them in a column late_number
    #[arg(long, conflicts_with = "list")]
    number: Option<u32>,
    /// The constituency in which they are to vote, if the roll has them. A list has it in the same column as the members' list
    #[arg(long, visible_alias = "to", value_name = "NAME", conflicts_with = "list")]
    constituency: Option<String>,
    /// Add them though another member's id is the same number, as 01041 and 1041.0 are. You have checked that they are two people
    #[arg(long)]
    other_person: bool,
}

pub async fn add(args: &Args) -> Result<ExitCode> {
    let counter = args.issue.open().await?;
    counter.list.refuse_doubtful("add it from a list of its own")?;
    let (placings, news) = (args.placings(&counter)?, news(&counter, "is added"));
    args.issue.issue(counter, placings.into_iter().map(Ask::Add), news).await
}

pub async fn move_members(args: &Args) -> Result<ExitCode> {
    let counter = args.issue.open().await?;
    let asks = Vec::from_iter(args.placings(&counter)?.into_iter().map(Ask::Move));
    if let Some(exit) = refuse_past_allowance(&counter, &args.issue.change, asks.clone()).await? {
        return Ok(exit);
    }
    let news = news(&counter, "is moved, and the old code no longer works");
    args.issue.issue(counter, asks, news).await
}

impl Args {
    fn placings(&self, counter: &Counter) -> Result<Vec<Placing>> {
        let asked = self.constituencies(counter)?.into_iter().zip(self.numbers(counter)?);
        let other_person = self.other_person;
        Ok(asked
            .map(|(home, number)| Placing { home, number: number.map(MemberId), other_person })
            .collect())
    }

    /// The constituency that was given for each member.
    fn constituencies(&self, counter: &Counter) -> Result<Vec<ConstituencyId>> {
        let members = counter.list.members().len();
        let names = match (&counter.plan.constituency_column, &self.constituency) {
            (None, None) => vec![String::new(); members],
            (None, Some(_)) => bail!("this roll has no constituencies"),
            (Some(_), Some(name)) => vec![name.clone(); members],
            (Some(column), None) => counter.list.column(column)?.with_context(|| {
                format!(
                    "say where they belong, with --constituency or in a list's column {column:?}"
                )
            })?,
        };
        names.iter().map(|name| counter.constituency_called(name)).collect()
    }

    /// The voter number that was given for each member, if any.
    fn numbers(&self, counter: &Counter) -> Result<Vec<Option<u32>>> {
        let members = counter.list.members().len();
        ensure!(self.number.is_none() || members == 1, "--number is for one member at a time");
        let Some(cells) = counter.list.column(NUMBER_COLUMN)? else {
            return Ok(vec![self.number; members]);
        };
        let number = |cell: &String| {
            cell.trim().parse().with_context(|| format!("{cell:?} is no voter number"))
        };
        cells.iter().map(|cell| number(cell).map(Some)).collect()
    }
}
