//! Finds an input's number by a short key, in about seven bytes of memory an input.
//!
//! Nearly every search is for a ballot that is not there yet, so each bucket has a Bloom filter that ends most of them.
//!
//! A general hash table would take up to three times that, and would stop intake each time that it doubled.

/// A bucket has about so many inputs once every member has voted.
pub(crate) const SLOTS_PER_BUCKET: u32 = 64;
const PER_LINE: usize = 10;

/// Different inputs may have one key.
#[derive(Clone, Copy)]
pub(crate) struct Key {
    pub bucket: usize,
    pub tag: u16,
}

/// Each bucket is a list of cache lines, newest first, behind a filter of `WORDS` times 64 bits.
pub(crate) struct Index<const WORDS: usize> {
    buckets: Vec<Bucket<WORDS>>,
    lines: Vec<Line>,
}

#[derive(Clone, Copy)]
struct Bucket<const WORDS: usize> {
    filter: [u64; WORDS],
    newest_line: u32,
    count: u32,
}

#[derive(Default)]
struct Line {
    older: u32,
    tags: [u16; PER_LINE],
    numbers: [u32; PER_LINE],
}

impl Key {
    /// Its two bits in a filter of `words`, each as a word and a mask.
    fn bits(self, words: usize) -> [(usize, u64); 2] {
        self.tag.to_le_bytes().map(|byte| (usize::from(byte / 64) % words, 1 << (byte % 64)))
    }
}

pub(crate) fn buckets(slots: u32) -> usize {
    (slots / SLOTS_PER_BUCKET + 1) as usize
}

impl<const WORDS: usize> Index<WORDS> {
    pub fn new(slots: u32) -> Self {
        let empty = Bucket { filter: [0; WORDS], newest_line: 0, count: 0 };
        Self { buckets: vec![empty; buckets(slots)], lines: Vec::new() }
    }

    /// The memory to expect for so many inputs. A bucket's newest line is half empty.
    pub fn bytes(slots: u32, inputs: u32) -> u64 {
        let (buckets, inputs) = (buckets(slots) as u64, u64::from(inputs));
        let lines = inputs / PER_LINE as u64 + inputs.min(buckets / 2);
        buckets * size_of::<Bucket<WORDS>>() as u64 + lines * size_of::<Line>() as u64
    }

    pub fn insert(&mut self, key: Key, number: u32) {
        let Some(bucket) = self.buckets.get_mut(key.bucket) else { return };
        let Bucket { filter, newest_line: newest, count } = bucket;
        for (word, mask) in key.bits(WORDS) {
            *filter.get_mut(word).expect("it is a remainder") |= mask;
        }
        let at = *count as usize % PER_LINE;
        if at == 0 {
            let older = std::mem::replace(newest, self.lines.len() as u32);
            self.lines.push(Line { older, ..Line::default() });
        }
        *count += 1;
        let line = self.lines.get_mut(*newest as usize).expect("it was pushed");
        let entry = line.tags.iter_mut().zip(&mut line.numbers).nth(at).expect("it is a remainder");
        (*entry.0, *entry.1) = (key.tag, number);
    }

    /// The numbers that were inserted with this key.
    pub fn find(&self, key: Key) -> Vec<u32> {
        let may_have = |bucket: &&Bucket<WORDS>| {
            let is_set =
                |(word, mask)| bucket.filter.get(word).is_some_and(|it: &u64| it & mask != 0);
            key.bits(WORDS).into_iter().all(is_set)
        };
        let Some(bucket) = self.buckets.get(key.bucket).filter(may_have) else { return Vec::new() };
        let (mut next, mut left, mut found) =
            (bucket.newest_line, bucket.count as usize, Vec::new());
        while let Some(line) = self.lines.get(next as usize).filter(|_| left > 0) {
            let used = (left - 1) % PER_LINE + 1;
            let entries = line.tags.iter().zip(line.numbers).take(used);
            found.extend(entries.filter(|(tag, _)| **tag == key.tag).map(|(_, number)| number));
            (next, left) = (line.older, left - used);
        }
        found
    }
}

#[test]
fn a_filter_hides_no_key_that_was_inserted() {
    let key = |number: u32| Key { bucket: number as usize % 3, tag: (number / 2 * 40_503) as u16 };
    let (mut narrow, mut wide) = (Index::<1>::new(128), Index::<4>::new(128));
    for number in 0..300 {
        narrow.insert(key(number), number);
        wide.insert(key(number), number);
    }
    for number in 0..600 {
        let expected = Vec::from_iter((number < 300).then_some(number));
        assert_eq!([narrow.find(key(number)), wide.find(key(number))], [&expected[..]; 2]);
    }
}
