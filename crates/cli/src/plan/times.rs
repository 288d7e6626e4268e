//! A round's deadlines, as an organiser writes them.

use anyhow::{Context, Result, ensure};
use jiff::{Span, SpanRelativeTo};
use parmix_protocol::manifest::{DEFAULT_CLOSING_MS, DEFAULT_TOLERANCE_MS, Times};

use super::Plan;
use crate::time::{absolute, duration};

const HOUR_MS: u64 = 3_600_000;
/// How far the cutoff may be extended, unless the organiser says otherwise.
const LONGEST_EXTENSION_MS: u64 = 24 * HOUR_MS;
/// How far the servers extend it by themselves, unless the organiser says otherwise. No fixed cutoff can count more
/// ballots than the servers can take before it.
const AUTO_EXTEND_MS: u64 = HOUR_MS / 2;
/// How long key generation waits for an absent server, unless the organiser says otherwise.
const LONGEST_DEALING_MS: u64 = 72 * HOUR_MS;

impl Plan {
    pub fn times(&self, now_ms: u64) -> Result<Times> {
        let (open_ms, cutoff_ms) = (time(&self.open, now_ms)?, time(&self.cutoff, now_ms)?);
        ensure!(cutoff_ms > now_ms, "the cutoff has passed already");
        ensure!(open_ms < cutoff_ms, "the cutoff must come after the opening");
        let given = |it: &Option<toml::Value>| it.as_ref().map(|it| time(it, now_ms)).transpose();
        let deal_by_ms = given(&self.approve_by)?.unwrap_or(deal_by(now_ms, open_ms));
        ensure!(deal_by_ms <= open_ms, "approve_by may not be later than the opening");
        let latest_cutoff_ms =
            given(&self.latest_cutoff)?.unwrap_or(cutoff_ms + LONGEST_EXTENSION_MS);
        let tolerance_ms = self.tolerance_ms.unwrap_or(DEFAULT_TOLERANCE_MS);
        let reveal_ms = given(&self.embargo_until)?.unwrap_or(0);
        let auto_extend_ms = match self.auto_extend.as_deref() {
            None => auto_extend(cutoff_ms, latest_cutoff_ms, reveal_ms),
            Some("off") => 0,
            Some(text) => duration(text).context("auto_extend is a length of time, or \"off\"")?,
        };
        Ok(Times {
            deal_by_ms,
            open_ms,
            close_ms: cutoff_ms.saturating_sub(DEFAULT_CLOSING_MS).max(open_ms),
            cutoff_ms,
            tolerance_ms,
            latest_cutoff_ms,
            auto_extend_ms,
            reveal_ms,
        })
    }
}

/// The default stays within the latest cutoff, and leaves half of an embargo for the mix.
fn auto_extend(cutoff_ms: u64, latest_cutoff_ms: u64, reveal_ms: u64) -> u64 {
    let most_ms = AUTO_EXTEND_MS.min(latest_cutoff_ms.saturating_sub(cutoff_ms));
    if reveal_ms == 0 { most_ms } else { most_ms.min(reveal_ms.saturating_sub(cutoff_ms) / 2) }
}

/// Letters wait for the key, so it must not wait long for a server that is absent. That server loses
/// nothing: it gets its shares whenever it starts.
fn deal_by(now_ms: u64, open_ms: u64) -> u64 {
    (now_ms + (open_ms.saturating_sub(now_ms) / 4).min(LONGEST_DEALING_MS)).min(open_ms)
}

/// An absolute time, or one counted from now.
fn time(value: &toml::Value, now_ms: u64) -> Result<u64> {
    let text = value.as_datetime().map(ToString::to_string);
    let text = text.as_deref().or(value.as_str()).unwrap_or_default();
    let Some(wait) = text.strip_prefix("in ") else { return absolute(text) };
    let wait =
        wait.parse::<Span>().and_then(|it| it.to_duration(SpanRelativeTo::days_are_24_hours()));
    let ms = wait.ok().and_then(|it| (i128::from(now_ms) + it.as_millis()).try_into().ok());
    ms.with_context(|| format!("{value} is not a time; write \"in 2h 30m\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absent_server_does_not_hold_up_letters_that_go_out_three_weeks_ahead() {
        let day_ms = 24 * HOUR_MS;
        assert_eq!(deal_by(day_ms, 29 * day_ms), 4 * day_ms);
        assert_eq!(deal_by(day_ms, day_ms + HOUR_MS), day_ms + HOUR_MS / 4);
        assert_eq!(deal_by(day_ms, 5), 5);
    }

    #[test]
    fn a_time_is_absolute_with_a_zone_or_counted_from_now() {
        let ms = |line: &str| time(&line.parse().unwrap(), 1000).ok();
        let noon = Some(1_893_495_600_000);
        assert_eq!(ms("'2030-01-01 12:00[Europe/Oslo]'"), noon);
        assert_eq!(ms("'2030-01-01 12:00+01:00'"), noon);
        assert_eq!(ms("2030-01-01T11:00:00Z"), noon);
        assert_eq!(ms("'in 2 days'"), Some(48 * HOUR_MS + 1000));
        assert_eq!(ms("'in 1m 30s'"), Some(91_000));
        assert_eq!(ms("'2030-01-01 12:00'"), None);
    }
}
