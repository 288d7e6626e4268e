//! The ledger as a node's tasks see it: they can read it, and wait for its next block.

use std::{ops::Deref, sync::OnceLock};

use parmix_core::ledger::{LedgerView, Snapshot};
use parmix_protocol::{Entry, Place};
use tokio::sync::watch;

/// A [`LedgerView`] that can be waited on.
pub struct WatchedLedger {
    view: LedgerView,
    snapshots: watch::Sender<Snapshot>,
    close: OnceLock<Place>,
}

impl WatchedLedger {
    pub(crate) fn new(view: LedgerView) -> Self {
        Self { snapshots: watch::Sender::new(view.snapshot()), view, close: OnceLock::new() }
    }

    /// Wakes for each final block.
    pub fn subscribe(&self) -> watch::Receiver<Snapshot> {
        self.snapshots.subscribe()
    }

    /// Wakes the subscribers, because the core has applied a block with these entries. Returns what they saw until now.
    pub(crate) fn announce_block(&self, entries: &[Entry]) -> Snapshot {
        let snapshot = self.view.snapshot();
        if let Some(index) = entries.iter().position(|entry| matches!(entry, Entry::Close(_))) {
            self.close.get_or_init(|| Place { height: snapshot.height, index: index as u32 });
        }
        self.snapshots.send_replace(snapshot)
    }

    /// Where the chair's close is in the round's chain.
    pub(crate) fn close_place(&self) -> Option<Place> {
        self.close.get().copied()
    }
}

impl Deref for WatchedLedger {
    type Target = LedgerView;

    fn deref(&self) -> &LedgerView {
        &self.view
    }
}
