//! Blocks as a node serves them.

use borsh::BorshDeserialize;

use super::{Block, ChainError, Extent, Finality};

/// Decodes a list of blocks, each with its finality. Nothing here checks that they are final.
pub fn read_page(mut bytes: &[u8], extent: Extent) -> Result<Vec<(Block, Finality)>, ChainError> {
    let count = u32::deserialize_reader(&mut bytes).map_err(|_| ChainError::Malformed)?;
    let mut blocks = Vec::new();
    for _ in 0..count {
        let block = Block::read(&mut bytes, extent)?;
        let finality =
            Finality::deserialize_reader(&mut bytes).map_err(|_| ChainError::Malformed)?;
        blocks.push((block, finality));
    }
    if bytes.is_empty() { Ok(blocks) } else { Err(ChainError::Malformed) }
}
