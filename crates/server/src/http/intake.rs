//! A submission's way in: checked, pooled, passed on, and answered from final state only.

use std::time::Duration;

use axum::{
    Extension,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parmix_core::ledger::{Admission, Decision, Retry};
use parmix_crypto::Digest;
use parmix_protocol::{Place, Refusal, Signed, Submission};
use tokio::time::timeout;

use super::{Api, BUSY, Origin, Shared, Unavailable, openapi::Binary};

/// A request that has waited this long for the board gives up its connection. Its submission stays pooled.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(10);

const NO_KEY: Unavailable = Unavailable("the key is not ready; retry later");
pub(super) const WITNESS: Unavailable = Unavailable("this node is a witness; submit to a server");
pub(super) const UNDECIDED: Unavailable =
    Unavailable("the board has not decided yet; send the same bytes again");

/// The encryption key, as a receipt for its entry on the board.
#[utoipa::path(get, path = "/v1/key", tag = "member",
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        Unavailable,
    ),
)]
pub(super) async fn key(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
) -> Result<Bytes, Unavailable> {
    let place = api.ready()?.ledger.snapshot().progress.key_place().ok_or(NO_KEY)?;
    let make = async || receipt(&api, place, origin).await.map(Bytes::from);
    api.key.get_or_try_init(make).await.cloned()
}

/// Takes a submission, and answers with its receipt once it is final. The same bytes may be sent again.
#[utoipa::path(post, path = "/v1/submissions", tag = "member",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = UNPROCESSABLE_ENTITY, description = "T+1 alike are final.", body = Signed<Refusal>),
        (status = PAYLOAD_TOO_LARGE),
        Unavailable,
    ),
)]
pub(super) async fn submit(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    body: Bytes,
) -> Result<Response, Unavailable> {
    let node = api.ready()?;
    node.server().ok_or(WITNESS)?;
    // A copy, so that a pooled submission does not keep its connection's buffer alive.
    let decision = match Submission::parse(node.round(), Bytes::copy_from_slice(&body)) {
        Ok(submission) => admit(&api, origin, &submission).await?,
        Err(reason) => Decision::Refused(reason),
    };
    let (status, answer) = answer(&api, origin, &body, decision).await?;
    let kind = if status.is_success() { "application/octet-stream" } else { "application/json" };
    Ok((status, [(CONTENT_TYPE, kind)], answer).into_response())
}

/// The receipt for the bytes `sent`, or their signed refusal.
pub(super) async fn answer(
    api: &Api,
    origin: Origin,
    sent: &[u8],
    decision: Decision,
) -> Result<(StatusCode, Vec<u8>), Unavailable> {
    match decision {
        Decision::Input(place) => Ok((StatusCode::OK, receipt(api, place, origin).await?)),
        Decision::Refused(reason) => {
            let refusal = api.node.sign(Refusal { submission: Digest::of(sent), reason });
            let refusal = serde_json::to_vec(&refusal.ok_or(WITNESS)?).unwrap_or_default();
            Ok((StatusCode::UNPROCESSABLE_ENTITY, refusal))
        }
    }
}

async fn receipt(api: &Api, place: Place, origin: Origin) -> Result<Vec<u8>, Unavailable> {
    Ok(api.certifier.receipt(place, origin).await.ok_or(BUSY)?.to_bytes())
}

async fn admit(
    api: &Api,
    origin: Origin,
    submission: &Submission,
) -> Result<Decision, Unavailable> {
    let admission = api.node.driver.admit(submission).await;
    api.port.settle(origin, admission);
    if admission == Admission::Accepted {
        api.node.driver.wake();
    }
    // A request that waits cannot be evicted, so only so many may. The submission stays pooled either way.
    let waits = matches!(admission, Admission::Accepted | Admission::Wait);
    let member = submission.member();
    let permits =
        || api.submitting.take(member).zip(api.port.submitting.take(member)).ok_or(UNDECIDED);
    let _permits = waits.then(permits).transpose()?;
    decision(api, submission, admission).await
}

/// Waits for the board to decide, if the `admission` says so.
pub(super) async fn decision(
    api: &Api,
    submission: &Submission,
    admission: Admission,
) -> Result<Decision, Unavailable> {
    match admission {
        Admission::Decided(decision) => return Ok(decision),
        Admission::Retry(Retry::Busy) => return Err(api.turn_away(1)),
        Admission::Retry(retry) => return Err(retry.into()),
        Admission::Accepted | Admission::Wait => {}
    }
    let (ledger, mut blocks) = (&api.node.ledger, api.node.ledger.subscribe());
    let decided = async {
        loop {
            if let Some(decision) = ledger.decision(submission) {
                return Some(decision);
            }
            blocks.changed().await.ok()?;
        }
    };
    timeout(LONGEST_WAIT, decided).await.ok().flatten().ok_or(UNDECIDED)
}

impl From<Retry> for Unavailable {
    fn from(retry: Retry) -> Self {
        match retry {
            Retry::Witness => WITNESS,
            Retry::NoKey => NO_KEY,
            Retry::NotOpen => Self("the round is not open yet; retry later"),
            Retry::Early => Self("this server does not know that credential yet; retry later"),
            Retry::Busy => BUSY,
        }
    }
}
