//! The order in which servers are called to a duty. It follows from the board alone, so all nodes agree.
//!
//! Servers stand in a ring, and a batch moves from each server to the next. The T+1 servers that shuffle
//! a batch in one phase are its *committee*. They check each other's offers, and the second committee also
//! decrypts the batch. So whoever has a duty already holds its input, unless it stands in for another.

use std::collections::{BTreeMap, BTreeSet};

use parmix_crypto::{ServerId, Step};
use parmix_protocol::{Mix, OfferId, Progress, Task};

use super::{Duty, current};

/// Whose turn `task` is when nobody fails, once its input is accepted.
pub fn first_choice(progress: &Progress, task: Task) -> Option<ServerId> {
    let (mix, servers) = (progress.mix()?, progress.round().server_count() as u32);
    let turn = match task {
        Task::Shuffle { batch, step } if !follows_on(mix, task) => {
            batch.0 % servers + u32::from(step.0)
        }
        Task::Shuffle { step, .. } => u32::from(author_before(mix, task, step)?.0) + 1,
        Task::Share { .. } | Task::Output { .. } => {
            author_before(mix, task, Step(mix.steps()))?.0.into()
        }
    };
    Some(ServerId((turn % servers) as u16))
}

/// Whether `task` shuffles the output of one earlier shuffle, so that it can be begun in advance.
pub fn follows_on(mix: &Mix, task: Task) -> bool {
    matches!(task, Task::Shuffle { step, .. } if step.0 % mix.phase_steps() != 0)
}

/// Where in the ring each duty's order begins.
#[derive(Default)]
pub(super) struct Order {
    /// Who begins the second phase in place of failed servers. It is fixed when the first phase ends.
    stand_ins: Option<BTreeMap<Task, ServerId>>,
}

impl Order {
    pub(super) fn update(&mut self, progress: &Progress, mix: &Mix) {
        if self.stand_ins.is_none() {
            self.stand_ins = stand_ins(progress, mix);
        }
    }

    /// Every server that may do a duty, in the order in which they are called.
    pub(super) fn eligible(&self, progress: &Progress, duty: Duty) -> Vec<ServerId> {
        let first = match duty {
            Duty::Do(task) => self.turn(progress, task),
            Duty::Check(id) => Some(id.author),
        };
        let (Some(mix), Some(first)) = (progress.mix(), first) else { return Vec::new() };
        let eligible = |&server: &ServerId| {
            let fits = match duty {
                Duty::Do(task) => mix.check_distinct(OfferId { task, author: server }).is_ok(),
                Duty::Check(id) => server != id.author,
            };
            fits && !progress.blamed().contains_key(&server)
        };
        ring_from(progress, first).filter(eligible).collect()
    }

    /// Whether to check this offer although it was made out of turn. One such offer of each server is
    /// checked at each step, so that a liar gets named. Every node picks the same one: the first that is
    /// still open, and none once one of them has been accepted.
    pub(super) fn is_spot_check(&self, progress: &Progress, mix: &Mix, id: OfferId) -> bool {
        let at_this_step =
            mix.track_of(id.task.batch()).layout().batch_ids().map(|batch| match id.task {
                Task::Shuffle { step, .. } => Task::Shuffle { batch, step },
                _ => Task::Output { batch },
            });
        let out_of_turn = at_this_step.filter(|&task| {
            mix.offer(OfferId { task, ..id }).is_some()
                && self.turn(progress, task) != Some(id.author)
        });
        let (open, decided): (Vec<_>, Vec<_>) = out_of_turn.partition(|&task| mix.is_due(task));
        let won = |task| mix.accepted_offer(task).is_some_and(|it| it.id().author == id.author);
        open.first() == Some(&id.task) && !decided.into_iter().any(won)
    }

    fn turn(&self, progress: &Progress, task: Task) -> Option<ServerId> {
        let stand_in = self.stand_ins.as_ref().and_then(|stand_ins| stand_ins.get(&task));
        stand_in.copied().or_else(|| first_choice(progress, task))
    }
}

/// Who begins a batch's second phase in place of a server that failed in the first.
///
/// The ring alone would hand all the batches of failed neighbours to one server, and with them their
/// later steps and their decryption to the few after it. Spreading them needs agreement on who has
/// failed, so that is read from the board and not from heartbeats.
fn stand_ins(progress: &Progress, mix: &Mix) -> Option<BTreeMap<Task, ServerId>> {
    let step = Step(mix.phase_steps());
    let mut failed = passed_over(progress, mix, Step(step.0 - 1))?;
    // More than T servers cannot all have failed. Liars who go out of turn can make others look skipped.
    if failed.len() >= progress.round().threshold() {
        failed.clear();
    }
    let is_orphan =
        |&task: &Task| first_choice(progress, task).is_some_and(|it| failed.contains(&it));
    let tasks =
        current(mix).track().layout().batch_ids().map(|batch| Task::Shuffle { batch, step });
    let orphans: Vec<_> = tasks.filter(is_orphan).collect();
    let working: Vec<_> = progress.round().servers().filter(|it| !failed.contains(it)).collect();
    let deal = |(place, &task)| Some((task, *working.get(place * working.len() / orphans.len())?));
    orphans.iter().enumerate().map(deal).collect()
}

/// The servers that the ring skipped at `step`, and that had no part in any shuffle accepted then.
fn passed_over(progress: &Progress, mix: &Mix, step: Step) -> Option<BTreeSet<ServerId>> {
    let (mut skipped, mut active) = (BTreeSet::new(), BTreeSet::new());
    for task in current(mix).track().layout().batch_ids().map(|batch| Task::Shuffle { batch, step })
    {
        let accepted = mix.accepted_offer(task)?;
        let ring = ring_from(progress, first_choice(progress, task)?);
        skipped.extend(ring.take_while(|&server| server != accepted.id().author));
        active.extend(accepted.vouchers().union(accepted.accusers()));
    }
    Some(&skipped - &active)
}

fn ring_from(progress: &Progress, first: ServerId) -> impl Iterator<Item = ServerId> {
    progress.round().servers().cycle().skip(first.index()).take(progress.round().server_count())
}

fn author_before(mix: &Mix, task: Task, step: Step) -> Option<ServerId> {
    let before = Task::Shuffle { batch: task.batch(), step: Step(step.0.checked_sub(1)?) };
    Some(mix.accepted_offer(before)?.id().author)
}
