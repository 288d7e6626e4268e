//! The figures behind each of a motion's majorities, to enough digits to see which way it fell.

use parmix_protocol::{
    outcome::{Majority, Motion},
    weighting::Weighting,
};
use serde::Serialize;

/// No two parts that a majority's numbers can give are closer than so many decimals show.
const MOST_DECIMALS: u32 = 16;

/// One majority of a motion.
#[derive(Clone, Serialize, utoipa::ToSchema)]
pub struct Reckoning {
    /// Whose votes it counts and how, such as "In Savers, by head".
    pub label: String,
    pub is_met: bool,
    /// The part that was in favour, from 0 to 1.
    pub part: f64,
    /// The same as a percentage.
    pub percent: String,
    /// Its numbers, as a sentence or two.
    pub words: String,
}

impl Reckoning {
    /// `colleges` has each one's votes in favour and its base, if the majority is by their shares.
    pub(super) fn of(
        motion: Motion,
        majority: Majority,
        weighting: Option<&Weighting>,
        colleges: &[(u64, u64)],
    ) -> Self {
        let (Majority { votes, base, needed }, Motion { needs, share, .. }) = (majority, motion);
        let threshold = (u64::from(share.numerator), u64::from(share.denominator));
        let decimals = decimals_between((votes, base), threshold);
        let percent = percent_to(votes, base, decimals);
        let how = weighting.map(|it| motion.counted_how(it)).unwrap_or_default();
        let words = match weighting.filter(|it| motion.is_by_shares(it)) {
            None => format!(
                "{votes} of {base} were in favour ({percent}){how}, and it needed {needed}."
            ),
            Some(weighting) => {
                let parts =
                    weighting.colleges.iter().zip(colleges).map(|(college, (votes, base))| {
                        let share = college.share.map(|it| it.to_string()).unwrap_or_default();
                        let falls_away = if *base == 0 { ", so its share falls away" } else { "" };
                        format!("{}, with {share}: {votes} of {base}{falls_away}", &*college.name)
                    });
                format!(
                    "{percent} were in favour{how}, and it needed {needs} {share} ({}). {}.",
                    percent_to(threshold.0, threshold.1, decimals),
                    Vec::from_iter(parts).join("; ")
                )
            }
        };
        let label = how
            .strip_prefix(" in ")
            .map_or_else(|| format!("In all{how}"), |it| format!("In {it}"));
        Self {
            label,
            is_met: majority.holds(),
            part: votes as f64 / base.max(1) as f64,
            percent,
            words,
        }
    }
}

/// Several majorities each say whether they were met.
pub(super) fn in_words(all: &[Reckoning]) -> String {
    let said = all.iter().map(|Reckoning { is_met, words, .. }| match (all.len(), is_met) {
        (1, _) => words.clone(),
        (_, true) => format!("Met: {words}"),
        (_, false) => format!("NOT met: {words}"),
    });
    Vec::from_iter(said).join(" ")
}

/// The fewest decimals, and at least one, at which two parts look different as percentages, unless they are equal.
fn decimals_between((part, whole): (u64, u64), (other, of): (u64, u64)) -> u32 {
    let are_equal = u128::from(part) * u128::from(of) == u128::from(other) * u128::from(whole);
    let differ =
        |&decimals: &u32| percent_to(part, whole, decimals) != percent_to(other, of, decimals);
    if are_equal { 1 } else { (1..MOST_DECIMALS).find(differ).unwrap_or(MOST_DECIMALS) }
}

/// A half is rounded up, as on the pages.
pub(super) fn percent_to(part: u64, whole: u64, decimals: u32) -> String {
    let (part, whole, unit) = (u128::from(part), u128::from(whole.max(1)), 10_u128.pow(decimals));
    let units = (200 * unit * part + whole) / (2 * whole);
    format!("{}.{:0width$}%", units / unit, units % unit, width = decimals as usize)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn percent(text: &str, votes: u64, base: u64) -> String {
        let motion: Motion = text.parse().unwrap();
        Reckoning::of(motion, Majority { votes, base, needed: motion.needed(base) }, None, &[])
            .percent
    }

    #[test]
    fn a_near_miss_is_not_rounded_onto_its_threshold() {
        assert_eq!(percent("at least 2/3 of the votes", 1333, 2000), "66.65%");
        assert_eq!(percent("at least 2/3 of the votes", 2, 3), "66.7%");
        assert_eq!(percent("more than half of the votes", 1_200_001, 2_400_000), "50.00004%");
        assert_eq!(percent("more than half of the votes", 4, 7), "57.1%");
        assert_eq!(percent("more than half of the votes", 0, 0), "0.0%");
    }

    proptest! {
        #[test]
        fn only_a_part_that_equals_its_threshold_looks_like_it(base in 3..u64::from(u32::MAX), off in 0..3_u64) {
            let votes = 2 * base / 3 + off - 1;
            let decimals = decimals_between((votes, base), (2, 3));
            prop_assert_eq!(percent_to(votes, base, decimals) == percent_to(2, 3, decimals), 3 * votes == 2 * base);
        }
    }
}
