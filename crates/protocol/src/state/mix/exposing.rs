//! Two different offers by one server for one task are proof of a lie, whether or not either reached the
//! board in time.

use super::Mix;
use crate::{
    Invalid, Offer, Signed, Statement, Task, TwoOffers,
    state::blame::{Blamed, Evidence, blame},
};

impl Mix {
    /// Whether `offer` is for a task that is due or done, and names the input that the task has on this board.
    /// An honest server signs at most one such offer for a task, even if it has seen both sides of a fork.
    pub fn is_for_this_board(&self, offer: &Offer) -> bool {
        let task = offer.task;
        let last = if let Task::Share { batch } = task { Task::Output { batch } } else { task };
        (self.is_due(task) || self.author_of(last).is_some())
            && self.input_name(task) == Some(offer.input)
    }

    pub(in crate::state) fn expose(
        &self,
        TwoOffers { author, offers }: &TwoOffers,
        blamed: &mut Blamed,
    ) -> Result<(), Invalid> {
        let [(first, _), (second, _)] = offers;
        if blamed.contains_key(author) {
            return Err(Invalid::Blamed(*author));
        }
        let conflict = first != second && first.task == second.task;
        if !(conflict && self.is_for_this_board(first) && self.is_for_this_board(second)) {
            return Err(Invalid::NoEvidence(*author));
        }
        for (offer, signature) in offers.clone() {
            let signed = Signed { server: *author, body: Statement::Offer(offer), signature };
            signed.check(&self.round).map_err(|_| Invalid::NoEvidence(*author))?;
        }
        blame(blamed, *author, Evidence::TwoOffers { task: first.task });
        Ok(())
    }
}
