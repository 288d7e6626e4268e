//! The bounds of the notes, and limbs as integers, for the tests of the field.

use super::*;

pub const COUNT: usize = 5;
pub const PLACE: [usize; COUNT + 1] = [0, 51, 102, 153, 204, 255];

pub const FE: [(i128, i128); COUNT] = [(0, (1 << 51) + (1 << 18) - 1); COUNT];
pub const WIDE: [(i128, i128); COUNT] = [(0, (1 << 61) - 1); COUNT];
pub const CARRIABLE: [(i128, i128); COUNT] = [(0, (1 << 64) - 1); COUNT];
pub const CARRIED: [(i128, i128); COUNT] = FE;

pub fn wide(limbs: [[i128; COUNT]; LANES]) -> Wide {
    Wide(std::array::from_fn(|k| must_cast(limbs.map(|lane| lane[k] as u64))))
}

pub fn fe(limbs: [[i128; COUNT]; LANES]) -> Fe {
    Fe(wide(limbs).0)
}

pub fn of_lane(wide: Wide, lane: usize) -> [i128; COUNT] {
    must_cast::<_, [[u64; LANES]; COUNT]>(wide.0).map(|limb| limb[lane].into())
}

#[allow(dead_code, reason = "only `tests/bounds` reads them")]
pub fn registers(wide: Wide) -> [__m512i; COUNT] {
    wide.0
}
