//! Whether a member has voted, so that a second device, or the owner of a stolen link, finds out.

use std::time::Duration;

use axum::{
    Extension, Json,
    extract::{Path, RawQuery, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use hex::FromHex;
use parmix_api::{NoBallot, Voting};
use parmix_crypto::MemberId;
use parmix_protocol::assurance::Nonce;
use tokio::time::timeout;

use super::{
    Api, BUSY, Origin, Shared, Unavailable,
    openapi::Binary,
    opening::{assure, receipt_in_hex},
    presence,
    standing::{Found, find},
};
use crate::Node;

/// How long a look-up with a nonce may wait for an opening that is due.
const PATIENCE_MS: u64 = 2000;

/// The receipt of a member's ballot. It shows nothing that the public board does not.
#[utoipa::path(get, path = "/v1/members/{member}", tag = "member",
    params(
        ("member" = u32, Path, description = "The member's place on the roll."),
        ("nonce" = Option<String>, Query, description = "16 random bytes in hexadecimal, for T + 1 servers to sign."),
        ("here" = Option<String>, Query, description = "A presence in hexadecimal, which is taken as by `POST /v1/presence`."),
        ("brief" = Option<String>, Query, description = "With any value or none, it leaves out the proof of the opening."),
    ),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = NOT_FOUND, description = "The board holds no ballot of theirs.", body = NoBallot),
        Unavailable,
    ),
)]
pub(super) async fn member(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    Path(member): Path<u32>,
    RawQuery(query): RawQuery,
) -> Result<Response, Unavailable> {
    let node = api.ready()?;
    let parameter = |name| query.as_deref()?.split('&').find_map(|it| it.strip_prefix(name));
    if let Some(bytes) = parameter("here=").and_then(|text| hex::decode(text).ok())
        && node.server().is_some()
    {
        presence::take(&api, origin, bytes.into());
    }
    let assured = match parameter("nonce=").and_then(|text| Nonce::from_hex(text).ok()) {
        Some(nonce) => {
            await_due_opening(node).await;
            assure(node, nonce).await
        }
        None => None,
    };
    let mut answer = match find(node, MemberId(member))? {
        Found::Ballot(place) => {
            let receipt = api.certifier.receipt(place, origin).await.ok_or(BUSY)?;
            return Ok(receipt.to_bytes().into_response());
        }
        Found::Nothing(answer) => NoBallot { assured, ..*answer },
    };
    if answer.voting == Voting::Open && parameter("brief").is_none() {
        answer.opened = proof_of_opening(&api).await;
        if answer.opened.is_none() {
            answer.voting = Voting::NotOpen;
        }
    }
    Ok((StatusCode::NOT_FOUND, Json(answer)).into_response())
}

/// The opening is final a block after its time. The first rush would take "not open" to every other server.
async fn await_due_opening(node: &Node) {
    if node.clock.now_ms().abs_diff(node.round().manifest().times.open_ms) < PATIENCE_MS {
        let mut blocks = node.ledger.subscribe();
        let opened = blocks.wait_for(|now| now.progress.opening().is_some());
        let _ = timeout(Duration::from_millis(PATIENCE_MS), opened).await;
    }
}

/// The receipt of the round's opening, so that one server can prove it to a member's page.
async fn proof_of_opening(api: &Api) -> Option<String> {
    let place = api.node.ledger.snapshot().progress.opening()?.place;
    // No member signs without the proof, so those who come together all wait for the one reading of the block.
    let make = async || receipt_in_hex(&api.node, place).await.ok_or(());
    api.opened.get_or_try_init(make).await.ok().cloned()
}
