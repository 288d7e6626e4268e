//! The work between the coin and the result, and how a server offers a piece of it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::{BatchId, Digest, ServerId, Step, sign::Signature};
use serde::{Deserialize, Serialize};

use crate::encode::encode;

/// Something to be done to one batch.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(tag = "kind", rename_all = "kebab-case")]
#[allow(missing_docs, reason = "the fields are what their types say")]
pub enum Task {
    /// Re-encrypt and permute it. The blobs are the output, in one part for each batch that it goes
    /// on to, and then the proof.
    Shuffle { batch: BatchId, step: Step },
    /// Give a decryption share of it, as one blob. A share is never accepted, only the output that is combined
    /// from shares.
    Share { batch: BatchId },
    /// Combine T+1 shares. The blobs are the plaintext points, and their tally.
    Output { batch: BatchId },
}

impl Task {
    /// The batch that it is about.
    pub fn batch(self) -> BatchId {
        let (Self::Shuffle { batch, .. } | Self::Share { batch } | Self::Output { batch }) = self;
        batch
    }

    /// For a shuffle, the shuffle of the same batch at the step after.
    pub fn next_step(self) -> Option<Self> {
        let Self::Shuffle { batch, step } = self else { return None };
        Some(Self::Shuffle { batch, step: Step(step.0.checked_add(1)?) })
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Shuffle { batch, step } => write!(f, "shuffle of batch {batch} at step {step}"),
            Self::Share { batch } => write!(f, "decryption share of batch {batch}"),
            Self::Output { batch } => write!(f, "output of batch {batch}"),
        }
    }
}

/// Names an offer. The board holds at most one offer of each server for each task.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct OfferId {
    /// What it is for.
    pub task: Task,
    /// Who made it.
    pub author: ServerId,
}

impl fmt::Display for OfferId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "server {}'s {}", self.author, self.task)
    }
}

/// The name of bulk data that travels outside the board.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Blob {
    /// Its plain hash.
    pub digest: Digest,
    /// Its length, which bounds what anyone reads from a peer.
    pub len: u64,
}

impl Blob {
    /// The name of a file that is never in memory as a whole.
    pub fn of_chunks(chunks: impl Iterator<Item = impl AsRef<[u8]>>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for chunk in chunks {
            hasher.update(chunk.as_ref());
        }
        Self { digest: Digest(hasher.finalize().into()), len: hasher.count() }
    }

    /// The name of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self { digest: Digest::of_bulk(bytes), len: bytes.len() as u64 }
    }
}

/// A blob, and the servers that signed for holding it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Held {
    /// Which blob.
    pub blob: Blob,
    /// What it was made for.
    pub task: Task,
    /// Who to ask.
    pub holders: Vec<ServerId>,
}

/// Where the ciphertexts that a task works on come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TaskInput {
    /// The inputs that the coin assigned to this batch.
    Board(BatchId),
    /// These blobs, concatenated.
    Blobs(Vec<Held>),
}

impl TaskInput {
    /// The blobs that it needs.
    pub fn blobs(&self) -> &[Held] {
        match self {
            Self::Board(_) => &[],
            Self::Blobs(blobs) => blobs,
        }
    }

    /// The name of an input that consists of `blobs`, in a mix with this `coin`. The input of a first
    /// step has no blobs: the coin commits to the seal, and so to the ciphertexts of every batch.
    pub fn name(coin: &Digest, blobs: impl IntoIterator<Item = Blob>) -> Digest {
        let digests: Vec<_> = blobs.into_iter().flat_map(|blob| blob.digest.0).collect();
        Digest::tagged("parmix v3 input", &[&coin.0, &digests])
    }
}

/// Joins blobs, without copying a lone one.
pub fn concat(parts: &[Bytes]) -> Bytes {
    match parts {
        [whole] => whole.clone(),
        _ => parts.concat().into(),
    }
}

/// A server's result for a task.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The task.
    pub task: Task,
    /// The [name](TaskInput::name) of the ciphertexts that it worked on. This keeps the offer, and the
    /// vouches for it, from being replayed on another side of a fork.
    pub input: Digest,
    /// The result; see [`Task`].
    pub blobs: Vec<Blob>,
    /// For an output, the claim that T+1 endorsements will test. Otherwise empty.
    pub claim: Vec<u8>,
    /// For an output, the author's own endorsement. Otherwise empty.
    pub endorsement: Vec<u8>,
}

impl Offer {
    /// An offer of a shuffle or a share.
    pub fn new(task: Task, input: Digest, blobs: Vec<Blob>) -> Self {
        Self { task, input, blobs, claim: Vec::new(), endorsement: Vec::new() }
    }

    /// The digest by which vouches and accusations name this offer.
    pub fn digest(&self) -> Digest {
        Digest::tagged("parmix v3 offer", &[&encode(self)])
    }
}

/// Evidence that a server has equivocated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TwoOffers {
    /// The server.
    pub author: ServerId,
    /// Each offer, with the author's signature on the statement that makes it.
    pub offers: [(Offer, Signature); 2],
}
