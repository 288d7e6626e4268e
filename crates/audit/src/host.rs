//! What the leading worker needs from the browser.

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use parmix_download::{Get, NodeError, Transport};
use serde::Serialize;

/// The browser, or a test's stand-in. A call to a helper takes effect at once, whether or not its answer is awaited yet.
pub trait Host {
    /// How many helpers there are.
    fn helpers(&self) -> usize;

    /// Gives `message` to a [helper](crate::HelperWorker), which takes its messages in order. `None` if it crashed.
    fn call(&self, helper: usize, message: &[&[u8]]) -> LocalBoxFuture<'_, Option<Bytes>>;

    /// Makes one request, as [`Transport::get`] does. The only false answer that it knows is one that is too long.
    fn get<'a>(
        &'a self,
        node: usize,
        get: Get,
        count: &'a dyn Fn(u64),
    ) -> LocalBoxFuture<'a, Result<Bytes, NodeError>>;

    /// Milliseconds on a clock that never goes back.
    fn now_ms(&self) -> u64;

    /// Returns after so long.
    fn sleep(&self, ms: u64) -> LocalBoxFuture<'_, ()>;

    /// Passes on news.
    fn tell(&self, news: News);
}

pub(crate) struct Network<'a>(pub &'a dyn Host);

impl Transport for Network<'_> {
    fn now_ms(&self) -> u64 {
        self.0.now_ms()
    }

    fn sleep(&self, ms: u64) -> impl Future<Output = ()> {
        self.0.sleep(ms)
    }

    async fn get(&self, node: usize, get: Get, count: impl Fn(u64)) -> Result<Bytes, NodeError> {
        self.0.get(node, get, &count).await
    }

    fn passed_over(&self, node: usize, why: &NodeError) {
        // The reader's own connection may be the cause of any other fault.
        if matches!(why, NodeError::False(_)) {
            self.0.tell(News::PassedOver { node });
        }
    }
}

/// News of an audit under way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(tag = "news", rename_all = "kebab-case")]
#[allow(missing_docs, reason = "the fields are what their names say")]
pub enum News {
    /// This fraction of the board is checked.
    Board { done: f64 },
    /// This fraction of the work on the proofs is done.
    Proofs { done: f64 },
    /// A node sent something false, and is asked last.
    PassedOver { node: usize },
    /// Whether there is some part that no node is sending.
    Waiting {
        #[serde(rename = "isWaiting")]
        is_waiting: bool,
    },
}
