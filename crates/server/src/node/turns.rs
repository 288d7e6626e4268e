//! Turns at downloading the record.
//!
//! A few blobs are fetched at a time, and a lost one keeps its turn for ever. But servers learn of a loss only by asking
//! for the blob, and one disk can take blobs of every track. So while a download is overdue, each track has a turn of its
//! own, and all that lost a blob wait for their remixes side by side.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use parmix_core::tuning::remix::NAMING_DIVISOR;
use parmix_crypto::BatchId;
use parmix_protocol::{Held, Progress};
use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};

pub(crate) struct Turns {
    shared: Semaphore,
    /// Under the first batch of each track's attempt.
    of_tracks: Mutex<BTreeMap<Option<BatchId>, Arc<Semaphore>>>,
    overdue_after: Duration,
    /// How many downloads are overdue.
    overdue: watch::Sender<usize>,
}

/// Counts a download as overdue until it ends or is dropped.
struct Overdue<'a>(&'a watch::Sender<usize>);

impl Turns {
    /// A download is overdue when a server would name its blob to the others.
    pub fn new(at_once: usize, remix_after_ms: u64) -> Self {
        Self {
            shared: Semaphore::new(at_once),
            of_tracks: Mutex::default(),
            overdue_after: Duration::from_millis(remix_after_ms / NAMING_DIVISOR),
            overdue: watch::Sender::new(0),
        }
    }

    /// Waits for a turn and then for `ready`, and runs the `download` of a blob.
    pub async fn take<T>(
        &self,
        track: Option<BatchId>,
        ready: impl Future<Output = ()>,
        download: impl Future<Output = T>,
    ) -> T {
        let own =
            self.of_tracks.lock().entry(track).or_insert_with(|| Semaphore::new(1).into()).clone();
        let own_turn = async {
            let turn = own.acquire().await;
            let _ = self.overdue.subscribe().wait_for(|&overdue| overdue > 0).await;
            turn
        };
        let _turn = tokio::select! {
            biased;
            turn = self.shared.acquire() => turn,
            turn = own_turn => turn,
        };
        ready.await;
        let mut download = pin!(download);
        if let Ok(done) = timeout(self.overdue_after, &mut download).await {
            return done;
        }
        self.overdue.send_modify(|overdue| *overdue += 1);
        let _overdue = Overdue(&self.overdue);
        download.await
    }
}

impl Drop for Overdue<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|overdue| *overdue -= 1);
    }
}

/// The first batch of the attempt that a blob belongs to.
pub(super) fn track_of(held: &Held, progress: &Progress) -> Option<BatchId> {
    Some(progress.mix()?.attempt_of(held.task.batch())?.track().layout().first_batch())
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::future::join_all;
    use parmix_core::tuning::remix::PATIENCE_MS;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// When each track was first asked for its lost blob, which comes after four that take a second each.
    async fn first_asked_s(tracks: u32) -> Vec<u64> {
        let (turns, asked, began) =
            (Turns::new(2, PATIENCE_MS), Mutex::new(vec![]), Instant::now());
        let download = async |is_lost| {
            if is_lost {
                asked.lock().push(began.elapsed().as_secs());
                pending::<()>().await;
            }
            sleep(Duration::from_secs(1)).await;
        };
        let all = (0..5 * tracks)
            .map(|at| turns.take(Some(BatchId(at / 5)), ready(()), download(at % 5 == 4)));
        let _ = timeout(Duration::from_millis(PATIENCE_MS), join_all(all)).await;
        assert_eq!(*turns.overdue.borrow(), 0);
        asked.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn two_blobs_are_fetched_at_a_time_until_one_is_overdue_and_then_one_of_each_track() {
        let asked_s = first_asked_s(32).await;
        assert_eq!(asked_s.len(), 32);
        assert_eq!(asked_s.iter().filter(|&&at| at < 60).count(), 2);
        assert!(asked_s.iter().all(|&at| at < 70), "{asked_s:?}");
    }
}
