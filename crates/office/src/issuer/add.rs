//! Where members who are added or moved get their vote.

use anyhow::{Context, Result, bail, ensure};
use parmix_crypto::MemberId;
use parmix_desk::Placing;
use parmix_protocol::constituency::ConstituencyId;

use super::{desk::Counter, list::NUMBER_COLUMN};

#[derive(Default)]
pub struct Destination {
    /// One for all. Without it, each member's is in the list.
    pub constituency: Option<String>,
    /// For the second issuer: the voter number that the first must have given.
    pub number: Option<u32>,
    /// Someone has checked that they are no member under another id, however like it or unusual theirs is.
    pub other_person: bool,
    /// Someone has checked their id, though no member has one of its shape.
    pub unusual_id: bool,
}

impl Destination {
    pub(super) fn placings(&self, counter: &Counter) -> Result<Vec<Placing>> {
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
