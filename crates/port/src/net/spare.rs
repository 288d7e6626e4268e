//! More handshakes for debtors than their budget allows, made with what nobody else wants.
//!
//! Before the handshake, nothing tells a member from a flood that has the same address. So the more of those
//! connections are served, the fewer tries the member needs. The threads here have the lowest priority, and so cannot
//! slow the board or other members. The link has no priorities, so there is a rate too.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
};

/// What a server sends in a handshake, with a public authority's chain of certificates.
const HANDSHAKE_BYTES: f64 = 3000.0;
/// Handshakes that may have been let in and not yet begun. While the threads get no time, these are all that wait.
const TURNS: usize = 32;
/// The rate holds over this long.
const BURST: Duration = Duration::from_millis(50);

/// Threads and a rate for the handshakes of addresses that are over their budget.
pub struct Spare {
    pub(super) threads: Handle,
    interval: Duration,
    turns: Arc<Semaphore>,
    /// When the handshakes so far are paid for.
    paid_at: parking_lot::Mutex<Instant>,
}

impl Spare {
    /// Handshakes on `threads` may send `bytes_per_second`.
    pub fn new(threads: Handle, bytes_per_second: u64) -> Self {
        Self {
            threads,
            interval: Duration::from_secs_f64(HANDSHAKE_BYTES / bytes_per_second as f64),
            turns: Arc::new(Semaphore::new(TURNS)),
            paid_at: Instant::now().into(),
        }
    }

    /// A turn for one handshake, if there is time and room on the link for it.
    pub(super) fn turn(&self, now: Instant) -> Option<OwnedSemaphorePermit> {
        let mut paid_at = self.paid_at.lock();
        if *paid_at > now + BURST {
            return None;
        }
        let turn = self.turns.clone().try_acquire_owned().ok()?;
        *paid_at = now.max(*paid_at) + self.interval;
        Some(turn)
    }
}

#[cfg(test)]
#[tokio::test]
async fn spare_handshakes_keep_to_their_share_of_the_link_and_stop_when_the_threads_do() {
    let spare = Spare::new(Handle::current(), 3_000_000);
    let start = Instant::now();
    let in_ten_seconds = (0..100_000).map(|tick| start + tick * Duration::from_micros(100));
    let served = in_ten_seconds.filter_map(|now| spare.turn(now)).count();
    assert_eq!(served, 10_050);
    let later = (11..999).map(|seconds| start + Duration::from_secs(seconds));
    assert_eq!(Vec::from_iter(later.filter_map(|now| spare.turn(now))).len(), TURNS);
}
