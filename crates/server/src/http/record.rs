//! The public record, piece by piece.

use std::{io, sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Query, State},
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use parmix_api::{Mirror, Records};
use parmix_core::{
    disk::{Disk, Note},
    peers::may_fetch_for_public,
};
use parmix_crypto::Digest;
use parmix_protocol::{
    Held, Roll, Round, Task, chain::Extent, manifest::Manifest, result::RoundResult,
};
use serde::Deserialize;
use tokio::task::spawn_blocking;

use super::{
    Api, BUSY, Origin, Permit, Quota, Shared, Unavailable,
    cached::{File, Lifetime, Reader, Version},
    crowd::Pace,
    openapi::{Binary, JSON},
};
use crate::{Node, node::Published, transfer::file_response};

const MOST_AT_ONCE: usize = 64;
const MOST_AN_ORIGIN: usize = 16;
const PAGE_BYTES: usize = 4 << 20;
const PAGE_BLOCKS: usize = 1024;
/// Old blocks and the roll are read at this many bytes a second at most, which takes a quarter of a core.
const PAGES_RATE: u64 = 64_000_000;
/// Reading a block costs as much as this many bytes of a large one.
const LEAST_BLOCK_BYTES: usize = 4096;
const RECENT_BLOCKS: u64 = 16;
/// An answer of this size is gone as soon as it is written, and so needs no permit.
const SMALL_BYTES: usize = 64 << 10;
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

/// What auditors' requests share.
pub(super) struct Downloads {
    manifest: File,
    /// Parts of the record that are being sent.
    quota: Quota<Origin>,
    /// The same for addresses that the operator has listed, which no flood can then keep from auditing.
    listed: Quota<Origin>,
    pages: Pace,
}

impl Downloads {
    pub(super) fn new(round: &Round) -> Self {
        Self {
            manifest: File::new("application/json", Lifetime::Settled, round.manifest().to_bytes()),
            quota: Quota::new(MOST_AT_ONCE, MOST_AN_ORIGIN),
            listed: Quota::new(MOST_AT_ONCE, MOST_AN_ORIGIN),
            pages: Pace::new(),
        }
    }
}

impl Api {
    /// The permit to be sent a part of the record.
    fn download(&self, origin: Origin) -> Result<Permit<Origin>, Unavailable> {
        self.port.visitors.note_auditor(origin);
        let quota = if origin.is_listed() { &self.record.listed } else { &self.record.quota };
        quota.take(origin).ok_or(BUSY)
    }
}

/// `manifest.json`, byte for byte. Check it against the round's id.
#[utoipa::path(get, path = "/v1/manifest", tag = "round",
    responses((status = OK, body = Manifest)),
)]
pub(super) async fn manifest(State(api): Shared, reader: Reader) -> Response {
    api.record.manifest.send(&reader)
}

/// `roll.bin`.
#[utoipa::path(get, path = "/v1/roll", tag = "record",
    responses((status = OK, content_type = "application/octet-stream", body = Binary), Unavailable),
)]
pub(super) async fn roll(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    reader: Reader,
) -> Result<Response, Unavailable> {
    let version = Version(api.node.round().manifest().roll, Lifetime::Settled);
    if let Some(unchanged) = version.unchanged(&reader) {
        return Ok(unchanged);
    }
    let permit = api.download(origin)?;
    let len = [(header::CONTENT_LENGTH, Roll::file_len(api.node.round()))];
    let content = roll_content(&api.node).and_then(move |piece| {
        let (api, _held_to_the_end) = (api.clone(), &permit);
        async move {
            api.record.pages.admit(piece.len() as u64, PAGES_RATE).await;
            Ok(piece)
        }
    });
    Ok(version.label((BINARY, len, Body::from_stream(content))))
}

/// The roll, read and checked a piece at a time.
pub(super) fn roll_content(node: &Node) -> impl Stream<Item = io::Result<Bytes>> + use<> {
    stream::try_unfold(node.ledger.roll().pieces(), |mut pieces| async move {
        let (piece, pieces) = spawn_blocking(move || (pieces.next(), pieces)).await?;
        let piece = piece.transpose().map_err(io::Error::other)?;
        Ok(piece.map(|piece| (Bytes::from(piece), pieces)))
    })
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

fn send_result(
    api: &Api,
    result: Option<&Published>,
    origin: Origin,
    reader: &Reader,
) -> Result<Response, Unavailable> {
    let Published { json, digest, .. } = match unrefuted(&api.node, result) {
        Ok(published) => published,
        Err(why) => return Ok((Lifetime::Moment.header(), why).into_response()),
    };
    let version = Version(*digest, Lifetime::Revocable);
    if let Some(unchanged) = version.unchanged(reader) {
        return Ok(unchanged);
    }
    // Rankings can run to many megabytes.
    let body = if json.len() > SMALL_BYTES {
        Bytes::from_owner(Sending(json.clone(), api.download(origin)?))
    } else {
        json.clone()
    };
    Ok(version.label((JSON, body)))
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
    #[serde(default)]
    short: bool,
}

/// A few MB of blocks, each with its finality, up to the record's end at most.
#[utoipa::path(get, path = "/v1/blocks", tag = "record",
    params(
        ("from" = u64, Query, description = "The first height."),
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
    let extent = if page.short { node.round().answers_extent() } else { Extent::Whole };
    let (mut blocks, mut len) = (Vec::new(), 0);
    for height in (page.from.max(1)..=last).take(PAGE_BLOCKS) {
        let (block, finality) = node.board.finalized(height).await.ok_or(BUSY)?;
        // An auditor who keeps up with the board must not wait behind those who read its past.
        if height + RECENT_BLOCKS <= last {
            let cost = block.encoded_len().max(LEAST_BLOCK_BYTES);
            api.record.pages.admit(cost as u64, PAGES_RATE).await;
        }
        let block = block.shortened(extent);
        len += block.encoded_len();
        blocks.push((block, finality));
        if len >= PAGE_BYTES {
            break;
        }
    }
    // A page that is not full will grow, and an auditor is waiting for that.
    let is_full = len >= PAGE_BYTES || blocks.len() == PAGE_BLOCKS;
    let lifetime = if is_full { Lifetime::Settled.header() } else { NO_STORE };
    let bytes = borsh::to_vec(&blocks).map_err(|_| BUSY)?;
    Ok((lifetime, Bytes::from_owner(Sending(bytes.into(), permit))).into_response())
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

/// A blob of the record, from the moment that its offer is accepted. Any cache may keep it for ever.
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
) -> Result<Response, Unavailable> {
    let (node, permit) = (api.ready()?.clone(), api.download(origin)?);
    let progress = node.ledger.snapshot().progress;
    // An earlier record is still served, but nobody is asked for its blobs: one of them is lost.
    let replaced = progress.replaced_blobs().into_iter().filter(|held| node.files.holds(held.blob));
    let Some(held) =
        progress.record_blobs().into_iter().chain(replaced).find(|held| held.blob.digest == digest)
    else {
        // The blob may become part of the record a moment later, so no cache may keep this answer.
        return Ok((StatusCode::NOT_FOUND, NO_STORE).into_response());
    };
    if method == Method::HEAD {
        return Ok(no_length());
    }
    if !node.files.holds(held.blob) && !may_fetch_for_public(&progress, held.task) {
        return Err(MIXING);
    }
    let (files, task) = (node.files.clone(), held.task);
    let obtaining = tokio::spawn(async move { obtain(&node, &held).await.map(|()| permit) });
    let Ok(Ok(Ok(permit))) = tokio::time::timeout(FETCH_WAIT, obtaining).await else {
        return Err(NOT_HERE);
    };
    let response = file_response(files, digest, permit).await.ok_or(NOT_HERE)?;
    Ok(Version(digest, Lifetime::ForEver).label(response.map(|body| paced(body, api, task))))
}

/// Holds each chunk of a blob back until the link can spare it.
fn paced(body: Body, api: Arc<Api>, task: Task) -> Body {
    Body::from_stream(body.into_data_stream().and_then(move |chunk| {
        api.note_download();
        let (node, bytes) = (api.node.clone(), chunk.len() as u64);
        let may_send = move || {
            let progress = node.ledger.snapshot().progress;
            node.peers.with(|peers, now_ms| peers.may_send_public(&progress, task, bytes, now_ms))
        };
        async move {
            while !may_send() {
                tokio::time::sleep(PACING_TICK).await;
            }
            Ok(chunk)
        }
    }))
}

/// Makes sure that this node has a sound copy of a blob.
pub(super) async fn obtain(node: &Node, held: &Held) -> io::Result<()> {
    let (files, digest) = (node.files.clone(), held.blob.digest);
    tokio::task::spawn_blocking(move || files.scrub(digest)).await?;
    node.fetch(held).await
}

/// A response body that holds its permit until the last byte is sent, which bounds the memory that slow readers
/// take.
pub(super) struct Sending(
    pub Bytes,
    #[expect(dead_code, reason = "it is only held")] pub Permit<Origin>,
);

impl AsRef<[u8]> for Sending {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
