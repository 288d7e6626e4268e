//! The public record, piece by piece.

use std::{
    collections::HashMap,
    fs, io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use async_stream::try_stream;
use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Query, State},
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use parmix_api::{Mirror, Records};
use parmix_core::{
    disk::{Disk, Note},
    peers::may_fetch_for_public,
};
use parmix_crypto::Digest;
use parmix_protocol::{Blob, Held, Progress, Roll, Task, manifest::Manifest, result::RoundResult};
use parmix_record::{
    folder::roll_of,
    index::{PIECE_BYTES, Tree},
};
use serde::Deserialize;
use tokio::{sync::OnceCell, task::spawn_blocking, time::timeout};

use super::{
    Api, BUSY, Origin, Permit, Quota, Shared, Unavailable,
    blob_index::BlobIndex,
    cached::{File, Lifetime, Reader, Version},
    openapi::{Binary, JSON},
    parts::{Part, Parts, result_content},
    range::Wanted,
};
use crate::{Node, node::Published, short_files::MAX_SHORT_BYTES};

const MAX_PER_ADDRESS: usize = 16;
const PAGE_BYTES: usize = 4 << 20;
const PAGE_BLOCKS: usize = 1024;
/// Small enough that a chunk of a blob holds up a thin link for only a moment.
const CHUNK_BYTES: u64 = 64 << 10;
/// A blob's hash is checked before it is sent, unless that was done this recently and the file has not changed.
/// Otherwise each request of a flood would cost a reading of a whole blob.
const CHECK_LASTS: Duration = Duration::from_secs(60);
const BINARY: [(header::HeaderName, &str); 1] =
    [(header::CONTENT_TYPE, "application/octet-stream")];
const NO_STORE: [(header::HeaderName, &str); 1] = [(header::CACHE_CONTROL, "no-store")];
/// How long a request waits for a blob that this node is yet to mirror. The fetch outlives it.
pub(super) const FETCH_WAIT: Duration = Duration::from_secs(20);
const PACING_TICK: Duration = Duration::from_millis(5);

const REFUTED: Unavailable =
    Unavailable("this node found the record wrong and withdrew the result; see /v1/status");
pub(super) const NO_RESULT: Unavailable = Unavailable("there is no result yet; follow /v1/status");
const MIXING: Unavailable =
    Unavailable("the mix needs the links; ask a server that signed for this blob");
pub(super) const NOT_HERE: Unavailable =
    Unavailable("this node is still fetching that blob; retry");
pub(super) const NO_SERIES: Unavailable =
    Unavailable("this node's copy of series.json is damaged until it starts again; ask another");
const NO_ROOM: Unavailable = Unavailable("this node has no room for the whole record; ask another");

/// What auditors' requests share.
pub(super) struct Downloads {
    manifest: File,
    /// Only each address has a bound. With one for all together, a few addresses that ask and never read could keep
    /// every auditor out. The readers' table bounds the connections, and evicts the one that has stood still longest.
    quota: Quota<Origin>,
    pub(super) parts: Arc<Parts>,
    /// For each blob that has been asked for. The lock lets one request at a time check or fetch it.
    checks: Mutex<HashMap<Digest, Arc<tokio::sync::Mutex<Option<Check>>>>>,
    index: Mutex<BlobIndex>,
    roll_tree: Arc<OnceCell<Bytes>>,
}

/// A blob's file was found sound.
#[derive(Clone)]
struct Check {
    at: Instant,
    modified: SystemTime,
    /// Empty if the blob is too short to have one.
    tree: Bytes,
}

impl Downloads {
    pub(super) fn new(node: &Arc<Node>) -> Self {
        Self {
            manifest: File::new(
                "application/json",
                Lifetime::Settled,
                node.round().manifest().to_bytes(),
            ),
            quota: Quota::new(usize::MAX, MAX_PER_ADDRESS),
            parts: Arc::new(Parts::new(node.clone())),
            checks: Mutex::default(),
            index: Mutex::default(),
            roll_tree: Arc::default(),
        }
    }

    /// These bytes of the roll.
    pub(super) fn roll_content(
        &self,
        range: Range<u64>,
        origin: Origin,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<> {
        let numbers = range.start / Roll::PIECE_BYTES..range.end.div_ceil(Roll::PIECE_BYTES);
        let spans = numbers.map(move |number| {
            let within = |at: u64| {
                at.saturating_sub(number * Roll::PIECE_BYTES).min(Roll::PIECE_BYTES) as usize
            };
            (Part::Roll(number), within(range.start)..within(range.end))
        });
        self.parts.clone().send(Vec::new(), spans, origin)
    }

    /// The roll's tree. It is made once, and that outlives the request.
    pub(super) async fn roll_tree(&self, node: &Node) -> io::Result<Bytes> {
        let (kept, roll) = (self.roll_tree.clone(), node.ledger.roll().clone());
        let hash = move || {
            let (mut tree, mut parts, mut piece) =
                (Tree::default(), roll.pieces().peekable(), vec![]);
            while let Some(part) = parts.next() {
                piece.extend(part.map_err(io::Error::other)?);
                if piece.len() as u64 == PIECE_BYTES || parts.peek().is_none() {
                    tree.push(&piece);
                    piece.clear();
                }
            }
            Ok(Bytes::copy_from_slice(tree.as_bytes()))
        };
        let make = || async { spawn_blocking(hash).await? };
        tokio::spawn(async move { kept.get_or_try_init(make).await.cloned() }).await?
    }

    /// Opens a sound copy of a blob, and gives its tree. A check or a fetch that has begun outlives the request.
    async fn open(&self, node: &Arc<Node>, held: Held) -> io::Result<(fs::File, Bytes)> {
        let lock = self.checks.lock().entry(held.blob.digest).or_default().clone();
        let (mut last, node) = (lock.lock_owned().await, node.clone());
        let opening = async move {
            let path = node.files.path(held.blob.digest);
            let modified = async || tokio::fs::metadata(&path).await?.modified();
            let now = modified().await.ok().filter(|_| node.files.holds(held.blob));
            let tree = match &*last {
                Some(it) if it.at.elapsed() < CHECK_LASTS && Some(it.modified) == now => {
                    it.tree.clone()
                }
                _ => {
                    let (tree, modified) = (obtain(&node, &held).await?, modified().await?);
                    last.insert(Check { at: Instant::now(), modified, tree }).tree.clone()
                }
            };
            Ok((tokio::fs::File::open(&path).await?.into_std().await, tree))
        };
        tokio::spawn(opening).await?
    }

    /// The blob of the record that has this hash.
    fn find(&self, node: &Node, progress: &Arc<Progress>, digest: Digest) -> Option<Held> {
        let indexed = self.index.lock().find(progress, digest);
        indexed.or_else(|| progress.record_blob(digest)).or_else(|| {
            // An earlier record is still served, but nobody is asked for its blobs: one of them is lost.
            let mut replaced = progress.replaced_blobs().into_iter();
            replaced.find(|held| held.blob.digest == digest && node.files.holds(held.blob))
        })
    }

    /// As [`open`](Self::open), if a reader may ask that of this node, and it takes no longer than `patience`.
    pub(super) async fn open_for_public(
        &self,
        node: &Arc<Node>,
        held: &Held,
        patience: Duration,
    ) -> Result<(fs::File, Bytes), Unavailable> {
        may_serve(node, std::slice::from_ref(held))?;
        let opened = timeout(patience, self.open(node, held.clone())).await;
        opened.ok().and_then(Result::ok).ok_or(NOT_HERE)
    }
}

/// Fails unless this node holds these blobs, or has the link and the room to fetch them for a reader.
pub(super) fn may_serve(node: &Node, blobs: &[Held]) -> Result<(), Unavailable> {
    let progress = node.ledger.snapshot().progress;
    for held in blobs {
        if !node.files.holds(held.blob) && !may_fetch_for_public(&progress, held.task) {
            return Err(MIXING);
        }
    }
    node.results.mirror.room.allows(&progress, blobs).then_some(()).ok_or(NO_ROOM)
}

impl Api {
    /// The permit to be sent a part of the record.
    fn download(&self, origin: Origin) -> Result<Permit<Origin>, Unavailable> {
        self.port.visitors.note_auditor(origin);
        self.record.quota.take(origin).ok_or(BUSY)
    }
}

/// A body that holds `permit` until its last byte is sent.
fn holding(
    permit: Permit<Origin>,
    content: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
) -> Body {
    Body::from_stream(content.inspect(move |_| _ = &permit))
}

/// `manifest.json`, byte for byte. Check it against the round's id.
#[utoipa::path(get, path = "/v1/manifest", tag = "round",
    responses((status = OK, body = Manifest)),
)]
pub(super) async fn manifest(State(api): Shared, reader: Reader) -> Response {
    api.record.manifest.send(&reader)
}

/// The `register.json` of the round's register, byte for byte. A round of version 3 has none.
#[utoipa::path(get, path = "/v1/register", tag = "round",
    responses((status = OK, body = Object), (status = NOT_FOUND)),
)]
pub(super) async fn register(State(api): Shared) -> Result<impl IntoResponse, StatusCode> {
    let bytes = api.node.register_file().ok_or(StatusCode::NOT_FOUND)?;
    Ok((JSON, Lifetime::Settled.header(), bytes))
}

/// The `series.json` of the round's series, byte for byte, if it has one.
#[utoipa::path(get, path = "/v1/series", tag = "round",
    responses((status = OK, body = Object), (status = NOT_FOUND)),
)]
pub(super) async fn series(State(api): Shared) -> Result<impl IntoResponse, StatusCode> {
    let bytes = api.node.series_file().await.ok_or(StatusCode::NOT_FOUND)?;
    Ok((JSON, Lifetime::Settled.header(), bytes))
}

/// `roll.bin`, or the bytes of it that a `Range` names.
#[utoipa::path(get, path = "/v1/roll", tag = "record",
    responses((status = OK, content_type = "application/octet-stream", body = Binary), Unavailable),
)]
pub(super) async fn roll(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    reader: Reader,
    wanted: Wanted,
) -> Result<Response, Unavailable> {
    let version = Version(api.node.round().manifest().roll, Lifetime::Settled);
    if let Some(unchanged) = version.unchanged(&reader) {
        return Ok(unchanged);
    }
    let permit = api.download(origin)?;
    let content = |range| holding(permit, api.record.roll_content(range, origin));
    Ok(version.label(wanted.answer(Roll::file_len(api.node.round()), content)))
}

/// The hashes that prove the pieces of `roll.bin`, if it is longer than 2 MiB.
#[utoipa::path(get, path = "/v1/roll/tree", tag = "record",
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = NOT_FOUND),
        Unavailable,
    ),
)]
pub(super) async fn roll_tree(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
) -> Result<Response, Unavailable> {
    if Tree::len_for(roll_of(api.node.round())).is_none() {
        return Ok(StatusCode::NOT_FOUND.into_response());
    }
    let _permit = api.download(origin)?;
    let tree = api.record.roll_tree(&api.node).await.map_err(|_| BUSY)?;
    Ok((BINARY, Lifetime::Settled.header(), tree).into_response())
}

/// `result.json`.
#[utoipa::path(get, path = "/v1/result", tag = "result",
    responses((status = OK, body = RoundResult), Unavailable),
)]
pub(super) async fn result(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    reader: Reader,
) -> Result<Response, Unavailable> {
    send_result(&api, api.node.results.published.get(), origin, &reader)
}

/// The `result.json` of the answers alone, which comes before the comments are mixed. With comments
/// together, it is that of the round.
#[utoipa::path(get, path = "/v1/answers", tag = "result",
    responses((status = OK, body = RoundResult), Unavailable),
)]
pub(super) async fn answers(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    reader: Reader,
) -> Result<Response, Unavailable> {
    let first = api.node.results.answers.get().or(api.node.results.published.get());
    send_result(&api, first, origin, &reader)
}

/// Servers' signatures on what `/v1/result` and `/v1/answers` give. With those of T+1, a result is certain.
#[utoipa::path(get, path = "/v1/signatures", tag = "result",
    responses((status = OK, body = Vec<Object>), Unavailable),
)]
pub(super) async fn signatures(State(api): Shared) -> Result<impl IntoResponse, Unavailable> {
    unrefuted(&api.node, api.node.results.latest())?;
    Ok((JSON, Lifetime::Moment.header(), api.node.result_signatures()))
}

fn send_result(
    api: &Api,
    result: Option<&Published>,
    origin: Origin,
    reader: &Reader,
) -> Result<Response, Unavailable> {
    let published = match unrefuted(&api.node, result) {
        Ok(published) => published,
        Err(why) => return Ok((Lifetime::Moment.header(), why).into_response()),
    };
    let version = Version(published.digest, Lifetime::Revocable);
    if let Some(unchanged) = version.unchanged(reader) {
        return Ok(unchanged);
    }
    // The permit keeps one address from taking the whole link.
    let permit = api.record.quota.take(origin).ok_or(BUSY)?;
    let len = [(header::CONTENT_LENGTH, published.json_len)];
    Ok(version.label((JSON, len, holding(permit, result_content(published)))))
}

/// The result, unless this node has verified the record and found it wrong, which takes more than T
/// liars. The record stays available as evidence, and the public page shows the totals with a warning.
pub(super) fn unrefuted<'a>(
    node: &Node,
    result: Option<&'a Published>,
) -> Result<&'a Published, Unavailable> {
    match node.results.mirror.status() {
        Mirror::Refuted(_) => Err(REFUTED),
        _ => result.ok_or(NO_RESULT),
    }
}

#[derive(Deserialize)]
pub(super) struct Page {
    from: u64,
    to: Option<u64>,
    #[serde(default)]
    short: bool,
}

/// A few MB of blocks, each with its finality, up to the record's end at most.
#[utoipa::path(get, path = "/v1/blocks", tag = "record",
    params(
        ("from" = u64, Query, description = "The first height."),
        ("to" = Option<u64>, Query, description = "The last height. The answer then also stops after 1 MiB."),
        ("short" = Option<bool>, Query, description = "With comments apart, leave them out."),
    ),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        Unavailable,
    ),
)]
pub(super) async fn blocks(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    method: Method,
    Query(page): Query<Page>,
) -> Result<Response, Unavailable> {
    let (node, permit) = (api.ready()?, api.download(origin)?);
    if method == Method::HEAD {
        return Ok(no_length());
    }
    let snapshot = node.ledger.snapshot();
    let last = snapshot.progress.end_height().unwrap_or(snapshot.height);
    let (last, most_bytes) =
        page.to.map_or((last, PAGE_BYTES), |to| (last.min(to), PIECE_BYTES as usize));
    let (parts, first) = (api.record.parts.clone(), page.from.max(1));
    let block = move |height| Part::Block { height, is_short: page.short };
    let (mut lens, mut len) = (Vec::new(), 0);
    for height in (first..=last).take(PAGE_BLOCKS) {
        let block_len = parts.len(block(height), origin).await.map_err(|_| BUSY)?;
        lens.push(block_len);
        len += block_len;
        if len >= most_bytes {
            break;
        }
    }
    // A page that is not full will grow, and an auditor is waiting for that.
    let has_last = !lens.is_empty() && page.to == Some(first - 1 + lens.len() as u64);
    let is_full = len >= most_bytes || lens.len() == PAGE_BLOCKS || has_last;
    let lifetime = if is_full { Lifetime::Settled.header() } else { NO_STORE };
    // A list begins with the number of its items.
    let head = (lens.len() as u32).to_le_bytes().to_vec();
    let len = [(header::CONTENT_LENGTH, head.len() + len)];
    let spans =
        lens.into_iter().zip(first..=last).map(move |(len, height)| (block(height), 0..len));
    Ok((BINARY, lifetime, len, holding(permit, parts.send(head, spans, origin))).into_response())
}

/// The answer to a HEAD request, where only making the body would give its length.
fn no_length() -> Response {
    (BINARY, NO_STORE, Body::from_stream(stream::empty::<io::Result<Bytes>>())).into_response()
}

/// Where the latest records end, so that a download can tell when a remix has overtaken it.
#[utoipa::path(get, path = "/v1/records", tag = "record",
    responses((status = OK, body = Records), Unavailable),
)]
pub(super) async fn records(State(api): Shared) -> Result<Json<Records>, Unavailable> {
    Ok(Json(Records::of(&api.ready()?.ledger.snapshot().progress)))
}

/// Two final blocks that conflict, if this node has seen any. They prove that the board has forked.
#[utoipa::path(get, path = "/v1/fork", tag = "record",
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = NOT_FOUND),
    ),
)]
pub(super) async fn fork(State(api): Shared) -> Result<Bytes, StatusCode> {
    api.node.files.note(Note::Fork).ok_or(StatusCode::NOT_FOUND)
}

/// A blob of the record, from the moment that its offer is accepted, or the bytes of it that a `Range` names. Any
/// cache may keep it for ever, unless it holds plaintexts.
#[utoipa::path(get, path = "/v1/blobs/{digest}", tag = "record",
    params(("digest" = String, Path, description = "Its hash, in hexadecimal.")),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = NOT_FOUND),
        Unavailable,
    ),
)]
pub(super) async fn blob(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    method: Method,
    Path(digest): Path<Digest>,
    reader: Reader,
    wanted: Wanted,
) -> Result<Response, Unavailable> {
    let (node, permit) = (api.ready()?, api.download(origin)?);
    let progress = node.ledger.snapshot().progress;
    let Some(held) = api.record.find(node, &progress, digest) else {
        // The blob may become part of the record a moment later, so no cache may keep this answer.
        return Ok((StatusCode::NOT_FOUND, NO_STORE).into_response());
    };
    if method == Method::HEAD {
        return Ok(no_length());
    }
    // An operator who removes the round must be rid of its comments.
    let is_plain = matches!(held.task, Task::Output { .. });
    let version = Version(digest, if is_plain { Lifetime::Revocable } else { Lifetime::ForEver });
    if let Some(unchanged) = version.unchanged(&reader) {
        return Ok(unchanged);
    }
    if let Some(bytes) = one_of_many(node, held.blob).await {
        await_turn(&api, held.task, held.blob.len).await;
        let content = |Range { start, end }| bytes.slice(start as usize..end as usize).into();
        return Ok(version.label(wanted.answer(held.blob.len, content)));
    }
    let (file, _) = api.record.open_for_public(node, &held, FETCH_WAIT).await?;
    let content = |range| holding(permit, blob_content(api.clone(), held.task, file, range));
    Ok(version.label(wanted.answer(held.blob.len, content)))
}

/// A sound copy of a blob, if it is one of thousands of short ones. Reading it whole costs less than opening it for streaming.
async fn one_of_many(node: &Node, blob: Blob) -> Option<Bytes> {
    if blob.len > MAX_SHORT_BYTES as u64 || !node.files.has_many_short_blobs() {
        return None;
    }
    let files = node.files.clone();
    match files.cached(blob) {
        None => spawn_blocking(move || files.read(blob)).await.ok()?,
        cached => cached,
    }
}

/// The hashes that prove the pieces of a blob, if it is longer than 2 MiB.
#[utoipa::path(get, path = "/v1/blobs/{digest}/tree", tag = "record",
    params(("digest" = String, Path, description = "The blob's hash, in hexadecimal.")),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = NOT_FOUND),
        Unavailable,
    ),
)]
pub(super) async fn blob_tree(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    Path(digest): Path<Digest>,
) -> Result<Response, Unavailable> {
    let (node, _permit) = (api.ready()?, api.download(origin)?);
    let progress = node.ledger.snapshot().progress;
    let held = api.record.find(node, &progress, digest);
    let Some(held) = held.filter(|held| Tree::len_for(held.blob).is_some()) else {
        return Ok((StatusCode::NOT_FOUND, NO_STORE).into_response());
    };
    let (_, tree) = api.record.open_for_public(node, &held, FETCH_WAIT).await?;
    Ok((BINARY, Lifetime::ForEver.header(), tree).into_response())
}

/// Reads each chunk of a blob once the reader has made room for it, and the link can spare it.
fn blob_content(
    api: Arc<Api>,
    task: Task,
    file: fs::File,
    range: Range<u64>,
) -> impl Stream<Item = io::Result<Bytes>> {
    let file = Arc::new(file);
    try_stream! {
        for offset in range.clone().step_by(CHUNK_BYTES as usize) {
            let (file, len) = (file.clone(), CHUNK_BYTES.min(range.end - offset));
            await_turn(&api, task, len).await;
            let mut chunk = vec![0; len as usize];
            if read_from_page_cache(&file, &mut chunk, offset) {
                yield chunk.into();
            } else {
                let read = move || file.read_exact_at(&mut chunk, offset).map(|()| chunk);
                yield spawn_blocking(read).await??.into();
            }
        }
    }
}

/// Fills `chunk` if that takes no wait for the disk. While the mix has every core, each turn to another thread waits
/// for one, and an auditor would get a chunk every few milliseconds.
#[cfg(target_os = "linux")]
fn read_from_page_cache(file: &fs::File, chunk: &mut [u8], offset: u64) -> bool {
    let (len, flags) = (chunk.len(), rustix::io::ReadWriteFlags::NOWAIT);
    rustix::io::preadv2(file, &mut [io::IoSliceMut::new(chunk)], offset, flags) == Ok(len)
}

#[cfg(not(target_os = "linux"))]
fn read_from_page_cache(_: &fs::File, _: &mut [u8], _: u64) -> bool {
    false
}

/// Returns once the link can spare so many bytes of a blob of `task`.
async fn await_turn(api: &Api, task: Task, bytes: u64) {
    api.note_download();
    while !may_send(&api.node, task, bytes) {
        tokio::time::sleep(PACING_TICK).await;
    }
}

fn may_send(node: &Node, task: Task, bytes: u64) -> bool {
    let progress = node.ledger.snapshot().progress;
    node.peers.with(|peers, now_ms| peers.may_send_public(&progress, task, bytes, now_ms))
}

/// Makes sure that this node has a sound copy of a blob, and gives its tree. One reading most often does both.
async fn obtain(node: &Node, held: &Held) -> io::Result<Bytes> {
    if let Some(tree) = tree_of(node, held.blob).await {
        return Ok(tree);
    }
    let (files, digest) = (node.files.clone(), held.blob.digest);
    spawn_blocking(move || files.scrub(digest)).await?;
    node.fetch(held).await?;
    match Tree::len_for(held.blob) {
        Some(_) => Ok(tree_of(node, held.blob).await.ok_or(io::ErrorKind::InvalidData)?),
        None => Ok(Bytes::new()),
    }
}

/// The tree of a blob that has one, if this node's copy is sound.
async fn tree_of(node: &Node, blob: Blob) -> Option<Bytes> {
    Tree::len_for(blob).filter(|_| node.files.holds(blob))?;
    let path = node.files.path(blob.digest);
    let tree = spawn_blocking(|| Tree::of(fs::File::open(path)?)).await.ok()?.ok()?;
    tree.is_of(blob).then(|| Bytes::copy_from_slice(tree.as_bytes()))
}
