//! Endless pseudorandom bytes, from BLAKE3's extendable output.

use curve25519_dalek::{RistrettoPoint, Scalar};
use rayon::prelude::*;
use subtle::{ConditionallySelectable, ConstantTimeEq};
use zeroize::Zeroizing;

/// Values that one thread reads at a time.
const STRIDE: usize = 4096;

/// BLAKE3 makes its output in blocks of this size, each from a key and the block's number alone.
const BLOCK: usize = 64;

/// A reader of the extendable output of a tagged hash. It is wiped when dropped.
#[derive(Clone)]
pub(crate) struct Stream(Zeroizing<blake3::OutputReader>);

impl Stream {
    pub fn new(tag: &str, seed: &[u8]) -> Self {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(tag));
        Self::of(hasher.update(seed))
    }

    pub fn of(hasher: &blake3::Hasher) -> Self {
        Self(Zeroizing::new(hasher.finalize_xof()))
    }

    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill(bytes);
        #[cfg(test)]
        crate::faults::strike(bytes);
    }

    pub fn bytes<const N: usize>(mut self) -> Zeroizing<[u8; N]> {
        let mut bytes = Zeroizing::new([0; N]);
        self.fill(bytes.as_mut_slice());
        bytes
    }

    /// A point whose logarithm nobody knows.
    pub fn point(self) -> RistrettoPoint {
        RistrettoPoint::from_uniform_bytes(&self.bytes())
    }

    /// A uniform scalar.
    pub fn scalar(self) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&self.bytes())
    }

    /// Uniform scalars, which are wiped when dropped.
    pub fn scalars(self, count: usize) -> Zeroizing<Vec<Scalar>> {
        Zeroizing::new(self.values(count, Scalar::from_bytes_mod_order_wide))
    }

    /// Scalars below 2¹²⁸. They fold many equations into one, more cheaply than uniform ones.
    pub fn weights(self, count: usize) -> Vec<Scalar> {
        self.values(count, |bytes| Scalar::from(u128::from_le_bytes(*bytes)))
    }

    /// Uniform scalars below `2^bits`, from 20 bytes each. They are wiped when dropped.
    pub fn short_scalars(self, count: usize, bits: u32) -> Zeroizing<Vec<Scalar>> {
        let kept = |place: u32| ((1_u16 << bits.saturating_sub(8 * place).min(8)) - 1) as u8;
        let mask: [u8; 32] = std::array::from_fn(|place| kept(place as u32));
        Zeroizing::new(self.values(count, |bytes: &[u8; 20]| {
            let mut word = mask;
            word.iter_mut().zip(bytes).for_each(|(kept, byte)| *kept &= byte);
            Scalar::from_bytes_mod_order(word)
        }))
    }

    /// Numbers below 2¹²⁸, which are wiped when dropped.
    pub fn numbers(self, count: usize) -> Zeroizing<Vec<u128>> {
        Zeroizing::new(self.values(count, |bytes| u128::from_le_bytes(*bytes)))
    }

    /// The [`Stream::weights`] at secret `positions`.
    ///
    /// Each is computed from its position, since looking it up would reveal the position.
    pub fn weights_at(self, positions: &[u32]) -> Zeroizing<Vec<Scalar>> {
        let weight = |stream: &mut Self, &at: &u32| {
            let mut weight = 0;
            for (candidate, place) in stream.block(at / 4).as_chunks().0.iter().zip(0..) {
                weight.conditional_assign(&u128::from_le_bytes(*candidate), (at % 4).ct_eq(&place));
            }
            Scalar::from(weight)
        };
        let positions = positions.par_iter().with_min_len(STRIDE);
        Zeroizing::new(positions.map_init(|| self.clone(), weight).collect())
    }

    /// A keyed hash of `number`, in constant time.
    fn block(&mut self, number: u32) -> [u8; BLOCK] {
        let mut block = [0; BLOCK];
        self.0.set_position(u64::from(number) * BLOCK as u64);
        self.fill(&mut block);
        block
    }

    /// Value `i` comes from bytes `N·i..N·(i+1)`, whichever thread reads them.
    fn values<T: Copy + Default + Send, const N: usize>(
        self,
        count: usize,
        convert: impl Fn(&[u8; N]) -> T + Sync,
    ) -> Vec<T> {
        let mut values = vec![T::default(); count];
        let read = |(part, values): (usize, &mut [T])| {
            let mut stream = self.clone();
            stream.0.set_position((part * STRIDE * N) as u64);
            let mut bytes = Zeroizing::new(vec![[0; N]; values.len()]);
            stream.fill(bytes.as_flattened_mut());
            values.iter_mut().zip(bytes.iter()).for_each(|(value, bytes)| *value = convert(bytes));
        };
        // Small proofs must not queue behind a shuffle that keeps the pool busy.
        if count <= STRIDE {
            read((0, &mut values));
        } else {
            values.par_chunks_mut(STRIDE).enumerate().for_each(read);
        }
        values
    }
}
