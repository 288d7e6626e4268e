//! An auditor who follows the round from outside: `parmix verify --follow`, in a process of its own.

use std::{
    fs::{self, File},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parmix_protocol::Round;
use serde::Deserialize;

use crate::{
    cluster::{Gauge, Process, Usage},
    judge::Breach,
    out::Out,
    programs,
};

/// How often the auditor's memory is read. The figure is gone once its process has ended.
const POLL: Duration = Duration::from_millis(20);

/// A running auditor. It is killed when this is dropped.
pub struct Auditor {
    process: Process,
    /// Each line that it prints, and when.
    lines: Receiver<(Instant, String)>,
    peak_rss_bytes: Arc<AtomicU64>,
}

/// An audit that found the record right, and left it in the rehearsal's folder.
#[derive(Clone, Copy)]
pub struct Audit {
    /// When the auditor said so.
    pub at: Instant,
    /// What it used, from its start.
    pub usage: Usage,
}

/// The part of `parmix verify --json` that matters here.
#[derive(Deserialize)]
struct Verdict {
    valid: bool,
}

impl Auditor {
    /// Starts to follow `round`, knowing only its manifest.
    pub fn start(round: &Round, out: &Out, threads: Option<usize>) -> Result<Self> {
        fs::create_dir_all(out.logs())?;
        fs::write(out.manifest(), round.manifest().to_bytes())?;
        crate::cluster::remove(&out.record())?;
        let mut command = Command::new(programs::parmix()?);
        command.args(["verify", "--follow", "--json", "--events"]).arg(out.record());
        command.arg("--manifest").arg(out.manifest());
        command.envs(threads.map(|threads| ("RAYON_NUM_THREADS", threads.to_string())));
        if out.authority().exists() {
            command.env("SSL_CERT_FILE", out.authority());
        }
        command.stderr(File::create(out.logs().join("auditor.log"))?);
        let (printed, lines) = mpsc::channel();
        let on_line = move |line: &str| drop(printed.send((Instant::now(), line.to_owned())));
        let process = Process::start(command, on_line).context("cannot start the auditor")?;
        // It may end before anyone waits for its verdict, so its memory is read from the start.
        let (gauge, peak_rss_bytes) = (Gauge::of(process.id()), Arc::new(AtomicU64::new(0)));
        let wanted = Arc::downgrade(&peak_rss_bytes);
        thread::Builder::new().name("auditor's memory".into()).spawn(move || {
            while let Some(peak) = wanted.upgrade() {
                peak.fetch_max(gauge.read().peak_rss_bytes, Relaxed);
                thread::sleep(POLL);
            }
        })?;
        Ok(Self { process, lines, peak_rss_bytes })
    }

    /// Waits for the verdict on a round that has ended.
    pub fn finish(self, deadline: Instant) -> Result<Audit, Breach> {
        let no_verdict = |why: &str| {
            let case = format!("{why}; see logs/auditor.log");
            Breach::new(2, "an auditor could not follow the round to its end", case)
        };
        loop {
            let line = self.lines.recv_timeout(POLL);
            let now = self.process.usage();
            let peak_rss_bytes = now.peak_rss_bytes.max(self.peak_rss_bytes.load(Relaxed));
            let usage = Usage { peak_rss_bytes, ..now };
            match line {
                Ok((at, line)) => {
                    return match serde_json::from_str(&line) {
                        Ok(Verdict { valid: true }) => Ok(Audit { at, usage }),
                        _ => Err(Breach::new(2, "an auditor refutes the record", line)),
                    };
                }
                Err(RecvTimeoutError::Disconnected) => return Err(no_verdict("it stopped")),
                Err(_) if Instant::now() > deadline => return Err(no_verdict("time ran out")),
                Err(RecvTimeoutError::Timeout) => {}
            }
        }
    }
}
