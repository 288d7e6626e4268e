//! Picking field elements by secret bits. Every candidate is read, whatever the bits.

#![expect(clippy::indexing_slicing, reason = "lanes and limbs are counted by constant loops")]

use std::{array::from_fn, hint::black_box};

use super::{
    fiat::{Bit, LIMBS, Limb, Tight},
    field::Fe,
};
use crate::{LANES, Mask};

/// A secret bit for each lane.
#[derive(Clone, Copy)]
pub struct Choice([Bit; LANES]);

impl Choice {
    #[inline]
    pub fn new(bits: Mask) -> Self {
        Self(from_fn(|lane| Bit::of_lane(bits, lane)))
    }

    /// `one` in the lanes whose bit is set, and `zero` in the rest.
    #[inline]
    pub fn pick(&self, zero: &Fe, one: &Fe) -> Fe {
        Fe(from_fn(|lane| Tight(self.0[lane].pick(&zero.0[lane].0, &one.0[lane].0))))
    }
}

/// The number of entries in a table.
pub const COUNT: usize = 32;

/// For each limb, that limb of 32 field elements. The compiler scans such a row with whatever vectors
/// the processor has.
pub type Entries = [[Limb; COUNT]; LIMBS];

/// A secret number below 32 for each lane, as a row with all ones at that place and zeros elsewhere.
pub struct Index([[Limb; COUNT]; LANES]);

impl Index {
    /// `bits[k]` holds bit `k` of every lane's number.
    #[inline]
    pub fn new(bits: [Mask; 5]) -> Self {
        let mut rows = [[0; COUNT]; LANES];
        for (lane, row) in rows.iter_mut().enumerate() {
            // Each bit doubles the part of the row that is filled, and moves the ones up if it is set.
            row[0] = Limb::MAX;
            for (k, bits) in bits.into_iter().enumerate() {
                let set = black_box(Limb::from(bits >> lane & 1).wrapping_neg());
                for n in 0..1 << k {
                    (row[n], row[n + (1 << k)]) = (row[n] & !set, row[n] & set);
                }
            }
        }
        Self(rows)
    }

    /// For a lane whose number is `n`, entry `n`.
    #[inline(never)]
    pub fn pick(&self, entries: &Entries) -> Fe {
        let mut picked = Fe::ZERO;
        for (element, row) in picked.0.iter_mut().zip(&self.0) {
            for n in 0..COUNT {
                for (limb, candidates) in element.0.iter_mut().zip(entries) {
                    *limb |= candidates[n] & row[n];
                }
            }
        }
        picked
    }
}

/// For each lane of `elements`, the table of what they hold in that lane.
pub fn turn(elements: &[Fe; COUNT], tables: [&mut Entries; LANES]) {
    for (lane, table) in tables.into_iter().enumerate() {
        for (k, row) in table.iter_mut().enumerate() {
            *row = from_fn(|n| elements[n].0[lane].0[k]);
        }
    }
}
