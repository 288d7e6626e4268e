//! Operators' consents to a later cutoff. This needs no working board.

use axum::{
    Json,
    extract::{Path, State},
    http::StatusCode,
};
use parmix_api::{Consents, Extending};
use parmix_core::ExtensionStatus;
use parmix_protocol::ExtensionState;

use super::Shared;

/// Takes servers' consents to move the cutoff to `cutoff_ms`, and passes them on.
#[utoipa::path(post, path = "/v1/extensions/{cutoff_ms}", tag = "operator",
    params(("cutoff_ms" = u64, Path, description = "The new cutoff.")),
    request_body = Consents,
    responses(
        (status = OK, body = Extending),
        (status = BAD_REQUEST, description = "One is forged, or for a cutoff that is not allowed."),
        (status = SERVICE_UNAVAILABLE, description = "The node is busy, or cannot write."),
    ),
)]
pub(super) async fn extend(
    State(api): Shared,
    Path(cutoff_ms): Path<u64>,
    Json(Consents { consents }): Json<Consents>,
) -> Result<Json<Extending>, StatusCode> {
    let node = api.node.clone();
    let unsaved = node.core.extend(&consents, cutoff_ms).ok_or(StatusCode::BAD_REQUEST)?;
    node.driver.wake();
    let answer = move || {
        let ExtensionStatus { mut state, mut consents } = unsaved.save(node.files.as_ref()).ok()?;
        if state == ExtensionState::Held && node.has_lost_votes() {
            state = ExtensionState::HeldAfterSealVote;
        }
        consents.retain(|consent| consent.body.cutoff_ms == cutoff_ms);
        Some(Json(Extending { state, consents }))
    };
    let answer = tokio::task::spawn_blocking(answer).await.ok().flatten();
    answer.ok_or(StatusCode::SERVICE_UNAVAILABLE)
}
