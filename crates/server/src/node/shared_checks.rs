//! Members' submissions that wait to be checked with the next batch of relayed ones.

use std::time::Duration;

use parking_lot::Mutex;
use parmix_core::{
    closing::timers::SHARED_CHECK_MS,
    ledger::{Admission, Given},
};
use parmix_protocol::Submission;
use tokio::{
    sync::{Notify, oneshot},
    time::timeout,
};

#[derive(Default)]
pub(crate) struct SharedChecks {
    waiting: Mutex<Vec<(Given, oneshot::Sender<Admission>)>>,
    pub(super) has_any: Notify,
}

impl SharedChecks {
    /// `None` if the submission must be checked alone: the batch is full or late, or it had a forgery.
    pub(super) async fn join(&self, submission: &Submission, arrived_ms: u64) -> Option<Admission> {
        let (sender, admission) = oneshot::channel();
        {
            let mut waiting = self.waiting.lock();
            if waiting.len() >= Submission::CHECKED_TOGETHER {
                return None;
            }
            let given = Given { submission: submission.clone(), arrived_ms, admission: None };
            waiting.push((given, sender));
        }
        self.has_any.notify_one();
        timeout(Duration::from_millis(SHARED_CHECK_MS), admission).await.ok()?.ok()
    }

    /// Gives `check` all that wait, and tells each what became of it.
    pub(super) fn settle<T>(&self, check: impl FnOnce(&mut [Given]) -> T) -> T {
        let waiting = std::mem::take(&mut *self.waiting.lock());
        let (mut given, senders): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
        let outcome = check(&mut given);
        for (given, sender) in given.into_iter().zip(senders) {
            if let Some(admission) = given.admission {
                let _ = sender.send(admission);
            }
        }
        outcome
    }
}
