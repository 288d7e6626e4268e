//! The mixed addition and the doubling, for the two fields that fill vector registers.

use macro_rules_attribute::apply;

use super::{
    curve::point::{Addend, Point},
    field::{Fe, Wide},
    vectorised,
};
use crate::Mask;

/// The mixed addition, where `$d` is twice the product of the two points' `z`. It is a macro since
/// the compiler will not inline a function this long, and would pass its operands through memory.
macro_rules! add_in_place {
    ($point:ident, $other:ident, $d:expr, $minus:ident) => {
        let Addend { y_plus_x, y_minus_x, two_d_t } = $other;
        let a = y_minus_x.or_where($minus, y_plus_x).mul_difference(&$point.y, &$point.x);
        let b = y_plus_x.or_where($minus, y_minus_x).mul_sum(&$point.y, &$point.x);
        let (e, h) = (b.sub(&a), b.add(&a));
        let (c, d) = ($point.t.mul_wide(two_d_t), $d);
        let (f, g) = (d.sub(&c), d.add(&c));
        $point.t = e.mul(&h);
        $point.z = f.mul(&g);
        $point.x = e.mul(&f.or_where($minus, &g));
        $point.y = g.or_where($minus, &f).mul(&h);
    };
}

impl Point {
    /// Subtracts `other` in the lanes of `minus`, and adds it in the rest.
    #[inline(never)]
    #[apply(vectorised)]
    pub fn add_signed(&mut self, other: &Addend, minus: Mask) {
        add_in_place!(self, other, self.z.twice(), minus);
    }

    /// As [`Point::add_signed`], for points whose `z` is half of `two_z`.
    #[inline(never)]
    #[apply(vectorised)]
    pub fn add_fraction(&mut self, numerators: &Addend, two_z: &Fe, minus: Mask) {
        add_in_place!(self, numerators, self.z.mul_wide(two_z), minus);
    }

    /// `2ⁿ·self`, where all lanes hold the same point. Eight lanes cost no more than one here.
    #[inline]
    #[apply(vectorised)]
    pub fn doubled_alike(self, n: usize) -> Self {
        self.doubled(n)
    }

    /// Doubles `n` times. Doubling does not read `t`, so only the last makes it.
    #[apply(vectorised)]
    pub fn double(&mut self, n: usize) {
        for left in (0..n).rev() {
            let (xx, yy) = (self.x.square_wide(), self.y.square_wide());
            let (g, h) = (xx.sub(&yy), xx.add(&yy));
            let e = Wide::from(h).sub(&self.x.add(&self.y).square_wide());
            let f = self.z.square().twice().add(&g.into());
            (self.x, self.y, self.z) = (e.mul(&f), g.mul(&h), f.mul(&g));
            if left == 0 {
                self.t = e.mul(&h);
            }
        }
    }
}
