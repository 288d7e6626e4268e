//! How a workload's requests are divided among players.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// One of several equal parts of a workload's requests, written as `0/2` or `1/2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub(crate) number: u32,
    pub(crate) of: u32,
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, of) = text.split_once('/').context("write a part as 0/2 or 1/2")?;
        let (number, of) = (number.parse()?, of.parse()?);
        ensure!(number < of, "parts count from 0, so there is no part {number} of {of}");
        Ok(Self { number, of })
    }
}

impl Part {
    pub(crate) const WHOLE: Self = Self { number: 0, of: 1 };

    /// Gives the `own`th thing of this part a number that no other part uses.
    pub(crate) fn among_all(self, own: usize) -> usize {
        own * self.of as usize + self.number as usize
    }

    /// Whether it has this request. A member's ballots stay together, so that one clock orders them.
    pub(crate) fn has(self, id: i64, member: Option<u32>) -> bool {
        member.map_or(id, i64::from).rem_euclid(self.of.into()) == i64::from(self.number)
    }
}
