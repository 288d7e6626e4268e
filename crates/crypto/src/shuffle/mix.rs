//! Making a shuffle's output, in constant time.
//!
//! Rows are re-encrypted in the order of the input, which is public. A sorting network then moves
//! the encoded results to their secret places.

use parmix_simd::{Cell, taint};
use zeroize::Zeroizing;

use super::shape::Shape;
use crate::{
    PublicKey, Result,
    bulk::{Rows, secret},
    oblivious,
    scalars::Secrets,
    transcript::Transcript,
};

/// A shuffle's output, and the secrets that its proof needs.
pub(crate) struct Mixed {
    pub output: Vec<u8>,
    /// `a`: output row `i` comes from input row `order[i]`.
    pub order: Zeroizing<Vec<u32>>,
    /// The factor that re-encrypted each row of the output.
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
        let factors = randomness.draw(b'r');
        let columns = input.columns();
        let mut rows = Zeroizing::new(vec![Cell::default(); columns * input.len()]);
        secret::mask(input, key.mask_tables(), &factors.clone().scalars(input.len()), &mut rows)?;
        let order = oblivious::permute(sort_keys, &mut rows);

        // A root follows from its point, so in this order it is as public as the output.
        let mut rows = std::mem::take(&mut *rows);
        taint::declassify(rows.as_mut_slice());
        let mut output = Vec::with_capacity(input.bytes().len());
        rows.iter().for_each(|cell| output.extend_from_slice(&cell.words()[0]));
        let root = |row: usize, column: usize| Some(rows.get(row * columns + column)?.words()[1]);
        key.rows(&output)?.keep_roots(|row, column| root(row, column).unwrap_or_default());
        Ok(Self { output, rho: factors.scalars_at(&order), order })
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
