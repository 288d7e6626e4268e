//! The record of when this node turned members away, for its status and its log.

use std::collections::VecDeque;

use parking_lot::Mutex;
use parmix_api::TurnedAway;

/// A spell ends once nobody has been turned away for this long.
const SPELL_GAP_MS: u64 = 10_000;
const MAX_SPELLS: usize = 16;

/// The latest spells of overload, oldest first.
#[derive(Default)]
pub(crate) struct Spells(Mutex<VecDeque<TurnedAway>>);

impl Spells {
    /// Notes that `ballots` were told "busy", and that `connections` were dropped unheard.
    pub(crate) fn note(&self, now_ms: u64, ballots: u64, connections: u64) {
        let mut spells = self.0.lock();
        if let Some(last) = spells.back_mut().filter(|last| now_ms < last.until_ms + SPELL_GAP_MS) {
            let has_lasted = (now_ms.saturating_sub(last.from_ms)) / SPELL_GAP_MS
                > (last.until_ms - last.from_ms) / SPELL_GAP_MS;
            last.until_ms = last.until_ms.max(now_ms);
            last.ballots += ballots;
            last.connections += connections;
            if has_lasted {
                let TurnedAway { ballots, connections, .. } = *last;
                tracing::warn!(ballots, connections, "still overloaded, and turning ballots away");
            }
            return;
        }
        tracing::warn!("overloaded: ballots are being turned away, and will be sent again");
        if spells.len() == MAX_SPELLS {
            spells.pop_front();
        }
        spells.push_back(TurnedAway { from_ms: now_ms, until_ms: now_ms, ballots, connections });
    }

    pub(crate) fn all(&self) -> Vec<TurnedAway> {
        self.0.lock().iter().copied().collect()
    }

    pub(crate) fn last_ms(&self) -> Option<u64> {
        self.0.lock().back().map(|spell| spell.until_ms)
    }
}

#[test]
fn a_quiet_gap_ends_a_spell_and_only_the_latest_are_kept() {
    let spells = Spells::default();
    spells.note(1_000, 1, 0);
    spells.note(9_000, 2, 5);
    let first = TurnedAway { from_ms: 1_000, until_ms: 9_000, ballots: 3, connections: 5 };
    assert_eq!(spells.all(), [first]);
    for minute in 1..=100 {
        spells.note(minute * 60_000, 1, 0);
    }
    assert_eq!((spells.all().len(), spells.last_ms()), (MAX_SPELLS, Some(6_000_000)));
}
