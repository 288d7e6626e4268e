//! A server that has fallen behind gives up seats, one at a time. [The scheduler](crate::scheduler) says which, and to whom.

use parmix_crypto::{BatchId, Step};
use parmix_protocol::{Mix, OfferId, Progress, Statement, Task};

use super::Mixer;
use crate::{
    job::Job,
    scheduler::first_step,
    tuning::{handover::PAUSE_MS, timeout::FLOOR_MS},
};

/// This server's latest handover.
#[derive(Default)]
pub(super) struct Handing {
    /// When it last thought of one, by the scheduler's clock.
    considered_ms: u64,
    /// The batch and phase of one that is on its way to the board.
    pending: Option<(BatchId, Step)>,
}

impl Handing {
    /// Whether `job` is for the seat that is being given up. The heir would do it again.
    pub(super) fn concerns(&self, job: &Job) -> bool {
        self.pending.zip(job.task()).is_some_and(|((batch, _), task)| task.batch() == batch)
    }
}

impl Mixer {
    /// The statement that gives up a seat, if it is time for one. It is sent once: if it is lost, the seat stays.
    pub(super) fn hand_over(&mut self, progress: &Progress, mix: &Mix) -> Option<Statement> {
        let waited_ms = self.scheduler_ms - self.handing.considered_ms;
        let has_arrived = |&mut (batch, first_step): &mut _| {
            mix.handovers(batch, first_step).iter().any(|it| it.from == self.me)
        };
        self.handing.pending.take_if(|it| has_arrived(it) || waited_ms > FLOOR_MS);
        if self.handing.pending.is_some() || waited_ms < PAUSE_MS {
            return None;
        }
        self.handing.considered_ms = self.scheduler_ms;
        let (task, to) =
            self.scheduler.handover(progress, mix, |task| self.is_free_of(mix, task))?;
        let (batch, first_step) = (task.batch(), first_step(mix, task));
        self.handing.pending = Some((batch, first_step));
        Some(Statement::Handover { batch, first_step, to })
    }

    /// Whether an heir would repeat none of this server's work in the phase of the `due` shuffle.
    fn is_free_of(&self, mix: &Mix, due: Task) -> bool {
        let Task::Shuffle { batch, step } = due else { return false };
        let end = Step(first_step(mix, due).0 + mix.phase_steps());
        let permute = |step| Job::Permute { batch, step, input: None };
        self.done.range(permute(step)..permute(end)).next().is_none()
            && mix.offer(OfferId { task: due, author: self.me }).is_none()
            && !self.running.has(|job| job.task().is_some_and(|task| task.batch() == batch))
    }
}
