//! The rehearsal's time: milliseconds from open, on a clock that never jumps.

use std::time::{Duration, Instant};

use parmix_system::unix_ms;

/// When the window opens.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    open: Instant,
}

impl Clock {
    /// The clock of a round that opens `open_ms` after 1970.
    pub fn opening_at(open_ms: u64) -> Self {
        // The present is rounded down, so nothing is ever sent early.
        let ahead_ms = open_ms as i64 - unix_ms() as i64;
        Self { open: shifted(Instant::now(), ahead_ms) }
    }

    /// The instant `ms` after open.
    pub fn at(self, ms: i64) -> Instant {
        shifted(self.open, ms)
    }

    /// How long after open `instant` is; negative if before.
    pub fn ms(self, instant: Instant) -> f64 {
        let micros = |span: Duration| span.as_micros() as f64;
        (micros(instant - self.open) - micros(self.open - instant)) / 1000.0
    }

    /// How long after open it is now.
    pub fn now_ms(self) -> f64 {
        self.ms(Instant::now())
    }
}

/// `ms` after `at`, or before it if negative.
pub fn shifted(at: Instant, ms: i64) -> Instant {
    const LONGER_THAN_ANY_ROUND_MS: u64 = 1 << 40;
    let span = Duration::from_millis(ms.unsigned_abs().min(LONGER_THAN_ANY_ROUND_MS));
    if ms < 0 { at.checked_sub(span).unwrap_or(at) } else { at + span }
}
