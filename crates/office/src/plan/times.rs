//! A round's deadlines, as an organiser writes them.

use anyhow::{Context, Result, bail, ensure};
use jiff::{Span, SpanRelativeTo, tz::TimeZone};
use parmix_crypto::sign::VerifyingKey;
use parmix_protocol::manifest::{Chair, DEFAULT_CLOSING_MS, DEFAULT_TOLERANCE_MS, Times};
use parmix_protocol::{ballot::Form, manifest::default_early_seal_ms};

use super::Plan;
use crate::time::{absolute, duration, zoned};

const HOUR_MS: u64 = 3_600_000;
/// How far the cutoff may be extended, unless the organiser says otherwise.
const LONGEST_EXTENSION_MS: u64 = 24 * HOUR_MS;
/// How far the servers extend it by themselves, unless the organiser says otherwise. It rides out a provider's
/// outage, and leaves half an hour of two for the closing period and the mix.
const AUTO_EXTEND_MS: u64 = 3 * HOUR_MS / 2;
/// The same in a meeting, where a hall waits for the result, and the chair can call the vote again.
const MEETING_AUTO_EXTEND_MS: u64 = 5 * 60_000;
/// How long key generation waits for an absent server, unless the organiser says otherwise.
const LONGEST_DEALING_MS: u64 = 72 * HOUR_MS;
/// Half of the closing period must be enough for a receipt while three nodes are faulty.
const SHORTEST_CLOSING_MS: u64 = 4000;
/// The default closing period is this part of the window. It saves whoever is away for under half of it.
const WINDOW_PER_PERIOD: u64 = 12;
/// With the default allowance, that still leaves 25 minutes of two hours for the mix.
const LONGEST_USUAL_CLOSING_MS: u64 = 5 * 60_000;
/// Wherever a chair closes, a hall waits for the result.
const CHAIR_CLOSING_MS: u64 = 15_000;
/// The default shrinks no further than this in a meeting, or than [`DEFAULT_CLOSING_MS`] elsewhere.
const BRIEF_MEETING_CLOSING_MS: u64 = 5000;
/// Members who vote from afar do not hear the chair, so they get longer than a hall does.
const CHAIR_NOTICE_MS: u64 = 30_000;
const USUAL_TERM_MS: u64 = 366 * 24 * HOUR_MS;
/// With a longer closing period, an hour of `auto_extend` would have no room for [`LEAST_PERIODS`].
const LONGEST_CLOSING_MS: u64 = HOUR_MS / LEAST_PERIODS;
/// The closing periods that `auto_extend` should last. An outage must end two periods before it runs out.
pub const LEAST_PERIODS: u64 = 6;

impl Plan {
    pub fn times(&self, now_ms: u64) -> Result<Times> {
        let open_ms = time(&self.open, now_ms)?;
        let (close_ms, cutoff_ms) = self.close_and_cutoff(open_ms, now_ms)?;
        // The default latest cutoff does not grow with the default period, since it must fit in the register's term.
        let extend_from_ms = match self.closing_period {
            Some(_) => cutoff_ms,
            None => close_ms + self.brief_closing_ms(),
        };
        // A round that opens late closes as much later, and time that is already past must not count as that.
        let open_ms = open_ms.max(now_ms.min(close_ms));
        let given = |it: &Option<toml::Value>| it.as_ref().map(|it| time(it, now_ms)).transpose();
        let deal_by_ms = given(&self.approve_by)?.unwrap_or(deal_by(now_ms, open_ms));
        ensure!(deal_by_ms <= open_ms, "approve_by may not be later than the opening");
        let latest_cutoff_ms =
            given(&self.latest_cutoff)?.unwrap_or(extend_from_ms + LONGEST_EXTENSION_MS);
        ensure!(
            latest_cutoff_ms >= cutoff_ms,
            "latest_cutoff may not be before the cutoff, which is {} s after the close",
            (cutoff_ms - close_ms) / 1000
        );
        let tolerance_ms = self.tolerance_ms.unwrap_or(DEFAULT_TOLERANCE_MS);
        let reveal_ms = given(&self.embargo_until)?.unwrap_or(0);
        let usual_ms = if self.series.is_some() { MEETING_AUTO_EXTEND_MS } else { AUTO_EXTEND_MS };
        let auto_extend_ms = self.given_allowance_ms()?.unwrap_or_else(|| {
            auto_extend(usual_ms, close_ms, cutoff_ms, latest_cutoff_ms, reveal_ms)
        });
        Ok(Times {
            deal_by_ms,
            open_ms,
            early_seal_ms: 0,
            close_ms,
            cutoff_ms,
            tolerance_ms,
            latest_cutoff_ms,
            auto_extend_ms,
            reveal_ms,
        })
    }

    /// The chair who may close a round with these `times`. `key` stands in until a proposal has drawn the chair's own.
    pub(super) fn chair(
        &self,
        times: Times,
        key: VerifyingKey,
        now_ms: u64,
    ) -> Result<Option<Chair>> {
        let Some(from) = &self.chair_closes_from else {
            ensure!(
                self.chair_notice.is_none(),
                "chair_notice goes with chair_closes_from; set that, or take it out"
            );
            return Ok(None);
        };
        ensure!(
            self.series.is_none(),
            "a meeting's chair can close each of its votes; take chair_closes_from out"
        );
        ensure!(
            times.reveal_ms == 0,
            "a vote that a chair closes is counted at once; take embargo_until out"
        );
        let from_ms = time(from, now_ms)?;
        ensure!(
            times.open_ms < from_ms && from_ms < times.close_ms,
            "chair_closes_from must be after the opening, and before close, which is then the latest that the vote can end"
        );
        let notice_ms = self.chair_notice.as_deref().map_or(Ok(CHAIR_NOTICE_MS), duration)?;
        Ok(Some(Chair { key, from_ms, notice_ms }))
    }

    /// The early seal of a round with these `times` and `slots`.
    pub(super) fn early_seal_ms(&self, form: &Form, slots: u32, times: Times) -> Result<u64> {
        let lead_ms = match self.early_seal.as_deref() {
            None if self.series.is_some() => return Ok(0),
            None => return Ok(default_early_seal_ms(form, slots, times)),
            Some("off") => return Ok(0),
            Some(text) => duration(text).context("early_seal is a length of time, or \"off\"")?,
        };
        ensure!(
            (1..times.close_ms - times.open_ms).contains(&lead_ms),
            "early_seal says how long before the close mixing begins, so it must be shorter than the vote"
        );
        Ok(times.close_ms - lead_ms)
    }

    /// The end of a new register's term.
    pub fn term_end(&self, begin_by_ms: u64, now_ms: u64) -> Result<u64> {
        self.term_ends.as_ref().map_or(Ok(begin_by_ms + USUAL_TERM_MS), |ends| time(ends, now_ms))
    }

    fn brief_closing_ms(&self) -> u64 {
        if self.series.is_some() { BRIEF_MEETING_CLOSING_MS } else { DEFAULT_CLOSING_MS }
    }

    /// The closing period of a plan that sets none, in whole seconds. It gives way to the times that the plan does set.
    fn default_closing_ms(&self, open_ms: u64, close_ms: u64, now_ms: u64) -> Result<u64> {
        let after_close = |it: &Option<toml::Value>| match it {
            Some(it) => time(it, now_ms).map(|ms| ms.saturating_sub(close_ms)),
            None => Ok(u64::MAX),
        };
        let (latest_ms, embargo_ms) =
            (after_close(&self.latest_cutoff)?, after_close(&self.embargo_until)?);
        let has_chair = self.series.is_some() || self.chair_closes_from.is_some();
        let mut period_ms =
            usual_closing_ms(close_ms.saturating_sub(open_ms.max(now_ms)), has_chair);
        // The period and the least allowance must fit before the latest cutoff, and leave half of an embargo for the mix.
        period_ms = period_ms.min(latest_ms / (1 + LEAST_PERIODS));
        period_ms = period_ms.min(embargo_ms / (1 + 2 * LEAST_PERIODS));
        if let Some(allowance_ms) = self.given_allowance_ms()?.filter(|&ms| ms > 0) {
            // The close may yet be put off by a millisecond.
            let room_ms = latest_ms.saturating_sub(allowance_ms + 1);
            period_ms = period_ms.min(allowance_ms / LEAST_PERIODS).min(room_ms);
        }
        Ok((period_ms / 1000 * 1000).max(self.brief_closing_ms()))
    }

    fn given_allowance_ms(&self) -> Result<Option<u64>> {
        let length = |text| match text {
            "off" => Ok(0),
            text => duration(text).context("auto_extend is a length of time, or \"off\""),
        };
        self.auto_extend.as_deref().map(length).transpose()
    }

    /// Whichever of the two the plan gives stays as written, and the other is a closing period away.
    fn close_and_cutoff(&self, open_ms: u64, now_ms: u64) -> Result<(u64, u64)> {
        let given_ms = self.closing_period.as_deref().map(duration).transpose()?;
        ensure!(
            given_ms.is_none_or(|ms| (SHORTEST_CLOSING_MS..=LONGEST_CLOSING_MS).contains(&ms)),
            "closing_period must be from {} seconds to {} minutes",
            SHORTEST_CLOSING_MS / 1000,
            LONGEST_CLOSING_MS / 60_000
        );
        let (close_ms, period_ms) = match (&self.close, &self.cutoff) {
            (Some(close), None) => {
                let close_ms = time(close, now_ms)?;
                let usual = || self.default_closing_ms(open_ms, close_ms, now_ms);
                (close_ms, given_ms.map_or_else(usual, Ok)?)
            }
            (None, Some(cutoff)) => {
                // A longer period would take minutes from the members, which the organiser has not asked for.
                let period_ms = given_ms.unwrap_or(self.brief_closing_ms());
                (time(cutoff, now_ms)?.saturating_sub(period_ms), period_ms)
            }
            (Some(_), Some(_)) => {
                bail!("give close, and leave cutoff out: it follows by closing_period")
            }
            (None, None) => {
                bail!("say when the vote ends, as in close = \"2030-03-08 20:00[Europe/Oslo]\"")
            }
        };
        // The servers wait until a millisecond past the cutoff's, and operators' whole seconds must not pass for that.
        let close_ms = close_ms + u64::from((close_ms + period_ms) % 1000 == 999);
        let cutoff_ms = close_ms + period_ms;
        ensure!(cutoff_ms > now_ms, "the cutoff has passed already");
        ensure!(
            open_ms <= close_ms,
            "the close must come after the opening; it is {} s before the cutoff",
            period_ms / 1000
        );
        Ok((close_ms, cutoff_ms))
    }

    /// The zone in which letters give times: the one that the close was written in, or else this machine's.
    pub fn zone(&self) -> TimeZone {
        let end =
            self.close.as_ref().or(self.cutoff.as_ref()).and_then(|it| zoned(&written(it)).ok());
        end.map_or_else(TimeZone::system, |end| end.time_zone().clone())
    }
}

/// The closing period that suits a vote with this window, unless its other times leave no room.
pub fn usual_closing_ms(window_ms: u64, has_chair: bool) -> u64 {
    if has_chair {
        return CHAIR_CLOSING_MS;
    }
    (window_ms / WINDOW_PER_PERIOD).clamp(DEFAULT_CLOSING_MS, LONGEST_USUAL_CLOSING_MS)
}

/// The default stays within the latest cutoff. It leaves half of an embargo for the mix, unless that would leave no
/// room to ride out an outage: a late result costs less than a lost ballot.
fn auto_extend(
    usual_ms: u64,
    close_ms: u64,
    cutoff_ms: u64,
    latest_cutoff_ms: u64,
    reveal_ms: u64,
) -> u64 {
    let embargo_ms = if reveal_ms == 0 { u64::MAX } else { reveal_ms.saturating_sub(cutoff_ms) };
    let wanted_ms = usual_ms.min(embargo_ms / 2).max(LEAST_PERIODS * (cutoff_ms - close_ms));
    wanted_ms.min(latest_cutoff_ms - cutoff_ms)
}

/// Letters wait for the key, so it must not wait long for a server that is absent. That server loses
/// nothing: it gets its shares whenever it starts.
fn deal_by(now_ms: u64, open_ms: u64) -> u64 {
    (now_ms + (open_ms.saturating_sub(now_ms) / 4).min(LONGEST_DEALING_MS)).min(open_ms)
}

/// An absolute time, or one counted from now.
fn time(value: &toml::Value, now_ms: u64) -> Result<u64> {
    let text = &written(value);
    let Some(wait) = text.strip_prefix("in ") else { return absolute(text) };
    let wait =
        wait.parse::<Span>().and_then(|it| it.to_duration(SpanRelativeTo::days_are_24_hours()));
    let ms = wait.ok().and_then(|it| (i128::from(now_ms) + it.as_millis()).try_into().ok());
    ms.with_context(|| format!("{value} is not a time; write \"in 2h 30m\""))
}

/// A time may stand in quotes, or be one of TOML's own.
fn written(value: &toml::Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The close, the cutoff and the allowance, in seconds.
    fn ends(settings: &str) -> Result<[u64; 3]> {
        let plan =
            format!("title = ''\nballot_page = ''\nchecker_page = ''\nopen = 'in 0s'\n{settings}");
        let times = toml::from_str::<Plan>(&plan)?.times(0)?;
        Ok([times.close_ms, times.cutoff_ms, times.auto_extend_ms].map(|ms| ms / 1000))
    }

    #[test]
    fn the_time_that_is_given_stays_and_the_other_is_a_closing_period_away() {
        assert_eq!(ends("close = 'in 100s'").unwrap(), [100, 110, 5400]);
        assert_eq!(ends("cutoff = 'in 100s'").unwrap(), [90, 100, 5400]);
        assert_eq!(ends("close = 'in 100s'\nclosing_period = '5s'").unwrap(), [100, 105, 5400]);
        for (settings, why) in [
            ("", "say when the vote ends"),
            ("close = 'in 1h'\ncutoff = 'in 2h'", "leave cutoff out"),
            ("close = 'in 1h'\nclosing_period = '3s'", "from 4 seconds"),
            ("close = 'in 1h'\nlatest_cutoff = 'in 1h'", "10 s after the close"),
        ] {
            assert!(ends(settings).unwrap_err().to_string().contains(why), "{settings}");
        }
    }

    fn period_s(settings: &str) -> u64 {
        let [close, cutoff, _] = ends(settings).unwrap();
        cutoff - close
    }

    #[test]
    fn the_default_closing_period_is_a_twelfth_of_the_window_and_15_s_with_a_chair() {
        for (settings, wanted_s) in [
            ("close = 'in 1m'", 10),
            ("close = 'in 12m'", 60),
            ("close = 'in 1h'", 300),
            ("close = 'in 30 days'", 300),
            ("close = 'in 9h'\nchair_closes_from = 'in 8h'", 15),
            ("close = 'in 9h'\n[series]", 15),
            ("close = 'in 9h'\nclosing_period = '4s'", 4),
            ("close = 'in 9h'\nauto_extend = 'off'", 300),
            ("close = 'in 9h'\nauto_extend = '6m'", 60),
            ("close = 'in 9h'\nlatest_cutoff = 'in 9h 7m'", 60),
            ("close = 'in 9h'\nembargo_until = 'in 9h 13m'", 60),
        ] {
            assert_eq!(period_s(settings), wanted_s, "{settings}");
        }
        let [close, cutoff, allowance] = ends("close = 'in 7 days'").unwrap();
        assert_eq!(cutoff + allowance - close, 95 * 60);
    }

    #[test]
    fn a_plan_that_gives_the_cutoff_keeps_its_close() {
        assert_eq!(ends("cutoff = 'in 9h'").unwrap()[0], 9 * 3600 - 10);
        assert_eq!(ends("cutoff = 'in 9h'\n[series]").unwrap()[0], 9 * 3600 - 5);
    }

    #[test]
    fn the_default_closing_period_fits_every_plan_that_one_of_10_s_fits() {
        let lengths_s = [None, Some(11), Some(70), Some(301), Some(1800), Some(1811), Some(7200)];
        let line = |name, from_s: u64, it: Option<u64>| {
            it.map_or(String::new(), |s| format!("{name} = 'in {}s'\n", from_s + s))
        };
        for latest in lengths_s {
            for embargo in lengths_s {
                for allowance in lengths_s {
                    let settings = "close = 'in 9000s'\n".to_owned()
                        + &line("latest_cutoff", 9000, latest)
                        + &line("embargo_until", 9000, embargo)
                        + &line("auto_extend", 0, allowance).replace("in ", "");
                    let fits = |settings: &str| {
                        let [close, cutoff, allowance] = ends(settings).unwrap();
                        let fits_latest = latest.is_none_or(|s| cutoff + allowance <= close + s);
                        let fits_embargo = embargo.is_none_or(|s| cutoff < close + s);
                        [fits_latest, fits_embargo, allowance >= LEAST_PERIODS * (cutoff - close)]
                    };
                    let brief = format!("{settings}closing_period = '10s'");
                    assert_eq!(fits(&settings), fits(&brief), "{settings}");
                }
            }
        }
    }

    #[test]
    fn the_default_allowance_lasts_six_periods_however_short_the_embargo() {
        assert_eq!(ends("close = 'in 100s'\nembargo_until = 'in 120s'").unwrap(), [100, 110, 60]);
        assert_eq!(ends("close = 'in 100s'\nclosing_period = '10m'").unwrap(), [100, 700, 5400]);
    }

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
