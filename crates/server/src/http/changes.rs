//! An issuer's changes to a register, its marks in a round, and its look-ups. All are answered from final state only.

use std::time::Duration;

use axum::{
    Extension, Json,
    extract::{Query, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parmix_api::roll::{CHANGES_PER_PAGE, Findings, Inquiry, TOKENS_PER_PAGE};
use parmix_core::ledger::{Admission, Decision, Retry};
use parmix_crypto::Digest;
use parmix_protocol::{IssuerId, Refusal, Signed, SignedChange, register::RegisterState};
use serde::Deserialize;
use tokio::{sync::watch, time::timeout};

use super::{
    Api, BUSY, Origin, Shared, Unavailable,
    openapi::Binary,
    register::{self, HANDED_OVER},
};

pub(super) const MOST_AT_ONCE: usize = 512;
pub(super) const MAX_PER_ADDRESS: usize = 256;
const LONGEST_WAIT: Duration = Duration::from_secs(10);

const UNDECIDED: Unavailable =
    Unavailable("the board has not decided yet; send the same bytes again");

/// Takes an issuer's mark for paper, and answers with its receipt once it is final. The same bytes may be sent again.
#[utoipa::path(post, path = "/v1/changes", tag = "issuer",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = UNPROCESSABLE_ENTITY, description = "T+1 alike are final.", body = Signed<Refusal>),
        Unavailable,
    ),
)]
pub(super) async fn change(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    body: Bytes,
) -> Result<Response, Unavailable> {
    let node = api.ready()?;
    if node.core.knows_of_fork() {
        return Err(super::intake::FORKED);
    }
    let _permit = api.changing.take(origin).ok_or(BUSY)?;
    let decision = match SignedChange::parse(&body) {
        Ok(change) => decide(&api, origin, &change).await?,
        Err(reason) => Decision::Refused(reason),
    };
    match decision {
        Decision::Input(place) => {
            let receipt = api.certifier.receipt(place, origin).await.ok_or(BUSY)?;
            Ok(receipt.to_bytes().into_response())
        }
        Decision::Refused(reason) => {
            let refusal = node.sign(Refusal { submission: Digest::of(&body), reason });
            Ok((StatusCode::UNPROCESSABLE_ENTITY, Json(refusal.ok_or(Retry::Witness)?))
                .into_response())
        }
    }
}

async fn decide(api: &Api, origin: Origin, change: &SignedChange) -> Result<Decision, Unavailable> {
    let (node, blocks) = (&api.node, api.node.ledger.subscribe());
    let admission = node.core.admit(change, node.clock.now_ms());
    api.port.settle(origin, admission);
    await_decision(admission, blocks, || node.driver.wake(), || node.ledger.change_decision(change))
        .await
}

/// Takes an issuer's change to the register, and answers with its receipt once it is final. The same bytes may be sent
/// again.
#[utoipa::path(post, path = "/v1/changes", tag = "issuer",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = UNPROCESSABLE_ENTITY, description = "T+1 alike are final.", body = Signed<Refusal>),
        Unavailable,
    ),
)]
pub(super) async fn register_change(
    State(api): register::Shared,
    Extension(origin): Extension<Origin>,
    body: Bytes,
) -> Result<Response, Unavailable> {
    let node = api.ready()?;
    if node.knows_of_fork() {
        return Err(super::intake::FORKED);
    }
    let _permit = api.changing.take(origin).ok_or(BUSY)?;
    let decision = match SignedChange::parse(&body) {
        Ok(change) => {
            let (blocks, admission) = (node.subscribe(), node.core.admit_change(&change));
            api.port.settle(origin, admission);
            if matches!(admission, Admission::Retry(_)) && node.core.is_stopped() {
                return Err(HANDED_OVER);
            }
            await_decision(admission, blocks, || node.wake(), || node.core.change_decision(&change))
                .await?
        }
        Err(reason) => Decision::Refused(reason),
    };
    register::answer(&api, origin, &body, decision).await
}

/// `blocks` is from before the admission, so that no block is missed.
async fn await_decision<T>(
    admission: Admission,
    mut blocks: watch::Receiver<T>,
    wake: impl FnOnce(),
    decision: impl Fn() -> Option<Decision>,
) -> Result<Decision, Unavailable> {
    match admission {
        Admission::Decided(decision) => return Ok(decision),
        Admission::Retry(retry) => return Err(retry.into()),
        Admission::Accepted | Admission::Wait => wake(),
    }
    let decided = async {
        loop {
            blocks.changed().await.ok()?;
            if let Some(decision) = decision() {
                return Some(decision);
            }
        }
    };
    timeout(LONGEST_WAIT, decided).await.ok().flatten().ok_or(UNDECIDED)
}

/// What the register holds about one person and one request. It shows nothing that the public board does not.
#[utoipa::path(post, path = "/v1/look-up", tag = "issuer",
    request_body = Inquiry,
    responses((status = OK, body = Findings), Unavailable),
)]
pub(super) async fn look_up(
    State(api): register::Shared,
    Json(inquiry): Json<Inquiry>,
) -> Result<Json<Findings>, Unavailable> {
    let state = with_roll(&api)?;
    Ok(Json(inquiry.answer(state.credentials(), state.stage(), state.height())))
}

/// The register's state, unless a successor may have changed the roll since.
fn with_roll(api: &register::RegisterApi) -> Result<RegisterState, Unavailable> {
    if api.node.core.is_stopped() || api.node.successor().is_some() {
        return Err(HANDED_OVER);
    }
    Ok(api.ready()?.core.state())
}

#[derive(Deserialize)]
pub(super) struct Page {
    #[serde(default)]
    from: u32,
}

/// Up to 1,024 of the register's changes, in board order: their number as a `u32`, and then their entries.
#[utoipa::path(get, path = "/v1/changes", tag = "issuer",
    params(("from" = Option<u32>, Query, description = "How many to pass over.")),
    responses((status = OK, content_type = "application/octet-stream", body = Binary), Unavailable),
)]
pub(super) async fn register_changes(
    State(api): register::Shared,
    Query(Page { from }): Query<Page>,
) -> Result<Vec<u8>, Unavailable> {
    let state = with_roll(&api)?;
    let entries =
        Vec::from_iter(state.changes_after(from as usize).take(CHANGES_PER_PAGE).cloned());
    Ok([&(entries.len() as u32).to_le_bytes(), &entries.concat()[..]].concat())
}

/// Each issuer's latest serial: the number of issuers as a `u32`, and then for each a `u32` and a token of 16 bytes.
#[utoipa::path(get, path = "/v1/serials", tag = "issuer",
    responses((status = OK, content_type = "application/octet-stream", body = Binary), Unavailable),
)]
pub(super) async fn serials(State(api): register::Shared) -> Result<Vec<u8>, Unavailable> {
    borsh::to_vec(with_roll(&api)?.serials()).or(Err(BUSY))
}

#[derive(Deserialize)]
pub(super) struct TokenPage {
    issuer: u8,
    #[serde(default)]
    from: u32,
}

/// The tokens of up to 8,192 of an issuer's serials, in board order: their number as a `u32`, and then 16 bytes for each.
/// A register that has passed to a successor still gives them.
#[utoipa::path(get, path = "/v1/tokens", tag = "issuer",
    params(
        ("issuer" = u8, Query, description = "Its position in the register's file."),
        ("from" = Option<u32>, Query, description = "How many to pass over."),
    ),
    responses((status = OK, content_type = "application/octet-stream", body = Binary), Unavailable),
)]
pub(super) async fn tokens(
    State(api): register::Shared,
    Query(TokenPage { issuer, from }): Query<TokenPage>,
) -> Result<Vec<u8>, Unavailable> {
    // The nodes of a board that has handed over may never catch up again.
    let node = if api.node.successor().is_some() { &api.node } else { api.ready()? };
    let state = node.core.state();
    let page = state.tokens_after(IssuerId(issuer), from as usize).take(TOKENS_PER_PAGE);
    borsh::to_vec(&Vec::from_iter(page)).or(Err(BUSY))
}
