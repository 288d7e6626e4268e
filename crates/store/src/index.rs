//! Finds an input's number by a short key, in about seven bytes of memory an input.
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

/// Each bucket is a list of cache lines, newest first.
pub(crate) struct Index {
    /// For each bucket, its newest line and its number of entries.
    buckets: Vec<(u32, u32)>,
    lines: Vec<Line>,
}

#[derive(Default)]
struct Line {
    older: u32,
    tags: [u16; PER_LINE],
    numbers: [u32; PER_LINE],
}

impl Index {
    pub fn new(slots: u32) -> Self {
        Self { buckets: vec![(0, 0); Self::buckets(slots)], lines: Vec::new() }
    }

    pub fn buckets(slots: u32) -> usize {
        (slots / SLOTS_PER_BUCKET + 1) as usize
    }

    /// The memory to expect for so many inputs. A bucket's newest line is half empty.
    pub fn bytes(slots: u32, inputs: u32) -> u64 {
        let (buckets, inputs) = (Self::buckets(slots) as u64, u64::from(inputs));
        let lines = inputs / PER_LINE as u64 + inputs.min(buckets / 2);
        buckets * size_of::<(u32, u32)>() as u64 + lines * size_of::<Line>() as u64
    }

    pub fn insert(&mut self, key: Key, number: u32) {
        let Some((newest, count)) = self.buckets.get_mut(key.bucket) else { return };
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
        let (mut next, count) = self.buckets.get(key.bucket).copied().unwrap_or_default();
        let (mut left, mut found) = (count as usize, Vec::new());
        while let Some(line) = self.lines.get(next as usize).filter(|_| left > 0) {
            let used = (left - 1) % PER_LINE + 1;
            let entries = line.tags.iter().zip(line.numbers).take(used);
            found.extend(entries.filter(|(tag, _)| **tag == key.tag).map(|(_, number)| number));
            (next, left) = (line.older, left - used);
        }
        found
    }
}
