//! How a leader names a submission that its peers probably hold, in a quarter of a digest's bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::Digest;

/// Finds an entry among those that wait for a block. It proves nothing: a block is checked against its header all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortName {
    /// What the entry is filed under, which for a submission is its member.
    pub key: u32,
    /// Tells it from a rival with the same key.
    tag: u32,
}

impl ShortName {
    /// The name, in the block with the digest `block`, of the entry with this key and this plain hash.
    ///
    /// As in BIP 152 it depends on the block, so a member cannot prepare two ballots with one name, and so spoil a view.
    pub fn new(key: u32, entry: Digest, block: Digest) -> Self {
        let mut sum = 0_u64;
        for (&word, &factor) in entry.0.as_chunks().0.iter().zip(block.0.as_chunks().0) {
            let product = u64::from_le_bytes(word).wrapping_mul(u64::from_le_bytes(factor) | 1);
            sum = sum.wrapping_add(product);
        }
        Self { key, tag: (sum >> 32) as u32 }
    }
}
