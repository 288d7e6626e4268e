//! Arithmetic modulo `ℓ` in constant time, with a scalar in each lane.
//!
//! A scalar has ten limbs of 26 bits, so that hundreds of products add up with no carry. The loops over lanes are
//! plain Rust, which the compiler turns into each backend's multiplication of 32 bits.

#![expect(clippy::indexing_slicing, reason = "limbs and lanes are counted by constant loops")]

use curve25519_dalek::Scalar;
use zeroize::Zeroizing;

use super::{apply, vectorised};
use crate::{
    LANES,
    scalar_vector::{BITS, Eight, LIMBS, MASK, ScalarVector, limbs},
};

/// The limbs of `ℓ`.
const ORDER: [u32; LIMBS] =
    [0xf5d3ed, 0x98c697, 0x1cd6581, 0x37a8bde, 0x14def9, 0x0, 0x0, 0x0, 0x0, 0x40000];
/// `−1/ℓ` modulo `2²⁶`.
const MINUS_INVERSE: u32 = 0x2547e1b;
/// A product adds less than `10·2⁵²` to a limb, so this many fit in 64 bits.
const UNCARRIED_PRODUCTS: usize = 256;
/// This many products with factors below `2²⁵³` stay below `2⁵¹³`, as [`reduce`] needs.
const MOST_TERMS: usize = 64;

/// Sums of products, with no carries.
type Wide = [[u64; LANES]; 2 * LIMBS];

/// A loop that is written out. The compiler would not unroll it, and would keep the sums in memory.
macro_rules! for_each_limb {
    ($i:ident => $body:block) => {
        for_each_limb!($i => $body, 0 1 2 3 4 5 6 7 8 9)
    };
    ($i:ident => $body:block, $($limb:literal)*) => {
        $({
            let $i: usize = $limb;
            $body
        })*
    };
}

/// Montgomery's `R`, which is `2²⁶⁰`.
fn radix() -> Scalar {
    let root = Scalar::from(1_u128 << (BITS * LIMBS / 4));
    root * root * root * root
}

fn in_all_lanes(scalar: &Scalar) -> Eight {
    limbs(scalar).map(|limb| [limb; LANES])
}

#[apply(vectorised)]
pub fn scalar_products(a: &ScalarVector, b: &ScalarVector) -> ScalarVector {
    let radix_squared = in_all_lanes(&(radix() * radix()));
    let mut products = ScalarVector::zeros(a.len.min(b.len));
    for ((product, a), b) in products.eights.iter_mut().zip(&*a.eights).zip(&*b.eights) {
        *product = sum_over_radix([(&sum_over_radix([(a, b)]), &radix_squared)]);
    }
    products
}

#[apply(vectorised)]
pub fn combine_scalars(factors: &[Scalar], vectors: &[&ScalarVector]) -> ScalarVector {
    assert!(vectors.len() <= MOST_TERMS, "more terms would overflow");
    let radix = radix();
    let factors = factors.iter().map(|factor| in_all_lanes(&(factor * radix)));
    let factors = Vec::from_iter(factors);
    let mut sums = ScalarVector::zeros(vectors.iter().map(|it| it.len).min().unwrap_or(0));
    for (index, sum) in sums.eights.iter_mut().enumerate() {
        *sum = sum_over_radix(factors.iter().zip(vectors.iter().map(|it| &it.eights[index])));
    }
    sums
}

#[apply(vectorised)]
pub fn dot_scalars(pairs: &[(&ScalarVector, &ScalarVector)]) -> Scalar {
    let mut totals = Zeroizing::new([0_u128; 2 * LIMBS]);
    for (a, b) in pairs {
        assert_eq!(a.len, b.len, "lanes beyond the end of a vector must meet zeros");
        for (a, b) in a.eights.chunks(UNCARRIED_PRODUCTS).zip(b.eights.chunks(UNCARRIED_PRODUCTS)) {
            for (total, lanes) in totals.iter_mut().zip(sum_of_products(a.iter().zip(b))) {
                *total += lanes.into_iter().map(u128::from).sum::<u128>();
            }
        }
    }
    let base = Scalar::from(1_u32 << BITS);
    totals.iter().rfold(Scalar::ZERO, |higher, total| higher * base + Scalar::from(*total))
}

#[inline]
#[apply(vectorised)]
fn sum_over_radix<'a>(pairs: impl IntoIterator<Item = (&'a Eight, &'a Eight)>) -> Eight {
    reduce(sum_of_products(pairs))
}

#[inline]
#[apply(vectorised)]
fn sum_of_products<'a>(pairs: impl IntoIterator<Item = (&'a Eight, &'a Eight)>) -> Wide {
    let mut sum = [[0; LANES]; 2 * LIMBS];
    for (a, b) in pairs {
        for_each_limb!(i => {
            for j in 0..LIMBS {
                add_product(&mut sum[i + j], &a[i], &b[j]);
            }
        });
    }
    sum
}

/// `wide/R`, below `2²⁵⁴` if `wide` is below `2⁵¹³`.
#[inline]
#[apply(vectorised)]
fn reduce(mut wide: Wide) -> Eight {
    for_each_limb!(i => {
        let quotient = wide[i].map(|limb| (limb as u32).wrapping_mul(MINUS_INVERSE) & MASK);
        for j in 0..LIMBS {
            add_product(&mut wide[i + j], &quotient, &[ORDER[j]; LANES]);
        }
        carry(&mut wide, i);
    });
    (LIMBS..2 * LIMBS - 1).for_each(|i| carry(&mut wide, i));
    std::array::from_fn(|i| wide[LIMBS + i].map(|limb| limb as u32 & MASK))
}

// Nothing here can overflow. Wrapping keeps checks, which would branch on secrets, out of every profile.

#[inline(always)]
fn add_product(sum: &mut [u64; LANES], a: &[u32; LANES], b: &[u32; LANES]) {
    for lane in 0..LANES {
        sum[lane] = sum[lane].wrapping_add(u64::from(a[lane]) * u64::from(b[lane]));
    }
}

#[inline(always)]
fn carry(wide: &mut Wide, from: usize) {
    wide[from + 1] = std::array::from_fn(|k| wide[from + 1][k].wrapping_add(wide[from][k] >> BITS));
}
