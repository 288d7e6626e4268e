//! How fast a round counted the ballots of browsers, for promise 9.
//!
//! A rehearsal is not told the round's capacity. It knows a lower bound, which is the best rate that the
//! same run served well, and it holds the round to that.

/// Rates are taken over this long.
const SPAN_MS: f64 = 5000.0;
/// A rate is served well if 99 in 100 wait less than this.
const GOOD_WAIT_MS: f64 = 1000.0;
/// Promise 9 holds up to this many times the capacity, and keeps this share of it.
const OVERLOAD: f64 = 10.0;
const KEPT_SHARE: f64 = 0.8;
/// Pages that are turned away pause for up to 16 s. Only so many seconds of work keep a round busy all the time.
const BUSY_BACKLOG_S: f64 = 16.0;

/// A valid ballot's Cast, its end, and whether that was a receipt.
pub type Wait = (f64, f64, bool);

/// When ballots were cast, and when they ended or were counted, each in order.
pub struct Pace {
    cast_ms: Vec<f64>,
    done_ms: Vec<f64>,
    counted_ms: Vec<f64>,
    /// The round can count at least this many a second.
    capacity: f64,
}

impl Pace {
    /// Takes each ballot that had to be counted if it could.
    pub fn new(mut waits: Vec<Wait>) -> Self {
        waits.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut capacity = 0.0_f64;
        for span in waits.chunk_by(|a, b| span_of(a.0) == span_of(b.0)) {
            let is_good = |&&(cast, done, counted): &&Wait| counted && done - cast < GOOD_WAIT_MS;
            if 100 * span.iter().filter(is_good).count() >= 99 * span.len() {
                capacity = capacity.max(span.len() as f64 * 1000.0 / SPAN_MS);
            }
        }
        let ends = |only_counted: bool| {
            let ends = waits.iter().filter(|wait| wait.2 || !only_counted).map(|wait| wait.1);
            let mut ends: Vec<_> = ends.collect();
            ends.sort_by(f64::total_cmp);
            ends
        };
        let cast_ms = waits.iter().map(|wait| wait.0).collect();
        Self { cast_ms, done_ms: ends(false), counted_ms: ends(true), capacity }
    }

    fn waiting(&self, at_ms: f64) -> f64 {
        so_far(&self.cast_ms, at_ms) - so_far(&self.done_ms, at_ms)
    }

    /// The stretches of ten seconds in which the round had work enough, was not offered more than promise 9
    /// covers, and yet counted too little. Each is given by its start and end, and the rate that it counted.
    pub fn slumps(&self, cutoff_ms: f64) -> Vec<[f64; 3]> {
        let mut slumps = Vec::new();
        let (mut from_ms, mut until_ms) = (0.0, 2.0 * SPAN_MS);
        while until_ms <= cutoff_ms
            && rate(&self.cast_ms, from_ms, until_ms) <= OVERLOAD * self.capacity
        {
            let is_busy =
                self.waiting(from_ms).min(self.waiting(until_ms)) > BUSY_BACKLOG_S * self.capacity;
            let counted = rate(&self.counted_ms, from_ms, until_ms);
            if is_busy && counted < KEPT_SHARE * self.capacity {
                slumps.push([from_ms, until_ms, counted]);
            }
            (from_ms, until_ms) = (until_ms, until_ms + 2.0 * SPAN_MS);
        }
        slumps
    }
}

fn span_of(at_ms: f64) -> i64 {
    (at_ms / SPAN_MS).floor() as i64
}

fn so_far(times_ms: &[f64], at_ms: f64) -> f64 {
    times_ms.partition_point(|&ms| ms < at_ms) as f64
}

/// How many of the times fall in each second between these two.
fn rate(times_ms: &[f64], from_ms: f64, until_ms: f64) -> f64 {
    (so_far(times_ms, until_ms) - so_far(times_ms, from_ms)) * 1000.0 / (until_ms - from_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten seconds that are served well at 100 a second. Then ten at `offered`, which are counted at `counted`.
    fn burst(offered: u32, counted: f64) -> Pace {
        let calm = (0..1000).map(|n| (f64::from(n) * 10.0, f64::from(n) * 10.0 + 300.0, true));
        let after = |n, rate: f64| 10_000.0 + f64::from(n) * 1000.0 / rate;
        let burst = (0..10 * offered).map(|n| (after(n, offered.into()), after(n, counted), true));
        Pace::new(calm.chain(burst).collect())
    }

    #[test]
    fn a_round_must_keep_four_fifths_of_the_rate_that_it_once_served_well() {
        assert!(burst(900, 85.0).slumps(40_000.0).is_empty());
        let slumps = burst(900, 30.0).slumps(40_000.0);
        assert_eq!(slumps, [[20_000.0, 30_000.0, 30.0], [30_000.0, 40_000.0, 30.0]]);
        assert!(burst(1100, 30.0).slumps(40_000.0).is_empty());
    }
}
