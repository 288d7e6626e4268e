//! Sharing a verifier's arithmetic among threads that share no memory, such as a browser's workers.
//!
//! A helper follows the whole board, which is cheap, and keeps none of its inputs. So it has the keys and the
//! offers that the [`Verifier`](super::Verifier) has, and needs to be sent only bytes. The verdict stays with
//! the verifier.

use parmix_crypto::{Digest, MemberId};
use parmix_protocol::{
    Entry, Place, Roll, State, Submission, Track,
    chain::Block,
    store::{InputStore, StoreError},
};

use super::{check::Job, share::Share};

/// Authenticates a share of the entries, and checks the proofs that it is given.
pub struct Helper {
    state: State,
    share: Share,
    /// Gone once an entry has failed, or the proofs have begun and need the memory.
    roll: Option<Roll>,
}

impl Helper {
    /// `state` must be made as the verifier's was, but may keep [`NoInputs`].
    pub fn new(state: State, roll: Roll, share: Share) -> Self {
        Self { state, share, roll: Some(roll) }
    }

    /// Applies the next blocks, as far as the end of the record. True if its share of their entries, and of all
    /// before them, is authentic.
    pub fn follow(&mut self, blocks: &[Block]) -> bool {
        let Some(roll) = self.roll.take() else { return false };
        let mut entries = Vec::new();
        for block in blocks {
            if self.state.record_end().is_some() {
                break;
            }
            let Ok(applied) = self.state.apply(block) else { return false };
            entries.extend(applied);
        }
        let own = Vec::from_iter(entries.iter().skip(self.share.index).step_by(self.share.count));
        let is_authentic = Entry::first_forged(&own, &roll, self.state.progress()).is_none();
        self.roll = is_authentic.then_some(roll);
        is_authentic
    }

    /// Whether the offer's proof holds, or `None` if the board that it followed has no such offer.
    pub fn proof_holds(&mut self, job: &Job) -> Option<bool> {
        self.roll = None;
        let mix = self.state.progress().mix()?;
        let offered = mix.offer(job.id).filter(|offered| offered.digest() == job.digest)?;
        Some(mix.check_blobs(offered, &job.input, &job.blobs))
    }
}

/// A store that forgets every input. A state on it lets a repeated input pass, so only a [`Helper`] may have one.
pub struct NoInputs;

impl InputStore for NoInputs {
    fn append(&self, _: &[(Submission, Place)]) -> Result<(), StoreError> {
        Ok(())
    }

    fn number_of(&self, _: MemberId) -> Result<Option<u32>, StoreError> {
        Ok(None)
    }

    fn has_randomness(&self, _: &[u8; 32]) -> Result<bool, StoreError> {
        Ok(false)
    }

    fn get(&self, number: u32) -> Result<(Digest, Place), StoreError> {
        Err(StoreError::NoSuchInput(number))
    }

    fn rows(&self, _: Track, numbers: &[u32]) -> Result<Vec<u8>, StoreError> {
        Err(StoreError::NoSuchInput(numbers.first().copied().unwrap_or(0)))
    }
}
