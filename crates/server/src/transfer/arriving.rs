//! The pieces of blobs that are not stored yet. They are checked, so they can be passed on.
//!
//! They stay in memory while there is room, and go to a nameless file when there is not. Refusing pieces instead
//! would let liars fill the room with blobs that they never finish.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_protocol::Blob;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::spawn_blocking,
};

use super::tree::{is_piece, path_len, proven_len};

pub(crate) struct Arriving {
    blobs: Mutex<HashMap<Blob, Partial>>,
    /// A permit for each byte of memory that pieces may take.
    room: Arc<Semaphore>,
    memory_bytes: usize,
    spill_dir: PathBuf,
}

#[derive(Default)]
struct Partial {
    pieces: BTreeMap<usize, Piece>,
    spill: Option<Arc<File>>,
}

/// A piece as it came, behind its path.
#[derive(Clone)]
pub(super) enum Piece {
    InMemory(Bytes),
    Spilled(Arc<File>),
}

/// Bytes that give back their room when the last reader is done with them.
struct Counted(Vec<u8>, #[expect(dead_code, reason = "it is only held")] OwnedSemaphorePermit);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Arriving {
    pub(crate) fn new(memory_bytes: usize, spill_dir: PathBuf) -> Self {
        let room = Arc::new(Semaphore::new(memory_bytes));
        Self { blobs: Mutex::default(), room, memory_bytes, spill_dir }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Finds a place for a piece that has been checked.
    pub(super) async fn keep(self: &Arc<Self>, blob: Blob, piece: usize, proven: Vec<u8>) -> Piece {
        if let Ok(room) = self.room.clone().try_acquire_many_owned(proven.len() as u32) {
            return Piece::InMemory(Bytes::from_owner(Counted(proven, room)));
        }
        let proven = Bytes::from(proven);
        let (arriving, to_write) = (self.clone(), proven.clone());
        match spawn_blocking(move || arriving.spill(blob, piece, &to_write)).await {
            Ok(Ok(file)) => Piece::Spilled(file),
            // If the disk has failed, storing the whole blob will report that.
            _ => Piece::InMemory(proven),
        }
    }

    fn spill(&self, blob: Blob, piece: usize, proven: &[u8]) -> io::Result<Arc<File>> {
        let known = self.blobs.lock().get(&blob).and_then(|partial| partial.spill.clone());
        let file = match known {
            Some(file) => file,
            None => {
                let new = Arc::new(tempfile::tempfile_in(&self.spill_dir)?);
                self.blobs.lock().entry(blob).or_default().spill.get_or_insert(new).clone()
            }
        };
        file.write_all_at(proven, spill_offset(blob, piece))?;
        Ok(file)
    }

    pub(super) fn add(&self, blob: Blob, number: usize, piece: Piece) {
        self.blobs.lock().entry(blob).or_default().pieces.insert(number, piece);
    }

    /// These pieces, if all are here.
    pub(super) fn get(&self, blob: Blob, pieces: Range<usize>) -> Option<Vec<Piece>> {
        let blobs = self.blobs.lock();
        let here = &blobs.get(&blob)?.pieces;
        pieces.map(|piece| here.get(&piece).cloned()).collect()
    }

    /// The bytes of a blob's pieces, without their paths. The caller must check them against the blob's name.
    pub(super) fn join(&self, blob: Blob) -> Option<Bytes> {
        let pieces = self.blobs.lock().get(&blob)?.pieces.clone();
        let mut whole = Vec::with_capacity(blob.len as usize);
        for (number, piece) in pieces {
            whole.extend_from_slice(piece.read(blob, number).ok()?.get(path_len(blob, number)..)?);
        }
        Some(whole.into())
    }

    pub(super) fn retain(&self, is_wanted: impl Fn(Blob) -> bool) {
        self.blobs.lock().retain(|&blob, _| is_wanted(blob));
    }
}

impl Piece {
    /// Its path and its bytes, to pass on. If they have been on the disk, they are checked again.
    pub(super) async fn proven(self, blob: Blob, number: usize) -> io::Result<Bytes> {
        if let Self::InMemory(proven) = self {
            return Ok(proven);
        }
        let read = move || {
            let proven = self.read(blob, number)?;
            if is_piece(blob, number, &proven) {
                Ok(proven)
            } else {
                Err(io::ErrorKind::InvalidData.into())
            }
        };
        spawn_blocking(read).await?
    }

    fn read(&self, blob: Blob, number: usize) -> io::Result<Bytes> {
        match self {
            Self::InMemory(proven) => Ok(proven.clone()),
            Self::Spilled(file) => {
                let mut proven = vec![0; proven_len(blob, number)];
                file.read_exact_at(&mut proven, spill_offset(blob, number))?;
                Ok(proven.into())
            }
        }
    }
}

/// No piece is longer than the first, or has a longer path.
fn spill_offset(blob: Blob, piece: usize) -> u64 {
    piece as u64 * proven_len(blob, 0) as u64
}
