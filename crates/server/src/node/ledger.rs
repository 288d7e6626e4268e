//! The ledger as a node's tasks see it: they can read it, and wait for its next block.

use std::{
    ops::Deref,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use parmix_core::ledger::{LedgerView, Snapshot};
use tokio::sync::watch;

/// A [`LedgerView`] that can be waited on.
pub struct WatchedLedger {
    view: LedgerView,
    snapshots: watch::Sender<Snapshot>,
    /// When the board's last block with no section of this round was made.
    passed_by: Mutex<Option<Instant>>,
}

impl WatchedLedger {
    pub(crate) fn new(view: LedgerView) -> Self {
        Self { snapshots: watch::Sender::new(view.snapshot()), view, passed_by: Mutex::default() }
    }

    /// Wakes for each final block.
    pub fn subscribe(&self) -> watch::Receiver<Snapshot> {
        self.snapshots.subscribe()
    }

    /// Wakes the subscribers, because the core has applied a block. Returns what they saw until now.
    pub(crate) fn announce_block(&self) -> Snapshot {
        self.snapshots.send_replace(self.view.snapshot())
    }

    /// Notes a final block, made `age` ago, that has nothing for this round. A board that is busy with other chains never
    /// rests, so only such blocks show the round that it is well.
    pub(crate) fn note_other_block(&self, age: Duration) {
        let mut passed_by = self.passed_by.lock();
        *passed_by = Instant::now().checked_sub(age).max(*passed_by);
    }

    pub(crate) fn last_other_block(&self) -> Option<Duration> {
        self.passed_by.lock().map(|made| made.elapsed())
    }
}

impl Deref for WatchedLedger {
    type Target = LedgerView;

    fn deref(&self) -> &LedgerView {
        &self.view
    }
}
