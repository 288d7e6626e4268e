//! Servers' signed word that they were well (spec: The word).

use parmix_crypto::ServerId;
use parmix_protocol::{Round, Signed, Word};

/// The authentic words that a node has for the close in force. It keeps T + 1 at most, since no rule asks for more.
pub(super) struct Words {
    needed: usize,
    kept: Vec<Signed<Word>>,
}

impl Words {
    pub(super) fn new(round: &Round) -> Self {
        Self { needed: round.threshold(), kept: Vec::new() }
    }

    pub(super) fn are_enough(&self) -> bool {
        self.kept.len() >= self.needed
    }

    /// Whether this server's word would bring the seal nearer.
    pub(super) fn lacks(&self, server: ServerId) -> bool {
        !self.are_enough() && self.kept.iter().all(|word| word.server != server)
    }

    pub(super) fn add(&mut self, word: Signed<Word>) {
        if self.lacks(word.server) {
            self.kept.push(word);
        }
    }

    pub(super) fn all(&self) -> &[Signed<Word>] {
        &self.kept
    }
}
