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
use rand_core::{CryptoRng, TryCryptoRng, TryRng};

use super::{
    NEVER,
    storage::{Section, VoteStorage},
};
use crate::{backoff::Backoff, pacemaker::Pacemaker, tasks::Tasks};

/// The label of the engine's task that votes. It sleeps only to wait for a view's timeout.
const VOTER: &str = "voter";

/// A real or a simulated runtime.
pub(crate) trait Environment: Spawner + Clock + Metrics + CryptoRng {}

impl<E: Spawner + Clock + Metrics + CryptoRng> Environment for E {}

pub(crate) struct Context<E> {
    inner: E,
    pub(super) storage: Arc<VoteStorage>,
    backoff: Arc<Backoff>,
    pacemaker: Arc<Pacemaker>,
    tasks: Tasks,
    is_voter: bool,
}

impl<E: Environment> Context<E> {
    pub fn new(
        inner: E,
        storage: Arc<VoteStorage>,
        backoff: Arc<Backoff>,
        pacemaker: Arc<Pacemaker>,
        tasks: Tasks,
    ) -> Self {
        Self { inner, storage, backoff, pacemaker, tasks, is_voter: false }
    }
}

impl<E: Environment> Clock for Context<E> {
    fn current(&self) -> SystemTime {
        self.backoff.engine_time(self.tasks.now())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep(self.backoff.stretched(duration))
    }

    fn sleep_until(&self, time: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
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

impl<E: Environment> governor::clock::Clock for Context<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Environment> governor::clock::ReasonablyRealtime for Context<E> {}

/// The engine uses one partition, and never removes it whole.
impl<E: Environment> Storage for Context<E> {
    type Blob = Section;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Section, u64, BlobVersion), Error> {
        self.storage.open(name, versions)
    }

    async fn remove(&self, _: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.storage.remove(name.unwrap_or_default())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.storage.names())
    }
}

impl<E: Environment> Supervisor for Context<E> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let (storage, backoff) = (self.storage.clone(), self.backoff.clone());
        let (pacemaker, is_voter) = (self.pacemaker.clone(), label == VOTER);
        Self {
            inner: self.inner.child(label),
            storage,
            backoff,
            pacemaker,
            tasks: self.tasks.clone(),
            is_voter,
        }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<E: Environment> Spawner for Context<E> {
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

impl<E: Environment> Metrics for Context<E> {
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

impl<E: Environment> TryRng for Context<E> {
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

impl<E: Environment> TryCryptoRng for Context<E> {}
