//! The mixed addition and the doubling, one lane at a time.
//!
//! The formulas are those of the other backends. Written on single elements, their sums can stay
//! loose until they are multiplied, which saves most carries.

#![expect(clippy::indexing_slicing, reason = "lanes are counted by constant loops")]

use super::{
    curve::point::{Addend, Point},
    fiat::{Bit, Tight, add, carry, mul, relax, square, sub},
    field::Fe,
};
use crate::{LANES, Mask};

impl Point {
    /// Subtracts `other` in the lanes of `minus`, and adds it in the rest.
    #[inline(never)]
    pub fn add_signed(&mut self, other: &Addend, minus: Mask) {
        for lane in 0..LANES {
            let z = &self.z.0[lane];
            self.add_in_lane(lane, other, &carry(&add(z, z)), minus);
        }
    }

    /// As [`Point::add_signed`], for points whose `z` is half of `two_z`.
    #[inline(never)]
    pub fn add_fraction(&mut self, numerators: &Addend, two_z: &Fe, minus: Mask) {
        for lane in 0..LANES {
            let d = mul(&relax(&self.z.0[lane]), &relax(&two_z.0[lane]));
            self.add_in_lane(lane, numerators, &d, minus);
        }
    }

    /// `d` is twice the product of the two points' `z`.
    #[inline(always)]
    fn add_in_lane(&mut self, lane: usize, other: &Addend, d: &Tight, minus: Mask) {
        // Negating a point exchanges `y + x` with `y − x`. It also negates `c`, which exchanges `f` with `g`.
        let minus = Bit::of_lane(minus, lane);
        let (y_plus_x, y_minus_x) =
            minus.swap(&relax(&other.y_plus_x.0[lane]), &relax(&other.y_minus_x.0[lane]));
        let (x, y) = (&self.x.0[lane], &self.y.0[lane]);
        let (a, b) = (mul(&sub(y, x), &y_minus_x), mul(&add(y, x), &y_plus_x));
        let c = mul(&relax(&self.t.0[lane]), &relax(&other.two_d_t.0[lane]));
        let (e, h) = (sub(&b, &a), add(&b, &a));
        let (f, g) = minus.swap(&sub(d, &c), &add(d, &c));
        self.x.0[lane] = mul(&e, &f);
        self.y.0[lane] = mul(&g, &h);
        self.z.0[lane] = mul(&g, &f);
        self.t.0[lane] = mul(&e, &h);
    }

    /// Doubles `n` times.
    pub fn double(&mut self, n: usize) {
        self.double_lanes(LANES, n);
    }

    /// `2ⁿ·self`, where all lanes hold the same point. Only one is computed.
    pub fn doubled_alike(mut self, n: usize) -> Self {
        self.double_lanes(1, n);
        self.broadcast(0)
    }

    /// Doubles the first `lanes` lanes `n` times. Doubling does not read `t`, so only the last makes it.
    fn double_lanes(&mut self, lanes: usize, n: usize) {
        for left in (0..n).rev() {
            for lane in 0..lanes.min(LANES) {
                let (x, y, z) = (&self.x.0[lane], &self.y.0[lane], &self.z.0[lane]);
                let (xx, yy, zz) = (square(&relax(x)), square(&relax(y)), square(&relax(z)));
                let (g, h) = (sub(&xx, &yy), add(&xx, &yy));
                let e = sub(&carry(&h), &square(&add(x, y)));
                let f = add(&carry(&add(&zz, &zz)), &carry(&g));
                self.x.0[lane] = mul(&e, &f);
                self.y.0[lane] = mul(&g, &h);
                self.z.0[lane] = mul(&g, &f);
                if left == 0 {
                    self.t.0[lane] = mul(&e, &h);
                }
            }
        }
    }
}
