//! Which jobs a server runs at the same time.

use std::collections::BTreeMap;

use parmix_protocol::Mix;

use super::{Mixer, shares_ahead::ahead_of};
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
    /// The same, beside the job in [`Lane::Whole`]. Each takes the cores that the other leaves while it reads, syncs, or
    /// works on one thread.
    Second(Queue),
    /// On one core, beside others. A small batch cannot keep several cores busy, and its jobs would
    /// otherwise wait for each other's syncs.
    Small(Queue),
    /// On what the other lanes leave of the cores, one job at a time.
    Spare,
    /// The same, beside the job in [`Lane::Spare`].
    SecondSpare,
}

impl Lane {
    fn second(self) -> Option<Self> {
        match self {
            Self::Whole(queue) => Some(Self::Second(queue)),
            Self::Spare => Some(Self::SecondSpare),
            _ => None,
        }
    }
}

impl Mixer {
    /// Notes that `job` starts, and returns its lane, unless it must wait or runs already.
    pub(super) fn admit(&mut self, mix: Option<&Mix>, job: &Job) -> Option<Lane> {
        let first = mix.map_or(Lane::Short, |mix| self.lane(mix, job));
        let second = first.second().filter(|_| self.running.allows_pairs);
        // A duty that comes while its shuffle is being proved in advance would prove it again.
        if second.is_some() && self.running.serves_duty_of(job) {
            return None;
        }
        let ahead = mix.and_then(|mix| ahead_of(mix, job));
        if ahead.is_some_and(|ahead| self.running.jobs.contains_key(&ahead)) {
            return None;
        }
        if matches!(job, Job::ShareAhead { .. }) || mix.is_some_and(|mix| is_unsigned(mix, job)) {
            let is_idle = second.is_none_or(|second| self.running.taken(second) == 0);
            return (is_idle && self.running.admit(job, first)).then_some(first);
        }
        [Some(first), second].into_iter().flatten().find(|&lane| self.running.admit(job, lane))
    }

    fn lane(&self, mix: &Mix, job: &Job) -> Lane {
        match job.duty().filter(|_| !self.is_ready(mix, job)) {
            None if matches!(job, Job::Decode { .. }) => Lane::Whole(Queue::Checking),
            None if matches!(job, Job::ShareAhead { .. }) => Lane::Whole(Queue::Making),
            None if matches!(job, Job::FindHints { .. }) => Lane::Spare,
            None => Lane::Short,
            Some(duty) if is_spare(mix, duty.task()) => Lane::Spare,
            Some(duty) if is_small(mix, job) => Lane::Small(duty.queue()),
            Some(duty) => Lane::Whole(duty.queue()),
        }
    }
}

/// Whether `job` shuffles an output that nobody has signed for. Its author can make others work in vain, so it starts
/// only when its queue is idle.
fn is_unsigned(mix: &Mix, job: &Job) -> bool {
    matches!(job, Job::Permute { input: Some(_), .. } | Job::ShuffleAhead { .. })
        && job.needs(mix).is_empty()
}

/// The jobs that have been started and have not finished.
#[derive(Default)]
pub(super) struct Running {
    jobs: BTreeMap<Job, Lane>,
    pub(super) allows_pairs: bool,
}

impl Running {
    /// Takes `job` into `lane`, unless that is full or the job runs already.
    fn admit(&mut self, job: &Job, lane: Lane) -> bool {
        let room = if matches!(lane, Lane::Small(_)) { JOBS_AT_ONCE } else { 1 };
        let fits = self.taken(lane) < room && !self.jobs.contains_key(job);
        if fits {
            self.jobs.insert(job.clone(), lane);
        }
        fits
    }

    pub(super) fn has(&self, fits: impl Fn(&Job) -> bool) -> bool {
        self.jobs.keys().any(fits)
    }

    fn serves_duty_of(&self, job: &Job) -> bool {
        job.duty().is_some_and(|duty| self.jobs.keys().any(|other| other.duty() == Some(duty)))
    }

    fn taken(&self, lane: Lane) -> usize {
        self.jobs.values().filter(|&&other| other == lane).count()
    }

    /// Once the round waits for a job that was begun in spare time, the others of its queue must not crowd it out.
    pub(super) fn promote(&mut self, mix: &Mix) {
        for (job, lane) in &mut self.jobs {
            if let Some(duty) = job.duty().filter(|duty| !is_spare(mix, duty.task())) {
                *lane = match *lane {
                    Lane::Spare => Lane::Whole(duty.queue()),
                    Lane::SecondSpare => Lane::Second(duty.queue()),
                    other => other,
                };
            }
        }
    }

    pub(super) fn finish(&mut self, job: &Job) {
        self.jobs.remove(job);
    }
}

/// Whether `job` is about one of many small batches. Others then fill its waits, so it is neither done in parts nor in advance.
pub(super) fn is_small(mix: &Mix, job: &Job) -> bool {
    job.duty().is_some_and(|duty| is_small_batch(mix, duty.task().batch()))
}
