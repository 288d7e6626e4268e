//! Asking for the next stretch of history while the last is on its way, so that the link never idles.
//!
//! A peer says where its answer ends before it sends it. Nothing here is believed: each answer is checked as any other,
//! and the first that is slow or useless ends the reading ahead.

use std::collections::VecDeque;

use bytes::Bytes;
use parmix_protocol::chain::NodeId;

/// One answer waits to be stored, one is on the link, and one is being read by the peer.
const MAX_UNREAD: usize = 3;

/// The requests to one peer that has served well.
pub(crate) struct ReadAhead {
    pub peer: NodeId,
    /// The first height of each request whose answer has not been taken.
    asked: VecDeque<u64>,
    /// What the peer has said comes after the last of those.
    more: Option<u64>,
    arrived: VecDeque<Bytes>,
}

impl ReadAhead {
    pub fn new(peer: NodeId, first: u64) -> Self {
        Self { peer, asked: VecDeque::new(), more: Some(first), arrived: VecDeque::new() }
    }

    /// Whether its next answer should begin at this height.
    pub fn is_at(&self, first: u64) -> bool {
        self.asked.front().or(self.more.as_ref()) == Some(&first)
    }

    /// How many answers have yet to arrive.
    pub fn awaited(&self) -> usize {
        self.asked.len() - self.arrived.len()
    }

    pub fn note_more(&mut self, more: Option<u64>) {
        self.more = more;
    }

    /// The height to ask for now, if any. The peer queues two answers for a node, and would drop a third.
    pub fn next_request(&mut self) -> Option<u64> {
        let has_room = self.asked.len() < MAX_UNREAD && self.awaited() < 2;
        self.more.take_if(|_| has_room).inspect(|&first| self.asked.push_back(first))
    }

    pub fn add(&mut self, answer: Bytes) {
        if self.awaited() > 0 {
            self.arrived.push_back(answer);
        }
    }

    pub fn take(&mut self) -> Option<Bytes> {
        self.arrived.pop_front().inspect(|_| _ = self.asked.pop_front())
    }
}

#[test]
fn a_peer_that_floods_answers_and_promises_gets_few_requests_and_little_memory() {
    let (mut ahead, mut requests) = (ReadAhead::new(NodeId(1), 1), 0);
    for more in 2..100 {
        requests += ahead.next_request().iter().count();
        ahead.note_more(Some(more));
        (0..10).for_each(|_| ahead.add(Bytes::new()));
    }
    assert_eq!((requests, ahead.arrived.len()), (MAX_UNREAD, MAX_UNREAD));
}
