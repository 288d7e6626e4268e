//! Carries out the core's plans for the mix with real threads, sockets and time.

use std::{sync::Arc, time::Duration};

use parmix_api::Happened;
use parmix_core::{
    job::{Job, JobError, Outcome, Worker},
    scheduler::{Duty, Queue},
};
use parmix_crypto::shuffle;
use parmix_protocol::{Progress, Stage};
use tokio::task::JoinSet;

use super::{driver::Driver, events::Events, ledger::WatchedLedger};
use crate::{Error, threads::Threads, transfer::Fetcher};

/// The mixer is polled at least this often, so that its timeouts run and it hears of new offers.
const TICK: Duration = Duration::from_millis(50);
/// The same before the seal and after the end, when a block or a finished job starts nearly all that it does.
const IDLE_TICK: Duration = Duration::from_millis(250);

/// All that a server's part in the mix uses.
pub(crate) struct Mixing {
    pub(crate) driver: Arc<Driver>,
    pub(crate) ledger: Arc<WatchedLedger>,
    /// It holds the round secret, and goes with it.
    pub(crate) worker: Arc<dyn Worker>,
    pub(crate) fetcher: Arc<Fetcher>,
    pub(crate) threads: Arc<Threads>,
    pub(crate) events: Arc<Events>,
}

impl Mixing {
    /// Runs until the disk fails.
    pub(crate) async fn run(self: Arc<Self>) -> Result<(), Error> {
        let (mut blocks, mut jobs) = (self.ledger.subscribe(), JoinSet::new());
        let Driver { core, clock, .. } = self.driver.as_ref();
        loop {
            blocks.mark_unchanged();
            let (caught_up, now) = (self.driver.caught_up(), clock.now());
            let plan = core.plan(&core.contact(caught_up, now), now);
            let progress = plan.progress;
            self.driver.carry_out(plan.effects);
            for (job, queue) in plan.start {
                let (mixing, progress) = (self.clone(), progress.clone());
                jobs.spawn_blocking(move || (mixing.do_job(&job, queue, &progress), job));
            }
            self.fetcher.want(plan.fetch);
            let has_begun = progress.seal().is_some()
                || progress.mix().is_some_and(|mix| mix.due().next().is_some());
            let is_mixing = has_begun && progress.ending().is_none();
            tokio::select! {
                Some(finished) = jobs.join_next() => {
                    let (outcome, job) = finished?;
                    core.finished(job, outcome)?;
                }
                () = self.fetcher.stored() => {}
                _ = blocks.changed() => {}
                () = tokio::time::sleep(if is_mixing { TICK } else { IDLE_TICK }) => {}
            }
        }
    }

    fn do_job(
        &self,
        job: &Job,
        queue: Option<Queue>,
        progress: &Progress,
    ) -> Result<Outcome, JobError> {
        let run = || self.worker.run(job, progress);
        let (task, checking) = match job.duty() {
            None => return run(),
            Some(Duty::Do(task)) => (task, None),
            Some(Duty::Check(id)) => (id.task, Some(id.author)),
        };
        // A block may have become final since the job was planned.
        let is_accepted =
            |at: &Progress| at.mix().is_some_and(|it| it.accepted_offer(task).is_some());
        let is_overtaken = || {
            checking.is_none()
                && !is_accepted(progress)
                && is_accepted(&self.ledger.snapshot().progress)
        };
        if !self.events.emit_unless(is_overtaken, Happened::Started { task, checking }) {
            return Err(JobError::Overtaken);
        }
        let outcome = match queue {
            None => run(),
            // Early work gets only the time that intake leaves.
            Some(_) if !progress.closed() => self.threads.spare.install(run),
            Some(Queue::Making) => self.threads.bulk.install(run),
            Some(Queue::Checking) => self.threads.checking.install(run),
        };
        self.events.emit(Happened::Finished { task, checking });
        outcome
    }

    /// Makes tables and generators as the inputs come in, so that the cutoff finds them ready.
    pub(crate) async fn prepare(self: Arc<Self>) -> Result<(), Error> {
        let manifest = self.ledger.round().manifest();
        loop {
            let progress = self.ledger.snapshot().progress;
            if progress.stage() > Stage::Intake {
                return Ok(());
            }
            let batches = manifest.batches_for(progress.inputs(), 0, manifest.batches);
            let rows = progress.inputs().div_ceil(batches.into()) as usize;
            let threads = self.threads.clone();
            let prepare = move || {
                progress.key().inspect(|key| shuffle::prepare(key, rows));
            };
            tokio::task::spawn_blocking(move || threads.bulk.install(prepare)).await?;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}
