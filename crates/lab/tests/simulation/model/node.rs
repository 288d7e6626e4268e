//! A machine and its process: starting, following the board, heartbeats and gossip.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use parmix_core::{
    disk::Disk,
    drain::outage::Reading,
    job::Worker,
    ledger::Ledger,
    mixer::{Losses, Mixer, owed},
    peers::Announcement,
    peers::{Contact, Peers, Request},
    tuning::presence::HEARTBEAT_MS,
    worker::Honest,
};
use parmix_crypto::{RoundSecret, ServerId, sign::SigningKey};
use parmix_lab::{
    lies::{Liar, Parts},
    workload::Disk as Kept,
};
use parmix_protocol::{Blob, Held, OfferId, Progress, chain::NodeId};

use super::{
    Event, World,
    disk::{Data, ModelDisk},
    setup::EPOCH_MS,
};
use crate::{
    random::Dice,
    scenario::{Cue, DRIFT_MS, Harm, Restart},
};

/// How long the board keeps a node from voting when its journal is gone.
const REJOIN_MS: u64 = 1000;
const BLOCKS_A_FETCH: usize = 16;

pub struct Node {
    pub disk: Arc<ModelDisk>,
    pub old_data: Data,
    pub restart: Restart,
    pub process: Option<Process>,
    /// Counts the node's starts, so that an event of a dead process cannot run in its successor.
    pub life: u64,
    /// The cutoff that its operator last consented to, which it finds when it starts.
    pub kept_consent_ms: Option<u64>,
    drift_ms: i64,
}

pub struct Process {
    pub ledger: Arc<Ledger>,
    pub server: Option<(Mixer, Arc<dyn Worker>)>,
    pub liar: Option<Arc<Liar>>,
    pub checked_eagerly: BTreeSet<OfferId>,
    pub votes: bool,
    /// Whether it has voted, and has held all that it signed for, since it started.
    pub is_ready: bool,
    pub wanted: Vec<Held>,
    pub requests: BTreeSet<Request>,
    /// The whole bytes of each blob that it has a piece of, and is still fetching.
    pub arriving: BTreeMap<Blob, Bytes>,
    /// When its downloads are next reviewed.
    pub review_ms: Option<u64>,
    /// The clients that wait for its answer.
    pub asked_by: Vec<usize>,
    /// What came while it was paused.
    pub backlog: Vec<Event>,
    pub peers: Peers,
    pub steady_ms: u64,
    /// When the last heartbeat on its way from each peer arrives.
    heartbeats_due_ms: BTreeMap<usize, u64>,
    read_ms: u64,
    silent_until_ms: u64,
}

impl Node {
    pub fn new(dice: &mut Dice) -> Self {
        Self {
            disk: Arc::default(),
            old_data: Data::default(),
            restart: Restart::with(Kept::Kept),
            process: None,
            life: 0,
            kept_consent_ms: None,
            drift_ms: dice.between(0, 2 * DRIFT_MS) as i64 - DRIFT_MS as i64,
        }
    }
}

impl Process {
    pub fn progress(&self) -> Arc<Progress> {
        self.ledger.snapshot().progress
    }

    pub fn height(&self) -> usize {
        self.ledger.snapshot().height as usize
    }

    pub fn contact(&self) -> Contact {
        self.peers.contact(self.votes, self.steady_ms)
    }
}

impl World {
    pub(super) fn start(&mut self, node: usize) {
        let (round, disk) = (self.setup.round.clone(), self.nodes[node].disk.clone());
        let (id, restart) = (NodeId(node as u16), self.nodes[node].restart);
        let ledger = Arc::new(Ledger::new(round.clone(), self.setup.roll.clone(), id));
        ledger.load_saved(&disk.platter().data.submissions);
        ledger.load_extensions(disk.as_ref()).unwrap();
        let mut liar = None;
        let server = round.as_server(id).map(|me| {
            let mut secret = self.setup.secrets[node];
            secret[0] ^= u8::from(restart.bad_memory);
            let (secret, ledger) = (RoundSecret::from_bytes(secret), ledger.clone());
            let worker: Arc<dyn Worker> = if self.scenario.is_liar(node) {
                let gang =
                    round.servers().filter(|it| *it != me && self.scenario.is_liar(it.index()));
                let parts = Parts { me, key: self.key(node), secret, ledger, disk: disk.clone() };
                let timed_lies = self.scenario.machines[node].timed_lies.clone();
                liar.insert(Arc::new(Liar::new(parts, timed_lies, gang.collect()))).clone()
            } else {
                Arc::new(Honest::new(me, secret, ledger, disk.clone()))
            };
            let losses = Losses::new(me, self.key(node), self.scenario.remix_after_ms);
            (Mixer::new(me, disk.clone(), losses), worker)
        });
        for block in &self.board.chain[..disk.platter().data.blocks] {
            ledger.finalize(block).unwrap();
        }
        self.nodes[node].life += 1;
        self.nodes[node].process = Some(Process {
            ledger,
            server,
            liar,
            checked_eagerly: BTreeSet::new(),
            votes: false,
            is_ready: false,
            wanted: Vec::new(),
            requests: BTreeSet::new(),
            arriving: BTreeMap::new(),
            review_ms: None,
            asked_by: Vec::new(),
            backlog: Vec::new(),
            peers: Peers::new(round, id),
            steady_ms: 0,
            heartbeats_due_ms: BTreeMap::new(),
            read_ms: self.now_ms,
            silent_until_ms: self.now_ms
                + if restart.disk == Kept::Restored { REJOIN_MS } else { 0 },
        });
        if let Some(cutoff_ms) = self.nodes[node].kept_consent_ms {
            self.consent(node, cutoff_ms);
        }
        self.trace(format_args!("node {node} starts with {restart:?}"));
        let delay_ms = self.latency();
        self.in_process(node, delay_ms, move |world| world.tick(node));
        self.in_process(node, delay_ms, move |world| world.keep_ticking(node));
    }

    pub(super) fn key(&self, node: usize) -> SigningKey {
        SigningKey::from_seed(&self.setup.node_seeds[node])
    }

    /// The running process, with its monotonic clock brought up to date. That clock does not count
    /// pauses.
    pub(super) fn process(&mut self, node: usize) -> &mut Process {
        let process = self.nodes[node].process.as_mut().unwrap();
        process.steady_ms +=
            (self.now_ms - std::mem::replace(&mut process.read_ms, self.now_ms)).min(HEARTBEAT_MS);
        process
    }

    /// An event that waits while the process is paused, and dies with it.
    pub(super) fn in_process(
        &mut self,
        node: usize,
        delay_ms: u64,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        let life = self.nodes[node].life;
        self.after(delay_ms, move |world| world.dispatch(node, life, Box::new(event)));
    }

    pub(super) fn dispatch(&mut self, node: usize, life: u64, event: Event) {
        if self.nodes[node].life != life || self.nodes[node].process.is_none() {
            return;
        }
        if self.is_awake(node) { event(self) } else { self.process(node).backlog.push(event) }
    }

    pub(super) fn clock_ms(&self, node: usize) -> u64 {
        let skews = self.harms(node).map(|harm| if let Harm::Skew(ms) = harm { *ms } else { 0 });
        (EPOCH_MS + self.now_ms)
            .saturating_add_signed(self.nodes[node].drift_ms + skews.sum::<i64>())
    }

    pub(super) fn liar(&self, node: usize) -> Option<&Arc<Liar>> {
        self.nodes[node].process.as_ref()?.liar.as_ref()
    }

    pub(super) fn note_lies(&mut self, node: usize) {
        let told = self.liar(node).map(|liar| liar.told());
        self.report.told.extend(told.unwrap_or_default());
    }

    fn tick(&mut self, node: usize) {
        self.in_process(node, HEARTBEAT_MS, move |world| world.tick(node));
        let now_ms = self.clock_ms(node);
        let process = self.process(node);
        process.peers.link.sample(process.steady_ms);
        let hears_quorum =
            process.peers.presence.has_quorum(&process.peers.link, process.steady_ms);
        let has_quorum = hears_quorum && process.votes;
        process.ledger.note_reading(Reading { now_ms, has_quorum, shed_ms: None });
        let can_work = process.server.is_some() && process.contact().in_step;
        let announcement = process.peers.announcement(process.steady_ms);
        for peer in 0..self.nodes.len() {
            if peer != node && self.reaches(node, peer) && self.is_awake(peer) {
                self.heartbeat(node, peer, can_work, announcement.clone());
            }
        }
        if self.scenario.liars_appeal && self.scenario.is_liar(node) {
            self.appeal_falsely(node);
        }
        self.follow(node);
    }

    /// Heartbeats keep their order, so one that is held up holds up those after it.
    fn heartbeat(
        &mut self,
        from: usize,
        to: usize,
        can_work: bool,
        announcement: Option<Announcement>,
    ) {
        let hear = move |world: &mut Self| {
            let process = world.process(to);
            process.peers.presence.heartbeat(NodeId(from as u16), can_work, process.steady_ms);
            if let Some(heard) = &announcement {
                process.peers.hear_announcement(NodeId(from as u16), heard, process.steady_ms);
                world.review_within(to, 0);
            }
        };
        let (now_ms, queue_ms) = (self.now_ms, self.queue_ms(from, to));
        let due_ms = self.process(to).heartbeats_due_ms.entry(from).or_default();
        *due_ms = (now_ms + queue_ms).max(*due_ms);
        match *due_ms - now_ms {
            0 => hear(self),
            delay_ms => self.in_process(to, delay_ms, hear),
        }
    }

    /// Takes the final blocks that it lacks, and acts on them.
    pub(super) fn follow(&mut self, node: usize) {
        let (height, tip) = (self.process(node).height(), self.board.chain.len());
        let has_peer = (0..self.nodes.len()).any(|peer| peer != node && self.can_talk(node, peer));
        let upto = if has_peer { tip.min(height + BLOCKS_A_FETCH) } else { height };
        for number in height..upto {
            let block = self.board.chain[number].clone();
            self.nodes[node].disk.platter().data.blocks = number + 1;
            let process = self.process(node);
            process.ledger.finalize(&block).expect("an invalid block became final");
            process.peers.presence.block(process.progress().inputs(), process.steady_ms);
        }
        let (now_ms, disk, me) =
            (self.now_ms, self.nodes[node].disk.clone(), ServerId(node as u16));
        let process = self.process(node);
        let (progress, is_liar) = (process.progress(), process.liar.is_some());
        let joins = !process.votes && has_peer && upto == tip && now_ms >= process.silent_until_ms;
        process.votes |= joins;
        let is_whole = || is_liar || owed(&progress, me, disk.as_ref()).is_empty();
        let becomes_ready = process.votes && !process.is_ready && upto == tip && is_whole();
        process.is_ready |= becomes_ready;
        if joins {
            self.trace(format_args!("node {node} votes"));
        }
        if becomes_ready {
            self.watch.is_ready(node, |blob| disk.holds(blob));
            if self.nodes[node].life > 1 {
                self.cue(Cue::Recovered(node));
            }
        }
        if height < upto && upto == tip {
            self.board.learn(progress, self.now_ms);
        }
        if self.is_awake(node) {
            self.answer_clients(node);
            self.poll(node);
        }
    }
}
