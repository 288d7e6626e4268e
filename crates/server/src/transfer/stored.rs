//! Reading pieces of the blobs on the disk, each with its path.

use std::{
    collections::HashMap,
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_core::peers::Pieces;
use parmix_protocol::Blob;

use super::tree::{self, Tree};
use crate::disk::Files;

pub(super) struct Stored {
    files: Arc<Files>,
    /// The tree of each blob that has been asked for: 16 KiB at most.
    trees: Mutex<HashMap<Blob, Arc<OnceLock<Option<Tree>>>>>,
}

impl Stored {
    pub(super) fn new(files: Arc<Files>) -> Self {
        Self { files, trees: Mutex::default() }
    }

    /// These pieces, if that takes no wait: the blob and its tree are in memory. They are copied, or a peer that stalls
    /// would keep the whole blob there.
    pub(super) fn read_at_once(&self, blob: Blob, pieces: Range<usize>) -> Option<Bytes> {
        let tree = self.trees.lock().get(&blob)?.clone();
        Source::Memory(self.files.cached(blob)?).proven(blob, tree.get()?.as_ref()?, pieces)
    }

    /// A peer that gets a damaged piece only asks elsewhere, so this node checks each piece itself, and drops a
    /// blob that is damaged.
    pub(super) fn read(&self, blob: Blob, pieces: Range<usize>) -> Option<Bytes> {
        let read = self.read_checked(blob, pieces);
        if read.is_none() {
            self.trees.lock().remove(&blob);
            self.files.scrub(blob.digest);
        }
        read
    }

    fn read_checked(&self, blob: Blob, pieces: Range<usize>) -> Option<Bytes> {
        let source = match self.files.cached(blob) {
            Some(bytes) => Source::Memory(bytes),
            None => Source::File(File::open(self.files.path(blob.digest)).ok()?),
        };
        let tree = self.trees.lock().entry(blob).or_default().clone();
        source.proven(blob, tree.get_or_init(|| source.tree(blob)).as_ref()?, pieces)
    }
}

enum Source {
    /// A copy whose hash has been checked.
    Memory(Bytes),
    File(File),
}

impl Source {
    fn proven(&self, blob: Blob, tree: &Tree, pieces: Range<usize>) -> Option<Bytes> {
        let len = pieces.clone().map(|piece| tree::proven_len(blob, piece)).sum();
        let mut proven = Vec::with_capacity(len);
        for piece in pieces {
            let start = proven.len();
            proven.extend(tree.path(piece));
            self.append(blob, piece, &mut proven)?;
            let is_unchecked = matches!(self, Self::File(_));
            if is_unchecked && !tree::is_piece(blob, piece, proven.get(start..)?) {
                return None;
            }
        }
        Some(proven.into())
    }

    fn tree(&self, blob: Blob) -> Option<Tree> {
        let (count, mut bytes) = (Pieces::of(blob).count(), Vec::new());
        let leaf = |piece| {
            bytes.clear();
            self.append(blob, piece, &mut bytes).map(|()| tree::leaf(blob, piece, &bytes))
        };
        // The only piece of a blob is the root, and no leaf.
        let leaves = if count == 1 { 0..0 } else { 0..count };
        leaves.map(leaf).collect::<Option<_>>().map(Tree::new)
    }

    fn append(&self, blob: Blob, piece: usize, to: &mut Vec<u8>) -> Option<()> {
        let Range { start, end } = Pieces::of(blob).bytes(piece);
        match self {
            Self::Memory(bytes) => to.extend_from_slice(bytes.get(start as usize..end as usize)?),
            Self::File(file) => {
                let had = to.len();
                to.resize(had + (end - start) as usize, 0);
                file.read_exact_at(to.get_mut(had..)?, start).ok()?;
            }
        }
        Some(())
    }
}
