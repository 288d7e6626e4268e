//! Which slots are used, for an issuer who must know it of every member.

use std::{ops::Range, sync::Arc, time::Duration};

use axum::{
    Extension,
    extract::{Path, State},
    http::{StatusCode, header::CACHE_CONTROL},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parmix_api::turnout::{Stretch, stretches};
use parmix_protocol::{Round, store::StoreError};
use tokio::{
    sync::Mutex,
    task::spawn_blocking,
    time::{Instant, sleep_until},
};

use super::{BUSY, Origin, Quota, Shared, Unavailable, openapi::Binary};
use crate::node::Node;

/// After reading a stretch, a node reads no other for so many times as long. So a flood takes a tenth of one core.
const REST_FACTOR: u32 = 9;
/// A reading that took long because the machine stood still must not hold up the next.
const LONGEST_REST: Duration = Duration::from_secs(1);
const MAX_WAITING: usize = 64;
const MAX_WAITING_PER_ADDRESS: usize = 4;

/// When the reading of a stretch began, and what it gave.
type Answer = (Instant, Bytes);

/// The latest answer for each stretch.
pub(super) struct Stretches {
    answers: Vec<Arc<Mutex<Option<Answer>>>>,
    rests_until: Arc<Mutex<Instant>>,
    waiting: Quota<Origin>,
}

impl Stretches {
    pub fn new(round: &Round) -> Self {
        let answers = stretches(round).map(|_| Arc::default()).collect();
        Self {
            answers,
            rests_until: Arc::new(Instant::now().into()),
            waiting: Quota::new(MAX_WAITING, MAX_WAITING_PER_ADDRESS),
        }
    }
}

/// Which of 262,144 slots have a ballot or a mark, signed by this node. It shows nothing that the public board does not.
#[utoipa::path(get, path = "/v1/turnout/{stretch}", tag = "record",
    params(("stretch" = u32, Path, description = "The first slot, divided by 262,144.")),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = NOT_FOUND, description = "The roll is shorter."),
        Unavailable,
    ),
)]
pub(super) async fn turnout(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    Path(number): Path<u32>,
) -> Result<Response, Unavailable> {
    let (asked, node) = (Instant::now(), api.node.clone());
    api.ready()?;
    let _permit = api.turnout.waiting.take(origin).ok_or(BUSY)?;
    let kept = api.turnout.answers.get(number as usize);
    let Some((kept, slots)) = kept.zip(stretches(node.round()).nth(number as usize)) else {
        return Ok(StatusCode::NOT_FOUND.into_response());
    };
    let mut kept = kept.clone().lock_owned().await;
    // All who asked before a reading began share it.
    let answer = if let Some((_, answer)) = kept.as_ref().filter(|(began, _)| *began > asked) {
        answer.clone()
    } else {
        let mut rests_until = api.turnout.rests_until.clone().lock_owned().await;
        sleep_until(*rests_until).await;
        // The thread holds both locks, so a client that hangs up cannot have a second reading begun.
        let reading = spawn_blocking(move || {
            let began = Instant::now();
            let stretch = read(&node, slots).ok()?;
            let answer = Bytes::from(stretch.signed(node.round().id(), number, &node.key));
            *rests_until = Instant::now() + LONGEST_REST.min(REST_FACTOR * began.elapsed());
            *kept = Some((began, answer.clone()));
            Some(answer)
        });
        reading.await.ok().flatten().ok_or(BUSY)?
    };
    Ok(([(CACHE_CONTROL, "no-store")], answer).into_response())
}

fn read(node: &Node, slots: Range<u32>) -> Result<Stretch, StoreError> {
    // The snapshot comes first, so "closed" means that each missing ballot was still missing after the seal.
    let progress = node.ledger.snapshot().progress;
    let marks = progress.credentials().marks().filter(|(slot, _)| slots.contains(&slot.0));
    let marks = marks.map(|(slot, stub)| (slot.0 - slots.start, stub)).collect();
    Ok(Stretch { is_closed: progress.closed(), ballots: node.ledger.voters(slots)?, marks })
}
