//! Choosing whom to download from, and leaving a node that is slow or lies.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Failures, NodeError, http::Endpoint};

/// How often a download is looked at, and the pause before nodes that all failed are asked again.
const TICK: Duration = Duration::from_millis(100);
/// No download is hedged (asked of a second source too) before this, which covers a new connection to a busy
/// node.
const GRACE: Duration = Duration::from_millis(700);
/// A download is hedged when starting afresh should be this many times quicker than waiting.
const HEDGE_GAIN: f64 = 3.0;
/// A download is also hedged when it has taken this many times as long as starting afresh would allow. Judged
/// by its average speed alone, one that began fast and then stalled would always seem about to end.
const OVERDUE: f64 = 2.0;
/// A node that fails is asked last for this long, and twice as long for each failure after that.
const FIRST_PENALTY: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 8;
/// One failure is forgotten for each such time without another. A follower runs for days, in which every node fails
/// now and then.
const FORGET_AFTER: Duration = Duration::from_secs(300);
/// A download that a partial answer has overtaken may go on for this long, and then while it keeps up this rate.
const OVERTAKEN_GRACE: Duration = Duration::from_secs(10);
const OVERTAKEN_BYTES_PER_S: f64 = 16_384.0;
/// Meanwhile the others are asked for more, with this pause after each partial answer.
const PAUSE_AFTER_PART: Duration = Duration::from_millis(200);
const PAUSE_AFTER_WASTED_TRY: Duration = Duration::from_secs(15);

/// Why one attempt gave nothing.
pub(super) enum Setback {
    Node(NodeError),
    Disk(parmix_record::Error),
}

/// Something to download.
pub(super) struct Wanted<'a> {
    /// For error messages.
    pub what: &'static str,
    /// It is read anew for each request.
    pub path: &'a (dyn Fn() -> String + Sync),
    /// About how long it is, and the most that it can be.
    pub len: u64,
    pub limit: usize,
    /// The source to ask before all others, and the sources that should have it.
    pub first: Option<usize>,
    pub holders: &'a [usize],
}

pub(super) struct Sources<'a> {
    sources: Vec<DownloadSource<'a>>,
    patience: Duration,
    /// Counts the requests, so that equally good sources take turns.
    requests: AtomicUsize,
    link: Mutex<Link>,
    dropped: &'a (dyn Fn(&str, &NodeError) + Sync),
}

struct DownloadSource<'a> {
    endpoint: &'a Endpoint,
    received: AtomicU64,
    under_way: AtomicUsize,
    penalty: Mutex<Penalty>,
}

struct Penalty {
    /// How often it has failed lately, and when it last did.
    failures: u32,
    failed_at: Instant,
    /// Until when it is asked last.
    until: Instant,
}

/// What this machine's link has been seen to carry.
struct Link {
    sampled_at: Instant,
    received: u64,
    best_bytes_per_s: f64,
}

/// One request to one source.
struct Attempt<'a> {
    source: &'a DownloadSource<'a>,
    began: Instant,
    received: AtomicU64,
    /// Set once all of the answer is here, and is being checked.
    is_complete: AtomicBool,
}

impl<'a> Sources<'a> {
    /// `dropped` hears of each source that is left for being slow or false.
    pub fn new(
        endpoints: impl Iterator<Item = &'a Endpoint>,
        patience: Duration,
        dropped: &'a (dyn Fn(&str, &NodeError) + Sync),
    ) -> Self {
        let now = Instant::now();
        let source = |endpoint| DownloadSource {
            endpoint,
            received: 0.into(),
            under_way: 0.into(),
            penalty: Mutex::new(Penalty { failures: 0, failed_at: now, until: now }),
        };
        let link = Mutex::new(Link { sampled_at: now, received: 0, best_bytes_per_s: 0.0 });
        Self {
            sources: endpoints.map(source).collect(),
            patience,
            requests: 0.into(),
            link,
            dropped,
        }
    }

    /// Asks the best source, and the next as well whenever those asked so far fail or lag, until `accept`
    /// takes an answer. Gives up when all have failed and the patience has run out.
    pub async fn get<T, F: Future<Output = Result<T, Setback>>>(
        &self,
        wanted: Wanted<'_>,
        accept: impl Fn(Bytes) -> F,
    ) -> Result<T, Error> {
        self.get_in_parts(wanted, accept, |_| true).await
    }

    /// Like [`Self::get`], where a source may give only a part, or nothing.
    ///
    /// A liar can do that at once, so such an answer ends no download that is still coming.
    /// While those go on, so does the asking, or a liar who drips could hold up what others have. Returns the last answer.
    pub async fn get_in_parts<T, F: Future<Output = Result<T, Setback>>>(
        &self,
        wanted: Wanted<'_>,
        accept: impl Fn(Bytes) -> F,
        is_whole: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        let (began, mut failures) = (Instant::now(), Failures::default());
        let (wanted, accept) = (&wanted, &accept);
        let mut answers = FuturesUnordered::new();
        let mut attempts: Vec<(usize, Arc<Attempt<'_>>)> = Vec::new();
        let mut untried: Vec<_> = (0..self.sources.len()).collect();
        let (mut part, mut ask_at) = (None, began);
        // How many of the first `attempts` a partial answer has overtaken.
        let mut overtaken = 0;
        loop {
            let is_coming = attempts.iter().take(overtaken).any(|(_, it)| it.is_still_coming());
            if !is_coming && let Some(part) = part.take() {
                self.penalize_as_slow(attempts.iter().take(overtaken));
                return Ok(part);
            }
            let all_lag = attempts.iter().all(|(_, attempt)| self.lags(attempt, wanted.len));
            let may_ask = all_lag && Instant::now() >= ask_at;
            if may_ask && let Some((index, source)) = self.take_best(&mut untried, wanted) {
                let attempt = Arc::new(Attempt::new(source));
                attempts.push((index, attempt.clone()));
                answers.push(async move {
                    (index, attempt.run(wanted, accept, || self.under_way()).await)
                });
            }
            let (index, answer) = tokio::select! {
                Some(answer) = answers.next() => answer,
                () = sleep(TICK) => {
                    if all_lag && untried.is_empty() {
                        if answers.is_empty() && began.elapsed() >= self.patience {
                            return Err(failures.of(wanted.what));
                        }
                        // Once the patience has run out, no new request is made, and only those that are open
                        // are awaited.
                        let is_idle = |index: &usize| attempts.iter().all(|(it, _)| it != index);
                        let again = (0..self.sources.len()).filter(is_idle);
                        let goes_on = part.is_some() || began.elapsed() < self.patience;
                        untried.extend(again.filter(|_| goes_on));
                    }
                    continue;
                }
            };
            let at = attempts.iter().position(|(it, _)| *it == index).expect("it was under way");
            let (_, attempt) = attempts.remove(at);
            overtaken -= usize::from(at < overtaken);
            match answer {
                Ok(good) if is_whole(&good) => {
                    self.penalize_as_slow(attempts.iter().take(at));
                    return Ok(good);
                }
                Ok(some) => {
                    if part.is_none() {
                        overtaken = attempts.len();
                    }
                    (part, ask_at) = (Some(some), Instant::now() + PAUSE_AFTER_PART);
                }
                Err(Setback::Node(error)) => {
                    self.penalize(attempt.source, &error);
                    failures.note(&attempt.source.endpoint.url, error);
                }
                Err(Setback::Disk(error)) => return Err(error.into()),
            }
        }
    }

    /// Now and then briefly asks an idle source, while `is_awaited`, and lets `accept` have the answer.
    ///
    /// A download of unknown length never lags if nothing faster has been seen, and a liar can drip it for minutes.
    pub async fn ask_others_meanwhile<T, F: Future<Output = Result<T, Setback>>>(
        &self,
        wanted: Wanted<'_>,
        accept: impl Fn(Bytes) -> F,
        is_awaited: impl Fn() -> bool,
    ) -> Infallible {
        let (mut pause, mut turn) = (2 * GRACE, self.requests.load(Relaxed));
        loop {
            sleep(pause).await;
            turn += 1;
            let Some(source) = self.sources.get(turn % self.sources.len()) else { continue };
            let is_idle = source.under_way.load(Relaxed) == 0;
            if is_idle && source.penalty.lock().until <= Instant::now() && is_awaited() {
                let attempt = Attempt::new(source);
                let answer = timeout(3 * GRACE, attempt.run(&wanted, &accept, || self.under_way()));
                // On a thin link each try that does not finish is wasted.
                pause = if answer.await.is_ok() { 2 * GRACE } else { PAUSE_AFTER_WASTED_TRY };
            }
        }
    }

    /// Finds out what the link can carry, by briefly asking so many idle sources for `path` and keeping nothing.
    ///
    /// A download is judged by the most that the link has carried. The first one has only itself to be judged by, and
    /// would never lag, however slow its source.
    pub async fn measure_link(&self, path: &str, limit: u64, sources: usize) {
        sleep(2 * GRACE).await;
        let now = Instant::now();
        let is_idle = |it: &&DownloadSource<'_>| {
            it.under_way.load(Relaxed) == 0 && it.penalty.lock().until <= now
        };
        let probes = self.sources.iter().filter(is_idle).take(sources).map(|source| {
            let count = |chunk: &[u8]| _ = source.received.fetch_add(chunk.len() as u64, Relaxed);
            timeout(3 * GRACE, source.endpoint.stream(path, limit, 1, count))
        });
        join_all(probes).await;
    }

    fn take_best(
        &self,
        untried: &mut Vec<usize>,
        wanted: &Wanted<'_>,
    ) -> Option<(usize, &DownloadSource<'a>)> {
        let (now, turn) = (Instant::now(), self.requests.fetch_add(1, Relaxed));
        let candidates =
            untried.iter().filter_map(|&index| Some((index, self.sources.get(index)?)));
        let best = candidates.min_by_key(|(index, source)| {
            let is_penalized = source.penalty.lock().until > now;
            let place = (index + turn) % self.sources.len();
            let suits = (wanted.first != Some(*index), !wanted.holders.contains(index));
            (is_penalized, suits, source.under_way.load(Relaxed), place)
        })?;
        untried.retain(|&index| index != best.0);
        Some(best)
    }

    fn penalize_as_slow<'b>(&self, attempts: impl Iterator<Item = &'b (usize, Arc<Attempt<'b>>)>) {
        attempts.for_each(|(_, slow)| self.penalize(slow.source, &NodeError::Slow));
    }

    fn penalize(&self, source: &DownloadSource<'_>, error: &NodeError) {
        let Penalty { failures, failed_at, until } = &mut *source.penalty.lock();
        let now = Instant::now();
        match error {
            // An honest node says this when it is busy, or a block behind.
            NodeError::Declined { .. } => *until = (*until).max(now + TICK),
            // Downloads that were under way together count as one failure.
            NodeError::Slow | NodeError::Unreachable(_) if *until > now + TICK => {}
            _ => {
                let forgotten = (now - *failed_at).div_duration_f64(FORGET_AFTER) as u32;
                *failures = MOST_DOUBLINGS.min(*failures).saturating_sub(forgotten);
                *failed_at = now;
                let is_lie = matches!(error, NodeError::False(_));
                let doublings = if is_lie { MOST_DOUBLINGS } else { *failures };
                (*failures, *until) = (*failures + 1, now + FIRST_PENALTY * (1 << doublings));
                // On a busy link, an honest node is overtaken now and then.
                if *error != NodeError::Slow || *failures > 2 {
                    (self.dropped)(&source.endpoint.url, error);
                }
            }
        }
    }

    /// Whether the rest of a download would take much longer than all of it should.
    fn lags(&self, attempt: &Attempt<'_>, len: u64) -> bool {
        let share_bytes_per_s = self.share_of_link();
        let (elapsed, received) = (attempt.began.elapsed(), attempt.received.load(Relaxed));
        let rest_s = len.saturating_sub(received) as f64 * elapsed.as_secs_f64() / received as f64;
        let afresh_s = GRACE.as_secs_f64() + HEDGE_GAIN * len as f64 / share_bytes_per_s;
        let is_overdue = elapsed.as_secs_f64() > OVERDUE * afresh_s;
        elapsed >= GRACE
            && !attempt.is_complete.load(Relaxed)
            && (received == 0 || rest_s > afresh_s || is_overdue)
    }

    /// What each download would get, if the link carried the most that it ever has.
    fn share_of_link(&self) -> f64 {
        let received: u64 = self.sources.iter().map(|it| it.received.load(Relaxed)).sum();
        let mut link = self.link.lock();
        let elapsed = link.sampled_at.elapsed();
        if elapsed >= GRACE {
            let rate = received.saturating_sub(link.received) as f64 / elapsed.as_secs_f64();
            let best_bytes_per_s = link.best_bytes_per_s.max(rate);
            *link = Link { sampled_at: Instant::now(), received, best_bytes_per_s };
        }
        link.best_bytes_per_s / self.under_way() as f64
    }

    /// How many downloads share the link.
    fn under_way(&self) -> usize {
        self.sources.iter().map(|it| it.under_way.load(Relaxed)).sum::<usize>().max(1)
    }
}

impl<'a> Attempt<'a> {
    fn new(source: &'a DownloadSource<'a>) -> Self {
        source.under_way.fetch_add(1, Relaxed);
        Self { source, began: Instant::now(), received: 0.into(), is_complete: false.into() }
    }

    fn is_still_coming(&self) -> bool {
        let earned_s = self.received.load(Relaxed) as f64 / OVERTAKEN_BYTES_PER_S;
        self.is_complete.load(Relaxed)
            || self.began.elapsed().as_secs_f64() < OVERTAKEN_GRACE.as_secs_f64() + earned_s
    }

    async fn run<T, F: Future<Output = Result<T, Setback>>>(
        &self,
        wanted: &Wanted<'_>,
        accept: impl Fn(Bytes) -> F,
        under_way: impl Fn() -> usize + Sync,
    ) -> Result<T, Setback> {
        let count = |bytes| {
            self.received.fetch_add(bytes, Relaxed);
            self.source.received.fetch_add(bytes, Relaxed);
            under_way() as u32
        };
        let bytes = self.source.endpoint.download(&(wanted.path)(), wanted.limit, &count).await?;
        self.is_complete.store(true, Relaxed);
        accept(bytes).await
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.source.under_way.fetch_sub(1, Relaxed);
    }
}

impl From<NodeError> for Setback {
    fn from(error: NodeError) -> Self {
        Self::Node(error)
    }
}

impl From<parmix_record::Error> for Setback {
    fn from(error: parmix_record::Error) -> Self {
        match error {
            parmix_record::Error::Flaw(flaw) => Self::Node(NodeError::lie(flaw)),
            error => Self::Disk(error),
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_node_that_fails_once_an_hour_is_never_passed_over_for_long() {
    let endpoints = Endpoint::all(&["http://node".into()], &crate::Options::default()).unwrap();
    let sources = Sources::new(endpoints.iter(), Duration::MAX, &|_, _| {});
    let source = sources.sources.first().unwrap();
    let fail = || {
        sources.penalize(source, &NodeError::Slow);
        source.penalty.lock().until - Instant::now()
    };
    // One that fails whenever it is asked earns the longest penalty, and keeps it.
    for _ in 0..20 {
        sleep(fail()).await;
    }
    assert!(fail() >= Duration::from_secs(256));
    for _ in 0..20 {
        sleep(Duration::from_secs(3600)).await;
        assert_eq!(fail(), FIRST_PENALTY);
    }
}
