//! What a leader puts in its block, and how it dates it.

use std::{cell::LazyCell, collections::HashSet, sync::Arc};

use bytes::Bytes;
use parmix_protocol::{
    Draft, Entry, Progress, Stage,
    chain::{
        Block, ENTRY_OVERHEAD, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES, Proposal, Work,
    },
};

use super::{Ledger, Snapshot, above, draft_after, intake::Intake};
use crate::WallTime;
use crate::closing::Period;

/// With this many submissions waiting, a block is made at once. So leaders who pass submissions over can
/// delay only this many.
const ENOUGH_SUBMISSIONS: usize = 64;

impl Ledger {
    /// Whether a block after `pending` would carry an entry or pass a deadline, and how soon it is needed.
    pub(crate) fn work(&self, pending: &[Arc<Block>], now_ms: u64) -> Work {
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
        if self.statements.lock().valid().any(|waiting| is_new(&waiting.bytes)) {
            return Work::Urgent;
        }
        // What is pooled after the cutoff waits for an extension, and is no leader's fault.
        let idle = deadline.map_or(Work::None, Work::At);
        if now_ms >= progress.cutoff_ms() {
            return idle;
        }
        if self.intake.lock().changes.next().any(|change| is_new(&change.to_entry())) {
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

    /// The waiting entries that are valid after `pending`: statements, changes, and then submissions.
    pub(crate) fn propose(&self, pending: &[Arc<Block>], now_ms: u64) -> Proposal {
        self.statements.lock().drop_lapsed(now_ms);
        let state = self.state.read();
        let Some(mut draft) = draft_after(&state, pending) else {
            return Proposal { time_ms: now_ms, entries: Vec::new() };
        };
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

        let mut block = Builder { draft, entries: Vec::new(), room: MAX_BLOCK_BYTES };
        for waiting in statements.all() {
            block.add(&waiting.entry, &waiting.bytes);
        }
        // The cutoff is the one that this block's statements leave on the board (spec: Ballots and changes).
        if now_ms < block.draft.progress().cutoff_ms() {
            block.add_changes(&intake);
            block.add_submissions(&intake);
        }
        Proposal { time_ms, entries: block.entries }
    }
}

fn may_gather(waiting: usize, progress: &Progress, now_ms: u64) -> bool {
    let period = Period::until(progress.cutoff_ms(), progress.round().manifest().times);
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

    /// Adds some changes. One that races with a ballot which could go in this block waits, so that the ballot wins.
    fn add_changes(&mut self, intake: &Intake) {
        let is_open = self.draft.progress().stage() == Stage::Intake;
        for change in intake.changes.next() {
            if !is_open || intake.pool.any_of(change.body.member).is_none() {
                self.add(&Entry::Change(change.clone()), &change.to_entry());
            }
        }
    }

    fn add_submissions(&mut self, intake: &Intake) {
        if self.draft.progress().stage() != Stage::Intake {
            return;
        }
        for submission in intake.pool.in_rotation() {
            if self.add(&Entry::Submission(submission.clone()), submission.bytes()).is_none() {
                break;
            }
        }
    }
}
