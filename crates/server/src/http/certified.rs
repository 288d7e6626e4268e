//! Making receipts. All the receipts of a block share one read, one tree and one certificate.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use parking_lot::Mutex;
use parmix_port::net::{Accounts, Cost, Origin, Quota};
use parmix_protocol::{
    Place, Receipt,
    chain::{Block, Finality, Tree},
};
use tokio::{
    runtime::Handle,
    sync::{OnceCell, Semaphore},
};

use crate::node::Chain;

/// How many of the newest blocks are cached, if there is memory for them. Their members are the ones who wait for receipts.
const CACHED_BLOCKS: usize = 64;
/// How many requests may wait for a receipt from an older block. Anyone can replay an old input, and each
/// replay costs reading a block, so these have a queue of their own.
const OLD_WAITING: usize = 1024;
const OLD_WAITING_PER_ADDRESS: usize = 256;
const OLD_READS: usize = 2;

struct Certified {
    block: Arc<Block>,
    /// The block's length, which takes a pass over its entries.
    len: usize,
    tree: Tree,
    finality: Finality,
}

pub(super) struct Certifier {
    chain: Chain,
    cache_bytes: usize,
    accounts: Arc<Accounts>,
    /// Where old blocks are decoded and hashed, so that this never holds up a ballot.
    reading: Handle,
    newest: Mutex<BTreeMap<u64, Arc<OnceCell<Certified>>>>,
    old_waiting: Quota<Origin>,
    old_reads: Arc<Semaphore>,
}

impl Certifier {
    pub(super) fn new(
        chain: Chain,
        cache_bytes: usize,
        accounts: Arc<Accounts>,
        reading: Handle,
    ) -> Self {
        Self {
            chain,
            cache_bytes,
            accounts,
            reading,
            newest: Mutex::default(),
            old_waiting: Quota::new(OLD_WAITING, OLD_WAITING_PER_ADDRESS),
            old_reads: Arc::new(Semaphore::new(OLD_READS)),
        }
    }

    /// The receipt for the entry at `place`, which the ledger has applied, so it is final and synced.
    /// `None` means busy.
    pub(super) async fn receipt(&self, place: Place, origin: Origin) -> Option<Receipt> {
        if let Some(cell) = self.cell(place.height) {
            let load = || async { Certified::load(&self.chain, place.height).await.ok_or(()) };
            return cell.get_or_try_init(load).await.ok()?.receipt(place.index);
        }
        let _waiting = self.old_waiting.take(origin)?;
        self.accounts.charge(origin, Cost::OldReceipt, Instant::now());
        let (reading, chain) =
            (self.old_reads.clone().acquire_owned().await.ok()?, self.chain.clone());
        let read = async move {
            // The read goes on if the client hangs up, so it keeps the permit.
            let _reading = reading;
            Certified::load(&chain, place.height).await?.receipt(place.index)
        };
        self.reading.spawn(read).await.ok()?
    }

    fn cell(&self, height: u64) -> Option<Arc<OnceCell<Certified>>> {
        let mut newest = self.newest.lock();
        if let Some(cell) = newest.get(&height) {
            return Some(cell.clone());
        }
        newest.entry(height).or_default();
        let len = |cell: &OnceCell<Certified>| cell.get().map_or(0, |it| it.len);
        let mut bytes: usize = newest.values().map(|cell| len(cell)).sum();
        while newest.len() > CACHED_BLOCKS || bytes > self.cache_bytes {
            let Some((_, oldest)) = newest.pop_first() else { break };
            bytes = bytes.saturating_sub(len(&oldest));
        }
        newest.get(&height).cloned()
    }
}

impl Certified {
    async fn load(chain: &Chain, height: u64) -> Option<Self> {
        let (block, finality) = chain.finalized(height).await?;
        Some(Self { len: block.encoded_len(), tree: block.tree(), block, finality })
    }

    fn receipt(&self, index: u32) -> Option<Receipt> {
        Receipt::new(&self.block, &self.tree, index, self.finality.clone())
    }
}
