//! The one-shuffle rule: a server releases at most one shuffle for each batch and step.
//!
//! Two defences stand behind each other. A shuffle is a pure function of the round secret, the slot
//! and an input that is final on the board, so doing it again gives the same bytes, even after the
//! loss of every disk. And in case that ever fails, the digest is journalled before a byte of the
//! shuffle can leave, and no other is released.

use parmix_crypto::{
    Digest, Step,
    shuffle::{Shuffled, Slot},
};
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

    let output = offer.blobs.split_last().map_or(&[][..], |(_proof, parts)| parts);
    if disk.released(batch, output_entry(mix, step))?.is_some_and(|it| it != digest_of(output)) {
        return Err(JobError::SecondShuffle(batch, step));
    }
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

/// Lets out a shuffle's output ahead of its proof, if its task is due, and returns the blobs.
pub fn release_output(
    disk: &dyn Disk,
    mix: &Mix,
    slot: &Slot,
    output: &[u8],
) -> Result<Vec<Blob>, JobError> {
    let Slot { batch, step, .. } = *slot;
    let task = Task::Shuffle { batch, step };
    // After a restart the whole shuffle is compared with the journal before any of it leaves.
    let is_first = disk.released(batch, step)?.is_none()
        && disk.released(batch, output_entry(mix, step))?.is_none();
    if !is_first || !mix.is_due(task) {
        return Ok(Vec::new());
    }
    let parts = cut(output, &mix.blob_lens(task));
    let blobs = Vec::from_iter(parts.iter().map(|part| Blob::of(part)));
    disk.note_release(batch, output_entry(mix, step), digest_of(&blobs))?;
    for (&blob, part) in blobs.iter().zip(parts) {
        disk.write(blob, part)?;
    }
    Ok(blobs)
}

/// An output that leaves early is journalled under a step that no batch has.
fn output_entry(mix: &Mix, step: Step) -> Step {
    Step(mix.steps() + step.0)
}

fn digest_of(output: &[Blob]) -> Digest {
    Digest::of(&Vec::from_iter(output.iter().flat_map(|blob| blob.digest.0)))
}

/// Cuts an output into the parts whose lengths come before the proof's.
fn cut<'a>(mut output: &'a [u8], blob_lens: &[usize]) -> Vec<&'a [u8]> {
    let lens = blob_lens.split_last().map_or(&[][..], |(_proof, parts)| parts);
    lens.iter().map(|&len| output.split_off(..len).unwrap_or_default()).collect()
}
