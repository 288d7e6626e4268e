//! Whether a member has voted, so that a second device, or the owner of a stolen link, finds out.

use axum::{
    Extension, Json,
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use parmix_api::{Assured, HalfState, NoBallot, Voting};
use parmix_crypto::MemberId;
use parmix_protocol::outcome::Candidate;

use super::{Api, BUSY, Origin, Shared, Unavailable, openapi::Binary, opening::receipt_in_hex};

/// The receipt of a member's ballot. It shows nothing that the public board does not.
#[utoipa::path(get, path = "/v1/members/{member}", tag = "member",
    params(("member" = u32, Path, description = "The member's place on the roll.")),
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
) -> Result<Response, Unavailable> {
    let node = api.ready()?;
    // Take the snapshot before looking for the ballot. An answer of "closed" then means that the ballot was still
    // missing after the seal.
    let progress = node.ledger.snapshot().progress;
    if let Some(place) = node.ledger.place_of(MemberId(member)).map_err(|_| BUSY)? {
        let receipt = api.certifier.receipt(place, origin).await.ok_or(BUSY)?;
        return Ok(receipt.to_bytes().into_response());
    }
    let now_ms = node.clock.now_ms();
    let opened = if progress.closed() { None } else { proof_of_opening(&api).await };
    let voting = if progress.closed() {
        Voting::Closed
    } else if opened.is_none() {
        Voting::NotOpen
    } else {
        Voting::Open
    };
    let halves = progress.credentials().halves(MemberId(member)).map(HalfState::from).collect();
    let own = progress.round().constituencies().of(MemberId(member));
    let on_ballot = |it: &&Candidate| it.constituency.is_none() || it.constituency == own;
    let withdrawn = progress.withdrawn().iter().filter(on_ballot).copied().collect();
    let assured = opened.as_ref().and_then(|_| node.core.assurances(&progress, now_ms));
    let assured =
        assured.map(|by| Assured { withdrawn: progress.withdrawn().iter().copied().collect(), by });
    let extension = node.ledger.extension();
    let answer = NoBallot { voting, halves, now_ms, extension, opened, withdrawn, assured };
    Ok((StatusCode::NOT_FOUND, Json(answer)).into_response())
}

/// The receipt of the round's opening, so that one server can prove it to a member's page.
async fn proof_of_opening(api: &Api) -> Option<String> {
    let place = api.node.ledger.snapshot().progress.opening()?.place;
    // No member signs without the proof, so those who come together all wait for the one reading of the block.
    let make = async || receipt_in_hex(&api.node, place).await.ok_or(());
    api.opened.get_or_try_init(make).await.ok().cloned()
}
