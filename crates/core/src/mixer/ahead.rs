//! Jobs that a server does without being called by the scheduler, when it has no duty in the same
//! [queue](crate::scheduler::Queue).

use std::collections::BTreeMap;

use parmix_crypto::{ServerId, Step};
use parmix_protocol::{Blob, Mix, OfferId, Progress, Statement, Task};

use super::{Mixer, shares_ahead::ahead_of};
use crate::{
    job::{Job, MAX_DRAFTS},
    scheduler::{Duty, follows_on, is_chained, is_small_batch, is_spare},
};

impl Mixer {
    /// Shuffles of outputs that are not accepted yet, and whose next step will be this server's.
    pub(super) fn shuffles_ahead(&self, progress: &Progress, mix: &Mix) -> Vec<Job> {
        if is_chained(progress, mix) {
            return Vec::new();
        }
        let being_checked = mix.unsettled_offers().filter(|offered| {
            offered.accusers().is_empty() && self.scheduler.is_open(Duty::Check(offered.id()))
        });
        let being_checked =
            being_checked.filter_map(|it| Some((it.id(), *it.offer().blobs.first()?)));
        let being_proved = self.being_made(self.running.allows_pairs);
        let being_proved = being_proved.filter_map(|id| Some((id, self.early_output(id)?)));
        let mut jobs = Vec::new();
        for (id @ OfferId { task, .. }, input) in being_checked.chain(being_proved) {
            let Some(next @ Task::Shuffle { batch, step }) = task.next_step() else { continue };
            if !follows_on(mix, next)
                || is_small_batch(mix, batch)
                || !mix.is_due(task)
                || (is_spare(mix, task) && !self.running.allows_pairs)
            {
                continue;
            }
            // The next step falls to the first of the offer's checkers that may take it.
            let may_follow =
                |&author: &ServerId| mix.check_distinct(OfferId { task: next, author }).is_ok();
            let checkers = self.scheduler.candidates(progress, Duty::Check(id));
            if checkers.into_iter().find(may_follow) == Some(self.me) {
                jobs.push(Job::ShuffleAhead { batch, step, input });
            }
        }
        // The worker keeps few shuffles in memory, and would drop any more before they were used.
        let is_spare = |job: &Job| job.task().is_some_and(|task| is_spare(mix, task));
        jobs.sort_by_key(|job| {
            (!self.has_begun(mix, job), is_spare(job), job.duty().map(Duty::step))
        });
        jobs.truncate(MAX_DRAFTS - usize::from(!self.running.allows_pairs));
        jobs
    }

    /// The shuffles that are being made, if their early outputs are `of_use`.
    fn being_made(&self, of_use: bool) -> impl Iterator<Item = OfferId> {
        let calls = self.scheduler.pending().take_while(move |_| of_use);
        calls.filter_map(|(duty, author, _)| match duty {
            Duty::Do(task @ Task::Shuffle { .. }) => Some(OfferId { task, author }),
            _ => None,
        })
    }

    /// The early output of a shuffle, once it is here, unless it is in parts.
    fn early_output(&self, id: OfferId) -> Option<Blob> {
        let [held] = &self.early_outputs.of(id)[..] else { return None };
        self.disk.can_read(held.blob).then_some(held.blob)
    }

    /// Whether `job` is a shuffle or a share that has been made in advance, and has only to be released.
    pub(super) fn is_ready(&self, mix: &Mix, job: &Job) -> bool {
        if let Some(ahead) = ahead_of(mix, job) {
            return self.done.contains_key(&ahead);
        }
        let &Job::Shuffle { batch, step: step @ Step(1..) } = job else { return false };
        let before = mix.accepted_offer(Task::Shuffle { batch, step: Step(step.0 - 1) });
        let input = before.and_then(|offered| offered.offer().blobs.first());
        input
            .is_some_and(|&input| self.done.contains_key(&Job::ShuffleAhead { batch, step, input }))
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
