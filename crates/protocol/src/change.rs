//! An issuer's change to the roll (spec 5.3): a new key for its half of a member's credential, a revocation, an
//! addition, a move, or a mark for paper.
//!
//! A change with a [`Stamp`] belongs to a register, and lasts for its term. One without belongs to a single round:
//! that is a mark, or any change of version 3.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::{
    Digest, MemberId, RoundId,
    sign::{Signature, SigningKey, VerifyingKey},
};
use serde::{Deserialize, Serialize};

use crate::{Invalid, Reason, Round, encode::encode, manifest::Issuing};

/// The first byte of a round's own change.
pub(crate) const TAG: u8 = 3;
/// The first byte of a register's change.
pub(crate) const STAMPED_TAG: u8 = 5;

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

/// Stands for a person on the board. Only the issuer can tell for whom.
pub type Pseudonym = [u8; 16];

/// Names what a clerk asked for. The board takes at most one of an issuer's changes for each.
pub type RequestId = [u8; 16];

/// What makes a register's change safe to send again, and useless to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The register's stage, in which alone the change can enter the board.
    pub stage: u32,
    /// The request that it carries out.
    pub request: RequestId,
}

impl Stamp {
    /// Succeeds if the register is at this stamp's stage.
    pub(crate) fn fits(self, stage: u32) -> Result<(), Invalid> {
        match self.stage.cmp(&stage) {
            std::cmp::Ordering::Less => Err(Reason::OtherStage.into()),
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(Invalid::Early),
        }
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
        /// The person.
        pseudonym: Pseudonym,
        /// How many of this issuer's additions had that pseudonym before, so that a refusal outlasts a revocation.
        earlier: u32,
    },
    /// From version 4 on: revokes it and adds the slot `to`, or does neither.
    Move {
        /// As in [`Action::Add`].
        key: VerifyingKey,
        /// As in [`Action::Add`].
        pseudonym: Pseudonym,
        /// As in [`Action::Add`].
        earlier: u32,
        /// The late slot that the person gets.
        to: MemberId,
    },
    /// From version 4 on: an addition of a person who has had a vote before. A round treats it as any addition.
    Return {
        /// As in [`Action::Add`].
        key: VerifyingKey,
        /// As in [`Action::Add`].
        pseudonym: Pseudonym,
        /// As in [`Action::Add`].
        earlier: u32,
        /// The last slot that gave the person a vote.
        from: MemberId,
    },
}

impl Action {
    /// The key that it issues, if any.
    pub fn key(self) -> Option<VerifyingKey> {
        match self {
            Self::Issue(key)
            | Self::Add { key, .. }
            | Self::Move { key, .. }
            | Self::Return { key, .. } => Some(key),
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

/// What outlasts its round of a mark for paper. The later rounds of that vote inherit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// The slot.
    pub member: MemberId,
    /// Who marked it.
    pub issuer: IssuerId,
    /// The stub that stands for the paper.
    pub stub: Stub,
}

/// A change, as its issuer signs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    /// `None` for a round's own change.
    pub stamp: Option<Stamp>,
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
#[derive(Clone, Debug, PartialEq, Eq)]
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

    /// The mark that it makes, if it makes one with a stub.
    pub fn mark(&self) -> Option<Mark> {
        let Action::Mark(stub) = self.action else { return None };
        Some(Mark { member: self.member, issuer: self.issuer, stub })
    }

    /// The late slot that it gives a person, and their pseudonym.
    pub fn arrival(&self) -> Option<(MemberId, Pseudonym)> {
        let last = self.parts().last()?;
        let Action::Add { pseudonym, .. } = last.action else { return None };
        Some((last.member, pseudonym))
    }

    /// The slot that a person who moves or returns had before.
    pub fn origin(&self) -> Option<MemberId> {
        match self.action {
            Action::Move { .. } => Some(self.member),
            Action::Return { from, .. } => Some(from),
            _ => None,
        }
    }

    /// What it does to one slot after another. A move is a revocation and then an addition, a return is an addition,
    /// and any other is itself.
    pub fn parts(mut self) -> impl Iterator<Item = Self> {
        if let Action::Return { key, pseudonym, earlier, .. } = self.action {
            self.action = Action::Add { key, pseudonym, earlier };
        }
        let Action::Move { key, pseudonym, earlier, to } = self.action else {
            return [Some(self), None].into_iter().flatten();
        };
        let action = Action::Add { key, pseudonym, earlier };
        let addition = Self { member: to, version: 0, action, ..self };
        [Some(Self { action: Action::Revoke, ..self }), Some(addition)].into_iter().flatten()
    }

    /// Signs it. With a stamp, `scope` is the first register of the line. Without one, it is the round.
    pub fn sign(self, scope: RoundId, key: &SigningKey) -> SignedChange {
        SignedChange { signature: key.sign(&self.signed_digest(scope).0), body: self }
    }

    fn signed_digest(&self, scope: RoundId) -> Digest {
        let tag = if self.stamp.is_some() { "parmix v4 change" } else { "parmix v3 change" };
        Digest::tagged(tag, &[&scope.0.0, &self.to_bytes()])
    }

    /// All of its entry between the first byte and the signature.
    fn to_bytes(self) -> Vec<u8> {
        let fields = (self.member, self.issuer, self.version, self.action);
        match self.stamp {
            Some(stamp) => encode(&(stamp, fields)),
            None => encode(&fields),
        }
    }
}

impl SignedChange {
    /// Reads an entry, and checks its shape only.
    pub fn parse(bytes: &[u8]) -> Result<Self, Reason> {
        borsh::from_slice(bytes).map_err(|_| Reason::Malformed)
    }

    /// The stage that it names. A round's own change names none.
    pub fn stage(&self) -> Option<u32> {
        self.body.stamp.map(|stamp| stamp.stage)
    }

    /// Its bytes as an entry.
    pub fn to_entry(&self) -> Bytes {
        encode(self).into()
    }

    /// The plain hash of its entry.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.to_entry())
    }

    /// Checks the signature against the manifest.
    pub fn check(&self, round: &Round) -> Result<(), Reason> {
        let line = round.line().filter(|_| self.body.stamp.is_some());
        self.check_in(line.map_or(round.id(), |line| line.as_round()), &round.manifest().issuing)
    }

    /// Checks the signature, for a `scope` as in [`Change::sign`].
    pub fn check_in(&self, scope: RoundId, issuing: &Issuing) -> Result<(), Reason> {
        let issuer = issuing.issuers.get(self.body.issuer.index());
        let digest = self.body.signed_digest(scope);
        let is_signed = issuer.is_some_and(|it| it.key.verify(&digest.0, &self.signature).is_ok());
        if is_signed { Ok(()) } else { Err(Reason::BadSignature) }
    }
}

impl BorshSerialize for SignedChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[if self.body.stamp.is_some() { STAMPED_TAG } else { TAG }])?;
        writer.write_all(&self.body.to_bytes())?;
        BorshSerialize::serialize(&self.signature, writer)
    }
}

impl BorshDeserialize for SignedChange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let stamp = match u8::deserialize_reader(reader)? {
            TAG => None,
            STAMPED_TAG => Some(Stamp::deserialize_reader(reader)?),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        let (member, issuer, version, action, signature) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { body: Change { stamp, member, issuer, version, action }, signature })
    }
}
