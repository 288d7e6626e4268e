//! Reading a store without opening it, as when its round has been stopped for good.

use std::path::Path;

use bytes::Bytes;
use parmix_protocol::chain::Block;

use super::{
    blocks::BLOCK,
    file::{File, OsFile},
    log::{FRAME_LEN, read_record},
};
use crate::Error;

/// Where the blocks are, in a board's folder for data.
pub(crate) const BLOCKS_FILE: &str = "board/blocks";

/// Gives `visit` each block in `data_dir`, final or not. Those include every block that the node has voted for.
/// This writes nothing, so the board may be running.
pub fn scan_blocks(data_dir: &Path, mut visit: impl FnMut(&Block)) -> Result<(), Error> {
    let Some(file) = OsFile::open_to_read(&data_dir.join(BLOCKS_FILE))? else { return Ok(()) };
    let (len, mut at) = (file.len().map_err(Error::disk(file.path()))?, 0);
    while let Some(record) = read_record(&file, at, len)? {
        at += (FRAME_LEN + record.len()) as u64;
        if record.first() == Some(&BLOCK) {
            let block = Block::from_bytes(&Bytes::from(record).slice(1..));
            visit(&block.map_err(|_| Error::Corrupt(file.path().into()))?);
        }
    }
    Ok(())
}
