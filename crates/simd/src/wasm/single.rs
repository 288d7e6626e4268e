//! Moving points between the lanes and memory, where each lies by itself.

#![expect(clippy::indexing_slicing, reason = "lanes are counted by constant loops")]

use std::array::from_fn;

use super::field::{Fe, Limbs, limbs_of};
use crate::LANES;

pub type Single = [Limbs; 3];

#[inline]
pub fn join(singles: [&Single; LANES]) -> [Fe; 3] {
    let element = |n: usize| Fe::of_lanes(singles.map(|single| &single[n]));
    [element(0), element(1), element(2)]
}

#[inline]
pub fn split(elements: [&Fe; 3]) -> [Single; LANES] {
    from_fn(|lane| elements.map(|element| limbs_of(&element.0, lane)))
}

/// Overwrites one lane of `to` with the same lane of `from`.
#[inline]
pub fn copy_lane(from: &Fe, to: &mut Fe, lane: usize) {
    for (to, from) in to.0.iter_mut().zip(&from.0) {
        to[lane % LANES] = from[lane % LANES];
    }
}

/// Does nothing, since WebAssembly has no prefetch.
#[inline]
pub fn prefetch(_address: *const i8) {}
