//! Rows on their way through a sorting network.

use bytemuck::{must_cast, must_cast_ref};
use zeroize::DefaultIsZeroes;

use crate::Word;

/// Two words that move together. They fill one cache line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(align(64))]
pub struct Cell(pub(crate) [u64; 8]);

impl DefaultIsZeroes for Cell {}

impl Cell {
    /// The cell of these words.
    #[inline]
    pub fn new(words: [Word; 2]) -> Self {
        Self(must_cast(words))
    }

    /// What [`Cell::new`] was given.
    #[inline]
    pub fn words(&self) -> &[Word; 2] {
        must_cast_ref(&self.0)
    }
}

/// Consecutive rows, with their secret keys.
pub struct Run<'a> {
    /// One for each row, all different.
    pub keys: &'a mut [u128],
    /// Row after row.
    pub cells: &'a mut [Cell],
    /// The number of cells in a row.
    pub columns: usize,
}

impl Run<'_> {
    /// The rows before `row`, and the rest.
    #[inline]
    pub fn split_at(&mut self, row: usize) -> (Run<'_>, Run<'_>) {
        Run { keys: self.keys, cells: self.cells, columns: self.columns }.into_parts(row)
    }

    #[inline(always)]
    pub(crate) fn into_parts(self, row: usize) -> (Self, Self) {
        let columns = self.columns;
        let (keys, later_keys) = self.keys.split_at_mut(row);
        let (cells, later_cells) = self.cells.split_at_mut(row * columns);
        (Run { keys, cells, columns }, Run { keys: later_keys, cells: later_cells, columns })
    }
}
