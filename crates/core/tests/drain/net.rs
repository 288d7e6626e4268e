//! The default board as eleven ledgers, with one clock and instant gossip among whoever a test names.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_conformance::{Parties, Plan, Play, TIMES};
use parmix_core::{
    disk::{Disk, Note, Release},
    drain::{holdings::HeldList, outage::Reading},
    gossip::{Gossip, Incoming, Outgoing},
    ledger::{Decision, Ledger, Save, Tick},
};
use parmix_crypto::Digest;
use parmix_protocol::{
    Blob, Submission,
    chain::{Block, NodeId, Verdict},
};

pub const C: u64 = TIMES.cutoff_ms;
pub const DELTA: u64 = TIMES.tolerance_ms / 2;
pub const ALL: [u16; 11] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10];
/// Servers 6, 7 and 8 are the liars.
pub const HONEST: [u16; 8] = [0, 1, 2, 3, 4, 5, 9, 10];
pub const LIARS: [u16; 3] = [6, 7, 8];

pub struct Net {
    pub play: Play,
    pub now_ms: u64,
    ledgers: Vec<Ledger>,
    pub disks: Vec<MemoryDisk>,
}

impl Net {
    /// An open round, a second before its cutoff.
    pub fn new(members: u32) -> Self {
        Self::of(Plan::nine(members))
    }

    pub fn of(plan: Plan) -> Self {
        let mut play = Play::new(plan);
        play.open().post([]);
        let disks = ALL.map(|_| MemoryDisk::default()).into();
        let mut net = Self { play, now_ms: C - 1000, ledgers: Vec::new(), disks };
        net.ledgers = ALL.map(|node| net.start(node)).into();
        net
    }

    fn start(&self, node: u16) -> Ledger {
        let (round, disk) = (self.play.round(), &self.disks[usize::from(node)]);
        let roll = self.play.parties.roll.clone();
        let ledger = Ledger::new(round.clone(), Arc::new(roll), NodeId(node));
        ledger.load_saved(&disk.submissions.lock());
        ledger.load_extensions(disk).unwrap();
        self.play.blocks.iter().for_each(|block| drop(ledger.finalize(block).unwrap()));
        ledger
    }

    pub fn restart(&mut self, node: u16) {
        self.ledgers[usize::from(node)] = self.start(node);
    }

    pub fn node(&self, node: u16) -> &Ledger {
        &self.ledgers[usize::from(node)]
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
        let (ledger, from, arrived_ms) = (self.node(to), NodeId(from), self.now_ms);
        match gossip {
            Gossip::Statement(signed) => assert!(ledger.hear_statement(from, signed)),
            Gossip::Report(report) => ledger.hear_report(from, report, arrived_ms),
            Gossip::Held(list) => assert!(ledger.hear_held(list)),
            Gossip::Changes(changes) => assert!(ledger.hear_changes(changes)),
            Gossip::Consents(consents) => assert!(ledger.hear_consents(&consents)),
            gossip => {
                assert!(
                    ledger.hear_submissions(&[Incoming { from, arrived_ms, gossip }]).is_empty()
                )
            }
        }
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

    fn tick(&self, node: u16, peers: &[u16]) {
        let (now_ms, key) = (self.now_ms, &Parties::node_key(NodeId(node)));
        let (ledger, disk) = (self.node(node), &self.disks[usize::from(node)]);
        let has_quorum = peers.len() >= self.play.round().committee().quorum();
        ledger.note_reading(Reading { now_ms, has_quorum, shed_ms: None });
        for Outgoing { to, gossip } in
            ledger.tick(&Tick { now_ms, read_until_ms: now_ms, caught_up: true, key })
        {
            let is_addressed = |&&peer: &&u16| to.map_or(peer != node, |to| to.0 == peer);
            for &peer in peers.iter().filter(is_addressed) {
                self.deliver(node, peer, gossip.clone());
            }
        }
        match ledger.next_save(now_ms) {
            Some(Save::Append(bytes)) => disk.submissions.lock().extend(bytes),
            Some(Save::Replace(bytes)) => *disk.submissions.lock() = bytes,
            None => {}
        }
        ledger.save_extensions(disk).unwrap();
    }

    /// The next block, as a liar would make it.
    pub fn block(&self, time_ms: u64, entries: Vec<Bytes>) -> Block {
        let tip = self.play.blocks.last().unwrap();
        Block::new(tip.header().height + 1, tip.digest(), time_ms, entries)
    }

    pub fn proposal(&self, leader: u16) -> Block {
        let proposal = self.node(leader).propose(&[], self.now_ms);
        self.block(proposal.time_ms, proposal.entries)
    }

    pub fn verdict(&self, voter: u16, block: &Block) -> Verdict {
        let verdict = self.node(voter).verify(&[], block, self.now_ms);
        self.node(voter).save_extensions(&self.disks[usize::from(voter)]).unwrap();
        verdict
    }

    /// How many of `voters` approve it at once.
    pub fn approvals(&self, voters: &[u16], block: &Block) -> usize {
        voters.iter().filter(|&&voter| self.verdict(voter, block) == Verdict::Accept).count()
    }

    pub fn finalize(&mut self, block: Block) {
        self.ledgers.iter().for_each(|ledger| drop(ledger.finalize(&block).unwrap()));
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

#[derive(Default)]
pub struct MemoryDisk {
    notes: Mutex<BTreeMap<Note, Bytes>>,
    pub submissions: Mutex<Vec<u8>>,
}

impl Disk for MemoryDisk {
    fn holds(&self, _: Blob) -> bool {
        false
    }

    fn read(&self, _: Blob) -> Option<Bytes> {
        None
    }

    fn write(&self, _: Blob, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn released(&self, _: Release) -> io::Result<Option<Digest>> {
        Ok(None)
    }

    fn note_release(&self, _: Release, _: Digest) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn note(&self, note: Note) -> Option<Bytes> {
        self.notes.lock().get(&note).cloned()
    }

    fn write_note(&self, note: Note, bytes: &[u8]) -> io::Result<()> {
        self.notes.lock().insert(note, Bytes::copy_from_slice(bytes));
        Ok(())
    }
}
