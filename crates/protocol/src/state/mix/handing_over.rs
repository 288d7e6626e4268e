//! What servers have said of giving up their seats. No rule depends on it: it lets all nodes move work alike.

use std::sync::Arc;

use parmix_crypto::{BatchId, ServerId, Step};

use super::Mix;
use crate::{Invalid, version::WITH_SEAT_HANDOVERS};

/// A server's word that another is to take its place among those who work on one batch in one phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeatHandover {
    /// The server that says so.
    pub from: ServerId,
    /// The one that it names.
    pub to: ServerId,
}

impl Mix {
    /// The handovers for `batch` in the phase that begins with `first_step`, in their order on the board.
    pub fn handovers(&self, batch: BatchId, first_step: Step) -> &[SeatHandover] {
        let all = self.attempt_of(batch).and_then(|it| it.handovers.get(&(batch, first_step)));
        all.map_or(&[], |all| all)
    }

    pub(in crate::state) fn add_handover(
        &mut self,
        (batch, first_step): (BatchId, Step),
        handover @ SeatHandover { from, to }: SeatHandover,
    ) -> Result<(), Invalid> {
        let begins_a_phase = self.attempt_of(batch).is_some()
            && self.steps_of(batch).contains(&first_step.0)
            && first_step.0.is_multiple_of(self.phase_steps());
        let names_another = to != from && to.index() < self.round.server_count();
        if self.round.manifest().version < WITH_SEAT_HANDOVERS || !begins_a_phase || !names_another
        {
            return Err(Invalid::NoSuchSeat);
        }
        let earlier = self.handovers(batch, first_step);
        if earlier.iter().any(|it| it.from == from) {
            return Err(Invalid::Repeated);
        }
        let all = [earlier, &[handover]].concat().into();
        self.change_attempt(batch, |it| {
            Arc::make_mut(it).handovers.insert((batch, first_step), all)
        });
        Ok(())
    }
}
