//! The instructions of the IFMA field, on unknowns. Each claims that it neither wraps nor ignores a bit.

#![allow(non_camel_case_types, reason = "these stand in for the names in `std::arch`")]

use crate::{
    ifma::field::{Fe, Wide, limbs},
    proof::{self, Form},
};

/// A constant in all eight lanes, or else the number of a register and then a different number.
pub type __m512i = [u64; 8];

/// Whether `mul_sum` carries the sum before it multiplies.
pub const CARRIES_A_SUM_FIRST: bool = true;

const MAX_FACTOR: i128 = (1 << 52) - 1;

fn value(vector: __m512i) -> Form {
    if vector == [vector[0]; 8] { Form::constant(vector[0]) } else { proof::load(vector[0]) }
}

fn vector(value: Form) -> __m512i {
    proof::require_within("a result fits 64 bits", &value, (0, u64::MAX.into()));
    [proof::store(value), u64::MAX, 0, 0, 0, 0, 0, 0]
}

/// The bits of `value` below `bit`, and those from there on.
fn split(value: Form, bit: u32) -> (Form, Form) {
    let high = proof::floor(&value.shifted(-i64::from(bit)));
    (value - high.shifted(bit.into()), high)
}

fn halves_of_product(a: __m512i, b: __m512i) -> (Form, Form) {
    let (a, b) = (value(a), value(b));
    for factor in [&a, &b] {
        proof::require_within("a factor fits 52 bits", factor, (0, MAX_FACTOR));
    }
    let product = a.times(&b);
    proof::assume_product_within(&product, MAX_FACTOR);
    split(product, 52)
}

pub fn element(limbs: [Form; 5]) -> Fe {
    Fe(std::array::from_fn(|k| vector(limbs[k].shifted(-(limbs::PLACE[k] as i64)))))
}

pub fn limbs_of(wide: Wide) -> [Form; 5] {
    std::array::from_fn(|k| value(limbs::registers(wide)[k]).shifted(limbs::PLACE[k] as i64))
}

pub fn _mm512_add_epi64(a: __m512i, b: __m512i) -> __m512i {
    vector(value(a) + value(b))
}

pub fn _mm512_sub_epi64(a: __m512i, b: __m512i) -> __m512i {
    vector(value(a) - value(b))
}

pub fn _mm512_mullo_epi64(a: __m512i, b: __m512i) -> __m512i {
    vector(value(a).times(&value(b)))
}

pub fn _mm512_madd52lo_epu64(sum: __m512i, a: __m512i, b: __m512i) -> __m512i {
    vector(value(sum) + halves_of_product(a, b).0)
}

pub fn _mm512_madd52hi_epu64(sum: __m512i, a: __m512i, b: __m512i) -> __m512i {
    vector(value(sum) + halves_of_product(a, b).1)
}

pub fn _mm512_and_si512(a: __m512i, mask: __m512i) -> __m512i {
    assert!(mask == [mask[0]; 8] && (mask[0] + 1).is_power_of_two(), "a mask keeps the low bits");
    vector(split(value(a), mask[0].count_ones()).0)
}

pub fn _mm512_srli_epi64<const BITS: u32>(a: __m512i) -> __m512i {
    vector(split(value(a), BITS).1)
}

// The rest only move or compare limbs, and no proof calls them.

pub fn _mm512_cmpeq_epi64_mask(_: __m512i, _: __m512i) -> u8 {
    unreachable!()
}

pub use _mm512_cmpeq_epi64_mask as _mm512_test_epi64_mask;

pub fn _mm512_mask_blend_epi64(_: u8, _: __m512i, _: __m512i) -> __m512i {
    unreachable!()
}

pub fn _mm512_set1_epi64(_: i64) -> __m512i {
    unreachable!()
}
