//! Getting a request past a lost packet near the cutoff.
//!
//! TCP sends a lost first packet again only after a second, which may be too late. Asking other servers is not enough,
//! since those may be the silent ones. So the same node is asked again while the first request stays open, and
//! therefore on another connection.

use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream::FuturesUnordered};
use reqwest::{RequestBuilder, Response};
use tokio::time::sleep;

use crate::Options;

/// A blackout as long as the pause can catch a request and its first copy, but not the second too.
const COPIES: u32 = 2;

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
        let mut copies = FuturesUnordered::new();
        for number in 1..=COPIES {
            let Some(copy) = request.try_clone() else { break };
            copies.push(async move {
                sleep(pause.saturating_mul(number)).await;
                copy.send().await
            });
        }
        // A node may turn a copy away just because it holds the first request, so a copy's failure ends nothing.
        let good_copy = async {
            while let Some(answer) = copies.next().await {
                if let Some(good) = answer.ok().filter(|it| it.status().is_success()) {
                    return Some(good);
                }
            }
            None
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
