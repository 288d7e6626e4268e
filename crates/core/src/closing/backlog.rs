//! Servers tell each other while a listed sender has a backlog (spec: The word, rule 2).
//!
//! One that was down when the backlog began, or does not list the sender, would otherwise make the seal with T liars.

use std::{collections::BTreeMap, time::Duration};

use parmix_crypto::ServerId;

use super::timers::{PAUSE, REPEAT_MS, Timer};

#[derive(Default)]
pub(super) struct BacklogClaims {
    /// Whether this server has seen a backlog since its last tick.
    has_seen: bool,
    repeat: Timer,
    /// When each other server last said that it sees one, by the steady clock.
    heard: BTreeMap<ServerId, Duration>,
}

impl BacklogClaims {
    pub(super) fn note_own(&mut self) {
        self.has_seen = true;
    }

    /// Whether to tell the others now. What they have told this server is never passed on.
    pub(super) fn is_due(&mut self, steady: Duration) -> bool {
        std::mem::take(&mut self.has_seen) && self.repeat.is_due(steady, REPEAT_MS)
    }

    /// Takes a claim, and returns how many servers have just made one.
    pub(super) fn hear(&mut self, from: ServerId, steady: Duration) -> usize {
        self.heard.insert(from, steady);
        self.heard.values().filter(|&&at| steady <= at + PAUSE / 2).count()
    }
}
