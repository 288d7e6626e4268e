//! Reading a board a second time, with no second copy of its inputs.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use parmix_crypto::{BatchId, Digest, MemberId};
use parmix_protocol::{
    Place, Submission, Track,
    store::{InputStore, StoreError},
};

use crate::DiskInputs;

/// An [`InputStore`] for a verifier that follows another store's owner through the same blocks.
///
/// It takes nothing on that store's word. Each input that it is given must be the next one there, byte for byte, and
/// the one that both indexes lead to. It knows of no input that it was not given.
pub struct Recheck {
    store: Arc<DiskInputs>,
    count: AtomicU32,
}

impl Recheck {
    /// An empty one.
    pub fn new(store: Arc<DiskInputs>) -> Self {
        Self { store, count: AtomicU32::new(0) }
    }

    fn has(&self, number: u32) -> bool {
        number < self.count.load(Ordering::Acquire)
    }

    fn require(&self, numbers: &[u32]) -> Result<(), StoreError> {
        let unknown = numbers.iter().max().filter(|&&last| !self.has(last));
        unknown.map_or(Ok(()), |&last| Err(StoreError::NoSuchInput(last)))
    }
}

impl InputStore for Recheck {
    fn append(&self, inputs: &[(Submission, Place)]) -> Result<(), StoreError> {
        self.store.confirm(self.count.load(Ordering::Acquire), inputs)?;
        self.count.fetch_add(inputs.len() as u32, Ordering::AcqRel);
        Ok(())
    }

    fn number_of(&self, member: MemberId) -> Result<Option<u32>, StoreError> {
        Ok(self.store.number_of(member)?.filter(|&number| self.has(number)))
    }

    fn has_randomness(&self, randomness: &[u8; 32]) -> Result<bool, StoreError> {
        Ok(self.store.number_with(randomness)?.is_some_and(|number| self.has(number)))
    }

    fn get(&self, number: u32) -> Result<(Digest, Place), StoreError> {
        self.require(&[number])?;
        self.store.get(number)
    }

    fn rows(&self, track: Track, numbers: &[u32]) -> Result<Vec<u8>, StoreError> {
        self.require(numbers)?;
        self.store.rows(track, numbers)
    }

    fn batch(
        &self,
        track: Track,
        first: BatchId,
        batches: &[Vec<u32>],
        position: usize,
    ) -> Result<Vec<u8>, StoreError> {
        self.require(batches.get(position).map_or(&[], Vec::as_slice))?;
        self.store.batch(track, first, batches, position)
    }
}
