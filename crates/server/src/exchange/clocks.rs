//! Comparing this node's clock with its peers' news, which come whether or not a round runs.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use parmix_protocol::chain::NodeId;

/// This is coarser than a round's own comparison.
const MAX_DIFFERENCE_MS: u64 = 1000;
const FORGET_AFTER_MS: u64 = 120_000;

#[derive(Default)]
pub(crate) struct PeerClocks {
    /// This node's time at its last question to each peer.
    asked_ms: Mutex<BTreeMap<NodeId, u64>>,
    /// For each peer, the uptime at its last news, and whether its clock then differed from this node's.
    heard: Mutex<BTreeMap<NodeId, (u64, bool)>>,
}

impl PeerClocks {
    pub(super) fn note_question(&self, peer: NodeId, now_ms: u64) {
        self.asked_ms.lock().insert(peer, now_ms);
    }

    /// The peer read its clock at some moment between the question and now, so a slow answer is no difference.
    pub(super) fn note(&self, peer: NodeId, theirs_ms: u64, now_ms: u64, uptime_ms: u64) {
        let asked_ms = self.asked_ms.lock().remove(&peer).unwrap_or(now_ms);
        let nearest_ms = theirs_ms.clamp(asked_ms.min(now_ms), asked_ms.max(now_ms));
        let differs = theirs_ms.abs_diff(nearest_ms) > MAX_DIFFERENCE_MS;
        self.heard.lock().insert(peer, (uptime_ms, differs));
    }

    /// Whether most of the peers that were heard lately have another time, and more of them than the `tolerated` liars.
    pub(super) fn most_differ(&self, uptime_ms: u64, tolerated: usize) -> bool {
        let mut peers = self.heard.lock();
        peers.retain(|_, (heard_ms, _)| uptime_ms < *heard_ms + FORGET_AFTER_MS);
        let differing = peers.values().filter(|(_, differs)| *differs).count();
        2 * differing > peers.len() && differing > tolerated
    }
}

#[test]
fn a_clock_is_wrong_only_by_the_recent_word_of_most_peers() {
    let clocks = PeerClocks::default();
    for (peer, theirs_ms) in [(1, 60_000), (2, 60_000), (3, 20), (4, 300)] {
        clocks.note(NodeId(peer), theirs_ms, 0, 0);
    }
    assert!(!clocks.most_differ(0, 1));
    clocks.note(NodeId(3), 60_000, 0, 0);
    assert!(clocks.most_differ(0, 1) && !clocks.most_differ(0, 3));
    assert!(!clocks.most_differ(FORGET_AFTER_MS, 1));
}

#[test]
fn a_slow_answer_shows_no_wrong_clock() {
    let clocks = PeerClocks::default();
    for (theirs_ms, is_wrong) in [(10_000, false), (19_000, false), (8_000, true), (22_000, true)] {
        clocks.note_question(NodeId(1), 10_000);
        clocks.note(NodeId(1), theirs_ms, 20_000, 0);
        assert_eq!(clocks.most_differ(0, 0), is_wrong, "{theirs_ms}");
    }
}
