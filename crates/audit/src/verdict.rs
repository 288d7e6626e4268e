//! How an audit ends, in the terms that the page puts into words.

use parmix_protocol::{Task, result::RoundResult, shortfall::Shortfall};
use parmix_record::{Error, Flaw, Signer};
use serde::Serialize;

/// Why an audit did not pass.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    /// The record is wrong.
    #[error(transparent)]
    Flaw(#[from] Flaw),
    /// No node gave a true copy of this file, which says nothing about the record.
    #[error("no node gave a true copy of {0}")]
    Unavailable(String),
    /// The record claims another protocol version, and was not checked.
    #[error("{0}")]
    OtherVersion(String),
    /// This device failed, which says nothing about the record either.
    #[error("{0}")]
    Device(String),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Flaw(flaw) => Self::Flaw(flaw),
            Error::OtherVersion(_) => Self::OtherVersion(error.to_string()),
            Error::Io { .. } | Error::Store(_) => Self::Device(error.to_string()),
        }
    }
}

/// What the page is told at the end. Each `error` is in the English of `parmix verify`.
#[derive(Debug, Serialize)]
#[serde(tag = "verdict", rename_all = "kebab-case")]
#[allow(missing_docs, reason = "the fields are those of `Flaw` and `Failure`")]
pub enum Verdict {
    /// The record passed every check. Its result is without the rankings. The shortfalls say why too few inputs aborted it.
    Right {
        result: Box<RoundResult>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        shortfalls: Vec<Shortfall>,
    },
    /// It failed this one.
    Wrong { check: &'static str, signers: Vec<Signer>, task: Option<Task>, error: String },
    /// The nodes did not give all of it.
    Unavailable { error: String },
    /// It claims another protocol version.
    OtherVersion { error: String },
    /// This device could not check it.
    Unchecked { error: String },
}

impl Verdict {
    /// That on a record which has passed.
    pub fn right(result: &RoundResult, shortfalls: Vec<Shortfall>) -> Self {
        let outcome = result.outcome.without_rankings();
        Self::Right { result: Box::new(RoundResult { outcome, ..result.clone() }), shortfalls }
    }
}

impl From<&Failure> for Verdict {
    fn from(failure: &Failure) -> Self {
        let error = failure.to_string();
        match failure {
            Failure::Flaw(flaw) => {
                let task = match flaw {
                    Flaw::FalseWork { id, .. } | Flaw::FalseBlame { id, .. } => Some(id.task),
                    _ => None,
                };
                Self::Wrong { check: flaw.check(), signers: flaw.signers(), task, error }
            }
            Failure::Unavailable(_) => Self::Unavailable { error },
            Failure::OtherVersion(_) => Self::OtherVersion { error },
            Failure::Device(_) => Self::Unchecked { error },
        }
    }
}

/// What a right record says of a receipt. See [`parmix_record::NotMixed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum Found {
    /// Its ballot is among those counted.
    Counted,
    /// Its common answers are. Its constituency was short, so its local ones were never opened.
    CountedInPart,
    /// Its ballot is in the box, which was never opened.
    Aborted,
    /// It is genuine, and its ballot is not in the record.
    Dropped,
    /// It is no receipt of this round.
    BadReceipt,
}
