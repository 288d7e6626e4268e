//! Relayed submissions that name a version of a credential which this node's board does not have yet.
//!
//! An honest server that is a block ahead relays such submissions, so they are no sign of a lie. They cannot be
//! checked yet. Each waits here, and counts as arriving when its version becomes final.
//! Meanwhile the node does not report that it has drained, until its grace period is over.

use std::collections::BTreeMap;

use parmix_crypto::Digest;
use parmix_protocol::{Progress, Submission, chain::NodeId};

use super::Ledger;
use crate::gossip::{Gossip, Incoming};

/// How many submissions each peer may have waiting. Nothing shows that they are authentic, so a liar can fill its share.
const MAX_WAITING_PER_PEER: usize = 256;
/// Before the cutoff is near, a submission is dropped after this long. An honest server relays it again.
const LIFETIME_MS: u64 = 2000;

/// The waiting submissions of each peer, and when each arrived.
#[derive(Default)]
pub(super) struct Early(BTreeMap<NodeId, BTreeMap<Digest, (Submission, u64)>>);

impl Early {
    /// Returns false if the peer's share is full.
    pub(super) fn keep(&mut self, from: NodeId, submission: Submission, arrived_ms: u64) -> bool {
        let waiting = self.0.entry(from).or_default();
        let fits = waiting.len() < MAX_WAITING_PER_PEER;
        if fits {
            waiting.entry(submission.digest()).or_insert((submission, arrived_ms));
        }
        fits
    }

    /// Whether a submission still waits that had arrived by `by_ms`.
    pub(super) fn has_any_by(&self, by_ms: u64) -> bool {
        self.0.values().flat_map(BTreeMap::values).any(|&(_, arrived_ms)| arrived_ms <= by_ms)
    }

    /// Takes out the submissions that `board` has the keys for, each with its sender and the time of its arrival.
    fn take_checkable(&mut self, board: &Progress) -> Vec<(NodeId, Submission, u64)> {
        let mut checkable = Vec::new();
        for (&from, waiting) in &mut self.0 {
            let known = waiting
                .extract_if(.., |_, (submission, _)| !board.credentials().is_early(submission));
            for (_, (submission, arrived_ms)) in known {
                checkable.push((from, submission, arrived_ms));
            }
        }
        checkable
    }

    /// Drops the submissions that have waited too long, unless they arrived after `near_ms`.
    fn drop_old(&mut self, near_ms: u64, now_ms: u64) {
        for waiting in self.0.values_mut() {
            waiting.retain(|_, &mut (_, arrived_ms)| {
                arrived_ms >= near_ms || now_ms.abs_diff(arrived_ms) < LIFETIME_MS
            });
        }
    }
}

impl Ledger {
    /// Hears again the waiting submissions that can now be checked, and drops the old ones.
    pub(super) fn revisit_early(&self, now_ms: u64) {
        let mut ready = Vec::new();
        {
            let (state, mut intake) = (self.state.read(), self.intake.lock());
            let cutoff = intake.cutoff;
            for (from, submission, arrived_ms) in intake.early.take_checkable(state.progress()) {
                let gossip = Gossip::Submissions(submission.bytes().to_vec());
                ready.push(Incoming { from, arrived_ms: now_ms, gossip });
                // It is too late for this node to propose it, so the node leaves time for one that can.
                if now_ms > cutoff.propose_by_ms() {
                    intake.note_overflow(arrived_ms);
                }
            }
            intake.early.drop_old(cutoff.at_ms.saturating_sub(cutoff.tolerance_ms), now_ms);
        }
        if !ready.is_empty() {
            self.hear_submissions(&ready);
        }
    }
}
