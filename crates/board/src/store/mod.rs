//! The node's copy of the board.

mod blocks;
mod file;
mod log;
#[cfg(test)]
pub(crate) mod simulated;
mod span;
mod stored;

pub(crate) use blocks::{Store, Tip};
pub(crate) use file::{File, OsFile, replace, sync_folder};
pub(crate) use log::{VOTE_COUNT_AT, store_again};
pub use stored::Stored;

/// The file of blocks, in the folder for data.
pub(crate) const BLOCKS_FILE: &str = "board/blocks";
/// The note of how much of it, and of the vote log, is on the disk.
pub(crate) const SYNCED_FILE: &str = "board/synced";
