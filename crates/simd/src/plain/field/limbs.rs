//! The tight bounds of `fiat-crypto` on a 64-bit processor, and limbs as integers, for the tests of the field.

use super::*;

pub const COUNT: usize = 5;
pub const PLACE: [usize; COUNT + 1] = [0, 51, 102, 153, 204, 255];

pub const FE: [(i128, i128); COUNT] = [(0, 1 << 51); COUNT];
pub const WIDE: [(i128, i128); COUNT] = FE;
pub const CARRIABLE: [(i128, i128); COUNT] = FE;
pub const CARRIED: [(i128, i128); COUNT] = FE;

pub fn fe(limbs: [[i128; COUNT]; LANES]) -> Fe {
    Fe(limbs.map(|lane| Tight(lane.map(|limb| limb as u64))))
}

pub fn wide(limbs: [[i128; COUNT]; LANES]) -> Wide {
    Wide(fe(limbs))
}

pub fn of_lane(Wide(element): Wide, lane: usize) -> [i128; COUNT] {
    element.0[lane].0.map(i128::from)
}
