//! A file of records of one length, with a checksum in memory for each page, and a write-back cache.

#[cfg(unix)]
use std::os::unix::fs::FileExt;
use std::{
    collections::{HashMap, VecDeque},
    fs::File,
    io::{self, ErrorKind},
    path::Path,
};

use parking_lot::Mutex;
use parmix_protocol::store::StoreError;
use rayon::prelude::*;
use twox_hash::XxHash3_64;

use crate::Alarm;

/// The checksum of a page that was never written. It holds zeros, whatever the file says.
const BLANK: u64 = 0;

/// A browser can open no file. These let the verifier, which names this crate's types, be built for one.
#[cfg(not(unix))]
trait FileExt {
    fn read_exact_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}

#[cfg(not(unix))]
impl FileExt for File {}

/// How a file is cut, and how much of it may stay in memory.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub record_len: usize,
    /// A page is as many whole records as fit in this, and at least one.
    pub page_bytes: usize,
    pub cache_bytes: usize,
}

/// A file, and the name by which errors call it.
pub(crate) struct NamedFile {
    pub file: File,
    pub name: String,
    pub alarm: Alarm,
}

/// Records that are numbered from 0. One that was never written holds zeros.
pub(crate) struct Pages {
    file: NamedFile,
    record_len: usize,
    records_per_page: usize,
    most_cached: usize,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    /// The checksum of each page as it was last written to the file.
    checksums: Vec<u64>,
    cached: HashMap<usize, Page>,
    /// The numbers of the cached pages, oldest first.
    order: VecDeque<usize>,
}

struct Page {
    bytes: Vec<u8>,
    is_dirty: bool,
}

/// The checksum guards against a failing disk, and not against an attacker, who cannot write to this node's files.
pub(crate) fn checksum(page: &[u8]) -> u64 {
    XxHash3_64::oneshot(page).max(BLANK + 1)
}

pub(crate) fn io_error(path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |error| StoreError::Io { file: path.display().to_string(), why: error.to_string() }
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
    pub fn new(file: NamedFile, shape: Shape) -> Self {
        let Shape { record_len, page_bytes, cache_bytes } = shape;
        let records_per_page = (page_bytes / record_len).max(1);
        let most_cached = (cache_bytes / (records_per_page * record_len)).max(1);
        Self { file, record_len, records_per_page, most_cached, memory: Mutex::default() }
    }

    pub fn record_len(&self) -> usize {
        self.record_len
    }

    /// Gives `visit` the records from `first` to the end of its page, through the cache.
    pub fn scan<T>(&self, first: u64, visit: impl FnOnce(&[u8]) -> T) -> Result<T, StoreError> {
        let (number, start) = self.locate(first);
        let mut memory = self.memory.lock();
        let page = self.load(&mut memory, number)?;
        Ok(visit(page.bytes.get(start..).unwrap_or_default()))
    }

    /// The first `N` bytes of a record, through the cache.
    pub fn read<const N: usize>(&self, record: u64) -> Result<[u8; N], StoreError> {
        self.scan(record, |records| *records.first_chunk().expect("a record has N bytes"))
    }

    /// Replaces the records from `first` on.
    pub fn write(&self, mut first: u64, mut records: &[u8]) -> Result<(), StoreError> {
        let mut memory = self.memory.lock();
        while !records.is_empty() {
            let (number, start) = self.locate(first);
            let (now, later) = records.split_at(records.len().min(self.page_len() - start));
            let page = self.load(&mut memory, number)?;
            page.bytes.split_at_mut(start).1.split_at_mut(now.len()).0.copy_from_slice(now);
            page.is_dirty = true;
            (first, records) = (first + (now.len() / self.record_len) as u64, later);
        }
        Ok(())
    }

    /// These records, in the order given. It reads each page that has one of them once, in the file's order, on the
    /// current rayon pool, and leaves the cache as it is.
    pub fn gather(&self, numbers: &[u32]) -> Result<Vec<u8>, StoreError> {
        let mut records = vec![0; numbers.len() * self.record_len];
        let places = records.chunks_mut(self.record_len);
        let mut wanted = Vec::from_iter(numbers.iter().map(|&it| u64::from(it)).zip(places));
        wanted.par_sort_unstable_by_key(|(record, _)| *record);
        let by_page = wanted.par_chunk_by_mut(|a, b| self.locate(a.0).0 == self.locate(b.0).0);
        let new_page = || vec![0; self.page_len()];
        by_page.try_for_each_init(new_page, |page, wanted| self.gather_from_page(page, wanted))?;
        Ok(records)
    }

    fn gather_from_page(
        &self,
        page: &mut [u8],
        wanted: &mut [(u64, &mut [u8])],
    ) -> Result<(), StoreError> {
        let Some(&(first, _)) = wanted.first() else { return Ok(()) };
        self.copy_page(self.locate(first).0, page)?;
        for (record, place) in wanted {
            let (_, start) = self.locate(*record);
            place.copy_from_slice(page.split_at(start).1.split_at(self.record_len).0);
        }
        Ok(())
    }

    /// Gives `visit` each of the first `count` records with its number, on this thread, and leaves the cache as it is.
    pub fn visit(
        &self,
        count: usize,
        mut visit: impl FnMut(usize, &[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut page = vec![0; self.page_len()];
        for (number, first) in (0..count).step_by(self.records_per_page).enumerate() {
            self.copy_page(number, &mut page)?;
            for (record, bytes) in (first..count).zip(page.chunks(self.record_len)) {
                visit(record, bytes)?;
            }
        }
        Ok(())
    }

    fn copy_page(&self, number: usize, page: &mut [u8]) -> Result<(), StoreError> {
        let memory = self.memory.lock();
        if let Some(cached) = memory.cached.get(&number) {
            page.copy_from_slice(&cached.bytes);
            return Ok(());
        }
        let sum = memory.checksum(number);
        // Other threads need not wait for the disk, but they may then write this very page.
        drop(memory);
        if self.file.file.read_exact_at(page, self.offset(number)).is_ok() && checksum(page) == sum
        {
            return Ok(());
        }
        // Only a read under the lock can tell damage from such a write.
        let memory = self.memory.lock();
        match memory.cached.get(&number) {
            Some(cached) => page.copy_from_slice(&cached.bytes),
            None => self.read_page(number, page, memory.checksum(number))?,
        }
        Ok(())
    }

    fn load<'a>(&self, memory: &'a mut Memory, number: usize) -> Result<&'a mut Page, StoreError> {
        if !memory.cached.contains_key(&number) {
            let mut bytes = self.make_room(memory)?;
            self.read_page(number, &mut bytes, memory.checksum(number))?;
            memory.cached.insert(number, Page { bytes, is_dirty: false });
            memory.order.push_back(number);
        }
        Ok(memory.cached.get_mut(&number).expect("it was there, or has just been added"))
    }

    /// Returns the memory for one more page. If the cache is full, that is the memory of its oldest page.
    fn make_room(&self, memory: &mut Memory) -> Result<Vec<u8>, StoreError> {
        let is_full = memory.order.len() >= self.most_cached;
        let Some(&oldest) = memory.order.front().filter(|_| is_full) else {
            return Ok(vec![0; self.page_len()]);
        };
        // The page leaves the cache only once it is written, so a failed write cannot bring back its old content.
        if let Some(page) = memory.cached.get(&oldest).filter(|page| page.is_dirty) {
            let written = self.file.file.write_all_at(&page.bytes, self.offset(oldest));
            written.map_err(|error| self.file.failed(error))?;
            let sum = checksum(&page.bytes);
            memory.set_checksum(oldest, sum);
        }
        memory.order.pop_front();
        Ok(memory.cached.remove(&oldest).expect("`order` lists the cached pages").bytes)
    }

    fn read_page(&self, number: usize, page: &mut [u8], sum: u64) -> Result<(), StoreError> {
        if sum == BLANK {
            page.fill(0);
            return Ok(());
        }
        self.file.read_checked(self.offset(number), page, sum)
    }

    /// A record's page, and where in that page it starts.
    fn locate(&self, record: u64) -> (usize, usize) {
        let per_page = self.records_per_page as u64;
        ((record / per_page) as usize, (record % per_page) as usize * self.record_len)
    }

    fn page_len(&self) -> usize {
        self.records_per_page * self.record_len
    }

    fn offset(&self, page: usize) -> u64 {
        page as u64 * self.page_len() as u64
    }
}

impl Memory {
    fn checksum(&self, page: usize) -> u64 {
        self.checksums.get(page).copied().unwrap_or(BLANK)
    }

    fn set_checksum(&mut self, page: usize, sum: u64) {
        if let Some(known) = self.checksums.get_mut(page) {
            *known = sum;
        } else {
            self.checksums.resize(page, BLANK);
            self.checksums.push(sum);
        }
    }
}
