//! The bounded queues in which peers' relayed submissions wait to be checked.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use parmix_protocol::{Round, chain::NodeId};

use super::Now;
use crate::gossip::MAX_MESSAGE_BYTES;

/// After a message that no honest node would send, its sender is ignored for this long. That bounds what
/// forgeries cost.
pub const PENALTY_MS: u64 = 1000;
/// The room for each peer's messages. Senders repeat what matters.
const QUEUE_BYTES: usize = 8 << 20;
/// What a queued message costs besides its bytes.
const OVERHEAD_BYTES: usize = 256;

pub(super) struct Inbox {
    /// One for each node.
    queues: Vec<Queue>,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<Bytes>,
    bytes: usize,
    /// By the steady clock.
    shut_until_ms: u64,
}

impl Inbox {
    pub(super) fn new(round: &Round) -> Self {
        let queues = round.nodes().map(|_| Queue::default()).collect();
        Self { queues }
    }

    /// Returns whether the message is kept.
    pub(super) fn push(&mut self, from: NodeId, message: Bytes, now: Now) -> bool {
        let Some(queue) = self.queues.get_mut(from.index()) else { return false };
        if now.steady_ms() < queue.shut_until_ms || queue.bytes >= QUEUE_BYTES {
            return false;
        }
        queue.bytes += message.len() + OVERHEAD_BYTES;
        queue.messages.push_back(message);
        true
    }

    /// Takes about the same amount from each peer, so that a liar's backlog delays nobody else's messages.
    pub(super) fn take(&mut self) -> Vec<(NodeId, Bytes)> {
        let mut messages = Vec::new();
        for (from, queue) in (0..).map(NodeId).zip(&mut self.queues) {
            let bytes_before = queue.bytes;
            while bytes_before - queue.bytes < MAX_MESSAGE_BYTES
                && let Some(message) = queue.messages.pop_front()
            {
                queue.bytes -= message.len() + OVERHEAD_BYTES;
                messages.push((from, message));
            }
        }
        messages
    }

    /// Drops what the `liars` have sent, and what they send for a while.
    pub(super) fn penalize(&mut self, liars: &BTreeSet<NodeId>, now: Now) {
        for liar in liars {
            if let Some(queue) = self.queues.get_mut(liar.index()) {
                *queue = Queue { shut_until_ms: now.steady_ms() + PENALTY_MS, ..Queue::default() };
            }
        }
    }
}
