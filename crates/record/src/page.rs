//! Blocks as a node serves them, once they are known to be final.

use parmix_crypto::Digest;
use parmix_protocol::{
    State,
    chain::{Block, ChainError, Committee, Finality},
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
            let (height, header) = (tip.height + 1, block.header());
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
