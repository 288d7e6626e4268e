//! Time and tasks, real or simulated, without the engine's type parameters.

use std::{
    pin::pin,
    sync::{Arc, LazyLock},
    time::{Duration, Instant, SystemTime},
};

use commonware_runtime::{Clock, Spawner};
use futures::future::{self, BoxFuture, Either};
use tokio::sync::oneshot;
use tracing::{Instrument, Span};

use crate::{
    error::Error,
    timings::{Part, Stopwatch},
    watched::Watched,
};

/// The tasks of one node. They all end with the context that this was made from, and the first
/// of them to fail stops the node.
#[derive(Clone)]
pub(crate) struct Tasks {
    runtime: Arc<dyn Runtime>,
    /// Whether the runtime's clock is the real time of day, which can step.
    is_real: bool,
    failure: Arc<Watched<Option<Error>>>,
    /// Names the round in what the tasks log.
    span: Span,
    pub stopwatch: Arc<Stopwatch>,
}

impl Tasks {
    /// For a simulated runtime, whose clock never steps.
    #[cfg(test)]
    pub fn new(context: impl Spawner + Clock) -> Self {
        Self { is_real: false, ..Self::real(context) }
    }

    pub fn real(context: impl Spawner + Clock) -> Self {
        Self {
            runtime: Arc::new(context),
            is_real: true,
            failure: Arc::default(),
            span: Span::current(),
            stopwatch: Arc::default(),
        }
    }

    /// The time for measuring durations, which never steps.
    pub fn now(&self) -> SystemTime {
        if self.is_real { steady_now() } else { self.runtime.time() }
    }

    /// The time for comparing with dates.
    pub fn time_of_day(&self) -> SystemTime {
        self.runtime.time()
    }

    /// The time since `then`, which is a reading of [`now`](Self::now).
    pub fn since(&self, then: SystemTime) -> Duration {
        self.now().duration_since(then).unwrap_or_default()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.runtime.timer(duration)
    }

    /// The result of `future`, unless it takes longer than `limit`.
    pub async fn within<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        match future::select(pin!(future), self.sleep(limit)).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        }
    }

    /// Counts the time from `since` until now as one `part` of a view.
    pub fn spent(&self, part: Part, since: SystemTime) {
        self.stopwatch.add(part, since, self.now());
    }

    /// Counts the time that `work` takes as one `part` of a view, unless it is given up.
    pub async fn timed<T>(&self, part: Part, work: impl Future<Output = T>) -> T {
        let began = self.now();
        let result = work.await;
        self.spent(part, began);
        result
    }

    pub fn spawn(&self, task: impl Future<Output = Result<(), Error>> + Send + 'static) {
        let (task, failure) = (task.instrument(self.span.clone()), self.failure.clone());
        self.runtime.start(Box::pin(async move {
            if let Err(error) = task.await {
                keep_first(&failure, &error);
            }
        }));
    }

    /// Runs disk work or a slow call of the app's on a thread where it holds up no task.
    /// It runs to its end, and an error stops the node, even if nobody waits for the result.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let ((done, result), failure) = (oneshot::channel(), self.failure.clone());
        let span = self.span.clone();
        self.runtime.start_blocking(Box::new(move || {
            let _within = span.enter();
            drop(done.send(work().inspect_err(|error| keep_first(&failure, error))));
        }));
        result.await.unwrap_or(Err(Error::Stopped))
    }

    /// Waits for the first failure.
    pub async fn failed(&self) -> Error {
        self.failure.until(|failure| failure.clone()).await
    }
}

/// The monotonic clock, in the type that the library uses.
pub(crate) fn steady_now() -> SystemTime {
    static START: LazyLock<(SystemTime, Instant)> =
        LazyLock::new(|| (SystemTime::now(), Instant::now()));
    let (time_of_day, instant) = *START;
    time_of_day + instant.elapsed()
}

fn keep_first(failure: &Watched<Option<Error>>, error: &Error) {
    failure.update(|first| _ = first.get_or_insert_with(|| error.clone()));
}

/// The part of a commonware context that [`Tasks`] needs, as a trait object.
trait Runtime: Send + Sync {
    fn time(&self) -> SystemTime;
    fn timer(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn start(&self, task: BoxFuture<'static, ()>);
    fn start_blocking(&self, work: Box<dyn FnOnce() + Send>);
}

impl<E: Spawner + Clock> Runtime for E {
    fn time(&self) -> SystemTime {
        self.current()
    }

    fn timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.sleep(duration))
    }

    fn start(&self, task: BoxFuture<'static, ()>) {
        self.child("task").spawn(|_| task);
    }

    fn start_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.child("blocking").shared(true).spawn(|_| async { work() });
    }
}

#[test]
fn a_real_node_measures_no_duration_on_its_runtimes_time_of_day() {
    use commonware_runtime::{Runner, deterministic};
    deterministic::Runner::default().start(|context| async move {
        let (tasks, step) = (Tasks::real(context), Duration::from_hours(1));
        let (began, date) = (tasks.now(), tasks.time_of_day());
        // This moves the runtime's clock at once, as a step does.
        tasks.sleep(step).await;
        assert!(tasks.time_of_day() >= date + step && tasks.since(began) < step);
        assert_eq!(tasks.since(began + step), Duration::ZERO);
    });
}
