//! An issuer's change to the roll: a new key for its half of a member's credential, a revocation, or a mark for
//! paper.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::{
    Digest, MemberId, RoundId,
    sign::{Signature, SigningKey, VerifyingKey},
};
use serde::{Deserialize, Serialize};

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
    /// Gives it this key, at the next version. That reissues a credential, or in version 3 adds a late member.
    Issue(VerifyingKey),
    /// Revokes it. The slot is revoked once every issuer has done so.
    Revoke,
    /// Version 3's mark, which names no stub. It is valid only in a round of that version.
    MarkWithoutStub,
    /// Marks the whole slot as voting on paper. That voids its credential, and ends all changes to it.
    Mark(Stub),
    /// From version 4 on: gives a late slot its first key, for one person.
    Add {
        /// The key.
        key: VerifyingKey,
        /// Stands for the person. Only its issuer can tell for whom.
        pseudonym: [u8; 16],
        /// How many of this issuer's additions had that pseudonym before, so that a refusal outlasts a revocation.
        earlier: u32,
    },
}

impl Action {
    /// The key that it gives the half, if any.
    pub fn key(self) -> Option<VerifyingKey> {
        match self {
            Self::Issue(key) | Self::Add { key, .. } => Some(key),
            Self::Revoke | Self::MarkWithoutStub | Self::Mark(_) => None,
        }
    }

    /// Whether it marks the slot as voting on paper, in either version.
    pub fn is_mark(self) -> bool {
        matches!(self, Self::MarkWithoutStub | Self::Mark(_))
    }
}

/// The place on a desk's own list against which it hands out one paper ballot. The ballot itself bears no number.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Stub {
    /// The desk's name in UTF-8, filled up with zeros. Nothing checks that it is text.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub desk: [u8; 24],
    /// The stub's number at that desk.
    pub number: u32,
}

impl Stub {
    /// `None` if the desk's name is longer than 24 bytes.
    pub fn new(desk: &str, number: u32) -> Option<Self> {
        let mut stub = Self { desk: Default::default(), number };
        stub.desk.get_mut(..desk.len())?.copy_from_slice(desk.as_bytes());
        Some(stub)
    }

    /// The desk's name, which its issuer chose.
    pub fn desk_name(&self) -> String {
        String::from_utf8_lossy(&self.desk).trim_end_matches('\0').to_owned()
    }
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

impl Change {
    /// Whether it replaces a key, on a roll of so many `members`. Any other change adds, revokes or marks.
    pub fn is_reissue(&self, members: u32) -> bool {
        matches!(self.action, Action::Issue(_)) && (self.version > 0 || self.member.0 < members)
    }

    /// Whether it gives a late slot its first key, on a roll of so many `members`.
    pub fn is_addition(&self, members: u32) -> bool {
        self.action.key().is_some() && self.version == 0 && self.member.0 >= members
    }

    /// Signs it for one round.
    pub fn sign(self, round: RoundId, key: &SigningKey) -> SignedChange {
        SignedChange { signature: key.sign(&self.signed_digest(round).0), body: self }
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
        let digest = self.body.signed_digest(round.id());
        let is_signed = issuer.is_some_and(|it| it.key.verify(&digest.0, &self.signature).is_ok());
        if is_signed { Ok(()) } else { Err(Reason::BadSignature) }
    }
}
