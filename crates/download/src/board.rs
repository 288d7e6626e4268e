//! Downloading the board, whose length nobody knows while the round runs.
//!
//! A piece is a run of blocks within one tile, with the proof that its last block is final. So pieces far ahead prove
//! themselves too, and a reader that is behind gets them from many sources at once.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;
use parmix_protocol::{
    Round,
    chain::{Block, Extent, Finality, read_page},
};
use parmix_record::{
    Page, Tip,
    folder::BOARD,
    index::{PIECE_BYTES, TILE_BLOCKS, Tile, tile_name},
};

use crate::{
    Kind, NodeError, Piece, Want,
    plan::{Ask, Need, PIECES_AHEAD, Plan, Step, Taken},
};

/// A piece, the block that fills it, and room for a usual proof of finality.
const USUAL_LIMIT: u64 = 2 * PIECE_BYTES + parmix_protocol::chain::MAX_BLOCK_BYTES as u64;
/// After days of blocks that were not final, such a proof is far longer.
const LONGEST_LIMIT: u64 = 32 << 20;
/// Pieces are handed over together up to this length, since the verifier shares each page among its cores.
const PAGE_BYTES: u64 = 4 << 20;
/// The pause between requests for new blocks is a tenth of the time since the last entry, within these.
const POLL_MS: (u64, u64) = (40, 500);

/// The blocks after a tip, for ever. Only its reader can tell where the record ends.
pub struct Board {
    round: Arc<Round>,
    extent: Extent,
    /// The last block of `ready`, or of what has been handed over.
    tip: Tip,
    ready: VecDeque<Page>,
    /// Pieces that wait for earlier ones, by their first height.
    ahead: BTreeMap<u64, Page>,
    /// The first height of each run that is needed, by its last height, which is its key.
    runs: BTreeMap<u64, u64>,
    /// The highest block that is known to be final, and the highest that is worth asking for on a guess.
    certified: u64,
    guessed: u64,
    /// The length of the latest piece, and how many blocks like its own would fill one.
    last_len: u64,
    blocks_per_piece: u64,
    last_entry_ms: Option<u64>,
    poll_at_ms: u64,
    /// Whether a source has said that it has no more, since any piece came.
    has_heard_end: bool,
}

impl Board {
    /// The blocks after `tip`, with so much of each submission.
    pub fn after(round: Arc<Round>, tip: Tip, extent: Extent) -> Self {
        let mut board = Self {
            round,
            extent,
            tip,
            ready: VecDeque::new(),
            ahead: BTreeMap::new(),
            runs: BTreeMap::new(),
            certified: tip.height,
            guessed: 0,
            last_len: PIECE_BYTES,
            blocks_per_piece: TILE_BLOCKS,
            last_entry_ms: None,
            poll_at_ms: 0,
            has_heard_end: false,
        };
        board.plan();
        board
    }

    fn horizon(&self) -> u64 {
        self.certified.max(self.guessed)
    }

    /// Makes runs of the heights that nothing covers. The run after the tip is needed whatever lies ahead.
    fn plan(&mut self) {
        let (next, mut from) = (self.tip.height + 1, self.tip.height + 1);
        let mut earlier = self.ready.len();
        while from == next || from <= self.horizon() {
            let run = self.runs.range(from..).next().map(|(&last, &first)| (first, last));
            let held = self.ahead.range(from..).next().map(|(&first, it)| (first, it.tip().height));
            let (covered, covered_to) = run.into_iter().chain(held).min().unwrap_or((u64::MAX, 0));
            if covered <= from {
                (from, earlier) = (covered_to + 1, earlier + 1);
                continue;
            }
            // Pieces that turn out to lie far ahead have room of their own, so that they keep no near one waiting.
            let is_full = from > next && self.ahead.len() + self.runs.len() >= 2 * PIECES_AHEAD;
            if earlier >= PIECES_AHEAD || is_full {
                return;
            }
            let blocks = if from > self.horizon() { TILE_BLOCKS } else { self.blocks_per_piece };
            let tile_end = (Tile::number_of(from) + 1) * TILE_BLOCKS;
            self.runs.insert((from + blocks - 1).min(tile_end).min(covered - 1), from);
        }
    }

    fn run(&self, last: u64) -> RangeInclusive<u64> {
        self.runs.get(&last).copied().unwrap_or(last)..=last
    }

    /// The request for the part of a mirror's log that its tile points to.
    fn follow_tile(&self, last: u64, bytes: &[u8]) -> Result<Option<Ask>, NodeError> {
        let tile: Tile = borsh::from_slice(bytes).map_err(NodeError::lie)?;
        if tile.is_short() && self.extent == Extent::Whole {
            let message = "it has the answers alone".into();
            return Err(NodeError::Declined { status: 200, message });
        }
        let place = tile.place(&self.run(last));
        if place.end - place.start > USUAL_LIMIT {
            return Err(NodeError::lie("its index has a block that is too long"));
        }
        let ask = Ask { step: Step::Log(tile.into()), ..Ask::range(format!("/{BOARD}"), place) };
        Ok(Some(ask).filter(|ask| ask.get.limit > 0))
    }

    /// Keeps what is new in the answer for a run, and returns its length.
    fn keep(
        &mut self,
        last: u64,
        (blocks, finality): (Vec<Block>, Finality),
        now_ms: u64,
    ) -> Result<Option<u64>, NodeError> {
        let (run, committee) = (self.run(last), self.round.committee());
        let page = Page::anywhere(committee, blocks, finality).map_err(NodeError::lie)?;
        // Another source may have brought the first blocks meanwhile.
        let Some(page) = page.within(&run, self.extent) else { return Ok(None) };
        let (first, reached, len) = (*run.start(), page.tip().height, page.encoded_len());
        let is_next = first == self.tip.height + 1;
        if page.before().height + 1 != first || (is_next && page.before() != self.tip) {
            return Err(NodeError::lie(format_args!("its blocks do not go on from {}", first - 1)));
        }
        self.runs.remove(&last);
        if page.has_entries() {
            self.last_entry_ms = Some(now_ms);
        }
        let count = reached + 1 - first;
        (self.certified, self.has_heard_end) = (self.certified.max(reached), false);
        if len >= PIECE_BYTES / 4 || count >= TILE_BLOCKS / 4 {
            // The board most likely has much more. The rest of this run is cut anew, by the size of these blocks.
            self.blocks_per_piece = (PIECE_BYTES * count / len).clamp(1, TILE_BLOCKS);
            self.guessed = self.certified + PIECES_AHEAD as u64 * self.blocks_per_piece;
            self.last_len = PIECE_BYTES;
        } else if reached < last {
            self.runs.insert(last, reached + 1);
            if reached == self.certified {
                self.pause(len, now_ms);
            }
        }
        self.ahead.insert(first, page);
        // A piece that does not join on is of a fork. It is asked for again, and then refused.
        while let Some(page) = self.ahead.remove(&(self.tip.height + 1))
            && page.before() == self.tip
        {
            self.tip = page.tip();
            self.ready.push_back(page);
        }
        self.plan();
        Ok(Some(len))
    }

    /// Notes that a source's board ended after `len` more bytes.
    fn pause(&mut self, len: u64, now_ms: u64) {
        let quiet_ms = now_ms - *self.last_entry_ms.get_or_insert(now_ms);
        self.poll_at_ms = now_ms + (quiet_ms / 10).clamp(POLL_MS.0, POLL_MS.1);
        (self.last_len, self.guessed) = (len, 0);
    }
}

impl Plan for Board {
    fn needs(&self) -> Vec<Need> {
        let need = |(&last, &first): (&u64, &u64)| {
            let is_news = first > self.horizon();
            Need {
                key: last,
                len: if is_news { self.last_len } else { PIECE_BYTES },
                not_before_ms: if is_news { self.poll_at_ms } else { 0 },
                is_urgent: first == self.tip.height + 1,
                is_poll: is_news && self.last_len < PIECE_BYTES,
            }
        };
        self.runs.iter().map(need).collect()
    }

    fn ask(&self, last: u64, kind: Kind, is_retry: bool) -> Ask {
        let first = *self.run(last).start();
        // A source is asked again only after all the others, so liars alone cannot raise the limit.
        let limit = if is_retry && !self.has_heard_end { LONGEST_LIMIT } else { USUAL_LIMIT };
        match kind {
            Kind::Node => {
                let short = if self.extent == Extent::Whole { "" } else { "&short=true" };
                Ask::whole(format!("/v1/blocks?from={first}&to={last}{short}"), limit)
            }
            Kind::Mirror => {
                let path = format!("/{}", tile_name(Tile::number_of(first)));
                Ask { step: Step::Tile, ..Ask::whole(path, limit) }
            }
        }
    }

    fn take(
        &mut self,
        last: u64,
        ask: &Ask,
        bytes: Bytes,
        now_ms: u64,
    ) -> Result<Taken, NodeError> {
        let served = match &ask.step {
            Step::Only => {
                let page = read_page(&bytes, self.extent).map_err(NodeError::lie)?;
                let (blocks, mut finalities): (Vec<_>, Vec<_>) = page.into_iter().unzip();
                finalities.pop().map(|finality| (blocks, finality))
            }
            Step::Tile => match self.follow_tile(last, &bytes)? {
                Some(ask) => return Ok(Taken::Then(ask)),
                None => None,
            },
            Step::Log(tile) => Some(tile.read(&self.round, bytes).map_err(NodeError::lie)?),
        };
        if let Some(served) = served
            && let Some(len) = self.keep(last, served, now_ms)?
        {
            return Ok(Taken::New(len));
        }
        if *self.run(last).start() == self.certified + 1 {
            self.has_heard_end = true;
            self.pause(0, now_ms);
        }
        Ok(Taken::Nothing)
    }

    fn withdraw(&mut self, last: u64) -> bool {
        let first = *self.run(last).start();
        let is_guess = first > self.certified.max(self.tip.height + 1);
        if is_guess {
            self.guessed = self.guessed.min(first - 1);
            self.runs.remove(&last);
        }
        is_guess
    }

    fn next(&mut self) -> Option<Piece> {
        let mut page = self.ready.pop_front()?;
        // A page ends with its tile, so that the tile's proof of finality is short.
        while page.encoded_len() < PAGE_BYTES
            && page.tip().height % TILE_BLOCKS != 0
            && let Some(more) = self.ready.pop_front()
        {
            page.append(more);
        }
        self.plan();
        Some(Piece::Page(page))
    }
}

impl From<Board> for Want {
    fn from(board: Board) -> Self {
        Self(Box::new(board))
    }
}
