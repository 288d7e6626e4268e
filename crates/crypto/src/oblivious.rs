//! Permuting rows without revealing the permutation through branches or addresses.
//!
//! The rows are sorted by random keys with Batcher's bitonic network (1968), in Lang's form for any
//! length. Which pairs are compared depends only on the length, and every comparison reads and
//! writes both rows.

use parmix_simd::{Backend, Cell, Run};
use rayon::prelude::*;
use zeroize::Zeroizing;

/// Up to this many rows are sorted by one thread.
const PARALLEL_ROWS: usize = 2048;

/// Sorts the rows that `cells` make up, one for each key, by the high 96 bits of `keys`. Equal keys
/// keep their order. Returns, for each new place, the place that its row came from.
pub(crate) fn permute(mut keys: Zeroizing<Vec<u128>>, cells: &mut [Cell]) -> Zeroizing<Vec<u32>> {
    for (key, place) in keys.iter_mut().zip(0..=u32::MAX) {
        *key = *key >> u32::BITS << u32::BITS | u128::from(place);
    }
    let columns = cells.len().checked_div(keys.len()).unwrap_or(1);
    sort(&mut Run { keys: &mut keys, cells, columns }, true);
    Zeroizing::new(keys.iter().map(|key| *key as u32).collect())
}

fn sort(run: &mut Run, ascending: bool) {
    let len = run.keys.len();
    if len <= PARALLEL_ROWS {
        return Backend::get().sort(run, ascending);
    }
    let (mut low, mut high) = run.split_at(len / 2);
    rayon::join(|| sort(&mut low, !ascending), || sort(&mut high, ascending));
    merge(run, ascending);
}

/// Sorts rows that run first against the wanted direction and then with it.
fn merge(run: &mut Run, ascending: bool) {
    let len = run.keys.len();
    if len <= PARALLEL_ROWS {
        return Backend::get().merge(run, ascending);
    }
    let (mut low, mut high) = run.split_at(len.next_power_of_two() / 2);
    let pairs = pieces(&mut low).zip(pieces(&mut high));
    pairs
        .for_each(|(mut low, mut high)| Backend::get().order_pairs(&mut low, &mut high, ascending));
    rayon::join(|| merge(&mut low, ascending), || merge(&mut high, ascending));
}

fn pieces<'a>(run: &'a mut Run) -> impl IndexedParallelIterator<Item = Run<'a>> {
    let columns = run.columns;
    let cells = run.cells.par_chunks_mut(PARALLEL_ROWS * columns);
    let pieces = run.keys.par_chunks_mut(PARALLEL_ROWS).zip(cells);
    pieces.map(move |(keys, cells)| Run { keys, cells, columns })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::Stream;

    fn assert_sorts(keys: &[u128]) {
        let word = |n: u32| *blake3::hash(&n.to_le_bytes()).as_bytes();
        let mut expected = Vec::from_iter(0..keys.len() as u32);
        expected.sort_by_key(|place| keys[*place as usize] >> 32);
        for columns in [2, 3] {
            let row = |place: u32| {
                (place * columns..(place + 1) * columns).map(|n: u32| Cell::new([n, !n].map(word)))
            };
            let mut cells = Vec::from_iter((0..keys.len() as u32).flat_map(row));
            assert_eq!(*permute(keys.to_vec().into(), &mut cells), expected);
            assert!(cells.into_iter().eq(expected.iter().copied().flat_map(row)));
        }
    }

    #[test]
    fn rows_follow_their_keys_at_every_length() {
        for len in (0..140).chain([2047, 2048, 2049, 4096 + 2049, 13_001]) {
            assert_sorts(&Stream::new("test", &[len as u8]).numbers(len));
        }
    }

    #[test]
    fn equal_keys_keep_their_order() {
        for len in 1..=10 {
            for bits in 0..1_u128 << len {
                assert_sorts(&Vec::from_iter((0..len).map(|i| (bits >> i & 1) << 127 | (99 - i))));
            }
        }
    }
}
