//! A cache of the square roots that decoding a batch found.
//!
//! A shuffle's output is the next shuffle's input, so servers and auditors decode most batches twice.
//! With its roots, the second time costs an eighth. Decoding tests each root before it uses it. So a
//! wrong entry, a race between threads or a clash of keys can cost time, and never changes a result.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use crate::group::Word;

/// A server needs an entry for each batch that it checks, and for each job under way. At full size that is
/// about 16 entries of 26 MB. Entries that will not be used again stay until they are the oldest.
static MOST_BYTES: AtomicUsize = AtomicUsize::new(640 << 20);
/// The most entries. A server with many small batches has hundreds under way.
const MOST_ENTRIES: usize = 1024;
/// A batch counts as one entry for each page, up to this many, so that few large ones are left over from a round.
const LARGE_ENTRY: usize = 16;
/// With fewer rows, finding the entry costs about what it saves.
const FEWEST_ROWS: usize = 32;
/// Rows under one lock. Their decoded points fit in the cache.
pub(crate) const PAGE: usize = 512;

/// The least recently used comes first.
static CACHE: Mutex<VecDeque<Arc<Roots>>> = Mutex::new(VecDeque::new());

/// Sets the memory of this process's cache of decoded batches, which is 640 MiB at first. Less can only cost time.
pub fn set_root_cache_bytes(bytes: usize) {
    MOST_BYTES.store(bytes, Relaxed);
}

pub(crate) fn most_bytes() -> usize {
    MOST_BYTES.load(Relaxed)
}

/// A root for each point of one batch.
pub(crate) struct Roots {
    key: Key,
    /// The rows in a page.
    page_rows: usize,
    /// By column, and then by row. A page is empty until it is written.
    columns: Vec<Vec<Mutex<Vec<Word>>>>,
}

/// Every point of a shuffle's output is fresh, so the first and the last tell batches apart.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Key {
    /// Options would leave padding, in which a secret could be copied from the stack.
    ends: [Word; 2],
    words: usize,
    columns: usize,
}

impl Key {
    fn of(words: &[Word], columns: usize) -> Self {
        Self::of_parts([words].into_iter(), columns)
    }

    /// The key of the batch that `parts` make in turn.
    pub(crate) fn of_parts<'a>(
        parts: impl DoubleEndedIterator<Item = &'a [Word]> + Clone,
        columns: usize,
    ) -> Self {
        let ends = [parts.clone().flatten().next(), parts.clone().flatten().next_back()];
        let words = parts.map(<[Word]>::len).sum();
        Self { ends: ends.map(|end| end.copied().unwrap_or_default()), words, columns }
    }
}

impl Roots {
    /// The cached roots of a batch. Unless it is tiny, an entry is made if there is none.
    pub(super) fn kept(words: &[Word], columns: usize) -> Option<Arc<Self>> {
        Self::kept_as(Key::of(words, columns))
    }

    /// The cached roots of a batch, if there are any.
    pub(crate) fn cached(key: Key) -> Option<Arc<Self>> {
        lock(&CACHE).iter().find(|roots| roots.key == key).cloned()
    }

    /// As [`Roots::kept`].
    pub(crate) fn kept_as(key @ Key { words, columns, .. }: Key) -> Option<Arc<Self>> {
        let (rows, most_bytes) = (words / columns, most_bytes());
        if rows < FEWEST_ROWS || words * size_of::<Word>() > most_bytes {
            return None;
        }
        let mut cache = lock(&CACHE);
        let roots = remove(&mut cache, key).unwrap_or_else(|| {
            let column = |_| (0..rows.div_ceil(PAGE)).map(|_| Mutex::default()).collect();
            Arc::new(Self {
                key,
                page_rows: rows.min(PAGE),
                columns: (0..columns).map(column).collect(),
            })
        });
        cache.push_back(roots.clone());
        let (mut entries, mut bytes) = (0, 0);
        let fits = |roots: &&Arc<Self>| {
            entries += (roots.key.words / roots.key.columns).div_ceil(PAGE).min(LARGE_ENTRY);
            bytes += roots.key.words * size_of::<Word>();
            entries <= MOST_ENTRIES && bytes <= most_bytes
        };
        let surplus = cache.len() - cache.iter().rev().take_while(fits).count();
        cache.drain(..surplus);
        Some(roots)
    }

    /// Takes a batch's roots out of the cache, for their last use.
    pub(super) fn taken(words: &[Word], columns: usize) -> Option<Arc<Self>> {
        remove(&mut lock(&CACHE), Key::of(words, columns))
    }

    /// Lets `decode` read and correct the roots of part of a column. It must not wait for other threads.
    ///
    /// A server checks a batch while it shuffles it. The pages stay locked, so that whichever comes second
    /// waits for the roots and does not compute them too. All threads lock pages in rising order.
    pub(crate) fn with<T>(
        &self,
        column: usize,
        rows: Range<usize>,
        decode: impl FnOnce(&mut [Word]) -> T,
    ) -> T {
        let pages = self.columns.get(column).into_iter().flatten();
        let pages = pages.take(rows.end.div_ceil(PAGE)).skip(rows.start / PAGE);
        let mut pages = Vec::from_iter(pages.map(lock));
        pages.iter_mut().for_each(|page| page.resize(self.page_rows, Word::default()));
        let offset = rows.start % PAGE;
        if let [page] = pages.as_mut_slice()
            && let Some(roots) = page.get_mut(offset..offset + rows.len())
        {
            return decode(roots);
        }
        let mut roots = Vec::with_capacity(rows.len() + 2 * PAGE);
        pages.iter().for_each(|page| roots.extend_from_slice(page));
        // Padding may lie beyond the last page.
        roots.resize(roots.len().max(offset + rows.len()), Word::default());
        let decoded = decode(roots.get_mut(offset..offset + rows.len()).unwrap_or_default());
        pages
            .iter_mut()
            .zip(roots.chunks(self.page_rows))
            .for_each(|(page, roots)| page.copy_from_slice(roots));
        decoded
    }
}

fn remove(cache: &mut VecDeque<Arc<Roots>>, key: Key) -> Option<Arc<Roots>> {
    cache.remove(cache.iter().position(|roots| roots.key == key)?)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[test]
fn roots_come_back_at_their_rows_however_the_batch_is_cut() {
    let words = [[9; 32]; 2 * 1500];
    let root = |row: usize| *blake3::hash(&row.to_le_bytes()).as_bytes();
    let kept = Roots::kept(&words, 2).unwrap();
    for rows in [0..700, 700..701, 701..1500] {
        kept.with(1, rows.clone(), |roots| roots.copy_from_slice(&Vec::from_iter(rows.map(root))));
    }
    let taken = Roots::taken(&words, 2).unwrap();
    taken.with(1, 3..1400, |roots| assert_eq!(roots, Vec::from_iter((3..1400).map(root))));
    taken.with(0, 0..9, |roots| assert_eq!(roots, [[0; 32]; 9]));
    assert!(Roots::taken(&words, 2).is_none());
}
