//! Multiscalar multiplication by secret weights, with a bit position of the weights in each lane.
//!
//! For bit position `k`, an accumulator sums `+Pᵢ` where weight `i` has that bit and `−Pᵢ` where it
//! does not, six points at a time. Adding `Σ Pᵢ` turns that into twice the sum of the points that
//! have the bit. The accumulators are then weighted by `2ᵏ`, and the total is halved.

#![expect(clippy::indexing_slicing, reason = "a scalar has a byte for each accumulator")]

use std::ops::Range;

use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use super::{
    apply,
    encoding::secret_first_lane_for_dalek,
    point::{Addend, Point, Points},
    signed_table::{self, GROUP, SignedTable},
    vectorised,
};
use crate::{LANES, SecretWeights};

#[apply(vectorised)]
pub fn secret_sums(weights: &[SecretWeights], parts: &[&Points]) -> Zeroizing<Vec<RistrettoPoint>> {
    // Lane `l` of accumulator `b` is for bit `l` of byte `b`.
    let empty = |it: &SecretWeights| Zeroizing::new(vec![Point::IDENTITY; it.bytes.min(32)]);
    let mut accumulators = Vec::from_iter(weights.iter().map(empty));
    let mut all_points = Point::IDENTITY;

    let longest = weights.iter().map(|weights| weights.values.len()).max().unwrap_or(0);
    let (vectors, terms) = vectors(parts, longest);
    signed_table::for_each_group(vectors.as_chunks().0, |number, tables, sums| {
        all_points.add_signed(sums, 0);
        let terms = &terms[number * GROUP..][..GROUP];
        for (lane, table) in tables.iter().enumerate() {
            for (weights, accumulators) in weights.iter().zip(&mut accumulators) {
                let weight = |k: usize| weights.values.get(terms[k].clone().nth(lane)?);
                let group = std::array::from_fn(|k| weight(k).unwrap_or(&Scalar::ZERO));
                add_group(table, &group, accumulators);
            }
        }
    });
    let mut all_lanes = Point::IDENTITY;
    (0..LANES).for_each(|lane| all_lanes.add(&all_points.broadcast(lane)));
    Zeroizing::new(accumulators.iter().map(|by_byte| total(by_byte, &all_lanes)).collect())
}

/// The vectors that hold the first `count` points, in whole groups, and the numbers of the points in each.
/// A lane that has no number gets the weight zero.
fn vectors<'a>(parts: &[&'a Points], count: usize) -> (Vec<&'a Addend>, Vec<Range<usize>>) {
    let (mut vectors, mut terms, mut start) = (Vec::new(), Vec::new(), 0);
    for part in parts {
        let end = count.min(start + part.len);
        for (vector, first) in part.vectors.iter().zip((start..end).step_by(LANES)) {
            vectors.push(vector);
            terms.push(first..end.min(first + LANES));
        }
        start = end;
    }
    vectors.resize(vectors.len().next_multiple_of(GROUP), &Addend::IDENTITY);
    terms.resize(vectors.len(), 0..0);
    (vectors, terms)
}

#[inline(never)]
#[apply(vectorised)]
fn add_group(table: &SignedTable, weights: &[&Scalar; GROUP], accumulators: &mut [Point]) {
    for (byte, accumulator) in accumulators.iter_mut().enumerate() {
        table.add_to(accumulator, &weights.map(|weight| weight.as_bytes()[byte]));
    }
}

#[apply(vectorised)]
fn total(accumulators: &[Point], all_points: &Point) -> RistrettoPoint {
    let mut by_lane = Point::IDENTITY;
    for accumulator in accumulators.iter().rev() {
        by_lane.double(LANES);
        by_lane.add(accumulator);
        by_lane.add(all_points);
    }
    let mut twice = Point::IDENTITY;
    for lane in (0..LANES).rev() {
        twice.double(1);
        twice.add(&by_lane.broadcast(lane));
    }
    secret_first_lane_for_dalek(&twice) * Scalar::ONE.div_by_2()
}
