//! How a blob is cut into pieces, which travel and are checked one by one.

use std::ops::{BitAnd, BitOr, Range, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_protocol::Blob;

use crate::tuning::download::MIN_PIECE_BYTES;

const MAX_PIECES: usize = 256;

/// The pieces of one blob. All but the last have the same length, which is a power of two, so that each is a
/// subtree of the blob's hash.
#[derive(Clone, Copy)]
pub struct Pieces {
    blob_len: u64,
    piece_len: u64,
}

impl Pieces {
    /// The pieces of `blob`.
    pub fn of(blob: Blob) -> Self {
        let piece_len = blob.len.div_ceil(MAX_PIECES as u64).next_power_of_two();
        Self { blob_len: blob.len, piece_len: piece_len.max(MIN_PIECE_BYTES) }
    }

    /// How many there are. An empty blob has one.
    pub fn count(self) -> usize {
        self.blob_len.div_ceil(self.piece_len).max(1) as usize
    }

    /// The length of every piece but the last.
    pub fn full_len(self) -> u64 {
        self.piece_len
    }

    /// Where a piece lies in the blob.
    pub fn bytes(self, piece: usize) -> Range<u64> {
        let start = |piece: usize| self.piece_len.saturating_mul(piece as u64).min(self.blob_len);
        start(piece)..start(piece + 1)
    }

    /// The length of a piece.
    pub fn len_of(self, piece: usize) -> u64 {
        self.bytes(piece).end - self.bytes(piece).start
    }

    pub(super) fn all(self) -> PieceSet {
        PieceSet::of(0..self.count())
    }
}

/// Some of a blob's pieces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PieceSet([u64; MAX_PIECES / 64]);

impl PieceSet {
    pub(super) fn of(pieces: Range<usize>) -> Self {
        let below = |end: usize, word: usize| {
            1u64.checked_shl(end.saturating_sub(64 * word) as u32).unwrap_or(0).wrapping_sub(1)
        };
        Self(std::array::from_fn(|word| below(pieces.end, word) & !below(pieces.start, word)))
    }

    /// Whether it has this piece.
    pub fn contains(self, piece: usize) -> bool {
        self.0.get(piece / 64).is_some_and(|word| word >> (piece % 64) & 1 == 1)
    }

    pub(super) fn count(self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub(super) fn is_empty(self) -> bool {
        self == Self::default()
    }

    /// Up to `most` consecutive pieces, from the first at or after `start`, or else from the first of all.
    pub(super) fn run(self, start: usize, most: usize) -> Option<Range<usize>> {
        let first = (start..MAX_PIECES).chain(0..start).find(|&piece| self.contains(piece))?;
        let len = (first..first + most).take_while(|&piece| self.contains(piece)).count();
        Some(first..first + len)
    }

    fn zip(mut self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own = combine(*own, other));
        self
    }
}

impl BitOr for PieceSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        self.zip(other, |own, other| own | other)
    }
}

impl BitAnd for PieceSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        self.zip(other, |own, other| own & other)
    }
}

impl Sub for PieceSet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self.zip(other, |own, other| own & !other)
    }
}
