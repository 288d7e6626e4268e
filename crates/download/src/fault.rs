//! What went wrong with one source, and with all of them.

use std::fmt;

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

impl NodeError {
    /// A false answer, and why it is false.
    pub fn lie(why: impl fmt::Display) -> Self {
        Self::False(excerpt(&why.to_string()))
    }
}

/// No source gave a piece. This has the last fault of each, by its number.
#[derive(Clone, Debug)]
pub struct Unavailable(pub Vec<(usize, NodeError)>);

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
