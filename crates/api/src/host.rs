//! What a node says about itself, whether or not any board runs there.

use parmix_crypto::Digest;
use parmix_protocol::federation::{Identity, OneTimeKey};
use serde::{Deserialize, Serialize};

/// A node's own word.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct HostStatus {
    /// Its clock.
    pub now_ms: u64,
    /// The registers that it runs, and the rounds and series that its operator has approved and that are not retired.
    pub approved: Vec<Digest>,
    /// The registers whose boards can never make another block, since too many nodes have lost their journals.
    pub lost: Vec<Digest>,
    /// The first of the reasons for which `/readyz` fails.
    #[serde(default)]
    pub troubles: Vec<Trouble>,
    /// The successors that its operator has approved, and that it will not sign.
    #[serde(default)]
    pub refusals: Vec<Refusal>,
}

/// One reason for which a node is not ready.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Trouble {
    /// In words for its operator.
    pub message: String,
    /// Whether it lasts until that operator acts.
    pub needs_operator: bool,
}

/// A node's refusal to sign a successor.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Refusal {
    /// The successor.
    pub register: Digest,
    /// The reason, in words.
    pub why: String,
}

impl HostStatus {
    /// How old its list of approvals can be.
    pub const MAX_AGE_MS: u64 = 200;
}

/// A node's `public.json`, which its operator sends to the organiser.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicFile {
    /// What the federation must list.
    pub node: Identity,
    /// Its first one-time keys, so that a round can include it before it has ever run.
    pub box_keys: Vec<OneTimeKey>,
}

/// The file of settings, by which a node's folder is known.
pub const SETTINGS_FILE: &str = "node.toml";
