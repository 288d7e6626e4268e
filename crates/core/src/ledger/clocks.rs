//! What a ledger does when it learns that the node's clock is wrong, or has [jumped](crate::clock_jump).

use std::sync::atomic::Ordering::SeqCst;

use super::Ledger;
use crate::clock_jump::MIN_JUMP_MS;

impl Ledger {
    /// Notes by how much this node's clock is behind most nodes'.
    pub(crate) fn note_clock(&self, now_ms: u64, behind_ms: u64) {
        let intake = &mut *self.intake.lock();
        intake.has_watched_clock |= now_ms < intake.cutoff.at_ms;
        // What was stamped by a slow clock after the cutoff keeps its stamp when the clock is mended.
        let has_passed = now_ms.saturating_add(behind_ms) >= intake.cutoff.at_ms;
        intake.behind_ms = if has_passed { behind_ms.max(intake.behind_ms) } else { behind_ms };
    }

    /// Notes that the present clock is the one that stamped all that has come since `clock_ms`.
    pub(crate) fn note_steady_since(&self, clock_ms: u64) {
        let intake = &mut *self.intake.lock();
        intake.has_watched_clock |= clock_ms < intake.cutoff.at_ms;
    }

    /// Notes how far the clock is ahead of the older one. Returns whether a deadline may have come nearer.
    pub(crate) fn note_jump(&self, ahead_ms: i64, now_ms: u64) -> bool {
        let before_ms = self.jump_ms();
        self.ahead_ms.store(ahead_ms.max(0).unsigned_abs(), SeqCst);
        let is_closed = self.snapshot.read().progress.closed();
        let (jump_ms, intake) = (self.jump_ms(), &mut *self.intake.lock());
        // Nothing can be owed after the seal, so a jump then costs no write to the journal.
        if !is_closed {
            intake.outage.note_jump(jump_ms, intake.cutoff.at_ms);
        }
        let has_passed = now_ms >= intake.cutoff.at_ms;
        intake.least_ahead_ms =
            if has_passed { ahead_ms.min(intake.least_ahead_ms) } else { ahead_ms };
        // If the gain is a correction, then what came before it was stamped by a slow clock. That goes too for a clock
        // that was set back, and only returns to where it was.
        let gained_ms = ahead_ms.abs_diff(intake.least_ahead_ms);
        if gained_ms > intake.cutoff.delta_ms() {
            intake.behind_ms = intake.behind_ms.max(gained_ms);
        }
        jump_ms + MIN_JUMP_MS <= before_ms
    }

    /// How far the clock is ahead of the older one, however little.
    pub(crate) fn ahead_ms(&self) -> u64 {
        self.ahead_ms.load(SeqCst)
    }

    /// The same if it counts as a jump, and otherwise 0.
    pub(crate) fn jump_ms(&self) -> u64 {
        Some(self.ahead_ms()).filter(|&ms| ms >= MIN_JUMP_MS).unwrap_or(0)
    }

    /// When a block may pass a deadline, by this node's clock. The cutoff and the end of an embargo wait for the older
    /// clock, since nothing can undo them.
    pub(super) fn due_ms(&self, deadline_ms: u64) -> u64 {
        let is_held = deadline_ms >= self.round.manifest().times.cutoff_ms;
        if is_held { deadline_ms.saturating_add(self.jump_ms()) } else { deadline_ms }
    }
}
