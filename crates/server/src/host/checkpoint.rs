//! Where each chain's sections are on the board, so that a start replays no finished round.
//!
//! All of this follows from the blocks. If a file is missing or damaged, the board is replayed from its first block.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, RoundId};

use crate::durable::{create_dir_durably, write_durably};

/// The board as it stood when a round last finished.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoint {
    pub height: u64,
    /// The name of the block at that height.
    pub block: Digest,
    /// For the register and each round that had not finished, the heights of the blocks that hold its sections.
    pub live: BTreeMap<Digest, Vec<u64>>,
    /// The other rounds that had begun. Each has its heights in a file of its own.
    pub finished: Vec<RoundId>,
}

/// The folder `chains` among a register's data.
#[derive(Clone)]
pub(super) struct Checkpoints(PathBuf);

impl Checkpoints {
    pub(super) fn open(data_dir: &Path) -> io::Result<Self> {
        let dir = data_dir.join("chains");
        create_dir_durably(&dir).map(|()| Self(dir))
    }

    pub(super) fn last(&self) -> Option<Checkpoint> {
        self.read("checkpoint")
    }

    pub(super) fn save(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.write("checkpoint", checkpoint)
    }

    pub(super) fn heights_of(&self, finished: RoundId) -> Option<Vec<u64>> {
        self.read(&finished.to_string())
    }

    pub(super) fn save_heights(&self, finished: RoundId, heights: &[u64]) -> io::Result<()> {
        self.write(&finished.to_string(), &heights)
    }

    fn read<T: BorshDeserialize>(&self, name: &str) -> Option<T> {
        let bytes = fs::read(self.0.join(name)).ok()?;
        let (checksum, content) = bytes.split_first_chunk()?;
        borsh::from_slice(content).ok().filter(|_| Digest::of(content).0 == *checksum)
    }

    fn write(&self, name: &str, value: &impl BorshSerialize) -> io::Result<()> {
        let content = borsh::to_vec(value)?;
        write_durably(&self.0.join(name), &[&Digest::of(&content).0[..], &content].concat())
    }
}

#[test]
fn a_checkpoint_with_any_byte_changed_is_not_believed() {
    let dir = tempfile::tempdir().unwrap();
    let checkpoints = Checkpoints::open(dir.path()).unwrap();
    let live = [(Digest::of(b"register"), vec![1, 7])].into();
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
