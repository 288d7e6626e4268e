//! Sending the ballot, until there is a checked receipt or T+1 servers have signed the same refusal.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use hyper::StatusCode;
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{Reason, Refusal, Signed, Submission};
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    network::Reply,
    page::{Page, jitter},
};

const HEDGE: Duration = Duration::from_millis(500);
const LATEST_HEDGE: Duration = Duration::from_secs(1);
/// This close to the cutoff, on either side, T+1 requests are kept open.
const CLOSING: Duration = Duration::from_millis(1500);
/// This long before the cutoff, pauses become short.
const HURRY: Duration = Duration::from_secs(5);
const HURRY_DIVISOR: u32 = 8;
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// The pause while T+1 requests are open.
const WAITING_PAUSE: Duration = Duration::from_secs(16);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// How a ballot ends.
pub enum Verdict {
    /// The receipt's bytes, checked.
    Receipt(Bytes),
    Refused(Reason),
}

/// Which servers have been asked for one ballot, and when the next is due.
struct Sending<'a> {
    page: &'a Page<'a>,
    cast: Instant,
    /// None if the look-ups found the servers busy. The page then asks one server after each pause, and no more.
    hedge_at: Option<Instant>,
    /// The place in the member's order of the next server to ask.
    next: usize,
    asked: BTreeSet<usize>,
    open: BTreeSet<usize>,
    latest_request: Instant,
    /// The random factor of the pause after that.
    jitter: f64,
    /// Whether a server has refused for the first time since then.
    has_new_refusal: bool,
    /// How many different servers must have been asked by now.
    wanted: usize,
    refusers: BTreeMap<Reason, BTreeSet<ServerId>>,
}

/// Like the page, this never gives up.
pub async fn send(page: &Page<'_>, bytes: &Bytes) -> Verdict {
    let post = async |server| {
        let request = page.network.fetch(server, "/v1/submissions", Some(bytes));
        (server, timeout(REQUEST_TIMEOUT, request).await.unwrap_or_else(|late| Err(late.into())))
    };
    let (mut sending, mut open) = (Sending::new(page), FuturesUnordered::new());
    loop {
        let now = Instant::now();
        while sending.is_due(now)
            && let Some(server) = sending.take_next(now)
        {
            open.push(post(server));
        }
        tokio::select! {
            Some((server, reply)) = open.next() => {
                sending.open.remove(&server);
                match reply.and_then(|reply| sending.judge(bytes, reply)) {
                    Ok(verdict) => return verdict,
                    // No page makes such bytes, and a server may hang up on them without signing a refusal.
                    Err(_) if bytes.len() > Submission::len(&page.site.round) => {
                        return Verdict::Refused(Reason::Malformed);
                    }
                    Err(_) => sending.note_failure(),
                }
            }
            () = sleep_until(sending.next_timer(now)) => {}
        }
    }
}

impl<'a> Sending<'a> {
    fn new(page: &'a Page<'a>) -> Self {
        let cast = Instant::now();
        let hedge = page.answer_took.get().map_or(LATEST_HEDGE, |took| HEDGE + took / 2);
        Self {
            page,
            cast,
            hedge_at: (page.failed_look_ups.get() < 2).then(|| cast + hedge.min(LATEST_HEDGE)),
            next: page.start.get(),
            asked: BTreeSet::new(),
            open: BTreeSet::new(),
            latest_request: cast,
            jitter: 1.0,
            has_new_refusal: false,
            wanted: 1,
            refusers: BTreeMap::new(),
        }
    }

    fn threshold(&self) -> usize {
        self.page.site.round.threshold()
    }

    fn servers(&self) -> usize {
        self.page.site.round.server_count()
    }

    /// Whether one more server must be asked now.
    fn is_due(&self, now: Instant) -> bool {
        let asked = self.asked.len();
        let hedges = asked < self.threshold() && self.hedge_at.is_some_and(|at| now >= at);
        let is_closing = self.closing_spans().any(|(from, until)| from <= now && now <= until);
        let widens = is_closing && self.open.len() < self.threshold() && asked < self.servers();
        self.has_new_refusal
            || asked < self.wanted
            || hedges
            || widens
            || self.pause_end().is_some_and(|end| now >= end)
    }

    /// The next server that has no request open, if there is one.
    fn take_next(&mut self, now: Instant) -> Option<usize> {
        let is_free = |&place: &usize| !self.open.contains(&self.page.server_at(place));
        let place = (self.next..self.next + self.servers()).find(is_free)?;
        let server = self.page.server_at(place);
        self.next = place + 1;
        self.asked.insert(server);
        self.open.insert(server);
        self.latest_request = now;
        (self.jitter, self.has_new_refusal) = (jitter(), false);
        Some(server)
    }

    fn note_failure(&mut self) {
        if self.hedge_at.is_some() && self.asked.len() < self.threshold() {
            self.wanted = self.wanted.max(self.asked.len() + 1);
        }
    }

    /// The manifest's cutoff, and the extended one.
    fn cutoffs(&self) -> [Instant; 2] {
        let site = self.page.site;
        [site.instant(site.round.manifest().times.cutoff_ms), self.page.cutoff()]
    }

    /// The spans around a cutoff that this ballot was cast in, or just before.
    fn closing_spans(&self) -> impl Iterator<Item = (Instant, Instant)> {
        let spans = self.cutoffs().map(|cutoff| (cutoff - CLOSING, cutoff + CLOSING));
        spans.into_iter().filter(|&(from, _)| self.cast + LATEST_HEDGE > from)
    }

    /// When the pause after the latest request ends, once there are pauses.
    fn pause_end(&self) -> Option<Instant> {
        if self.hedge_at.is_some() && self.asked.len() < self.threshold() {
            return None;
        }
        // With T+1 requests open, one is with an honest server, and there is no need to hurry.
        if self.open.len() >= self.threshold() {
            return Some(self.latest_request + WAITING_PAUSE.mul_f64(self.jitter));
        }
        let age = self.latest_request - self.cast;
        let pause = age.clamp(SHORTEST_PAUSE, LONGEST_PAUSE).mul_f64(self.jitter);
        let mut end = self.latest_request + pause;
        for cutoff in self.cutoffs() {
            if self.latest_request < cutoff {
                end = end.min(self.latest_request.max(cutoff - HURRY) + pause / HURRY_DIVISOR);
            }
        }
        Some(end)
    }

    /// The next moment after `now` at which a request may fall due though no server has answered.
    fn next_timer(&self, now: Instant) -> Instant {
        let closings = self.closing_spans().map(|(from, _)| from);
        let timers = closings.chain(self.hedge_at).chain(self.pause_end());
        timers.filter(|&at| at > now).min().unwrap_or(now + REQUEST_TIMEOUT)
    }

    /// Fails unless this reply settles the ballot.
    fn judge(&mut self, bytes: &Bytes, reply: Reply) -> Result<Verdict> {
        let site = self.page.site;
        if reply.status != StatusCode::UNPROCESSABLE_ENTITY {
            let receipt = site.check_receipt(&reply.body)?;
            let is_submission = Submission::parse(&site.round, bytes.clone()).is_ok();
            ensure!(is_submission && receipt.entry == *bytes, "the receipt is for other bytes");
            return Ok(Verdict::Receipt(reply.body));
        }
        let refusal: Signed<Refusal> = serde_json::from_slice(&reply.body)?;
        refusal.check(&site.round)?;
        let Refusal { submission, reason } = refusal.body;
        ensure!(submission == Digest::of(bytes), "the refusal is for other bytes");
        self.has_new_refusal |=
            !self.refusers.values().any(|servers| servers.contains(&refusal.server));
        let refusers = self.refusers.entry(reason).or_default();
        refusers.insert(refusal.server);
        let agreeing = refusers.len();
        if agreeing >= 2 {
            self.wanted = self.servers();
        }
        ensure!(agreeing >= self.threshold(), "those who refuse may all be lying");
        Ok(Verdict::Refused(reason))
    }
}
