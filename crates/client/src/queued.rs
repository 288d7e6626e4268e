//! A ballot's place in the client's backlog. The first to come and the last to go tell the servers.
//!
//! The servers put the seal off from when they hear of a backlog until they hear that it is over. Any one honest server's
//! word may complete the seal, so each must hear both.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::{runtime::Handle, task::JoinHandle, time::timeout};

use crate::{backlog::Backlog, outbox::Outbox};

/// A program may exit as soon as its last ballot has an outcome. So that outcome waits this long at most, for the
/// servers to hear that the backlog is over.
const LONGEST_TELLING: Duration = Duration::from_millis(500);

/// A ballot keeps this until it has an outcome, or is given up.
pub(crate) struct Place<'a> {
    backlog: Option<&'a Backlog>,
    outboxes: &'a [Arc<Outbox>],
}

impl<'a> Place<'a> {
    pub fn take(backlog: &'a Backlog, outboxes: &'a [Arc<Outbox>]) -> Self {
        if let Some(notice) = backlog.add() {
            for outbox in outboxes {
                tokio::spawn(outbox.clone().keep_telling(notice));
            }
        }
        Self { backlog: Some(backlog), outboxes }
    }

    pub async fn leave(mut self) {
        let telling = self.vacate();
        if !telling.is_empty() {
            let _ = Box::pin(timeout(LONGEST_TELLING, join_all(telling))).await;
        }
    }

    /// If this was the last ballot, starts a task for each server that tells it so.
    fn vacate(&mut self) -> Vec<JoinHandle<()>> {
        let is_over = self.backlog.take().is_some_and(Backlog::remove);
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
