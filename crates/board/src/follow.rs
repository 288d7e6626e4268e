//! Following the board: from a finalization to stored blocks, and from those to the app.

use std::{sync::Arc, time::Duration};

use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Certificate, FinalHeader, Finality, Fork, NodeId};
use tokio::sync::Notify;

use crate::{
    app::App, backoff::Backoff, blocks::Blocks, error::Error, store::Tip, tasks::Tasks,
    votes::Certificates, watched::Watched,
};

/// Up to this many views behind, a node asks for single blocks by digest.
const NEAR: u64 = 8;
/// A node takes no part while its app is more final blocks behind than this, which slows the
/// board to the pace of a quorum's apps.
const MAX_UNAPPLIED_BLOCKS: u64 = 8;
/// The most blocks that are read in one go, and the bytes after which no more are.
const DELIVERED_TOGETHER: usize = 128;
const DELIVERED_BYTES: usize = 4 << 20;

/// Stores the final blocks in order, and gives them to the app.
pub(crate) struct BlockFollower {
    pub app: Arc<dyn App>,
    pub blocks: Arc<Blocks>,
    pub certificates: Arc<Certificates>,
    pub backoff: Arc<Backoff>,
    pub tasks: Tasks,
    /// Tasks that wait on this are also woken when the store's tip moves.
    pub applied: Watched<Applied>,
    /// Signals that the app may have new work.
    pub work: Arc<Notify>,
}

/// The last block that the app has taken.
#[derive(Clone, Copy, Default)]
pub(crate) struct Applied {
    pub height: u64,
    pub view: u64,
}

impl Applied {
    pub fn has_reached(self, height: u64, view: u64) -> bool {
        self.height >= height && self.view >= view
    }
}

/// What a new block builds on.
pub(crate) struct Ancestry {
    pub height: u64,
    /// The ancestors that the app may not have applied, oldest first.
    pub pending: Arc<[Arc<Block>]>,
}

/// How the last request for history went.
#[derive(Default)]
struct Download {
    good_peer: Option<NodeId>,
    took: Duration,
}

impl BlockFollower {
    pub fn applied(&self) -> Applied {
        self.applied.with(|applied| *applied)
    }

    pub fn stored_height(&self) -> u64 {
        self.blocks.store.tip().height
    }

    pub fn stored_view(&self) -> u64 {
        self.blocks.store.tip().view
    }

    /// Waits until the node has caught up, and holds all ancestors of a block that builds on `parent`.
    pub async fn ancestry(&self, parent: Digest) -> Result<Ancestry, Error> {
        let Self { app, blocks, .. } = self;
        self.catch_up().await;
        let (genesis, applied) = (blocks.committee.genesis(), app.height());
        let is_applied =
            |name: &Digest| blocks.store.header(name).is_some_and(|h| h.height <= applied);
        let mut pending = Vec::new();
        let mut next = parent;
        while next != genesis && !is_applied(&next) {
            let block = blocks.fetch(next).await?;
            next = block.header().parent;
            pending.push(block);
        }
        pending.reverse();
        let height = blocks.store.header(&parent).map_or(0, |header| header.height) + 1;
        Ok(Ancestry { height, pending: pending.into() })
    }

    /// Waits until every block now known to be final is stored, and the app is not far behind.
    async fn catch_up(&self) {
        let final_view = self.certificates.final_view();
        let is_close = |applied: &mut Applied| {
            let tip = self.blocks.store.tip();
            tip.view >= final_view && tip.height <= applied.height + MAX_UNAPPLIED_BLOCKS
        };
        self.applied.until_true(is_close).await;
    }

    /// Stores every block that the node knows to be final, in order.
    pub async fn follow(self: Arc<Self>) -> Result<(), Error> {
        let (blocks, mut download) = (&self.blocks, Download::default());
        loop {
            let tip = blocks.store.tip();
            let (digest, certificate) = self.certificates.next_final_after(tip.view).await;
            let missing = match self.trace(digest, tip).await? {
                Ok(chain) => {
                    self.commit(prove(chain, &certificate)).await?;
                    continue;
                }
                Err(missing) => missing,
            };
            // Fetching block by block is for short gaps. The gap is measured to the latest finalization, because the
            // next one that the node has heard of is always near its tip, however far behind it is.
            if self.certificates.final_view() <= tip.view + NEAR {
                let fetch = self.tasks.within(self.backoff.current(), blocks.fetch(missing));
                if fetch.await.transpose()?.is_some() {
                    continue;
                }
            }
            if !self.download(&mut download).await? {
                // After a crash, peers may hold the block without knowing that it is final.
                blocks.request(missing);
                self.tasks.within(blocks.grace(), blocks.wait_for(missing)).await.transpose()?;
            }
        }
    }

    /// Stores the next stretch of one peer's final blocks, and says whether it had any.
    async fn download(&self, last: &mut Download) -> Result<bool, Error> {
        let peer = last.good_peer.unwrap_or_else(|| self.blocks.next_peer());
        let timeout = self.backoff.current();
        let limit = last.took.saturating_mul(2).clamp(timeout, timeout * 4);
        let (height, asked) = (self.stored_height() + 1, self.tasks.now());
        let history = self.blocks.fetch_history(peer, height, limit).await?;
        let took = self.tasks.since(asked);
        tracing::debug!(%peer, height, blocks = history.len(), ?took, "fetched history");
        // A peer that answers slowly or a block at a time must not set the pace.
        let bytes: usize = history.iter().map(|(block, _)| block.encoded_len()).sum();
        let generous = history.len() >= 64 || bytes >= Block::MAX_LEN / 2;
        *last = Download { good_peer: (generous && took < timeout / 2).then_some(peer), took };
        if history.is_empty() { Ok(false) } else { self.commit(history).await.map(|()| true) }
    }

    /// Gives the app each stored final block, from height 1.
    ///
    /// Reading and checking a block takes about as long as applying it. So in a replay, the next blocks are read while
    /// the app takes these.
    pub async fn deliver(self: Arc<Self>) -> Result<(), Error> {
        let mut read = Vec::new();
        loop {
            self.applied.until_true(|applied| self.stored_height() > applied.height).await;
            let next = self.applied().height + 1;
            if read.is_empty() {
                read = self.read_some(next).await?;
            }
            let (follower, after) = (self.clone(), next + read.len() as u64);
            let apply = self.tasks.blocking(move || {
                follower.apply(read);
                Ok(())
            });
            let (applied, ahead) = tokio::join!(biased; apply, self.read_some(after));
            read = applied.and(ahead)?;
        }
    }

    /// A few final blocks from `first` on: few, so that a long replay takes little memory and does not hold up a stop.
    async fn read_some(&self, first: u64) -> Result<Vec<Arc<Block>>, Error> {
        if self.stored_height() < first {
            return Ok(Vec::new());
        }
        let read = move |blocks: &Blocks| {
            let (mut read, mut bytes) = (Vec::new(), 0);
            while read.len() < DELIVERED_TOGETHER && bytes < DELIVERED_BYTES {
                let Some((block, _)) = blocks.store.final_block(first + read.len() as u64)? else {
                    break;
                };
                bytes += block.encoded_len();
                read.push(block);
            }
            Ok(read)
        };
        self.blocks.blocking(read).await
    }

    fn apply(&self, blocks: Vec<Arc<Block>>) {
        for block in blocks {
            let (height, view) = (block.header().height, block.header().view);
            self.app.finalize(block);
            self.applied.update(|applied| *applied = Applied { height, view });
        }
        self.work.notify_one();
    }

    /// The blocks above `tip` up to the final block `digest`, newest first, or the first one missing.
    /// If that chain bypasses `tip`, it ends with a block that conflicts with a stored one.
    async fn trace(
        &self,
        mut digest: Digest,
        tip: Tip,
    ) -> Result<Result<Vec<Arc<Block>>, Digest>, Error> {
        let mut chain = Vec::new();
        while digest != tip.digest {
            let Some(block) = self.blocks.find(digest).await? else { return Ok(Err(digest)) };
            if block.header().height <= tip.height {
                chain.push(block);
                break;
            }
            digest = block.header().parent;
            if digest != tip.digest {
                // Received blocks may be evicted before the rest of the chain is here.
                self.blocks.keep(&block).await?;
            }
            chain.push(block);
        }
        Ok(Ok(chain))
    }

    async fn commit(&self, chain: Vec<(Arc<Block>, Finality)>) -> Result<(), Error> {
        let tip = self.blocks.store.tip();
        if let Some((rival, finality)) = chain.first()
            && rival.header().parent != tip.digest
        {
            self.report_fork(FinalHeader { header: *rival.header(), finality: finality.clone() })
                .await?;
            // The node follows neither side, but stays up so that its app can spread the evidence.
            return std::future::pending().await;
        }
        self.blocks.commit(chain).await?;
        self.applied.wake();
        Ok(())
    }

    /// Gives the app a final header that does not follow the tip, with the stored one that it conflicts with.
    async fn report_fork(&self, second: FinalHeader) -> Result<(), Error> {
        let (blocks, app) = (self.blocks.clone(), self.app.clone());
        let height = self.stored_height().min(second.header.height);
        let report = move || {
            let (stored, finality) =
                blocks.store.final_block(height)?.ok_or(Error::Fork(height))?;
            let fork = Fork { first: FinalHeader { header: *stored.header(), finality }, second };
            fork.verify(&blocks.committee).map_err(|_| Error::Fork(height))?;
            app.forked(fork);
            Ok(())
        };
        self.tasks.blocking(report).await
    }
}

/// Gives each block of `chain`, whose first is certified, its proof. Returns them oldest first.
fn prove(chain: Vec<Arc<Block>>, certificate: &Certificate) -> Vec<(Arc<Block>, Finality)> {
    let mut descendants = Vec::new();
    let mut proved = Vec::new();
    for block in chain {
        let finality =
            Finality { descendants: descendants.clone(), certificate: certificate.clone() };
        descendants.insert(0, *block.header());
        proved.push((block, finality));
    }
    proved.reverse();
    proved
}
