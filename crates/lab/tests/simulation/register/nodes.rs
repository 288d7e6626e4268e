//! The nodes, and a board on which each tick is one leader's view.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_core::{
    Core, Effects, Event, Now, Setup, Vitals,
    job::Worker,
    register::{RegisterCore, RegisterSetup},
    tuning::{presence::HEARTBEAT_MS, remix::PATIENCE_MS},
    worker::Honest,
};
use parmix_crypto::RoundId;
use parmix_protocol::{
    Roll, Round, SignedChange, State,
    chain::{self, BASE_BLOCK_BYTES, Block, NodeId, Verdict},
    register::RegisterState,
};

use super::{
    EPOCH_MS, TICK_MS, World,
    rounds::{node_key, round_secret},
};
use crate::model::ModelDisk;

#[derive(Default)]
pub struct Node {
    core: Option<Arc<RegisterCore>>,
    /// What each round has noted. It outlasts a crash, and the blocks do not.
    disks: Arc<Mutex<BTreeMap<RoundId, Arc<ModelDisk>>>>,
    /// Until then it is down, or, if it is up, hears from no peer and still answers clients.
    away_until_ms: u64,
}

impl World {
    pub(super) fn is_liar(&self, node: usize) -> bool {
        node < self.founding.liars
    }

    /// A node that is up, however far behind it is.
    pub(super) fn core(&self, node: usize) -> Option<Arc<RegisterCore>> {
        self.nodes[node].core.clone()
    }

    fn connected(&self, node: usize) -> Option<Arc<RegisterCore>> {
        self.core(node).filter(|_| self.clock_ms >= self.nodes[node].away_until_ms)
    }

    fn now(&self) -> Now {
        Now::from_ms(self.clock_ms, self.clock_ms - EPOCH_MS, self.clock_ms - EPOCH_MS)
    }

    pub(super) fn draw_fault(&mut self) {
        if self.dice.percent(2) {
            let (node, crashes) = (self.dice.below(self.nodes.len()), self.dice.percent(40));
            self.nodes[node].away_until_ms = self.clock_ms + self.dice.between(200, 2500);
            self.nodes[node].core.take_if(|_| crashes);
            self.model.note(if crashes { "node crashed" } else { "node lagged" }, node);
        }
    }

    fn start(&self, node: usize) -> Arc<RegisterCore> {
        let (me, founding, disks) =
            (NodeId(node as u16), self.founding.clone(), self.nodes[node].disks.clone());
        let state = RegisterState::new(founding.register.clone());
        let factory = move |round: &Arc<Round>| {
            let setup = Setup {
                state: State::new(round.clone()),
                roll: Arc::new(Roll::new(round, founding.roll.clone()).unwrap()),
                me,
                key: node_key(node),
                has_worker: round.as_server(me).is_some(),
                remix_after_ms: PATIENCE_MS,
            };
            let disk = disks.lock().entry(round.id()).or_default().clone();
            Core::start(setup, disk).map(Arc::new)
        };
        let setup = RegisterSetup { state, height: 0, me, key: node_key(node) };
        Arc::new(RegisterCore::start(setup, Box::new(factory)).unwrap())
    }

    pub(super) fn run_node(&mut self, node: usize) {
        if self.nodes[node].core.is_none() && self.clock_ms >= self.nodes[node].away_until_ms {
            self.nodes[node].core = Some(self.start(node));
        }
        let Some(register) = self.connected(node) else { return };
        // A node that starts catches up before it answers. Any other may hear of a block a little late.
        if register.height() == 0 || !self.mishap(30) {
            for block in &self.chain[register.height() as usize..] {
                register.finalize(block, |_| self.now()).expect("an invalid block became final");
            }
        }
        self.send(node, None, register.tick(self.now()));
        for round in register.state().pending_rounds() {
            self.handle(node, round.id(), Event::Tick { caught_up: true });
            if self.clock_ms % HEARTBEAT_MS < TICK_MS {
                let vitals =
                    Vitals { caught_up: true, board_rested_ago_ms: Some(0), ..Vitals::default() };
                self.handle(node, round.id(), Event::Heartbeat(vitals));
            }
            self.make_key(node, round, &register.round(round.id()).unwrap());
        }
    }

    /// Before the seal a server has no other jobs.
    fn make_key(&mut self, node: usize, round: &Round, core: &Core) {
        let Some(me) = round.as_server(NodeId(node as u16)) else { return };
        let plan = core.plan(&core.contact(true, self.now()), self.now());
        for (job, _) in plan.start {
            let disk = self.nodes[node].disks.lock()[&round.id()].clone();
            let worker =
                Honest::new(me, round_secret(round.manifest().nonce, node), core.ledger(), disk);
            let outcome = worker.run(&job, &plan.progress);
            core.finished(job, outcome).unwrap();
        }
        self.send(node, Some(round.id()), plan.effects);
    }

    pub(super) fn handle(&mut self, node: usize, round: RoundId, event: Event) {
        let Some(core) = self.connected(node).and_then(|register| register.round(round)) else {
            return;
        };
        let disk = self.nodes[node].disks.lock()[&round].clone();
        let effects = core.handle(event, self.now()).save(disk.as_ref()).unwrap();
        self.send(node, Some(round), effects);
        while let Some(effects) = core.check_relays(self.now()) {
            self.send(node, Some(round), effects);
        }
    }

    /// Gossip about a round, or else about the register.
    fn send(&mut self, sender: usize, round: Option<RoundId>, effects: Effects) {
        assert!(effects.liars.is_empty(), "node {sender} takes honest gossip for a lie");
        let from = NodeId(sender as u16);
        for outgoing in effects.send {
            for peer in 0..self.nodes.len() {
                if !outgoing.to.map_or(peer != sender, |to| to.index() == peer) || self.mishap(3) {
                    continue;
                }
                let message = outgoing.gossip.to_bytes();
                match (round, self.connected(peer)) {
                    (Some(round), _) => self.handle(peer, round, Event::Gossip { from, message }),
                    (None, Some(register)) => {
                        self.send(peer, None, register.hear(from, message, self.now()))
                    }
                    (None, None) => {}
                }
            }
        }
    }

    fn pending(&self, core: &RegisterCore) -> Vec<Arc<Block>> {
        [&self.chain[core.height() as usize..], &self.unsettled].concat()
    }

    pub(super) fn run_view(&mut self) {
        if !self.unsettled.is_empty() && self.mishap(15) {
            self.unsettled.clear();
            self.model.note("abandoned block", "");
        }
        let leader = (self.clock_ms / TICK_MS) as usize % self.nodes.len();
        if let Some(block) = self.block_of(leader) {
            let accepts = |&voter: &usize| {
                self.connected(voter).is_some_and(|core| {
                    let vote = core.vote(&self.pending(&core), &block, self.clock_ms);
                    self.is_liar(voter) || vote.save().unwrap() == Verdict::Accept
                })
            };
            if (0..self.nodes.len()).filter(accepts).count()
                >= self.founding.register.committee().quorum()
            {
                self.unsettled.push(Arc::new(block));
            }
        }
        if self.unsettled.len() >= 3 || !self.mishap(50) {
            for block in std::mem::take(&mut self.unsettled) {
                self.model.block(&block);
                self.chain.push(block);
            }
        }
    }

    fn block_of(&mut self, leader: usize) -> Option<Block> {
        let core = self.connected(leader)?;
        let (pending, height) =
            (self.pending(&core), (self.chain.len() + self.unsettled.len()) as u64 + 1);
        let entries = if self.is_liar(leader) && self.dice.percent(60) {
            self.replay(height)?
        } else if core.work(&pending, self.clock_ms).is_waiting() {
            core.propose(&pending, self.clock_ms, BASE_BLOCK_BYTES).save().unwrap().entries
        } else {
            return None;
        };
        let last = self.unsettled.last().or(self.chain.last());
        let parent =
            last.map_or(self.founding.register.committee().genesis(), |block| block.digest());
        Some(Block::new(height, parent, self.clock_ms, entries).in_view(self.clock_ms / TICK_MS))
    }

    /// A block with a change that a desk has sent at some time, and that is not on the board. It is in the register's
    /// chain and in the pending rounds', though one of them may be left out.
    fn replay(&mut self, height: u64) -> Option<Vec<Bytes>> {
        let kept = Vec::from_iter(self.model.not_on_board());
        let entry = (!kept.is_empty()).then(|| self.dice.one_of(&kept).clone())?;
        let is_mark = SignedChange::parse(&entry).unwrap().stage().is_none();
        let mut chains = Vec::from_iter((!is_mark).then_some(self.founding.register.id().0));
        chains.extend(self.model.state.pending_rounds().map(|round| round.id().0));
        if chains.len() > 1 && self.dice.percent(40) {
            chains.remove(self.dice.below(chains.len()));
        }
        let mut tips = self.model.tips.clone();
        for section in self.unsettled.iter().flat_map(|block| chain::split(block).unwrap()) {
            tips.insert(section.chain, (section.block.header().height, section.block.digest()));
        }
        let sections = Vec::from_iter(chains.into_iter().map(|id| {
            let genesis = (0, self.founding.register.committee().of_chain(id).genesis());
            let (before, parent) = tips.get(&id).copied().unwrap_or(genesis);
            (id, Block::new(before + 1, parent, self.clock_ms, vec![entry.clone()]).in_view(height))
        }));
        self.model.replays(&entry);
        Some(chain::join(sections.iter().map(|(id, section)| (*id, section))))
    }
}
