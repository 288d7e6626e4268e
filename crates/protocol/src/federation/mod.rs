//! A federation: the nodes and the organiser that hold rounds together, year after year.
//!
//! Nothing here enters the record. It is how a node knows that a manifest comes from its organiser, and
//! lists the bodies that it agreed to work with, each under a box key of that body's own.

mod document;
mod keys;
mod proposal;

use std::collections::BTreeSet;

pub use document::{Document, Kind};
pub use keys::{KEY_LIFE_MS, OneTimeKey, RoundKeys};
use parmix_crypto::{Digest, sign::VerifyingKey};
pub use proposal::{
    BadProposal, MAX_PROPOSAL_BYTES, OnRegister, SignedTerms, Terms, upload_digest,
};
use serde::{Deserialize, Serialize};

pub use crate::manifest::round_name;
use crate::{
    chain::NodeId,
    manifest::{ManifestError, check_board},
};

/// The version of `federation.json`. A federation outlives versions of the protocol.
pub const VERSION: u32 = 3;

/// What a body publishes about its node, for all rounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// The body's name.
    pub name: String,
    /// Signs its votes, statements and one-time keys.
    pub key: VerifyingKey,
    /// A witness only stores and votes.
    pub witness: bool,
    /// `host:port` of its board link.
    pub board: String,
    /// `host:port` where other nodes fetch its blobs.
    pub blobs: String,
    /// Where the public reaches it, without a trailing slash.
    pub url: String,
}

/// `federation.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Federation {
    /// The protocol version.
    pub version: u32,
    /// What it is called.
    pub name: String,
    /// The only key that can propose a round.
    pub organiser: VerifyingKey,
    /// T, the number of dishonest servers that each of its rounds tolerates.
    pub tolerate: u16,
    /// The servers, then the witnesses.
    pub nodes: Vec<Identity>,
}

/// Why a federation cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadFederation {
    #[error(
        "this is not a federation.json of this version, exactly as `parmix federation` wrote it"
    )]
    Syntax,
    #[error("the servers must be listed before the witnesses")]
    Order,
    #[error("the key of {0:?} is invalid, or is also another's")]
    Key(String),
    #[error(transparent)]
    Board(#[from] ManifestError),
}

impl Federation {
    /// Reads and checks the file. Only the canonical form is taken.
    pub fn parse(bytes: &[u8]) -> Result<Self, BadFederation> {
        let federation: Self = serde_json::from_slice(bytes).map_err(|_| BadFederation::Syntax)?;
        if federation.version != VERSION || federation.to_bytes() != bytes {
            return Err(BadFederation::Syntax);
        }
        if !federation.nodes.is_sorted_by_key(|node| node.witness) {
            return Err(BadFederation::Order);
        }
        let servers = federation.server_count();
        check_board(servers, federation.nodes.len() - servers, federation.tolerate)?;
        let keys = federation.nodes.iter().map(|node| (node.name.as_str(), node.key));
        let mut seen = BTreeSet::new();
        for (name, key) in keys.chain([("the organiser", federation.organiser)]) {
            if !key.is_strong() || !seen.insert(key) {
                return Err(BadFederation::Key(name.into()));
            }
        }
        Ok(federation)
    }

    /// The one form in which it is written, and hashed.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = serde_json::to_vec_pretty(self).expect("a federation has only string keys");
        bytes.push(b'\n');
        bytes
    }

    /// The hash of the file.
    pub fn id(&self) -> Digest {
        Digest::tagged("parmix v3 federation", &[&self.to_bytes()])
    }

    /// M, the number of servers.
    pub fn server_count(&self) -> usize {
        self.nodes.iter().filter(|node| !node.witness).count()
    }

    /// The nodes, with the numbers that they have in every round.
    pub fn numbered(&self) -> impl Iterator<Item = (NodeId, &Identity)> {
        (0..=u16::MAX).map(NodeId).zip(&self.nodes)
    }

    /// The number of the node that has this key.
    pub fn number_of(&self, key: VerifyingKey) -> Option<NodeId> {
        self.numbered().find(|(_, node)| node.key == key).map(|(number, _)| number)
    }
}
