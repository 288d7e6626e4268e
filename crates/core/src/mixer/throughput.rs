//! How much work a server has lately done in the time in which it had any. It tells the others, for [handovers](super::handing_over).

use std::collections::BTreeMap;

use parmix_protocol::{Mix, Task};

use super::Lane;
use crate::{
    job::Job,
    scheduler::work_unit,
    tuning::handover::{CHECK, COMBINE, ENDORSE, JOBS_FOR_RATE, PERMUTE, PROVE, SHARE},
};

/// Both sums forget a part of themselves with each job, so they cover as many jobs on any machine.
#[derive(Default)]
pub(super) struct Throughput {
    running: BTreeMap<Job, u64>,
    work: f64,
    busy_ms: f64,
    /// The time since a job last ended, as far as any was running.
    unbooked_ms: u64,
    jobs: u32,
}

impl Throughput {
    pub(super) fn begin(&mut self, mix: &Mix, job: &Job, lane: Lane) {
        let cost = match (job, job.task()) {
            _ if matches!(lane, Lane::Short | Lane::Small(_)) => return,
            (Job::Permute { .. }, _) => PERMUTE,
            (Job::Shuffle { .. } | Job::ShuffleAhead { .. }, _) => PROVE,
            (Job::Check(_), Some(Task::Shuffle { .. })) => CHECK,
            (Job::Check(_), _) => ENDORSE,
            (Job::Share { .. } | Job::ShareAhead { .. }, _) => SHARE,
            (Job::Combine { .. }, _) => COMBINE,
            _ => return,
        };
        let work = job.task().map_or(0, |task| cost * work_unit(mix, task.batch()));
        self.running.insert(job.clone(), work);
    }

    pub(super) fn pass_time(&mut self, elapsed_ms: u64) {
        if !self.running.is_empty() {
            self.unbooked_ms += elapsed_ms;
        }
    }

    pub(super) fn finish(&mut self, job: &Job, was_done: bool) {
        let Some(work) = self.running.remove(job).filter(|_| was_done) else { return };
        let kept = 1.0 - 1.0 / f64::from(JOBS_FOR_RATE);
        self.work = kept * self.work + work as f64;
        self.busy_ms = kept * self.busy_ms + std::mem::take(&mut self.unbooked_ms) as f64;
        self.jobs += 1;
    }

    /// The work in a second, once enough jobs have been timed.
    pub(super) fn rate(&self) -> Option<u32> {
        let rate = 1000.0 * self.work / (self.busy_ms + self.unbooked_ms as f64).max(1.0);
        (2 * self.jobs >= JOBS_FOR_RATE).then_some((rate as u32).max(1))
    }
}
