//! What a leader puts in its block, and how it dates it.

use std::sync::Arc;

use bytes::Bytes;
use parmix_crypto::Digest;
use parmix_protocol::{
    Draft, Entry, Progress, Stage,
    chain::{
        Block, ENTRY_OVERHEAD, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES, Proposal, Work,
    },
};

use super::{Ledger, Snapshot, above, draft_after, intake::Intake, pool::Pooled};
use crate::drain::Cutoff;

/// From this long before the cutoff, a submission no longer waits for others to share its block.
const FULL_PACE_MS: u64 = 3000;
/// With this many submissions waiting, a block is made at once. So leaders who pass submissions over can
/// delay only this many.
const ENOUGH_SUBMISSIONS: usize = 64;

impl Ledger {
    /// Whether a block after `pending` would carry an entry or pass a deadline, and how soon it is needed.
    /// All through the drain it is urgent, since the grace runs only while blocks become final.
    pub(crate) fn work(&self, pending: &[Arc<Block>], now_ms: u64) -> Work {
        self.statements.lock().drop_lapsed(now_ms);
        let Snapshot { height, progress } = self.snapshot();
        let pending = above(pending, height);
        let passed = |deadline| pending.clone().any(|block| block.header().time_ms >= deadline);
        let deadline = progress.next_deadline_ms().filter(|&deadline| !passed(deadline));
        let deadline = deadline.map(|deadline| self.due_ms(deadline));
        if deadline.is_some_and(|deadline| deadline <= now_ms) {
            return Work::Urgent;
        }
        let proposed = || pending.clone().flat_map(|block| block.entries());
        let is_new = |bytes: &Bytes| !proposed().any(|other| other == bytes);
        if self.statements.lock().valid().any(|waiting| is_new(&waiting.bytes)) {
            return Work::Urgent;
        }
        let takes_changes = now_ms < progress.cutoff_ms();
        if takes_changes
            && self.intake.lock().changes.next().any(|change| is_new(&change.to_entry()))
        {
            return Work::Urgent;
        }
        let in_pending: usize = pending.clone().map(|block| block.entries().len()).sum();
        let waiting = self.pooled().saturating_sub(in_pending);
        if progress.stage() != Stage::Intake || waiting == 0 {
            return deadline.map_or(Work::None, Work::At);
        }
        if may_gather(waiting, &progress, now_ms) { Work::Gather } else { Work::Urgent }
    }

    /// Whether submissions are so few, and the cutoff so far, that they can wait for others to share their costs.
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
        intake.follow(draft.progress());
        let cutoff_ms = draft.progress().cutoff_ms();
        let mut time_ms = now_ms;
        for deadline in [cutoff_ms, self.round.manifest().times.reveal_ms] {
            if deadline > draft.progress().passed_ms() && now_ms < self.due_ms(deadline) {
                time_ms = time_ms.min(deadline - 1);
            }
        }
        if !draft.progress().closed() {
            let may_seal = time_ms >= cutoff_ms
                && intake.reports.may_propose_seal(now_ms)
                && !intake.holds_back_seal(now_ms)
                && !intake.is_seal_held_back(now_ms);
            // If the two cutoffs differ, this node holds an extension that the board lacks.
            if cutoff_ms == intake.cutoff.at_ms && may_seal {
                intake.extensions.note_seal_vote(cutoff_ms);
            } else {
                // A block dated at the cutoff or later would seal the inputs.
                time_ms = time_ms.min(cutoff_ms - 1);
            }
        }
        draft.begin_block(time_ms);

        let mut block = Builder { draft, entries: Vec::new(), room: MAX_BLOCK_BYTES };
        for waiting in statements.all() {
            block.add(&waiting.entry, &waiting.bytes);
        }
        if now_ms < block.draft.progress().cutoff_ms() {
            block.add_changes(&intake);
        }
        if block.draft.progress().stage() == Stage::Intake {
            if now_ms <= block.propose_by_ms(&intake) {
                block.add_submissions(&intake, |_| true);
            } else {
                intake.proposed_late = block.add_submissions_late(&intake);
            }
        }
        Proposal { time_ms, entries: block.entries }
    }
}

fn may_gather(waiting: usize, progress: &Progress, now_ms: u64) -> bool {
    waiting < ENOUGH_SUBMISSIONS && now_ms + FULL_PACE_MS < progress.cutoff_ms()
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

    /// C + δ, for the cutoff on the board as this block leaves it.
    fn propose_by_ms(&self, intake: &Intake) -> u64 {
        Cutoff { at_ms: self.draft.progress().cutoff_ms(), ..intake.cutoff }.propose_by_ms()
    }

    /// Adds the `wanted` submissions that this node held by C + δ, and returns their digests.
    fn add_submissions(&mut self, intake: &Intake, wanted: impl Fn(Digest) -> bool) -> Vec<Digest> {
        let by_ms = self.propose_by_ms(intake);
        let may_propose =
            |pooled: &Pooled| pooled.held_ms <= by_ms && wanted(pooled.submission.digest());
        let mut added = Vec::new();
        for submission in intake.pool.in_rotation(may_propose) {
            match self.add(&Entry::Submission(submission.clone()), submission.bytes()) {
                Some(true) => added.push(submission.digest()),
                Some(false) => {}
                None => break,
            }
        }
        added
    }

    /// Adds submissions to a block that is proposed after C + δ.
    ///
    /// Voters then refuse a whole block for one submission that they did not hold in time. So the submissions
    /// that voters surely have go first, in blocks of their own. A leader whose last block was refused proposes
    /// no submissions once, because the grace is counted in final blocks and would otherwise never end.
    fn add_submissions_late(&mut self, intake: &Intake) -> Vec<Digest> {
        let Intake { pool, holdings, relay, proposed_late, .. } = intake;
        let mut last_proposed = proposed_late.iter().filter_map(|&digest| pool.get(digest));
        let was_refused = last_proposed.any(|pooled| self.draft.admits(&pooled.submission));
        if was_refused {
            return Vec::new();
        }
        let mut added = self.add_submissions(intake, |digest| holdings.is_listed_by_quorum(digest));
        if added.is_empty() {
            added = self.add_submissions(intake, |digest| holdings.is_attested(digest));
        }
        if added.is_empty() {
            added = self.add_submissions(intake, |digest| !relay.is_unechoed(digest));
        }
        added
    }
}
