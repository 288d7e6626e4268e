//! The multiples `ρ·Y` that re-encrypt a batch.
//!
//! Dalek's table hides its lookups by reading all of each row, so its rows are short and it needs 64
//! additions. These have long rows, and need as few as 21. No branch depends on `ρ`, but the addresses do;
//! see `docs/side-channels.md`. Use them for nothing but a shuffle's factors.

use std::{iter::successors, ptr, sync::OnceLock};

use branches::prefetch_read_data;
use curve25519_dalek::{RistrettoPoint, Scalar, traits::Identity};

/// Scalars reach just past `2²⁵²`, so the highest digit may be one more than the others can.
const SCALAR_BITS: usize = 252;
/// Makes a table of 0.4 MB.
const NARROW_BITS: usize = 6;
/// Makes a table of 14 MB.
const WIDE_BITS: usize = 12;
/// From this many rows on, the wide table repays its making within a round.
const FEWEST_ROWS_FOR_WIDE: usize = 512;
/// An entry is asked for this many additions early, since a miss takes about as long as one.
const LOOK_AHEAD: usize = 6;
const CACHE_LINE: usize = 64;

/// A key's tables, each set made when it is first needed. Both give the same points.
#[derive(Default)]
pub(crate) struct MaskTables {
    narrow: OnceLock<Vec<MaskTable>>,
    wide: OnceLock<Vec<MaskTable>>,
}

impl MaskTables {
    /// A table for each of `bases`, which must be the same at every call.
    pub(crate) fn for_batch<'a>(
        &self,
        bases: impl Iterator<Item = &'a RistrettoPoint>,
        rows: usize,
    ) -> &[MaskTable] {
        let (tables, bits) = match rows {
            ..FEWEST_ROWS_FOR_WIDE => (&self.narrow, NARROW_BITS),
            _ => (&self.wide, WIDE_BITS),
        };
        tables.get_or_init(|| bases.map(|base| MaskTable::new(base, bits)).collect())
    }
}

/// Row `k` holds `d·2^(bits·k)·Y` for each `d` up to `2^bits`.
pub(crate) struct MaskTable {
    bits: usize,
    rows: Vec<Vec<RistrettoPoint>>,
}

impl MaskTable {
    fn new(base: &RistrettoPoint, bits: usize) -> Self {
        let mut unit = *base;
        let row = |_| {
            let multiples = successors(Some(RistrettoPoint::identity()), |sum| Some(sum + unit));
            let mut row = Vec::with_capacity((1 << bits) + 1);
            row.extend(multiples.take((1 << bits) + 1));
            unit = row.last().copied().unwrap_or_default();
            row
        };
        Self { bits, rows: (0..SCALAR_BITS / bits).map(row).collect() }
    }

    /// Adds `factors[i]·Y` to each `points[i]`.
    pub(crate) fn mask(&self, points: &mut [RistrettoPoint], factors: &[Scalar]) {
        for (k, row) in self.rows.iter().enumerate() {
            let entry = |factor| row.get(self.digit(factor, k)).expect("a row has every digit");
            let mut upcoming = factors.iter().skip(LOOK_AHEAD);
            for (point, factor) in points.iter_mut().zip(factors) {
                if let Some(upcoming) = upcoming.next() {
                    prefetch(entry(upcoming));
                }
                *point += entry(factor);
            }
        }
    }

    fn digit(&self, factor: &Scalar, k: usize) -> usize {
        let first = self.bits * k;
        let bytes = factor.as_bytes().iter().skip(first / 8).take(3);
        let rest = bytes.rfold(0, |rest, &byte| rest << 8 | usize::from(byte)) >> (first % 8);
        if k + 1 == self.rows.len() { rest } else { rest & ((1 << self.bits) - 1) }
    }
}

fn prefetch(entry: &RistrettoPoint) {
    let last = size_of_val(entry) - 1;
    for offset in [0, CACHE_LINE, 2 * CACHE_LINE, last] {
        prefetch_read_data::<_, 0>(ptr::from_ref(entry).wrapping_byte_add(offset));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]
        #[test]
        fn masking_adds_what_dalek_would(seeds in any::<[[u8; 32]; 3]>()) {
            let [base, start, factor] = seeds.map(Scalar::from_bytes_mod_order);
            let [base, start] = [base, start].map(|log| RistrettoPoint::mul_base(&log));
            let mut all_ones = [0xff; 32];
            all_ones[31] = 0x0f;
            let all_ones = Scalar::from_bytes_mod_order(all_ones);
            let factors = [factor, Scalar::ZERO, Scalar::ONE, -Scalar::ONE, all_ones];
            for bits in [NARROW_BITS, WIDE_BITS] {
                let mut points = [start; 5];
                MaskTable::new(&base, bits).mask(&mut points, &factors);
                prop_assert_eq!(points, factors.map(|factor| start + base * factor));
            }
        }
    }
}
