//! Leaves time to name the author of a false output. That takes T+1 accusers, of whom the last is called only once the
//! first is on the board. Vouches for the true output could end the round before then.

use parmix_protocol::{Mix, OfferId, Statement, Task};

use super::Mixer;
use crate::{job::Job, scheduler::Duty, tuning::timeout::FLOOR_MS};

impl Mixer {
    /// Takes this server's finished vouches for outputs out of its duties, while it has a rival output to check, or one
    /// that it found false is still being judged. That lasts for one short wait in a round, whatever liars do.
    pub(super) fn hold_back_vouches(&mut self, mix: &Mix, mine: &mut Vec<Duty>) {
        let verdict = |id| self.done.get(&Job::Check(id)).map(|done| done.statements.as_slice());
        let is_vouch = |&duty: &Duty| {
            matches!(checked_output(duty).and_then(verdict), Some([Statement::Vouch { .. }]))
        };
        let is_unchecked_rival =
            |id: OfferId| verdict(id).is_none() && mix.offers_for(id.task).count() > 1;
        let is_false = |id| matches!(verdict(id), Some([Statement::Accuse { .. }]));
        let mut being_judged =
            self.scheduler.pending().filter_map(|(duty, ..)| checked_output(duty));
        if mine.iter().any(is_vouch)
            && (mine.iter().copied().filter_map(checked_output).any(is_unchecked_rival)
                || being_judged.any(is_false)
                || self.awaits_a_rival(mix))
            && self.scheduler_ms < *self.held_vouches_ms.get_or_insert(self.scheduler_ms) + FLOOR_MS
        {
            mine.retain(|duty| !is_vouch(duty));
        }
    }
}

fn checked_output(duty: Duty) -> Option<OfferId> {
    match duty {
        Duty::Check(id @ OfferId { task: Task::Output { .. }, .. }) => Some(id),
        _ => None,
    }
}
