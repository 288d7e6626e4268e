//! What the lies about the cutoff do with the submissions that a liar has kept.

use std::collections::BTreeSet;

use parmix_core::{drain::holdings::HeldList, gossip::Gossip};
use parmix_protocol::Submission;

use super::Liar;

impl Liar {
    /// Takes the unused submissions that could still become inputs, one for each member.
    pub(super) fn take_unused(&self) -> Vec<Submission> {
        let unused = std::mem::take(&mut self.stash.lock().unused);
        self.still_valid(unused)
    }

    pub(super) fn still_valid(&self, mut submissions: Vec<Submission>) -> Vec<Submission> {
        let (progress, mut members) = (self.progress(), BTreeSet::new());
        let is_authentic = |it: &Submission| it.check(self.ledger.roll(), &progress).is_ok();
        submissions.retain(|it| {
            self.ledger.decision(it).is_none() && is_authentic(it) && members.insert(it.member())
        });
        submissions
    }

    /// Signs that it held these in time.
    pub(super) fn lists(&self, submissions: &[Submission]) -> Vec<Gossip> {
        let list = |some: &[Submission]| {
            let (digests, cutoff_ms) =
                (some.iter().map(Submission::digest), self.ledger.cutoff_ms());
            HeldList::new(self.round(), self.me.into(), &self.key, cutoff_ms, digests.collect())
        };
        submissions.chunks(HeldList::MAX_DIGESTS).map(list).map(Gossip::Held).collect()
    }

    /// How long ago the cutoff was, in units of δ, which is half the tolerance.
    pub(super) fn deltas_past_cutoff(&self) -> f64 {
        let past_ms = self.stash.lock().now_ms as f64 - self.ledger.cutoff_ms() as f64;
        2.0 * past_ms / self.round().manifest().times.tolerance_ms as f64
    }
}
