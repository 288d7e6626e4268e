//! From the lowest turnout that an organiser expects to the manifest's `min_inputs` and `assumed_known`.
//!
//! There is no default. Turnout can be 1% or 90%, so a guess from the roll would either abort a good
//! round or let a few ballots be opened.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

/// A smaller crowd than this takes an explicit `fewest_ballots`.
const TINY_CROWD: u32 = 10;

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a share such as \"20%\", or a number of members")]
pub enum Turnout {
    Members(u32),
    Share(String),
}

#[derive(Debug, PartialEq)]
pub struct Limits {
    pub min_inputs: u32,
    pub assumed_known: u32,
}

impl Limits {
    pub fn new(members: u32, lowest: Option<&Turnout>, fewest: Option<u32>) -> Result<Self> {
        if let Some(fewest) = fewest {
            ensure!(fewest > 0, "fewest_ballots must be at least 1");
            return Ok(Self::counting_from(fewest));
        }
        let lowest = lowest.context(
            "say how few members might take part, as in lowest_turnout = \"20%\"; take the lowest that you \
             have seen in a vote like this one",
        )?;
        let expected = lowest.of(members)?;
        // Half leaves room for an organiser who hoped for too much.
        let limits = Self::counting_from(expected.div_ceil(2));
        ensure!(
            limits.min_inputs - limits.assumed_known >= TINY_CROWD,
            "at the lowest turnout only {expected} of {members} members take part, which is too few to hide \
             anyone well; to go ahead, say how many ballots may be opened at the least, as in fewest_ballots = {}",
            limits.min_inputs.max(2)
        );
        Ok(limits)
    }

    /// An attacker is assumed to have cast or recognized half of the fewest ballots that are opened.
    fn counting_from(min_inputs: u32) -> Self {
        Self { min_inputs, assumed_known: min_inputs / 2 }
    }
}

impl Turnout {
    fn of(&self, members: u32) -> Result<u32> {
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
        let limits = Limits::new(members, Some(&Turnout::Share(share.into())), None).ok()?;
        Some((limits.min_inputs, limits.assumed_known))
    }

    #[test]
    fn a_round_is_counted_from_half_of_the_lowest_turnout() {
        assert_eq!(limits(2_400_000, "1%"), Some((12_000, 6000)));
        assert_eq!(limits(10_000, "12.5 %"), Some((625, 312)));
        assert_eq!(["20", "0%", "101%", "NaN%"].map(|share| limits(10_000, share)), [None; 4]);
    }

    #[test]
    fn the_turnout_is_never_guessed_and_a_tiny_crowd_takes_an_explicit_setting() {
        assert!(Limits::new(2_400_000, None, None).is_err());
        assert_eq!([limits(100, "36%"), limits(100, "37%")], [None, Some((19, 9))]);
        let explicit = Limits::new(4, None, Some(1)).unwrap();
        assert_eq!(explicit, Limits { min_inputs: 1, assumed_known: 0 });
    }
}
