//! The entries of a register's chain, other than changes to the roll (spec 5.4).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::{
    BoxKey, Digest, RoundId, ServerId,
    sign::{Signature, SigningKey, VerifyingKey},
};

use crate::{
    IssuerId, Mark, Reason, Round,
    encode::encode,
    outcome::Candidate,
    register_id::RegisterId,
    series::{Call, Series},
};

pub(crate) const TAG: u8 = 7;
/// The length of every part of a proposed file but the last.
pub const TEXT_PART_BYTES: usize = 1 << 17;

/// What is proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// A manifest.
    Round {
        /// The round that it corrects.
        follows: Option<RoundId>,
    },
    /// A `series.json`.
    Series,
    /// A manifest on a successor, whose vote began on an earlier register of the line.
    Rerun {
        /// The round that it corrects, which is on such a register.
        follows: RoundId,
    },
}

/// How far a round's chain has come. With these a node follows the register without replaying any round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// It has its opening.
    Opened,
    /// Its inputs are fixed.
    Sealed,
    /// It has ended undecrypted.
    Aborted,
    /// It has a result, and its key is retired.
    Retired,
    /// It has taken a mark for paper.
    Marked(Mark),
}

/// The latest write to an issuer's store. A copy of the store that does not know its token is out of date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Serial {
    /// How many writes the issuer has noted on this register.
    pub number: u32,
    /// Drawn at random for the write, so that two copies never take each other's number for their own.
    pub token: [u8; 16],
}

/// What can be done on a register. An `id` is a round's or a series'.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Act {
    /// The organiser proposes a file of `len` bytes, and gives the plain hash of each of its parts.
    Propose { id: Digest, subject: Subject, len: u32, parts: Vec<Digest> },
    /// Anybody gives the next part of that file, counted from 0.
    Text { id: Digest, part: u16, bytes: Vec<u8> },
    /// A server approves a proposal.
    Approve { id: Digest, server: ServerId },
    /// The organiser takes back a proposal, or a round of theirs that has not opened.
    Withdraw { id: Digest },
    /// A server replaces its box keys for rounds that a chair will call. `calls` counts the register's calls so far, so
    /// that a list cannot bring back a key that a call has just taken. `serial` counts that server's earlier lists.
    Prekeys { server: ServerId, calls: u32, serial: u32, keys: Vec<BoxKey> },
    /// A chair calls a round of a series.
    Call(Call),
    /// A server asks to end a series.
    EndSeries { id: Digest, server: ServerId },
    /// Only on a stored board of version 4: a server agrees to pass the roll, as in the handover with this `digest`, to this `successor`.
    Handover { server: ServerId, digest: Digest, successor: RegisterId },
    /// A chair brings an open round's close forward. The round's chain repeats this entry.
    Close { round: RoundId, close_ms: u64 },
    /// A leader notes what this block has done to a round.
    Fact { round: RoundId, fact: Fact },
    /// The organiser says that a candidate has withdrawn. The round's chain repeats this entry.
    WithdrawCandidate { round: RoundId, candidate: Candidate },
    /// An issuer notes a write to its desk's store.
    Serial { issuer: IssuerId, serial: Serial },
}

/// An act, with what claims to be its author's signature, if it is of a kind that has an author.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedAct {
    /// The act.
    pub body: Act,
    signature: Option<Signature>,
}

impl Act {
    /// Signs it for one register, if it is of a kind that is signed.
    pub fn sign(self, register: RegisterId, key: &SigningKey) -> SignedAct {
        let signature = self.is_signed().then(|| key.sign(&self.signed_digest(register).0));
        SignedAct { body: self, signature }
    }

    /// The round whose chain must repeat it, in the same block.
    pub fn repeated_in(&self) -> Option<RoundId> {
        match *self {
            Self::Close { round, .. } | Self::WithdrawCandidate { round, .. } => Some(round),
            _ => None,
        }
    }

    /// Whether it could lead to a change or a ballot, and so gets no vote from a node that has signed a later register.
    pub fn uses_roll(&self) -> bool {
        !matches!(self, Self::Withdraw { .. } | Self::EndSeries { .. } | Self::Fact { .. })
    }

    fn is_signed(&self) -> bool {
        !matches!(self, Self::Text { .. } | Self::Fact { .. })
    }

    fn signed_digest(&self, register: RegisterId) -> Digest {
        Digest::tagged("parmix v4 act", &[&register.0.0, &encode(&(TAG, self))])
    }
}

impl Fact {
    /// The entry that says this of `round`.
    pub fn about(self, round: RoundId) -> SignedAct {
        SignedAct { body: Act::Fact { round, fact: self }, signature: None }
    }
}

impl SignedAct {
    /// Reads an entry, and checks its shape only.
    pub fn parse(bytes: &[u8]) -> Result<Self, Reason> {
        borsh::from_slice(bytes).map_err(|_| Reason::Malformed)
    }

    /// Its bytes as an entry.
    pub fn to_entry(&self) -> Bytes {
        encode(self).into()
    }

    /// The plain hash of its entry.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.to_entry())
    }

    /// Checks that `author` signed it for this register.
    pub fn check(&self, register: RegisterId, author: &VerifyingKey) -> Result<(), Reason> {
        let signature = self.signature.as_ref().ok_or(Reason::BadSignature)?;
        let digest = self.body.signed_digest(register);
        author.verify(&digest.0, signature).map_err(|_| Reason::BadSignature)
    }
}

impl BorshSerialize for SignedAct {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (TAG, &self.body).serialize(writer)?;
        self.signature.iter().try_for_each(|signature| signature.serialize(writer))
    }
}

impl BorshDeserialize for SignedAct {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        if u8::deserialize_reader(reader)? != TAG {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let body = Act::deserialize_reader(reader)?;
        let signature = body.is_signed().then(|| Signature::deserialize_reader(reader));
        Ok(Self { body, signature: signature.transpose()? })
    }
}

/// The acts that propose a round, in the order in which the board takes them.
pub fn propose_round(round: &Round, register: RegisterId, key: &SigningKey) -> Vec<SignedAct> {
    let subject = Subject::Round { follows: round.manifest().follows };
    propose(round.id().0, subject, &round.manifest().to_bytes(), register, key)
}

/// The same for a series.
pub fn propose_series(series: &Series, key: &SigningKey) -> Vec<SignedAct> {
    propose(series.id(), Subject::Series, &series.file().to_bytes(), series.register(), key)
}

fn propose(
    id: Digest,
    subject: Subject,
    file: &[u8],
    register: RegisterId,
    key: &SigningKey,
) -> Vec<SignedAct> {
    let parts = file.chunks(TEXT_PART_BYTES).map(Digest::of).collect();
    let mut acts = vec![Act::Propose { id, subject, len: file.len() as u32, parts }];
    for (part, bytes) in (0..).zip(file.chunks(TEXT_PART_BYTES)) {
        acts.push(Act::Text { id, part, bytes: bytes.to_vec() });
    }
    acts.into_iter().map(|act| act.sign(register, key)).collect()
}
