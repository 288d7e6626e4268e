//! Which listed senders have a backlog: members who wait where no server can see them (spec: The word, rule 2).
//!
//! A backlog stands until its sender says that it is over, however the sender pauses. One that dies never says so, and
//! one that lies or is stuck brings no ballot. So the wait also ends once the sender has been silent, or the board has
//! had no new ballot, for as long as a missing member's credential buys.

use std::{
    collections::HashMap,
    hash::{BuildHasher, Hash, RandomState},
};

use parking_lot::Mutex;
use parmix_api::bundle::BacklogNotice;
use parmix_core::closing::timers::MISSING_FOR_ALLOWANCE;
use parmix_protocol::manifest::Times;

/// Beyond this many senders one is forgotten, and first of all one with no backlog.
const MAX_SENDERS: usize = 1024;

pub(crate) struct Backlogs {
    /// How long a backlog stands after its last notice, and after the board's last new ballot.
    patience_ms: u64,
    /// By the hash of the sender's address and number.
    senders: Mutex<HashMap<u64, Sender>>,
    hasher: RandomState,
    /// How many inputs the board has, and since when.
    inputs: Mutex<Option<(u32, u64)>>,
}

#[derive(Default)]
struct Sender {
    changes: u64,
    stands_until_ms: u64,
}

impl Backlogs {
    pub(crate) fn new(times: Times) -> Self {
        Self::with_patience((times.auto_extend_ms / MISSING_FOR_ALLOWANCE).max(times.closing_ms()))
    }

    fn with_patience(patience_ms: u64) -> Self {
        Self {
            patience_ms,
            senders: Mutex::default(),
            hasher: RandomState::new(),
            inputs: Mutex::default(),
        }
    }

    /// Takes a notice from `address`.
    pub(crate) fn note(&self, address: impl Hash, notice: BacklogNotice, now_ms: u64) {
        let name = self.hasher.hash_one((address, notice.sender));
        let mut senders = self.senders.lock();
        if senders.len() >= MAX_SENDERS && !senders.contains_key(&name) {
            let least = senders.iter().min_by_key(|(_, sender)| sender.stands_until_ms);
            if let Some((&least, _)) = least {
                senders.remove(&least);
            }
        }
        let sender = senders.entry(name).or_default();
        if notice.changes >= sender.changes {
            let stands_until_ms = if notice.stands() { now_ms + self.patience_ms } else { 0 };
            *sender = Sender { changes: notice.changes, stands_until_ms };
        }
    }

    /// Whether any backlog stands, while the board has so many `inputs`. It must be asked at each tick.
    pub(crate) fn any_stands(&self, inputs: u32, now_ms: u64) -> bool {
        let mut seen = self.inputs.lock();
        let since_ms = seen.filter(|&(had, _)| had == inputs).map_or(now_ms, |(_, ms)| ms);
        *seen = Some((inputs, since_ms));
        now_ms < since_ms + self.patience_ms
            && self.senders.lock().values().any(|sender| now_ms < sender.stands_until_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn notice(sender: u64, changes: u64) -> BacklogNotice {
        BacklogNotice { sender, changes }
    }

    #[test]
    fn a_backlog_stands_through_a_pause_and_a_dead_sender_costs_a_twentieth_of_the_allowance() {
        let backlogs =
            Backlogs::new(Times { auto_extend_ms: 1_800_000, ..parmix_conformance::TIMES });
        backlogs.note("a", notice(7, 1), 1000);
        assert!(backlogs.any_stands(0, 90_999) && !backlogs.any_stands(1, 91_000));
        backlogs.note("a", notice(7, 1), 80_000);
        assert!(backlogs.any_stands(2, 169_999) && !backlogs.any_stands(3, 170_000));
    }

    #[test]
    fn a_sender_that_goes_on_telling_is_waited_for_only_while_the_board_gets_ballots() {
        let backlogs = Backlogs::with_patience(1000);
        for (inputs, now_ms, stands) in
            [(5, 0, true), (5, 999, true), (5, 1000, false), (6, 9000, true)]
        {
            backlogs.note("a", notice(now_ms, 1), now_ms);
            assert_eq!(backlogs.any_stands(inputs, now_ms), stands, "at {now_ms}");
        }
    }

    #[test]
    fn only_its_own_sender_ends_a_backlog() {
        let backlogs = Backlogs::with_patience(1000);
        backlogs.note("a", notice(7, 1), 0);
        backlogs.note("a", notice(8, 2), 0);
        backlogs.note("b", notice(7, 2), 0);
        assert!(backlogs.any_stands(0, 0));
        backlogs.note("a", notice(7, 2), 0);
        assert!(!backlogs.any_stands(0, 0));
    }

    #[test]
    fn a_notice_that_was_overtaken_changes_nothing() {
        let backlogs = Backlogs::with_patience(1000);
        for (changes, stands) in [(2, false), (1, false), (5, true), (4, true), (6, false)] {
            backlogs.note("a", notice(7, changes), 0);
            assert_eq!(backlogs.any_stands(0, 0), stands, "after {changes}");
        }
    }

    #[test]
    fn senders_with_no_backlog_crowd_out_none_that_has_one() {
        let backlogs = Backlogs::with_patience(1000);
        backlogs.note("a", notice(0, 1), 0);
        for sender in 0..2 * MAX_SENDERS as u64 {
            backlogs.note("b", notice(sender, 2), 0);
        }
        assert!(backlogs.any_stands(0, 0));
        assert_eq!(backlogs.senders.lock().len(), MAX_SENDERS);
    }
}
