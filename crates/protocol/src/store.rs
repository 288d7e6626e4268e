//! Where the parts of a round that grow with its size are kept: the inputs and the roll.
//!
//! This crate keeps them in memory. `parmix-store` keeps them in files. A store gives the right answer or an
//! error. "Not found" is an answer too, since it lets a member vote.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use parking_lot::RwLock;
use parmix_crypto::{BatchId, Digest, MemberId};

use crate::{Place, Round, Submission, Track, ballot::Form};

/// This machine's copy of the inputs or the roll has failed. That says nothing about the board.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum StoreError {
    #[error("{file} no longer holds what was written to it; check the disk")]
    Damaged { file: String },
    #[error("cannot use {file}: {why}; {}", disk_advice(*.kind))]
    Io { file: String, why: String, kind: std::io::ErrorKind },
    #[error("there is no input {0}")]
    NoSuchInput(u32),
    #[error("the store takes no more entries")]
    Closed,
}

/// What an operator can do about a file of the node's that has failed in this way.
pub fn disk_advice(kind: std::io::ErrorKind) -> &'static str {
    match kind {
        std::io::ErrorKind::PermissionDenied => {
            "let the node's user own, read and write all of the node's folder"
        }
        _ => "free some space or replace the disk",
    }
}

/// The inputs, which are numbered from 0 in board order.
pub trait InputStore: Send + Sync {
    /// Adds the next inputs. They share no member and no randomness with each other or with earlier ones.
    fn append(&self, inputs: &[(Submission, Place)]) -> Result<(), StoreError>;

    /// The number of the member's input, if they have one.
    fn number_of(&self, member: MemberId) -> Result<Option<u32>, StoreError>;

    /// Whether an input has this [randomness](Submission::randomness).
    fn has_randomness(&self, randomness: &[u8; 32]) -> Result<bool, StoreError>;

    /// An input's digest and its place.
    fn get(&self, number: u32) -> Result<(Digest, Place), StoreError>;

    /// The [rows](Submission::push_row) that these inputs have in a track, in the order given.
    fn rows(&self, track: Track, numbers: &[u32]) -> Result<Vec<u8>, StoreError>;

    /// The rows of the batch at `position` among all the `batches` that one coin has filled, of which the `first` has this
    /// number. A store may then read its inputs once for them all.
    fn batch(
        &self,
        track: Track,
        _first: BatchId,
        batches: &[Vec<u32>],
        position: usize,
    ) -> Result<Vec<u8>, StoreError> {
        self.rows(track, batches.get(position).map_or(&[], Vec::as_slice))
    }
}

/// The bytes of a `roll.bin`.
pub trait RollStore: Send + Sync {
    /// The plain hash of all that [`RollStore::read`] gives, and its length.
    fn name(&self) -> (Digest, u64);

    /// Fills `bytes` from `offset` on. The caller stays within the length.
    fn read(&self, offset: u64, bytes: &mut [u8]) -> Result<(), StoreError>;

    /// Says that the key at `offset` will soon be read. It does not wait for the key.
    fn prefetch(&self, _offset: u64) {}
}

impl<T: AsRef<[u8]> + Send + Sync> RollStore for T {
    fn name(&self) -> (Digest, u64) {
        (Digest::of(self.as_ref()), self.as_ref().len() as u64)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> Result<(), StoreError> {
        let part = self.as_ref().get(offset as usize..offset as usize + bytes.len());
        bytes.copy_from_slice(part.expect("the caller stays within the length"));
        Ok(())
    }
}

/// An [`InputStore`] in memory, for small rounds, for tests, and for a browser. Clones share it.
#[derive(Clone)]
pub struct MemoryInputs {
    form: Form,
    expected: usize,
    kept: Arc<RwLock<Kept>>,
}

struct Kept {
    number_of: HashMap<MemberId, u32>,
    /// Gone once the store is closed.
    randomness: Option<HashSet<[u8; 32]>>,
    in_order: Vec<(Digest, Place)>,
    rows: HashMap<Track, Vec<u8>>,
}

impl MemoryInputs {
    /// An empty store.
    pub fn new(round: &Round) -> Self {
        Self::with_capacity(round, 0)
    }

    /// One that need not grow before it has so many inputs. WebAssembly never gives back what growing leaves behind.
    pub fn with_capacity(round: &Round, expected: usize) -> Self {
        let kept = Kept {
            number_of: HashMap::with_capacity(expected),
            randomness: Some(HashSet::with_capacity(expected)),
            in_order: Vec::with_capacity(expected),
            rows: HashMap::new(),
        };
        Self { form: round.manifest().form.clone(), expected, kept: Arc::new(RwLock::new(kept)) }
    }

    /// Frees what serves only to admit further inputs. It then admits none.
    pub fn close(&self) {
        self.kept.write().randomness = None;
    }
}

impl InputStore for MemoryInputs {
    fn append(&self, inputs: &[(Submission, Place)]) -> Result<(), StoreError> {
        let kept = &mut *self.kept.write();
        for (submission, place) in inputs {
            kept.number_of.insert(submission.member(), kept.in_order.len() as u32);
            kept.randomness.as_mut().ok_or(StoreError::Closed)?.insert(submission.randomness());
            kept.in_order.push((submission.digest(), *place));
        }
        for &track in self.form.tracks() {
            let (columns, rows) = (self.form.columns(track), kept.rows.entry(track).or_default());
            for (submission, _) in inputs {
                let was_empty = rows.is_empty();
                submission.push_row(&columns, rows);
                // Only the first row shows how much to set aside, since a short submission has no comment.
                if was_empty {
                    rows.reserve(rows.len().saturating_mul(self.expected));
                }
            }
        }
        Ok(())
    }

    fn number_of(&self, member: MemberId) -> Result<Option<u32>, StoreError> {
        Ok(self.kept.read().number_of.get(&member).copied())
    }

    fn has_randomness(&self, randomness: &[u8; 32]) -> Result<bool, StoreError> {
        Ok(self.kept.read().randomness.as_ref().ok_or(StoreError::Closed)?.contains(randomness))
    }

    fn get(&self, number: u32) -> Result<(Digest, Place), StoreError> {
        let input = self.kept.read().in_order.get(number as usize).copied();
        input.ok_or(StoreError::NoSuchInput(number))
    }

    fn rows(&self, track: Track, numbers: &[u32]) -> Result<Vec<u8>, StoreError> {
        let kept = self.kept.read();
        let all = kept.rows.get(&track).map(Vec::as_slice).unwrap_or_default();
        let row_len = parmix_crypto::ciphertext_len(self.form.columns(track).len());
        let mut rows = Vec::with_capacity(numbers.len() * row_len);
        for &number in numbers {
            let row = all.chunks(row_len).nth(number as usize);
            rows.extend_from_slice(row.ok_or(StoreError::NoSuchInput(number))?);
        }
        Ok(rows)
    }
}
