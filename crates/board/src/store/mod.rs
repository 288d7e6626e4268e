//! The node's copy of the board.

mod blocks;
mod file;
mod log;
mod scan;
#[cfg(test)]
pub(crate) mod simulated;

pub(crate) use blocks::Store;
pub(crate) use file::{File, OsFile, replace, sync_folder};
pub(crate) use log::store_again;
pub(crate) use scan::BLOCKS_FILE;
pub use scan::scan_blocks;
