//! Getting a request past a lost packet near the cutoff.
//!
//! TCP sends a lost first packet again only after a second, which may be too late. Asking other servers is not enough,
//! since those may be the silent ones. So the same node is asked again while the first request stays open, and
//! therefore on another connection.
//!
//! On a narrow link a needless copy costs the ballot, since its handshake delays all else. So a copy needs evidence of
//! a loss. That comes from probes: bare connections, closed at once, of which the first shares the request's fate.

use std::time::{Duration, SystemTime};

use reqwest::{RequestBuilder, Response};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::Options;

/// A blackout as long as the pause can catch the first probe and the next, but not a third.
const LATER_PROBES: u32 = 2;

/// When a request is repeated: see [`Options::closing_retry`].
#[derive(Clone)]
pub(crate) struct Repeat {
    pause: Option<Duration>,
    clock: fn() -> SystemTime,
    /// The time since 1970 from which the cutoff is near or past.
    closing: Duration,
}

impl Repeat {
    pub fn new(options: &Options, cutoff_ms: u64) -> Self {
        let closing = Duration::from_millis(cutoff_ms).saturating_sub(options.closing);
        Self { pause: options.closing_retry, clock: options.clock, closing }
    }

    /// The head of the response to `request`, or to a copy that succeeds sooner. Only that one's body is read.
    pub async fn send(&self, request: RequestBuilder) -> reqwest::Result<Response> {
        let Some(pause) = self.pause.filter(|_| self.is_closing()) else {
            return request.send().await;
        };
        let Some(copy) = request.try_clone() else { return request.send().await };
        let good_copy = async {
            let (http, copy) = copy.build_split();
            let copy = copy.ok()?;
            let address =
                format!("{}:{}", copy.url().host_str()?, copy.url().port_or_known_default()?);
            let probe = || async { TcpStream::connect(&address).await.is_ok() };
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
    use tokio::time::Instant;

    use super::*;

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
    async fn a_link_that_is_well_or_busy_or_dead_gets_no_copy() {
        assert_eq!(copy_after(|_| 30).await, None);
        assert_eq!(copy_after(|at| 300 - at.min(300) as u64).await, None, "a queue that drains");
        assert_eq!(copy_after(|at| if at == 0 { 1500 } else { 500 }).await, None, "a full queue");
        assert_eq!(copy_after(|_| 1_000_000).await, None);
    }
}
