//! What a round repeats of its register: every change, and the paper marks of its vote's earlier rounds (spec 5.3).

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parmix_crypto::{MemberId, RoundId};
use rpds::RedBlackTreeMapSync;

use super::RegisterState;
use crate::{Change, Entry, Mark};

/// The marks of each vote that may yet have another round, by slot.
#[derive(Clone, Default)]
pub(super) struct Marks(BTreeMap<u16, RedBlackTreeMapSync<u32, Mark>>);

/// The marks that a round's vote had when the round was approved.
#[derive(Clone, Default)]
pub(super) struct Inherited {
    /// How many changes the register had then. The marks come before any later one, which they may refuse.
    after: usize,
    marks: Arc<[Mark]>,
}

impl Marks {
    pub(super) fn insert(&mut self, vote: u16, mark: Mark) {
        self.0.entry(vote).or_default().insert_mut(mark.member.0, mark);
    }

    /// A member can be moved, or revoked and added again, between an abort and the next round, and takes their paper along.
    pub(super) fn follow(&mut self, change: &Change) {
        let Some((from, (to, _))) = change.origin().zip(change.arrival()) else { return };
        for marks in self.0.values_mut() {
            if let Some(&mark) = marks.get(&from.0) {
                marks.insert_mut(to.0, Mark { member: to, ..mark });
            }
        }
    }

    pub(super) fn of(&self, vote: u16) -> impl Iterator<Item = Mark> {
        self.0.get(&vote).into_iter().flat_map(|marks| marks.values().copied())
    }

    pub(super) fn forget(&mut self, vote: u16) {
        self.0.remove(&vote);
    }
}

impl RegisterState {
    /// What a round of this vote inherits if it is approved now.
    pub(super) fn inheritance(&self, id: RoundId, vote: u16) -> Inherited {
        // A round that takes no paper can count none, so its members need their codes back.
        let takes_paper = self.round(id).is_some_and(|round| round.manifest().issuing.paper > 0);
        let marks = self.marks.of(vote).filter(|_| takes_paper);
        let marks = marks.filter(|mark| self.credentials.holds_member(mark.member));
        Inherited { after: self.changes.len(), marks: marks.collect() }
    }

    /// Whether a slot is marked in the vote of a pending round that takes paper.
    pub(super) fn has_paper_of_pending_vote(&self, slot: MemberId) -> bool {
        let rounds = self.pending_rounds().filter(|round| round.manifest().issuing.paper > 0);
        let mut votes = rounds.filter_map(|round| self.marks.0.get(&self.vote_of(round.id())?));
        votes.any(|marks| marks.contains_key(&slot.0))
    }

    fn inherited(&self, id: RoundId) -> (usize, &[Mark]) {
        self.live.get(&id.0).map_or((0, &[]), |live| (live.inherited.after, &live.inherited.marks))
    }

    /// How many entries a live round must have repeated to have caught up.
    pub fn copies_due(&self, id: RoundId) -> usize {
        self.changes.len() + self.inherited(id).1.len()
    }

    /// Those that it lacks, in order, if it has `copied` so many.
    pub fn copies_after(&self, id: RoundId, copied: usize) -> impl Iterator<Item = Bytes> {
        let (after, marks) = self.inherited(id);
        (copied..).map_while(move |position| {
            match position.checked_sub(after).map(|at| marks.get(at)) {
                None => self.changes.get(position).cloned(),
                Some(Some(mark)) => Some(Entry::inherited(*mark)),
                Some(None) => self.changes.get(position - marks.len()).cloned(),
            }
        })
    }
}
