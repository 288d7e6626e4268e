//! Eight integers modulo `p = 2²⁵⁵ − 19`, each in the tight form of `fiat-crypto`.

#![expect(clippy::indexing_slicing, reason = "lanes are counted by constant loops")]

use std::{array::from_fn, hint::black_box};

use bytemuck::must_cast;

use super::fiat::{self, Bit, Tight, add, carry, mul, relax, square, sub};
use crate::{LANES, Mask, Word};

/// Vectors whose square roots are taken side by side. The eight lanes of one keep the multiplier busy.
pub const ABREAST: usize = 1;

#[derive(Clone, Copy)]
pub struct Fe(pub [Tight; LANES]);

/// What the other fields leave uncarried. Here every product is carried already.
#[derive(Clone, Copy)]
pub struct Wide(Fe);

impl From<Fe> for Wide {
    #[inline]
    fn from(element: Fe) -> Self {
        Self(element)
    }
}

/// The mask whose bit for each lane is `bit_of(lane)`, which must be 0 or 1.
#[inline]
fn mask_of(bit_of: impl Fn(usize) -> u8) -> Mask {
    let mut mask = 0;
    for lane in 0..LANES {
        mask |= black_box(bit_of(lane)) << lane;
    }
    mask
}

impl Fe {
    /// A number below `2²⁵⁵` in every lane. Its lowest 64 bits come first.
    pub const fn constant([a, b, c, d]: [u64; 4]) -> Self {
        Self([fiat::read(must_cast([a.to_le(), b.to_le(), c.to_le(), d.to_le()])); LANES])
    }

    /// Up to eight public words, with zero for the rest, and which lanes held a number below `p`.
    pub fn read(words: &[Word]) -> (Self, Mask) {
        let word = |lane| words.get(lane).copied().unwrap_or_default();
        let element = Self(from_fn(|lane| fiat::read(word(lane))));
        (element, mask_of(|lane| (fiat::write(&element.0[lane]) == word(lane)).into()))
    }

    pub fn write(&self) -> [Word; LANES] {
        self.0.each_ref().map(fiat::write)
    }

    /// The element of one lane, in all.
    #[inline]
    pub fn broadcast(&self, lane: usize) -> Self {
        Self([self.0[lane % LANES]; LANES])
    }

    /// `other` in the lanes of `mask`, and `self` in the rest.
    pub fn or_where(&self, mask: Mask, other: &Self) -> Self {
        let mut picked = *self;
        for (lane, element) in picked.0.iter_mut().enumerate() {
            element.0 = Bit::of_lane(mask, lane).pick(&element.0, &other.0[lane].0);
        }
        picked
    }

    #[inline]
    pub fn twice(&self) -> Wide {
        Wide(self.add(self))
    }

    pub fn mul_wide(&self, other: &Self) -> Wide {
        Wide::of_lanes(|lane| mul(&relax(&self.0[lane]), &relax(&other.0[lane])))
    }

    /// `self·(y + x)`
    pub fn mul_sum(&self, y: &Self, x: &Self) -> Wide {
        Wide::of_lanes(|lane| mul(&relax(&self.0[lane]), &add(&y.0[lane], &x.0[lane])))
    }

    /// `self·(y − x)`
    pub fn mul_difference(&self, y: &Self, x: &Self) -> Wide {
        Wide::of_lanes(|lane| mul(&relax(&self.0[lane]), &sub(&y.0[lane], &x.0[lane])))
    }

    #[inline]
    pub fn square_wide(&self) -> Wide {
        Wide::of_lanes(|lane| square(&relax(&self.0[lane])))
    }

    /// RFC 9496 calls the odd elements negative.
    pub fn is_negative(&self) -> Mask {
        mask_of(|lane| fiat::write(&self.0[lane])[0] & 1)
    }

    pub fn same_limbs(&self, other: &Self) -> Mask {
        mask_of(|lane| {
            let mut differing = 0;
            for (own, other) in self.0[lane].0.iter().zip(other.0[lane].0) {
                differing |= own ^ other;
            }
            (differing == 0).into()
        })
    }

    pub fn canonical(&self) -> Self {
        Self(self.write().map(fiat::read))
    }
}

impl Wide {
    /// A loop, since the compiler does not inline a whole product into `from_fn`.
    #[inline(always)]
    fn of_lanes(element_of: impl Fn(usize) -> Tight) -> Self {
        let mut elements = Fe::ZERO;
        for (lane, element) in elements.0.iter_mut().enumerate() {
            *element = element_of(lane);
        }
        Self(elements)
    }

    #[inline]
    pub fn carry(&self) -> Fe {
        self.0
    }

    #[inline]
    pub fn add(&self, Self(other): &Self) -> Fe {
        Self::of_lanes(|lane| carry(&add(&self.0.0[lane], &other.0[lane]))).0
    }

    #[inline]
    pub fn sub(&self, Self(other): &Self) -> Fe {
        Self::of_lanes(|lane| carry(&sub(&self.0.0[lane], &other.0[lane]))).0
    }
}

#[cfg(test)]
#[cfg(target_pointer_width = "64")]
pub mod limbs;
