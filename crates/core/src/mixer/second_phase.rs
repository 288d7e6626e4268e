//! Most of phase two's input is made before the cutoff. Its committees fetch and decode that as it appears.

use std::collections::BTreeMap;

use parmix_crypto::{BatchId, Step};
use parmix_protocol::{Attempt, Held, Mix, Progress, Task, layout::Layout};

use super::Mixer;
use crate::{job::Job, scheduler::Routes};

/// For each track of an early mix, the positions of the batches of phase two on whose committees a server expects to be.
pub(super) type Seats = BTreeMap<BatchId, Vec<usize>>;

impl Mixer {
    /// The early parts that this server will need if the early work is kept, and nobody's speed changes.
    pub(super) fn early_parts(&mut self, progress: &Progress, mix: &Mix) -> Vec<Held> {
        let mut parts = Vec::new();
        for layout in mix.attempts().take_while(|_| mix.is_early()).map(layout_of) {
            let seats = self.second_phase.entry(layout.first_batch()).or_insert_with(|| {
                let committees = Routes::foresee_second_phase(progress, mix, layout);
                let own = committees.iter().enumerate().filter(|(_, it)| it.contains(&self.me));
                own.map(|(position, _)| position).collect()
            });
            for batch in layout.early_batches() {
                let last = Task::Shuffle { batch, step: Step(mix.phase_steps() - 1) };
                let Some(offered) = mix.accepted_offer(last) else { continue };
                parts.extend(seats.iter().filter_map(|&position| offered.held_at(position)));
            }
        }
        parts
    }

    /// Jobs that find the hints of those `parts` that are here.
    pub(super) fn hint_findings(&self, parts: &[Held]) -> Vec<Job> {
        let Some(hints) = self.disk.hints() else { return Vec::new() };
        let lacking =
            parts.iter().filter(|it| self.disk.holds(it.blob) && !hints.has(it.blob.digest));
        lacking.map(|held| Job::FindHints { task: held.task, blob: held.blob }).collect()
    }
}

fn layout_of(attempt: &Attempt) -> Layout {
    attempt.track().layout()
}
