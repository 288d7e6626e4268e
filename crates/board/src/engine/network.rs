//! The engine's three channels, on top of the node's links.

use std::{
    fmt, io,
    num::NonZeroUsize,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::SystemTime,
};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::Viewable;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients,
};
use commonware_runtime::IoBufs;
use commonware_utils::{NZUsize, channel::ring};
use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, NodeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{outbox::Outbox, storage::VoteStorage};
use crate::{
    links::{Channel, Links},
    votes::{AnyCertificate, Keys, Vote, digest},
};

/// A certificate is relayed to this number divided by the number of peers, which bounds the signatures to
/// check.
const RELAYED_SIGNERS: usize = 100;
const MIN_RELAYS: usize = 2;
/// On a board of eleven, one of so many is honest. More would only cost each node more messages.
const MAX_RELAYS: usize = 4;
/// On the resolver's channel an answer is the request's number, of so many bytes, this tag, and a certificate as bytes.
const REQUEST_ID_LEN: usize = 8;
const ANSWER_TAG: u8 = 1;
/// The most messages of a channel that wait for the disk. Retries and answers go on while it hangs, and are dropped.
const MAX_HELD: usize = 1024;

/// A block goes ahead of its leader's vote if its message is so many times shorter than it is.
const EARLY_SHRINKAGE: usize = 4;

/// A queued message holds part of its sender's budget, which is what bounds the queues.
type Queued = (NodeId, Bytes, OwnedSemaphorePermit);

/// The network as the engine sees it.
pub(crate) struct Network {
    pub keys: Arc<Keys>,
    pub outbox: Arc<Outbox>,
    votes: Arc<VoteStorage>,
    links: Arc<Links>,
    /// The messages that wait for the engine, by channel.
    queues: [Queue; 3],
    /// Whether this node's latest vote was to nullify a view.
    nullifying: AtomicBool,
    /// This node's own block and the message that carries it, until its vote for it is sent.
    proposed: Mutex<Option<(Digest, Channel, Bytes)>>,
}

struct Queue {
    sender: mpsc::UnboundedSender<Queued>,
    /// Taken by the engine when it starts.
    receiver: Mutex<Option<mpsc::UnboundedReceiver<Queued>>>,
}

impl Network {
    pub fn new(
        keys: Arc<Keys>,
        links: Arc<Links>,
        outbox: Arc<Outbox>,
        votes: Arc<VoteStorage>,
    ) -> Self {
        let queues = std::array::from_fn(|_| {
            let (sender, receiver) = mpsc::unbounded_channel();
            Queue { sender, receiver: Mutex::new(Some(receiver)) }
        });
        let (nullifying, proposed) = Default::default();
        Self { keys, outbox, votes, links, queues, nullifying, proposed }
    }

    /// Queues a peer's message for the engine.
    pub fn deliver(&self, from: NodeId, channel: Channel, bytes: Bytes) {
        if let Some(queue) = self.queues.get(channel as usize)
            && let Some(permit) = self.links.admit_to_engine(from, &bytes)
        {
            let _ = queue.sender.send((from, bytes, permit));
        }
    }

    /// The view of the unchecked certificate in a message, if it has one that is no finalization.
    pub fn unfinal_view(&self, channel: Channel, bytes: &Bytes) -> Option<u64> {
        let mut encoded = bytes.clone();
        if channel == Channel::Resolver {
            bytes.get(REQUEST_ID_LEN).filter(|tag| **tag == ANSWER_TAG)?;
            encoded = Bytes::decode_cfg(bytes.slice(REQUEST_ID_LEN + 1..), &(..).into()).ok()?;
        }
        match AnyCertificate::decode_cfg(encoded, &self.keys.in_order().len()).ok()? {
            AnyCertificate::Finalization(_) => None,
            other => Some(other.view().get()),
        }
    }

    /// Sends this node's own block, or holds it until the engine sends its vote for it.
    ///
    /// A block binds nobody, so it need not wait for the disk as the vote does. If it is little more than names, voters
    /// can put it together meanwhile. Otherwise the vote must go first: behind it on a thin link, its leader would seem dead.
    pub(super) fn propose(&self, block: &Block, (channel, message): (Channel, Bytes)) {
        if message.len() < block.encoded_len() / EARLY_SHRINKAGE {
            self.links.send(self.links.near_tip(), channel, message);
        } else {
            *self.proposed.lock() = Some((block.digest(), channel, message));
        }
    }

    pub(super) fn open(self: &Arc<Self>, channel: Channel) -> (Outbound, Inbound) {
        let queue =
            self.queues.get(channel as usize).and_then(|queue| queue.receiver.lock().take());
        let room = Arc::new(Semaphore::new(MAX_HELD));
        (
            Outbound { network: self.clone(), channel, room },
            Inbound { keys: self.keys.clone(), queue },
        )
    }

    pub(super) fn blocker(self: &Arc<Self>) -> Muter {
        Muter(self.clone())
    }

    /// The next leader's vote to finalize can share the sync of its proposal. Others' votes make the quorum meanwhile.
    fn can_wait(&self, vote: &Bytes) -> bool {
        matches!(Vote::decode(vote.clone()), Ok(Vote::Finalize(vote))
            if self.keys.leader(vote.view().get() + 1) == self.links.me())
    }

    fn send(&self, to: Vec<NodeId>, channel: Channel, bytes: Bytes) {
        match channel {
            Channel::Votes => self.send_vote(to, bytes),
            Channel::Certificates if !self.nullifying.load(Relaxed) => {
                self.links.send(relays(self.links.me(), to), channel, bytes);
            }
            _ => self.links.send(to, channel, bytes),
        }
    }

    /// Sends a vote, and after it the block if this node holds one back.
    fn send_vote(&self, to: Vec<NodeId>, bytes: Bytes) {
        let vote = Vote::decode(bytes.clone());
        self.nullifying.store(matches!(vote, Ok(Vote::Nullify(_))), Relaxed);
        self.links.send(to, Channel::Votes, bytes);
        let Ok(Vote::Notarize(vote)) = vote else { return };
        let voted_for = digest(vote.proposal.payload);
        let block = self.proposed.lock().take_if(|(block, ..)| *block == voted_for);
        if let Some((_, channel, message)) = block {
            self.links.send(self.links.near_tip(), channel, message);
        }
    }
}

#[derive(Clone)]
pub(super) struct Outbound {
    network: Arc<Network>,
    channel: Channel,
    /// For messages in the outbox.
    room: Arc<Semaphore>,
}

pub(super) struct Addressed<'a> {
    outbound: &'a Outbound,
    to: Vec<NodeId>,
}

impl LimitedSender for Outbound {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        let network = &self.network;
        let to = match recipients {
            Recipients::All => network.links.others().collect(),
            Recipients::Some(keys) => {
                keys.iter().filter_map(|key| network.keys.node(key)).collect()
            }
            Recipients::One(key) => network.keys.node(&key).into_iter().collect(),
        };
        Ok(Addressed { outbound: self, to })
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        let keys = self.outbound.network.keys.in_order();
        self.to.iter().filter_map(|node| keys.get(node.index()).cloned()).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _urgent: bool) -> Unreliable<Feedback> {
        let Outbound { network, channel, room } = self.outbound.clone();
        let (to, bytes) = (self.to, Bytes::from(message.into().coalesce()));
        if channel == Channel::Votes && !network.can_wait(&bytes) {
            network.votes.hurry();
        }
        if let Ok(place) = room.try_acquire_owned() {
            network.outbox.clone().add(move || {
                network.send(to, channel, bytes);
                drop(place);
            });
        }
        Unreliable::new(Feedback::Ok)
    }
}

/// Who gets a certificate while the board is well: the next few nodes in the ring, who pass it on.
///
/// Each node makes its own from the votes, and a copy from every other would cost it the square of the
/// board's size. Progress does not rest on these: a node that votes to nullify a view sends its
/// certificates to all, and repeats the one that it entered the view by.
fn relays(me: NodeId, mut others: Vec<NodeId>) -> Vec<NodeId> {
    others.sort_by_key(|&node| (node < me, node));
    others.truncate((RELAYED_SIGNERS / others.len().max(1)).clamp(MIN_RELAYS, MAX_RELAYS));
    others
}

pub(super) struct Inbound {
    keys: Arc<Keys>,
    queue: Option<mpsc::UnboundedReceiver<Queued>>,
}

impl fmt::Debug for Inbound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Inbound").finish_non_exhaustive()
    }
}

impl Receiver for Inbound {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        let next = async {
            let (from, bytes, _permit) = self.queue.as_mut()?.recv().await?;
            Some((self.keys.in_order().get(from.index())?.clone(), bytes.into()))
        };
        next.await.ok_or_else(|| io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        NZUsize!(1024)
    }
}

/// Mutes a peer that the engine asks to block, and only briefly: it may be a node with an old disk, and the
/// board may need its vote.
#[derive(Clone)]
pub(super) struct Muter(Arc<Network>);

impl Blocker for Muter {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        if let Some(peer) = self.0.keys.node(&peer) {
            self.0.links.mute(peer);
        }
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}
