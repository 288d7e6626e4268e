//! What the public may cost a node, however many look at once.
//!
//! While members vote or servers mix, all that strangers read shares one rate, so that the round has the rest of the
//! link. At other times the record is free of that rate, and nothing else is. Addresses take turns.
//! The public page and what it fetches share one rate, and the large downloads that it links to share another.
//! Both fall while the mix needs the link, and neither holds back an auditor.
//! New connections have a rate too, once no round is open.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    extract::Request,
    http::header,
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::{TryStreamExt, stream};
use parmix_port::net::InCredit;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

use super::{Api, BUSY, Origin, Permit, Quota};

const PAGES: [&str; 6] =
    ["/", "/v1/overview", "/v1/summary", "/v1/winners", "/v1/result.csv", "/v1/comments"];
const DOWNLOADS: [&str; 4] =
    ["/v1/record.tar", "/v1/result.json", "/v1/result/{file}", "/v1/comments.csv"];
const RECORD: [&str; 5] = ["/v1/roll", "/v1/roll/tree", "/v1/blocks", "/v1/result", "/v1/answers"];
/// What a client asks before anything else, and does not wait long for.
const STATUSES: [&str; 7] = [
    "/v1/status",
    "/v1/manifest",
    "/v1/records",
    "/v1/rounds",
    "/v1/signatures",
    "/healthz",
    "/readyz",
];

/// Downloads may take this many times the pages' rate, when nothing else needs the link.
const DOWNLOADS_FACTOR: u64 = 6;
/// When something does, each of the two has the pages' rate divided by this.
const YIELDING_DIVISOR: u64 = 4;
/// An answer counts as at least this many bytes, for its headers and its CPU.
const LEAST_BYTES: u64 = 1000;
/// Downloads give way for this long after an auditor has been sent part of the record.
const AUDITOR_MS: u64 = 2000;
/// The most that wait for the pages. With more, they would be evicted before their visit was over.
const MAX_WAITING: usize = 128;
/// Heavy readers wait only while fewer than this do, so that a few addresses cannot keep everyone else out.
const MAX_WAITING_HEAVY: usize = 64;
const MAX_WAITING_PER_ADDRESS: usize = 4;
/// A heavy reader has had more than this share of the pages' rate, by more than a few visits. It must be well below
/// what each of a thousand addresses can get, or those could take the whole rate and still be light.
const HEAVY_SHARE: u64 = 4000;
const HEAVY_BYTES: u64 = 256 << 10;
/// Addresses are spread at random over this many places in a line.
const PLACES_IN_A_LINE: usize = 4096;
/// A body of up to this length goes with its head.
const SMALL_BYTES: u64 = 2000;
/// New connections a second while no round is open. Their handshakes take about a tenth of a core.
const VISITORS_PER_SECOND: u32 = 300;
/// The addresses that last asked for a part of the record are let in besides those.
const AUDITORS_KEPT: usize = 64;
/// Answers take turns on a shared uplink in pieces of this size, so a status does not wait for whole pages of blocks.
const PIECE_BYTES: usize = 16 << 10;
/// What a quiet node sends at once.
const BURST: Duration = Duration::from_secs(1);

/// Lets work through at a bounded rate, in the order of arrival.
pub(super) struct Pace {
    line: Mutex<()>,
    /// When all that has been let through is paid for. A caller that hangs up leaves no debt.
    paid_at: parking_lot::Mutex<Instant>,
}

impl Pace {
    pub(super) fn new() -> Self {
        Self { line: Mutex::new(()), paid_at: Instant::now().into() }
    }

    /// Waits until earlier callers have been paid for, and then charges `bytes` at `rate`.
    pub(super) async fn admit(&self, bytes: u64, rate: u64) {
        let _first = self.line.lock().await;
        loop {
            let paid_at = *self.paid_at.lock();
            if paid_at <= Instant::now() + BURST {
                return self.charge(bytes, rate);
            }
            sleep_until(paid_at - BURST).await;
        }
    }

    /// Charges `bytes` at `rate` without waiting. Those who come next wait for it.
    fn charge(&self, bytes: u64, rate: u64) {
        let mut paid_at = self.paid_at.lock();
        *paid_at = Instant::now().max(*paid_at) + time_for(bytes, rate);
    }
}

/// A line in which an address has one place, however many connections it has.
struct Line {
    /// With each place, when all that its addresses have had is paid for at their share of the rate.
    places: Vec<(Mutex<()>, parking_lot::Mutex<Instant>)>,
    hasher: RandomState,
    pace: Pace,
}

impl Line {
    fn new() -> Self {
        let place = |_| (Mutex::new(()), Instant::now().into());
        let places = Vec::from_iter((0..PLACES_IN_A_LINE).map(place));
        Self { places, hasher: RandomState::new(), pace: Pace::new() }
    }

    #[expect(clippy::indexing_slicing, reason = "the index is a remainder of the length")]
    fn place(&self, origin: Origin) -> &(Mutex<()>, parking_lot::Mutex<Instant>) {
        &self.places[self.hasher.hash_one(origin) as usize % PLACES_IN_A_LINE]
    }

    /// As [`Pace::admit`], when it is the turn of `origin`.
    async fn admit(&self, origin: Origin, bytes: u64, rate: u64) {
        let _turn = self.place(origin).0.lock().await;
        self.pace.admit(bytes, rate).await;
    }

    /// Charges `bytes` without waiting, and notes that `origin` has had them.
    fn charge(&self, origin: Origin, bytes: u64, rate: u64) {
        self.pace.charge(bytes, rate);
        let mut paid_at = self.place(origin).1.lock();
        *paid_at = Instant::now().max(*paid_at) + time_for(bytes * HEAVY_SHARE, rate);
    }

    fn is_heavy(&self, origin: Origin, rate: u64) -> bool {
        *self.place(origin).1.lock() > Instant::now() + time_for(HEAVY_BYTES * HEAVY_SHARE, rate)
    }
}

fn time_for(bytes: u64, rate: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / rate as f64)
}

/// The part of a host's link that strangers may have for reading.
///
/// Heads may take half of it, and long statuses a quarter. Neither waits for the other bodies, which get what is left.
pub(super) struct Uplink {
    /// In bytes a second.
    rate: u64,
    heads: Line,
    statuses: Line,
    bodies: Line,
}

impl Uplink {
    pub(super) fn new(mbit_s: NonZeroU32) -> Self {
        let rate = bytes_per_second(mbit_s);
        Self { rate, heads: Line::new(), statuses: Line::new(), bodies: Line::new() }
    }

    async fn admit_head(&self, origin: Origin) {
        self.heads.admit(origin, LEAST_BYTES, self.rate / 2).await;
        self.bodies.pace.charge(LEAST_BYTES, self.rate);
    }

    /// Charges for what a small body adds to its head.
    fn charge_small(&self, len: u64) {
        self.heads.pace.charge(len.saturating_sub(LEAST_BYTES), self.rate / 2);
        self.bodies.pace.charge(len.saturating_sub(LEAST_BYTES), self.rate);
    }

    async fn admit_piece(&self, origin: Origin, read: Read, len: u64) {
        let bytes = len.max(LEAST_BYTES);
        if read == Read::Status {
            self.statuses.admit(origin, bytes, self.rate / 4).await;
            self.bodies.pace.charge(bytes, self.rate);
        } else {
            self.bodies.admit(origin, bytes, self.rate).await;
        }
    }
}

/// What a stranger asks for, as far as the uplink is concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Read {
    Status,
    /// It has a bound of its own during the mix.
    Blob,
    /// Other parts of the record, of which an address may have only a few at once, and what has a rate in [`Crowd`].
    Bounded,
    Other,
}

impl Read {
    /// `path` is within a running round if `is_in_round`, and otherwise the host's.
    pub(super) fn of(path: &str, is_in_round: bool) -> Self {
        let is_listed = [&RECORD[..], &PAGES, &DOWNLOADS].iter().any(|paths| paths.contains(&path));
        if STATUSES.contains(&path) {
            Self::Status
        } else if is_in_round && path.starts_with("/v1/blobs/") {
            Self::Blob
        } else if is_in_round && (is_listed || path.starts_with("/v1/result/")) {
            Self::Bounded
        } else {
            Self::Other
        }
    }
}

/// What a host's rounds need its link for, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Nothing,
    Mix,
    Ballots,
}

pub(super) fn bytes_per_second(mbit_s: NonZeroU32) -> u64 {
    u64::from(mbit_s.get()) * 1_000_000 / 8
}

/// Marks a request whose answer must share the [`Uplink`].
#[derive(Clone)]
pub(super) struct Shares {
    pub(super) uplink: Arc<Uplink>,
    pub(super) read: Read,
    pub(super) need: Arc<dyn Fn() -> Need + Send + Sync>,
}

impl Shares {
    fn is_body_paced(&self) -> bool {
        match self.read {
            Read::Status | Read::Other => true,
            Read::Bounded => (self.need)() >= Need::Mix,
            Read::Blob => (self.need)() == Need::Ballots,
        }
    }
}

/// Sends the answer to a request that is marked with [`Shares`] no faster than the uplink allows.
pub(super) async fn share_uplink(request: Request, next: Next) -> Response {
    let shares = request.extensions().get::<Shares>().cloned();
    let Some((shares, &origin)) = shares.zip(request.extensions().get::<Origin>()) else {
        return next.run(request).await;
    };
    // Every request pays for its head, and does so first, so that a reader who waits holds no answer.
    shares.uplink.admit_head(origin).await;
    let mut response = next.run(request).await;
    match response.body().size_hint().exact() {
        Some(len @ ..=SMALL_BYTES) => {
            shares.uplink.charge_small(len);
            return response;
        }
        Some(len) => _ = response.headers_mut().insert(header::CONTENT_LENGTH, len.into()),
        None => {}
    }
    response.map(|body| {
        let pieces = body.into_data_stream().map_ok(|chunk| {
            let starts = (0..chunk.len()).step_by(PIECE_BYTES);
            stream::iter(
                starts.map(move |at| Ok(chunk.slice(at..chunk.len().min(at + PIECE_BYTES)))),
            )
        });
        Body::from_stream(pieces.try_flatten().and_then(move |piece| {
            let shares = shares.clone();
            async move {
                // An auditor's download that began before the seal must not stay slow after it.
                if shares.is_body_paced() {
                    shares.uplink.admit_piece(origin, shares.read, piece.len() as u64).await;
                }
                Ok::<_, axum::Error>(piece)
            }
        }))
    })
}

/// Bounds the new connections to a host whose rounds are closed.
pub(super) struct Visitors {
    paid_at: parking_lot::Mutex<Instant>,
    /// The latest first.
    auditors: parking_lot::Mutex<VecDeque<Origin>>,
}

impl Visitors {
    pub(super) fn new() -> Self {
        Self { paid_at: Instant::now().into(), auditors: VecDeque::new().into() }
    }

    pub(super) fn admit(&self, origin: Origin) -> bool {
        if self.auditors.lock().contains(&origin) {
            return true;
        }
        let (mut paid_at, now) = (self.paid_at.lock(), Instant::now());
        let has_room = *paid_at <= now + BURST;
        if has_room {
            *paid_at = now.max(*paid_at) + Duration::from_secs(1) / VISITORS_PER_SECOND;
        }
        has_room
    }

    /// Notes that `origin` has asked for a part of the record. An auditor opens more connections as the mix begins.
    pub(super) fn note_auditor(&self, origin: Origin) {
        let mut auditors = self.auditors.lock();
        auditors.retain(|&known| known != origin);
        auditors.push_front(origin);
        auditors.truncate(AUDITORS_KEPT);
    }
}

pub(super) struct Crowd {
    /// The pages' usual rate, in bytes a second.
    rate: u64,
    pages: Line,
    downloads: Pace,
    waiting: Quota<Origin>,
    /// Until when downloads give way to an auditor, by the node's steady clock.
    auditor_until_ms: AtomicU64,
}

impl Crowd {
    pub(super) fn new(mbit_s: NonZeroU32) -> Self {
        let rate = bytes_per_second(mbit_s);
        let waiting = Quota::new(usize::MAX, MAX_WAITING_PER_ADDRESS);
        Self {
            rate,
            pages: Line::new(),
            downloads: Pace::new(),
            waiting,
            auditor_until_ms: 0.into(),
        }
    }

    /// The right to wait for the pages.
    fn join(&self, origin: Origin) -> Option<Permit<Origin>> {
        let is_heavy = self.pages.is_heavy(origin, self.rate);
        let most = if is_heavy { MAX_WAITING_HEAVY } else { MAX_WAITING };
        self.waiting.take(origin).filter(|_| self.waiting.taken() <= most)
    }
}

impl Api {
    /// Notes that part of the record is on its way to an auditor.
    pub(super) fn note_download(&self) {
        self.crowd.auditor_until_ms.store(self.node.clock.steady_ms() + AUDITOR_MS, Relaxed);
    }

    fn pages_rate(&self) -> u64 {
        if self.is_mixing() { self.crowd.rate / YIELDING_DIVISOR } else { self.crowd.rate }
    }

    fn downloads_rate(&self) -> u64 {
        let is_audited = self.node.clock.steady_ms() < self.crowd.auditor_until_ms.load(Relaxed);
        if is_audited || self.is_mixing() {
            self.crowd.rate / YIELDING_DIVISOR
        } else {
            self.crowd.rate * DOWNLOADS_FACTOR
        }
    }

    fn is_mixing(&self) -> bool {
        self.node.ledger.snapshot().progress.stage().is_busy()
    }
}

/// Holds back the answers that are for the public.
pub(super) async fn pace(api: &Arc<Api>, route: &str, request: Request, next: Next) -> Response {
    if request.extensions().get::<InCredit>().is_some() {
        return next.run(request).await;
    }
    // A request with no origin is the host's own.
    let Some(&origin) = request.extensions().get::<Origin>().filter(|_| PAGES.contains(&route))
    else {
        let response = next.run(request).await;
        let is_download = DOWNLOADS.contains(&route) && response.status().is_success();
        return if is_download {
            response.map(|body| paced_download(body, api.clone()))
        } else {
            response
        };
    };
    let Some(waiting) = api.crowd.join(origin) else {
        // Refusals must have a bound too. The reader has to come through the door again, which has one.
        return ([(header::CONNECTION, "close")], BUSY).into_response();
    };
    // The answer is made after the wait, so that readers who wait hold no memory.
    api.crowd.pages.admit(origin, LEAST_BYTES, api.pages_rate()).await;
    drop(waiting);
    let response = next.run(request).await;
    api.crowd.pages.charge(origin, response.body().size_hint().lower(), api.pages_rate());
    response
}

/// The handler's quota bounds how many of these an address has.
fn paced_download(body: Body, api: Arc<Api>) -> Body {
    Body::from_stream(body.into_data_stream().and_then(move |chunk| {
        let api = api.clone();
        async move {
            api.crowd.downloads.admit(chunk.len() as u64, api.downloads_rate()).await;
            Ok(chunk)
        }
    }))
}

#[cfg(test)]
mod tests {
    use axum::{Router, body::to_bytes, middleware::from_fn};
    use tokio::time::timeout;
    use tower::ServiceExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn new_connections_have_a_rate_which_an_auditor_is_spared() {
        let origin = |number: u32| Origin::of(std::net::Ipv4Addr::from_bits(number).into());
        let visitors = Visitors::new();
        visitors.note_auditor(origin(0));
        let admitted = || (1..9999).filter(|&number| visitors.admit(origin(number))).count();
        assert_eq!(admitted(), 301);
        assert!(visitors.admit(origin(0)));
        tokio::time::advance(Duration::from_millis(500)).await;
        assert_eq!(admitted(), 150);
    }

    /// A port that has 1 Mbit/s for strangers.
    struct Port {
        uplink: Arc<Uplink>,
        need: Arc<dyn Fn() -> Need + Send + Sync>,
    }

    impl Port {
        fn new(need: impl Fn() -> Need + Send + Sync + 'static) -> Self {
            Self { uplink: Arc::new(Uplink::new(NonZeroU32::MIN)), need: Arc::new(need) }
        }

        /// Has the address `number` read an answer of `len` bytes. Returns how long that took.
        fn read(
            &self,
            number: u32,
            path: &str,
            len: usize,
        ) -> impl Future<Output = Duration> + use<> {
            let (uplink, need) = (self.uplink.clone(), self.need.clone());
            let mut request = Request::new(Body::empty());
            request.extensions_mut().insert(Shares { uplink, read: Read::of(path, true), need });
            request
                .extensions_mut()
                .insert(Origin::of(std::net::Ipv4Addr::from_bits(number).into()));
            let router =
                Router::new().fallback(async move || vec![0_u8; len]).layer(from_fn(share_uplink));
            async move {
                let began = Instant::now();
                let body = router.oneshot(request).await.unwrap().into_body();
                assert_eq!(to_bytes(body, usize::MAX).await.unwrap().len(), len);
                began.elapsed()
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_that_began_while_the_round_was_open_is_not_paced_after_the_seal() {
        let began = Instant::now();
        let is_open = move || began.elapsed() < Duration::from_secs(10);
        let port = Port::new(move || if is_open() { Need::Ballots } else { Need::Mix });
        // At 1 Mbit/s, the whole would take 80 s.
        assert_eq!(port.read(0, "/v1/blobs/00", 10_000_000).await.as_secs(), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_record_is_ever_free_of_the_rate_and_only_blobs_in_the_mix() {
        let cases = [
            (Need::Nothing, "/v1/roll", false),
            (Need::Nothing, "/v1/result/1.blt", false),
            (Need::Nothing, "/v1/openapi.json", true),
            (Need::Nothing, "/v1/status", true),
            (Need::Mix, "/v1/roll", true),
            (Need::Mix, "/v1/blocks", true),
        ];
        for (need, path, is_paced) in cases {
            let took = Port::new(move || need).read(0, path, 1_000_000).await;
            assert_eq!(took > Duration::from_secs(6), is_paced, "{path} with {need:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn empty_answers_have_a_rate_too() {
        let (port, began) = (Port::new(|| Need::Nothing), Instant::now());
        for _ in 0..1000 {
            port.read(0, "/v1/roll", 0).await;
        }
        assert!(began.elapsed() > Duration::from_secs(6));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_reads_does_not_keep_a_status_waiting() {
        // One address with many connections in the same line, and many addresses in the other.
        for (path, addresses) in [("/v1/status", 1), ("/v1/openapi.json", 500)] {
            let port = Port::new(|| Need::Ballots);
            for connection in 0..500 {
                tokio::spawn(port.read(connection % addresses, path, 100_000));
            }
            tokio::time::sleep(Duration::from_secs(10)).await;
            // An address may have drawn the flood's place, so three ask.
            let mut waits = futures::future::join_all(
                [1000, 1001, 1002].map(|number| port.read(number, "/v1/status", 2000)),
            )
            .await;
            waits.sort();
            assert!(waits[0] < Duration::from_secs(2), "{waits:?} behind {path}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn small_answers_have_their_share_of_the_bytes_beside_a_long_one() {
        let port = Port::new(|| Need::Nothing);
        tokio::spawn(port.read(0, "/v1/openapi.json", 10_000_000));
        tokio::time::sleep(Duration::from_secs(10)).await;
        let waits =
            futures::future::join_all((1..=100).map(|it| port.read(it, "/healthz", 2))).await;
        // With a turn of the long answer between each two, they would take 13 s.
        assert!(waits.iter().all(|&wait| wait < Duration::from_secs(2)), "{waits:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn the_line_for_the_pages_is_short_and_heavy_readers_cannot_fill_it() {
        let origin = |number: u32| Origin::of(std::net::Ipv4Addr::from_bits(number).into());
        let crowd = Crowd::new(NonZeroU32::MIN);
        for number in 0..200 {
            crowd.pages.charge(origin(number), 2 * HEAVY_BYTES, crowd.rate);
        }
        let heavy = Vec::from_iter((0..200).filter_map(|number| crowd.join(origin(number))));
        let others = Vec::from_iter((200..999).filter_map(|number| crowd.join(origin(number))));
        assert_eq!((heavy.len(), others.len()), (64, 64));
    }

    #[tokio::test(start_paused = true)]
    async fn a_thousand_addresses_that_share_the_rate_leave_room_for_newcomers() {
        let origin = |number: u32| Origin::of(std::net::Ipv4Addr::from_bits(number).into());
        let crowd = Crowd::new(NonZeroU32::new(32).unwrap());
        for _second in 0..120 {
            for number in 0..1000 {
                crowd.pages.charge(origin(number), crowd.rate / 1000, crowd.rate);
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        let _waiting = Vec::from_iter((0..1000).filter_map(|number| crowd.join(origin(number))));
        // About a fifth of the newcomers share a place in the line with one of those.
        let served = (1000..2000).filter(|&number| crowd.join(origin(number)).is_some()).count();
        assert!(served > 600, "{served} of 1,000 newcomers may wait for the page");
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_holds_after_a_burst_and_those_who_hang_up_cost_nothing() {
        let (pace, began) = (Pace::new(), Instant::now());
        for _ in 0..51 {
            pace.admit(100, 1000).await;
        }
        assert_eq!(began.elapsed().as_secs(), 4);
        for _ in 0..50 {
            assert!(timeout(Duration::ZERO, pace.admit(1_000_000, 1000)).await.is_err());
        }
        pace.admit(100, 1000).await;
        assert_eq!(began.elapsed().as_secs(), 4);
    }
}
