//! Sending submissions to one server, in bundles if there are many.
//!
//! A request takes a connection until it is answered. With one for each submission, a client that sends
//! thousands a second would open thousands of connections whenever it asked more servers, and fall behind.
//! So a submission leaves at once if none has just left, and otherwise with the others that come in a short
//! pause. A member's one ballot always travels alone. So do all, once the server has said that its operator has not
//! listed this address.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_api::bundle::{BacklogNotice, Frame, MOST_BYTES};
use reqwest::{Response, StatusCode};
use tokio::{
    sync::{OwnedSemaphorePermit, oneshot},
    time::{Instant, sleep},
};

use crate::{
    NodeError, Options,
    backlog::Backlog,
    http::{Answer, BINARY, Endpoint, by},
};

/// The pause after a request is this long for each request that is open. The slower a server answers, the
/// larger its bundles are, so its connections grow only with the square root of its delay.
const PAUSE_PER_REQUEST: Duration = Duration::from_micros(500);
/// The longest pause is a small part of the hedge.
const LONGEST_PAUSE: Duration = Duration::from_millis(20);
/// How often a server is told of a backlog, in case it has restarted, and of its end until it has answered.
const REMINDER: Duration = Duration::from_secs(1);

/// The way back to whoever waits for a submission's answer.
struct Reply {
    answer: oneshot::Sender<Result<Answer, NodeError>>,
    /// Is set once the server says that it holds the submission.
    is_held: Arc<AtomicBool>,
}

/// How long a server takes to say that it holds a request's submissions, estimated as TCP does it (RFC 6298).
#[derive(Clone, Copy)]
struct RoundTrip {
    mean: Duration,
    deviation: Duration,
}

impl RoundTrip {
    fn after(earlier: Option<Self>, sample: Duration) -> Self {
        let Some(Self { mean, deviation }) = earlier else {
            return Self { mean: sample, deviation: sample / 2 };
        };
        Self {
            mean: (7 * mean + sample) / 8,
            deviation: (3 * deviation + mean.abs_diff(sample)) / 4,
        }
    }
}

/// The submissions that wait to be sent to one server.
pub(crate) struct Outbox {
    server: Endpoint,
    options: Options,
    submission_len: usize,
    backlog: Arc<Backlog>,
    /// The last end of a backlog that the server has answered. Whoever is telling it of one holds this.
    told_end: tokio::sync::Mutex<Option<BacklogNotice>>,
    /// `Some` while a task is emptying it.
    queue: Mutex<Option<VecDeque<(Bytes, Reply)>>>,
    open_requests: AtomicU32,
    refuses_bundles: AtomicBool,
    round_trip: Mutex<Option<RoundTrip>>,
}

impl Outbox {
    pub fn new(
        server: Endpoint,
        options: Options,
        submission_len: usize,
        backlog: Arc<Backlog>,
    ) -> Arc<Self> {
        let (queue, open_requests, refuses_bundles, round_trip) = Default::default();
        Arc::new(Self {
            server,
            options,
            submission_len,
            backlog,
            told_end: Default::default(),
            queue,
            open_requests,
            refuses_bundles,
            round_trip,
        })
    }

    /// For how long the server may be silent before others are asked. A busy one gets longer, since hedges would only
    /// add to the load.
    pub fn longest_silence(&self) -> Duration {
        let hedge = self.options.hedge;
        let usual = self.round_trip.lock().map_or(hedge, |it| it.mean + 4 * it.deviation);
        hedge.min(usual.saturating_add(hedge / 3))
    }

    /// Sends a notice in an empty bundle, and returns whether the server has answered. It waits for no free connection,
    /// since a client with a backlog has none.
    async fn tell(&self, notice: BacklogNotice) -> bool {
        let response = self.server.begin_submitting("/v1/bundles", Bytes::new(), Some(notice));
        let Ok(status) = response.await.map(|it| it.status()) else { return false };
        self.refuses_bundles.fetch_or(status == StatusCode::FORBIDDEN, Relaxed);
        !status.is_server_error()
    }

    /// Tells the server of this backlog for as long as it stands.
    pub async fn keep_telling(self: Arc<Self>, backlog: BacklogNotice) {
        while self.backlog.notice() == Some(backlog) && !self.refuses_bundles.load(Relaxed) {
            self.tell(backlog).await;
            sleep(REMINDER).await;
        }
    }

    /// Tells the server that the backlog is over. It gives up once another has begun.
    pub async fn tell_end_of_backlog(self: Arc<Self>) {
        let (began, mut told) = (Instant::now(), self.told_end.lock().await);
        while let Some(end) = self.backlog.notice().filter(|notice| !notice.stands())
            && *told != Some(end)
            && !self.refuses_bundles.load(Relaxed)
        {
            if self.tell(end).await {
                *told = Some(end);
            } else if began.elapsed() < self.options.patience {
                sleep(REMINDER).await;
            } else {
                return;
            }
        }
    }

    /// What the server answers to a submission. If this is dropped early enough, the submission is not sent.
    pub async fn send(
        self: Arc<Self>,
        bytes: Bytes,
        is_held: Arc<AtomicBool>,
    ) -> Result<Answer, NodeError> {
        if bytes.len() != self.submission_len {
            return self.server.post("/v1/submissions", BINARY, bytes).await;
        }
        let (reply, answer) = oneshot::channel();
        self.enqueue(bytes, Reply { answer: reply, is_held });
        answer.await.unwrap_or(Err(NodeError::Slow))
    }

    fn enqueue(self: &Arc<Self>, bytes: Bytes, reply: Reply) {
        let start_sending = || {
            tokio::spawn(self.clone().empty());
            VecDeque::new()
        };
        self.queue.lock().get_or_insert_with(start_sending).push_back((bytes, reply));
    }

    async fn empty(self: Arc<Self>) {
        let full_bundle = (MOST_BYTES / self.submission_len).max(1);
        loop {
            let connection = self.server.connection().await;
            let most = if self.refuses_bundles.load(Relaxed) { 1 } else { full_bundle };
            let taken = self.take(if connection.is_ok() { most } else { usize::MAX });
            if taken.is_empty() {
                return;
            }
            // With no connection to be had, all that waited are dropped, and go to other servers.
            let Ok(connection) = connection else { continue };
            let (is_full, open) = (taken.len() == most, self.open_requests.fetch_add(1, Relaxed));
            tokio::spawn(self.clone().request(connection, taken));
            if !is_full {
                sleep(LONGEST_PAUSE.min(PAUSE_PER_REQUEST * (open + 1))).await;
            }
        }
    }

    fn note_round_trip(&self, sample: Duration) {
        let mut round_trip = self.round_trip.lock();
        *round_trip = Some(RoundTrip::after(*round_trip, sample));
    }

    /// Takes up to `most` submissions that are still wanted, oldest first.
    fn take(&self, most: usize) -> Vec<(Bytes, Reply)> {
        let mut queue = self.queue.lock();
        let oldest = std::iter::from_fn(|| queue.as_mut()?.pop_front());
        let taken =
            Vec::from_iter(oldest.filter(|(_, reply)| !reply.answer.is_closed()).take(most));
        if taken.is_empty() {
            *queue = None;
        }
        taken
    }

    /// Sends one request, and hands each submission its answer.
    async fn request(
        self: Arc<Self>,
        _connection: OwnedSemaphorePermit,
        taken: Vec<(Bytes, Reply)>,
    ) {
        let (submissions, replies): (Vec<_>, Vec<_>) = taken.into_iter().unzip();
        let unanswered = replies.into_iter().map(Some).collect();
        let mut replies = Replies { unanswered, grace: self.options.hedge };
        let for_the_rest = self.exchange(&submissions, &mut replies).await;
        let is_refused = submissions.len() > 1
            && for_the_rest.as_ref().is_ok_and(|answer| answer.status == StatusCode::FORBIDDEN);
        self.refuses_bundles.fetch_or(is_refused, Relaxed);
        for (bytes, reply) in submissions.into_iter().zip(replies.unanswered) {
            match reply {
                Some(reply) if is_refused => self.enqueue(bytes, reply),
                Some(reply) => drop(reply.answer.send(for_the_rest.clone())),
                None => {}
            }
        }
        self.open_requests.fetch_sub(1, Relaxed);
    }

    /// Returns the answer for the submissions that have had no frame of their own.
    async fn exchange(
        &self,
        submissions: &[Bytes],
        replies: &mut Replies,
    ) -> Result<Answer, NodeError> {
        let is_bundle = submissions.len() > 1;
        let backlog = self.backlog.notice().filter(|_| is_bundle);
        let path = if is_bundle { "/v1/bundles" } else { "/v1/submissions" };
        let began = Instant::now();
        let head = self.server.begin_submitting(path, submissions.concat().into(), backlog);
        let response = replies.while_wanted(head).await?;
        let status = response.status();
        if status == StatusCode::ACCEPTED || (is_bundle && status.is_success()) {
            self.note_round_trip(began.elapsed());
            for reply in replies.unanswered.iter().flatten() {
                reply.is_held.store(true, Relaxed);
            }
            replies
                .read_frames(&self.server, response, Instant::now() + self.options.timeout)
                .await?;
            return Err(NodeError::lie("it left a submission unanswered"));
        }
        replies.while_wanted(self.server.receipt(response)).await
    }
}

/// Those who wait for the answers of one request, in the order of their submissions.
struct Replies {
    unanswered: Vec<Option<Reply>>,
    grace: Duration,
}

impl Replies {
    /// Gives up on `step` a little after nobody waits for it any more, so that a silent server holds few
    /// connections. Giving up closes the connection, and an honest server is about to answer: hence the grace.
    async fn while_wanted<T>(
        &mut self,
        step: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        let abandoned = async {
            for reply in self.unanswered.iter_mut().flatten() {
                reply.answer.closed().await;
            }
            sleep(self.grace).await;
        };
        tokio::select! {
            biased;
            done = step => done,
            () = abandoned => Err(NodeError::Slow),
        }
    }

    async fn read_frames(
        &mut self,
        server: &Endpoint,
        mut response: Response,
        deadline: Instant,
    ) -> Result<(), NodeError> {
        let mut unread = Vec::new();
        while let Some(chunk) = self.while_wanted(by(deadline, response.chunk())).await? {
            unread.extend_from_slice(&chunk);
            let mut rest = unread.as_slice();
            while let Some((frame, after)) = Frame::read(rest) {
                self.deliver(frame).ok_or_else(|| NodeError::lie("it sent a stray frame"))?;
                rest = after;
            }
            let limit = server.receipt_limit();
            if rest.len() > limit {
                return Err(server.note_exceeded(limit));
            }
            unread.drain(..unread.len() - rest.len());
        }
        Ok(())
    }

    fn deliver(&mut self, Frame { index, status, body }: Frame) -> Option<()> {
        let status = StatusCode::from_u16(status).ok()?;
        let reply = self.unanswered.get_mut(usize::from(index))?.take()?;
        drop(reply.answer.send(Ok(Answer { status, body: Bytes::copy_from_slice(body) })));
        Some(())
    }
}

#[cfg(test)]
#[test]
fn a_quick_server_may_be_silent_for_a_round_trip_and_100_ms_and_an_uneven_one_for_the_hedge() {
    let silence_ms = |samples_ms: &[u64]| {
        let options = Options::default();
        let server = Endpoint::all(&["http://127.0.0.1:1".into()], &options).unwrap().remove(0);
        let outbox = Outbox::new(server, options, 1, Backlog::new());
        for &sample_ms in samples_ms.repeat(50).iter() {
            outbox.note_round_trip(Duration::from_millis(sample_ms));
        }
        outbox.longest_silence().as_millis()
    };
    assert_eq!([silence_ms(&[]), silence_ms(&[40]), silence_ms(&[40, 200])], [300, 140, 300]);
}
