//! The cutoffs to which servers consent by themselves (spec: The allowance).
//!
//! They are fixed, so that servers which come back at different moments sign the same one.

use parmix_protocol::{Progress, manifest::Times};

use super::{
    period_ms,
    timers::{LONGEST_CALM, PATIENCE},
};
use crate::WallTime;

/// The rungs above one base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ladder {
    base_ms: u64,
    top_ms: u64,
    period_ms: u64,
}

impl Ladder {
    /// The ladder of a board. It starts afresh at each extension that was made by hand.
    pub fn of(board: &Progress) -> Self {
        Self::after(board.times(), cutoffs_ms(board))
    }

    /// The ladder after extensions to these cutoffs, in this order.
    pub fn after(times: Times, cutoffs_ms: impl IntoIterator<Item = u64>) -> Self {
        Self::all(times, cutoffs_ms).pop().unwrap_or(Self::above(times, times.cutoff_ms))
    }

    /// Whether servers may have consented to `cutoff_ms` by themselves. Such a consent outlasts its ladder.
    pub(super) fn ever_had_rung(board: &Progress, cutoff_ms: u64) -> bool {
        Self::all(board.times(), cutoffs_ms(board)).iter().any(|it| it.has_rung(cutoff_ms))
    }

    fn all(times: Times, cutoffs_ms: impl IntoIterator<Item = u64>) -> Vec<Self> {
        let mut ladders = vec![Self::above(times, times.cutoff_ms)];
        for cutoff_ms in cutoffs_ms {
            if !ladders.iter().any(|ladder| ladder.has_rung(cutoff_ms)) {
                ladders.push(Self::above(times, cutoff_ms));
            }
        }
        ladders
    }

    fn above(times: Times, base_ms: u64) -> Self {
        let end_ms = times.latest_cutoff_ms.min(base_ms + times.auto_extend_ms);
        Self { base_ms, top_ms: end_ms.saturating_sub(1), period_ms: period_ms(times) }
    }

    /// The last rung, at which the allowance ends.
    pub fn top_ms(self) -> u64 {
        self.top_ms
    }

    /// Every rung, in order. The steps grow, so that a long outage needs few consents.
    pub fn rungs(self) -> impl Iterator<Item = u64> {
        let periods = (0..u64::BITS - 2).flat_map(|doublings| [2 << doublings, 3 << doublings]);
        // The odd millisecond keeps a rung apart from the times that people choose.
        let rungs = periods.map(move |periods: u64| self.base_ms + periods * self.period_ms + 1);
        let top = Some(self.top_ms).filter(|&top_ms| top_ms > self.base_ms);
        rungs.take_while(move |&rung_ms| rung_ms < self.top_ms).chain(top)
    }

    pub(super) fn has_rung(self, cutoff_ms: u64) -> bool {
        self.rungs().any(|rung_ms| rung_ms == cutoff_ms)
    }

    /// Whether servers can still move `cutoff_ms` by themselves.
    pub(super) fn has_allowance(self, cutoff_ms: u64, clock: WallTime) -> bool {
        self.top_ms > cutoff_ms && !clock.has_reached(self.top_ms)
    }

    /// The first rung from `wanted_ms` on, if that leaves a quarter of the allowance for an outage at the new close.
    pub(super) fn spare_rung(self, wanted_ms: u64) -> Option<u64> {
        let last_ms = self.top_ms - self.top_ms.saturating_sub(self.base_ms) / 4;
        self.rungs().find(|&rung_ms| rung_ms >= wanted_ms).filter(|&rung_ms| rung_ms <= last_ms)
    }

    /// The rung to move `cutoff_ms` to: the first that leaves a calm and then a whole period, or else the top.
    ///
    /// In the calm, the extension reaches the board and members connect again. TCP doubles its pauses, so after an
    /// outage they may need as long as it lasted. That length is taken from the cutoff, on which all servers agree.
    pub(super) fn next_rung(self, cutoff_ms: u64, clock: WallTime) -> u64 {
        let calm = clock.past(cutoff_ms).unwrap_or_default().clamp(PATIENCE, LONGEST_CALM);
        let earliest_ms = clock.unix_ms() + calm.as_millis() as u64 + self.period_ms;
        self.rungs().find(|&rung_ms| rung_ms >= earliest_ms).unwrap_or(self.top_ms)
    }
}

fn cutoffs_ms(board: &Progress) -> impl Iterator<Item = u64> {
    board.extensions().iter().map(|extension| extension.cutoff_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_calm_stops_growing_at_the_longest_pause_of_tcp() {
        let ladder = Ladder { base_ms: 0, top_ms: 1_799_999, period_ms: 10_000 };
        let rung_at = |ms| ladder.next_rung(0, WallTime::from_unix_ms(ms));
        assert_eq!([246_000, 247_000, 1_790_000].map(rung_at), [320_001, 480_001, 1_799_999]);
    }
}
