//! What a server sends about undecided submissions, and when it sends it again.
//!
//! Every copy after the first is rationed, since copies that fill a link stop the board, and then ever more of them
//! fall due.

use std::{collections::VecDeque, time::Duration};

use parmix_protocol::Submission;

use super::pool::{Pool, Pooled};
use crate::{
    Now,
    closing::timers::{RELAY_AGAIN_MS, TICK_MS, Timer},
    gossip::Outgoing,
};

/// The most that a server relays again at a time. For ten peers that is 0.7 Mbit/s, and 3.3 in the closing period.
const MAX_RELAYED_AGAIN_BYTES: usize = 1 << 14;
/// The most submissions that a server relays at once in each [`TICK_MS`], of those that a peer has relayed already. Three
/// liars among nine servers can hold back about 60 for each honest one, if 5,000 members vote in a second.
const MAX_SECOND_COPIES: usize = 80;
/// The time that a submission gets to become final by another node's relay or proposal, before it is relayed after all.
const PROPOSAL_WAIT: Duration = Duration::from_millis(1000);

#[derive(Default)]
pub(super) struct Relay {
    just_accepted: Vec<Submission>,
    /// What seemed to be on its way when it was accepted, and since when it has waited. The oldest come first.
    put_off: VecDeque<(Duration, Submission)>,
    /// How many submissions that a peer had relayed were accepted since `new_ration` was last due.
    second_copies: usize,
    new_ration: Timer,
    relay_again: Timer,
    /// The next repeat begins at this number in the pool, so that each submission has its turn.
    repeat_from: u64,
}

impl Relay {
    pub(super) fn push(&mut self, submission: &Submission) {
        self.just_accepted.push(submission.clone());
    }

    /// What this server has accepted and not yet relayed, for every node.
    pub(super) fn just_accepted(
        &mut self,
        pool: &Pool,
        is_urgent: bool,
        now: Now,
    ) -> Vec<Outgoing> {
        let (mut submissions, clock_ms) =
            (std::mem::take(&mut self.just_accepted), now.clock.unix_ms());
        // A member who waits asks one server after another, and all would relay the same ballot. While the board keeps
        // up, that is worth its price: the peer that relayed a ballot here may have sent it to nobody else.
        if pool.accepted().next().is_some_and(|old| has_waited(old, RELAY_AGAIN_MS, clock_ms)) {
            submissions.retain(|submission| !pool.was_relayed_here(submission));
        }
        if self.new_ration.is_due(now.steady, TICK_MS) {
            self.second_copies = 0;
        }
        let can_wait = |submission: &mut Submission| {
            // What a leader has proposed needs no relay, unless its block fails or was shown only to some.
            if pool.get(submission).is_some_and(|pooled| pooled.was_proposed) {
                return true;
            }
            // In a rush, second copies fill thin links. That slows receipts, and so yet more members ask again.
            let is_second_copy = pool.was_relayed_here(submission);
            self.second_copies += usize::from(is_second_copy);
            is_second_copy && self.second_copies > MAX_SECOND_COPIES
        };
        self.put_off.extend(submissions.extract_if(.., can_wait).map(|it| (now.steady, it)));
        let due = self
            .put_off
            .partition_point(|&(since, _)| is_urgent || since + PROPOSAL_WAIT <= now.steady);
        let due = self.put_off.drain(..due).map(|(_, submission)| submission);
        submissions.extend(due.filter(|submission| pool.contains(submission)));
        Outgoing::of_submissions(None, &submissions)
    }

    /// Once in every `interval_ms`, some of what this server accepted a while ago, in case its first relay was lost.
    pub(super) fn overdue(&mut self, pool: &Pool, interval_ms: u64, now: Now) -> Vec<Outgoing> {
        if !self.relay_again.is_due(now.steady, interval_ms) {
            return Vec::new();
        }
        let from = self.repeat_from;
        let before = pool.accepted().take_while(|pooled| pooled.number < from);
        let (mut submissions, mut bytes) = (Vec::new(), 0);
        for pooled in pool.accepted_since(from).chain(before) {
            if bytes >= MAX_RELAYED_AGAIN_BYTES {
                break;
            }
            if has_waited(pooled, interval_ms / 2, now.clock.unix_ms()) {
                submissions.push(&pooled.submission);
                bytes += pooled.submission.bytes().len();
                self.repeat_from = pooled.number + 1;
            }
        }
        Outgoing::of_submissions(None, submissions)
    }
}

/// Whether a member gave this server the submission so long ago.
fn has_waited(pooled: &Pooled, wait_ms: u64, clock_ms: u64) -> bool {
    pooled.given_ms.is_some_and(|given_ms| clock_ms.abs_diff(given_ms) >= wait_ms)
}
