//! Whether a server could be reached all through the closing period (spec: The word of a server that was well).

use std::ops::Range;

use super::Period;
use crate::WallTime;

/// What kept members from a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// It was down, behind, without a quorum or overloaded. That counts anywhere in the period.
    Absent,
    /// It turned a member away or kept one waiting, however briefly. That counts in the first half.
    Busy,
}

/// A server's memory of its own trouble. None of it is saved, since a restart is trouble too.
#[derive(Default)]
pub(super) struct Wellness {
    /// When the latest trouble of any kind ended.
    last_trouble_ms: u64,
    is_spoiled: bool,
}

impl Wellness {
    /// Notes trouble that lasted from one time to another, by the node's clock. Its kind counts in `counts_ms`.
    pub(super) fn note(&mut self, counts_ms: Range<u64>, from_ms: u64, until_ms: u64) {
        self.is_spoiled |= from_ms < counts_ms.end && until_ms >= counts_ms.start;
        self.last_trouble_ms = self.last_trouble_ms.max(until_ms);
    }

    /// Forgets the trouble that a fast clock dated in the future, or the mended clock would meet it again.
    pub(super) fn note_step_back(&mut self, period: Period, clock: WallTime) {
        self.last_trouble_ms = clock.unix_ms();
        self.is_spoiled &= clock.has_reached(period.close_ms);
    }

    /// Turns to the period of a later cutoff, which may have begun already.
    pub(super) fn restart(&mut self, period: Period) {
        self.is_spoiled = self.last_trouble_ms >= period.close_ms;
    }

    pub(super) fn was_well(&self) -> bool {
        !self.is_spoiled
    }
}
