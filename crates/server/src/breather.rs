//! Keeps a loop that decides everything afresh from taking a whole core.

use std::time::{Duration, Instant};

/// A pause is this many times as long as the pass before it.
const PAUSE_FACTOR: u32 = 4;
/// The timer cannot measure a shorter pause.
const MIN_PAUSE: Duration = Duration::from_millis(1);
/// A pass also takes long when its thread had to wait for a core, or the process was stopped.
const MAX_PAUSE: Duration = Duration::from_millis(100);

/// Pauses after a pass that `began` then, so that the next one serves all events that come meanwhile.
///
/// With hundreds of tracks there are thousands of events, and a pass after each would cost far more than the mix.
/// With a few batches a pass takes microseconds, and there is no pause.
pub(crate) async fn breathe(began: Instant) {
    let pause = (PAUSE_FACTOR * began.elapsed()).min(MAX_PAUSE);
    if pause >= MIN_PAUSE {
        tokio::time::sleep(pause).await;
    }
}
