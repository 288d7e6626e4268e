//! The downloader as futures, on any executor.

use std::{collections::BTreeMap, convert::Infallible, future::pending};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::abortable, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Action, Downloader, Get, JobId, Next, NodeError, Order, Piece, Unavailable, Want};

/// The network and the clock.
pub trait Transport {
    /// Milliseconds on a clock that never goes back.
    fn now_ms(&self) -> u64;

    /// Returns after so long.
    fn sleep(&self, ms: u64) -> impl Future<Output = ()>;

    /// Makes one request, which ends if the future is dropped. It should fail once the source has long been silent.
    /// `count` hears of the bytes as they arrive.
    fn get(
        &self,
        source: usize,
        get: Get,
        count: impl Fn(u64) + Send + Sync,
    ) -> impl Future<Output = Result<Bytes, NodeError>>;

    /// Hears that a source is asked last from now on, for a while.
    fn passed_over(&self, source: usize, why: &NodeError);
}

/// Downloads, which go on while [`run`](Self::run) is polled.
pub struct Reader {
    downloader: Mutex<Downloader>,
    /// Wakes `run`.
    called: Notify,
    /// Wakes those who wait for a piece.
    polled: Notify,
}

/// One download. Dropping it ends its requests.
pub struct Download<'a> {
    reader: &'a Reader,
    job: JobId,
}

impl Reader {
    /// A reader with no download yet.
    pub fn new(downloader: Downloader) -> Self {
        Self { downloader: Mutex::new(downloader), called: Notify::new(), polled: Notify::new() }
    }

    /// Begins a download.
    pub fn download(&self, want: impl Into<Want>, order: Order) -> Download<'_> {
        let job = self.downloader.lock().want(want.into(), order);
        self.called.notify_one();
        Download { reader: self, job }
    }

    /// Carries out what the downloader decides.
    pub async fn run(&self, transport: &impl Transport) -> Infallible {
        let (mut answers, mut open) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
            let now_ms = transport.now_ms();
            let (actions, wake_ms) = self.downloader.lock().poll(now_ms);
            self.polled.notify_waiters();
            for action in actions {
                match action {
                    Action::Send { request, source, get } => {
                        let count = move |bytes| self.downloader.lock().receive(request, bytes);
                        let (answer, handle) = abortable(transport.get(source, get, count));
                        open.insert(request, handle);
                        answers.push(async move { (request, answer.await) });
                    }
                    Action::Cancel(request) => {
                        open.remove(&request).iter().for_each(|it| it.abort())
                    }
                    Action::PassOver { source, why } => transport.passed_over(source, &why),
                }
            }
            let timer = async {
                match wake_ms {
                    Some(wake_ms) => transport.sleep(wake_ms - now_ms).await,
                    None => pending().await,
                }
            };
            let mut first = None;
            tokio::select! {
                biased;
                Some(answered) = answers.next() => first = Some(answered),
                () = self.called.notified() => {}
                () = timer => {}
            }
            // A poll looks at every download, so one serves all the answers that are here.
            while let Some((request, answer)) =
                first.take().or_else(|| answers.next().now_or_never()?)
            {
                open.remove(&request);
                if let Ok(answer) = answer {
                    self.downloader.lock().answer(request, answer, transport.now_ms());
                }
            }
        }
    }
}

impl Download<'_> {
    /// The next piece, or `None` after the last.
    pub async fn next(&self) -> Result<Option<Piece>, Unavailable> {
        loop {
            let polled = self.reader.polled.notified();
            let next = self.reader.downloader.lock().next(self.job);
            match next {
                Next::Piece(piece) => {
                    self.reader.called.notify_one();
                    return Ok(Some(piece));
                }
                Next::Waiting => polled.await,
                Next::Done => return Ok(None),
                Next::Failed(failures) => return Err(failures),
            }
        }
    }

    /// See [`Downloader::standstill`].
    pub fn standstill(&self) -> Option<Unavailable> {
        self.reader.downloader.lock().standstill(self.job)
    }

    /// The whole of a file, in memory. `expected_len` saves copying it as it grows.
    pub async fn whole(&self, expected_len: usize) -> Result<Bytes, Unavailable> {
        let mut whole = Vec::with_capacity(expected_len);
        while let Some(piece) = self.next().await? {
            let Piece::Bytes(offset, bytes) = piece else { continue };
            let place = offset as usize..offset as usize + bytes.len();
            whole.resize(whole.len().max(place.end), 0);
            whole.get_mut(place).expect("there is room").copy_from_slice(&bytes);
        }
        Ok(whole.into())
    }
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        self.reader.downloader.lock().forget(self.job);
        self.reader.called.notify_one();
    }
}
