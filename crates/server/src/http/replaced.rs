//! The changes to the roll in the rounds that this one replaces.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use tokio::{sync::Mutex, task::spawn_blocking, time::Instant};

use super::{BUSY, Shared, Unavailable, openapi::Binary};
use crate::folder::RoundFolder;

/// A board that still runs is read again for a request, but for no more than one part in so many of the time.
const REST_PER_READING: u32 = 10;
const LONGEST_WAIT: Duration = Duration::from_secs(1);

const NOT_KNOWN: Unavailable = Unavailable(
    "this node has yet to stop a round that this one replaces, or could not keep its changes; try another",
);

pub(super) struct ReplacedChanges {
    folder: RoundFolder,
    last: Arc<Mutex<Option<Reading>>>,
}

struct Reading {
    body: Option<Bytes>,
    /// `None` if nothing can change any more.
    stale_at: Option<Instant>,
}

impl ReplacedChanges {
    pub(super) fn new(folder: RoundFolder) -> Self {
        Self { folder, last: Arc::default() }
    }
}

impl Reading {
    fn of(folder: &RoundFolder) -> Self {
        let began = Instant::now();
        let replaced = folder.replaced_changes().ok().flatten();
        let is_final = replaced.as_ref().is_some_and(|replaced| replaced.is_final);
        let body = replaced.and_then(|replaced| borsh::to_vec(&replaced.rounds).ok());
        let stale_at = (!is_final).then(|| Instant::now() + began.elapsed() * REST_PER_READING);
        Self { body: body.map(Bytes::from), stale_at }
    }
}

/// The revocations, paper marks and additions that this node has stored in the rounds that this one replaces.
#[utoipa::path(get, path = "/v1/replaced-changes", tag = "issuer",
    responses((status = OK, content_type = "application/octet-stream", body = Binary), Unavailable),
)]
pub(super) async fn replaced_changes(State(api): Shared) -> Result<Response, Unavailable> {
    let turn = tokio::time::timeout(LONGEST_WAIT, api.replaced.last.clone().lock_owned());
    let (mut last, folder) = (turn.await.map_err(|_| BUSY)?, api.replaced.folder.clone());
    // The lock goes with the work, so that callers who hang up cannot start many readings.
    let body = spawn_blocking(move || {
        last.take_if(|it| it.stale_at.is_some_and(|at| at <= Instant::now()));
        last.get_or_insert_with(|| Reading::of(&folder)).body.clone()
    });
    let body = body.await.ok().flatten().ok_or(NOT_KNOWN)?;
    Ok(([(header::CACHE_CONTROL, "no-store")], body).into_response())
}
