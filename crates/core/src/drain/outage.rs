//! An outage at the cutoff: when a server consents to an extension by itself, and for how long a server
//! that wants one holds back its vote for the seal.
//!
//! A server has *cause* if it was down or had no quorum at any time from a minute before the cutoff, or
//! shed ballots in that minute. It then wants the first rung of a fixed ladder that is a minute ahead. As
//! time passes it moves up the ladder, so servers that return at different moments sign the same rung.
//!
//! The first nodes to return could seal before the other signers are back. So a signer holds back. A
//! majority of the servers meets every quorum, and so no seal passes until some signer stops waiting.

use parmix_protocol::manifest::Times;

const MINUTE_MS: u64 = 60_000;
/// The rungs, in minutes after the manifest's cutoff. A longer outage earns a longer extension.
const LADDER_MINUTES: [u64; 8] = [1, 2, 4, 8, 15, 30, 45, 60];
/// Trouble this soon before the cutoff is cause. A rung is as far ahead, so the same trouble is not
/// cause again at the new cutoff.
const LAST_MINUTE_MS: u64 = MINUTE_MS;
/// A node that took no reading for this long was down: paused, suspended or starved of CPU.
const DOWN_MS: u64 = 2000;
/// A server that wakes from a pause has this long to find a consent that its operator gave meanwhile.
const WAKING_MS: u64 = 2000;
/// The longest that a server holds back its vote for the seal, counted while it has a quorum.
pub const HOLD_MS: u64 = MINUTE_MS;

/// How a node is doing. It takes a reading with each heartbeat.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    /// The node's clock.
    pub(crate) now_ms: u64,
    /// Whether it has caught up, and hears enough others that have to make a quorum.
    pub(crate) has_quorum: bool,
    /// When it last turned members away because of load.
    pub(crate) shed_ms: Option<u64>,
}

/// What a server remembers of its own trouble. It is not saved, since a restart is trouble too.
#[derive(Default)]
pub(crate) struct Outage {
    last: Option<Reading>,
    /// When it was last down, had no quorum, or shed ballots.
    trouble_ms: Option<u64>,
    /// When it last woke from a pause.
    woke_ms: Option<u64>,
    /// For how long it has had a quorum since the cutoff.
    waited_ms: u64,
}

impl Outage {
    /// Takes a reading, with `cutoff_ms` in force.
    pub(crate) fn note(&mut self, reading: Reading, cutoff_ms: u64) {
        let now_ms = reading.now_ms;
        if self.was_paused(now_ms) {
            self.woke_ms = Some(now_ms);
        }
        if self.was_down(now_ms) || !reading.has_quorum {
            self.trouble_ms = Some(now_ms);
        } else if let Some(last) = self.last.filter(|last| last.now_ms >= cutoff_ms) {
            self.waited_ms += now_ms.saturating_sub(last.now_ms);
        }
        // What is shed after the cutoff was late anyway.
        let shed_ms = reading.shed_ms.filter(|&ms| ms < cutoff_ms);
        self.trouble_ms = self.trouble_ms.max(shed_ms);
        // Trouble that a wrong clock dated in the future must not count for ever.
        self.trouble_ms = self.trouble_ms.map(|ms| ms.min(now_ms));
        self.last = Some(reading);
    }

    /// Starts the wait afresh, because the cutoff has moved.
    pub(crate) fn restart_wait(&mut self) {
        self.waited_ms = 0;
    }

    /// Whether this server has waited for the other signers for as long as it may.
    pub(crate) fn has_waited_enough(&self) -> bool {
        self.waited_ms >= HOLD_MS
    }

    /// Whether this server may have a consent of its operator's that it has not read yet. One that starts
    /// reads it before anything else.
    pub(crate) fn is_waking(&self, now_ms: u64) -> bool {
        self.was_paused(now_ms) || self.woke_ms.is_some_and(|ms| now_ms.abs_diff(ms) < WAKING_MS)
    }

    /// The rung that this server should sign now, if it has cause and one is left.
    pub(crate) fn rung_wanted(&self, times: Times, cutoff_ms: u64, now_ms: u64) -> Option<u64> {
        // A vote may be asked for before the first reading after a start or a pause.
        let trouble_ms = if self.was_down(now_ms) { now_ms } else { self.trouble_ms? };
        // Nobody is turned away before the opening, which matters if the window is under a minute.
        let from_ms = cutoff_ms.saturating_sub(LAST_MINUTE_MS).max(times.open_ms);
        if trouble_ms < from_ms {
            return None;
        }
        let top_ms = times.cutoff_ms + times.auto_extend_ms;
        let mut rungs = LADDER_MINUTES.iter().map(|minutes| times.cutoff_ms + minutes * MINUTE_MS);
        let next_ms = rungs.find(|&ms| ms > cutoff_ms && ms >= now_ms + LAST_MINUTE_MS);
        let rung_ms = next_ms.map_or(top_ms, |ms| ms.min(top_ms));
        (rung_ms > cutoff_ms && rung_ms > now_ms).then_some(rung_ms)
    }

    fn was_down(&self, now_ms: u64) -> bool {
        self.last.is_none() || self.was_paused(now_ms)
    }

    fn was_paused(&self, now_ms: u64) -> bool {
        self.last.is_some_and(|last| now_ms > last.now_ms + DOWN_MS)
    }
}
