//! Multiplying many points by the same few secrets, with a point in each lane.
//!
//! This is the signed multi-comb of Hamburg (*Fast and compact elliptic-curve cryptography*, 2012).
//! A secret is written as `Σ ±2ⁱ` over 256 bits. Evenly spaced teeth `2ⁱ·P` are cut into combs of four,
//! each with a table of its sums `±T₀ ± T₁ ± T₂ + T₃`. All secrets share the tables, and each then
//! takes 64 additions, and a doubling for every bit from one tooth to the next.

#![expect(clippy::indexing_slicing, reason = "teeth and bits are counted by constant loops")]

use curve25519_dalek::Scalar;
use zeroize::Zeroizing;

use super::{
    apply,
    encoding::encode_doubles,
    lookup::Choice,
    pairs::Pairs,
    point::{Addend, Fraction, Point, Points},
    vectorised,
};
use crate::{Encoded, LANES, Mask};

const BITS: usize = 256;
const TEETH: usize = 4;

/// Sum `n` is `H ± L`, with plus if bit 0 of `n` is set. `L = T₁ ± T₀` has plus if bit 1 is set, and
/// `H = T₃ ± T₂` if bit 2 is.
type Comb = [Addend; 8];

/// For each of 256 bits, all ones where the secret has `+2ⁱ` and zero where it has `−2ⁱ`.
type Signs = [Mask; BITS];

/// Products that are encoded together, at the cost of one inversion.
const ENCODED_TOGETHER: usize = 32;
/// The most combs whose tables share an inversion. More would not stay in the cache.
const MOST_COMBS: usize = 32;

/// A comb's table costs about 16 doublings. Twice the combs save half of the doublings of each secret but one.
fn combs_for(secrets: usize) -> usize {
    match secrets {
        ..=1 => 1,
        2 => 2,
        3..=9 => 4,
        10.. => 8,
    }
}

#[apply(vectorised)]
pub fn multiples(points: &Points, secrets: &[Scalar]) -> Encoded {
    let room = || Zeroizing::new(Vec::with_capacity(points.vectors.len() * LANES * secrets.len()));
    let mut encoded = Encoded { words: room(), roots: room() };
    if secrets.is_empty() {
        return encoded;
    }
    let signs = Zeroizing::new(Vec::from_iter(secrets.iter().map(signs_of_half)));
    let count = combs_for(secrets.len());
    let vectors = ENCODED_TOGETHER.div_ceil(secrets.len()).min(MOST_COMBS / count);
    let (mut pairs, mut combs) = (Pairs::default(), Vec::new());
    for vectors in points.vectors.chunks(vectors) {
        let mut halves = Zeroizing::new(Vec::with_capacity(vectors.len() * secrets.len()));
        vectors.iter().for_each(|points| push_combs(points, count, &mut pairs));
        let mut sums = pairs.finish();
        for _ in vectors {
            combs.clear();
            combs.extend(sums.by_ref().take(count * 4));
            let (combs, _) = combs.as_flattened().as_chunks();
            halves.extend(signs.iter().map(|signs| multiply(combs, signs)));
        }
        for by_secret in encode_doubles(&halves).chunks(secrets.len()) {
            for lane in 0..LANES {
                encoded.words.extend(by_secret.iter().map(|[words, _]| words[lane]));
                encoded.roots.extend(by_secret.iter().map(|[_, roots]| roots[lane]));
            }
        }
    }
    encoded.words.truncate(points.len * secrets.len());
    encoded.roots.truncate(points.len * secrets.len());
    encoded
}

/// The signs are the bits of `b`, where `2b − (2²⁵⁶ − 1) = secret/2`.
fn signs_of_half(secret: &Scalar) -> Signs {
    let bits = (secret.div_by_2() + Scalar::from_bytes_mod_order([0xff; 32])).div_by_2().to_bytes();
    std::array::from_fn(|i| (bits[i / 8] >> (i % 8) & 1).wrapping_neg())
}

/// Pushes four pairs for each comb.
#[inline(never)]
#[apply(vectorised)]
fn push_combs(points: &Addend, count: usize, pairs: &mut Pairs) {
    let spacing = BITS / (count * TEETH);
    let mut tooth = Point::of(points);
    for comb in 0..count {
        if comb > 0 {
            tooth.double(spacing);
        }
        let mut halves = [[Point::IDENTITY; 2]; 2];
        for (half, [minus, plus]) in halves.iter_mut().enumerate() {
            if half > 0 {
                tooth.double(spacing);
            }
            let lower = Fraction::of(&tooth);
            tooth.double(spacing);
            (*minus, *plus) = (tooth, tooth);
            lower.add_to(minus, Mask::MAX);
            lower.add_to(plus, 0);
        }
        let [[minus, plus], highs] = &halves;
        let lows = [Fraction::of(minus), Fraction::of(plus)];
        for high in highs {
            lows.iter().for_each(|low| pairs.push(high, low));
        }
    }
}

#[apply(vectorised)]
fn multiply(combs: &[Comb], signs: &Signs) -> Point {
    let mut product = Point::IDENTITY;
    let spacing = BITS / (combs.len() * TEETH);
    for offset in (0..spacing).rev() {
        for (c, comb) in combs.iter().enumerate() {
            let sign = |tooth: usize| signs[(c * TEETH + tooth) * spacing + offset];
            let agree = |tooth, other| Choice::new(sign(tooth) ^ !sign(other));
            let sum = Addend::pick_of_eight(comb, &[agree(1, 3), agree(0, 1), agree(2, 3)]);
            product.add_signed(&sum, !sign(3));
        }
        if offset > 0 {
            product.double(1);
        }
    }
    product
}
