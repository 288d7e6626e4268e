//! The bounds of the notes, and limbs as integers, for the tests of the field.

use super::*;

pub const COUNT: usize = 6;
pub const PLACE: [usize; COUNT + 1] = super::PLACE;

pub const FE: [(i128, i128); COUNT] = [size(43), size(42), size(43), size(42), size(43), size(42)];
pub const WIDE: [(i128, i128); COUNT] = [size(51); COUNT];
pub const CARRIABLE: [(i128, i128); COUNT] = [size(52); COUNT];
pub const CARRIED: [(i128, i128); COUNT] =
    [near(42), near(41), near(42), near(41), near(42), near(41)];

const fn near(bits: u32) -> (i128, i128) {
    let size = (1 << bits) + (19 << 10);
    (-size, size)
}

const fn size(bits: u32) -> (i128, i128) {
    (-(1 << bits), 1 << bits)
}

pub fn wide(limbs: [[i128; COUNT]; LANES]) -> Wide {
    let limb = |h: usize, k: usize| [0, 1, 2, 3].map(|i| limbs[4 * h + i][k] as f64 * UNIT[k]);
    Wide([0, 1].map(|h| std::array::from_fn(|k| must_cast(limb(h, k)))))
}

pub fn fe(limbs: [[i128; COUNT]; LANES]) -> Fe {
    Fe(wide(limbs).0)
}

pub fn of_lane(wide: Wide, lane: usize) -> [i128; COUNT] {
    let half: [[f64; 4]; COUNT] = must_cast(wide.0[lane / 4]);
    std::array::from_fn(|k| {
        let units = half[k][lane % 4] / UNIT[k];
        assert_eq!(units.fract(), 0.0, "limb {k} is no multiple of its unit");
        units as i128
    })
}

#[allow(dead_code, reason = "only `tests/bounds` reads them")]
pub fn registers(wide: Wide) -> [Half; 2] {
    wide.0
}
