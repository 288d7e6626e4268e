//! A whole cluster of real processes on this machine, and the faults that strike it.

mod disk;
mod distance;
mod faults;
mod flooding;
mod front;
mod machine;
mod member_cuts;
mod network;
pub mod pinning;
mod ports;
mod process;
mod slow_disk;

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
pub use disk::remove;
pub use front::Front;
use parking_lot::Mutex;
use parmix_protocol::{Round, chain::NodeId};
use parmix_server::folder::Peer;
pub use ports::Ports;
pub use process::{Gauge, Process, Usage};
use rustix::thread::CpuSet;
use serde::{Deserialize, Serialize};

use self::{
    distance::Distance,
    faults::FaultRun,
    flooding::FloodRun,
    machine::{Launch, Machine},
    member_cuts::{InForce, MemberCutRun, client_routes},
    network::{End, Network},
};
use crate::{
    NodeOptions,
    cues::RunState,
    events::Events,
    flood::Orders,
    programs,
    setup::{self, Site},
    workload::{FaultLine, Harm, Moment, Share, Workload},
};

/// Returns when its fault began, if it did.
type FaultThread = JoinHandle<Result<Option<Instant>>>;

/// The cuts that are now in force between clients and nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCuts {
    /// For each node, whether what clients send to it is held back, and what it sends to them.
    pub nodes: Vec<[bool; 2]>,
    /// The shares of the browsers that reach no node.
    pub members: Vec<Share>,
}

/// Nodes on loopback. Dropping it kills them.
pub struct Cluster {
    machines: Vec<Arc<Machine>>,
    fronts: Vec<Front>,
    network: Arc<Network>,
    /// The events of the rounds that are being played. The first time the faults.
    events: Arc<Mutex<Vec<Arc<Events>>>>,
    /// The thread of each fault, by its line in the workload.
    strikes: Mutex<BTreeMap<usize, FaultThread>>,
    /// The connections and requests that floods have sent.
    flooded: Arc<AtomicU64>,
    member_cuts: InForce,
    dir: PathBuf,
    /// Where each node listens, and how it reaches the others.
    pub sites: Vec<Site>,
    /// The cores of each server that has some to itself.
    pub cores: Vec<CpuSet>,
    distance: Option<Distance>,
    _ports: Ports,
}

impl Cluster {
    /// Reserves ports for nodes whose folders will be in `dir`, and starts a proxy on each link that
    /// the workload cuts. It must be called within a tokio runtime.
    pub fn wire(workload: &Workload, dir: &Path) -> Result<Self> {
        let nodes = workload.round.nodes();
        let mut routes =
            if workload.cuts_off_library() { client_routes(nodes) } else { Vec::new() };
        for fault in workload.timed_faults() {
            if let Harm::Cut { peers, .. } = &fault.harm {
                routes.extend(Network::routes(fault.server, nodes, peers.as_deref(), false));
            }
        }
        let mut network = Network::new(routes);
        let mut ports = Ports::default();
        let listens = (0..nodes).map(|_| ports.reserve_node()).collect::<Result<Vec<_>>>()?;
        let fronted = if workload.round.has_fronts() { workload.round.servers } else { 0 };
        let fronts = (0..fronted).map(|_| ports.reserve()).collect::<Result<Vec<_>>>()?;

        let mut dial =
            |from, to, target| network.dial((from, End::Node(to)), target, || ports.reserve());
        let mut sites = Vec::new();
        for (node, &listen) in listens.iter().enumerate() {
            let mut site = Site::new(&listen.http.ip().to_string(), listen, &workload.round);
            for (other, theirs) in listens.iter().enumerate() {
                let board = dial(End::Node(node), other, theirs.board)?;
                let blobs = dial(End::Node(node), other, theirs.blobs)?;
                if board != theirs.board {
                    let peer = Peer { board: board.to_string(), blobs: blobs.to_string() };
                    site.peers.insert(NodeId(other as u16), peer);
                }
            }
            site.front = fronts.get(node).copied();
            site.public_port = dial(End::Clients, node, site.entrance())?.port();
            sites.push(site);
        }
        Ok(Self {
            machines: Vec::new(),
            fronts: Vec::new(),
            network: network.into(),
            events: Arc::default(),
            strikes: Mutex::default(),
            flooded: Arc::default(),
            member_cuts: Arc::default(),
            dir: dir.to_owned(),
            sites,
            cores: Vec::new(),
            distance: None,
            _ports: ports,
        })
    }

    /// Puts the nodes a `round_trip` from each other, and from whoever goes by the manifest's addresses. It must be
    /// called within a tokio runtime, before the nodes' folders are made.
    pub fn set_apart(&mut self, round_trip: Duration) -> Result<()> {
        let distance = self.distance.insert(Distance::new(round_trip));
        let listens = Vec::from_iter(self.sites.iter().map(|site| site.listen));
        for (node, site) in self.sites.iter_mut().enumerate() {
            for (other, theirs) in listens.iter().enumerate().filter(|&(other, _)| other != node) {
                let other = NodeId(other as u16);
                let (board, blobs) = match site.peers.get(&other) {
                    Some(proxied) => (proxied.board.parse()?, proxied.blobs.parse()?),
                    None => (theirs.board, theirs.blobs),
                };
                let (board, blobs) =
                    (distance.to(board)?.to_string(), distance.to(blobs)?.to_string());
                site.peers.insert(other, Peer { board, blobs });
            }
            site.public_port =
                distance.to((site.listen.http.ip(), site.public_port).into())?.port();
        }
        Ok(())
    }

    /// Makes a machine for every node, once its folder is made. Honest nodes will run `parmix serve`.
    pub fn install(
        &mut self,
        workload: &Workload,
        options: &NodeOptions,
        logs: &Path,
    ) -> Result<()> {
        fs::create_dir_all(logs).with_context(|| format!("cannot create {}", logs.display()))?;
        for (node, site) in self.sites.iter().enumerate() {
            let dir = setup::folder(&self.dir, node).path().to_owned();
            if let Some(address) = site.front {
                let (dir, workers) = (setup::front_folder(&dir), workload.round.front_workers);
                self.fronts.push(Front::start(&dir, address, site.listen.http, workers)?);
            }
            let (program, args) = command(workload, options, node, &dir)?;
            let rounds = self.events.clone();
            let on_line =
                Arc::new(move |line: &str| rounds.lock().iter().for_each(|it| it.hear(node, line)));
            let log = logs.join(format!("node-{node}.log"));
            let cores = self.cores.get(node).copied();
            let has_slow_disk = (workload.timed_faults())
                .any(|fault| fault.server == node && matches!(fault.harm, Harm::SlowDisk { .. }));
            let launch = Launch { program, args, dir, log, cores, has_slow_disk, on_line };
            self.machines.push(Machine::new(launch)?.into());
        }
        Ok(())
    }

    /// Starts a round's faults, which its `events` time. `also` are those of a second round.
    pub fn strike(
        &self,
        workload: &Workload,
        round: &Round,
        events: &Arc<Events>,
        also: Option<&Arc<Events>>,
    ) -> Result<()> {
        *self.events.lock() = [events].into_iter().chain(also).cloned().collect();
        self.start_faults(workload, events)?;
        self.start_floods(workload, round, events);
        self.start_member_cuts(workload, events);
        Ok(())
    }

    /// Starts every node that no fault holds down.
    pub fn switch_on(&self) -> Result<()> {
        self.machines.iter().try_for_each(|machine| machine.switch_on())
    }

    /// Gives each fault its thread, and returns once those that are due at setup are in force.
    fn start_faults(&self, workload: &Workload, events: &Arc<Events>) -> Result<()> {
        events.cues.give(Moment::Setup, 0, Instant::now());
        let (holds_start, released) = mpsc::channel();
        for (number, line) in workload.faults.iter().enumerate() {
            let FaultLine::Timed(fault) = line else { continue };
            let strike = FaultRun {
                fault: fault.clone(),
                machine: self.machines.get(fault.server).context("a fault names no node")?.clone(),
                network: self.network.clone(),
                nodes: self.machines.len(),
                events: events.clone(),
                saved: self.dir.join(format!("snapshot-{number}")),
            };
            let holds_start = holds_start.clone();
            self.strikes.lock().insert(number, thread::spawn(move || strike.play(holds_start)));
        }
        drop(holds_start);
        let Err(mpsc::RecvError) = released.recv();
        Ok(())
    }

    fn start_floods(&self, workload: &Workload, round: &Round, events: &Arc<Events>) {
        for (number, line) in workload.faults.iter().enumerate() {
            let &FaultLine::Flood(flood) = line else { continue };
            let targets = flood.server.map_or(0..round.server_count(), |server| server..server + 1);
            let orders = Orders {
                kind: flood.kind,
                addresses: flood.addresses,
                among_members: flood.among_members,
                servers: self.public_ports().get(targets).unwrap_or_default().to_vec(),
                has_tls: workload.round.has_browsers(),
                manifest: round.manifest().to_bytes(),
            };
            let run =
                FloodRun { flood, orders, events: events.clone(), sent: self.flooded.clone() };
            self.strikes.lock().insert(number, thread::spawn(move || run.play()));
        }
    }

    fn start_member_cuts(&self, workload: &Workload, events: &Arc<Events>) {
        let proxied_nodes = if workload.cuts_off_library() { self.sites.len() } else { 0 };
        for (number, line) in workload.faults.iter().enumerate() {
            let &FaultLine::CutMembers(cut) = line else { continue };
            let run = MemberCutRun {
                cut,
                events: events.clone(),
                in_force: self.member_cuts.clone(),
                network: self.network.clone(),
                routes: client_routes(proxied_nodes),
            };
            self.strikes.lock().insert(number, thread::spawn(move || Ok(run.play())));
        }
    }

    /// How many connections and requests the floods have sent.
    pub fn flooded(&self) -> u64 {
        self.flooded.load(Relaxed)
    }

    /// Where each node's public port listens, or its front. No cut holds back what is sent there.
    pub fn public_ports(&self) -> Vec<SocketAddr> {
        self.sites.iter().map(Site::entrance).collect()
    }

    /// What browsers must hold back, since they go through no proxy.
    pub fn client_cuts(&self) -> ClientCuts {
        let routes = |node| [(End::Clients, End::Node(node)), (End::Node(node), End::Clients)];
        let cuts = |node| routes(node).map(|route| self.network.is_cut(route));
        let nodes = (0..self.sites.len()).map(cuts).collect();
        ClientCuts { nodes, members: self.member_cuts.lock().clone() }
    }

    /// Moves the threads of every running node's public port to `core`, and returns how many there are.
    pub fn pin_ports(&self, core: usize) -> usize {
        self.process_ids().into_iter().map(|node| pinning::pin_port(node, core)).sum()
    }

    /// The processes of the nodes that are not dead.
    pub fn process_ids(&self) -> Vec<u32> {
        self.machines.iter().filter_map(|machine| machine.process_id()).collect()
    }

    /// Whether the fault on this line of the workload is over.
    pub fn is_over(&self, line: usize) -> bool {
        self.strikes.lock().get(&line).is_none_or(JoinHandle::is_finished)
    }

    /// Ends every fault. Returns when each began that did, by its line in the workload.
    pub fn end_faults(&self) -> Result<BTreeMap<usize, Instant>> {
        self.events.lock().first().inspect(|events| events.cues.reach(RunState::Over));
        let threads = std::mem::take(&mut *self.strikes.lock());
        let ended = Vec::from_iter(threads.into_iter().map(|(number, it)| (number, it.join())));
        let mut began = BTreeMap::new();
        for (number, outcome) in ended {
            let at = outcome.map_err(|_| anyhow!("the thread of a fault panicked"))??;
            began.extend(at.map(|at| (number, at)));
        }
        Ok(began)
    }

    /// What each node has used so far, as the kernel counts it.
    pub fn usage(&self) -> Vec<Usage> {
        self.machines.iter().map(|machine| machine.usage()).collect()
    }

    /// A sentence for each time that a node ended though nobody had killed it.
    pub fn crashes(&self) -> Vec<String> {
        let of = |(node, machine): (usize, &Arc<Machine>)| {
            machine.crashes().into_iter().map(move |how| format!("node {node} ended with {how}"))
        };
        self.machines.iter().enumerate().flat_map(of).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.end_faults();
    }
}

fn command(
    workload: &Workload,
    options: &NodeOptions,
    node: usize,
    dir: &Path,
) -> Result<(PathBuf, Vec<OsString>)> {
    let lies: Vec<_> = workload.lies().filter(|lie| lie.server == node).collect();
    if lies.is_empty() && workload.round.keeps_witness_rule() && options.remix_after_ms.is_none() {
        return Ok((programs::parmix()?, vec!["serve".into(), dir.into(), "--events".into()]));
    }
    let mut args: Vec<OsString> = vec![dir.into(), "--events".into()];
    if let Some(after_ms) = options.remix_after_ms {
        args.extend(["--remix-after-ms".into(), after_ms.to_string().into()]);
    }
    for lie in lies {
        let from = lie.from.map(|moment| format!("@{moment}")).unwrap_or_default();
        args.extend(["--as".into(), format!("{}{from}", lie.lie).into()]);
    }
    let others: Vec<_> =
        workload.liars().iter().filter(|&&other| other != node).map(usize::to_string).collect();
    if !others.is_empty() {
        args.extend(["--accomplices".into(), others.join(",").into()]);
    }
    Ok((programs::liar()?, args))
}
