//! A register's term: help desks, corrections, aborts and several rounds, held against a small [`model`] of who may vote.
//!
//! The desks, the register's core, the rounds' cores and the keys are the real ones. Nodes crash and lag, desks crash
//! and lose answers, and T servers lie to the desks and replay what was refused. No round is mixed.

mod desks;
mod model;
mod nodes;
mod rounds;

use std::{collections::BTreeSet, sync::Arc};

use parmix_crypto::Digest;
use parmix_protocol::{chain::Block, register::Standing};

use self::{
    desks::Clerk,
    model::Model,
    nodes::Node,
    rounds::{Errand, Founding},
};
use crate::random::Dice;

const EPOCH_MS: u64 = 1_800_000_000_000;
const TICK_MS: u64 = 50;
/// Faults, requests and votes are drawn for this long. Then a last round shows who can vote.
const TERM_MS: u64 = 40_000;
const PATIENCE_MS: u64 = 120_000;

pub struct World {
    dice: Dice,
    clock_ms: u64,
    is_calm: bool,
    founding: Arc<Founding>,
    nodes: Vec<Node>,
    chain: Vec<Arc<Block>>,
    /// Blocks that a quorum has voted for, and that may yet be abandoned.
    unsettled: Vec<Arc<Block>>,
    clerks: Vec<Clerk>,
    errands: Vec<Errand>,
    model: Model,
}

/// Plays one seed. Returns the name of its last block, and the things of note that happened.
pub fn run(seed: u64, verbose: bool) -> (Digest, BTreeSet<&'static str>) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| {
        let mut world = World::new(seed, verbose);
        world.play();
        (world.chain.last().unwrap().digest(), world.model.seen)
    })
}

impl World {
    fn new(seed: u64, verbose: bool) -> Self {
        let mut dice = Dice::new(seed, 3);
        let founding = Arc::new(Founding::new(&mut dice));
        Self {
            nodes: founding.register.nodes().map(|_| Node::default()).collect(),
            model: Model::new(founding.clone(), verbose),
            dice,
            clock_ms: EPOCH_MS,
            is_calm: false,
            founding,
            chain: Vec::new(),
            unsettled: Vec::new(),
            clerks: Vec::new(),
            errands: Vec::new(),
        }
    }

    fn play(&mut self) {
        while self.clock_ms < EPOCH_MS + TERM_MS {
            self.draw_fault();
            self.draw_request();
            self.draw_straggler();
            self.draw_organising();
            self.draw_ballot();
            self.tick();
        }
        self.is_calm = true;
        self.until("the desks and the rounds to end", |world| {
            world.clerks.is_empty()
                && world.errands.is_empty()
                && world.model.state.pending_rounds().next().is_none()
        });
        // Its opening ends the stage of every change that is still on its way.
        let last = self.propose(None, 2000, 10_000);
        self.until("the last opening", |world| {
            world.model.state.standing(last.0) == Some(Standing::Open)
        });
        let changes = self.model.state.changes().len();
        self.model.carried_out().into_iter().for_each(|asked| self.begin_request(asked));
        self.until("the repeats", |world| world.clerks.is_empty());
        assert_eq!(self.model.state.changes().len(), changes, "a repeat has changed the roll");
        self.cast_with_every_code(last, None);
        self.until("the last seal", |world| {
            world.model.state.standing(last.0) != Some(Standing::Open)
        });
        self.model.check_turnout(last);
    }

    fn until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) {
        let give_up_ms = self.clock_ms + PATIENCE_MS;
        while !is_done(self) {
            assert!(self.clock_ms < give_up_ms, "waited in vain for {what}");
            self.tick();
        }
    }

    fn tick(&mut self) {
        self.clock_ms += TICK_MS;
        (0..self.nodes.len()).for_each(|node| self.run_node(node));
        self.run_clerks();
        self.run_errands();
        self.run_view();
    }

    /// Whether a fault of this chance happens. None does once the term is over.
    fn mishap(&mut self, percent: u64) -> bool {
        !self.is_calm && self.dice.percent(percent)
    }
}
