//! The comments' first phase, in the time that the answers leave idle.
//!
//! Nobody is called to these jobs, and nobody waits for them. Each server does what would be its turn if no server
//! were late. When the answers are out, the scheduler takes the comments up wherever they are.

use parmix_protocol::{Mix, OfferId, Progress, Task};

use super::{Mixer, Plan};
use crate::{
    job::Job,
    peers::Contact,
    scheduler::{Duty, Group, Queue, current},
};

impl Mixer {
    /// The jobs for spare time, earliest step first.
    pub(super) fn spare_jobs(&self, progress: &Progress, mix: &Mix, contact: &Contact) -> Vec<Job> {
        let mut jobs = Vec::new();
        let [_, comments] = Group::both(mix);
        let due = comments.attempts().flat_map(|attempt| mix.due_in(attempt));
        for task in due.filter(|&task| is_spare(mix, task)) {
            let Task::Shuffle { batch, step } = task else { continue };
            if step.0 >= mix.phase_steps() {
                continue;
            }
            let Some(&author) = self.scheduler.candidates(progress, Duty::Do(task)).first() else {
                continue;
            };
            let id = OfferId { task, author };
            // A thin link has no time to spare, and a download would take it from the answers.
            let may_fetch = mix.blob_lens(task).iter().sum::<usize>() as u64 <= contact.quick_bytes;
            match mix.offer(id) {
                None if author == self.me && (may_fetch || step.0 == 0) => {
                    jobs.push(Job::Shuffle { batch, step });
                }
                Some(offered) if may_fetch && !offered.judged_by(self.me) => {
                    jobs.extend(self.place_among_checkers(progress, id).map(|_| Job::Check(id)));
                }
                _ => {}
            }
        }
        jobs.sort_by_key(|job| job.duty().map(|duty| (duty.step(), duty.queue() != Queue::Making)));
        jobs
    }

    /// Has the spare job pause while other queues work. If the scheduler has come to its track, it moves to its
    /// duty's queue, so that it finishes before the next job there begins.
    pub(super) fn review_spare_job(&mut self, mix: &Mix) {
        let Some(duty) = self.running.get(&Some(Queue::Spare)).and_then(Job::duty) else { return };
        if !is_spare(mix, duty.task()) && !self.running.contains_key(&Some(duty.queue())) {
            let job = self.running.remove(&Some(Queue::Spare));
            self.running.extend(job.map(|job| (Some(duty.queue()), job)));
        }
    }

    pub(super) fn pause_spare_job(&self, mix: &Mix, plan: &mut Plan) {
        let duty = self.running.get(&Some(Queue::Spare)).and_then(Job::duty);
        let is_busy = |queue| self.running.contains_key(&Some(queue));
        plan.pause_spare = duty.is_some_and(|duty| is_spare(mix, duty.task()))
            && (is_busy(Queue::Making) || is_busy(Queue::Checking));
    }
}

/// Whether `task` is of the comments, and their turn has not come.
pub(super) fn is_spare(mix: &Mix, task: Task) -> bool {
    current(mix).has_questions() && !Group::of(mix, task.batch()).has_questions()
}
