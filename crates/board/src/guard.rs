//! The rejoin guard: a node that may have lost its journal signs nothing that could contradict a
//! vote that it has forgotten.
//!
//! A node votes in view `v` only once it holds a certificate for `v - 1`, and whoever signed that
//! holds one for `v - 2`. So a node that hears from enough peers to meet every quorum in an honest
//! one, and finds `c` the highest view among their certificates, has never voted above `c + 2`.
//! That is its *bound*, up to which it is silent.
//!
//! Without its vote the others may be stuck below the bound, so there is one exception. When that
//! same number of peers have voted to skip a view, the honest ones among them leave too few nodes to finalize
//! it. Another vote to skip it then contradicts nothing that can ever count.
//!
//! `models/Rejoin.tla` checks these rules, and those of [`join`](crate::join).

use std::collections::BTreeSet;

use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_protocol::chain::{NodeId, quorum_for};

use crate::{Error, store::File};

/// No node votes for a block in the views up to this one. They are the views in which a node may have voted
/// although no peer holds a certificate, so a node that begins the board has no vote to contradict.
pub(crate) const EMPTY_VIEWS: u64 = 2;

/// How many peers a node without a journal must hear from: 8 of 11, 7 of 10 and 6 of 9. Any so many share an
/// honest node with every quorum while a third of the nodes lie. Where the board can spare them, more are asked.
pub(crate) fn peers_needed(nodes: usize) -> usize {
    quorum_for(nodes).min(nodes - nodes / 3)
}

/// The smallest number of peers that share an honest node with every quorum, while a third of the nodes lie, or
/// `tolerate` of them if that is more: 7 of 11. It replaces [`peers_needed`] after the seal, and when all the other
/// nodes have lost their journals too.
pub(crate) fn fewest_peers(nodes: usize, tolerate: usize) -> usize {
    (nodes + tolerate.max(nodes / 3) + 1 - quorum_for(nodes)).min(peers_needed(nodes))
}

/// Decides which votes the node's key signs.
#[derive(Debug)]
pub(crate) struct Guard {
    bound: u64,
    fewest_peers: usize,
    /// Set if every peer but these said that it had lost its journal.
    only_rememberers: Option<BTreeSet<NodeId>>,
    /// The seal is final in this view or an earlier one.
    sealed_by: Mutex<Option<u64>>,
    /// The view that each node last voted to skip.
    skipped: Mutex<Vec<u64>>,
}

impl Guard {
    pub fn new(bound: u64, nodes: usize, fewest_peers: usize) -> Self {
        let (sealed_by, skipped) = (Mutex::default(), Mutex::new(vec![0; nodes]));
        Self { bound, fewest_peers, only_rememberers: None, sealed_by, skipped }
    }

    /// Also allows a vote to skip a view once all of `peers` have voted to skip it.
    pub fn relying_on(self, peers: BTreeSet<NodeId>) -> Self {
        Self { only_rememberers: Some(peers), ..self }
    }

    /// Notes that the seal became final in `view` or before it.
    pub fn note_seal(&self, view: u64) {
        self.sealed_by.lock().get_or_insert(view);
    }

    /// Notes that the sealed round has finished, or that another has opened.
    pub fn forget_seal(&self) {
        *self.sealed_by.lock() = None;
    }

    pub fn bound(&self) -> u64 {
        self.bound
    }

    /// Whether the node has forgotten no vote in `view`.
    pub fn may_vote(&self, view: u64) -> bool {
        view > self.bound
    }

    /// Whether the node may vote to notarize or finalize a block in `view`.
    pub fn may_support_block(&self, view: u64) -> bool {
        self.may_vote(view) && view > EMPTY_VIEWS
    }

    pub fn may_skip(&self, view: u64) -> bool {
        self.may_vote(view) || view <= EMPTY_VIEWS || self.is_doomed(view)
    }

    /// Whether so many peers have voted to skip `view` that it cannot become final.
    fn is_doomed(&self, view: u64) -> bool {
        let skipped = self.skipped.lock();
        let count = skipped.iter().filter(|skipped| **skipped == view).count();
        // One liar more than the round tolerates can make the lower count wrong. Above the seal, the
        // fork that follows would drop no receipt.
        let is_above_seal = self.sealed_by.lock().is_some_and(|seal| view > seal);
        let needed = if is_above_seal { self.fewest_peers } else { peers_needed(skipped.len()) };
        // The votes must be those of the peers that remembered. Counting any seven would let liars claim to have lost
        // their journals, and then supply votes as well.
        let has_skipped = |peer: &NodeId| skipped.get(peer.index()) == Some(&view);
        let relied_on = self.only_rememberers.as_ref();
        count >= needed || relied_on.is_some_and(|peers| peers.iter().all(has_skipped))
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

    pub fn encode(bound: u64) -> Vec<u8> {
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
        let guard = Guard::new(7, 9, 6);
        for peer in [0, 1, 2, 3, 4, 4] {
            guard.saw_skip(NodeId(peer), 7);
        }
        assert!(!guard.may_skip(7));
        guard.saw_skip(NodeId(5), 7);
        assert!(guard.may_skip(7) && !guard.may_vote(7) && !guard.may_skip(6));
        assert!(guard.may_skip(8) && guard.may_vote(8));
    }

    fn skip(guard: &Guard, peers: std::ops::Range<u16>, view: u64) {
        peers.for_each(|peer| guard.saw_skip(NodeId(peer), view));
    }

    #[test]
    fn a_restored_node_that_made_do_with_seven_peers_needs_the_skips_of_those_seven() {
        let guard = Guard::new(7, 11, 7).relying_on((4..11).map(NodeId).collect());
        skip(&guard, 1..8, 6);
        assert!(!guard.may_skip(6));
        skip(&guard, 4..11, 7);
        assert!(guard.may_skip(7));
    }

    #[test]
    fn seven_skips_are_enough_for_a_restored_node_only_above_the_seal() {
        let guard = Guard::new(7, 11, 7);
        skip(&guard, 1..8, 6);
        assert!(!guard.may_skip(6));
        guard.note_seal(6);
        assert!(!guard.may_skip(6));
        skip(&guard, 1..7, 7);
        assert!(!guard.may_skip(7));
        skip(&guard, 7..8, 7);
        assert!(guard.may_skip(7));
    }

    #[test]
    fn a_restored_node_can_have_forgotten_no_vote_for_a_block_in_the_first_views() {
        let (fresh, restored) = (Guard::new(0, 11, 7), Guard::new(EMPTY_VIEWS, 11, 7));
        assert_eq!([1, 2, 3].map(|view| fresh.may_support_block(view)), [false, false, true]);
        assert!(restored.may_skip(1) && restored.may_skip(2) && restored.may_support_block(3));
    }
}
