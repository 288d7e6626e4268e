//! `parmix issuer reissue`, and how it and `add` hand over new codes: as lines, or as a folder of letters.

use std::{iter::repeat, path::PathBuf, process::ExitCode};

use anyhow::Result;
use parmix_desk::{Ask, Done};

use super::{
    desk::{ChangeArgs, Counter, Setback},
    list::List,
    out::{self, Out},
    report::Reporter,
};

#[derive(clap::Args)]
pub struct IssueArgs {
    #[command(flatten)]
    pub change: ChangeArgs,
    /// Write letters to a new folder of this name, and do not print the links and codes
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

pub async fn reissue(args: &IssueArgs) -> Result<ExitCode> {
    let news = "has a new credential, and the old one no longer works";
    args.issue(args.open().await?, repeat(Ask::Reissue), news).await
}

impl IssueArgs {
    pub async fn open(&self) -> Result<Counter> {
        Counter::open_to_change(&self.change.members).await
    }

    /// Fails before anything is changed, if the letters could not be written afterwards.
    pub async fn issue(
        &self,
        mut counter: Counter,
        asks: impl IntoIterator<Item = Ask>,
        news: &str,
    ) -> Result<ExitCode> {
        // A letter may use any column of the members' list, and should go to the address on file.
        if self.out.is_some() && counter.list.table().headings().len() == 1 {
            match List::of_issuer(&counter.plan, counter.map.id()) {
                Ok(whole) => counter.list = counter.list.with_rows_of(&whole)?,
                Err(error) => eprintln!("Warning: the letters will have only ids: {error:#}"),
            }
        }
        let occasion = out::undated(&counter)?;
        let hosts = counter.plan.hosts(&occasion.manifest)?;
        let out = match &self.out {
            Some(name) => Some(Out::try_out(name, &counter, occasion, &hosts).await?),
            None => None,
        };
        let outcomes = counter.carry_out_all(counter.requests(&self.change.request, asks)).await;

        let output = self.change.members.output;
        let reporter =
            Reporter { news, hosts: out.is_none().then_some(&hosts), ..Reporter::of(&counter) };
        let credential = |row: usize| match outcomes.get(row)? {
            Ok(Done::Code { credential, .. }) => Some(credential.clone()),
            _ => None,
        };
        if let Some(out) = out.filter(|_| outcomes.iter().any(Result::is_ok))
            && let Err(error) = out.write(&counter, &hosts, credential)
        {
            reporter.show(
                output,
                outcomes.into_iter().map(|it| it.and(Err(Setback::Unwritten))).collect(),
            )?;
            return Err(error.context(
                "the changes are made, but their letters are not written. Mend this, and run the same command again",
            ));
        }
        reporter.show(output, outcomes)
    }
}
