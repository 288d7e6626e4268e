//! What a leader puts in its block, and how it dates it.

use std::{cell::LazyCell, collections::HashSet, sync::Arc};

use bytes::Bytes;
use parmix_crypto::Digest;
use parmix_protocol::{
    Draft, Entry, Mix, Progress, SignedChange, Stage, Submission,
    chain::{
        BASE_BLOCK_BYTES, Block, ENTRY_OVERHEAD, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES, Proposal,
        WHOLE_BLOCK_BYTES, Work,
    },
    register::SignedAct,
};

use super::{Ledger, Snapshot, above, intake::Intake, pool::Pooled};
use crate::WallTime;
use crate::closing::Period;
use crate::tuning::small::{ENOUGH_STATEMENTS, TRACKS_PER_STATEMENT};

/// With this many submissions waiting, a block is made at once. So leaders who pass submissions over can
/// delay only this many.
const ENOUGH_SUBMISSIONS: usize = 64;

/// How much longer than a block a member's submission may take to get from this server into its peers' pools. It waits
/// for a check here, for a tick, and for a check there.
const RELAY_LAG_MS: u64 = 40;
/// What a block may have besides one round's entries, when it is judged whether it can still be sent whole.
const OTHER_BYTES: usize = 1 << 10;

/// What a register gives one of its rounds for its next section.
pub(crate) struct FromRegister {
    /// The changes, the inherited marks and any act that the section must repeat.
    pub(crate) copies: Vec<Bytes>,
    /// Whether the register lets it take marks after those.
    pub(crate) takes_marks: bool,
    /// The stage that an opening would begin, if the register allows one.
    pub(crate) opening: Option<u32>,
    /// The section's share of the block.
    pub(crate) room: usize,
}

/// A leader's next section, before it is hashed.
pub(crate) struct Drafted {
    height: u64,
    parent: Digest,
    content: Proposal,
    passes_deadline: bool,
    after: Progress,
}

impl Drafted {
    /// The section and the round after it, unless it would do nothing.
    pub(crate) fn into_section(self) -> Option<(Block, Progress)> {
        let Proposal { time_ms, entries } = self.content;
        (self.passes_deadline || !entries.is_empty())
            .then(|| (Block::new(self.height, self.parent, time_ms, entries), self.after))
    }
}

impl Ledger {
    /// Whether a block after `pending` would carry an entry or pass a deadline, and how soon it is needed.
    pub(crate) fn work(&self, pending: &[Arc<Block>], now_ms: u64) -> Work {
        self.section_work(pending, now_ms, true)
    }

    /// The same for a round whose register may not let it take marks yet.
    pub(crate) fn section_work(
        &self,
        pending: &[Arc<Block>],
        now_ms: u64,
        takes_marks: bool,
    ) -> Work {
        self.statements.lock().drop_lapsed(now_ms);
        let Snapshot { height, progress } = self.snapshot();
        let pending = above(pending, height);
        let passed = |deadline| pending.clone().any(|block| block.header().time_ms >= deadline);
        let deadline = progress.next_deadline_ms().filter(|&deadline| !passed(deadline));
        // While the seal waits, a block could only be empty.
        let is_held = |deadline| {
            deadline == progress.cutoff_ms()
                && self.seal_wait(WallTime::from_unix_ms(now_ms)).is_some()
        };
        let deadline = deadline.filter(|&deadline| !is_held(deadline));
        if deadline.is_some_and(|deadline| deadline <= now_ms) {
            return Work::Urgent;
        }
        let entries = pending.clone().flat_map(|block| block.entries());
        let proposed = LazyCell::new(|| HashSet::<&[u8]>::from_iter(entries.map(Bytes::as_ref)));
        let is_new = |bytes: &Bytes| !proposed.contains(bytes.as_ref());
        let enough = enough_statements(&progress);
        match self.statements.lock().valid().filter(|it| is_new(&it.bytes)).take(enough).count() {
            0 => {}
            waiting if waiting < enough => return Work::Gather,
            _ => return Work::Urgent,
        }
        // What is pooled after the cutoff waits for an extension, and is no leader's fault.
        let idle = deadline.map_or(Work::None, Work::At);
        if now_ms >= progress.cutoff_ms() {
            return idle;
        }
        if takes_marks && self.intake.lock().changes.next().any(|change| is_new(&change.to_entry()))
        {
            return Work::Urgent;
        }
        let in_pending: usize = pending.clone().map(|block| block.entries().len()).sum();
        let waiting = self.pooled().saturating_sub(in_pending);
        if progress.stage() != Stage::Intake || waiting == 0 {
            return idle;
        }
        if may_gather(waiting, &progress, now_ms) { Work::Gather } else { Work::Urgent }
    }

    /// Whether submissions are so few, and the close so far, that they can wait for others to share their costs.
    pub(super) fn may_gather(&self, now_ms: u64) -> bool {
        may_gather(self.pooled(), &self.snapshot().progress, now_ms)
    }

    /// The next block of a round that has a board to itself.
    pub(crate) fn propose(&self, pending: &[Arc<Block>], now_ms: u64) -> Proposal {
        let alone = FromRegister {
            copies: Vec::new(),
            takes_marks: true,
            opening: None,
            room: BASE_BLOCK_BYTES,
        };
        let empty = Proposal { time_ms: now_ms, entries: Vec::new() };
        self.draft_section(pending, now_ms, &alone).map_or(empty, |drafted| drafted.content)
    }

    /// Whether the section after `pending` could repeat this act. At the cutoff it could not, since it may hold the seal.
    pub(crate) fn would_repeat(
        &self,
        pending: &[Arc<Block>],
        act: &SignedAct,
        now_ms: u64,
    ) -> bool {
        let state = self.state.read();
        let Some(mut draft) = self.tried.draft_after(&state, pending) else { return false };
        let entry = Entry::parse(&self.round, act.to_entry());
        now_ms < draft.progress().cutoff_ms() && entry.and_then(|entry| draft.apply(&entry)).is_ok()
    }

    /// Keeps those of a register's new changes that the section after `pending` would take.
    pub(crate) fn retain_takeable(
        &self,
        pending: &[Arc<Block>],
        changes: &mut Vec<SignedChange>,
        now_ms: u64,
    ) {
        let state = self.state.read();
        let Some(mut draft) = self.tried.draft_after(&state, pending) else {
            return changes.clear();
        };
        draft.begin_block(now_ms);
        let intake = self.intake.lock();
        changes.retain(|change| {
            !loses_to_ballot(change, &draft, &intake)
                && draft.apply(&Entry::Change(change.clone())).is_ok()
        });
    }

    /// The register's copies, and then the waiting entries that are valid after `pending`: statements, the opening,
    /// marks and submissions. `None` if a pending block or a copy is invalid.
    pub(crate) fn draft_section(
        &self,
        pending: &[Arc<Block>],
        now_ms: u64,
        register: &FromRegister,
    ) -> Option<Drafted> {
        self.statements.lock().drop_lapsed(now_ms);
        let state = self.state.read();
        let mut draft = self.tried.draft_after(&state, pending)?;
        let parent =
            above(pending, state.height()).last().map_or(state.tip(), |last| last.digest());
        let passed_ms = draft.progress().passed_ms();
        let (statements, mut intake) = (self.statements.lock(), self.intake.lock());
        intake.closing.follow(draft.progress());
        let (board, mut time_ms) = (draft.progress(), now_ms);
        if !board.closed() && now_ms >= board.cutoff_ms() {
            match intake.closing.leader_waits_for(board, WallTime::from_unix_ms(now_ms)) {
                None => intake.closing.note_seal_vote(),
                // A block dated at the cutoff or later would seal the inputs.
                Some(_) => time_ms = board.cutoff_ms() - 1,
            }
        }
        draft.begin_block(time_ms);

        let mut block = Builder { draft, entries: Vec::new(), room: register.room };
        for copy in &register.copies {
            let entry = Entry::parse(&self.round, copy.clone()).ok()?;
            block.add(&entry, copy).filter(|&is_valid| is_valid)?;
        }
        for waiting in statements.in_order() {
            block.add(&waiting.entry, &waiting.bytes);
        }
        // The cutoff is the one that this block's statements leave on the board (spec: Ballots and changes).
        if now_ms < block.draft.progress().cutoff_ms() {
            // The date of an opening counts, so it waits for a block that is not dated back.
            if let Some(stage) = register.opening.filter(|_| time_ms == now_ms) {
                block.add(&Entry::Opening(stage), &Entry::opening(stage));
            }
            if register.takes_marks {
                block.add_changes(&intake);
            }
            block.add_submissions(&intake, now_ms);
        }
        let after = block.draft.progress().clone();
        Some(Drafted {
            height: block.draft.height(),
            parent,
            content: Proposal { time_ms, entries: block.entries },
            passes_deadline: after.passed_ms() > passed_ms,
            after,
        })
    }
}

/// A change that races with a ballot which could go in the same block waits, so that the ballot wins.
fn loses_to_ballot(change: &SignedChange, draft: &Draft, intake: &Intake) -> bool {
    draft.progress().stage() == Stage::Intake
        && !intake.pool.of_member(change.body.member).is_empty()
}

/// With this many statements waiting, a block is made at once. A block costs every node as much as dozens of statements do, and
/// while many tracks are under way, the others keep the servers busy.
fn enough_statements(progress: &Progress) -> usize {
    let tracks = progress.sealed_mix().map_or(0, Mix::tracks_under_way);
    (tracks / TRACKS_PER_STATEMENT).clamp(1, ENOUGH_STATEMENTS)
}

fn may_gather(waiting: usize, progress: &Progress, now_ms: u64) -> bool {
    let period = Period::until(progress.base_cutoff_ms(), progress.round().manifest().times);
    waiting < ENOUGH_SUBMISSIONS && now_ms < period.close_ms
}

struct Builder<'a> {
    draft: Draft<'a>,
    entries: Vec<Bytes>,
    room: usize,
}

impl Builder<'_> {
    /// Returns whether the entry is valid here, or `None` if it does not fit.
    fn add(&mut self, entry: &Entry, bytes: &Bytes) -> Option<bool> {
        let fits = self.entries.len() < MAX_BLOCK_ENTRIES && bytes.len() <= MAX_ENTRY_BYTES;
        let left = self.room.checked_sub(bytes.len() + ENTRY_OVERHEAD).filter(|_| fits)?;
        let is_valid = self.draft.apply(entry).is_ok();
        if is_valid {
            self.room = left;
            self.entries.push(bytes.clone());
        }
        Some(is_valid)
    }

    fn add_changes(&mut self, intake: &Intake) {
        for change in intake.changes.next() {
            // The register's section notes each mark, in a fact that is shorter than the mark.
            let bytes = change.to_entry();
            let fact_bytes = bytes.len() + ENTRY_OVERHEAD;
            if self.room >= 2 * fact_bytes
                && !loses_to_ballot(change, &self.draft, intake)
                && self.add(&Entry::Change(change.clone()), &bytes) == Some(true)
            {
                self.room -= fact_bytes;
            }
        }
    }

    /// Voters wait for any submission of a large block that is not in their pools yet. So those that this server has only
    /// just been given are left to the next leader, unless the block can be sent whole or would have no others.
    fn add_submissions(&mut self, intake: &Intake, now_ms: u64) {
        if self.draft.progress().stage() != Stage::Intake {
            return;
        }
        let Intake { pool, closing, .. } = intake;
        let len = Submission::len(self.draft.progress().round()) + ENTRY_OVERHEAD;
        self.draft.reserve(pool.len().min(self.room / len));
        // From the close on, a wait could cost a ballot its place.
        let may_wait = now_ms < closing.period().close_ms;
        let is_on_its_way = |pooled: &Pooled| {
            pooled.given_ms.is_some_and(|given_ms| now_ms.abs_diff(given_ms) < RELAY_LAG_MS)
                && !pool.was_relayed_here(&pooled.submission)
        };
        let (others, mut newest) = (self.entries.len(), Vec::new());
        for (number, member) in pool.in_rotation() {
            // In a rush most of the pool is in the blocks that are not final yet.
            if self.draft.has_unsettled_input(member) {
                continue;
            }
            let Some(pooled) = pool.numbered(number, member) else { continue };
            if may_wait && is_on_its_way(pooled) {
                newest.push(&pooled.submission);
            } else if self.add_submission(&pooled.submission).is_none() {
                return;
            }
        }
        if self.entries.len() > others {
            let taken: usize = self.entries.iter().map(|it| it.len() + ENTRY_OVERHEAD).sum();
            newest.truncate(WHOLE_BLOCK_BYTES.saturating_sub(OTHER_BYTES + taken) / len);
        }
        newest.into_iter().try_for_each(|submission| self.add_submission(submission).map(drop));
    }

    fn add_submission(&mut self, submission: &Submission) -> Option<bool> {
        self.add(&Entry::Submission(submission.clone()), submission.bytes())
    }
}
