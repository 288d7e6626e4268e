//! The board as it stands after the blocks that are not final yet, and the rules that leaders and voters share.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Progress, SignedChange, Stage,
    chain::{self, Block, ChainError, Section},
    register::{Fact, Kind, RegisterState, Standing},
};

use super::{Board, RegisterCore};
use crate::{Core, ledger::above};

/// The most blocks whose sections are kept. More are pending only while the board is in trouble.
const KEPT_SPLITS: usize = 8;

/// The sections of the blocks that are not final yet. Splitting hashes a whole block, and each is asked for often.
#[derive(Default)]
pub(super) struct Splits(Mutex<VecDeque<Split>>);

struct Split {
    height: u64,
    block: Digest,
    sections: Arc<[Section]>,
}

impl Splits {
    pub(super) fn of(&self, block: &Block) -> Result<Arc<[Section]>, ChainError> {
        if let Some(kept) = self.0.lock().iter().find(|kept| kept.block == block.digest()) {
            return Ok(kept.sections.clone());
        }
        let sections: Arc<[Section]> = chain::split(block)?.into();
        let (height, mut kept) = (block.header().height, self.0.lock());
        kept.push_front(Split { height, block: block.digest(), sections: sections.clone() });
        kept.truncate(KEPT_SPLITS);
        Ok(sections)
    }

    pub(super) fn forget_up_to(&self, height: u64) {
        self.0.lock().retain(|kept| kept.height > height);
    }
}

/// What the next block builds on.
pub(super) struct Tip {
    /// The height of that next block.
    pub(super) next_height: u64,
    /// A draft of the register's state.
    pub(super) state: RegisterState,
    /// The rounds whose approval is final here. One that a pending block approves has no section until then.
    pub(super) rounds: BTreeMap<RoundId, RoundTip>,
}

/// A live round, with its sections in the pending blocks.
pub(super) struct RoundTip {
    pub(super) core: Arc<Core>,
    pub(super) pending: Vec<Arc<Block>>,
    copied: OnceCell<usize>,
}

impl RoundTip {
    /// How many changes and inherited marks its chain has repeated.
    pub(super) fn copied(&self) -> usize {
        *self.copied.get_or_init(|| self.count_copies())
    }

    fn count_copies(&self) -> usize {
        let snapshot = self.core.ledger().snapshot();
        let entries = above(&self.pending, snapshot.height).flat_map(|section| section.entries());
        let copies =
            entries.filter(|entry| matches!(Kind::of(entry), Kind::Change | Kind::Inherited));
        snapshot.progress.copied() + copies.count()
    }
}

impl RegisterCore {
    /// `None` if a pending block is invalid, or has lost to a final one.
    pub(super) fn tip(&self, board: &Board, pending: &[Arc<Block>]) -> Option<Tip> {
        let rounds = board.cores.iter().map(|(&id, core)| {
            (id, RoundTip { core: core.clone(), pending: Vec::new(), copied: OnceCell::new() })
        });
        let mut tip = Tip {
            next_height: board.height + 1,
            state: board.state.clone(),
            rounds: rounds.collect(),
        };
        for block in above(pending, board.height) {
            for section in self.splits.of(block).ok()?.iter() {
                if section.chain == self.register.id().0 {
                    tip.state.apply(&section.block).ok()?;
                } else if let Some(round) = tip.rounds.get_mut(&RoundId(section.chain)) {
                    round.pending.push(Arc::new(section.block.clone()));
                }
            }
            tip.next_height = block.header().height + 1;
        }
        Some(tip)
    }
}

/// The live rounds, in the order of their sections.
pub(super) fn live_rounds(state: &RegisterState) -> Vec<RoundId> {
    state.live_rounds().map(|round| round.id()).collect()
}

pub(super) fn is_pending(state: &RegisterState, round: RoundId) -> bool {
    state.standing(round.0).is_some_and(Standing::is_pending)
}

/// Whether a round that has `copied` so many entries may take marks.
pub(super) fn takes_marks(state: &RegisterState, round: RoundId, copied: usize) -> bool {
    state.has_begun() && copied == state.copies_due(round)
}

/// The stage that an opening of `round` would begin, if the register allows one. The round has `copied` so many entries.
pub(super) fn stage_to_open(state: &RegisterState, round: RoundId, copied: usize) -> Option<u32> {
    let is_ready =
        state.standing(round.0) == Some(Standing::Approved) && copied == state.copies_due(round);
    let is_current = state.round(round).is_some_and(|round| !round.manifest().is_outdated());
    (is_ready && is_current && state.may_open(round)).then_some(state.stage() + 1)
}

/// Tells the register's draft what a round's section has brought about, and returns those facts as entries.
pub(super) fn note_facts(
    state: &mut RegisterState,
    section: &Block,
    after: &Progress,
) -> Vec<Bytes> {
    let marks = section.entries().iter().filter(|entry| Kind::of(entry) == Kind::Mark);
    let marks = marks.filter_map(|entry| SignedChange::parse(entry).ok()?.body.mark());
    let facts = [
        (Fact::Opened, after.opening().is_some()),
        (Fact::Aborted, after.stage() == Stage::Aborted),
        (Fact::Sealed, after.seal().is_some()),
        (Fact::Retired, after.is_key_retired()),
    ];
    let mut entries = Vec::new();
    for (fact, holds) in marks.map(|mark| (Fact::Marked(mark), true)).chain(facts) {
        let act = fact.about(after.round().id());
        // The state refuses a fact that it has already, and any after an abort.
        if holds && state.apply_act(&act).is_ok() {
            entries.push(act.to_entry());
        }
    }
    entries
}
