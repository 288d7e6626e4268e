//! Which jobs a server runs at the same time.

use std::collections::BTreeMap;

use parmix_protocol::Mix;

use crate::{
    job::Job,
    scheduler::{Queue, is_small_batch, is_spare},
    tuning::small::JOBS_AT_ONCE,
};

/// Where a job runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// At once, since it takes next to no arithmetic.
    Short,
    /// On all cores, one job of each queue at a time.
    Whole(Queue),
    /// On one core, beside others. A small batch cannot keep several cores busy, and its jobs would
    /// otherwise wait for each other's syncs.
    Small(Queue),
    /// On what the other lanes leave of the cores, one job at a time.
    Spare,
}

/// The jobs that have been started and have not finished.
#[derive(Default)]
pub(super) struct Running(BTreeMap<Job, Lane>);

impl Running {
    /// Takes `job` into `lane`, unless that is full or the job runs already.
    pub(super) fn admit(&mut self, job: &Job, lane: Lane) -> bool {
        let room = if matches!(lane, Lane::Small(_)) { JOBS_AT_ONCE } else { 1 };
        let taken = self.0.values().filter(|&&other| other == lane).count();
        let fits = taken < room && !self.0.contains_key(job);
        if fits {
            self.0.insert(job.clone(), lane);
        }
        fits
    }

    /// Once the round waits for a job that was begun in spare time, the others of its queue must not crowd it out.
    pub(super) fn promote(&mut self, mix: &Mix) {
        for (job, lane) in self.0.iter_mut().filter(|(_, lane)| **lane == Lane::Spare) {
            if let Some(duty) = job.duty().filter(|duty| !is_spare(mix, duty.task())) {
                *lane = Lane::Whole(duty.queue());
            }
        }
    }

    pub(super) fn finish(&mut self, job: &Job) {
        self.0.remove(job);
    }
}

/// Whether `job` is about one of many small batches. Others then fill its waits, so it is neither done in parts nor in advance.
pub(super) fn is_small(mix: &Mix, job: &Job) -> bool {
    job.duty().is_some_and(|duty| is_small_batch(mix, duty.task().batch()))
}
