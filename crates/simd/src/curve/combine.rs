//! The same linear combination in every row, with a row in each lane.

use curve25519_dalek::Scalar;

use super::{
    apply,
    element::invert_nonzero,
    encoding::{encode, encode_doubles},
    field::{ABREAST, Fe},
    pairs::Pairs,
    point::{Addend, Fraction, Point, Points},
    vectorised,
};
use crate::{LANES, Mask, Word};

/// Vectors that are given `z = 1` for the price of one inversion.
const INVERTED_TOGETHER: usize = 64;

/// The length of a window of a long scalar. Its digits are odd, and below half of `2^WINDOW` in size.
const WINDOW: usize = 5;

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
pub fn combine(factors: &[Scalar], columns: &[&Points], scale: &Scalar) -> Vec<Word> {
    let rows = columns.iter().map(|column| column.len).min().unwrap_or(0);
    let summing = plan(factors.iter().take(columns.len()));
    let vectors = rows.div_ceil(LANES);
    let mut words = Vec::with_capacity(rows.next_multiple_of(ABREAST * LANES));
    if *scale == Scalar::ONE {
        for first in (0..vectors).step_by(ABREAST) {
            let mut points = [Point::IDENTITY; ABREAST];
            for (point, index) in points.iter_mut().zip(first..vectors) {
                *point = sum_of_columns(&summing, columns, index);
            }
            words.extend(encode(&points).as_flattened());
        }
    } else {
        // Half the scale costs no more, and doubles are encoded with no square root.
        let scaling = plan_windows(&scale.div_by_2());
        for first in (0..vectors).step_by(INVERTED_TOGETHER) {
            let indices = (first..vectors).take(INVERTED_TOGETHER);
            let halves =
                indices.map(|index| scaled(sum_of_columns(&summing, columns, index), &scaling));
            words.extend(encode_doubles(&Vec::from_iter(halves)).as_flattened());
        }
    }
    words.truncate(rows);
    words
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

#[apply(vectorised)]
pub fn combine_both_signs(factors: &[Scalar], columns: &[&Points]) -> [Points; 2] {
    let len = columns.iter().map(|column| column.len).min().unwrap_or(0);
    let steps = plan(factors.iter().take(columns.len()));
    let (even, odd): (Vec<_>, Vec<_>) = steps.into_iter().partition(|step| step.term % 2 == 0);
    let count = len.div_ceil(LANES);
    let [mut sums, mut differences] = [(); 2].map(|()| Vec::with_capacity(count));
    let mut pairs = Pairs::default();
    for first in (0..count).step_by(INVERTED_TOGETHER) {
        for index in (first..count).take(INVERTED_TOGETHER) {
            let odd = Fraction::of(&sum_of_columns(&odd, columns, index));
            pairs.push(&sum_of_columns(&even, columns, index), &odd);
        }
        for [difference, sum] in pairs.finish() {
            differences.push(difference);
            sums.push(sum);
        }
    }
    [sums, differences].map(|vectors| Points { vectors, len })
}

/// The combination of vector number `index` of each column.
#[apply(vectorised)]
#[expect(clippy::indexing_slicing, reason = "steps name only columns that exist, and their rows")]
fn sum_of_columns(steps: &[Step], columns: &[&Points], index: usize) -> Point {
    let term = |step: &Step| &columns[step.term].vectors[index];
    let add = |sum: &mut Point, step: &Step| sum.add_signed(term(step), step.sign());
    match steps.split_first() {
        // Starting from the first term saves an addition.
        Some((first, rest)) if !first.minus => follow(Point::of(term(first)), first.bit, rest, add),
        _ => follow(Point::IDENTITY, 0, steps, add),
    }
}

/// The product of `point` and the scalar that [`plan_windows`] made `steps` of.
#[apply(vectorised)]
#[expect(clippy::indexing_slicing, reason = "there is a multiple for every digit")]
fn scaled(mut point: Point, steps: &[Step]) -> Point {
    let twice = Fraction::of(&point.doubled(1));
    let mut odd_multiples = [Fraction::of(&point); 1 << (WINDOW - 2)];
    for multiple in &mut odd_multiples[1..] {
        twice.add_to(&mut point, 0);
        *multiple = Fraction::of(&point);
    }
    follow(Point::IDENTITY, 0, steps, |sum, step| odd_multiples[step.term].add_to(sum, step.sign()))
}

/// The windowed non-adjacent form, from the highest bit down. Term `k` is `2k + 1` times the point.
fn plan_windows(scalar: &Scalar) -> Vec<Step> {
    let at = |bit: usize| scalar.as_bytes().get(bit / 8).map_or(0, |byte| byte >> (bit % 8) & 1);
    let (mut steps, mut bit, mut carry) = (Vec::new(), 0, 0);
    while bit < 256 {
        if at(bit) == carry {
            bit += 1;
            continue;
        }
        let window = carry + (0..WINDOW).map(|k| at(bit + k) << k).sum::<u8>();
        carry = window >> (WINDOW - 1);
        let term = usize::from(window.abs_diff(carry << WINDOW) / 2);
        steps.push(Step { bit, term, minus: carry == 1 });
        bit += WINDOW;
    }
    steps.reverse();
    steps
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

/// `2^bit·sum` plus the steps, by doubling and adding. `add` adds the term of a step, with its sign.
/// No step may be above `bit`, unless `sum` is the identity.
#[apply(vectorised)]
fn follow(
    mut sum: Point,
    mut bit: usize,
    steps: &[Step],
    add: impl Fn(&mut Point, &Step),
) -> Point {
    for step in steps {
        sum.double(bit.saturating_sub(step.bit));
        add(&mut sum, step);
        bit = step.bit;
    }
    sum.doubled(bit)
}
