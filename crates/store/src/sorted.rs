//! A copy of a track's rows in which those of each batch lie together.
//!
//! A batch has rows on nearly every page of its track's file. With many batches, reading all of that for each would cost
//! more than mixing them.

use std::{fs::File, sync::Arc};

use parmix_protocol::store::StoreError;

use crate::pages::{Content, NamedFile, Pages, Shape};

/// Each batch has one page in memory while the copy is made.
const PAGE_BYTES: usize = 64 << 10;
const IN_NO_BATCH: u16 = u16::MAX;

/// Whether to copy so many `batches`, which together have `rows` of a file's `all_rows`.
///
/// Every batch must wait for the copy, which one thread makes. So for all rows it pays only from 32 batches on, and for
/// the few rows of late batches much sooner.
pub(crate) fn pays(batches: usize, rows: usize, all_rows: usize) -> bool {
    batches as u64 >= 4 + 28 * rows as u64 / all_rows.max(1) as u64
}

/// Batch after batch, and within a batch in board order.
pub(crate) struct Sorted(Vec<Pages>);

impl Sorted {
    /// Reads `rows` once. It uses no other thread, so its caller may hold a lock that a rayon job could wait for.
    pub fn new(file: NamedFile, rows: &Pages, batches: &[Vec<u32>]) -> Result<Self, StoreError> {
        let count = batches.iter().flatten().max().map_or(0, |&last| last as usize + 1);
        let shape = Shape { record_len: rows.record_len(), page_bytes: PAGE_BYTES };
        let (mut batch_of, file) = (vec![IN_NO_BATCH; count], Arc::new(file));
        let (mut copies, mut start) = (Vec::new(), 0);
        for (position, batch) in (0..).zip(batches) {
            for &number in batch {
                *batch_of.get_mut(number as usize).expect("none is past the last") = position;
            }
            copies.push(Pages::new(file.clone(), start, shape, Content::default()));
            start += (batch.len() * shape.record_len) as u64;
        }
        rows.visit(count, |number, row| {
            let copy = batch_of.get(number).and_then(|&at| copies.get(usize::from(at)));
            copy.map_or(Ok(()), |copy| copy.append(row))
        })?;
        Ok(Self(copies))
    }

    /// The one file that all batches share.
    pub fn file(&self) -> Option<&File> {
        self.0.first().map(Pages::file)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(Pages::count).sum()
    }

    /// The rows of one of the same `batches`, in its order.
    pub fn rows(&self, batches: &[Vec<u32>], position: usize) -> Result<Vec<u8>, StoreError> {
        let Some((batch, copy)) = batches.iter().zip(&self.0).nth(position) else {
            return Ok(Vec::new());
        };
        let mut places = batch.clone();
        let mut in_board_order = Vec::from_iter(places.iter_mut().map(|place| (*place, place)));
        in_board_order.sort_unstable_by_key(|(number, _)| *number);
        for (row, (_, place)) in (0..).zip(in_board_order) {
            *place = row;
        }
        copy.gather(&places)
    }
}
