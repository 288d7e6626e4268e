//! Chains and their sections (spec 5.2).
//!
//! A register's board holds one chain for the register and one for each round. A block is a flat list: for each
//! section a marker, and then that section's entries. A section has the form of a block, so whoever reads one chain
//! sees an ordinary board.

use bytes::Bytes;
use parmix_crypto::Digest;

use super::{Block, ChainError, ENTRY_OVERHEAD, Header};
use crate::encode::encode;

const MARKER_TAG: u8 = 9;
/// What a marker takes of a block's room.
pub const MARKER_BYTES: usize = ENTRY_OVERHEAD + 1 + 32 + Header::LEN;

/// One chain's part of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Section {
    /// The id of the chain's register or round.
    pub chain: Digest,
    /// The section. Its height is its number in the chain, and its view is the height of its block.
    pub block: Block,
    /// The position of its marker in its block.
    pub marker: u32,
}

/// What a chain's first section names as its parent.
pub(super) fn genesis(chain: Digest) -> Digest {
    Digest::tagged("parmix v4 chain", &[&chain.0])
}

pub(super) fn marker(chain: Digest, header: &Header) -> Bytes {
    encode(&(MARKER_TAG, chain, header)).into()
}

/// The entries of a block that holds these sections, in this order.
pub fn join<'a>(sections: impl IntoIterator<Item = (Digest, &'a Block)>) -> Vec<Bytes> {
    let mut entries = Vec::new();
    for (chain, section) in sections {
        entries.push(marker(chain, section.header()));
        entries.extend_from_slice(section.entries());
    }
    entries
}

/// The chains that have a section in a valid block. This hashes nothing.
pub fn chains_in(block: &Block) -> impl Iterator<Item = Digest> {
    let markers = block.entries().iter().filter_map(|entry| entry.strip_prefix(&[MARKER_TAG]));
    markers.filter_map(|marker| marker.first_chunk().copied().map(Digest))
}

/// The entries of one chain's section, among those of a valid block. This hashes nothing.
pub fn entries_of(entries: &[Bytes], chain: Digest) -> impl Iterator<Item = &Bytes> {
    let is_marker = |entry: &Bytes| entry.first() == Some(&MARKER_TAG);
    let is_own = move |entry: &Bytes| is_marker(entry) && entry.get(1..33) == Some(&chain.0[..]);
    let from_marker = entries.iter().skip_while(move |entry| !is_own(entry));
    from_marker.skip(1).take_while(move |entry| !is_marker(entry))
}

/// The sections of a whole block. Each is checked against its marker.
pub fn split(block: &Block) -> Result<Vec<Section>, ChainError> {
    let (mut sections, mut marker) = (Vec::new(), 0);
    while let Some(first) = block.entries().get(marker) {
        let Ok((MARKER_TAG, chain, header)) = borsh::from_slice::<(u8, Digest, Header)>(first)
        else {
            return Err(ChainError::Malformed);
        };
        let end = (marker + 1).saturating_add(header.count as usize);
        let section = block.part(&header, marker + 1..end).ok_or(ChainError::Malformed)?;
        let section = section.in_view(block.header().height);
        if *section.header() != header {
            return Err(ChainError::WrongEntries);
        }
        sections.push(Section { chain, block: section, marker: marker as u32 });
        marker = end;
    }
    Ok(sections)
}
