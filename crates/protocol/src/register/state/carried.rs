//! The marks and shortlists that a handover carries, so that a vote can be held again on the successor (spec 5.8).

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::RoundId;

use super::{RegisterState, proposals::MAX_LISTED};
use crate::{Mark, register::Shortlists};

/// What binds the later rounds of one vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CarriedVote {
    /// Its rounds, each with its shortlists if a candidate has withdrawn from it.
    pub rounds: BTreeMap<RoundId, Option<Shortlists>>,
    /// Its marks, by ascending slot.
    pub marks: Vec<Mark>,
}

impl RegisterState {
    /// The votes that have a mark or a shortlist.
    pub(super) fn votes_to_carry(&self) -> Vec<CarriedVote> {
        let own = self.listed.iter().map(|listed| (RoundId(listed.id), listed.vote));
        let earlier = self.carried.iter().map(|(&round, &vote)| (round, vote));
        let mut votes = BTreeMap::<u16, CarriedVote>::new();
        for (round, vote) in own.chain(earlier) {
            votes.entry(vote).or_default().rounds.insert(round, self.shortlists(round).cloned());
        }
        for (&number, vote) in &mut votes {
            vote.marks = self.marks.of(number).collect();
        }
        votes.retain(|_, vote| !vote.marks.is_empty() || vote.rounds.values().any(Option::is_some));
        votes.into_values().collect()
    }

    /// These votes get numbers that none of the register's own can have.
    pub(super) fn take_over(&mut self, votes: &[CarriedVote]) -> Option<()> {
        for (position, vote) in votes.iter().enumerate() {
            let number = u16::try_from(MAX_LISTED + position).ok()?;
            for (&round, shortlists) in &vote.rounds {
                Arc::make_mut(&mut self.carried).insert(round, number);
                if let Some(shortlists) = shortlists {
                    self.shortlists.insert_mut(round, shortlists.clone());
                }
            }
            vote.marks.iter().for_each(|&mark| self.marks.insert(number, mark));
        }
        Some(())
    }
}
