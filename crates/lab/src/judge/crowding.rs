//! When the host of a rehearsal had too few cores.

use serde::{Deserialize, Serialize};

/// The spells in which the host kept some thread of a rehearsal waiting for a core, in order and apart.
///
/// They do not count towards the lateness of the browsers, and excuse no lost ballot.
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

    /// The time that is in a spell of any of these.
    pub fn joined(all: &[Self]) -> Self {
        Self::new(all.iter().flat_map(|spells| &spells.0).copied().collect())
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_waits_within_a_span_count_and_each_only_once() {
        let crowding = Crowding::new(vec![[850.0, 900.0], [800.0, 880.0], [990.0, 2000.0]]);
        assert_eq!(crowding.waited_ms(0.0, 800.0), 0.0);
        assert_eq!(crowding.waited_ms(640.0, 1000.0), 110.0);
    }
}
