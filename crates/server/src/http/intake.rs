//! A submission's way in: checked, pooled, passed on, and answered from final state only.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Extension,
    body::Body,
    extract::State,
    http::{
        HeaderMap, StatusCode,
        header::{ACCEPT, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    },
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream,
};
use parmix_api::{
    Problem,
    bundle::{FRAME_TYPE, Frame},
};
use parmix_core::ledger::{Admission, Decision, Retry};
use parmix_crypto::Digest;
use parmix_port::net::{Sequel, Served};
use parmix_protocol::{Place, Refusal, Signed, Submission};
use tokio::time::timeout;

use super::{Api, BUSY, Origin, Shared, Unavailable, openapi::Binary};

/// A request that has waited this long for the board gives up its connection. Its submission stays pooled.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// From the close on, a page comes back to each server within two fifths of the closing period. A repeated ballot is
/// answered in one such part of it, so that the page finds its connection free and needs no other.
const REPEATS_SHARE: u64 = 10;

pub(super) const FORKED: Unavailable =
    Unavailable("the board has forked, so nothing more on it can count; ask the organiser");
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
///
/// With `Accept: application/vnd.parmix.frame`, it answers 202 as soon as it has the submission.
#[utoipa::path(post, path = "/v1/submissions", tag = "member",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = ACCEPTED, description = "The answer follows, as a bundle's frame.", content_type = "application/vnd.parmix.frame", body = Binary),
        (status = UNPROCESSABLE_ENTITY, description = "T+1 alike are final.", body = Signed<Refusal>),
        (status = PAYLOAD_TOO_LARGE),
        Unavailable,
    ),
)]
pub(super) async fn submit(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Unavailable> {
    let (began, node) = (Instant::now(), api.ready()?);
    node.server().ok_or(WITNESS)?;
    refuse_on_a_fork(&api)?;
    // A copy, so that a pooled submission does not keep its connection's buffer alive.
    let decision = match Submission::parse(node.round(), Bytes::copy_from_slice(&body)) {
        Ok(submission) => {
            let mut admission = admit(api.clone(), origin, submission.clone()).boxed();
            // The head does not wait for a check that is shared with other ballots.
            let known = (&mut admission).now_or_never();
            let admission = known.map_or(admission, |known| ready(known).boxed());
            if known.is_none_or(is_held) && headers.get(ACCEPT).is_some_and(|it| it == FRAME_TYPE) {
                let was_pooled = known == Some(Admission::Wait);
                return Ok(acknowledge(api, origin, submission, admission, was_pooled, began));
            }
            hold_request(&api, &submission, admission.await).await?
        }
        Err(reason) => Decision::Refused(reason),
    };
    let (status, answer) = answer(&api, origin, &body, decision).await?;
    let kind = if status.is_success() { "application/octet-stream" } else { "application/json" };
    Ok((status, [(CONTENT_TYPE, kind)], answer).into_response())
}

fn is_held(admission: Admission) -> bool {
    matches!(admission, Admission::Accepted | Admission::Wait)
}

/// Sends the head at once and the answer later, so that a client can tell a slow board from a silent server. Such a
/// connection can be evicted while it waits, and so needs no permit.
fn acknowledge(
    api: Arc<Api>,
    origin: Origin,
    submission: Submission,
    admission: BoxFuture<'static, Admission>,
    was_pooled: bool,
    began: Instant,
) -> Response {
    let node = &api.node;
    let is_repeat = was_pooled && node.clock.now_ms() >= node.ledger.close_ms();
    let share = Duration::from_millis(node.round().manifest().times.closing_ms() / REPEATS_SHARE);
    let hold = if is_repeat { share.min(LONGEST_WAIT) } else { LONGEST_WAIT };
    // Firefox shows a page no head until some of the body has come. A frame begins with its index, which is 0.
    let index = Bytes::from_static(&[0; 2]);
    let index_len = index.len();
    let rest = async move {
        let decided = timeout(hold, decision(&api, &submission, admission.await)).await;
        let answered = match decided.unwrap_or(Err(UNDECIDED)) {
            Ok(decision) => answer(&api, origin, submission.bytes(), decision).await,
            Err(unavailable) => Err(unavailable),
        };
        let (status, body) = answered.unwrap_or_else(in_frame);
        api.traffic.note("/v1/submissions", status, began);
        let mut frame = Vec::new();
        Frame { index: 0, status: status.as_u16(), body: &body }.write_to(&mut frame);
        Bytes::from(frame).slice(index_len..)
    };
    let frame = stream::iter([index]).chain(stream::once(rest)).map(Ok::<_, Infallible>);
    let head = [(CONTENT_TYPE, FRAME_TYPE), (X_CONTENT_TYPE_OPTIONS, "nosniff")];
    let sequel = is_repeat.then_some(Extension(Sequel));
    (StatusCode::ACCEPTED, head, sequel, Body::from_stream(frame)).into_response()
}

/// The status and the body with which a frame says "not now".
pub(super) fn in_frame(Unavailable(why): Unavailable) -> (StatusCode, Vec<u8>) {
    let problem = serde_json::to_vec(&Problem { error: why.to_owned() });
    (StatusCode::SERVICE_UNAVAILABLE, problem.unwrap_or_default())
}

/// The receipt for the bytes `sent`, or their signed refusal.
pub(super) async fn answer(
    api: &Api,
    origin: Origin,
    sent: &[u8],
    decision: Decision,
) -> Result<(StatusCode, Vec<u8>), Unavailable> {
    refuse_on_a_fork(api)?;
    match decision {
        Decision::Input(place) => Ok((StatusCode::OK, receipt(api, place, origin).await?)),
        Decision::Refused(reason) => {
            let refusal = api.node.sign(Refusal { submission: Digest::of(sent), reason });
            let refusal = serde_json::to_vec(&refusal.ok_or(WITNESS)?).unwrap_or_default();
            Ok((StatusCode::UNPROCESSABLE_ENTITY, refusal))
        }
    }
}

/// No ballot on a board that has forked is ever decrypted, so a receipt would mislead its member.
fn refuse_on_a_fork(api: &Api) -> Result<(), Unavailable> {
    if api.node.core.knows_of_fork() { Err(FORKED) } else { Ok(()) }
}

async fn receipt(api: &Api, place: Place, origin: Origin) -> Result<Vec<u8>, Unavailable> {
    Ok(api.certifier.receipt(place, origin).await.ok_or(BUSY)?.to_bytes())
}

async fn admit(api: Arc<Api>, origin: Origin, submission: Submission) -> Admission {
    let admission = api.node.driver.admit(&submission).await;
    api.port.settle(origin, admission);
    if admission == Admission::Accepted {
        api.node.driver.wake();
        api.port.accounts.note_served(origin, Served::Ballot, Instant::now());
    }
    admission
}

/// A request that waits for its head cannot be evicted, so only so many may. The submission stays pooled either way.
async fn hold_request(
    api: &Api,
    submission: &Submission,
    admission: Admission,
) -> Result<Decision, Unavailable> {
    let member = submission.member();
    let permits =
        || api.submitting.take(member).zip(api.port.submitting.take(member)).ok_or(UNDECIDED);
    let _permits = is_held(admission).then(permits).transpose()?;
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
