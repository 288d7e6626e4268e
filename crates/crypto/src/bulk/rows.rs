//! A batch as a matrix of encoded points.

use std::{ops::Range, sync::Arc};

use parmix_simd::{Backend, Column, Points};
use rayon::prelude::*;

use super::roots::{PAGE, Roots};
use crate::{
    Error, Result,
    group::{self, Word},
};

/// One or more rows of encoded points, all of one length.
#[derive(Clone, Copy)]
pub(crate) struct Rows<'a> {
    words: &'a [Word],
    columns: usize,
    /// The cached roots of the batch, and the number that the first of these rows has in it.
    roots: Option<(&'a Roots, usize)>,
}

impl<'a> Rows<'a> {
    /// Rows are numbered with 32 bits, like members.
    pub fn new(bytes: &'a [u8], columns: usize) -> Result<Self> {
        match bytes.as_chunks() {
            (words @ [_, ..], [])
                if words.len().is_multiple_of(columns)
                    && u32::try_from(words.len() / columns).is_ok() =>
            {
                Ok(Self { words, columns, roots: None })
            }
            _ => Err(Error::Length),
        }
    }

    /// Refuses `bytes` unless they are as many rows as these, of `columns` points each.
    pub fn alike<'b>(&self, bytes: &'b [u8], columns: usize) -> Result<Rows<'b>> {
        let rows = Rows::new(bytes, columns)?;
        if rows.len() == self.len() { Ok(rows) } else { Err(Error::Length) }
    }

    pub fn len(&self) -> usize {
        self.words.len() / self.columns
    }

    pub fn columns(&self) -> usize {
        self.columns
    }

    pub fn bytes(&self) -> &'a [u8] {
        self.words.as_flattened()
    }

    /// Runs `work` on these rows, and caches what makes decoding them again cheaper.
    pub fn keeping_roots<T>(self, work: impl FnOnce(Rows) -> T) -> T {
        let is_useful = Backend::get() != Backend::PORTABLE;
        work(self.with_roots(&is_useful.then(|| Roots::kept(self.words, self.columns)).flatten()))
    }

    /// Decodes these rows, only to cache their roots.
    pub fn find_roots(self) -> Result<()> {
        self.keeping_roots(|rows| {
            let pages = rows.chunks(PAGE).filter(|page| page.roots.is_some());
            pages.try_for_each(|page| (0..page.columns).try_for_each(|j| page.decode(j).map(drop)))
        })
    }

    /// Caches the `root` of each row and column, for whoever has them without decoding.
    pub fn keep_roots(self, root: impl Fn(usize, usize) -> Word + Sync) {
        self.keeping_roots(|rows| {
            rows.chunks(PAGE).for_each(|rows| {
                let Some((roots, first)) = rows.roots else { return };
                for column in 0..rows.columns {
                    roots.with(column, first..first + rows.len(), |roots| {
                        roots.iter_mut().zip(first..).for_each(|(it, row)| *it = root(row, column));
                    });
                }
            });
        });
    }

    /// As [`Rows::keep_roots`], for `roots` that lie as these rows' words do.
    pub fn keep_all_roots(self, roots: &[Word]) {
        self.keep_roots(|row, j| roots.get(row * self.columns + j).copied().unwrap_or_default());
    }

    /// Runs `work` on these rows, with what [`Rows::keeping_roots`] cached, and then drops that.
    pub fn spending_roots<T>(self, work: impl FnOnce(Rows) -> T) -> T {
        work(self.with_roots(&self.take_roots()))
    }

    /// Takes what [`Rows::keeping_roots`] cached out of the cache.
    pub fn take_roots(&self) -> Option<Arc<Roots>> {
        Roots::taken(self.words, self.columns)
    }

    pub fn with_roots(self, roots: &'a Option<Arc<Roots>>) -> Self {
        Self { roots: roots.as_deref().map(|roots| (roots, 0)), ..self }
    }

    /// Whether there are cached roots for these `rows`, and decoding finds nothing to correct.
    #[cfg(test)]
    pub fn has_right_roots(&self, column: usize, rows: Range<usize>) -> bool {
        let Some((roots, 0)) = self.roots else { return false };
        let cached = || roots.with(column, rows.clone(), |roots| roots.to_vec());
        let before = cached();
        self.decode_padded(column, rows.clone()).is_ok() && cached() == before
    }

    pub fn decode(&self, column: usize) -> Result<Points> {
        self.decode_padded(column, 0..self.len())
    }

    /// Part of a column. Rows beyond the last hold the identity.
    pub fn decode_padded(&self, column: usize, rows: Range<usize>) -> Result<Points> {
        let words = self.column(column, rows.clone());
        let decode = |roots: &mut _| Backend::get().decode_with_roots(words, roots);
        let points = match self.roots {
            Some((roots, first)) => {
                roots.with(column, first + rows.start..first + rows.end, decode)
            }
            None => decode(&mut []),
        };
        points.ok_or(Error::Point)
    }

    /// As [`Rows::decode_padded`], and cheaper if many of these points are equal, as plaintexts are.
    pub fn decode_repeating(&self, column: usize, rows: Range<usize>) -> Result<Points> {
        let words = self.column(column, rows.clone());
        let (distinct, places) = group::without_repeats(words.iter());
        if 4 * distinct.len() > 3 * rows.len() {
            return self.decode_padded(column, rows);
        }
        let mut found = vec![Word::default(); distinct.len()];
        Backend::get()
            .decode_with_roots(distinct.as_slice().into(), &mut found)
            .ok_or(Error::Point)?;
        let mut roots =
            Vec::from_iter(places.iter().filter_map(|place| found.get(*place).copied()));
        Backend::get().decode_with_roots(words, &mut roots).ok_or(Error::Point)
    }

    fn column(&self, column: usize, rows: Range<usize>) -> Column<'a> {
        let words = self.words.get(rows.start * self.columns + column..).unwrap_or_default();
        Column { words, stride: self.columns, len: rows.len() }
    }

    pub fn chunks(&self, rows: usize) -> impl IndexedParallelIterator<Item = Self> + use<'a> {
        let all = *self;
        let chunks = self.words.par_chunks(rows * self.columns).enumerate();
        chunks.map(move |(index, words)| all.part(words, index * rows))
    }

    /// Chunk `index` of [`Rows::chunks`].
    pub fn chunk(&self, rows: usize, index: usize) -> Result<Self> {
        let words = self.words.chunks(rows * self.columns).nth(index).ok_or(Error::Length)?;
        Ok(self.part(words, index * rows))
    }

    /// `words` must be these rows from number `start` on.
    fn part(self, words: &'a [Word], start: usize) -> Self {
        Self { words, roots: self.roots.map(|(roots, first)| (roots, first + start)), ..self }
    }
}

/// Writes `columns` side by side into `rows`.
pub(super) fn interleave(columns: &[impl AsRef<[Word]>], rows: &mut [Word]) {
    for (j, column) in columns.iter().enumerate() {
        let cells = rows.iter_mut().skip(j).step_by(columns.len());
        cells.zip(column.as_ref()).for_each(|(cell, word)| *cell = *word);
    }
}
