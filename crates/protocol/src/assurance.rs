//! A server's signed and dated word that a round is open, and who has withdrawn from it (spec: Assurances).
//!
//! Any server hands out T + 1 of these. A page then needs one connection to learn what would otherwise take T + 1. They
//! are in no record.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::{Round, Signable, outcome::Candidate, presence::SMALL_ROLL, version::ASSURANCE_TAG};

/// A server signs a new one this often.
pub const RENEW_MS: u64 = 2000;
/// A server hands out those that are dated within this long of its own clock.
pub const HANDED_OUT_MS: u64 = 8000;
/// A page takes those that are dated within this long of its clock, which may be 10 s off.
pub const ACCEPTED_MS: u64 = 20_000;

/// What one server assures.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Assurance {
    /// When the round was open, by the server's clock.
    pub at_ms: u64,
    /// The hash of all the candidates who had withdrawn by then.
    pub withdrawn: Digest,
}

impl Signable for Assurance {
    const TAG: &'static str = ASSURANCE_TAG;
}

/// Whether the servers of `round` give assurances. The pages of any other keep connections to T + 1 servers anyway.
pub fn are_given_in(round: &Round) -> bool {
    let manifest = round.manifest();
    let slots = manifest.members.saturating_add(manifest.issuing.late_members);
    slots > SMALL_ROLL && manifest.series.is_none()
}

/// The hash by which an assurance names those who have withdrawn.
pub fn hash_of<'a>(withdrawn: impl IntoIterator<Item = &'a Candidate>) -> Digest {
    let mut bytes = Vec::new();
    for &Candidate { constituency, question, option } in withdrawn {
        bytes.extend(constituency.map_or(u32::MAX, |id| id.0.into()).to_le_bytes());
        bytes.extend(question.to_le_bytes());
        bytes.extend(u32::from(option).to_le_bytes());
    }
    Digest::of(&bytes)
}
