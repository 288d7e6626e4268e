//! Who is asked for which piece, and when.

use std::collections::BTreeMap;

use bytes::Bytes;
use parmix_record::index::PIECE_BYTES;

use crate::{
    Get, Kind, NodeError, Piece, Unavailable, Want,
    plan::{Ask, Need, Plan, Taken},
    source::{GRACE_MS, RETRY_MS, Source},
};

/// The most requests at one source. A node allows an address 16, and a browser makes six connections to a host.
const MAX_PER_SOURCE: usize = 6;
/// So many of those are kept for pieces that are urgent or late.
const KEPT_PER_SOURCE: usize = 2;
/// With this many requests open, only such pieces are asked for.
const MAX_REQUESTS: usize = 40;
/// Two requests for pieces as short as this count as one, since all that they cost is a round trip.
const SHORT_BYTES: u64 = 16 << 10;
/// The longest pause before a source is asked again for what none has.
const LONGEST_RETRY_MS: u64 = 15_000;
/// The first and the longest such pause of a reader that is [one of a crowd](Downloader::in_a_crowd).
const FIRST_CROWDED_RETRY_MS: u64 = 2000;
const LONGEST_CROWDED_RETRY_MS: u64 = 32_000;

/// Names a download. Earlier ones are served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobId(u64);

/// Names a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(u64);

/// Which sources to ask before the others, for as long as they serve well.
#[derive(Clone, Debug, Default)]
pub struct Order {
    /// Those that the user has chosen.
    pub first: Vec<usize>,
    /// After them, those that should have it.
    pub holders: Vec<usize>,
}

/// What the caller must do.
#[derive(Debug)]
#[allow(missing_docs, reason = "the fields are what their names say")]
pub enum Action {
    /// Make a request, and report its [answer](Downloader::answer).
    Send { request: RequestId, source: usize, get: Get },
    /// Drop a request.
    Cancel(RequestId),
    /// Tell the user that a source is asked last from now on, for a while.
    PassOver { source: usize, why: NodeError },
}

/// How a download stands.
pub enum Next {
    /// It has this for its reader.
    Piece(Piece),
    /// It has nothing yet.
    Waiting,
    /// It has handed over everything.
    Done,
    /// Every source has failed, for as long as the patience lasts.
    Failed(Unavailable),
}

/// Any number of downloads from one list of sources. After any other call, [`poll`](Self::poll) it.
///
/// Times are milliseconds on a clock that never goes back.
pub struct Downloader {
    sources: Vec<Source>,
    patience_ms: u64,
    is_in_a_crowd: bool,
    jobs: BTreeMap<JobId, Job>,
    requests: BTreeMap<RequestId, Request>,
    actions: Vec<Action>,
    last_id: u64,
}

struct Job {
    plan: Box<dyn Plan + Send>,
    order: Order,
    /// When and how each source last failed, since any piece came.
    failures: BTreeMap<usize, (u64, NodeError)>,
    failing_since_ms: Option<u64>,
    has_failed: bool,
}

impl Job {
    fn faults(&self) -> Unavailable {
        Unavailable(self.failures.iter().map(|(&source, (_, why))| (source, why.clone())).collect())
    }

    fn failing_for_ms(&self, at_ms: u64) -> u64 {
        self.failing_since_ms.map_or(0, |since_ms| at_ms.saturating_sub(since_ms))
    }

    /// The pause after a failure. It grows, since a lost blob stays lost for minutes, but news may come at any time.
    fn retry_ms(&self, need: &Need, failed_ms: u64, is_in_a_crowd: bool) -> u64 {
        if is_in_a_crowd && self.failing_since_ms.is_some() {
            let doubled_ms = FIRST_CROWDED_RETRY_MS + self.failing_for_ms(failed_ms);
            return doubled_ms.min(LONGEST_CROWDED_RETRY_MS);
        }
        let (divisor, longest_ms) =
            if need.is_urgent { (10, GRACE_MS) } else { (2, LONGEST_RETRY_MS) };
        (self.failing_for_ms(failed_ms) / divisor).clamp(RETRY_MS, longest_ms)
    }
}

struct Request {
    job: JobId,
    need: Need,
    source: usize,
    ask: Ask,
    began_ms: u64,
    received: u64,
    /// Whether another source has since been asked for the same piece.
    is_late: bool,
}

/// The open requests at one source.
#[derive(Clone, Copy, Default)]
struct Load {
    halves: usize,
    bytes: u64,
    is_late: bool,
}

impl Load {
    fn requests(&self) -> usize {
        self.halves / 2
    }
}

/// Sources of a lower rank are asked first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    failed_ms: Option<u64>,
    is_doubted: bool,
    is_not_first: bool,
    is_no_holder: bool,
}

impl Downloader {
    /// A download fails once every source has failed it, and no piece has come for `patience_ms`.
    pub fn new(sources: impl IntoIterator<Item = Kind>, patience_ms: u64) -> Self {
        let (jobs, requests, actions) = Default::default();
        let sources = sources.into_iter().map(Source::new).collect();
        Self { sources, patience_ms, is_in_a_crowd: false, jobs, requests, actions, last_id: 0 }
    }

    /// For a page, of which thousands may wait for the same nodes. It asks again far more seldom after a failure.
    pub fn in_a_crowd(self) -> Self {
        Self { is_in_a_crowd: true, ..self }
    }

    /// Begins a download.
    pub fn want(&mut self, Want(plan): Want, order: Order) -> JobId {
        self.last_id += 1;
        let failures = BTreeMap::new();
        let job = Job { plan, order, failures, failing_since_ms: None, has_failed: false };
        self.jobs.insert(JobId(self.last_id), job);
        JobId(self.last_id)
    }

    /// Ends a download, finished or not.
    pub fn forget(&mut self, job: JobId) {
        self.jobs.remove(&job);
        let open = self.requests.extract_if(.., |_, request| request.job == job);
        self.actions.extend(open.map(|(id, _)| Action::Cancel(id)));
    }

    /// Takes the next piece of a download. One whose pieces are not taken soon asks for no more.
    pub fn next(&mut self, job: JobId) -> Next {
        let Some(job) = self.jobs.get_mut(&job) else { return Next::Done };
        match job.plan.next() {
            Some(piece) => Next::Piece(piece),
            None if job.has_failed => Next::Failed(job.faults()),
            None if job.plan.needs().is_empty() => Next::Done,
            None => Next::Waiting,
        }
    }

    /// The sources' faults, if most have failed this download or are silent, and all others are being asked.
    pub fn standstill(&self, id: JobId) -> Option<Unavailable> {
        let (job, mut useless) = (self.jobs.get(&id)?, 0);
        for source in 0..self.sources.len() {
            let open = self.requests.values().filter(|it| (it.job, it.source) == (id, source));
            let has_failed = job.failures.contains_key(&source);
            useless += usize::from(has_failed || open.map(|it| it.received).max()? == 0);
        }
        (2 * useless > self.sources.len()).then(|| job.faults())
    }

    /// Hears that so many more bytes of an answer have come.
    pub fn receive(&mut self, id: RequestId, bytes: u64) {
        if let Some(request) = self.requests.get_mut(&id) {
            request.received += bytes;
        }
    }

    /// Takes the answer to a request. That of a cancelled one is ignored.
    pub fn answer(&mut self, id: RequestId, answer: Result<Bytes, NodeError>, now_ms: u64) {
        let Some(request) = self.requests.remove(&id) else { return };
        let (Some(job), Some(source)) =
            (self.jobs.get_mut(&request.job), self.sources.get_mut(request.source))
        else {
            return;
        };
        let key = request.need.key;
        let no_more = || NodeError::Declined { status: 200, message: "no more blocks".into() };
        let why = match answer.and_then(|bytes| job.plan.take(key, &request.ask, bytes, now_ms)) {
            Ok(Taken::Then(ask)) => return self.send(Request { ask, ..request }),
            Ok(Taken::New(len)) => {
                source.note_piece(len, now_ms - request.began_ms);
                job.failures.clear();
                job.failing_since_ms = None;
                // A liar can give a part at once. That ends no other request, and others are asked for the rest.
                if job.plan.needs().iter().all(|it| it.key != key) {
                    self.cancel_copies(&request, true, now_ms);
                } else if len < PIECE_BYTES / 4 {
                    job.failures.insert(request.source, (now_ms, no_more()));
                }
                return;
            }
            Ok(Taken::Nothing) => no_more(),
            Err(why) => {
                if source.note_failure(&why, now_ms) {
                    let why = why.clone();
                    self.actions.push(Action::PassOver { source: request.source, why });
                }
                why
            }
        };
        if job.plan.withdraw(key) {
            return self.cancel_copies(&request, false, now_ms);
        }
        job.failures.insert(request.source, (now_ms, why));
        job.failing_since_ms.get_or_insert(now_ms);
    }

    /// What to do now, and when to call this again if nothing else happens.
    pub fn poll(&mut self, now_ms: u64) -> (Vec<Action>, Option<u64>) {
        self.back_off(now_ms);
        let (mut wake_ms, mut loads) = (u64::MAX, self.loads());
        for id in Vec::from_iter(self.jobs.keys().copied()) {
            for need in self.jobs.get(&id).map(|job| job.plan.needs()).unwrap_or_default() {
                if let Some(request) = self.choose(id, need, &loads, now_ms, &mut wake_ms) {
                    self.copies(id, need.key).for_each(|earlier| earlier.is_late = true);
                    self.send(request);
                    loads = self.loads();
                    // The piece is not late yet, so this only notes when it will be.
                    self.choose(id, need, &loads, now_ms, &mut wake_ms);
                }
            }
        }
        for (&id, job) in &mut self.jobs {
            job.has_failed = job.failing_for_ms(now_ms) >= self.patience_ms
                && job.failures.len() == self.sources.len()
                && self.requests.values().all(|request| request.job != id);
        }
        if loads.iter().any(|load| load.is_late) {
            wake_ms = wake_ms.min(now_ms + GRACE_MS);
        }
        (std::mem::take(&mut self.actions), (wake_ms < u64::MAX).then_some(wake_ms))
    }

    /// Cancels each second request for a piece whose own pace shows that the first was not late after all.
    fn back_off(&mut self, now_ms: u64) {
        let mut coming_since = BTreeMap::new();
        let needless = self.requests.extract_if(.., |_, request| {
            let Request { job, need, began_ms, received, .. } = *request;
            let Some(source) = self.sources.get_mut(request.source).filter(|_| received > 0) else {
                return false;
            };
            let first_ms = *coming_since.entry((job, need.key)).or_insert(began_ms);
            first_ms < began_ms
                && source.backs_off(received, need.len, now_ms - began_ms, now_ms - first_ms)
        });
        self.actions.extend(needless.map(|(id, _)| Action::Cancel(id)));
    }

    /// The request to make for a piece now, if any. Lowers `wake_ms` to when time alone could change that.
    fn choose(
        &self,
        id: JobId,
        need: Need,
        loads: &[Load],
        now_ms: u64,
        wake_ms: &mut u64,
    ) -> Option<Request> {
        let job = self.jobs.get(&id)?;
        let is_copy = |request: &&Request| (request.job, request.need.key) == (id, need.key);
        let copies = Vec::from_iter(self.requests.values().filter(is_copy));
        let latest_ms = copies.iter().map(|copy| copy.began_ms).max();
        let is_pressing = need.is_urgent || !copies.is_empty();

        let mut ranked = Vec::new();
        for (number, (source, load)) in self.sources.iter().zip(loads).enumerate() {
            let rank = Rank {
                failed_ms: job.failures.get(&number).map(|(at_ms, _)| *at_ms),
                is_doubted: load.is_late || source.is_resting(now_ms),
                is_not_first: !job.order.first.contains(&number),
                is_no_holder: !job.order.holders.contains(&number),
            };
            // Once the patience has run out, no source gets a second try.
            let is_given_up =
                rank.failed_ms.is_some() && job.failing_for_ms(now_ms) >= self.patience_ms;
            if !is_given_up && copies.iter().all(|copy| copy.source != number) {
                ranked.push((rank, number, source, load));
            }
        }
        ranked.sort_by_key(|&(rank, _, source, _)| (rank, source.turn));

        let on_time: usize = loads.iter().filter(|it| !it.is_late).map(Load::requests).sum();
        let mut awaited = None;
        for (rank, number, source, load) in ranked {
            if awaited.is_some_and(|better| better < rank) {
                break;
            }
            let late_ms = latest_ms.map(|at| at + source.takes_over_after_ms(&need));
            let retry_ms =
                rank.failed_ms.map(|at_ms| at_ms + job.retry_ms(&need, at_ms, self.is_in_a_crowd));
            let due_ms = late_ms.max(retry_ms).unwrap_or(0).max(need.not_before_ms);
            let has_room = if is_pressing {
                load.requests() < MAX_PER_SOURCE
            } else {
                load.requests() < MAX_PER_SOURCE - KEPT_PER_SOURCE
                    && load.bytes < source.window()
                    && on_time < MAX_REQUESTS
            };
            if due_ms > now_ms {
                *wake_ms = due_ms.min(*wake_ms);
            } else if has_room {
                let ask = job.plan.ask(need.key, source.kind, rank.failed_ms.is_some());
                let (source, began_ms) = (number, now_ms);
                return Some(Request {
                    job: id,
                    need,
                    source,
                    ask,
                    began_ms,
                    received: 0,
                    is_late: false,
                });
            } else if !is_pressing && !load.is_late {
                // It will soon either have room or be late.
                awaited = Some(rank);
            }
        }
        None
    }

    fn send(&mut self, request: Request) {
        self.last_id += 1;
        let (id, source, get) = (RequestId(self.last_id), request.source, request.ask.get.clone());
        if let Some(source) = self.sources.get_mut(source) {
            source.turn = self.last_id;
        }
        self.actions.push(Action::Send { request: id, source, get });
        self.requests.insert(id, request);
    }

    /// Ends the other requests for the piece of `answered`.
    fn cancel_copies(&mut self, answered: &Request, has_come: bool, now_ms: u64) {
        let (job, key) = (answered.job, answered.need.key);
        for (id, copy) in self.requests.extract_if(.., |_, it| (it.job, it.need.key) == (job, key))
        {
            self.actions.push(Action::Cancel(id));
            let Some(source) = self.sources.get_mut(copy.source) else { continue };
            let is_overtaken = has_come && copy.began_ms < answered.began_ms;
            if is_overtaken && source.note_failure(&NodeError::Slow, now_ms) {
                self.actions.push(Action::PassOver { source: copy.source, why: NodeError::Slow });
            }
        }
    }

    fn copies(&mut self, job: JobId, key: u64) -> impl Iterator<Item = &mut Request> {
        self.requests.values_mut().filter(move |it| (it.job, it.need.key) == (job, key))
    }

    fn loads(&self) -> Vec<Load> {
        let mut loads = vec![Load::default(); self.sources.len()];
        for request in self.requests.values() {
            let Some(load) = loads.get_mut(request.source) else { continue };
            let is_short = request.need.len <= SHORT_BYTES && !request.need.is_urgent;
            load.halves += if is_short { 1 } else { 2 };
            load.bytes += request.need.len;
            load.is_late |= request.is_late;
        }
        loads
    }
}
