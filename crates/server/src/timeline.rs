//! The measurements behind the mix's timeline, which `parmix serve --events` prints and `bench/timeline.py` reads.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// Where a job has waited for the disk.
#[derive(Clone, Copy, Default)]
pub(crate) struct DiskTime {
    /// Reading blobs, and checking their hashes.
    pub read: Duration,
    /// Writing and syncing blobs and the journal.
    pub write: Duration,
}

thread_local! {
    /// A job uses the disk only from the thread on which it began.
    static DISK_TIME: Cell<DiskTime> = Cell::default();
}

impl DiskTime {
    /// Runs `job`, and says how long it used the disk.
    pub(crate) fn of<T>(job: impl FnOnce() -> T) -> (T, Self) {
        // A thread that waits inside one job may take up another.
        let outer = DISK_TIME.take();
        (job(), DISK_TIME.replace(outer))
    }

    /// Counts the time of `work` in one `part`.
    pub(crate) fn count<T>(part: fn(&mut Self) -> &mut Duration, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let (outcome, mut time) = (work(), DISK_TIME.get());
        *part(&mut time) += began.elapsed();
        DISK_TIME.set(time);
        outcome
    }
}

/// The processor time that all threads of this process have used.
pub fn process_cpu_ms() -> u64 {
    ms(clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default())
}

pub(crate) fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}
