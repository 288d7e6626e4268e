//! Holds every node's public port to one core, so that one host can offer ten times what the ports can take, or each
//! server to cores of its own, so that one host can stand for uneven machines.

use std::{fs, os::unix::process::CommandExt, process::Command};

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
    move_to(&others).context("the nodes need another core too")
}

/// Sets aside so many cores for each server, and keeps this process, and all else that it starts, on the rest.
pub fn allot(counts: &[usize]) -> Result<Vec<CpuSet>> {
    let mut rest = sched_getaffinity(None)?;
    let mut free = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| rest.is_set(core)));
    let (wanted, cores) =
        (counts.iter().fold(0, |sum: usize, &it| sum.saturating_add(it)), free.len());
    ensure!(
        wanted < cores,
        "server_cores takes {wanted} cores and the rehearsal one more, but there are {cores}"
    );
    let mut allotted = Vec::new();
    for &count in counts {
        let mut own = CpuSet::new();
        for core in free.drain(..count) {
            own.set(core);
            rest.unset(core);
        }
        allotted.push(own);
    }
    move_to(&rest)?;
    Ok(allotted)
}

/// Holds the process of `command` to `cores` from its start, when it counts its cores.
#[expect(unsafe_code, reason = "only the child itself can move before its program starts")]
pub fn hold(command: &mut Command, cores: CpuSet) {
    // SAFETY: this makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &cores)?)) };
}

fn move_to(cores: &CpuSet) -> rustix::io::Result<()> {
    for (thread, _) in threads(std::process::id()) {
        match sched_setaffinity(Some(thread), cores) {
            // The thread has ended meanwhile.
            Err(rustix::io::Errno::SRCH) => {}
            moved => moved?,
        }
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
