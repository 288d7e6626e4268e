//! The order in which servers are called to a duty. It follows from the board alone, so all nodes agree.
//!
//! Servers stand in a ring, and a batch moves from each server to the next. The T+1 servers that shuffle
//! a batch in one phase are its *committee*. They check each other's offers, and the second committee also
//! decrypts the batch. So whoever has a duty already holds its input, unless it stands in for another.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use parmix_crypto::{BatchId, ServerId, Step};
use parmix_protocol::{Mix, OfferId, Progress, Task, layout::Layout};

use super::{
    Duty,
    group::{Group, current, weight},
};

/// Where in the ring each batch begins. It holds until the next remix.
#[derive(Default)]
pub struct Ring {
    servers: usize,
    starts: BTreeMap<BatchId, usize>,
}

impl Ring {
    /// Spreads each group's batches so that the servers begin with equal work. All batches move on by one server a
    /// step, so the work stays even. Equal batches go to the servers in turn.
    pub fn new(progress: &Progress, mix: &Mix) -> Self {
        let (servers, mut starts) = (progress.round().server_count(), BTreeMap::new());
        for group in Group::both(mix) {
            let mut batches = Vec::from_iter(group.batch_ids());
            let first = batches.first().map_or(0, |batch| batch.index());
            batches.sort_by_key(|&batch| Reverse(weight(mix, batch)));
            // Each server's work so far, and how far round the ring from the first it is.
            let mut loads = BTreeSet::from_iter((0..servers).map(|place| (0, place)));
            for batch in batches {
                let Some((load, place)) = loads.pop_first() else { break };
                loads.insert((load + weight(mix, batch), place));
                starts.insert(batch, (first + place) % servers);
            }
        }
        Self { servers, starts }
    }

    /// Whose turn `task` is when nobody fails, once its input is accepted.
    pub fn first_choice(&self, mix: &Mix, task: Task) -> Option<ServerId> {
        let turn = match task {
            Task::Shuffle { batch, step } if !follows_on(mix, task) => {
                self.starts.get(&batch)? + step.index()
            }
            Task::Shuffle { step, .. } => author_before(mix, task, step)?.index() + 1,
            Task::Share { .. } | Task::Output { .. } => {
                author_before(mix, task, Step(mix.steps_of(task.batch()).end))?.index()
            }
        };
        Some(ServerId(turn.checked_rem(self.servers)? as u16))
    }
}

/// Whether `task` shuffles the output of one earlier shuffle, so that it can be begun in advance.
pub fn follows_on(mix: &Mix, task: Task) -> bool {
    matches!(task, Task::Shuffle { step, .. } if step.0 % mix.phase_steps() != 0)
}

/// Where in the ring each duty's order begins.
#[derive(Default)]
pub(super) struct Order {
    ring: Ring,
    /// Who begins the second phase in place of failed servers. It is fixed when a track's first phase ends.
    stand_ins: BTreeMap<Task, ServerId>,
    /// The first batches of the tracks for which that is fixed.
    past_phase_one: BTreeSet<BatchId>,
}

impl Order {
    pub(super) fn new(progress: &Progress, mix: &Mix) -> Self {
        Self { ring: Ring::new(progress, mix), ..Self::default() }
    }

    pub(super) fn update(&mut self, progress: &Progress, mix: &Mix) {
        for (position, attempt) in current(mix).attempts().enumerate() {
            let layout = attempt.track().layout();
            if !self.past_phase_one.contains(&layout.first_batch())
                && let Some(failed) = self.passed_over(progress, mix, layout)
            {
                self.past_phase_one.insert(layout.first_batch());
                self.choose_stand_ins(progress, mix, (position, layout), &failed);
            }
        }
    }

    /// Every server that may do a duty, in the order in which they are called.
    pub(super) fn eligible(&self, progress: &Progress, duty: Duty) -> Vec<ServerId> {
        let Some(mix) = progress.mix() else { return Vec::new() };
        let first = match duty {
            Duty::Do(task) => self.turn(mix, task),
            Duty::Check(id) => Some(id.author),
        };
        let Some(first) = first else { return Vec::new() };
        let eligible = |&server: &ServerId| {
            let fits = match duty {
                Duty::Do(task) => mix.check_distinct(OfferId { task, author: server }).is_ok(),
                Duty::Check(id) => server != id.author,
            };
            fits && !progress.blamed().contains_key(&server)
        };
        ring_from(progress, first).filter(eligible).collect()
    }

    /// Of the offers that an author made out of turn at the step of `id`, the task of the one to check. One such offer
    /// of each server is checked at each step, so that a liar gets named. Every node picks the same one: the first
    /// that is still open, and none once one of them has been accepted.
    pub(super) fn spot_check(&self, mix: &Mix, id: OfferId) -> Option<Task> {
        let mut first_open = None;
        for batch in Group::of(mix, id.task.batch()).batch_ids() {
            let task = match id.task {
                Task::Shuffle { step, .. } => Task::Shuffle { batch, step },
                _ => Task::Output { batch },
            };
            if mix.offer(OfferId { task, ..id }).is_none()
                || self.turn(mix, task) == Some(id.author)
            {
                continue;
            }
            if mix.is_due(task) {
                first_open.get_or_insert(task);
            } else if mix
                .accepted_offer(task)
                .is_some_and(|accepted| accepted.id().author == id.author)
            {
                return None;
            }
        }
        first_open
    }

    fn turn(&self, mix: &Mix, task: Task) -> Option<ServerId> {
        self.stand_ins.get(&task).copied().or_else(|| self.ring.first_choice(mix, task))
    }

    /// Chooses who begins a batch's second phase in place of a server that failed in the first.
    ///
    /// The ring alone would hand all the batches of failed neighbours to one server, and with them their
    /// later steps and their decryption to the few after it. Spreading them needs agreement on who has
    /// failed, so that is read from the board and not from heartbeats.
    fn choose_stand_ins(
        &mut self,
        progress: &Progress,
        mix: &Mix,
        (position, layout): (usize, Layout),
        failed: &BTreeSet<ServerId>,
    ) {
        // More than T servers cannot all have failed. Liars who go out of turn can make others look skipped.
        if failed.len() >= progress.round().threshold() {
            return;
        }
        let step = Step(mix.phase_steps());
        let mut orphans =
            Vec::from_iter(layout.batch_ids().map(|batch| Task::Shuffle { batch, step }));
        orphans.retain(|&task| {
            self.ring.first_choice(mix, task).is_some_and(|server| failed.contains(&server))
        });
        let working =
            Vec::from_iter(progress.round().servers().filter(|server| !failed.contains(server)));
        for (place, &task) in orphans.iter().enumerate() {
            // Each track begins with another server, or all would send their first orphan to the same one.
            let turn = (position + place * working.len() / orphans.len()) % working.len();
            self.stand_ins.extend(working.get(turn).map(|&server| (task, server)));
        }
    }

    /// The servers that the ring skipped in the last step of a track's first phase, and that had no part in any of its
    /// shuffles accepted then. It is `None` until that phase has ended.
    fn passed_over(
        &self,
        progress: &Progress,
        mix: &Mix,
        layout: Layout,
    ) -> Option<BTreeSet<ServerId>> {
        let (mut skipped, mut active) = (BTreeSet::new(), BTreeSet::new());
        for batch in layout.first_phase() {
            let task = Task::Shuffle { batch, step: Step(mix.phase_steps() - 1) };
            let accepted = mix.accepted_offer(task)?;
            let ring = ring_from(progress, self.ring.first_choice(mix, task)?);
            skipped.extend(ring.take_while(|&server| server != accepted.id().author));
            active.extend(accepted.vouchers().union(accepted.accusers()));
        }
        Some(&skipped - &active)
    }
}

fn ring_from(progress: &Progress, first: ServerId) -> impl Iterator<Item = ServerId> {
    progress.round().servers().cycle().skip(first.index()).take(progress.round().server_count())
}

fn author_before(mix: &Mix, task: Task, step: Step) -> Option<ServerId> {
    let before = Task::Shuffle { batch: task.batch(), step: Step(step.0.checked_sub(1)?) };
    Some(mix.accepted_offer(before)?.id().author)
}
