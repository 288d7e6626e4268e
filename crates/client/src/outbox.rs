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
use parmix_api::bundle::{Frame, MOST_BYTES};
use reqwest::{Response, StatusCode};
use tokio::{
    sync::{OwnedSemaphorePermit, oneshot},
    time::{Instant, sleep},
};

use crate::{
    NodeError, Options,
    http::{Answer, Endpoint, by},
};

const BINARY: &str = "application/octet-stream";
/// The pause after a request is this long for each request that is open. The slower a server answers, the
/// larger its bundles are, so its connections grow only with the square root of its delay.
const PAUSE_PER_REQUEST: Duration = Duration::from_micros(500);
/// The longest pause is a small part of the hedge.
const LONGEST_PAUSE: Duration = Duration::from_millis(20);

type Reply = oneshot::Sender<Result<Answer, NodeError>>;

/// The submissions that wait to be sent to one server.
pub(crate) struct Outbox {
    server: Endpoint,
    options: Options,
    submission_len: usize,
    /// `Some` while a task is emptying it.
    queue: Mutex<Option<VecDeque<(Bytes, Reply)>>>,
    open_requests: AtomicU32,
    refuses_bundles: AtomicBool,
}

impl Outbox {
    pub fn new(server: Endpoint, options: Options, submission_len: usize) -> Arc<Self> {
        let (queue, open_requests, refuses_bundles) = Default::default();
        Arc::new(Self { server, options, submission_len, queue, open_requests, refuses_bundles })
    }

    /// What the server answers to a submission. If this is dropped early enough, the submission is not sent.
    pub async fn send(self: Arc<Self>, bytes: Bytes) -> Result<Answer, NodeError> {
        if bytes.len() != self.submission_len {
            return self.server.post("/v1/submissions", BINARY, bytes).await;
        }
        let (reply, answer) = oneshot::channel();
        self.enqueue(bytes, reply);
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

    /// Takes up to `most` submissions that are still wanted, oldest first.
    fn take(&self, most: usize) -> Vec<(Bytes, Reply)> {
        let mut queue = self.queue.lock();
        let oldest = std::iter::from_fn(|| queue.as_mut()?.pop_front());
        let taken = Vec::from_iter(oldest.filter(|(_, reply)| !reply.is_closed()).take(most));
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
                Some(reply) => drop(reply.send(for_the_rest.clone())),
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
        let path = if is_bundle { "/v1/bundles" } else { "/v1/submissions" };
        let head = self.server.begin_post(path, BINARY, submissions.concat().into());
        let response = replies.while_wanted(head).await?;
        if is_bundle && response.status().is_success() {
            replies
                .read_frames(&self.server, response, Instant::now() + self.options.timeout)
                .await?;
            return Err(NodeError::lie("it left a submission of a bundle unanswered"));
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
                reply.closed().await;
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
        drop(reply.send(Ok(Answer { status, body: Bytes::copy_from_slice(body) })));
        Some(())
    }
}
