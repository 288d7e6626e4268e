//! Evidence that the board has forked.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{ChainError, Committee, Finality, Header};

/// A header with the proof that it is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalHeader {
    /// The header.
    pub header: Header,
    /// Why it is final.
    pub finality: Finality,
}

/// Two final blocks that cannot be on one chain. Anyone with the manifest can check it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork {
    /// One of the blocks.
    pub first: FinalHeader,
    /// Another block of the same height, or a child of such a block.
    pub second: FinalHeader,
}

impl Fork {
    /// A height at which there are two blocks.
    pub fn height(&self) -> u64 {
        self.first.header.height
    }

    /// Checks that the blocks conflict, and that `committee` finalized both.
    pub fn verify(&self, committee: &Committee) -> Result<(), ChainError> {
        let (first, second) = (&self.first.header, &self.second.header);
        let rival = match second.height.checked_sub(first.height) {
            Some(0) => second.digest(),
            Some(1) => second.parent,
            _ => return Err(ChainError::NoConflict),
        };
        if rival == first.digest() {
            return Err(ChainError::NoConflict);
        }
        // A fork of the whole board is a fork of each of its chains.
        let board = committee.of_board();
        let committee = if self.first.finality.anchor.is_none() { &board } else { committee };
        self.first.finality.verify(committee, first)?;
        self.second.finality.verify(committee, second)
    }

    /// Decodes and checks evidence.
    pub fn parse(committee: &Committee, bytes: &[u8]) -> Result<Self, ChainError> {
        let fork: Self = borsh::from_slice(bytes).map_err(|_| ChainError::Malformed)?;
        fork.verify(committee).map(|()| fork)
    }

    /// The form in which nodes store and publish it.
    pub fn to_bytes(&self) -> Vec<u8> {
        crate::encode::encode(self)
    }
}
