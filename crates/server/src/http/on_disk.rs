//! All that a host keeps in memory of a finished round that nobody is reading.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use parmix_protocol::{Round, register::RegisterId};
use tokio::sync::Notify;

use crate::folder::{RoundFolder, RoundState};

pub(crate) struct OnDisk {
    pub(super) folder: RoundFolder,
    pub(super) title: String,
    pub(super) open_ms: u64,
    pub(super) register: Option<RegisterId>,
    pub(super) longest_body: usize,
    is_owed: AtomicBool,
    last_read: Mutex<Option<Instant>>,
    wanted: Notify,
}

impl OnDisk {
    pub(super) fn new(
        round: &Round,
        folder: RoundFolder,
        longest_body: usize,
        is_owed: bool,
    ) -> Self {
        Self {
            folder,
            title: round.manifest().title.to_string(),
            open_ms: round.manifest().times.open_ms,
            register: round.manifest().register,
            longest_body,
            is_owed: is_owed.into(),
            last_read: Mutex::default(),
            wanted: Notify::new(),
        }
    }

    pub(super) fn is_removed(&self) -> bool {
        self.folder.state() == RoundState::Removed
    }

    /// Whether this server lacks blobs of the record that it signed for, or has yet to find out.
    pub(super) fn is_owed(&self) -> bool {
        self.is_owed.load(SeqCst)
    }

    pub(crate) fn set_owed(&self, is_owed: bool) {
        self.is_owed.store(is_owed, SeqCst);
    }

    pub(crate) fn note_read(&self) {
        *self.last_read.lock() = Some(Instant::now());
    }

    pub(crate) fn was_read_within(&self, time: Duration) -> bool {
        self.last_read.lock().is_some_and(|read| read.elapsed() < time)
    }

    /// Asks for the round to be brought into memory.
    pub(super) fn want(&self) {
        self.note_read();
        self.wanted.notify_waiters();
    }

    /// Returns when a request next waits for the round.
    pub(crate) async fn wanted(&self) {
        self.wanted.notified().await;
    }
}
