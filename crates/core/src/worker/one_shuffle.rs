//! The one-shuffle rule: a server releases at most one shuffle for each batch and step.
//!
//! Two defences stand behind each other. A shuffle is a pure function of the round secret, the slot
//! and the one input that the final board gives that slot ([`Mix::source_for`]), so doing it again gives the same
//! bytes, even after the loss of every disk. And in case that ever fails, a digest is journalled before a byte of the
//! shuffle can leave, and no other is released.
//!
//! The output may leave before its proof is made, so each of the two has an entry in the journal.

use std::sync::Arc;

use parking_lot::Mutex;
use parmix_crypto::{Digest, hints, shuffle::Slot};
use parmix_protocol::{Blob, Mix, Offer, OfferId, Task};

use crate::{
    disk::{Disk, Release},
    job::JobError,
};

/// The only way from a shuffle in memory to blobs that peers can fetch, and to an offer.
pub(super) struct Gate {
    disk: Arc<dyn Disk>,
    /// Two jobs may release the same output at once, and must not both find the journal empty. Each batch has one
    /// of these locks, so that different batches' entries are synced together.
    journal: [Mutex<()>; 32],
}

impl Gate {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, journal: Default::default() }
    }

    /// Releases an output, and returns its blobs.
    pub(super) fn release_output(
        &self,
        mix: &Mix,
        &Slot { batch, step, .. }: &Slot,
        output: &[u8],
    ) -> Result<Vec<Blob>, JobError> {
        let parts = cut(output, &mix.blob_lens(Task::Shuffle { batch, step }));
        let blobs = Vec::from_iter(parts.iter().map(|part| Blob::of(part)));
        let names = Vec::from_iter(blobs.iter().flat_map(|blob| blob.digest.0));
        self.fix(Release::Output(batch, step), Digest::of(&names))?;
        for (&blob, part) in blobs.iter().zip(&parts) {
            self.disk.write(blob, part)?;
        }
        let named = blobs.iter().map(|blob| blob.digest).zip(parts);
        let hinted = hints::Batch::of(mix.track_of(batch).key(), named);
        hinted.zip(self.disk.hints()).inspect(|(output, store)| output.keep(*store));
        Ok(blobs)
    }

    /// Releases a whole shuffle, whether or not its output has gone ahead.
    pub(super) fn release(
        &self,
        mix: &Mix,
        slot @ &Slot { batch, step, server, .. }: &Slot,
        output: &[u8],
        proof: &[u8],
    ) -> Result<Offer, JobError> {
        let (mut blobs, proof_blob) = (self.release_output(mix, slot, output)?, Blob::of(proof));
        blobs.push(proof_blob);
        let id = OfferId { task: Task::Shuffle { batch, step }, author: server };
        let offer = mix.offer_by(id, blobs).ok_or(JobError::NotDue)?;
        // Two proofs of one output could give away its permutation.
        self.fix(Release::Offer(batch, step), offer.digest())?;
        self.disk.write(proof_blob, proof)?;
        Ok(offer)
    }

    /// Succeeds only once the journal has this very digest.
    fn fix(&self, release: Release, digest: Digest) -> Result<(), JobError> {
        let (Release::Output(batch, step) | Release::Offer(batch, step)) = release;
        let _journal = self.journal.get(batch.index() % self.journal.len()).map(Mutex::lock);
        match self.disk.released(release)? {
            None => Ok(self.disk.note_release(release, digest)?),
            Some(earlier) if earlier == digest => Ok(()),
            Some(_) => Err(JobError::SecondShuffle(batch, step)),
        }
    }
}

/// Cuts an output into the parts whose lengths come before the proof's.
fn cut<'a>(mut output: &'a [u8], blob_lens: &[usize]) -> Vec<&'a [u8]> {
    let lens = blob_lens.split_last().map_or(&[][..], |(_proof, parts)| parts);
    lens.iter().map(|&len| output.split_off(..len).unwrap_or_default()).collect()
}
