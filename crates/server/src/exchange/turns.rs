//! Which peers a proposal is fetched from.
//!
//! Every peer offers the same roll, which can take minutes of a node's link and much of its disk. So peers take turns,
//! in the order in which they offered it. A further one is asked only while the others are slow, as a liar may be.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parmix_crypto::Digest;
use tokio::{sync::watch, time::timeout};

/// Transfers are slow if together they bring less than [`BRISK_BYTES`] in this time, which is a third of 100 Mbit/s.
const WATCHED_FOR: Duration = Duration::from_secs(2);
const BRISK_BYTES: u64 = 8 << 20;

/// The proposals that are arriving.
#[derive(Default)]
pub(super) struct Turns(parking_lot::Mutex<BTreeMap<Digest, Weak<Arrival>>>);

#[derive(Default)]
struct Arrival {
    queue: tokio::sync::Mutex<()>,
    senders: watch::Sender<usize>,
    bytes: AtomicU64,
}

/// One sender's part in a proposal's arrival.
pub(super) struct Turn(Arc<Arrival>);

impl Turns {
    /// For a sender who has begun already.
    pub fn take(&self, id: Digest) -> Turn {
        Turn::new(self.arrival(id))
    }

    /// Waits until nobody else is sending this proposal briskly.
    pub async fn wait(&self, id: Digest) -> Turn {
        let arrival = self.arrival(id);
        let _first_in_line = arrival.queue.lock().await;
        let mut senders = arrival.senders.subscribe();
        loop {
            let before = arrival.bytes.load(Relaxed);
            let is_free = timeout(WATCHED_FOR, senders.wait_for(|&count| count == 0)).await.is_ok();
            if is_free || arrival.bytes.load(Relaxed) - before < BRISK_BYTES {
                return Turn::new(arrival.clone());
            }
        }
    }

    fn arrival(&self, id: Digest) -> Arc<Arrival> {
        let mut all = self.0.lock();
        all.retain(|_, arrival| arrival.strong_count() > 0);
        let arrival = all.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(id, Arc::downgrade(&arrival));
        arrival
    }
}

impl Turn {
    fn new(arrival: Arc<Arrival>) -> Self {
        arrival.senders.send_modify(|count| *count += 1);
        Self(arrival)
    }

    pub fn received(&self, bytes: u64) {
        self.0.bytes.fetch_add(bytes, Relaxed);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.senders.send_modify(|count| *count -= 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_peer_is_asked_only_once_the_first_is_slow_or_done() {
    let (turns, id) = (Turns::default(), Digest([1; 32]));
    let first = turns.wait(id).await;
    let mut second = std::pin::pin!(turns.wait(id));
    for _ in 0..100 {
        assert!(timeout(WATCHED_FOR / 3, &mut second).await.is_err());
        first.received(BRISK_BYTES);
    }
    assert!(timeout(Duration::ZERO, turns.wait(Digest([2; 32]))).await.is_ok());
    let second = timeout(3 * WATCHED_FOR, second).await.expect("the first has stalled");
    drop((first, second));
    assert!(timeout(Duration::ZERO, turns.wait(id)).await.is_ok());
}
