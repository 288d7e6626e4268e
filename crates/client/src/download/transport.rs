//! The downloader's sockets and its clock.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use parmix_download::{Get, Kind, Transport, Unavailable};
use tokio::time::Instant;

use crate::{Error, Failures, NodeError, http::Endpoint};

/// The nodes, then the caches, then the mirrors.
pub(super) struct Sources<'a> {
    endpoints: Vec<&'a Endpoint>,
    caches: Range<usize>,
    dropped: &'a (dyn Fn(&str, &NodeError) + Sync),
    began: Instant,
    /// Each open request holds a clone, so that it can tell how many share the link.
    link: Arc<()>,
}

impl<'a> Sources<'a> {
    /// `dropped` hears of each source that is left for being slow or false.
    pub fn new(
        nodes: &'a [Endpoint],
        caches: &'a [Endpoint],
        mirrors: &'a [Endpoint],
        dropped: &'a (dyn Fn(&str, &NodeError) + Sync),
    ) -> Self {
        Self {
            endpoints: nodes.iter().chain(caches).chain(mirrors).collect(),
            caches: nodes.len()..nodes.len() + caches.len(),
            dropped,
            began: Instant::now(),
            link: Arc::default(),
        }
    }

    pub fn nodes(&self) -> Range<usize> {
        0..self.caches.start
    }

    pub fn caches(&self) -> Range<usize> {
        self.caches.clone()
    }

    pub fn mirrors(&self) -> Range<usize> {
        self.caches.end..self.endpoints.len()
    }

    pub fn kinds(&self) -> impl Iterator<Item = Kind> {
        (0..self.caches.end).map(|_| Kind::Node).chain(self.mirrors().map(|_| Kind::Mirror))
    }

    /// Makes the error that no source gave `what`.
    pub fn lack(&self, what: &'static str) -> impl FnOnce(Unavailable) -> Error {
        move |Unavailable(faults)| {
            let by_url =
                |(source, why)| Some((self.endpoints.get::<usize>(source)?.url.clone(), why));
            Failures(faults.into_iter().filter_map(by_url).collect()).of(what)
        }
    }
}

impl Transport for Sources<'_> {
    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    fn sleep(&self, ms: u64) -> impl Future<Output = ()> {
        tokio::time::sleep(Duration::from_millis(ms))
    }

    async fn get(
        &self,
        source: usize,
        get: Get,
        count: impl Fn(u64) + Send + Sync,
    ) -> Result<Bytes, NodeError> {
        let (endpoint, link) = (self.endpoints.get(source), self.link.clone());
        let endpoint = endpoint.expect("the downloader has these sources");
        let count = |bytes| {
            count(bytes);
            Arc::strong_count(&link) as u32 - 1
        };
        endpoint.download(&get.path, get.range, get.limit as usize, &count).await
    }

    fn passed_over(&self, source: usize, why: &NodeError) {
        self.endpoints.get(source).inspect(|it| (self.dropped)(&it.url, why));
    }
}
