//! What a round repeats of its register: every change, and the paper marks of its vote's earlier rounds (spec 5.3).

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parmix_crypto::{MemberId, RoundId};
use rpds::RedBlackTreeMapSync;

use super::RegisterState;
use crate::{Action, Change, Entry, Mark};

/// The marks of each vote that may yet have another round, by slot.
#[derive(Clone, Default)]
pub(super) struct Marks(BTreeMap<u16, RedBlackTreeMapSync<u32, Mark>>);

/// The marks that a round inherits, each with its position among the round's copies. A mark comes before any later change,
/// which it may refuse.
#[derive(Clone, Default)]
pub(super) struct Inherited(Arc<Vec<(usize, Mark)>>);

impl Marks {
    pub(super) fn insert(&mut self, vote: u16, mark: Mark) {
        self.0.entry(vote).or_default().insert_mut(mark.member.0, mark);
    }

    /// A member can be moved, or revoked and added again, after an abort, and takes their paper along.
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
        Inherited(Arc::new((self.changes.len()..).zip(marks).collect()))
    }

    /// If the last change gives a holder of a paper their vote back, each pending round of that vote inherits the mark next.
    pub(super) fn inherit_after_return(&mut self, change: &Change) {
        let slot = change.member;
        if !matches!(change.action, Action::Return { .. }) || !self.credentials.holds_member(slot) {
            return;
        }
        for (id, mark) in Vec::from_iter(self.papers_of_pending_votes(slot)) {
            let position = self.copies_due(id);
            if let Some(live) = self.live.get_mut(&id.0) {
                Arc::make_mut(&mut live.inherited.0).push((position, mark));
            }
        }
    }

    /// The pending rounds that take paper, and in whose votes a slot is marked.
    pub(super) fn papers_of_pending_votes(
        &self,
        slot: MemberId,
    ) -> impl Iterator<Item = (RoundId, Mark)> {
        let rounds = self.pending_rounds().filter(|round| round.manifest().issuing.paper > 0);
        rounds.filter_map(move |round| {
            let marks = self.marks.0.get(&self.vote_of(round.id())?)?;
            Some((round.id(), *marks.get(&slot.0)?))
        })
    }

    fn inherited(&self, id: RoundId) -> &[(usize, Mark)] {
        self.live.get(&id.0).map_or(&[], |live| &live.inherited.0)
    }

    /// How many entries a live round must have repeated to have caught up.
    pub fn copies_due(&self, id: RoundId) -> usize {
        self.changes.len() + self.inherited(id).len()
    }

    /// Those that it lacks, in order, if it has `copied` so many.
    pub fn copies_after(&self, id: RoundId, copied: usize) -> impl Iterator<Item = Bytes> {
        let marks = self.inherited(id);
        (copied..).map_while(move |position| {
            match marks.binary_search_by_key(&position, |&(position, _)| position) {
                Ok(at) => marks.get(at).map(|&(_, mark)| Entry::inherited(mark)),
                Err(marks_before) => self.changes.get(position - marks_before).cloned(),
            }
        })
    }
}
