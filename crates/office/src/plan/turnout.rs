//! From the lowest turnout that an organiser expects to the manifest's `min_inputs` and `assumed_known`.
//!
//! There is no default. Turnout can be 1% or 90%, so a guess from the roll would either abort a good
//! round or let a few ballots be opened.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

const TINY_CROWD: u32 = 10;

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a share such as \"20%\", or a number of members")]
pub enum Turnout {
    Members(u32),
    Share(String),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    pub min_inputs: u32,
    pub assumed_known: u32,
}

impl Limits {
    /// Those of a constituency that votes openly.
    pub const NONE: Self = Self { min_inputs: 1, assumed_known: 0 };

    /// The limits for a crowd of which at least `expected` take part. Half leaves room for an organiser who hoped
    /// for too much. An attacker is assumed to have cast or recognized half of that half.
    pub fn new(expected: u32, fewest_ballots: Option<u32>) -> Self {
        let min_inputs = expected.div_ceil(2).max(fewest_ballots.unwrap_or(0)).max(1);
        Self { min_inputs, assumed_known: min_inputs / 2 }
    }

    /// Whether they hide so little that only an explicit `fewest_ballots` may allow them.
    pub fn are_tiny(&self) -> bool {
        self.min_inputs - self.assumed_known < TINY_CROWD
    }
}

impl Turnout {
    pub fn of(&self, members: u32) -> Result<u32> {
        match self {
            &Self::Members(count) => {
                ensure!(count <= members, "lowest_turnout is {count}, of only {members} members");
                Ok(count)
            }
            Self::Share(text) => {
                let percent = text.strip_suffix('%').and_then(|it| it.trim().parse::<f64>().ok());
                let percent = percent.filter(|&it| it > 0.0 && it <= 100.0);
                let percent =
                    percent.with_context(|| format!("{text:?} is not a turnout; write \"20%\""))?;
                Ok((f64::from(members) * percent / 100.0).round() as u32)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limits(members: u32, share: &str) -> Option<(u32, u32)> {
        let limits = Limits::new(Turnout::Share(share.into()).of(members).ok()?, None);
        Some((limits.min_inputs, limits.assumed_known))
    }

    #[test]
    fn a_round_is_counted_from_half_of_the_lowest_turnout() {
        assert_eq!(limits(2_400_000, "1%"), Some((12_000, 6000)));
        assert_eq!(limits(10_000, "12.5 %"), Some((625, 312)));
        assert_eq!(["20", "0%", "101%", "NaN%"].map(|share| limits(10_000, share)), [None; 4]);
    }

    #[test]
    fn fewest_ballots_never_lowers_what_the_turnout_gives() {
        assert_eq!(Limits::new(1000, Some(3)).min_inputs, 500);
        assert_eq!(Limits::new(0, Some(3)), Limits { min_inputs: 3, assumed_known: 1 });
        assert_eq!([36, 37].map(|expected| Limits::new(expected, None).are_tiny()), [true, false]);
    }
}
