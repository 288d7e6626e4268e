//! The jobs that make a shuffle. What they have made so far stays in memory, until the gate releases it.

use std::sync::{Arc, OnceLock, atomic::Ordering::Relaxed};

use parmix_crypto::{
    BatchId, Error, Step,
    shuffle::{self, Permuted, Slot},
};
use parmix_protocol::{Blob, Held, Mix, Offer, OfferId, Task, TaskInput};

use super::Honest;
use crate::{
    job::{JobError, Outcome},
    scheduler::is_small_batch,
};

/// A shuffle that has not been offered. Its input need not be final.
pub(super) struct Draft {
    slot: Slot,
    input: Vec<Blob>,
    permuted: Permuted,
    proof: OnceLock<Vec<u8>>,
}

impl Honest {
    /// Makes the output, from `input` or else from the accepted input.
    pub(super) fn permute(
        &self,
        mix: &Mix,
        (batch, step): (BatchId, Step),
        input: Option<Blob>,
    ) -> Result<(), JobError> {
        let source = match input {
            Some(input) => stored(input, Task::Shuffle { batch, step }),
            None => final_input(mix, self.slot(batch, step))?,
        };
        ignore_false_input(self.draft(mix, self.slot(batch, step), source).map(drop))
    }

    /// Makes the output and the proof, from an input that is not accepted yet.
    pub(super) fn shuffle_ahead(
        &self,
        mix: &Mix,
        (batch, step): (BatchId, Step),
        input: Blob,
    ) -> Result<(), JobError> {
        let source = stored(input, Task::Shuffle { batch, step });
        let draft = self.draft(mix, self.slot(batch, step), source.clone());
        ignore_false_input(draft.and_then(|draft| self.proof(mix, &draft, source).map(drop)))
    }

    /// Leaves the square roots of another server's input or output in the cache.
    pub(super) fn decode(
        &self,
        mix: &Mix,
        task: Task,
        output: Option<Blob>,
    ) -> Result<(), JobError> {
        let source = output.map(|output| stored(output, task)).or_else(|| mix.source(task));
        shuffle::decode_ahead(mix.track_of(task.batch()).key(), &self.load(mix, source)?);
        Ok(())
    }

    /// Releases the output ahead of its proof, if it is still in memory.
    pub(super) fn send_output(
        &self,
        mix: &Mix,
        batch: BatchId,
        step: Step,
    ) -> Result<Outcome, JobError> {
        let slot = self.slot(batch, step);
        let Some(draft) = self.kept_draft(slot, &final_input(mix, slot)?) else {
            return Ok(Outcome::default());
        };
        let sent = self.gate.release_output(mix, &slot, draft.permuted.output())?;
        Ok(Outcome { statements: Vec::new(), sent })
    }

    /// Does whatever is left of a shuffle, and releases it.
    pub(super) fn shuffle(&self, mix: &Mix, batch: BatchId, step: Step) -> Result<Offer, JobError> {
        let slot = self.slot(batch, step);
        let draft = self.draft(mix, slot, final_input(mix, slot)?)?;
        let proof = self.proof(mix, &draft, final_input(mix, slot)?)?;
        let offer = self.gate.release(mix, &slot, draft.permuted.output(), proof);
        self.drafts.lock().retain(|draft| draft.slot != slot);
        offer
    }

    /// The proof of a draft that was made from `source`.
    fn proof<'a>(
        &self,
        mix: &Mix,
        draft: &'a Draft,
        source: TaskInput,
    ) -> Result<&'a [u8], JobError> {
        if let Some(proof) = draft.proof.get() {
            return Ok(proof);
        }
        let proof = draft.permuted.prove(&self.load(mix, Some(source))?);
        if proof == Err(Error::Miscalculated) {
            self.drafts.lock().retain(|kept| kept.slot != draft.slot);
        }
        let proof = proof?;
        Ok(draft.proof.get_or_init(|| proof))
    }

    fn slot(&self, batch: BatchId, step: Step) -> Slot {
        Slot { round: self.ledger.round().id(), batch, step, server: self.me }
    }

    fn draft(&self, mix: &Mix, slot: Slot, source: TaskInput) -> Result<Arc<Draft>, JobError> {
        if let Some(draft) = self.kept_draft(slot, &source) {
            return Ok(draft);
        }
        // Small shuffles are made in one job, and many at once. They must not push a large one's draft out.
        let is_kept = !is_small_batch(mix, slot.batch);
        if is_kept {
            self.drafts.lock().truncate(self.max_drafts.load(Relaxed) - 1);
        }
        let (key, input) = (mix.track_of(slot.batch).key(), names(&source));
        let permuted = Permuted::new(&slot, key, &self.secret, &self.load(mix, Some(source))?)?;
        let draft = Arc::new(Draft { slot, input, permuted, proof: OnceLock::new() });
        if is_kept {
            self.drafts.lock().push_front(draft.clone());
        }
        Ok(draft)
    }

    /// The draft for this slot, only if it is of this very input. One that was made from an offer that then lost
    /// must never leave.
    fn kept_draft(&self, slot: Slot, source: &TaskInput) -> Option<Arc<Draft>> {
        let (drafts, input) = (self.drafts.lock(), names(source));
        drafts.iter().find(|draft| draft.slot == slot && draft.input == input).cloned()
    }
}

/// The one input that the final board gives this slot: the accepted one, or the one that its server has pledged itself to.
fn final_input(mix: &Mix, Slot { batch, step, server, .. }: Slot) -> Result<TaskInput, JobError> {
    let id = OfferId { task: Task::Shuffle { batch, step }, author: server };
    mix.source_for(id).ok_or(JobError::NotDue)
}

/// A blob that this server has fetched, and that the board may never name.
pub(super) fn stored(blob: Blob, task: Task) -> TaskInput {
    TaskInput::Blobs(vec![Held { blob, task, holders: Vec::new() }])
}

fn names(source: &TaskInput) -> Vec<Blob> {
    source.blobs().iter().map(|held| held.blob).collect()
}

/// An input that cannot be shuffled is a false offer, and checking that offer will show it.
fn ignore_false_input(outcome: Result<(), JobError>) -> Result<(), JobError> {
    match outcome {
        Err(JobError::Crypto(error)) if error != Error::Miscalculated => Ok(()),
        outcome => outcome,
    }
}
