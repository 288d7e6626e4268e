//! What the core asks of a node's storage.

use std::io;

use bytes::Bytes;
use parmix_crypto::{BatchId, Digest, RoundId, Step, hints::HintStore};
use parmix_protocol::Blob;

use crate::job::JobError;

/// Something that a node writes in its journal, and must never forget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Note {
    /// The mixes that it has confirmed.
    Confirmations,
    /// Its evidence that the board has forked.
    Fork,
    /// The extension of the cutoff that it holds, and whether it has voted to seal.
    Extensions,
    /// The flaw that it has found in the record.
    Refutation,
    /// The members who are about to vote. This one may be forgotten, at the risk of missing an outage.
    Presence,
    /// When members could last reach it, from the close on. Without this one, a restart earns the longest calm.
    LastWell,
}

impl Note {
    /// Every note.
    pub const ALL: [Self; 6] = [
        Self::Confirmations,
        Self::Fork,
        Self::Extensions,
        Self::Refutation,
        Self::Presence,
        Self::LastWell,
    ];

    /// The name of its file.
    pub fn name(self) -> &'static str {
        match self {
            Self::Confirmations => "confirmations",
            Self::Fork => "fork",
            Self::Extensions => "extensions",
            Self::Refutation => "refutation",
            Self::Presence => "presence",
            Self::LastWell => "last-well",
        }
    }

    pub(crate) fn damaged(self, round: RoundId) -> JobError {
        JobError::DamagedJournal(format!("rounds/{round}/journal/{}", self.name()))
    }
}

/// One of the two halves in which a shuffle is released. Each has its own entry in the journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Release {
    /// The ciphertexts of a batch after a step.
    Output(BatchId, Step),
    /// Their proof, and the offer that names both.
    Offer(BatchId, Step),
}

/// Durable storage. A write that returns `Ok` survives a power cut.
pub trait Disk: Send + Sync + 'static {
    /// Whether a blob is stored, without touching the disk.
    fn holds(&self, blob: Blob) -> bool;

    /// A number that has changed whenever a blob has ceased to be held. Without one, all are looked for again each time.
    fn removals(&self) -> Option<u64> {
        None
    }

    /// Whether a job may begin with a blob: it is stored, or it is whole in memory and being stored.
    fn can_read(&self, blob: Blob) -> bool {
        self.holds(blob)
    }

    /// As [`Disk::holds`], once a write of the blob that has begun is over.
    fn holds_after_writing(&self, blob: Blob) -> bool {
        self.holds(blob)
    }

    /// Reads a blob and checks its hash. After a failure it is not held, so that it is fetched again.
    fn read(&self, blob: Blob) -> Option<Bytes>;

    /// Stores `bytes`, whose name the caller has computed.
    fn write(&self, blob: Blob, bytes: &[u8]) -> io::Result<()>;

    /// As [`Disk::write`] of each. They may share a sync.
    fn write_all(&self, blobs: &[(Blob, &[u8])]) -> io::Result<()> {
        blobs.iter().try_for_each(|&(blob, bytes)| self.write(blob, bytes))
    }

    /// Whether the blob has arrived whole since this was last asked, and was not stored for want of room.
    fn take_sighting(&self, _: Blob) -> bool {
        false
    }

    /// Where the hints of blobs are kept, if anywhere. Those need not survive.
    fn hints(&self) -> Option<&dyn HintStore> {
        None
    }

    /// The digest of what this server has released of a shuffle. One that is returned survives a power cut.
    fn released(&self, release: Release) -> io::Result<Option<Digest>>;

    /// Records the digest of what is about to be released.
    fn note_release(&self, release: Release, digest: Digest) -> io::Result<()>;

    /// As [`Disk::note_release`] of each. They may share a sync.
    fn note_releases(&self, releases: &[(Release, Digest)]) -> io::Result<()> {
        releases.iter().try_for_each(|&(release, digest)| self.note_release(release, digest))
    }

    /// The content of a note, without touching the disk.
    fn note(&self, note: Note) -> Option<Bytes>;

    /// Writes a note.
    fn write_note(&self, note: Note, bytes: &[u8]) -> io::Result<()>;
}
