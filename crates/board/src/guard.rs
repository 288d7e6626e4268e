//! The rejoin guard: a node that may have lost its journal signs nothing that could contradict a
//! vote that it has forgotten.
//!
//! A node votes in view `v` only once it holds a certificate for `v - 1`, and whoever signed that
//! holds one for `v - 2`. So a node that hears from enough peers to meet every quorum in an honest
//! one, and finds `c` the highest view among their certificates, has never voted above `c + 2`.
//! That is its *bound*, up to which it is silent.
//!
//! Without its vote the others may be stuck below the bound, so there is one exception. When as
//! many peers have voted to skip a view, the honest ones among them leave too few nodes to finalize
//! it. Another vote to skip it then contradicts nothing that can ever count.

use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_protocol::chain::{NodeId, quorum_for};

use crate::{Error, store::File};

/// How many peers meet every quorum in an honest node while a third of the nodes lie, or more
/// where the board can spare them: 8 of 11, 7 of 10 and 6 of 9.
pub(crate) fn peers_needed(nodes: usize) -> usize {
    quorum_for(nodes).min(nodes - nodes / 3)
}

/// How few peers meet every quorum in an honest node while a third of the nodes lie, or `tolerate` if that
/// is more: 7 of 11. A node makes do with these only if all the other nodes have lost their journals too, so
/// that it would otherwise wait for ever.
pub(crate) fn fewest_peers(nodes: usize, tolerate: usize) -> usize {
    (nodes + tolerate.max(nodes / 3) + 1 - quorum_for(nodes)).min(peers_needed(nodes))
}

/// Decides which votes the node's key signs.
#[derive(Debug)]
pub(crate) struct Guard {
    bound: u64,
    /// How many peers' votes to skip a view show that it cannot become final.
    peers: usize,
    /// The view that each node last voted to skip.
    skipped: Mutex<Vec<u64>>,
}

impl Guard {
    pub fn new(bound: u64, nodes: usize) -> Self {
        Self { bound, peers: peers_needed(nodes), skipped: Mutex::new(vec![0; nodes]) }
    }

    /// Makes do with the word of so many peers.
    pub fn relying_on(self, peers: usize) -> Self {
        Self { peers, ..self }
    }

    pub fn may_vote(&self, view: u64) -> bool {
        view > self.bound
    }

    pub fn may_skip(&self, view: u64) -> bool {
        let skipped = self.skipped.lock();
        let agreed = skipped.iter().filter(|skipped| **skipped == view).count();
        self.may_vote(view) || agreed >= self.peers
    }

    pub fn saw_skip(&self, peer: NodeId, view: u64) {
        if let Some(skipped) = self.skipped.lock().get_mut(peer.index()) {
            *skipped = view;
        }
    }
}

/// The file that says from which view on the journal holds all of the node's votes.
/// Missing, empty or torn, it says that the journal may be lost.
pub(crate) struct Mark(pub Box<dyn File>);

impl Mark {
    pub fn bound(&self) -> Result<Option<u64>, Error> {
        let read = || self.0.read(0, self.0.len()?.min(64) as usize);
        let bytes = read().map_err(Error::disk(self.0.path()))?;
        let bound = bytes.first_chunk().map(|bound| u64::from_le_bytes(*bound));
        Ok(bound.filter(|bound| Self::encode(*bound) == bytes))
    }

    pub fn set(&self, bound: Option<u64>) -> Result<(), Error> {
        (self.0.truncate(0))
            .and_then(|()| self.0.write(0, &bound.map(Self::encode).unwrap_or_default()))
            .and_then(|()| self.0.sync())
            .map_err(Error::disk(self.0.path()))
    }

    fn encode(bound: u64) -> Vec<u8> {
        let bound = bound.to_le_bytes();
        [bound.as_slice(), &Digest::tagged("parmix v3 journal mark", &[&bound]).0].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peers_asked_meet_every_quorum_in_more_than_a_third_of_the_nodes() {
        for nodes in 4..100 {
            assert!(peers_needed(nodes) + quorum_for(nodes) - nodes > nodes / 3, "{nodes} nodes");
        }
        assert_eq!([11, 10, 9].map(peers_needed), [8, 7, 6]);
        assert_eq!([11, 10, 9].map(|nodes| fewest_peers(nodes, 3)), [7, 7, 6]);
        assert_eq!(fewest_peers(11, 4), 8);
    }

    #[test]
    fn below_its_bound_a_node_only_skips_a_view_that_cannot_become_final() {
        let guard = Guard::new(7, 9);
        for peer in [0, 1, 2, 3, 4, 4] {
            guard.saw_skip(NodeId(peer), 7);
        }
        assert!(!guard.may_skip(7));
        guard.saw_skip(NodeId(5), 7);
        assert!(guard.may_skip(7) && !guard.may_vote(7) && !guard.may_skip(6));
        assert!(guard.may_skip(8) && guard.may_vote(8));
    }
}
