//! The record of which letters the server has taken.

use std::{
    collections::HashSet,
    fs::{File, TryLockError},
    io::{self, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{self, Path, PathBuf},
};

use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use crate::{Error, Letter, recipient};

const MARK_BYTES: usize = 16;
/// Enough for a mail on each of the most connections that a run can have.
const RESERVED_BYTES: u64 = MARK_BYTES as u64 * u8::MAX as u64;
const TAKEN: &str = "parmix mail outbox";
const UNCLEAR: &str = "parmix mail outbox, unclear";
type Mark = [u8; MARK_BYTES];

/// A file with a hash for each letter, appended once the server has taken it.
///
/// A lost or damaged hash matches no letter. So whatever happens to the file, a letter may go twice, but none is missed.
/// Refusals are not recorded: the next run asks again, and so outlives a server's mistake.
pub struct Outbox {
    path: PathBuf,
    file: File,
    sent: Mutex<Sent>,
    has_room: Mutex<bool>,
}

#[derive(Default)]
struct Sent {
    marks: HashSet<Mark>,
    /// How much of the file they come from.
    bytes: u64,
}

impl Outbox {
    /// Opens or makes the file, and keeps other runs from it.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let outbox = Self::beside_any_run(path)?;
        outbox.file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Busy,
            TryLockError::Error(error) => outbox.failed(error),
        })?;
        outbox.catch_up().map(|()| outbox)
    }

    /// Opens or makes the file, to record single letters. A run that is under way learns of those.
    pub fn beside_any_run(path: &Path) -> Result<Self, Error> {
        let file = open(path).map_err(|source| Error::Outbox { path: path.into(), source })?;
        Ok(Self { path: path.into(), file, sent: Mutex::default(), has_room: Mutex::default() })
    }

    /// Reads the marks that have been added since the last time.
    pub(crate) fn catch_up(&self) -> Result<(), Error> {
        let mut sent = self.sent.lock();
        let end = self.file.metadata().map_err(|error| self.failed(error))?.len();
        let mut marks = vec![Mark::default(); end.saturating_sub(sent.bytes) as usize / MARK_BYTES];
        self.file
            .read_exact_at(marks.as_flattened_mut(), sent.bytes)
            .map_err(|error| self.failed(error))?;
        sent.bytes += marks.as_flattened().len() as u64;
        sent.marks.extend(marks);
        Ok(())
    }

    /// Takes the marks of another such file, as of a copy of this folder.
    pub fn take(&self, other: &[u8]) -> Result<(), Error> {
        self.catch_up()?;
        let (sent, (marks, _)) = (self.sent.lock(), other.as_chunks::<MARK_BYTES>());
        let new = Vec::from_iter(marks.iter().filter(|mark| !sent.marks.contains(*mark)).copied());
        self.append(new.as_flattened())
    }

    pub(crate) fn has_sent(&self, letter: &Letter) -> bool {
        self.has(TAKEN, letter)
    }

    pub(crate) fn is_unclear(&self, letter: &Letter) -> bool {
        self.has(UNCLEAR, letter)
    }

    /// Releases up to 0.6.0 marked an address as it was typed.
    fn has(&self, kind: &str, letter: &Letter) -> bool {
        let marks = [mark(kind, letter), mark_as_spelt(kind, letter, letter.address.trim())];
        marks.iter().any(|mark| self.sent.lock().marks.contains(mark))
    }

    fn failed(&self, source: io::Error) -> Error {
        Error::Outbox { path: self.path.clone(), source }
    }

    /// Takes room on the disk for the next marks. A mail whose mark finds none would go again in every run.
    pub(crate) fn reserve(&self) -> Result<(), Error> {
        let failed = |error| self.failed(error);
        let end = self.file.metadata().map_err(failed)?.len();
        match fallocate(&self.file, FallocateFlags::KEEP_SIZE, end, RESERVED_BYTES) {
            Ok(()) => Ok(()),
            Err(Errno::OPNOTSUPP) => self.try_room().map_err(failed),
            Err(error) => Err(failed(error.into())),
        }
    }

    /// For a file system that cannot reserve room. A run on a disk that is full already then sends nothing.
    fn try_room(&self) -> io::Result<()> {
        let mut has_room = self.has_room.lock();
        if !*has_room {
            let path = path::absolute(&self.path)?;
            let mut probe = tempfile::tempfile_in(path.parent().unwrap_or(&path))?;
            // Zeros may be stored as a hole.
            let mut bytes = vec![0; RESERVED_BYTES as usize];
            blake3::Hasher::new().finalize_xof().fill(&mut bytes);
            probe.write_all(&bytes).and_then(|()| probe.sync_data())?;
            *has_room = true;
        }
        Ok(())
    }

    pub(crate) fn note(&self, letter: &Letter) -> Result<(), Error> {
        self.append(&mark(TAKEN, letter))
    }

    /// Records a letter whose text the server has answered with neither yes nor no.
    pub(crate) fn note_unclear(&self, letter: &Letter) -> Result<(), Error> {
        self.append(&mark(UNCLEAR, letter))
    }

    fn append(&self, marks: &[u8]) -> Result<(), Error> {
        let written = (&self.file).write_all(marks).and_then(|()| self.file.sync_data());
        written.map_err(|error| self.failed(error))
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        // A child process that another thread is starting shares the file for a moment, and would keep the lock.
        self.file.unlock().ok();
    }
}

fn open(path: &Path) -> io::Result<File> {
    let mut file = File::options().read(true).append(true).create(true).mode(0o600).open(path)?;
    // A torn mark is filled up, since cutting it off could take another writer's with it.
    let bytes = file.metadata()?.len() as usize;
    file.write_all(&vec![0; bytes.next_multiple_of(MARK_BYTES) - bytes])?;
    if let Some(folder) = path::absolute(path)?.parent() {
        File::open(folder)?.sync_all()?;
    }
    Ok(file)
}

fn mark(kind: &str, letter: &Letter) -> Mark {
    mark_as_spelt(kind, letter, &recipient::canonical(&letter.address))
}

fn mark_as_spelt(kind: &str, letter: &Letter, address: &str) -> Mark {
    let mut hasher = blake3::Hasher::new_derive_key(kind);
    hasher.update(blake3::hash(letter.key.as_bytes()).as_bytes());
    hasher.update(address.as_bytes());
    let mut mark = Mark::default();
    hasher.finalize_xof().fill(&mut mark);
    mark
}
