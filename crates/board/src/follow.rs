//! Following the board: from a finalization to stored blocks, and from those to the app.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parmix_crypto::Digest;
use parmix_protocol::chain::{
    BASE_BLOCK_BYTES, Block, Certificate, FinalHeader, Finality, Fork, Header, NodeId,
};
use tokio::sync::Notify;

use crate::{
    app::App,
    backoff::Backoff,
    blocks::Blocks,
    error::Error,
    history::{self, Checked},
    links::{Channel, LAGGING},
    message::{Control, encode},
    store::{Stored, Tip},
    tasks::Tasks,
    timings::Part,
    votes::Certificates,
    watched::Watched,
};

/// Up to this many views behind, a node asks for single blocks by digest.
const NEAR: u64 = 8;
/// A node takes no part while its app is more final blocks behind than this, which slows the
/// board to the pace of a quorum's apps.
const MAX_UNAPPLIED_BLOCKS: u64 = 8;
/// The most blocks that are read in one go, and the bytes after which no more are.
const DELIVERED_TOGETHER: usize = 128;
const DELIVERED_BYTES: usize = 4 << 20;
/// The bytes after which no more blocks are made final with one sync.
const COMMITTED_BYTES: usize = 16 << 20;
/// The longest wait for one peer's history, in usual timeouts: if it has not said that an answer follows, and if it has.
const SILENT_PATIENCE: u32 = 4;
const SENDING_PATIENCE: u32 = 32;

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
    /// For an answer of the usual size.
    took: Duration,
    /// The end of a run that is being fetched backwards.
    goal: Option<(Header, Certificate)>,
}

#[derive(PartialEq, Eq)]
enum Outcome {
    Advanced,
    /// The peer has nothing of use, or does not say that it has.
    NoneThere,
    /// An answer is on its way, and is taken whenever it comes.
    Slow,
}

/// A final block that is not stored.
#[derive(Clone, Copy)]
struct Missing {
    digest: Digest,
    /// Known if its child is stored.
    height: Option<u64>,
}

/// The blocks from the tip to one that has a certificate.
enum Run {
    /// All are here, and this is the last.
    Whole(Arc<Block>),
    Lacks(Missing),
    /// The first does not follow the tip. These are its header and the later ones.
    Forks(Header, Vec<Header>),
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
            // Only the newest block can still be on its way.
            if !pending.is_empty() && blocks.find(next).await?.is_none() {
                blocks.request(next);
            }
            let block = blocks.fetch(next).await?;
            next = block.header().parent;
            pending.push(block);
        }
        pending.reverse();
        let height = blocks.store.header(&parent).map_or(0, |header| header.height) + 1;
        Ok(Ancestry { height, pending: pending.into() })
    }

    /// Waits until every block now known to be final is stored, and the app is not far behind. No view waits for the sync
    /// of the last one's proof.
    async fn catch_up(&self) {
        let (store, (final_view, last)) =
            (&self.blocks.store, self.certificates.final_view_and_block());
        let is_close = |applied: &mut Applied| {
            let (tip, last) = (store.tip(), last.and_then(|last| store.header(&last)));
            let is_stored = tip.view >= final_view || last.is_some_and(|it| tip.is_parent_of(&it));
            is_stored && tip.height <= applied.height + MAX_UNAPPLIED_BLOCKS
        };
        self.applied.until_true(is_close).await;
    }

    /// Stores every block that the node knows to be final, in order.
    pub async fn follow(self: Arc<Self>) -> Result<(), Error> {
        let (blocks, mut download) = (&self.blocks, Download::default());
        // What was missed before the start is not on its way, and a few views can hold many megabytes.
        self.certificates.final_view_above(self.stored_view()).await;
        let mut download_through = self.certificates.final_view();
        loop {
            let tip = blocks.store.tip();
            let finals = self.certificates.finals_after(tip.view).await;
            let Some(Missing { digest: missing, .. }) = self.advance(finals).await? else {
                continue;
            };
            // Fetching block by block is for short gaps. The gap is measured to the latest finalization, because the
            // next one that the node has heard of is always near its tip, however far behind it is.
            let final_view = self.certificates.final_view();
            if final_view <= tip.view + NEAR && tip.view >= download_through {
                let fetch = self.tasks.within(self.backoff.base() / 2, blocks.fetch(missing));
                if fetch.await.transpose()?.is_some() {
                    continue;
                }
                // That asks several peers at once, which a poor line cannot afford for each block.
                download_through = final_view;
            }
            if self.download(&mut download).await? == Outcome::NoneThere {
                // After a crash, peers may hold the block without knowing that it is final.
                blocks.request(missing);
                self.tasks.within(blocks.grace(), blocks.wait_for(missing)).await.transpose()?;
            }
        }
    }

    /// Tells the peers whenever this node is far behind. What they send to a node that votes can fill a thin link, and
    /// leave no room for the history that it needs first.
    pub async fn announce_lag(self: Arc<Self>) -> Result<(), Error> {
        let (links, certificates) = (&self.blocks.links, &self.certificates);
        let lag = || certificates.final_view().saturating_sub(self.applied().view);
        let say = |it| links.send(links.others(), Channel::Control, encode(&Control::Lagging(it)));
        loop {
            certificates.final_view_above(self.applied().view + 2 * NEAR).await;
            // Many skipped views also look like a lag, until the one block after them is applied.
            self.tasks.sleep(LAGGING / 4).await;
            if lag() > 2 * NEAR {
                while lag() > NEAR {
                    say(true);
                    let goal = certificates.final_view();
                    let caught_up = self.applied.until_true(|applied| applied.view >= goal);
                    self.tasks.within(LAGGING / 4, caught_up).await;
                }
                say(false);
            }
        }
    }

    /// Asks one peer for the next stretch of final blocks.
    async fn download(&self, last: &mut Download) -> Result<Outcome, Error> {
        let (blocks, first) = (&self.blocks, self.stored_height() + 1);
        last.goal.take_if(|(goal, _)| goal.height < first);
        let mut missing = None;
        if let Some((goal, certificate)) = &last.goal {
            missing = self.advance(vec![(goal.digest(), certificate.clone())]).await?;
            if missing.is_none() {
                return Ok(Outcome::Advanced);
            }
        }
        let good_peer = last.good_peer.take();
        if good_peer.is_none() {
            blocks.stop_reading_ahead();
        }
        let peer = good_peer.unwrap_or_else(|| blocks.next_peer());
        // If no peer is heard, earlier answers may be filling every link.
        let is_heard = blocks.links.heard_within(peer, self.backoff.current());
        if is_heard && good_peer.is_some() {
            blocks.read_ahead(peer, first);
        } else if is_heard {
            blocks.request_history(
                peer,
                first,
                missing.and_then(|it| it.height).unwrap_or(u64::MAX),
            );
        }

        // The wait starts short and doubles, so a slow liar holds up only a node whose honest peers are as slow.
        let (timeout, asked) = (self.backoff.base(), self.tasks.now());
        loop {
            let is_sending = is_heard && blocks.history_follows(peer);
            let patience = if is_sending { SENDING_PATIENCE } else { SILENT_PATIENCE };
            let limit = last.took.saturating_mul(2).clamp(timeout, timeout * patience);
            let size = if is_sending { blocks.announced_size(peer) } else { 1 };
            let left = (limit * size).saturating_sub(self.tasks.since(asked));
            if left.is_zero() {
                last.took = last.took.max(limit);
                return Ok(if is_sending || !is_heard {
                    Outcome::Slow
                } else {
                    Outcome::NoneThere
                });
            }
            let Some((from, answer)) = self.tasks.within(left, blocks.next_history()).await else {
                continue;
            };
            let size = history::size_in_answers(answer.len());
            let history = self.check(answer, missing).await?;
            let took = self.tasks.since(asked) / size;
            tracing::debug!(peer = %from, first, blocks = history.len(), ?took, "fetched history");
            // A peer that answers slowly or a block at a time must not set the pace.
            let bytes: usize = history.iter().map(|(block, _)| block.encoded_len()).sum();
            let generous = history.len() >= 64 || bytes >= BASE_BLOCK_BYTES / 2;
            let has_advanced = self.take(history, missing, &mut last.goal).await?;
            if has_advanced {
                last.took = if from == peer { took } else { took.saturating_add(last.took) };
                // Nor may one that sends no certificates, or this node's receipts would be long.
                let is_good = from == peer && generous && took < timeout / 2;
                last.good_peer = (is_good && last.goal.is_none()).then_some(peer);
            }
            // An earlier peer's copy of what is already stored is no reason to ask for more.
            if has_advanced || from == peer {
                return Ok(if has_advanced { Outcome::Advanced } else { Outcome::NoneThere });
            }
        }
    }

    async fn check(&self, answer: Bytes, missing: Option<Missing>) -> Result<Vec<Checked>, Error> {
        let (tip, missing) = (self.stored_height(), missing.map(|missing| missing.digest));
        let check =
            move |blocks: &Blocks| Ok(history::check(&blocks.committee, tip, missing, &answer));
        self.blocks.blocking(check).await
    }

    /// Stores what is of use in `history`, and says whether there was any.
    async fn take(
        &self,
        history: Vec<Checked>,
        missing: Option<Missing>,
        goal: &mut Option<(Header, Certificate)>,
    ) -> Result<bool, Error> {
        let (tip, Some((first, _))) = (self.blocks.store.tip(), history.first()) else {
            return Ok(false);
        };
        let follows_tip = tip.is_parent_of(first.header());
        let (mut kept, mut certified, mut is_of_use) = (Vec::new(), Vec::new(), follows_tip);
        for (block, certificate) in history {
            let header = *block.header();
            is_of_use |= missing.is_some_and(|missing| missing.digest == block.digest());
            match certificate {
                Some(certificate) if follows_tip => {
                    certified.push((
                        block,
                        Finality { anchor: None, descendants: Vec::new(), certificate },
                    ));
                    continue;
                }
                // The nearest certificate makes the shortest proofs.
                Some(certificate)
                    if goal.as_ref().is_none_or(|(goal, _)| header.height < goal.height) =>
                {
                    (*goal, is_of_use) = (Some((header, certificate)), true);
                }
                _ => {}
            }
            kept.push(block);
        }
        if is_of_use {
            self.blocks.keep_all(kept).await?;
        }
        if !certified.is_empty() {
            self.commit(certified).await?;
        }
        Ok(is_of_use)
    }

    /// Gives the app each stored final block after the one at which it resumes.
    ///
    /// Reading and checking a block takes about as long as applying it. So in a replay, the next blocks are read while
    /// the app takes these.
    pub async fn deliver(self: Arc<Self>) -> Result<(), Error> {
        let follower = self.clone();
        self.tasks.blocking(move || follower.resume()).await?;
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

    fn resume(&self) -> Result<(), Error> {
        self.app.resume(&Stored(self.blocks.store.clone()))?;
        if let Some(last) = self.blocks.store.block_at(self.app.height())? {
            let Header { height, view, .. } = *last.header();
            self.applied.update(|applied| *applied = Applied { height, view });
        }
        Ok(())
    }

    /// A few final blocks from `first` on: few, so that a long replay takes little memory and does not hold up a stop.
    async fn read_some(&self, first: u64) -> Result<Vec<Arc<Block>>, Error> {
        if self.stored_height() < first {
            return Ok(Vec::new());
        }
        let read = move |blocks: &Blocks| {
            let (mut read, mut bytes) = (Vec::new(), 0);
            while read.len() < DELIVERED_TOGETHER && bytes < DELIVERED_BYTES {
                let Some(block) = blocks.store.block_at(first + read.len() as u64)? else {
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
            let began = self.tasks.now();
            self.app.finalize(block);
            self.tasks.spent(Part::Apply, began);
            self.applied.update(|applied| *applied = Applied { height, view });
        }
        self.work.notify_one();
    }

    /// Makes as many of the `certified` blocks final as it can, in order, with their ancestors and with one sync. If it
    /// cannot do so for the first, it returns the newest block that is missing for that.
    async fn advance(
        &self,
        certified: Vec<(Digest, Certificate)>,
    ) -> Result<Option<Missing>, Error> {
        let (mut tip, mut ends, mut bytes) = (self.blocks.store.tip(), Vec::new(), 0);
        for (digest, certificate) in certified {
            match self.trace(tip, digest).await? {
                Run::Whole(end) => {
                    (tip, bytes) = (Tip::at(end.header()), bytes + end.encoded_len());
                    ends.push((
                        end,
                        Finality { anchor: None, descendants: Vec::new(), certificate },
                    ));
                }
                _ if !ends.is_empty() => break,
                Run::Lacks(missing) => return Ok(Some(missing)),
                Run::Forks(header, descendants) => {
                    let finality = Finality { anchor: None, descendants, certificate };
                    self.report_fork(FinalHeader { header, finality }).await?;
                    // The node follows neither side, but stays up so that its app can spread the evidence.
                    return std::future::pending().await;
                }
            }
            if bytes >= COMMITTED_BYTES {
                break;
            }
        }
        self.commit(ends).await?;
        Ok(None)
    }

    /// Follows the block `digest` back to `tip`. The blocks on the way are stored before any later commit.
    async fn trace(&self, tip: Tip, digest: Digest) -> Result<Run, Error> {
        let blocks = &self.blocks;
        let Some(end) = blocks.find(digest).await? else {
            return Ok(Run::Lacks(Missing { digest, height: None }));
        };
        // A run can be long, so only its headers are held, and the blocks that are not stored.
        let (mut oldest, mut descendants, mut found) = (*end.header(), Vec::new(), Vec::new());
        while oldest.height > tip.height + 1 {
            descendants.push(oldest);
            if let Some(parent) = blocks.store.header(&oldest.parent) {
                oldest = parent;
            } else if let Some(parent) = blocks.find(oldest.parent).await? {
                oldest = *parent.header();
                found.push(parent);
            } else {
                // Received blocks may be evicted before the rest of the run is here.
                found.push(end);
                blocks.keep_all(found).await?;
                let height = Some(oldest.height - 1);
                return Ok(Run::Lacks(Missing { digest: oldest.parent, height }));
            }
        }
        if !tip.is_parent_of(&oldest) {
            descendants.reverse();
            return Ok(Run::Forks(oldest, descendants));
        }
        drop(blocks.keep_all(found));
        Ok(Run::Whole(end))
    }

    async fn commit(&self, certified: Vec<(Arc<Block>, Finality)>) -> Result<(), Error> {
        self.blocks.commit(certified).await?;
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
