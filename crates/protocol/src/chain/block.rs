//! Blocks and their headers.

use std::{
    io::{self, Read, Write},
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::Digest;

use super::{ChainError, Extent, Tree, tree::leaves};

/// The most that a block's entries may take, each counted with [`ENTRY_OVERHEAD`].
pub const MAX_BLOCK_BYTES: usize = 4 << 20;
/// What a leader may always fill. It takes more only while views show that links and cores have time for that.
pub const BASE_BLOCK_BYTES: usize = 1 << 20;
/// A leader sends a block of up to this length whole, which spares the round trip that a missing entry costs. Ten copies of
/// it take 26 ms at 100 Mbit/s. Of a longer one it sends only the names of the entries that gossip spreads.
pub const WHOLE_BLOCK_BYTES: usize = 1 << 15;
/// The most entries in a block. Entries of 60 bytes or more reach [`MAX_BLOCK_BYTES`] first.
pub const MAX_BLOCK_ENTRIES: usize = 1 << 16;
/// The longest entry.
pub const MAX_ENTRY_BYTES: usize = 1 << 18;
/// The bytes that give an entry's length.
pub const ENTRY_OVERHEAD: usize = 4;

/// What the nodes vote on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The block's place on the board, from 1.
    pub height: u64,
    /// The leader's turn in which it was proposed. Views rise with height, with gaps.
    pub view: u64,
    /// The digest of the header before it, or the committee's genesis.
    pub parent: Digest,
    /// Unix time in milliseconds, by the leader's word. Voters check only which deadlines it passes.
    pub time_ms: u64,
    /// The number of entries.
    pub count: u32,
    /// The root of the entries' [`Tree`].
    pub root: Digest,
}

impl Header {
    /// The length of an encoded header.
    pub const LEN: usize = 92;

    /// The block's name.
    pub fn digest(&self) -> Digest {
        Digest::tagged(
            "parmix v3 header",
            &[
                &self.height.to_le_bytes(),
                &self.view.to_le_bytes(),
                &self.parent.0,
                &self.time_ms.to_le_bytes(),
                &self.count.to_le_bytes(),
                &self.root.0,
            ],
        )
    }
}

/// A header with the entries that it commits to. A clone shares them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    header: Header,
    digest: Digest,
    entries: Arc<[Bytes]>,
    /// The entries' hashes in the tree, which are most of its cost. Sections and receipts need them again.
    leaves: Arc<[Digest]>,
    extent: Extent,
}

impl Block {
    /// The longest encoding of a block.
    pub const MAX_LEN: usize = Header::LEN + MAX_BLOCK_BYTES;

    /// A block whose view is its height. It decodes again only if [`Block::check_size`] passes.
    pub fn new(height: u64, parent: Digest, time_ms: u64, entries: Vec<Bytes>) -> Self {
        let leaves = leaves(&entries, Extent::Whole).into();
        Self::with_leaves(height, parent, time_ms, entries, leaves)
    }

    /// As [`Block::new`], for some of this whole block's entries.
    pub(super) fn part(&self, like: &Header, entries: Range<usize>) -> Option<Self> {
        let leaves = self.leaves.get(entries.clone())?.into();
        let entries = self.entries.get(entries)?.to_vec();
        Some(Self::with_leaves(like.height, like.parent, like.time_ms, entries, leaves))
    }

    fn with_leaves(
        height: u64,
        parent: Digest,
        time_ms: u64,
        entries: Vec<Bytes>,
        leaves: Arc<[Digest]>,
    ) -> Self {
        let count = u32::try_from(entries.len()).unwrap_or(u32::MAX);
        let root = Tree::new(&leaves).root();
        let header = Header { height, view: height, parent, time_ms, count, root };
        Self {
            header,
            digest: header.digest(),
            entries: entries.into(),
            leaves,
            extent: Extent::Whole,
        }
    }

    /// The same block, proposed in `view`.
    pub fn in_view(self, view: u64) -> Self {
        let header = Header { view, ..self.header };
        Self { header, digest: header.digest(), ..self }
    }

    /// The copy of this whole block that has `extent`.
    pub fn shortened(&self, extent: Extent) -> Self {
        debug_assert_eq!(self.extent, Extent::Whole);
        let entries = self.entries.iter().map(|entry| extent.shorten(entry)).collect();
        Self { entries, extent, leaves: self.leaves.clone(), ..*self }
    }

    /// Decodes exactly one whole block. Its entries share the memory of `bytes`.
    pub fn from_bytes(bytes: &Bytes) -> Result<Self, ChainError> {
        Self::with_extent(bytes, Extent::Whole)
    }

    /// The same for a copy that has `extent`.
    pub fn with_extent(bytes: &Bytes, extent: Extent) -> Result<Self, ChainError> {
        let mut rest = bytes.as_ref();
        let block = Self::decode(&mut rest, extent, |rest, len| {
            Some(bytes.slice_ref(rest.split_off(..len)?))
        })?;
        if rest.is_empty() { Ok(block) } else { Err(ChainError::Malformed) }
    }

    /// How much of each submission it holds.
    pub fn extent(&self) -> Extent {
        self.extent
    }

    /// The header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The entries, in the board's order.
    pub fn entries(&self) -> &[Bytes] {
        &self.entries
    }

    /// The header's digest.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The tree of its entries, which gives their paths.
    pub fn tree(&self) -> Tree {
        Tree::new(&self.leaves)
    }

    /// The length of the block's encoding.
    pub fn encoded_len(&self) -> usize {
        Header::LEN + self.entries.iter().map(|entry| ENTRY_OVERHEAD + entry.len()).sum::<usize>()
    }

    /// Whether the block keeps to the size limits.
    pub fn check_size(&self) -> Result<(), ChainError> {
        let mut room = Room::for_entries(self.entries.len())?;
        self.entries.iter().try_for_each(|entry| room.take(entry.len()))
    }

    pub(super) fn read(reader: &mut impl Read, extent: Extent) -> Result<Self, ChainError> {
        Self::decode(reader, extent, |reader, len| {
            let mut entry = vec![0; len];
            reader.read_exact(&mut entry).ok()?;
            Some(entry.into())
        })
    }

    fn decode<R: Read>(
        reader: &mut R,
        extent: Extent,
        read_entry: impl Fn(&mut R, usize) -> Option<Bytes>,
    ) -> Result<Self, ChainError> {
        let header = Header::deserialize_reader(reader).map_err(|_| ChainError::Malformed)?;
        let mut room = Room::for_entries(header.count as usize)?;
        let mut entries = Vec::with_capacity(header.count as usize);
        for _ in 0..header.count {
            let len = u32::deserialize_reader(reader).map_err(|_| ChainError::Malformed)? as usize;
            room.take(len)?;
            entries.push(read_entry(reader, len).ok_or(ChainError::Malformed)?);
        }
        if !entries.iter().all(|entry| extent.fits(entry)) {
            return Err(ChainError::WrongEntries);
        }
        let leaves: Arc<[Digest]> = leaves(&entries, extent).into();
        if Tree::new(&leaves).root() != header.root {
            return Err(ChainError::WrongEntries);
        }
        Ok(Self { header, digest: header.digest(), entries: entries.into(), leaves, extent })
    }
}

/// The bytes still free in a block.
struct Room(usize);

impl Room {
    fn for_entries(count: usize) -> Result<Self, ChainError> {
        (count <= MAX_BLOCK_ENTRIES).then_some(Self(MAX_BLOCK_BYTES)).ok_or(ChainError::TooLarge)
    }

    fn take(&mut self, entry_len: usize) -> Result<(), ChainError> {
        if entry_len > MAX_ENTRY_BYTES {
            return Err(ChainError::TooLarge);
        }
        self.0 = self.0.checked_sub(ENTRY_OVERHEAD + entry_len).ok_or(ChainError::TooLarge)?;
        Ok(())
    }
}

impl BorshSerialize for Block {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.header.serialize(writer)?;
        self.entries.iter().try_for_each(|entry| entry.as_ref().serialize(writer))
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::read(reader, Extent::Whole)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
