//! Fetching [hints](parmix_crypto::hints) for the checks that wait for the cores, while the link has little else to do.
//!
//! A verifier that keeps up with its link never has such a check, and so asks for none. No check waits for its hints.

use std::{collections::BTreeMap, convert::Infallible, pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use parmix_crypto::hints::{HintStore, MIN_BYTES};
use parmix_protocol::{Blob, OfferId};
use parmix_record::Check;
use tokio::{sync::Notify, time::timeout};

use super::parts::{Parts, off_thread};
use crate::http::Endpoint;

const BLOBS_AT_ONCE: usize = 3;
const REQUESTS_PER_BLOB: usize = 3;
const REQUEST_BYTES: u64 = 4 << 20;
/// The link has little else to do while fewer blobs than this are on their way.
const FEW_BLOBS: usize = 6;
/// A slower author has no room for hints on its link, and must not keep others' hints out.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Hints {
    store: Arc<dyn HintStore>,
    /// The output of each check that has not begun, and whether its hints have been asked for.
    waiting: Mutex<BTreeMap<OfferId, (Blob, bool)>>,
    changed: Notify,
}

impl Hints {
    pub fn new(store: Arc<dyn HintStore>) -> Self {
        Self { store, waiting: Mutex::default(), changed: Notify::new() }
    }

    /// Notes a check that is called for.
    pub fn expect(&self, check: &Check) {
        if let Some(output) = check.whole_output().filter(|it| it.len >= MIN_BYTES as u64) {
            self.waiting.lock().insert(check.id(), (output, false));
        }
    }

    /// Notes that a check begins.
    pub fn give_up_on(&self, check: &Check) {
        self.waiting.lock().remove(&check.id());
    }

    /// Says that a blob has been stored.
    pub fn review(&self) {
        self.changed.notify_waiters();
    }

    /// Fetches hints from these nodes, for as long as it is polled.
    pub async fn fetch_from(&self, nodes: &[Endpoint], parts: &Parts<'_>) -> Infallible {
        let fetch_in_turn = async || {
            loop {
                let changed = self.changed.notified();
                match self.next(parts) {
                    Some((id, blob)) => self.fetch(nodes, id, blob).await,
                    None => changed.await,
                }
            }
        };
        join_all((0..BLOBS_AT_ONCE).map(|_| fetch_in_turn())).await;
        std::future::pending().await
    }

    /// The lowest batches are checked first, so the hints of the highest have the most time.
    fn next(&self, parts: &Parts<'_>) -> Option<(OfferId, Blob)> {
        if parts.blobs_under_way() >= FEW_BLOBS {
            return None;
        }
        let mut waiting = self.waiting.lock();
        let (&id, (blob, is_asked)) =
            waiting.iter_mut().rfind(|(_, (blob, is_asked))| !is_asked && parts.holds(*blob))?;
        *is_asked = true;
        Some((id, *blob))
    }

    async fn fetch(&self, nodes: &[Endpoint], id: OfferId, Blob { digest, len }: Blob) {
        let Some(author) = nodes.get(id.author.index()) else { return };
        let path = &format!("/v1/blobs/{digest}/hints");
        let ask = |start: u64| async move {
            let range = start..len.min(start + REQUEST_BYTES);
            let answer = author.download(path, Some(range), REQUEST_BYTES as usize, &|_| 1);
            Some((start as usize, timeout(PATIENCE, answer).await.ok()?.ok()?))
        };
        let starts = stream::iter((0..len).step_by(REQUEST_BYTES as usize));
        let mut answers = pin!(starts.map(ask).buffer_unordered(REQUESTS_PER_BLOB));
        while let Some(Some((offset, hints))) = answers.next().await
            && self.waiting.lock().contains_key(&id)
        {
            let store = self.store.clone();
            let write = move || {
                store.reserve(digest, len as usize);
                store.write(digest, offset, &hints);
                store.has(digest)
            };
            if !off_thread(write).await {
                return;
            }
        }
    }
}
