//! Anything that a server signs, bound to its round and its kind.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{
    Digest, RoundId, ServerId,
    sign::{self, Signature, SigningKey, VerifyingKey},
};
use serde::{Deserialize, Serialize};

use crate::{Round, encode::encode, register::Register};

/// Fewer signatures than this are quicker to check one by one.
const FEWEST_TOGETHER: usize = 4;

/// A kind of thing that servers sign.
pub trait Signable: BorshSerialize {
    /// The domain of its signatures.
    const TAG: &'static str;

    /// Whether a witness of `round` may sign it too, with its number as a node in the place of a server's.
    fn is_open_to_witnesses(&self, _round: &Round) -> bool {
        false
    }
}

/// `body`, with a signature that claims to be `server`'s.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Signed<T> {
    /// The signer.
    pub server: ServerId,
    /// What it says.
    pub body: T,
    /// Its signature on the tagged hash of the round, the server and the body.
    pub signature: Signature,
}

/// The signature is not that of the server named.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature is not that of server {0} in this round")]
pub struct Forged(pub ServerId);

impl<T: Signable> Signed<T> {
    /// Signs `body`.
    pub fn new(round: RoundId, server: ServerId, key: &SigningKey, body: T) -> Self {
        let signature = key.sign(&signed_digest(round, server, &body).0);
        Self { server, body, signature }
    }

    /// Checks the signature against the manifest.
    pub fn check(&self, round: &Round) -> Result<(), Forged> {
        self.check_with(round.id(), self.key_in(round))
    }

    /// Whether each passes [`Self::check`]. Many together take a fraction of the work.
    pub fn are_authentic(all: &[&Self], round: &Round) -> bool {
        if all.len() < FEWEST_TOGETHER {
            return all.iter().all(|one| one.check(round).is_ok());
        }
        let signing = |one: &&Self| {
            let digest = signed_digest(round.id(), one.server, &one.body);
            Some((*one.key_in(round)?, digest.0, one.signature))
        };
        let signings: Option<Vec<_>> = all.iter().map(signing).collect();
        signings.is_some_and(|signings| sign::verify_all(&signings).is_ok())
    }

    fn key_in<'a>(&self, round: &'a Round) -> Option<&'a VerifyingKey> {
        let may_sign =
            round.server_key(self.server).is_some() || self.body.is_open_to_witnesses(round);
        round.node(self.server.into()).filter(|_| may_sign).map(|node| &node.key)
    }

    /// Checks the signature of something that was signed for a register.
    pub fn check_in(&self, register: &Register) -> Result<(), Forged> {
        self.check_with(register.id().as_round(), register.server_key(self.server))
    }

    fn check_with(&self, scope: RoundId, key: Option<&VerifyingKey>) -> Result<(), Forged> {
        let digest = signed_digest(scope, self.server, &self.body);
        let key = key.ok_or(Forged(self.server))?;
        key.verify(&digest.0, &self.signature).map_err(|_| Forged(self.server))
    }
}

fn signed_digest<T: Signable>(round: RoundId, server: ServerId, body: &T) -> Digest {
    Digest::tagged(T::TAG, &[&round.0.0, &server.0.to_le_bytes(), &encode(body)])
}
