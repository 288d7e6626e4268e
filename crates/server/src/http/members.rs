//! Whether a member has voted, so that a second device, or the owner of a stolen link, finds out.

use axum::{
    Extension, Json,
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use parmix_api::{HalfState, NoBallot, Voting};
use parmix_crypto::MemberId;

use super::{Api, BUSY, Origin, Shared, Unavailable, openapi::Binary};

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
    } else if opened.is_none() && now_ms < node.round().manifest().times.open_ms {
        Voting::NotOpen
    } else {
        Voting::Open
    };
    let halves = progress.credentials().halves(MemberId(member)).map(HalfState::from).collect();
    let answer = NoBallot { voting, halves, now_ms, extension: node.ledger.extension(), opened };
    Ok((StatusCode::NOT_FOUND, Json(answer)).into_response())
}

/// A quorum's clocks must have passed the opening for a block to do so. So one server can prove it to a member's page.
async fn proof_of_opening(api: &Api) -> Option<String> {
    if let Some(proof) = api.opened.get() {
        return Some(proof.clone());
    }
    // No member signs without the proof, so those who come together all wait for the one reading of the block.
    let mut tried_at = api.opening_tried_at.lock().await;
    let height = api.node.ledger.snapshot().height;
    if *tried_at == height || api.opened.get().is_some() {
        return api.opened.get().cloned();
    }
    let (block, finality) = api.node.chain.finalized(height).await?;
    *tried_at = height;
    let header = block.header();
    if header.time_ms < api.node.round().manifest().times.open_ms {
        return None;
    }
    let proof = hex::encode(borsh::to_vec(&(header, finality)).ok()?);
    Some(api.opened.get_or_init(|| proof).clone())
}
