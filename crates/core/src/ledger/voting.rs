//! What a node votes for. This is where its clock guards the deadlines.

use std::sync::Arc;

use parmix_protocol::{
    CONSENT_LIFE_MS, Entry, Progress, Transition,
    chain::{Block, Verdict},
};

use super::{Ledger, intake::Intake, pool::QueueId, statements::has_lapsed};
use crate::WallTime;
use crate::closing::{
    SealWait,
    timers::{DOUBT_MS, LATE_OPENING_MS, LOOK_AGAIN_MS},
};

/// A valid block, applied to a draft of the state.
struct Applied {
    block: Arc<Transition>,
    /// The latest deadline that it passes.
    passed_ms: Option<u64>,
    seals: bool,
}

impl Ledger {
    /// Whether `block` is valid after `pending`, and timely by this node's clock.
    ///
    /// A quorum holds honest voters. So no deadline passes before their clocks reach it, the seal waits
    /// for the [closing period](crate::closing), and no late submission gets in. A block's time is checked in no
    /// other way, so after the seal a wrong clock matters only to a remix.
    ///
    /// Returns the round as it would stand afterwards, or else the verdict. That accepts only a block that is final.
    pub(crate) fn judge(
        &self,
        pending: &[Arc<Block>],
        block: &Block,
        now_ms: u64,
    ) -> Result<Progress, Verdict> {
        let applied = self.try_apply(pending, block)?;
        let entries = applied.block.entries();
        // Or else a lying leader could pad the round's record with every block of its register.
        let is_idle = entries.is_empty() && applied.passed_ms.is_none();
        if is_idle && self.round.manifest().register.is_some() {
            return Err(Verdict::Reject);
        }
        // Liars must not keep a majority's consents for a time when the blob is back. Voters allow twice the age
        // that leaders do, so that their clocks need not agree.
        if entries.iter().any(|entry| has_lapsed(entry, 2 * CONSENT_LIFE_MS, now_ms)) {
            return Err(Verdict::Reject);
        }
        match self.intake.lock().timeliness(block, &applied, now_ms) {
            Verdict::Accept => {}
            verdict => return Err(verdict),
        }
        self.authenticate_proposed(&applied.block)
    }

    /// An error is the verdict on a block that is invalid, or at a height that is decided.
    fn try_apply(&self, pending: &[Arc<Block>], block: &Block) -> Result<Applied, Verdict> {
        let state = self.state.read();
        if block.header().height <= state.height() {
            let is_tip = block.digest() == state.tip();
            return Err(if is_tip { Verdict::Accept } else { Verdict::Reject });
        }
        let draft = self.tried.draft_after(&state, pending).ok_or(Verdict::Reject)?;
        let (before_ms, was_sealed) = (draft.progress().passed_ms(), draft.progress().seal());
        let block = self.tried.transition(&draft, block).map_err(|error| {
            tracing::warn!(%error, "refusing a proposed block");
            Verdict::Reject
        })?;
        let after = block.progress();
        Ok(Applied {
            passed_ms: Some(after.passed_ms()).filter(|&ms| ms > before_ms),
            seals: after.seal() != was_sealed,
            block,
        })
    }

    /// Checks the entries that are not pooled, and pools the submissions among them.
    fn authenticate_proposed(&self, block: &Transition) -> Result<Progress, Verdict> {
        let (entries, after) = (block.entries(), block.progress());
        let unseen: Vec<&Entry> = {
            let (statements, mut intake) = (self.statements.lock(), self.intake.lock());
            let mut seen = |entry: &Entry| match entry {
                Entry::Submission(submission) => intake.pool.note_proposed(submission),
                Entry::Statement(signed) => statements.contains(signed),
                Entry::Change(change) => intake.changes.contains(change),
                Entry::Opening(_)
                | Entry::Close(_)
                | Entry::Withdrawal(_)
                | Entry::Inherited(_) => false,
            };
            entries.iter().filter(|entry| !seen(entry)).collect()
        };
        if let Some((_, error)) = self.first_forged(&unseen, after) {
            tracing::warn!(%error, "refusing a proposed block");
            return Err(Verdict::Reject);
        }
        if unseen.is_empty() {
            return Ok(after.clone());
        }
        let (state, mut intake) = (self.state.read(), self.intake.lock());
        // What is pooled is never checked again, and a key that is not final may yet be replaced. That goes for
        // the encryption key and for members' keys.
        let key_is_final = state.progress().key() == after.key();
        for submission in unseen.into_iter().filter_map(Entry::submission) {
            if state.progress().credentials().is_early(submission) {
                continue;
            }
            if key_is_final && state.refusal(submission).is_none() {
                intake.pool.insert(QueueId::Block, submission);
            }
            intake.pool.note_proposed(submission);
        }
        Ok(after.clone())
    }
}

impl Intake {
    fn timeliness(&mut self, block: &Block, applied: &Applied, now_ms: u64) -> Verdict {
        let (board, entries) = (applied.block.progress(), applied.block.entries());
        self.closing.follow(board);
        // A leader can date its block as it likes, so only this keeps a late entry out. The cutoff is the board's, since
        // an extension that is not on it may yet lose to the seal (spec: Ballots and changes).
        let tolerance_ms = board.round().manifest().times.tolerance_ms;
        let is_late = now_ms > board.cutoff_ms() + tolerance_ms;
        if is_late && entries.iter().any(|entry| !matches!(entry, Entry::Statement(_))) {
            return Verdict::Reject;
        }
        // A series' least window runs from the time of the opening's section, so a leader must not backdate that.
        let is_called = board.round().manifest().series.is_some();
        let opened = board.opening().filter(|opened| opened.place.height == block.header().height);
        if is_called && opened.is_some_and(|opened| now_ms.abs_diff(opened.time_ms) > tolerance_ms)
        {
            return Verdict::Reject;
        }
        // Any chair must wait for a least window from that time, so a fast clock must not put it off.
        let has_chair = board.round().manifest().chair.is_some();
        if has_chair && opened.is_some_and(|it| it.time_ms > now_ms + LATE_OPENING_MS / 2) {
            return Verdict::Reject;
        }
        // Waiting for a seal that is plainly early would hold up members' receipts.
        if applied.seals && now_ms + tolerance_ms < self.closing.cutoff_ms() {
            return Verdict::Reject;
        }
        if let Some(deadline) = applied.passed_ms.filter(|&deadline| now_ms < deadline) {
            return Verdict::NotBefore(deadline);
        }
        if applied.seals {
            match self.closing.voter_waits_for(board, WallTime::from_unix_ms(now_ms)) {
                None => self.closing.note_seal_vote(),
                Some(SealWait::Words) => return self.doubt(block, now_ms),
                Some(SealWait::Extension | SealWait::Operators) => return Verdict::Reject,
            }
        }
        Verdict::Accept
    }

    /// Asks for the block to be judged again shortly, until it has waited too long for its justification.
    fn doubt(&mut self, block: &Block, now_ms: u64) -> Verdict {
        let since_ms = match self.doubted {
            Some((digest, since_ms)) if digest == block.digest() => since_ms,
            _ => now_ms,
        };
        self.doubted = Some((block.digest(), since_ms));
        if now_ms.abs_diff(since_ms) < DOUBT_MS {
            Verdict::NotBefore(now_ms + LOOK_AGAIN_MS)
        } else {
            Verdict::Reject
        }
    }
}
