//! The bounded queues in which peers' relayed submissions wait to be checked.
//!
//! A message is stamped when it arrives, so that a node which is slow to check it still holds it in time.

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
    /// For each batch that is being checked, when its oldest message arrived.
    in_progress_ms: Vec<u64>,
}

#[derive(Default)]
struct Queue {
    /// Each message, after the time of its arrival.
    messages: VecDeque<(u64, Bytes)>,
    bytes: usize,
    /// By the steady clock.
    shut_until_ms: u64,
}

/// Messages that count as unread until they are given back to [`Inbox::finish`].
pub(super) struct Batch {
    /// Each message, after its sender and the time of its arrival.
    pub(super) messages: Vec<(NodeId, u64, Bytes)>,
    oldest_ms: u64,
}

impl Inbox {
    pub(super) fn new(round: &Round) -> Self {
        let queues = round.nodes().map(|_| Queue::default()).collect();
        Self { queues, in_progress_ms: Vec::new() }
    }

    /// Returns whether the message is kept.
    pub(super) fn push(&mut self, from: NodeId, message: Bytes, now: Now) -> bool {
        let Some(queue) = self.queues.get_mut(from.index()) else { return false };
        if now.steady_ms < queue.shut_until_ms || queue.bytes >= QUEUE_BYTES {
            return false;
        }
        queue.bytes += message.len() + OVERHEAD_BYTES;
        queue.messages.push_back((now.clock_ms, message));
        true
    }

    /// Takes about the same amount from each peer, so that a liar's backlog delays nobody else's messages.
    pub(super) fn take(&mut self) -> Option<Batch> {
        let oldest_ms = self.oldest_queued_ms()?;
        let mut messages = Vec::new();
        for (from, queue) in (0..).map(NodeId).zip(&mut self.queues) {
            let bytes_before = queue.bytes;
            while bytes_before - queue.bytes < MAX_MESSAGE_BYTES
                && let Some((arrived_ms, message)) = queue.messages.pop_front()
            {
                queue.bytes -= message.len() + OVERHEAD_BYTES;
                messages.push((from, arrived_ms, message));
            }
        }
        self.in_progress_ms.push(oldest_ms);
        Some(Batch { messages, oldest_ms })
    }

    /// Marks a batch as read. Drops what the `liars` in it have sent, and what they send for a while.
    pub(super) fn finish(&mut self, batch: Batch, liars: &BTreeSet<NodeId>, now: Now) {
        if let Some(index) = self.in_progress_ms.iter().position(|&ms| ms == batch.oldest_ms) {
            self.in_progress_ms.swap_remove(index);
        }
        for liar in liars {
            if let Some(queue) = self.queues.get_mut(liar.index()) {
                *queue = Queue { shut_until_ms: now.steady_ms + PENALTY_MS, ..Queue::default() };
            }
        }
    }

    /// Every message that arrived before this time has been read.
    pub(super) fn read_until_ms(&self, clock_ms: u64) -> u64 {
        let unread = self.in_progress_ms.iter().copied().chain(self.oldest_queued_ms());
        unread.fold(clock_ms, u64::min)
    }

    fn oldest_queued_ms(&self) -> Option<u64> {
        self.queues.iter().filter_map(|queue| Some(queue.messages.front()?.0)).min()
    }
}
