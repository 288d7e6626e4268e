//! Asks the kernel how long the threads of a rehearsal were ready to run, and had no core.
//!
//! A node that sleeps, is paused or waits for a peer is not ready to run, so none of that shows here.

use std::{
    collections::HashMap,
    fs, thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Pid, getpriority_process};

use crate::{clock::Clock, judge::Crowding};

/// The kernel gives only totals, so a wait is dated to within this long.
pub const INTERVAL_MS: f64 = 50.0;

/// Threads that yield more than this to others mix, verify or serve readers. No ballot waits for them.
const MOST_NICENESS: i32 = 4;
/// A search of all the host's processes is too slow to repeat at each reading.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// The waits so far.
pub struct Waits {
    clock: Clock,
    /// The rehearsal's own process, and those of its browsers.
    clients: Mutex<Vec<u32>>,
    /// The longest wait that each reading found.
    longest: Mutex<Vec<[f64; 2]>>,
    /// The waits that lasted from one reading to the next, or longer.
    stalls: Mutex<Vec<[f64; 2]>>,
}

impl Waits {
    pub fn new(clock: Clock) -> Self {
        let clients = Mutex::new(vec![std::process::id()]);
        Self { clock, clients, longest: Mutex::default(), stalls: Mutex::default() }
    }

    /// Has the waits of this process noted too.
    pub fn include(&self, process: u32) {
        self.clients.lock().push(process);
    }

    /// Notes the longest wait of each interval, in the clients and in the processes `nodes`, until `is_done`.
    pub fn follow(&self, mut nodes: impl FnMut() -> Vec<u32>, is_done: impl Fn() -> bool) {
        let interval = Duration::from_secs_f64(INTERVAL_MS / 1000.0);
        let mut read = || {
            let clients = self.clients.lock().clone();
            totals_ms(clients.into_iter().chain(nodes()))
        };
        let (mut before, mut read_ms, mut is_last) = (read(), self.clock.now_ms(), false);
        while !is_last {
            is_last = is_done();
            let due_ms = self.clock.now_ms() + INTERVAL_MS;
            thread::sleep(interval);
            // A virtual machine that is not run at all shows only as a timer that is late.
            let overslept = [due_ms, self.clock.now_ms()];
            let mut longest_ms = 0.0_f64;
            for (thread, total_ms) in read() {
                let earlier_ms = before.insert(thread, total_ms).unwrap_or(0.0);
                longest_ms = longest_ms.max(total_ms - earlier_ms);
            }
            let now_ms = self.clock.now_ms();
            let longest = [now_ms - longest_ms, now_ms];
            self.longest.lock().extend([overslept, longest]);
            // Some thread is nearly always in a short wait, so those are not worth reporting.
            if longest_ms >= now_ms - read_ms {
                self.stalls.lock().push(longest);
            }
            if overslept[1] - due_ms >= INTERVAL_MS {
                self.stalls.lock().push(overslept);
            }
            read_ms = now_ms;
        }
    }

    /// The time in which some thread waited, however briefly.
    pub fn all(&self) -> Crowding {
        Crowding::new(self.longest.lock().clone())
    }

    /// The time in which some thread waited for a whole interval or more.
    pub fn stalls(&self) -> Crowding {
        Crowding::new(self.stalls.lock().clone())
    }
}

/// Finds the nodes of the round with this `manifest` that someone else runs on this host.
pub fn others_nodes(manifest: &[u8]) -> impl FnMut() -> Vec<u32> {
    let serves_the_round = move |process: fs::DirEntry| {
        let command = fs::read_to_string(process.path().join("cmdline")).ok()?;
        let folder = command.split('\0').skip_while(|&word| word != "serve").nth(1)?;
        let rounds = fs::read_dir(process.path().join("cwd").join(folder).join("rounds")).ok()?;
        for round in rounds.flatten() {
            if fs::read(round.path().join("manifest.json")).is_ok_and(|bytes| bytes == manifest) {
                return process.file_name().to_str()?.parse().ok();
            }
        }
        None
    };
    let (mut found, mut next_search) = (Vec::new(), Instant::now());
    move || {
        if Instant::now() >= next_search {
            let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
            found = processes.filter_map(serves_the_round).collect();
            next_search = Instant::now() + SEARCH_INTERVAL;
        }
        found.clone()
    }
}

/// How long each thread of these processes has waited since it began. Without `/proc` there are none.
fn totals_ms(processes: impl Iterator<Item = u32>) -> HashMap<Pid, f64> {
    let lowest_priority = getpriority_process(None).unwrap_or(0) + MOST_NICENESS;
    let total = |entry: fs::DirEntry| {
        let thread = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        getpriority_process(Some(thread)).ok().filter(|&it| it <= lowest_priority)?;
        // The first figure is the time on a core, and the second the wait for one.
        let figures = fs::read_to_string(entry.path().join("schedstat")).ok()?;
        Some((thread, figures.split(' ').nth(1)?.parse::<f64>().ok()? / 1e6))
    };
    let mut totals = HashMap::new();
    for process in processes {
        let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
        totals.extend(threads.flatten().filter_map(total));
    }
    totals
}
