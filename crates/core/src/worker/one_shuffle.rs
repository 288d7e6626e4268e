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
        slot: &Slot,
        output: &[u8],
    ) -> Result<Vec<Blob>, JobError> {
        let parts = cut(mix, slot, output);
        self.let_out(mix, slot, &parts, None)?;
        Ok(parts.into_iter().map(|(blob, _)| blob).collect())
    }

    /// Releases a whole shuffle, whether or not its output has gone ahead.
    pub(super) fn release(
        &self,
        mix: &Mix,
        slot @ &Slot { batch, step, server, .. }: &Slot,
        output: &[u8],
        proof: &[u8],
    ) -> Result<Offer, JobError> {
        let (parts, proof) = (cut(mix, slot, output), (Blob::of(proof), proof));
        let blobs = parts.iter().chain([&proof]).map(|&(blob, _)| blob).collect();
        let id = OfferId { task: Task::Shuffle { batch, step }, author: server };
        let offer = mix.offer_by(id, blobs).ok_or(JobError::NotDue)?;
        self.let_out(mix, slot, &parts, Some((offer.digest(), proof)))?;
        Ok(offer)
    }

    /// Journals and then stores an output's `parts`, and with them any `offer`, which is its digest and its proof.
    fn let_out(
        &self,
        mix: &Mix,
        slot @ &Slot { batch, step, .. }: &Slot,
        parts: &[Named],
        offer: Option<(Digest, Named)>,
    ) -> Result<(), JobError> {
        let (offer, proof) = offer.unzip();
        let names = Vec::from_iter(parts.iter().flat_map(|(blob, _)| blob.digest.0));
        let mut entries = Vec::with_capacity(2);
        entries.push((Release::Output(batch, step), Digest::of(&names)));
        // Two proofs of one output could give away its permutation.
        entries.extend(offer.map(|digest| (Release::Offer(batch, step), digest)));
        self.fix(slot, &entries)?;
        self.disk.write_all(&[parts, proof.as_slice()].concat())?;
        let named = parts.iter().map(|&(blob, part)| (blob.digest, part));
        let hinted = hints::Batch::of(mix.track_of(batch).key(), named);
        hinted.zip(self.disk.hints()).inspect(|(output, store)| output.keep(*store));
        Ok(())
    }

    /// Succeeds only once the journal has these very digests.
    fn fix(
        &self,
        &Slot { batch, step, .. }: &Slot,
        entries: &[(Release, Digest)],
    ) -> Result<(), JobError> {
        let _journal = self.journal.get(batch.index() % self.journal.len()).map(Mutex::lock);
        let mut new = Vec::new();
        for &(release, digest) in entries {
            match self.disk.released(release)? {
                None => new.push((release, digest)),
                Some(earlier) if earlier == digest => {}
                Some(_) => return Err(JobError::SecondShuffle(batch, step)),
            }
        }
        Ok(self.disk.note_releases(&new)?)
    }
}

/// A blob with its bytes.
type Named<'a> = (Blob, &'a [u8]);

/// Cuts an output into the parts whose lengths come before the proof's.
fn cut<'a>(mix: &Mix, &Slot { batch, step, .. }: &Slot, mut output: &'a [u8]) -> Vec<Named<'a>> {
    let mut lens = mix.blob_lens(Task::Shuffle { batch, step });
    lens.pop();
    let parts = lens.into_iter().map(|len| output.split_off(..len).unwrap_or_default());
    parts.map(|part| (Blob::of(part), part)).collect()
}
