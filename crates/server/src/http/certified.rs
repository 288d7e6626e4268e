//! Making receipts. All the receipts of a block share one read, one tree and one certificate.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use parmix_board::Board;
use parmix_protocol::{
    Place, Receipt,
    chain::{Block, Finality, Tree},
};
use tokio::sync::{OnceCell, Semaphore};

use crate::net::{Origin, Quota};

/// How many of the newest blocks are cached, if there is memory for them. Their members are the ones who wait for receipts.
const CACHED_BLOCKS: usize = 64;
/// How many requests may wait for a receipt from an older block. Anyone can replay an old input, and each
/// replay costs reading a block, so these have a queue of their own.
const OLD_WAITING: usize = 1024;
const OLD_WAITING_AN_ORIGIN: usize = 256;
const OLD_READS: usize = 2;

struct Certified {
    block: Arc<Block>,
    tree: Tree,
    finality: Finality,
}

pub(super) struct Certifier {
    board: Board,
    cache_bytes: usize,
    newest: Mutex<BTreeMap<u64, Arc<OnceCell<Certified>>>>,
    old_waiting: Quota<Origin>,
    old_reads: Semaphore,
}

impl Certifier {
    pub(super) fn new(board: Board, cache_bytes: usize) -> Self {
        Self {
            board,
            cache_bytes,
            newest: Mutex::default(),
            old_waiting: Quota::new(OLD_WAITING, OLD_WAITING_AN_ORIGIN),
            old_reads: Semaphore::new(OLD_READS),
        }
    }

    /// The receipt for the entry at `place`, which the ledger has applied, so it is final and synced.
    /// `None` means busy.
    pub(super) async fn receipt(&self, place: Place, origin: Origin) -> Option<Receipt> {
        if let Some(cell) = self.cell(place.height) {
            let load = || async { self.load(place.height).await.ok_or(()) };
            return cell.get_or_try_init(load).await.ok()?.receipt(place.index);
        }
        let _waiting = self.old_waiting.take(origin)?;
        let _reading = self.old_reads.acquire().await.ok()?;
        self.load(place.height).await?.receipt(place.index)
    }

    async fn load(&self, height: u64) -> Option<Certified> {
        let (block, finality) = self.board.finalized(height).await?;
        Some(Certified { tree: block.tree(), block, finality })
    }

    fn cell(&self, height: u64) -> Option<Arc<OnceCell<Certified>>> {
        let mut newest = self.newest.lock();
        newest.entry(height).or_default();
        let len = |cell: &OnceCell<Certified>| cell.get().map_or(0, |it| it.block.encoded_len());
        let mut bytes: usize = newest.values().map(|cell| len(cell)).sum();
        while newest.len() > CACHED_BLOCKS || bytes > self.cache_bytes {
            let Some((_, oldest)) = newest.pop_first() else { break };
            bytes = bytes.saturating_sub(len(&oldest));
        }
        newest.get(&height).cloned()
    }
}

impl Certified {
    fn receipt(&self, index: u32) -> Option<Receipt> {
        Receipt::new(&self.block, &self.tree, index, self.finality.clone())
    }
}
