//! Finding blocks in a `board.log`, and proving them without the rest of it.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use parmix_protocol::{
    Round,
    chain::{Block, ChainError, Extent, Finality, Header},
};

use super::PIECE_BYTES;

/// Tile `k` is of the blocks from `k * TILE_BLOCKS + 1` on. Only a record's last tile has fewer.
pub const TILE_BLOCKS: u64 = 256;
const MAGIC_BYTES: u64 = 16;
const LENGTH_BYTES: u64 = 4;

/// The headers of consecutive blocks, their places in the log, and the proof that the last is final.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Tile {
    frames: Frames,
    finality: Finality,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Frames {
    is_short: bool,
    /// Where the first begins. Nobody certifies places, so they are used only with the log that they came with.
    offset: u64,
    /// Each block's header and length.
    blocks: Vec<(Header, u32)>,
}

impl Tile {
    /// The number of the tile that has this block.
    pub fn number_of(height: u64) -> u64 {
        height.saturating_sub(1) / TILE_BLOCKS
    }

    /// Whether its log has short blocks.
    pub fn is_short(&self) -> bool {
        self.frames.is_short
    }

    /// The bytes of the log with as many of these blocks, from the first, as make a piece.
    pub fn place(&self, heights: &RangeInclusive<u64>) -> Range<u64> {
        let mut place = self.frames.offset..self.frames.offset;
        for (header, len) in &self.frames.blocks {
            let end = place.end.saturating_add(LENGTH_BYTES + u64::from(*len));
            if header.height < *heights.start() {
                place = end..end;
            } else if header.height <= *heights.end() && place.end - place.start < PIECE_BYTES {
                place.end = end;
            }
        }
        place
    }

    /// Decodes such bytes, and gives the finality of the last block. Nothing here checks that.
    pub fn read(
        &self,
        round: &Round,
        mut log: Bytes,
    ) -> Result<(Vec<Block>, Finality), ChainError> {
        let extent = if self.is_short() { round.answers_extent() } else { Extent::Whole };
        let mut blocks = Vec::new();
        while !log.is_empty() {
            let len = log.try_get_u32_le().ok().filter(|&len| len as usize <= log.len());
            let block = log.split_to(len.ok_or(ChainError::Malformed)? as usize);
            blocks.push(Block::with_extent(&block, extent)?);
        }
        let last = blocks.last().ok_or(ChainError::Malformed)?.header().height;
        let headers = self.frames.blocks.iter().map(|(header, _)| *header);
        let mut finality = self.finality.clone();
        finality.descendants.splice(..0, headers.filter(|header| header.height > last));
        Ok((blocks, finality))
    }
}

/// Makes the tiles of a log as its blocks go by.
pub struct Tiler(Frames);

impl Tiler {
    /// Before the first block.
    pub fn new(extent: Extent) -> Self {
        Self(Frames { is_short: extent != Extent::Whole, offset: MAGIC_BYTES, blocks: Vec::new() })
    }

    /// Notes the next block, and says whether that fills its tile.
    pub fn push(&mut self, block: &Block) -> bool {
        let Frames { offset, blocks, .. } = &mut self.0;
        if blocks.len() as u64 == TILE_BLOCKS {
            *offset += blocks.drain(..).map(|(_, len)| LENGTH_BYTES + u64::from(len)).sum::<u64>();
        }
        blocks.push((*block.header(), block.encoded_len() as u32));
        blocks.len() as u64 == TILE_BLOCKS
    }

    /// The path of the latest block's tile.
    pub fn name(&self) -> String {
        super::tile_name(self.0.blocks.last().map_or(0, |(last, _)| Tile::number_of(last.height)))
    }

    /// That tile's encoding, given the finality of the latest block.
    pub fn tile(&self, finality: &Finality) -> Vec<u8> {
        borsh::to_vec(&(&self.0, finality)).expect("memory takes every write")
    }

    /// Whether `stored` is that tile, with any true finality.
    pub(crate) fn is_stored_as(&self, round: &Round, stored: &[u8]) -> bool {
        let (Ok(tile), Some((last, _))) = (borsh::from_slice::<Tile>(stored), self.0.blocks.last())
        else {
            return false;
        };
        tile.frames == self.0 && tile.finality.verify(round.committee(), last).is_ok()
    }
}
