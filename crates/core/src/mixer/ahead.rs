//! Jobs that a server does without being called by the scheduler, when it has no duty in the same
//! [queue](crate::scheduler::Queue).

use std::collections::BTreeMap;

use parmix_crypto::{ServerId, Step};
use parmix_protocol::{Mix, OfferId, Progress, Statement, Task};

use super::{Mixer, is_small};
use crate::{
    job::{Job, MAX_DRAFTS},
    scheduler::{Duty, follows_on, is_spare},
};

impl Mixer {
    /// Shuffles of offers that are still being checked, and whose next step will be this server's.
    pub(super) fn shuffles_ahead(&self, progress: &Progress, mix: &Mix) -> Vec<Job> {
        let mut jobs = Vec::new();
        for task in mix.due() {
            let Some(next) = task.next_step().filter(|&next| follows_on(mix, next)) else {
                continue;
            };
            let may_follow =
                |&author: &ServerId| mix.check_distinct(OfferId { task: next, author }).is_ok();
            for offered in mix.offers_for(task) {
                let (check, job) = (Duty::Check(offered.id()), Job::ShuffleAhead(offered.id()));
                if is_small(mix, &job)
                    || is_spare(mix, task)
                    || !offered.accusers().is_empty()
                    || !self.scheduler.is_open(check)
                {
                    continue;
                }
                // The next step falls to the first of the offer's checkers that may take it.
                let checkers = self.scheduler.candidates(progress, check);
                if checkers.into_iter().find(may_follow) == Some(self.me) {
                    jobs.push(job);
                }
            }
        }
        // The worker keeps few shuffles in memory, and would drop any more before they were used.
        jobs.sort_by_key(|job| (!self.has_begun(mix, job), job.duty().map(Duty::step)));
        jobs.truncate(MAX_DRAFTS - 1);
        jobs
    }

    /// Whether `job` is a shuffle that has been made in advance, and has only to be released.
    pub(super) fn is_ready(&self, mix: &Mix, job: &Job) -> bool {
        let &Job::Shuffle { batch, step: Step(step @ 1..) } = job else { return false };
        let input = mix.accepted_offer(Task::Shuffle { batch, step: Step(step - 1) });
        input.is_some_and(|input| self.done.contains_key(&Job::ShuffleAhead(input.id())))
    }

    /// This server's spot checks. Each costs a download, so once one has found nothing wrong, that author is
    /// not spot-checked again in the same phase.
    pub(super) fn spot_checks(&self, progress: &Progress, mix: &Mix) -> Vec<Job> {
        if self.scheduler.spot_checks().is_empty() {
            return Vec::new();
        }
        let author_and_phase =
            |id: OfferId| (id.author, Duty::Check(id).step() / mix.phase_steps());
        let mut passed = Vec::new();
        for done in self.done.values() {
            // A spot check's vouch is never posted, which tells it from a check that was a duty.
            if let [Statement::Vouch { id, .. }] = done.statements[..]
                && done.posted_ms.is_none()
            {
                passed.push(author_and_phase(id));
            }
        }
        let wanted = self.scheduler.spot_checks().iter().filter(|&&id| {
            !passed.contains(&author_and_phase(id))
                && self.place_among_checkers(progress, id).is_some()
        });
        wanted.map(|&id| Job::Check(id)).collect()
    }
}

/// Of these checks, each author's with the lowest step. Junk that nobody can judge would otherwise all be downloaded.
pub(super) fn first_of_each_author(checks: Vec<Job>) -> Vec<Job> {
    let mut first = BTreeMap::new();
    for check in checks {
        let Job::Check(id) = check else { continue };
        let rank = (Duty::Check(id).step(), id);
        let chosen = first.entry(id.author).or_insert(rank);
        *chosen = rank.min(*chosen);
    }
    first.into_values().map(|(_, id)| Job::Check(id)).collect()
}
