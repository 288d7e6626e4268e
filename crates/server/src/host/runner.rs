//! One run of one round, on threads of its own.
//!
//! Whatever ends the run, a panic included, ends only those threads. They have all ended before the round's
//! folder is unlocked, so two runs of a round never overlap, and its secret has left the memory.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use tokio::{runtime::Builder, sync::oneshot};
use tracing::{Span, span::EnteredSpan};

use super::round::{Resources, RunningRound};
use crate::{
    Error,
    folder::{Opened, RoundFolder},
};

/// The limit on blocking threads for a round's own tasks. Every peer and every blob can ask for one, and on
/// an overloaded host more threads only add to the load.
const BLOCKING_THREADS: usize = 64;

thread_local! {
    /// Names the round in each line that one of its threads logs.
    static SPAN: Cell<Option<EnteredSpan>> = const { Cell::new(None) };
}

/// The handle to a run. The run ends when this is dropped.
pub(super) struct Runner {
    stop: Option<oneshot::Sender<()>>,
    thread: thread::JoinHandle<()>,
    has_shed_secret: Arc<AtomicBool>,
}

impl Runner {
    /// `failed` is told at once if the run fails, before its threads have ended.
    pub(super) fn start(
        folder: RoundFolder,
        resources: Arc<Resources>,
        failed: impl Fn(Error) + Send + 'static,
    ) -> Result<Self, Error> {
        let (stop, stopped) = oneshot::channel();
        let has_shed_secret = Arc::new(AtomicBool::new(false));
        let shed = has_shed_secret.clone();
        let thread = thread::Builder::new().name("round".into()).spawn(move || {
            let span = tracing::error_span!("round", id = %format_args!("{:.12}", folder.id()));
            let run = || span.in_scope(|| run(&folder, &resources, stopped, shed, &failed));
            catch_unwind(AssertUnwindSafe(run))
                .unwrap_or(Err(Error::Panic))
                .unwrap_or_else(&failed);
        });
        Ok(Self { stop: Some(stop), thread: thread.map_err(Error::Start)?, has_shed_secret })
    }

    pub(super) fn stop(&mut self) {
        self.stop = None;
    }

    /// Whether the run has let go of the round secret by itself, and so need not start again without it.
    pub(super) fn has_shed_secret(&self) -> bool {
        self.has_shed_secret.load(SeqCst)
    }

    pub(super) fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }
}

fn run(
    folder: &RoundFolder,
    resources: &Resources,
    stopped: oneshot::Receiver<()>,
    has_shed_secret: Arc<AtomicBool>,
    failed: &dyn Fn(Error),
) -> Result<(), Error> {
    let Opened { joined, roll, alarm, lock: _lock } = folder.open()?;
    let wiring = (resources.wire)(&joined);
    wiring.admit(&joined.round)?;
    let (mut builder, span) = (runtime(resources.io_threads, BLOCKING_THREADS), Span::current());
    builder.on_thread_start(move || SPAN.set(Some(span.clone().entered())));
    // Dropping the runtime waits for the jobs that have begun.
    let runtime = builder.on_thread_stop(|| SPAN.set(None)).build().map_err(Error::Start)?;
    runtime.block_on(async {
        let mut round =
            RunningRound::start(folder, joined, roll, alarm, resources, &*wiring, has_shed_secret)?;
        let _listed = resources.site.list(round.routes(&*wiring, &resources.site));
        tokio::select! {
            error = round.failed() => failed(error),
            _ = stopped => {}
        }
        Ok(())
    })
}

pub(super) fn runtime(io_threads: usize, blocking_threads: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(io_threads).max_blocking_threads(blocking_threads).enable_all();
    builder
}
