//! A node's own copy of the record, and its verdict on it. It runs the verifier that outsiders run.

use std::{io, ops::RangeInclusive, path::PathBuf, sync::Arc, time::Duration};

use parking_lot::Mutex;
use parmix_api::Mirror as Status;
use parmix_core::{disk::Disk, job::JobError};
use parmix_protocol::{Held, Progress, State, Track, store::StoreError};
use parmix_record::{
    Check, Checked, Error as RecordError, Replay, Size, Verifier, run_as_blobs_arrive,
};
use parmix_store::DiskInputs;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc, watch},
    task::spawn_blocking,
    time::{Instant, timeout},
};

use super::{
    Chain,
    ledger::WatchedLedger,
    turns::{Turns, track_of},
};
use crate::{
    Error, disk::Files, memory::Budget, peers::SharedPeers, threads::Threads, transfer::Fetcher,
};

/// Every node mirrors at the same time, and auditors are still downloading. They should get the larger
/// share of each server's link, since the outside world waits for them.
const FETCHES_AT_ONCE: usize = 2;
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// The comments count as stalled once nothing is accepted for this long, or for as long as the answers took.
const LEAST_STALL: Duration = Duration::from_secs(20);
/// A disk that is full stays so for a while, and the round can go on without this node's verdict.
const RETRY_AFTER_STORE_FAILED: Duration = Duration::from_secs(30);

pub(crate) struct Mirror {
    ledger: Arc<WatchedLedger>,
    chain: Chain,
    files: Arc<Files>,
    fetcher: Arc<Fetcher>,
    threads: Arc<Threads>,
    peers: Arc<SharedPeers>,
    /// Where the verifier keeps its own copy of the inputs, so that it takes nothing on the ledger's word.
    scratch: PathBuf,
    budget: Budget,
    fetches: Turns,
    status: Mutex<Status>,
    verified_to: watch::Sender<Option<u64>>,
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
        (scratch, budget, remix_after_ms): (PathBuf, Budget, u64),
    ) -> Self {
        let (fetches, status) =
            (Turns::new(FETCHES_AT_ONCE, remix_after_ms), Mutex::new(Status::Partial));
        let verified_to = watch::Sender::new(None);
        Self {
            ledger,
            chain,
            files,
            fetcher,
            threads,
            peers,
            scratch,
            budget,
            fetches,
            status,
            verified_to,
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
    /// A witness has nothing else to do. A server needs its processor and its link for the comments, and so
    /// waits until they stall.
    pub async fn time_for_answers(&self) {
        let mut snapshots = self.ledger.subscribe();
        let _ = snapshots.wait_for(|now| now.progress.closed()).await;
        let sealed = Instant::now();
        let _ = snapshots.wait_for(|now| awaits_comments(&now.progress)).await;
        if self.ledger.round().as_server(self.ledger.me()).is_none() {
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
        futures::future::try_join_all(record.into_iter().map(|it| self.obtain(it))).await?;
        let mut status = self.status.lock();
        if *status == Status::Partial {
            *status = Status::Complete;
        }
        Ok(())
    }

    async fn obtain(&self, held: Held) -> Result<(), Error> {
        if !self.files.holds(held.blob) {
            let track = track_of(&held, &self.ledger.snapshot().progress);
            let fetch =
                self.fetches.take(track, self.yield_to_auditors(), self.fetcher.fetch(&held));
            fetch.await.map_err(JobError::Disk)?;
        }
        Ok(())
    }

    async fn yield_to_auditors(&self) {
        let inputs = self.ledger.snapshot().progress.inputs();
        let record_bytes = Size::of(self.ledger.round(), inputs, false).record;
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
                    return Ok(());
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

    /// Returns the last block of the record that it has verified.
    async fn verify(&self) -> Result<Option<u64>, Stop> {
        let roll = Clone::clone(self.ledger.roll().as_ref());
        let round = self.ledger.round();
        let inputs = DiskInputs::scratch(&self.scratch, round, self.budget.indexes())?;
        let state = State::with_store(round.clone(), inputs).record_from(u64::MAX);
        let (mut verifier, mut checked) = (Verifier::with_state(state, roll), vec![]);
        if let Some(answers) = self.ledger.snapshot().progress.answers() {
            (verifier, checked) = self.check(verifier, answers).await?;
            if let Some(answers) = verifier.answers() {
                answers.conclude(&checked).map_err(|flaw| Stop::Record(flaw.into()))?;
                tracing::info!("the answers verify");
                self.set_status(Status::AnswersVerified);
            }
        }
        let mut snapshots = self.ledger.subscribe();
        let ended = snapshots.wait_for(|now| now.progress.ending().is_some()).await;
        let ended = ended.map(|now| now.progress.clone()).map_err(|_| Stop::Record(damaged()))?;
        let (verifier, more) = self.check(verifier, &ended).await?;
        checked.extend(more);
        verifier.conclude(&checked).map_err(|flaw| Stop::Record(flaw.into()))?;
        Ok(ended.end_height())
    }

    /// Checks the blocks up to the one in which `ended` ends, and then the blobs that they call for.
    async fn check(
        &self,
        verifier: Verifier,
        ended: &Progress,
    ) -> Result<(Verifier, Vec<Checked>), Stop> {
        let heights = verifier.state().height() + 1..=ended.end_height().unwrap_or(0);
        let mut verifier = self.extend(verifier, heights).await?;
        let has_comments =
            ended.mix().is_some_and(|mix| mix.tracks().any(|it| it.name() == Track::Comments));
        let (called_for, checks) = mpsc::unbounded_channel();
        verifier
            .new_checks_for(!has_comments)
            .into_iter()
            .for_each(move |check| _ = called_for.send(check));
        let obtain = |held| async { self.obtain(held).await.map_err(Stop::Node) };
        let memory = Semaphore::new(self.budget.checks());
        let run = async |check: Check| {
            // A check that needs more than there is runs alone.
            let bytes = check.memory_bytes().min(self.budget.checks());
            let (_reserved, files) = (memory.acquire_many(bytes as u32).await, self.files.clone());
            self.in_background(move || check.run(|blob| files.read(blob).ok_or_else(damaged))).await
        };
        Ok((verifier, run_as_blobs_arrive(checks, obtain, run).await?))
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

/// Whether the answers are published, and the round has never ended.
fn awaits_comments(progress: &Progress) -> bool {
    progress.answers().is_some() && progress.ended().is_none()
}

fn damaged() -> RecordError {
    RecordError::Io { path: "data".into(), error: io::ErrorKind::NotFound.into() }
}
