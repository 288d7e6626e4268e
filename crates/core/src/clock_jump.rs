//! A node's *older clock*: what its time of day would be, had it not jumped ahead of the monotonic clock.
//!
//! Whoever holds the network can forge plain NTP. So neither the seal nor the end of an embargo gets a node's vote
//! before its older clock has reached them too. No ballot is ever accepted by that clock, since the jump may have been a
//! true correction. The node learns that it was one from other nodes' older clocks, or from its operator.

use std::collections::BTreeMap;

use parmix_protocol::{Round, chain::NodeId};

/// A smaller difference between the two clocks is no jump.
pub const MIN_JUMP_MS: u64 = 1000;

/// The latest reading that each other node has sent of its older clock.
#[derive(Default)]
pub(crate) struct OlderClocks(BTreeMap<NodeId, u64>);

impl OlderClocks {
    pub(crate) fn hear(&mut self, from: NodeId, older_clock_ms: u64) {
        self.0.insert(from, older_clock_ms);
    }

    /// A time that the older clocks of the rest of a quorum have reached. A late heartbeat only makes it earlier.
    ///
    /// One honest node among them would not do, since it takes a forged time to be right once it has rebooted.
    pub(crate) fn reached_ms(&self, round: &Round) -> Option<u64> {
        let mut readings_ms = Vec::from_iter(self.0.values().copied());
        readings_ms.sort_unstable();
        let peers = round.committee().quorum().saturating_sub(1).max(round.threshold());
        readings_ms.into_iter().nth_back(peers - 1)
    }
}
