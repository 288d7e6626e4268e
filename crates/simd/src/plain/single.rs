//! Moving points between the lanes and memory, where each lies by itself.

#![expect(clippy::indexing_slicing, reason = "lanes are counted by constant loops")]

use std::array::from_fn;

use super::{fiat::Tight, field::Fe};
use crate::LANES;

pub type Single = [Tight; 3];

#[inline]
pub fn join(singles: [&Single; LANES]) -> [Fe; 3] {
    from_fn(|n| Fe(singles.map(|single| single[n])))
}

#[inline]
pub fn split(elements: [&Fe; 3]) -> [Single; LANES] {
    from_fn(|lane| elements.map(|element| element.0[lane]))
}

/// Overwrites one lane of `to` with the same lane of `from`.
#[inline]
pub fn copy_lane(from: &Fe, to: &mut Fe, lane: usize) {
    to.0[lane % LANES] = from.0[lane % LANES];
}

/// Does nothing, since stable Rust has no portable prefetch.
#[inline]
pub fn prefetch(_address: *const i8) {}
