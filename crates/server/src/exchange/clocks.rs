//! Comparing this node's clock with its peers' news, which come whether or not a round runs.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use parmix_protocol::chain::NodeId;

/// The news' delay counts as a difference, so this is coarser than a round's own comparison.
const MAX_DIFFERENCE_MS: u64 = 1000;
const FORGET_AFTER_MS: u64 = 120_000;

/// For each peer, the uptime at its last news, and whether its clock then differed from this node's.
#[derive(Default)]
pub(crate) struct PeerClocks(Mutex<BTreeMap<NodeId, (u64, bool)>>);

impl PeerClocks {
    pub(super) fn note(&self, peer: NodeId, difference_ms: u64, uptime_ms: u64) {
        self.0.lock().insert(peer, (uptime_ms, difference_ms > MAX_DIFFERENCE_MS));
    }

    /// Whether most of the peers that were heard lately have another time.
    pub(crate) fn most_differ(&self, uptime_ms: u64) -> bool {
        let mut peers = self.0.lock();
        peers.retain(|_, (heard_ms, _)| uptime_ms < *heard_ms + FORGET_AFTER_MS);
        2 * peers.values().filter(|(_, differs)| *differs).count() > peers.len()
    }
}

#[test]
fn a_clock_is_wrong_only_by_the_recent_word_of_most_peers() {
    let clocks = PeerClocks::default();
    for (peer, difference_ms) in [(1, 60_000), (2, 60_000), (3, 20), (4, 300)] {
        clocks.note(NodeId(peer), difference_ms, 0);
    }
    assert!(!clocks.most_differ(0));
    clocks.note(NodeId(3), 60_000, 0);
    assert!(clocks.most_differ(0) && !clocks.most_differ(FORGET_AFTER_MS));
}
