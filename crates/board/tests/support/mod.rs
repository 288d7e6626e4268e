//! Whole boards in one process, on real sockets and files.

#![allow(dead_code, reason = "the tests and the benchmark each use a part")]
#![allow(clippy::indexing_slicing, clippy::panic, clippy::unwrap_used)]

pub mod counter;
mod proxy;

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use counter::Counter;
use parmix_board::{
    Board, Config, Listening, Mode, init_journal,
    lab::{self, Outlet},
};
use parmix_protocol::chain::NodeId;
use rand::RngExt;
use tempfile::TempDir;

pub struct Cluster {
    pub configs: Vec<Config>,
    /// Where each node listens while it runs.
    pub addresses: Vec<SocketAddr>,
    pub running: BTreeMap<usize, Running>,
    pub offered: Arc<AtomicU64>,
    _home: TempDir,
}

pub struct Running {
    pub board: Board,
    pub app: Arc<Counter>,
    pub gag: Arc<Gag>,
    _listening: Listening,
}

/// While set, the node sends nothing, as if it were paused.
#[derive(Default)]
pub struct Gag(pub AtomicBool);

impl Outlet for Gag {
    fn reaches(&self, _: NodeId) -> bool {
        !self.0.load(SeqCst)
    }
}

impl Cluster {
    /// Nodes that have joined and are not running.
    pub fn new(nodes: usize) -> Self {
        let home = TempDir::new().unwrap();
        // An address of its own keeps other programs off a stopped node's port.
        let mut rng = rand::rng();
        let own = Ipv4Addr::new(127, rng.random_range(1..255), rng.random(), 1);
        let host = if TcpListener::bind((own, 0)).is_ok() { own } else { Ipv4Addr::LOCALHOST };
        let candidates =
            (rng.random_range(2000..15_000)..).map(|port| SocketAddr::from((host, port)));
        let free: Vec<_> =
            candidates.filter(|at| TcpListener::bind(at).is_ok()).take(nodes).collect();
        let peers: Vec<_> = free.iter().map(SocketAddr::to_string).collect();
        let config = |me: usize| counter::config(me, peers.clone(), home.path());
        let configs: Vec<_> = (0..nodes).map(config).collect();
        configs.iter().for_each(|config| init_journal(&config.journal_dir).unwrap());
        Self {
            configs,
            addresses: free,
            running: BTreeMap::new(),
            offered: Arc::default(),
            _home: home,
        }
    }

    /// Nodes that are all voting.
    pub fn voting(nodes: usize) -> Self {
        let mut cluster = Self::new(nodes);
        (0..nodes).for_each(|node| cluster.start(node));
        cluster.await_all(Mode::Voting);
        cluster
    }

    /// Puts a proxy before each node. Returns the switch that cuts all links.
    pub fn add_proxies(&mut self, round_trip: Duration) -> Arc<AtomicBool> {
        let cut = Arc::<AtomicBool>::default();
        for node in 0..self.configs.len() {
            let target = self.addresses[node];
            let ports = target.port() + 500..;
            let listener = ports.flat_map(|port| TcpListener::bind((target.ip(), port))).next();
            let address = listener.as_ref().unwrap().local_addr().unwrap().to_string();
            proxy::relay(listener.unwrap(), target, round_trip / 2, cut.clone());
            self.configs.iter_mut().for_each(|config| config.peers[node] = address.clone());
        }
        cut
    }

    pub fn start(&mut self, node: usize) {
        self.start_with(node, Counter::new(node, &self.offered));
    }

    pub fn start_with(&mut self, node: usize, app: Arc<Counter>) {
        let gag = Arc::new(Gag::default());
        let _listening = self.configs[node].port.listen(self.addresses[node]).unwrap();
        let board = lab::start(self.configs[node].clone(), app.clone(), gag.clone());
        self.running.insert(node, Running { board: board.unwrap(), app, gag, _listening });
    }

    pub fn stop(&mut self, node: usize) {
        self.running.remove(&node).unwrap().board.stop();
    }

    /// Offers more entries, and returns how many there now are.
    pub fn offer(&self, count: u64) -> u64 {
        let total = self.offered.fetch_add(count, SeqCst) + count;
        self.running.values().for_each(|node| node.board.wake());
        total
    }

    /// Offers more entries, and waits until every running node has applied them.
    pub fn finalize(&self, count: u64) {
        let total = self.offer(count);
        self.until(|| self.running.values().all(|node| node.app.entries() == total));
    }

    #[track_caller]
    pub fn await_all(&self, mode: Mode) {
        self.until(|| self.running.values().all(|node| node.board.health().mode == mode));
    }

    #[track_caller]
    pub fn until(&self, mut holds: impl FnMut() -> bool) {
        let began = Instant::now();
        while !holds() {
            if began.elapsed() > Duration::from_secs(300) {
                let health: Vec<_> =
                    self.running.values().map(|node| node.board.health()).collect();
                panic!("the board is stuck: {health:#?}");
            }
            thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.running.values().for_each(|node| node.board.stop());
    }
}
