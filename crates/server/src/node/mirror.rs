//! A node's own copy of the record, and its verdict on it. It runs the verifier that outsiders run.

use std::{collections::BTreeSet, io, ops::RangeInclusive, sync::Arc, time::Duration};

use parking_lot::Mutex;
use parmix_api::Mirror as Status;
use parmix_budget::memory::Budget;
use parmix_core::{
    disk::{Disk, Note},
    job::JobError,
};
use parmix_protocol::{Attempt, Held, Offered, Progress, State, store::StoreError};
use parmix_record::{
    Check, Checked, Error as RecordError, Replay, Size, Verifier, run_all, run_as_blobs_arrive,
};
use parmix_store::{DiskInputs, Recheck};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc, watch},
    task::spawn_blocking,
    time::{Instant, timeout},
};

use super::{
    Chain,
    disk_room::DiskRoom,
    ledger::WatchedLedger,
    turns::{Turns, track_of},
};
use crate::{Error, disk::Files, peers::SharedPeers, threads::Threads, transfer::Fetcher};

/// Every node mirrors at the same time, and auditors are still downloading. They should get the larger
/// share of each server's link, since the outside world waits for them.
const FETCHES_AT_ONCE: usize = 2;
/// Before the seal, the verifier takes so many blocks between two looks at whether it must stop.
const EARLY_BLOCKS_AT_ONCE: u64 = 64;
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// The comments count as stalled once nothing is accepted for this long, or for as long as the answers took.
const LEAST_STALL: Duration = Duration::from_secs(20);
/// Nine links of 100 Mbit/s send so much in about a second.
const SMALL_RECORD_BYTES: u64 = 128 << 20;
/// A disk that is full stays so for a while, and the round can go on without this node's verdict.
const RETRY_AFTER_STORE_FAILED: Duration = Duration::from_secs(30);

pub(crate) struct Mirror {
    ledger: Arc<WatchedLedger>,
    chain: Chain,
    files: Arc<Files>,
    fetcher: Arc<Fetcher>,
    threads: Arc<Threads>,
    peers: Arc<SharedPeers>,
    /// The ledger's inputs, which the verifier compares with the blocks.
    inputs: Arc<DiskInputs>,
    budget: Budget,
    fetches: Turns,
    pub room: DiskRoom,
    status: Mutex<Status>,
    verified_to: watch::Sender<Option<u64>>,
    /// Locked while it is being made.
    head_start: tokio::sync::Mutex<Option<Verification>>,
}

/// A verification under way.
struct Verification {
    verifier: Verifier,
    checked: Vec<Checked>,
    /// Checks that the verifier has called for, and that have not run.
    pending: Vec<Check>,
}

/// Why a verification stopped short.
enum Stop {
    Record(RecordError),
    Node(Error),
}

impl From<StoreError> for Stop {
    fn from(error: StoreError) -> Self {
        Self::Record(error.into())
    }
}

impl Mirror {
    pub fn new(
        ledger: Arc<WatchedLedger>,
        chain: Chain,
        files: Arc<Files>,
        fetcher: Arc<Fetcher>,
        threads: Arc<Threads>,
        peers: Arc<SharedPeers>,
        (inputs, budget, remix_after_ms): (Arc<DiskInputs>, Budget, u64),
    ) -> Self {
        let flaw = files.note(Note::Refutation).map(|flaw| String::from_utf8_lossy(&flaw).into());
        let status = Mutex::new(flaw.map_or(Status::Partial, Status::Refuted));
        let fetches = Turns::new(FETCHES_AT_ONCE, remix_after_ms);
        let verified_to = watch::Sender::new(None);
        Self {
            room: DiskRoom::new(files.clone()),
            ledger,
            chain,
            files,
            fetcher,
            threads,
            peers,
            inputs,
            budget,
            fetches,
            status,
            verified_to,
            head_start: tokio::sync::Mutex::default(),
        }
    }

    /// The last block of the latest whole record that this node has verified.
    pub fn verified_to(&self) -> watch::Receiver<Option<u64>> {
        self.verified_to.subscribe()
    }

    pub fn status(&self) -> Status {
        self.status.lock().clone()
    }

    /// Says that a remix has led to a new record. A refutation of the earlier one stands.
    pub fn begin_again(&self) {
        self.set_status(Status::Partial);
    }

    pub fn set_status(&self, new: Status) {
        let mut status = self.status.lock();
        if !matches!(*status, Status::Refuted(_)) {
            *status = new;
        }
    }

    /// Returns when it is time to verify the answers of a round whose comments are still being mixed.
    ///
    /// The servers need their processors and their links for the comments, so a node waits until those stall. Only a
    /// witness whose download is too small to matter begins at once.
    pub async fn time_for_answers(&self) {
        let mut snapshots = self.ledger.subscribe();
        let _ = snapshots.wait_for(|now| now.progress.closed()).await;
        let sealed = Instant::now();
        let _ = snapshots.wait_for(|now| awaits_comments(&now.progress)).await;
        let (round, inputs) = (self.ledger.round(), self.ledger.snapshot().progress.inputs());
        let is_small = Size::of(round, inputs, true).record <= SMALL_RECORD_BYTES;
        if is_small && round.as_server(self.ledger.me()).is_none() {
            return;
        }
        let (patience, mut recorded) = (sealed.elapsed().max(LEAST_STALL), 0);
        loop {
            let more = snapshots.wait_for(|now| now.progress.recorded().len() > recorded);
            let Ok(Ok(now)) = timeout(patience, more).await else { return };
            recorded = now.progress.recorded().len();
        }
    }

    /// Fetches the record of a round that has ended.
    pub async fn copy(&self, ended: &Progress) -> Result<(), Error> {
        let record = ended.record_blobs();
        self.room.wait_for(&record).await;
        let record_bytes = record_bytes(ended);
        let fetches = record.into_iter().map(|held| self.obtain(held, record_bytes));
        futures::future::try_join_all(fetches).await?;
        let mut status = self.status.lock();
        if *status == Status::Partial {
            *status = Status::Complete;
        }
        Ok(())
    }

    async fn obtain(&self, held: Held, record_bytes: u64) -> Result<(), Error> {
        if !self.files.holds(held.blob) {
            let track = track_of(&held, &self.ledger.snapshot().progress);
            let fetch = self.fetches.take(
                track,
                self.yield_to_auditors(record_bytes),
                self.fetcher.fetch(&held),
            );
            fetch.await.map_err(JobError::Disk)?;
        }
        Ok(())
    }

    async fn yield_to_auditors(&self, record_bytes: u64) {
        while !self.peers.with(|peers, now_ms| peers.auditors.allow_mirror(record_bytes, now_ms)) {
            tokio::time::sleep(ASK_AGAIN).await;
        }
    }

    /// Verifies the answers if they are out, and then the whole record once the round has ended.
    pub async fn give_verdict(&self) -> Result<(), Error> {
        loop {
            match self.verify().await {
                Ok(end_height) => {
                    tracing::info!("the record verifies");
                    self.set_status(Status::Verified);
                    // A refutation of an earlier record stands, and the secrets may be needed to settle it.
                    if self.status() == Status::Verified {
                        self.verified_to.send_replace(end_height);
                    }
                    return Ok(());
                }
                Err(Stop::Record(RecordError::Flaw(flaw))) => {
                    tracing::error!(%flaw, "the record does not verify");
                    *self.status.lock() = Status::Refuted(flaw.to_string());
                    return self.keep_refutation(flaw.to_string()).await;
                }
                // Part of the copy was damaged, and has been dropped to be fetched again.
                Err(Stop::Record(RecordError::Io { .. } | RecordError::OtherVersion(_))) => {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                Err(Stop::Record(RecordError::Store(error))) => {
                    tracing::warn!(%error, "verifying the record again from its start");
                    tokio::time::sleep(RETRY_AFTER_STORE_FAILED).await;
                }
                Err(Stop::Node(error)) => return Err(error),
            }
        }
    }

    /// A failed write must not stop the round, whose next start would then serve the false result again.
    async fn keep_refutation(&self, flaw: String) -> Result<(), Error> {
        loop {
            let (files, flaw) = (self.files.clone(), flaw.clone());
            match spawn_blocking(move || files.write_note(Note::Refutation, flaw.as_bytes()))
                .await?
            {
                Ok(()) => return Ok(()),
                Err(error) => tracing::warn!(%error, "cannot note that the record is refuted"),
            }
            tokio::time::sleep(RETRY_AFTER_STORE_FAILED).await;
        }
    }

    /// Verifies the board so far and the early work, from when the servers have finished that until the real seal. The
    /// rest of the mix then needs the links and the cores.
    pub async fn verify_early_work(&self) -> Result<(), Error> {
        let mut head_start = self.head_start.lock().await;
        let is_mixed = |now: &Progress| {
            now.mix().is_some_and(|mix| mix.attempts().all(Attempt::has_passed_phase_one))
        };
        let _ = self
            .ledger
            .subscribe()
            .wait_for(|now| now.progress.closed() || is_mixed(&now.progress))
            .await;
        let progress = self.ledger.snapshot().progress;
        if progress.closed() || !self.room.allows_head_start(&progress) {
            return Ok(());
        }
        match self.verify_until_closed().await {
            Ok(begun) => {
                tracing::info!(shuffles = begun.checked.len(), "early work is checked");
                *head_start = Some(begun);
            }
            // The verification of the whole record meets the same trouble, and gives the verdict.
            Err(Stop::Record(error)) => tracing::warn!(%error, "cannot verify the early work"),
            Err(Stop::Node(error)) => return Err(error),
        }
        Ok(())
    }

    async fn verify_until_closed(&self) -> Result<Verification, Stop> {
        let Verification { mut verifier, mut checked, .. } = self.begin();
        let (mut snapshots, end) = (self.ledger.subscribe(), self.ledger.snapshot().height);
        while verifier.state().height() < end && !self.ledger.snapshot().progress.closed() {
            let height = verifier.state().height();
            verifier =
                self.extend(verifier, height + 1..=end.min(height + EARLY_BLOCKS_AT_ONCE)).await?;
        }
        let mut pending = Vec::new();
        for check in verifier.new_checks() {
            let fetch = async {
                for held in check.needs() {
                    self.fetcher.fetch(&held).await?;
                }
                io::Result::Ok(())
            };
            let is_ready = tokio::select! {
                biased;
                _ = snapshots.wait_for(|now| now.progress.closed()) => false,
                fetched = fetch => fetched.is_ok(),
            };
            if is_ready {
                checked.extend(self.run_checks(vec![check]).await?);
            } else {
                pending.push(check);
            }
        }
        Ok(Verification { verifier, checked, pending })
    }

    fn begin(&self) -> Verification {
        let roll = Clone::clone(self.ledger.roll().as_ref());
        let inputs = Recheck::new(self.inputs.clone());
        let state = State::with_store(self.ledger.round().clone(), inputs).record_from(u64::MAX);
        Verification {
            verifier: Verifier::with_state(state, roll),
            checked: vec![],
            pending: vec![],
        }
    }

    /// Returns the last block of the record that it has verified.
    async fn verify(&self) -> Result<Option<u64>, Stop> {
        let head_start = self.head_start.lock().await.take();
        let mut so_far = head_start.unwrap_or_else(|| self.begin());
        if let Some(answers) = self.ledger.snapshot().progress.answers() {
            so_far = self.check(so_far, answers).await?;
            if let Some(answers) = so_far.verifier.answers() {
                answers.conclude(&so_far.checked).map_err(|flaw| Stop::Record(flaw.into()))?;
                tracing::info!("the answers verify");
                self.set_status(Status::AnswersVerified);
            }
        }
        let mut snapshots = self.ledger.subscribe();
        let ended = snapshots.wait_for(|now| now.progress.ending().is_some()).await;
        let ended = ended.map(|now| now.progress.clone()).map_err(|_| Stop::Record(damaged()))?;
        let Verification { verifier, checked, .. } = self.check(so_far, &ended).await?;
        verifier.conclude(&checked).map_err(|flaw| Stop::Record(flaw.into()))?;
        Ok(ended.end_height())
    }

    /// Checks the blocks up to the one in which `ended` ends, and then the blobs that they call for.
    async fn check(&self, so_far: Verification, ended: &Progress) -> Result<Verification, Stop> {
        self.room.wait_for(&ended.record_blobs()).await;
        let Verification { verifier, mut checked, mut pending } = so_far;
        let heights = verifier.state().height() + 1..=ended.end_height().unwrap_or(0);
        let mut verifier = self.extend(verifier, heights).await?;
        pending.extend(verifier.new_checks());
        // The others are of the comments, which come later, or of work that was dropped or replaced.
        let recorded = BTreeSet::from_iter(ended.recorded().into_iter().map(Offered::id));
        let (called_for, checks) = mpsc::unbounded_channel();
        let due = pending.extract_if(.., |check| recorded.contains(&check.id()));
        due.for_each(move |check| _ = called_for.send(check));
        let record_bytes = record_bytes(ended);
        let obtain = |held| async { self.obtain(held, record_bytes).await.map_err(Stop::Node) };
        let memory = Semaphore::new(self.budget.checks());
        let run = async |checks: Vec<Check>| {
            // A check that needs more than there is runs alone.
            let bytes = checks.first().map_or(0, Check::memory_bytes).min(self.budget.checks());
            let _reserved = memory.acquire_many(bytes as u32).await;
            self.run_checks(checks).await
        };
        checked.extend(run_as_blobs_arrive(checks, obtain, run).await?);
        Ok(Verification { verifier, checked, pending })
    }

    async fn run_checks(&self, checks: Vec<Check>) -> Result<Vec<Checked>, Stop> {
        let (files, bytes) = (self.files.clone(), checks.first().map_or(0, Check::memory_bytes));
        let _admitted =
            self.threads.room.admit(self.budget, self.ledger.round().id(), bytes as u64).await;
        self.in_background(move || run_all(&checks, |blob| files.read(blob).ok_or_else(damaged)))
            .await
    }

    async fn extend(
        &self,
        mut verifier: Verifier,
        heights: RangeInclusive<u64>,
    ) -> Result<Verifier, Stop> {
        let (chain, runtime) = (self.chain.clone(), Handle::current());
        let block = move |height| runtime.block_on(chain.block(height)).ok_or_else(damaged);
        self.in_background(move || verifier.replay(heights.map(block)).map(|()| verifier)).await
    }

    async fn in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, RecordError> + Send + 'static,
    ) -> Result<T, Stop> {
        let threads = self.threads.clone();
        let outcome = spawn_blocking(move || threads.verifying.install(work)).await;
        outcome.map_err(|panic| Stop::Node(panic.into()))?.map_err(Stop::Record)
    }
}

/// It goes through every constituency, so it is worked out once for all blobs.
fn record_bytes(ended: &Progress) -> u64 {
    Size::of(ended.round(), ended.inputs(), false).record
}

/// Whether the answers are published, and the round has never ended.
fn awaits_comments(progress: &Progress) -> bool {
    progress.answers().is_some() && progress.ended().is_none()
}

fn damaged() -> RecordError {
    RecordError::Io { path: "data".into(), error: io::ErrorKind::NotFound.into() }
}
