//! Which blobs a server wants for its duties and for those to come, and in what order.
//!
//! Downloads go in this order, one after another while they fill the link. The first blob can then be
//! worked on while the second arrives. Each checker begins with the offer for which it is first in line:
//! that is the one that it shuffles next, and it makes every author send to one checker at a time.

use parmix_crypto::{ServerId, Step};
use parmix_protocol::{Held, Mix, OfferId, Offered, Progress, Task, layout::Layout};

use super::Mixer;
use crate::scheduler::{Duty, worth_fetching_ahead};

/// Blobs, with the task that they are wanted for and this server's place in the line for it. The place of
/// an author is 0, and its checkers follow.
type Want = (Task, usize, Vec<Held>);

impl Mixer {
    /// `expected` is `mix` with the offers that are on their way to the board.
    pub(super) fn wanted(&self, progress: &Progress, mix: &Mix, expected: &Mix) -> Vec<Held> {
        let mut wants = self.for_duties(progress, expected);
        for attempt in self.scheduler.open_tracks(mix) {
            wants.extend(self.for_second_phase(progress, mix, attempt.track().layout()));
        }
        wants.extend(self.for_combining(progress, expected));
        wants.sort_by_key(|&(task, place, _)| (Duty::Do(task).step(), place));
        wants.into_iter().flat_map(|(.., blobs)| blobs).collect()
    }

    /// For this server's own duties, and for the checks that other servers' duties will bring it.
    fn for_duties(&self, progress: &Progress, mix: &Mix) -> Vec<Want> {
        let want = |(duty, server, _): (Duty, ServerId, u64)| {
            let (task, mine) = (duty.task(), server == self.me);
            let blobs_of =
                |id| mix.offer(id).map_or_else(|| self.early_outputs.of(id), Offered::held);
            let (place, offered) = match duty {
                Duty::Do(_) if mine => (0, Vec::new()),
                Duty::Do(Task::Shuffle { .. } | Task::Output { .. }) => {
                    let id = OfferId { task, author: server };
                    (self.place_among_checkers(progress, id)?, blobs_of(id))
                }
                Duty::Check(id) if mine && mix.is_due(task) => {
                    (self.place_among_checkers(progress, id).unwrap_or(1), blobs_of(id))
                }
                _ => return None,
            };
            let input = mix.source(task)?.blobs().to_vec();
            Some((task, place, [input, offered].concat()))
        };
        let is_worth_it = worth_fetching_ahead(mix);
        self.scheduler
            .pending()
            .filter(|(duty, ..)| is_worth_it(duty.task()))
            .filter_map(want)
            .collect()
    }

    /// A batch of the second phase has a part from every batch of the first. Its committee fetches each
    /// part once that is offered, while the slowest batches are still being shuffled.
    fn for_second_phase(&self, progress: &Progress, mix: &Mix, layout: Layout) -> Vec<Want> {
        let (step, batches) = (Step(mix.phase_steps()), layout.first_phase());
        let last = |batch| Task::Shuffle { batch, step: Step(step.0 - 1) };
        if batches.clone().all(|batch| mix.accepted_offer(last(batch)).is_some()) {
            return Vec::new();
        }
        // The phase waits for the last part, so that is fetched while its offer is being checked.
        let likeliest = |task| {
            let unaccused = || mix.offers_for(task).find(|offered| offered.accusers().is_empty());
            mix.accepted_offer(task).or_else(unaccused)
        };
        let offers = Vec::from_iter(batches.clone().filter_map(|batch| likeliest(last(batch))));
        if offers.is_empty() {
            return Vec::new();
        }
        let want = |batch| {
            let task = Task::Shuffle { batch, step };
            let servers = self.scheduler.candidates(progress, Duty::Do(task));
            let place = servers.iter().take(step.0.into()).position(|&server| server == self.me)?;
            Some((
                task,
                place,
                offers
                    .iter()
                    .filter_map(|offered| offered.held_at(layout.position(batch)))
                    .collect(),
            ))
        };
        let has_phase_two = |&batch: &_| mix.steps_of(batch).contains(&step.0);
        layout.batch_ids().filter(has_phase_two).filter_map(want).collect()
    }

    /// Whoever will combine a batch's shares fetches each as it is offered.
    fn for_combining(&self, progress: &Progress, mix: &Mix) -> Vec<Want> {
        let want = |task| {
            let Task::Output { batch } = task else { return None };
            let combiners = self.scheduler.candidates(progress, Duty::Do(task));
            let shares =
                self.usable_shares(progress, mix, batch).take(progress.round().threshold());
            (combiners.first() == Some(&self.me))
                .then(|| (task, 0, shares.flat_map(Offered::held).collect()))
        };
        let due = self.scheduler.open_tracks(mix).flat_map(|attempt| mix.due_in(attempt));
        let is_worth_it = worth_fetching_ahead(mix);
        due.filter(|&task| is_worth_it(task)).filter_map(want).collect()
    }

    /// This server's place, from 1 to T, among those who are first called to check an offer.
    pub(super) fn place_among_checkers(&self, progress: &Progress, id: OfferId) -> Option<usize> {
        let checkers = self.scheduler.candidates(progress, Duty::Check(id));
        let mut first = checkers.iter().take(progress.round().threshold() - 1);
        first.position(|&server| server == self.me).map(|index| index + 1)
    }
}
