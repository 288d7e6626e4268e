//! What the public may cost a node, however many look at once.
//!
//! While members vote, all that strangers read shares one rate, so that receipts have the rest of the link.
//! The public page and what it fetches share one rate, and the large downloads that it links to share another.
//! Both fall while the mix needs the link, and neither holds back an auditor.
//! New connections have a rate too, once no round is open.

use std::{
    collections::VecDeque,
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Extension,
    body::{Body, HttpBody},
    extract::{MatchedPath, Request, State},
    http::header,
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::{TryStreamExt, stream};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

use super::{Api, BUSY, Origin, Quota, Shared};

const PAGES: [&str; 6] =
    ["/", "/v1/overview", "/v1/summary", "/v1/winners", "/v1/result.csv", "/v1/comments"];
const DOWNLOADS: [&str; 4] =
    ["/v1/record.tar", "/v1/result.json", "/v1/result/{file}", "/v1/comments.csv"];

/// Downloads may take this many times the pages' rate, when nothing else needs the link.
const DOWNLOADS_FACTOR: u64 = 6;
/// When something does, each of the two has the pages' rate divided by this.
const YIELDING_DIVISOR: u64 = 4;
/// An answer counts as at least this many bytes, for its headers and its CPU.
const LEAST_BYTES: u64 = 1000;
/// Downloads give way for this long after an auditor has been sent part of the record.
const AUDITOR_MS: u64 = 2000;
/// A reader who waits cannot be evicted, so these must be few beside the port's connections.
const MAX_WAITING: usize = 64;
const MAX_WAITING_PER_ADDRESS: usize = 4;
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
    /// When all that has been let through is paid for. A caller that hangs up leaves no debt.
    paid_at: Mutex<Instant>,
}

impl Pace {
    pub(super) fn new() -> Self {
        Self { paid_at: Mutex::new(Instant::now()) }
    }

    /// Waits until earlier callers have been paid for, and then charges `bytes` at `rate`.
    pub(super) async fn admit(&self, bytes: u64, rate: u64) {
        let mut paid_at = self.paid_at.lock().await;
        let now = Instant::now();
        if *paid_at > now + BURST {
            sleep_until(*paid_at - BURST).await;
        }
        *paid_at = now.max(*paid_at) + Duration::from_secs_f64(bytes as f64 / rate as f64);
    }
}

/// The part of a host's link that strangers may have for reading while a round is open.
pub(super) struct Uplink {
    pace: Pace,
    /// In bytes a second.
    rate: u64,
}

impl Uplink {
    pub(super) fn new(mbit_s: NonZeroU32) -> Self {
        Self { pace: Pace::new(), rate: bytes_per_second(mbit_s) }
    }
}

pub(super) fn bytes_per_second(mbit_s: NonZeroU32) -> u64 {
    u64::from(mbit_s.get()) * 1_000_000 / 8
}

/// Marks a request whose answer must share the [`Uplink`], and says whether a round is still open.
#[derive(Clone)]
pub(super) struct Shares {
    pub(super) uplink: Arc<Uplink>,
    pub(super) any_is_open: Arc<dyn Fn() -> bool + Send + Sync>,
}

/// Sends the answer to a request that is marked with [`Shares`] no faster than the uplink allows.
pub(super) async fn share_uplink(request: Request, next: Next) -> Response {
    let shares = request.extensions().get::<Shares>().cloned();
    let mut response = next.run(request).await;
    let Some(shares) = shares.filter(|_| !response.body().is_end_stream()) else { return response };
    if let Some(len) = response.body().size_hint().exact() {
        response.headers_mut().insert(header::CONTENT_LENGTH, len.into());
    }
    response.map(|body| {
        let pieces = body.into_data_stream().map_ok(|chunk| {
            let starts = (0..chunk.len()).step_by(PIECE_BYTES);
            stream::iter(
                starts.map(move |at| Ok(chunk.slice(at..chunk.len().min(at + PIECE_BYTES)))),
            )
        });
        Body::from_stream(pieces.try_flatten().and_then(move |piece| {
            let Shares { uplink, any_is_open } = shares.clone();
            async move {
                // An auditor's download that began before the seal must not stay slow after it.
                if any_is_open() {
                    uplink.pace.admit(LEAST_BYTES.max(piece.len() as u64), uplink.rate).await;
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
    pages: Pace,
    downloads: Pace,
    waiting: Quota<Origin>,
    /// Until when downloads give way to an auditor, by the node's steady clock.
    auditor_until_ms: AtomicU64,
}

impl Crowd {
    pub(super) fn new(mbit_s: NonZeroU32) -> Self {
        let rate = bytes_per_second(mbit_s);
        let waiting = Quota::new(MAX_WAITING, MAX_WAITING_PER_ADDRESS);
        Self {
            rate,
            pages: Pace::new(),
            downloads: Pace::new(),
            waiting,
            auditor_until_ms: 0.into(),
        }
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
pub(super) async fn pace(
    State(api): Shared,
    route: MatchedPath,
    origin: Option<Extension<Origin>>,
    request: Request,
    next: Next,
) -> Response {
    let response = next.run(request).await;
    if DOWNLOADS.contains(&route.as_str()) && response.status().is_success() {
        return response.map(|body| paced_download(body, api));
    }
    // A request with no origin is the host's own.
    let Some(Extension(origin)) = origin.filter(|_| PAGES.contains(&route.as_str())) else {
        return response;
    };
    let Some(_waiting) = api.crowd.waiting.take(origin) else {
        // Refusals must have a bound too. The reader has to come through the door again, which has one.
        return ([(header::CONNECTION, "close")], BUSY).into_response();
    };
    let bytes = LEAST_BYTES + response.body().size_hint().lower();
    api.crowd.pages.admit(bytes, api.pages_rate()).await;
    response
}

/// The handler's quota bounds how many of these there are.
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

    #[tokio::test(start_paused = true)]
    async fn a_download_that_began_while_the_round_was_open_is_not_paced_after_the_seal() {
        let began = Instant::now();
        let uplink = Arc::new(Uplink::new(NonZeroU32::MIN));
        let is_open = move || began.elapsed() < Duration::from_secs(10);
        let mut request = Request::new(Body::empty());
        request.extensions_mut().insert(Shares { uplink, any_is_open: Arc::new(is_open) });
        // At 1 Mbit/s, the whole would take 80 s.
        let router =
            Router::new().fallback(async || vec![0_u8; 10_000_000]).layer(from_fn(share_uplink));
        let body = router.oneshot(request).await.unwrap().into_body();
        assert_eq!(to_bytes(body, usize::MAX).await.unwrap().len(), 10_000_000);
        assert_eq!(began.elapsed().as_secs(), 10);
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
