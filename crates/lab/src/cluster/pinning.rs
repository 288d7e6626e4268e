//! Holds every node's public port to one core, so that one host can offer ten times what the ports can take.

use std::fs;

use anyhow::{Context, Result, ensure};
use rustix::{
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// The name of each thread of a node's public port begins with this.
const PORT_THREADS: &str = "port";

/// Keeps this process, and all that it starts from now on, off `core`.
pub fn vacate(core: usize) -> Result<()> {
    let mut others = sched_getaffinity(None)?;
    ensure!(core < CpuSet::MAX_CPU, "there is no core {core}");
    others.unset(core);
    for (thread, _) in threads(std::process::id()) {
        sched_setaffinity(Some(thread), &others).context("the nodes need another core too")?;
    }
    Ok(())
}

/// Moves the port's threads of the node with this process id to `core`, and returns how many it has.
pub fn pin_port(node: u32, core: usize) -> usize {
    let mut only = CpuSet::new();
    only.set(core);
    let mut pinned = 0;
    for (thread, name) in threads(node) {
        if name.starts_with(PORT_THREADS) && sched_setaffinity(Some(thread), &only).is_ok() {
            pinned += 1;
        }
    }
    pinned
}

/// The id and the name of each thread of a process.
fn threads(process: u32) -> impl Iterator<Item = (Pid, String)> {
    let entries = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    entries.filter_map(|entry| {
        let id = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        Some((id, fs::read_to_string(entry.path().join("comm")).ok()?))
    })
}
