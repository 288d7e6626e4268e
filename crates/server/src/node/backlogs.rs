//! Which listed senders have a backlog: members who wait where no server can see them (spec: The word, rule 2).
//!
//! A backlog stands until its sender says that it is over, however the sender pauses. One that dies never says so, and
//! one that lies or is stuck brings no ballot. So the wait also ends once the sender has been silent, or the board has
//! had no new ballot since the close, for as long as a missing member's credential buys.

use std::{
    collections::HashMap,
    fs,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    io,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use parmix_api::bundle::BacklogNotice;
use parmix_core::closing::timers::{MISSING_FOR_ALLOWANCE, SAVE_PRESENCE_MS};
use parmix_protocol::manifest::Times;
use parmix_system::durable::write_durably;
use tokio::sync::Notify;

/// Beyond this many senders one is forgotten, and first of all one with no backlog.
const MAX_SENDERS: usize = 1024;

pub(crate) struct Backlogs {
    /// How long a backlog stands after its last notice, and after the board's last new ballot.
    patience_ms: u64,
    /// By the hash of the sender's address and number.
    senders: Mutex<HashMap<u64, Sender>>,
    /// Where the senders are saved, since one that stands still does not tell a restarted server again.
    file: PathBuf,
    pub(crate) has_changed: Notify,
    /// How many inputs the board has, and since when.
    inputs: Mutex<Option<(u32, u64)>>,
    /// The close that was in force at the latest notice.
    close_ms: AtomicU64,
}

#[derive(Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Sender {
    changes: u64,
    stands_until_ms: u64,
}

impl Backlogs {
    /// Goes on from what `file` holds. If that is lost or damaged, senders that run tell of their backlogs again.
    pub(crate) fn open(times: Times, file: PathBuf) -> Self {
        let patience_ms = (times.auto_extend_ms / MISSING_FOR_ALLOWANCE).max(times.closing_ms());
        let saved = fs::read(&file).and_then(|bytes| borsh::from_slice(&bytes));
        let (senders, inputs, has_changed) =
            (Mutex::new(saved.unwrap_or_default()), Mutex::default(), Notify::new());
        Self { patience_ms, senders, file, has_changed, inputs, close_ms: AtomicU64::new(0) }
    }

    pub(crate) fn save(&self) -> io::Result<()> {
        let bytes = borsh::to_vec(&*self.senders.lock())?;
        write_durably(&self.file, &bytes)
    }

    /// A vote may be quiet for hours, so the wait for the board's next ballot runs from the close at the earliest.
    pub(crate) fn note_close(&self, close_ms: u64) {
        self.close_ms.store(close_ms, Relaxed);
    }

    /// Takes a notice from `address`. A backlog stands only while it `is_timely`: some ballot of it was handed over by the close.
    pub(crate) fn note(
        &self,
        address: impl Hash,
        notice: BacklogNotice,
        is_timely: bool,
        now_ms: u64,
    ) {
        let name = BuildHasherDefault::<DefaultHasher>::new().hash_one((address, notice.sender));
        let mut senders = self.senders.lock();
        if senders.len() >= MAX_SENDERS && !senders.contains_key(&name) {
            let least = senders.iter().min_by_key(|(_, sender)| sender.stands_until_ms);
            if let Some((&least, _)) = least {
                senders.remove(&least);
            }
        }
        let sender = senders.entry(name).or_default();
        if notice.changes >= sender.changes {
            let stands_until_ms =
                if notice.stands() && is_timely { now_ms + self.patience_ms } else { 0 };
            // A beginning or an end is saved at once. Every bundle renews a backlog, and that is saved less often.
            if notice.changes > sender.changes
                || stands_until_ms / SAVE_PRESENCE_MS != sender.stands_until_ms / SAVE_PRESENCE_MS
            {
                self.has_changed.notify_one();
            }
            *sender = Sender { changes: notice.changes, stands_until_ms };
        }
    }

    /// Whether any backlog stands, while the board has so many `inputs`. It must be asked at each tick.
    pub(crate) fn any_stands(&self, inputs: u32, now_ms: u64) -> bool {
        let mut seen = self.inputs.lock();
        let since_ms = seen.filter(|&(had, _)| had == inputs).map_or(now_ms, |(_, ms)| ms);
        *seen = Some((inputs, since_ms));
        now_ms < since_ms.max(self.close_ms.load(Relaxed)) + self.patience_ms
            && self.senders.lock().values().any(|sender| now_ms < sender.stands_until_ms)
    }
}

#[cfg(test)]
mod tests {
    use parmix_conformance::TIMES;

    use super::*;

    fn with_patience(patience_ms: u64) -> Backlogs {
        Backlogs { patience_ms, ..Backlogs::open(TIMES, PathBuf::new()) }
    }

    fn notice(sender: u64, changes: u64) -> BacklogNotice {
        BacklogNotice { sender, changes }
    }

    #[test]
    fn a_backlog_stands_through_a_pause_and_a_dead_sender_costs_a_twentieth_of_the_allowance() {
        let backlogs = Backlogs::open(Times { auto_extend_ms: 1_800_000, ..TIMES }, PathBuf::new());
        backlogs.note("a", notice(7, 1), true, 1000);
        assert!(backlogs.any_stands(0, 90_999) && !backlogs.any_stands(1, 91_000));
        backlogs.note("a", notice(7, 1), true, 80_000);
        assert!(backlogs.any_stands(2, 169_999) && !backlogs.any_stands(3, 170_000));
    }

    #[test]
    fn a_sender_that_goes_on_telling_is_waited_for_only_while_the_board_gets_ballots() {
        let backlogs = with_patience(1000);
        for (inputs, now_ms, stands) in
            [(5, 0, true), (5, 999, true), (5, 1000, false), (6, 9000, true)]
        {
            backlogs.note("a", notice(now_ms, 1), true, now_ms);
            assert_eq!(backlogs.any_stands(inputs, now_ms), stands, "at {now_ms}");
        }
    }

    #[test]
    fn a_backlog_and_its_end_outlast_a_restart_and_a_damaged_file_stops_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join("backlogs");
        let start = || Backlogs::open(TIMES, file.clone());
        for (changes, stands) in [(1, true), (2, false), (1, false), (3, true)] {
            let backlogs = start();
            backlogs.note("a", notice(7, changes), true, 0);
            backlogs.save().unwrap();
            assert_eq!(start().any_stands(0, 0), stands, "after {changes}");
        }
        fs::write(&file, [0xff; 9]).unwrap();
        assert!(!start().any_stands(0, 0));
    }

    #[test]
    fn a_backlog_stands_at_the_close_of_a_vote_that_has_long_been_quiet() {
        let backlogs = with_patience(1000);
        assert!(!backlogs.any_stands(5, 0));
        backlogs.note_close(50_000);
        backlogs.note("a", notice(7, 1), true, 50_500);
        assert!(backlogs.any_stands(5, 50_999) && !backlogs.any_stands(5, 51_000));
    }

    #[test]
    fn a_backlog_of_late_ballots_does_not_stand() {
        let backlogs = with_patience(1000);
        for is_timely in [true, false, true] {
            backlogs.note("a", notice(7, 1), is_timely, 0);
            assert_eq!(backlogs.any_stands(0, 0), is_timely);
        }
    }

    #[test]
    fn only_its_own_sender_ends_a_backlog() {
        let backlogs = with_patience(1000);
        backlogs.note("a", notice(7, 1), true, 0);
        backlogs.note("a", notice(8, 2), true, 0);
        backlogs.note("b", notice(7, 2), true, 0);
        assert!(backlogs.any_stands(0, 0));
        backlogs.note("a", notice(7, 2), true, 0);
        assert!(!backlogs.any_stands(0, 0));
    }

    #[test]
    fn a_notice_that_was_overtaken_changes_nothing() {
        let backlogs = with_patience(1000);
        for (changes, stands) in [(2, false), (1, false), (5, true), (4, true), (6, false)] {
            backlogs.note("a", notice(7, changes), true, 0);
            assert_eq!(backlogs.any_stands(0, 0), stands, "after {changes}");
        }
    }

    #[test]
    fn senders_with_no_backlog_crowd_out_none_that_has_one() {
        let backlogs = with_patience(1000);
        backlogs.note("a", notice(0, 1), true, 0);
        for sender in 0..2 * MAX_SENDERS as u64 {
            backlogs.note("b", notice(sender, 2), true, 0);
        }
        assert!(backlogs.any_stands(0, 0));
        assert_eq!(backlogs.senders.lock().len(), MAX_SENDERS);
    }
}
