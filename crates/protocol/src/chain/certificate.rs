//! Proofs that a block is final, and that an entry is in a final block.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{
    Digest,
    sign::{Signature, SigningKey},
};

use super::{Block, ChainError, Committee, Header, NodeId, Tree, section, tree};

/// Stands where a certificate's view would, and says that an anchor comes first. No view gets so far.
const ANCHORED: u64 = u64::MAX;

/// A quorum's votes to finalize one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// The view in which the votes were cast.
    pub view: u64,
    /// The view of the block's parent.
    pub parent_view: u64,
    /// The votes, in strictly ascending order of node.
    pub votes: Vec<(NodeId, Signature)>,
}

impl Certificate {
    /// Makes a certificate directly from keys, as tests and model boards do.
    pub fn sign(committee: &Committee, header: &Header, signers: &[(NodeId, &SigningKey)]) -> Self {
        let mut certificate =
            Self { view: header.view, parent_view: header.view.saturating_sub(1), votes: vec![] };
        let message = certificate.message(committee, &header.digest());
        certificate.votes = signers.iter().map(|(node, key)| (*node, key.sign(&message))).collect();
        certificate.votes.sort_by_key(|(node, _)| *node);
        certificate
    }

    /// Checks that a quorum of `committee` finalized the header whose digest is `block`.
    pub fn verify(&self, committee: &Committee, block: &Digest) -> Result<(), ChainError> {
        if !self.votes.is_sorted_by(|(earlier, _), (later, _)| earlier < later) {
            return Err(ChainError::SignerOrder);
        }
        let (signers, quorum) = (self.votes.len(), committee.quorum());
        if signers < quorum {
            return Err(ChainError::NoQuorum { signers, quorum });
        }
        let message = self.message(committee, block);
        self.votes.iter().try_for_each(|(node, signature)| {
            let key = committee.keys().get(node.index()).ok_or(ChainError::UnknownSigner(*node))?;
            key.verify(&message, signature).map_err(|_| ChainError::BadSignature(*node))
        })
    }

    /// The bytes that each voter signs. The consensus engine dictates their layout.
    pub fn message(&self, committee: &Committee, block: &Digest) -> Vec<u8> {
        const EPOCH: u64 = 0;
        let namespace = [committee.namespace().as_slice(), b"_FINALIZE"].concat();
        let mut message = Vec::new();
        push_varint(&mut message, namespace.len() as u64);
        message.extend(namespace);
        for number in [EPOCH, self.view, self.parent_view] {
            push_varint(&mut message, number);
        }
        message.extend(block.0);
        message
    }
}

/// Unsigned LEB128.
fn push_varint(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// Proves a header final. A few blocks get no certificate of their own, but only a descendant's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finality {
    /// The headers that follow, up to the certified one. Mostly empty.
    pub descendants: Vec<Header>,
    /// For a section, where the last of those has its marker.
    pub anchor: Option<Box<Anchor>>,
    /// The certificate of the last descendant, or of the header itself if there is none. With an anchor, it is that of
    /// the anchor's block or last descendant.
    pub certificate: Certificate,
}

/// The place of a section's marker in a block (spec 5.2).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// The header of the whole block.
    pub header: Header,
    /// The marker's place in it.
    pub index: u32,
    /// From [`Tree::path`].
    pub path: Vec<Digest>,
    /// The headers of the blocks that follow, up to the certified one.
    pub descendants: Vec<Header>,
}

/// The last of a run of headers, each of which must be the child of the one before it.
fn last_of<'a>(first: &'a Header, later: &'a [Header]) -> Result<&'a Header, ChainError> {
    let mut last = first;
    for next in later {
        if next.parent != last.digest() || last.height.checked_add(1) != Some(next.height) {
            return Err(ChainError::BrokenChain(next.height));
        }
        last = next;
    }
    Ok(last)
}

impl BorshSerialize for Finality {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.descendants.serialize(writer)?;
        if let Some(anchor) = &self.anchor {
            (ANCHORED, anchor).serialize(writer)?;
        }
        self.certificate.serialize(writer)
    }
}

impl BorshDeserialize for Finality {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (descendants, mut view) = BorshDeserialize::deserialize_reader(reader)?;
        let mut anchor = None;
        if view == ANCHORED {
            anchor = Some(Box::new(Anchor::deserialize_reader(reader)?));
            view = u64::deserialize_reader(reader)?;
        }
        let (parent_view, votes) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { descendants, anchor, certificate: Certificate { view, parent_view, votes } })
    }
}

impl Finality {
    /// The finality of the section whose marker is entry `marker` of `block`. `tree` and `finality` are the block's.
    pub fn of_section(block: &Block, tree: &Tree, marker: u32, finality: Self) -> Self {
        let Self { descendants, certificate, .. } = finality;
        let anchor =
            Anchor { header: *block.header(), index: marker, path: tree.path(marker), descendants };
        Self { descendants: Vec::new(), anchor: Some(Box::new(anchor)), certificate }
    }

    /// Checks that `header` is on the board of `committee` for good.
    pub fn verify(&self, committee: &Committee, header: &Header) -> Result<(), ChainError> {
        let mut last = last_of(header, &self.descendants)?;
        match (committee.chain(), self.anchor.as_deref()) {
            (None, None) => {}
            (Some(chain), Some(Anchor { header: block, index, path, descendants })) => {
                let root =
                    tree::root_of_path(&section::marker(chain, last), *index, block.count, path);
                if root != Some(block.root) || last.view != block.height {
                    return Err(ChainError::NotIncluded);
                }
                last = last_of(block, descendants)?;
            }
            _ => return Err(ChainError::WrongAnchor),
        }
        self.certificate.verify(committee, &last.digest())
    }
}

/// Proves that an entry is on the board for good.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion {
    /// The header of the entry's block.
    pub header: Header,
    /// The entry's place in the block.
    pub index: u32,
    /// From [`Tree::path`](super::Tree::path).
    pub path: Vec<Digest>,
    /// Why the block is final.
    pub finality: Finality,
}

impl Inclusion {
    /// Checks that `entry` is in a final block.
    pub fn verify(&self, committee: &Committee, entry: &[u8]) -> Result<(), ChainError> {
        self.verify_path(entry)?;
        self.finality.verify(committee, &self.header)
    }

    /// Checks only that `entry` is in the block, for a caller who knows the header to be final.
    pub fn verify_path(&self, entry: &[u8]) -> Result<(), ChainError> {
        let root = tree::root_of_path(entry, self.index, self.header.count, &self.path);
        if root == Some(self.header.root) { Ok(()) } else { Err(ChainError::NotIncluded) }
    }
}
