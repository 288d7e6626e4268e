//! Scalars in the form that `curve/scalars.rs` computes with.

#![expect(clippy::indexing_slicing, reason = "limbs and lanes are counted by constant loops")]

use curve25519_dalek::Scalar;
use zeroize::Zeroizing;

use crate::LANES;

pub(crate) const LIMBS: usize = 10;
/// The length of a limb.
pub(crate) const BITS: usize = 26;
pub(crate) const MASK: u32 = (1 << BITS) - 1;

/// Eight numbers below `2²⁵⁴`, limb by limb.
pub(crate) type Eight = [[u32; LANES]; LIMBS];

/// Scalars that lie in lanes, for any backend. Each takes 40 bytes, and is wiped when dropped.
pub struct ScalarVector {
    /// The lanes beyond `len` hold a multiple of the group's order.
    pub(crate) eights: Zeroizing<Vec<Eight>>,
    pub(crate) len: usize,
}

impl ScalarVector {
    pub(crate) fn zeros(len: usize) -> Self {
        Self { eights: vec![Eight::default(); len.div_ceil(LANES)].into(), len }
    }

    /// The scalars, in their order.
    pub fn scalars(&self) -> impl ExactSizeIterator<Item = Scalar> {
        (0..self.len).map(|place| {
            let mut words = [0_u64; 5];
            for (k, lanes) in self.eights[place / LANES].iter().enumerate() {
                let shifted = u128::from(lanes[place % LANES]) << (k * BITS % 64);
                words[k * BITS / 64] |= shifted as u64;
                words[k * BITS / 64 + 1] |= (shifted >> 64) as u64;
            }
            let [a, b, c, d, _] = words;
            Scalar::from_bytes_mod_order(bytemuck::must_cast([a, b, c, d].map(u64::to_le_bytes)))
        })
    }
}

impl From<&[Scalar]> for ScalarVector {
    fn from(scalars: &[Scalar]) -> Self {
        let mut vector = Self::zeros(scalars.len());
        for (eight, scalars) in vector.eights.iter_mut().zip(scalars.chunks(LANES)) {
            for (lane, scalar) in scalars.iter().enumerate() {
                eight.iter_mut().zip(limbs(scalar)).for_each(|(lanes, limb)| lanes[lane] = limb);
            }
        }
        vector
    }
}

#[inline]
pub(crate) fn limbs(scalar: &Scalar) -> [u32; LIMBS] {
    let word =
        |k: usize| scalar.as_bytes().as_chunks().0.get(k).map_or(0, |it| u64::from_le_bytes(*it));
    std::array::from_fn(|k| {
        let two = u128::from(word(k * BITS / 64)) | u128::from(word(k * BITS / 64 + 1)) << 64;
        (two >> (k * BITS % 64)) as u32 & MASK
    })
}
