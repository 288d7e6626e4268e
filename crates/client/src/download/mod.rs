//! Downloading the record, after the round or while it runs. Every part is checked before it is kept, and
//! a node that fails or lies costs only time.

mod parts;
mod remixes;
mod result;
mod transport;
mod window;

use std::{
    collections::HashSet,
    path::Path,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{Either, maybe_done, try_join, try_join_all, try_select},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use parmix_protocol::{
    Blob, Held, Mix, Progress, Roll, Stage, State,
    chain::{Block, Extent, Finality, NodeId, read_page},
    result::RoundResult,
};
use parmix_record::{
    Answers, Blobs, Check, Checked, Flaw, Record, Replay, RightResult, Share, Size, Unfinished,
    Verified, VerifiedShare, Verifier, Writer, run_all, run_as_blobs_arrive,
};
use parts::{Parts, off_thread};
use remixes::{Pulse, Wanted};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};
use transport::Sources;
use window::{Keep, Window};

use crate::{Client, Error, NodeError, http::Endpoint};

/// How long [`Client::follow_record`] waits, after verifying everything, to see what result the nodes serve.
const RESULT_WAIT: Duration = Duration::from_secs(2);
const EARLY_BLOB_PAUSE: Duration = Duration::from_secs(1);
/// Shorter blobs are synced together, at the end.
const MIN_BYTES_TO_SYNC_EARLY: u64 = 256 << 10;
const MAX_PAGE_BYTES: usize = 32 << 20;

/// News of a download.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the fields are what their names say")]
pub enum Fetched<'a> {
    /// The board, up to this height.
    Blocks { height: u64, stage: Stage, inputs: u32 },
    /// So many bytes of the blobs that the board calls for so far.
    Blobs { done: u64, total: u64 },
    /// So many proofs are checked, of those that the board calls for so far.
    Proofs { done: u64, total: u64 },
    /// With comments apart, the answers are verified, and this is their result. The comments are not yet.
    Answers(&'a RoundResult),
    /// A node is asked last from now on, for a while.
    Dropped { url: &'a str, why: &'a NodeError },
    /// The record is wrong. The download goes on, so that the evidence is whole.
    Refuted(&'a Flaw),
}

impl Client {
    /// Some blocks from height `from` on, unchecked. Unlike a record, these exist before the end.
    pub async fn blocks(
        &self,
        node: NodeId,
        from: u64,
    ) -> Result<Vec<(Block, Finality)>, NodeError> {
        let path = format!("/v1/blocks?from={from}");
        let page = self.endpoint(node)?.get(&path, MAX_PAGE_BYTES).await?;
        read_page(&page, Extent::Whole).map_err(NodeError::lie)
    }

    /// Writes the record of a round that has ended into `dir`, which must be new or empty, or hold what an
    /// earlier call left unfinished. It comes from many nodes at once, or from `first` for as long as that
    /// node serves it well.
    ///
    /// The blocks are certified and the blobs are those that they name. The proofs are not checked.
    pub async fn fetch_record(
        &self,
        first: impl Into<Option<NodeId>>,
        dir: &Path,
        tell: impl Fn(Fetched<'_>) + Sync,
    ) -> Result<Record, Error> {
        let first = first.into();
        let pulse = Pulse::default();
        let tell = |news: Fetched<'_>| tell(pulse.note(news));
        let fetch = |wanted| self.fetch_record_from(wanted, first, dir, &tell);
        let writer = self.through_remixes(&pulse, fetch).await?;
        let (record, signed) = tokio::join!(
            off_thread(|| writer.finish()),
            timeout(RESULT_WAIT, self.certain_result())
        );
        let record = record?;
        if let Ok(Ok(signed)) = signed {
            signed.keep(dir).await?;
        }
        Ok(record)
    }

    async fn fetch_record_from(
        &self,
        wanted: Wanted,
        first: Option<NodeId>,
        dir: &Path,
        tell: impl Fn(Fetched<'_>) + Sync,
    ) -> Result<Writer, Error> {
        let dropped = |url: &str, why: &NodeError| tell(Fetched::Dropped { url, why });
        let parts = self.parts(first, &[], &dropped);
        let count = Count::new(&tell);
        let fetch_all = async {
            let writer = self.open(&parts, dir, wanted, |state, _| state).await?;
            let writer = parts.board(writer, |writer| count.board(writer)).await?;
            let (blobs, recorded) = (writer.blobs(), writer.progress().record_blobs());
            let fetch = |held| parts.blob(held, &blobs, |blob| count.stored(blob));
            try_join_all(recorded.into_iter().map(fetch)).await?;
            Ok(writer)
        };
        parts.serve(fetch_all).await
    }

    /// Follows the round to its end, from before its opening or from any later time, and verifies each
    /// part as it appears. It leaves in `dir` the record that [`fetch_record`](Self::fetch_record) would,
    /// and gives the verdict that [`parmix_record::verify`] would give on that.
    ///
    /// `cache` is the address of an HTTP cache to ask for blobs before the nodes. It need not be trusted.
    /// Any one wait is bounded by the client's patience, so a whole round needs a long one.
    pub async fn follow_record(
        &self,
        cache: Option<&str>,
        dir: &Path,
        tell: impl Fn(Fetched<'_>) + Sync,
    ) -> Result<Verified, Error> {
        let pulse = Pulse::default();
        let tell = |news: Fetched<'_>| tell(pulse.note(news));
        let follow = |wanted| self.follow_from(wanted, cache, dir, Keep::Record, &tell);
        let followed = self.through_remixes(&pulse, follow).await?;
        // People wait for the verdict, and it does not wait for the servers' signatures.
        let mut signed = pin!(maybe_done(self.certain_result()));
        let verified = tokio::select! {
            verified = self.conclude(followed) => whole(verified?),
            never = signed.as_mut().then(|()| std::future::pending()) => never,
        };
        if let Some(Ok(signed)) = signed.take_output() {
            signed.keep(dir).await?;
        }
        Ok(verified)
    }

    /// As [`follow_record`](Self::follow_record), but throws each part away once it is checked. It needs only
    /// [some space](parmix_record::Size::scratch) in the folder `scratch`, and leaves nothing there.
    ///
    /// So the outputs of what it returns cannot be read, and a wrong record leaves no evidence.
    pub async fn stream_record(
        &self,
        cache: Option<&str>,
        scratch: &Path,
        tell: impl Fn(Fetched<'_>) + Sync,
    ) -> Result<Verified, Error> {
        self.stream_share(cache, scratch, Share::WHOLE, tell).await.map(whole)
    }

    /// As [`stream_record`](Self::stream_record), for one share of the signatures and proofs. It fetches the roll, the
    /// board, the tallies, and that share's blobs.
    pub async fn stream_share(
        &self,
        cache: Option<&str>,
        scratch: &Path,
        share: Share,
        tell: impl Fn(Fetched<'_>) + Sync,
    ) -> Result<VerifiedShare, Error> {
        let pulse = Pulse::default();
        let tell = |news: Fetched<'_>| tell(pulse.note(news));
        let stream = async |wanted| {
            let dir = tempfile::Builder::new().prefix("parmix-verify-").tempdir_in(scratch);
            let dir =
                dir.map_err(|error| parmix_record::Error::Io { path: scratch.into(), error })?;
            Ok((
                self.follow_from(wanted, cache, dir.path(), Keep::Nothing(share), &tell).await?,
                dir,
            ))
        };
        let (followed, _holds_the_tallies) = self.through_remixes(&pulse, stream).await?;
        self.conclude(followed).await
    }

    async fn follow_from(
        &self,
        wanted: Wanted,
        cache: Option<&str>,
        dir: &Path,
        keep: Keep,
        tell: impl Fn(Fetched<'_>) + Sync,
    ) -> Result<Followed, Error> {
        let cache = Endpoint::all(&Vec::from_iter(cache.map(String::from)), &self.0.options)?;
        let dropped = |url: &str, why: &NodeError| tell(Fetched::Dropped { url, why });
        let parts = self.parts(None, &cache, &dropped);
        parts.serve(self.check_all(&parts, wanted, dir, keep, &tell)).await
    }

    async fn check_all(
        &self,
        parts: &Parts<'_>,
        wanted: Wanted,
        dir: &Path,
        keep: Keep,
        tell: impl Fn(Fetched<'_>) + Sync,
    ) -> Result<Followed, Error> {
        let share = if let Keep::Nothing(share) = keep { share } else { Share::WHOLE };
        let verifier = move |state, roll| Verifier::of_share(state, roll, share);
        let writer = self.open(parts, dir, wanted, verifier).await?;
        let writer = if keep == Keep::Record { writer } else { writer.without_record() };

        let (blobs, count, early) = (writer.blobs(), &Count::new(&tell), &EarlyVerdict::default());
        let (called_for, checks) = mpsc::unbounded_channel();
        let is_closed = &AtomicBool::new(false);
        let hint_file = Arc::new(blobs.hint_file());
        let (mut has_reports, last_of_hints) = (false, hint_file.clone());
        let board = parts.board(writer, move |writer| {
            count.board(writer);
            // No check is due yet, and the verdict would otherwise wait for this.
            if let Some(mix) = writer.progress().mix().filter(|it| !has_reports && !it.is_early()) {
                let mix = mix.clone();
                has_reports = true;
                tokio::task::spawn_blocking(move || mix.prepare_reports());
            }
            is_closed.store(writer.progress().closed(), Relaxed);
            if wanted.is_remixed_after(writer) {
                return;
            }
            early.expect(writer.answers().filter(|_| !self.0.options.answers_only));
            let checks = writer.new_checks();
            // A verifier that keeps no record has been promised that little disk will do.
            if keep == Keep::Record && !checks.is_empty() {
                let inputs = writer.progress().inputs();
                hint_file.leave_room(Size::of(self.round(), inputs, false).record);
            }
            for check in checks {
                let _ = called_for.send(check.with_hints(hint_file.clone()));
            }
        });
        let window = Window::new(keep);
        let (admitted, admit) = window.admit(checks);
        let stored_in = &blobs;
        let (to_do, chores) = mpsc::unbounded_channel();
        let stored = &|blob: Blob| {
            count.stored(blob);
            if keep == Keep::Record && blob.len >= MIN_BYTES_TO_SYNC_EARLY {
                let _ = to_do.send(Chore::Sync(blob));
            }
        };
        let obtain = move |held: Held| async move {
            loop {
                match parts.blob(held.clone(), stored_in, stored).await {
                    // Nodes delete early work that the seal has dropped. Reading that seal withdraws the check.
                    Err(Error::Unavailable { .. }) if !is_closed.load(Relaxed) => {
                        sleep(EARLY_BLOB_PAUSE).await
                    }
                    outcome => return outcome,
                }
            }
        };
        let run = async |checks: Vec<Check>| {
            let source = blobs.clone();
            let (all, checks) =
                off_thread(move || (run_all(&checks, |blob| source.read(blob)), checks)).await;
            let all = all?;
            for (check, checked) in checks.iter().zip(&all) {
                for spent in window.finish(check) {
                    match keep {
                        Keep::Record => drop(to_do.send(Chore::Uncache(spent))),
                        Keep::Nothing(_) => parts.discard(spent, &blobs)?,
                    }
                }
                count.checked(checked.refutation());
                if let Some(answers) = early.after(checked, &blobs) {
                    (count.tell)(Fetched::Answers(&answers));
                }
            }
            Ok::<_, Error>(all)
        };
        let check_all = async {
            tokio::select! {
                checked = try_join(run_as_blobs_arrive(admitted, obtain, run), admit.map(Ok)) => checked,
                error = do_chores(chores, &blobs) => Err(error),
            }
        };
        let (board, check_all) = (pin!(board), pin!(check_all));
        let first = try_select(board, check_all);
        let (writer, (checked, ())) = match first.await.map_err(|it| it.factor_first().0)? {
            // An abort takes every blob out of the record, and one that is lost would never come.
            Either::Left((writer, _)) if writer.progress().stage() == Stage::Aborted => {
                (writer, (Vec::new(), ()))
            }
            Either::Left((writer, check_all)) => (writer, check_all.await?),
            Either::Right((checked, board)) => (board.await?, checked),
        };
        // Freeing the file's pages takes up to a second. Without a thread, that is done here.
        let _ = std::thread::Builder::new().spawn(move || last_of_hints.clear());
        let progress = writer.progress();
        if share != Share::WHOLE
            && progress.stage() != Stage::Aborted
            && let Some(mix) = progress.mix()
        {
            try_join_all(mix.outputs().filter_map(|(batch, _)| mix.tally(batch)).map(obtain))
                .await?;
        }
        Ok(Followed { writer, checked })
    }

    async fn conclude(
        &self,
        Followed { writer, checked }: Followed,
    ) -> Result<VerifiedShare, Error> {
        let verified = off_thread(move || writer.finish(&checked)).await?;
        let result = verified.if_all_pass().result().clone();
        let right = off_thread(move || RightResult::new(&result)).await;
        let served = timeout(RESULT_WAIT, self.check_served(&right)).await;
        served.unwrap_or(Ok(())).map_err(parmix_record::Error::Flaw)?;
        Ok(verified)
    }

    /// Fails if more than T servers serve a result other than the `right` one. Witnesses may lie beside T
    /// servers, so they are not asked.
    ///
    /// A client that follows a round writes `result.json` itself, so checking that file would test nobody's
    /// claim.
    async fn check_served(&self, right: &RightResult) -> Result<(), Flaw> {
        let mut answers: FuturesUnordered<_> =
            self.round().servers().map(|server| self.outline_of(server.into(), right)).collect();
        let mut false_ones = 0;
        // Stop once too few are left to bring the false results above T.
        while false_ones + answers.len() >= self.round().threshold()
            && let Some(answer) = answers.next().await
        {
            if let Some(flaw) = answer.ok().and_then(|it| right.check_served(&it).err()) {
                false_ones += 1;
                if false_ones >= self.round().threshold() {
                    return Err(flaw);
                }
            }
        }
        Ok(())
    }

    fn parts<'a>(
        &'a self,
        first: Option<NodeId>,
        cache: &'a [Endpoint],
        dropped: &'a (dyn Fn(&str, &NodeError) + Sync),
    ) -> Parts<'a> {
        let sources = Sources::new(&self.0.nodes, cache, &self.0.mirrors, dropped);
        Parts::new(self.round(), sources, first.map(NodeId::index), self.0.options.patience)
    }

    async fn open<R: Replay + Send + 'static>(
        &self,
        parts: &Parts<'_>,
        dir: &Path,
        wanted: Wanted,
        new_replay: impl Fn(State, Roll) -> R + Send + 'static,
    ) -> Result<Writer<R>, Error> {
        let (dir, round, papers) = (dir.to_owned(), self.round().clone(), parts.papers().await?);
        let answers_only = self.0.options.answers_only;
        let new_replay = move |state: State, roll| {
            let state = state.record_from(wanted.least_height());
            new_replay(if answers_only { state.answers_only() } else { state }, roll)
        };
        // A call that was dropped for a remix still runs on its thread. If the next one overtook it, it would wipe the
        // board that the next has left as evidence.
        let turn = self.0.opening.clone().lock_owned().await;
        let open = move || {
            let _turn = turn;
            Unfinished::open(&dir, &round, &papers)
        };
        let record = off_thread(open).await?;
        parts.roll(record.roll()).await?;
        Ok(off_thread(move || Writer::open(record, new_replay)).await?)
    }
}

/// What is done with a kept blob, while later ones are checked.
enum Chore {
    /// Otherwise the verdict would wait for gigabytes.
    Sync(Blob),
    Uncache(Blob),
}

/// Does them in turn, until the disk fails.
async fn do_chores(mut chores: mpsc::UnboundedReceiver<Chore>, blobs: &Blobs) -> Error {
    while let Some(chore) = chores.recv().await {
        let blobs = blobs.clone();
        let work = move || match chore {
            Chore::Sync(blob) => blobs.sync(blob),
            Chore::Uncache(blob) => {
                blobs.uncache(blob);
                Ok(())
            }
        };
        if let Err(error) = off_thread(work).await {
            return error.into();
        }
    }
    std::future::pending().await
}

fn whole(verified: VerifiedShare) -> Verified {
    verified.into_whole().expect("the caller asked for all the work")
}

/// A record whose blocks are all written and whose proofs are all checked.
struct Followed {
    writer: Writer<Verifier>,
    checked: Vec<Checked>,
}

/// Gives the verdict on the answers as soon as there is one, while the comments are still being mixed.
#[derive(Default)]
struct EarlyVerdict {
    answers: OnceLock<Answers>,
    checked: Mutex<Vec<Checked>>,
    given: AtomicBool,
}

impl EarlyVerdict {
    fn expect(&self, answers: Option<Answers>) {
        if let Some(answers) = answers {
            self.answers.get_or_init(|| answers);
        }
    }

    /// The result of the answers, if this check was the last that they needed.
    fn after(&self, newest: &Checked, blobs: &Blobs) -> Option<RoundResult> {
        let mut checked = self.checked.lock();
        checked.push(newest.clone());
        let answers = self.answers.get().filter(|_| !self.given.load(Relaxed))?;
        let result = answers.verified(&checked, |blob| blobs.read(blob))?;
        self.given.store(true, Relaxed);
        Some(result)
    }
}

/// Counts the blobs or proofs that are done and those that the board calls for, and reports each change.
struct Count<'a> {
    tell: &'a (dyn Fn(Fetched<'_>) + Sync),
    blobs: Mutex<HashSet<Blob>>,
    /// The mix whose blobs are all among those.
    counted: Mutex<Option<Mix>>,
    bytes: [AtomicU64; 2],
    proofs: [AtomicU64; 2],
}

impl<'a> Count<'a> {
    fn new(tell: &'a (dyn Fn(Fetched<'_>) + Sync)) -> Self {
        let (blobs, counted, bytes, proofs) = Default::default();
        Self { tell, blobs, counted, bytes, proofs }
    }

    fn board(&self, writer: &Writer<impl Replay>) {
        let progress: &Progress = writer.progress();
        let ([_, bytes], [_, proofs], mut known) = (&self.bytes, &self.proofs, self.blobs.lock());
        let earlier = std::mem::replace(&mut *self.counted.lock(), progress.mix().cloned());
        let offers = progress.recorded_since(earlier.as_ref());
        let new =
            offers.iter().flat_map(|it| &it.offer().blobs).filter(|&&blob| known.insert(blob));
        bytes.fetch_add(new.map(|blob| blob.len).sum(), Relaxed);
        proofs.store(progress.recorded().len() as u64, Relaxed);
        let (height, stage, inputs) = (writer.tip().height, progress.stage(), progress.inputs());
        (self.tell)(Fetched::Blocks { height, stage, inputs });
    }

    fn stored(&self, blob: Blob) {
        let [done, total] = &self.bytes;
        let done = done.fetch_add(blob.len, Relaxed) + blob.len;
        (self.tell)(Fetched::Blobs { done, total: total.load(Relaxed) });
    }

    fn checked(&self, refutation: Option<&Flaw>) {
        refutation.inspect(|flaw| (self.tell)(Fetched::Refuted(flaw)));
        let [done, total] = &self.proofs;
        let done = done.fetch_add(1, Relaxed) + 1;
        (self.tell)(Fetched::Proofs { done, total: total.load(Relaxed) });
    }
}
