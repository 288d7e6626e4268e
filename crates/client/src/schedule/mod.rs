//! When a ballot or a look-up goes to which server: the first table of `docs/spec-clients.md`.
//!
//! A [`Schedule`] has no socket, clock or source of randomness. Its times are milliseconds since its first request.

mod run;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::{Round, manifest::DEFAULT_CLOSING_MS};

pub use run::Heard;

/// How much longer a ballot waits for a server that holds it. A third of this is how long a server may be silent,
/// beyond a round trip.
pub const BALLOT_HEDGE_MS: i64 = 300;
/// The hedge for a look-up, which begins with a handshake. It is also the longest for a ballot.
pub const LOOK_UP_HEDGE_MS: i64 = 1000;
const FIRST_PAUSE_MS: i64 = 1000;
const LONGEST_PAUSE_MS: i64 = 4000;
/// The same for a [sparing](Schedule::sparing) schedule. With longer ones, ports idle at the end of a backlog.
pub const LONGEST_SPARING_PAUSE_MS: i64 = 10_000;
/// Each random number is below this.
pub const RANDOM_RANGE: u16 = 1000;

/// What a schedule is made from.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Every server once, in the order of asking.
    pub order: Vec<ServerId>,
    /// T + 1.
    pub threshold: usize,
    /// The closing period.
    pub closing_ms: i64,
    /// How long the first server has to answer before more are asked.
    pub hedge_ms: i64,
}

/// A request to make now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// Requests are numbered from 0.
    pub number: usize,
    /// Whom to ask.
    pub server: ServerId,
    /// An open request that this one replaces, and which must be cancelled.
    pub replaces: Option<usize>,
}

/// The requests for one question, whose refusals have reasons of type `R`.
#[derive(Debug)]
pub struct Schedule<R> {
    /// The server that was asked least lately is at the front.
    queue: VecDeque<ServerId>,
    threshold: usize,
    hedge_ms: i64,
    /// What is added to the hedge, since a server has said that it holds the ballot.
    grace_ms: i64,
    is_sparing: bool,
    longest_ms: i64,
    short_ms: i64,
    close_ms: Option<i64>,
    /// The number and the server of each open request, oldest first.
    open: Vec<(usize, ServerId)>,
    made: usize,
    /// How many requests must have been made by now, whatever the time.
    wanted: usize,
    /// The time from which the next pause runs.
    last_ms: i64,
    random: i64,
    refusers: BTreeMap<R, BTreeSet<ServerId>>,
    sweep: Sweep<R>,
}

/// Asking all servers at once, so that silent ones cannot delay a refusal.
#[derive(Debug)]
enum Sweep<R> {
    NotCalledFor,
    Due { at_ms: i64, reason: R },
    Done,
}

impl Plan {
    /// The plan of `member`, who begins at the server `first`.
    pub fn new(round: &Round, member: MemberId, first: ServerId, hedge_ms: i64) -> Self {
        let closing_ms = match round.manifest().times.closing_ms() {
            0 => DEFAULT_CLOSING_MS,
            closing_ms => closing_ms,
        };
        Self {
            order: order(member, first, round.server_count()),
            threshold: round.threshold(),
            closing_ms: closing_ms.try_into().unwrap_or(i64::MAX),
            hedge_ms,
        }
    }
}

impl<R: Ord + Clone> Schedule<R> {
    /// A schedule with no close, whose first request is due at 0.
    pub fn new(Plan { order, threshold, closing_ms, hedge_ms }: Plan) -> Self {
        // Even a client whose clock is slow asks an honest server in every period.
        let longest_ms = (closing_ms / threshold.max(1) as i64).clamp(1, LONGEST_PAUSE_MS);
        // One pass over the servers leaves a fifth of a half period for the last request to arrive.
        let short_ms = closing_ms.saturating_mul(2) / (5 * order.len().max(1) as i64);
        Self {
            queue: order.into(),
            threshold,
            hedge_ms,
            grace_ms: 0,
            is_sparing: false,
            longest_ms,
            short_ms: short_ms.clamp(1, longest_ms),
            close_ms: None,
            open: Vec::new(),
            made: 0,
            wanted: 1,
            last_ms: 0,
            random: 0,
            refusers: BTreeMap::new(),
            sweep: Sweep::NotCalledFor,
        }
    }

    /// Has it call one new server at a time, a hedge apart, and pause for longer after the first T + 1. This is for a
    /// question that one answer can end, which in an overload must win one handshake and no more. It is not for a ballot.
    #[must_use]
    pub fn sparing(self) -> Self {
        Self { is_sparing: true, ..self }
    }

    /// Puts the hedge off by so long. A liar can say that it holds a ballot too, so nothing else changes.
    pub fn set_grace(&mut self, grace_ms: i64) {
        self.grace_ms = grace_ms;
    }

    /// Sets or moves the close. It is negative if it came before the first request.
    pub fn set_close(&mut self, close_ms: i64) {
        self.close_ms = Some(close_ms);
    }

    /// The server whose turn it is.
    pub fn next_server(&self) -> Option<ServerId> {
        self.queue.front().copied()
    }

    /// Whether `server` has a request open.
    pub fn awaits(&self, server: ServerId) -> bool {
        self.open.iter().any(|&(_, asked)| asked == server)
    }

    /// The requests that are due. Call this after each event, and at [`wake_ms`](Self::wake_ms).
    /// `random` gives numbers below [`RANDOM_RANGE`].
    pub fn poll(&mut self, now_ms: i64, mut random: impl FnMut() -> u16) -> Vec<Request> {
        let mut requests = Vec::new();
        while (self.made < self.wanted || self.due_ms() <= now_ms)
            && let Some(server) = self.next_server()
        {
            self.begin_pause(now_ms, random());
            requests.push(self.ask(server));
        }
        if let Sweep::Due { at_ms, reason } = &self.sweep
            && *at_ms <= now_ms
        {
            let mut servers = self.queue.clone();
            servers
                .retain(|server| !self.refusers.get(reason).is_some_and(|it| it.contains(server)));
            servers.retain(|&server| !self.awaits(server));
            self.sweep = Sweep::Done;
            // These begin no pause, which would delay the servers that were passed over.
            requests.extend(servers.into_iter().map(|server| self.ask(server)));
            // They may have taken the place of a hedge that was put off, and a pause may then be over.
            requests.extend(self.poll(now_ms, random));
        }
        requests
    }

    /// When to poll again if nothing happens.
    pub fn wake_ms(&self) -> i64 {
        match self.sweep {
            Sweep::Due { at_ms, .. } => self.due_ms().min(at_ms),
            Sweep::NotCalledFor | Sweep::Done => self.due_ms(),
        }
    }

    /// Notes that a request has ended with no answer that could be checked.
    pub fn failed(&mut self, request: usize) {
        // One server may well be down. If a second fails too, they are more likely overloaded.
        let wanted = self.wanted;
        self.end(request);
        if self.is_sparing && self.made > 1 {
            self.wanted = wanted;
        }
    }

    /// Notes that the server of a request has refused. True if T + 1 servers have now given this reason.
    #[must_use]
    pub fn refused(&mut self, now_ms: i64, request: usize, reason: R) -> bool {
        let Some(server) = self.end(request) else { return false };
        let refusers = self.refusers.entry(reason.clone()).or_default();
        refusers.insert(server);
        // The requests that are under way usually complete the refusal, so they get time to.
        if refusers.len() == 2 && matches!(self.sweep, Sweep::NotCalledFor) {
            self.sweep = Sweep::Due { at_ms: now_ms.saturating_add(self.hedge_ms), reason };
        }
        refusers.len() >= self.threshold
    }

    fn end(&mut self, request: usize) -> Option<ServerId> {
        let place = self.open.iter().position(|&(number, _)| number == request)?;
        self.wanted = self.threshold.min(self.made + 1);
        Some(self.open.remove(place).1)
    }

    /// When the next server's turn comes.
    fn due_ms(&self) -> i64 {
        let range = i64::from(RANDOM_RANGE);
        let unhurried_ms = if self.made < self.threshold && self.is_sparing {
            self.last_ms + self.hedge_ms.clamp(1, self.longest_ms)
        } else if self.made < self.threshold {
            self.hedge_ms.saturating_add(self.grace_ms)
        } else if self.is_closing(self.last_ms) {
            i64::MAX
        } else {
            let longest_ms =
                if self.is_sparing { LONGEST_SPARING_PAUSE_MS } else { self.longest_ms };
            let pause_ms = self.last_ms.max(FIRST_PAUSE_MS).min(longest_ms);
            self.last_ms + (pause_ms * (range + self.random) / (2 * range)).max(1)
        };
        let Some(close_ms) = self.close_ms else { return unhurried_ms };
        // Clients that were all waiting at the close must not go on in step.
        let from_ms = close_ms.saturating_add(self.short_ms * self.random / range);
        unhurried_ms.min(from_ms.max(self.last_ms + self.short_ms))
    }

    fn is_closing(&self, at_ms: i64) -> bool {
        self.close_ms.is_some_and(|close_ms| at_ms >= close_ms)
    }

    fn begin_pause(&mut self, now_ms: i64, random: u16) {
        self.last_ms = if self.is_closing(now_ms) {
            // A late timer is made up for, by one pass over the servers at most.
            let pass_ms = (self.queue.len() as i64 - 1) * self.short_ms;
            self.due_ms().clamp(now_ms - pass_ms, now_ms)
        } else {
            now_ms
        };
        self.random = random.into();
    }

    fn ask(&mut self, server: ServerId) -> Request {
        self.queue.retain(|&other| other != server);
        self.queue.push_back(server);

        // An open request may be lost in the network, or near the head of an overloaded server's queue.
        // So the oldest stays, and a fresh one goes beside it.
        let mut at_server = self.open.iter().filter(|&&(_, asked)| asked == server);
        let replaces = at_server.nth(1).map(|&(number, _)| number);
        self.open.retain(|&(number, _)| Some(number) != replaces);
        let number = self.made;
        self.open.push((number, server));
        self.made += 1;
        Request { number, server, replaces }
    }
}

/// Every server once, from `first`, in strides that depend on the member. So a failed server's members spread
/// over the others.
fn order(member: MemberId, first: ServerId, servers: usize) -> Vec<ServerId> {
    let shares_a_factor =
        |stride: usize| (2..=stride).any(|n| stride.is_multiple_of(n) && servers.is_multiple_of(n));
    let strides = Vec::from_iter((1..=servers).filter(|&stride| !shares_a_factor(stride)));
    let stride = strides.get(member.index() / servers % strides.len()).unwrap_or(&1);
    (0..servers).map(|step| ServerId(((first.index() + step * stride) % servers) as u16)).collect()
}

#[test]
fn members_of_one_server_go_on_to_different_servers() {
    let numbers = |member, first, servers| {
        Vec::from_iter(order(MemberId(member), ServerId(first), servers).iter().map(|it| it.0))
    };
    assert_eq!(numbers(4, 4, 9), [4, 5, 6, 7, 8, 0, 1, 2, 3]);
    assert_eq!(numbers(22, 4, 9), [4, 8, 3, 7, 2, 6, 1, 5, 0]);
    assert_eq!(numbers(22, 0, 1), [0]);
}
