//! The rules that nodes apply when they admit, propose and vote (spec 5.3 to 5.8).
//!
//! Replaying a final section does not apply them, since a stored board may be older than a rule.

use parmix_crypto::RoundId;

use super::{RegisterState, Standing};
use crate::{
    Change, Invalid, Reason, SignedChange,
    register::{Act, SignedAct},
};

impl RegisterState {
    /// Whether the register allows an authentic change to come next. Each pending round must allow it too.
    pub fn allows(&self, change: &Change) -> Result<(), Invalid> {
        self.fits(change)?;
        self.check_arrival(change)
    }

    /// Applies one authentic change to a draft. An error leaves the draft as it was.
    pub fn apply_change(&mut self, change: &SignedChange) -> Result<(), Invalid> {
        self.allows(&change.body)?;
        self.add_change(change);
        Ok(())
    }

    /// As [`apply_act`](Self::apply_act), for an act that is in no final block yet.
    pub fn apply_new_act(&mut self, act: &SignedAct) -> Result<(), Invalid> {
        // Only a stored board of version 4 holds one.
        if matches!(act.body, Act::Handover { .. }) {
            return Err(Reason::Malformed.into());
        }
        let mut after = self.clone();
        after.apply_act(act)?;
        // This is no final refusal: with other prekeys, the same call makes another round.
        if let (Act::Call(_), Some(called)) = (&act.body, after.listed.last())
            && self.find(called.id).is_some()
        {
            return Err(Invalid::OutOfTurn);
        }
        // A stored board may list an id twice. An act about the waiting entry would then hit the called round.
        for (before, after) in self.listed.iter().zip(after.listed.iter()) {
            let may_hold_ballots = matches!(before.standing, Standing::Open | Standing::Sealed);
            if may_hold_ballots && after.standing == Standing::Withdrawn {
                return Err(Invalid::OutOfTurn);
            }
        }
        if let Act::Approve { id, .. } = act.body
            && self.standing(id) == Some(Standing::Proposed)
            && let Some(round) = self.round(RoundId(id))
            && self.shortlists_binding(round).any(|it| it.allow(&round.manifest().form).is_err())
        {
            return Err(Reason::NotShortlisted.into());
        }
        *self = after;
        Ok(())
    }
}
