//! An issuer's change to the roll. Like a submission, it is answered from final state only.

use std::time::Duration;

use axum::{
    Extension, Json,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parmix_core::ledger::{Admission, Decision, Retry};
use parmix_crypto::Digest;
use parmix_protocol::{Refusal, Signed, SignedChange};
use tokio::time::timeout;

use super::{Api, BUSY, Origin, Shared, Unavailable, openapi::Binary};

pub(super) const MOST_AT_ONCE: usize = 512;
pub(super) const MAX_PER_ADDRESS: usize = 256;
const LONGEST_WAIT: Duration = Duration::from_secs(10);

const UNDECIDED: Unavailable =
    Unavailable("the board has not decided yet; send the same bytes again");

/// Takes an issuer's change, and answers with its receipt once it is final. The same bytes may be sent again.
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
    let (node, mut blocks) = (&api.node, api.node.ledger.subscribe());
    let admission = node.core.admit(change, node.clock.now_ms());
    api.port.settle(origin, admission);
    match admission {
        Admission::Decided(decision) => return Ok(decision),
        Admission::Retry(retry) => return Err(retry.into()),
        Admission::Accepted | Admission::Wait => node.driver.wake(),
    }
    let decided = async {
        loop {
            blocks.changed().await.ok()?;
            if let Some(decision) = node.ledger.change_decision(change) {
                return Some(decision);
            }
        }
    };
    timeout(LONGEST_WAIT, decided).await.ok().flatten().ok_or(UNDECIDED)
}
