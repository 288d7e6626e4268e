//! Eight words as field elements, and back, without leaving the registers.

use std::arch::x86_64::{
    __m512i, _mm512_and_si512 as and, _mm512_movepi64_mask as top_bits, _mm512_or_si512 as or,
    _mm512_permutex2var_epi64 as permute, _mm512_set1_epi64, _mm512_slli_epi64 as left,
    _mm512_srli_epi64 as right,
};

use bytemuck::must_cast;
use macro_rules_attribute::apply;

use super::{field::Fe, vectorised};
use crate::{LANES, Mask, Word};

impl Fe {
    /// Up to eight words, with zero for the rest, and which lanes held a number below `p`.
    #[inline]
    #[apply(vectorised)]
    pub fn read(words: &[Word]) -> (Self, Mask) {
        let padded = || std::array::from_fn(|lane| words.get(lane).copied().unwrap_or_default());
        let words: [Word; LANES] = words.first_chunk().copied().unwrap_or_else(padded);
        let [a, b, c, d] = unzip(unzip(must_cast(words)));
        let low = |limb| and(limb, _mm512_set1_epi64((1 << 51) - 1));
        let element = Self([
            low(a),
            low(or(right::<51>(a), left::<13>(b))),
            low(or(right::<38>(b), left::<26>(c))),
            low(or(right::<25>(c), left::<39>(d))),
            low(right::<12>(d)),
        ]);
        (element, element.same_limbs(&element.canonical()) & !top_bits(d))
    }

    #[inline]
    #[apply(vectorised)]
    pub fn write(&self) -> [Word; LANES] {
        let [a, b, c, d, e] = self.canonical().0;
        must_cast(zip(zip([
            or(a, left::<51>(b)),
            or(right::<13>(b), left::<38>(c)),
            or(right::<26>(c), left::<25>(d)),
            or(right::<39>(d), left::<12>(e)),
        ])))
    }
}

/// Of 32 numbers, those in even places and then those in odd places.
#[inline]
#[apply(vectorised)]
fn unzip([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    let [even, odd] = must_cast([[0_u64, 2, 4, 6, 8, 10, 12, 14], [1, 3, 5, 7, 9, 11, 13, 15]]);
    [permute(a, even, b), permute(c, even, d), permute(a, odd, b), permute(c, odd, d)]
}

/// Undoes [`unzip`].
#[inline]
#[apply(vectorised)]
fn zip([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    let [low, high] = must_cast([[0_u64, 8, 1, 9, 2, 10, 3, 11], [4, 12, 5, 13, 6, 14, 7, 15]]);
    [permute(a, low, c), permute(a, high, c), permute(b, low, d), permute(b, high, d)]
}
