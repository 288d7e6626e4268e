//! Whether this node's clock is wrong. That informs people, and a server whose clock is far ahead gives no word.

use std::collections::BTreeMap;

use parmix_protocol::{Round, chain::NodeId};

/// Compares this node's clock with the others', by the times in their heartbeats.
///
/// A heartbeat dated in the receiver's past may merely be late, but one dated in its future proves that
/// the sender's clock is ahead. So receivers report those, and a slow link never looks like a wrong clock.
pub(crate) struct ClockCheck {
    me: NodeId,
    nodes: usize,
    allowed_ms: u64,
    /// How far this node's clock is ahead of each peer's, where the latest heartbeat shows a difference.
    errors_ms: BTreeMap<NodeId, i64>,
}

impl ClockCheck {
    /// A clock counts as wrong beyond half the manifest's tolerance, which leaves the other half for a block to reach
    /// its voters.
    pub(crate) fn new(round: &Round, me: NodeId) -> Self {
        let manifest = round.manifest();
        let (nodes, allowed_ms) = (manifest.node_count(), manifest.times.tolerance_ms / 2);
        Self { me, nodes, allowed_ms, errors_ms: BTreeMap::new() }
    }

    /// For this node's heartbeat: the peers whose clocks are ahead of its own, and by how much.
    pub(crate) fn peers_ahead(&self) -> Vec<(NodeId, u64)> {
        let ahead = self.errors_ms.iter().filter(|(_, error_ms)| **error_ms < 0);
        ahead.map(|(&peer, error_ms)| (peer, error_ms.unsigned_abs())).collect()
    }

    /// Takes a heartbeat that `from` dated `sent_ms`, with its [`peers_ahead`](Self::peers_ahead).
    pub(crate) fn hear(
        &mut self,
        from: NodeId,
        sent_ms: u64,
        ahead: &[(NodeId, u64)],
        now_ms: u64,
    ) {
        let signed = |ms| (ms > 0).then(|| i64::try_from(ms).unwrap_or(i64::MAX));
        let behind_ms = signed(sent_ms.saturating_sub(now_ms)).map(|ms| -ms);
        let reported = ahead.iter().find(|(node, _)| *node == self.me);
        match behind_ms.or(reported.and_then(|&(_, ms)| signed(ms))) {
            Some(error_ms) => self.errors_ms.insert(from, error_ms),
            None => self.errors_ms.remove(&from),
        };
    }

    /// How far this node's clock is ahead of most nodes' (behind, if negative), if that is too far.
    pub(crate) fn error_ms(&self) -> Option<i64> {
        self.offset_ms().filter(|ms| ms.unsigned_abs() > self.allowed_ms)
    }

    /// How far it is ahead at least, however little that is.
    pub(crate) fn lead_ms(&self) -> u64 {
        self.offset_ms().unwrap_or(0).max(0).unsigned_abs()
    }

    fn offset_ms(&self) -> Option<i64> {
        let mut errors_ms: Vec<_> = self.errors_ms.values().copied().collect();
        errors_ms.resize(self.nodes, 0);
        errors_ms.sort_unstable();
        let low = errors_ms.get(self.nodes / 2).filter(|&&ms| ms < 0);
        low.or(errors_ms.iter().nth_back(self.nodes / 2).filter(|&&ms| ms > 0)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of five nodes makes of its clock, after two exchanges of heartbeats.
    fn errors(clocks_ms: [u64; 5], delay_ms: u64) -> [Option<i64>; 5] {
        let check = |me| ClockCheck { me, nodes: 5, allowed_ms: 500, errors_ms: BTreeMap::new() };
        let mut checks = [0, 1, 2, 3, 4].map(NodeId).map(check);
        for from in (0..5).chain(0..5) {
            let (sender, ahead) = (checks[from].me, checks[from].peers_ahead());
            for to in (0..5).filter(|to| *to != from) {
                checks[to].hear(sender, clocks_ms[from], &ahead, clocks_ms[to] + delay_ms);
            }
        }
        checks.map(|check| check.error_ms())
    }

    #[test]
    fn only_the_nodes_that_differ_from_most_call_their_clocks_wrong() {
        let found = errors([9000, 5000, 5000, 5000, 3000], 20);
        assert_eq!(found, [Some(3980), None, None, None, Some(-1980)]);
        assert_eq!(errors([u64::MAX, u64::MAX, 0, 0, 0], 0)[2..], [None; 3]);
    }

    #[test]
    fn a_slow_link_does_not_look_like_a_wrong_clock() {
        assert_eq!(errors([5000; 5], 3000), [None; 5]);
    }
}
