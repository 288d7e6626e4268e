//! One seed's run: random faults, and then the proof that the board goes on.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use parmix_protocol::chain::{Header, NodeId};
use rand::{RngExt, seq::SliceRandom};

use super::{
    quiet::assert_comes_to_rest,
    world::{World, simulate},
};
use crate::{
    store::{File, simulated::Folder},
    votes::Vote,
};

const FAULTS: usize = 30;
const RESPITE: Duration = Duration::from_secs(10);
const RECOVERY_LIMIT: Duration = Duration::from_secs(120);

/// What a run did.
#[derive(Debug, PartialEq, Eq)]
pub struct Outcome {
    pub board: Vec<Header>,
    pub happened: BTreeMap<&'static str, usize>,
}

pub fn run(seed: u64) -> Outcome {
    run_on(seed, [4, 5, 9, 10, 11][(seed % 5) as usize])
}

pub fn run_on(seed: u64, nodes: usize) -> Outcome {
    simulate(seed, nodes, async |world| {
        let happened = BTreeMap::new();
        let mut run = Run { world, nodes, backups: BTreeMap::new(), old_journal: None, happened };
        run.set_up();
        for _ in 0..FAULTS {
            run.strike().await;
        }
        run.recover().await;
        run.happened.insert("equivocation", run.world.referee.equivocations.len());
        Outcome { board: run.world.referee.board.clone(), happened: run.happened }
    })
}

struct Run<'a> {
    world: &'a mut World,
    nodes: usize,
    backups: BTreeMap<usize, Backup>,
    /// A node that was given an old journal and has not yet heard from its peers.
    old_journal: Option<usize>,
    happened: BTreeMap<&'static str, usize>,
}

struct Backup {
    data: Folder,
    journal: Folder,
    /// No node had voted above this view.
    view: u64,
}

impl Run<'_> {
    fn set_up(&mut self) {
        let liars = self.world.rng.random_range(0..=self.nodes / 3);
        for liar in self.pick(liars) {
            self.world.machines[liar].liar = Some(Arc::default());
        }
        let (delay, jitter, gap) = (self.millis(40), self.millis(40), self.millis(100));
        let world = &mut *self.world;
        (world.network.delay, world.network.jitter, world.garbling) = (delay, jitter, 0.01);
        for machine in &mut world.machines {
            machine.config.timeouts.block_gap = gap;
            machine.config.clock_offset_ms.store(world.rng.random_range(-50..50), SeqCst);
        }
        world.start_all();
    }

    async fn strike(&mut self) {
        let has_asked = |node: &mut usize| {
            let process = self.world.machines[*node].process.as_ref();
            process.is_some_and(|process| process.node.joiner.guard.get().is_some())
        };
        self.old_journal.take_if(has_asked);
        // Peers keep each other's last votes in memory, so none crashes until it has been asked.
        let kinds = if self.old_journal.is_some() { 8 } else { 18 };
        let few = self.world.rng.random_range(1..=self.nodes / 3);
        let (victims, stall) = (self.pick(few), self.world.now() + self.millis(3000));
        let what = match self.world.rng.random_range(0..kinds) {
            0..=2 => {
                self.world.network.heal();
                self.world.start_all();
                "repair"
            }
            3 => self.partition(),
            4 => {
                self.world.network.stalled.extend(victims.iter().map(|node| (*node, stall)));
                "stall"
            }
            5 => {
                self.world.network.loss = self.world.rng.random_range(0.0..0.3);
                self.world.network.lag = self.millis(1200);
                "bad network"
            }
            6 => {
                self.silence_liars(true);
                "silence"
            }
            7 => self.back_up(),
            8 => self.crash(&victims, "crash"),
            9 => self.crash(&Vec::from_iter(0..self.nodes), "power cut"),
            10 | 11 => self.fail_disks(&victims),
            12 | 13 => self.lose_data(&victims),
            14 | 15 => self.lose_journals(&victims),
            _ => self.restore_old_journal(victims[0]),
        };
        tracing::info!(what, ?victims, now = ?self.world.now(), "fault");
        *self.happened.entry(what).or_default() += 1;
        for _ in 0..self.world.rng.random_range(0..8) {
            let (entries, pause) = (self.world.rng.random_range(0..4), self.millis(400));
            self.world.offer(entries);
            self.world.pass(pause).await;
        }
        // Faults pile up, but many must also strike a board that is in full flow.
        if self.world.rng.random_bool(0.4) {
            self.silence_liars(false);
            self.world.network.heal();
            self.world.start_all();
            let (target, deadline) =
                (self.world.referee.board.len() + 3, self.world.now() + RESPITE);
            while self.world.referee.board.len() < target && self.world.now() < deadline {
                let pause = self.millis(100);
                self.world.offer(1);
                self.world.pass(pause).await;
            }
        }
    }

    async fn recover(&mut self) {
        self.silence_liars(false);
        self.world.network.heal();
        self.world.garbling = 0.0;
        for machine in &self.world.machines {
            for folder in [&machine.journal, &machine.data].into_iter().filter(|f| !f.has_failed())
            {
                folder.fail_after(i64::MAX);
            }
        }
        self.world.pass(Duration::from_millis(10)).await;
        self.world.start_all();
        self.world.finalize(5, RECOVERY_LIMIT).await;

        // Nodes that were down, wiped or restored must now be good for their votes.
        let spare = self.nodes - self.world.machines[0].config.committee.quorum();
        self.pick(spare).into_iter().for_each(|node| self.world.crash(node));
        self.world.finalize(5, RECOVERY_LIMIT).await;
        assert_comes_to_rest(self.world).await;
    }

    fn partition(&mut self) -> &'static str {
        let size = self.world.rng.random_range(1..self.nodes);
        let (side, both_ways) = (self.pick(size), self.world.rng.random::<bool>());
        for inside in &side {
            for outside in (0..self.nodes).filter(|node| !side.contains(node)) {
                self.world.network.cut.insert((*inside, outside));
                self.world.network.cut.extend(both_ways.then_some((outside, *inside)));
            }
        }
        "partition"
    }

    fn back_up(&mut self) -> &'static str {
        let view = self.world.referee.last_view.iter().copied().max().unwrap();
        for (node, machine) in self.world.machines.iter().enumerate() {
            let (data, journal) = (machine.data.synced(), machine.journal.synced());
            self.backups.insert(node, Backup { data, journal, view });
        }
        "backup"
    }

    fn crash(&mut self, victims: &[usize], what: &'static str) -> &'static str {
        victims.iter().for_each(|node| self.world.crash(*node));
        self.maybe_restart(victims);
        what
    }

    fn fail_disks(&mut self, victims: &[usize]) -> &'static str {
        for node in victims {
            let machine = &self.world.machines[*node];
            let folder = if self.world.rng.random() { &machine.journal } else { &machine.data };
            if machine.process.is_some() {
                folder.fail_after(self.world.rng.random_range(0..20));
            }
        }
        "failing disk"
    }

    fn lose_data(&mut self, victims: &[usize]) -> &'static str {
        if !self.can_spare(victims) {
            return "nothing";
        }
        for node in victims {
            let data = match (self.world.rng.random_range(0..3), self.backups.get(node)) {
                (0, Some(backup)) => backup.data.synced(),
                (1, _) => {
                    let data = self.world.machines[*node].data.synced();
                    let blocks = data.file("blocks");
                    let at = self.world.rng.random_range(0..=blocks.len().unwrap());
                    blocks.write(at, b"rot").unwrap();
                    data
                }
                _ => Folder::empty(),
            };
            self.world.replace(*node, Some(data), None);
        }
        self.maybe_restart(victims);
        "lost data"
    }

    fn lose_journals(&mut self, victims: &[usize]) -> &'static str {
        if !self.can_spare(victims) {
            return "nothing";
        }
        for node in victims {
            let data = self.world.rng.random_bool(0.8).then(Folder::empty);
            self.world.replace(*node, data, Some(Folder::empty()));
        }
        self.maybe_restart(victims);
        "lost journal"
    }

    /// An old journal looks sound. It is noticed if every quorum holds a peer that knows better.
    fn restore_old_journal(&mut self, node: usize) -> &'static str {
        let Some(backup) = self.backups.get(&node) else { return self.back_up() };
        let last_votes = self.world.running().filter_map(|peer| {
            let vote = peer.node.joiner.state.lock().last_votes.get(&NodeId(node as u16)).cloned();
            Vote::decode(vote?).ok()
        });
        let knowing = last_votes.filter(|vote| vote.view().get() > backup.view + 2).count();
        let machines = &self.world.machines;
        let unnoticed = knowing + machines[0].config.committee.quorum() <= self.nodes;
        let crashes_ahead = machines.iter().any(|m| m.journal.is_failing() || m.data.is_failing());
        if unnoticed || crashes_ahead || machines[node].liar.is_some() || !self.can_spare(&[node]) {
            return "nothing";
        }
        self.world.replace(node, Some(backup.data.synced()), Some(backup.journal.synced()));
        self.world.garbling = 0.0;
        self.old_journal = Some(node);
        self.maybe_restart(&[node]);
        "old journal"
    }

    /// Whether at most a third of the nodes would then be recovering from a loss.
    fn can_spare(&self, victims: &[usize]) -> bool {
        let lost = |node: &usize| victims.contains(node) || self.world.machines[*node].recovering;
        (0..self.nodes).filter(lost).count() <= self.nodes / 3
    }

    fn maybe_restart(&mut self, victims: &[usize]) {
        if self.world.rng.random_bool(0.7) {
            victims.iter().for_each(|node| self.world.start(*node));
        }
    }

    fn silence_liars(&self, silent: bool) {
        let liars = self.world.machines.iter().filter_map(|machine| machine.liar.as_ref());
        liars.for_each(|liar| liar.silent.store(silent, SeqCst));
    }

    fn pick(&mut self, count: usize) -> Vec<usize> {
        let mut nodes = Vec::from_iter(0..self.nodes);
        nodes.shuffle(&mut self.world.rng);
        nodes.truncate(count);
        nodes
    }

    fn millis(&mut self, most: u64) -> Duration {
        Duration::from_millis(self.world.rng.random_range(0..=most))
    }
}
