//! A block that the next leader builds while its parent waits for votes.
//!
//! In a rush that wait is as long as a build. The block goes nowhere until the engine asks for one on that very parent, so
//! no peer can tell, except by its date.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_protocol::chain::{BASE_BLOCK_BYTES, Block};
use tokio::sync::oneshot;

use crate::{links::Channel, room::is_full, tasks::Tasks};

/// After a smaller block, the next one takes too little time to be worth building early.
pub(super) const MIN_PARENT_BYTES: usize = BASE_BLOCK_BYTES / 2;
/// Voters judge a block by their own clocks, so near the cutoff they might refuse an older one.
const MAX_AGE: Duration = Duration::from_millis(250);

/// This node's own block, and the message that carries it.
pub(super) struct Built {
    pub block: Arc<Block>,
    pub message: (Channel, Bytes),
    pub began: SystemTime,
    pub took: Duration,
}

#[derive(Default)]
pub(super) struct Ahead(Mutex<Option<(u64, Digest, oneshot::Receiver<Built>)>>);

impl Ahead {
    /// Notes that a block is being built for `view` on `parent`, and returns where to put it.
    pub fn expect(&self, view: u64, parent: Digest) -> oneshot::Sender<Built> {
        let (sender, receiver) = oneshot::channel();
        *self.0.lock() = Some((view, parent, receiver));
        sender
    }

    /// That block, if it is the one that is wanted and a new one would be no better.
    ///
    /// It lacks the entries that have come since it was begun. That is worth it if it has no `room` for them, or if it
    /// saves the view at least half of the time that they lose.
    pub async fn take(
        &self,
        view: u64,
        parent: Digest,
        room: usize,
        tasks: &Tasks,
    ) -> Option<Built> {
        let kept = self.0.lock().take();
        let (.., receiver) = kept.filter(|it| (it.0, it.1) == (view, parent))?;
        let built = receiver.await.ok()?;
        let age = tasks.since(built.began);
        (age <= MAX_AGE && (is_full(&built.block, room) || age <= 2 * built.took)).then_some(built)
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, deterministic};

    use super::*;

    #[test]
    fn a_block_is_taken_only_for_its_own_place_and_while_it_is_as_good_as_a_new_one() {
        deterministic::Runner::default().start(|context| async move {
            let (tasks, ahead, parent) =
                (Tasks::new(context), Ahead::default(), Digest::of(b"parent"));
            let block = Arc::new(Block::new(2, parent, 0, vec![vec![1; 1000].into()]));
            for (view, on, room, age_ms, is_taken) in [
                (7, parent, 5000, 50, true),
                (7, parent, 5000, 70, false),
                (7, parent, 1100, 200, true),
                (7, parent, 1100, 300, false),
                (8, parent, 1100, 0, false),
                (7, Digest::of(b"its rival"), 1100, 0, false),
            ] {
                let (block, message) = (block.clone(), (Channel::Blocks, Bytes::new()));
                let built =
                    Built { block, message, began: tasks.now(), took: Duration::from_millis(30) };
                assert!(ahead.expect(7, parent).send(built).is_ok());
                tasks.sleep(Duration::from_millis(age_ms)).await;
                let taken = ahead.take(view, on, room, &tasks).await;
                assert_eq!(taken.is_some(), is_taken, "{view}, {room} bytes, {age_ms} ms");
            }
        });
    }
}
