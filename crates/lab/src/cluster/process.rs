//! One run of a child process, which cannot outlive the rehearsal.

use std::{
    fs::File,
    io::{self, BufRead, BufReader},
    os::unix::fs::FileExt,
    process::{Child, ChildStdin, Command, ExitStatus, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, WaitIdStatus};

/// What a process has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// User and system time of all its threads.
    pub cpu: Duration,
    /// Its largest resident set.
    pub peak_rss_bytes: u64,
}

/// A process's files in `/proc`. They stay open, since busy clients can use up every descriptor.
pub struct Gauge {
    stat: Option<File>,
    status: Option<File>,
}

impl Gauge {
    pub fn of(pid: u32) -> Self {
        let open = |file| File::open(format!("/proc/{pid}/{file}")).ok();
        Self { stat: open("stat"), status: open("status") }
    }

    /// The usage so far, or nothing on a system without `/proc`.
    pub fn read(&self) -> Usage {
        let read = |file: &Option<File>| {
            let mut text = vec![0; 1 << 14];
            let len = file.as_ref().and_then(|file| file.read_at(&mut text, 0).ok());
            text.truncate(len.unwrap_or(0));
            String::from_utf8_lossy(&text).into_owned()
        };
        // The command's name may hold spaces; utime and stime are the 12th and 13th fields after it.
        let stat = read(&self.stat);
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let ticks: u64 = fields.skip(11).take(2).filter_map(|n| n.parse::<u64>().ok()).sum();
        let peak_kib = (read(&self.status).lines())
            .find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse().ok());
        Usage {
            cpu: Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()),
            peak_rss_bytes: peak_kib.unwrap_or(0u64) * 1024,
        }
    }
}

impl Usage {
    /// This run and a later one together.
    pub fn then(self, later: Self) -> Self {
        Self {
            cpu: self.cpu + later.cpu,
            peak_rss_bytes: self.peak_rss_bytes.max(later.peak_rss_bytes),
        }
    }
}

/// A child process. It is killed when this is dropped, and when the rehearsal dies.
///
/// It is reaped only then, so that its id can never name another process.
pub struct Process {
    child: Child,
    gauge: Gauge,
    reader: Option<thread::JoinHandle<()>>,
}

impl Process {
    /// Starts `command`, and hands each line of its standard output to `on_line`.
    pub fn start(command: Command, on_line: impl FnMut(&str) + Send + 'static) -> io::Result<Self> {
        Self::spawn(command, Stdio::null(), on_line)
    }

    /// The same, and also returns the child's standard input.
    pub fn start_with_input(
        command: Command,
        on_line: impl FnMut(&str) + Send + 'static,
    ) -> io::Result<(Self, ChildStdin)> {
        let mut process = Self::spawn(command, Stdio::piped(), on_line)?;
        let input = process.child.stdin.take().ok_or(io::ErrorKind::BrokenPipe)?;
        Ok((process, input))
    }

    fn spawn(
        mut command: Command,
        input: Stdio,
        mut on_line: impl FnMut(&str) + Send + 'static,
    ) -> io::Result<Self> {
        command.stdin(input).stdout(Stdio::piped());
        #[cfg(target_os = "linux")]
        die_with_starting_thread(&mut command);
        let (started, child) = mpsc::channel();
        let reader = thread::Builder::new().name("node output".into()).spawn(move || {
            let mut child = command.spawn();
            let output = child.as_mut().ok().and_then(|child| child.stdout.take());
            let _ = started.send(child);
            let lines = output.into_iter().flat_map(|output| BufReader::new(output).lines());
            lines.map_while(Result::ok).for_each(|line| on_line(&line));
        })?;
        let child: Child = child.recv().map_err(io::Error::other)??;
        Ok(Self { gauge: Gauge::of(child.id()), child, reader: Some(reader) })
    }

    /// Sets how many files the process may have open, and returns the limit that it had.
    #[cfg(target_os = "linux")]
    pub fn limit_files(&self, files: u64) -> io::Result<u64> {
        use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
        let limit = Rlimit { current: Some(files), ..getrlimit(Resource::Nofile) };
        let before = prlimit(Some(Pid::from_child(&self.child)), Resource::Nofile, limit)?;
        Ok(before.current.unwrap_or(u64::MAX))
    }

    /// Its process id.
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Stops or continues the process.
    pub fn set_stopped(&self, stopped: bool) {
        let signal = if stopped { Signal::STOP } else { Signal::CONT };
        let _ = rustix::process::kill_process(Pid::from_child(&self.child), signal);
    }

    /// Blocks until every thread of a process that was told to stop has done so, or it has ended.
    pub fn wait_until_stopped(&self) {
        self.changed(WaitIdOptions::STOPPED);
    }

    /// Whether the process has ended.
    pub fn has_ended(&self) -> bool {
        self.ending().is_some()
    }

    /// How the process has ended, if it has, as the rest of a sentence about it.
    pub fn ending(&self) -> Option<String> {
        let status = self.changed(WaitIdOptions::NOHANG)?;
        Some(match status.terminating_signal() {
            Some(signal) if signal == Signal::KILL.as_raw() => {
                "was killed by signal 9; see in `dmesg` whether the host ran out of memory".into()
            }
            Some(signal) => format!("was killed by signal {signal}"),
            None => format!("ended with exit code {}", status.exit_status()?),
        })
    }

    /// What it has used so far. Once it has ended, its memory is no longer known.
    pub fn usage(&self) -> Usage {
        self.gauge.read()
    }

    /// Kills the process if it still runs, and returns once all its output has been handled.
    pub fn end(mut self) -> Option<ExitStatus> {
        self.reap()
    }

    fn reap(&mut self) -> Option<ExitStatus> {
        let _ = self.child.kill();
        let status = self.child.wait().ok();
        self.reader.take().map(thread::JoinHandle::join);
        status
    }

    fn changed(&self, how: WaitIdOptions) -> Option<WaitIdStatus> {
        let how = how | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        rustix::process::waitid(WaitId::Pid(Pid::from_child(&self.child)), how).ok()?
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.reap();
    }
}

/// The kernel ties this to the thread that starts the child, so each child has a thread of its own.
/// Unlike watching a pipe, it also ends a child that is stopped.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "only the child itself can ask for a signal on its parent's death")]
fn die_with_starting_thread(command: &mut Command) {
    use std::os::unix::process::CommandExt;

    // In the rehearsal's own group, a pause would end unnoticed whenever that group is continued: by `fg`, or by
    // the kernel when the shell that started it exits.
    command.process_group(0);
    let parent = rustix::process::getpid();
    let ask = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        let orphaned = rustix::process::getppid() != Some(parent);
        if orphaned { Err(io::ErrorKind::NotFound.into()) } else { Ok(()) }
    };
    // SAFETY: `ask` makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(ask) };
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    fn shell(script: &str) -> Process {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        Process::start(command, |_| ()).unwrap()
    }

    #[test]
    fn an_ending_names_the_exit_code_or_the_signal() {
        let ending = |script| {
            let process = shell(script);
            process.changed(WaitIdOptions::empty());
            process.ending().unwrap()
        };
        assert_eq!(shell("exec sleep 600").ending(), None);
        assert_eq!(ending("exit 3"), "ended with exit code 3");
        assert_eq!(ending("kill -TERM $$"), "was killed by signal 15");
        assert!(ending("kill -KILL $$").contains("out of memory"));
    }

    #[test]
    fn a_signal_to_a_process_group_ends_no_pause() {
        let paused = shell("exec sleep 600");
        paused.set_stopped(true);
        paused.wait_until_stopped();
        shell("kill -CONT 0").changed(WaitIdOptions::empty());
        let stop = paused.changed(WaitIdOptions::STOPPED | WaitIdOptions::NOHANG);
        assert!(stop.is_some(), "it runs again");
    }
}
