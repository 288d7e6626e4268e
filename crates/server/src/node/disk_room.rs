//! Whether a node's disk has room for its own copy of a record.
//!
//! The board and the mix need that disk more than the copy does. So a node with too little room keeps what it has signed
//! for and the outputs, and leaves the whole record to the others.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use parmix_budget::needs::{Needs, with_slack};
use parmix_core::disk::Disk;
use parmix_protocol::{Held, Progress, Task};

use crate::disk::Files;

const LOOK_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct DiskRoom {
    files: Arc<Files>,
    awaited_bytes: AtomicU64,
    /// The last answer of [`Self::record_blobs`], after its number of inputs.
    record_blobs: Mutex<Option<(u32, u64)>>,
}

impl DiskRoom {
    pub fn new(files: Arc<Files>) -> Self {
        Self { files, awaited_bytes: AtomicU64::new(0), record_blobs: Mutex::default() }
    }

    /// The free space that the copy is waiting for, or 0.
    pub fn awaited_bytes(&self) -> u64 {
        self.awaited_bytes.load(Relaxed)
    }

    /// Whether to copy the early work. Up to half as many inputs again may follow it.
    pub fn allows_head_start(&self, progress: &Progress) -> bool {
        self.has(with_slack(self.record_blobs(progress) * 3 / 2))
    }

    /// Whether a reader may have this node fetch and keep these blobs. One auditor would have it copy them all.
    pub fn allows(&self, progress: &Progress, wanted: &[Held]) -> bool {
        let is_kept_anyway =
            |held: &Held| self.files.holds(held.blob) || matches!(held.task, Task::Output { .. });
        let lacking = wanted.iter().filter(|held| !is_kept_anyway(held));
        let lacking_bytes: u64 = lacking.map(|held| held.blob.len).sum();
        if lacking_bytes == 0 {
            return true;
        }
        let all = self.record_blobs(progress);
        self.has(with_slack(all.saturating_sub(self.files.held_bytes()).max(lacking_bytes)))
    }

    /// Returns once there is room for the blobs of `record` that this node lacks.
    pub async fn wait_for(&self, record: &[Held]) {
        let blobs = BTreeSet::from_iter(record.iter().map(|held| held.blob));
        loop {
            let lacking = blobs.iter().filter(|&&blob| !self.files.holds(blob));
            let bytes = with_slack(lacking.map(|blob| blob.len).sum());
            if self.has(bytes) {
                return self.awaited_bytes.store(0, Relaxed);
            }
            if self.awaited_bytes.swap(bytes, Relaxed) == 0 {
                let mib = bytes.div_ceil(1 << 20);
                tracing::warn!(
                    "this node will copy and verify the record once its disk has {mib} MiB free"
                );
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// The bytes of the record's shuffles. A reader asks once for each blob, and the sum goes through every constituency.
    fn record_blobs(&self, progress: &Progress) -> u64 {
        let (inputs, mut known) = (progress.inputs(), self.record_blobs.lock());
        known.take_if(|(for_inputs, _)| *for_inputs != inputs);
        known.get_or_insert_with(|| (inputs, Needs::of(progress.round(), inputs).record_blobs)).1
    }

    /// If the disk does not say, the writes will.
    fn has(&self, bytes: u64) -> bool {
        self.files.free_bytes().unwrap_or(u64::MAX) >= bytes
    }
}
