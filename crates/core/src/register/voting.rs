//! What a node votes for on a register's board. Each round judges its own section, and the rules between chains are here.

use std::sync::Arc;

use bytes::Bytes;
use parmix_crypto::RoundId;
use parmix_protocol::{
    Entry, Invalid, Reason, SignedChange,
    chain::{Block, Verdict},
    register::{Kind, RegisterState, SignedAct},
};

use super::{
    Board, RegisterCore, UnsavedVote,
    acts::Deadline,
    tip::{is_pending, live_rounds, note_facts, stage_to_open, takes_marks},
};
use crate::closing::timers::LOOK_AGAIN_MS;

/// What the register's section asks of the others.
#[derive(Default)]
struct Demands<'a> {
    has_changes: bool,
    /// The one act that each round must repeat.
    repeated: Vec<(RoundId, &'a Bytes)>,
    facts: &'a [Bytes],
}

fn reject(why: impl std::fmt::Display) -> Verdict {
    tracing::warn!(%why, "refusing a proposed block");
    Verdict::Reject
}

fn require(holds: bool, or_else: &str) -> Result<(), Verdict> {
    if holds { Ok(()) } else { Err(reject(or_else)) }
}

impl RegisterCore {
    /// Whether to vote for `block` after `pending`.
    pub fn vote(
        &self,
        pending: &[Arc<Block>],
        block: &Block,
        clock_ms: u64,
    ) -> UnsavedVote<Verdict> {
        let board = self.board();
        let value = self.judge(&board, pending, block, clock_ms).err().unwrap_or(Verdict::Accept);
        UnsavedVote { cores: board.cores.values().cloned().collect(), value }
    }

    fn judge(
        &self,
        board: &Board,
        pending: &[Arc<Block>],
        block: &Block,
        clock_ms: u64,
    ) -> Result<(), Verdict> {
        if block.header().height <= board.height {
            return if board.tip == Some(block.digest()) { Ok(()) } else { Err(Verdict::Reject) };
        }
        let mut tip = self.tip(board, pending).ok_or(Verdict::Reject)?;
        let sections = self.splits.of(block).map_err(reject)?;
        let mut sections = sections.iter().peekable();
        let demands = match sections.next_if(|section| section.chain == self.register.id().0) {
            Some(own) => judge_own(self, &mut tip.state, &own.block, clock_ms)?,
            None => Demands::default(),
        };
        let mut facts = Vec::new();
        for id in live_rounds(&tip.state) {
            let Some(section) = sections.next_if(|section| section.chain == id.0) else {
                let lacks_changes = demands.has_changes && is_pending(&tip.state, id);
                require(
                    !lacks_changes && demands.act_of(id).is_none(),
                    "a round lacks its copies",
                )?;
                continue;
            };
            let is_barred = self.is_stopped() && is_pending(&tip.state, id);
            require(!is_barred, "this node has signed a later register")?;
            // The leader may have learnt before this node that the round's approval is final.
            let round = tip.rounds.get(&id).ok_or(Verdict::NotBefore(clock_ms + LOOK_AGAIN_MS))?;
            check_copies(&tip.state, id, round.copied(), &section.block, &demands)?;
            let after = round.core.chain().judge(&round.pending, &section.block, clock_ms)?;
            facts.extend(note_facts(&mut tip.state, &section.block, &after));
        }
        require(sections.next().is_none(), "a section is out of order, or of no live round")?;
        require(facts == demands.facts, "its facts are not those of its sections")
    }
}

impl Demands<'_> {
    fn act_of(&self, id: RoundId) -> Option<&Bytes> {
        self.repeated.iter().find(|(round, _)| *round == id).map(|(_, entry)| *entry)
    }
}

/// Applies the register's section to a draft, as far as its facts.
fn judge_own<'a>(
    core: &RegisterCore,
    state: &mut RegisterState,
    section: &'a Block,
    clock_ms: u64,
) -> Result<Demands<'a>, Verdict> {
    let (header, entries, had_begun) = (section.header(), section.entries(), state.has_begun());
    let follows = (header.height, header.parent) == (state.height() + 1, state.tip());
    require(follows, "the register's section does not follow the one before it")?;
    state.begin_section(header.time_ms);
    let (begins, begin_by_ms) =
        (state.has_begun() != had_begun, state.register().file().begin_by_ms);
    require(begins || !entries.is_empty(), "the register's section does nothing")?;
    if begins && clock_ms < begin_by_ms {
        return Err(Verdict::NotBefore(begin_by_ms));
    }
    let first_fact = entries.iter().position(|entry| Kind::of(entry) == Kind::Fact);
    let (entries, facts) = entries.split_at(first_fact.unwrap_or(entries.len()));
    let mut demands = Demands { facts, ..Demands::default() };
    for entry in entries {
        judge_entry(core, state, entry, clock_ms, &mut demands).map_err(reject)?;
    }
    Ok(demands)
}

fn judge_entry<'a>(
    core: &RegisterCore,
    state: &mut RegisterState,
    entry: &'a Bytes,
    clock_ms: u64,
    demands: &mut Demands<'a>,
) -> Result<(), Invalid> {
    state.authenticate(entry)?;
    if Kind::of(entry) != Kind::Act {
        core.check_running(true)?;
        demands.has_changes = true;
        return state.apply_change(&SignedChange::parse(entry)?);
    }
    let act = SignedAct::parse(entry)?;
    core.check_running(act.body.uses_roll())?;
    // A leader can date its block as it likes, so only this node's clock shows that members get their notice.
    if Deadline::of(state, &act).is_some_and(|deadline| deadline.stops_voter(clock_ms)) {
        return Err(Reason::TooLate.into());
    }
    if core.takes_lost_prekey(state, &act) {
        return Err(Invalid::OutOfTurn);
    }
    if let Some(round) = act.body.repeated_in() {
        // Or else a second withdrawal could get its receipt, and be left out of the round.
        if demands.act_of(round).is_some() {
            return Err(Invalid::OutOfTurn);
        }
        demands.repeated.push((round, entry));
    }
    state.apply_new_act(&act)
}

/// Checks what a round's section takes from the register. Before it, the round has `copied` so many changes.
fn check_copies(
    state: &RegisterState,
    id: RoundId,
    mut copied: usize,
    section: &Block,
    demands: &Demands,
) -> Result<(), Verdict> {
    let (mut lacking, mut act) = (state.copies_after(id, copied), demands.act_of(id));
    let all = state.copies_due(id);
    for entry in section.entries() {
        match Kind::of(entry) {
            Kind::Change | Kind::Inherited => {
                require(
                    lacking.next().as_ref() == Some(entry),
                    "a round has a copy that is not the register's next",
                )?;
                copied += 1;
            }
            Kind::Act => {
                require(act.take() == Some(entry), "a round has an act that the register lacks")?
            }
            Kind::Mark => require(takes_marks(state, id, copied), "a round takes a mark too soon")?,
            Kind::Opening => {
                let allowed = stage_to_open(state, id, copied).map(Entry::opening);
                require(
                    allowed.as_ref() == Some(entry),
                    "the register does not allow its opening",
                )?;
            }
            Kind::Fact | Kind::Other => {}
        }
    }
    let lacks_changes = demands.has_changes && is_pending(state, id) && copied < all;
    require(!lacks_changes && act.is_none(), "a round lacks some of its copies")
}
