//! Sorting more records than the memory holds.
//!
//! The runs lie in one nameless file in the issuer's folder. Only this process can open it, and it goes when the process
//! ends in any way. Its users put keyed hashes and numbers in it, and never an id or a secret.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rayon::prelude::*;

const RUN_BYTES: usize = if cfg!(test) { 500 } else { 128 << 20 };
const RECORDS_PER_READ: usize = if cfg!(test) { 7 } else { 1 << 13 };
const FAILED: &str =
    "cannot sort the list in this folder, which takes 45 bytes a member of its disk";

/// Records of `N` bytes, which come back in the order of their bytes. `N` is at least 8.
pub struct Spool<const N: usize> {
    dir: PathBuf,
    file: Option<File>,
    runs: Vec<Run<N>>,
    unsorted: Vec<[u8; N]>,
}

/// Sorted records: those in `read` from `next` on, and then those in these bytes of the file.
struct Run<const N: usize> {
    read: Vec<[u8; N]>,
    next: usize,
    unread: Range<u64>,
}

/// The records of a [`Spool`], in order.
pub struct Sorted<const N: usize> {
    file: Option<File>,
    runs: Vec<Run<N>>,
    /// Each run's least record, behind its [`prefix`].
    heads: BinaryHeap<Reverse<(u64, [u8; N], usize)>>,
}

/// Decides nearly every comparison in one instruction.
fn prefix(record: &[u8]) -> u64 {
    record.first_chunk().copied().map_or(0, u64::from_be_bytes)
}

impl<const N: usize> Spool<N> {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), file: None, runs: Vec::new(), unsorted: Vec::new() }
    }

    pub fn push(&mut self, record: [u8; N]) -> Result<()> {
        if self.unsorted.len() >= RUN_BYTES / N {
            self.write_run().context(FAILED)?;
        }
        self.unsorted.push(record);
        Ok(())
    }

    /// The last run stays in memory, so a short list touches no disk.
    pub fn sorted(mut self) -> Result<Sorted<N>> {
        self.sort();
        self.runs.push(Run { read: self.unsorted, next: 0, unread: 0..0 });
        let mut heads = BinaryHeap::new();
        for (number, run) in self.runs.iter_mut().enumerate() {
            let first = run.pop(self.file.as_ref()).context(FAILED)?;
            heads.extend(first.map(|first| Reverse((prefix(&first), first, number))));
        }
        Ok(Sorted { file: self.file, runs: self.runs, heads })
    }

    fn sort(&mut self) {
        let order = |a: &[u8; N], b: &[u8; N]| prefix(a).cmp(&prefix(b)).then_with(|| a.cmp(b));
        self.unsorted.par_sort_unstable_by(order);
    }

    fn write_run(&mut self) -> io::Result<()> {
        self.sort();
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.dir)?),
        };
        let (start, bytes) =
            (self.runs.last().map_or(0, |run| run.unread.end), self.unsorted.as_flattened());
        file.write_all(bytes)?;
        self.runs.push(Run {
            read: Vec::new(),
            next: 0,
            unread: start..start + bytes.len() as u64,
        });
        self.unsorted.clear();
        Ok(())
    }
}

impl<const N: usize> Run<N> {
    fn pop(&mut self, file: Option<&File>) -> io::Result<Option<[u8; N]>> {
        if let Some(file) = file.filter(|_| self.next == self.read.len() && !self.unread.is_empty())
        {
            let left = (self.unread.end - self.unread.start) as usize / N;
            self.read.resize(left.min(RECORDS_PER_READ), [0; N]);
            file.read_exact_at(self.read.as_flattened_mut(), self.unread.start)?;
            self.unread.start += (self.read.len() * N) as u64;
            self.next = 0;
        }
        self.next += 1;
        Ok(self.read.get(self.next - 1).copied())
    }
}

impl<const N: usize> Iterator for Sorted<N> {
    type Item = Result<[u8; N]>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut head = self.heads.peek_mut()?;
        let Reverse((_, least, number)) = *head;
        match self.runs.get_mut(number)?.pop(self.file.as_ref()).context(FAILED) {
            Ok(Some(next)) => *head = Reverse((prefix(&next), next, number)),
            Ok(None) => _ = PeekMut::pop(head),
            Err(error) => return Some(Err(error)),
        }
        Some(Ok(least))
    }
}

/// A record of these fields, whose lengths add up to `N`.
pub fn record<const N: usize>(fields: &[&[u8]]) -> [u8; N] {
    let mut record = [0; N];
    let mut rest = &mut record[..];
    for field in fields {
        let (place, later) = rest.split_at_mut(field.len());
        place.copy_from_slice(field);
        rest = later;
    }
    record
}

#[test]
fn any_number_of_records_come_back_sorted_and_leave_no_name_in_the_folder() -> Result<()> {
    let dir = tempfile::tempdir()?;
    for count in 0..200_u64 {
        let make = |n: u64| record(&[&(n * 37 % 11).to_be_bytes(), &[(n * 101) as u8, 0]]);
        let (mut spool, mut all) =
            (Spool::<10>::new(dir.path()), Vec::from_iter((0..count).map(make)));
        all.iter().try_for_each(|record| spool.push(*record))?;
        assert_eq!(std::fs::read_dir(&dir)?.count(), 0);
        all.sort();
        assert_eq!(spool.sorted()?.collect::<Result<Vec<_>>>()?, all);
    }
    Ok(())
}
