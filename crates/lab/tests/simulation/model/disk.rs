//! A disk in memory, whose writes can go wrong and whose blobs can rot.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use parmix_core::disk::{Disk, Note, Release};
use parmix_crypto::Digest;
use parmix_protocol::Blob;

use crate::scenario::{Leaves, Mishap, Notes};

/// The bulk folder.
#[derive(Clone, Default)]
pub struct Data {
    /// `None` is a file whose content is damaged, which shows only when it is read.
    pub blobs: BTreeMap<Blob, Option<Bytes>>,
    pub blocks: usize,
}

#[derive(Default)]
pub struct Platter {
    pub data: Data,
    /// `None` is an entry that was torn.
    pub journal: BTreeMap<Release, Option<Digest>>,
    /// Part of the journal. A note is renamed into place, so it is never torn.
    pub notes: Notes,
    /// The writes to go before a mishap, and the strike that it belongs to.
    pub fuse: Option<(usize, Mishap, usize)>,
    /// The mishap that has come, and its strike.
    pub blown: Option<(Mishap, usize)>,
    /// Blobs that have become fetchable since this was last emptied.
    pub exposed: Vec<Blob>,
    archive: BTreeMap<Blob, Bytes>,
}

#[derive(Default)]
pub struct ModelDisk(Mutex<Platter>);

impl ModelDisk {
    pub fn platter(&self) -> MutexGuard<'_, Platter> {
        self.0.lock()
    }

    pub fn intact(&self, blob: Blob) -> Option<Bytes> {
        self.platter().data.blobs.get(&blob)?.clone()
    }

    pub fn intact_by_digest(&self, digest: Digest) -> Option<Bytes> {
        let blobs = &self.platter().data.blobs;
        blobs.range(Blob { digest, len: 0 }..=Blob { digest, len: u64::MAX }).next()?.1.clone()
    }

    pub fn ever_held(&self, blob: Blob) -> Option<Bytes> {
        self.platter().archive.get(&blob).cloned()
    }
}

impl Platter {
    /// What the next write leaves, and what it reports.
    fn next_write(&mut self) -> (Leaves, io::Result<()>) {
        let failed = || Err(io::ErrorKind::StorageFull.into());
        if self.blown.is_some_and(|(mishap, _)| mishap.kills) {
            return (Leaves::Nothing, failed());
        }
        match self.fuse.take() {
            Some((0, mishap, strike)) => {
                self.blown = Some((mishap, strike));
                return (mishap.leaves, failed());
            }
            fuse => self.fuse = fuse.map(|(writes, mishap, strike)| (writes - 1, mishap, strike)),
        }
        (Leaves::All, Ok(()))
    }
}

impl Disk for ModelDisk {
    fn holds(&self, blob: Blob) -> bool {
        self.platter().data.blobs.contains_key(&blob)
    }

    fn read(&self, blob: Blob) -> Option<Bytes> {
        let bytes = self.intact(blob);
        if bytes.is_none() {
            self.platter().data.blobs.remove(&blob);
        }
        bytes
    }

    fn write(&self, blob: Blob, bytes: &[u8]) -> io::Result<()> {
        assert_eq!(Blob::of(bytes), blob);
        if self.holds(blob) {
            return Ok(());
        }
        let (mut platter, bytes) = (self.platter(), Bytes::copy_from_slice(bytes));
        let (leaves, outcome) = platter.next_write();
        if leaves != Leaves::Nothing {
            platter.data.blobs.insert(blob, (leaves == Leaves::All).then(|| bytes.clone()));
            platter.exposed.push(blob);
            platter.archive.insert(blob, bytes);
        }
        outcome
    }

    fn released(&self, release: Release) -> io::Result<Option<Digest>> {
        let entry = self.platter().journal.get(&release).copied();
        entry.map(|entry| entry.ok_or(io::ErrorKind::InvalidData.into())).transpose()
    }

    fn note_release(&self, release: Release, digest: Digest) -> io::Result<()> {
        let mut platter = self.platter();
        let (leaves, outcome) = platter.next_write();
        if leaves != Leaves::Nothing {
            platter.journal.insert(release, (leaves == Leaves::All).then_some(digest));
        }
        outcome
    }

    fn note(&self, note: Note) -> Option<Bytes> {
        self.platter().notes.get(&note).cloned()
    }

    fn write_note(&self, note: Note, bytes: &[u8]) -> io::Result<()> {
        let mut platter = self.platter();
        let (leaves, outcome) = platter.next_write();
        if leaves == Leaves::All {
            platter.notes.insert(note, Bytes::copy_from_slice(bytes));
        }
        outcome
    }
}
