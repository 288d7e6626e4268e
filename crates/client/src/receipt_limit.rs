//! How long an answer with a receipt may be.
//!
//! A receipt lists the headers from its block up to the first with a certificate. While liars let no block become
//! final, that list grows without bound. So no fixed limit fits every true receipt, and a high one would let each liar
//! send that much. Instead the limit rises when T+1 servers have exceeded it, since one of them is honest.

use parking_lot::Mutex;

/// Enough for a receipt with about 2,800 later headers.
const AT_FIRST: usize = 1 << 18;
/// So a liar can send at most this many times what an honest server has.
const GROWTH: usize = 4;

pub(crate) struct ReceiptLimit {
    threshold: usize,
    /// For each server, the highest limit that one of its answers has exceeded.
    exceeded: Mutex<Vec<usize>>,
}

impl ReceiptLimit {
    pub fn new(servers: usize, threshold: usize) -> Self {
        Self { threshold, exceeded: Mutex::new(vec![0; servers]) }
    }

    pub fn current(&self) -> usize {
        let (exceeded, mut limit) = (self.exceeded.lock(), AT_FIRST);
        while exceeded.iter().filter(|&&own| own >= limit).count() >= self.threshold.max(1) {
            let Some(next) = limit.checked_mul(GROWTH) else { break };
            limit = next;
        }
        limit
    }

    /// A witness's answer counts for nothing, since the witnesses may lie beside T servers.
    pub fn note_exceeded(&self, node: usize, limit: usize) {
        if let Some(own) = self.exceeded.lock().get_mut(node) {
            *own = limit.max(*own);
        }
    }
}

#[test]
fn the_limit_rises_only_as_far_as_an_honest_server_has_needed() {
    let limit = ReceiptLimit::new(9, 4);
    let lie = || {
        for node in [0, 1, 2, 9, 10].repeat(10) {
            limit.note_exceeded(node, limit.current());
        }
    };
    lie();
    assert_eq!(limit.current(), AT_FIRST);
    limit.note_exceeded(3, AT_FIRST);
    lie();
    assert_eq!(limit.current(), AT_FIRST * GROWTH);
}
