//! Picking field elements by bits.
//!
//! **This is not in constant time,** which no browser promises anyway. Only a verifier runs it, and has no secrets.

#![expect(clippy::indexing_slicing, reason = "lanes and limbs are counted by constant loops")]

use std::array::from_fn;

use super::field::{Fe, Limbs, limbs_of};
use crate::{LANES, Mask};

/// A bit for each lane.
#[derive(Clone, Copy)]
pub struct Choice(Mask);

impl Choice {
    #[inline]
    pub fn new(bits: Mask) -> Self {
        Self(bits)
    }

    /// `one` in the lanes whose bit is set, and `zero` in the rest.
    #[inline]
    pub fn pick(&self, zero: &Fe, one: &Fe) -> Fe {
        zero.or_where(self.0, one)
    }
}

/// The number of entries in a table.
pub const COUNT: usize = 32;

pub type Entries = [Limbs; COUNT];

/// A number below 32 for each lane.
pub struct Index([usize; LANES]);

impl Index {
    /// `bits[k]` holds bit `k` of every lane's number.
    #[inline]
    pub fn new(bits: [Mask; 5]) -> Self {
        Self(from_fn(|lane| (0..5).map(|k| usize::from(bits[k] >> lane & 1) << k).sum()))
    }

    /// For a lane whose number is `n`, entry `n`.
    #[inline(never)]
    pub fn pick(&self, entries: &Entries) -> Fe {
        Fe::of_lanes(self.0.map(|n| &entries[n]))
    }
}

/// For each lane of `elements`, the table of what they hold in that lane.
pub fn turn(elements: &[Fe; COUNT], tables: [&mut Entries; LANES]) {
    for (lane, table) in tables.into_iter().enumerate() {
        *table = from_fn(|n| limbs_of(&elements[n].0, lane));
    }
}
