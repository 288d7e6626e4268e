//! How a batch is cut into the paper's matrix, and how long that makes the proof.

use crate::{PublicKey, elgamal::Blocks, group::WORD};

/// More blocks make a shorter proof and a slower prover; `journal/shuffle-blocks.md` has figures.
pub(super) const MOST_BLOCKS: usize = 8;
/// The Hadamard product argument needs two vectors.
const FEWEST_BLOCKS: usize = 2;
/// A batch gets a block for every so many rows. Shorter blocks would save few bytes.
const ROWS_FOR_A_BLOCK: usize = 64;
/// From this width on, two blocks in place of eight add at most a ninth to a shuffle's bytes.
const WIDE: usize = 16;

/// `m` blocks of `n` rows. What the batch does not fill is padding.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Shape {
    pub m: usize,
    pub n: usize,
}

impl Shape {
    pub fn of(key: &PublicKey, rows: usize) -> Self {
        key.blocks().shape(rows, key.width())
    }

    /// The number of rows with the padding.
    pub fn len(self) -> usize {
        self.m * self.n
    }
}

/// [`Blocks::proof_len`] under the default rule.
pub fn proof_len(rows: usize, width: usize) -> usize {
    Blocks::default().proof_len(rows, width)
}

impl Blocks {
    pub(super) fn shape(self, rows: usize, width: usize) -> Shape {
        let most =
            if self == Self::ByRowsAndWidth && width >= WIDE { FEWEST_BLOCKS } else { MOST_BLOCKS };
        let m = (rows / ROWS_FOR_A_BLOCK).clamp(FEWEST_BLOCKS, most);
        Shape { m, n: rows.div_ceil(m) }
    }

    /// The size of the proof for `rows` ciphertexts of this width.
    pub fn proof_len(self, rows: usize, width: usize) -> usize {
        let Shape { m, n } = self.shape(rows, width);
        let reduction = 2 * m;
        let hadamard = m - 1;
        let zero = (2 + 2 * m) + (2 * n + 3);
        let product = 3 + (2 * n + 2);
        let multi_exponentiation = 1 + (2 * m - 1) * (width + 2) + (n + width + 3);
        WORD * (reduction + hadamard + zero + product + multi_exponentiation)
    }
}
