//! Jobs that a server does without being called by the scheduler, when it has no duty in the same
//! [queue](crate::scheduler::Queue).

use parmix_crypto::{ServerId, Step};
use parmix_protocol::{Mix, OfferId, Progress, Statement, Task};

use super::Mixer;
use crate::{
    job::{Job, MOST_DRAFTS},
    scheduler::{Duty, follows_on},
};

impl Mixer {
    /// Shuffles of offers that are still being checked, and whose next step will be this server's.
    pub(super) fn shuffles_ahead(&self, progress: &Progress, mix: &Mix) -> Vec<Job> {
        let shuffles = mix.due().filter_map(|task| Some((task, task.next_step()?)));
        let early = shuffles.filter(|&(_, next)| follows_on(mix, next)).flat_map(|(task, next)| {
            mix.offers_for(task).filter(move |offered| {
                let id = offered.id();
                let checkers = self.scheduler.candidates(progress, Duty::Check(id));
                let may_follow =
                    |&author: &ServerId| mix.check_distinct(OfferId { task: next, author }).is_ok();
                offered.accusers().is_empty()
                    && self.scheduler.is_open(Duty::Check(id))
                    && checkers.into_iter().find(may_follow) == Some(self.me)
            })
        });
        let mut jobs = Vec::from_iter(early.map(|offered| Job::ShuffleAhead(offered.id())));
        // The worker keeps few shuffles in memory, and would drop any more before they were used.
        jobs.sort_by_key(|job| (!self.has_begun(mix, job), job.duty().map(Duty::step)));
        jobs.truncate(MOST_DRAFTS - 1);
        jobs
    }

    /// Whether `job` is a shuffle that has been made in advance, and has only to be released.
    pub(super) fn is_ready(&self, mix: &Mix, job: &Job) -> bool {
        let &Job::Shuffle { batch, step: Step(step @ 1..) } = job else { return false };
        let input = mix.accepted_offer(Task::Shuffle { batch, step: Step(step - 1) });
        input.is_some_and(|input| self.done.contains_key(&Job::ShuffleAhead(input.id())))
    }

    /// This server's spot checks. Each costs a download, so one that finds nothing wrong is the last of that
    /// author's in its phase.
    pub(super) fn spot_checks(&self, progress: &Progress, mix: &Mix) -> Vec<Job> {
        if self.scheduler.spot_checks().is_empty() {
            return Vec::new();
        }
        let author_and_phase =
            |id: OfferId| (id.author, Duty::Check(id).step() / mix.phase_steps());
        let passed = self.done.values().filter_map(|done| match done.statements[..] {
            [Statement::Vouch { id, .. }] if done.posted_ms.is_none() => Some(author_and_phase(id)),
            _ => None,
        });
        let passed = Vec::from_iter(passed);
        let wanted = self.scheduler.spot_checks().iter().filter(|&&id| {
            !passed.contains(&author_and_phase(id))
                && self.place_among_checkers(progress, id).is_some()
        });
        wanted.map(|&id| Job::Check(id)).collect()
    }
}
