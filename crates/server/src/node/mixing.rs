//! Carries out the core's plans for the mix with real threads, sockets and time.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    time::{Duration, Instant},
};

use parmix_api::Happened;
use parmix_budget::memory::{Budget, job_bytes};
use parmix_core::{
    job::{Job, JobError, Outcome, Worker},
    mixer::Lane,
    peers::Contact,
    scheduler::{Duty, Queue},
};
use parmix_crypto::shuffle;
use parmix_protocol::{Progress, Stage, chain::NodeId};
use rayon::ThreadPool;
use tokio::{
    sync::oneshot,
    task::{JoinSet, spawn_blocking},
};

use super::{disk_room::DiskRoom, driver::Driver, events::Events, ledger::WatchedLedger, speed};
use crate::{
    Error,
    breather::Pass,
    threads::Threads,
    timeline::{DiskTime, ms, process_cpu_ms},
    transfer::{Fetcher, Probes},
};

/// The mixer is polled at least this often, so that its timeouts run.
const TICK: Duration = Duration::from_millis(50);
/// The same before the seal and after the end, when a block or a finished job starts nearly all that it does.
const IDLE_TICK: Duration = Duration::from_millis(250);
/// Planning takes about a sixteenth of a core at most. One pass hands out enough jobs for such a pause.
const PAUSE_FACTOR: u32 = 15;
/// The timeline has the process's CPU this often, unless it has used less than a fifth of a core.
const CPU_SAMPLE_MS: u64 = 100;
/// An auditor who is behind can use hints for this long after the mix.
const HINTS_LAST: Duration = Duration::from_secs(60);
/// The machine's speed is tried so often, a second apart. Any one trial may share its core with another thread.
const TRIALS: usize = 8;

/// All that a server's part in the mix uses.
pub(crate) struct Mixing {
    pub(crate) driver: Arc<Driver>,
    pub(crate) ledger: Arc<WatchedLedger>,
    /// It holds the round secret, and goes with it.
    pub(crate) worker: Arc<dyn Worker>,
    pub(crate) fetcher: Arc<Fetcher>,
    pub(crate) threads: Arc<Threads>,
    pub(crate) events: Arc<Events>,
    pub(crate) budget: Budget,
    /// The best that any trial has given, for all cores.
    pub(crate) shuffle_rate: parking_lot::Mutex<Option<u64>>,
}

impl Mixing {
    /// Runs until the disk fails.
    pub(crate) async fn run(self: Arc<Self>) -> Result<(), Error> {
        let (mut blocks, mut jobs) = (self.ledger.subscribe(), JoinSet::new());
        let Driver { core, clock, .. } = self.driver.as_ref();
        let (mut cpu_sample, mut has_room_for_pairs) = ((Instant::now(), 0), None);
        let (mut last_mixing, mut connecting) = (None, JoinSet::new());
        loop {
            let pass = Pass::begin();
            blocks.mark_unchanged();
            let (caught_up, now) = (self.driver.caught_up(), clock.now());
            let shuffle_rate = *self.shuffle_rate.lock();
            let sealed = Some(self.ledger.snapshot().progress).filter(|it| it.closed());
            if let Some(sealed) = sealed.as_ref().filter(|_| has_room_for_pairs.is_none()) {
                has_room_for_pairs = Some(self.make_room_for_pairs(sealed));
                if sealed.stage().is_busy() {
                    connecting.spawn(self.clone().connect());
                }
            }
            let contact = Contact {
                shuffle_rate,
                has_room_for_pairs: has_room_for_pairs == Some(true),
                ..core.contact(caught_up, now)
            };
            // Before the seal the links are for intake, and the cores have time.
            self.fetcher.fetch_hints_for(sealed.and(shuffle_rate));
            let plan = core.plan(&contact, now);
            let progress = plan.progress;
            self.driver.carry_out(plan.effects);
            for (job, lane) in plan.start {
                let (mixing, progress) = (self.clone(), progress.clone());
                jobs.spawn(async move {
                    let (round, bytes) = (progress.round().id(), bytes_of(&job, lane, &progress));
                    let admitted = mixing.threads.room.admit(mixing.budget, round, bytes).await;
                    let core = match lane {
                        Lane::Small(_) => Some(mixing.threads.single.take().await),
                        _ => None,
                    };
                    let work = move || {
                        let _admitted = admitted;
                        let own = mixing.threads.for_second_job(lane);
                        let pool = own.as_ref().or(mixing.pool(lane, &progress));
                        (mixing.do_job(&job, lane, pool, &progress), job)
                    };
                    match core {
                        Some(core) => Ok(run_on(&core, work).await),
                        None => spawn_blocking(work).await,
                    }
                });
            }
            // A liar can name one blob after another, until a small disk is full.
            let has_room = DiskRoom::new(self.driver.files.clone()).allows(&progress, &plan.probes);
            let blobs = plan.probes.iter().map(|held| held.blob).collect();
            self.fetcher.want_with(plan.fetch, Probes { blobs, has_room });
            let has_begun = progress.seal().is_some()
                || progress.mix().is_some_and(|mix| mix.due().next().is_some());
            let is_mixing = has_begun && progress.ending().is_none();
            if is_mixing {
                self.sample_cpu(&mut cpu_sample);
                last_mixing = Some(Instant::now());
            }
            if progress.ending().is_some()
                && last_mixing.take_if(|at| at.elapsed() > HINTS_LAST).is_some()
            {
                self.driver.files.hint_file().clear();
            }
            pass.breathe(PAUSE_FACTOR).await;
            let mut first = None;
            tokio::select! {
                Some(finished) = jobs.join_next() => first = Some(finished),
                () = self.driver.plan_soon.notified() => {}
                () = self.fetcher.stored() => {}
                _ = blocks.changed() => {}
                () = tokio::time::sleep(if is_mixing { TICK } else { IDLE_TICK }) => {}
            }
            while let Some(finished) = first.take().or_else(|| jobs.try_join_next()) {
                let (outcome, job) = finished??;
                core.finished(job, outcome)?;
            }
        }
    }

    async fn connect(self: Arc<Self>) {
        let servers = self.ledger.round().servers().map(NodeId::from);
        self.fetcher.connect(servers.filter(|&node| node != self.ledger.me())).await;
    }

    fn make_room_for_pairs(&self, sealed: &Progress) -> bool {
        let has_room = self.budget.has_room_for_pairs(sealed.round(), sealed.inputs());
        if has_room {
            self.worker.make_room_for_pairs();
        }
        has_room
    }

    /// The threads that the jobs of `lane` share.
    fn pool(&self, lane: Lane, progress: &Progress) -> Option<&ThreadPool> {
        match lane {
            Lane::Short | Lane::Small(_) => None,
            // Early work gets only the time that intake leaves.
            Lane::Whole(_) if !progress.closed() => Some(&self.threads.spare),
            Lane::Spare | Lane::SecondSpare => Some(&self.threads.spare),
            Lane::Whole(Queue::Making) | Lane::Second(Queue::Making) => Some(&self.threads.bulk),
            Lane::Whole(Queue::Checking) | Lane::Second(Queue::Checking) => {
                Some(&self.threads.checking)
            }
        }
    }

    fn do_job(
        &self,
        job: &Job,
        lane: Lane,
        pool: Option<&ThreadPool>,
        progress: &Progress,
    ) -> Result<Outcome, JobError> {
        let work = || self.run_timed(job, lane, progress);
        let run = || pool.map_or_else(work, |pool| pool.install(work));
        let (task, checking) = match job.duty() {
            None => {
                let (outcome, timed) = run();
                self.events.emit(timed);
                return outcome;
            }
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
        let (outcome, timed) = run();
        self.events.emit_all([timed, Happened::Finished { task, checking }]);
        outcome
    }

    fn run_timed(
        &self,
        job: &Job,
        lane: Lane,
        progress: &Progress,
    ) -> (Result<Outcome, JobError>, Happened) {
        let began = Instant::now();
        let (outcome, disk) = DiskTime::of(|| self.worker.run(job, progress));
        let checking = if let Some(Duty::Check(id)) = job.duty() { Some(id.author) } else { None };
        let timed = Happened::Job {
            job: format!("{job:?}").chars().take_while(char::is_ascii_alphabetic).collect(),
            lane: format!("{lane:?}"),
            task: job.task(),
            checking,
            took_ms: ms(began.elapsed()),
            read_ms: ms(disk.read),
            write_ms: ms(disk.write),
        };
        (outcome, timed)
    }

    /// Reports the process's CPU, if that is due since the `last` time and reading.
    fn sample_cpu(&self, last: &mut (Instant, u64)) {
        if ms(last.0.elapsed()) < CPU_SAMPLE_MS {
            return;
        }
        let (cpu_ms, cores) = (process_cpu_ms(), self.threads.bulk.current_num_threads());
        let (_, before_ms) = std::mem::replace(last, (Instant::now(), cpu_ms));
        if cpu_ms >= before_ms + CPU_SAMPLE_MS / 5 {
            self.events.emit(Happened::Cpu { cpu_ms, cores });
        }
    }

    /// Makes tables and generators as the inputs come in, so that the cutoff finds them ready, and measures the machine.
    pub(crate) async fn prepare(self: Arc<Self>) -> Result<(), Error> {
        let manifest = self.ledger.round().manifest();
        let mut trials = 0..TRIALS;
        loop {
            let progress = self.ledger.snapshot().progress;
            // A server that starts after the seal still needs to know its speed.
            let is_measured = trials.start > 0 || !progress.stage().is_busy();
            if progress.stage() > Stage::Intake && is_measured {
                return Ok(());
            }
            let batches = manifest.batches_for(progress.inputs(), 0, manifest.batches);
            let rows = progress.inputs().div_ceil(batches.into()) as usize;
            let (threads, key) = (self.threads.clone(), progress.key().cloned());
            let prepare = move || {
                progress.key().inspect(|key| shuffle::prepare(key, rows));
            };
            spawn_blocking(move || threads.bulk.install(prepare)).await?;
            if let Some(key) = key.filter(|_| trials.next().is_some()) {
                let (round, core) = (self.ledger.round().id(), self.threads.single.take().await);
                let rate =
                    spawn_blocking(move || core.install(|| speed::shuffle_rate(round, &key)))
                        .await?;
                let (mut best, cores) =
                    (self.shuffle_rate.lock(), self.threads.bulk.current_num_threads());
                *best = rate.map(|rate| rate * cores as u64).max(*best);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

/// Runs `work` on a pool of one thread, with no other thread in between. Each turn to one costs a small job a tenth more.
async fn run_on<T: Send + 'static>(
    pool: &ThreadPool,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    /// Waits for the work if the round stops meanwhile, so that no job outlives its round.
    struct Unfinished<'a>(&'a ThreadPool);
    impl Drop for Unfinished<'_> {
        fn drop(&mut self) {
            self.0.install(|| ());
        }
    }
    let ((done, outcome), span) = (oneshot::channel(), tracing::Span::current());
    pool.spawn(move || _ = done.send(catch_unwind(AssertUnwindSafe(|| span.in_scope(work)))));
    let unfinished = Unfinished(pool);
    let outcome = outcome.await.expect("a pool runs all that it is given");
    std::mem::forget(unfinished);
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

/// The memory that a job takes while it runs.
fn bytes_of(job: &Job, lane: Lane, progress: &Progress) -> u64 {
    let Some((task, mix)) = job.task().zip(progress.mix()).filter(|_| lane != Lane::Short) else {
        return 0;
    };
    let track = mix.track_of(task.batch());
    job_bytes(track, track.layout().size(task.batch()))
}
