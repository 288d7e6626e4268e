//! Getting a request past a lost packet near the cutoff.
//!
//! TCP sends a lost first packet again only after a second, which may be too late. Asking other servers is not enough,
//! since those may be the silent ones. So the same node is asked again while the first request stays open, and
//! therefore on another connection.
//!
//! On a narrow link a needless copy costs the ballot, since its handshake delays all else. So a copy needs evidence of
//! a loss. That comes from probes: bare connections, closed at once, of which the first shares the request's fate.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime},
};

use reqwest::{RequestBuilder, Response};
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

use crate::Options;

/// A blackout as long as the pause can catch the first probe and the next, but not a third.
const LATER_PROBES: u32 = 2;
/// A ballot that takes longer is on a link too slow for a copy to help, and there even probes cost it time.
const PROBING: Duration = Duration::from_secs(2);

/// When a request is repeated: see [`Options::closing_retry`].
#[derive(Clone)]
pub(crate) struct Repeat {
    pause: Option<Duration>,
    clock: fn() -> SystemTime,
    /// The time since 1970 from which the cutoff is near or past.
    closing: Duration,
    /// When the first request near the cutoff left, for any of the nodes that share this.
    first_request: Arc<OnceLock<Instant>>,
}

impl Repeat {
    pub fn new(options: &Options, cutoff_ms: u64) -> Self {
        let closing = Duration::from_millis(cutoff_ms).saturating_sub(options.closing);
        let first_request = Arc::default();
        Self { pause: options.closing_retry, clock: options.clock, closing, first_request }
    }

    /// The head of the response to `request`, or to a copy that succeeds sooner. Only that one's body is read.
    pub async fn send(&self, request: RequestBuilder) -> reqwest::Result<Response> {
        self.send_beside(request, async |address| TcpStream::connect(address).await.is_ok()).await
    }

    async fn send_beside<F: Future<Output = bool>>(
        &self,
        request: RequestBuilder,
        connect: impl Fn(String) -> F,
    ) -> reqwest::Result<Response> {
        let Some(pause) = self.pause.filter(|_| self.may_probe()) else {
            return request.send().await;
        };
        let Some(copy) = request.try_clone() else { return request.send().await };
        let good_copy = async {
            let (http, copy) = copy.build_split();
            let copy = copy.ok()?;
            let address =
                format!("{}:{}", copy.url().host_str()?, copy.url().port_or_known_default()?);
            let probe = || connect(address.clone());
            is_overtaken(pause, probe).await.then_some(())?;
            // A node may turn a copy away just because it holds the first request, so a copy's failure ends nothing.
            http.execute(copy).await.ok().filter(|it| it.status().is_success())
        };
        tokio::select! {
            biased;
            answer = request.send() => answer,
            Some(good) = good_copy => Ok(good),
        }
    }

    fn may_probe(&self) -> bool {
        self.is_closing() && self.first_request.get_or_init(Instant::now).elapsed() < PROBING
    }

    fn is_closing(&self) -> bool {
        (self.clock)().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default() >= self.closing
    }
}

/// Whether a probe that starts now is overtaken by a later one, which connects within `pause`.
///
/// A queue keeps its order, so a link that is only busy fails the first condition. One so full that it drops packets
/// is slow too, and fails the second.
async fn is_overtaken<F: Future<Output = bool>>(pause: Duration, probe: impl Fn() -> F) -> bool {
    let later = async {
        sleep(pause).await;
        for _ in 0..LATER_PROBES {
            if let Ok(has_connected) = timeout(pause, probe()).await {
                return has_connected;
            }
        }
        false
    };
    tokio::select! {
        biased;
        _ = probe() => false,
        has_connected = later => has_connected,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    const PAUSE: Duration = Duration::from_millis(200);

    fn repeat(closing_retry: Option<Duration>, cutoff_ms: u64) -> Repeat {
        Repeat::new(&Options { closing_retry, ..Options::default() }, cutoff_ms)
    }

    /// Sends a request whose first probe is lost. The node waits for a caller for each of `statuses`, and then gives
    /// them those, the last caller first. It leaves one with `None` unanswered.
    /// Returns the status that the sender takes, and the number of probes.
    async fn past_a_loss(repeat: Repeat, statuses: &[Option<u16>]) -> (u16, u32) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (probes, has_caller) = (Cell::new(0), Cell::new(false));
        let node = async {
            let mut callers = Vec::new();
            for status in statuses {
                let (mut caller, _) = listener.accept().await.unwrap();
                has_caller.set(true);
                assert!(caller.read(&mut [0; 4096]).await.unwrap() > 0);
                callers.push((caller, status));
            }
            for (caller, status) in callers.iter_mut().rev() {
                // Long enough for a copy too many.
                sleep(3 * PAUSE).await;
                let Some(status) = status else { continue };
                let head = format!("HTTP/1.1 {status} X\r\ncontent-length: 0\r\n\r\n");
                caller.write_all(head.as_bytes()).await.unwrap();
            }
            listener.accept().await.unwrap();
        };
        let connect = async |_| {
            let is_first = probes.replace(probes.get() + 1) == 0;
            if is_first || !has_caller.get() {
                std::future::pending::<()>().await;
            }
            true
        };
        let request =
            reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap().get(url);
        tokio::select! {
            answer = repeat.send_beside(request, connect) => {
                (answer.unwrap().status().as_u16(), probes.get())
            }
            () = node => panic!("there was a copy too many"),
            () = sleep(Duration::from_secs(60)) => panic!("no copy came"),
        }
    }

    #[tokio::test]
    async fn a_lost_request_gets_one_copy_whose_answer_is_taken() {
        assert_eq!(past_a_loss(repeat(Some(PAUSE), 0), &[None, Some(200)]).await.0, 200);
    }

    #[tokio::test]
    async fn a_copy_that_is_turned_away_ends_nothing() {
        assert_eq!(past_a_loss(repeat(Some(PAUSE), 0), &[Some(200), Some(429)]).await.0, 200);
    }

    #[tokio::test]
    async fn nothing_is_probed_long_before_the_cutoff_or_unasked() {
        assert_eq!(past_a_loss(repeat(Some(PAUSE), u64::MAX), &[Some(200)]).await, (200, 0));
        assert_eq!(past_a_loss(repeat(None, 0), &[Some(200)]).await, (200, 0));
    }

    /// After how many milliseconds a copy leaves, if a probe that starts at some time takes `delay_ms` of that time.
    async fn copy_after(delay_ms: fn(u128) -> u64) -> Option<u128> {
        let began = Instant::now();
        let probe = || async {
            sleep(Duration::from_millis(delay_ms(began.elapsed().as_millis()))).await;
            true
        };
        is_overtaken(Duration::from_millis(200), probe).await.then(|| began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_leaves_as_soon_as_a_probe_gets_past_a_blackout() {
        assert_eq!(copy_after(|at| if at < 100 { 1030 } else { 30 }).await, Some(230));
        assert_eq!(copy_after(|at| if at <= 200 { 1030 } else { 30 }).await, Some(430));
    }

    #[tokio::test(start_paused = true)]
    async fn a_ballot_that_takes_long_stops_probing_every_node() {
        let one = Repeat::new(&Options::default(), 0);
        let other = one.clone();
        sleep(10 * PROBING).await;
        assert!(one.may_probe());
        sleep(PROBING).await;
        assert!(!one.may_probe() && !other.may_probe());
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_is_well_or_busy_or_dead_gets_no_copy() {
        assert_eq!(copy_after(|_| 30).await, None);
        assert_eq!(copy_after(|at| 300 - at.min(300) as u64).await, None, "a queue that drains");
        assert_eq!(copy_after(|at| if at == 0 { 1500 } else { 500 }).await, None, "a full queue");
        assert_eq!(copy_after(|_| 1_000_000).await, None);
    }
}
