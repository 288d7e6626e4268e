//! Keeps a loop that decides everything afresh from taking a whole core.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A pass may take this long, with no pause after it.
const FREE: Duration = Duration::from_micros(500);
/// The timer cannot measure a shorter pause.
const MIN_PAUSE: Duration = Duration::from_millis(1);
/// The jobs and the requests that a pass begins must last through the pause.
const MAX_PAUSE: Duration = Duration::from_millis(100);

/// One pass through a loop, which awaits nothing. It is timed by its thread's CPU, since a pass that has waited for
/// a core or a lock is already late.
pub(crate) struct Pass(Duration);

impl Pass {
    pub(crate) fn begin() -> Self {
        Self(thread_cpu())
    }

    /// Pauses `factor` times as long as the pass took, so that the next pass serves all events that come meanwhile.
    ///
    /// With hundreds of tracks there are thousands of events, and a pass after each would cost far more than the mix.
    /// With a few batches a pass takes microseconds, and there is no pause.
    pub(crate) async fn breathe(self, factor: u32) {
        let pause = (factor * thread_cpu().saturating_sub(self.0 + FREE)).min(MAX_PAUSE);
        if pause >= MIN_PAUSE {
            tokio::time::sleep(pause).await;
        }
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
