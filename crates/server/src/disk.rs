//! What a node keeps on disk besides the board: blobs, the digests of the shuffles it released, and notes.

use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    fs, io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use parmix_core::disk::{Disk, Note};
use parmix_crypto::{BatchId, Digest, Step};
use parmix_protocol::Blob;

use crate::{durable::write_durably, open_files::patiently};

/// The memory for blobs that jobs are about to read. It holds one step's blobs of a round of 2.4 million.
const CACHE_BYTES: u64 = 512 << 20;

/// A [`Disk`] of one file for each blob, released shuffle and note.
pub struct Files {
    blobs: PathBuf,
    releases: PathBuf,
    journal: PathBuf,
    held: RwLock<HashSet<Blob>>,
    /// Copies of stored blobs, newest first.
    cache: Mutex<VecDeque<(Blob, Bytes)>>,
    notes: RwLock<BTreeMap<Note, Bytes>>,
}

/// The room left on the disk that holds `path`.
pub fn free_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

impl Files {
    /// Opens the store, and deletes what a crash left half written.
    pub fn open(data_dir: &Path, journal_dir: &Path) -> io::Result<Self> {
        let (blobs, releases) = (data_dir.join("blobs"), journal_dir.join("shuffles"));
        for (parent, folder) in [(data_dir, &blobs), (journal_dir, &releases)] {
            fs::create_dir_all(folder)?;
            fs::File::open(parent)?.sync_all()?;
        }
        let mut held = HashSet::new();
        for file in fs::read_dir(&blobs)? {
            let file = file?;
            match file.file_name().to_str().and_then(|name| name.parse().ok()) {
                Some(digest) => drop(held.insert(Blob { digest, len: file.metadata()?.len() })),
                None => fs::remove_file(file.path())?,
            }
        }
        // A crash may have come between a rename and the sync that makes it last.
        for folder in [&blobs, &releases] {
            fs::File::open(folder)?.sync_all()?;
        }
        let (journal, notes) = (journal_dir.to_owned(), RwLock::new(read_notes(journal_dir)?));
        Ok(Self {
            blobs,
            releases,
            journal,
            held: RwLock::new(held),
            cache: Mutex::default(),
            notes,
        })
    }

    /// Where a blob is, or would be.
    pub fn path(&self, digest: Digest) -> PathBuf {
        self.blobs.join(digest.to_string())
    }

    /// The room left for blobs.
    pub fn free_bytes(&self) -> io::Result<u64> {
        free_bytes(&self.blobs)
    }

    /// Keeps a copy of a blob in memory for a while, so that jobs need not read and hash it again.
    pub fn cache(&self, blob: Blob, bytes: Bytes) {
        let (mut cache, mut total) = (self.cache.lock(), 0);
        cache.push_front((blob, bytes));
        cache.retain(|(blob, _)| {
            total += blob.len;
            total <= CACHE_BYTES
        });
    }

    /// Deletes every blob but those in `keep`, and empties the cache.
    pub fn retain(&self, keep: &HashSet<Blob>) {
        self.cache.lock().clear();
        let unwanted: Vec<_> = self.held.read().difference(keep).copied().collect();
        for blob in unwanted {
            self.forget(blob);
        }
    }

    /// Drops a blob if it is damaged, so that it is fetched again and not passed on.
    pub fn scrub(&self, digest: Digest) {
        let held = self.held.read().iter().find(|blob| blob.digest == digest).copied();
        let Some(blob) = held else { return };
        self.checked(blob, |path| {
            let mut hasher = blake3::Hasher::new();
            hasher.update_reader(patiently(|| fs::File::open(path))?)?;
            Ok((Digest(hasher.finalize().into()), ()))
        });
    }

    fn checked<T>(
        &self,
        blob: Blob,
        read: impl FnOnce(&Path) -> io::Result<(Digest, T)>,
    ) -> Option<T> {
        if !self.holds(blob) {
            return None;
        }
        let problem = match read(&self.path(blob.digest)) {
            Ok((digest, content)) if digest == blob.digest => return Some(content),
            Ok(_) => "its hash is wrong".to_owned(),
            Err(error) => error.to_string(),
        };
        tracing::warn!(blob = %blob.digest, problem, "a stored blob is damaged; fetching it again");
        self.forget(blob);
        None
    }

    fn forget(&self, blob: Blob) {
        self.held.write().remove(&blob);
        // A file that stays is only wasted space: the next write replaces it.
        let _ = fs::remove_file(self.path(blob.digest));
    }

    fn release_path(&self, batch: BatchId, step: Step) -> PathBuf {
        self.releases.join(format!("batch-{batch}-step-{step}"))
    }
}

impl Disk for Files {
    fn holds(&self, blob: Blob) -> bool {
        self.held.read().contains(&blob)
    }

    fn read(&self, blob: Blob) -> Option<Bytes> {
        let cached = self.cache.lock().iter().find(|(it, _)| *it == blob).cloned();
        let read = |path: &Path| {
            patiently(|| fs::read(path)).map(|bytes| (Blob::of(&bytes).digest, bytes.into()))
        };
        match cached {
            Some((_, bytes)) if self.holds(blob) => Some(bytes),
            _ => self.checked(blob, read),
        }
    }

    fn write(&self, blob: Blob, bytes: &[u8]) -> io::Result<()> {
        if !self.holds(blob) {
            write_durably(&self.path(blob.digest), bytes).map_err(within(&self.blobs))?;
            self.held.write().insert(blob);
        }
        Ok(())
    }

    fn released(&self, batch: BatchId, step: Step) -> io::Result<Option<Digest>> {
        match patiently(|| fs::read_to_string(self.release_path(batch, step))) {
            Ok(text) => text.parse().map(Some).map_err(io::Error::other),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn note_release(&self, batch: BatchId, step: Step, offer: Digest) -> io::Result<()> {
        write_durably(&self.release_path(batch, step), offer.to_string().as_bytes())
            .map_err(within(&self.releases))
    }

    fn note(&self, note: Note) -> Option<Bytes> {
        self.notes.read().get(&note).cloned()
    }

    fn write_note(&self, note: Note, bytes: &[u8]) -> io::Result<()> {
        write_durably(&note_path(&self.journal, note), bytes).map_err(within(&self.journal))?;
        self.notes.write().insert(note, Bytes::copy_from_slice(bytes));
        Ok(())
    }
}

fn note_path(journal_dir: &Path, note: Note) -> PathBuf {
    journal_dir.join(match note {
        Note::Confirmation(track) => format!("confirmation-of-{track}"),
        Note::Extensions => "extensions".to_owned(),
        Note::Fork => "fork".to_owned(),
    })
}

fn read_notes(journal_dir: &Path) -> io::Result<BTreeMap<Note, Bytes>> {
    let read = |note| match fs::read(note_path(journal_dir, note)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        read => Some(read.map(|bytes| (note, bytes.into()))),
    };
    Note::ALL.into_iter().filter_map(read).collect()
}

/// The journal and the data may be on different disks, so an error must say which.
fn within(folder: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", folder.display()))
}
