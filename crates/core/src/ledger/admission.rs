//! What a server does with a submission that a member sends it.

use parmix_protocol::{Invalid, Reason, Submission};

use super::{Decision, Ledger, decision, pool::QueueId};
use crate::closing::Trouble;

/// The most submissions that are checked together. After a forgery, each of them is checked again alone.
const MAX_CHECKED_TOGETHER: usize = 40;

/// What the caller of [`Core::admit`](crate::Core::admit) does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Gives the member a receipt or a signed refusal.
    Decided(Decision),
    /// Tells the member to try again.
    Retry(Retry),
    /// Ticks soon, which relays the submission, and waits for its [decision](super::LedgerView::decision).
    Accepted,
    /// Waits for its decision. The submission, or another of the same member, is pooled already.
    Wait,
}

/// A member's submission that waits for the next [check of relays](crate::Core::check_relays_with).
pub struct Given {
    /// The submission.
    pub submission: Submission,
    /// When it arrived, by this node's clock.
    pub arrived_ms: u64,
    /// What became of it. If the check leaves none, it must be [admitted](crate::Core::admit) alone.
    pub admission: Option<Admission>,
}

/// Why a member must send the same bytes again, here or to another server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// This node is a witness.
    Witness,
    /// The board has no key to check the submission with.
    NoKey,
    /// It names a version of a credential that this server's board does not have yet.
    Early,
    /// The round is not open by this server's clock.
    NotOpen,
    /// This server's queue is full.
    Busy,
}

impl Ledger {
    /// Whether [`Ledger::admit`] would have to check this submission's signature and proof.
    pub(super) fn needs_check(&self, submission: &Submission) -> bool {
        if self.state.read().progress().credentials().is_early(submission) {
            return false;
        }
        let decided = self.decision(submission);
        let pool = &self.intake.lock().pool;
        let has_room =
            self.round.as_server(self.me).is_some_and(|me| pool.room(QueueId::Server(me)) > 0);
        match decided {
            Some(Decision::Input(_)) => false,
            // A forgery is refused as such, and not for what its member has done.
            Some(Decision::Refused(_)) => true,
            None => has_room && !pool.contains(submission),
        }
    }

    /// As [`Ledger::admit`] for each, but `None` for those that were checked together with a forgery.
    pub(crate) fn admit_together(
        &self,
        submissions: &[&Submission],
        arrived_ms: u64,
    ) -> Vec<Option<Admission>> {
        let Some(own) = self.round.as_server(self.me).map(QueueId::Server) else {
            return vec![Some(Admission::Retry(Retry::Witness)); submissions.len()];
        };
        let mut admissions = vec![None; submissions.len()];
        let (mut unchecked, mut rest): (Vec<_>, Vec<_>) = (submissions.iter().copied())
            .zip(&mut admissions)
            .partition(|(submission, _)| self.needs_check(submission));
        self.roll.prefetch(unchecked.iter().map(|(submission, _)| submission.member()));

        let parts = unchecked.len().div_ceil(MAX_CHECKED_TOGETHER).max(1);
        let part_len = unchecked.len().div_ceil(parts).max(1);
        for part in unchecked.chunks_mut(part_len) {
            let together = Vec::from_iter(part.iter().map(|&(submission, _)| submission));
            if Submission::are_authentic(&together, &self.roll, &self.snapshot().progress) {
                for (submission, admission) in part {
                    **admission = Some(self.admit_authentic(own, submission, arrived_ms));
                }
            }
        }
        for (submission, admission) in &mut rest {
            **admission = Some(self.admit(submission, arrived_ms));
        }
        admissions
    }

    /// Checks and pools a member's submission, which arrived at `arrived_ms` by this node's clock.
    ///
    /// The check takes 0.1 ms and runs on the caller's thread.
    pub(crate) fn admit(&self, submission: &Submission, arrived_ms: u64) -> Admission {
        let Some(own) = self.round.as_server(self.me).map(QueueId::Server) else {
            return Admission::Retry(Retry::Witness);
        };
        let decided = self.decision(submission);
        if let Some(input @ Decision::Input(_)) = decided {
            return Admission::Decided(input);
        }
        let (is_pooled, is_full) = {
            let pool = &self.intake.lock().pool;
            (pool.contains(submission), pool.room(own) == 0)
        };
        if !is_pooled {
            // An overloaded server spends no check on what it would turn away.
            if is_full && decided.is_none() {
                return self.turn_away(Retry::Busy, arrived_ms);
            }
            let progress = self.snapshot().progress;
            let refuse = |reason| Admission::Decided(Decision::Refused(reason));
            match submission.check(&self.roll, &progress) {
                Ok(()) => {}
                Err(Invalid::Refused(reason)) => {
                    let is_signed_for =
                        |other| submission.check_signatures(&self.roll, &progress, other).is_ok();
                    return refuse(self.explain(reason, is_signed_for));
                }
                Err(Invalid::Store(_)) => return self.turn_away(Retry::Busy, arrived_ms),
                Err(_) if progress.closed() => return refuse(Reason::Closed),
                Err(Invalid::Early) => return self.keep_early(submission, &progress, arrived_ms),
                Err(_) => return self.turn_away(Retry::NoKey, arrived_ms),
            }
        }
        self.admit_authentic(own, submission, arrived_ms)
    }

    /// Turns a member away for a reason that lies with this server, and not with the request.
    fn turn_away(&self, retry: Retry, clock_ms: u64) -> Admission {
        self.note_trouble(Trouble::Busy, clock_ms, clock_ms);
        Admission::Retry(retry)
    }

    /// The cutoff plays no part here. A late submission waits for the seal or an extension, since a refusal must rest on
    /// final state (spec: Ballots and changes).
    pub(super) fn admit_authentic(
        &self,
        own: QueueId,
        submission: &Submission,
        arrived_ms: u64,
    ) -> Admission {
        let state = self.state.read();
        if let Some(decision) = decision(&state, submission) {
            return Admission::Decided(decision);
        }
        self.attending.note_ballot(submission.member(), true, arrived_ms);
        let (times, mut intake) = (self.round.manifest().times, self.intake.lock());
        if arrived_ms + times.tolerance_ms < times.open_ms {
            let is_pooled = intake.pool.contains(submission);
            return if is_pooled { Admission::Wait } else { Admission::Retry(Retry::NotOpen) };
        }
        let is_new = intake.pool.insert(own, submission);
        if !intake.pool.note_given(submission.member(), arrived_ms) {
            // It may wait in a peer's queue, but nothing there holds up this server's word.
            intake.closing.note_trouble(Trouble::Busy, arrived_ms, arrived_ms);
            let is_pooled = intake.pool.contains(submission);
            return if is_pooled { Admission::Wait } else { Admission::Retry(Retry::Busy) };
        }
        if !is_new {
            return Admission::Wait;
        }
        intake.relay.push(submission);
        Admission::Accepted
    }
}
