//! A node's clocks. The time of day has a type that cannot measure how long something took.

use std::time::Duration;

/// A reading of the time of day. It may be wrong, and may be stepped either way.
///
/// It can be held against a deadline. Two readings cannot be subtracted, since a step between them would pass for time:
///
/// ```compile_fail
/// # use parmix_core::WallTime;
/// let elapsed = WallTime::from_unix_ms(2000) - WallTime::from_unix_ms(1000);
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WallTime(u64);

impl WallTime {
    /// The reading that is so many milliseconds after 1970.
    pub const fn from_unix_ms(ms: u64) -> Self {
        Self(ms)
    }

    /// As the manifest, blocks and messages give times. It is for dating something, and never for timing it.
    pub const fn unix_ms(self) -> u64 {
        self.0
    }

    /// Whether a deadline has come.
    pub fn has_reached(self, deadline_ms: u64) -> bool {
        self.0 >= deadline_ms
    }

    /// How far a deadline is past, once it has come.
    pub fn past(self, deadline_ms: u64) -> Option<Duration> {
        self.0.checked_sub(deadline_ms).map(Duration::from_millis)
    }

    /// Whether it is more than `gap` later than another reading, because time has passed or the clock was stepped.
    pub fn is_beyond(self, other: Self, gap: Duration) -> bool {
        self.past(other.0).is_some_and(|lead| lead > gap)
    }
}

/// A node's three clocks, read at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// The time of day, for the manifest's deadlines.
    pub clock: WallTime,
    /// How long the round has run in this process, for timeouts. It stops while the process is paused, or a node
    /// that wakes would conclude that all the others had fallen silent.
    pub steady: Duration,
    /// How long ago the process started, pauses included.
    pub uptime: Duration,
}

impl Now {
    /// The three clocks from their milliseconds.
    pub fn from_ms(clock_ms: u64, steady_ms: u64, uptime_ms: u64) -> Self {
        let [steady, uptime] = [steady_ms, uptime_ms].map(Duration::from_millis);
        Self { clock: WallTime(clock_ms), steady, uptime }
    }

    /// [`Now::steady`], for the parts that count in milliseconds.
    pub fn steady_ms(self) -> u64 {
        self.steady.as_millis() as u64
    }

    /// The same of [`Now::uptime`].
    pub fn uptime_ms(self) -> u64 {
        self.uptime.as_millis() as u64
    }
}
