//! Where peers' gossip waits between the board's links and the core.
//!
//! Relayed submissions go straight to the core, which queues them itself. Every other message waits in a bounded
//! queue of its sender's, so that one peer's messages cannot delay another's.

use std::sync::Arc;

use bytes::Bytes;
use parmix_api::traffic::{Kind, Meter};
use parmix_core::{
    Core, Event,
    gossip::{Cost, Gossip, MAX_MESSAGE_BYTES},
};
use parmix_protocol::chain::NodeId;
use tokio::sync::{Notify, mpsc};

use crate::{clock::RoundClock, disk::Files};

/// The room for each peer's messages. Senders repeat what matters.
pub(crate) const QUEUED_MESSAGES: usize = 64;

/// The writing end of the queues, which the board fills.
pub(crate) struct Inboxes {
    core: Arc<Core>,
    files: Arc<Files>,
    clock: RoundClock,
    queues: Vec<mpsc::Sender<Bytes>>,
    has_relays: Arc<Notify>,
    pub(crate) received: Arc<Meter>,
}

/// The reading end of the queues.
pub(crate) struct Unread {
    pub(super) queues: Vec<(NodeId, mpsc::Receiver<Bytes>)>,
    /// Notified when the core has relayed submissions to check.
    pub(super) has_relays: Arc<Notify>,
}

impl Inboxes {
    pub(crate) fn new(core: Arc<Core>, files: Arc<Files>, clock: RoundClock) -> (Self, Unread) {
        let has_relays = Arc::new(Notify::new());
        let mut unread = Unread { queues: Vec::new(), has_relays: has_relays.clone() };
        let mut queues = Vec::new();
        for from in core.ledger().round().nodes() {
            let (sender, receiver) = mpsc::channel(QUEUED_MESSAGES);
            queues.push(sender);
            unread.queues.push((from, receiver));
        }
        (Self { core, files, clock, queues, has_relays, received: Arc::default() }, unread)
    }

    pub(crate) fn deliver(&self, from: NodeId, message: Bytes) {
        let kind = match message.first() {
            Some(&(Gossip::SUBMISSIONS_TAG | Gossip::PRESENCES_TAG)) => Kind::Submissions,
            Some(&(Gossip::STATEMENT_TAG | Gossip::STATEMENTS_TAG | Gossip::WORDS_TAG)) => {
                Kind::Statements
            }
            _ => Kind::Heartbeats,
        };
        self.received.add(kind, message.len());
        if message.len() > MAX_MESSAGE_BYTES {
            return;
        }
        if Cost::of(&message) == Cost::Queued {
            let queued = self.core.handle(Event::Gossip { from, message }, self.clock.now());
            if queued.save(self.files.as_ref()).is_ok_and(|effects| effects.check_relays) {
                self.has_relays.notify_one();
            }
        } else if let Some(queue) = self.queues.get(from.index()) {
            let _ = queue.try_send(message);
        }
    }
}
