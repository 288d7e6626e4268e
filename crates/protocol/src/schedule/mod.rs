//! Who goes when. This is policy: no promise but speed rests on it, and nodes may disagree about it.
//!
//! Servers stand in a ring. A batch moves from each server to the next, and the T servers after an
//! author check its work, so the next author already holds its input. A server that is blamed, absent
//! or late is passed over, and the second phase begins with the batches of failed servers spread evenly.

mod duty;
mod pace;
mod rota;
mod stand_in;

pub use duty::Duty;
use parmix_crypto::{ServerId, Step};
pub use rota::Rota;

use crate::{Mix, Progress, Task, Work};

/// Whose turn `task` is when nobody fails, once its input is accepted.
pub fn first_choice(progress: &Progress, task: Task) -> Option<ServerId> {
    let (mix, servers) = (progress.mix()?, progress.round().server_count() as u16);
    let turn = match task {
        Task::Shuffle { batch, step } if !follows_on(mix, task) => batch.0 + step.0,
        Task::Shuffle { step, .. } => author_before(mix, task, step)?.0 + 1,
        Task::Share { .. } | Task::Output { .. } => author_before(mix, task, Step(mix.steps()))?.0,
    };
    Some(ServerId(turn % servers))
}

/// Whether `task` shuffles just what the step before gave, so that it can be begun early.
pub fn follows_on(mix: &Mix, task: Task) -> bool {
    matches!(task, Task::Shuffle { step, .. } if step.0 % mix.phase_steps() != 0)
}

/// Every server that may do a duty, in the order in which they are called.
pub fn candidates(progress: &Progress, duty: Duty) -> Vec<ServerId> {
    let (task, first) = match duty {
        Duty::Do(task) => {
            (task, stand_in::of(progress, task).or_else(|| first_choice(progress, task)))
        }
        Duty::Check(work) => (work.task, Some(work.author)),
    };
    let (Some(mix), Some(first)) = (progress.mix(), first) else { return Vec::new() };
    let needs_key_share = !matches!(task, Task::Shuffle { .. });
    let eligible = |&server: &ServerId| {
        let fits = match duty {
            Duty::Do(task) => mix.check_distinct(Work { task, author: server }).is_ok(),
            Duty::Check(work) => server != work.author,
        };
        fits && !progress.blamed().contains_key(&server)
            && (!needs_key_share || progress.keygen().acked().contains(&server))
    };
    let ring = progress.round().servers().cycle().skip(first.index());
    ring.take(progress.round().server_count()).filter(eligible).collect()
}

/// Of the offers that a server makes out of turn at one step, one is checked all the same, so that a false
/// one is named. Every node picks the same: the first that is still open, until one is accepted.
fn is_spot_check(progress: &Progress, mix: &Mix, work: Work) -> bool {
    let at_this_step = mix.layout().batch_ids().map(|batch| match work.task {
        Task::Shuffle { step, .. } => Task::Shuffle { batch, step },
        Task::Share { .. } => Task::Share { batch },
        Task::Output { .. } => Task::Output { batch },
    });
    let out_of_turn = at_this_step.filter(|&task| {
        mix.offer(Work { task, ..work }).is_some()
            && first_choice(progress, task) != Some(work.author)
    });
    let (open, decided): (Vec<_>, Vec<_>) = out_of_turn.partition(|&task| mix.is_due(task));
    let won = |task| mix.accepted_offer(task).is_some_and(|it| it.work().author == work.author);
    open.first() == Some(&work.task) && !decided.into_iter().any(won)
}

fn author_before(mix: &Mix, task: Task, step: Step) -> Option<ServerId> {
    let before = Task::Shuffle { batch: task.batch(), step: Step(step.0.checked_sub(1)?) };
    Some(mix.accepted_offer(before)?.work().author)
}
