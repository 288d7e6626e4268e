//! What the engine runs on: the node's tasks, the journal's storage, and a clock that backs off.

use std::{
    convert::Infallible,
    ops::RangeInclusive,
    pin::pin,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use futures::future::{FutureExt, pending, select};
use parmix_api::shortage::Shortage;
use rand_core::{CryptoRng, TryCryptoRng, TryRng};

use super::{NEVER, section::Section};
use crate::{backoff::Backoff, pacemaker::Pacemaker, tasks::Tasks};

/// The label of the engine's task that votes. It sleeps only to wait for a view's timeout.
const VOTER: &str = "voter";

/// A real or a simulated runtime.
pub(crate) trait Environment: Spawner + Clock + Metrics + CryptoRng {}

impl<E: Spawner + Clock + Metrics + CryptoRng> Environment for E {}

pub(crate) struct Context<E, S> {
    inner: E,
    storage: Arc<S>,
    backoff: Arc<Backoff>,
    pacemaker: Arc<Pacemaker>,
    tasks: Tasks,
    is_voter: bool,
}

impl<E: Environment, S: Storage> Context<E, S> {
    pub fn new(
        inner: E,
        storage: S,
        backoff: Arc<Backoff>,
        pacemaker: Arc<Pacemaker>,
        tasks: Tasks,
    ) -> Self {
        Self { inner, storage: Arc::new(storage), backoff, pacemaker, tasks, is_voter: false }
    }
}

impl<E: Environment, S: Storage> Clock for Context<E, S> {
    fn current(&self) -> SystemTime {
        self.backoff.engine_time(self.inner.current())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E, S> {
        self.inner.sleep(self.backoff.stretched(duration))
    }

    fn sleep_until(
        &self,
        time: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E, S> {
        let left = time.duration_since(self.current()).unwrap_or_default();
        let timeout = if left < NEVER / 2 {
            self.sleep(left).left_future()
        } else {
            pending().right_future()
        };
        // The pacemaker times a view out by ending the voter's wait.
        let pacemaker = self.is_voter.then(|| self.pacemaker.clone());
        async move {
            match pacemaker {
                Some(pacemaker) => _ = select(pin!(timeout), pin!(pacemaker.expired())).await,
                None => timeout.await,
            }
        }
    }
}

impl<E: Environment, S: Storage> governor::clock::Clock for Context<E, S> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Environment, S: Storage> governor::clock::ReasonablyRealtime for Context<E, S> {}

impl<E: Environment, S: Storage> Storage for Context<E, S> {
    type Blob = Section<S::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        loop {
            match self.storage.open_versioned(partition, name, versions.clone()).await {
                Err(error) if is_out_of_files(&error) => self.wait_for_files().await,
                outcome => {
                    return outcome.map(|(blob, len, version)| {
                        (Section::new(blob, len).timed_by(self.tasks.clone()), len, version)
                    });
                }
            }
        }
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let mut is_retry = false;
        loop {
            match self.storage.remove(partition, name).await {
                Err(error) if is_out_of_files(&error) => self.wait_for_files().await,
                // The first try removed it, and only could not sync the folder. Nothing rests on a removal.
                Err(Error::BlobMissing(..) | Error::PartitionMissing(_)) if is_retry => {
                    return Ok(());
                }
                outcome => return outcome,
            }
            is_retry = true;
        }
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        loop {
            match self.storage.scan(partition).await {
                Err(error) if is_out_of_files(&error) => self.wait_for_files().await,
                outcome => return outcome,
            }
        }
    }
}

impl<E: Environment, S> Context<E, S> {
    /// The engine stops at any error of its storage, and running out of descriptors is no reason to stop.
    async fn wait_for_files(&self) {
        Shortage::Files.warn("open the vote journal");
        self.inner.sleep(Duration::from_millis(20)).await;
    }
}

fn is_out_of_files(error: &Error) -> bool {
    let (Error::BlobOpenFailed(.., cause) | Error::Io(cause)) = error else { return false };
    Shortage::behind(cause.as_ref()).is_some()
}

impl<E: Environment, S: Storage> Supervisor for Context<E, S> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let (storage, backoff) = (self.storage.clone(), self.backoff.clone());
        let (pacemaker, is_voter) = (self.pacemaker.clone(), label == VOTER);
        let tasks = self.tasks.clone();
        Self { inner: self.inner.child(label), storage, backoff, pacemaker, tasks, is_voter }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<E: Environment, S: Storage> Spawner for Context<E, S> {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, storage, backoff, pacemaker, tasks, is_voter } = self;
        inner.spawn(move |inner| task(Self { inner, storage, backoff, pacemaker, tasks, is_voter }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Environment, S: Storage> Metrics for Context<E, S> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<E: Environment, S> TryRng for Context<E, S> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<E: Environment, S> TryCryptoRng for Context<E, S> {}
