//! An append-only file of checksummed records.
//!
//! A record is its length (4 bytes, little-endian), the BLAKE3 hash of its content, and the content.
//!
//! A record that can be read is not always on the disk: its sync may have failed, in a process that has since
//! been killed. So a second file notes the length up to which every sync succeeded, and [`Log::open`] doubts the
//! rest. That note is not synced as it grows, since an old one only means more doubt.

use std::{io, ops::Range};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use parmix_crypto::Digest;

use super::file::File;
use crate::Error;

pub(super) const FRAME_LEN: usize = 4 + 32;
/// Well above any real record, and low enough that a torn length cannot exhaust memory.
const MAX_RECORD_LEN: usize = 1 << 24;
/// How much is written again at a time.
const PIECE_LEN: usize = 1 << 20;

/// Where a record starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(u64);

pub(super) struct Log {
    file: Box<dyn File>,
    /// The note of the length that is known to be on the disk, as 8 bytes, little-endian.
    synced: Box<dyn File>,
    /// The end of the synced records, or the failure after which nothing more may be written:
    /// a sync that follows a failed one can succeed although the data is lost.
    end: Mutex<Result<u64, Error>>,
}

impl Log {
    /// Gives each intact record to `visit`, and cuts the file off at the first that is not.
    /// When this returns, they are all on the disk.
    pub fn open(
        file: Box<dyn File>,
        synced: Box<dyn File>,
        mut visit: impl FnMut(Place, &[u8]) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let disk = || Error::disk(file.path());
        let len = file.len().map_err(disk())?;
        // A note that goes beyond the file's end is about some other file.
        let noted = read_note(&*synced)?;
        let trusted = if noted <= len { noted } else { 0 };
        if trusted < len {
            store_again(&*file, trusted..len).map_err(disk())?;
        }
        let mut end = 0;
        while let Some(record) = read_record(&*file, end, len)? {
            visit(Place(end), &record)?;
            end += (FRAME_LEN + record.len()) as u64;
        }
        if end < len {
            let (path, bytes) = (file.path().display(), len - end);
            tracing::warn!(%path, bytes, "dropping a torn or corrupt tail; peers will supply it");
            file.truncate(end).map_err(disk())?;
        }
        file.sync().map_err(disk())?;
        if noted != end {
            // A note that shrinks must be on the disk before the file grows again.
            write_note(&*synced, end)?;
            synced.sync().map_err(Error::disk(synced.path()))?;
        }
        Ok(Self { file, synced, end: Mutex::new(Ok(end)) })
    }

    pub fn read(&self, place: Place) -> Result<Bytes, Error> {
        read_record(&*self.file, place.0, u64::MAX)?.map(Bytes::from).ok_or_else(|| self.corrupt())
    }

    pub fn corrupt(&self) -> Error {
        Error::Corrupt(self.file.path().into())
    }

    /// Waits for other writers, and holds them off until the batch is dropped.
    pub fn batch(&self) -> Result<Batch<'_>, Error> {
        let end = self.end.lock();
        let (file, synced) = (&*self.file, &*self.synced);
        Ok(Batch { file, synced, start: end.clone()?, end, bytes: Vec::new() })
    }
}

/// Records that reach the disk together.
pub(super) struct Batch<'a> {
    file: &'a dyn File,
    synced: &'a dyn File,
    end: MutexGuard<'a, Result<u64, Error>>,
    start: u64,
    bytes: Vec<u8>,
}

impl Batch<'_> {
    pub fn push(&mut self, record: &[u8]) -> Place {
        let place = Place(self.start + self.bytes.len() as u64);
        self.bytes.extend((record.len() as u32).to_le_bytes());
        self.bytes.extend(Digest::of(record).0);
        self.bytes.extend(record);
        place
    }

    pub fn write_and_sync(&mut self) -> Result<(), Error> {
        *self.end = (self.file.write(self.start, &self.bytes))
            .and_then(|()| self.file.sync())
            .map(|()| self.start + self.bytes.len() as u64)
            .map_err(Error::disk(self.file.path()));
        if self.end.is_err() {
            // On ext4 a failed page that has left the cache cannot be read, which would keep the log from opening.
            let _ = self.file.truncate(self.start);
        }
        let end = self.end.clone()?;
        *self.end = write_note(self.synced, end).map(|()| end);
        self.end.clone().map(drop)
    }
}

/// Leaves the same bytes readable in `doubtful` as are on the disk. They cannot simply be cut off: after a power
/// cut the note is old, and they hold blocks that the node has signed.
pub(crate) fn store_again(file: &dyn File, doubtful: Range<u64>) -> io::Result<()> {
    for start in doubtful.clone().step_by(PIECE_LEN) {
        let len = (doubtful.end - start).min(PIECE_LEN as u64);
        file.write(start, &file.read(start, len as usize)?)?;
    }
    file.sync()?;
    // A file system can be left wrong about where a failed page belongs. So the disk has the last word.
    file.drop_cache()
}

/// A note that is missing or cut short vouches for nothing.
fn read_note(note: &dyn File) -> Result<u64, Error> {
    let read = || note.read(0, note.len()?.min(8) as usize);
    let bytes = read().map_err(Error::disk(note.path()))?;
    Ok(bytes.try_into().map_or(0, u64::from_le_bytes))
}

fn write_note(note: &dyn File, len: u64) -> Result<(), Error> {
    note.write(0, &len.to_le_bytes()).map_err(Error::disk(note.path()))
}

pub(super) fn read_record(
    file: &dyn File,
    offset: u64,
    file_len: u64,
) -> Result<Option<Vec<u8>>, Error> {
    let read = |offset: u64, len: usize| {
        let fits = len <= MAX_RECORD_LEN && offset + len as u64 <= file_len;
        fits.then(|| file.read(offset, len)).transpose().map_err(Error::disk(file.path()))
    };
    let frame = read(offset, FRAME_LEN)?;
    let Some((len, checksum)) = frame.as_deref().and_then(<[u8]>::split_first_chunk) else {
        return Ok(None);
    };
    let record = read(offset + FRAME_LEN as u64, u32::from_le_bytes(*len) as usize)?;
    Ok(record.filter(|record| Digest::of(record).0 == checksum))
}
