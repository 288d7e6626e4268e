//! The ledger as a node's tasks see it: they can read it, and wait for its next block.

use std::ops::Deref;

use parmix_core::ledger::{LedgerView, Snapshot};
use tokio::sync::watch;

/// A [`LedgerView`] that can be waited on.
pub struct WatchedLedger {
    view: LedgerView,
    snapshots: watch::Sender<Snapshot>,
}

impl WatchedLedger {
    pub(crate) fn new(view: LedgerView) -> Self {
        Self { snapshots: watch::Sender::new(view.snapshot()), view }
    }

    /// Wakes for each final block.
    pub fn subscribe(&self) -> watch::Receiver<Snapshot> {
        self.snapshots.subscribe()
    }

    /// Wakes the subscribers, because the core has applied a block.
    pub(crate) fn announce_block(&self) {
        self.snapshots.send_replace(self.view.snapshot());
    }
}

impl Deref for WatchedLedger {
    type Target = LedgerView;

    fn deref(&self) -> &LedgerView {
        &self.view
    }
}
