//! The default board as eleven nodes, with instant gossip among whoever a test names.

use std::sync::Arc;

use bytes::Bytes;
use parmix_conformance::{Parties, Plan, Play, TIMES};
use parmix_core::{
    Event, Vitals,
    closing::Word,
    gossip::{Gossip, Outgoing},
    ledger::Decision,
};
use parmix_crypto::ServerId;
use parmix_protocol::{
    Signed, State, Submission,
    chain::{Block, NodeId, Verdict},
};

use crate::support::{MemoryDisk, Node};

pub const C: u64 = TIMES.cutoff_ms;
pub const CLOSE: u64 = TIMES.close_ms;
pub const G: u64 = C - CLOSE;
pub const MIDDLE: u64 = CLOSE + G / 2;
pub const TAU: u64 = TIMES.tolerance_ms;
pub const ALLOWANCE: u64 = 70_000;
pub const TOP: u64 = C + ALLOWANCE - 999;
pub const ALL: [u16; 11] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10];
/// Servers 6, 7 and 8 are the liars.
pub const HONEST: [u16; 8] = [0, 1, 2, 3, 4, 5, 9, 10];
pub const LIARS: [u16; 3] = [6, 7, 8];

pub struct Net {
    pub play: Play,
    pub now_ms: u64,
    nodes: Vec<Node>,
    pub disks: Vec<Arc<MemoryDisk>>,
    /// How far each node's clock is ahead of `now_ms`.
    pub skews_ms: [i64; 11],
    /// When each node last ran.
    ran_ms: [u64; 11],
}

impl Net {
    /// An open round with no allowance, whose nodes start three seconds before the close.
    pub fn new(members: u32) -> Self {
        Self::of(Plan::nine(members))
    }

    /// A round with an allowance, whose nodes have run well until `until_ms`.
    pub fn well_until(until_ms: u64) -> Self {
        let mut net = Self::of(Plan { auto_extend_ms: ALLOWANCE, ..Plan::nine(20) });
        net.run_until(until_ms, &ALL);
        net
    }

    pub fn of(plan: Plan) -> Self {
        let mut play = Play::new(plan);
        play.open().post([]);
        let disks = ALL.map(|_| Arc::default()).into();
        let now_ms = CLOSE - 3000;
        let mut net = Self {
            play,
            now_ms,
            nodes: Vec::new(),
            disks,
            skews_ms: [0; 11],
            ran_ms: [now_ms; 11],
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
        self.ran_ms[usize::from(node)] = self.now_ms;
    }

    pub fn node(&self, node: u16) -> &Node {
        &self.nodes[usize::from(node)]
    }

    pub fn ballot(&self, member: u32, attempt: u32) -> Submission {
        Submission::parse(self.play.round(), self.play.submission(member, attempt)).unwrap()
    }

    pub fn clock_ms(&self, node: u16) -> u64 {
        self.now_ms.saturating_add_signed(self.skews_ms[usize::from(node)])
    }

    pub fn word(&self, server: u16, cutoff_ms: u64) -> Signed<Word> {
        let key = Parties::node_key(NodeId(server));
        Signed::new(self.play.round().id(), ServerId(server), &key, Word { cutoff_ms })
    }

    /// The liars give `nodes` their word for the close in force there.
    pub fn liars_give_words(&self, nodes: &[u16]) {
        for &node in nodes {
            let words =
                LIARS.map(|liar| self.word(liar, self.node(node).core.ledger().base_cutoff_ms()));
            self.deliver(LIARS[0], node, Gossip::Words(words.into()));
        }
    }

    /// Whether any honest node would vote for a seal that the liars propose, with their words.
    pub fn liars_can_seal(&self) -> bool {
        self.liars_give_words(&HONEST);
        self.approvals(&HONEST, &self.block(self.now_ms, vec![])) > 0
    }

    pub fn cutoff_on_board(&self) -> u64 {
        self.node(0).snapshot().progress.cutoff_ms()
    }

    /// Gives `node` the consents of `servers`, and returns whether they are valid.
    pub fn consent(
        &self,
        node: u16,
        servers: impl IntoIterator<Item = u16>,
        cutoff_ms: u64,
    ) -> bool {
        let consents =
            servers.into_iter().map(|server| self.play.parties.consent(server, cutoff_ms));
        self.node(node).hear_consents(&Vec::from_iter(consents))
    }

    pub fn is_input(&self, submission: &Submission) -> bool {
        matches!(self.node(0).decision(submission), Some(Decision::Input(_)))
    }

    pub fn is_sealed(&self) -> bool {
        self.node(0).snapshot().progress.seal().is_some()
    }

    pub fn deliver(&self, from: u16, to: u16, gossip: Gossip) {
        assert!(self.node(to).hear(NodeId(from), gossip, self.clock_ms(to)));
    }

    /// The ports of `servers` say that they are overloaded just now.
    pub fn shed(&self, servers: impl IntoIterator<Item = u16>) {
        for server in servers {
            let vitals =
                Vitals { caught_up: true, shed_ms: Some(self.now_ms), ..Vitals::default() };
            let _ = self.node(server).handle(Event::Heartbeat(vitals), self.now_ms);
        }
    }

    /// The ports of `servers` say that they have kept members out since `at_ms`.
    pub fn busy(&self, servers: impl IntoIterator<Item = u16>, at_ms: u64) {
        for server in servers {
            let _ = self.node(server).handle(Event::Busy { at_ms }, self.now_ms);
        }
    }

    /// A server relays submissions to one node only.
    pub fn hand(&self, from: u16, to: u16, submissions: &[Submission]) {
        for outgoing in Outgoing::of_submissions(None, submissions) {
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

    /// Lets time pass, in which every node runs and hears only those on its own side.
    pub fn run_apart_until(&mut self, until_ms: u64, sides: &[&[u16]]) {
        while self.now_ms < until_ms {
            self.now_ms = until_ms.min(self.now_ms + 50);
            for side in sides {
                side.iter().for_each(|&node| self.tick(node, side));
            }
        }
    }

    /// One moment of `node`, which `peers` hear.
    pub fn tick(&mut self, node: u16, peers: &[u16]) {
        for Outgoing { to, gossip } in self.sent_by(node, true) {
            let is_addressed = |&&peer: &&u16| to.map_or(peer != node, |to| to.0 == peer);
            for &peer in peers.iter().filter(is_addressed) {
                self.deliver(node, peer, gossip.clone());
            }
        }
    }

    /// One moment of `node`, of which `peers` hear only the heartbeat.
    pub fn beat_only(&mut self, node: u16, peers: &[u16]) {
        for Outgoing { gossip, .. } in self.sent_by(node, true) {
            if matches!(gossip, Gossip::Heartbeat(_)) {
                let others = peers.iter().filter(|&&peer| peer != node);
                others.for_each(|&peer| self.deliver(node, peer, gossip.clone()));
            }
        }
    }

    /// What `node` sends in one moment.
    pub fn sent_by(&mut self, node: u16, caught_up: bool) -> Vec<Outgoing> {
        let ran_ms = std::mem::replace(&mut self.ran_ms[usize::from(node)], self.now_ms);
        let (running, clock_ms) = (self.node(node), self.clock_ms(node));
        running.pass(self.now_ms - ran_ms);
        let mut sent = running.handle(Event::Tick { caught_up }, clock_ms).send;
        let vitals = Vitals { caught_up, ..Vitals::default() };
        sent.extend(running.handle(Event::Heartbeat(vitals), clock_ms).send);
        sent
    }

    /// The next block, as a liar would make it.
    pub fn block(&self, time_ms: u64, entries: Vec<Bytes>) -> Block {
        let tip = self.play.blocks.last().unwrap();
        Block::new(tip.header().height + 1, tip.digest(), time_ms, entries)
    }

    pub fn proposal(&self, leader: u16) -> Block {
        let proposal = self.node(leader).propose(self.clock_ms(leader));
        self.block(proposal.time_ms, proposal.entries)
    }

    pub fn verdict(&self, voter: u16, block: &Block) -> Verdict {
        self.node(voter).vote(block, self.clock_ms(voter))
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

    /// Has `nodes` lead in rotation until `until_ms`, or the seal.
    pub fn lead_until(&mut self, until_ms: u64, nodes: &[u16]) {
        for &leader in nodes.iter().cycle() {
            if self.now_ms >= until_ms || self.is_sealed() {
                break;
            }
            self.view_of_quorum(leader, nodes);
        }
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
