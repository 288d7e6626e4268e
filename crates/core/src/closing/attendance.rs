//! Which members have said that they are about to vote, and whether they have been cut off (spec: Members who are missing).
//!
//! Pages are abandoned all the time, one by one and among others that finish. An outage looks different: many fall silent
//! together, and few are heard afterwards.

use std::{collections::HashMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::MemberId;
use parmix_protocol::presence::{Attendance, FRESH_MS, LAPSE_MS, RENEW_MS};

use super::Period;

/// What is heard this soon after a presence may have been on its way already.
const IN_FLIGHT_MS: u64 = 1000;
/// Pages that are cut off at one moment were last heard within this time before it.
const TOGETHER_MS: u64 = RENEW_MS + IN_FLIGHT_MS;
/// Members who were heard within this time get through now. Counted for longer, a trickle would hide an outage.
const LATELY_MS: u64 = 20_000;
/// One silent page is put down to abandonment for this many that finish beside it.
const FINISHED_PER_ABANDONED: usize = 16;
/// So many pages can lose their network together for no reason but that they share a room.
const TOO_FEW: usize = 3;
/// Beyond this many members, a ballot that follows no presence is not noted. So many outnumber any group.
const MAX_WITNESSES: usize = 1 << 14;
/// The most that is saved. That many missing members hold the seal for the longest allowance.
const MAX_SAVED: usize = 4096;

/// A member's latest presence. Its times of hearing are by this node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seen {
    member: MemberId,
    signed_ms: u64,
    heard_ms: u64,
    /// When this server last had one from the member, and not from a peer.
    direct_ms: u64,
    /// Whether the member has left, or is known to have voted.
    is_finished: bool,
    /// Whether the member is of a group that nobody explained in time, and that is still missing.
    is_awaited: bool,
}

/// Members who fell silent together, beyond what abandoned pages and those heard since explain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Missing {
    /// How many.
    pub members: u32,
    /// When the last of them was heard, by this node's clock.
    pub since_ms: u64,
}

/// The latest presence of each member who was heard lately, or is among the missing.
#[derive(Default)]
pub(crate) struct Attendees {
    seen: HashMap<MemberId, Seen>,
    /// Whether anyone may be unfinished. If not, ballots need not be noted.
    expects_anyone: bool,
}

impl Attendees {
    /// Whether a presence could change anything, and so is worth the check of its signatures.
    pub(crate) fn lacks(
        &self,
        member: MemberId,
        signed_ms: u64,
        attendance: Attendance,
        now_ms: u64,
    ) -> bool {
        let is_fresh = signed_ms.abs_diff(now_ms) <= FRESH_MS;
        match self.seen.get(&member) {
            None => is_fresh,
            // A stale notice of leaving still ends the presence that it follows.
            Some(seen) => {
                signed_ms > seen.signed_ms && (is_fresh || attendance == Attendance::Left)
            }
        }
    }

    /// Takes an authentic presence, and returns whether it was news.
    pub(crate) fn note(
        &mut self,
        member: MemberId,
        signed_ms: u64,
        attendance: Attendance,
        now_ms: u64,
    ) -> bool {
        if !self.lacks(member, signed_ms, attendance, now_ms) {
            return false;
        }
        let is_finished = attendance == Attendance::Left;
        self.expects_anyone |= !is_finished;
        let first = Seen {
            member,
            signed_ms,
            heard_ms: now_ms,
            direct_ms: 0,
            is_finished,
            is_awaited: false,
        };
        let seen = self.seen.entry(member).or_insert(first);
        (seen.signed_ms, seen.is_finished) = (signed_ms, is_finished);
        if signed_ms.abs_diff(now_ms) <= FRESH_MS {
            seen.heard_ms = now_ms;
        }
        true
    }

    /// Notes that the member's latest presence has come straight to this server, if that is the one of `signed_ms`.
    pub(crate) fn note_direct(&mut self, member: MemberId, signed_ms: u64) {
        if let Some(seen) = self.seen.get_mut(&member).filter(|seen| seen.signed_ms == signed_ms) {
            seen.direct_ms = seen.heard_ms;
        }
    }

    /// Notes an authentic ballot, which shows as well as a presence that its member gets through. It finishes nothing
    /// until it is on the board, since a liar may have relayed it to this server alone.
    pub(crate) fn note_ballot(&mut self, member: MemberId, is_direct: bool, now_ms: u64) {
        if self.expects_anyone && self.seen.len() < MAX_WITNESSES {
            let witness = Seen {
                member,
                signed_ms: 0,
                heard_ms: 0,
                direct_ms: 0,
                is_finished: true,
                is_awaited: false,
            };
            self.seen.entry(member).or_insert(witness);
        }
        if let Some(seen) = self.seen.get_mut(&member) {
            seen.heard_ms = now_ms;
            if is_direct {
                seen.direct_ms = now_ms;
            }
        }
    }

    /// Finds the largest group of missing members, and forgets those who can be in none any more.
    pub(crate) fn review(
        &mut self,
        period: Period,
        servers: usize,
        now_ms: u64,
        has_voted: impl Fn(MemberId) -> bool,
    ) -> Option<Missing> {
        // Every page speaks up early in the closing period, so one that has not is silent before its presence lapses.
        let overdue_ms = if now_ms >= period.cutoff_ms { period.close_ms } else { 0 };
        let silent_before_ms = now_ms.saturating_sub(LAPSE_MS).max(overdue_ms);
        for seen in self.seen.values_mut() {
            // The clock may have been set back.
            seen.heard_ms = seen.heard_ms.min(now_ms);
            seen.direct_ms = seen.direct_ms.min(now_ms);
            if !seen.is_finished && has_voted(seen.member) {
                seen.is_finished = true;
                // The ballot may have come in a block, and never in a relay.
                if seen.is_awaited {
                    seen.heard_ms = now_ms;
                }
            }
        }
        let times = |time_of: &dyn Fn(&Seen) -> Option<u64>| {
            let mut times = Vec::from_iter(self.seen.values().filter_map(time_of));
            times.sort_unstable();
            times
        };
        let is_silent = |seen: &Seen| !seen.is_finished && seen.heard_ms < silent_before_ms;
        let silent = times(&|seen| is_silent(seen).then_some(seen.heard_ms));
        let finished = times(&|seen| seen.is_finished.then_some(seen.heard_ms));
        let (heard, direct) =
            (times(&|seen| Some(seen.heard_ms)), times(&|seen| Some(seen.direct_ms)));

        let awaited = times(&|seen| seen.is_awaited.then_some(seen.heard_ms));
        let awaited_direct = times(&|seen| seen.is_awaited.then_some(seen.direct_ms));

        let mut groups = Vec::new();
        for &last_ms in &silent {
            // The network may have worked until the last of them was due to speak again, or until the close.
            let due_ms = period.close_ms.clamp(last_ms + IN_FLIGHT_MS, last_ms + TOGETHER_MS);
            let first_ms = last_ms.saturating_sub(TOGETHER_MS);
            let (together, beside) = (first_ms..last_ms + 1, first_ms..due_ms);
            let since = due_ms.max(now_ms.saturating_sub(LATELY_MS))..u64::MAX;
            // Liars may be all that members can reach, and then relay their presence and drop their ballots.
            let believed = |heard: &[u64], direct: &[u64], since: &Range<u64>| {
                count(heard, since).min(2 * servers * count(direct, since))
            };
            let through = if awaited.binary_search(&last_ms).is_ok() {
                // A small share of a long outage's backlog would outnumber the group, so only its own members count.
                believed(&awaited, &awaited_direct, &(due_ms..u64::MAX))
            } else {
                // New members keep coming until the close. Up to half of that flow is what an outage of most has left.
                let flowing_ms = now_ms.min(period.close_ms).saturating_sub(since.start);
                let half_flow = count(&finished, &together) as u64 * flowing_ms / (2 * TOGETHER_MS);
                believed(&heard, &direct, &since).saturating_sub(half_flow as usize)
            };
            let explained = count(&finished, &beside) / FINISHED_PER_ABANDONED + through + TOO_FEW;
            if let members @ 1.. = count(&silent, &together).saturating_sub(explained) {
                groups.push(Missing { members: members as u32, since_ms: last_ms });
            }
        }

        self.seen.retain(|_, seen| {
            let next = groups.get(groups.partition_point(|group| group.since_ms < seen.heard_ms));
            let is_settled = seen.heard_ms + LATELY_MS < now_ms;
            seen.is_awaited &= !groups.is_empty();
            if next.is_some_and(|group| group.since_ms <= seen.heard_ms + TOGETHER_MS) {
                seen.is_awaited |= is_settled && !seen.is_finished;
                return true;
            }
            // By now every group that the member could be in is complete. They stay until no replay would be fresh.
            seen.is_finished |= is_settled;
            !seen.is_finished || seen.is_awaited || now_ms <= seen.heard_ms + 2 * FRESH_MS
        });
        self.expects_anyone = self.seen.values().any(|seen| !seen.is_finished);
        groups.into_iter().max_by_key(|group| group.members)
    }

    /// What must outlast a restart. It is nothing while too few are present to go missing.
    pub(crate) fn to_save(&self) -> Vec<Seen> {
        if self.seen.values().filter(|seen| !seen.is_finished).count() <= TOO_FEW {
            return Vec::new();
        }
        let mut all = Vec::from_iter(self.seen.values().copied());
        all.sort_unstable_by_key(|seen| (seen.is_finished, !seen.heard_ms, seen.member));
        all.truncate(MAX_SAVED);
        all
    }

    pub(crate) fn from_saved(saved: Vec<Seen>) -> Self {
        let seen = saved.into_iter().map(|seen| (seen.member, seen)).collect();
        Self { seen, expects_anyone: true }
    }
}

fn count(sorted_ms: &[u64], within_ms: &Range<u64>) -> usize {
    let before = |end_ms| sorted_ms.partition_point(|&ms| ms < end_ms);
    before(within_ms.end) - before(within_ms.start)
}
