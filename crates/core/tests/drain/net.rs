//! The default board as eleven nodes, with one clock and instant gossip among whoever a test names.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_conformance::{Parties, Plan, Play, TIMES};
use parmix_core::{
    Event, Vitals,
    drain::holdings::HeldList,
    gossip::{Gossip, Outgoing},
    ledger::Decision,
};
use parmix_protocol::{
    State, Submission,
    chain::{Block, NodeId, Verdict},
};

use crate::support::{MemoryDisk, Node};

pub const C: u64 = TIMES.cutoff_ms;
pub const DELTA: u64 = TIMES.tolerance_ms / 2;
pub const ALL: [u16; 11] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10];
/// Servers 6, 7 and 8 are the liars.
pub const HONEST: [u16; 8] = [0, 1, 2, 3, 4, 5, 9, 10];
pub const LIARS: [u16; 3] = [6, 7, 8];

pub struct Net {
    pub play: Play,
    pub now_ms: u64,
    nodes: Vec<Node>,
    pub disks: Vec<Arc<MemoryDisk>>,
    /// How many digests node 0 has sent in lists.
    pub listed_by_first: Mutex<usize>,
}

impl Net {
    /// An open round, a second before its cutoff.
    pub fn new(members: u32) -> Self {
        Self::of(Plan::nine(members))
    }

    pub fn of(plan: Plan) -> Self {
        let mut play = Play::new(plan);
        play.open().post([]);
        let disks = ALL.map(|_| Arc::default()).into();
        let mut net = Self {
            play,
            now_ms: C - 1000,
            nodes: Vec::new(),
            disks,
            listed_by_first: Mutex::new(0),
        };
        net.nodes = ALL.map(|node| net.start(node)).into();
        net
    }

    fn start(&self, node: u16) -> Node {
        let (state, disk) =
            (State::new(self.play.round().clone()), self.disks[usize::from(node)].clone());
        let started = Node::start(&self.play, NodeId(node), state, disk);
        self.play.blocks.iter().for_each(|block| drop(started.finalize(block).unwrap()));
        started
    }

    pub fn restart(&mut self, node: u16) {
        self.nodes[usize::from(node)] = self.start(node);
    }

    pub fn node(&self, node: u16) -> &Node {
        &self.nodes[usize::from(node)]
    }

    pub fn ballot(&self, member: u32, attempt: u32) -> Submission {
        Submission::parse(self.play.round(), self.play.submission(member, attempt)).unwrap()
    }

    /// The signed word of `node` that it held a submission in time.
    pub fn list(&self, node: u16, cutoff_ms: u64, submission: &Submission) -> Gossip {
        let (node, digests) = (NodeId(node), vec![submission.digest()]);
        let key = Parties::node_key(node);
        Gossip::Held(HeldList::new(self.play.round(), node, &key, cutoff_ms, digests))
    }

    pub fn is_input(&self, submission: &Submission) -> bool {
        matches!(self.node(0).decision(submission), Some(Decision::Input(_)))
    }

    pub fn is_sealed(&self) -> bool {
        self.node(0).snapshot().progress.seal().is_some()
    }

    pub fn deliver(&self, from: u16, to: u16, gossip: Gossip) {
        assert!(self.node(to).hear(NodeId(from), gossip, self.now_ms));
    }

    /// Has a node take a reading of how it is doing. Its peers all count as present, so it has a quorum exactly if
    /// it has caught up.
    pub fn beat(&self, node: u16, has_quorum: bool, shed_ms: Option<u64>, now_ms: u64) {
        let vitals = Vitals { caught_up: has_quorum, board_rested_ago_ms: None, shed_ms };
        let _ = self.node(node).handle(Event::Heartbeat(vitals), now_ms);
    }

    /// A server relays submissions to one node only.
    pub fn hand(&self, from: u16, to: u16, submissions: &[Submission]) {
        for outgoing in Outgoing::of_submissions(None, Gossip::Submissions, submissions) {
            self.deliver(from, to, outgoing.gossip);
        }
    }

    /// Lets time pass, in which `nodes` run and hear each other.
    pub fn run_until(&mut self, until_ms: u64, nodes: &[u16]) {
        while self.now_ms < until_ms {
            self.now_ms = until_ms.min(self.now_ms + 50);
            nodes.iter().for_each(|&node| self.tick(node, nodes));
        }
    }

    /// One moment of `node`, which `peers` hear.
    pub fn tick(&self, node: u16, peers: &[u16]) {
        self.beat(node, peers.len() >= self.play.round().committee().quorum(), None, self.now_ms);
        let effects = self.node(node).handle(Event::Tick { caught_up: true }, self.now_ms);
        for Outgoing { to, gossip } in effects.send {
            if let (0, Gossip::Held(list)) = (node, &gossip) {
                *self.listed_by_first.lock() += list.submissions.len();
            }
            let is_addressed = |&&peer: &&u16| to.map_or(peer != node, |to| to.0 == peer);
            for &peer in peers.iter().filter(is_addressed) {
                self.deliver(node, peer, gossip.clone());
            }
        }
        let _ = self.node(node).handle(Event::SaveDue, self.now_ms);
    }

    /// The next block, as a liar would make it.
    pub fn block(&self, time_ms: u64, entries: Vec<Bytes>) -> Block {
        let tip = self.play.blocks.last().unwrap();
        Block::new(tip.header().height + 1, tip.digest(), time_ms, entries)
    }

    pub fn proposal(&self, leader: u16) -> Block {
        let proposal = self.node(leader).propose(self.now_ms);
        self.block(proposal.time_ms, proposal.entries)
    }

    pub fn verdict(&self, voter: u16, block: &Block) -> Verdict {
        self.node(voter).vote(block, self.now_ms)
    }

    /// How many of `voters` approve it at once.
    pub fn approvals(&self, voters: &[u16], block: &Block) -> usize {
        voters.iter().filter(|&&voter| self.verdict(voter, block) == Verdict::Accept).count()
    }

    pub fn finalize(&mut self, block: Block) {
        self.nodes.iter().for_each(|node| drop(node.finalize(&block).unwrap()));
        self.play.blocks.push(block);
    }

    /// One view, which needs the votes of all of `nodes`. Returns whether it got them.
    pub fn view(&mut self, leader: u16, nodes: &[u16]) -> bool {
        let block = self.proposal(leader);
        let passes = self.approvals(nodes, &block) == nodes.len();
        if passes {
            self.finalize(block);
        }
        self.run_until(self.now_ms + 50, nodes);
        passes
    }

    /// One view among `nodes`, which needs the votes of any quorum.
    pub fn view_of_quorum(&mut self, leader: u16, nodes: &[u16]) {
        let block = self.proposal(leader);
        if self.approvals(nodes, &block) >= self.play.round().committee().quorum() {
            self.finalize(block);
        }
        self.run_until(self.now_ms + 50, nodes);
    }

    /// Has `nodes` lead in rotation until the seal. Returns how many of their blocks were refused.
    pub fn run_to_seal(&mut self, nodes: &[u16]) -> usize {
        let mut refused = 0;
        for &leader in nodes.iter().cycle().take(1000) {
            refused += usize::from(!self.view(leader, nodes));
            if self.is_sealed() {
                break;
            }
        }
        assert!(self.is_sealed(), "the board never seals");
        refused
    }
}
