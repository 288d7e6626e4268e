//! A page's signed word that its member may be about to cast. By these a server notices that members are cut off.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Instant,
};

use axum::{Extension, extract::State, http::StatusCode};
use bytes::Bytes;
use parmix_crypto::MemberId;
use parmix_port::net::Cost;
use parmix_protocol::Presence;

use super::{Api, Origin, Shared, Unavailable, intake::WITNESS, openapi::Binary};

/// A page repeats itself no more often, unless something fails.
const PAY_EVERY_MS: u64 = 2000;
/// Far more than the pages that are open at one server at a time.
const PAID_SLOTS: usize = 1 << 14;

/// When each member's presence last paid for its request. Members who share a slot take turns.
///
/// A hall's pages would otherwise sink its address. A presence can be sent again, so it pays only now and then.
pub(super) struct Payments(Box<[AtomicU32]>);

impl Payments {
    pub(super) fn new() -> Self {
        Self((0..PAID_SLOTS).map(|_| AtomicU32::new(u32::MAX)).collect())
    }

    fn is_due(&self, member: MemberId, steady_ms: u64) -> bool {
        let turn = (steady_ms / PAY_EVERY_MS) as u32;
        let slot = self.0.get(member.index() % PAID_SLOTS);
        slot.is_some_and(|paid_in| paid_in.swap(turn, Relaxed) != turn)
    }
}

/// Takes a page's presence, which the servers pass on to each other. It stays out of the record.
#[utoipa::path(post, path = "/v1/presence", tag = "member",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = NO_CONTENT, description = "It is noted, or was stale or needless."),
        (status = BAD_REQUEST, description = "It is malformed, or not signed with the member's credential."),
        (status = PAYLOAD_TOO_LARGE),
        Unavailable,
    ),
)]
pub(super) async fn attend(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    body: Bytes,
) -> Result<StatusCode, Unavailable> {
    api.ready()?.server().ok_or(WITNESS)?;
    // A copy, so that a kept presence does not keep its connection's buffer alive.
    let is_taken = take(&api, origin, Bytes::copy_from_slice(&body));
    Ok(if is_taken { StatusCode::NO_CONTENT } else { StatusCode::BAD_REQUEST })
}

/// Notes a presence, and settles with the address that sent it. Returns false if it is malformed or forged.
pub(super) fn take(api: &Api, origin: Origin, bytes: Bytes) -> bool {
    let node = &api.node;
    let Some(presence) = Presence::parse(node.round(), bytes)
        .ok()
        .filter(|presence| node.core.attend(presence, node.driver.clock.now()).is_ok())
    else {
        api.port.accounts.charge(origin, Cost::Refusal, Instant::now());
        return false;
    };
    if api.payments.is_due(presence.member(), node.clock.steady_ms()) {
        api.port.accounts.credit_presence(origin, Instant::now());
    }
    true
}

#[test]
fn a_presence_that_is_sent_again_and_again_pays_once_in_two_seconds() {
    let payments = Payments::new();
    let paid = |member| (0..10_000).filter(|&ms| payments.is_due(MemberId(member), ms)).count();
    assert_eq!([7, 8].map(paid), [5, 5]);
}
