//! A file of records of one length that only grows, with a checksum in memory for each page.
//!
//! A page is written once, when it is full. So nothing that happens later, a crash included, changes what a
//! [`Content`] describes.

#[cfg(unix)]
use std::os::unix::fs::FileExt;
use std::{
    fs::File,
    io::{self, ErrorKind},
    path::Path,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use parmix_protocol::store::StoreError;
use rayon::prelude::*;
use twox_hash::XxHash3_64;

use crate::Alarm;

/// A browser can open no file. These let the verifier, which names this crate's types, be built for one.
#[cfg(not(unix))]
pub(crate) trait FileExt {
    fn read_exact_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}

#[cfg(not(unix))]
impl FileExt for File {}

/// How a file is cut.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub record_len: usize,
    /// A page is as many whole records as fit in this, and at least one.
    pub page_bytes: usize,
}

/// A file, and the name by which errors call it.
pub(crate) struct NamedFile {
    pub file: File,
    pub name: String,
    pub alarm: Alarm,
}

/// Records that are numbered from 0.
pub(crate) struct Pages {
    file: Arc<NamedFile>,
    /// Where in the file the first page is.
    start: u64,
    record_len: usize,
    records_per_page: usize,
    content: Mutex<Content>,
}

/// All that it takes to read some [`Pages`] without trusting their file.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Content {
    checksums: Vec<u64>,
    /// The records after the last full page.
    tail: Vec<u8>,
}

/// The checksum guards against a failing disk, and not against an attacker, who cannot write to this node's files.
pub(crate) fn checksum(page: &[u8]) -> u64 {
    XxHash3_64::oneshot(page)
}

pub(crate) fn io_error(path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |error| StoreError::Io {
        file: path.display().to_string(),
        why: error.to_string(),
        kind: error.kind(),
    }
}

impl NamedFile {
    /// Fills `page` from `offset` on, and fails unless it then has this checksum.
    pub fn read_checked(&self, offset: u64, page: &mut [u8], sum: u64) -> Result<(), StoreError> {
        match self.file.read_exact_at(page, offset) {
            Ok(()) if checksum(page) == sum => Ok(()),
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(self.failed(error)),
            _ => Err(self.alarm.raise(StoreError::Damaged { file: self.name.clone() })),
        }
    }

    fn failed(&self, error: io::Error) -> StoreError {
        self.alarm.raise(io_error(self.name.as_ref())(error))
    }
}

impl Pages {
    pub fn new(file: Arc<NamedFile>, start: u64, shape: Shape, content: Content) -> Self {
        let Shape { record_len, page_bytes } = shape;
        let records_per_page = (page_bytes / record_len).max(1);
        Self { file, start, record_len, records_per_page, content: Mutex::new(content) }
    }

    pub fn record_len(&self) -> usize {
        self.record_len
    }

    pub fn count(&self) -> usize {
        let content = self.content.lock();
        content.checksums.len() * self.records_per_page + content.tail.len() / self.record_len
    }

    pub fn content(&self) -> Content {
        self.content.lock().clone()
    }

    pub fn file(&self) -> &File {
        &self.file.file
    }

    /// Raises the alarm for records that have passed their check, and are wrong all the same.
    pub fn damaged(&self) -> StoreError {
        self.file.alarm.raise(StoreError::Damaged { file: self.file.name.clone() })
    }

    pub fn append(&self, mut records: &[u8]) -> Result<(), StoreError> {
        let Content { checksums, tail } = &mut *self.content.lock();
        while let Some(rest_of_page) = records.split_off(..self.page_len() - tail.len()) {
            tail.extend_from_slice(rest_of_page);
            let written = self.file.file.write_all_at(tail, self.offset(checksums.len()));
            written.map_err(|error| self.file.failed(error))?;
            checksums.push(checksum(tail));
            tail.clear();
        }
        tail.extend_from_slice(records);
        Ok(())
    }

    /// The first `N` bytes of a record.
    pub fn read<const N: usize>(&self, number: u32) -> Result<[u8; N], StoreError> {
        let record = self.range(number, 1)?;
        record.first_chunk().copied().ok_or(StoreError::NoSuchInput(number))
    }

    /// So many records from `first` on.
    pub fn range(&self, first: u32, count: usize) -> Result<Vec<u8>, StoreError> {
        let mut records = vec![0; count * self.record_len];
        let mut wanted = Vec::from_iter((first..).zip(records.chunks_mut(self.record_len)));
        let mut page = Vec::new();
        for wanted in wanted.chunk_by_mut(|a, b| self.page_of(a.0) == self.page_of(b.0)) {
            self.gather_from_page(&mut page, wanted)?;
        }
        Ok(records)
    }

    /// These records, in the order given. It reads each page that has one of them once, in the file's order, on the
    /// current rayon pool.
    pub fn gather(&self, numbers: &[u32]) -> Result<Vec<u8>, StoreError> {
        let mut records = vec![0; numbers.len() * self.record_len];
        let places = records.chunks_mut(self.record_len);
        let mut wanted = Vec::from_iter(numbers.iter().copied().zip(places));
        wanted.par_sort_unstable_by_key(|(number, _)| *number);
        let by_page = wanted.par_chunk_by_mut(|a, b| self.page_of(a.0) == self.page_of(b.0));
        by_page.try_for_each_init(Vec::new, |page, wanted| self.gather_from_page(page, wanted))?;
        Ok(records)
    }

    fn gather_from_page(
        &self,
        page: &mut Vec<u8>,
        wanted: &mut [(u32, &mut [u8])],
    ) -> Result<(), StoreError> {
        let Some(&(first, _)) = wanted.first() else { return Ok(()) };
        self.copy_page(self.page_of(first), page)?;
        for (number, place) in wanted {
            let record = page.chunks(self.record_len).nth(*number as usize % self.records_per_page);
            place.copy_from_slice(record.ok_or(StoreError::NoSuchInput(*number))?);
        }
        Ok(())
    }

    /// Gives `visit` each of the first `count` records with its number, on this thread.
    pub fn visit(
        &self,
        count: usize,
        mut visit: impl FnMut(usize, &[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut page = Vec::new();
        for (number, first) in (0..count).step_by(self.records_per_page).enumerate() {
            self.copy_page(number, &mut page)?;
            for (record, bytes) in (first..count).zip(page.chunks(self.record_len)) {
                visit(record, bytes)?;
            }
        }
        Ok(())
    }

    /// Finds out cheaply whether the file was cut short, or is an older one.
    pub fn check_last_page(&self) -> Result<(), StoreError> {
        let last = self.content.lock().checksums.len().saturating_sub(1);
        self.copy_page(last, &mut Vec::new())
    }

    /// A page past the end is empty.
    fn copy_page(&self, number: usize, page: &mut Vec<u8>) -> Result<(), StoreError> {
        let content = self.content.lock();
        let Some(&sum) = content.checksums.get(number) else {
            page.clear();
            if number == content.checksums.len() {
                page.extend_from_slice(&content.tail);
            }
            return Ok(());
        };
        drop(content);
        page.resize(self.page_len(), 0);
        self.file.read_checked(self.offset(number), page, sum)
    }

    fn page_of(&self, record: u32) -> usize {
        record as usize / self.records_per_page
    }

    fn page_len(&self) -> usize {
        self.records_per_page * self.record_len
    }

    fn offset(&self, page: usize) -> u64 {
        self.start + page as u64 * self.page_len() as u64
    }
}
