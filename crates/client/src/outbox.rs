//! Sending submissions to one server, in bundles if there are many.
//!
//! A request takes a connection until it is answered. With one for each submission, a client that sends
//! thousands a second would open thousands of connections whenever it asked more servers, and fall behind.
//! So a submission leaves at once if none has just left, and otherwise with the others that come in a short
//! pause. A member's one ballot always travels alone. So do all, once the server has said that its operator has not
//! listed this address.
//!
//! A first copy comes with its room in the server's window. A repeat waits for room, and until the first copy has had as
//! long as this server's own requests take: a link or a board that is slow for all is no reason to repeat anything.

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_api::bundle::{BacklogNotice, Frame, MOST_BYTES};
use parmix_protocol::{Round, Submission};
use reqwest::{Response, StatusCode};
use tokio::{
    sync::{OwnedSemaphorePermit, oneshot},
    time::{Instant, sleep, timeout},
};

use crate::{
    NodeError, Options,
    backlog::Backlog,
    http::{Answer, BINARY, Endpoint, by},
    journey::{Journey, Reply},
    uplink::{Room, Uplink},
    window::{Delay, Rank},
};

/// The pause after a request is this long for each request that is open. The slower a server answers, the
/// larger its bundles are, so its connections grow only with the square root of its delay.
const PAUSE_PER_REQUEST: Duration = Duration::from_micros(500);
/// The longest pause is a small part of the hedge.
const LONGEST_PAUSE: Duration = Duration::from_millis(20);
/// How often a server is told of a backlog, in case it has restarted, and of its end until it has answered.
const REMINDER: Duration = Duration::from_secs(1);

/// A notice that has had no answer for this long may be on a connection that is lost.
const LONGEST_NOTICE: Duration = Duration::from_secs(4);
/// How often a repeat that must wait is looked at again.
const LOOK_AGAIN: Duration = Duration::from_millis(5);
/// How long the copies of a request that has failed keep their room.
const AFTER_FAILURE: Duration = Duration::from_millis(200);
/// The bounds on [`Sending::longest_hold`].
const HOLDS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(4));

/// What all of a client's outboxes share.
pub(crate) struct Sending {
    pub backlog: Arc<Backlog>,
    pub uplink: Arc<Uplink>,
    submission_len: usize,
    /// The longest that an earlier request holds a copy back, since it may be lost. It is a quarter of the closing period.
    longest_hold: Duration,
}

impl Sending {
    pub fn new(round: &Round) -> Arc<Self> {
        let closing = Duration::from_millis(round.manifest().times.closing_ms());
        Self::with(round.server_count(), Submission::len(round), closing)
    }

    fn with(servers: usize, submission_len: usize, closing: Duration) -> Arc<Self> {
        Arc::new(Self {
            backlog: Backlog::new(),
            uplink: Uplink::new(servers, MOST_BYTES / submission_len),
            submission_len,
            longest_hold: (closing / 4).clamp(HOLDS.0, HOLDS.1),
        })
    }
}

#[derive(Default)]
struct Queues {
    firsts: VecDeque<(Arc<Journey>, Room)>,
    repeats: VecDeque<Arc<Journey>>,
}

/// A copy that is about to leave.
struct Leaving {
    journey: Arc<Journey>,
    reply: Reply,
    room: Room,
}

/// How long the requests with first copies take to be acknowledged, and to be answered in full.
#[derive(Default)]
struct Delays {
    acknowledged: Delay,
    answered: Delay,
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
    number: usize,
    options: Options,
    sending: Arc<Sending>,
    /// The last end of a backlog that the server has answered. Whoever is telling it of one holds this.
    told_end: tokio::sync::Mutex<Option<BacklogNotice>>,
    /// `Some` while a task is emptying them.
    queues: Mutex<Option<Queues>>,
    requests: AtomicU64,
    open_requests: AtomicU32,
    refuses_bundles: AtomicBool,
    round_trip: Mutex<Option<RoundTrip>>,
    delays: Mutex<Delays>,
}

impl Outbox {
    pub fn new(
        server: Endpoint,
        number: usize,
        options: Options,
        sending: Arc<Sending>,
    ) -> Arc<Self> {
        let (queues, open_requests, refuses_bundles, round_trip) = Default::default();
        Arc::new(Self {
            server,
            number,
            options,
            sending,
            told_end: Default::default(),
            queues,
            requests: AtomicU64::new(0),
            open_requests,
            refuses_bundles,
            round_trip,
            delays: Mutex::default(),
        })
    }

    /// For how long the server may be silent before others are asked. A busy one gets longer, since hedges would only
    /// add to the load.
    pub fn longest_silence(&self) -> Duration {
        let hedge = self.options.hedge;
        let usual = self.round_trip.lock().map_or(hedge, |it| it.mean + 4 * it.deviation);
        hedge.min(usual.saturating_add(hedge / 3))
    }

    fn notice(&self) -> Option<BacklogNotice> {
        Some(self.sending.backlog.notice()?.0)
    }

    /// Sends the latest notice in an empty bundle, and returns whether the server has answered. It waits for no free
    /// connection, since a client with a backlog has none.
    async fn tell(&self) -> bool {
        let notice = self.sending.backlog.notice();
        let response = self.server.begin_submitting("/v1/bundles", Bytes::new(), notice);
        let Ok(Ok(response)) = timeout(LONGEST_NOTICE, response).await else { return false };
        self.refuses_bundles.fetch_or(response.status() == StatusCode::FORBIDDEN, Relaxed);
        !response.status().is_server_error()
    }

    /// Tells the server of a backlog for as long as it stands, or of its end until the server has answered.
    pub async fn tell_of_backlog(self: Arc<Self>) {
        let Some(notice) = self.notice() else { return };
        let is_news = || self.notice() == Some(notice) && !self.refuses_bundles.load(Relaxed);
        if notice.stands() {
            while is_news() {
                self.tell().await;
                sleep(REMINDER).await;
            }
            return;
        }
        let (began, mut told) = (Instant::now(), self.told_end.lock().await);
        while is_news() && *told != Some(notice) {
            if self.tell().await {
                *told = Some(notice);
            } else if began.elapsed() < self.options.patience {
                sleep(REMINDER).await;
            } else {
                return;
            }
        }
    }

    /// What the server answers to a ballot. Its first copy brings its `room`. If this is dropped early enough, the copy
    /// is not sent.
    pub async fn send(
        self: Arc<Self>,
        journey: Arc<Journey>,
        room: Option<Room>,
    ) -> Result<Answer, NodeError> {
        if journey.bytes.len() != self.sending.submission_len {
            drop(room);
            return self.server.post("/v1/submissions", BINARY, journey.bytes.clone()).await;
        }
        let (reply, answer) = oneshot::channel();
        self.enqueue(journey.clone(), reply, room);
        // There is no answer if a later request has taken the copy over.
        let answer = answer.await.map_err(|_| NodeError::Slow)?;
        journey.is_rebuffed.store(true, Relaxed);
        answer
    }

    fn enqueue(self: &Arc<Self>, journey: Arc<Journey>, reply: Reply, room: Option<Room>) {
        let start_sending = || {
            tokio::spawn(self.clone().empty());
            Queues::default()
        };
        if journey.wait_at(self.number, reply) {
            let mut queues = self.queues.lock();
            let queues = queues.get_or_insert_with(start_sending);
            match room {
                Some(room) => queues.firsts.push_back((journey, room)),
                None => queues.repeats.push_back(journey),
            }
        }
    }

    async fn empty(self: Arc<Self>) {
        let full_bundle = (MOST_BYTES / self.sending.submission_len).max(1);
        loop {
            let connection = self.server.connection().await;
            let most = if self.refuses_bundles.load(Relaxed) { 1 } else { full_bundle };
            let Some(taken) = self.take(if connection.is_ok() { most } else { usize::MAX }) else {
                return;
            };
            if taken.is_empty() {
                drop(connection);
                sleep(LOOK_AGAIN).await;
                continue;
            }
            let Ok(connection) = connection else {
                // With no connection to be had, all that waited go to other servers.
                taken.into_iter().for_each(|copy| drop(copy.reply.send(Err(NodeError::Slow))));
                continue;
            };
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

    /// Whether the ballot's first copy has had its time, by what this server's requests take. A liar can so delay only
    /// the copies that are meant for itself.
    fn is_due(&self, journey: &Journey, now: Instant) -> bool {
        let Delays { acknowledged, answered } = &*self.delays.lock();
        let usual = if journey.is_held() { answered } else { acknowledged }.current(now);
        journey.is_rebuffed.load(Relaxed)
            || now - journey.began >= self.sending.longest_hold.min(usual * 3 / 2)
    }

    /// Takes up to `most` copies that are still wanted and may leave, first copies ahead. `None` ends the task: none is left.
    fn take(&self, most: usize) -> Option<Vec<Leaving>> {
        let (mut slot, mut taken, now) = (self.queues.lock(), Vec::new(), Instant::now());
        let Queues { firsts, repeats } = slot.as_mut()?;
        while taken.len() < most
            && let Some((journey, room)) = firsts.pop_front()
        {
            taken.extend(journey.leave(self.number).map(|reply| Leaving { journey, reply, room }));
        }
        while taken.len() < most
            && let Some(journey) = repeats.front().cloned()
        {
            let room = || self.sending.uplink.room_for_repeat(self.number);
            let room = self.is_due(&journey, now).then(room).flatten();
            if room.is_none() && journey.is_wanted_at(self.number) {
                break;
            }
            repeats.pop_front();
            let leaving = journey.leave(self.number).zip(room);
            taken.extend(leaving.map(|(reply, room)| Leaving { journey, reply, room }));
        }
        if taken.is_empty() && repeats.is_empty() {
            *slot = None;
            return None;
        }
        Some(taken)
    }

    /// Sends one request, and hands each submission its answer.
    async fn request(self: Arc<Self>, connection: OwnedSemaphorePermit, taken: Vec<Leaving>) {
        let number = self.requests.fetch_add(1, Relaxed);
        let firsts = taken.iter().take_while(|copy| copy.room.rank == Rank::First).count();
        if firsts > 0 {
            let (mut delays, now) = (self.delays.lock(), Instant::now());
            delays.acknowledged.begin(number, now);
            delays.answered.begin(number, now);
        }
        let (mut journeys, mut rooms, mut unanswered) = (Vec::new(), Vec::new(), Vec::new());
        for Leaving { journey, reply, room } in taken {
            journeys.push(journey);
            rooms.push(room);
            unanswered.push(Some(reply));
        }
        let mut replies = Replies { unanswered, grace: self.options.hedge };
        let for_the_rest = self.exchange(number, &journeys, &mut rooms, &mut replies).await;
        drop(connection);
        let status = for_the_rest.as_ref().ok().map(|answer| answer.status);
        let is_refused = journeys.len() > 1 && status == Some(StatusCode::FORBIDDEN);
        if is_refused && !self.refuses_bundles.swap(true, Relaxed) {
            tracing::warn!(
                server = self.server.url,
                "this server does not list this sender in `bundles_from`, and so will not wait for its backlog"
            );
        }
        let has_failed = status.is_none_or(|status| status.is_server_error());
        // A repeat is given up whenever another server is quicker, which says nothing against this one.
        let unanswered = replies.unanswered.iter().take(firsts).flatten().count();
        let failed = if has_failed { unanswered } else { 0 };
        self.note_end(number, failed);
        for (journey, reply) in journeys.into_iter().zip(replies.unanswered) {
            match reply {
                Some(reply) if is_refused => self.enqueue(journey, reply, rooms.pop()),
                Some(reply) => drop(reply.send(for_the_rest.clone())),
                None => {}
            }
        }
        self.open_requests.fetch_sub(1, Relaxed);
        // A server that fails at once would otherwise get the whole line, one window after another.
        if has_failed && !rooms.is_empty() {
            sleep(AFTER_FAILURE).await;
        }
    }

    fn note_end(&self, request: u64, unanswered: usize) {
        let mut delays = self.delays.lock();
        delays.acknowledged.abandon(request);
        if unanswered == 0 {
            return delays.answered.finish(request, Instant::now());
        }
        delays.answered.abandon(request);
        drop(delays);
        self.sending.uplink.update(self.number, |window| window.note_unanswered(unanswered));
    }

    /// Returns the answer for the submissions that have had no frame of their own. It gives their `rooms` back once they
    /// have arrived, or may be lost.
    async fn exchange(
        &self,
        request: u64,
        journeys: &[Arc<Journey>],
        rooms: &mut Vec<Room>,
        replies: &mut Replies,
    ) -> Result<Answer, NodeError> {
        let (is_bundle, Sending { backlog, uplink, longest_hold, .. }) =
            (journeys.len() > 1, &*self.sending);
        let backlog = backlog.notice().filter(|_| is_bundle);
        let path = if is_bundle { "/v1/bundles" } else { "/v1/submissions" };
        let body = Vec::from_iter(journeys.iter().map(|it| it.bytes.as_ref())).concat();
        let began = Instant::now();
        let response = {
            let head = self.server.begin_submitting(path, body.into(), backlog);
            let mut head = pin!(replies.while_wanted(head));
            match timeout(*longest_hold, &mut head).await {
                Ok(response) => response?,
                Err(_) => {
                    uplink.update(self.number, |window| window.note_unanswered(rooms.len()));
                    rooms.clear();
                    head.await?
                }
            }
        };
        let status = response.status();
        if status != StatusCode::FORBIDDEN && !status.is_server_error() {
            self.delays.lock().acknowledged.finish(request, Instant::now());
            uplink.update(self.number, |it| it.note_acknowledged(rooms.len(), began.elapsed()));
            rooms.clear();
        }
        if status == StatusCode::ACCEPTED || (is_bundle && status.is_success()) {
            self.note_round_trip(began.elapsed());
            for journey in journeys {
                journey.is_held.store(true, Relaxed);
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

#[cfg(test)]
#[test]
fn a_quick_server_may_be_silent_for_a_round_trip_and_100_ms_and_an_uneven_one_for_the_hedge() {
    let silence_ms = |samples_ms: &[u64]| {
        let options = Options::default();
        let server = Endpoint::all(&["http://127.0.0.1:1".into()], &options).unwrap().remove(0);
        let outbox = Outbox::new(server, 0, options, Sending::with(1, 1, Duration::ZERO));
        for &sample_ms in samples_ms.repeat(50).iter() {
            outbox.note_round_trip(Duration::from_millis(sample_ms));
        }
        outbox.longest_silence().as_millis()
    };
    assert_eq!([silence_ms(&[]), silence_ms(&[40]), silence_ms(&[40, 200])], [300, 140, 300]);
}
