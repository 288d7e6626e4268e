//! Downloading the parts of a record: the roll, the board and the blobs.

use std::{collections::HashMap, future::ready, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_protocol::{
    Blob, Held, Roll, Round,
    chain::{Block, Extent, Finality, read_page},
    manifest::MAX_MANIFEST_BYTES,
};
use parmix_record::{Blobs, Page, Paper, Replay, Tip, Writer};
use tokio::{
    sync::{OnceCell, Semaphore, mpsc},
    time::{Instant, sleep},
};

use super::sources::{Setback, Sources, Wanted};
use crate::{Error, Failures, NodeError};

const USUAL_PAPER_BYTES: u64 = 4 << 10;
const PAGE_BYTES: u64 = 4 << 20;
pub(super) const MAX_PAGE_BYTES: usize = 32 << 20;
/// Pages that are downloaded ahead of the one being checked.
const PAGES_AHEAD: usize = 4;
/// The pause between requests for new blocks is a tenth of the time since the last entry, within these.
const POLL: (Duration, Duration) = (Duration::from_millis(40), Duration::from_millis(500));
/// Enough downloads at once to fill a link from several nodes, and the memory that they may take.
const BLOBS_AT_ONCE: u64 = 12;
const BLOB_BYTES_AT_ONCE: u64 = 192 << 20;

pub(super) struct Parts<'a> {
    round: &'a Round,
    sources: Sources<'a>,
    nodes: Vec<usize>,
    /// The source that is asked first for everything, and the one that is asked first for blobs.
    first: Option<usize>,
    cache: Option<usize>,
    patience: Duration,
    memory: Semaphore,
    stored: Mutex<HashMap<Blob, Arc<OnceCell<()>>>>,
}

/// How far the board has been downloaded.
#[derive(Clone, Copy)]
struct Progress {
    tip: Tip,
    last_block: Instant,
    last_entry: Instant,
}

/// What one node gave for a page of blocks.
struct Served {
    /// Whether it was long enough for the board to have more.
    is_long: bool,
    /// The entries in the blocks that were new. A liar can pad a page, but not those.
    new_bytes: u64,
}

impl<'a> Parts<'a> {
    pub fn new(
        round: &'a Round,
        sources: Sources<'a>,
        first: Option<usize>,
        cache: Option<usize>,
        patience: Duration,
    ) -> Self {
        let memory = Semaphore::new(BLOB_BYTES_AT_ONCE as usize);
        let nodes = round.nodes().map(|node| node.index()).collect();
        Self { round, sources, nodes, first, cache, patience, memory, stored: Mutex::default() }
    }

    /// A request for a file that every node serves, and a blob cache does not.
    fn of_any_node<'b>(
        &'b self,
        what: &'static str,
        path: &'b (dyn Fn() -> String + Sync),
        len: u64,
        limit: usize,
    ) -> Wanted<'b> {
        Wanted { what, path, len, limit, first: self.first, holders: &self.nodes }
    }

    pub async fn papers(&self) -> Result<Vec<(Paper, Bytes)>, Error> {
        let mut papers = Vec::new();
        for paper in Paper::of(self.round) {
            let path = || paper.path().into();
            let wanted =
                self.of_any_node(paper.file_name(), &path, USUAL_PAPER_BYTES, MAX_MANIFEST_BYTES);
            let accept =
                |bytes: Bytes| paper.check(&bytes).map(|()| (paper, bytes)).map_err(NodeError::lie);
            papers.push(
                self.sources
                    .get(wanted, |bytes| ready(accept(bytes).map_err(Setback::Node)))
                    .await?,
            );
        }
        Ok(papers)
    }

    pub async fn roll(&self) -> Result<Roll, Error> {
        let len = Roll::file_len(self.round);
        let wanted = self.of_any_node("the roll", &|| "/v1/roll".into(), len, len as usize);
        let accept = |bytes: Bytes| Roll::new(self.round, bytes).map_err(NodeError::lie);
        let measure = async {
            // Any T+1 sources include an honest one.
            self.sources.measure_link("/v1/roll", len, self.round.threshold()).await;
            std::future::pending().await
        };
        tokio::select! {
            roll = self.sources.get(wanted, |bytes| ready(accept(bytes).map_err(Setback::Node))) => roll,
            never = measure => never,
        }
    }

    /// Writes the board up to the end of the round, and calls `grown` as it grows.
    pub async fn board<R: Replay + Send + 'static>(
        &self,
        mut writer: Writer<R>,
        mut grown: impl FnMut(&mut Writer<R>),
    ) -> Result<Writer<R>, Error> {
        let (downloaded, mut pages) = mpsc::channel(PAGES_AHEAD);
        let download = self.pages(writer.tip(), writer.extent(), downloaded);
        let write = async {
            grown(&mut writer);
            while !writer.ended()
                && let Some(page) = pages.recv().await
            {
                let page = page?;
                writer = off_thread(move || writer.push(&page).map(|()| writer)).await?;
                grown(&mut writer);
            }
            Ok(writer)
        };
        tokio::select! {
            written = write => written,
            never = download => match never {},
        }
    }

    async fn pages(
        &self,
        tip: Tip,
        extent: Extent,
        downloaded: mpsc::Sender<Result<Page, Error>>,
    ) -> std::convert::Infallible {
        const WHAT: &str = "the rest of the board";
        let now = Instant::now();
        let progress = Mutex::new(Progress { tip, last_block: now, last_entry: now });
        let mut empty_answers = 0;
        loop {
            let before = progress.lock().tip.height;
            let outcome = self.page(WHAT, extent, &progress, &downloaded).await;
            let Progress { tip, last_block, last_entry } = *progress.lock();
            let is_behind = matches!(outcome, Ok(Served { is_long: true, .. }));
            match outcome {
                Ok(_) if tip.height > before => empty_answers = 0,
                Ok(_) => {
                    empty_answers += 1;
                    let all_asked = empty_answers > self.nodes.len();
                    if all_asked && last_block.elapsed() >= self.patience {
                        let _ = downloaded.send(Err(Failures::default().of(WHAT))).await;
                    }
                }
                Err(error) => drop(downloaded.send(Err(error)).await),
            }
            if !is_behind {
                sleep((last_entry.elapsed() / 10).clamp(POLL.0, POLL.1)).await;
            }
        }
    }

    /// Asks for the blocks after the tip, and passes on those that come. Nodes take turns, so one that holds blocks
    /// back costs one pause.
    async fn page(
        &self,
        what: &'static str,
        extent: Extent,
        progress: &Mutex<Progress>,
        downloaded: &mpsc::Sender<Result<Page, Error>>,
    ) -> Result<Served, Error> {
        let began_at = progress.lock().tip.height;
        let path = || blocks_path(progress.lock().tip.height + 1, extent);
        let wanted = || self.of_any_node(what, &path, PAGE_BYTES, MAX_PAGE_BYTES);
        let accept = |bytes: Bytes| async move {
            let (mut blocks, mut finalities): (Vec<Block>, Vec<Finality>) =
                parse_blocks(&bytes, extent)?.into_iter().unzip();
            let is_long = bytes.len() as u64 >= PAGE_BYTES / 2;
            let Some(finality) = finalities.pop() else {
                // The preferred node would be asked again for ever, so an empty page counts as a failure.
                let declined =
                    NodeError::Declined { status: 200, message: "no more blocks".into() };
                let nothing = Served { is_long: false, new_bytes: 0 };
                return if self.first.is_some() { Err(declined.into()) } else { Ok(nothing) };
            };
            // Nothing waits after this, so pages are passed on in the order in which they move the tip.
            let room = downloaded.reserve().await;
            let mut progress = progress.lock();
            let passed_on = began_at + 1..=progress.tip.height;
            let is_known = |block: &&Block| passed_on.contains(&block.header().height);
            let known = blocks.iter().take_while(is_known).count();
            blocks.drain(..known);
            if blocks.is_empty() {
                return Ok(Served { is_long: false, new_bytes: 0 });
            }
            let page = Page::certify(self.round.committee(), progress.tip, blocks, finality);
            let page = page.map_err(NodeError::lie)?;
            (progress.tip, progress.last_block) = (page.tip(), Instant::now());
            if page.has_entries() {
                progress.last_entry = progress.last_block;
            }
            let entries = page.blocks().iter().flat_map(Block::entries);
            let new_bytes = entries.map(|entry| entry.len() as u64).sum();
            if let Ok(room) = room {
                room.send(Ok(page));
            }
            Ok(Served { is_long, new_bytes })
        };
        let is_whole = |served: &Served| served.new_bytes >= PAGE_BYTES / 4;
        let has_room = || downloaded.capacity() > 0;
        tokio::select! {
            served = self.sources.get_in_parts(wanted(), accept, is_whole) => served,
            never = self.sources.ask_others_meanwhile(wanted(), accept, has_room) => match never {},
        }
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
        let bytes = blob.len.clamp(BLOB_BYTES_AT_ONCE / BLOBS_AT_ONCE, BLOB_BYTES_AT_ONCE);
        let _reserved = self.memory.acquire_many(bytes as u32).await;
        let earlier = blobs.clone();
        if off_thread(move || earlier.holds(blob)).await {
            return Ok(());
        }
        let holders: Vec<_> = holders.iter().map(|server| server.index()).collect();
        let wanted = Wanted {
            what: "a blob",
            path: &|| format!("/v1/blobs/{}", blob.digest),
            len: blob.len,
            limit: usize::try_from(blob.len).unwrap_or(usize::MAX),
            first: self.cache.or(self.first),
            holders: &holders,
        };
        let accept = |bytes: Bytes| {
            let blobs = blobs.clone();
            off_thread(move || Ok(blobs.add(blob, &bytes)?))
        };
        self.sources.get(wanted, accept).await
    }
}

pub(super) fn blocks_path(from: u64, extent: Extent) -> String {
    match extent {
        Extent::Whole => format!("/v1/blocks?from={from}"),
        Extent::Short { .. } => format!("/v1/blocks?from={from}&short=true"),
    }
}

pub(super) fn parse_blocks(
    bytes: &[u8],
    extent: Extent,
) -> Result<Vec<(Block, Finality)>, NodeError> {
    read_page(bytes, extent).map_err(NodeError::lie)
}

/// Runs slow work on another thread, so that downloads go on meanwhile.
pub(super) async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(outcome) => outcome,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}
