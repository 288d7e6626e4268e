//! Who begins a batch's second phase in place of a server that failed in the first.
//!
//! The ring alone would hand all the batches of failed neighbours to one server, and with them their
//! later steps and their decryption to the few after it. Spreading them needs agreement on who has
//! failed, so that is read from the board and not from pulses.

use std::collections::BTreeSet;

use parmix_crypto::{ServerId, Step};

use super::first_choice;
use crate::{Mix, Progress, Task};

/// Nobody, unless `task` begins the second phase and its first choice has failed.
pub(super) fn of(progress: &Progress, task: Task) -> Option<ServerId> {
    let mix = progress.mix()?;
    let step = Step(mix.phase_steps());
    if task != (Task::Shuffle { batch: task.batch(), step }) {
        return None;
    }
    let failed = passed_over(progress, mix, Step(step.0 - 1))?;
    let is_orphan =
        |&task: &Task| first_choice(progress, task).is_some_and(|it| failed.contains(&it));
    let tasks = mix.layout().batch_ids().map(|batch| Task::Shuffle { batch, step });
    let orphans: Vec<_> = tasks.filter(is_orphan).collect();
    let place = orphans.iter().position(|&orphan| orphan == task)?;
    let working: Vec<_> = progress.round().servers().filter(|it| !failed.contains(it)).collect();
    working.get(place * working.len() / orphans.len()).copied()
}

/// The servers that the ring skipped at `step`, and that had no part in any shuffle accepted then.
///
/// Nothing if there are more than T, since liars who go out of turn can make others look skipped.
fn passed_over(progress: &Progress, mix: &Mix, step: Step) -> Option<BTreeSet<ServerId>> {
    let (mut skipped, mut active) = (BTreeSet::new(), BTreeSet::new());
    for task in mix.layout().batch_ids().map(|batch| Task::Shuffle { batch, step }) {
        let accepted = mix.accepted_offer(task)?;
        let ring = progress.round().servers().cycle().skip(first_choice(progress, task)?.index());
        skipped.extend(ring.take_while(|&server| server != accepted.work().author));
        active.extend(progress.round().servers().filter(|&server| accepted.judged_by(server)));
    }
    Some(&skipped - &active).filter(|failed| failed.len() < progress.round().threshold())
}
