//! When each moment of the round came, for the faults that wait on them.

use std::{collections::HashMap, time::Instant};

use parking_lot::{Condvar, Mutex};

use crate::{clock::shifted, workload::Moment};

/// How far the rehearsal has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum RunState {
    /// The round is under way.
    #[default]
    Playing,
    /// The round has its outcome: no new fault starts unless it is timed from the result, and those in force run their course.
    Decided,
    /// The nodes are about to be stopped.
    Over,
}

/// A moment, with the server that it concerns if it concerns one.
type Cue = (Moment, Option<usize>);

/// The moments so far.
#[derive(Default)]
pub struct Cues {
    state: Mutex<(HashMap<Cue, Instant>, RunState)>,
    changed: Condvar,
}

fn cue(moment: Moment, server: usize) -> Cue {
    (moment, matches!(moment, Moment::Offer(_)).then_some(server))
}

impl Cues {
    /// Notes when `moment` came, or will come, for `server`. Only the first call for a moment counts.
    pub fn give(&self, moment: Moment, server: usize, at: Instant) {
        self.state.lock().0.entry(cue(moment, server)).or_insert_with(|| {
            self.changed.notify_all();
            at
        });
    }

    /// When `moment` came for `server`, if it has.
    pub fn time_of(&self, moment: Moment, server: usize) -> Option<Instant> {
        self.state.lock().0.get(&cue(moment, server)).copied()
    }

    /// Moves on to `run_state`.
    pub fn reach(&self, run_state: RunState) {
        let mut state = self.state.lock();
        state.1 = state.1.max(run_state);
        self.changed.notify_all();
    }

    /// Blocks until `offset_ms` after `moment`. False if the round is decided first, unless that
    /// moment is the result.
    pub fn wait_for(&self, moment: Moment, server: usize, offset_ms: i64) -> bool {
        let cue = cue(moment, server);
        let mut state = self.state.lock();
        let awaited = |(cues, run_state): &mut (HashMap<_, _>, _)| {
            !cues.contains_key(&cue) && *run_state < RunState::Decided
        };
        self.changed.wait_while(&mut state, awaited);
        let Some(&at) = state.0.get(&cue) else { return false };
        drop(state);
        let too_late = if moment == Moment::Result { RunState::Over } else { RunState::Decided };
        self.sleep_until(shifted(at, offset_ms), too_late)
    }

    /// Blocks until `deadline`. False if the rehearsal reaches `run_state` first.
    pub fn sleep_until(&self, deadline: Instant, run_state: RunState) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_until(&mut state, |state| state.1 < run_state, deadline);
        state.1 < run_state
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_waits_for_its_own_servers_offer_and_never_starts_after_the_outcome() {
        let cues = Cues::default();
        cues.give(Moment::Offer(1), 4, Instant::now());
        cues.give(Moment::Step(1), 4, Instant::now());
        assert!(cues.wait_for(Moment::Offer(1), 4, 0) && cues.wait_for(Moment::Step(1), 5, 0));
        std::thread::scope(|scope| {
            let another_server = scope.spawn(|| cues.wait_for(Moment::Offer(1), 5, 0));
            let much_later = scope.spawn(|| cues.wait_for(Moment::Step(1), 4, i64::MAX));
            cues.reach(RunState::Decided);
            assert!(!another_server.join().unwrap() && !much_later.join().unwrap());
        });
    }
}
