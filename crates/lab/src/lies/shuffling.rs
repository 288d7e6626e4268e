//! What the lies about shuffles have in common: they offer every shuffle that is due, even where the
//! rules forbid it.

use bytes::Bytes;
use parmix_core::job::{Job, JobError};
use parmix_crypto::{
    Error, PublicKey, hazmat,
    shuffle::{self, Shuffled, Slot},
};
use parmix_protocol::{Mix, MixTrack, OfferId, Progress, Statement, Task};

use super::{Liar, Lie, Said};

/// A lie that consists of one dishonest way to shuffle.
pub struct Shuffling(pub fn(&Cheat<'_>) -> Result<Shuffled, Error>);

impl Lie for Shuffling {
    fn grabs(&self, task: Task) -> bool {
        matches!(task, Task::Shuffle { .. })
    }

    fn does(&self, liar: &Liar, job: &Job, progress: &Progress) -> Said {
        let Some(cheat) = Cheat::of(liar, job, progress)? else { return Ok(None) };
        Ok(Some(vec![cheat.offer(&self.0(&cheat)?)?]))
    }
}

/// A slot with its input.
pub struct Cheat<'a> {
    pub liar: &'a Liar,
    pub slot: Slot,
    pub input: Bytes,
    mix: &'a Mix,
}

impl<'a> Cheat<'a> {
    /// The slot and input of `job`, if it is a shuffle.
    pub fn of(liar: &'a Liar, job: &Job, progress: &'a Progress) -> Result<Option<Self>, JobError> {
        let (&Job::Shuffle { batch, step }, Some(mix)) = (job, progress.mix()) else {
            return Ok(None);
        };
        let slot = Slot { round: liar.round().id(), batch, step, server: liar.me };
        let id = OfferId { task: Task::Shuffle { batch, step }, author: liar.me };
        Ok(Some(Self { liar, slot, input: liar.honest.load(mix, mix.source_for(id))?, mix }))
    }

    pub fn track(&self) -> &MixTrack {
        self.mix.track_of(self.slot.batch)
    }

    pub fn key(&self) -> &PublicKey {
        self.track().key()
    }

    pub fn row_len(&self) -> usize {
        self.track().ciphertext_len()
    }

    pub fn rows(&self) -> u32 {
        (self.input.len() / self.row_len()) as u32
    }

    pub fn honestly(&self) -> Result<Shuffled, Error> {
        shuffle::shuffle(&self.slot, self.key(), &self.liar.secret, &self.input)
    }

    pub fn in_order(&self, order: impl Iterator<Item = u32>) -> Result<Shuffled, Error> {
        let order: Vec<_> = order.collect();
        hazmat::shuffle_in_order(&self.slot, self.key(), &self.liar.secret, &self.input, &order)
    }

    /// A true shuffle of an input whose first row is `row`.
    pub fn with_first_row(&self, row: &[u8]) -> Result<Shuffled, Error> {
        let input = [row, self.input.get(row.len()..).ok_or(Error::Length)?].concat();
        shuffle::shuffle(&self.slot, self.key(), &self.liar.secret, &input)
    }

    /// Stores and offers a shuffle, bypassing the journal that enforces the one-shuffle rule.
    pub fn offer(&self, shuffled: &Shuffled) -> Result<Statement, JobError> {
        let task = Task::Shuffle { batch: self.slot.batch, step: self.slot.step };
        let (mut lens, mut rest) = (self.mix.blob_lens(task), shuffled.output.as_slice());
        lens.pop();
        let cut = |len: usize| rest.split_off(..len.min(rest.len())).unwrap_or_default();
        let parts = lens.into_iter().map(cut).chain([shuffled.proof.as_slice()]);
        let blobs = parts.map(|part| self.liar.store(part)).collect::<Result<_, _>>()?;
        let id = OfferId { task, author: self.liar.me };
        Ok(Statement::Offer(self.mix.offer_by(id, blobs).ok_or(JobError::NotDue)?))
    }
}
