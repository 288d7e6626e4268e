//! Eight integers modulo `p = 2²⁵⁵ − 19`, in five limbs of 51 bits. The notes prove the bounds.

#![expect(clippy::indexing_slicing, reason = "limbs are counted by constant loops")]

use bytemuck::{must_cast, must_cast_ref};
use macro_rules_attribute::apply;

use super::arch::{
    __m512i, _mm512_add_epi64 as add, _mm512_and_si512 as and, _mm512_cmpeq_epi64_mask as equal,
    _mm512_madd52hi_epu64 as add_high, _mm512_madd52lo_epu64 as add_low,
    _mm512_mask_blend_epi64 as blend, _mm512_mullo_epi64 as times, _mm512_set1_epi64,
    _mm512_srli_epi64 as shift_right, _mm512_sub_epi64 as sub, _mm512_test_epi64_mask as overlap,
};
use super::vectorised;
use crate::{LANES, Mask};

/// Vectors whose square roots are taken side by side. One alone would wait for its own results.
pub const ABREAST: usize = 2;

const LOW_51: u64 = (1 << 51) - 1;
const ZERO: __m512i = splat(0);
const NINETEEN: __m512i = splat(19);
const LIMB: __m512i = splat(LOW_51);

/// `2¹¹·p`. Each limb is above any of a [`Wide`], so subtracting from it never borrows.
const BIAS: [__m512i; 5] = {
    let (first, other) = (splat((LOW_51 - 18) << 11), splat(LOW_51 << 11));
    [first, other, other, other, other]
};

const fn splat(value: u64) -> __m512i {
    must_cast([value; LANES])
}

/// The limbs of the low 255 bits of a number.
const fn cut([a, b, c, d]: [u64; 4]) -> [u64; 5] {
    let [b, c, d, e] = [a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12];
    [a & LOW_51, b & LOW_51, c & LOW_51, d & LOW_51, e & LOW_51]
}

/// Field elements whose limbs are below `2⁵¹ + 2¹⁸`.
#[derive(Clone, Copy)]
pub struct Fe(pub [__m512i; 5]);

/// Field elements whose limbs are below `2⁶¹`: too long to multiply, but fit to add or subtract.
#[derive(Clone, Copy)]
pub struct Wide([__m512i; 5]);

impl From<Fe> for Wide {
    #[inline]
    fn from(element: Fe) -> Self {
        Self(element.0)
    }
}

impl Fe {
    /// A number below `2²⁵⁵` in every lane. Its lowest 64 bits come first.
    pub const fn constant(number: [u64; 4]) -> Self {
        let [a, b, c, d, e] = cut(number);
        Self([splat(a), splat(b), splat(c), splat(d), splat(e)])
    }

    /// The element of one lane, in all.
    #[inline]
    #[apply(vectorised)]
    pub fn broadcast(&self, lane: usize) -> Self {
        let limbs: &[[i64; LANES]; 5] = must_cast_ref(&self.0);
        let mut all = [ZERO; 5];
        for k in 0..5 {
            all[k] = _mm512_set1_epi64(limbs[k][lane % LANES]);
        }
        Self(all)
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[apply(vectorised)]
    pub fn or_where(&self, mask: Mask, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(&other.0) {
            *limb = blend(mask, *limb, *other);
        }
        Self(limbs)
    }

    #[inline]
    #[apply(vectorised)]
    pub fn twice(&self) -> Wide {
        let mut limbs = self.0;
        for limb in &mut limbs {
            *limb = add(*limb, *limb);
        }
        Wide(limbs)
    }

    /// A product splits at bit 52 and limbs at bit 51, so the high halves count twice.
    #[inline]
    #[apply(vectorised)]
    pub fn mul_wide(&self, other: &Self) -> Wide {
        let (a, b) = (&self.0, &other.0);
        let mut z = [ZERO; 10];
        for i in 0..5 {
            for j in 0..5 {
                z[i + j + 1] = add_high(z[i + j + 1], a[i], b[j]);
            }
        }
        double(&mut z);
        for i in 0..5 {
            for j in 0..5 {
                z[i + j] = add_low(z[i + j], a[i], b[j]);
            }
        }
        fold(&z)
    }

    /// `self·(y + x)`
    #[inline]
    #[apply(vectorised)]
    pub fn mul_sum(&self, y: &Self, x: &Self) -> Wide {
        self.mul_wide(&y.add(x))
    }

    /// `self·(y − x)`
    #[inline]
    #[apply(vectorised)]
    pub fn mul_difference(&self, y: &Self, x: &Self) -> Wide {
        self.mul_wide(&y.sub(x))
    }

    /// As in [`Fe::mul_wide`], and the products of two different limbs count twice again.
    #[inline]
    #[apply(vectorised)]
    pub fn square_wide(&self) -> Wide {
        const PAIRS: [(usize, usize); 10] =
            [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];
        let a = &self.0;
        let mut z = [ZERO; 10];
        for (i, j) in PAIRS {
            z[i + j + 1] = add_high(z[i + j + 1], a[i], a[j]);
        }
        double(&mut z);
        for (i, j) in PAIRS {
            z[i + j] = add_low(z[i + j], a[i], a[j]);
        }
        for i in 0..5 {
            z[2 * i + 1] = add_high(z[2 * i + 1], a[i], a[i]);
        }
        double(&mut z);
        for i in 0..5 {
            z[2 * i] = add_low(z[2 * i], a[i], a[i]);
        }
        fold(&z)
    }

    /// RFC 9496 calls the odd elements negative.
    #[inline]
    #[apply(vectorised)]
    pub fn is_negative(&self) -> Mask {
        overlap(self.canonical().0[0], splat(1))
    }

    #[inline]
    #[apply(vectorised)]
    pub fn same_limbs(&self, other: &Self) -> Mask {
        let mut same = Mask::MAX;
        for k in 0..5 {
            same &= equal(self.0[k], other.0[k]);
        }
        same
    }

    /// The value is below `2p`, so `p` comes off once if adding 19 reaches bit 255.
    #[inline]
    #[apply(vectorised)]
    pub fn canonical(&self) -> Self {
        let mut reaches = NINETEEN;
        for limb in self.0 {
            reaches = shift_right::<51>(add(limb, reaches));
        }
        let mut carry = add_low(ZERO, reaches, NINETEEN);
        let mut limbs = self.0;
        for limb in &mut limbs {
            let sum = add(*limb, carry);
            (*limb, carry) = (and(sum, LIMB), shift_right::<51>(sum));
        }
        Self(limbs)
    }
}

impl Wide {
    #[inline]
    #[apply(vectorised)]
    pub fn carry(&self) -> Fe {
        carry(self.0)
    }

    #[inline]
    #[apply(vectorised)]
    pub fn add(&self, other: &Self) -> Fe {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(&other.0) {
            *limb = add(*limb, *other);
        }
        carry(limbs)
    }

    #[inline]
    #[apply(vectorised)]
    pub fn sub(&self, other: &Self) -> Fe {
        let mut limbs = self.0;
        for k in 0..5 {
            limbs[k] = add(limbs[k], sub(BIAS[k], other.0[k]));
        }
        carry(limbs)
    }
}

#[inline]
#[apply(vectorised)]
fn double(columns: &mut [__m512i; 10]) {
    for column in columns {
        *column = add(*column, *column);
    }
}

/// Ten columns into five, since `2²⁵⁵ = 19`.
#[inline]
#[apply(vectorised)]
fn fold(z: &[__m512i; 10]) -> Wide {
    let mut limbs = [ZERO; 5];
    for k in 0..5 {
        limbs[k] = add(z[k], times(z[k + 5], NINETEEN));
    }
    Wide(limbs)
}

/// Every limb hands its top 13 bits to the next, all at once. Any limbs will do.
#[inline]
#[apply(vectorised)]
fn carry(z: [__m512i; 5]) -> Fe {
    let mut limbs = [add_low(and(z[0], LIMB), shift_right::<51>(z[4]), NINETEEN); 5];
    for k in 1..5 {
        limbs[k] = add(and(z[k], LIMB), shift_right::<51>(z[k - 1]));
    }
    Fe(limbs)
}

#[cfg(test)]
pub mod limbs;
