//! Getting the parts of a record from nodes that may lie.

use std::{cell::Cell, collections::BTreeMap, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use parmix_download::{
    Board, Download, Downloader, File, Get, Kind, NodeError, Order, Piece, Reader, Small,
};
use parmix_protocol::{Held, Roll, Round, State, result::RoundResult};
use parmix_record::{
    Flaw, Page, Paper, RightResult, Tip,
    folder::{BOARD, ROLL, blob_name},
};

use crate::{Failure, Host, News, host::Network};

/// The host holds each answer whole, so a liar's may be only this much longer than an honest one.
const SPARE_RESULT_BYTES: u64 = 16 << 20;
const RESULT_WAIT_MS: u64 = 10_000;
/// How often a download is looked at, to see whether it stands still.
const LOOK_EVERY_MS: u64 = 4000;

pub(crate) struct Nodes<'a> {
    host: &'a dyn Host,
    round: &'a Arc<Round>,
    reader: Reader,
    /// How many downloads stand still.
    waiting: Cell<usize>,
}

impl<'a> Nodes<'a> {
    pub fn new(host: &'a dyn Host, round: &'a Arc<Round>) -> Self {
        // A connection may come back, and the reader can stop at any time.
        let downloader = Downloader::new(round.nodes().map(|_| Kind::Node), u64::MAX).in_a_crowd();
        Self { host, round, reader: Reader::new(downloader), waiting: Cell::new(0) }
    }

    /// Runs `work`, and makes the requests that it needs.
    pub async fn serve<T>(&self, work: impl Future<Output = T>) -> T {
        let network = Network(self.host);
        match select(pin!(work), pin!(self.reader.run(&network))).await {
            Either::Left((done, _)) => done,
        }
    }

    /// Fails unless the round fits its register and its series.
    pub async fn check_papers(&self) -> Result<(), Failure> {
        let mut files = BTreeMap::new();
        for paper in Paper::of(self.round) {
            let (file, name) =
                (self.reader.download(Small::paper(paper), Order::default()), paper.file_name());
            files.insert(name, self.watch(name, &file, file.whole(0)).await?);
        }
        let read = |paper: Paper| Ok(files.remove(paper.file_name()).unwrap_or_default());
        Ok(Paper::check_fit(self.round, read)?)
    }

    pub async fn roll(&self) -> Result<Bytes, Failure> {
        let file = self.reader.download(File::roll(self.round), Order::default());
        self.watch(ROLL, &file, file.whole(Roll::file_len(self.round) as usize)).await
    }

    /// Begins to download the blocks that follow those of `state`.
    pub fn board(&self, state: &State) -> Download<'_> {
        let board = Board::after(self.round.clone(), Tip::of(state), state.extent());
        self.reader.download(board, Order::default())
    }

    /// The next of those blocks.
    pub async fn page(&self, board: &Download<'_>) -> Result<Page, Failure> {
        match self.watch(BOARD, board, board.next()).await? {
            Some(Piece::Page(page)) => Ok(page),
            _ => Err(Failure::Unavailable(BOARD.into())),
        }
    }

    pub async fn blob(&self, Held { blob, holders, .. }: Held) -> Result<Bytes, Failure> {
        let holders = holders.iter().map(|server| server.index()).collect();
        let file = self.reader.download(File::blob(blob), Order { first: Vec::new(), holders });
        self.watch(&blob_name(blob.digest), &file, file.whole(blob.len as usize)).await
    }

    /// Fails if more than T servers serve a result other than the `right` one, as `parmix verify --follow` does.
    /// Witnesses may lie beside T servers, so they are not asked.
    pub async fn check_served(&self, path: &str, right: &RoundResult) -> Result<(), Flaw> {
        let right = RightResult::new(right);
        let limit = right.text_len() + SPARE_RESULT_BYTES;
        let ask = async |node| {
            let answer =
                self.host.get(node, Get { path: path.into(), range: None, limit }, &|_| ());
            match select(answer, self.host.sleep(RESULT_WAIT_MS)).await {
                Either::Left((Ok(bytes), _)) => {
                    let mut served = right.empty_outline();
                    served.read(&bytes);
                    right.check_served(&served)
                }
                // Otherwise white space could push a false result out of sight.
                Either::Left((Err(NodeError::False(_)), _)) => {
                    Err(Flaw::Result(" is far longer than it should be".into()))
                }
                _ => Ok(()),
            }
        };
        let mut answers: FuturesUnordered<_> = (0..self.round.server_count()).map(ask).collect();
        let mut false_ones = 0;
        // Stop once too few are left to bring the false results above T.
        while false_ones + answers.len() >= self.round.threshold()
            && let Some(answer) = answers.next().await
        {
            if let Err(flaw) = answer {
                false_ones += 1;
                if false_ones >= self.round.threshold() {
                    return Err(flaw);
                }
            }
        }
        Ok(())
    }

    /// Waits for a `step` of a download, and tells the reader while it stands still. Fails once every node has lied.
    async fn watch<T, E>(
        &self,
        name: &str,
        download: &Download<'_>,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Failure> {
        let (mut step, mut was_still) = (pin!(step), false);
        let mut note = |is_still: bool| {
            if is_still != was_still {
                self.waiting
                    .set(self.waiting.get() + usize::from(is_still) - usize::from(was_still));
                self.host.tell(News::Waiting { is_waiting: self.waiting.get() > 0 });
                was_still = is_still;
            }
        };
        loop {
            if let Either::Left((outcome, _)) =
                select(&mut step, self.host.sleep(LOOK_EVERY_MS)).await
            {
                note(false);
                return outcome.map_err(|_| Failure::Unavailable(name.into()));
            }
            let standstill = download.standstill();
            let faults = standstill.iter().flat_map(|faults| &faults.0);
            let liars = faults.filter(|(_, why)| matches!(why, NodeError::False(_)));
            if liars.count() == self.round.nodes().count() {
                return Err(Failure::Unavailable(name.into()));
            }
            note(standstill.is_some());
        }
    }
}
