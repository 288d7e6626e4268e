//! The inputs: enough to refuse a second one, to find the first, and to mix them all.

use std::{collections::HashSet, sync::Arc};

use parmix_crypto::{BatchId, Digest, MemberId};

use crate::{
    Invalid, MixTrack, Place, Reason, Submission,
    store::{InputStore, StoreError},
};

/// The submissions admitted so far. A clone shares them, and so sees later ones too.
#[derive(Clone)]
pub struct Inputs(pub(super) Arc<dyn InputStore>);

impl Inputs {
    /// The number of this very submission, in board order, and its place, if it is an input.
    pub fn find(&self, submission: &Submission) -> Result<Option<(u32, Place)>, StoreError> {
        let Some(number) = self.0.number_of(submission.member())? else { return Ok(None) };
        let (digest, place) = self.0.get(number)?;
        Ok((digest == submission.digest()).then_some((number, place)))
    }

    /// The place of the member's input, if they have one.
    pub fn place_of(&self, member: MemberId) -> Result<Option<Place>, StoreError> {
        let Some(number) = self.0.number_of(member)? else { return Ok(None) };
        Ok(Some(self.0.get(number)?.1))
    }

    /// A bit for each of these slots, lowest first, which is set if it has an input.
    pub fn voters(&self, slots: std::ops::Range<u32>) -> Result<Vec<u8>, StoreError> {
        let mut bits = vec![0; slots.len().div_ceil(8)];
        for (byte, first) in bits.iter_mut().zip(slots.clone().step_by(8)) {
            for (bit, slot) in (first..slots.end).take(8).enumerate() {
                *byte |= u8::from(self.0.number_of(MemberId(slot))?.is_some()) << bit;
            }
        }
        Ok(bits)
    }

    /// The digest of an input.
    pub fn digest(&self, number: u32) -> Result<Digest, StoreError> {
        Ok(self.0.get(number)?.0)
    }

    /// The inputs that the coin gives to a batch of `track`, row by row. Inputs are numbered in board order.
    pub fn assigned<'a>(
        &self,
        track: &'a MixTrack,
        batch: BatchId,
    ) -> Result<&'a [u32], StoreError> {
        track.assigned(self.0.as_ref(), batch)
    }

    /// The ciphertexts of a batch before its first shuffle. It may use the current rayon pool.
    pub fn rows(&self, track: &MixTrack, batch: BatchId) -> Result<Vec<u8>, StoreError> {
        let numbers = self.assigned(track, batch)?;
        let rows = track.stored_rows(self.0.as_ref(), batch)?;
        let (stored_len, own_len) = (rows.len() / numbers.len().max(1), track.ciphertext_len());
        if stored_len <= own_len {
            return Ok(rows);
        }
        // The store has every local column, and this constituency's questions take fewer.
        let mut narrower = Vec::with_capacity(numbers.len() * own_len);
        for row in rows.chunks(stored_len) {
            narrower.extend_from_slice(row.split_at(own_len).0);
        }
        Ok(narrower)
    }

    pub(super) fn has_member(&self, member: MemberId) -> Result<bool, StoreError> {
        Ok(self.0.number_of(member)?.is_some())
    }

    /// Fails if an earlier input has the same member or the same randomness as `submission`.
    pub(super) fn admits(&self, submission: &Submission) -> Result<(), Invalid> {
        if self.has_member(submission.member())? {
            Err(Reason::AlreadySubmitted.into())
        } else if self.0.has_randomness(&submission.randomness())? {
            Err(Reason::Repeated.into())
        } else {
            Ok(())
        }
    }
}

/// The inputs of a draft, which are in no store yet.
#[derive(Default)]
pub(super) struct Added {
    members: HashSet<MemberId>,
    randomness: HashSet<[u8; 32]>,
    pub in_order: Vec<(Submission, Place)>,
}

impl Added {
    pub fn reserve(&mut self, inputs: usize) {
        self.members.reserve(inputs);
        self.randomness.reserve(inputs);
        self.in_order.reserve(inputs);
    }

    pub fn has_member(&self, member: MemberId) -> bool {
        self.members.contains(&member)
    }

    pub fn has_randomness(&self, randomness: &[u8; 32]) -> bool {
        self.randomness.contains(randomness)
    }

    pub fn push(&mut self, submission: &Submission, place: Place) {
        self.members.insert(submission.member());
        self.randomness.insert(submission.randomness());
        self.in_order.push((submission.clone(), place));
    }
}
