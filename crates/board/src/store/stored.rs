//! A node's final blocks without its running board.

use std::{path::Path, sync::Arc};

use parmix_protocol::chain::{Block, Committee, Finality};

use super::{BLOCKS_FILE, OsFile, SYNCED_FILE, Store};
use crate::Error;

/// The final blocks on a node's disk. Its methods wait for that disk.
#[derive(Clone)]
pub struct Stored(pub(crate) Arc<Store>);

impl Stored {
    /// Opens the blocks of a board that no longer runs, and changes nothing in `data_dir`.
    pub fn open(data_dir: &Path, committee: &Committee) -> Result<Self, Error> {
        let file = OsFile::open_to_read(&data_dir.join(BLOCKS_FILE))?;
        Ok(Self(Arc::new(Store::open_to_read(Box::new(file), committee.genesis())?)))
    }

    /// The same, in order to [`extend`](Self::extend) them. It makes the files if they are missing, and sets damage aside.
    pub fn open_to_extend(data_dir: &Path, committee: &Committee) -> Result<Self, Error> {
        let [file, synced] = [BLOCKS_FILE, SYNCED_FILE].map(|it| OsFile::open(&data_dir.join(it)));
        Ok(Self(Arc::new(Store::open(Box::new(file?), Box::new(synced?), committee.genesis())?)))
    }

    /// Adds the next blocks, durably. Their proofs must have been checked.
    pub fn extend(&self, blocks: &[(Arc<Block>, Finality)]) -> Result<(), Error> {
        self.0.commit(blocks)
    }

    /// Whether a board has ever run in `data_dir`.
    pub fn exists(data_dir: &Path) -> bool {
        data_dir.join(BLOCKS_FILE).exists()
    }

    /// The height of the last one.
    pub fn height(&self) -> u64 {
        self.0.tip().height
    }

    /// The one at `height`.
    pub fn block(&self, height: u64) -> Result<Option<Arc<Block>>, Error> {
        self.0.block_at(height)
    }

    /// The one at `height`, with its proof.
    pub fn finalized(&self, height: u64) -> Result<Option<(Arc<Block>, Finality)>, Error> {
        self.0.final_block(height)
    }
}
