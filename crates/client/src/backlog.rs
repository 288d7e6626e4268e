//! A client's backlog: ballots that found no room to be under way, and so wait where no server can see them.

use std::sync::Arc;

use parking_lot::Mutex;
use parmix_api::bundle::BacklogNotice;

pub(crate) struct Backlog {
    sender: u64,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    /// Ballots that have had to wait, and have no outcome yet.
    ballots: usize,
    /// How often their number has left 0, or come back to it.
    changes: u64,
}

impl Backlog {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { sender: rand::random(), counts: Mutex::default() })
    }

    /// What to tell the servers, unless there has never been a backlog.
    pub fn notice(&self) -> Option<BacklogNotice> {
        let changes = self.counts.lock().changes;
        (changes > 0).then_some(BacklogNotice { sender: self.sender, changes })
    }

    /// Adds a ballot. If that begins a backlog, returns its notice.
    pub fn add(&self) -> Option<BacklogNotice> {
        let mut counts = self.counts.lock();
        counts.ballots += 1;
        let is_first = counts.ballots == 1;
        counts.changes += u64::from(is_first);
        is_first.then_some(BacklogNotice { sender: self.sender, changes: counts.changes })
    }

    /// Takes a ballot away, and returns whether that ends the backlog.
    pub fn remove(&self) -> bool {
        let mut counts = self.counts.lock();
        counts.ballots -= 1;
        counts.changes += u64::from(counts.ballots == 0);
        counts.ballots == 0
    }
}
