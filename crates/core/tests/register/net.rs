//! The nodes of one register, with instant gossip, and a board on which every node checks every block.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use parmix_conformance::{Home, Parties, Plan, TIMES};
use parmix_core::{
    Core, Effects, Event, Now, Setup, Vitals,
    disk::Disk,
    job::Worker,
    register::{RegisterCore, RegisterSetup},
    tuning::remix::PATIENCE_MS,
    worker::Honest,
};
use parmix_crypto::{Digest, RoundId, RoundSecret, ServerId};
use parmix_protocol::{
    Progress, Round, State,
    chain::{self, BASE_BLOCK_BYTES, Block, NodeId, Verdict},
    register::{Register, RegisterState},
};

use crate::support::MemoryDisk;

pub const STEP_MS: u64 = 50;
pub const FOUR: Plan = Plan {
    home: Home::Register,
    servers: 4,
    witnesses: 0,
    tolerate: 1,
    comment_bytes: 8,
    paper: 5,
    reissues: 100,
    ..Plan::SMALL
};

/// What a node keeps for one round.
struct Held {
    disk: Arc<MemoryDisk>,
    worker: Option<Honest>,
}

pub struct Node {
    pub me: NodeId,
    pub core: RegisterCore,
    rounds: Arc<Mutex<BTreeMap<RoundId, Held>>>,
    /// The number of its oldest secret that no call has taken.
    next_prekey: Arc<Mutex<u32>>,
}

impl Node {
    pub fn disk(&self, round: &Round) -> Arc<MemoryDisk> {
        self.rounds.lock()[&round.id()].disk.clone()
    }
}

pub struct Net {
    pub parties: Parties,
    pub register: Arc<Register>,
    pub now_ms: u64,
    /// Those that run. A test kills one by removing it.
    pub nodes: Vec<Node>,
    pub blocks: Vec<Arc<Block>>,
    pub pending: Vec<Arc<Block>>,
    /// So many blocks stay pending while there is work.
    pub lag: usize,
    pub offers_prekeys: bool,
    started_ms: u64,
    /// The register's state before its first section.
    origin: RegisterState,
}

pub fn prekey(server: u16, number: u32) -> RoundSecret {
    RoundSecret::from_bytes(Parties::seed(&format!("prekey {server}"), number))
}

impl Net {
    /// A register that has just begun.
    pub fn new(plan: Plan) -> Self {
        let mut net = Self::at(plan, TIMES.deal_by_ms);
        net.step();
        net
    }

    pub fn at(plan: Plan, now_ms: u64) -> Self {
        let parties = Parties::new(plan);
        let (register, (nodes, blocks, pending)) =
            (parties.register.clone().unwrap(), Default::default());
        let mut net = Self {
            origin: RegisterState::new(register.clone()),
            parties,
            register,
            now_ms,
            nodes,
            blocks,
            pending,
            lag: 0,
            offers_prekeys: false,
            started_ms: now_ms,
        };
        net.move_to(net.origin.clone());
        net
    }

    /// Starts new nodes on an empty board.
    pub fn move_to(&mut self, origin: RegisterState) {
        (self.register, self.origin, self.blocks) = (origin.register().clone(), origin, Vec::new());
        self.nodes = self
            .register
            .nodes()
            .map(|me| self.start(me, Arc::default(), Arc::default()))
            .collect();
    }

    /// The final sections of one chain.
    pub fn chain(&self, id: Digest) -> Vec<Block> {
        let sections = self.blocks.iter().flat_map(|block| chain::split(block).unwrap());
        sections.filter(|section| section.chain == id).map(|section| section.block).collect()
    }

    /// Starts a node as a server does: from the register's own chain, and those of the live rounds.
    fn start(
        &self,
        me: NodeId,
        rounds: Arc<Mutex<BTreeMap<RoundId, Held>>>,
        next_prekey: Arc<Mutex<u32>>,
    ) -> Node {
        let mut state = self.origin.clone();
        self.chain(self.register.id().0).iter().for_each(|section| state.apply(section).unwrap());
        let (roll, kept, next) =
            (Arc::new(self.parties.roll.clone()), rounds.clone(), next_prekey.clone());
        let factory = move |round: &Arc<Round>| {
            let secret = take_secret(round, me, &mut next.lock());
            let disk =
                kept.lock().get(&round.id()).map(|held| held.disk.clone()).unwrap_or_default();
            let (state, key) = (State::new(round.clone()), Parties::node_key(me));
            let setup = Setup {
                state,
                roll: roll.clone(),
                me,
                key,
                has_worker: secret.is_some(),
                remix_after_ms: PATIENCE_MS,
            };
            let core = Arc::new(Core::start(setup, disk.clone())?);
            let worker = secret
                .map(|secret| Honest::new(ServerId(me.0), secret, core.ledger(), disk.clone()));
            kept.lock().insert(round.id(), Held { disk, worker });
            Ok(core)
        };
        let setup = RegisterSetup {
            state,
            height: self.blocks.len() as u64,
            me,
            key: Parties::node_key(me),
        };
        let core = RegisterCore::start(setup, Box::new(factory)).unwrap();
        for round in core.rounds() {
            for section in self.chain(round.ledger().round().id().0) {
                round.finalize(&section, self.now()).unwrap();
            }
        }
        Node { me, core, rounds, next_prekey }
    }

    pub fn restart(&mut self, position: usize) {
        let Node { me, rounds, next_prekey, .. } = &self.nodes[position];
        self.nodes[position] = self.start(*me, rounds.clone(), next_prekey.clone());
    }

    pub fn now(&self) -> Now {
        Now::from_ms(self.now_ms, self.now_ms - self.started_ms, self.now_ms - self.started_ms)
    }

    pub fn first(&self) -> &RegisterCore {
        &self.nodes[0].core
    }

    pub fn state(&self) -> RegisterState {
        self.first().state()
    }

    /// A round as its chain alone shows it, live or not.
    pub fn replay(&self, round: &Arc<Round>) -> Progress {
        let mut state = State::new(round.clone());
        self.chain(round.id().0).iter().for_each(|section| drop(state.apply(section).unwrap()));
        state.progress().clone()
    }

    pub fn progress(&self, round: &Round) -> Arc<Progress> {
        self.first().round(round.id()).unwrap().ledger().snapshot().progress
    }

    pub fn spread(&self, from: NodeId, round: Option<RoundId>, effects: Effects) {
        assert!(effects.liars.is_empty());
        for outgoing in effects.send {
            let hears =
                |node: &&Node| node.me != from && outgoing.to.is_none_or(|to| to == node.me);
            for node in self.nodes.iter().filter(hears) {
                let message = outgoing.gossip.to_bytes();
                match round {
                    None => assert!(node.core.hear(from, message, self.now()).liars.is_empty()),
                    Some(id) => self.handle(node, id, Event::Gossip { from, message }),
                }
            }
        }
    }

    pub fn handle(&self, node: &Node, id: RoundId, event: Event) {
        let Some(core) = node.core.round(id) else { return };
        let disk = node.rounds.lock()[&id].disk.clone();
        self.spread(node.me, Some(id), core.handle(event, self.now()).save(disk.as_ref()).unwrap());
        while core.check_relays(self.now()).is_some() {}
    }

    fn run_round(&self, node: &Node, core: &Core) {
        let (id, now) = (core.ledger().round().id(), self.now());
        self.handle(node, id, Event::Tick { caught_up: true });
        if self.now_ms.is_multiple_of(250) {
            let board_rested_ago_ms = (!self.has_work()).then_some(0);
            self.handle(
                node,
                id,
                Event::Heartbeat(Vitals {
                    caught_up: true,
                    board_rested_ago_ms,
                    ..Vitals::default()
                }),
            );
        }
        let assignments = core.plan(&core.contact(true, now), now);
        for held in assignments.fetch {
            if let Some(blob) =
                self.nodes.iter().find_map(|peer| peer.rounds.lock()[&id].disk.read(held.blob))
            {
                node.rounds.lock()[&id].disk.write(held.blob, &blob).unwrap();
            }
        }
        for (job, _) in assignments.start {
            let outcome =
                node.rounds.lock()[&id].worker.as_ref().unwrap().run(&job, &assignments.progress);
            core.finished(job, outcome).unwrap();
        }
        self.spread(node.me, Some(id), assignments.effects);
    }

    /// Lets time pass, and every node gossip and work, with no block.
    pub fn gossip(&mut self) {
        self.now_ms += STEP_MS;
        for node in &self.nodes {
            if self.offers_prekeys && self.now_ms.is_multiple_of(250) {
                let keys = (*node.next_prekey.lock()..)
                    .take(2)
                    .map(|number| prekey(node.me.0, number).box_key());
                self.spread(node.me, None, node.core.offer_prekeys(keys.collect()));
            }
            self.spread(node.me, None, node.core.tick(self.now()));
            node.core.rounds().iter().for_each(|core| self.run_round(node, core));
        }
    }

    pub fn has_work(&self) -> bool {
        self.nodes.iter().any(|node| node.core.work(&self.pending, self.now_ms).is_waiting())
    }

    pub fn next_height(&self) -> u64 {
        (self.blocks.len() + self.pending.len()) as u64 + 1
    }

    /// What a node would propose if its clock showed `clock_ms`.
    pub fn proposal(&self, leader: usize, clock_ms: u64) -> Block {
        let proposal = self.nodes[leader]
            .core
            .propose(&self.pending, clock_ms, BASE_BLOCK_BYTES)
            .save()
            .unwrap();
        Block::new(self.next_height(), Digest::default(), proposal.time_ms, proposal.entries)
    }

    pub fn votes_for(&self, block: &Block) -> usize {
        let vote = |node: &Node| node.core.vote(&self.pending, block, self.now_ms).save().unwrap();
        self.nodes.iter().filter(|node| vote(node) == Verdict::Accept).count()
    }

    /// One more moment, with a block if the next leader sees a need. Such a block must do something, and get every vote.
    pub fn step(&mut self) {
        self.gossip();
        let leader = (self.now_ms / STEP_MS) as usize % self.nodes.len();
        let is_needed = self.nodes[leader].core.work(&self.pending, self.now_ms).is_waiting();
        if is_needed {
            let block = self.proposal(leader, self.now_ms);
            block.check_size().unwrap();
            assert!(
                !(block.entries().is_empty() && self.pending.is_empty()),
                "a leader had work, and did none"
            );
            assert_eq!(self.votes_for(&block), self.nodes.len(), "an honest block was refused");
            self.pending.push(Arc::new(block));
        }
        while self.pending.len() > if is_needed { self.lag } else { 0 } {
            let block = self.pending.remove(0);
            self.nodes
                .iter()
                .for_each(|node| drop(node.core.finalize(&block, |_| self.now()).unwrap()));
            self.blocks.push(block);
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let limit_ms = self.now_ms + 120_000;
        while !is_done(self) {
            assert!(self.now_ms < limit_ms, "it never came to that");
            self.step();
        }
    }

    pub fn run_for(&mut self, ms: u64) {
        (0..ms / STEP_MS).for_each(|_| self.step());
    }
}

/// The secret behind a node's box key in a round.
fn take_secret(round: &Round, me: NodeId, next_prekey: &mut u32) -> Option<RoundSecret> {
    let box_key = round.node(me)?.box_key?;
    if round.manifest().series.is_none() {
        return Some(Parties::secret(ServerId(me.0)));
    }
    let number = (0..*next_prekey + 2).find(|&number| prekey(me.0, number).box_key() == box_key)?;
    *next_prekey = (number + 1).max(*next_prekey);
    Some(prekey(me.0, number))
}
