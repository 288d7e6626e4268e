//! What the leading worker needs from the browser.

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use serde::Serialize;

/// The browser, or a test's stand-in. Each call takes effect at once, whether or not its answer is awaited yet.
pub trait Host {
    /// How many helpers there are.
    fn helpers(&self) -> usize;

    /// Gives `message` to a [helper](crate::HelperWorker), which takes its messages in order. `None` if it crashed.
    fn call(&self, helper: usize, message: &[&[u8]]) -> LocalBoxFuture<'_, Option<Bytes>>;

    /// What some node sent, and which node that was. Nothing about the bytes is trusted.
    fn download(&self, wanted: &Download) -> LocalBoxFuture<'_, Option<(usize, Bytes)>>;

    /// Passes on news.
    fn tell(&self, news: News);
}

/// A file to get from the nodes.
#[derive(Clone, Debug, Serialize)]
pub struct Download {
    /// Its address within a round.
    pub path: String,
    /// The most bytes that it can rightly have.
    pub limit: u64,
    /// The nodes that may be asked.
    pub nodes: Vec<usize>,
    /// Those to ask before the others, since they signed for holding it.
    pub holders: Vec<usize>,
    /// Whether to keep trying. Otherwise there is one try, of a few seconds, and an answer that passes
    /// `limit` is handed over as far as it came.
    pub is_needed: bool,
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
    /// A node sent something false, or said that the board goes no further. It is best asked last.
    PassedOver { node: usize },
    /// A node sent far more bytes than its blocks need, so its speed says nothing. It too is best asked last.
    Padded { node: usize },
}
