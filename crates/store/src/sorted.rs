//! A copy of a track's rows in which those of each batch lie together.
//!
//! A batch has rows on nearly every page of its track's file. With many batches, reading all of that for each would cost
//! more than mixing them.

use parmix_protocol::store::StoreError;

use crate::pages::{NamedFile, Pages, Shape};

/// With fewer batches, a parallel pass for each is done sooner than the copy, which every batch must wait for.
pub(crate) const LEAST_BATCHES: usize = 32;
/// Each batch has one page in memory while the copy is made.
const PAGE_BYTES: usize = 16 << 10;
const IN_NO_BATCH: u16 = u16::MAX;

/// Batch after batch, and within a batch in board order.
pub(crate) struct Sorted(Pages);

impl Sorted {
    /// Reads `rows` once. It uses no other thread, so its caller may hold a lock that a rayon job could wait for.
    pub fn new(file: NamedFile, rows: &Pages, batches: &[Vec<u32>]) -> Result<Self, StoreError> {
        let count = batches.iter().flatten().max().map_or(0, |&last| last as usize + 1);
        let (mut batch_of, mut next, mut start) = (vec![IN_NO_BATCH; count], Vec::new(), 0);
        for (position, batch) in (0..).zip(batches) {
            for &number in batch {
                *batch_of.get_mut(number as usize).expect("none is past the last") = position;
            }
            next.push(start);
            start += batch.len() as u64;
        }
        let (record_len, cache_bytes) = (rows.record_len(), 2 * batches.len() * PAGE_BYTES);
        let copy = Pages::new(file, Shape { record_len, page_bytes: PAGE_BYTES, cache_bytes });
        rows.visit(count, |number, row| {
            if let Some(place) = batch_of.get(number).and_then(|&at| next.get_mut(usize::from(at)))
            {
                copy.write(*place, row)?;
                *place += 1;
            }
            Ok(())
        })?;
        Ok(Self(copy))
    }

    /// The rows of one of the same `batches`, in its order.
    pub fn rows(&self, batches: &[Vec<u32>], position: usize) -> Result<Vec<u8>, StoreError> {
        let start: usize = batches.iter().take(position).map(Vec::len).sum();
        let mut places = batches.get(position).cloned().unwrap_or_default();
        let mut in_board_order = Vec::from_iter(places.iter_mut().map(|place| (*place, place)));
        in_board_order.sort_unstable_by_key(|(number, _)| *number);
        for (row, (_, place)) in (start as u32..).zip(in_board_order) {
            *place = row;
        }
        self.0.gather(&places)
    }
}
