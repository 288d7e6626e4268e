//! Plays one flood. Each of its threads is a process, since one process can hold only so many connections.

use std::{
    io::Write,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

use super::process::Process;
use crate::{
    clock::shifted,
    cues::RunState,
    events::Events,
    flood::Orders,
    programs,
    workload::{Flood, FloodKind},
};

const THREADS: usize = 4;
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(30);

/// A flood and all that it needs.
pub struct FloodRun {
    pub flood: Flood,
    pub orders: Orders,
    pub events: Arc<Events>,
    /// Counts the connections and requests that it sends.
    pub sent: Arc<AtomicU64>,
}

impl FloodRun {
    /// Blocks until the flood is over. Returns when it began, unless the round ended first.
    pub fn play(&self) -> Result<Option<Instant>> {
        let Flood { after, at_ms, for_ms, server, kind, .. } = self.flood;
        if !self.events.cues.wait_for(after, server.unwrap_or(0), at_ms) {
            return Ok(None);
        }
        let began = Instant::now();
        let kinds: [_; THREADS] = match kind {
            FloodKind::All => {
                [FloodKind::Handshakes, FloodKind::Idle, FloodKind::Forgeries, FloodKind::Reads]
            }
            kind => [kind; THREADS],
        };
        let threads = kinds.map(|kind| self.start_thread(kind));
        let threads = threads.into_iter().collect::<Result<Vec<_>>>()?;
        let ends = shifted(began, for_ms.and_then(|ms| ms.try_into().ok()).unwrap_or(i64::MAX));
        self.events.cues.sleep_until(ends, RunState::Over);
        // On a busy host, a brief flood's time can be up before any of its processes has reported a connection.
        while self.sent.load(Relaxed) == 0 && began.elapsed() < FIRST_REPORT_TIMEOUT {
            thread::sleep(Duration::from_millis(10));
        }
        ensure!(!threads.iter().any(Process::has_ended), "a flood stopped by itself");
        Ok(Some(began))
    }

    fn start_thread(&self, kind: FloodKind) -> Result<Process> {
        let mut command = Command::new(programs::lab()?);
        command.arg("flood");
        let sent = self.sent.clone();
        let count = move |line: &str| _ = sent.fetch_add(line.parse().unwrap_or(0), Relaxed);
        let (process, mut input) =
            Process::start_with_input(command, count).context("cannot start a flood")?;
        input.write_all(&serde_json::to_vec(&Orders { kind, ..self.orders.clone() })?)?;
        Ok(process)
    }
}
