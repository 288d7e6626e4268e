//! How a batch is cut into blocks, and how long that makes the proof.

use crate::{PublicKey, elgamal::Argument, group::WORD};

/// Masks and responses are below 2 to this power. It makes twelve digits of 13 bits in a verifier's sum.
pub(super) const MASK_BITS: u32 = 155;
/// The size of a response.
pub(super) const RESPONSE: usize = MASK_BITS.div_ceil(8) as usize;

/// The Hadamard product argument needs two vectors.
const FEWEST_BLOCKS: usize = 2;
/// Each block more costs the prover a product of scalars for every row, and beyond these saves under a byte.
const MOST_BLOCKS: usize = 32;
/// A block has at least so many times as many rows as there are blocks. That about balances a cost for each block
/// against one for each row of a block; `journal/groths-argument.md` has figures.
const ASPECT: usize = 16;

/// Bayer and Groth's argument has a block for every so many rows.
const OLD_ROWS_FOR_A_BLOCK: usize = 64;
pub(super) const OLD_MOST_BLOCKS: usize = 8;
/// From this width on, version 4 has two blocks.
const OLD_WIDE: usize = 16;

/// `m` blocks of `n` rows. What the batch does not fill is padding.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Shape {
    pub m: usize,
    pub n: usize,
}

impl Shape {
    pub fn of(key: &PublicKey, rows: usize) -> Self {
        key.argument().shape(rows, key.width())
    }

    /// The number of rows with the padding.
    pub fn len(self) -> usize {
        self.m * self.n
    }

    /// The bytes that the number of any row fits in.
    pub fn place_bytes(self) -> usize {
        self.len().ilog2() as usize / 8 + 1
    }
}

/// [`Argument::proof_len`] for the present argument.
pub fn proof_len(rows: usize, width: usize) -> usize {
    Argument::default().proof_len(rows, width)
}

impl Argument {
    pub(super) fn shape(self, rows: usize, width: usize) -> Shape {
        let m = match self {
            Self::Groth => (rows / ASPECT).isqrt().clamp(FEWEST_BLOCKS, MOST_BLOCKS),
            Self::BayerGroth4 if width >= OLD_WIDE => FEWEST_BLOCKS,
            Self::BayerGroth3 | Self::BayerGroth4 => {
                (rows / OLD_ROWS_FOR_A_BLOCK).clamp(FEWEST_BLOCKS, OLD_MOST_BLOCKS)
            }
        };
        Shape { m, n: rows.div_ceil(m) }
    }

    /// The size of the proof for `rows` ciphertexts of this width.
    pub fn proof_len(self, rows: usize, width: usize) -> usize {
        let Shape { m, n } = self.shape(rows, width);
        let commitments = 2 * m;
        let hadamard = m - 1;
        let zero = (2 + 2 * m) + (2 * n + 3);
        let product = 3 + (2 * n + 2);
        let about_ciphertexts = match self {
            Self::Groth => (width + 1) + (m * n * RESPONSE).div_ceil(WORD) + 1,
            Self::BayerGroth3 | Self::BayerGroth4 => {
                1 + (2 * m - 1) * (width + 2) + (n + width + 3)
            }
        };
        WORD * (commitments + hadamard + zero + product + about_ciphertexts)
    }
}
