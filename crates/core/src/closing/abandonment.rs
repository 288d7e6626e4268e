//! How often a vote's pages are abandoned, when nothing is wrong (spec: Members who are missing).
//!
//! Abandonment is steady, and outages come in bursts. So the usual rate is that of the vote's better spells, and one
//! outage cannot explain another.

use std::{collections::VecDeque, ops::Range};

/// One silent page is put down to abandonment for this many that finish beside it, in a vote where few are abandoned.
pub(super) const MOST_FINISHED: usize = 16;
/// The same where very many are.
const FEWEST_FINISHED: usize = 2;
const SPELL_MS: u64 = 6000;
/// Pages that are cut off at one moment spoil two spells, so fewer than this say nothing.
const FEWEST_SPELLS: usize = 4;
const KEPT_SPELLS: usize = 100;

#[derive(Default)]
pub(super) struct Abandonment {
    /// When the next spell begins.
    next_ms: Option<u64>,
    /// For each spell in which anyone was heard for the last time, how many finished for every two who fell silent.
    spells: VecDeque<usize>,
}

impl Abandonment {
    /// Notes the next spell, if it had ended by `settled_ms`. `outcomes` gives how many of the members who were last
    /// heard in it have finished, and how many have not.
    pub(super) fn note(
        &mut self,
        settled_ms: u64,
        now_ms: u64,
        outcomes: impl FnOnce(Range<u64>) -> (usize, usize),
    ) {
        // After a pause or a step of the clock, those who finished may be forgotten already.
        let is_at_hand =
            |&from_ms: &u64| from_ms <= now_ms && settled_ms < from_ms + 3 * SPELL_MS / 2;
        let from_ms = *self.next_ms.insert(self.next_ms.filter(is_at_hand).unwrap_or(now_ms));
        if settled_ms < from_ms + SPELL_MS {
            return;
        }
        self.next_ms = Some(from_ms + SPELL_MS);
        let (finished, silent) = outcomes(from_ms..from_ms + SPELL_MS);
        if finished + silent > 0 {
            self.spells.push_front(finished.checked_div(2 * silent).unwrap_or(MOST_FINISHED));
            self.spells.truncate(KEPT_SPELLS);
        }
    }

    /// For how many members who finish one silent page is usual: twice the rate of the best quarter of the spells.
    pub(super) fn finished_per_silent(&self) -> usize {
        let mut best_first = Vec::from_iter(self.spells.iter().copied());
        best_first.sort_unstable_by(|a, b| b.cmp(a));
        let rank = best_first.len().checked_sub(FEWEST_SPELLS).map(|beyond| beyond / 4);
        let usual = rank.and_then(|rank| best_first.get(rank));
        usual.map_or(MOST_FINISHED, |&usual| usual.clamp(FEWEST_FINISHED, MOST_FINISHED))
    }
}
