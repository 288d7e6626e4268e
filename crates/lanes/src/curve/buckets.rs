//! Pippenger's multiscalar multiplication, with a digit of the weight in each lane.
//!
//! One addition puts one point into eight buckets. Each lane has buckets of its own, so no two
//! lanes ever write to the same one, whatever the weights.

#![expect(clippy::indexing_slicing, reason = "there is a bucket for the largest digit")]

use std::array::from_fn;

use bytemuck::{Zeroable, must_cast};
use curve25519_dalek::Scalar;

use super::{
    Points, apply,
    bucket::{self, Bucket},
    encoding::encode,
    point::Point,
    vectorised,
};
use crate::{LANES, Mask, Word};

/// Three passes cover a scalar with digits this long.
const MOST_BITS: usize = 11;

/// Eight digits of a weight.
#[derive(Clone, Copy, Default)]
struct Digits {
    sizes: [u16; LANES],
    minus: Mask,
}

#[apply(vectorised)]
pub fn sum(weights: &[Scalar], parts: &[&Points]) -> Word {
    let mut buckets = Default::default();
    let mut by_lane = Point::IDENTITY;
    let (bits, passes) = shape(weights);
    for (pass, digits) in recode(weights, bits, passes).iter().rev().enumerate() {
        let sums = sum_by_lane(digits, parts, &mut buckets);
        by_lane = if pass == 0 { sums } else { by_lane.doubled(bits * LANES).add(&sums) };
    }
    let mut total = by_lane.broadcast(LANES - 1);
    for lane in (0..LANES - 1).rev() {
        total = total.doubled(bits).add(&by_lane.broadcast(lane));
    }
    encode(&[total])[0][0]
}

/// The bits in a digit and the number of passes that need the fewest additions.
fn shape(weights: &[Scalar]) -> (usize, usize) {
    let length = |weight: &Scalar| {
        let [low, high]: [u128; 2] = must_cast(weight.to_bytes());
        if high == 0 { 128 - low.leading_zeros() } else { 256 - high.leading_zeros() }
    };
    let longest = weights.iter().map(length).max().unwrap_or(0) as usize;
    // A pass adds each point once, and each bucket twice with a dearer formula.
    let cost = |&(bits, passes): &(usize, usize)| passes * (weights.len() + (3 << (bits - 1)));
    let shapes = (2..=MOST_BITS).map(|bits| (bits, longest.div_ceil(bits * LANES)));
    shapes.min_by_key(cost).unwrap_or_default()
}

/// For each pass, the digits of all weights.
///
/// Digits run from `−base/2` to below `base/2`. The highest has nowhere to carry to, and runs from
/// 0 to `base`.
fn recode(weights: &[Scalar], bits: usize, count: usize) -> Vec<Vec<Digits>> {
    let base = 1 << bits;
    let mut passes = vec![vec![Digits::default(); weights.len()]; count];
    for (i, weight) in weights.iter().enumerate() {
        let bytes: [u8; 64] = must_cast([weight.to_bytes(), [0; 32]]);
        let mut carry = 0;
        for (pass, digits) in passes.iter_mut().enumerate() {
            // Eight digits fill `bits` bytes, which are fewer than 16.
            let mut rest = u128::from_le_bytes(from_fn(|k| bytes[bits * pass..][..16][k]));
            let mut eight = Digits::default();
            for lane in 0..LANES {
                let value = (rest as i32 & (base - 1)) + carry;
                let highest = pass + 1 == count && lane + 1 == LANES;
                carry = if highest { 0 } else { (value + base / 2) >> bits };
                eight.sizes[lane] = (value - base * carry).unsigned_abs() as u16;
                eight.minus |= (carry as Mask) << lane;
                rest >>= bits % 16;
            }
            digits[i] = eight;
        }
    }
    passes
}

/// In each lane, `Σᵢ digits[i][lane]·Pᵢ`.
#[apply(vectorised)]
fn sum_by_lane(digits: &[Digits], parts: &[&Points], buckets: &mut [Vec<Bucket>; LANES]) -> Point {
    let largest = digits.iter().flat_map(|digits| digits.sizes).max().unwrap_or(0);
    let mut empty: [Bucket; LANES] = Zeroable::zeroed();
    split(&Point::IDENTITY, empty.each_mut());
    for (buckets, empty) in buckets.iter_mut().zip(empty) {
        buckets.clear();
        buckets.resize(usize::from(largest) + 1, empty);
    }

    let mut digits = digits.iter();
    for part in parts {
        for (i, Digits { sizes, minus }) in (0..part.len).zip(&mut digits) {
            let addend = part.vectors[i / LANES].broadcast(i % LANES);
            let before = join(chosen(buckets, sizes));
            split(&before.add_signed(&addend, *minus), chosen(buckets, sizes));
        }
    }

    // Bucket `n` is in the running sum for `n` turns.
    let (mut running, mut total) = (Point::IDENTITY, Point::IDENTITY);
    for size in (1..=largest).rev() {
        running = running.add(&join(chosen(buckets, &[size; LANES])));
        total = total.add(&running);
    }
    total
}

#[inline]
fn chosen<'a>(
    buckets: &'a mut [Vec<Bucket>; LANES],
    sizes: &[u16; LANES],
) -> [&'a mut Bucket; LANES] {
    let [a, b, c, d, e, f, g, h] = buckets;
    let at = |lane: usize| usize::from(sizes[lane]);
    [
        &mut a[at(0)],
        &mut b[at(1)],
        &mut c[at(2)],
        &mut d[at(3)],
        &mut e[at(4)],
        &mut f[at(5)],
        &mut g[at(6)],
        &mut h[at(7)],
    ]
}

#[inline]
#[apply(vectorised)]
fn join(buckets: [&mut Bucket; LANES]) -> Point {
    let [x, y, z, t] = bucket::join(buckets);
    Point { x, y, z, t }
}

#[inline]
#[apply(vectorised)]
fn split(Point { x, y, z, t }: &Point, buckets: [&mut Bucket; LANES]) {
    bucket::split([x, y, z, t], buckets);
}

#[cfg(test)]
mod tests {
    use num_bigint::{BigInt, Sign};
    use proptest::{array, prelude::*, sample::select};

    use super::*;

    proptest! {
        #[test]
        fn digits_of_every_length_add_up_to_the_weight(
            mut word in prop_oneof![any::<Word>(), array::uniform(select(vec![0, 0x7f, 0x80, 0xff]))],
            bytes in 0..=32_usize,
        ) {
            word[bytes..].fill(0);
            let weight = Scalar::from_bytes_mod_order(word);
            let expected = BigInt::from_bytes_le(Sign::Plus, weight.as_bytes());
            for bits in 2..=MOST_BITS {
                let passes = recode(&[weight], bits, (expected.bits() as usize).div_ceil(bits * LANES));
                let digits = passes.iter().flatten().flat_map(|Digits { sizes, minus }| {
                    (0..LANES).map(move |lane| i32::from(sizes[lane]) * (1 - 2 * i32::from(minus >> lane & 1)))
                });
                prop_assert_eq!(digits.rfold(BigInt::ZERO, |sum, digit| (sum << bits) + digit), expected.clone());
            }
        }
    }
}
