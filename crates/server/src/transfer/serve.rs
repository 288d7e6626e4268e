//! Serving blobs to other nodes: from their files, or from memory while they are still arriving.

use std::{collections::BTreeMap, io, sync::Arc};

use axum::{
    Router,
    body::Body,
    extract::{self, State},
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use hex::FromHex;
use parking_lot::Mutex;
use parmix_core::{Core, disk::Disk, peers::Pieces, tuning::download::REQUESTS_PER_PEER};
use parmix_crypto::{Digest, hints::HintStore, sign::Signature};
use parmix_port::net::{Permit, Quota};
use parmix_protocol::{Blob, Round, chain::NodeId};
use serde::Deserialize;
use tokio::task::spawn_blocking;

use super::{PASS_HEADER, arriving::Arriving, pass_digest, stored::Stored, tree};
use crate::disk::Files;

const READ_BYTES: usize = 1 << 18;

struct Service {
    core: Arc<Core>,
    round: Arc<Round>,
    me: NodeId,
    files: Arc<Files>,
    arriving: Arc<Arriving>,
    stored: Stored,
    quota: Quota<NodeId>,
    /// Each peer's last true pass, so that thousands of small requests cost one check of a signature.
    passes: Mutex<BTreeMap<NodeId, Digest>>,
}

#[derive(Deserialize)]
struct Asked {
    len: u64,
    first: usize,
    end: usize,
    /// Further blobs of one piece.
    more: Option<String>,
}

pub(crate) fn router(core: Arc<Core>, files: Arc<Files>, arriving: Arc<Arriving>) -> Router {
    // Twice a peer's connections, to leave room for transfers that it abandoned when it restarted.
    let quota = Quota::new(usize::MAX, 2 * REQUESTS_PER_PEER);
    let stored = Stored::new(files.clone());
    let (round, me) = (core.ledger().round().clone(), core.ledger().me());
    let passes = Mutex::default();
    let service = Arc::new(Service { core, round, me, files, arriving, stored, quota, passes });
    Router::new()
        .route("/blobs/{digest}", get(pieces))
        .route("/hints/{digest}", get(hints))
        .with_state(service)
}

async fn pieces(
    State(service): State<Arc<Service>>,
    extract::Path(digest): extract::Path<Digest>,
    extract::Query(Asked { len, first, end, more }): extract::Query<Asked>,
    headers: HeaderMap,
) -> Result<Response, StatusCode> {
    let permit = Arc::new(service.admit(&headers)?);
    let (blob, asked) = (Blob { digest, len }, first..end);
    if asked.is_empty() || end > Pieces::of(blob).count() {
        return Err(StatusCode::BAD_REQUEST);
    }
    if let Some(more) = more {
        let blobs = short_blobs(blob, &more).ok_or(StatusCode::BAD_REQUEST)?;
        let files = service.files.clone();
        let read =
            move || Vec::from_iter(blobs.into_iter().map_while(|it| files.read(it))).concat();
        let bytes = Bytes::from(spawn_blocking(read).await.unwrap_or_default());
        return Ok(response(bytes.len() as u64, stream::iter([Ok(bytes)]), permit));
    }
    let body_len = || asked.clone().map(|piece| tree::proven_len(blob, piece) as u64).sum();
    if let Some(pieces) = service.arriving.get(blob, asked.clone()) {
        let numbered = stream::iter(asked.clone().zip(pieces));
        let proven = numbered.then(move |(number, piece)| piece.proven(blob, number));
        return Ok(response(body_len(), proven, permit));
    }
    if !service.files.holds(blob) {
        return Err(StatusCode::NOT_FOUND);
    }
    let (at_once, held) =
        (READ_BYTES.div_ceil(Pieces::of(blob).full_len() as usize), permit.clone());
    let reads = stream::iter(asked.clone().step_by(at_once)).then(move |first| {
        let (service, held) = (service.clone(), held.clone());
        let pieces = first..end.min(first + at_once);
        async move {
            // During the mix, each turn to another thread waits for a core.
            if let Some(proven) = service.stored.read_at_once(blob, pieces.clone()) {
                return Ok(proven);
            }
            let read = move || (service.stored.read(blob, pieces), held).0;
            spawn_blocking(read).await?.ok_or(io::ErrorKind::NotFound.into())
        }
    });
    Ok(response(body_len(), reads, permit))
}

/// The `first` blob and those that `more` names, unless they are too many or too long for one answer.
fn short_blobs(first: Blob, more: &str) -> Option<Vec<Blob>> {
    let mut blobs = vec![first];
    for name in more.split('-') {
        let (digest, len) = name.split_once('.')?;
        blobs.push(Blob { digest: digest.parse().ok()?, len: len.parse().ok()? });
    }
    let are_short = blobs.iter().all(|&blob| Pieces::of(blob).count() == 1);
    (are_short && blobs.len() <= REQUESTS_PER_PEER).then_some(blobs)
}

async fn hints(
    State(service): State<Arc<Service>>,
    extract::Path(digest): extract::Path<Digest>,
    extract::Query(Asked { first, end, .. }): extract::Query<Asked>,
    headers: HeaderMap,
) -> Result<Response, StatusCode> {
    let permit = service.admit(&headers)?;
    if first >= end || !service.files.hint_file().read(digest, end, &mut []) {
        return Err(StatusCode::NOT_FOUND);
    }
    let content = super::hints::read(service.files.clone(), digest, first..end);
    Ok(response((end - first) as u64, content, permit))
}

impl Service {
    fn admit(&self, headers: &HeaderMap) -> Result<Permit<NodeId>, StatusCode> {
        let from = self.sender(headers).ok_or(StatusCode::FORBIDDEN)?;
        if !self.core.may_serve_peers() {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        self.quota.take(from).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    }

    fn sender(&self, headers: &HeaderMap) -> Option<NodeId> {
        let (from, signature) = headers.get(PASS_HEADER)?.to_str().ok()?.split_once(' ')?;
        let (from, signature) = (NodeId(from.parse().ok()?), <[u8; 64]>::from_hex(signature).ok()?);
        // Hashes are compared, so that the time taken tells a stranger nothing of the pass.
        let pass = Digest::of(&signature);
        if self.passes.lock().get(&from) != Some(&pass) {
            let signed = pass_digest(self.round.id(), from, self.me);
            self.round.node(from)?.key.verify(&signed.0, &Signature(signature)).ok()?;
            self.passes.lock().insert(from, pass);
        }
        Some(from)
    }
}

fn response(
    len: u64,
    chunks: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    permit: impl Send + 'static,
) -> Response {
    let chunks = chunks.inspect_ok(move |_| {
        let _held = &permit;
    });
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH, len.to_string()),
    ];
    (headers, Body::from_stream(chunks)).into_response()
}
