//! An append-only file of checksummed records.
//!
//! A record is its length (4 bytes, little-endian), the BLAKE3 hash of its content, and the content.
//!
//! A record that can be read is not always on the disk: its sync may have failed, in a process that has since
//! been killed. So a second file notes the length up to which every sync succeeded, and [`Log::open`] doubts the
//! rest. That note is synced only with each bookmark, since an old one only means more doubt.
//!
//! The note also has a *bookmark*: a record that sums up all before it, so that a start need not read those. Damage among
//! them then shows only when one is read. That removes the bookmark, so the next start finds the damage.
//!
//! Only what lies beyond the synced length can be a torn write. After damage below it, the rest of the file is set aside.

use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use parmix_crypto::Digest;

use super::file::File;
use crate::Error;

pub(super) const FRAME_LEN: usize = 4 + 32;
/// Well above any real record, and low enough that a torn length cannot exhaust memory.
pub(super) const MAX_RECORD_LEN: usize = 1 << 24;
/// How much is written again at a time.
const PIECE_LEN: usize = 1 << 20;

/// Where the note has the synced length, and the bookmark. Each is 8 bytes, little-endian.
const LENGTH_AT: u64 = 0;
const BOOKMARK_AT: u64 = 8;
/// The rest of the note is the vote log's.
pub(crate) const VOTE_COUNT_AT: u64 = 16;

/// Where a record starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Place(u64);

impl Place {
    pub const FIRST: Self = Self(0);

    pub fn bytes_after(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

pub(super) struct Log {
    file: Box<dyn File>,
    /// The note of the length that is known to be on the disk. A log that is only read has none.
    synced: Option<Box<dyn File>>,
    /// The end of the synced records, or the failure after which nothing more may be written:
    /// a sync that follows a failed one can succeed although the data is lost.
    end: Mutex<Result<u64, Error>>,
}

impl Log {
    /// The bookmark of a log that is not open yet, if it has one within its synced part.
    pub fn bookmark(file: &dyn File, synced: &dyn File) -> Result<Option<Place>, Error> {
        let (noted, bookmark) = (read_note(synced, LENGTH_AT)?, read_note(synced, BOOKMARK_AT)?);
        let len = file.len().map_err(Error::disk(file.path()))?;
        Ok((0 < bookmark && bookmark < noted && noted <= len).then_some(Place(bookmark)))
    }

    /// A record of a log that is not open yet, if it is intact.
    pub fn peek(file: &dyn File, place: Place) -> Option<Vec<u8>> {
        read_record(file, place.0, file.len().ok()?).ok()?
    }

    /// Gives each intact record from `first` on to `visit`, and ends the file at the first that is not.
    /// When this returns, they are all on the disk.
    pub fn open(
        file: Box<dyn File>,
        synced: Box<dyn File>,
        first: Place,
        visit: impl FnMut(Place, &[u8]) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let disk = || Error::disk(file.path());
        let len = file.len().map_err(disk())?;
        // A note that goes beyond the file's end is about some other file.
        let noted = read_note(&*synced, LENGTH_AT)?;
        let trusted = if noted <= len { noted } else { 0 };
        if trusted < len {
            store_again(&*file, trusted..len).map_err(disk())?;
        }
        let end = scan(&*file, first, len, visit)?;
        if end < len {
            let (path, bytes) = (file.path().display(), len - end);
            // Without a note, nothing shows that the tail was never synced.
            if noted == 0 || end < noted {
                let aside = file.copy_aside(end..len).map_err(disk())?;
                let aside = aside.display();
                tracing::warn!(%path, bytes, %aside, "a block is damaged; it and all after it are set aside, and fetched again from any peer that has them");
            } else {
                tracing::warn!(%path, bytes, "dropping a torn tail, which was never synced");
            }
            file.truncate(end).map_err(disk())?;
        }
        file.sync().map_err(disk())?;
        let has_stale_bookmark = read_note(&*synced, BOOKMARK_AT)? != first.0;
        if has_stale_bookmark {
            write_note(&*synced, BOOKMARK_AT, first.0)?;
        }
        if noted != end || has_stale_bookmark {
            // A note that shrinks must be on the disk before the file grows again.
            write_note(&*synced, LENGTH_AT, end)?;
            synced.sync().map_err(Error::disk(synced.path()))?;
        }
        Ok(Self { file, synced: Some(synced), end: Mutex::new(Ok(end)) })
    }

    /// As [`Log::open`], but it never writes. No peer would supply what it cut off.
    pub fn open_to_read(
        file: Box<dyn File>,
        visit: impl FnMut(Place, &[u8]) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        scan(&*file, Place::FIRST, file.len().map_err(Error::disk(file.path()))?, visit)?;
        Ok(Self { file, synced: None, end: Mutex::new(Err(Error::Stopped)) })
    }

    /// Makes the next start begin at `place`, which is synced. That holds after a power cut too.
    pub fn set_bookmark(&self, place: Place) -> Result<(), Error> {
        let note = self.synced.as_deref().ok_or(Error::Stopped)?;
        write_note(note, BOOKMARK_AT, place.0)?;
        note.sync().map_err(Error::disk(note.path()))
    }

    pub fn read(&self, place: Place) -> Result<Bytes, Error> {
        let record = read_record(&*self.file, place.0, u64::MAX);
        if !matches!(record, Ok(Some(_))) {
            let _ = self.set_bookmark(Place::FIRST);
        }
        record?.map(Bytes::from).ok_or_else(|| self.corrupt())
    }

    pub fn simulated_delay(&self) -> BoxFuture<'static, ()> {
        self.file.simulated_delay()
    }

    pub fn corrupt(&self) -> Error {
        Error::Corrupt(self.file.path().into())
    }

    /// Waits for other writers, and holds them off until the batch is dropped.
    pub fn batch(&self) -> Result<Batch<'_>, Error> {
        let end = self.end.lock();
        let (file, synced) = (&*self.file, self.synced.as_deref().ok_or(Error::Stopped)?);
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
    pub fn next_place(&self) -> Place {
        Place(self.start + self.bytes.len() as u64)
    }

    pub fn push(&mut self, record: &[u8]) -> Place {
        self.push_with(record.len(), |bytes| bytes.extend(record))
    }

    /// Adds the record of about `len` bytes that `append` writes, which spares a large one a copy.
    pub fn push_with(&mut self, len: usize, append: impl FnOnce(&mut Vec<u8>)) -> Place {
        let (place, start) = (self.next_place(), self.bytes.len());
        self.bytes.reserve(FRAME_LEN + len);
        self.bytes.extend([0; FRAME_LEN]);
        append(&mut self.bytes);
        let (head, record) = self.bytes.split_at_mut(start).1.split_at_mut(FRAME_LEN);
        let len = (record.len() as u32).to_le_bytes();
        head.copy_from_slice(&[&len[..], &Digest::of(record).0].concat());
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
        *self.end = write_note(self.synced, LENGTH_AT, end).map(|()| end);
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

/// Visits the intact records from `first` on, and returns where they end.
fn scan(
    file: &dyn File,
    first: Place,
    file_len: u64,
    mut visit: impl FnMut(Place, &[u8]) -> Result<(), Error>,
) -> Result<u64, Error> {
    let mut end = first.0;
    while let Some(record) = read_record(file, end, file_len)? {
        visit(Place(end), &record)?;
        end += (FRAME_LEN + record.len()) as u64;
    }
    Ok(end)
}

/// A note that is missing or cut short vouches for nothing.
fn read_note(note: &dyn File, offset: u64) -> Result<u64, Error> {
    let read = || if note.len()? < offset + 8 { Ok(Vec::new()) } else { note.read(offset, 8) };
    let bytes = read().map_err(Error::disk(note.path()))?;
    Ok(bytes.try_into().map_or(0, u64::from_le_bytes))
}

fn write_note(note: &dyn File, offset: u64, number: u64) -> Result<(), Error> {
    note.write(offset, &number.to_le_bytes()).map_err(Error::disk(note.path()))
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
