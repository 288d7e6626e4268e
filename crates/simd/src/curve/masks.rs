//! Adding a secret multiple of a fixed point `Y` to each of many points, with a point in each lane.
//!
//! With `Qᵢ = 2ⁱ·Y/2`, bit `i` of a factor contributes `Qᵢ + Qᵢ` if it is set and `Qᵢ − Qᵢ` if not.
//! So the product is the constant `Σ Qᵢ` plus, for every six bits, one entry of a signed table.

#![expect(clippy::indexing_slicing, reason = "bits are counted by constant loops")]

use std::iter::successors;

use curve25519_dalek::{RistrettoPoint, Scalar};

use super::{
    apply,
    encoding::{TOGETHER, decode, encode_with_roots},
    lookup::Choice,
    point::{Point, Points},
    signed_table::{self, GROUP, SignedTable},
    vectorised,
};
use crate::{Encoded, LANES, Mask, Word};

/// The bits that tables cover. A scalar has one more.
const BITS: usize = 252;

pub struct Table {
    /// One for every six bits.
    windows: Vec<SignedTable>,
    /// `Σ Qᵢ`, for a factor whose highest bit is clear, and that plus `2²⁵²·Y`.
    starts: [Point; 2],
}

#[apply(vectorised)]
pub fn table(base: &RistrettoPoint) -> Table {
    // Dalek encodes doubles cheaply, so this lists half of each point that is needed.
    let quarter = base * Scalar::ONE.div_by_2().div_by_2();
    let mut halves = Vec::from_iter(successors(Some(quarter), |q| Some(q + q)).take(BITS + 2));
    let start = halves[BITS] - quarter;
    (halves[BITS], halves[BITS + 1]) = (start, start + halves[BITS + 1]);
    let encoded = RistrettoPoint::double_and_compress_batch(&halves);
    let decoded = |words: &[Word]| decode(words).expect("dalek encoded them").vectors;
    let in_all_lanes = |i: usize| Point::of(&decoded(&[encoded[i].0; LANES])[0]);

    // Window `w` goes into lane `w mod 8` of group `w / 8`.
    let mut groups = vec![[[Word::default(); LANES]; GROUP]; BITS.div_ceil(GROUP * LANES)];
    for (bit, point) in encoded.iter().take(BITS).enumerate() {
        let window = bit / GROUP;
        groups[window / LANES][bit % GROUP][window % LANES] = point.0;
    }
    let vectors = decoded(groups.as_flattened().as_flattened());
    let mut windows = Vec::with_capacity(groups.len() * LANES);
    signed_table::for_each_group(Vec::from_iter(&vectors).as_chunks().0, |_, tables, _| {
        windows.extend_from_slice(tables);
    });
    windows.truncate(BITS / GROUP);
    Table { windows, starts: [in_all_lanes(BITS), in_all_lanes(BITS + 1)] }
}

#[apply(vectorised)]
pub fn mask(points: &Points, factors: &[Scalar], table: &Table) -> Encoded {
    let len = points.len.min(factors.len());
    encode_with_roots(len, |first, sums| {
        set_to_products(sums, &factors[first * LANES..len], table);
        sums.iter_mut().zip(&points.vectors[first..]).for_each(|(sum, it)| sum.add_signed(it, 0));
    })
}

/// Puts `factors[8i + lane]·Y` in each lane of `sums[i]`, up to a point whose order divides four.
///
/// The whole table does not fit in the first cache, so each window serves several vectors before the next is read.
#[inline]
#[apply(vectorised)]
pub fn set_to_products(sums: &mut [Point], factors: &[Scalar], table: &Table) {
    let [clear, set] = &table.starts;
    for (sums, factors) in sums.chunks_mut(TOGETHER).zip(factors.chunks(TOGETHER * LANES)) {
        let mut bits = [[0; 256]; TOGETHER];
        for ((sum, bits), factors) in sums.iter_mut().zip(&mut bits).zip(factors.chunks(LANES)) {
            *bits = bits_by_lane(factors);
            *sum = Point::pick(&Choice::new(bits[BITS]), clear, set);
        }
        for (number, window) in table.windows.iter().enumerate() {
            for (sum, bits) in sums.iter_mut().zip(&bits) {
                window.add_to(sum, &bits.as_chunks().0[number]);
            }
        }
    }
}

/// Mask `i` holds bit `i` of each of up to eight scalars.
#[inline]
fn bits_by_lane(scalars: &[Scalar]) -> [Mask; 256] {
    let mut bytes = [[0; LANES]; 32];
    for (lane, scalar) in scalars.iter().take(LANES).enumerate() {
        for (k, byte) in scalar.as_bytes().iter().enumerate() {
            bytes[k][lane] = *byte;
        }
    }
    bytemuck::must_cast(bytes.map(transpose_bits))
}

/// Transposes eight by eight bits, by exchanging blocks of one, two and four.
#[inline]
fn transpose_bits(rows: [u8; 8]) -> [u8; 8] {
    let mut bits = u64::from_le_bytes(rows);
    for (shift, mask) in
        [(7, 0x00aa_00aa_00aa_00aa), (14, 0x0000_cccc_0000_cccc), (28, 0xf0f0_f0f0)]
    {
        let differing = (bits ^ bits >> shift) & mask;
        bits ^= differing ^ differing << shift;
    }
    bits.to_le_bytes()
}
