//! The one-shuffle rule: a server releases at most one shuffle for each batch and step.
//!
//! Two defences stand behind each other. A shuffle is a pure function of the round secret, the slot
//! and an input that is final on the board, so doing it again gives the same bytes, even after the
//! loss of every disk. And in case that ever fails, the digest is journalled before a byte of the
//! shuffle can leave, and no other is released.

use parmix_crypto::shuffle::{Shuffled, Slot};
use parmix_protocol::{Blob, Mix, Offer, Task};

use crate::{disk::Disk, job::JobError};

/// The only way from a shuffle in memory to blobs that peers can fetch, and to an offer.
pub fn release(
    disk: &dyn Disk,
    mix: &Mix,
    slot: &Slot,
    shuffled: &Shuffled,
) -> Result<Offer, JobError> {
    let Slot { batch, step, .. } = *slot;
    let task = Task::Shuffle { batch, step };
    let mut parts = cut(&shuffled.output, &mix.blob_lens(task));
    parts.push(&shuffled.proof);
    let offer = mix
        .new_offer(task, parts.iter().map(|part| Blob::of(part)).collect())
        .ok_or(JobError::NotDue)?;

    match disk.released(batch, step)? {
        None => disk.note_release(batch, step, offer.digest())?,
        Some(earlier) if earlier == offer.digest() => {}
        Some(_) => return Err(JobError::SecondShuffle(batch, step)),
    }

    for (&blob, part) in offer.blobs.iter().zip(parts) {
        disk.write(blob, part)?;
    }
    Ok(offer)
}

/// Cuts an output into the parts whose lengths come before the proof's.
fn cut<'a>(mut output: &'a [u8], blob_lens: &[usize]) -> Vec<&'a [u8]> {
    let lens = blob_lens.split_last().map_or(&[][..], |(_proof, parts)| parts);
    lens.iter().map(|&len| output.split_off(..len).unwrap_or_default()).collect()
}
