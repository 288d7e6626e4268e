//! One run of one register, on threads that its rounds share.
//!
//! Whatever ends the run, a panic included, ends only those threads. They have all ended before the register's
//! folder is unlocked, so two runs never overlap, and its rounds' secrets have left the memory.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
};

use tokio::{
    runtime::{Builder, Runtime},
    sync::oneshot,
};
use tracing::{Span, span::EnteredSpan};

use super::{
    Resources,
    register::{self, Tasks},
};
use crate::{Error, folder::RegisterFolder};

/// The limit on blocking threads for a register's tasks. Every peer and every blob can ask for one, and on
/// an overloaded host more threads only add to the load.
const BLOCKING_THREADS: usize = 64;

thread_local! {
    /// Names the register in each line that one of its threads logs outside a round's tasks.
    static SPAN: Cell<Option<EnteredSpan>> = const { Cell::new(None) };
}

/// The handle to a run. The run ends when this is dropped.
pub(super) struct Runner {
    stop: Option<oneshot::Sender<()>>,
    thread: thread::JoinHandle<()>,
}

impl Runner {
    /// `failed` is told at once if the run fails, before its threads have ended.
    pub(super) fn start(
        folder: RegisterFolder,
        resources: Arc<Resources>,
        failed: impl Fn(Error) + Send + 'static,
    ) -> Result<Self, Error> {
        let (stop, stopped) = oneshot::channel();
        let thread = parmix_system::spawn_thread("register", move || {
            let span =
                tracing::error_span!("register", id = %format_args!("{:.12}", folder.id().0));
            let run = || span.in_scope(|| run(&folder, &resources, stopped, &failed));
            catch_unwind(AssertUnwindSafe(run))
                .unwrap_or_else(|panic| Err(Error::from_panic(&*panic)))
                .unwrap_or_else(&failed);
            parmix_budget::memory::release_unused();
        });
        Ok(Self { stop: Some(stop), thread: thread? })
    }

    pub(super) fn stop(&mut self) {
        self.stop = None;
    }

    pub(super) fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }
}

fn run(
    folder: &RegisterFolder,
    resources: &Arc<Resources>,
    stopped: oneshot::Receiver<()>,
    failed: &dyn Fn(Error),
) -> Result<(), Error> {
    let opened = folder.open()?;
    let (mut builder, span) = (runtime(resources.io_threads, BLOCKING_THREADS), Span::current());
    builder.on_thread_start(move || SPAN.set(Some(span.clone().entered())));
    let runtime = builder
        .on_thread_stop(|| SPAN.set(None))
        .build()
        .map_err(parmix_system::NoThread::explain)
        .map_err(Error::Start)?;
    run_and_end(runtime, async |tasks| {
        tokio::select! {
            outcome = register::run(folder, &opened, resources, tasks, failed) => outcome,
            _ = stopped => Ok(()),
        }
    })
}

/// Ends the tasks of `work` before their runtime. One that is in `block_in_place` runs on to its next wait, and would
/// panic there if the timers were gone. Dropping the runtime then waits for the blocking jobs that have begun.
fn run_and_end<T>(runtime: Runtime, work: impl AsyncFnOnce(&mut Tasks) -> T) -> T {
    let mut tasks = Tasks::new();
    let outcome = runtime.block_on(work(&mut tasks));
    runtime.block_on(tasks.shutdown());
    outcome
}

pub(super) fn runtime(io_threads: usize, blocking_threads: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(io_threads).max_blocking_threads(blocking_threads).enable_all();
    builder
}

#[test]
fn a_task_that_blocks_while_its_register_stops_can_still_set_a_timer() {
    use std::{sync::mpsc, time::Duration};
    let (report, reported) = mpsc::channel();
    run_and_end(runtime(2, 2).build().unwrap(), async |tasks| {
        let (block, blocked) = oneshot::channel();
        tasks.spawn(async move {
            tokio::task::block_in_place(move || {
                block.send(()).unwrap();
                // A runtime that did not wait for this task would be gone by the end of this.
                thread::sleep(Duration::from_millis(300));
            });
            let timer = std::pin::pin!(tokio::time::sleep(Duration::from_secs(3600)));
            report.send(futures::poll!(timer).is_pending()).unwrap();
            Ok(())
        });
        blocked.await.unwrap();
    });
    assert_eq!(reported.recv(), Ok(true));
}
