//! Downloading the parts of a record: the roll, the board and the blobs.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_download::{Board, Downloader, File, Order, Piece, Reader, Small};
use parmix_protocol::{Blob, Held, ResultName, Round};
use parmix_record::{Arriving, Blobs, Paper, Replay, Writer, index::PIECE_BYTES};
use tokio::sync::{OnceCell, Semaphore};

use super::transport::Sources;
use crate::Error;

/// Enough downloads at once to keep every node busy. Each may hold 16 MiB while the disk is slow.
const LONG_BLOBS_AT_ONCE: usize = 12;
/// So many blobs of one piece count as one long one. Each is a single request, so a round of many tracks would
/// otherwise come at twelve blobs a round trip.
const SHORT_PER_LONG_BLOB: u32 = 6;

pub(super) struct Parts<'a> {
    round: &'a Arc<Round>,
    sources: Sources<'a>,
    reader: Reader,
    /// The node that is asked first for everything.
    first: Option<usize>,
    room: Semaphore,
    stored: Mutex<HashMap<Blob, Arc<OnceCell<()>>>>,
}

impl<'a> Parts<'a> {
    pub fn new(
        round: &'a Arc<Round>,
        sources: Sources<'a>,
        first: Option<usize>,
        patience: Duration,
    ) -> Self {
        let patience_ms = patience.as_millis().try_into().unwrap_or(u64::MAX);
        let reader = Reader::new(Downloader::new(sources.kinds(), patience_ms));
        let room = Semaphore::new(LONG_BLOBS_AT_ONCE * SHORT_PER_LONG_BLOB as usize);
        Self { round, sources, reader, first, room, stored: Mutex::default() }
    }

    /// Runs `work`, and makes the requests that it needs. No other method here gets anywhere without this.
    pub async fn serve<T>(&self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            done = work => done,
            never = self.reader.run(&self.sources) => match never {},
        }
    }

    fn order(&self) -> Order {
        let first = self.first.into_iter().chain(self.sources.mirrors()).collect();
        Order { first, holders: self.sources.nodes().collect() }
    }

    pub async fn papers(&self) -> Result<Vec<(Paper, Bytes)>, Error> {
        let mut papers = Vec::new();
        for paper in Paper::of(self.round) {
            let bytes = self.reader.download(Small::paper(paper), self.order()).whole(0).await;
            papers.push((paper, bytes.map_err(self.sources.lack(paper.file_name()))?));
        }
        Ok(papers)
    }

    pub async fn roll(&self, into: Arriving) -> Result<(), Error> {
        self.file("the roll", File::roll(self.round), self.order(), into).await
    }

    pub async fn result(&self, name: ResultName) -> Result<Bytes, Error> {
        let text = self.reader.download(File::result(name), self.order()).whole(0).await;
        text.map_err(self.sources.lack("the result"))
    }

    /// Writes the board up to the end of the round, and calls `grown` as it grows.
    pub async fn board<R: Replay + Send + 'static>(
        &self,
        mut writer: Writer<R>,
        mut grown: impl FnMut(&mut Writer<R>),
    ) -> Result<Writer<R>, Error> {
        let board = Board::after(self.round.clone(), writer.tip(), writer.extent());
        let pages = self.reader.download(board, self.order());
        grown(&mut writer);
        while !writer.ended()
            && let Some(Piece::Page(page)) =
                pages.next().await.map_err(self.sources.lack("the rest of the board"))?
        {
            writer = off_thread(move || writer.push(&page).map(|()| writer)).await?;
            grown(&mut writer);
        }
        Ok(writer)
    }

    /// Returns once `blobs` holds a sound copy. `stored` is called the first time that it does.
    pub async fn blob(
        &self,
        held: Held,
        blobs: &Blobs,
        stored: impl Fn(Blob),
    ) -> Result<(), Error> {
        let once = self.stored.lock().entry(held.blob).or_default().clone();
        let store = || async { self.store(&held, blobs).await.map(|()| stored(held.blob)) };
        once.get_or_try_init(store).await.copied()
    }

    /// Throws a blob away. If it is wanted again, it is fetched again.
    pub fn discard(&self, blob: Blob, blobs: &Blobs) -> Result<(), Error> {
        self.stored.lock().remove(&blob);
        Ok(blobs.remove(blob)?)
    }

    async fn store(
        &self,
        &Held { blob, ref holders, .. }: &Held,
        blobs: &Blobs,
    ) -> Result<(), Error> {
        let turns = if blob.len <= PIECE_BYTES { 1 } else { SHORT_PER_LONG_BLOB };
        let _reserved = self.room.acquire_many(turns).await;
        let mut order = self.order();
        order.first.extend(self.sources.caches());
        order.holders = holders.iter().map(|server| server.index()).collect();
        self.file("a blob", File::blob(blob), order, blobs.arriving(blob)).await
    }

    /// Gets the pieces that an earlier run has not left.
    async fn file(
        &self,
        what: &'static str,
        file: File,
        order: Order,
        into: Arriving,
    ) -> Result<(), Error> {
        let earlier = into.clone();
        let Some(held) = off_thread(move || earlier.resume()).await? else { return Ok(()) };
        let pieces = self.reader.download(file.resuming(held), order);
        while let Some(piece) = pieces.next().await.map_err(self.sources.lack(what))? {
            let into = into.clone();
            match piece {
                Piece::Tree(tree) => off_thread(move || into.index(&tree)).await?,
                Piece::Bytes(offset, bytes) => {
                    off_thread(move || into.write(offset, &bytes)).await?
                }
                Piece::Page(_) => {}
            }
        }
        Ok(())
    }
}

/// Runs slow work on another thread, so that downloads go on meanwhile.
pub(super) async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(outcome) => outcome,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}
