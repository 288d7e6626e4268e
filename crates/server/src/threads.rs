//! The threads for heavy arithmetic, and those of the public port. They all run at a lower priority than the board,
//! whose timeouts would otherwise fire.

use std::{io, sync::Arc};

use futures::future::select_all;
use parmix_budget::thread_cache;
use parmix_core::{mixer::Lane, scheduler::Queue};
use parmix_system::NoThread;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::{getpid, getpriority_process, nice, setpriority_process};
use tokio::{
    runtime::{Builder, Runtime},
    sync::{Mutex, OwnedMutexGuard},
};

use crate::job_room::JobRoom;

/// An overload then shows at the port's door, where it is cheap to shed, and not as a slow board.
const INTAKE_NICENESS: i32 = 2;
const CHECKING_NICENESS: i32 = 4;
const BULK_NICENESS: i32 = 10;
const VERIFYING_NICENESS: i32 = 19;
const SPARE_NICENESS: i32 = 19;
/// The same as the mix, so that an auditor keeps up with it, and a flood of readers counts as one more of its threads.
const READING_NICENESS: i32 = BULK_NICENESS;
/// Each download that waits for the disk takes one.
const PORT_BLOCKING_THREADS: usize = 128;
/// A small shuffle waits for the disk for longer than it computes.
const SINGLE_PER_CORE: usize = 4;
const MAX_SINGLE: usize = 16;

pub(crate) struct Threads {
    /// For shuffling, decrypting and counting.
    pub(crate) bulk: ThreadPool,
    /// For checking offers, which other servers wait for. In one pool, a check would queue behind a
    /// whole shuffle.
    pub(crate) checking: ThreadPool,
    /// For the jobs of small batches.
    pub(crate) single: SingleThreads,
    /// For the node's own verification of the record, which nobody waits for.
    pub(crate) verifying: ThreadPool,
    /// For what only the public waits for, such as a search of the comments, and for mixing before the seal. It gets
    /// what intake and the mix leave.
    pub(crate) spare: ThreadPool,
    /// Every heavy job enters it before it takes any of those threads.
    pub(crate) room: JobRoom,
}

impl Threads {
    pub(crate) fn new(cores: usize) -> io::Result<Self> {
        Ok(Self {
            room: JobRoom::default(),
            bulk: pool("mixing", cores, BULK_NICENESS)?,
            checking: pool("checking", cores, CHECKING_NICENESS)?,
            single: SingleThreads::new((SINGLE_PER_CORE * cores).min(MAX_SINGLE))?,
            verifying: pool("verifying", cores, VERIFYING_NICENESS)?,
            spare: pool("spare", cores.max(2), SPARE_NICENESS)?,
        })
    }

    /// Threads for one job in a second lane. In the first one's pool, a thread that waits for part of the older job
    /// would take up the newer, and the older could not end before it.
    pub(crate) fn for_second_job(&self, lane: Lane) -> Option<ThreadPool> {
        let (name, niceness) = match lane {
            Lane::Second(Queue::Making) => ("mixing", BULK_NICENESS),
            Lane::Second(Queue::Checking) => ("checking", CHECKING_NICENESS),
            Lane::SecondSpare => ("spare", SPARE_NICENESS),
            _ => return None,
        };
        let own = pool(name, self.bulk.current_num_threads(), niceness);
        own.inspect_err(|error| tracing::warn!("two jobs must share their threads: {error}")).ok()
    }
}

/// Pools of one thread, each lent to one job at a time. In a shared pool, a thread that waits for a table to be
/// made would take up another job, which might wait for that thread's table.
pub(crate) struct SingleThreads(Mutex<Vec<Arc<Mutex<ThreadPool>>>>);

impl SingleThreads {
    fn new(count: usize) -> io::Result<Self> {
        let single = |_| Ok(Arc::new(Mutex::new(pool("small jobs", 1, BULK_NICENESS)?)));
        Ok(Self(Mutex::new((0..count).map(single).collect::<io::Result<_>>()?)))
    }

    /// The next pool that is free. Callers are served in turn.
    pub(crate) async fn take(&self) -> OwnedMutexGuard<ThreadPool> {
        let pools = self.0.lock().await;
        select_all(pools.iter().map(|pool| Box::pin(pool.clone().lock_owned()))).await.0
    }
}

/// The public port has threads of its own, so that a flood of requests cannot slow a round.
pub(crate) struct PortThreads {
    /// For handshakes, ballots and members' look-ups.
    pub(crate) intake: Runtime,
    /// For all that the public only reads.
    pub(crate) reading: Runtime,
    /// For the handshakes of addresses in debt, beyond their budget.
    pub(crate) spare: Runtime,
}

impl PortThreads {
    /// Has `threads` for intake, half as many for reading, and one that is spare.
    pub(crate) fn new(threads: usize) -> io::Result<Self> {
        Ok(Self {
            intake: port_runtime("port intake", threads, INTAKE_NICENESS)?,
            reading: port_runtime("port reading", threads.div_ceil(2), READING_NICENESS)?,
            spare: port_runtime("port spare", 1, SPARE_NICENESS)?,
        })
    }
}

fn port_runtime(name: &str, threads: usize, niceness: i32) -> io::Result<Runtime> {
    // A blocking thread inherits the priority of the worker that starts it, so this one is set and not added.
    let priority = getpriority_process(Some(getpid()))? + niceness;
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).max_blocking_threads(PORT_BLOCKING_THREADS).thread_name(name);
    // Only workers park, so the many threads that wait for the disk keep no blocks.
    builder.on_thread_unpark(thread_cache::start).on_thread_stop(thread_cache::stop);
    builder
        .on_thread_start(move || _ = setpriority_process(None, priority))
        .enable_all()
        .build()
        .map_err(NoThread::explain)
}

fn pool(name: &'static str, threads: usize, niceness: i32) -> io::Result<ThreadPool> {
    // On Linux a priority belongs to the thread that sets it.
    let lower_priority = move |_| _ = nice(niceness);
    let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| name.to_owned());
    builder.start_handler(lower_priority).build().or(Err(NoThread.into()))
}
