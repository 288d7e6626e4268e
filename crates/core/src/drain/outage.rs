//! An outage at the cutoff: when a server consents to an extension by itself, and for how long a server
//! that wants one holds back its vote for the seal.
//!
//! A server has *cause* if it was down or had no quorum at any time from a minute before the cutoff, or
//! was overloaded in that minute. Just before the cutoff a member has no time to try again, so then briefer trouble
//! is cause too. The server wants the first rung of a fixed ladder that is a minute ahead. As
//! time passes it moves up the ladder, so servers that return at different moments sign the same rung.
//!
//! In the last moments a member writes to T + 1 servers only. So if that many had trouble then, all have cause.
//!
//! The first nodes to return could seal before the other signers are back. So a signer holds back. A
//! majority of the servers meets every quorum, and so no seal passes until some signer stops waiting. It waits for a
//! minute if the board may have been down, or if its operator signed. Otherwise the silent servers are ordinary
//! faults, and it waits only for a few seconds.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::ServerId;
use parmix_protocol::{
    Round,
    chain::{NodeId, overlap_for},
    manifest::Times,
};

use super::{Cutoff, pulse::Pulse};
use crate::clock_jump::MIN_JUMP_MS;

const MINUTE_MS: u64 = 60_000;
/// The rungs, in minutes after the manifest's cutoff. A longer outage earns a longer extension.
const LADDER_MINUTES: [u64; 8] = [1, 2, 4, 8, 15, 30, 45, 60];
/// Trouble this soon before the cutoff is cause. A rung is as far ahead, so the same trouble is not
/// cause again at the new cutoff.
const LAST_MINUTE_MS: u64 = MINUTE_MS;
/// A node that took no reading for this long was down: paused, suspended or starved of CPU.
const DOWN_MS: u64 = 2000;
/// A node that has not heard a quorum for this long has none. The mix's failure detector allows more after
/// heartbeats have been late, but a member's ballot cannot wait longer for that.
const SILENT_MS: u64 = 1250;
/// A ballot that is begun this long before the cutoff must count. So from then on, a node that stands still for as
/// long has cause.
const SPARE_MS: u64 = 250;
/// From this long before the cutoff until δ after it, a node has cause once it has not heard a quorum for
/// [`BRIEFLY_SILENT_MS`].
const LAST_SECOND_MS: u64 = 1000;
/// Two heartbeats' time, so that one may be late by [`SPARE_MS`]. A pulse ends a silence too.
const BRIEFLY_SILENT_MS: u64 = 500;
/// In this time before the cutoff, a port that falls behind is cause however soon it recovers. Earlier than that, a
/// page that is turned away has time to try again.
const LAST_CALL_MS: u64 = 5000;
/// A member who begins earlier than this before the cutoff has time to ask more than T + 1 servers.
const LAST_MOMENTS_MS: u64 = 2000;
/// A server that wakes from a pause has this long to find a consent that its operator gave meanwhile.
const WAKING_MS: u64 = 2000;
/// The longest that a server holds back its vote for the seal, counted while it has a quorum.
pub const HOLD_MS: u64 = MINUTE_MS;
/// The same if the board has kept its quorum, and the server has signed only by itself. It leaves time for a late
/// report, and for a seal within 15 s.
pub const SHORT_HOLD_MS: u64 = 5000;

/// How a node is doing. It takes a reading with each heartbeat.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    /// The node's clock.
    pub(crate) now_ms: u64,
    /// Whether it has caught up, and enough others that have are present to make a quorum.
    pub(crate) has_quorum: bool,
    /// For how long it has not heard from all of any quorum.
    pub(crate) silence_ms: u64,
    /// When it last turned members away because of load.
    pub(crate) shed_ms: Option<u64>,
}

/// A node's word that the board had a quorum from one time to another, by its clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct QuorumKept {
    pub(crate) since_ms: u64,
    pub(crate) until_ms: u64,
}

/// What a node owes the members for a [jump](crate::clock_jump) of its clock. It is saved, since the jump outlives a
/// restart, and would then be taken for a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owed {
    /// How far the clock has jumped ahead.
    jump_ms: u64,
    /// The cutoff that would give the members back the time which that has taken.
    cutoff_ms: u64,
}

/// What a server remembers of its own trouble. Only `owed` is saved, since a restart is trouble too.
#[derive(Default)]
pub(crate) struct Outage {
    last: Option<Reading>,
    /// When it last ticked.
    ticked_ms: Option<u64>,
    /// When it was last down, had no quorum, or shed ballots.
    trouble_ms: Option<u64>,
    /// Since when the board has had a quorum, as far as this node has seen or been told.
    quorum_since_ms: Option<u64>,
    /// Each peer's latest word on that.
    told: BTreeMap<NodeId, QuorumKept>,
    /// When it last woke from a pause.
    woke_ms: Option<u64>,
    /// For how long it has had a quorum since the cutoff.
    waited_ms: u64,
    /// The cutoff in whose last moments it had trouble itself.
    troubled_at_ms: Option<u64>,
    /// The same of the other servers, by their pulses.
    others_troubled_at_ms: BTreeMap<ServerId, u64>,
    /// When each peer's last pulse came.
    pulses_ms: BTreeMap<NodeId, u64>,
    pub(crate) owed: Owed,
}

impl Outage {
    /// Takes a reading, with `cutoff_ms` in force.
    pub(crate) fn note(&mut self, reading: Reading, cutoff_ms: u64) {
        let now_ms = reading.now_ms;
        if self.was_paused(now_ms) {
            self.woke_ms = Some(now_ms);
        }
        if reading.silence_ms > SILENT_MS {
            self.note_absence(now_ms);
        }
        if self.was_down(now_ms) || !reading.has_quorum {
            self.note_absence(now_ms);
        } else if let Some(last) = self.last.filter(|last| last.now_ms >= cutoff_ms) {
            self.waited_ms += now_ms.saturating_sub(last.now_ms);
        }
        if now_ms < cutoff_ms {
            // The clock may have been set back.
            self.waited_ms = 0;
        }
        // What is shed after the cutoff was late anyway.
        let shed_ms = reading.shed_ms.filter(|&ms| ms < cutoff_ms);
        self.trouble_ms = self.trouble_ms.max(shed_ms);
        // Trouble that a wrong clock dated in the future must not count for ever.
        self.trouble_ms = self.trouble_ms.map(|ms| ms.min(now_ms));
        self.quorum_since_ms = self.quorum_since_ms.map(|ms| ms.min(now_ms));
        self.last = Some(reading);
    }

    /// Looks for brief trouble at the cutoff, which could fall between two readings. `silence_ms` is as in a reading.
    pub(crate) fn note_tick(
        &mut self,
        round: &Round,
        now_ms: u64,
        silence_ms: u64,
        cutoff: Cutoff,
    ) {
        self.forget_the_future(now_ms, cutoff.at_ms);
        // Between heartbeats alone, one lost packet on a long link makes a silence twice as long as its delay.
        let pulses_ms = self.last_pulses_ms(round.committee().quorum().saturating_sub(1));
        let silence_ms = pulses_ms.map_or(silence_ms, |ms| silence_ms.min(now_ms.abs_diff(ms)));
        let from_ms = cutoff.at_ms.saturating_sub(LAST_SECOND_MS);
        let is_closing = (from_ms..=cutoff.propose_by_ms()).contains(&now_ms);
        if self.has_stalled(now_ms, cutoff.at_ms) || (is_closing && silence_ms > BRIEFLY_SILENT_MS)
        {
            // It is too brief to be an outage of the board, and so is no reason for the long hold.
            self.trouble_ms = Some(now_ms);
            self.troubled_at_ms = Some(cutoff.at_ms);
        }
        self.ticked_ms = Some(now_ms);
    }

    /// Drops what a fast clock, this node's or a peer's, dated near the cutoff. The mended clock would find cause in it.
    fn forget_the_future(&mut self, now_ms: u64, cutoff_ms: u64) {
        if now_ms + LAST_CALL_MS < cutoff_ms {
            self.trouble_ms = self.trouble_ms.map(|ms| ms.min(now_ms));
            self.troubled_at_ms = None;
            self.others_troubled_at_ms.clear();
            self.pulses_ms.clear();
        }
    }

    /// Looks for a cut that is too short for heartbeats to show, but long enough to make a timely ballot late.
    pub(crate) fn check_pulses(&mut self, round: &Round, now_ms: u64, cutoff: Cutoff) {
        if now_ms + SPARE_MS <= cutoff.at_ms || now_ms > cutoff.propose_by_ms() {
            return;
        }
        // A site that is cut off still hears its own nodes, so it takes a quorum to show that there is no cut. But if no
        // node is to spare, that would take one lost packet for a cut. And T liars must not hide one.
        let quorum = round.committee().quorum();
        // A peer that fell silent before the last second is none to spare. So long a cut is seen without this check.
        let lately_ms = cutoff.at_ms.saturating_sub(LAST_SECOND_MS);
        let has_spare = self.last_pulses_ms(quorum).is_some_and(|ms| ms >= lately_ms);
        let peers = quorum.saturating_sub(if has_spare { 1 } else { 2 }).max(round.threshold());
        let Some(last_ms) = self.last_pulses_ms(peers) else { return };
        if last_ms < cutoff.at_ms && now_ms >= last_ms + round.spread_ms(SPARE_MS) {
            self.trouble_ms = Some(now_ms);
            self.troubled_at_ms = Some(cutoff.at_ms);
        }
    }

    /// The latest time since which so many peers have each sent a pulse.
    fn last_pulses_ms(&self, peers: usize) -> Option<u64> {
        let mut heard_ms = Vec::from_iter(self.pulses_ms.values().copied());
        heard_ms.sort_unstable();
        heard_ms.into_iter().nth_back(peers.checked_sub(1)?)
    }

    /// Takes a peer's pulse, which concerns the cutoff in force.
    pub(crate) fn hear_pulse(&mut self, round: &Round, from: NodeId, pulse: Pulse, now_ms: u64) {
        self.pulses_ms.insert(from, now_ms);
        let Some(server) = round.as_server(from).filter(|_| pulse.had_trouble) else { return };
        let is_news =
            self.others_troubled_at_ms.insert(server, pulse.cutoff_ms) != Some(pulse.cutoff_ms);
        if is_news && self.is_trouble_shared(round, pulse.cutoff_ms) {
            self.trouble_ms = self.trouble_ms.max(Some(now_ms.min(pulse.cutoff_ms - 1)));
        }
    }

    /// Whether T + 1 servers had trouble in the last moments before `cutoff_ms`. One of so many is honest. This node
    /// counts itself, since the answer matters only to a server.
    pub(crate) fn is_trouble_shared(&self, round: &Round, cutoff_ms: u64) -> bool {
        let others = self.others_troubled_at_ms.values().filter(|&&ms| ms == cutoff_ms);
        others.count() + usize::from(self.had_last_trouble(cutoff_ms)) >= round.threshold()
    }

    /// Whether this node had trouble itself in the last moments before `cutoff_ms`.
    pub(crate) fn had_last_trouble(&self, cutoff_ms: u64) -> bool {
        self.troubled_at_ms == Some(cutoff_ms)
    }

    /// Notes how far the node's clock has jumped ahead, with `cutoff_ms` in force.
    pub(crate) fn note_jump(&mut self, jump_ms: u64, cutoff_ms: u64) {
        let owed = &mut self.owed;
        if jump_ms.abs_diff(owed.jump_ms) < MIN_JUMP_MS {
            return;
        }
        // An extension that came before the jump was granted for something else.
        owed.cutoff_ms = match jump_ms.checked_sub(owed.jump_ms) {
            Some(more_ms) => owed.cutoff_ms.max(cutoff_ms).saturating_add(more_ms),
            None => owed.cutoff_ms.saturating_sub(owed.jump_ms - jump_ms),
        };
        owed.jump_ms = jump_ms;
    }

    /// Notes that the node's port had fallen behind its callers at `at_ms`.
    pub(crate) fn note_busy(&mut self, at_ms: u64, cutoff_ms: u64) {
        if (cutoff_ms.saturating_sub(LAST_CALL_MS)..cutoff_ms).contains(&at_ms) {
            self.trouble_ms = self.trouble_ms.max(Some(at_ms));
        }
        if (cutoff_ms.saturating_sub(LAST_MOMENTS_MS)..cutoff_ms).contains(&at_ms) {
            self.troubled_at_ms = Some(cutoff_ms);
        }
    }

    /// Takes a peer's word. A node that was away cannot tell whether the board was too, unless so many say that it
    /// was not that one of them is honest.
    pub(crate) fn hear(&mut self, round: &Round, from: NodeId, kept: QuorumKept) {
        self.told.insert(from, kept);
        let Some(own_ms) = self.quorum_since_ms else { return };
        // A word that ends before this node's own knowledge begins leaves a gap, in which anything may have happened.
        let mut words =
            Vec::from_iter(self.told.iter().filter(|(_, kept)| kept.until_ms >= own_ms));
        words.sort_by_key(|(_, kept)| kept.since_ms);
        let overlap = overlap_for(round.manifest().node_count()).max(round.threshold());
        let (mut servers, mut nodes) = (0, 0);
        for (&node, kept) in words {
            servers += usize::from(round.as_server(node).is_some());
            nodes += 1;
            if servers >= round.threshold() || nodes >= overlap {
                self.quorum_since_ms = Some(own_ms.min(kept.since_ms));
                return;
            }
        }
    }

    /// Since when the board has had a quorum, as far as this node knows.
    pub(crate) fn quorum_since_ms(&self, now_ms: u64) -> u64 {
        self.quorum_since_ms.filter(|_| !self.was_down(now_ms)).unwrap_or(now_ms)
    }

    /// Whether the board is known to have had a quorum all through the last minute, and since.
    pub(crate) fn has_board_kept_quorum(&self, times: Times, cutoff_ms: u64, now_ms: u64) -> bool {
        self.quorum_since_ms(now_ms) < last_minute_ms(times, cutoff_ms)
    }

    /// Starts the wait afresh, because the cutoff has moved.
    pub(crate) fn restart_wait(&mut self) {
        self.waited_ms = 0;
        self.pulses_ms.clear();
    }

    /// Whether this node has waited for the other signers for `limit_ms`.
    pub(crate) fn has_waited(&self, limit_ms: u64) -> bool {
        self.waited_ms >= limit_ms
    }

    /// Whether this server may have a consent of its operator's that it has not read yet. One that starts
    /// reads it before anything else.
    pub(crate) fn is_waking(&self, now_ms: u64) -> bool {
        self.was_paused(now_ms) || self.woke_ms.is_some_and(|ms| now_ms.abs_diff(ms) < WAKING_MS)
    }

    /// The rung that this server should sign now, if it has cause and one is left.
    pub(crate) fn rung_wanted(&self, times: Times, cutoff_ms: u64, now_ms: u64) -> Option<u64> {
        // A vote may be asked for before the first reading or tick after a start or a pause.
        let is_unnoted = self.was_down(now_ms) || self.has_stalled(now_ms, cutoff_ms);
        // A jump has taken time from the members, and is cause until the extensions have given that back.
        let is_unnoted = is_unnoted || cutoff_ms < self.owed.cutoff_ms;
        let trouble_ms = if is_unnoted { now_ms } else { self.trouble_ms? };
        let from_ms = last_minute_ms(times, cutoff_ms);
        if trouble_ms < from_ms {
            return None;
        }
        let top_ms = times.cutoff_ms + times.auto_extend_ms;
        let mut rungs = LADDER_MINUTES.iter().map(|minutes| times.cutoff_ms + minutes * MINUTE_MS);
        let next_ms = rungs.find(|&ms| ms > cutoff_ms && ms >= now_ms + LAST_MINUTE_MS);
        let rung_ms = next_ms.map_or(top_ms, |ms| ms.min(top_ms));
        (rung_ms > cutoff_ms && rung_ms > now_ms).then_some(rung_ms)
    }

    /// Notes that this node was down or had no quorum until now.
    fn note_absence(&mut self, now_ms: u64) {
        (self.trouble_ms, self.quorum_since_ms) = (Some(now_ms), Some(now_ms));
    }

    fn was_down(&self, now_ms: u64) -> bool {
        self.last.is_none() || self.was_paused(now_ms)
    }

    fn was_paused(&self, now_ms: u64) -> bool {
        self.last.is_some_and(|last| now_ms > last.now_ms + DOWN_MS)
    }

    /// Whether this node has stood still since before the cutoff, for long enough to make a timely ballot late.
    fn has_stalled(&self, now_ms: u64, cutoff_ms: u64) -> bool {
        let is_long = |ticked_ms: u64| ticked_ms < cutoff_ms && now_ms >= ticked_ms + SPARE_MS;
        now_ms + SPARE_MS > cutoff_ms && self.ticked_ms.is_some_and(is_long)
    }
}

/// Whether a server might consent to this cutoff by itself.
pub(crate) fn is_rung(times: Times, cutoff_ms: u64) -> bool {
    let rung_ms = |minutes: &u64| times.cutoff_ms + times.auto_extend_ms.min(minutes * MINUTE_MS);
    LADDER_MINUTES.iter().map(rung_ms).any(|ms| ms == cutoff_ms)
}

/// When the last minute begins. Nobody is turned away before the opening, which matters if the window is shorter.
fn last_minute_ms(times: Times, cutoff_ms: u64) -> u64 {
    cutoff_ms.saturating_sub(LAST_MINUTE_MS).max(times.open_ms)
}
