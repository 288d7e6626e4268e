//! The extra browsers that reach the review, and vanish there without a word.

use std::collections::HashSet;

/// For each such browser: the visit whose times it shares, and its member. They are a `share` of all that reach the
/// review. `visitors` has the member of each visit, in order of time.
///
/// Their members are those of the roll who never come. If there are too few, the last who come have come before.
pub fn abandoned(visitors: &[u32], members: u32, share: f64) -> Vec<(usize, u32)> {
    let count = (visitors.len() as f64 * share / (1.0 - share)).round() as usize;
    if count == 0 {
        return Vec::new();
    }
    let coming: HashSet<_> = visitors.iter().collect();
    let absent = (0..members).filter(|member| !coming.contains(member));
    let spare = absent.chain(visitors.iter().rev().copied()).cycle();
    // The last is beside the last visit, where it is most likely to hold up the seal.
    let beside = (1..=count).map(|number| (number * visitors.len()).div_ceil(count) - 1);
    beside.zip(spare).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_in_fifty_is_spread_evenly_and_takes_members_who_do_not_vote() {
        let visitors = Vec::from_iter(0..147);
        assert_eq!(abandoned(&visitors, 149, 0.02), [(48, 147), (97, 148), (146, 146)]);
        assert_eq!(abandoned(&visitors, 149, 0.0), []);
    }
}
