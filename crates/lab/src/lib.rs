//! Plays workloads, faults and lies against real parmix nodes.
//!
//! A [`Rehearsal`] goes through three stages, each with its module: `start` sets up a cluster and
//! encrypts every request, `play` sends them while faults strike, and `report` verifies the record
//! and checks all that happened against the promises. `docs/rehearsal.md` describes the files.

pub mod generate;
pub mod judge;
pub mod lies;
pub mod programs;
pub mod summary;
pub mod workload;

mod auditor;
mod authority;
mod browsers;
mod chair;
mod clients;
mod clock;
mod cluster;
mod cues;
mod dial;
mod events;
mod flood;
mod jsonl;
mod meter;
mod out;
mod play;
mod players;
mod progress;
mod remote;
mod report;
mod script;
mod setup;
mod spool;
mod start;
mod testbed;
mod verdict;
mod waits;
mod watch;

use std::{path::PathBuf, sync::Arc, thread::ScopedJoinHandle};

use anyhow::{Result, anyhow};
pub use browsers::worker::run as run_browsers;
pub use cluster::{Front, Ports, Process, Usage};
pub use flood::run as run_flood;
use parmix_client::{Client, Credential};
use parmix_crypto::MemberId;
use parmix_protocol::{Round, register::Register};
pub use play::Played;
pub use remote::{Hosts, prepare};
pub use testbed::{Sitting, Testbed};
use tokio::runtime::Runtime;

use crate::{
    chair::Chair, clock::Clock, cluster::Cluster, events::Events, out::Out, script::Line,
    setup::Seed, workload::Workload,
};

/// How the nodes are run.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct NodeOptions {
    // Spares each node a copy of the record, 6.7 GB at full size, and 2.7 ms of CPU a ballot for
    // checking it. Off, since real nodes mirror. Use it for a large round on one host. See
    // journal/version-1-benchmarks.md and journal/a-smaller-record.md.
    /// Have nodes keep only the blobs that their own work needs, to spare the disk
    #[arg(long)]
    pub no_mirror: bool,
    // Lets a test play the forks that the witness rule prevents. Off, since witnesses can then read
    // a ballot. Use it only to show that. See journal/forks.md.
    /// Play a board with more witnesses than `parmix` allows. Its nodes then run `parmix-liar`
    #[arg(long)]
    pub any_witnesses: bool,
    /// Threads for each node's cryptography [default: one a core]
    #[arg(long)]
    pub threads: Option<usize>,
    /// The memory budget of each node, in MiB [default: what the machine has]
    #[arg(long, value_name = "MIB")]
    pub memory_mib: Option<u64>,
    // A rehearsal of a remix takes 30 to 45 s, and not over ten minutes. Off, since a short wait
    // takes a slow link for a loss. Use it to rehearse lost disks. See
    // journal/rehearsing-the-remix.md.
    /// Have servers consent to a remix after this long, and not after ten minutes. They then run `parmix-liar`
    #[arg(long, value_name = "MS")]
    pub remix_after_ms: Option<u64>,
}

/// How a rehearsal is run.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// How the nodes are run.
    #[command(flatten)]
    pub nodes: NodeOptions,
    // Shows that every node ends with a verified record. Off, since that takes 2.7 ms of CPU a
    // ballot on each. Use it when testing mirrors. See journal/version-1-benchmarks.md.
    /// After the result, wait until every running node has verified its own copy of the record
    #[arg(long, conflicts_with = "no_mirror")]
    pub wait_for_mirrors: bool,
    // Leaves the auditor's cores to the nodes; the gain was not measured. Off, since following the
    // round then goes untested. Use it to measure intake. See journal/bundles.md.
    /// Run no auditor during the round, and fetch the record afterwards
    #[arg(long)]
    pub no_auditor: bool,
    // Keeps the history small; the gain was not measured. Off, since nobody can check the receipts
    // afterwards. Use it to measure intake. See journal/bundles.md.
    /// Check every receipt, but leave its bytes out of the history
    #[arg(long)]
    pub no_receipts: bool,
    // Keeps the evidence of a failure. Off, since the folders are large. Use it to trace a fault.
    // See journal/the-lab.md.
    /// Leave the nodes' folders in DIR/nodes
    #[arg(long)]
    pub keep_nodes: bool,
    /// Play this workload too, as a second round on the same nodes at the same time, into DIR/beside
    #[arg(long, value_name = "WORKLOAD")]
    pub beside: Option<PathBuf>,
    // Makes a modest flood overload the ports. Off, since real nodes have no such limit. Use it to
    // test overload on one host. It is meant to slow the nodes, and gains nothing else. See
    // journal/attack-on-the-port.md.
    /// Hold the public ports of all nodes to this one core, and keep everything else off it
    #[arg(long, value_name = "CORE")]
    pub port_core: Option<usize>,
    // Keeps a busy host from making a run with browsers void; there is no gain in speed. Off, since
    // nodes that overload the host also wait for cores. Use it for tests that share their cores, and
    // never to measure. See journal/rehearsing-the-closing-period.md.
    /// Other work shares this host: waits for a core are reported, and do not count towards the browsers' lateness
    #[arg(long)]
    pub crowded: bool,
    /// Members beyond the workload's, whose credentials are for people.
    #[arg(skip)]
    pub guests: u32,
}

/// A round whose nodes are running and whose requests are encrypted. Dropping it stops the nodes.
pub struct Rehearsal {
    workload: Workload,
    options: Options,
    out: Out,
    round: Arc<Round>,
    /// None if the nodes run elsewhere.
    register: Option<Arc<Register>>,
    /// Who called the round, if it is one of a series.
    chair: Option<Chair>,
    seed: Seed,
    clock: Clock,
    lines: Vec<Line>,
    /// Who sends the requests, if others do. There are no `lines` then.
    players: Option<players::Players>,
    /// The members' client, and one for following the round that never queues behind them.
    client: Client,
    observer: Client,
    events: Arc<Events>,
    /// None if the nodes run elsewhere, or once they are stopped.
    cluster: Option<Arc<Cluster>>,
    /// A second round on the same cluster.
    beside: Option<Box<Self>>,
    /// Whether someone else runs the nodes.
    is_attached: bool,
    runtime: Runtime,
}

impl Rehearsal {
    /// The round.
    pub fn round(&self) -> &Round {
        &self.round
    }

    /// What the members' pages are built from. One set serves a whole series.
    pub fn basis(&self) -> parmix_pages::Basis {
        let register = self.register.as_deref();
        match &self.chair {
            Some(chair) => parmix_pages::Basis::of_series(register, &chair.series),
            None => parmix_pages::Basis::of_round(register, &self.round),
        }
    }

    /// The credentials of [`Options::guests`].
    pub fn guests(&self) -> impl Iterator<Item = Credential> {
        let members = self.workload.round.members..self.round.manifest().members;
        members.map(|member| {
            self.seed
                .issuer()
                .credential(parmix_client::named_by_codes(&self.round), MemberId(member))
        })
    }

    /// Stops the nodes that it started.
    pub fn stop(&mut self) {
        self.beside.iter_mut().for_each(|beside| beside.stop());
        if self.cluster.take().is_some() && !self.options.keep_nodes {
            let _ = cluster::remove(&self.out.nodes());
        }
    }
}

impl Drop for Rehearsal {
    fn drop(&mut self) {
        self.stop();
    }
}

fn join<T>(thread: ScopedJoinHandle<Result<T>>) -> Result<T> {
    thread.join().map_err(|_| anyhow!("a thread of the rehearsal panicked"))?
}
