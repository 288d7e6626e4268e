//! The process that a node runs in: its threads, clock, ports, certificate and signals.
//!
//! The host decides nothing about a round. It runs each register that its folder takes part in, and lends it
//! [`Resources`]. A register runs the rounds that its board approves.

mod acts;
pub(crate) mod backing;
mod board_app;
mod checkpoint;
mod finished;
mod followed;
mod kept_inputs;
mod live_rounds;
mod own_board;
mod own_copy;
mod own_sections;
mod register;
mod retiring;
mod round;
mod runner;
mod supervisor;
mod upgrade;
mod wiring;
mod write_behind;

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use finished::Room;
use futures::TryFutureExt;
use parmix_board::Port;
use parmix_budget::memory::Budget;
use parmix_port::{
    net::{Door, Service},
    tls::{Certificate, keep_fresh},
};
use runner::runtime;
use rustix::process::{Resource, Rlimit, setrlimit};
use supervisor::Supervisor;
use tokio::{
    signal::unix::{SignalKind, signal},
    task::JoinSet,
};
pub use wiring::{Wiring, WorkerParts};

use crate::{
    Error,
    clock::Clock,
    exchange::Exchange,
    folder::{Folder, Settings},
    http::Site,
    is_trial,
    threads::{PortThreads, Threads},
    transfer,
};

/// Sockets, timers and checking submissions need few threads, however many cores there are.
pub const MOST_IO_THREADS: usize = 4;
/// The limit on blocking threads for serving other nodes. On an overloaded host more threads only add to the load.
const INNER_BLOCKING_THREADS: usize = 64;

/// What all the registers of a host share.
struct Resources {
    folder: Folder,
    clock: Arc<Clock>,
    threads: Arc<Threads>,
    /// How many threads a register gets for sockets and timers.
    io_threads: usize,
    budget: Budget,
    port: Port,
    site: Arc<Site>,
    room: Room,
    wire: Box<dyn Fn() -> Box<dyn Wiring> + Send + Sync>,
    print_events: bool,
    stop_on_failure: bool,
}

/// How to run a node.
#[derive(Clone, Debug)]
pub struct Options {
    /// Its folder.
    pub dir: PathBuf,
    /// Whether to print [`Event`](parmix_api::Event)s on standard output.
    pub events: bool,
    /// A file, read again and again, with the milliseconds to add to the clock. For rehearsals.
    pub clock_offset_file: Option<PathBuf>,
    /// End the process when a register fails, instead of starting it again. For rehearsals, in which no
    /// failure may go unnoticed.
    pub stop_on_failure: bool,
}

/// Runs a node until it is told to stop. The process must then end, since the public port's threads are left running.
pub fn serve(options: &Options) -> Result<(), Error> {
    serve_with(options, || Box::new(wiring::Plain))
}

/// As [`serve`], with the wiring that `wire` makes each time that a register starts.
pub fn serve_with(
    options: &Options,
    wire: impl Fn() -> Box<dyn Wiring> + Send + Sync + 'static,
) -> Result<(), Error> {
    // A core dump would put round secrets where retiring a round cannot destroy them.
    let none = Rlimit { current: Some(0), maximum: Some(0) };
    setrlimit(Resource::Core, none).map_err(|error| Error::Start(error.into()))?;
    let folder = Folder::new(&options.dir);
    let (membership, settings) = (folder.membership()?, folder.settings()?);
    let lock = folder.lock()?;
    upgrade::refuse_unfinished_round(&folder)?;
    // A node with a full disk still serves what it has.
    if let Err(error) = folder.note_format() {
        tracing::warn!(%error, "cannot note this program's version in its folder");
    }
    if let Err(error) = folder.forget_notices().and(folder.mend_proposals()) {
        tracing::warn!(%error, "cannot check its folder");
    }
    let budget = Budget::new(settings.memory_mib);
    budget.apply();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let cores = settings.threads.unwrap_or(cores).max(1);
    let io_threads = cores.clamp(2, MOST_IO_THREADS);
    // The global pool checks submissions. An embedding program may have set it up already.
    let _ = rayon::ThreadPoolBuilder::new().num_threads(cores.min(io_threads)).build_global();
    let clock = Arc::new(Clock::new());
    let exchange = Arc::new(Exchange::new(folder.clone(), membership, clock.clone()));
    let certificate =
        settings.tls.as_ref().map(|tls| Certificate::load_or_do_without(folder.path(), tls));
    let (budget, port) =
        (Budget::new(settings.memory_mib), PortThreads::new(io_threads).map_err(Error::Start)?);
    let site = Site::new(folder.clone(), exchange.clone(), certificate, &settings, budget, &port);
    let resources = Resources {
        folder,
        room: Room::new(),
        clock,
        threads: Arc::new(Threads::new(cores).map_err(Error::Start)?),
        io_threads,
        budget,
        port: Port::default(),
        site: Arc::new(site),
        wire: Box::new(wire),
        print_events: options.events,
        stop_on_failure: options.stop_on_failure,
    };
    let inner = runtime(io_threads, INNER_BLOCKING_THREADS)
        .build()
        .map_err(parmix_system::NoThread::explain)
        .map_err(Error::Start)?;
    let outcome = run_and_leave(inner, run(options, settings, Arc::new(resources), exchange));
    // A connection moves between the port's runtimes with its timers, and would panic if either stopped first.
    // The folder stays locked for as long as any task runs.
    std::mem::forget((port, lock));
    outcome
}

/// A node is safe to kill at any moment, so this waits for no other task. Nor does it shut the runtime down, since a task
/// that returns from blocking would panic at its next timer.
fn run_and_leave<T>(runtime: tokio::runtime::Runtime, work: impl Future<Output = T>) -> T {
    std::mem::ManuallyDrop::new(runtime).block_on(work)
}

async fn run(
    options: &Options,
    settings: Settings,
    resources: Arc<Resources>,
    exchange: Arc<Exchange>,
) -> Result<(), Error> {
    let mut tasks = JoinSet::new();
    if let Some(file) = options.clock_offset_file.clone() {
        tasks.spawn(resources.clock.follow_offset(file));
    }
    if !is_trial(exchange.membership.federation.nodes.iter().map(|node| (&*node.board, &*node.url)))
    {
        tasks.spawn(resources.clock.clone().watch_source(settings.clone()));
    }
    let certificate = resources.site.certificate.clone();
    let mut terminate = signal(SignalKind::terminate()).map_err(Error::Start)?;

    let memory_mib = resources.budget.bytes() >> 20;
    let (ports, site) = (settings.listen, resources.site.clone());
    let _board = resources.port.listen(ports.board)?;
    let public = site.public();
    let intake = public.intake.clone();
    tasks.spawn_on(listen(ports.http, site.connections(), public), &intake);
    tasks.spawn(site.clone().watch_threads());
    tasks.spawn(site.clone().log_troubles());
    tasks.spawn(listen(ports.blobs, transfer::connections(), site.for_peers()));
    tasks.spawn(keep_fresh(certificate).map_err(Error::Start));
    exchange.start(&settings, &mut tasks).map_err(Error::Start)?;
    tasks.spawn(own_board::serve_all(resources.clone(), settings));
    tasks.spawn(Supervisor::new(resources).run());
    tracing::info!(http = %ports.http, arithmetic = parmix_crypto::arithmetic(), memory_mib, "started");

    loop {
        tokio::select! {
            Some(ended) = tasks.join_next() => ended??,
            _ = terminate.recv() => return Ok(()),
            _ = tokio::signal::ctrl_c() => return Ok(()),
        }
    }
}

async fn listen(address: SocketAddr, connections: usize, service: Service) -> Result<(), Error> {
    let door = Door::open(address, connections, service);
    match door.map_err(|error| Error::Listen(address, error))?.run().await {}
}

#[test]
fn a_task_that_blocks_through_a_stop_can_still_set_a_timer() {
    use std::{sync::mpsc, time::Duration};
    let ((resume, resumed), (end, ended)) = (mpsc::channel(), mpsc::channel());
    run_and_leave(runtime(2, 2).build().unwrap(), async {
        let (block, blocked) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            tokio::task::block_in_place(move || {
                block.send(()).unwrap();
                resumed.recv().unwrap()
            });
            tokio::time::sleep(Duration::from_millis(200)).await;
            end.send(()).unwrap();
        });
        blocked.await.unwrap();
    });
    resume.send(()).unwrap();
    assert_eq!(ended.recv(), Ok(()));
}
