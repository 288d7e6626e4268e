//! After the last entry: the result first, then the plaintexts, then a whole copy of the record, then its
//! verification. After a remix all of that begins again, and the earlier result is served meanwhile.

use std::{
    collections::HashSet,
    sync::{Arc, OnceLock},
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use parmix_api::{Happened, Records, Usage};
use parmix_core::{disk::Disk, job::JobError};
use parmix_crypto::Digest;
use parmix_protocol::{
    Blob, Held, Mix, Progress, ResultSignatures, ResultText, Task,
    result::{RoundResult, TalliesDiffer},
};
use tokio::{sync::Notify, task::spawn_blocking};

use super::{events::Events, ledger::WatchedLedger, meters::Meters, mirror::Mirror};
use crate::{Error, disk::Files, threads::Threads, transfer::Fetcher};

/// The fewest and the most blobs that are fetched at once. Hundreds of small tallies would otherwise take a round trip for every few.
const FETCHES_AT_ONCE: (u64, u64) = (6, 64);
/// More than the fewest are fetched at once only if together they are no larger than this.
const BYTES_AT_ONCE: u64 = 1 << 20;

/// The result of the round, ready to serve.
pub(crate) struct Published {
    pub(crate) json: ResultText,
    pub(crate) json_len: u64,
    /// The hash of `json`. All that is made from this result is kept under it.
    pub(crate) digest: Digest,
    pub(crate) result: RoundResult,
    /// What the node used from the seal until it had this.
    pub(super) cost: Usage,
    /// The round as it stood at the end of this result's record.
    pub(crate) progress: Arc<Progress>,
}

/// A result that a remix may replace. Requests may still be reading an earlier one, so none is ever freed.
#[derive(Default)]
pub(crate) struct Latest(OnceLock<Box<(Published, Latest)>>);

impl Latest {
    pub(crate) fn get(&self) -> Option<&Published> {
        let (published, later) = self.0.get()?.as_ref();
        later.get().or(Some(published))
    }

    fn set(&self, published: Published) {
        match self.0.get() {
            Some(earlier) => earlier.1.set(published),
            None => _ = self.0.set(Box::new((published, Self::default()))),
        }
    }

    fn is_of(&self, record: &Progress) -> bool {
        self.get().is_some_and(|it| it.progress.end_height() == record.end_height())
    }
}

/// A node's results, as they become known, and what it takes to work them out.
pub(crate) struct Results {
    pub ledger: Arc<WatchedLedger>,
    pub files: Arc<Files>,
    pub fetcher: Arc<Fetcher>,
    pub threads: Arc<Threads>,
    pub events: Arc<Events>,
    pub meters: Meters,
    /// With comments apart, the result of the answers alone.
    pub answers: Latest,
    pub published: Latest,
    /// Notified when either of those is set.
    pub news: Notify,
    pub signatures: Mutex<ResultSignatures>,
    pub tallies_differ: Mutex<Vec<TalliesDiffer>>,
    pub mirror: Mirror,
}

impl Results {
    /// Runs for as long as the round does.
    pub(crate) async fn run(self: Arc<Self>, mirror: bool, verify: bool) -> Result<(), Error> {
        let early =
            async { if mirror && verify { self.mirror.verify_early_work().await } else { Ok(()) } };
        let rest = self.run_from_the_seal(mirror, verify);
        tokio::try_join!(biased; early, rest, self.prepare_reports().map(Ok)).map(drop)
    }

    /// The cores are half idle just after the coin, and the anonymity reports need nothing later.
    async fn prepare_reports(&self) {
        let real_mix = |progress: &Progress| progress.mix().filter(|mix| !mix.is_early()).cloned();
        let mut blocks = self.ledger.subscribe();
        let now = blocks.wait_for(|now| real_mix(&now.progress).is_some()).await;
        if let Some(mix) = now.ok().and_then(|now| real_mix(&now.progress)) {
            self.threads.spare.spawn(move || mix.prepare_reports());
        }
    }

    async fn run_from_the_seal(&self, mirror: bool, verify: bool) -> Result<(), Error> {
        let mut blocks = self.ledger.subscribe();
        let _ = blocks.wait_for(|now| now.progress.closed()).await;
        let at_seal = self.meters.usage();
        self.discard_dropped().await?;
        // What this node is after changes with each remix, and with each result that follows one.
        let remixed = |progress: &Progress| Some(Records::of(progress)).filter(|it| it.remixes > 0);
        loop {
            let before = remixed(&blocks.borrow().progress);
            let work = async {
                self.follow(mirror, verify, at_seal).await?;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = blocks.wait_for(|now| remixed(&now.progress) != before) => {}
                failed = work => return failed,
            }
        }
    }

    async fn follow(&self, mirror: bool, verify: bool, at_seal: Usage) -> Result<(), Error> {
        let is_published = Notify::new();
        let copy = async {
            let Some(ended) = self.publish(at_seal).await? else { return Ok(()) };
            is_published.notify_one();
            if mirror { self.mirror.copy(&ended).await } else { Ok(()) }
        };
        let verdict = async {
            tokio::select! {
                () = is_published.notified() => {}
                () = self.mirror.time_for_answers() => {}
            }
            self.mirror.give_verdict().await
        };
        if mirror && verify { tokio::try_join!(copy, verdict).map(drop) } else { copy.await }
    }

    /// Publishes each result as soon as it can, and then fetches the plaintexts. Returns the round as it ended,
    /// unless a remix has taken it up again.
    async fn publish(&self, at_seal: Usage) -> Result<Option<Arc<Progress>>, Error> {
        let progress =
            self.await_tallies(|now| now.answers().is_some() || now.ended().is_some()).await?;
        if let Some(answers) = progress.answers().filter(|it| !self.answers.is_of(it)) {
            self.answers.set(self.add_up(answers, at_seal).await?);
            self.news.notify_waiters();
        }
        let progress = self.await_tallies(|now| now.ended().is_some()).await?;
        let Some(ended) = progress.ended().cloned().map(Arc::new) else { return Ok(None) };
        if !self.published.is_of(&ended) {
            let result = self.add_up(&ended, at_seal).await?;
            if let Some(answers) = ended.answers().filter(|it| !self.answers.is_of(it)) {
                // The answers were mixed again, and that has ended the round.
                self.answers.set(self.add_up(answers, at_seal).await?);
            }
            if self.published.get().is_some() {
                self.mirror.begin_again();
            }
            self.published.set(result);
            self.news.notify_waiters();
            self.events.emit(Happened::Result { usage: self.meters.usage() });
        }
        if progress.ending().is_none() {
            return Ok(None);
        }
        self.discard_unrecorded().await?;
        self.fetch_all(outputs(&ended)).await?;
        Ok(Some(ended))
    }

    /// Makes room for the mix that replaces dropped early work. Offers that were not accepted wait for the round's end,
    /// since a liar's can name any blob.
    async fn discard_dropped(&self) -> Result<(), Error> {
        let progress = self.ledger.snapshot().progress;
        let Some(dropped) = progress.dropped_mix() else { return Ok(()) };
        tracing::info!("the early work is dropped, since it would hide too few");
        let blobs = dropped.accepted_offers().flat_map(|offered| &offered.offer().blobs);
        let (files, unwanted) =
            (self.files.clone(), HashSet::from_iter(blobs.map(|blob| blob.digest)));
        Ok(spawn_blocking(move || files.discard(&unwanted)).await?)
    }

    /// Deletes shares, and offers that were not accepted: the disk may be nearly full. What a replaced attempt
    /// had in its record stays, since an earlier result may rest on it, and so does what may yet be evidence.
    async fn discard_unrecorded(&self) -> Result<(), Error> {
        // The list comes first, so that it holds nothing of a remix that the state does not show yet.
        let mut unwanted = HashSet::from_iter(self.files.stored_since_start());
        let progress = self.ledger.snapshot().progress;
        if progress.ending().is_none() {
            return Ok(());
        }
        for offered in
            progress.mix().into_iter().chain(progress.dropped_mix()).flat_map(Mix::offers)
        {
            unwanted.extend(offered.offer().blobs.iter().map(|blob| blob.digest));
        }
        for held in progress.lasting_blobs() {
            unwanted.remove(&held.blob.digest);
        }
        let files = self.files.clone();
        Ok(spawn_blocking(move || files.discard(&unwanted)).await?)
    }

    /// Fetches each output's tally as it is accepted, until the round is `far_enough`.
    async fn await_tallies(
        &self,
        far_enough: fn(&Progress) -> bool,
    ) -> Result<Arc<Progress>, Error> {
        let (mut blocks, mut seen) = (self.ledger.subscribe(), None);
        loop {
            let progress = blocks.borrow_and_update().progress.clone();
            if far_enough(&progress) {
                return Ok(progress);
            }
            self.fetch_all(tallies(&progress, seen.as_ref())).await?;
            seen = progress.mix().cloned();
            let _ = blocks.changed().await;
        }
    }

    async fn add_up(&self, progress: &Arc<Progress>, at_seal: Usage) -> Result<Published, Error> {
        self.fetch_all(tallies(progress, None)).await?;
        self.compare_attempts(progress).await?;
        loop {
            let (files, threads, ended) =
                (self.files.clone(), self.threads.clone(), progress.clone());
            let read = move |blob| files.read(blob).ok_or(JobError::Missing);
            let tally = move || threads.bulk.install(|| RoundResult::of(&ended, read));
            if let Ok(Some(mut result)) = spawn_blocking(tally).await? {
                // Every result is kept for good, and the later ones have the same rankings as the first.
                if let Some(earlier) = self.answers.get().or(self.published.get()) {
                    result.share_rankings_with(&earlier.result);
                }
                let json = result.text();
                let chunks = json.chunks();
                let Blob { digest, len: json_len } =
                    spawn_blocking(move || Blob::of_chunks(chunks)).await?;
                let (cost, progress) = (self.meters.usage().since(at_seal), progress.clone());
                return Ok(Published { json, json_len, digest, result, cost, progress });
            }
            self.fetch_all(outputs(progress)).await?;
        }
    }

    async fn compare_attempts(&self, progress: &Arc<Progress>) -> Result<(), Error> {
        let Some(mix) = progress.mix().filter(|mix| !mix.remixes().is_empty()).cloned() else {
            return Ok(());
        };
        let files = self.files.clone();
        for differ in
            spawn_blocking(move || TalliesDiffer::find(&mix, |blob| files.read(blob))).await?
        {
            let mut known = self.tallies_differ.lock();
            if !known.contains(&differ) {
                tracing::error!(?differ, "a remix came to other totals than an earlier attempt");
                known.push(differ);
            }
        }
        Ok(())
    }

    /// The result of the round, or else that of its answers.
    pub(crate) fn latest(&self) -> Option<&Published> {
        self.published.get().or(self.answers.get())
    }

    /// Returns once there is a [latest](Self::latest) result.
    pub(crate) async fn first(&self) {
        let news = self.news.notified();
        if self.latest().is_none() {
            news.await;
        }
    }

    /// Returns once this node holds the plaintexts of its latest result.
    pub(crate) async fn fetch_outputs(&self) -> Result<(), JobError> {
        self.fetch_all(self.latest().map(|it| outputs(&it.progress)).unwrap_or_default()).await
    }

    async fn fetch_all(&self, blobs: Vec<Held>) -> Result<(), JobError> {
        let largest = blobs.iter().map(|held| held.blob.len).fold(1, u64::max);
        let at_once = (BYTES_AT_ONCE / largest).clamp(FETCHES_AT_ONCE.0, FETCHES_AT_ONCE.1);
        let fetches =
            stream::iter(blobs).map(|held| async move { self.fetcher.fetch(&held).await });
        Ok(fetches.buffer_unordered(at_once as usize).try_collect().await?)
    }
}

/// The accepted tallies of the tracks that have changed since the mix was `seen`.
fn tallies(progress: &Progress, seen: Option<&Mix>) -> Vec<Held> {
    let Some(mix) = progress.mix() else { return Vec::new() };
    let batches = mix.changed_since(seen).flat_map(|attempt| attempt.track().layout().batch_ids());
    batches.filter_map(|batch| mix.tally(batch)).collect()
}

fn outputs(progress: &Progress) -> Vec<Held> {
    let accepted = progress.mix().into_iter().flat_map(|mix| mix.accepted_offers());
    let outputs = accepted.filter(|offered| matches!(offered.id().task, Task::Output { .. }));
    outputs.flat_map(|offered| offered.held()).collect()
}
