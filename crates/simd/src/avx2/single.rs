//! Moving points between the lanes and memory, where each lies by itself.

#![expect(clippy::indexing_slicing, reason = "limbs are counted by constant loops")]

use std::arch::x86_64::{
    __m128d, _MM_HINT_T0, _mm_prefetch, _mm256_set_m128d as pair, _mm256_unpackhi_pd as odd,
    _mm256_unpacklo_pd as even,
};

use bytemuck::{must_cast, must_cast_mut, must_cast_ref};
use macro_rules_attribute::apply;

use super::{field::Fe, vectorised};
use crate::LANES;

/// The limbs of three field elements, two by two.
pub type Single = [[__m128d; 3]; 3];

#[inline]
#[apply(vectorised)]
pub fn join(singles: [&Single; LANES]) -> [Fe; 3] {
    let mut elements = [Fe::ZERO; 3];
    for (h, [a, b, c, d]) in singles.as_chunks().0.iter().enumerate() {
        for (n, Fe(halves)) in elements.iter_mut().enumerate() {
            for k in 0..3 {
                let (ac, bd) = (pair(c[n][k], a[n][k]), pair(d[n][k], b[n][k]));
                (halves[h][2 * k], halves[h][2 * k + 1]) = (even(ac, bd), odd(ac, bd));
            }
        }
    }
    elements
}

#[inline]
#[apply(vectorised)]
pub fn split(elements: [&Fe; 3]) -> [Single; LANES] {
    let mut singles: [Single; LANES] = must_cast([0.0_f64; 18 * LANES]);
    for (h, [a, b, c, d]) in singles.as_chunks_mut().0.iter_mut().enumerate() {
        for (n, Fe(halves)) in elements.iter().enumerate() {
            for k in 0..3 {
                let (low, high) = (halves[h][2 * k], halves[h][2 * k + 1]);
                [a[n][k], c[n][k]] = must_cast(even(low, high));
                [b[n][k], d[n][k]] = must_cast(odd(low, high));
            }
        }
    }
    singles
}

/// Overwrites one lane of `to` with the same lane of `from`.
#[inline]
pub fn copy_lane(from: &Fe, to: &mut Fe, lane: usize) {
    let from: &[[u64; 4]; 6] = must_cast_ref(&from.0[lane / 4 % 2]);
    let to: &mut [[u64; 4]; 6] = must_cast_mut(&mut to.0[lane / 4 % 2]);
    for k in 0..6 {
        to[k][lane % 4] = from[k][lane % 4];
    }
}

#[inline]
#[apply(vectorised)]
pub fn prefetch(address: *const i8) {
    _mm_prefetch::<_MM_HINT_T0>(address);
}
