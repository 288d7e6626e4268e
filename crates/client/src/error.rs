//! What went wrong with one node, and with all of them.

use std::{collections::BTreeMap, fmt};

use parmix_api::register::HANDED_OVER;

use crate::{ListedRound, NodeError, excerpt};

/// The last fault of each node that was tried, by its address.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Failures(pub BTreeMap<String, NodeError>);

/// Why a request failed for good.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Every node was tried.
    #[error("no node gave {what}; {}{failures}", advice(.failures))]
    Unavailable {
        /// What was asked for.
        what: &'static str,
        /// What each node did instead.
        failures: Failures,
    },
    /// A code serves every round of its register, so it does not say which one is meant.
    #[error("{}", choice_among(.0))]
    WhichRound(Vec<ListedRound>),
    /// The manifest names a register whose board would never approve it.
    #[error("this manifest is false ({0}); get it again from the organiser")]
    Misfit(String),
    /// This machine cannot make requests.
    #[error("cannot set up HTTPS ({0}); check this machine's CA certificates")]
    Setup(String),
    /// The record could not be written.
    #[error(transparent)]
    Record(#[from] parmix_record::Error),
}

/// Whether a node says that its operator has removed the round.
pub(crate) fn is_gone(fault: &NodeError) -> bool {
    matches!(fault, NodeError::Declined { status: 410, .. })
}

fn advice(Failures(faults): &Failures) -> &'static str {
    if !faults.is_empty() && faults.values().all(is_gone) {
        return "check the round's id, or ask another node";
    }
    if 2 * faults.values().filter(|fault| is_handed_over(fault)).count() > faults.len() {
        return HANDED_OVER;
    }
    "try again later"
}

/// Whether a node says that a successor has the roll. Its words may have been cut short.
fn is_handed_over(fault: &NodeError) -> bool {
    let gist = HANDED_OVER.split(';').next().unwrap_or(HANDED_OVER);
    matches!(fault, NodeError::Declined { message, .. } if message.starts_with(gist))
}

fn choice_among(rounds: &[ListedRound]) -> String {
    if rounds.is_empty() {
        return "the servers have approved no such round yet; try again later".into();
    }
    let mut words = "say which of the register's rounds you mean, by its id:".to_owned();
    for ListedRound { id, title, is_correction, .. } in rounds {
        words += &format!(
            "\n  {id}  {}{}",
            excerpt(title),
            if *is_correction { " (corrected)" } else { "" }
        );
    }
    words
}

impl Failures {
    pub(crate) fn note(&mut self, url: &str, fault: NodeError) {
        self.0.insert(url.to_owned(), fault);
    }

    /// The error that no node gave `what`.
    pub fn of(self, what: &'static str) -> Error {
        Error::Unavailable { what, failures: self }
    }
}

impl fmt::Display for Failures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(url, fault)| write!(f, "\n  {} {fault}", excerpt(url)))
    }
}
