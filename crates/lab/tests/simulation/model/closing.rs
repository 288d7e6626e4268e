//! What a run owed its members at the seal (`docs/spec-closing.md`, The promise). The judge finds late inputs itself.

use parmix_protocol::Progress;

use super::{World, setup::EPOCH_MS};
use crate::scenario::{CLOSING_MS, CUTOFF_MS, DRIFT_MS, Demand};

/// With T faults the seal may wait for their views, for a voter that has just woken, and for abandoned blocks.
const PROMPT_SEAL_MS: u64 = 5000;

impl World {
    pub(super) fn check_closing(&mut self, board: &Progress) {
        let moved_ms = board.extensions().iter().map(|it| it.cutoff_ms - EPOCH_MS - CUTOFF_MS);
        self.report.extensions_ms = moved_ms.collect();
        if !self.watch.is_sealed() {
            return;
        }
        let (seal_ms, is_extended) = (self.report.seal_ms, self.watch.cutoff_ms() > CUTOFF_MS);
        if self.scenario.owes_prompt_seal() {
            assert!(!is_extended, "T faults have moved the cutoff");
            assert!(seal_ms <= PROMPT_SEAL_MS, "T faults have held up the seal for {seal_ms} ms");
            self.count("prompt seal");
        }

        // A seal with allowance left rests on words, which must be true however much has failed.
        let top_ms = self.watch.top_ms();
        let last_moment_ms = board.last_moment_ms() - EPOCH_MS;
        assert!(last_moment_ms + 1000 > top_ms, "the servers give up before the allowance ends");
        let has_words =
            CUTOFF_MS + seal_ms + DRIFT_MS < last_moment_ms && self.scenario.auto_extend_ms > 0;
        let has_recovered = self.scenario.demand > Demand::Nothing
            && self.scenario.auto_extend_ms > 0
            && self.recovered_ms + 2 * CLOSING_MS <= top_ms;
        let close_ms = if has_words || has_recovered {
            self.watch.base_ms() - CLOSING_MS
        } else if self.scenario.has_sound_period() {
            CUTOFF_MS - CLOSING_MS
        } else {
            return;
        };
        for ballot in self.cast_by(close_ms) {
            self.watch.owes_input(&ballot);
            self.count("input owed");
            if is_extended {
                self.count("input owed after an extension");
            }
        }
    }
}
