//! What the lies about the cutoff share: the submissions that a liar has kept, and its clock.

use std::collections::BTreeSet;

use parmix_core::closing::timers::REPEAT_MS;
use parmix_protocol::Submission;

use super::{Liar, liar::Stash};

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

    /// How long ago the cutoff was, by its clock. Before the cutoff that is negative.
    pub(super) fn past_cutoff_ms(&self) -> i64 {
        let now_ms = self.stash.lock().now_ms;
        now_ms as i64 - self.ledger.cutoff_ms() as i64
    }

    /// Whether its clock has reached the close that the manifest names.
    pub(super) fn is_past_close(&self) -> bool {
        self.stash.lock().now_ms >= self.round().manifest().times.close_ms
    }

    /// Whether to say again what it last said at `said_ms`. That is from the close to the seal, as often as an honest node.
    pub(super) fn is_time_to_repeat(&self, said_ms: fn(&mut Stash) -> &mut u64) -> bool {
        let is_closing = self.is_past_close() && !self.progress().closed();
        let stash = &mut *self.stash.lock();
        let now_ms = stash.now_ms;
        let is_due = is_closing && now_ms.abs_diff(*said_ms(stash)) >= REPEAT_MS;
        if is_due {
            *said_ms(stash) = now_ms;
        }
        is_due
    }
}
