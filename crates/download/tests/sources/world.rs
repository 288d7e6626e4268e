//! A record, sources that serve it each in its own way, and a link that they share, on a clock that the test moves.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{LazyLock, OnceLock},
};

use bytes::Bytes;
use parmix_conformance::{Plan, Play};
use parmix_download::{
    Action, Board, Downloader, File, Get, Kind, Next, NodeError, Order, Piece, RequestId, Want,
};
use parmix_protocol::{
    Blob, State,
    chain::{Block, Extent, Finality},
};
use parmix_record::{
    Tip,
    folder::blob_name,
    index::{PIECE_BYTES, Tiler, Tree, tree_name},
    log::LogWriter,
};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP_MS: u64 = 10;
pub const ROUND_TRIP_MS: u64 = 40;
/// Rates are in bytes a millisecond, so this is 100 Mbit/s.
pub const USUAL_RATE: u64 = 12_500;
const LONGEST_RUN_MS: u64 = 3_600_000;

pub static RECORD: LazyLock<Record> = LazyLock::new(Record::new);

pub struct Record {
    play: Play,
    pub blocks: Vec<Block>,
    finalities: Vec<OnceLock<Finality>>,
    pub content: Bytes,
    pub blob: Blob,
    /// The folder, with the index.
    files: HashMap<String, Bytes>,
}

impl Record {
    /// The board has small blocks, then large ones, and then small ones again.
    fn new() -> Self {
        let (play, mut content) = (Play::new(Plan::SMALL), vec![0; (20 << 20) + 5]);
        ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut content);
        let (blob, content) = (Blob::of(&content), Bytes::from(content));
        let tree = Bytes::copy_from_slice(Tree::of(&content[..]).unwrap().as_bytes());
        let mut files = HashMap::from([
            (blob_name(blob.digest), content.clone()),
            (tree_name(blob.digest), tree),
        ]);
        let (mut blocks, mut parent) = (Vec::new(), play.round().committee().genesis());
        let (mut log, mut tiler) =
            (LogWriter::new(Vec::new(), Extent::Whole).unwrap(), Tiler::new(Extent::Whole));
        for height in 1..=600 {
            let len = if (230..290).contains(&height) { 250_000 } else { 500 };
            let block = Block::new(height, parent, height, vec![content.slice(..len)]);
            log.push(&block).unwrap();
            if tiler.push(&block) || height == 600 {
                files
                    .insert(tiler.name(), tiler.tile(&play.parties.certify(block.header())).into());
            }
            parent = block.digest();
            blocks.push(block);
        }
        files.insert("board.log".into(), log.drain().into());
        let finalities = blocks.iter().map(|_| OnceLock::new()).collect();
        Self { play, blocks, finalities, content, blob, files }
    }

    /// What a node sends whose board has `height` blocks, if it sends at most `most` at a time.
    fn page(&self, query: &str, height: usize, most: usize) -> Bytes {
        let (from, to) = query.split_once("&to=").unwrap();
        let (from, to): (usize, usize) = (from.parse().unwrap(), to.parse().unwrap());
        let (mut page, mut len) = (Vec::new(), 0);
        for at in (from - 1..to.min(height)).take(most) {
            let block = &self.blocks[at];
            let certify = || self.play.parties.certify(block.header());
            page.push((block, self.finalities[at].get_or_init(certify)));
            len += block.encoded_len() as u64;
            if len >= PIECE_BYTES {
                break;
            }
        }
        borsh::to_vec(&page).unwrap().into()
    }

    fn answer(&self, get: &Get, height: usize, most: usize) -> Option<Bytes> {
        if let Some(query) = get.path.strip_prefix("/v1/blocks?from=") {
            return Some(self.page(query, height, most));
        }
        let name = get.path.trim_start_matches("/v1").trim_start_matches('/');
        let name = if name.ends_with("/tree") { tree_name(self.blob.digest) } else { name.into() };
        let file = self.files.get(&name)?;
        let range = get.range.clone().unwrap_or(0..file.len() as u64);
        Some(file.slice_ref(file.get(range.start as usize..range.end as usize)?))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    /// It tells the truth, at this rate.
    Honest(u64),
    /// It changes one bit of each answer.
    Wrong,
    Silent,
    Declining,
    /// It sends a byte in each step.
    Trickling,
    /// It sends all but the last byte at once.
    Stalling,
    /// It never stops sending.
    Endless,
    /// Its board ends at this height.
    Stale(usize),
    /// It sends one block at a time.
    Stingy,
    /// It holds each answer back for just under the grace.
    Dawdling,
    /// It has no limit to its speed, but leaves every fourth request unanswered.
    Luring,
    /// It trickles, but is quick while another source is asked for the same.
    Racing,
}

struct Transfer {
    source: usize,
    get: Get,
    answer: Result<Bytes, NodeError>,
    starts_ms: u64,
    left: u64,
}

pub struct World {
    pub sources: Vec<(Kind, Conduct)>,
    pub order: Order,
    /// The rate of the reader's link, and the board's height, at each time.
    pub link: fn(u64) -> u64,
    pub height: fn(u64) -> usize,
    pub patience_ms: u64,
    pub is_in_a_crowd: bool,
    /// Until then every source declines.
    pub outage_ms: u64,
    pub now_ms: u64,
    pub requests: usize,
    pub bytes: u64,
    pub longest_limit: u64,
    pub passed_over: Vec<(usize, NodeError)>,
    open: BTreeMap<RequestId, Transfer>,
    rng: ChaCha8Rng,
}

impl World {
    pub fn new(seed: u64, sources: impl IntoIterator<Item = Conduct>) -> Self {
        Self {
            sources: sources.into_iter().map(|conduct| (Kind::Node, conduct)).collect(),
            order: Order::default(),
            link: |_| 10 * USUAL_RATE,
            height: |_| RECORD.blocks.len(),
            patience_ms: u64::MAX,
            is_in_a_crowd: false,
            outage_ms: 0,
            now_ms: 0,
            requests: 0,
            bytes: 0,
            longest_limit: 0,
            passed_over: Vec::new(),
            open: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Completes `copy` to the blob. Returns false if the download fails.
    pub fn get_blob(&mut self, mut copy: Vec<u8>) -> bool {
        let file = File::blob(RECORD.blob).resuming(Tree::of(&copy[..]).unwrap());
        copy.resize(RECORD.content.len(), 0);
        let has_ended = self.run(file.into(), |piece, _| {
            if let Piece::Bytes(offset, bytes) = piece {
                copy[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
            }
            false
        });
        assert!(!has_ended || copy == RECORD.content, "the copy is wrong");
        has_ended
    }

    /// Gets so many blocks, and returns when each came.
    pub fn get_blocks(&mut self, count: usize) -> Vec<u64> {
        let (round, mut times) = (RECORD.play.round().clone(), Vec::new());
        let board = Board::after(round.clone(), Tip::of(&State::new(round)), Extent::Whole);
        self.run(board.into(), |piece, now_ms| {
            let Piece::Page(page) = piece else { panic!("the board has only pages") };
            for block in page.blocks() {
                assert!(*block == RECORD.blocks[times.len()], "a block is wrong or out of order");
                times.push(now_ms);
            }
            times.len() >= count
        });
        times
    }

    fn run(&mut self, want: Want, mut is_last: impl FnMut(Piece, u64) -> bool) -> bool {
        let mut downloader = Downloader::new(self.sources.iter().map(|it| it.0), self.patience_ms);
        if self.is_in_a_crowd {
            downloader = downloader.in_a_crowd();
        }
        let (job, mut wake_ms) = (downloader.want(want, self.order.clone()), Some(0));
        while self.now_ms < LONGEST_RUN_MS {
            // As in a real driver, it is polled only after an answer or when it has asked to be.
            let mut is_due =
                self.step(&mut downloader) || wake_ms.is_some_and(|it| it <= self.now_ms);
            while std::mem::take(&mut is_due) {
                let actions;
                (actions, wake_ms) = downloader.poll(self.now_ms);
                actions.into_iter().for_each(|action| self.act(action));
                match downloader.next(job) {
                    Next::Piece(piece) => {
                        if is_last(piece, self.now_ms) {
                            return true;
                        }
                        is_due = true;
                    }
                    Next::Waiting => {}
                    Next::Done => return true,
                    Next::Failed(_) => return false,
                }
            }
        }
        panic!("the download never ends, with {:?}", self.sources)
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Cancel(request) => _ = self.open.remove(&request),
            Action::PassOver { source, why } => self.passed_over.push((source, why)),
            Action::Send { request, source, get } => {
                self.requests += 1;
                self.longest_limit = self.longest_limit.max(get.limit);
                let transfer = self.begin(source, get);
                self.open.insert(request, transfer);
            }
        }
    }

    fn begin(&mut self, source: usize, get: Get) -> Transfer {
        let conduct = self.sources[source].1;
        let height = if let Conduct::Stale(end) = conduct { end } else { usize::MAX };
        let height = height.min((self.height)(self.now_ms + ROUND_TRIP_MS / 2));
        let truth =
            RECORD.answer(&get, height, if conduct == Conduct::Stingy { 1 } else { height });
        let mut answer = truth
            .filter(|_| conduct != Conduct::Declining && self.now_ms >= self.outage_ms)
            .ok_or(NodeError::Declined { status: 404, message: String::new() });
        let mut left = answer.as_ref().map_or(0, |bytes| bytes.len() as u64);
        let mut wait_ms = ROUND_TRIP_MS;
        match (conduct, &mut answer) {
            (Conduct::Wrong, Ok(bytes)) => {
                let mut changed = bytes.to_vec();
                changed[self.rng.random_range(0..bytes.len())] ^= 1 << self.rng.random_range(0..8);
                *bytes = changed.into();
            }
            (Conduct::Endless, _) => (answer, left) = (Err(NodeError::lie("too long")), get.limit),
            (Conduct::Dawdling, _) => wait_ms = 650,
            (Conduct::Luring, _) if self.rng.random_range(0..4) > 0 => {}
            (Conduct::Silent | Conduct::Luring, _) => wait_ms = LONGEST_RUN_MS,
            _ => {}
        }
        Transfer { source, get, answer, starts_ms: self.now_ms + wait_ms, left }
    }

    /// Moves the clock and the bytes. Returns whether an answer has ended.
    fn step(&mut self, downloader: &mut Downloader) -> bool {
        self.now_ms += STEP_MS;
        let now_ms = self.now_ms;
        let asked = Vec::from_iter(self.open.values().map(|it| it.get.clone()));
        let senders = self.open.values().filter(|it| it.starts_ms <= now_ms);
        let senders = Vec::from_iter(senders.map(|it| it.source));
        let mut offers = Vec::new();
        for (&request, it) in self.open.iter().filter(|(_, it)| it.starts_ms <= now_ms) {
            let sharing = senders.iter().filter(|&&other| other == it.source).count() as u64;
            let is_raced = asked.iter().filter(|&other| *other == it.get).count() > 1;
            let offer = match self.sources[it.source].1 {
                Conduct::Honest(rate) => rate * STEP_MS / sharing,
                Conduct::Racing if is_raced => it.left / 10,
                Conduct::Trickling | Conduct::Racing => 1,
                Conduct::Stalling => it.left.saturating_sub(1),
                _ => it.left,
            };
            offers.push((offer.min(it.left), request));
        }
        // Those that want less than an equal share leave the rest to the others.
        offers.sort_unstable();
        let (mut room, mut has_answer) = ((self.link)(now_ms) * STEP_MS, false);
        for (served, &(offer, request)) in offers.iter().enumerate() {
            let sent = offer.min(room / (offers.len() - served) as u64);
            let transfer = self.open.get_mut(&request).unwrap();
            (room, transfer.left, self.bytes) =
                (room - sent, transfer.left - sent, self.bytes + sent);
            downloader.receive(request, sent);
            if transfer.left == 0 {
                downloader.answer(request, transfer.answer.clone(), now_ms);
                has_answer = true;
            }
        }
        self.open.retain(|_, it| it.left > 0 || it.starts_ms > now_ms);
        has_answer
    }
}
