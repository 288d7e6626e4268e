//! A client's backlog: ballots that found no room to be under way, and so wait where no server can see them.
//!
//! The servers put the seal off from when they hear of it until they hear that it is over. Any one honest server's word
//! may complete the seal, so each must hear both.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use parmix_api::bundle::BacklogNotice;
use tokio::{runtime::Handle, task::JoinHandle, time::timeout};

use crate::outbox::Outbox;

/// A program may exit as soon as its last ballot has an outcome. So that outcome waits this long at most, for the
/// servers to hear that the backlog is over.
const LONGEST_TELLING: Duration = Duration::from_millis(500);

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

    /// Adds a ballot that has to wait.
    pub fn join<'a>(&'a self, outboxes: &'a [Arc<Outbox>]) -> Place<'a> {
        let mut counts = self.counts.lock();
        if counts.ballots == 0 {
            counts.changes += 1;
            let notice = BacklogNotice { sender: self.sender, changes: counts.changes };
            for outbox in outboxes {
                tokio::spawn(outbox.clone().keep_telling(notice));
            }
        }
        counts.ballots += 1;
        Place { backlog: Some(self), outboxes }
    }
}

/// A ballot's place in the backlog, which it keeps until it has an outcome or is given up.
pub(crate) struct Place<'a> {
    backlog: Option<&'a Backlog>,
    outboxes: &'a [Arc<Outbox>],
}

impl Place<'_> {
    pub async fn leave(mut self) {
        let telling = self.vacate();
        if !telling.is_empty() {
            let _ = Box::pin(timeout(LONGEST_TELLING, join_all(telling))).await;
        }
    }

    /// If this was the last ballot, starts a task for each server that tells it so.
    fn vacate(&mut self) -> Vec<JoinHandle<()>> {
        let Some(backlog) = self.backlog.take() else { return Vec::new() };
        let is_over = {
            let mut counts = backlog.counts.lock();
            counts.ballots -= 1;
            counts.changes += u64::from(counts.ballots == 0);
            counts.ballots == 0
        };
        let Some(runtime) = is_over.then(Handle::try_current).and_then(Result::ok) else {
            return Vec::new();
        };
        self.outboxes.iter().map(|it| runtime.spawn(it.clone().tell_end_of_backlog())).collect()
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.vacate();
    }
}
