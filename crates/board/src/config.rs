//! A node's settings for the board.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicI64},
    time::Duration,
};

use parmix_protocol::chain::{Committee, NodeId};
use zeroize::Zeroizing;

use crate::port::Port;

/// A block with this many entries shows that the board is loaded. Servers' statements alone never come to so
/// many in a round of usual size.
const LOADED_ENTRIES: u32 = 64;

/// What a node needs to join the board.
#[derive(Clone)]
pub struct Config {
    /// All nodes' keys.
    pub committee: Committee,
    /// How many dishonest servers the round tolerates.
    pub tolerate: usize,
    /// This node.
    pub me: NodeId,
    /// The seed of this node's signing key.
    pub key_seed: Zeroizing<[u8; 32]>,
    /// Where other nodes' connections come from.
    pub port: Port,
    /// The `host:port` of each node. This one dials those after it, and is dialled by those before.
    pub peers: Vec<String>,
    /// The folder for the node's own votes, which no other node can supply again.
    pub journal_dir: PathBuf,
    /// The folder for blocks, which can be fetched again.
    pub data_dir: PathBuf,
    /// No ballot and no change to the roll gets a receipt before this Unix time. Until then a board on which no node
    /// knows of a certificate may start even if most journals are missing, as they are after a restore from backup.
    pub blank_until_ms: u64,
    /// Added to the clock readings that the app is given.
    pub clock_offset_ms: Arc<AtomicI64>,
    /// The pace of the board.
    pub timeouts: Timeouts,
}

/// The pace of the board. All nodes of a round should use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// The least time between blocks.
    pub block_gap: Duration,
    /// The time between blocks while the entries that wait [can gather](crate::Work::Gather). A block costs every
    /// node some milliseconds of processor time whatever it carries, and members wait up to this much longer.
    pub gather: Duration,
    /// How long a view may take, once its block is due, before its leader is skipped. A node waits longer
    /// while views prove slow, and less while they are quick.
    pub view: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            block_gap: Duration::from_millis(20),
            gather: Duration::from_millis(100),
            view: Duration::from_secs(1),
        }
    }
}

impl Timeouts {
    /// Slows a large board down, because every node hears from every other in each view.
    pub(crate) fn for_nodes(self, nodes: usize) -> Self {
        let times = |usual: f64| (nodes as f64 / usual).max(1.0);
        Self {
            block_gap: self.block_gap.mul_f64(times(11.0)),
            gather: self.gather,
            view: self.view.mul_f64(times(25.0)),
        }
    }

    /// The least time from a block with so many entries to the next. A view costs every node some
    /// milliseconds of processor time whatever it carries, so a loaded board makes fewer, larger blocks.
    pub(crate) fn gap_after(&self, entries: u32) -> Duration {
        if entries >= LOADED_ENTRIES { self.block_gap * 5 / 2 } else { self.block_gap }
    }

    /// The least that the pacemaker's short timeout can be. It covers the scheduling delays and slow
    /// syncs of a host that is otherwise quick.
    pub(crate) fn shortest(&self) -> Duration {
        self.view / 8 + self.block_gap * 4
    }

    /// How long the votes to finalize a block have, before another block is made to do their work.
    pub(crate) fn for_finality(&self) -> Duration {
        self.view / 4
    }

    /// The short timeout until enough views have been timed.
    pub(crate) fn unmeasured(&self) -> Duration {
        self.view / 4
    }
}
