//! What went wrong with one node, and with all of them.

use std::{collections::BTreeMap, fmt};

use crate::ListedRound;

const MAX_EXCERPT_CHARS: usize = 500;

/// Why one node's answer was of no use. Another node may do better.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeError {
    /// No connection, or none that lasted.
    #[error("cannot be reached: {0}")]
    Unreachable(String),
    /// It answered too late or too slowly.
    #[error("did not answer in time")]
    Slow,
    /// It answered with an HTTP error.
    #[error("answered {status}: {message}")]
    Declined {
        /// The HTTP status.
        status: u16,
        /// What it said, cut short and safe to print.
        message: String,
    },
    /// It answered with something that no honest node would.
    #[error("gave a false answer: {0}")]
    False(String),
}

/// The last fault of each node that was tried, by its address.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Failures(pub BTreeMap<String, NodeError>);

/// Why a request failed for good.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Every node was tried.
    #[error("no node gave {what}; try again later{failures}")]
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

impl NodeError {
    pub(crate) fn lie(why: impl fmt::Display) -> Self {
        Self::False(excerpt(&why.to_string()))
    }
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

/// Someone else's text, without the characters that could steer a terminal.
pub fn printable(text: &str) -> String {
    let reorders = |c| matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    text.chars().map(|c| if c.is_control() || reorders(c) { ' ' } else { c }).collect()
}

/// The [`printable`] beginning of what a node said, which may be of any length. A cut is marked.
pub fn excerpt(text: &str) -> String {
    if text.chars().nth(MAX_EXCERPT_CHARS).is_none() {
        return printable(text);
    }
    printable(&String::from_iter(text.chars().take(MAX_EXCERPT_CHARS - 1))) + "…"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_node_said_is_cut_short_and_the_cut_is_marked() {
        let winners = "Alexandra Andersson; ".repeat(30);
        assert_eq!(printable(&winners), winners);
        let said = excerpt(&format!("\u{1b}[2J{winners}"));
        assert!(said.starts_with(" [2J") && said.ends_with('…'), "{said}");
        assert_eq!(said.chars().count(), MAX_EXCERPT_CHARS);
    }
}
