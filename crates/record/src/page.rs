//! Blocks as a node serves them, once they are known to be final.

use std::ops::RangeInclusive;

use parmix_crypto::Digest;
use parmix_protocol::{
    State,
    chain::{Block, ChainError, Committee, Extent, Finality},
};

use crate::Flaw;

/// The last block that a reader of the board has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    /// Its height, or 0 before the first block.
    pub height: u64,
    digest: Digest,
}

impl Tip {
    /// The last block that `state` has applied.
    pub fn of(state: &State) -> Self {
        Self { height: state.height(), digest: state.tip() }
    }

    fn before(block: &Block) -> Self {
        Self { height: block.header().height.saturating_sub(1), digest: block.header().parent }
    }
}

/// Consecutive blocks that a quorum certified.
pub struct Page {
    pub(crate) blocks: Vec<Block>,
    pub(crate) finality: Finality,
    tip: Tip,
}

impl Page {
    /// Checks that `blocks` follow `after`, and that `finality` proves the last of them.
    pub fn certify(
        committee: &Committee,
        after: Tip,
        blocks: Vec<Block>,
        finality: Finality,
    ) -> Result<Self, Flaw> {
        let mut tip = after;
        for block in &blocks {
            let (height, header) = (tip.height.saturating_add(1), block.header());
            if (header.height, header.parent) != (height, tip.digest) {
                return Err(Flaw::Uncertified { height, why: ChainError::BrokenChain(height) });
            }
            tip = Tip { height, digest: block.digest() };
        }
        let last = blocks.last().ok_or(ChainError::Malformed);
        let proven = last.and_then(|last| finality.verify(committee, last.header()));
        proven.map_err(|why| Flaw::Uncertified { height: tip.height, why })?;
        Ok(Self { blocks, finality, tip })
    }

    /// As [`certify`](Self::certify), for blocks from any height on.
    pub fn anywhere(
        committee: &Committee,
        blocks: Vec<Block>,
        finality: Finality,
    ) -> Result<Self, Flaw> {
        let empty = Flaw::Uncertified { height: 0, why: ChainError::Malformed };
        Self::certify(committee, Tip::before(blocks.first().ok_or(empty)?), blocks, finality)
    }

    /// Its blocks of these heights, if it has any, with no more of each submission than `extent`.
    pub fn within(self, heights: &RangeInclusive<u64>, extent: Extent) -> Option<Self> {
        let finality = self.finality_at(*heights.end());
        let mut blocks = self.blocks;
        blocks.retain(|block| heights.contains(&block.header().height));
        for block in blocks.iter_mut().filter(|block| block.extent() != extent) {
            *block = block.shortened(extent);
        }
        let last = blocks.last()?;
        let tip = Tip { height: last.header().height, digest: last.digest() };
        Some(Self { blocks, finality, tip })
    }

    /// Adds the page that follows it.
    pub fn append(&mut self, next: Self) {
        assert_eq!(next.before(), self.tip, "the blocks would not be consecutive");
        self.blocks.extend(next.blocks);
        (self.finality, self.tip) = (next.finality, next.tip);
    }

    /// The proof that its block of this height is final, or its last if it ends sooner.
    pub(crate) fn finality_at(&self, height: u64) -> Finality {
        let (mut finality, headers) =
            (self.finality.clone(), self.blocks.iter().map(Block::header));
        finality.descendants.splice(..0, headers.filter(|it| it.height > height).copied());
        finality
    }

    /// The block that it follows.
    pub fn before(&self) -> Tip {
        self.blocks.first().map_or(self.tip, Tip::before)
    }

    /// The length of its blocks.
    pub fn encoded_len(&self) -> u64 {
        self.blocks.iter().map(|block| block.encoded_len() as u64).sum()
    }

    /// Its blocks.
    pub fn blocks(&self) -> &[Block] {
        &self.blocks
    }

    /// Its last block.
    pub fn tip(&self) -> Tip {
        self.tip
    }

    /// Whether any of its blocks has an entry. An idle board makes empty ones.
    pub fn has_entries(&self) -> bool {
        self.blocks.iter().any(|block| !block.entries().is_empty())
    }
}
