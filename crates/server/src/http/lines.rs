//! What the public port answers about a line of registers (spec 5.8). None of it needs a board.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    body::{Body, to_bytes},
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use parmix_api::Problem;
use parmix_crypto::Digest;
use parmix_protocol::register::{Lineage, Register, RegisterId};
use tokio::{task::spawn_blocking, time::timeout};

use super::{
    BUSY, Origin, Unavailable,
    openapi::{Binary, JSON},
    problem,
    site::{LINE_PERMITS_PER_ADDRESS, Site},
};
use crate::folder::{Folder, FolderError};

/// Each request takes a permit, and one more for each of these that it holds in memory.
const BYTES_PER_PERMIT: u64 = 4 << 20;
const UPLOAD_PATIENCE: Duration = Duration::from_secs(20);

/// Does `work` with a register that this node holds of the `line`.
async fn on_line<T: Send + 'static>(
    site: &Site,
    line: RegisterId,
    work: impl FnOnce(&Folder, &Register) -> Result<T, FolderError> + Send + 'static,
) -> Result<T, Response> {
    let folder = site.folder.clone();
    let outcome = spawn_blocking(move || {
        let held = folder.registers_of(line)?;
        held.first().map(|(_, register)| work(&folder, register)).transpose()
    });
    match outcome.await.map_err(|_| BUSY.into_response())? {
        Ok(Some(done)) => Ok(done),
        Ok(None) => Err(problem(StatusCode::NOT_FOUND, "this node holds no register of that line")),
        Err(FolderError::Io(_, error)) => Err(problem(StatusCode::SERVICE_UNAVAILABLE, error)),
        Err(error @ FolderError::Document(_)) => {
            Err(problem(StatusCode::UNPROCESSABLE_ENTITY, error))
        }
        Err(error) => Err(problem(StatusCode::SERVICE_UNAVAILABLE, error)),
    }
}

/// The successors of a line that this node knows, each with the signatures that it has. Check those.
#[utoipa::path(get, path = "/v1/lines/{line}", tag = "organiser",
    params(("line" = RegisterId, Path, description = "The id of the line's first register.")),
    responses((status = OK, body = Vec<Object>), (status = NOT_FOUND, body = Problem), Unavailable),
)]
pub(super) async fn lineage(
    State(site): State<Arc<Site>>,
    Extension(origin): Extension<Origin>,
    Path(line): Path<RegisterId>,
) -> Response {
    let Some(_permit) = site.line_readers.take(origin) else { return BUSY.into_response() };
    let read = on_line(&site, line, |folder, register| Ok(folder.lineage(register)?.to_bytes()));
    read.await.map(|json| (JSON, json)).into_response()
}

/// Takes successors of a line with their signatures, in the form that a GET gives, and keeps what is new.
#[utoipa::path(post, path = "/v1/lines/{line}", tag = "organiser",
    params(("line" = RegisterId, Path, description = "The id of the line's first register.")),
    request_body = Vec<Object>,
    responses(
        (status = OK),
        (status = NOT_FOUND, body = Problem),
        (status = UNPROCESSABLE_ENTITY, body = Problem, description = "Some of it is false."),
        Unavailable,
    ),
)]
pub(super) async fn take_lineage(
    State(site): State<Arc<Site>>,
    Extension(origin): Extension<Origin>,
    Path(line): Path<RegisterId>,
    body: Body,
) -> Response {
    let Some(_permits) = site.line_readers.take_many(origin, 2) else {
        return BUSY.into_response();
    };
    let Ok(Ok(bytes)) = timeout(UPLOAD_PATIENCE, to_bytes(body, Lineage::MAX_BYTES)).await else {
        return problem(
            StatusCode::UNPROCESSABLE_ENTITY,
            "it is over 4 MiB, or did not arrive whole",
        );
    };
    on_line(&site, line, move |folder, register| folder.take_lineage(register, &bytes))
        .await
        .into_response()
}

/// What this node knows of one register of a line: its changes to the roll, and its unfinished rounds. It is unsigned.
#[utoipa::path(get, path = "/v1/lines/{line}/{register}", tag = "organiser",
    params(
        ("line" = RegisterId, Path, description = "The id of the line's first register."),
        ("register" = RegisterId, Path, description = "The register's id."),
    ),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = NOT_FOUND, body = Problem),
        Unavailable,
    ),
)]
pub(super) async fn knowledge(
    State(site): State<Arc<Site>>,
    Extension(origin): Extension<Origin>,
    Path((line, id)): Path<(RegisterId, RegisterId)>,
) -> Response {
    let register = site.folder.register(id);
    let needed =
        (1 + (register.known_bytes() / BYTES_PER_PERMIT) as usize).min(LINE_PERMITS_PER_ADDRESS);
    let Some(permits) = site.line_readers.take_many(origin, needed) else {
        return BUSY.into_response();
    };
    let read = move |_: &Folder, _: &Register| {
        let is_held = register.remembered()?.is_some_and(|held| held.line() == line);
        let knowledge = is_held.then(|| register.knowledge()).transpose()?;
        Ok(knowledge.and_then(|knowledge| borsh::to_vec(&knowledge).ok()))
    };
    match on_line(&site, line, read).await {
        Ok(Some(bytes)) => {
            let bytes = Bytes::from(bytes);
            // In pieces, so that a slow reader holds the permits for as long as the memory.
            let pieces = stream::iter((0..bytes.len()).step_by(1 << 16)).map(move |start| {
                let _held = &permits;
                Ok::<_, std::io::Error>(bytes.slice(start..bytes.len().min(start + (1 << 16))))
            });
            Body::from_stream(pieces).into_response()
        }
        Ok(None) => problem(StatusCode::NOT_FOUND, "this node does not hold that register"),
        Err(response) => response,
    }
}

/// The votes that this node's operator has approved on one register of a line.
#[utoipa::path(get, path = "/v1/lines/{line}/{register}/votes", tag = "organiser",
    params(
        ("line" = RegisterId, Path, description = "The id of the line's first register."),
        ("register" = RegisterId, Path, description = "The register's id."),
    ),
    responses((status = OK, body = Vec<Digest>), (status = NOT_FOUND, body = Problem), Unavailable),
)]
pub(super) async fn votes(
    State(site): State<Arc<Site>>,
    Extension(origin): Extension<Origin>,
    Path((line, id)): Path<(RegisterId, RegisterId)>,
) -> Response {
    let Some(_permit) = site.line_readers.take(origin) else { return BUSY.into_response() };
    on_line(&site, line, move |folder, _| folder.approved_votes(id)).await.map(Json).into_response()
}
