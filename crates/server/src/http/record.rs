//! The public record, piece by piece.

use std::{io, sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Query, State},
    http::{StatusCode, header},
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
use parmix_protocol::{Held, Roll, Task, manifest::Manifest, result::RoundResult};
use serde::Deserialize;
use tokio::task::spawn_blocking;

use super::{
    BUSY, Origin, Permit, Shared, Unavailable,
    openapi::{Binary, JSON},
};
use crate::{Node, node::Published, transfer::file_response};

pub(super) const MOST_AT_ONCE: usize = 64;
pub(super) const MOST_AN_ORIGIN: usize = 16;
const PAGE_BYTES: usize = 4 << 20;
const PAGE_BLOCKS: usize = 1024;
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

/// The header that lets caches keep a blob for ever. A blob is named by its hash, so it never changes.
const FOR_EVER: [(header::HeaderName, &str); 1] =
    [(header::CACHE_CONTROL, "public, max-age=31536000, immutable")];
/// `manifest.json`, byte for byte. Check it against the round's id.
#[utoipa::path(get, path = "/v1/manifest", tag = "round",
    responses((status = OK, body = Manifest)),
)]
pub(super) async fn manifest(State(api): Shared) -> Response {
    (JSON, api.node.round().manifest().to_bytes()).into_response()
}

/// `roll.bin`.
#[utoipa::path(get, path = "/v1/roll", tag = "record",
    responses((status = OK, content_type = "application/octet-stream", body = Binary)),
)]
pub(super) async fn roll(State(api): Shared) -> Response {
    let len = [(header::CONTENT_LENGTH, Roll::file_len(api.node.round()))];
    let kind = [(header::CONTENT_TYPE, "application/octet-stream")];
    (kind, len, Body::from_stream(roll_content(&api.node))).into_response()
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
pub(super) async fn result(State(api): Shared) -> Result<Response, Unavailable> {
    Ok((JSON, unrefuted(&api.node, api.node.results.published.get())?.json.clone()).into_response())
}

/// The `result.json` of the answers alone, which comes before the comments are mixed. With comments
/// together, it is that of the round.
#[utoipa::path(get, path = "/v1/answers", tag = "result",
    responses((status = OK, body = RoundResult), Unavailable),
)]
pub(super) async fn answers(State(api): Shared) -> Result<Response, Unavailable> {
    let first = api.node.results.answers.get().or(api.node.results.published.get());
    Ok((JSON, unrefuted(&api.node, first)?.json.clone()).into_response())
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
}

/// A few MB of blocks, each with its finality, up to the record's end at most.
#[utoipa::path(get, path = "/v1/blocks", tag = "record",
    params(("from" = u64, Query, description = "The first height.")),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        Unavailable,
    ),
)]
pub(super) async fn blocks(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    Query(page): Query<Page>,
) -> Result<Bytes, Unavailable> {
    let (node, permit) = (api.ready()?, api.downloads.take(origin).ok_or(BUSY)?);
    let snapshot = node.ledger.snapshot();
    let last = snapshot.progress.end_height().unwrap_or(snapshot.height);
    let (mut blocks, mut len) = (Vec::new(), 0);
    for height in (page.from.max(1)..=last).take(PAGE_BLOCKS) {
        let (block, finality) = node.board.finalized(height).await.ok_or(BUSY)?;
        len += block.encoded_len();
        blocks.push((block, finality));
        if len >= PAGE_BYTES {
            break;
        }
    }
    Ok(Bytes::from_owner(Sending(borsh::to_vec(&blocks).map_err(|_| BUSY)?, permit)))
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
    Path(digest): Path<Digest>,
) -> Result<Response, Unavailable> {
    let (node, permit) = (api.ready()?.clone(), api.downloads.take(origin).ok_or(BUSY)?);
    let progress = node.ledger.snapshot().progress;
    // An earlier record is still served, but nobody is asked for its blobs: one of them is lost.
    let replaced = progress.replaced_blobs().into_iter().filter(|held| node.files.holds(held.blob));
    let Some(held) =
        progress.record_blobs().into_iter().chain(replaced).find(|held| held.blob.digest == digest)
    else {
        // The blob may become part of the record a moment later, so no cache may keep this answer.
        return Ok((StatusCode::NOT_FOUND, [(header::CACHE_CONTROL, "no-store")]).into_response());
    };
    if !node.files.holds(held.blob) && !may_fetch_for_public(&progress, held.task) {
        return Err(MIXING);
    }
    let (files, sender, task) = (node.files.clone(), node.clone(), held.task);
    let obtaining = tokio::spawn(async move { obtain(&node, &held).await.map(|()| permit) });
    let Ok(Ok(Ok(permit))) = tokio::time::timeout(FETCH_WAIT, obtaining).await else {
        return Err(NOT_HERE);
    };
    let response = file_response(files, digest, permit).await.ok_or(NOT_HERE)?;
    Ok((FOR_EVER, response.map(|body| paced(body, sender, task))).into_response())
}

/// Holds each chunk of a blob back until the link can spare it.
fn paced(body: Body, node: Arc<Node>, task: Task) -> Body {
    Body::from_stream(body.into_data_stream().and_then(move |chunk| {
        let (node, bytes) = (node.clone(), chunk.len() as u64);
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
    pub Vec<u8>,
    #[expect(dead_code, reason = "it is only held")] pub Permit<Origin>,
);

impl AsRef<[u8]> for Sending {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
