//! The node's links to its peers, and the limits on what each peer can make it hold.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_api::traffic::{Kind, Meter, Received};
use parmix_protocol::chain::{Block, NodeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    message::{Control, encode},
    tasks::Tasks,
};

/// The longest message that [`Board::send`](crate::Board::send) passes on.
pub const MAX_GOSSIP_BYTES: usize = 5 << 18;
/// A full block, with room for its proof.
pub(crate) const MAX_MESSAGE_BYTES: usize = Block::MAX_LEN + (1 << 18);
/// How long the engine does not hear a peer that it has caught misbehaving.
const MUTE: Duration = Duration::from_secs(1);
/// How long a peer's word that it is lagging holds, unless it repeats it.
pub(crate) const LAGGING: Duration = Duration::from_secs(1);

/// The kinds of traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Channel {
    Votes,
    Certificates,
    /// The engine's requests for certificates that it missed, and their answers.
    Resolver,
    Control,
    Blocks,
    History,
    Gossip,
    /// Compact blocks, and the entries that are missing from them.
    Compact,
}

impl Channel {
    pub const ALL: [Self; 8] = {
        use Channel::*;
        [Votes, Certificates, Resolver, Control, Blocks, History, Gossip, Compact]
    };

    /// Whether this channel's messages overtake those of the other channels in a peer's queue.
    pub fn is_urgent(self) -> bool {
        !matches!(self, Self::History | Self::Gossip)
    }

    pub fn max_len(self) -> usize {
        match self {
            Self::Votes => 256,
            Self::Certificates | Self::Resolver | Self::Control => 1 << 15,
            Self::Gossip => MAX_GOSSIP_BYTES,
            Self::Blocks | Self::History | Self::Compact => MAX_MESSAGE_BYTES,
        }
    }

    /// What its bytes count as. Only the app knows the kinds of its gossip.
    fn kind(self) -> Option<Kind> {
        match self {
            Self::Votes => Some(Kind::Votes),
            Self::Certificates | Self::Resolver | Self::Control => Some(Kind::Certificates),
            Self::Blocks | Self::History | Self::Compact => Some(Kind::Blocks),
            Self::Gossip => None,
        }
    }

    /// How many bytes may wait to be sent to one peer, for the channels with large messages.
    fn backlog(self) -> Option<usize> {
        match self {
            Self::Gossip => Some(4 * MAX_GOSSIP_BYTES),
            Self::Blocks | Self::History | Self::Compact => Some(2 * MAX_MESSAGE_BYTES),
            _ => None,
        }
    }
}

/// An authenticated network that may lose any message.
pub(crate) trait Transport: Send + Sync {
    fn send(&self, to: &[NodeId], channel: Channel, bytes: Bytes);

    /// If not, this node's own blocks are given to it whole.
    fn carries_compact_blocks(&self) -> bool {
        true
    }
}

pub(crate) struct Links {
    me: NodeId,
    transport: Box<dyn Transport>,
    tasks: Tasks,
    peers: Vec<Peer>,
    rotation: AtomicUsize,
    received: Meter,
}

struct Peer {
    heard: Mutex<Option<SystemTime>>,
    /// When its last vote came, or else when this node started.
    voted: Mutex<SystemTime>,
    muted: Mutex<Option<SystemTime>>,
    /// When it last said that it is lagging, unless it has since said that it is not.
    lagging: Mutex<Option<SystemTime>>,
    /// For each channel, the bytes that may still be queued for the peer.
    outbound: [Option<Arc<Semaphore>>; Channel::ALL.len()],
    /// The bytes of the peer's that may still be queued for the engine.
    inbound: Arc<Semaphore>,
    /// The requests of the peer's that may still be worked on.
    requests: Arc<Semaphore>,
}

/// A message that counts against a peer's budget until the network has sent or dropped it.
struct Queued {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Queued {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Links {
    pub fn new(me: NodeId, nodes: usize, transport: Box<dyn Transport>, tasks: Tasks) -> Self {
        let budget = |size| Arc::new(Semaphore::new(size));
        let peer = |_| Peer {
            heard: Mutex::default(),
            voted: Mutex::new(tasks.now()),
            muted: Mutex::default(),
            lagging: Mutex::default(),
            outbound: Channel::ALL.map(|channel| channel.backlog().map(budget)),
            inbound: budget(1 << 19),
            requests: budget(2),
        };
        let peers = (0..nodes).map(peer).collect();
        let rotation = AtomicUsize::new(me.index());
        Self { me, transport, tasks, peers, rotation, received: Meter::default() }
    }

    pub fn me(&self) -> NodeId {
        self.me
    }

    pub fn others(&self) -> impl Iterator<Item = NodeId> + use<> {
        let me = self.me;
        (0..=u16::MAX).map(NodeId).take(self.peers.len()).filter(move |node| *node != me)
    }

    /// The others, but for those that say that they are lagging. A liar can deprive only itself.
    pub fn near_tip(&self) -> Vec<NodeId> {
        let is_lagging = |node: &NodeId| {
            let said = self.peers.get(node.index()).and_then(|peer| *peer.lagging.lock());
            said.is_some_and(|then| self.tasks.since(then) < LAGGING)
        };
        self.others().filter(|node| !is_lagging(node)).collect()
    }

    pub fn note_lagging(&self, node: NodeId, is_lagging: bool) {
        if let Some(peer) = self.peers.get(node.index()) {
            *peer.lagging.lock() = is_lagging.then(|| self.tasks.now());
        }
    }

    /// Sends to each of `to` whose queue has room.
    pub fn send(&self, to: impl IntoIterator<Item = NodeId>, channel: Channel, bytes: Bytes) {
        if bytes.len() > channel.max_len() {
            tracing::error!(?channel, len = bytes.len(), "dropping a message that is too long");
            return;
        }
        let mut together = Vec::new();
        for node in to.into_iter().filter(|node| *node != self.me) {
            match self.peers.get(node.index()).and_then(|peer| peer.outbound.get(channel as usize))
            {
                Some(Some(budget)) => {
                    if let Some(_permit) = spend(budget, &bytes) {
                        let queued = Queued { bytes: bytes.clone(), _permit };
                        self.transport.send(&[node], channel, Bytes::from_owner(queued));
                    }
                }
                Some(None) => together.push(node),
                None => {}
            }
        }
        if !together.is_empty() {
            self.transport.send(&together, channel, bytes);
        }
    }

    pub fn carries_compact_blocks(&self) -> bool {
        self.transport.carries_compact_blocks()
    }

    pub fn send_control(&self, to: NodeId, message: &Control) {
        self.send([to], Channel::Control, encode(message));
    }

    /// Counts a received message, and says whether it is short enough to look at.
    pub fn admit(&self, from: NodeId, channel: Channel, bytes: &[u8]) -> bool {
        let Some(peer) = self.peers.get(from.index()) else { return false };
        if let Some(kind) = channel.kind() {
            self.received.add(kind, bytes.len());
        }
        *peer.heard.lock() = Some(self.tasks.now());
        if channel == Channel::Votes {
            *peer.voted.lock() = self.tasks.now();
        }
        bytes.len() <= channel.max_len()
    }

    /// A place in the engine's queues, unless the peer is muted or has used up its share.
    pub fn admit_to_engine(&self, from: NodeId, bytes: &[u8]) -> Option<OwnedSemaphorePermit> {
        let peer = self.peers.get(from.index())?;
        let muted = peer.muted.lock().is_some_and(|then| self.tasks.since(then) < MUTE);
        if muted { None } else { spend(&peer.inbound, bytes) }
    }

    /// A permit to serve one of the peer's requests, unless too many of them are being served.
    pub fn admit_request(&self, from: NodeId) -> Option<OwnedSemaphorePermit> {
        self.peers.get(from.index())?.requests.clone().try_acquire_owned().ok()
    }

    pub fn mute(&self, node: NodeId) {
        if let Some(peer) = self.peers.get(node.index()) {
            *peer.muted.lock() = Some(self.tasks.now());
        }
    }

    /// Notes that a peer is ready to vote and has nothing to vote on, which counts as voting.
    pub fn note_no_vote_owed(&self, node: NodeId) {
        if let Some(peer) = self.peers.get(node.index()) {
            *peer.voted.lock() = self.tasks.now();
        }
    }

    pub fn heard_within(&self, node: NodeId, limit: Duration) -> bool {
        let heard = self.peers.get(node.index()).and_then(|peer| *peer.heard.lock());
        heard.is_some_and(|then| self.tasks.since(then) < limit)
    }

    pub fn voted_within(&self, node: NodeId, limit: Duration) -> bool {
        self.peers
            .get(node.index())
            .is_some_and(|peer| self.tasks.since(*peer.voted.lock()) < limit)
    }

    /// The next peer in a round-robin over those heard from lately if there are any.
    pub fn next_peer(&self, lately: Duration) -> NodeId {
        let mut peers: Vec<_> = self.others().filter(|n| self.heard_within(*n, lately)).collect();
        if peers.is_empty() {
            peers.extend(self.others());
        }
        let next = self.rotation.fetch_add(1, Relaxed) % peers.len().max(1);
        peers.get(next).copied().unwrap_or(self.me)
    }

    pub fn received(&self) -> Received {
        self.received.read()
    }
}

fn spend(budget: &Arc<Semaphore>, bytes: &[u8]) -> Option<OwnedSemaphorePermit> {
    const BOOKKEEPING: u32 = 512;
    budget.clone().try_acquire_many_owned(bytes.len() as u32 + BOOKKEEPING).ok()
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, deterministic};

    use super::*;

    /// A network whose peers never read.
    impl Transport for Arc<Mutex<Vec<Bytes>>> {
        fn send(&self, _: &[NodeId], _: Channel, bytes: Bytes) {
            self.lock().push(bytes);
        }
    }

    #[test]
    fn a_peer_that_floods_or_never_reads_uses_up_only_its_own_budgets() {
        deterministic::Runner::default().start(|context| async move {
            let (queued, tasks) = (Arc::new(Mutex::new(Vec::new())), Tasks::new(context));
            let links = Links::new(NodeId(0), 3, Box::new(queued.clone()), tasks);
            let large = Bytes::from(vec![0; 1 << 20]);
            let accepted = |peer, channel| {
                let before = queued.lock().len();
                (0..100).for_each(|_| links.send([NodeId(peer)], channel, large.clone()));
                queued.lock().len() - before
            };
            assert_eq!(accepted(1, Channel::Gossip), 4);
            assert_eq!([accepted(1, Channel::Blocks), accepted(2, Channel::Gossip)], [8, 4]);
            queued.lock().clear();
            assert_eq!(accepted(1, Channel::Gossip), 4);

            let flood = (0..10_000).filter_map(|_| links.admit_to_engine(NodeId(1), &[]));
            let held: Vec<_> = flood.collect();
            assert_eq!(held.len(), 1024);
            assert!(links.admit_to_engine(NodeId(2), &[]).is_some());
        });
    }
}
