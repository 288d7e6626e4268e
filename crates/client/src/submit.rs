//! Sending one submission to the servers until there is an answer that can be checked.
//!
//! The client asks one server, and then keeps T+1 requests open, so that one of them is with an honest
//! server. Section 3.6 of the specification gives the timing.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{Reason, Receipt, Refusal, Signed, Submission, chain::Inclusion};
use reqwest::StatusCode;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{
    backoff::Backoff,
    client::Client,
    error::{Failures, NodeError},
    http::{Answer, Endpoint},
};

const MAX_CERTIFIED: usize = 1 << 14;

/// What became of a submission.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// These very bytes are on the board. The receipt checks offline.
    Receipt(Receipt),
    /// They never will be: T+1 servers signed this reason, or the client sees it for itself.
    Refused(Reason),
    /// They may or may not be. Send the same bytes again later.
    Unknown(Failures),
}

/// The requests for one submission.
struct Delivery<'a> {
    client: &'a Client,
    bytes: &'a Bytes,
    /// The server that is asked first.
    first: ServerId,
    /// The servers with no open request, the next to be asked first.
    idle: VecDeque<Target>,
    open: FuturesUnordered<BoxFuture<'static, Reply>>,
    /// The time from which the cutoff is near or past, and T+1 servers are asked at once.
    closing: Instant,
    /// The time of day at which the client began to send this submission.
    began_ms: u64,
    /// Whether the client has begun to keep T+1 requests open.
    is_hedged: bool,
    refusers: BTreeMap<Reason, BTreeSet<ServerId>>,
    /// Whether the client has looked for a flaw itself, which takes as long as a server's check.
    examined: bool,
    backoff: Backoff<'a>,
    failures: Failures,
}

/// A server, and when it may next be asked.
struct Target {
    server: ServerId,
    not_before: Instant,
    tries: u32,
}

struct Reply {
    target: Target,
    answer: Result<Answer, NodeError>,
    took: Duration,
}

impl Client {
    /// Sends `bytes` to `first`, and to the servers after it, until the outcome is certain or
    /// [`Options::patience`](crate::Options::patience) runs out.
    pub async fn submit(&self, bytes: Bytes, first: ServerId) -> Outcome {
        let give_up = Instant::now() + self.0.options.patience;
        let Ok(_permit) = timeout_at(give_up, self.0.under_way.acquire()).await else {
            return Outcome::Unknown(Failures::default());
        };
        let (round, now, began_ms) = (self.round(), Instant::now(), self.now_ms());
        let ring: Vec<_> = round.servers().collect();
        let servers = ring.iter().cycle().skip(first.index()).take(ring.len());
        let [jitter, ..] = Digest::of(&bytes).0;
        let mut delivery = Delivery {
            client: self,
            bytes: &bytes,
            first,
            idle: servers.map(|&server| Target { server, not_before: now, tries: 0 }).collect(),
            open: FuturesUnordered::new(),
            closing: now + self.until_closing(began_ms).min(self.0.options.patience),
            began_ms,
            is_hedged: false,
            refusers: BTreeMap::new(),
            examined: false,
            backoff: Backoff::new(round.threshold(), self.0.options.retry, jitter, now),
            failures: Failures::default(),
        };
        let outcome = timeout_at(give_up, delivery.run()).await;
        outcome.unwrap_or(Outcome::Unknown(delivery.failures))
    }

    pub(crate) fn now_ms(&self) -> u64 {
        let now = (self.0.options.clock)().duration_since(SystemTime::UNIX_EPOCH);
        now.unwrap_or_default().as_millis() as u64
    }

    pub(crate) fn until_closing(&self, now_ms: u64) -> Duration {
        let left_ms = self.round().manifest().times.cutoff_ms.saturating_sub(now_ms);
        let closing = self.0.options.closing / if self.0.clock.is_confirmed() { 3 } else { 1 };
        Duration::from_millis(left_ms).saturating_sub(closing)
    }

    fn check_receipt(
        &self,
        bytes: &Bytes,
        sent_ms: u64,
        answer: &[u8],
    ) -> Result<Receipt, NodeError> {
        let receipt = Receipt::from_bytes(answer).map_err(NodeError::lie)?;
        if receipt.entry != *bytes || Submission::parse(self.round(), bytes.clone()).is_err() {
            return Err(NodeError::lie("the receipt is not for this submission"));
        }
        receipt.inclusion.verify_path(bytes).map_err(NodeError::lie)?;

        // The cache key covers the certificate as well as the header: a receipt for a header known to be final
        // is still useless to its owner if its own certificate is false.
        let Inclusion { header, finality, .. } = &receipt.inclusion;
        let name = Digest::of(&borsh::to_vec(&(header, finality)).map_err(NodeError::lie)?);
        if !self.0.certified.lock().contains(&name) {
            finality.verify(self.round().committee(), header).map_err(NodeError::lie)?;
            let mut certified = self.0.certified.lock();
            if certified.len() >= MAX_CERTIFIED {
                certified.clear();
            }
            certified.insert(name);
            self.0.clock.note_block(header.height, header.time_ms, sent_ms);
        }
        Ok(receipt)
    }

    /// What is wrong with `bytes` that shows without the roll or the board.
    fn evident_flaw(&self, bytes: &Bytes) -> Option<Reason> {
        match Submission::parse(self.round(), bytes.clone()) {
            Ok(submission) => submission.check_proof(self.round(), self.0.key.get()?).err(),
            Err(reason) => Some(reason),
        }
    }
}

impl<'a> Delivery<'a> {
    async fn run(&mut self) -> Outcome {
        let (shared, began) = (&self.client.0, Instant::now());
        let threshold = shared.round.threshold();
        // How many servers should have the submission.
        let mut width = 1;
        // Whether servers that refused count towards `width`. They do while the open requests may still bring
        // the refusals to T+1.
        let mut awaits_refusals = true;
        loop {
            let hedge_at = self.closing.min(began + shared.hedge.after_asking(self.first));
            let now = Instant::now();
            self.is_hedged |= now >= hedge_at;
            width = width.max(if self.is_hedged { threshold } else { 1 });
            let alike = self.refusers.values().map(BTreeSet::len).max();
            let refusals = alike.filter(|_| self.is_hedged && awaits_refusals).unwrap_or(0);
            while self.open.len() + refusals < width && self.ask_next() {}
            let wake_at = match (self.is_hedged, refusals) {
                // The hedge delay may shrink during the wait, so look again soon.
                (false, _) => hedge_at.min(now + shared.options.hedge),
                (true, 0) => self.widen_at(now),
                (true, _) => now + shared.hedge.current(),
            };
            match timeout_at(wake_at, self.open.next()).await {
                Ok(Some(reply)) => {
                    if let Some(outcome) = self.read(reply) {
                        return outcome;
                    }
                }
                Err(_) if refusals > 0 => {
                    awaits_refusals = false;
                    self.ask_all_untried();
                }
                Err(_) if self.is_hedged => width = self.open.len() + 1,
                _ => {}
            }
        }
    }

    /// When one more request is opened, if no answer comes.
    fn widen_at(&self, now: Instant) -> Instant {
        let (options, from) = (&self.client.0.options, now.max(self.backoff.quiet_until()));
        let usual = from + options.retry;
        match options.closing_retry {
            Some(wait) if self.has_untried() => usual.min(from.max(self.closing) + wait),
            _ => usual,
        }
    }

    fn has_untried(&self) -> bool {
        self.idle.front().is_some_and(|target| target.tries == 0)
    }

    fn ask_all_untried(&mut self) {
        while self.has_untried() {
            self.ask_next();
        }
    }

    /// Opens a request to the next idle server, if there is one.
    fn ask_next(&mut self) -> bool {
        let Some(target) = self.idle.pop_front() else { return false };
        if let Some(server) = self.endpoint(&target) {
            self.failures.0.entry(server.url.clone()).or_insert(NodeError::Slow);
        }
        // A busy server has not accepted the submission. So near the cutoff, the backoff does not delay the
        // first request to any server.
        let latest = if target.tries == 0 { self.closing } else { self.backoff.quiet_until() };
        let not_before = target.not_before.max(self.backoff.quiet_until().min(latest));
        let Some(outbox) = self.client.0.outboxes.get(target.server.index()) else { return false };
        let answer = outbox.clone().send(self.bytes.clone());
        let request = async move {
            if not_before > Instant::now() {
                sleep_until(not_before).await;
            }
            let began = Instant::now();
            let answer = answer.await;
            Reply { target, answer, took: began.elapsed() }
        };
        self.open.push(request.boxed());
        true
    }

    /// The outcome, if this reply settles it.
    fn read(&mut self, Reply { mut target, answer, took }: Reply) -> Option<Outcome> {
        let url = &self.endpoint(&target)?.url;
        // Each pass over the servers is slower than the last, even if they fail at once.
        let pause = self.client.0.options.retry / (8 >> target.tries.min(3));
        (target.not_before, target.tries) = (Instant::now() + pause, target.tries + 1);
        let server = target.server;
        self.idle.push_back(target);
        match answer.and_then(|answer| self.judge(&answer)) {
            Ok(outcome) => {
                if matches!(outcome, Outcome::Receipt(_)) {
                    self.client.0.hedge.record(server, self.first, took);
                }
                Some(outcome)
            }
            // A server may hang up on bytes that are too long, and so cannot say why.
            Err(_) if self.bytes.len() > Submission::len(self.client.round()) => {
                Some(Outcome::Refused(Reason::Malformed))
            }
            Err(error) => {
                if matches!(error, NodeError::Slow | NodeError::Declined { status: 503, .. }) {
                    self.backoff.note_overloaded(url, Instant::now());
                }
                self.failures.note(url, error);
                None
            }
        }
    }

    fn endpoint(&self, target: &Target) -> Option<&'a Endpoint> {
        self.client.endpoint(target.server.into()).ok()
    }

    fn judge(&mut self, answer: &Answer) -> Result<Outcome, NodeError> {
        if answer.status.is_success() {
            return self
                .client
                .check_receipt(self.bytes, self.began_ms, &answer.body)
                .map(Outcome::Receipt);
        }
        let refusal = (answer.status == StatusCode::UNPROCESSABLE_ENTITY)
            .then(|| serde_json::from_slice::<Signed<Refusal>>(&answer.body));
        // A server that says "closed" has found no flaw, and many clients may hear that at once.
        let is_closed = matches!(&refusal, Some(Ok(it)) if it.body.reason == Reason::Closed);
        if answer.status.is_client_error()
            && !is_closed
            && !std::mem::replace(&mut self.examined, true)
            && let Some(reason) = self.client.evident_flaw(self.bytes)
        {
            return Ok(Outcome::Refused(reason));
        }
        let refusal = refusal.ok_or_else(|| answer.declined())?.map_err(NodeError::lie)?;
        refusal.check(self.client.round()).map_err(NodeError::lie)?;
        let Refusal { submission, reason } = refusal.body;
        if submission != Digest::of(self.bytes) {
            return Err(NodeError::lie("the refusal is not for this submission"));
        }
        let refusers = self.refusers.entry(reason).or_default();
        let is_new = refusers.insert(refusal.server);
        if refusers.len() >= self.client.round().threshold() {
            return Ok(Outcome::Refused(reason));
        }
        // One refusal may be a lie, and the next server may give a receipt. After two, the rest are asked at
        // once, so that silent servers cannot delay reaching T+1.
        if is_new && refusers.len() == 2 && !self.is_hedged {
            self.ask_all_untried();
        }
        Err(NodeError::Declined { status: answer.status.as_u16(), message: reason.to_string() })
    }
}
