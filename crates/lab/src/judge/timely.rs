//! Which ballots were begun in time for promise 7. A full queue or a backlog makes no ballot late.

use serde::{Deserialize, Serialize};

/// A ballot that the ordinary client begins this long before the cutoff must count.
pub const IN_TIME_MS: f64 = 250.0;

/// The spells in which the host kept some thread of a rehearsal waiting for a core, in order and apart.
///
/// Promise 7 assumes short delays, so a rehearsal on a crowded host stops its watch during these.
/// Any other rehearsal has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Crowding(Vec<[f64; 2]>);

impl Crowding {
    /// Takes the start and the end of each spell, in any order.
    pub fn new(mut spells: Vec<[f64; 2]>) -> Self {
        spells.sort_by(|[a, _], [b, _]| a.total_cmp(b));
        let mut joined: Vec<[f64; 2]> = Vec::new();
        for [from_ms, until_ms] in spells {
            match joined.last_mut() {
                Some([_, end_ms]) if from_ms <= *end_ms => *end_ms = end_ms.max(until_ms),
                _ => joined.push([from_ms, until_ms]),
            }
        }
        Self(joined)
    }

    /// How much of the time between these two was in a spell.
    pub fn waited_ms(&self, from_ms: f64, until_ms: f64) -> f64 {
        let first = self.0.partition_point(|&[_, end_ms]| end_ms <= from_ms);
        let mut waited_ms = 0.0;
        for &[start_ms, end_ms] in self.0.iter().skip(first) {
            if start_ms >= until_ms {
                break;
            }
            waited_ms += (end_ms.min(until_ms) - start_ms.max(from_ms)).max(0.0);
        }
        waited_ms
    }

    /// When `span_ms` have passed since `from_ms`, outside the spells.
    pub fn after(&self, from_ms: f64, span_ms: f64) -> f64 {
        let mut due_ms = from_ms + span_ms;
        for &[start_ms, end_ms] in &self.0 {
            if from_ms < end_ms && start_ms < due_ms {
                due_ms += end_ms - start_ms.max(from_ms);
            }
        }
        due_ms
    }
}

/// The last moment to begin a ballot.
pub struct Deadline<'a> {
    /// The final cutoff.
    pub cutoff_ms: f64,
    /// How long a ballot may take to reach an honest server.
    pub margin_ms: f64,
    /// The time that does not count towards that.
    pub crowding: &'a Crowding,
}

impl Deadline<'_> {
    /// Whether a ballot that was begun at this time had to be accepted.
    pub fn is_met(&self, begun_ms: f64) -> bool {
        let waited_ms = self.crowding.waited_ms(begun_ms, self.cutoff_ms);
        begun_ms + self.margin_ms + waited_ms <= self.cutoff_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_in_time(begun_ms: f64, spells: &[[f64; 2]]) -> bool {
        let crowding = &Crowding::new(spells.to_vec());
        Deadline { cutoff_ms: 10_000.0, margin_ms: IN_TIME_MS, crowding }.is_met(begun_ms)
    }

    #[test]
    fn a_quarter_of_a_second_is_in_time() {
        assert!(is_in_time(9750.0, &[]) && !is_in_time(9751.0, &[]));
    }

    #[test]
    fn only_waits_between_the_ballot_and_the_cutoff_widen_the_margin_and_each_only_once() {
        assert!(is_in_time(9750.0, &[[9000.0, 9750.0], [10_000.0, 11_000.0]]));
        let overlapping = [[9850.0, 9900.0], [9800.0, 9880.0], [9990.0, 12_000.0]];
        assert!(is_in_time(9640.0, &overlapping) && !is_in_time(9641.0, &overlapping));
    }

    #[test]
    fn a_span_ends_later_by_the_waits_within_it() {
        let crowding = Crowding::new(vec![[0.0, 200.0], [500.0, 900.0], [1600.0, 5000.0]]);
        assert_eq!(crowding.after(100.0, 1000.0), 1600.0);
        assert_eq!(crowding.after(100.0, 1001.0), 5001.0);
        assert_eq!(Crowding::default().after(100.0, 1000.0), 1100.0);
    }
}
