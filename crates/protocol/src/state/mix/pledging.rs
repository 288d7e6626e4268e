//! Pledges, which let a server release a shuffle before its input is accepted (spec 3.9).
//!
//! A server may release one shuffle for a batch and step, and must find the same one again after losing every disk. So
//! its input must follow from the final board. That is the accepted input, unless the server has pledged itself to
//! another before. If the pledged input then loses, the server is out of that step for good, and another takes it.
//!
//! A pledge changes nothing about acceptance: an offer still enters the board only once its input is accepted.

use std::sync::Arc;

use parmix_crypto::{BatchId, Digest, ServerId, Step};

use super::Mix;
use crate::{Blob, Held, Invalid, Offer, OfferId, Offered, Task, TaskInput, version};

/// A server's word that it shuffles this input at some step, and no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pledge {
    /// Whose it is.
    pub server: ServerId,
    /// What it takes for the output of the step before.
    pub input: Blob,
}

impl Mix {
    /// The pledge for a task. There is one at most.
    pub fn pledge(&self, task: Task) -> Option<Pledge> {
        self.attempt_of(task.batch())?.pledges.get(&task).copied()
    }

    /// Whether the board would take a pledge for `task` now.
    pub fn check_pledge(&self, task: Task) -> Result<(), Invalid> {
        // A pledge can put one honest server out of a step. With T liars and T earlier authors, another must be left.
        if self.round.manifest().version < version::WITH_PLEDGES
            || self.round.server_count() < 2 * self.round.threshold()
        {
            return Err(Invalid::NoPledges);
        }
        let follows_on = matches!(task, Task::Shuffle { batch, step }
            if self.attempt_of(batch).is_some()
                && self.steps_of(batch).contains(&step.0)
                && step.0 % self.phase_steps() != 0);
        // Once the input is accepted, the server may have released its shuffle of that.
        if !follows_on || self.source(task).is_some() {
            return Err(Invalid::CannotPledge(task));
        }
        if self.pledge(task).is_some() { Err(Invalid::Repeated) } else { Ok(()) }
    }

    /// The only input on which `id`'s author may ever do its task, once the board has fixed that.
    pub fn source_for(&self, id @ OfferId { task, .. }: OfferId) -> Option<TaskInput> {
        match self.pledged_input(id) {
            Some(blob) => Some(TaskInput::Blobs(vec![Held { blob, task, holders: Vec::new() }])),
            None => self.source(task),
        }
    }

    /// An offer of `blobs` by `id`'s author, on [its own input](Self::source_for).
    pub fn offer_by(&self, id: OfferId, blobs: Vec<Blob>) -> Option<Offer> {
        Some(Offer::new(id.task, self.name_of(id.task, &self.source_for(id)?), blobs))
    }

    /// An offer that is not on the board yet, if it is well shaped and names [its author's input](Self::source_for).
    /// What a server says of it counts only if it gets there, and so only if that input is accepted.
    pub fn foresee(&self, author: ServerId, offer: &Offer) -> Option<Offered> {
        let source = self.source_for(OfferId { task: offer.task, author })?;
        (self.name_of(offer.task, &source) == offer.input).then(|| self.shape(author, offer))?
    }

    pub(in crate::state) fn add_pledge(
        &mut self,
        server: ServerId,
        (batch, step): (BatchId, Step),
        digest: Digest,
    ) -> Result<(), Invalid> {
        let task = Task::Shuffle { batch, step };
        self.check_pledge(task)?;
        let track = self.track_of(batch);
        let len = (track.layout().size(batch) * track.ciphertext_len()) as u64;
        let pledge = Pledge { server, input: Blob { digest, len } };
        self.change_attempt(batch, |attempt| Arc::make_mut(attempt).pledges.insert(task, pledge));
        Ok(())
    }

    /// Refuses an author that has pledged itself to another input than the accepted one.
    pub(super) fn check_pledge_holds(&self, id: OfferId) -> Result<(), Invalid> {
        let Some(pledged) = self.pledged_input(id) else { return Ok(()) };
        match self.source(id.task) {
            Some(source) if source.blobs().iter().any(|held| held.blob != pledged) => {
                Err(Invalid::OtherPledge(id))
            }
            _ => Ok(()),
        }
    }

    fn pledged_input(&self, OfferId { task, author }: OfferId) -> Option<Blob> {
        self.pledge(task).filter(|pledge| pledge.server == author).map(|pledge| pledge.input)
    }
}
