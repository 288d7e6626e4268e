//! Eight integers modulo `p = 2²⁵⁵ − 19`, by the proved routines of `fiat-crypto`.
//!
//! The types hold the bounds: an [`Fe`] is tight, and a [`Factor`] is loose. Nothing here computes on a limb. It
//! only copies and selects whole elements.

#![expect(
    clippy::indexing_slicing,
    clippy::needless_range_loop,
    reason = "lanes and limbs are counted by constant loops"
)]

use std::array::from_fn;

use bytemuck::must_cast;
use fiat_crypto::curve25519_32::{
    self as proved, fiat_25519_loose_field_element as Loose,
    fiat_25519_tight_field_element as Tight,
};

use crate::{LANES, Mask, Word};

/// Vectors whose square roots are taken side by side. The eight lanes of one keep the multiplier busy.
pub const ABREAST: usize = 1;
pub const LIMBS: usize = 10;

/// The limbs of one element.
pub type Limbs = [u32; LIMBS];
/// For each limb, that limb of every lane.
type Rows = [[u32; LANES]; LIMBS];

#[derive(Clone, Copy)]
pub struct Fe(pub Rows);

/// Sums and differences that are fit to multiply or to carry, and for nothing else.
struct Factor(Rows);

/// What the other fields leave uncarried. Here every product is carried already.
#[derive(Clone, Copy)]
pub struct Wide(Fe);

impl From<Fe> for Wide {
    #[inline]
    fn from(element: Fe) -> Self {
        Self(element)
    }
}

/// The rows whose lanes `$routine` makes from those of its arguments.
///
/// A long routine must be named in only one place. Otherwise the compiler will not inline it, and so cannot use
/// vectors.
macro_rules! in_each_lane {
    ($routine:ident($($kind:ident($argument:expr)),*) -> $result:ident) => {{
        let mut rows = [[0; LANES]; LIMBS];
        for lane in 0..LANES {
            let mut result = $result([0; LIMBS]);
            proved::$routine(&mut result, $(&$kind(limbs_of($argument, lane))),*);
            for k in 0..LIMBS {
                rows[k][lane] = result.0[k];
            }
        }
        rows
    }};
}

#[inline(always)]
pub fn limbs_of(rows: &Rows, lane: usize) -> Limbs {
    let mut limbs = [0; LIMBS];
    for k in 0..LIMBS {
        limbs[k] = rows[k][lane];
    }
    limbs
}

/// Either factor may be loose, and so may be tight.
#[inline(never)]
fn product(a: &Rows, b: &Rows) -> Wide {
    Wide(Fe(in_each_lane!(fiat_25519_carry_mul(Loose(a), Loose(b)) -> Tight)))
}

impl Factor {
    #[inline(always)]
    fn sum(a: &Fe, b: &Fe) -> Self {
        Self(in_each_lane!(fiat_25519_add(Tight(&a.0), Tight(&b.0)) -> Loose))
    }

    #[inline(always)]
    fn difference(a: &Fe, b: &Fe) -> Self {
        Self(in_each_lane!(fiat_25519_sub(Tight(&a.0), Tight(&b.0)) -> Loose))
    }

    #[inline(never)]
    fn carry(&self) -> Fe {
        Fe(in_each_lane!(fiat_25519_carry(Loose(&self.0)) -> Tight))
    }
}

/// The low 255 bits of `word`.
const fn read(mut word: Word) -> Limbs {
    // The routine is proved only for a clear top bit.
    word[31] &= 0x7f;
    let mut element = Tight([0; LIMBS]);
    proved::fiat_25519_from_bytes(&mut element, &word);
    element.0
}

fn mask_of(bit_of: impl Fn(usize) -> bool) -> Mask {
    let mut mask = 0;
    for lane in 0..LANES {
        mask |= Mask::from(bit_of(lane)) << lane;
    }
    mask
}

impl Fe {
    /// A number below `2²⁵⁵` in every lane. Its lowest 64 bits come first.
    pub const fn constant([a, b, c, d]: [u64; 4]) -> Self {
        let limbs = read(must_cast([a.to_le(), b.to_le(), c.to_le(), d.to_le()]));
        let (mut rows, mut k) = ([[0; LANES]; LIMBS], 0);
        while k < LIMBS {
            rows[k] = [limbs[k]; LANES];
            k += 1;
        }
        Self(rows)
    }

    /// The elements with these limbs, each of which must be those of an [`Fe`].
    #[inline]
    pub fn of_lanes(lanes: [&Limbs; LANES]) -> Self {
        let mut rows = [[0; LANES]; LIMBS];
        for k in 0..LIMBS {
            for lane in 0..LANES {
                rows[k][lane] = lanes[lane][k];
            }
        }
        Self(rows)
    }

    /// Up to eight public words, with zero for the rest, and which lanes held a number below `p`.
    pub fn read(words: &[Word]) -> (Self, Mask) {
        let words: [Word; LANES] = from_fn(|lane| words.get(lane).copied().unwrap_or_default());
        let element = Self::of_lanes(words.map(read).each_ref());
        let canonical = element.write();
        (element, mask_of(|lane| canonical[lane] == words[lane]))
    }

    #[inline(never)]
    pub fn write(&self) -> [Word; LANES] {
        let mut words = [Word::default(); LANES];
        for (lane, word) in words.iter_mut().enumerate() {
            proved::fiat_25519_to_bytes(word, &Tight(limbs_of(&self.0, lane)));
        }
        words
    }

    /// The element of one lane, in all.
    #[inline]
    pub fn broadcast(&self, lane: usize) -> Self {
        Self(self.0.map(|row| [row[lane % LANES]; LANES]))
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    pub fn or_where(&self, mask: Mask, other: &Self) -> Self {
        let is_other: [u32; LANES] = from_fn(|lane| u32::from(mask >> lane & 1).wrapping_neg());
        let mut rows = self.0;
        for k in 0..LIMBS {
            for lane in 0..LANES {
                rows[k][lane] ^= (rows[k][lane] ^ other.0[k][lane]) & is_other[lane];
            }
        }
        Self(rows)
    }

    #[inline]
    pub fn twice(&self) -> Wide {
        Wide(self.add(self))
    }

    #[inline]
    pub fn mul_wide(&self, other: &Self) -> Wide {
        product(&self.0, &other.0)
    }

    /// `self·(y + x)`
    pub fn mul_sum(&self, y: &Self, x: &Self) -> Wide {
        product(&self.0, &Factor::sum(y, x).0)
    }

    /// `self·(y − x)`
    pub fn mul_difference(&self, y: &Self, x: &Self) -> Wide {
        product(&self.0, &Factor::difference(y, x).0)
    }

    #[inline(never)]
    pub fn square_wide(&self) -> Wide {
        Wide(Self(in_each_lane!(fiat_25519_carry_square(Loose(&self.0)) -> Tight)))
    }

    /// RFC 9496 calls the odd elements negative.
    pub fn is_negative(&self) -> Mask {
        let words = self.write();
        mask_of(|lane| words[lane][0] & 1 == 1)
    }

    pub fn same_limbs(&self, other: &Self) -> Mask {
        mask_of(|lane| limbs_of(&self.0, lane) == limbs_of(&other.0, lane))
    }

    pub fn canonical(&self) -> Self {
        Self::of_lanes(self.write().map(read).each_ref())
    }
}

impl Wide {
    #[inline]
    pub fn carry(&self) -> Fe {
        self.0
    }

    #[inline(never)]
    pub fn add(&self, other: &Self) -> Fe {
        Factor::sum(&self.0, &other.0).carry()
    }

    #[inline(never)]
    pub fn sub(&self, other: &Self) -> Fe {
        Factor::difference(&self.0, &other.0).carry()
    }
}
