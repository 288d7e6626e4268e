//! Times as people write them. A time must name its zone, since the bodies may not share one.

use anyhow::{Context, Result};
use jiff::{SignedDuration, Timestamp, Zoned};

/// A date and time with its zone or offset, in milliseconds since 1970.
pub fn absolute(text: &str) -> Result<u64> {
    let time: Result<Timestamp, _> = if text.ends_with(']') {
        text.parse().map(|it: Zoned| it.timestamp())
    } else {
        text.parse()
    };
    time.ok().and_then(|time| time.as_millisecond().try_into().ok()).with_context(|| {
        format!(
            "{text:?} is not a time; write \"2030-03-01 20:00[Europe/Oslo]\" or \"2030-03-01 20:00+01:00\""
        )
    })
}

/// A length of time with its unit, in milliseconds.
pub fn duration(text: &str) -> Result<u64> {
    let duration = text.parse::<SignedDuration>().ok();
    duration.and_then(|it| it.as_millis().try_into().ok()).with_context(|| {
        format!("{text:?} is not a length of time; write \"30 minutes\" or \"1 hour\"")
    })
}
