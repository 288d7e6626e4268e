//! A server's signed word that a round is open, who has withdrawn from it, and when its chair closes it (spec: Assurances).
//!
//! A page sends a nonce with its first request. Its server puts the nonces of many pages into a tree, and has T others sign
//! the root. So one connection shows what T + 1 servers found after the page asked, whatever any clock says. Assurances
//! are in no record.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::{Progress, Signable, outcome::Candidate, version::ASSURANCE_TAG};

/// A server hands out those that are dated within this long of its own clock.
pub const HANDED_OUT_MS: u64 = 8000;
/// A page takes those that are dated within this long of its clock, which may be 10 s off.
pub const ACCEPTED_MS: u64 = 20_000;

/// What a page draws at random for a request.
pub type Nonce = [u8; 16];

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
    /// The hash of all the candidates who had withdrawn by then, and of any close that the chair had set.
    pub withdrawn: Digest,
    /// The root of a tree of nonces, which the server had been sent by then.
    pub challenge: Digest,
}

impl Signable for Assurance {
    const TAG: &'static str = ASSURANCE_TAG;
}

/// The hash by which an assurance names those who have withdrawn, and a chair's close.
pub fn hash_of<'a>(
    withdrawn: impl IntoIterator<Item = &'a Candidate>,
    chairs_close_ms: Option<u64>,
) -> Digest {
    let mut bytes = Vec::new();
    for &Candidate { constituency, question, option } in withdrawn {
        bytes.extend(constituency.map_or(u32::MAX, |id| id.0.into()).to_le_bytes());
        bytes.extend(question.to_le_bytes());
        bytes.extend(u32::from(option).to_le_bytes());
    }
    // A candidate takes 12 bytes and a close 8, so the length tells them apart.
    bytes.extend(chairs_close_ms.into_iter().flat_map(u64::to_le_bytes));
    Digest::of(&bytes)
}

/// The hash that an assurance has for a round that has come this far.
pub fn hash_for(progress: &Progress) -> Digest {
    hash_of(progress.withdrawn(), progress.close_place().map(|_| progress.times().close_ms))
}
