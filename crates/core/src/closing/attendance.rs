//! Which members have said that they are about to vote, and whether they have been cut off (spec: Members who are missing).
//!
//! Pages are abandoned all the time, one by one and among others that finish. An outage looks different: many more than
//! usual fall silent together.

use std::{collections::HashMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::MemberId;
use parmix_protocol::presence::{Attendance, FRESH_MS, LAPSE_MS, RENEW_MS};

use super::{
    Period,
    abandonment::{Abandonment, MOST_FINISHED},
    timers::{LONGEST_CALM_MS, MISSING_FOR_ALLOWANCE, REVIEW_MS},
};

/// What is heard this soon after a presence may have been on its way already.
const IN_FLIGHT_MS: u64 = 1000;
/// Pages that are cut off at one moment were last heard within this time before it.
const TOGETHER_MS: u64 = RENEW_MS + IN_FLIGHT_MS;
/// Members who were heard within this time get through now. Counted for longer, a trickle would hide an outage.
const LATELY_MS: u64 = 20_000;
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
    /// The member's latest silence, which may have ended.
    lapse: Option<Lapse>,
    /// How often the desks had changed the member's credential by then. It is not saved.
    #[borsh(skip)]
    edition: Option<u32>,
}

impl Seen {
    fn first(member: MemberId, heard_ms: u64, is_finished: bool) -> Self {
        Self {
            member,
            signed_ms: 0,
            heard_ms,
            direct_ms: 0,
            is_finished,
            lapse: None,
            edition: None,
        }
    }

    fn hear(&mut self, now_ms: u64) {
        self.heard_ms = now_ms;
        if let Some(lapse) = &mut self.lapse {
            lapse.back_ms.get_or_insert(now_ms);
        }
    }
}

/// What went on when a member fell silent. It is kept with them, so that those who finished then can be forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Lapse {
    heard_ms: u64,
    /// How many finished in the [`TOGETHER_MS`] before that.
    finished_before: usize,
    /// How many finished from the same start until the member was due to speak again.
    finished_beside: usize,
    /// How many inputs the board had soon afterwards.
    inputs: usize,
    /// When the member was first heard again. A restart earns a calm of its own, so this is not saved.
    #[borsh(skip)]
    back_ms: Option<u64>,
}

impl Lapse {
    /// Whether the member came back so late that the rest of their group may need a calm. They then count as silent until
    /// just after the cutoff. A page whose presences a liar has kept back has spoken by a quarter of the period.
    fn is_barely_back(&self, Period { close_ms, cutoff_ms }: Period, now_ms: u64) -> bool {
        let all_have_spoken_ms = close_ms + (cutoff_ms - close_ms) / 4 + IN_FLIGHT_MS;
        let late_ms = all_have_spoken_ms.max(cutoff_ms.saturating_sub(LONGEST_CALM_MS));
        now_ms < cutoff_ms + REVIEW_MS && self.back_ms.is_some_and(|back_ms| back_ms >= late_ms)
    }
}

/// What a review needs to know of the round.
#[derive(Clone, Copy)]
pub(crate) struct Vote {
    pub(crate) period: Period,
    pub(crate) allowance_ms: u64,
    pub(crate) servers: usize,
    /// How many inputs the final board has.
    pub(crate) inputs: usize,
}

/// For how long so many missing members are waited for.
pub(super) fn bought_ms(members: usize, allowance_ms: u64) -> u64 {
    allowance_ms.min(members as u64 * (allowance_ms / MISSING_FOR_ALLOWANCE))
}

/// Members who fell silent together, beyond what abandoned pages explain.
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
    abandonment: Abandonment,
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
        let seen = self.seen.entry(member).or_insert(Seen::first(member, now_ms, is_finished));
        (seen.signed_ms, seen.is_finished) = (signed_ms, is_finished);
        if signed_ms.abs_diff(now_ms) <= FRESH_MS {
            seen.hear(now_ms);
        }
        true
    }

    /// Notes the edition of the credential that has signed the member's latest presence.
    pub(crate) fn note_edition(&mut self, member: MemberId, edition: u32) {
        if let Some(seen) = self.seen.get_mut(&member) {
            seen.edition = Some(edition);
        }
    }

    /// Finishes those whose credential has changed since they spoke. Their pages can no longer even say that they leave.
    pub(crate) fn finish_changed(&mut self, edition_of: impl Fn(MemberId) -> u32) {
        for seen in self.seen.values_mut().filter(|seen| !seen.is_finished) {
            seen.is_finished = seen.edition.is_some_and(|it| it != edition_of(seen.member));
        }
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
            self.seen.entry(member).or_insert(Seen::first(member, now_ms, true));
        }
        if let Some(seen) = self.seen.get_mut(&member) {
            seen.hear(now_ms);
            if is_direct {
                seen.direct_ms = now_ms;
            }
        }
    }

    /// Finds the largest group of missing members, and forgets those who can be in none any more.
    pub(crate) fn review(
        &mut self,
        vote: Vote,
        now_ms: u64,
        has_voted: impl Fn(MemberId) -> bool,
    ) -> Option<Missing> {
        for seen in self.seen.values_mut() {
            // The clock may have been set back.
            seen.heard_ms = seen.heard_ms.min(now_ms);
            seen.direct_ms = seen.direct_ms.min(now_ms);
            if !seen.is_finished && has_voted(seen.member) {
                seen.is_finished = true;
            }
        }
        self.abandonment.note(now_ms.saturating_sub(LATELY_MS), now_ms, |spell| {
            let heard = || self.seen.values().filter(|seen| spell.contains(&seen.heard_ms));
            let finished = heard().filter(|seen| seen.is_finished).count();
            (finished, heard().count() - finished)
        });
        let silent = self.note_lapses(vote, now_ms);
        let groups = self.missing_groups(&silent, vote, now_ms);
        self.forget_all_but(&groups, now_ms);
        groups.into_iter().filter(|group| group.members > 0).max_by_key(|group| group.members)
    }

    fn sorted_times(&self, time_of: impl Fn(&Seen) -> Option<u64>) -> Vec<u64> {
        let mut times = Vec::from_iter(self.seen.values().filter_map(time_of));
        times.sort_unstable();
        times
    }

    /// Gives each silent member their [`Lapse`], and returns those in the order of time.
    fn note_lapses(&mut self, vote: Vote, now_ms: u64) -> Vec<Lapse> {
        let silent_before_ms = silent_before_ms(vote.period, now_ms);
        // Those who have come back are counted by their lapses.
        let finished = self.sorted_times(|seen| {
            let is_back = seen.lapse.is_some_and(|lapse| lapse.heard_ms == seen.heard_ms);
            (seen.is_finished && !is_back).then_some(seen.heard_ms)
        });
        let mut lapses = Vec::new();
        for seen in self.seen.values_mut() {
            let heard_ms = seen.heard_ms;
            if seen.is_finished || heard_ms >= silent_before_ms {
                continue;
            }
            let settled = seen
                .lapse
                .filter(|lapse| lapse.heard_ms == heard_ms && is_settled(heard_ms, now_ms));
            let together = together(heard_ms);
            let lapse = settled.unwrap_or_else(|| Lapse {
                heard_ms,
                finished_before: count(&finished, &together),
                finished_beside: count(&finished, &(together.start..due_ms(heard_ms, vote.period))),
                inputs: vote.inputs,
                back_ms: None,
            });
            lapses.push(*seen.lapse.insert(lapse));
        }
        lapses.sort_unstable_by_key(|lapse| lapse.heard_ms);
        lapses
    }

    /// Each lapse ends a group. Returns those that abandonment does not explain, in the order of time. Before the
    /// cutoff, some of them have nobody missing yet.
    fn missing_groups(&self, lapses: &[Lapse], vote: Vote, now_ms: u64) -> Vec<Missing> {
        let Vote { period, allowance_ms, servers, inputs } = vote;
        let silent_before_ms = silent_before_ms(period, now_ms);
        let silent = Vec::from_iter(lapses.iter().map(|lapse| lapse.heard_ms));
        let back = self.sorted_times(|seen| {
            let is_back = seen.is_finished || seen.heard_ms >= silent_before_ms;
            Some(
                seen.lapse
                    .filter(|lapse| is_back && !lapse.is_barely_back(period, now_ms))?
                    .heard_ms,
            )
        });
        let barely_back = self.sorted_times(|seen| {
            Some(seen.lapse.filter(|lapse| lapse.is_barely_back(period, now_ms))?.heard_ms)
        });
        let heard = self.sorted_times(|seen| Some(seen.heard_ms));
        let direct = self.sorted_times(|seen| Some(seen.direct_ms));
        let per_abandoned = self.abandonment.finished_per_silent();

        let mut groups = Vec::new();
        for lapse in lapses {
            let since_ms = lapse.heard_ms;
            // Those who are back may have been the last of the group to be heard.
            let around = together(since_ms).start..since_ms + TOGETHER_MS;
            let in_group = count(&silent, &together(since_ms)) + count(&barely_back, &around);
            let finished = lapse.finished_beside + count(&back, &together(since_ms));
            let mut members = in_group.saturating_sub(finished / per_abandoned + TOO_FEW);
            if now_ms > since_ms + bought_ms(members, allowance_ms) {
                // They have had their time, if others could vote in it.
                let later = inputs.saturating_sub(lapse.inputs);
                members = members.saturating_sub(later / MOST_FINISHED);
            }
            if members == 0 {
                continue;
            }
            // Pages also seem silent when liars stop relaying for them, until they cast or leave at the close. So
            // before the cutoff a group counts only beyond those who get through.
            if now_ms < period.cutoff_ms {
                let lately =
                    due_ms(since_ms, period).max(now_ms.saturating_sub(LATELY_MS))..u64::MAX;
                // Liars may be all that members can reach, and then relay their presence and drop their ballots.
                let through = count(&heard, &lately).min(2 * servers * count(&direct, &lately));
                // New members keep coming until the close. Up to half of that flow is what an outage of most has left.
                let flowing_ms = now_ms.min(period.close_ms).saturating_sub(lately.start);
                let half_flow = lapse.finished_before as u64 * flowing_ms / (2 * TOGETHER_MS);
                members = members.saturating_sub(through.saturating_sub(half_flow as usize));
            }
            groups.push(Missing { members: members as u32, since_ms });
        }
        groups
    }

    fn forget_all_but(&mut self, groups: &[Missing], now_ms: u64) {
        let is_in_a_group = |heard_ms: u64| {
            let next = groups.get(groups.partition_point(|group| group.since_ms < heard_ms));
            next.is_some_and(|group| together(group.since_ms).contains(&heard_ms))
        };
        self.seen.retain(|_, seen| {
            // Members stay until no replay would be fresh. By then every group that they could be in is settled.
            now_ms <= seen.heard_ms + 2 * FRESH_MS
                || seen.lapse.is_some_and(|lapse| is_in_a_group(lapse.heard_ms))
        });
        self.expects_anyone = self.seen.values().any(|seen| !seen.is_finished);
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
        Self { seen, expects_anyone: true, ..Self::default() }
    }
}

/// Whoever is unfinished, and was last heard before this, is silent. Every page speaks up early in the closing period,
/// so from the cutoff on one that has not is silent before its presence lapses.
fn silent_before_ms(period: Period, now_ms: u64) -> u64 {
    let overdue_ms = if now_ms >= period.cutoff_ms { period.close_ms } else { 0 };
    now_ms.saturating_sub(LAPSE_MS).max(overdue_ms)
}

/// When the members of a group were last heard, if the last of them was at `last_ms`.
fn together(last_ms: u64) -> Range<u64> {
    last_ms.saturating_sub(TOGETHER_MS)..last_ms + 1
}

/// The network may have worked until the last of a group was due to speak again, or until the close.
fn due_ms(last_ms: u64, period: Period) -> u64 {
    period.close_ms.clamp(last_ms + IN_FLIGHT_MS, last_ms + TOGETHER_MS)
}

/// Whether all who finish beside a group have done so.
fn is_settled(last_ms: u64, now_ms: u64) -> bool {
    last_ms + LATELY_MS < now_ms
}

fn count(sorted_ms: &[u64], within_ms: &Range<u64>) -> usize {
    let before = |end_ms| sorted_ms.partition_point(|&ms| ms < end_ms);
    before(within_ms.end) - before(within_ms.start)
}
