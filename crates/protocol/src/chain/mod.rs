//! The board's blocks, and the proofs that a block is final and that an entry is in it.
//!
//! Entries are opaque here, but for the shape of a submission: see [`Extent`]. Nothing in this module depends on
//! the consensus engine, so that a receipt can be checked from the specification alone.

mod block;
mod certificate;
mod committee;
mod fork;
mod page;
mod proposal;
mod section;
mod short;
mod short_name;
mod tree;

#[cfg(test)]
mod tests;

pub use block::{
    BASE_BLOCK_BYTES, Block, ENTRY_OVERHEAD, Header, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES,
    MAX_ENTRY_BYTES, WHOLE_BLOCK_BYTES,
};
pub use certificate::{Anchor, Certificate, Finality, Inclusion};
pub use committee::{Committee, NodeId, overlap_for, quorum_for};
pub use fork::{FinalHeader, Fork};
pub use page::read_page;
pub use proposal::{Proposal, Verdict, Work};
pub use section::{MARKER_BYTES, Section, chains_in, entries_of, join, split};
pub use short::Extent;
pub use short_name::ShortName;
pub use tree::{Tree, root_of_path};

/// Why a block or a proof about the board was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    /// The bytes end early or go on too long.
    #[error("the bytes are not a block")]
    Malformed,
    /// A size limit is exceeded.
    #[error("the block or one of its entries is larger than allowed")]
    TooLarge,
    /// The entries are not those that the header commits to.
    #[error("the block's entries do not match its header")]
    WrongEntries,
    /// Too few nodes signed.
    #[error("the certificate has {signers} signatures, and needs {quorum}")]
    NoQuorum {
        /// How many signed.
        signers: usize,
        /// How many must sign.
        quorum: usize,
    },
    /// A signer is repeated or out of place.
    #[error("the certificate's signers are not in strictly ascending order")]
    SignerOrder,
    /// A signer is not in the manifest.
    #[error("the certificate names node {0}, which is not on the board")]
    UnknownSigner(NodeId),
    /// A signature is false.
    #[error("the signature of node {0} is not for this block of this round")]
    BadSignature(NodeId),
    /// A header is not the child of the one before it.
    #[error("the header at height {0} does not follow the one before it")]
    BrokenChain(u64),
    /// The path does not lead from the entry to the header's root.
    #[error("the entry is not at that place in the block")]
    NotIncluded,
    /// A section was certified like a whole block, or a whole block like a section.
    #[error("a section needs an anchor, and a whole block has none")]
    WrongAnchor,
    /// Two headers that were presented as a fork could both be on one chain.
    #[error("the two blocks do not conflict")]
    NoConflict,
}
