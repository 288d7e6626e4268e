//! How many bytes a leader may put in a block.
//!
//! After a pause, a leader that took all that the format allows would outlast a timeout that small blocks have set. So
//! would the next, and the backlog would grow while honest leaders were skipped. Blocks therefore grow only as far as
//! recent views show that there is time for.

use std::time::Duration;

use parmix_protocol::chain::{BASE_BLOCK_BYTES, Block, MAX_BLOCK_BYTES};

/// Each view that ends with a block multiplies what earlier ones have shown by this.
const DECAY: f64 = 0.95;
/// A slow view may grow to this share of its timeout, and its block by this factor at a time.
const MAX_USE: f64 = 0.85;
const MAX_GROWTH: f64 = 1.5;
/// Unless this share of a view is known not to depend on its block, a larger one would carry little more in a second.
const MIN_FIXED_SHARE: f64 = 0.25;

/// Whether a block is within a twentieth of `room`.
pub(crate) fn is_full(block: &Block, room: usize) -> bool {
    block.encoded_len() >= room - room / 20
}

/// What the views since the last failure or lull have shown.
#[derive(Default)]
pub(crate) struct Room {
    /// The most bytes a second that one has carried.
    throughput: f64,
    /// The largest block that one which mostly waited, for disks or for distant nodes, had time for.
    affordable: f64,
}

/// A view that ended with a block.
pub(crate) struct Measured {
    pub bytes: usize,
    pub took: Duration,
    /// What it would have taken at least with an empty block.
    pub fixed: Duration,
    pub timeout: Duration,
}

impl Room {
    pub fn note_view(&mut self, Measured { bytes, took, fixed, timeout }: Measured) {
        let (bytes, took) = (bytes as f64, took.as_secs_f64());
        self.throughput = (self.throughput * DECAY).max(bytes / took);
        self.affordable *= DECAY;
        let fixed = fixed.as_secs_f64().min(took / 2.0);
        if fixed >= took * MIN_FIXED_SHARE {
            let growth = (timeout.as_secs_f64() * MAX_USE - fixed) / (took - fixed);
            self.affordable = self.affordable.max(bytes * growth.min(MAX_GROWTH));
        }
    }

    /// What the board can carry in `time`, or more if its views are slow whatever they carry.
    pub fn bytes(&self, time: Duration) -> usize {
        let bytes = self.affordable.max(self.throughput * time.as_secs_f64());
        (bytes as usize).clamp(BASE_BLOCK_BYTES, MAX_BLOCK_BYTES)
    }
}
