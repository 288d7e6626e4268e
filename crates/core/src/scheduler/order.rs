//! The order in which servers are called to a duty. It follows from the board alone, so all nodes agree.
//!
//! A batch moves along its [route](super::routes), which begins with its committee. So whoever has a duty already holds
//! its input, unless it stands in for another.

use std::collections::BTreeSet;

use parmix_crypto::{BatchId, ServerId, Step};
use parmix_protocol::{Mix, OfferId, Progress, Task, layout::Layout};

use super::{
    Duty,
    routes::{Routes, starting_at},
    speeds::Speeds,
};

/// Where on its route each duty's order begins.
#[derive(Default)]
pub(super) struct Order {
    routes: Routes,
    /// The tracks whose second phase is yet to be planned without the servers that fail in their first.
    in_phase_one: Vec<Layout>,
}

impl Order {
    pub(super) fn new(progress: &Progress, mix: &Mix) -> Self {
        let has_phase_two = |batch: BatchId| mix.steps_of(batch).contains(&mix.phase_steps());
        let layouts = mix.tracks().map(|track| track.layout());
        let in_phase_one = layouts.filter(|layout| has_phase_two(layout.first_batch())).collect();
        Self { routes: Routes::new(progress, mix), in_phase_one }
    }

    /// Stand-ins alone would hand all the batches of failed neighbours to one server, and with them their later steps
    /// and their decryption to the few after it. Spreading them needs agreement on who has failed, so that is read
    /// from the board and not from heartbeats. Returns whether any route may have changed.
    pub(super) fn update(&mut self, progress: &Progress, mix: &Mix) -> bool {
        let before = self.in_phase_one.len();
        for layout in std::mem::take(&mut self.in_phase_one) {
            match self.passed_over(mix, layout) {
                None => self.in_phase_one.push(layout),
                // More than T servers cannot all have failed. Liars who go out of turn can make others look skipped.
                Some(failed) if (1..progress.round().threshold()).contains(&failed.len()) => {
                    let speeds = Speeds::of(progress).without(&failed);
                    self.routes.plan(
                        mix,
                        layout.batch_ids().collect(),
                        Step(mix.phase_steps()),
                        &speeds,
                    );
                }
                Some(_) => {}
            }
        }
        self.in_phase_one.len() < before
    }

    pub(super) fn routes(&self) -> &Routes {
        &self.routes
    }

    /// Every server that may do a duty, in the order in which they are called.
    pub(super) fn eligible(&self, progress: &Progress, duty: Duty) -> Vec<ServerId> {
        let Some(mix) = progress.mix() else { return Vec::new() };
        let first = match duty {
            Duty::Do(task) => self.routes.first_choice(mix, task),
            Duty::Check(id) => Some(self.routes.holder(mix, id.task, id.author)),
        };
        let Some(first) = first else { return Vec::new() };
        let eligible = |&server: &ServerId| {
            let fits = match duty {
                Duty::Do(task) => mix.check_distinct(OfferId { task, author: server }).is_ok(),
                Duty::Check(id) => server != id.author,
            };
            fits && !progress.blamed().contains_key(&server)
        };
        starting_at(&self.routes.of(mix, duty.task()), first).filter(eligible).collect()
    }

    /// Of the offers that an author made out of turn for `batches` at the step of `id`, the task of the one to check. One such offer
    /// of each server is checked at each step, so that a liar gets named. Every node picks the same one: the first
    /// that is still open, and none once one of them has been accepted.
    pub(super) fn spot_check(
        &self,
        mix: &Mix,
        id: OfferId,
        batches: impl Iterator<Item = BatchId>,
    ) -> Option<Task> {
        let mut first_open = None;
        for batch in batches {
            let task = match id.task {
                Task::Shuffle { step, .. } => Task::Shuffle { batch, step },
                _ => Task::Output { batch },
            };
            if mix.offer(OfferId { task, ..id }).is_none()
                || self.routes.first_choice(mix, task) == Some(id.author)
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

    /// The servers that were skipped in a track's first phase, and that had no part in any shuffle accepted in its
    /// last step. It is `None` until that phase has ended. Early batches are too old to tell.
    fn passed_over(&self, mix: &Mix, layout: Layout) -> Option<Vec<ServerId>> {
        let (mut skipped, mut active) = (BTreeSet::new(), BTreeSet::new());
        for batch in layout.first_phase().skip(layout.early_batches().len()) {
            for step in 0..mix.phase_steps() {
                let task = Task::Shuffle { batch, step: Step(step) };
                let accepted = mix.accepted_offer(task)?;
                let route = self.routes.of(mix, task);
                let route = starting_at(&route, self.routes.first_choice(mix, task)?);
                skipped.extend(route.take_while(|&server| server != accepted.id().author));
                if step + 1 == mix.phase_steps() {
                    active.extend(accepted.vouchers().union(accepted.accusers()));
                }
            }
        }
        Some(skipped.difference(&active).copied().collect())
    }
}
