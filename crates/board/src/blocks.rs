//! Fetching blocks from peers, storing them, and serving them.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::take,
    sync::Arc,
    time::Duration,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Committee, Finality, Header, NodeId};
use tokio::sync::oneshot;

use crate::{
    backoff::Backoff,
    error::Error,
    history::{self, size_in_answers},
    links::{Channel, Links, MAX_MESSAGE_BYTES},
    message::{Control, encode},
    read_ahead::ReadAhead,
    store::Store,
    tasks::Tasks,
    timings::Part,
    watched::Watched,
};

const BLOCKS_PER_PEER: usize = 4;
/// The least time for which a request holds one of its peer's permits. That bounds the rate at which a peer can
/// draw blocks.
const SERVING_TIME: Duration = Duration::from_millis(5);

/// The blocks that a node has, on disk or just received.
pub(crate) struct Blocks {
    pub committee: Committee,
    pub store: Arc<Store>,
    pub links: Arc<Links>,
    pub backoff: Arc<Backoff>,
    pub tasks: Tasks,
    /// Tasks that wait on this are also woken when a block is stored.
    pub received: Watched<Arrivals>,
    pub writes: Watched<Writes>,
}

/// What waits for the next sync of the store.
#[derive(Default)]
pub(crate) struct Writes {
    kept: Vec<Arc<Block>>,
    certified: Vec<(Arc<Block>, Finality)>,
    waiting: Vec<oneshot::Sender<()>>,
}

/// What peers have sent and no task has used yet. It is checked only when it is wanted.
#[derive(Default)]
pub(crate) struct Arrivals {
    blocks: BTreeMap<NodeId, VecDeque<Arrival>>,
    /// The peers that have been asked for history, and whose answers have not been read.
    history: BTreeMap<NodeId, Reply>,
    /// How long each peer has said that its last answer is.
    announced: BTreeMap<NodeId, u32>,
    ahead: Option<ReadAhead>,
}

enum Reply {
    Awaited,
    Follows,
    Arrived(Bytes),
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
            let held =
                |blocks: &VecDeque<Arrival>| blocks.iter().map(|it| it.bytes.len()).sum::<usize>();
            while held(blocks) + bytes.len() > MAX_MESSAGE_BYTES && blocks.pop_back().is_some() {}
            blocks.push_front(Arrival { view: header.view, digest: header.digest(), bytes });
        }
    }

    fn add_history(&mut self, from: NodeId, bytes: Bytes) {
        match self.ahead_with(from) {
            Some(ahead) => ahead.add(bytes),
            None => _ = self.history.entry(from).and_modify(|reply| *reply = Reply::Arrived(bytes)),
        }
    }

    fn ahead_with(&mut self, peer: NodeId) -> Option<&mut ReadAhead> {
        self.ahead.as_mut().filter(|ahead| ahead.peer == peer)
    }

    fn take_history(&mut self) -> Option<(NodeId, Bytes)> {
        if let Some(answer) = self.ahead.as_mut().and_then(|it| Some((it.peer, it.take()?))) {
            return Some(answer);
        }
        let (peer, answer) = self.history.iter().find_map(|(peer, reply)| match reply {
            Reply::Arrived(answer) => Some((*peer, answer.clone())),
            Reply::Awaited | Reply::Follows => None,
        })?;
        self.history.remove(&peer);
        Some((peer, answer))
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
        self.ask_ahead();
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
            let (mut pause, mut asked) = (self.grace(), 0);
            loop {
                self.tasks.sleep(pause).await;
                self.request(digest);
                // By now an honest peer has been asked. Its copy may be slow, and more would only make it slower.
                asked += 1;
                if asked > self.committee.keys().len() - self.committee.quorum() {
                    pause = (pause * 2).min(self.backoff.current() * 2);
                }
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

    /// Makes `certified` the ends of the next runs, as [`Store::write`] does.
    pub async fn commit(&self, certified: Vec<(Arc<Block>, Finality)>) -> Result<(), Error> {
        self.enqueue(|writes| writes.certified.extend(certified)).await?;
        let view = self.store.tip().view;
        self.received.update(|received| received.forget_through(view));
        Ok(())
    }

    /// Makes `block` durable, whether or not it ever becomes final. The result need not be awaited.
    pub fn keep(&self, block: &Arc<Block>) -> impl Future<Output = Result<(), Error>> + use<> {
        self.keep_all(vec![block.clone()])
    }

    /// As [`Blocks::keep`].
    pub fn keep_all(
        &self,
        mut blocks: Vec<Arc<Block>>,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        blocks.retain(|block| self.store.header(&block.digest()).is_none());
        let written =
            (!blocks.is_empty()).then(|| self.enqueue(|writes| writes.kept.extend(blocks)));
        OptionFuture::from(written).map(|written| written.unwrap_or(Ok(())))
    }

    fn enqueue(&self, add: impl FnOnce(&mut Writes)) -> BoxFuture<'static, Result<(), Error>> {
        let (done, written) = oneshot::channel();
        self.writes.update(|writes| {
            add(writes);
            writes.waiting.push(done);
        });
        written.map(|written| written.map_err(|_| Error::Stopped)).boxed()
    }

    /// Stores all that waits with one sync, again and again. So a slow disk adds a delay, and no backlog.
    pub async fn write(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let next = |writes: &mut Writes| (!writes.waiting.is_empty()).then(|| take(writes));
            let Writes { mut kept, certified, waiting } = self.writes.until(next).await;
            kept.retain(|block| self.store.header(&block.digest()).is_none());
            if !kept.is_empty() || !certified.is_empty() {
                let part = if kept.is_empty() { Part::SyncFinality } else { Part::SyncBlock };
                let began = self.tasks.now();
                self.store.simulated_delay().await;
                self.blocking(move |blocks| blocks.store.write(&kept, &certified)).await?;
                self.tasks.spent(part, began);
            }
            self.received.wake();
            waiting.into_iter().for_each(|done| _ = done.send(()));
        }
    }

    pub fn request_history(&self, peer: NodeId, first: u64, last: u64) {
        self.received.with(|received| {
            let reply = received.history.entry(peer).or_insert(Reply::Awaited);
            if matches!(reply, Reply::Follows) {
                *reply = Reply::Awaited;
            }
        });
        self.links.send_control(peer, &Control::WantHistory { first, last });
    }

    /// Asks for history from `first` on, unless that was done ahead of time, and goes on asking.
    pub fn read_ahead(&self, peer: NodeId, first: u64) {
        self.received.with(|received| {
            if !received.ahead_with(peer).is_some_and(|ahead| ahead.is_at(first)) {
                received.ahead = Some(ReadAhead::new(peer, first));
            }
        });
        self.ask_ahead();
    }

    pub fn stop_reading_ahead(&self) {
        self.received.with(|received| {
            // A late answer may still be of use.
            if let Some(ahead) = received.ahead.take().filter(|ahead| ahead.awaited() > 0) {
                received.history.insert(ahead.peer, Reply::Awaited);
            }
        });
    }

    fn ask_ahead(&self) {
        let next = |it: &mut ReadAhead| Some((it.peer, it.next_request()?));
        if let Some((peer, first)) = self.received.with(|it| it.ahead.as_mut().and_then(next)) {
            self.links.send_control(peer, &Control::WantHistory { first, last: u64::MAX });
        }
    }

    pub fn note_history_follows(&self, from: NodeId, more: Option<u64>, len: u32) {
        self.received.with(|received| {
            received.announced.insert(from, len);
            if let Some(ahead) = received.ahead_with(from) {
                ahead.note_more(more);
            } else if let Some(reply @ Reply::Awaited) = received.history.get_mut(&from) {
                *reply = Reply::Follows;
            }
        });
        self.ask_ahead();
    }

    /// Whether `peer` has said that its answer is on the way.
    pub fn history_follows(&self, peer: NodeId) -> bool {
        self.received.with(|received| {
            received.ahead_with(peer).is_some()
                || matches!(received.history.get(&peer), Some(Reply::Follows))
        })
    }

    /// How many answers of the usual size `peer` has said that its last one amounts to. Only a large block makes it more than one.
    pub fn announced_size(&self, peer: NodeId) -> u32 {
        let len = self.received.with(|received| received.announced.get(&peer).copied());
        size_in_answers(len.unwrap_or(0) as usize)
    }

    /// Waits for an answer of any peer that was asked, however long ago. It is unchecked.
    pub async fn next_history(&self) -> (NodeId, Bytes) {
        let answer = self.received.until(Arrivals::take_history).await;
        self.ask_ahead();
        answer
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

    pub fn serve_history(self: &Arc<Self>, peer: NodeId, first: u64, last: u64) {
        let links = self.links.clone();
        self.serve(peer, Channel::History, move |store| {
            let (answer, more) = history::read(store, first, last)?;
            let answer = encode(&answer);
            links.send_control(peer, &Control::HistoryFollows { more, len: answer.len() as u32 });
            Ok(Some(answer))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_floods_blocks_pushes_out_only_its_own() {
        let block = |height| Block::new(height, Digest::default(), 0, vec![]);
        let mut arrivals = Arrivals::default();
        arrivals.add_block(NodeId(1), encode(&block(0)));
        (1..100).for_each(|height| arrivals.add_block(NodeId(2), encode(&block(height))));
        assert_eq!(arrivals.copies(block(0).digest()).count(), 1);
        assert_eq!(arrivals.blocks[&NodeId(2)].len(), BLOCKS_PER_PEER);
        let large = Block::new(1, Digest::default(), 0, vec![vec![0; 3 << 20].into()]);
        (0..2).for_each(|_| arrivals.add_block(NodeId(2), encode(&large)));
        assert_eq!(arrivals.blocks[&NodeId(2)].len(), 1);
    }
}
