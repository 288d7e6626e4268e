//! Mixing a track again from the sealed inputs, because a blob of its record is gone.
//!
//! It takes the consents of a majority of the servers. They are gathered off the board and posted as one
//! statement, so that T liars can put nothing on a board that has ended.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::BatchId;

use crate::{Blob, Invalid, Round, Signable, Signed};

/// The consents of one remix must be dated this close together. That is half the time that an honest server
/// waits before it consents, so all of its honest signers lacked the blob at the same moment.
pub const CONSENT_LIFE_MS: u64 = 300_000;

/// A blob of the record that cannot be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    /// The batch of the offer that names it. That also names the track and the attempt.
    pub batch: BatchId,
    /// The blob.
    pub blob: Blob,
}

/// One server's word that it has long tried to fetch a blob, and still lacks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RemixConsent {
    /// What it lacks.
    pub loss: Loss,
    /// When, by its own clock.
    pub at_ms: u64,
}

impl Signable for RemixConsent {
    const TAG: &'static str = "parmix v3 remix";
}

/// The consents of a majority of the servers, for one loss, in ascending order of the servers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Remix(pub Vec<Signed<RemixConsent>>);

impl Remix {
    /// The time of its oldest consent.
    pub fn earliest_ms(&self) -> u64 {
        self.0.iter().map(|consent| consent.body.at_ms).min().unwrap_or(0)
    }

    /// Checks all that needs no board, and returns the loss.
    pub fn check(&self, round: &Round) -> Result<Loss, Invalid> {
        let ascends = self.0.is_sorted_by(|one, next| one.server < next.server);
        let has_majority = ascends && self.0.len() >= round.majority();
        let loss = self.0.first().filter(|_| has_majority).ok_or(Invalid::NoMajority)?.body.loss;
        let earliest_ms = self.earliest_ms();
        for consent in &self.0 {
            if consent.body.loss != loss {
                return Err(Invalid::NoMajority);
            }
            // Liars could otherwise keep a consent from each of several short outages.
            if consent.body.at_ms - earliest_ms > CONSENT_LIFE_MS {
                return Err(Invalid::Lapsed);
            }
            consent.check(round)?;
        }
        Ok(loss)
    }
}
