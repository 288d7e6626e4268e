//! The tracks that have duties now.
//!
//! With 2,000 tracks all at once, every server has queues of hundreds, and every decision has to look at them all. A few
//! dozen tracks for each server keep it just as busy. So the others wait, heaviest first, and each track that is done lets
//! one in. That follows from the board alone, so all nodes agree. See `journal/bugs/bug-913-a-queue-is-no-lateness.md`.

use std::{cmp::Reverse, collections::BTreeSet};

use parmix_crypto::BatchId;
use parmix_protocol::{Attempt, Mix, Progress};

use super::group::{current, weight};
use crate::tuning::small::TRACKS_PER_SERVER;

/// Tracks are named by their first batches.
#[derive(Default)]
pub(super) struct Window {
    room: usize,
    open: BTreeSet<BatchId>,
    /// The next one is last.
    waiting: Vec<BatchId>,
}

impl Window {
    /// For the group that servers work on now. It holds until tracks that were done have work again.
    pub(super) fn new(progress: &Progress, mix: &Mix) -> Self {
        let mut waiting = Vec::from_iter(current(mix).attempts().map(name_of));
        waiting.sort_by_cached_key(|&track| (weight(mix, track), Reverse(track)));
        let room = TRACKS_PER_SERVER * progress.round().server_count();
        Self { room, open: BTreeSet::new(), waiting }
    }

    /// Lets go of those among the `changed` tracks that are done, and fills their places.
    pub(super) fn update(&mut self, mix: &Mix, changed: &[&Attempt]) {
        let has_work = |attempt: &Attempt| mix.due_in(attempt).next().is_some();
        for attempt in changed.iter().filter(|attempt| !has_work(attempt)) {
            self.open.remove(&name_of(attempt));
        }
        while self.open.len() < self.room
            && let Some(track) = self.waiting.pop()
        {
            if mix.attempt_of(track).is_some_and(has_work) {
                self.open.insert(track);
            }
        }
    }

    /// Its tracks, in their order on the board.
    pub(super) fn attempts<'a>(&self, mix: &'a Mix) -> impl Iterator<Item = &'a Attempt> {
        self.open.iter().filter_map(|&track| mix.attempt_of(track))
    }

    pub(super) fn batches(&self, mix: &Mix) -> impl Iterator<Item = BatchId> {
        self.attempts(mix).flat_map(|attempt| attempt.track().layout().all_batches())
    }

    pub(super) fn contains(&self, mix: &Mix, batch: BatchId) -> bool {
        mix.attempt_of(batch).is_some_and(|attempt| self.open.contains(&name_of(attempt)))
    }
}

fn name_of(attempt: &Attempt) -> BatchId {
    attempt.track().layout().first_batch()
}
