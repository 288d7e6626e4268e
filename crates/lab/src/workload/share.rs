//! A part of the members, or of the time.

use anyhow::{Error, Result, ensure};
use serde::{Deserialize, Serialize};

/// More than 0, and at most 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "f64")]
pub struct Share(f64);

// It is never NaN.
impl Eq for Share {}

impl Share {
    /// The whole.
    pub const ALL: Self = Self(1.0);
    /// A tenth.
    pub const TENTH: Self = Self(0.1);

    /// As a number.
    pub fn get(self) -> f64 {
        self.0
    }

    /// Whether the `number`th of a long row is in this share. Those that are lie evenly along the row, in no short
    /// pattern, and each is in every larger share too.
    pub fn includes(self, number: u64) -> bool {
        const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;
        (number as f64 * GOLDEN_RATIO).fract() < self.0
    }
}

impl TryFrom<f64> for Share {
    type Error = Error;

    fn try_from(share: f64) -> Result<Self> {
        ensure!(share > 0.0 && share <= 1.0, "share must be above 0 and at most 1, not {share}");
        Ok(Self(share))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_as_large_in_any_stretch_and_among_those_who_share_addresses() {
        for (first, step) in [(0, 1), (2_000_000, 1), (0, 5)] {
            let row = (first..).step_by(step).take(1000);
            let included = row.clone().filter(|&number| Share(0.3).includes(number)).count();
            assert!((295..=305).contains(&included), "{included}");
            assert!(row.clone().all(|number| Share::ALL.includes(number)));
        }
    }
}
