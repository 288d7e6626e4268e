//! The limit on open files: raising it, since every connection takes one, and waiting when it is reached.

use std::{io, thread, time::Duration};

use parmix_api::shortage::Shortage;
use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};

/// More than any node or rehearsal holds open.
const PLENTY: u64 = 1 << 16;
const RETRY: Duration = Duration::from_millis(20);

/// Runs `open` until it no longer fails for want of file descriptors, and blocks meanwhile.
///
/// Such a failure says nothing about the disk. As an error it would stop the round, and starting the round again
/// takes more descriptors than going on does.
pub fn patiently<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error) if Shortage::behind(&error) == Some(Shortage::Files) => {
                Shortage::Files.warn("open a file");
                thread::sleep(RETRY);
            }
            outcome => return outcome,
        }
    }
}

/// Allows this process as many open files as it may have without privilege, and returns how many
/// it can count on. It is quickest before any thread is started.
pub fn make_room_for_files() -> usize {
    let files = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let room = getrlimit(Resource::Nofile).current.unwrap_or(PLENTY).min(PLENTY);
    // Linux doubles a process's table of descriptors as it fills, and each time stalls every thread that opens
    // one for some 30 ms. Taking the highest descriptor now grows the table before members arrive.
    let _ = fcntl_dupfd_cloexec(std::io::stderr(), room as i32 - 1);
    room as usize
}
