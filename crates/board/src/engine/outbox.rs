//! Holds back what the engine says until the disk has all that it rests on.
//!
//! This is external synchrony (Nightingale et al., "Rethink the Sync", OSDI 2006). The engine never waits for a sync. It
//! puts the sync in this queue, and behind it whatever another node or a member could see: votes, and certificates,
//! which may contain this node's vote. From outside, that cannot be told from an engine that waits. But a slow disk
//! does not keep the engine in old views, and the syncs of a block and of the vote for it run side by side.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::{error::Error, tasks::Tasks, watched::Watched};

/// The engine stops once it is this far ahead of its disk, which bounds the queue when a disk hangs.
const MAX_LEAD: Duration = Duration::from_secs(1);

/// A sync to wait for or something to publish, and when it was added.
type Step = (SystemTime, BoxFuture<'static, Result<(), Error>>);

pub(crate) struct Outbox {
    sender: mpsc::UnboundedSender<Step>,
    /// Taken by [`Outbox::release`]. The steps refer to the node's parts, and must go when its tasks do.
    receiver: Mutex<Option<mpsc::UnboundedReceiver<Step>>>,
    /// When the step was added that is under way.
    oldest: Watched<Option<SystemTime>>,
    tasks: Tasks,
}

impl Outbox {
    pub fn new(tasks: Tasks) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { sender, receiver: Mutex::new(Some(receiver)), oldest: Watched::default(), tasks }
    }

    /// Holds back all that is added later until `sync` has succeeded. The sync must make progress without being polled.
    pub fn wait_for(&self, sync: impl Future<Output = Result<(), Error>> + Send + 'static) {
        let _ = self.sender.send((self.tasks.now(), sync.boxed()));
    }

    /// Calls `publish` once all earlier syncs have succeeded.
    pub fn add(&self, publish: impl FnOnce() + Send + 'static) {
        self.wait_for(async {
            publish();
            Ok(())
        });
    }

    /// For how long the oldest step has waited.
    pub fn lag(&self) -> Duration {
        self.oldest.with(|oldest| self.age(*oldest))
    }

    /// Waits while the engine is too far ahead of its disk.
    pub async fn room(&self) {
        self.oldest.until_true(|oldest| self.age(*oldest) < MAX_LEAD).await;
    }

    /// Takes the steps in order. Nothing follows a sync that failed.
    pub fn release(self: Arc<Self>) -> impl Future<Output = Result<(), Error>> {
        let steps = self.receiver.lock().take();
        async move {
            let mut steps = steps.ok_or(Error::Stopped)?;
            while let Some((added, step)) = steps.recv().await {
                self.oldest.update(|oldest| *oldest = Some(added));
                step.await?;
                if steps.is_empty() {
                    self.oldest.update(Option::take);
                }
            }
            Ok(())
        }
    }

    fn age(&self, added: Option<SystemTime>) -> Duration {
        added.map_or(Duration::ZERO, |added| self.tasks.since(added))
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, deterministic};
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn nothing_passes_a_sync_that_hangs_or_fails_and_the_engine_stops_meanwhile() {
        deterministic::Runner::default().start(|context| async move {
            let tasks = Tasks::new(context);
            let (outbox, said) = (Arc::new(Outbox::new(tasks.clone())), Arc::new(Mutex::new(0)));
            tasks.spawn(outbox.clone().release());
            let [first, second] = [1, 2].map(|number| {
                let ((end, sync), said) = (oneshot::channel(), said.clone());
                outbox.wait_for(async { sync.await.unwrap() });
                outbox.add(move || *said.lock() = number);
                end
            });
            tasks.sleep(MAX_LEAD / 2).await;
            assert!(outbox.room().now_or_never().is_some());
            tasks.sleep(MAX_LEAD).await;
            assert!(outbox.room().now_or_never().is_none() && *said.lock() == 0);
            first.send(Ok(())).unwrap();
            second.send(Err(Error::Stopped)).unwrap();
            tasks.sleep(MAX_LEAD).await;
            assert_eq!(*said.lock(), 1);
        });
    }
}
