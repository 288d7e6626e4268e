//! How an honest server does each job.
//!
//! A worker decides nothing about what is done when. It is the only part of this crate that reads and
//! writes blobs, and the only one that uses the round secret.

pub(crate) mod one_confirmation;
mod one_shuffle;
mod sharing;
mod shuffling;

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_crypto::{
    BatchId, Error, RoundSecret, ServerId, coin, decrypt, hints,
    keygen::{self, KeyShare, RoundKeys},
};
use parmix_protocol::{
    AcceptedMix, Blob, Held, Mix, Offer, OfferId, Offered, Progress, Round, Statement, Task,
    TaskInput, concat, plaintexts::pack,
};

use self::{one_shuffle::Gate, sharing::HeldBack, shuffling::Draft};
use crate::{
    disk::Disk,
    job::{Job, JobError, MAX_DRAFTS, MAX_DRAFTS_IN_PAIRS, Outcome, Worker},
    ledger::LedgerView,
};

pub(crate) const TOO_FEW_INPUTS: &str = "too few inputs";

/// The [`Worker`] that follows the protocol.
pub struct Honest {
    me: ServerId,
    secret: RoundSecret,
    ledger: LedgerView,
    disk: Arc<dyn Disk>,
    deal: OnceLock<Vec<u8>>,
    key_share: OnceLock<Option<KeyShare>>,
    /// Shuffles that have not been offered, newest first.
    drafts: Mutex<VecDeque<Arc<Draft>>>,
    max_drafts: AtomicUsize,
    gate: Gate,
    held_back: HeldBack,
}

impl Worker for Honest {
    fn run(&self, job: &Job, progress: &Progress) -> Result<Outcome, JobError> {
        let mix = progress.mix().ok_or(JobError::NotDue);
        let statement = match *job {
            Job::Deal { part } => self.deal(progress.round(), part)?,
            Job::AnnounceKey => Statement::Key(keys(progress)?.public_key().to_bytes()),
            Job::Coin => {
                let seal = progress.seal().ok_or(JobError::NotDue)?;
                Statement::Coin(coin::share(
                    keys(progress)?,
                    self.key_share(progress)?,
                    &seal.root,
                )?)
            }
            Job::EarlyCoin => {
                let root = progress.early_coin_due(self.me).ok_or(JobError::NotDue)?;
                Statement::EarlyCoin(coin::share(
                    keys(progress)?,
                    self.key_share(progress)?,
                    &root,
                )?)
            }
            Job::Abort => Statement::Abort(TOO_FEW_INPUTS.to_owned()),
            Job::Permute { batch, step, input } => {
                return self.permute(mix?, (batch, step), input).map(|()| Outcome::default());
            }
            Job::SendOutput { batch, step } => return self.send_output(mix?, batch, step),
            Job::Shuffle { batch, step } => Statement::Offer(self.shuffle(mix?, batch, step)?),
            Job::ShuffleAhead { batch, step, input } => {
                return self.shuffle_ahead(mix?, (batch, step), input).map(|()| Outcome::default());
            }
            Job::Pledge { batch, step, input } => {
                Statement::Pledge { batch, step, input: input.digest }
            }
            Job::Decode { task, output } => {
                return self.decode(mix?, task, output).map(|()| Outcome::default());
            }
            Job::FindHints { blob, .. } => {
                let points = self.disk.read(blob).ok_or(JobError::Missing)?;
                self.disk.hints().inspect(|store| hints::find(*store, blob.digest, &points));
                return Ok(Outcome::default());
            }
            Job::Confirm(digest) => {
                one_confirmation::confirm(self.disk.as_ref(), progress.round().id(), mix?, digest)?
            }
            Job::Share { batch } => self.share(progress, accepted(progress, batch)?)?,
            Job::ShareAhead { batch, input } => {
                return self.share_ahead(progress, mix?, batch, input).map(|()| Outcome::default());
            }
            Job::Combine { .. } | Job::Check(_) => {
                let mix = mix?;
                self.judge(job, progress, mix, |id| mix.offer(id))?
            }
            Job::Ahead { ref job, ref offers } => {
                let mix = mix?;
                let offers =
                    Vec::from_iter(offers.iter().flat_map(|(by, it)| mix.foresee(*by, it)));
                self.judge(job, progress, mix, |id| offers.iter().find(|it| it.id() == id))?
            }
        };
        Ok(vec![statement].into())
    }

    fn make_room_for_pairs(&self) {
        self.max_drafts.store(MAX_DRAFTS_IN_PAIRS, Relaxed);
    }
}

impl Honest {
    /// A worker for server `me`.
    pub fn new(me: ServerId, secret: RoundSecret, ledger: LedgerView, disk: Arc<dyn Disk>) -> Self {
        Self {
            me,
            secret,
            ledger,
            gate: Gate::new(disk.clone()),
            disk,
            held_back: HeldBack::default(),
            deal: OnceLock::new(),
            key_share: OnceLock::new(),
            drafts: Mutex::default(),
            max_drafts: MAX_DRAFTS.into(),
        }
    }

    /// This server's share of the key, which follows from its round secret and the board.
    pub fn key_share(&self, progress: &Progress) -> Result<&KeyShare, JobError> {
        let keys = keys(progress)?;
        let share = self.key_share.get_or_init(|| {
            let deals = progress.keygen().qualified().values();
            let open = |deal: &Arc<keygen::Deal>| {
                deal.open(progress.round().setup(), self.me, &self.secret).ok()
            };
            KeyShare::combine(keys, self.me, &deals.map(open).collect::<Option<Vec<_>>>()?).ok()
        });
        share.as_ref().ok_or(JobError::NoKeyShare)
    }

    /// The ciphertexts that a source names.
    pub fn load(&self, mix: &Mix, source: Option<TaskInput>) -> Result<Bytes, JobError> {
        match source.ok_or(JobError::NotDue)? {
            TaskInput::Board(batch) => Ok(self.ledger.batch(mix, batch)?.into()),
            TaskInput::Blobs(parts) => {
                let bytes = self.read(&parts)?;
                self.with_hints(mix.hinted(&parts, &bytes), hints::Batch::recall);
                Ok(concat(&bytes))
            }
        }
    }

    fn read(&self, blobs: &[Held]) -> Result<Vec<Bytes>, JobError> {
        blobs.iter().map(|held| self.disk.read(held.blob).ok_or(JobError::Missing)).collect()
    }

    fn with_hints<'a>(
        &self,
        batch: Option<hints::Batch<'a>>,
        work: impl FnOnce(&hints::Batch<'a>, &dyn hints::HintStore),
    ) {
        if let Some((batch, store)) = batch.zip(self.disk.hints()) {
            work(&batch, store);
        }
    }

    fn store(&self, bytes: &[u8]) -> Result<Vec<Blob>, JobError> {
        self.store_all(&[bytes])
    }

    fn store_all(&self, all: &[&[u8]]) -> Result<Vec<Blob>, JobError> {
        let named = Vec::from_iter(all.iter().map(|&bytes| (Blob::of(bytes), bytes)));
        self.disk.write_all(&named)?;
        Ok(named.into_iter().map(|(blob, _)| blob).collect())
    }

    fn deal(&self, round: &Round, part: u16) -> Result<Statement, JobError> {
        let deal = self.deal.get_or_init(|| keygen::deal(round.setup(), self.me, &self.secret));
        // A deal that a hardware fault has changed would give away this server's polynomials.
        if deal.is_empty() {
            return Err(Error::Miscalculated.into());
        }
        round.check_deal(self.me, deal)?;
        Statement::deal_part(deal, part).ok_or(JobError::NotDue)
    }

    fn final_batch(
        &self,
        progress: &Progress,
        accepted: AcceptedMix<'_>,
    ) -> Result<Bytes, JobError> {
        self.load(progress.mix().ok_or(JobError::NotDue)?, accepted.source())
    }

    /// Does a job that reads other servers' offers, which it looks up with `offer`.
    fn judge<'a>(
        &self,
        job: &Job,
        progress: &Progress,
        mix: &Mix,
        offer: impl Fn(OfferId) -> Option<&'a Offered>,
    ) -> Result<Statement, JobError> {
        let offer = |id| offer(id).ok_or(JobError::NotDue);
        let statement = match *job {
            Job::Check(id) => self.check(progress, mix, offer(id)?)?,
            Job::Combine { batch, ref shares } => {
                let share_of = |author| offer(OfferId { task: Task::Share { batch }, author });
                self.combine(progress, accepted(progress, batch)?, shares, share_of)?
            }
            _ => return Err(JobError::NotDue),
        };
        // The job may have read blobs that are still being written. A verdict promises them, also after a power cut.
        if let Statement::Vouch { id, .. } | Statement::Accuse { id, .. } = statement
            && !offer(id)?.offer().blobs.iter().all(|&blob| self.disk.holds_after_writing(blob))
        {
            return Err(JobError::Missing);
        }
        Ok(statement)
    }

    fn combine<'a>(
        &self,
        progress: &Progress,
        accepted: AcceptedMix<'_>,
        servers: &[ServerId],
        share_of: impl Fn(ServerId) -> Result<&'a Offered, JobError>,
    ) -> Result<Statement, JobError> {
        let (batch, keys) = (accepted.batch(), accepted.track().keys());
        let rows = self.final_batch(progress, accepted)?;
        let blobs =
            servers.iter().map(|&server| Ok(concat(&self.read(&share_of(server)?.held())?)));
        let blobs = blobs.collect::<Result<Vec<_>, JobError>>()?;
        let shares: Vec<_> = servers.iter().copied().zip(blobs.iter().map(Bytes::as_ref)).collect();
        let plaintexts = match decrypt::combine(keys, batch, &rows, &shares) {
            Err(Error::BadShare(author)) => return Ok(accuse(share_of(author)?)),
            outcome => outcome?,
        };
        let (claim, endorsement) =
            decrypt::endorse(keys, self.key_share(progress)?, batch, &rows, &plaintexts)?;
        let tally = accepted.track().count(&plaintexts);
        let blobs = self.store_all(&[&pack(&plaintexts), &tally])?;
        let offer = new_offer(progress, Task::Output { batch }, blobs)?;
        Ok(Statement::Offer(Offer { claim: claim.to_bytes(), endorsement, ..offer }))
    }

    fn check(
        &self,
        progress: &Progress,
        mix: &Mix,
        offered: &Offered,
    ) -> Result<Statement, JobError> {
        let id = offered.id();
        let (input, blobs) = (self.load(mix, mix.source_for(id))?, self.read(&offered.held())?);
        let endorsement = if let Task::Output { batch } = id.task {
            let [packed, tally] = blobs.as_slice() else { return Ok(accuse(offered)) };
            let track = accepted(progress, batch)?.track();
            let Some(plaintexts) = track.unpack(batch, packed) else { return Ok(accuse(offered)) };
            // Endorsing an output computes its claim, so that also serves as the check of it.
            decrypt::endorse(track.keys(), self.key_share(progress)?, batch, &input, &plaintexts)
                .ok()
                .filter(|(claim, _)| claim.to_bytes() == offered.offer().claim)
                .filter(|_| track.count(&plaintexts) == *tally)
                .map(|(_, endorsement)| endorsement)
        } else {
            self.with_hints(mix.hinted_output(offered, &blobs), hints::Batch::recall);
            let holds = mix.check_blobs(offered, &input, &blobs);
            let output = mix.hinted_output(offered, &blobs).filter(|_| holds);
            self.with_hints(output, hints::Batch::keep_for_next_step);
            holds.then(Vec::new)
        };
        Ok(match endorsement {
            Some(endorsement) => Statement::Vouch { id, offer: offered.digest(), endorsement },
            None => accuse(offered),
        })
    }
}

fn keys(progress: &Progress) -> Result<&RoundKeys, JobError> {
    progress.keygen().keys().map(Arc::as_ref).ok_or(JobError::NotDue)
}

fn accepted(progress: &Progress, batch: BatchId) -> Result<AcceptedMix<'_>, JobError> {
    progress.mix().and_then(|mix| mix.accepted(batch)).ok_or(JobError::NotDue)
}

fn new_offer(progress: &Progress, task: Task, blobs: Vec<Blob>) -> Result<Offer, JobError> {
    progress.mix().and_then(|mix| mix.new_offer(task, blobs)).ok_or(JobError::NotDue)
}

fn accuse(offered: &Offered) -> Statement {
    Statement::Accuse { id: offered.id(), offer: offered.digest() }
}
