//! One node's stand-in for a machine: its process, disk and clock, through any overlap of faults.

use std::{
    ffi::OsString,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::thread::CpuSet;

use super::{
    disk,
    process::{Process, Usage},
    slow_disk::SlowDisk,
};
use crate::{
    setup::{AUTHORITY_FILE, front_folder},
    workload::Disk,
};

/// How to run a node.
pub struct Launch {
    /// The program.
    pub program: PathBuf,
    /// Its arguments, but for those that every rehearsal adds.
    pub args: Vec<OsString>,
    /// The node's folder.
    pub dir: PathBuf,
    /// Where its standard error is added.
    pub log: PathBuf,
    /// The cores that it has to itself, if it has any.
    pub cores: Option<CpuSet>,
    /// Whether some fault will slow its disk.
    pub has_slow_disk: bool,
    /// Takes each line of its standard output.
    pub on_line: Arc<dyn Fn(&str) + Send + Sync>,
}

/// A node under the rehearsal's control.
pub struct Machine {
    launch: Launch,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    process: Option<Process>,
    /// Faults in force that keep the node dead, and that keep it stopped.
    kills: usize,
    stops: usize,
    skew_ms: i64,
    slow_disk: Option<SlowDisk>,
    earlier_runs: Usage,
    this_run: Usage,
    /// How each run ended that nobody had killed.
    crashes: Vec<String>,
}

impl Machine {
    /// A machine that is switched off, which counts as one kill.
    pub fn new(launch: Launch) -> Result<Self> {
        let slow_disk = launch.has_slow_disk.then(|| SlowDisk::beside(&launch.dir)).transpose()?;
        let machine =
            Self { launch, state: Mutex::new(State { kills: 1, slow_disk, ..State::default() }) };
        machine.skew(0)?;
        Ok(machine)
    }

    /// Starts the node for the first time, unless a fault has killed it already.
    pub fn switch_on(&self) -> Result<()> {
        self.revive(Disk::Kept, Path::new(""))
    }

    /// Kills the node. It stays dead until each kill has had its [`Machine::revive`].
    pub fn kill(&self) {
        let mut state = self.state.lock();
        state.kills += 1;
        state.refresh();
        state.end_run();
    }

    /// Ends one kill, leaving the folder as `disk` says, from the copy at `saved`.
    pub fn revive(&self, disk: Disk, saved: &Path) -> Result<()> {
        let mut state = self.state.lock();
        disk::damage(&self.launch.dir, disk, saved).context("cannot replace a node's disk")?;
        state.kills = state.kills.saturating_sub(1);
        if state.kills == 0 { self.run(&mut state) } else { Ok(()) }
    }

    /// Starts or ends one stop. The node runs when none is left.
    pub fn set_stopped(&self, stopped: bool) {
        self.state.lock().set_stopped(stopped);
    }

    /// Copies to `saved` what `disk` will bring back, as it is at one instant.
    pub fn snapshot(&self, disk: Disk, saved: &Path) -> Result<()> {
        let mut state = self.state.lock();
        state.set_stopped(true);
        state.process.iter().for_each(Process::wait_until_stopped);
        let copied = disk::save(&self.launch.dir, disk, saved);
        state.set_stopped(false);
        copied.context("cannot copy a node's disk")
    }

    /// Moves the node's clock.
    pub fn skew(&self, by_ms: i64) -> Result<()> {
        let mut state = self.state.lock();
        state.skew_ms = state.skew_ms.saturating_add(by_ms);
        let draft = self.launch.dir.with_extension("clock-draft");
        fs::write(&draft, state.skew_ms.to_string())
            .and_then(|()| fs::rename(&draft, self.clock_file()))
            .context("cannot set a node's clock")
    }

    /// Starts or ends one fault that makes each of its syncs longer.
    pub fn set_disk_slowed(&self, by_ms: u32, slowed: bool) -> Result<()> {
        let mut state = self.state.lock();
        state
            .slow_disk
            .as_mut()
            .context("this node's disk cannot be slowed")?
            .set_slowed(by_ms, slowed)
    }

    /// The id of its process, unless it is dead.
    pub fn process_id(&self) -> Option<u32> {
        self.state.lock().process.as_ref().map(Process::id)
    }

    /// What all its runs have used so far.
    pub fn usage(&self) -> Usage {
        let mut state = self.state.lock();
        state.refresh();
        state.earlier_runs.then(state.this_run)
    }

    /// How each run ended that nobody had killed.
    pub fn crashes(&self) -> Vec<String> {
        let mut state = self.state.lock();
        state.refresh();
        let log = self.launch.log.display();
        state.crashes.iter().map(|status| format!("{status}; see {log}")).collect()
    }

    fn clock_file(&self) -> PathBuf {
        self.launch.dir.with_extension("clock")
    }

    fn run(&self, state: &mut State) -> Result<()> {
        let Launch { program, args, log, on_line, .. } = &self.launch;
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(program);
        self.launch.cores.inspect(|&cores| super::pinning::hold(&mut command, cores));
        command.args(args).arg("--clock-offset-file").arg(self.clock_file());
        command.arg("--stop-on-failure").stderr(log);
        state.slow_disk.iter().for_each(|disk| disk.apply_to(&mut command));
        // A node calls its own front.
        let authority = front_folder(&self.launch.dir).join(AUTHORITY_FILE);
        if authority.exists() {
            command.env("SSL_CERT_FILE", authority);
        }
        let on_line = on_line.clone();
        let process = Process::start(command, move |line| on_line(line))
            .with_context(|| format!("cannot start {}", program.display()))?;
        process.set_stopped(state.stops > 0);
        state.process = Some(process);
        Ok(())
    }
}

impl State {
    fn set_stopped(&mut self, stopped: bool) {
        self.stops = if stopped { self.stops + 1 } else { self.stops.saturating_sub(1) };
        self.process.iter().for_each(|process| process.set_stopped(self.stops > 0));
    }

    /// Reads the process's usage, and notices if it has ended by itself.
    fn refresh(&mut self) {
        let Some(process) = &self.process else { return };
        let (ended, now) = (process.has_ended(), process.usage());
        let peak_rss_bytes = now.peak_rss_bytes.max(self.this_run.peak_rss_bytes);
        self.this_run = Usage { peak_rss_bytes, ..now };
        if ended {
            let status = self.end_run();
            self.crashes.extend(status);
        }
    }

    fn end_run(&mut self) -> Option<String> {
        self.earlier_runs = self.earlier_runs.then(std::mem::take(&mut self.this_run));
        self.process.take()?.end().map(|status| status.to_string())
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use super::*;

    fn shell(dir: &Path, script: &str) -> (Machine, mpsc::Receiver<String>) {
        let (send, lines) = mpsc::channel();
        let launch = Launch {
            program: "sh".into(),
            args: vec!["-c".into(), script.into()],
            dir: dir.join("node"),
            log: dir.join("log"),
            cores: None,
            has_slow_disk: false,
            on_line: Arc::new(move |line| drop(send.send(line.to_owned()))),
        };
        let machine = Machine::new(launch).unwrap();
        machine.switch_on().unwrap();
        (machine, lines)
    }

    #[test]
    fn a_node_keeps_its_usage_and_its_clock_through_overlapping_kills() {
        let dir = tempfile::tempdir().unwrap();
        let (machine, lines) = shell(dir.path(), r#"echo "$(cat "$1")"; while :; do :; done"#);
        assert_eq!(lines.recv().unwrap(), "0");
        let burnt = Duration::from_millis(100);
        while machine.usage().cpu < burnt {
            std::thread::yield_now();
        }
        machine.kill();
        machine.kill();
        machine.revive(Disk::Kept, dir.path()).unwrap();
        assert!(machine.state.lock().process.is_none());
        machine.skew(-250).unwrap();
        machine.revive(Disk::Kept, dir.path()).unwrap();
        assert_eq!(lines.recv().unwrap(), "-250");
        assert!(machine.usage().cpu >= burnt && machine.usage().peak_rss_bytes > 0);
        assert!(machine.crashes().is_empty());
    }

    #[test]
    fn a_node_that_ends_by_itself_is_reported() {
        let dir = tempfile::tempdir().unwrap();
        let (machine, _lines) = shell(dir.path(), "exit 3");
        while machine.crashes().is_empty() {
            std::thread::yield_now();
        }
        assert!(machine.crashes()[0].starts_with("exit status: 3"));
    }
}
