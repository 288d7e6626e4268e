//! Eight integers modulo `p = 2²⁵⁵ − 19`, each the sum of six floating-point numbers.
//!
//! Nothing is approximate: whatever is rounded off is also recovered. The notes prove it.

#![expect(clippy::indexing_slicing, reason = "limbs are counted by constant loops")]

use std::hint::black_box;

use bytemuck::{must_cast, must_cast_ref};
use macro_rules_attribute::apply;

use super::arch::{
    __m256d, _CMP_EQ_OQ, _mm256_add_pd as add, _mm256_and_si256, _mm256_blendv_pd as blend,
    _mm256_cmp_pd, _mm256_cmpeq_epi64, _mm256_floor_pd, _mm256_fmadd_pd as mul_add,
    _mm256_movemask_pd, _mm256_mul_pd as mul, _mm256_set1_epi64x, _mm256_set1_pd,
    _mm256_sub_pd as sub,
};
use super::vectorised;
use crate::{LANES, Mask, Word};

/// Vectors whose square roots are taken side by side. The two halves of one keep the processor busy.
pub const ABREAST: usize = 1;

/// Limb `k` is a multiple of `2^PLACE[k]`.
const PLACE: [usize; 7] = [0, 43, 85, 128, 170, 213, 255];

/// Limb `k` is a multiple of `UNIT[k]`.
const UNIT: [f64; 7] = {
    let (mut units, mut k) = ([0.0; 7], 0);
    while k < 7 {
        units[k] = f64::from_bits((1023 + PLACE[k] as u64) << 52);
        k += 1;
    }
    units
};

/// Multiplying by this changes nothing modulo `p`, and brings limb `k + 6` down to limb `k`.
const WRAP: __m256d = splat(19.0 / UNIT[6]);
const ZERO: __m256d = splat(0.0);

/// Numbers near this are `UNIT[k]` apart, so adding it rounds to a multiple of that.
const fn rounder(k: usize) -> __m256d {
    splat((3_u64 << 51) as f64 * UNIT[k])
}

const fn splat(value: f64) -> __m256d {
    must_cast([value; 4])
}

/// The limbs of four lanes.
pub type Half = [__m256d; 6];

/// Field elements whose limb `k` is at most `UNIT[k + 1]` in size.
#[derive(Clone, Copy)]
pub struct Fe(pub [Half; 2]);

/// Field elements whose limb `k` is at most `2⁵¹·UNIT[k]` in size: too long to multiply, but fit to
/// add or subtract.
#[derive(Clone, Copy)]
pub struct Wide([Half; 2]);

impl From<Fe> for Wide {
    #[inline]
    fn from(element: Fe) -> Self {
        Self(element.0)
    }
}

/// The limbs of the low 255 bits of a number.
const fn cut([a, b, c, d]: [u64; 4]) -> [f64; 6] {
    let parts = [a, a >> 43 | b << 21, b >> 21, c, c >> 42 | d << 22, d >> 21];
    let (mut limbs, mut k) = ([0.0; 6], 0);
    while k < 6 {
        limbs[k] = (parts[k] % (1 << (PLACE[k + 1] - PLACE[k]))) as f64 * UNIT[k];
        k += 1;
    }
    limbs
}

impl Fe {
    /// A number below `2²⁵⁵` in every lane. Its lowest 64 bits come first.
    pub const fn constant(number: [u64; 4]) -> Self {
        let [a, b, c, d, e, f] = cut(number);
        Self([[splat(a), splat(b), splat(c), splat(d), splat(e), splat(f)]; 2])
    }

    /// Up to eight words, with zero for the rest, and which lanes held a number below `p`.
    #[apply(vectorised)]
    pub fn read(words: &[Word]) -> (Self, Mask) {
        let mut limbs = [[[0.0; 4]; 6]; 2];
        let mut top_bits = 0;
        for (lane, word) in words.iter().take(LANES).enumerate() {
            for (k, limb) in cut(must_cast(*word)).into_iter().enumerate() {
                limbs[lane / 4][k][lane % 4] = limb;
            }
            top_bits |= (word[31] >> 7) << lane;
        }
        let element = Self(must_cast(limbs));
        (element, element.same_limbs(&element.canonical()) & !top_bits)
    }

    #[apply(vectorised)]
    pub fn write(&self) -> [Word; LANES] {
        // Added to its rounder, a limb is the low bits of the sum. A cast to an integer may branch.
        let mut halves = self.canonical().0;
        for limbs in &mut halves {
            for (k, limb) in limbs.iter_mut().enumerate() {
                *limb = add(*limb, rounder(k));
            }
        }
        let limbs: [[[u64; 4]; 6]; 2] = must_cast(halves);
        std::array::from_fn(|lane| {
            let [a, b, c, d, e, f] =
                std::array::from_fn(|k| limbs[lane / 4][k][lane % 4] % (1 << 43));
            must_cast([a | b << 43, b >> 21 | c << 21, d | e << 42, e >> 22 | f << 21])
        })
    }

    /// The element of one lane, in all.
    #[inline]
    #[apply(vectorised)]
    pub fn broadcast(&self, lane: usize) -> Self {
        let limbs: &[[f64; 4]; 6] = must_cast_ref(&self.0[lane / 4 % 2]);
        let mut all = [ZERO; 6];
        for k in 0..6 {
            all[k] = _mm256_set1_pd(limbs[k][lane % 4]);
        }
        Self([all; 2])
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[apply(vectorised)]
    pub fn or_where(&self, mask: Mask, other: &Self) -> Self {
        let [low, high] = lane_masks(mask);
        Self([
            each_limb(&self.0[0], &other.0[0], |a, b| blend(a, b, low)),
            each_limb(&self.0[1], &other.0[1], |a, b| blend(a, b, high)),
        ])
    }

    #[inline]
    #[apply(vectorised)]
    pub fn twice(&self) -> Wide {
        Wide(each(&self.0, &self.0, |a, b| add(a, b)))
    }

    #[inline]
    #[apply(vectorised)]
    pub fn mul_wide(&self, other: &Self) -> Wide {
        Wide([product(&self.0[0], &other.0[0]), product(&self.0[1], &other.0[1])])
    }

    /// `self·(y + x)`. One factor may be twice as large as an [`Fe`], so the sum needs no carry.
    #[inline]
    #[apply(vectorised)]
    pub fn mul_sum(&self, y: &Self, x: &Self) -> Wide {
        self.mul_wide(&Self(each(&y.0, &x.0, |y, x| add(y, x))))
    }

    /// `self·(y − x)`
    #[inline]
    #[apply(vectorised)]
    pub fn mul_difference(&self, y: &Self, x: &Self) -> Wide {
        self.mul_wide(&Self(each(&y.0, &x.0, |y, x| sub(y, x))))
    }

    #[inline]
    #[apply(vectorised)]
    pub fn square_wide(&self) -> Wide {
        Wide([square(&self.0[0]), square(&self.0[1])])
    }

    /// RFC 9496 calls the odd elements negative.
    #[inline]
    #[apply(vectorised)]
    pub fn is_negative(&self) -> Mask {
        let [[low, ..], [high, ..]] = self.canonical().0;
        !(equal(low, floor(low, 2.0)) | equal(high, floor(high, 2.0)) << 4)
    }

    #[inline]
    #[apply(vectorised)]
    pub fn same_limbs(&self, other: &Self) -> Mask {
        let mut same = Mask::MAX;
        for k in 0..6 {
            same &= equal(self.0[0][k], other.0[0][k]) | equal(self.0[1][k], other.0[1][k]) << 4;
        }
        same
    }

    /// After a carry the value lies between `−p` and `p`, so `p` is added once if it is negative.
    #[apply(vectorised)]
    pub fn canonical(&self) -> Self {
        let mut halves = carry(&self.0).0;
        for limbs in &mut halves {
            let mut borrow = ZERO;
            for k in 0..6 {
                borrow = floor(add(limbs[k], borrow), UNIT[k + 1]);
            }
            borrow = mul(borrow, WRAP);
            for k in 0..6 {
                let sum = add(limbs[k], borrow);
                borrow = floor(sum, UNIT[k + 1]);
                limbs[k] = sub(sum, borrow);
            }
        }
        Self(halves)
    }
}

impl Wide {
    #[inline]
    #[apply(vectorised)]
    pub fn carry(&self) -> Fe {
        carry(&self.0)
    }

    #[inline]
    #[apply(vectorised)]
    pub fn add(&self, other: &Self) -> Fe {
        carry(&each(&self.0, &other.0, |a, b| add(a, b)))
    }

    #[inline]
    #[apply(vectorised)]
    pub fn sub(&self, other: &Self) -> Fe {
        carry(&each(&self.0, &other.0, |a, b| sub(a, b)))
    }
}

/// All ones in the lanes of `mask`, and zero in the rest.
#[inline]
#[apply(vectorised)]
pub fn lane_masks(mask: Mask) -> [__m256d; 2] {
    let [low, high] = must_cast([1_u64, 2, 4, 8, 16, 32, 64, 128]);
    let mask = _mm256_set1_epi64x(mask.into());
    let has = |bit| _mm256_cmpeq_epi64(_mm256_and_si256(mask, bit), bit);
    must_cast([has(low), has(high)])
}

/// A sum of products, held exactly as `high − rounder + low`.
#[derive(Clone, Copy)]
struct Column {
    high: __m256d,
    low: __m256d,
}

impl Column {
    /// Adding `−0.0` changes nothing at all, so the compiler leaves it out.
    const EMPTY: [Self; 6] = {
        let (mut columns, mut k) = ([Self { high: ZERO, low: splat(-0.0) }; 6], 0);
        while k < 6 {
            columns[k].high = rounder(k + 1);
            k += 1;
        }
        columns
    };

    /// The first multiplication rounds `a·b`, and the second finds what that lost.
    #[inline]
    #[apply(vectorised)]
    fn add(&mut self, a: __m256d, b: __m256d) {
        let high = mul_add(a, b, self.high);
        *self = Self { high, low: add(self.low, mul_add(a, b, sub(self.high, high))) };
    }
}

#[inline(never)]
#[apply(vectorised)]
fn product(a: &Half, b: &Half) -> Half {
    // A vector on the stack makes the compiler align it. Spills that straddle cache lines are slow.
    black_box(ZERO);
    let mut z = Column::EMPTY;
    for i in 0..6 {
        for j in 0..6 {
            z[(i + j) % 6].add(if i + j < 6 { a[i] } else { mul(a[i], WRAP) }, b[j]);
        }
    }
    gather(&z)
}

/// The products of two different limbs count twice.
#[inline]
#[apply(vectorised)]
fn square(a: &Half) -> Half {
    // As in `product`, this aligns the stack.
    black_box(ZERO);
    let mut z = Column::EMPTY;
    for i in 0..6 {
        for j in 0..6 {
            if i <= j {
                let left = if i < j { add(a[i], a[i]) } else { a[i] };
                z[(i + j) % 6].add(left, if i + j < 6 { a[j] } else { mul(a[j], WRAP) });
            }
        }
    }
    gather(&z)
}

/// The high part of each column joins the low part of the next.
#[inline]
#[apply(vectorised)]
fn gather(z: &[Column; 6]) -> Half {
    let mut limbs = [mul_add(sub(z[5].high, rounder(6)), WRAP, z[0].low); 6];
    for k in 1..6 {
        limbs[k] = add(sub(z[k - 1].high, rounder(k)), z[k].low);
    }
    limbs
}

// These take one half at a time. An element fills twelve of the sixteen registers, and the compiler would copy it with a call.

#[inline]
#[apply(vectorised)]
fn carry([low, high]: &[Half; 2]) -> Fe {
    Fe([carry_half(*low), carry_half(*high)])
}

/// Every limb hands the nearest multiple of the next unit to the next limb, all at once.
#[inline]
#[apply(vectorised)]
fn carry_half(mut limbs: Half) -> Half {
    let mut carries = [ZERO; 6];
    for k in 0..6 {
        carries[k] = sub(add(limbs[k], rounder(k + 1)), rounder(k + 1));
        limbs[k] = sub(limbs[k], carries[k]);
    }
    limbs[0] = mul_add(carries[5], WRAP, limbs[0]);
    for k in 1..6 {
        limbs[k] = add(limbs[k], carries[k - 1]);
    }
    limbs
}

#[inline]
#[apply(vectorised)]
fn each(a: &[Half; 2], b: &[Half; 2], with: impl Fn(__m256d, __m256d) -> __m256d) -> [Half; 2] {
    [each_limb(&a[0], &b[0], &with), each_limb(&a[1], &b[1], &with)]
}

#[inline]
#[apply(vectorised)]
fn each_limb(a: &Half, b: &Half, with: impl Fn(__m256d, __m256d) -> __m256d) -> Half {
    let mut limbs = *a;
    for k in 0..6 {
        limbs[k] = with(a[k], b[k]);
    }
    limbs
}

/// Rounds down to a multiple of `unit`, which is a power of two.
#[inline]
#[apply(vectorised)]
fn floor(numbers: __m256d, unit: f64) -> __m256d {
    mul(_mm256_floor_pd(mul(numbers, splat(1.0 / unit))), splat(unit))
}

/// Four bits of a mask.
#[inline]
#[apply(vectorised)]
fn equal(a: __m256d, b: __m256d) -> Mask {
    _mm256_movemask_pd(_mm256_cmp_pd::<_CMP_EQ_OQ>(a, b)) as Mask
}

#[cfg(test)]
pub mod limbs;
