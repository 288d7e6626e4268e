//! Where each chain's sections are on the board, so that a start reads only those that it needs.
//!
//! All of this follows from the blocks. If a file is missing or damaged, the board is replayed from its first block.

use std::{
    collections::BTreeMap,
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use parmix_crypto::{Digest, RoundId};
use parmix_system::durable::{create_dir_durably, write_durably};

/// The board as it stood when a round last finished, or had a checkpoint of its own.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoint {
    pub height: u64,
    /// The name of the block at that height.
    pub block: Digest,
    /// For the register and each round that had not finished, the heights of the blocks that hold its sections.
    pub live: BTreeMap<Digest, Vec<Range<u64>>>,
    /// The other rounds that had begun. Each has its heights in a file of its own.
    pub finished: Vec<RoundId>,
}

/// The folder `chains` among a register's data.
#[derive(Clone)]
pub(super) struct Checkpoints {
    dir: PathBuf,
    saved_height: Arc<Mutex<u64>>,
}

impl Checkpoints {
    pub(super) fn open(data_dir: &Path) -> io::Result<Self> {
        let dir = data_dir.join("chains");
        create_dir_durably(&dir).map(|()| Self { dir, saved_height: Arc::default() })
    }

    pub(super) fn last(&self) -> Option<Checkpoint> {
        read_checked(&self.dir.join("checkpoint"))
    }

    /// Saves it, unless another thread has saved a later one.
    pub(super) fn save(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        let mut saved_height = self.saved_height.lock();
        if checkpoint.height > *saved_height {
            write_checked(&self.dir.join("checkpoint"), checkpoint)?;
            *saved_height = checkpoint.height;
        }
        Ok(())
    }

    pub(super) fn heights_of(&self, finished: RoundId) -> Option<Vec<u64>> {
        read_checked(&self.dir.join(finished.to_string()))
    }

    pub(super) fn save_heights(&self, finished: RoundId, heights: &[u64]) -> io::Result<()> {
        write_checked(&self.dir.join(finished.to_string()), &heights)
    }
}

pub(super) fn read_checked<T: BorshDeserialize>(path: &Path) -> Option<T> {
    let bytes = fs::read(path).ok()?;
    let (checksum, content) = bytes.split_first_chunk()?;
    borsh::from_slice(content).ok().filter(|_| Digest::of(content).0 == *checksum)
}

pub(super) fn write_checked(path: &Path, value: &impl BorshSerialize) -> io::Result<()> {
    let content = borsh::to_vec(value)?;
    write_durably(path, &[&Digest::of(&content).0[..], &content].concat())
}

#[test]
fn a_checkpoint_with_any_byte_changed_is_not_believed() {
    let dir = tempfile::tempdir().unwrap();
    let checkpoints = Checkpoints::open(dir.path()).unwrap();
    let live = [(Digest::of(b"register"), vec![1..3, 7..8])].into();
    let checkpoint = Checkpoint { height: 9, live, ..Checkpoint::default() };
    checkpoints.save(&checkpoint).unwrap();
    assert_eq!(checkpoints.last(), Some(checkpoint));
    let path = dir.path().join("chains/checkpoint");
    let whole = fs::read(&path).unwrap();
    for at in 0..whole.len() {
        let mut changed = whole.clone();
        changed[at] ^= 1;
        fs::write(&path, changed).unwrap();
        assert_eq!(checkpoints.last(), None);
    }
}
