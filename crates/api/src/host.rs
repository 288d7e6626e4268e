//! What a node says about itself, whether or not any board runs there.

use parmix_crypto::Digest;
use serde::{Deserialize, Serialize};

/// A node's own word.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct HostStatus {
    /// Its clock.
    pub now_ms: u64,
    /// The registers, rounds and series that its operator has approved, and that are not retired.
    pub approved: Vec<Digest>,
    /// The registers whose boards can never make another block, since too many nodes have lost their journals.
    pub lost: Vec<Digest>,
}

impl HostStatus {
    /// How old its list of approvals can be.
    pub const MAX_AGE_MS: u64 = 200;
}
