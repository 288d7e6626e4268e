//! How long to wait for a server, learned from how long the others take.

use std::collections::BTreeMap;

use parmix_crypto::{BatchId, ServerId};
use parmix_protocol::{Mix, Progress, Task};

use super::{
    duty::{Duty, Queue},
    group::{current, weight},
    routes::follows_on,
    speeds,
};
use crate::tuning::timeout::{
    FLOOR_MS, JOBS_FOR_PACE, LEAST_EXCUSED_MS, SLACK, UNMEASURED_MS_PER_ROW, UNMEASURED_SLACK,
};

const POINT_BYTES: u64 = 32;

/// The times that shuffles and checks have taken. A share or an output is no more work than a shuffle,
/// and there are too few of them to learn from, so they get a shuffle's timeout.
#[derive(Default)]
pub(super) struct Timeouts {
    /// How long the largest batch that is still to be done may take, until a duty has been timed.
    unmeasured_ms: u64,
    /// The weight of that batch.
    max_weight: u64,
    shuffles: Times,
    checks: Times,
    /// When each batch's latest shuffle was offered.
    offered_ms: BTreeMap<BatchId, u64>,
    /// Each server's first small jobs.
    first_jobs: BTreeMap<ServerId, FirstJobs>,
    /// The usual time from one of those to the next.
    pace_ms: u64,
}

struct FirstJobs {
    called_ms: u64,
    count: u64,
    took_ms: u64,
}

impl Timeouts {
    /// With nothing learned, for the tracks that servers work on now.
    pub(super) fn new(progress: &Progress, mix: &Mix) -> Self {
        let (mut timeouts, mut max_rows) = (Self::default(), 0);
        for attempt in current(mix).attempts().filter(|attempt| !attempt.is_published()) {
            let layout = attempt.track().layout();
            max_rows = max_rows.max(layout.size(layout.first_batch()) as u64);
            timeouts.max_weight = timeouts.max_weight.max(weight(mix, layout.first_batch()));
        }
        let round = progress.round();
        let speed = speeds::usual(progress.speeds(), round.server_count(), round.threshold() - 1);
        // A KiB a second is about a byte a millisecond.
        let stated_ms = speed.map(|speed| timeouts.max_weight * POINT_BYTES / u64::from(speed));
        timeouts.unmeasured_ms = (UNMEASURED_MS_PER_ROW * max_rows)
            .min(stated_ms.map_or(u64::MAX, |ms| UNMEASURED_SLACK * ms));
        timeouts
    }

    /// Whether the time that `duty` took says how long any may take. One timeout serves for every batch, so it must
    /// be learned from the large ones: many small ones would make it too short for those.
    pub(super) fn learns_from(&self, mix: &Mix, duty: Duty) -> bool {
        2 * weight(mix, duty.task().batch()) >= self.max_weight
    }

    /// Notes that `server` has delivered what it was called for at `called_ms`.
    pub(super) fn note(
        &mut self,
        mix: &Mix,
        duty: Duty,
        server: ServerId,
        called_ms: u64,
        now_ms: u64,
    ) {
        match duty {
            Duty::Check(_) => self.checks.note(server, now_ms - called_ms, mix),
            Duty::Do(task @ Task::Shuffle { batch, .. }) => {
                // A shuffle that was made in advance seems to take no time, so it is timed from the offer
                // of its input.
                let input_ms =
                    self.offered_ms.insert(batch, now_ms).filter(|_| follows_on(mix, task));
                self.shuffles.note(
                    server,
                    now_ms - input_ms.unwrap_or(called_ms).min(called_ms),
                    mix,
                );
            }
            Duty::Do(_) => {}
        }
    }

    /// Notes that `server` has delivered a small job. Only its first few count: it has a queue then, whatever liars do, and
    /// the heaviest tracks come first.
    pub(super) fn note_small(&mut self, mix: &Mix, server: ServerId, called_ms: u64, now_ms: u64) {
        let first =
            self.first_jobs.entry(server).or_insert(FirstJobs { called_ms, count: 0, took_ms: 0 });
        if first.count < JOBS_FOR_PACE {
            (first.count, first.took_ms) = (first.count + 1, now_ms - first.called_ms);
            let paces = self.first_jobs.values().map(|first| first.took_ms / first.count);
            self.pace_ms = usual(paces.collect(), usize::from(mix.phase_steps()) - 1).unwrap_or(0);
        }
    }

    /// How much waiting a delivery excuses: all if its batch is large, and otherwise that batch's part of a timeout, and what any job costs.
    /// A whole timeout for each small batch would let one liar hold up a round with many constituencies for hours.
    pub(super) fn excused_ms(&self, mix: &Mix, duty: Duty) -> u64 {
        if self.learns_from(mix, duty) {
            return u64::MAX;
        }
        let weight = weight(mix, duty.task().batch());
        let part_ms = self.limit_ms(duty.queue()).saturating_mul(weight) / self.max_weight;
        LEAST_EXCUSED_MS.max(SLACK * self.pace_ms) + part_ms
    }

    /// A shorter timeout: the usual time of a shuffle plus [`FLOOR_MS`], once that time is known.
    pub(super) fn short_limit_ms(&self) -> Option<u64> {
        Some(FLOOR_MS + self.shuffles.usual_ms?)
    }

    /// How long a server may take over one duty.
    pub(super) fn limit_ms(&self, queue: Queue) -> u64 {
        let learned = |times: &Times| Some(FLOOR_MS + SLACK * times.usual_ms?);
        // The first check may wait behind a small job of either queue.
        let guess = 2 * FLOOR_MS + self.unmeasured_ms + SLACK * self.pace_ms;
        let making = learned(&self.shuffles).unwrap_or(guess);
        match queue {
            Queue::Making => making,
            Queue::Checking => learned(&self.checks).unwrap_or(guess.min(SLACK * making)),
        }
    }
}

#[derive(Default)]
pub(super) struct Times {
    sorted_ms: BTreeMap<ServerId, Vec<u64>>,
    usual_ms: Option<u64>,
}

impl Times {
    pub(super) fn note(&mut self, server: ServerId, took_ms: u64, mix: &Mix) {
        self.note_among(server, took_ms, usize::from(mix.phase_steps()) - 1);
    }

    pub(super) fn usual_ms(&self) -> Option<u64> {
        self.usual_ms
    }

    /// The usual time is that of the servers' own medians, so a server that delivers often counts once.
    fn note_among(&mut self, server: ServerId, took_ms: u64, liars: usize) {
        let own = self.sorted_ms.entry(server).or_default();
        own.insert(own.partition_point(|&other| other < took_ms), took_ms);
        let medians = self.sorted_ms.values().filter_map(|own| own.get(own.len() / 2).copied());
        self.usual_ms = usual(medians.collect(), liars);
    }
}

/// The median of one time for each server. It is never one of the quickest `liars`, who could otherwise make honest servers look late.
fn usual(mut times_ms: Vec<u64>, liars: usize) -> Option<u64> {
    times_ms.sort_unstable();
    times_ms.get(liars.max(times_ms.len() / 2)).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liars_cannot_shorten_the_timeout_however_often_they_deliver() {
        let mut times = Times::default();
        (0..30).for_each(|turn| times.note_among(ServerId(turn % 3), 0, 3));
        assert_eq!(times.usual_ms, None);
        times.note_among(ServerId(3), 1000, 3);
        assert_eq!(times.usual_ms, Some(1000));
    }
}
