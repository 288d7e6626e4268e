//! An issuer's change to the roll: a new key for its half of a member's credential, a revocation, or a mark for
//! paper.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::{
    Digest, MemberId, RoundId,
    sign::{Signature, SigningKey, VerifyingKey},
};

use crate::{Reason, Round, encode::encode};

pub(crate) const TAG: u8 = 3;
/// The highest version that a half can reach. A submission has seven bits for it.
pub const MAX_VERSION: u8 = 127;

/// An issuer's position in the manifest: 0, or 1 for a second issuer.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct IssuerId(pub u8);

impl IssuerId {
    /// Its position in lists that have an item for each issuer.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// What a change does to the issuer's half of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Gives it this key, at the next version. That adds a late member, or reissues a credential.
    Issue(VerifyingKey),
    /// Revokes it. The slot is revoked once every issuer has done so.
    Revoke,
    /// Marks the whole slot as voting on paper. That voids its credential, and ends all changes to it.
    Paper,
}

/// A change, as its issuer signs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    /// The slot.
    pub member: MemberId,
    /// Who signs, and so whose half changes.
    pub issuer: IssuerId,
    /// The version that the half must have when this reaches the board, so that it applies at most once.
    pub version: u8,
    /// What it does.
    pub action: Action,
}

/// A change, with a signature that claims to be its issuer's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedChange {
    /// The change.
    pub body: Change,
    signature: Signature,
}

/// The revocations, paper marks and additions that a node has stored in a round which another replaces.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundChanges {
    /// The replaced round.
    pub round: RoundId,
    /// The digest of its roll.
    pub roll: Digest,
    /// Not all of them need have become final.
    pub changes: Vec<SignedChange>,
}

impl RoundChanges {
    /// A node keeps no list of a round that has more.
    pub const MAX_CHANGES: usize = 1 << 18;
    /// A reader need take no more for all the replaced rounds together. One full list fits.
    pub const MAX_BYTES: usize = 32 << 20;
}

impl Change {
    /// Whether it replaces a key, on a roll of so many `members`. Any other change adds, revokes or marks.
    pub fn is_reissue(&self, members: u32) -> bool {
        matches!(self.action, Action::Issue(_)) && (self.version > 0 || self.member.0 < members)
    }

    /// Signs it for one round.
    pub fn sign(self, round: RoundId, key: &SigningKey) -> SignedChange {
        SignedChange { signature: key.sign(&self.signed_digest(round).0), body: self }
    }

    /// The same, in bytes that differ with `noise`. A receipt is for those bytes, so it is for no other attempt's.
    pub fn sign_hedged(self, round: RoundId, key: &SigningKey, noise: &[u8; 32]) -> SignedChange {
        SignedChange { signature: key.sign_hedged(&self.signed_digest(round).0, noise), body: self }
    }

    fn signed_digest(&self, round: RoundId) -> Digest {
        Digest::tagged("parmix v3 change", &[&round.0.0, &encode(self)])
    }
}

impl SignedChange {
    /// Reads an entry, and checks its shape only.
    pub fn parse(bytes: &[u8]) -> Result<Self, Reason> {
        let rest = bytes.strip_prefix(&[TAG]).ok_or(Reason::Malformed)?;
        borsh::from_slice(rest).map_err(|_| Reason::Malformed)
    }

    /// Its bytes as an entry.
    pub fn to_entry(&self) -> Bytes {
        encode(&(TAG, self)).into()
    }

    /// The plain hash of its entry.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.to_entry())
    }

    /// Checks the signature against the manifest.
    pub fn check(&self, round: &Round) -> Result<(), Reason> {
        let issuer = round.manifest().issuing.issuers.get(self.body.issuer.index());
        let is_signed = issuer.is_some_and(|issuer| self.is_by(issuer.key, round.id()));
        if is_signed { Ok(()) } else { Err(Reason::BadSignature) }
    }

    /// Whether `key` signed it for `round`.
    pub fn is_by(&self, key: VerifyingKey, round: RoundId) -> bool {
        key.verify(&self.body.signed_digest(round).0, &self.signature).is_ok()
    }
}
