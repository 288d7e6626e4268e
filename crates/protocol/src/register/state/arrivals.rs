//! Where the person in a late slot comes from, on which the issuers must agree (spec 5.3).
//!
//! The board cannot tell whose pseudonym an addition has. An honest issuer can, and names the slot that last gave that
//! person a vote. If the other must name the same slot, both have revoked it, and no other slot's mark comes along.

use parmix_crypto::MemberId;
use rpds::HashTrieMapSync;

use super::RegisterState;
use crate::{Action, Change, Invalid, IssuerId, Pseudonym, Reason};

/// The last filled slot that each issuer has named as a person's origin.
pub(super) type Origins = HashTrieMapSync<(IssuerId, Pseudonym), MemberId>;

impl RegisterState {
    /// The person's origin by this change's issuer, once the change is made.
    fn origin_after(&self, change: &Change, person: Pseudonym) -> Option<MemberId> {
        // One issuer may move a person twice before the other moves them once.
        let named = change.origin().filter(|&slot| self.credentials.is_filled(slot));
        named.or(self.origins.get(&(change.issuer, person)).copied())
    }

    pub(super) fn note_origin(&mut self, change: &Change) {
        if let Some((_, person)) = change.arrival()
            && let Some(origin) = self.origin_after(change, person)
        {
            self.origins.insert_mut((change.issuer, person), origin);
        }
    }

    /// Succeeds unless a change that fits its slots could give a person a second vote, or another person's mark.
    pub(super) fn check_arrival(&self, change: &Change) -> Result<(), Invalid> {
        let Some((slot, person)) = change.arrival() else { return Ok(()) };
        let roll = &self.credentials;
        let latest = |issuer| roll.slots_of(issuer, person).next().map(|(slot, _)| slot);
        let may_leave = match change.action {
            Action::Move { .. } => {
                roll.is_filled(change.member) || latest(change.issuer) == Some(change.member)
            }
            Action::Return { from, .. } => {
                let own = roll.halves(from).nth(change.issuer.index());
                roll.is_filled(from) && own.is_some_and(|half| half.is_revoked())
            }
            _ => true,
        };
        if !may_leave {
            return Err(Invalid::Early);
        }

        let origin = self.origin_after(change, person);
        for (other, half) in (0..).map(IssuerId).zip(roll.halves(slot)) {
            let agrees = latest(other) == Some(slot)
                && self.origins.get(&(other, person)).copied() == origin;
            // This is final: the other issuer can name another origin only by revoking its half of the slot.
            if half.version() > 0 && !agrees {
                return Err(Reason::IssuersDiffer.into());
            }
        }
        // A mark follows a person into a pending round only by a return, and only if the round lacks it.
        let brings_mark =
            matches!(change.action, Action::Return { from, .. } if !roll.holds_member(from));
        let has_paper = |origin| self.papers_of_pending_votes(origin).next().is_some();
        if !brings_mark && origin.is_some_and(has_paper) {
            return Err(Reason::OnPaper.into());
        }
        Ok(())
    }
}
