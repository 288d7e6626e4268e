//! A record in memory, where it is easy to tamper with.

use std::{collections::BTreeMap, fs, io, path::Path};

use parmix_protocol::chain::{Block, Extent, Finality};
use parmix_record::{folder, log::LogWriter};

/// Each file of a record, by its path within the folder.
#[derive(Clone)]
pub struct Files(pub BTreeMap<String, Vec<u8>>);

impl Files {
    /// Changes one file.
    #[must_use]
    pub fn edit(mut self, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> Self {
        change(self.0.get_mut(name).unwrap());
        self
    }

    /// Adds or replaces one file.
    #[must_use]
    pub fn with(mut self, name: &str, bytes: impl Into<Vec<u8>>) -> Self {
        self.0.insert(name.into(), bytes.into());
        self
    }

    /// Removes one file.
    #[must_use]
    pub fn without(mut self, name: &str) -> Self {
        self.0.remove(name).unwrap();
        self
    }

    /// Replaces the board, whether or not `finality` is for it.
    #[must_use]
    pub fn with_board(self, blocks: &[Block], finality: &Finality) -> Self {
        let mut bytes = Vec::new();
        let extent = blocks.first().map_or(Extent::Whole, Block::extent);
        let mut log = LogWriter::new(&mut bytes, extent).unwrap();
        blocks.iter().for_each(|block| log.push(block).unwrap());
        log.end(finality).unwrap();
        self.with(folder::BOARD, bytes)
    }

    /// Writes the folder.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir_all(dir.join(folder::BLOBS))?;
        self.0.iter().try_for_each(|(name, bytes)| fs::write(dir.join(name), bytes))
    }
}
