//! Permuting rows without revealing the permutation through branches or addresses.
//!
//! The rows are sorted by random keys with Batcher's bitonic network (1968), in Lang's form for any
//! length. Which pairs are compared depends only on the length, and every comparison reads and
//! writes both rows.

use std::hint::black_box;

use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::group::Word;

/// Fewer rows than this are sorted by one thread.
const PARALLEL_ROWS: usize = 2048;

/// Sorts the rows that `words` make up, one for each key, by the high 96 bits of `keys`. Equal keys
/// keep their order. Returns, for each new place, the place that its row came from.
pub(crate) fn permute(mut keys: Zeroizing<Vec<u128>>, words: &mut [Word]) -> Zeroizing<Vec<u32>> {
    for (key, place) in keys.iter_mut().zip(0..=u32::MAX) {
        *key = *key >> u32::BITS << u32::BITS | u128::from(place);
    }
    let columns = words.len().checked_div(keys.len()).unwrap_or(1);
    Run { keys: &mut keys, words, columns }.sort(true);
    Zeroizing::new(keys.iter().map(|key| *key as u32).collect())
}

/// Consecutive rows, with their keys.
struct Run<'a> {
    keys: &'a mut [u128],
    words: &'a mut [Word],
    columns: usize,
}

impl Run<'_> {
    fn split_at(&mut self, row: usize) -> (Run<'_>, Run<'_>) {
        let columns = self.columns;
        let (keys, later_keys) = self.keys.split_at_mut(row);
        let (words, later_words) = self.words.split_at_mut(row * columns);
        (Run { keys, words, columns }, Run { keys: later_keys, words: later_words, columns })
    }

    fn sort(&mut self, ascending: bool) {
        let len = self.keys.len();
        if len > 1 {
            let (mut low, mut high) = self.split_at(len / 2);
            both(len, || low.sort(!ascending), || high.sort(ascending));
            self.merge(ascending);
        }
    }

    /// Sorts two or more rows that run first against the wanted direction and then with it.
    fn merge(&mut self, ascending: bool) {
        let len = self.keys.len();
        let (mut low, mut high) = self.split_at(len.next_power_of_two() / 2);
        if ascending {
            low.order_pairs(&mut high);
        } else {
            high.order_pairs(&mut low);
        }
        let finish = |run: &mut Run| {
            if run.keys.len() > 1 {
                run.merge(ascending);
            }
        };
        both(len, || finish(&mut low), || finish(&mut high));
    }

    /// For each place that both runs have, leaves the row with the smaller key in `self`.
    fn order_pairs(&mut self, other: &mut Self) {
        let columns = self.columns;
        if self.keys.len().min(other.keys.len()) > PARALLEL_ROWS {
            let pieces = self.pieces().zip(other.pieces());
            return pieces.for_each(|(mut one, mut other)| one.order_pairs(&mut other));
        }
        let keys = self.keys.iter_mut().zip(other.keys.iter_mut());
        let rows = self.words.chunks_mut(columns).zip(other.words.chunks_mut(columns));
        for ((key, other_key), (row, other_row)) in keys.zip(rows) {
            // The compiler must not learn that the mask has only two values, or it may branch.
            let mask = black_box(u64::from(*other_key < *key).wrapping_neg());
            let differing = (*key ^ *other_key) & (u128::from(mask) << 64 | u128::from(mask));
            (*key, *other_key) = (*key ^ differing, *other_key ^ differing);
            row.iter_mut().zip(other_row).for_each(|(word, other)| exchange(word, other, mask));
        }
    }

    fn pieces(&mut self) -> impl IndexedParallelIterator<Item = Run<'_>> {
        let columns = self.columns;
        let words = self.words.par_chunks_mut(PARALLEL_ROWS * columns);
        let pieces = self.keys.par_chunks_mut(PARALLEL_ROWS).zip(words);
        pieces.map(move |(keys, words)| Run { keys, words, columns })
    }
}

/// Exchanges the words if `mask` is all ones, and rewrites them unchanged if it is zero.
#[inline]
fn exchange(word: &mut Word, other: &mut Word, mask: u64) {
    for (part, other) in word.as_chunks_mut().0.iter_mut().zip(other.as_chunks_mut().0) {
        let (a, b) = (u64::from_ne_bytes(*part), u64::from_ne_bytes(*other));
        let differing = (a ^ b) & mask;
        (*part, *other) = ((a ^ differing).to_ne_bytes(), (b ^ differing).to_ne_bytes());
    }
}

#[inline]
fn both(rows: usize, first: impl FnOnce() + Send, second: impl FnOnce() + Send) {
    if rows < PARALLEL_ROWS {
        first();
        second();
    } else {
        rayon::join(first, second);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::Stream;

    fn assert_sorts(keys: &[u128]) {
        let row = |place: u32| [place, !place].map(|n| *blake3::hash(&n.to_le_bytes()).as_bytes());
        let mut expected = Vec::from_iter(0..keys.len() as u32);
        let mut words = Vec::from_iter(expected.iter().copied().flat_map(row));
        expected.sort_by_key(|place| keys[*place as usize] >> 32);
        assert_eq!(*permute(keys.to_vec().into(), &mut words), expected);
        assert!(words.into_iter().eq(expected.into_iter().flat_map(row)));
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
