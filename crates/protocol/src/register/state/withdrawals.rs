//! Candidates' withdrawals, which bind every later round of their vote (spec 5.4).

use std::sync::Arc;

use parmix_crypto::RoundId;

use super::{File, RegisterState, Standing};
use crate::{Invalid, Reason, Round, outcome::Candidate, register::Shortlists};

impl RegisterState {
    pub(super) fn withdraw_candidate(
        &mut self,
        id: RoundId,
        candidate: Candidate,
    ) -> Result<(), Invalid> {
        // A board that may still begin again could forget the withdrawal after its receipt was given.
        let standing = self.standing(id.0).filter(|_| self.has_begun);
        let shortlists = match (standing, self.file_mut(id.0)) {
            (
                Some(Standing::Approved | Standing::Open),
                Some(File::Round { round, withdrawn, .. }),
            ) => {
                candidate.election(&round.manifest().form).ok_or(Reason::Malformed)?;
                if !Arc::make_mut(withdrawn).insert(candidate) {
                    return Err(Reason::AlreadyDone.into());
                }
                Shortlists::new(&round.manifest().form, withdrawn)
            }
            (None | Some(Standing::Proposed), _) => return Err(Invalid::NotOpen),
            _ => return Err(Reason::Closed.into()),
        };
        self.shortlists.insert_mut(id, shortlists);

        // A correction that waits may have been written before this withdrawal.
        for listed in self.listed.clone().iter().filter(|it| it.standing == Standing::Proposed) {
            if self.round(RoundId(listed.id)).is_some_and(|round| !self.keeps_withdrawals(round)) {
                self.set_standing(listed.id, Standing::Void);
            }
        }
        Ok(())
    }

    /// Who may stand in later rounds of this one's vote, if anybody has withdrawn from it.
    pub fn shortlists(&self, id: RoundId) -> Option<&Shortlists> {
        self.shortlists.get(&id)
    }

    /// Whether a listed round leaves out everybody who has withdrawn from its vote.
    pub(super) fn keeps_withdrawals(&self, round: &Round) -> bool {
        self.shortlists_binding(round).all(|it| it.allow_by_titles(&round.manifest().form).is_ok())
    }

    /// Those of all rounds of a listed round's vote.
    pub(super) fn shortlists_binding(&self, round: &Round) -> impl Iterator<Item = &Shortlists> {
        let vote = self.vote_of(round.id());
        let earlier = self.shortlists.iter().filter(move |(id, _)| self.vote_of(**id) == vote);
        earlier.map(|(_, shortlists)| shortlists)
    }
}
