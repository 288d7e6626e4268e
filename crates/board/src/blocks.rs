//! Fetching blocks from peers, storing them, and serving them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Committee, Finality, Header, MAX_BLOCK_BYTES, NodeId};

use crate::{
    backoff::Backoff,
    error::Error,
    links::{Channel, Links},
    message::{Control, History, encode},
    store::Store,
    tasks::Tasks,
    watched::Watched,
};

const BLOCKS_PER_PEER: usize = 4;
/// The most blocks in one answer. Checking their certificates takes some tenths of a second.
const HISTORY_BLOCKS: u64 = 256;
/// The least time for which a request holds one of its peer's permits. That bounds the rate at which a peer can
/// draw blocks.
const SERVING_TIME: Duration = Duration::from_millis(5);

/// The blocks that a node has, on disk or just received.
pub(crate) struct Blocks {
    pub committee: Committee,
    pub store: Store,
    pub links: Arc<Links>,
    pub backoff: Arc<Backoff>,
    pub tasks: Tasks,
    /// Tasks that wait on this are also woken when a block is stored.
    pub received: Watched<Arrivals>,
}

/// What peers have sent and no task has used yet. It is checked only when it is wanted.
#[derive(Default)]
pub(crate) struct Arrivals {
    blocks: BTreeMap<NodeId, VecDeque<Arrival>>,
    /// The peer that was asked for history, and its answer.
    history: Option<(NodeId, Option<Bytes>)>,
}

struct Arrival {
    view: u64,
    digest: Digest,
    bytes: Bytes,
}

impl Arrivals {
    fn add_block(&mut self, from: NodeId, bytes: Bytes) {
        if let Ok(header) = Header::deserialize(&mut bytes.as_ref()) {
            let blocks = self.blocks.entry(from).or_default();
            blocks.truncate(BLOCKS_PER_PEER - 1);
            blocks.push_front(Arrival { view: header.view, digest: header.digest(), bytes });
        }
    }

    fn add_history(&mut self, from: NodeId, bytes: Bytes) {
        if let Some((_, answer)) = self.history.as_mut().filter(|(asked, _)| *asked == from) {
            *answer = Some(bytes);
        }
    }

    fn forget_through(&mut self, view: u64) {
        self.retain(|arrival| arrival.view > view);
    }

    fn copies(&self, digest: Digest) -> impl Iterator<Item = &Bytes> {
        let arrivals = self.blocks.values().flatten();
        arrivals.filter(move |arrival| arrival.digest == digest).map(|arrival| &arrival.bytes)
    }

    fn retain(&mut self, keep: impl Fn(&Arrival) -> bool) {
        self.blocks.values_mut().for_each(|blocks| blocks.retain(&keep));
    }
}

impl Blocks {
    pub fn receive_block(&self, from: NodeId, bytes: Bytes) {
        self.received.update(|received| received.add_block(from, bytes));
    }

    pub fn receive_history(&self, from: NodeId, bytes: Bytes) {
        self.received.update(|received| received.add_history(from, bytes));
    }

    /// The block named `digest`, if it is stored or has arrived.
    pub async fn find(self: &Arc<Self>, digest: Digest) -> Result<Option<Arc<Block>>, Error> {
        if let Some(block) = self.store.cached(&digest) {
            return Ok(Some(block));
        }
        self.blocking(move |blocks| {
            if let Some(bytes) = blocks.store.encoded(&digest)? {
                return blocks.store.decode(&bytes).map(Some);
            }
            let copies: Vec<_> =
                blocks.received.with(|received| received.copies(digest).cloned().collect());
            for copy in copies {
                match Block::from_bytes(&copy) {
                    Ok(block) => return Ok(Some(Arc::new(block))),
                    Err(_) => blocks
                        .received
                        .with(|received| received.retain(|arrival| arrival.bytes != copy)),
                }
            }
            Ok(None)
        })
        .await
    }

    /// Waits until the block named `digest` is here, and asks nobody.
    pub async fn wait_for(self: &Arc<Self>, digest: Digest) -> Result<Arc<Block>, Error> {
        loop {
            self.received
                .until_true(|received| {
                    received.copies(digest).next().is_some() || self.store.header(&digest).is_some()
                })
                .await;
            if let Some(block) = self.find(digest).await? {
                return Ok(block);
            }
        }
    }

    /// Gets a block that a quorum has voted for, and makes it durable.
    pub async fn fetch(self: &Arc<Self>, digest: Digest) -> Result<Arc<Block>, Error> {
        let ask_around = async {
            loop {
                self.tasks.sleep(self.grace()).await;
                self.request(digest);
            }
        };
        let block = tokio::select! {
            biased;
            block = self.wait_for(digest) => block?,
            never = ask_around => never,
        };
        self.keep(&block).await?;
        Ok(block)
    }

    /// Makes `chain` the next final blocks, durably.
    pub async fn commit(self: &Arc<Self>, chain: Vec<(Arc<Block>, Finality)>) -> Result<(), Error> {
        self.blocking(move |blocks| blocks.store.commit(&chain)).await?;
        let view = self.store.tip().view;
        self.received.update(|received| received.forget_through(view));
        Ok(())
    }

    /// Makes `block` durable, whether or not it ever becomes final.
    pub async fn keep(self: &Arc<Self>, block: &Arc<Block>) -> Result<(), Error> {
        if self.store.header(&block.digest()).is_some() {
            return Ok(());
        }
        let block = block.clone();
        self.blocking(move |blocks| blocks.store.keep(&block).map(|()| blocks.received.wake()))
            .await
    }

    /// The final blocks from `height` on that `peer` supplies within `limit`, checked.
    pub async fn fetch_history(
        self: &Arc<Self>,
        peer: NodeId,
        height: u64,
        limit: Duration,
    ) -> Result<Vec<(Arc<Block>, Finality)>, Error> {
        self.received.with(|received| received.history = Some((peer, None)));
        self.links.send_control(peer, &Control::WantHistory(height));
        let answer = self.received.until(|received| received.history.as_mut()?.1.take());
        let answer = self.tasks.within(limit, answer).await;
        self.received.with(|received| received.history = None);
        let Some(answer) = answer else { return Ok(Vec::new()) };
        self.blocking(move |blocks| Ok(check_history(&blocks.committee, height, &answer))).await
    }

    /// How long to wait for a block that is probably on its way.
    pub fn grace(&self) -> Duration {
        self.backoff.current() / 10
    }

    pub fn next_peer(&self) -> NodeId {
        self.links.next_peer(self.backoff.current())
    }

    /// Asks the next peer for one block.
    pub fn request(&self, digest: Digest) {
        self.links.send_control(self.next_peer(), &Control::WantBlock(digest));
    }

    pub fn serve_block(self: &Arc<Self>, peer: NodeId, digest: Digest) {
        self.serve(peer, Channel::Blocks, move |store| store.encoded(&digest));
    }

    pub fn serve_history(self: &Arc<Self>, peer: NodeId, from: u64) {
        self.serve(peer, Channel::History, move |store| {
            Ok(Some(encode(&read_history(store, from)?)))
        });
    }

    fn serve(
        self: &Arc<Self>,
        peer: NodeId,
        channel: Channel,
        read: impl FnOnce(&Store) -> Result<Option<Bytes>, Error> + Send + 'static,
    ) {
        let Some(slot) = self.links.admit_request(peer) else { return };
        let blocks = self.clone();
        self.tasks.spawn(async move {
            let pace = blocks.tasks.sleep(SERVING_TIME);
            let answer = blocks.blocking(|blocks| read(&blocks.store)).await?;
            pace.await;
            drop(slot);
            if let Some(answer) = answer {
                blocks.links.send([peer], channel, answer);
            }
            Ok(())
        });
    }

    /// Runs disk work off the async threads.
    pub async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let blocks = self.clone();
        self.tasks.blocking(move || work(&blocks)).await
    }
}

fn read_history(store: &Store, from: u64) -> Result<History, Error> {
    let mut history = History::new();
    let mut len = 0;
    for height in from..from.saturating_add(HISTORY_BLOCKS) {
        let Some((block, finality)) = store.encoded_final(height)? else { break };
        len += block.len() + encode(&finality).len();
        if len > MAX_BLOCK_BYTES && !history.is_empty() {
            break;
        }
        history.push((block.into(), finality));
    }
    Ok(history)
}

/// The leading blocks of an answer that are final and at the heights asked for.
fn check_history(committee: &Committee, from: u64, answer: &[u8]) -> Vec<(Arc<Block>, Finality)> {
    let history: History = borsh::from_slice(answer).unwrap_or_default();
    let mut checked = Vec::new();
    for ((bytes, finality), height) in history.into_iter().zip(from..) {
        let Ok(block) = Block::from_bytes(&bytes.into()) else { break };
        if block.header().height != height || finality.verify(committee, block.header()).is_err() {
            break;
        }
        checked.push((Arc::new(block), finality));
    }
    checked
}

#[cfg(test)]
mod tests {
    use parmix_crypto::sign::SigningKey;
    use parmix_protocol::chain::Certificate;
    use proptest::prelude::*;

    use super::*;
    use crate::counter::{committee, entry};

    fn history() -> History {
        let (committee, key) = (committee(1), SigningKey::from_seed(&[0; 32]));
        let certified = |height| {
            let block = Block::new(height, Digest::default(), 0, vec![entry(height)]);
            let certificate = Certificate::sign(&committee, block.header(), &[(NodeId(0), &key)]);
            (encode(&block).into(), Finality { descendants: vec![], certificate })
        };
        (5..8).map(certified).collect()
    }

    #[test]
    fn history_is_taken_only_from_the_height_that_was_asked_for() {
        let taken = |from| check_history(&committee(1), from, &encode(&history())).len();
        assert_eq!([4, 5, 6].map(taken), [0, 3, 0]);
    }

    #[test]
    fn a_peer_that_floods_blocks_pushes_out_only_its_own() {
        let block = |height| Block::new(height, Digest::default(), 0, vec![]);
        let mut arrivals = Arrivals::default();
        arrivals.add_block(NodeId(1), encode(&block(0)));
        (1..100).for_each(|height| arrivals.add_block(NodeId(2), encode(&block(height))));
        assert_eq!(arrivals.copies(block(0).digest()).count(), 1);
        assert_eq!(arrivals.blocks[&NodeId(2)].len(), BLOCKS_PER_PEER);
    }

    proptest! {
        #[test]
        fn changed_history_is_not_taken_whole(at: prop::sample::Index, flip in 1..=255u8) {
            let mut answer = encode(&history()).to_vec();
            *at.get_mut(&mut answer) ^= flip;
            prop_assert!(check_history(&committee(1), 5, &answer).len() < 3);
        }
    }
}
