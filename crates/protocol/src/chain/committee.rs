//! The nodes whose votes make a block final.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, RoundId, ServerId, sign::VerifyingKey};
use serde::{Deserialize, Serialize};

/// A node, by its position in the manifest. Servers come first, then witnesses.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct NodeId(pub u16);

impl NodeId {
    /// The number as a position in a list.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl From<ServerId> for NodeId {
    fn from(server: ServerId) -> Self {
        Self(server.0)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// How many of `nodes` must vote for a block: all but `(nodes - 1) / 3`.
pub fn quorum_for(nodes: usize) -> usize {
    nodes - nodes.saturating_sub(1) / 3
}

/// How many nodes any two quorums share. So many must cheat for the board to fork.
pub fn overlap_for(nodes: usize) -> usize {
    (2 * quorum_for(nodes)).saturating_sub(nodes)
}

/// The nodes of one board, as they certify its whole blocks, or else the sections of one of its chains.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    round: RoundId,
    chain: Option<Digest>,
    keys: Vec<VerifyingKey>,
    quorum: usize,
}

impl Committee {
    /// `keys` are in the manifest's order.
    pub fn new(round: RoundId, keys: Vec<VerifyingKey>, quorum: usize) -> Self {
        Self { round, chain: None, keys, quorum }
    }

    /// The same nodes, as they certify the sections of `chain`.
    #[must_use]
    pub fn of_chain(&self, chain: Digest) -> Self {
        Self { chain: Some(chain), ..self.clone() }
    }

    /// The same nodes, as they certify whole blocks.
    #[must_use]
    pub fn of_board(&self) -> Self {
        Self { chain: None, ..self.clone() }
    }

    /// The chain whose sections it certifies, if it is not for whole blocks.
    pub fn chain(&self) -> Option<Digest> {
        self.chain
    }

    /// The register that this board belongs to, or in version 3 the round.
    pub fn round(&self) -> RoundId {
        self.round
    }

    /// What the block at height 1 names as its parent.
    pub fn genesis(&self) -> Digest {
        match self.chain {
            Some(chain) => super::section::genesis(chain),
            None => Digest::tagged("parmix v3 genesis", &[&self.round.0.0]),
        }
    }

    /// The nodes' keys, in the manifest's order.
    pub fn keys(&self) -> &[VerifyingKey] {
        &self.keys
    }

    /// Every node, in the manifest's order.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..=u16::MAX).map(NodeId).take(self.keys.len())
    }

    /// How many signatures a certificate needs.
    pub fn quorum(&self) -> usize {
        self.quorum
    }

    /// The prefix that binds every vote to this round.
    pub fn namespace(&self) -> Vec<u8> {
        [b"parmix v3 board".as_slice(), &self.round.0.0].concat()
    }
}
