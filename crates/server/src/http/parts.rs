//! Sending blocks and the roll to any number of readers, in bounded memory.
//!
//! A reader who stops reading must hold nothing that others need. So a download keeps only its position and one small
//! piece. The blocks themselves are in a cache that all share, and are read again if they have dropped out of it.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::Range,
    sync::Arc,
};

use async_stream::try_stream;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use parmix_protocol::chain::Extent;
use parmix_record::log::LogWriter;
use tokio::{sync::Semaphore, task::spawn_blocking};

use super::{Origin, crowd::Pace};
use crate::{Node, node::Published};

const PIECE_BYTES: usize = 32 << 10;
/// Each line reads this many bytes a second from the disk at most, which takes a quarter of a core.
const READ_RATE: u64 = 64_000_000;
/// Reading or keeping a part costs as much as this many bytes of a large one.
const LEAST_BYTES: usize = 4096;
const READS_AT_ONCE: usize = 8;
const RECENT_BLOCKS: u64 = 16;

/// What is read from the disk in one go. It never changes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Part {
    /// A final block and its finality, as they are sent.
    Block { height: u64, is_short: bool },
    /// A final block, as `board.log` has it.
    Logged(u64),
    /// A piece of the roll, by its number.
    Roll(u64),
}

/// Some bytes of a part.
pub(super) type Span = (Part, Range<usize>);

pub(super) struct Parts {
    node: Arc<Node>,
    cache: Mutex<Cache>,
    /// The length of each part that has ever been read, so that a page can be laid out without reading it again.
    lens: Mutex<HashMap<Part, usize>>,
    reads: Arc<Semaphore>,
    /// The lines for the disk: of strangers, and of the addresses that the operator has listed.
    strangers: Pace,
    listed: Pace,
    /// The line of those who took so long over a part that it dropped out. They must not slow the others.
    slow: Pace,
}

/// Keeps the parts that were used last.
struct Cache {
    room: usize,
    used: usize,
    clock: u64,
    parts: HashMap<Part, (u64, Bytes)>,
    by_last_use: BTreeMap<u64, Part>,
}

impl Parts {
    pub(super) fn new(node: Arc<Node>) -> Self {
        Self {
            cache: Cache::new(node.budget.receipts()).into(),
            node,
            lens: Mutex::default(),
            reads: Arc::new(Semaphore::new(READS_AT_ONCE)),
            strangers: Pace::new(),
            listed: Pace::new(),
            slow: Pace::new(),
        }
    }

    pub(super) async fn len(&self, part: Part, origin: Origin) -> io::Result<usize> {
        match self.known_len(part) {
            Some(len) => Ok(len),
            None => Ok(self.get(part, self.line_of(origin)).await?.len()),
        }
    }

    /// The bytes of `head`, and then those of each span.
    pub(super) fn send(
        self: Arc<Self>,
        head: Vec<u8>,
        spans: impl Iterator<Item = Span>,
        origin: Origin,
    ) -> impl Stream<Item = io::Result<Bytes>> {
        try_stream! {
            let mut piece = head;
            for (part, mut left) in spans {
                let mut line = self.line_of(origin);
                while !left.is_empty() {
                    let until = left.end.min(left.start + PIECE_BYTES - piece.len());
                    // A copy. A slice would keep the whole part in memory for as long as the reader liked.
                    append(self.get(part, line).await?, left.start..until, &mut piece)?;
                    (left.start, line) = (until, &self.slow);
                    if piece.len() == PIECE_BYTES {
                        yield Bytes::from(std::mem::take(&mut piece));
                    }
                }
            }
            if !piece.is_empty() {
                yield Bytes::from(piece);
            }
        }
    }

    fn known_len(&self, part: Part) -> Option<usize> {
        self.lens.lock().get(&part).copied()
    }

    fn line_of(&self, origin: Origin) -> &Pace {
        if origin.is_listed() { &self.listed } else { &self.strangers }
    }

    /// The part, from the cache or else from the disk after a wait in `line`.
    async fn get(&self, part: Part, line: &Pace) -> io::Result<Bytes> {
        if let Some(bytes) = self.cache.lock().get(part) {
            return Ok(bytes);
        }
        // An auditor who keeps up with the board must not wait behind those who read its past.
        let newest = self.node.ledger.snapshot().height;
        if !matches!(part, Part::Block { height, .. } if height + RECENT_BLOCKS > newest) {
            let cost = self.known_len(part).unwrap_or(0).max(LEAST_BYTES);
            line.admit(cost as u64, READ_RATE).await;
        }
        let permit = self.reads.clone().acquire_owned().await.map_err(io::Error::other)?;
        if let Some(bytes) = self.cache.lock().get(part) {
            return Ok(bytes);
        }
        let node = self.node.clone();
        // The read goes on if the reader hangs up, so it keeps the permit.
        let (bytes, _permit) =
            tokio::spawn(async move { (read(&node, part).await, permit) }).await?;
        let bytes = Bytes::from(bytes?);
        // A repaired block may have another certificate than before. A page that was laid out with the old
        // length then fails its reader's check, and the next one is right.
        self.lens.lock().insert(part, bytes.len());
        self.cache.lock().insert(part, bytes.clone());
        Ok(bytes)
    }
}

/// Bytes that all readers share, a piece at a time.
pub(super) fn in_chunks(mut bytes: Bytes) -> impl Stream<Item = io::Result<Bytes>> {
    stream::iter(std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| Ok(bytes.split_to(bytes.len().min(PIECE_BYTES))))
    }))
}

/// The text of a result, which is made as it is sent.
pub(super) fn result_content(
    published: &Published,
) -> impl Stream<Item = io::Result<Bytes>> + use<> {
    stream::iter(published.json.chunks()).flat_map(in_chunks)
}

fn append(part: Bytes, range: Range<usize>, piece: &mut Vec<u8>) -> io::Result<()> {
    piece.reserve_exact(PIECE_BYTES - piece.len());
    piece.extend_from_slice(part.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
    Ok(())
}

async fn read(node: &Node, part: Part) -> io::Result<Vec<u8>> {
    match part {
        Part::Block { height, is_short } => {
            let extent = if is_short { node.round().answers_extent() } else { Extent::Whole };
            let (block, finality) =
                node.chain.finalized(height).await.ok_or(io::ErrorKind::NotFound)?;
            let mut bytes = borsh::to_vec(&(block.shortened(extent), finality))?;
            bytes.shrink_to_fit();
            Ok(bytes)
        }
        Part::Logged(height) => {
            let block = node.chain.block(height).await.ok_or(io::ErrorKind::NotFound)?;
            let mut log = LogWriter::resume(Vec::new());
            log.push(&block)?;
            let mut bytes = log.drain();
            bytes.shrink_to_fit();
            Ok(bytes)
        }
        Part::Roll(number) => {
            let roll = node.ledger.roll().clone();
            spawn_blocking(move || roll.piece(number)).await?.map_err(io::Error::other)
        }
    }
}

impl Cache {
    fn new(room: usize) -> Self {
        Self { room, used: 0, clock: 0, parts: HashMap::new(), by_last_use: BTreeMap::new() }
    }

    fn get(&mut self, part: Part) -> Option<Bytes> {
        let (last_use, bytes) = self.parts.get_mut(&part)?;
        self.clock += 1;
        self.by_last_use.remove(last_use);
        self.by_last_use.insert(self.clock, part);
        *last_use = self.clock;
        Some(bytes.clone())
    }

    fn insert(&mut self, part: Part, bytes: Bytes) {
        if self.parts.contains_key(&part) {
            return;
        }
        self.used += bytes.len().max(LEAST_BYTES);
        while self.used > self.room
            && let Some((_, oldest)) = self.by_last_use.pop_first()
            && let Some((_, dropped)) = self.parts.remove(&oldest)
        {
            self.used -= dropped.len().max(LEAST_BYTES);
        }
        self.clock += 1;
        self.by_last_use.insert(self.clock, part);
        self.parts.insert(part, (self.clock, bytes));
    }
}

#[test]
fn the_cache_keeps_to_its_room_and_drops_the_part_that_nobody_is_reading() {
    let (mut cache, bytes) = (Cache::new(3 * LEAST_BYTES), Bytes::from(vec![0; LEAST_BYTES]));
    for number in 0..10 {
        cache.insert(Part::Roll(number), bytes.clone());
        assert!(cache.get(Part::Roll(0)).is_some());
    }
    let kept = Vec::from_iter((0..10).filter(|&number| cache.get(Part::Roll(number)).is_some()));
    assert_eq!(kept, [0, 8, 9]);
}
