//! The engine's three channels, on top of the node's links.

use std::{
    fmt, io,
    num::NonZeroUsize,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::SystemTime,
};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients,
};
use commonware_runtime::IoBufs;
use commonware_utils::{NZUsize, channel::ring};
use parking_lot::Mutex;
use parmix_protocol::chain::NodeId;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::{Automaton, Vote};
use crate::{links::Lane, node::Node};

/// Copies of a certificate, times the peers who may have signed it. A board of eleven relays to all.
const RELAYED_SIGNERS: usize = 100;
const FEWEST_RELAYS: usize = 2;

/// Each message holds part of its sender's budget, which is what bounds the queues.
type Letter = (NodeId, Bytes, OwnedSemaphorePermit);

/// The messages that wait for the engine, by lane.
pub(crate) struct Mailboxes([Mailbox; 3]);

struct Mailbox {
    post: mpsc::UnboundedSender<Letter>,
    unopened: Mutex<Option<mpsc::UnboundedReceiver<Letter>>>,
}

impl Default for Mailboxes {
    fn default() -> Self {
        Self(std::array::from_fn(|_| {
            let (post, letters) = mpsc::unbounded_channel();
            Mailbox { post, unopened: Mutex::new(Some(letters)) }
        }))
    }
}

impl Node {
    pub fn pass_to_engine(&self, from: NodeId, lane: Lane, bytes: Bytes) {
        if lane == Lane::Votes {
            self.state(|state| state.last_votes.insert(from, bytes.to_vec()));
            if let Some(guard) = self.guard.get()
                && let Ok(Vote::Nullify(vote)) = Vote::decode(bytes.clone())
            {
                guard.saw_skip(from, vote.view().get());
            }
        }
        if let Some(mailbox) = self.mailboxes.0.get(lane as usize)
            && let Some(permit) = self.links.admit_to_engine(from, &bytes)
        {
            let _ = mailbox.post.send((from, bytes, permit));
        }
    }
}

pub(super) fn open(automaton: &Automaton, lane: Lane) -> (Outbound, Inbound) {
    let node = automaton.node.clone();
    let letters = node.mailboxes.0.get(lane as usize).and_then(|m| m.unopened.lock().take());
    (Outbound { automaton: automaton.clone(), lane }, Inbound { node, letters })
}

#[derive(Clone)]
pub(super) struct Outbound {
    automaton: Automaton,
    lane: Lane,
}

pub(super) struct Addressed<'a> {
    channel: &'a Outbound,
    to: Vec<NodeId>,
}

impl LimitedSender for Outbound {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        let node = &self.automaton.node;
        let to = match recipients {
            Recipients::All => node.links.others().collect(),
            Recipients::Some(keys) => keys.iter().filter_map(|key| node.keys.node(key)).collect(),
            Recipients::One(key) => node.keys.node(&key).into_iter().collect(),
        };
        Ok(Addressed { channel: self, to })
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        let keys = self.channel.automaton.node.keys.in_order();
        self.to.iter().filter_map(|node| keys.get(node.index()).cloned()).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _urgent: bool) -> Unreliable<Feedback> {
        let Outbound { automaton, lane } = self.channel;
        let bytes = Bytes::from(message.into().coalesce());
        let to = match lane {
            Lane::Votes => {
                let skips = matches!(Vote::decode(bytes.clone()), Ok(Vote::Nullify(_)));
                automaton.skipping.store(skips, Relaxed);
                if automaton.announce(&bytes) { Vec::new() } else { self.to }
            }
            Lane::Certificates if !automaton.skipping.load(Relaxed) => {
                relays(automaton.node.links.me(), self.to)
            }
            _ => self.to,
        };
        automaton.node.links.send(to, *lane, bytes);
        Unreliable::new(Feedback::Ok)
    }
}

/// Who gets a certificate while the board is well: the next few nodes in the ring, who pass it on.
///
/// Each node makes its own from the votes, and a copy from every other would cost it the square of the
/// board's size. Progress does not rest on these: a node that votes to skip a view sends its
/// certificates to all, and repeats the one that it entered the view by.
fn relays(me: NodeId, mut others: Vec<NodeId>) -> Vec<NodeId> {
    others.sort_by_key(|&node| (node < me, node));
    others.truncate((RELAYED_SIGNERS / others.len().max(1)).max(FEWEST_RELAYS));
    others
}

pub(super) struct Inbound {
    node: Arc<Node>,
    letters: Option<mpsc::UnboundedReceiver<Letter>>,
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
            let (from, bytes, _permit) = self.letters.as_mut()?.recv().await?;
            Some((self.node.keys.in_order().get(from.index())?.clone(), bytes.into()))
        };
        next.await.ok_or_else(|| io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        NZUsize!(1024)
    }
}

/// A peer that the engine faults is only muted, and briefly: it may be a node with an old disk,
/// and the board may need its vote.
impl Blocker for Automaton {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        if let Some(peer) = self.node.keys.node(&peer) {
            self.node.links.mute(peer);
        }
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NonZeroUsize::MIN).1
    }
}
