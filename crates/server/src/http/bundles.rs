//! Many submissions in one request, for a client that sends them for many members.
//!
//! Each gets the answer that it would have had alone. Bundles have their own quota and take turns at being
//! checked, so a flood of them keeps out neither single submissions nor another address's bundles.

use std::{
    convert::Infallible,
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use axum::{
    Extension,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode},
    response::IntoResponse,
};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parmix_api::{
    Problem,
    bundle::{BACKLOG_HEADER, BacklogNotice, Frame, MOST_BYTES, OLDEST_HEADER, Oldest},
};
use parmix_core::{
    closing::timers::PAUSE,
    ledger::{Admission, Decision},
};
use parmix_port::net::report_while_waiting;
use parmix_protocol::Submission;
use tokio::{sync::Semaphore, task::yield_now};

use super::{
    Api, BUSY, Origin, Quota, Shared, Unavailable,
    intake::{self, WITNESS},
    openapi::Binary,
};

/// The most submissions from bundles that are being checked, or wait for a block.
pub(super) const MOST_WAITING: usize = 1 << 15;
/// How many bundles are checked at a time. The public port's other threads stay free for single submissions.
const CHECKED_AT_ONCE: usize = 2;
/// Addresses are hashed to this many queues, which take turns (McKenney's stochastic fairness queueing).
const QUEUES: usize = 64;
const BAD_NOTICE: &str = "the headers `parmix-backlog` and `parmix-backlog-oldest` must each be two numbers with a hyphen between them";

/// Whose bundle is checked next, in any round.
pub(super) struct Turns {
    /// Bundles that wait for their turn. Their connections cannot be evicted, so they may be only a few of all.
    waiting: Quota<Origin>,
    checking: Semaphore,
    queues: [Semaphore; QUEUES],
    /// For each queue, whether the last bundle that was checked brought a new ballot.
    is_genuine: [AtomicBool; QUEUES],
    hasher: RandomState,
}

impl Turns {
    pub(super) fn new(connections: usize) -> Self {
        let waiting = connections / 10;
        Self {
            waiting: Quota::new(waiting, waiting),
            checking: Semaphore::new(CHECKED_AT_ONCE),
            queues: std::array::from_fn(|_| Semaphore::new(CHECKED_AT_ONCE)),
            is_genuine: std::array::from_fn(|_| AtomicBool::new(false)),
            hasher: RandomState::new(),
        }
    }

    fn queue_of(&self, origin: Origin) -> usize {
        self.hasher.hash_one(origin) as usize % QUEUES
    }

    fn note_checked(&self, origin: Origin, has_new_ballot: bool) {
        if let Some(is_genuine) = self.is_genuine.get(self.queue_of(origin)) {
            is_genuine.store(has_new_ballot, Relaxed);
        }
    }

    /// Whether a bundle from `origin` that nobody has checked is likely to hold ballots.
    fn is_genuine(&self, origin: Origin) -> bool {
        self.is_genuine
            .get(self.queue_of(origin))
            .is_some_and(|is_genuine| is_genuine.load(Relaxed))
    }

    /// Waits until a bundle from `origin` may be checked, which it may while the result is held. `None` means
    /// that too many wait.
    async fn take(&self, origin: Origin) -> Option<impl Send> {
        let queue = self.queues.get(self.queue_of(origin))?;
        let _waiting = self.waiting.take(origin)?;
        Some((queue.acquire().await.ok()?, self.checking.acquire().await.ok()?))
    }
}

/// Takes up to 32 KiB of submissions, one after another, and streams a frame with the answer to each.
#[utoipa::path(post, path = "/v1/bundles", tag = "member",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = OK, content_type = "application/octet-stream", body = Binary),
        (status = BAD_REQUEST, description = "It is not a whole number of submissions."),
        (status = FORBIDDEN, description = "The operator has not listed this address.", body = Problem),
        (status = PAYLOAD_TOO_LARGE),
        Unavailable,
    ),
)]
pub(super) async fn submit(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<impl IntoResponse, Unavailable> {
    let (began, node) = (Instant::now(), api.ready()?);
    node.server().ok_or(WITNESS)?;
    let (len, arrived_ms) = (Submission::len(node.round()), node.clock.now_ms());
    let (Some(notice), Some(oldest)) = (
        optional(&headers, BACKLOG_HEADER, BacklogNotice::parse),
        optional(&headers, OLDEST_HEADER, Oldest::parse),
    ) else {
        return Ok((StatusCode::BAD_REQUEST, Body::from(BAD_NOTICE)));
    };
    // This comes before any refusal, since a sender that is behind has most of its bundles refused or repeated.
    if let Some(notice) = notice {
        let (backlogs, close_ms) = (&node.driver.backlogs, node.ledger.close_ms());
        backlogs.note_close(close_ms);
        backlogs.note(origin, notice, is_timely(oldest, arrived_ms, close_ms), arrived_ms);
        if body.is_empty() {
            return Ok((StatusCode::OK, Body::empty()));
        }
    }
    if body.is_empty() || body.len() > MOST_BYTES || !body.len().is_multiple_of(len) {
        return Ok((StatusCode::BAD_REQUEST, Body::empty()));
    }
    // Any bundle may hold a ballot, but forgeries must not pass for an overload.
    let turn_away = || {
        node.turned_away.note_busy(node.clock.now_ms());
        if api.port.turns.is_genuine(origin) { api.turn_away(body.len() / len) } else { BUSY }
    };
    let permit = api.bundled.take_many(origin, body.len() / len).ok_or_else(turn_away)?;
    // Copies, so that a pooled submission does not keep its whole bundle in memory.
    let sent = Vec::from_iter(body.chunks(len).map(Bytes::copy_from_slice));
    let parse = |bytes: &Bytes| Submission::parse(node.round(), bytes.clone());
    let parsed = Vec::from_iter(sent.iter().map(parse));
    let mut admissions = {
        // Until its turn a bundle is in no pool, and so holds up no word.
        let report = |_| node.turned_away.note_busy(arrived_ms);
        let turn = report_while_waiting(api.port.turns.take(origin), PAUSE, report);
        let _turn = turn.await.ok_or_else(turn_away)?;
        admit_all(&api, &Vec::from_iter(parsed.iter().flatten()), arrived_ms).await.into_iter()
    };

    let has_new_ballot = admissions.as_slice().contains(&Admission::Accepted);
    api.port.turns.note_checked(origin, has_new_ballot);
    if has_new_ballot {
        api.port.settle(origin, Admission::Accepted);
    }

    let answers = FuturesUnordered::new();
    for ((index, bytes), submission) in (0..).zip(sent).zip(parsed) {
        let admission = if submission.is_ok() { admissions.next() } else { None };
        let api = Arc::clone(&api);
        answers.push(async move {
            let decision = match submission {
                Ok(it) => intake::decision(&api, &it, admission.unwrap_or(Admission::Wait)).await,
                Err(reason) => Ok(Decision::Refused(reason)),
            };
            let answer = async { intake::answer(&api, origin, &bytes, decision?).await }.await;
            let (status, body) = answer.unwrap_or_else(intake::in_frame);
            api.traffic.note("/v1/submissions", status, began);
            (index, status, body)
        });
    }
    let chunks = answers.ready_chunks(body.len() / len).map(move |ready| {
        let _held_until_the_last_answer = &permit;
        let mut chunk = Vec::with_capacity(ready.iter().map(|(.., body)| 8 + body.len()).sum());
        for (index, status, body) in &ready {
            Frame { index: *index, status: status.as_u16(), body }.write_to(&mut chunk);
        }
        Ok::<_, Infallible>(chunk)
    });
    Ok((StatusCode::OK, Body::from_stream(chunks)))
}

/// A header that may be absent. `None` means that it is malformed.
fn optional<T>(headers: &HeaderMap, name: &str, parse: fn(&str) -> Option<T>) -> Option<Option<T>> {
    match headers.get(name) {
        Some(value) => value.to_str().ok().and_then(parse).map(Some),
        None => Some(None),
    }
}

/// Whether a backlog has a ballot that was handed over by the close. Clocks differ a little, and in doubt a server waits.
fn is_timely(oldest: Option<Oldest>, arrived_ms: u64, close_ms: u64) -> bool {
    oldest.is_none_or(|it| it.earliest_ms(arrived_ms) <= close_ms + PAUSE.as_millis() as u64)
}

/// Checks the submissions together, pools them, and returns what became of each.
async fn admit_all(api: &Api, submissions: &[&Submission], arrived_ms: u64) -> Vec<Admission> {
    let core = &api.node.core;
    let mut all = Vec::with_capacity(submissions.len());
    for (&submission, admission) in
        submissions.iter().zip(core.admit_together(submissions, arrived_ms))
    {
        all.push(match admission {
            Some(admission) => admission,
            // Checking a forgery's neighbours one by one takes long, so other requests get their turn.
            None => {
                yield_now().await;
                core.admit(submission, arrived_ms)
            }
        });
    }
    if all.contains(&Admission::Accepted) {
        api.node.driver.wake();
    }
    all
}

#[test]
fn a_backlog_is_timely_by_the_senders_clock_or_by_its_age() {
    let at_20_s =
        |handed_ms, waited_ms| is_timely(Some(Oldest { handed_ms, waited_ms }), 20_000, 10_000);
    assert!(at_20_s(9000, 2000), "a notice that was slow");
    assert!(at_20_s(99_000, 11_000), "a clock that is fast");
    assert!(!at_20_s(12_000, 8000), "a late ballot");
    assert!(is_timely(None, 20_000, 10_000));
}
