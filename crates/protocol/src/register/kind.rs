//! Telling entries apart without decoding them.

use super::ACT_TAG;
use crate::{
    change,
    entry::{INHERITED_TAG, OPENING_TAG},
};

/// The second byte of an [`Act::Fact`](super::Act::Fact).
const FACT_TAG: u8 = 9;

/// The kinds of entry that the rules between chains speak of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A change to a register's roll, or a round's copy of one.
    Change,
    /// A paper mark.
    Mark,
    /// A paper mark that a round inherits from an earlier one.
    Inherited,
    /// A fact about a round.
    Fact,
    /// Any other act.
    Act,
    /// A round's opening.
    Opening,
    /// A submission, a statement, a marker, or nothing valid.
    Other,
}

impl Kind {
    /// Goes by the first bytes alone.
    pub fn of(entry: &[u8]) -> Self {
        match *entry {
            [change::STAMPED_TAG, ..] => Self::Change,
            [change::TAG, ..] => Self::Mark,
            [ACT_TAG, FACT_TAG, ..] => Self::Fact,
            [ACT_TAG, ..] => Self::Act,
            [INHERITED_TAG, ..] => Self::Inherited,
            [OPENING_TAG, ..] => Self::Opening,
            _ => Self::Other,
        }
    }
}
