//! This machine's time of day, with no rehearsal's offset.

use std::time::SystemTime;

/// Milliseconds since 1970, by this machine's clock.
pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
