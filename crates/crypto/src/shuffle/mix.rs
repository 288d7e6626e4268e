//! Making a shuffle's output, in constant time.
//!
//! Rows are re-encrypted in the order of the input, which is public. A sorting network then moves
//! the encoded results to their secret places.

use curve25519_dalek::Scalar;
use parmix_simd::{Cell, taint};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::shape::Shape;
use crate::{
    PublicKey, Result,
    bulk::{Rows, secret},
    oblivious,
    scalars::{STRIDE, Secrets, dot},
    stream::Stream,
    transcript::Transcript,
};

/// A shuffle's output, and the secrets that its proof needs.
pub(crate) struct Mixed {
    pub output: Vec<u8>,
    /// `a`: output row `i` comes from input row `order[i]`.
    pub order: Zeroizing<Vec<u32>>,
    /// The factor that re-encrypted each row of the input.
    pub rho: Secrets,
}

impl Mixed {
    /// Re-encrypts `input`, and orders its rows by the high 96 bits of `sort_keys`.
    pub fn new(
        key: &PublicKey,
        input: Rows,
        sort_keys: Zeroizing<Vec<u128>>,
        randomness: &mut Transcript,
    ) -> Result<Self> {
        let rho = randomness.draw(b'r').scalars(input.len());
        let columns = input.columns();
        let rows = rayon::iter::repeat_n(Cell::default(), columns * input.len());
        let mut rows = Zeroizing::new(rows.with_min_len(STRIDE).collect::<Vec<_>>());
        secret::mask(input, key.mask_tables(), &rho, &mut rows)?;
        let order = oblivious::permute(sort_keys, &mut rows);

        // A root follows from its point, so in this order it is as public as the output.
        let mut rows = std::mem::take(&mut *rows);
        taint::declassify(rows.as_mut_slice());
        let words = rows.par_iter().with_min_len(STRIDE).map(|cell| cell.words()[0]);
        let output = words.collect::<Vec<_>>().into_flattened();
        let root = |row: usize, column: usize| Some(rows.get(row * columns + column)?.words()[1]);
        key.rows(&output)?.keep_roots(|row, column| root(row, column).unwrap_or_default());
        Ok(Self { output, rho, order })
    }

    /// `Σ e_{aᵢ}·ρᵢ` over the output's rows, which is the same sum in the order of the input.
    pub(super) fn weighted_factor(&self, challenge: Stream) -> Zeroizing<Scalar> {
        let weights = challenge.weights(self.rho.len());
        let parts = (weights.par_chunks(STRIDE), self.rho.par_chunks(STRIDE)).into_par_iter();
        Zeroizing::new(parts.map(|(weights, rho)| dot(weights.iter().zip(rho))).sum())
    }

    /// `a` for all rows of `shape`. The padding stays in its place, and is not re-encrypted.
    pub(super) fn padded_order(&self, shape: Shape) -> Zeroizing<Vec<u32>> {
        let padding = (0..=u32::MAX).take(shape.len()).skip(self.order.len());
        let mut order = Zeroizing::new(Vec::with_capacity(shape.len()));
        order.extend(self.order.iter().copied().chain(padding));
        order
    }
}

#[test]
fn a_shuffler_keeps_the_right_root_for_every_point_of_its_output() {
    use crate::{Digest, RoundId, group::G};

    let key = PublicKey::stand_in(2).unwrap();
    let mut randomness = Transcript::new("test", RoundId(Digest([1; 32])));
    let (input, order) = (G.bytes().repeat(3 * 704), randomness.draw(b'a').numbers(704));
    let mixed = Mixed::new(&key, key.rows(&input).unwrap(), order, &mut randomness).unwrap();
    key.rows(&mixed.output).unwrap().spending_roots(|rows| {
        let are_right = (0..3).all(|column| rows.has_right_roots(column, 0..704));
        assert_eq!(are_right, crate::bulk::arithmetic() != "portable");
    });
}
