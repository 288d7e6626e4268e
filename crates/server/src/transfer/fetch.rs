//! Downloads blobs over HTTP. The core says which requests should be open; this file opens them.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_api::Happened;
use parmix_api::shortage::warn_if_short;
use parmix_api::traffic::{Meter, Received};
use parmix_core::{
    disk::Disk,
    job::JobError,
    peers::{Pieces, Request},
    tuning::download::WINDOWS,
};
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{Blob, Held, Round, Task, chain::NodeId};
use tokio::{
    sync::{Notify, Semaphore, mpsc, oneshot},
    task::{AbortHandle, JoinSet, spawn_blocking},
    time::timeout,
};

use super::{
    PASS_HEADER,
    arriving::{Arriving, Piece},
    hints,
    names::Names,
    pass_digest, tree,
};
use crate::{Error, breather::Pass, disk::Files, peers::SharedPeers, timeline::ms};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection is kept only if its answer is read to the end.
const NOT_FOUND_BYTES: usize = 1 << 12;
/// Steering takes about a fifth of a core at most. In longer pauses the link would run dry.
const PAUSE_FACTOR: u32 = 4;
/// The most blobs that are written at once, so that a slow disk cannot take the threads that gossip and jobs
/// need.
const STORES_AT_ONCE: usize = 16;

struct Endpoint {
    address: String,
    pass: String,
}

/// What a request has brought: a true piece with its path, or `None` when it fails.
type Delivery = (Request, Option<(usize, Piece)>);

/// The task that serves some requests. It ends when none of them is open any more.
struct Running(AbortHandle);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The blobs that the mix asks for only to learn whether any peer serves them.
#[derive(Default)]
pub(crate) struct Probes {
    pub blobs: BTreeSet<Blob>,
    /// Whether to keep them, and so pass them on to the server that has named them.
    pub has_room: bool,
}

#[derive(Default)]
struct Wanted {
    for_mix: Vec<Held>,
    /// The same blobs. Between the phases they are tens of thousands.
    mix_blobs: HashSet<Blob>,
    probes: Probes,
    /// Whether downloads have ended for good.
    is_closed: bool,
    /// What callers of [`Fetcher::fetch`] wait for.
    awaited: Vec<(Held, oneshot::Sender<io::Result<()>>)>,
}

impl Wanted {
    fn mix_needs(&self, blob: Blob) -> bool {
        self.mix_blobs.contains(&blob) && !self.probes.blobs.contains(&blob)
    }

    fn is_to_keep(&self, blob: Blob) -> bool {
        let is_awaited = || self.awaited.iter().any(|(held, _)| held.blob == blob);
        self.probes.has_room || !self.probes.blobs.contains(&blob) || is_awaited()
    }
}

pub(crate) struct Fetcher {
    peers: Arc<SharedPeers>,
    endpoints: BTreeMap<NodeId, Endpoint>,
    http: reqwest::Client,
    files: Arc<Files>,
    arriving: Arc<Arriving>,
    wanted: Mutex<Wanted>,
    wanted_changed: Notify,
    stored: Notify,
    stores: Semaphore,
    first_failed_write: Mutex<Option<io::Error>>,
    received: Meter,
    /// The bytes that this node's cores shuffle in a second, while it may ask for hints.
    shuffle_rate: Mutex<Option<u64>>,
    hint_downloads: Arc<Semaphore>,
    report: Box<dyn Fn(Happened) + Send + Sync>,
}

/// An HTTP client for another node's port for blobs.
pub(crate) fn client() -> io::Result<reqwest::Client> {
    reqwest::Client::builder()
        .no_proxy()
        .dns_resolver(Names)
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(CONNECT_TIMEOUT)
        .build()
        .map_err(io::Error::other)
}

impl Fetcher {
    pub(crate) fn new(
        round: &Round,
        me: NodeId,
        key: &SigningKey,
        addresses: impl Iterator<Item = String>,
        peers: Arc<SharedPeers>,
        files: Arc<Files>,
        arriving: Arriving,
    ) -> io::Result<Self> {
        let endpoints = round.nodes().zip(addresses).map(|(node, address)| {
            let signature = key.sign(&pass_digest(round.id(), me, node).0);
            (node, Endpoint { address, pass: format!("{me} {}", hex::encode(signature.0)) })
        });
        let http = client()?;
        let (wanted, wanted_changed, stored, received) = Default::default();
        let (endpoints, stores) = (endpoints.collect(), Semaphore::new(STORES_AT_ONCE));
        Ok(Self {
            peers,
            endpoints,
            http,
            files,
            arriving: Arc::new(arriving),
            wanted,
            wanted_changed,
            stored,
            stores,
            first_failed_write: Mutex::default(),
            received,
            shuffle_rate: Mutex::default(),
            hint_downloads: Arc::new(Semaphore::new(hints::BLOBS_AT_ONCE)),
            report: Box::new(drop),
        })
    }

    /// Has it tell `report` of each blob that it stores.
    pub(crate) fn reporting(self, report: impl Fn(Happened) + Send + Sync + 'static) -> Self {
        Self { report: Box::new(report), ..self }
    }

    pub(crate) fn received(&self) -> Received {
        self.received.read()
    }

    /// Replaces the list of blobs that the mix needs.
    pub(crate) fn want(&self, blobs: Vec<Held>) {
        self.want_with(blobs, Probes::default());
    }

    /// The same, where some of them are `probes`.
    pub(crate) fn want_with(&self, blobs: Vec<Held>, probes: Probes) {
        let (mix_blobs, mut wanted) =
            (blobs.iter().map(|it| it.blob).collect(), self.wanted.lock());
        (wanted.for_mix, wanted.mix_blobs, wanted.probes) = (blobs, mix_blobs, probes);
        self.wanted_changed.notify_one();
    }

    /// Has it ask for hints where the link is faster than cores with this `shuffle_rate`, or with `None` never.
    pub(crate) fn fetch_hints_for(&self, shuffle_rate: Option<u64>) {
        *self.shuffle_rate.lock() = shuffle_rate;
    }

    /// Fails every [`fetch`](Self::fetch) that would wait, from now on.
    pub(crate) fn close(&self) {
        let mut wanted = self.wanted.lock();
        wanted.is_closed = true;
        wanted.awaited.clear();
    }

    /// Says that there may be more to ask for, or less: a peer has announced pieces, or a blob has turned up.
    pub(crate) fn review(&self) {
        self.wanted_changed.notify_one();
    }

    pub(crate) fn arriving(&self) -> Arc<Arriving> {
        self.arriving.clone()
    }

    /// Returns when a blob has been stored, or has become readable, since the last call.
    pub(crate) async fn stored(&self) {
        self.stored.notified().await;
    }

    /// Returns once the blob is stored durably. Fails only if this node's disk does, or the round has stopped.
    pub(crate) async fn fetch(&self, held: &Held) -> io::Result<()> {
        if self.files.holds(held.blob) {
            return Ok(());
        }
        let (sender, outcome) = oneshot::channel();
        {
            let mut wanted = self.wanted.lock();
            if wanted.is_closed {
                return Err(io::Error::other("the round has stopped"));
            }
            wanted.awaited.push((held.clone(), sender));
        }
        self.wanted_changed.notify_one();
        outcome.await.map_err(io::Error::other)?
    }

    /// Waits for the writes that have begun, and begins no more. Fails if any write has, since its caller may be gone.
    pub(crate) async fn finish_writes(&self) -> io::Result<()> {
        if let Ok(all) = self.stores.acquire_many(STORES_AT_ONCE as u32).await {
            all.forget();
        }
        self.first_failed_write.lock().take().map_or(Ok(()), Err)
    }

    /// Opens as many connections to each of these peers as one burst of requests takes. Each first download would
    /// otherwise wait a round trip more.
    pub(crate) async fn connect(&self, peers: impl Iterator<Item = NodeId>) {
        let each = peers.flat_map(|peer| {
            (0..WINDOWS[0]).map(move |_| self.get(peer, "/blobs", NOT_FOUND_BYTES))
        });
        let _ = timeout(CONNECT_TIMEOUT, futures::future::join_all(each)).await;
    }

    /// Gets a short answer from a peer's port for blobs.
    pub(crate) async fn get(&self, peer: NodeId, path: &str, limit: usize) -> Option<Vec<u8>> {
        let Endpoint { address, pass } = self.endpoints.get(&peer)?;
        let request = self.http.get(format!("http://{address}{path}")).header(PASS_HEADER, pass);
        let (mut response, mut body) = (request.send().await.ok()?, Vec::new());
        while let Some(chunk) = response.chunk().await.ok()? {
            body.extend_from_slice(&chunk);
            if body.len() > limit {
                return None;
            }
        }
        Some(body)
    }

    /// Downloads what is wanted, until a blob that the mix needs cannot be stored.
    pub(crate) async fn run(self: Arc<Self>) -> Result<(), Error> {
        let (mut downloads, mut stores) = (JoinSet::new(), JoinSet::new());
        let (mut open, mut storing) = (BTreeMap::<Request, Arc<Running>>::new(), BTreeSet::new());
        let ((deliver, mut deliveries), mut delivered) = (mpsc::unbounded_channel(), Vec::new());
        let mut first_asked = BTreeMap::<Blob, (Request, Instant)>::new();
        loop {
            let pass = Pass::begin();
            let (for_mix, others) = self.lacking(&storing);
            let (requests, review_in_ms) = self.peers.with(|peers, now_ms| {
                let requests = peers.requests(&for_mix, &others, now_ms);
                (requests, peers.next_review_ms(now_ms).map(|ms| ms - now_ms))
            });
            let wanted =
                HashSet::<_>::from_iter(for_mix.iter().chain(&others).map(|held| held.blob));
            self.arriving.retain(|blob| wanted.contains(&blob) || storing.contains(&blob));
            open.retain(|request, _| requests.contains(request));
            first_asked.retain(|blob, _| wanted.contains(blob));
            let new = Vec::from_iter(requests.into_iter().filter(|it| !open.contains_key(it)));
            for together in self.group(new, |request| (request.blob, request.peer)) {
                let (fetcher, all, deliver) = (self.clone(), together.clone(), deliver.clone());
                let download = async move { fetcher.download_all(&all, &deliver).await };
                let running = Arc::new(Running(downloads.spawn(download)));
                for request in together {
                    first_asked.entry(request.blob).or_insert_with(|| (request, Instant::now()));
                    open.insert(request, running.clone());
                }
            }
            let review = tokio::time::sleep(Duration::from_millis(review_in_ms.unwrap_or(0)));
            pass.breathe(PAUSE_FACTOR).await;
            let mut first = None;
            tokio::select! {
                _ = deliveries.recv_many(&mut delivered, usize::MAX) => {}
                Some(stored) = stores.join_next() => first = Some(stored),
                () = self.wanted_changed.notified() => {}
                () = review, if review_in_ms.is_some() => {}
            }
            delivered.extend(std::iter::from_fn(|| deliveries.try_recv().ok()));
            let mut whole = Vec::new();
            for blob in delivered.drain(..).filter_map(|it| self.take(it)) {
                storing.insert(blob);
                let asked = first_asked.remove(&blob);
                if let Some(hints) = asked.and_then(|(it, at)| self.hints_after(it, at.elapsed())) {
                    downloads.spawn(hints);
                }
                whole.push((blob, asked));
            }
            for together in self.group(whole, |(blob, _)| (*blob, ())) {
                stores.spawn(self.clone().store_and_report(together));
            }
            while let Some(stored) = first.take().or_else(|| stores.try_join_next()) {
                stored??.iter().for_each(|blob| _ = storing.remove(blob));
            }
            while let Some(ended) = downloads.try_join_next() {
                ended.or_else(|error| if error.is_cancelled() { Ok(()) } else { Err(error) })?;
            }
        }
    }

    /// Puts the short blobs that have one key together, if the round has many. Every other stays alone.
    fn group<T, K: Ord>(&self, all: Vec<T>, blob_and_key: impl Fn(&T) -> (Blob, K)) -> Vec<Vec<T>> {
        let (mut alone, mut together) = (Vec::new(), BTreeMap::<K, Vec<T>>::new());
        for one in all {
            let (blob, key) = blob_and_key(&one);
            if Pieces::of(blob).count() == 1 && self.files.has_many_short_blobs() {
                together.entry(key).or_default().push(one);
            } else {
                alone.push(vec![one]);
            }
        }
        alone.extend(together.into_values());
        alone
    }

    /// The download of the hints of a blob that has come in `transfer`, if they are worth it. They come from the
    /// peer that was first asked for the blob, which is nearly always its author. A proof has none, and the peer says so.
    fn hints_after(
        self: &Arc<Self>,
        Request { peer, blob, task, .. }: Request,
        transfer: Duration,
    ) -> Option<impl Future<Output = ()> + use<>> {
        self.shuffle_rate.lock().filter(|&rate| hints::are_worth_fetching(blob, transfer, rate))?;
        if !matches!(task, Task::Shuffle { .. }) || !self.wanted.lock().mix_needs(blob) {
            return None;
        }
        let (turn, this) = (self.hint_downloads.clone().try_acquire_owned().ok()?, self.clone());
        Some(async move {
            let _ = timeout(hints::PATIENCE, this.fetch_hints(peer, blob, task)).await;
            drop(turn);
        })
    }

    pub(super) async fn fetch_hints(
        &self,
        peer: NodeId,
        blob @ Blob { digest, len }: Blob,
        task: Task,
    ) {
        let Some(Endpoint { address, pass }) = self.endpoints.get(&peer) else { return };
        let ask = |Range { start, end }: &Range<usize>| {
            let url = format!("http://{address}/hints/{digest}?len={len}&first={start}&end={end}");
            self.http.get(url).header(PASS_HEADER, pass)
        };
        hints::fetch(&self.files, blob, ask, |len| self.received.add(task.into(), len)).await;
    }

    /// Tells the core of a delivery, and returns its blob if that is now whole.
    fn take(&self, (request, piece): Delivery) -> Option<Blob> {
        let Some((piece, proven)) = piece else {
            self.peers.with(|peers, now_ms| peers.failed(request, now_ms));
            return None;
        };
        self.arriving.add(request.blob, piece, proven);
        let is_whole = self.peers.with(|peers, now_ms| peers.received(request, piece, now_ms));
        is_whole.then_some(request.blob)
    }

    /// The blobs to download for the mix, and for others. Callers whose blobs are on the disk are answered.
    fn lacking(&self, storing: &BTreeSet<Blob>) -> (Vec<Held>, Vec<Held>) {
        let Wanted { for_mix, awaited, .. } = &mut *self.wanted.lock();
        let is_held = |held: &Held| self.files.holds(held.blob);
        let over = awaited.extract_if(.., |(held, caller)| caller.is_closed() || is_held(held));
        over.for_each(|(_, caller)| _ = caller.send(Ok(())));
        let is_lacking = |held: &&Held| !is_held(held) && !storing.contains(&held.blob);
        let others = awaited.iter().map(|(held, _)| held).filter(is_lacking);
        (for_mix.iter().filter(is_lacking).cloned().collect(), others.cloned().collect())
    }

    /// Carries out one request, or several for short blobs of one peer. What the peer leaves out of its answer to those is
    /// asked for one by one, so that a blob which it lacks holds up no other.
    async fn download_all(&self, requests: &[Request], to: &mpsc::UnboundedSender<Delivery>) {
        let answer = if requests.len() > 1 { self.get_short(requests).await } else { None };
        let (mut answer, mut left) = (answer.as_deref().unwrap_or_default(), Vec::new());
        for &request in requests {
            let bytes = answer.split_off(..request.blob.len as usize);
            match bytes.filter(|bytes| left.is_empty() && Blob::of(bytes) == request.blob) {
                Some(bytes) => {
                    self.received.add(request.task.into(), bytes.len());
                    let kept = self.arriving.keep(request.blob, 0, bytes.to_vec()).await;
                    let _ = to.send((request, Some((0, kept))));
                }
                None => left.push(request),
            }
        }
        let each = left.into_iter().map(|request| async move {
            if self.download(request, to).await.is_none() {
                let _ = to.send((request, None));
            }
        });
        futures::future::join_all(each).await;
    }

    async fn get_short(&self, requests: &[Request]) -> Option<Vec<u8>> {
        let (&Request { peer, blob: Blob { digest, len }, .. }, more) = requests.split_first()?;
        let more = more.iter().map(|it| format!("{}.{}", it.blob.digest, it.blob.len));
        let more = Vec::from_iter(more).join("-");
        let path = format!("/blobs/{digest}?len={len}&first=0&end=1&more={more}");
        self.get(peer, &path, requests.iter().map(|it| it.blob.len as usize).sum()).await
    }

    /// Delivers each piece that is asked for, and fails if the peer sends anything else, or more or less.
    async fn download(&self, request: Request, to: &mpsc::UnboundedSender<Delivery>) -> Option<()> {
        let Endpoint { address, pass } = self.endpoints.get(&request.peer)?;
        let (blob @ Blob { digest, len }, Range { start, end }) = (request.blob, request.pieces());
        let url = format!("http://{address}/blobs/{digest}?len={len}&first={start}&end={end}");
        let response = self.http.get(url).header(PASS_HEADER, pass).send();
        let response = response.await.inspect_err(|error| warn_if_short("fetch a blob", error));
        let mut response = response.ok()?.error_for_status().ok()?;
        let mut chunk = Bytes::new();
        for piece in start..end {
            let proven_len = tree::proven_len(blob, piece);
            let mut proven = Vec::with_capacity(proven_len);
            while proven.len() < proven_len {
                if chunk.is_empty() {
                    chunk = response.chunk().await.ok()??;
                    self.received.add(request.task.into(), chunk.len());
                }
                proven
                    .extend_from_slice(&chunk.split_to(chunk.len().min(proven_len - proven.len())));
            }
            if !tree::is_piece(blob, piece, &proven) {
                tracing::warn!(peer = %request.peer, blob = %digest, "a peer sent a false blob");
                return None;
            }
            // The last piece ends this task. The connection can be used again only if its answer is over by then.
            if piece + 1 == end && !(chunk.is_empty() && response.chunk().await.ok()?.is_none()) {
                return None;
            }
            let kept = self.arriving.keep(blob, piece, proven).await;
            to.send((request, Some((piece, kept)))).ok()?;
        }
        Some(())
    }

    async fn store_and_report(
        self: Arc<Self>,
        first_asked: Vec<(Blob, Option<(Request, Instant)>)>,
    ) -> Result<Vec<Blob>, Error> {
        let (whole, blobs) = (Instant::now(), Vec::from_iter(first_asked.iter().map(|it| it.0)));
        self.store(blobs.clone()).await?;
        let report = |(Request { task, blob, .. }, asked): (Request, Instant)| {
            let (transfer_ms, store_ms) = (ms(whole - asked), ms(whole.elapsed()));
            Happened::Download { task, bytes: blob.len, transfer_ms, store_ms }
        };
        first_asked.into_iter().filter_map(|it| it.1).map(report).for_each(&self.report);
        Ok(blobs)
    }

    async fn store(self: &Arc<Self>, blobs: Vec<Blob>) -> Result<(), Error> {
        // A blob is whole in memory while it is stored, so a large one takes the turns of several.
        let bytes: u64 = blobs.iter().map(|blob| blob.len).sum();
        let turns = bytes.div_ceil((self.arriving.memory_bytes() / STORES_AT_ONCE).max(1) as u64);
        let _permit = self.stores.acquire_many(turns.clamp(1, STORES_AT_ONCE as u64) as u32).await;
        let this = self.clone();
        spawn_blocking(move || this.join_and_write(blobs)).await?
    }

    fn join_and_write(&self, blobs: Vec<Blob>) -> Result<(), Error> {
        let (mut for_mix, mut others) = (Vec::new(), Vec::new());
        for blob in blobs {
            // Vouches rest on the blob's name, so it is checked once more, without the code for pieces.
            let Some(bytes) = self.arriving.join(blob).filter(|it| Blob::of(it) == blob) else {
                continue;
            };
            let wanted = self.wanted.lock();
            if !wanted.is_to_keep(blob) {
                drop(wanted);
                self.end_probe(blob);
            } else if wanted.mix_needs(blob) {
                // This is asked now, since the mix no longer asks for a blob once a job has begun with it.
                for_mix.push((blob, bytes));
            } else {
                others.push((blob, bytes));
            }
        }
        let outcomes = [
            (self.files.store_for_jobs(&for_mix, || self.stored.notify_one()), &for_mix, true),
            (self.files.store(&others), &others, false),
        ];
        for (outcome, blobs, is_for_mix) in outcomes {
            if let Err(error) = outcome {
                tracing::warn!(%error, "cannot write a blob to the disk");
                blobs.iter().try_for_each(|(blob, _)| self.fail(*blob, &error, is_for_mix))?;
            }
        }
        if for_mix.len() + others.len() > 0 {
            self.stored.notify_one();
        }
        Ok(())
    }

    /// A failed write goes to the callers who wait for the blob. It stops the node only if the mix needs the
    /// blob, since anyone can make a node fetch part of the record.
    fn fail(&self, blob: Blob, error: &io::Error, was_for_mix: bool) -> Result<(), Error> {
        let copy = || io::Error::new(error.kind(), error.to_string());
        let mut wanted = self.wanted.lock();
        for (_, caller) in wanted.awaited.extract_if(.., |(held, _)| held.blob == blob) {
            let _ = caller.send(Err(copy()));
        }
        if wanted.probes.blobs.contains(&blob) {
            drop(wanted);
            self.end_probe(blob);
            return Ok(());
        }
        self.first_failed_write.lock().get_or_insert_with(copy);
        if wanted.mix_needs(blob) || was_for_mix {
            return Err(JobError::Disk(copy()).into());
        }
        Ok(())
    }

    /// Tells the mix that a blob is not lost, although it is not kept here.
    fn end_probe(&self, blob: Blob) {
        let mut wanted = self.wanted.lock();
        wanted.for_mix.retain(|held| held.blob != blob);
        wanted.mix_blobs.remove(&blob);
        drop(wanted);
        self.files.note_sighting(blob);
        self.stored.notify_one();
    }
}
