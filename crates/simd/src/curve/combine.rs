//! The same linear combination in every row, with a row in each lane.

use curve25519_dalek::Scalar;

use super::{
    apply,
    element::invert_nonzero,
    encoding::encode_with_roots,
    field::Fe,
    point::{Addend, Point, Points},
    vectorised,
};
use crate::{Encoded, LANES, Mask};

/// Vectors that are given `z = 1` for the price of one inversion.
const INVERTED_TOGETHER: usize = 64;

/// Says that `±2^bit` times term number `term` is part of a sum.
struct Step {
    bit: usize,
    term: usize,
    minus: bool,
}

impl Step {
    fn sign(&self) -> Mask {
        if self.minus { Mask::MAX } else { 0 }
    }
}

#[apply(vectorised)]
pub fn combine(factors: &[Scalar], columns: &[&Points]) -> Encoded {
    let rows = columns.iter().map(|column| column.len).min().unwrap_or(0);
    let steps = plan(factors.iter().take(columns.len()));
    encode_with_roots(rows, |first, sums| {
        for (sum, index) in sums.iter_mut().zip(first..) {
            *sum = sum_of_columns(&steps, columns, index);
        }
    })
}

#[apply(vectorised)]
pub fn combine_decoded(factors: &[Scalar], columns: &[&Points]) -> Points {
    let len = columns.iter().map(|column| column.len).min().unwrap_or(0);
    let steps = plan(factors.iter().take(columns.len()));
    let count = len.div_ceil(LANES);
    let mut vectors = Vec::with_capacity(count);
    for first in (0..count).step_by(INVERTED_TOGETHER) {
        let indices = (first..count).take(INVERTED_TOGETHER);
        let sums = Vec::from_iter(indices.map(|index| sum_of_columns(&steps, columns, index)));
        let mut inverses = Vec::from_iter(sums.iter().map(|sum| sum.z));
        invert_nonzero(&mut inverses, &mut [Fe::ZERO; INVERTED_TOGETHER]);
        vectors.extend(sums.iter().zip(&inverses).map(|(Point { x, y, t, .. }, inverse)| {
            Addend::new(&x.mul(inverse), &y.mul(inverse), &t.mul(inverse))
        }));
    }
    Points { vectors, len }
}

/// The combination of vector number `index` of each column.
#[apply(vectorised)]
#[expect(clippy::indexing_slicing, reason = "steps name only columns that exist, and their rows")]
fn sum_of_columns(steps: &[Step], columns: &[&Points], index: usize) -> Point {
    let term = |step: &Step| &columns[step.term].vectors[index];
    let (mut sum, mut bit, steps) = match steps.split_first() {
        // Starting from the first term saves an addition.
        Some((first, rest)) if !first.minus => (Point::of(term(first)), first.bit, rest),
        _ => (Point::IDENTITY, 0, steps),
    };
    for step in steps {
        sum.double(bit.saturating_sub(step.bit));
        sum.add_signed(term(step), step.sign());
        bit = step.bit;
    }
    sum.doubled(bit)
}

/// The steps of all scalars, from the highest bit down.
fn plan<'a>(scalars: impl IntoIterator<Item = &'a Scalar>) -> Vec<Step> {
    let mut steps = Vec::new();
    for (term, scalar) in scalars.into_iter().enumerate() {
        let (own, opposite) = (scalar.to_bytes(), (-scalar).to_bytes());
        let negated = opposite.iter().rev().lt(own.iter().rev());
        let bytes = if negated { opposite } else { own };
        // The non-adjacent form. Scalars have 253 bits, so the last carry has room.
        let at = |bit: usize| bytes.get(bit / 8).map_or(0, |byte| byte >> (bit % 8) & 1);
        let mut carry = 0;
        for bit in 0..256 {
            if at(bit) != carry {
                carry = at(bit + 1);
                steps.push(Step { bit, term, minus: (carry == 1) != negated });
            }
        }
    }
    steps.sort_by_key(|step| std::cmp::Reverse(step.bit));
    steps
}
