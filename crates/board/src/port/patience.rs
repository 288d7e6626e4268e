//! How long a connection may move no byte before it is dropped and dialled again.
//!
//! A node has 5 s to be back after a fault, so a connection that a firewall has forgotten must go well before that.
//! But on a full or lossy line TCP itself pauses for seconds, and dropping the connection would waste half a block.
//! Such a line shows itself by shorter delays first, and then gets longer.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Each end sends something this often, so a sound connection is never quiet for [`SLOW`].
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A send or a read that still moves bytes after this long shows a slow line.
const SLOW: Duration = Duration::from_millis(1500);
/// How long a line then counts as slow.
const SLOW_FOR: Duration = Duration::from_secs(30);
const ON_A_QUICK_LINE: Duration = Duration::from_secs(3);
const ON_A_SLOW_LINE: Duration = Duration::from_secs(5);

/// Shared by the two halves of a connection, since a line that is full in one direction delays the other too.
#[derive(Default)]
pub(super) struct Patience {
    last_slow: Mutex<Option<Instant>>,
}

impl Patience {
    /// Waits for the next `step` of a send or a read that `began` then. Returns `None` if the line is silent too long.
    pub async fn wait<T>(&self, began: Instant, step: impl Future<Output = T>) -> Option<T> {
        let (mut step, since) = (std::pin::pin!(step), Instant::now());
        let mut moved = tokio::time::timeout_at(since + ON_A_QUICK_LINE, &mut step).await;
        if moved.is_err() && self.last_slow.lock().is_some_and(|then| then.elapsed() < SLOW_FOR) {
            moved = tokio::time::timeout_at(since + ON_A_SLOW_LINE, &mut step).await;
        }
        if moved.is_ok() && began.elapsed() >= SLOW {
            *self.last_slow.lock() = Some(Instant::now());
        }
        moved.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::sleep;

    use super::*;

    /// Whether a message arrives whose parts come after these pauses.
    async fn arrives(patience: &Patience, pauses_ms: &[u64]) -> bool {
        let began = Instant::now();
        for &pause_ms in pauses_ms {
            if patience.wait(began, sleep(Duration::from_millis(pause_ms))).await.is_none() {
                return false;
            }
        }
        true
    }

    /// A node counts as faulty until 5 s after its fault. Dialling again and catching up take it about a second.
    async fn rejoins_in_time(patience: &Patience) -> bool {
        let began = Instant::now();
        patience.wait(began, pending::<()>()).await;
        began.elapsed() + Duration::from_secs(1) <= Duration::from_secs(5)
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_link_is_dropped_in_time_to_rejoin_within_five_seconds() {
        let patience = Patience::default();
        assert!(arrives(&patience, &[2000]).await);
        for _ in 0..30 {
            assert!(arrives(&patience, &[PING_INTERVAL.as_millis() as u64]).await);
        }
        assert!(rejoins_in_time(&patience).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_has_been_slow_may_pause_for_almost_five_seconds() {
        let (trickling, halting) = (Patience::default(), Patience::default());
        assert!(arrives(&trickling, &[400, 400, 400, 400, 4900, 4900]).await);
        assert!(arrives(&halting, &[1600]).await && arrives(&halting, &[4900]).await);
        assert!(!arrives(&halting, &[5100]).await);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "bug 132: a silent link is noticed too late")]
    async fn known_issue_132_a_link_that_falls_silent_soon_after_a_pause_is_dropped_in_time() {
        let patience = Patience::default();
        assert!(arrives(&patience, &[2000]).await);
        assert!(rejoins_in_time(&patience).await, "bug 132: a silent link is noticed too late");
    }
}
