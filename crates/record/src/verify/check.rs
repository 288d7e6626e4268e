//! Checking one offer of the record: an accepted one must be right, and a convicted one must be wrong.

use std::{borrow::Borrow, sync::Arc};

use bytes::Bytes;
use parmix_crypto::{
    Digest,
    hints::{Batch, HintStore},
    shuffle::{Cascade, Slot},
};
use parmix_protocol::{Blob, Held, Inputs, Mix, OfferId, Offered, Task, TaskInput, concat};
use tokio::sync::watch;

use crate::{Error, Flaw, folder::named};

/// The work of checking one offer's proof. It needs nothing more from the [`Verifier`](super::Verifier).
pub struct Check {
    mix: Arc<Mix>,
    inputs: Inputs,
    id: OfferId,
    /// Whether the real seal has dropped the early work.
    early_is_dropped: watch::Receiver<bool>,
    hints: Option<Arc<dyn HintStore>>,
}

/// The outcome of a [`Check`], which only running it can make.
#[derive(Clone)]
pub struct Checked {
    id: OfferId,
    digest: Digest,
    proof_holds: bool,
    /// Set if the offer was accepted and its proof fails, which no later block can mend.
    refutation: Option<Flaw>,
}

/// All that a [`Check`] has read, for a [`Helper`](super::Helper) to work on.
pub struct Job {
    /// Whose offer it is, and for what.
    pub id: OfferId,
    /// The offer's digest, by which a helper knows that it has followed the same board.
    pub digest: Digest,
    /// The ciphertexts that the offer worked on.
    pub input: Bytes,
    /// The offer's blobs.
    pub blobs: Vec<Bytes>,
}

impl Check {
    pub(super) fn new(
        mix: Arc<Mix>,
        inputs: Inputs,
        id: OfferId,
        early_is_dropped: watch::Receiver<bool>,
    ) -> Self {
        Self { mix, inputs, id, early_is_dropped, hints: None }
    }

    /// Has it take hints from `store`, and leave there those that later checks need.
    #[must_use]
    pub fn with_hints(self, store: Arc<dyn HintStore>) -> Self {
        Self { hints: Some(store), ..self }
    }

    /// Returns if it is of early work that the real seal drops. Nobody then keeps its blobs, and it runs without them.
    pub(super) async fn withdrawn(&self) {
        if !self.mix.is_early() || self.early_is_dropped.clone().wait_for(|&is| is).await.is_err() {
            std::future::pending().await
        }
    }

    /// The blobs that it reads: those of its input, and then its own.
    pub fn needs(&self) -> Vec<Held> {
        [self.source().blobs(), &self.offered().held()].concat()
    }

    /// The offer that it checks.
    pub fn id(&self) -> OfferId {
        self.id
    }

    /// For an accepted offer, the blobs of its input, and those of its own that outlast the check: a shuffle's
    /// ciphertexts, or an output's tally.
    pub(super) fn inputs_and_lasting_outputs(&self) -> Option<(Vec<Blob>, Vec<Blob>)> {
        if !is_accepted(&self.mix, self.offered()) {
            return None;
        }
        let (&last, others) = self.offered().offer().blobs.split_last()?;
        let lasting = match self.id.task {
            Task::Output { .. } => vec![last],
            _ => others.to_vec(),
        };
        Some((self.source().blobs().iter().map(|held| held.blob).collect(), lasting))
    }

    /// The memory that it takes: an input, an output, and as much again for the proof and the work on it.
    pub fn memory_bytes(&self) -> usize {
        let (batch, track) = (self.id.task.batch(), self.mix.track_of(self.id.task.batch()));
        4 * track.layout().size(batch) * track.ciphertext_len()
    }

    /// Runs it on the current rayon pool. What `read` gives is checked against the blob's name.
    pub fn run(&self, read: impl Fn(Blob) -> Result<Bytes, Error>) -> Result<Checked, Error> {
        if self.is_withdrawn() {
            return Ok(Checked { refutation: None, ..self.checked(false) });
        }
        let Job { input, blobs, .. } = self.job(read)?;
        let proof_holds = self.mix.check_blobs(self.offered(), &input, &blobs);
        self.use_hints(self.mix.hinted_output(self.offered(), &blobs), Batch::keep_for_next_step);
        Ok(self.checked(proof_holds))
    }

    /// Whether both are of accepted shuffles, and this one's input is all of the output of `before`.
    pub fn follows(&self, before: &Self) -> bool {
        let is_accepted_shuffle =
            |check: &Self| check.slot().is_some() && is_accepted(&check.mix, check.offered());
        let output = before.offered().offer().blobs.split_last().map_or(&[][..], |(_, rest)| rest);
        is_accepted_shuffle(self)
            && is_accepted_shuffle(before)
            && self.id.task.batch() == before.id.task.batch()
            && self.source().blobs().iter().map(|held| &held.blob).eq(output)
    }

    /// As [`Check::run`] for each in turn, in the memory of one, as far as the first that is refuted. Those that [follow](Check::follows) each other take
    /// less work, and need no cache between them.
    pub fn run_in_turn(
        checks: &[impl Borrow<Self>],
        read: impl Fn(Blob) -> Result<Bytes, Error>,
    ) -> Result<Vec<Checked>, Error> {
        let checks = Vec::from_iter(checks.iter().map(Borrow::borrow));
        let mut checked = Vec::new();
        for cascade in checks.chunk_by(|before, check| check.follows(before)) {
            let all_hold = cascade.len() > 1 && Self::run_cascade(cascade, &read).is_some();
            // A cascade that fails names no shuffle, so nobody is blamed until each has been checked alone.
            for check in cascade {
                checked.push(if all_hold { check.checked(true) } else { check.run(&read)? });
                // An error from a later blob would hide this flaw.
                if checked.last().is_some_and(|last| last.refutation.is_some()) {
                    return Ok(checked);
                }
            }
        }
        Ok(checked)
    }

    fn run_cascade(checks: &[&Self], read: impl Fn(Blob) -> Result<Bytes, Error>) -> Option<()> {
        let first = checks.first().filter(|first| !first.is_withdrawn())?;
        let key = first.mix.track_of(first.id.task.batch()).key();
        let mut cascade = Cascade::new(key, first.input(&read).ok()?);
        let mut parts = Vec::new();
        for check in checks {
            parts = check.blobs(&read).ok()?;
            let (proof, output) = (parts.pop()?, concat(&parts));
            let mut rest = output.clone();
            parts.iter_mut().for_each(|part| *part = rest.split_to(part.len()));
            cascade = cascade.push(&check.slot()?, output, &proof, random_coin()?).ok()?;
        }
        cascade.finish().ok()?;
        let last = checks.last()?;
        last.use_hints(last.mix.hinted(&last.offered().held(), &parts), Batch::keep_for_next_step);
        Some(())
    }

    /// As [`Check::run`], where `help` has [`Helper::proof_holds`](super::Helper::proof_holds) do the arithmetic.
    pub async fn delegate<E: From<Error>>(
        &self,
        read: impl Fn(Blob) -> Result<Bytes, Error>,
        help: impl AsyncFnOnce(Job) -> Result<bool, E>,
    ) -> Result<Checked, E> {
        Ok(self.checked(help(self.job(read)?).await?))
    }

    fn job(&self, read: impl Fn(Blob) -> Result<Bytes, Error>) -> Result<Job, Error> {
        let (input, digest) = (self.input(&read)?, self.offered().digest());
        Ok(Job { id: self.id, digest, input, blobs: self.blobs(read)? })
    }

    fn blobs(&self, read: impl Fn(Blob) -> Result<Bytes, Error>) -> Result<Vec<Bytes>, Error> {
        let blobs = read_all(&self.offered().held(), read)?;
        self.use_hints(self.mix.hinted_output(self.offered(), &blobs), Batch::recall);
        Ok(blobs)
    }

    fn use_hints<'a>(
        &self,
        batch: Option<Batch<'a>>,
        work: impl FnOnce(&Batch<'a>, &dyn HintStore),
    ) {
        if let Some((batch, store)) = batch.zip(self.hints.as_deref()) {
            work(&batch, store);
        }
    }

    fn input(&self, read: impl Fn(Blob) -> Result<Bytes, Error>) -> Result<Bytes, Error> {
        Ok(match self.source() {
            TaskInput::Blobs(parts) => {
                let bytes = read_all(&parts, read)?;
                self.use_hints(self.mix.hinted(&parts, &bytes), Batch::recall);
                concat(&bytes)
            }
            TaskInput::Board(batch) => self.inputs.rows(self.mix.track_of(batch), batch)?.into(),
        })
    }

    fn slot(&self) -> Option<Slot> {
        let Task::Shuffle { batch, step } = self.id.task else { return None };
        Some(Slot {
            round: self.mix.track_of(batch).keys().round(),
            batch,
            step,
            server: self.id.author,
        })
    }

    fn is_withdrawn(&self) -> bool {
        self.mix.is_early() && *self.early_is_dropped.borrow()
    }

    fn checked(&self, proof_holds: bool) -> Checked {
        let offered = self.offered();
        let refutation =
            (!proof_holds && is_accepted(&self.mix, offered)).then(|| false_work(offered));
        Checked { id: self.id, digest: offered.digest(), proof_holds, refutation }
    }

    fn offered(&self) -> &Offered {
        self.mix.offer(self.id).expect("a check is made only for an offer of this mix")
    }

    fn source(&self) -> TaskInput {
        self.mix.source(self.id.task).expect("an offer is taken only once its input is accepted")
    }
}

impl Checked {
    /// A flaw that is certain already, whatever the rest of the round brings.
    pub fn refutation(&self) -> Option<&Flaw> {
        self.refutation.as_ref()
    }

    pub(super) fn offer(&self) -> (OfferId, Digest) {
        (self.id, self.digest)
    }

    /// Compares the outcome with what the board says of the offer at the end of the round.
    pub(super) fn judge(&self, mix: &Mix, offered: &Offered) -> Result<(), Flaw> {
        // Only the accepted output has had its claim tested by endorsements, so an output with other plaintexts
        // is false.
        let contradicted = matches!(self.id.task, Task::Output { batch }
            if mix.output(batch).as_ref() != offered.offer().blobs.first());
        match (self.proof_holds && !contradicted, is_accepted(mix, offered)) {
            (false, true) => Err(false_work(offered)),
            (true, false) => {
                let accusers = offered.accusers().iter().copied().collect();
                Err(Flaw::FalseBlame { id: self.id, accusers })
            }
            _ => Ok(()),
        }
    }
}

fn read_all(
    blobs: &[Held],
    read: impl Fn(Blob) -> Result<Bytes, Error>,
) -> Result<Vec<Bytes>, Error> {
    blobs.iter().map(|held| Ok(named(held.blob, read(held.blob)?)?)).collect()
}

fn random_coin() -> Option<[u8; 16]> {
    let mut coin = [0; 16];
    getrandom::fill(&mut coin).ok().map(|()| coin)
}

fn is_accepted(mix: &Mix, offered: &Offered) -> bool {
    mix.accepted_offer(offered.id().task).map(Offered::id) == Some(offered.id())
}

fn false_work(offered: &Offered) -> Flaw {
    Flaw::FalseWork { id: offered.id(), vouchers: offered.vouchers().iter().copied().collect() }
}
