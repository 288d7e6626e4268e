//! The real nodes on simulated machines, checked by the referee.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, SystemTime},
};

use commonware_runtime::{Clock, Handle, Runner, Spawner, Supervisor, deterministic};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    liar::{Liar, garble},
    network::{Network, Packet, Socket},
    referee::Referee,
};
use crate::{
    Config, Error, Mode,
    counter::{self, Counter},
    engine::VoteCount,
    guard::Mark,
    lab,
    links::{Channel, Transport},
    probe::SyncDisks,
    replica::{Parts, Replica},
    store::{Store, simulated::Folder},
    tasks::Tasks,
    votes::Keys,
};

const TICK: Duration = Duration::from_millis(2);

pub struct World {
    context: deterministic::Context,
    began: SystemTime,
    pub rng: ChaCha8Rng,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub referee: Referee,
    /// The share of liars' messages that are sent again, garbled.
    pub garbling: f64,
    /// [`Counter::seal_after`], for nodes that start from now on.
    pub seal_after: u64,
    offered: Arc<AtomicU64>,
    sent: Arc<Mutex<Vec<Packet>>>,
    /// [`Network::vote_sync`], which the nodes' probes of their disks wait for too.
    sync_time: Arc<Mutex<Duration>>,
}

pub struct Machine {
    pub config: Config,
    pub journal: Folder,
    pub data: Folder,
    /// How long each sync takes, from the next start on.
    pub sync_takes: Duration,
    pub liar: Option<Arc<Liar>>,
    pub process: Option<Process>,
    /// It has lost a folder, and has not voted since.
    pub recovering: bool,
}

pub struct Process {
    pub node: Arc<Replica>,
    pub app: Arc<Counter>,
    task: Handle<Error>,
    /// How many of the app's blocks the referee has seen.
    judged: usize,
    /// The view that it must have applied by the time it calls itself voting.
    owed_view: u64,
    _power: Arc<()>,
}

/// Plays `scenario` on a board whose nodes have joined and are not running.
pub fn simulate<T>(seed: u64, nodes: usize, scenario: impl AsyncFnOnce(&mut World) -> T) -> T {
    let settings = deterministic::Config::new()
        .with_seed(seed)
        .with_cycle(Duration::from_micros(20))
        .with_start_time(SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000));
    deterministic::Runner::new(settings).start(|context| async move {
        let machine = |me| {
            let config = counter::config(me, vec![String::new(); nodes], Path::new(""));
            let (journal, data) = (Folder::empty(), Folder::empty());
            Mark(Box::new(journal.file("mark"))).set(Some(0)).unwrap();
            let sync_takes = Duration::ZERO;
            Machine {
                config,
                journal,
                data,
                sync_takes,
                liar: None,
                process: None,
                recovering: false,
            }
        };
        let mut world = World {
            began: context.current(),
            context,
            rng: ChaCha8Rng::seed_from_u64(seed),
            machines: (0..nodes).map(machine).collect(),
            network: Network::fast(),
            referee: Referee::new(nodes),
            garbling: 0.0,
            seal_after: 0,
            offered: Arc::default(),
            sent: Arc::default(),
            sync_time: Arc::default(),
        };
        let result = scenario(&mut world).await;
        (0..nodes).for_each(|node| world.crash(node));
        result
    })
}

impl World {
    pub fn now(&self) -> Duration {
        self.context.current().duration_since(self.began).unwrap()
    }

    pub fn unix_ms(&self) -> u64 {
        self.context.current().duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64
    }

    pub fn running(&self) -> impl Iterator<Item = &Process> {
        self.machines.iter().filter_map(|machine| machine.process.as_ref())
    }

    pub fn start_all(&mut self) {
        (0..self.machines.len()).for_each(|node| self.start(node));
    }

    pub fn start(&mut self, index: usize) {
        let machine = &self.machines[index];
        if machine.process.is_some() {
            return;
        }
        let app = Counter::new(index, &self.offered);
        app.seal_after.store(self.seal_after, SeqCst);
        let context = self.context.child("machine");
        let keys = Arc::new(Keys::new(&machine.config).unwrap());
        let power = Arc::new(());
        let mut transport: Box<dyn Transport> = Box::new(Socket {
            node: index,
            sent: self.sent.clone(),
            power: Arc::downgrade(&power),
        });
        if let Some(liar) = &machine.liar {
            transport = lab::tamper(transport, &keys, machine.config.me, liar.clone());
        }
        let tasks = Tasks::new(context.child("node"));
        machine.journal.set_delay(machine.sync_takes, &tasks);
        machine.data.set_delay(machine.sync_takes, &tasks);
        let parts = Parts {
            app: app.clone(),
            keys,
            store: machine.open_store(&machine.data),
            mark: Mark(Box::new(machine.journal.file("mark"))),
            vote_folder: Box::new(machine.journal.clone()),
            votes: Some(machine.journal.votes().expect("a power cut has damaged the journal")),
            vote_count: VoteCount::open(Box::new(machine.data.file("synced")), &machine.journal)
                .unwrap(),
            sync_disks: self.sync_disks(&machine.journal, self.network.disk_lag(index), &tasks),
            transport,
            tasks,
        };
        let node = Replica::new(&machine.config, parts);
        let running = node.clone();
        let task = context.spawn(|context| async move { running.run(context).await });
        let owed_view = self.well_known_view();
        self.machines[index].process =
            Some(Process { node, app, task, judged: 0, owed_view, _power: power });
    }

    fn sync_disks(&self, journal: &Folder, lag: Duration, tasks: &Tasks) -> SyncDisks {
        let (journal, tasks, sync_time) = (journal.clone(), tasks.clone(), self.sync_time.clone());
        Box::new(move || {
            let (journal, slowness) = (journal.clone(), tasks.sleep(*sync_time.lock() + lag));
            Box::pin(async move {
                slowness.await;
                journal.wait_for_sync().await;
                Ok(())
            })
        })
    }

    /// Cuts the power of a machine, if it is running.
    pub fn crash(&mut self, index: usize) {
        self.judge(index);
        self.post();
        let machine = &mut self.machines[index];
        let Some(process) = machine.process.take() else { return };
        process.task.abort();
        let synced = machine.open_store(&machine.data.synced()).tip().height;
        assert!(synced >= process.judged as u64, "node {index} gave its app an unsynced block");
        machine.journal = machine.journal.after_power_cut(&mut self.rng);
        machine.data = machine.data.after_power_cut(&mut self.rng);
    }

    /// Waits until a write or a sync of a machine's blocks fails, after so many more have succeeded. Its process is
    /// then killed and started again, and the machine keeps its cache.
    pub async fn restart_at_failure(&mut self, index: usize, successes: i64) {
        let machine = &self.machines[index];
        let (data, deadline) = (machine.data.clone(), self.now() + Duration::from_secs(60));
        data.fail_after(successes);
        while !data.has_failed() {
            assert!(self.now() < deadline, "node {index} wrote nothing");
            self.offer(1);
            self.tick().await;
        }
        // The tick cut the power, which left the machine with a copy of the folder.
        data.fail_after(i64::MAX);
        self.machines[index].data = data;
        self.start(index);
    }

    /// Crashes a machine and puts other folders in the place of its own.
    pub fn replace(&mut self, index: usize, data: Option<Folder>, journal: Option<Folder>) {
        self.crash(index);
        let machine = &mut self.machines[index];
        machine.recovering = true;
        if let Some(data) = data {
            machine.data = data;
        }
        if let Some(journal) = journal {
            machine.journal = journal;
            self.referee.lost_journal(index);
        }
    }

    pub fn offered(&self) -> u64 {
        self.offered.load(SeqCst)
    }

    pub fn offer(&mut self, entries: u64) {
        self.offered.fetch_add(entries, SeqCst);
        self.running().for_each(|process| process.node.work.notify_one());
    }

    pub async fn pass(&mut self, duration: Duration) {
        let end = self.now() + duration;
        while self.now() < end {
            self.tick().await;
        }
    }

    /// Offers entries, and waits until every running node votes and has applied them.
    pub async fn finalize(&mut self, entries: u64, limit: Duration) {
        self.offer(entries);
        let (deadline, offered) = (self.now() + limit, self.offered.load(SeqCst));
        let done = |p: &Process| p.app.entries() == offered && p.node.health().mode == Mode::Voting;
        while !self.running().all(done) {
            if self.now() > deadline {
                let health: Vec<_> =
                    self.running().map(|p| format!("{:?}", p.node.health())).collect();
                panic!("no progress in {limit:?}: {health:#?}");
            }
            self.tick().await;
        }
    }

    async fn tick(&mut self) {
        *self.sync_time.lock() = self.network.vote_sync;
        self.context.sleep(TICK).await;
        self.post();
        for Packet { from, to, channel, bytes } in self.network.arrived(self.now()) {
            if let Some(process) = &self.machines[to].process {
                process.node.receive(self.machines[from].config.me, channel, bytes);
            }
        }
        for index in 0..self.machines.len() {
            self.judge(index);
            let machine = &mut self.machines[index];
            let Some(process) = &mut machine.process else { continue };
            if machine.journal.has_failed() || machine.data.has_failed() {
                self.crash(index);
            } else if let Some(ended) = (&mut process.task).now_or_never() {
                panic!("node {index} stopped on a sound disk: {ended:?}");
            }
        }
    }

    /// Shows the referee what nodes have sent, and hands it to the network.
    fn post(&mut self) {
        let (now, packets) = (self.now(), std::mem::take(&mut *self.sent.lock()));
        for packet in packets {
            let is_liar = self.machines[packet.from].liar.is_some();
            if packet.channel == Channel::Votes {
                self.referee.voted(packet.from, &packet.bytes, is_liar);
            }
            if is_liar && self.rng.random_bool(self.garbling) {
                let garbled = Packet { bytes: garble(&packet.bytes, &mut self.rng), ..packet };
                self.network.carry(garbled, now, &mut self.rng);
            }
            self.network.carry(packet, now, &mut self.rng);
        }
    }

    fn judge(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let Some(process) = &mut machine.process else { return };
        let headers = &process.app.applied.lock().headers;
        headers[process.judged..].iter().for_each(|header| self.referee.applied(index, header));
        process.judged = headers.len();
        if (machine.recovering || process.owed_view > 0)
            && process.node.health().mode == Mode::Voting
        {
            let view = headers.last().map_or(0, |header| header.view);
            assert!(view >= process.owed_view, "node {index} calls itself voting on an old disk");
            (machine.recovering, process.owed_view) = (false, 0);
        }
    }

    /// A final view that every quorum knows of, even once a third of the nodes have forgotten it.
    fn well_known_view(&self) -> u64 {
        let (nodes, quorum) = (self.machines.len(), self.machines[0].config.committee.quorum());
        let voting = self.running().filter(|process| process.node.health().mode == Mode::Voting);
        let mut views: Vec<_> = voting.map(|p| p.node.certificates.final_view()).collect();
        views.sort_by(|a, b| b.cmp(a));
        views.get(nodes - quorum + nodes / 3).copied().unwrap_or(0)
    }
}

impl Machine {
    /// Ends its process, and leaves its disks as they are.
    pub fn end_process(&mut self) {
        self.process.take().inspect(|process| process.task.abort());
    }

    fn open_store(&self, data: &Folder) -> Store {
        data.open_store(self.config.committee.genesis()).unwrap()
    }
}
