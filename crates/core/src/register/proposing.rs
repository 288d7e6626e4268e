//! When a register's board needs a block, and what a leader puts in it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Action, SignedChange,
    chain::{
        self, BASE_BLOCK_BYTES, Block, ENTRY_OVERHEAD, Header, MARKER_BYTES, MAX_ENTRY_BYTES,
        Proposal, Work,
    },
    register::{Act, SignedAct},
};

use super::{
    Board, RegisterCore, UnsavedVote,
    acts::Deadline,
    tip::{RoundTip, Tip, is_pending, live_rounds, note_facts, stage_to_open, takes_marks},
};
use crate::ledger::FromRegister;

/// The room for acts in one block, so that a long manifest delays no ballot.
const ACT_BYTES: usize = BASE_BLOCK_BYTES / 4;
/// The most older changes that one block copies. With the acts and the new changes, they fit in any block.
const MAX_BACKLOG: usize = 1024;
/// The most copies of new changes in one block, over all pending rounds.
const MAX_NEW_COPIES: usize = 1024;
/// What a round's section needs besides its entries: its marker, an act, and its facts in the register's section.
const SECTION_BYTES: usize = 3 * MARKER_BYTES;

/// The register's section as far as its facts, and what the rounds must repeat of it.
#[derive(Default)]
struct Own {
    entries: Vec<Bytes>,
    /// The one act that each round repeats.
    repeated: BTreeMap<RoundId, Bytes>,
    has_changes: bool,
    /// Whether it passes `begin_by_ms`.
    begins: bool,
}

impl Own {
    fn is_needed(&self) -> bool {
        self.begins || !self.entries.is_empty()
    }
}

impl RegisterCore {
    /// Whether a block is needed after the `pending` ones, which are not final yet, and how soon.
    pub fn work(&self, pending: &[Arc<Block>], clock_ms: u64) -> Work {
        let Some(mut tip) = self.leaders_tip(&self.board(), pending) else { return Work::None };
        if self.draft_own(&mut tip, clock_ms).is_needed() {
            return Work::Urgent;
        }
        let begin = Work::At(self.register.file().begin_by_ms);
        let own = if tip.state.has_begun() { Work::None } else { begin };
        live_rounds(&tip.state)
            .into_iter()
            .map(|id| tip.work_of(id, clock_ms))
            .fold(own, Work::sooner)
    }

    /// The content of this node's block after `pending`, within `room` bytes. That is at least [`BASE_BLOCK_BYTES`].
    pub fn propose(
        &self,
        pending: &[Arc<Block>],
        clock_ms: u64,
        room: usize,
    ) -> UnsavedVote<Proposal> {
        let board = self.board();
        let sections = self
            .leaders_tip(&board, pending)
            .and_then(|tip| self.draft_sections(tip, clock_ms, room));
        let entries =
            chain::join(sections.iter().flatten().map(|(chain, section)| (*chain, section)));
        let cores = board.cores.values().cloned().collect();
        UnsavedVote { cores, value: Proposal { time_ms: clock_ms, entries } }
    }

    /// The tip, without the rounds for which this node proposes nothing.
    fn leaders_tip(&self, board: &Board, pending: &[Arc<Block>]) -> Option<Tip> {
        let mut tip = self.tip(board, pending)?;
        if self.is_stopped() {
            tip.rounds.retain(|&id, _| !is_pending(&tip.state, id));
        }
        Some(tip)
    }

    /// `None` if a final block has overtaken `tip`.
    fn draft_sections(
        &self,
        mut tip: Tip,
        clock_ms: u64,
        room: usize,
    ) -> Option<Vec<(Digest, Block)>> {
        let parent = tip.state.tip();
        let mut own = self.draft_own(&mut tip, clock_ms);
        let (mut rounds, mut sections) = (live_rounds(&tip.state), Vec::new());
        let mut busy = rounds.clone();
        busy.retain(|&id| tip.work_of(id, clock_ms).is_waiting());
        // Sealed rounds may linger in any number, and an idle one must take no room.
        rounds.retain(|&id| busy.contains(&id) || is_pending(&tip.state, id));
        let mut copies = tip.copies(&own, clock_ms);
        let taken = MARKER_BYTES + room_for(&own.entries) + room_for(copies.values().flatten());
        let mut room = room.saturating_sub(taken + rounds.len() * SECTION_BYTES);

        for id in rounds {
            let Some(round) = tip.rounds.get(&id) else { continue };
            let mut copies = copies.remove(&id).unwrap_or_default();
            let copied = round.copied() + copies.len();
            room += room_for(&copies);
            copies.extend(own.repeated.remove(&id));
            // Only ballots come in bulk, and only for one round. So all later rounds together are left room for the
            // longest entry, or half of what there is.
            let is_last = busy.iter().all(|&other| other <= id);
            let left = if is_last { 0 } else { (room / 2).min(MAX_ENTRY_BYTES + ENTRY_OVERHEAD) };
            let from_register = FromRegister {
                room: (room - left).max(room_for(&copies)),
                copies,
                takes_marks: takes_marks(&tip.state, id, copied),
                opening: stage_to_open(&tip.state, id, copied),
            };
            let drafted =
                round.core.chain().draft_section(&round.pending, clock_ms, &from_register)?;
            if let Some((section, after)) = drafted.into_section() {
                let facts = note_facts(&mut tip.state, &section, &after);
                room = room.saturating_sub(section.encoded_len() - Header::LEN + room_for(&facts));
                own.entries.extend(facts);
                sections.push((id.0, section.in_view(tip.next_height)));
            }
        }
        if own.is_needed() {
            let section = Block::new(tip.state.height(), parent, clock_ms, own.entries);
            sections.insert(0, (self.register.id().0, section.in_view(tip.next_height)));
        }
        Some(sections)
    }

    /// Applies to the tip the waiting acts and changes that can go in the next block.
    fn draft_own(&self, tip: &mut Tip, clock_ms: u64) -> Own {
        let (mut acts, changes) = {
            let pools = self.pools.lock();
            (pools.acts.all(), Vec::from_iter(pools.changes.next().cloned()))
        };
        let had_begun = tip.state.has_begun();
        tip.state.begin_section(clock_ms);
        let mut own = Own { begins: tip.state.has_begun() != had_begun, ..Own::default() };
        // A restored server's new prekeys go ahead of a call, which would take one that it has lost.
        acts.sort_by_key(|(act, _)| !matches!(act.body, Act::Prekeys { .. }));
        for (act, entry) in acts {
            let must_wait = act.body.repeated_in().is_some_and(|it| own.repeated.contains_key(&it));
            if !must_wait
                && !self.takes_lost_prekey(&tip.state, &act)
                && room_for(&own.entries) + entry.len() <= ACT_BYTES
                && tip.take_act(&act, clock_ms)
            {
                own.repeated.extend(act.body.repeated_in().map(|round| (round, entry.clone())));
                own.entries.push(entry);
            }
        }
        for change in tip.changes_that_rounds_take(changes, clock_ms) {
            if tip.state.apply_change(&change).is_ok() {
                own.entries.push(change.to_entry());
                own.has_changes = true;
            }
        }
        own
    }
}

impl Tip {
    fn take_act(&mut self, act: &SignedAct, clock_ms: u64) -> bool {
        if Deadline::of(&self.state, act).is_some_and(|deadline| deadline.stops_leader(clock_ms)) {
            return false;
        }
        if let Some(round) = act.body.repeated_in() {
            let takes_it =
                |round: &RoundTip| round.core.chain().would_repeat(&round.pending, act, clock_ms);
            if !self.rounds.get(&round).is_some_and(takes_it) {
                return false;
            }
        }
        self.state.apply_new_act(act).is_ok()
    }

    /// Those of `changes` that every pending round could repeat in the next block.
    fn changes_that_rounds_take(
        &self,
        mut changes: Vec<SignedChange>,
        clock_ms: u64,
    ) -> Vec<SignedChange> {
        changes.retain(|change| self.state.allows(&change.body).is_ok());
        // A mark may follow a return and refuse the slot's next change, which therefore waits for the next block.
        let mut returns = Vec::new();
        changes.retain(|SignedChange { body, .. }| {
            let waits = body.parts().any(|part| returns.contains(&part.member));
            returns.extend(matches!(body.action, Action::Return { .. }).then_some(body.member));
            !waits
        });
        for round in self.state.pending_rounds() {
            let due = self.state.copies_due(round.id());
            match self.rounds.get(&round.id()) {
                Some(round) if !changes.is_empty() && round.copied() == due => {
                    round.core.chain().retain_takeable(&round.pending, &mut changes, clock_ms);
                }
                _ => return Vec::new(),
            }
        }
        changes.truncate(MAX_NEW_COPIES.div_ceil(self.state.pending_rounds().count() + 1));
        changes
    }

    /// Whether a round has changes or marks to repeat, and time left to do so.
    fn lags(&self, id: RoundId, round: &RoundTip, clock_ms: u64) -> bool {
        is_pending(&self.state, id)
            && round.copied() < self.state.copies_due(id)
            && clock_ms < round.core.ledger().snapshot().progress.cutoff_ms()
    }

    /// The changes that each round repeats in the next block: all the new ones, or else some older ones.
    fn copies(&self, own: &Own, clock_ms: u64) -> BTreeMap<RoundId, Vec<Bytes>> {
        let mut left = if own.has_changes { usize::MAX } else { MAX_BACKLOG };
        let mut copies = BTreeMap::new();
        for (&id, round) in &self.rounds {
            if (own.has_changes && is_pending(&self.state, id)) || self.lags(id, round, clock_ms) {
                let lacking =
                    Vec::from_iter(self.state.copies_after(id, round.copied()).take(left));
                left -= lacking.len();
                copies.insert(id, lacking);
            }
        }
        copies
    }

    fn work_of(&self, id: RoundId, clock_ms: u64) -> Work {
        let Some(round) = self.rounds.get(&id) else { return Work::None };
        let board = round.core.ledger().snapshot().progress;
        // Past its cutoff a round opens only once it is extended.
        let may_open = stage_to_open(&self.state, id, round.copied()).is_some()
            && board.may_open(clock_ms)
            && clock_ms < board.cutoff_ms();
        if may_open || self.lags(id, round, clock_ms) {
            return Work::Urgent;
        }
        round.core.chain().section_work(
            &round.pending,
            clock_ms,
            takes_marks(&self.state, id, round.copied()),
        )
    }
}

/// What entries take of a block's room.
fn room_for<'a>(entries: impl IntoIterator<Item = &'a Bytes>) -> usize {
    entries.into_iter().map(|entry| entry.len() + ENTRY_OVERHEAD).sum()
}
