//! The threads for heavy arithmetic. They run at a lower priority than the board, whose timeouts would
//! otherwise fire.

use std::io;

use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::nice;

const CHECKING_NICENESS: i32 = 4;
const BULK_NICENESS: i32 = 10;
const VERIFYING_NICENESS: i32 = 19;

pub(crate) struct Threads {
    /// For shuffling, decrypting and counting.
    pub(crate) bulk: ThreadPool,
    /// For checking offers, which other servers wait for. In one pool, a check would queue behind a
    /// whole shuffle.
    pub(crate) checking: ThreadPool,
    /// For the node's own verification of the record, which nobody waits for.
    pub(crate) verifying: ThreadPool,
}

impl Threads {
    pub(crate) fn new(cores: usize) -> io::Result<Self> {
        Ok(Self {
            bulk: pool("mixing", cores, BULK_NICENESS)?,
            checking: pool("checking", cores, CHECKING_NICENESS)?,
            verifying: pool("verifying", cores, VERIFYING_NICENESS)?,
        })
    }
}

fn pool(name: &'static str, threads: usize, niceness: i32) -> io::Result<ThreadPool> {
    // On Linux a priority belongs to the thread that sets it.
    let lower_priority = move |_| _ = nice(niceness);
    let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| name.to_owned());
    builder.start_handler(lower_priority).build().map_err(io::Error::other)
}
