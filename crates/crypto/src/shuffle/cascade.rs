//! Checking shuffles that follow each other, with one sum over each layer where there would be two.

use curve25519_dalek::{RistrettoPoint, Scalar};

use super::{Argument, Slot, groth, open_proof, verify};
use crate::{Digest, PublicKey, Result, bulk, group::require, scalars::combine};

/// With this many bits, `σ + γ·e` has sixteen digits of 13 bits.
const COIN_BITS: u32 = 78;

/// Shuffles of which each takes the output of the one before. Only [`Cascade::finish`] says that they hold.
///
/// A failure names no shuffle. To find the false one, [`verify`] each.
#[must_use = "no shuffle of it has been found right yet"]
pub struct Cascade<'a, B> {
    key: &'a PublicKey,
    layer: B,
    digest: Digest,
    /// What the shuffles so far say about `layer`.
    claim: Option<Claim>,
}

/// In each column, `Σ weights[i]·Cᵢ` is this one of `sums`.
struct Claim {
    weights: Vec<Scalar>,
    sums: Vec<RistrettoPoint>,
}

impl<'a, B: AsRef<[u8]>> Cascade<'a, B> {
    /// Begins with the `input` of the first shuffle.
    pub fn new(key: &'a PublicKey, input: B) -> Self {
        Self { key, digest: Digest::of_bulk(input.as_ref()), layer: input, claim: None }
    }

    /// Adds the next shuffle, and drops its input.
    ///
    /// **`coin` must be random, and drawn after this shuffle and those before it were fixed.** Provers who knew it
    /// could make errors that cancel, and a hash of the record can be tried again and again.
    pub fn push(self, slot: &Slot, output: B, proof: &[u8], coin: [u8; 16]) -> Result<Self> {
        let Self { key, layer, digest: input_digest, claim } = self;
        if key.argument() != Argument::Groth {
            verify(slot, key, layer.as_ref(), output.as_ref(), proof)?;
            return Ok(Self { key, layer: output, digest: Digest::default(), claim: None });
        }
        let input = key.rows(layer.as_ref())?;
        input.alike(output.as_ref(), input.columns())?;
        let digest = Digest::of_bulk(output.as_ref());
        let verifier = open_proof(slot, key, input.len(), [&input_digest, &digest], proof)?;
        let equation = groth::verify(verifier, key, input.len())?;

        let sums_by = |weights| input.spending_roots(|input| bulk::column_sums(input, weights));
        let input_sums = match claim {
            None => sums_by(&equation.input_weights)?,
            // If the claim is false, this is off by its error over `γ`, which the next shuffle could not foresee.
            Some(Claim { weights, sums }) => {
                let gamma = Scalar::from(u128::from_le_bytes(coin) >> (u128::BITS - COIN_BITS));
                let merged = combine(&[Scalar::ONE, gamma], &[&weights, &equation.input_weights]);
                drop(weights);
                let (merged, inverse) = (sums_by(&merged)?, gamma.invert());
                require(gamma != Scalar::ZERO)?;
                merged
                    .iter()
                    .zip(sums)
                    .map(|(merged, claimed)| (merged - claimed) * inverse)
                    .collect()
            }
        };
        let sums = input_sums.iter().zip(&equation.constants).map(|(sum, it)| sum + it).collect();
        let claim = Some(Claim { weights: equation.output_weights, sums });
        Ok(Self { key, layer: output, digest, claim })
    }

    /// Succeeds if every shuffle holds. A false one among `K` passes with a chance below `K·2⁻⁷⁸`.
    pub fn finish(self) -> Result<()> {
        let Some(Claim { weights, sums }) = self.claim else { return Ok(()) };
        let last = self.key.rows(self.layer.as_ref())?;
        require(last.keeping_roots(|last| bulk::column_sums(last, &weights))? == sums)
    }
}
