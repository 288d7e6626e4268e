//! Moving points between the lanes and memory, where each lies by itself.

#![expect(clippy::indexing_slicing, reason = "limbs are counted by constant loops")]

use std::arch::x86_64::{
    __m512i, _MM_HINT_T0, _mm_prefetch, _mm512_shuffle_i64x2 as pick, _mm512_unpackhi_epi64 as odd,
    _mm512_unpacklo_epi64 as even,
};

use bytemuck::{must_cast_mut, must_cast_ref};
use macro_rules_attribute::apply;

use super::{field::Fe, vectorised};
use crate::LANES;

/// The 15 limbs of three field elements, and one spare.
pub type Single = [__m512i; 2];

#[inline]
#[apply(vectorised)]
pub fn join([a, b, c, d, e, f, g, h]: [&Single; LANES]) -> [Fe; 3] {
    let half = |n: usize| transpose([a[n], b[n], c[n], d[n], e[n], f[n], g[n], h[n]]);
    let ([x0, x1, x2, x3, x4, y0, y1, y2], [y3, y4, z0, z1, z2, z3, z4, _]) = (half(0), half(1));
    [Fe([x0, x1, x2, x3, x4]), Fe([y0, y1, y2, y3, y4]), Fe([z0, z1, z2, z3, z4])]
}

#[inline]
#[apply(vectorised)]
pub fn split([Fe(x), Fe(y), Fe(z)]: [&Fe; 3]) -> [Single; LANES] {
    let first = transpose([x[0], x[1], x[2], x[3], x[4], y[0], y[1], y[2]]);
    let second = transpose([y[3], y[4], z[0], z[1], z[2], z[3], z[4], z[4]]);
    std::array::from_fn(|lane| [first[lane], second[lane]])
}

/// Overwrites one lane of `to` with the same lane of `from`.
#[inline]
pub fn copy_lane(from: &Fe, to: &mut Fe, lane: usize) {
    let from: &[[u64; LANES]; 5] = must_cast_ref(&from.0);
    let to: &mut [[u64; LANES]; 5] = must_cast_mut(&mut to.0);
    for k in 0..5 {
        to[k][lane % LANES] = from[k][lane % LANES];
    }
}

#[inline]
#[apply(vectorised)]
pub fn transpose([a, b, c, d, e, f, g, h]: [__m512i; LANES]) -> [__m512i; LANES] {
    let [r0, r2, r4, r6] = transpose_pairs([even(a, b), even(c, d), even(e, f), even(g, h)]);
    let [r1, r3, r5, r7] = transpose_pairs([odd(a, b), odd(c, d), odd(e, f), odd(g, h)]);
    [r0, r1, r2, r3, r4, r5, r6, r7]
}

/// Transposes four by four cells of 128 bits.
#[inline]
#[apply(vectorised)]
fn transpose_pairs([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    const EVEN: i32 = 0b10_00_10_00;
    const ODD: i32 = 0b11_01_11_01;
    let (e, f, g, h) =
        (pick::<EVEN>(a, b), pick::<EVEN>(c, d), pick::<ODD>(a, b), pick::<ODD>(c, d));
    [pick::<EVEN>(e, f), pick::<EVEN>(g, h), pick::<ODD>(e, f), pick::<ODD>(g, h)]
}

#[inline]
#[apply(vectorised)]
pub fn prefetch(address: *const i8) {
    _mm_prefetch::<_MM_HINT_T0>(address);
}
