//! One integer modulo `p = 2²⁵⁵ − 19`: the proved routines of `fiat-crypto`, made to return their results.
//!
//! The types hold the bounds. A product takes [`Loose`] factors and is [`Tight`]; a sum takes tight terms
//! and is loose. This backend never computes on a limb itself. It only copies and selects whole elements.

use std::{array::from_fn, hint::black_box};

#[cfg(not(target_pointer_width = "64"))]
use fiat_crypto::curve25519_32 as proved;
#[cfg(target_pointer_width = "64")]
use fiat_crypto::curve25519_64 as proved;
pub use proved::{
    fiat_25519_loose_field_element as Loose, fiat_25519_tight_field_element as Tight,
};

use crate::{Mask, Word};

#[cfg(target_pointer_width = "64")]
pub type Limb = u64;
#[cfg(not(target_pointer_width = "64"))]
pub type Limb = u32;

pub const LIMBS: usize = size_of::<Tight>() / size_of::<Limb>();

/// Defines `$name` as a call of `$routine` on a fresh `$result`.
macro_rules! returning {
    ($name:ident($($argument:ident: $type:ty),*) -> $result:ident = $routine:ident) => {
        #[inline(always)]
        pub const fn $name($($argument: &$type),*) -> $result {
            let mut result = $result([0; LIMBS]);
            proved::$routine(&mut result, $($argument),*);
            result
        }
    };
}

returning!(add(a: Tight, b: Tight) -> Loose = fiat_25519_add);
returning!(sub(a: Tight, b: Tight) -> Loose = fiat_25519_sub);
returning!(mul(a: Loose, b: Loose) -> Tight = fiat_25519_carry_mul);
returning!(square(a: Loose) -> Tight = fiat_25519_carry_square);
returning!(carry(a: Loose) -> Tight = fiat_25519_carry);
returning!(relax(a: Tight) -> Loose = fiat_25519_relax);

/// The low 255 bits of `word`.
#[inline]
pub const fn read(mut word: Word) -> Tight {
    // The routine is proved only for a clear top bit.
    word[31] &= 0x7f;
    let mut element = Tight([0; LIMBS]);
    proved::fiat_25519_from_bytes(&mut element, &word);
    element
}

/// The canonical encoding.
#[inline]
pub fn write(element: &Tight) -> Word {
    let mut word = Word::default();
    proved::fiat_25519_to_bytes(&mut word, element);
    word
}

/// One secret bit, as a limb of all ones or all zeros. It is opaque, so that the compiler cannot branch on it.
#[derive(Clone, Copy)]
pub struct Bit(Limb);

impl Bit {
    #[inline(always)]
    pub fn of_lane(mask: Mask, lane: usize) -> Self {
        Self(black_box(Limb::from(mask >> lane & 1).wrapping_neg()))
    }

    /// `one` if the bit is set, and otherwise `zero`.
    #[inline(always)]
    #[expect(clippy::indexing_slicing, reason = "limbs are counted by a constant loop")]
    pub fn pick(self, zero: &[Limb; LIMBS], one: &[Limb; LIMBS]) -> [Limb; LIMBS] {
        from_fn(|k| zero[k] ^ (zero[k] ^ one[k]) & self.0)
    }

    /// `(b, a)` if the bit is set, and otherwise `(a, b)`.
    #[inline(always)]
    pub fn swap(self, a: &Loose, b: &Loose) -> (Loose, Loose) {
        (Loose(self.pick(&a.0, &b.0)), Loose(self.pick(&b.0, &a.0)))
    }
}
