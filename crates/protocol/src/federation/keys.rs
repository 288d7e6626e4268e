//! One-time box keys. A node signs them in advance, so that a round can include it while it is away. The
//! idea is that of the one-time prekeys in Signal's X3DH.

use borsh::BorshSerialize;
use parmix_crypto::{
    BoxKey, Digest,
    sign::{Signature, SigningKey, VerifyingKey},
};
use serde::{Deserialize, Serialize};

use super::{Federation, Identity, round_name};
use crate::{encode::encode, manifest::NodeInfo};

/// How long a node keeps a one-time key that no round has taken.
pub const KEY_LIFE_MS: u64 = 360 * 24 * 3_600_000;

/// A box key that a node offers for any one round, or for founding one register.
///
/// Witnesses have them too, although nothing is encrypted to theirs. A node that finds an unused key of its
/// own in a register's proposal knows that it has never voted on that board.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct OneTimeKey {
    /// The public half.
    pub key: BoxKey,
    /// It may serve only a round whose latest cutoff is no later than this.
    pub expires_ms: u64,
    /// By the node's signing key.
    pub signature: Signature,
}

impl OneTimeKey {
    /// Signs `key`.
    pub fn new(key: BoxKey, expires_ms: u64, signer: &SigningKey) -> Self {
        let signature = signer.sign(&signed_digest(signer.public(), key, expires_ms).0);
        Self { key, expires_ms, signature }
    }

    /// Whether it is a usable key that `node` signed.
    pub fn is_by(&self, node: VerifyingKey) -> bool {
        let digest = signed_digest(node, self.key, self.expires_ms);
        self.key.is_valid() && node.verify(&digest.0, &self.signature).is_ok()
    }
}

fn signed_digest(node: VerifyingKey, key: BoxKey, expires_ms: u64) -> Digest {
    Digest::tagged("parmix v3 one-time key", &[&node.0, &key.0, &expires_ms.to_le_bytes()])
}

/// The one-time keys that a round takes. With the federation, they fix the manifest's nonce and its nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundKeys {
    /// Random.
    pub salt: Digest,
    /// One for each node. A node that offered none has none, or a liar could veto every round. A server
    /// without a key votes on the board, and cannot deal, mix or decrypt.
    pub of_nodes: Vec<Option<OneTimeKey>>,
}

impl RoundKeys {
    /// The manifest's nonce. Through it, the round's id covers the federation and the witnesses' keys.
    pub fn nonce(&self, federation: &Federation) -> Digest {
        Digest::tagged("parmix v3 nonce", &[&federation.id().0, &encode(self)])
    }

    /// The manifest's servers, and its witnesses. A series takes no keys, and its template lists none.
    pub fn nodes(&self, federation: &Federation) -> (Vec<NodeInfo>, Vec<NodeInfo>) {
        let nonce = self.nonce(federation);
        let entry = |(number, node): (usize, &Identity)| {
            let key = self.of_nodes.get(number).filter(|_| !node.witness);
            let ownerless = || BoxKey::ownerless(&[nonce.0, node.key.0].concat());
            NodeInfo {
                name: node.name.clone(),
                key: node.key,
                box_key: key.map(|key| key.map_or_else(ownerless, |it| it.key)),
                board: node.board.clone(),
                blobs: node.blobs.clone(),
                url: format!("{}/rounds/{}", node.url, round_name(nonce)),
            }
        };
        let mut servers = Vec::from_iter(federation.nodes.iter().enumerate().map(entry));
        let witnesses = servers.split_off(federation.server_count());
        (servers, witnesses)
    }

    /// The number of a node whose key both sets take, if there is one.
    pub fn clash_with(&self, other: &Self) -> Option<usize> {
        // The signatures are compared too, or a liar could use up another node's key by offering it as its own.
        self.of_nodes.iter().position(|key| key.is_some() && other.of_nodes.contains(key))
    }
}
