//! A node's two clocks: the time of day for deadlines, and a monotonic one for timeouts.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use parmix_core::Now;
use parmix_system::unix_ms;

use crate::{
    Error,
    folder::Settings,
    time_source::{TimeFault, check_time},
};

/// A longer gap between readings means that the node itself was stopped.
const LONGEST_GAP: Duration = Duration::from_millis(250);
const OFFSET_POLL: Duration = Duration::from_millis(50);
const SOURCE_POLL: Duration = Duration::from_secs(60);

pub(crate) struct Clock {
    /// What a rehearsal adds to the time of day. The board reads it too.
    pub(crate) offset_ms: Arc<AtomicI64>,
    /// What the time daemon last showed to be wrong.
    pub(crate) fault: Mutex<Option<TimeFault>>,
    /// Whether the daemon is watched, and has not answered yet.
    is_unchecked: AtomicBool,
    steady: Mutex<(Instant, Duration)>,
    started: Instant,
}

impl Clock {
    pub(crate) fn new() -> Self {
        let started = Instant::now();
        Self {
            offset_ms: Arc::default(),
            fault: Mutex::default(),
            is_unchecked: AtomicBool::new(false),
            steady: Mutex::new((started, Duration::ZERO)),
            started,
        }
    }

    /// Reads the offset from `file` at once, and returns a task that goes on reading it.
    pub(crate) fn follow_offset(
        &self,
        file: PathBuf,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let offset_ms = self.offset_ms.clone();
        let read = move || {
            let text = std::fs::read_to_string(&file).unwrap_or_default();
            if let Ok(ms) = text.trim().parse() {
                offset_ms.store(ms, Ordering::Relaxed);
            }
        };
        read();
        async move {
            loop {
                tokio::time::sleep(OFFSET_POLL).await;
                read();
            }
        }
    }

    /// Doubts the time at once, and returns a task that keeps asking where it comes from. A fault is an alarm, and stops no round.
    pub(crate) fn watch_source(
        self: Arc<Self>,
        settings: Settings,
    ) -> impl Future<Output = Result<(), Error>> {
        self.is_unchecked.store(true, Ordering::SeqCst);
        self.keep_asking(settings)
    }

    /// Whether the time is known to be authenticated, or need not be.
    pub(crate) fn is_trusted(&self) -> bool {
        !self.is_unchecked.load(Ordering::SeqCst) && self.fault.lock().is_none()
    }

    async fn keep_asking(self: Arc<Self>, settings: Settings) -> Result<(), Error> {
        let settings = Arc::new(settings);
        loop {
            let settings = settings.clone();
            let fault = tokio::task::spawn_blocking(move || check_time(&settings)).await?.err();
            let before = std::mem::replace(&mut *self.fault.lock(), fault.clone());
            self.is_unchecked.store(false, Ordering::SeqCst);
            match fault {
                _ if fault == before => {}
                Some(fault) => tracing::warn!("{fault}"),
                None => tracing::info!("the time is authenticated again"),
            }
            tokio::time::sleep(SOURCE_POLL).await;
        }
    }

    /// The time of day as this node believes it.
    pub(crate) fn now_ms(&self) -> u64 {
        unix_ms().saturating_add_signed(self.offset_ms.load(Ordering::Relaxed))
    }

    /// How long ago the node started, pauses included.
    pub(crate) fn uptime_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// How long the node has been running, not counting pauses. A node that wakes from one must not
    /// conclude that everyone else fell silent.
    pub(crate) fn steady_ms(&self) -> u64 {
        let (read_at, total) = &mut *self.steady.lock();
        let now = Instant::now();
        *total += (now - std::mem::replace(read_at, now)).min(LONGEST_GAP);
        total.as_millis() as u64
    }
}

/// The clocks as one round's core reads them.
#[derive(Clone)]
pub(crate) struct RoundClock {
    host: Arc<Clock>,
    /// The core's timeouts count from the start of the round, which may be long after the host's.
    started_ms: u64,
}

impl RoundClock {
    pub(crate) fn start(host: Arc<Clock>) -> Self {
        Self { started_ms: host.steady_ms(), host }
    }

    /// The time of day as this node believes it.
    pub(crate) fn now_ms(&self) -> u64 {
        self.host.now_ms()
    }

    pub(crate) fn now(&self) -> Now {
        let steady_ms = self.host.steady_ms() - self.started_ms;
        Now::from_ms(self.host.now_ms(), steady_ms, self.host.uptime_ms())
    }
}
