//! Hints: the square roots that decoding a blob's points would find.
//!
//! With its hints, a blob decodes in an eighth of the time. They are as long as the blob, with each root in the place of
//! its point. Decoding tests every root, and finds it itself if the hint is wrong. So hints need no trust, no hash and no
//! sync, and are no part of the record. A root follows from its point, and is as public as that.

use std::ops::Range;

use parmix_simd::Backend;
use rayon::prelude::*;

use crate::{
    Digest, PublicKey,
    bulk::roots::{self, PAGE, Roots},
    group::{WORD, Word},
};

/// A shorter batch decodes in less time than it takes to ask for its hints.
pub const MIN_BYTES: usize = 1 << 20;
/// A server has about this many batches between their check and their next use.
const BATCHES_UNDER_WAY: usize = 12;

/// A place for the hints of blobs. It may lose or garble any of them.
pub trait HintStore: Send + Sync {
    /// Makes room for the hints of a blob of `len` bytes. Returns false if it has none, or has them already.
    fn reserve(&self, blob: Digest, len: usize) -> bool;

    /// Whether it has made room for them, and not yet reused it.
    fn has(&self, blob: Digest) -> bool;

    /// Writes part of them into that room.
    fn write(&self, blob: Digest, offset: usize, hints: &[u8]);

    /// Reads part of them, and returns whether it could.
    fn read(&self, blob: Digest, offset: usize, hints: &mut [u8]) -> bool;
}

/// Decodes a blob of points, only to store its hints.
pub fn find(store: &dyn HintStore, blob: Digest, points: &[u8]) {
    if !store.reserve(blob, points.len()) {
        return;
    }
    points.as_chunks().0.par_chunks(PAGE).enumerate().for_each(|(page, words): (_, &[Word])| {
        let mut roots = vec![Word::default(); words.len()];
        Backend::get().decode_with_roots(words.into(), &mut roots);
        store.write(blob, page * PAGE * WORD, roots.as_flattened());
    });
}

/// A batch of ciphertexts, as the blobs that it consists of.
pub struct Batch<'a> {
    blobs: Vec<(Digest, &'a [Word])>,
    columns: usize,
}

/// Rows that are in one blob, and on one page of the cache.
struct Run {
    blob: Digest,
    /// Where they begin in the blob, in bytes.
    offset: usize,
    /// Their numbers in the batch.
    rows: Range<usize>,
}

impl<'a> Batch<'a> {
    /// The batch under `key` that these blobs make in turn, unless it is too short for hints, or one has part of a row.
    pub fn of(
        key: &PublicKey,
        blobs: impl IntoIterator<Item = (Digest, &'a [u8])>,
    ) -> Option<Self> {
        let columns = key.width() + 1;
        let whole_rows = |(blob, bytes): (_, &'a [u8])| {
            bytes.len().is_multiple_of(columns * WORD).then_some((blob, bytes.as_chunks().0))
        };
        let batch =
            Self { blobs: blobs.into_iter().map(whole_rows).collect::<Option<_>>()?, columns };
        (batch.bytes() >= MIN_BYTES && Backend::get() != Backend::PORTABLE).then_some(batch)
    }

    /// Puts its hints where the next decoding finds them, unless that has its roots already.
    pub fn recall(&self, store: &dyn HintStore) {
        let stored = self.runs(|blob, _| store.has(blob));
        if stored.is_empty() || Roots::cached(self.key()).is_some() {
            return;
        }
        let Some(roots) = Roots::kept_as(self.key()) else { return };
        stored.into_par_iter().for_each_init(Vec::new, |hints: &mut Vec<Word>, run| {
            hints.resize(run.rows.len() * self.columns, Word::default());
            if store.read(run.blob, run.offset, hints.as_flattened_mut()) {
                for column in 0..self.columns {
                    let hints = hints.iter().skip(column).step_by(self.columns);
                    roots.with(column, run.rows.clone(), |roots| {
                        roots.iter_mut().zip(hints).for_each(|(root, hint)| *root = *hint);
                    });
                }
            }
        });
    }

    /// Stores the roots that were found when it was made or checked, if they are still in the cache.
    pub fn keep(&self, store: &dyn HintStore) {
        let Some(roots) = Roots::cached(self.key()) else { return };
        let runs = self.runs(|blob, len| store.reserve(blob, len));
        runs.into_par_iter().for_each_init(Vec::new, |hints: &mut Vec<Word>, run| {
            hints.resize(run.rows.len() * self.columns, Word::default());
            for column in 0..self.columns {
                let hints = hints.iter_mut().skip(column).step_by(self.columns);
                roots.with(column, run.rows.clone(), |roots| {
                    hints.zip(roots).for_each(|(hint, root)| *hint = *root);
                });
            }
            store.write(run.blob, run.offset, hints.as_flattened());
        });
    }

    /// The same, only if the cache will not serve its next use: it is dealt to other batches, or the cache is small.
    pub fn keep_for_next_step(&self, store: &dyn HintStore) {
        if self.blobs.len() > 1 || BATCHES_UNDER_WAY * self.bytes() > roots::most_bytes() {
            self.keep(store);
        }
    }

    fn bytes(&self) -> usize {
        self.blobs.iter().map(|(_, words)| size_of_val(*words)).sum()
    }

    fn key(&self) -> roots::Key {
        roots::Key::of_parts(self.blobs.iter().map(|&(_, words)| words), self.columns)
    }

    /// The runs of the blobs that `picks` takes, given their names and lengths.
    fn runs(&self, picks: impl Fn(Digest, usize) -> bool) -> Vec<Run> {
        let (mut runs, mut first) = (Vec::new(), 0);
        for &(blob, words) in &self.blobs {
            let end = first + words.len() / self.columns;
            let mut row = if picks(blob, size_of_val(words)) { first } else { end };
            while row < end {
                let rows = row..end.min((row + 1).next_multiple_of(PAGE));
                let offset = (row - first) * self.columns * WORD;
                row = rows.end;
                runs.push(Run { blob, offset, rows });
            }
            first = end;
        }
        runs
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::HashMap, sync::Mutex};

    use curve25519_dalek::{RistrettoPoint, Scalar};

    use super::*;
    use crate::{bulk, stream::Stream};

    const ROWS: usize = MIN_BYTES / (2 * WORD);

    #[derive(Default)]
    struct InMemory(Mutex<HashMap<Digest, Vec<u8>>>);

    impl HintStore for InMemory {
        fn reserve(&self, blob: Digest, len: usize) -> bool {
            !self.has(blob) && self.0.lock().unwrap().insert(blob, vec![0; len]).is_none()
        }

        fn has(&self, blob: Digest) -> bool {
            self.0.lock().unwrap().contains_key(&blob)
        }

        fn write(&self, blob: Digest, offset: usize, hints: &[u8]) {
            let mut all = self.0.lock().unwrap();
            all.get_mut(&blob).unwrap()[offset..][..hints.len()].copy_from_slice(hints);
        }

        fn read(&self, blob: Digest, offset: usize, hints: &mut [u8]) -> bool {
            hints.copy_from_slice(&self.0.lock().unwrap()[&blob][offset..][..hints.len()]);
            true
        }
    }

    fn points(seed: u8) -> Vec<u8> {
        let step = Stream::new("test", &[seed]).point();
        let multiples = std::iter::successors(Some(step), |point| Some(point + step));
        let points = Vec::from_iter(multiples.take(2 * ROWS));
        RistrettoPoint::double_and_compress_batch(&points).iter().flat_map(|it| it.0).collect()
    }

    /// Cuts that are on no page's edge, with an empty part between them.
    fn parts(points: &[u8]) -> Vec<(Digest, &[u8])> {
        let (first, rest) = points.split_at(700 * 2 * WORD);
        [first, &[], rest].map(|part| (Digest::of(part), part)).into()
    }

    #[test]
    fn the_hints_of_parts_give_a_batch_the_roots_that_decoding_it_finds() {
        let (key, points) = (PublicKey::stand_in(1).unwrap(), points(0));
        let Some(batch) = Batch::of(&key, parts(&points)) else {
            return assert_eq!(bulk::arithmetic(), "portable");
        };
        let (found, kept) = (InMemory::default(), InMemory::default());
        parts(&points).into_iter().for_each(|(blob, part)| find(&found, blob, part));
        batch.recall(&found);
        batch.keep(&kept);
        key.rows(&points).unwrap().spending_roots(|rows| {
            assert!((0..2).all(|column| rows.has_right_roots(column, 0..ROWS)));
        });
        assert!(*found.0.lock().unwrap() == *kept.0.lock().unwrap());
    }

    #[test]
    fn false_hints_change_no_sum_and_let_no_false_point_through() {
        let (key, mut points) = (PublicKey::stand_in(1).unwrap(), points(1));
        let weights = Vec::from_iter((0..ROWS as u64).map(Scalar::from));
        let sums_with = |points: &[u8], garble: fn(&mut [u8])| {
            let store = InMemory::default();
            parts(points).into_iter().for_each(|(blob, part)| find(&store, blob, part));
            store.0.lock().unwrap().values_mut().for_each(|hints| garble(hints));
            Batch::of(&key, parts(points)).inspect(|batch| batch.recall(&store));
            key.rows(points).unwrap().spending_roots(|rows| bulk::column_sums(rows, &weights))
        };
        let garbles: [fn(&mut [u8]); 4] = [
            |_| (),
            |hints| hints.fill(0xff),
            |hints| hints.reverse(),
            |hints| hints.iter_mut().skip(WORD - 1).step_by(WORD).for_each(|top| *top ^= 0x80),
        ];
        let expected = bulk::column_sums(key.rows(&points).unwrap(), &weights).unwrap();
        for garble in garbles {
            assert_eq!(sums_with(&points, garble).unwrap(), expected);
        }
        // No point has an odd encoding.
        points[5000 * WORD] |= 1;
        for garble in garbles {
            assert!(sums_with(&points, garble).is_err());
        }
    }
}
