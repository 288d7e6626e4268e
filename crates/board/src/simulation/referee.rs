//! Watches what nodes send and what their apps are given, and fails at the first broken rule.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use parmix_protocol::chain::{Header, quorum_for};

use crate::{guard::EMPTY_VIEWS, votes::Vote};

pub struct Referee {
    nodes: usize,
    /// Every block that any app has been given.
    pub board: Vec<Header>,
    /// By view and node.
    votes: BTreeMap<(u64, usize), Ballot>,
    /// The highest view in which each node has voted.
    pub last_view: Vec<u64>,
    /// The same, as it was when the node last lost its journal.
    forgotten_view: Vec<u64>,
    /// The views in which some node was seen to propose two blocks.
    pub equivocations: BTreeSet<u64>,
}

#[derive(Default)]
struct Ballot {
    notarized: Option<Bytes>,
    finalized: Option<Bytes>,
    nullified: bool,
}

impl Referee {
    pub fn new(nodes: usize) -> Self {
        Self {
            nodes,
            board: Vec::new(),
            votes: BTreeMap::new(),
            last_view: vec![0; nodes],
            forgotten_view: vec![0; nodes],
            equivocations: BTreeSet::new(),
        }
    }

    pub fn applied(&mut self, node: usize, header: &Header) {
        match self.board.get(header.height as usize - 1) {
            Some(first) => assert_eq!(header, first, "node {node} is on a fork"),
            None => self.board.push(*header),
        }
    }

    pub fn lost_journal(&mut self, node: usize) {
        self.forgotten_view[node] = self.last_view[node];
    }

    /// Signatures are deterministic, so two votes for the same thing are the same bytes.
    pub fn voted(&mut self, node: usize, bytes: &Bytes, is_liar: bool) {
        let vote = Vote::decode(bytes.clone()).unwrap();
        let view = vote.view().get();
        self.last_view[node] = self.last_view[node].max(view);
        let is_for_block = !matches!(vote, Vote::Nullify(_));
        assert!(
            view > EMPTY_VIEWS || !is_for_block,
            "node {node} voted for a block in view {view}"
        );
        let forgotten = view <= self.forgotten_view[node];
        let harmless = matches!(vote, Vote::Nullify(_)) && forgotten && self.is_doomed(view, node);
        assert!(harmless || !forgotten, "node {node} voted in view {view}, which it has forgotten");

        let ballot = self.votes.entry((view, node)).or_default();
        let consistent = match vote {
            Vote::Notarize(_) => ballot.notarized.get_or_insert(bytes.clone()) == bytes,
            Vote::Finalize(_) => {
                !ballot.nullified && ballot.finalized.get_or_insert(bytes.clone()) == bytes
            }
            Vote::Nullify(_) => {
                ballot.nullified = true;
                harmless || ballot.finalized.is_none()
            }
        };
        if !consistent {
            assert!(is_liar, "node {node} voted twice in view {view}");
            self.equivocations.insert(view);
        }
    }

    /// Whether no quorum can finalize `view`, even if a third of the nodes lied in nullifying it.
    fn is_doomed(&self, view: u64, apart_from: usize) -> bool {
        let ballots = self.votes.range((view, 0)..(view + 1, 0));
        let nullified = ballots.filter(|((_, node), b)| *node != apart_from && b.nullified).count();
        view <= EMPTY_VIEWS
            || self.nodes - nullified.saturating_sub(self.nodes / 3) < quorum_for(self.nodes)
    }
}
