//! A ballot's place among those with no outcome, and the telling of a backlog to the servers.
//!
//! The servers put the seal off from when they hear of a backlog until they hear that it is over. Any one honest server's
//! word may complete the seal, so each must hear both.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::{
    runtime::Handle,
    task::JoinHandle,
    time::{sleep, timeout},
};

use crate::{
    backlog::{Backlog, Review},
    outbox::Outbox,
};

/// A program may exit as soon as its last ballot has an outcome. So that outcome waits this long at most, for the
/// servers to hear that the backlog is over.
const LONGEST_TELLING: Duration = Duration::from_millis(500);
const REVIEW: Duration = Duration::from_millis(250);

/// A ballot keeps this until it has an outcome, or is given up.
pub(crate) struct Place<'a> {
    backlog: &'a Arc<Backlog>,
    outboxes: &'a [Arc<Outbox>],
    number: Option<u64>,
}

impl<'a> Place<'a> {
    /// `now_ms` is the device's time.
    pub fn take(backlog: &'a Arc<Backlog>, outboxes: &'a [Arc<Outbox>], now_ms: u64) -> Self {
        let (number, needs_reviews) = backlog.add(now_ms);
        if needs_reviews {
            tokio::spawn(keep_reviewing(backlog.clone(), outboxes.to_vec()));
        }
        Self { backlog, outboxes, number: Some(number) }
    }

    /// Notes that the ballot cannot leave yet. A sender that is so far behind may be slow to run its next review.
    pub fn note_waiting(&self) {
        if self.backlog.begin() {
            tell_all(self.outboxes);
        }
    }

    pub async fn leave(mut self) {
        let telling = self.vacate();
        if !telling.is_empty() {
            let _ = Box::pin(timeout(LONGEST_TELLING, join_all(telling))).await;
        }
    }

    /// If this was the last ballot after a backlog, starts a task for each server that tells it so.
    fn vacate(&mut self) -> Vec<JoinHandle<()>> {
        let is_over = self.number.take().is_some_and(|number| self.backlog.remove(number));
        if is_over { tell_all(self.outboxes) } else { Vec::new() }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.vacate();
    }
}

fn tell_all(outboxes: &[Arc<Outbox>]) -> Vec<JoinHandle<()>> {
    let Ok(runtime) = Handle::try_current() else { return Vec::new() };
    outboxes.iter().map(|it| runtime.spawn(it.clone().tell_of_backlog())).collect()
}

async fn keep_reviewing(backlog: Arc<Backlog>, outboxes: Vec<Arc<Outbox>>) {
    loop {
        sleep(REVIEW).await;
        match backlog.review() {
            Review::Changed => drop(tell_all(&outboxes)),
            Review::Unchanged => {}
            Review::Idle => return,
        }
    }
}
