//! The instructions of the floating-point field, on unknowns.
//!
//! All rests on two facts about IEEE 754 doubles with rounding to nearest:
//!
//! 1. A multiple of `2ᵘ` that is at most `2⁵³⁺ᵘ` in size is a double, so it is not rounded.
//! 2. From `2⁵²⁺ᵘ` to `2⁵³⁺ᵘ`, the doubles are exactly the multiples of `2ᵘ`.

#![allow(non_camel_case_types, reason = "these stand in for the names in `std::arch`")]

use num_traits::float::FloatCore;

use crate::{
    avx2::field::{Fe, Wide, limbs},
    proof::{self, Form},
};

/// A constant in all four lanes, or else NaN and the number of a register.
pub type __m256d = [f64; 4];
pub const _CMP_EQ_OQ: i32 = 0;

/// Whether `mul_sum` carries the sum before it multiplies.
pub const CARRIES_A_SUM_FIRST: bool = false;

fn value(vector: __m256d) -> Form {
    if vector[0].is_nan() {
        return proof::load(vector[1] as u64);
    }
    assert_eq!(vector, [vector[0]; 4]);
    let (mantissa, exponent, sign) = vector[0].integer_decode();
    Form::constant(i128::from(mantissa) * i128::from(sign)).shifted(if mantissa == 0 {
        0
    } else {
        exponent.into()
    })
}

fn vector(value: Form) -> __m256d {
    [f64::NAN, proof::store(value) as f64, 0.0, 0.0]
}

/// The double nearest to `exact`.
fn round(exact: Form) -> __m256d {
    // The constant term only picks which fact to use. z3 must prove that the fact applies.
    let constant = exact.constant_term();
    let unit = constant.magnitude().map(|it| it - 52).filter(|&unit| unit > exact.unit());
    let in_range = |unit: i64| (-900..900).contains(&unit);
    assert!(in_range(unit.unwrap_or(exact.unit())), "an exponent is near its limit");
    let Some(unit) = unit else {
        let units = exact.shifted(-exact.unit());
        proof::require_within("a result needs no rounding", &units, (-1 << 53, 1 << 53));
        return vector(exact);
    };
    let units = exact.shifted(-unit);
    proof::require_within("a sum stays near its rounder", &units, (1 << 52, 1 << 53));
    let offset = constant.shifted(-unit);
    proof::require_integer("a rounder is a double", &offset);
    vector(constant + proof::nearest(&(units - offset)).shifted(unit))
}

pub fn element(limbs: [Form; 6]) -> Fe {
    Fe([limbs.map(vector); 2])
}

pub fn limbs_of(wide: Wide) -> [Form; 6] {
    let [low, high] = limbs::registers(wide).map(|half| half.map(value));
    assert_eq!(low, high, "the two halves are computed alike");
    low
}

pub fn _mm256_add_pd(a: __m256d, b: __m256d) -> __m256d {
    round(value(a) + value(b))
}

pub fn _mm256_sub_pd(a: __m256d, b: __m256d) -> __m256d {
    round(value(a) - value(b))
}

pub fn _mm256_mul_pd(a: __m256d, b: __m256d) -> __m256d {
    round(value(a).times(&value(b)))
}

pub fn _mm256_fmadd_pd(a: __m256d, b: __m256d, c: __m256d) -> __m256d {
    round(value(a).times(&value(b)) + value(c))
}

pub fn _mm256_floor_pd(a: __m256d) -> __m256d {
    vector(proof::floor(&value(a)))
}

// The rest only move or compare limbs, and no proof calls them.

pub fn _mm256_and_si256(_: __m256d, _: __m256d) -> __m256d {
    unreachable!()
}

pub use _mm256_and_si256 as _mm256_cmpeq_epi64;

pub fn _mm256_blendv_pd(_: __m256d, _: __m256d, _: __m256d) -> __m256d {
    unreachable!()
}

pub fn _mm256_cmp_pd<const HOW: i32>(_: __m256d, _: __m256d) -> __m256d {
    unreachable!()
}

pub fn _mm256_movemask_pd(_: __m256d) -> i32 {
    unreachable!()
}

pub fn _mm256_set1_epi64x(_: i64) -> __m256d {
    unreachable!()
}

pub fn _mm256_set1_pd(_: f64) -> __m256d {
    unreachable!()
}
