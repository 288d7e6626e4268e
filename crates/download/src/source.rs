//! What is remembered of one source. All of it comes from that source's own answers.

use parmix_record::index::PIECE_BYTES;

use crate::{Kind, NodeError, plan::Need};

/// No piece is late before this, which covers a new connection to a busy node.
pub(crate) const GRACE_MS: u64 = 700;
/// The same for a request for news, which costs next to nothing to repeat.
const POLL_GRACE_MS: u64 = 250;
/// A source takes over a piece that has been out for this many times as long as it would itself need.
const LATE_FACTOR: u64 = 3;
/// A source that has failed a download is not asked for it again before this.
pub(crate) const RETRY_MS: u64 = 100;
/// A source that fails is asked last for this long, and twice as long for each failure after that.
const FIRST_REST_MS: u64 = 2000;
const MOST_DOUBLINGS: u64 = 8;
/// One failure is forgotten for each such time without another. A follower runs for days, in which every node fails
/// now and then.
const FORGET_AFTER_MS: u64 = 300_000;
/// The pieces that a source may have at once if its last took less than the grace. Otherwise it has one, so that a
/// thin link is not cut into dozens of connections.
const QUICK_PIECES: u64 = 4;

pub(crate) struct Source {
    pub kind: Kind,
    /// The number of its latest request, so that equals take turns.
    pub turn: u64,
    /// The bytes and the milliseconds of its latest long piece.
    pace: (u64, u64),
    failures: u64,
    failed_ms: u64,
    rests_until_ms: u64,
}

impl Source {
    pub fn new(kind: Kind) -> Self {
        Self { kind, turn: 0, pace: (0, 0), failures: 0, failed_ms: 0, rests_until_ms: 0 }
    }

    pub fn is_resting(&self, now_ms: u64) -> bool {
        now_ms < self.rests_until_ms
    }

    /// The bytes that it may be asked for at once.
    pub fn window(&self) -> u64 {
        let (len, took_ms) = self.pace;
        let is_quick = len >= PIECE_BYTES / 4 && took_ms * PIECE_BYTES < GRACE_MS * len;
        if is_quick { QUICK_PIECES * PIECE_BYTES } else { PIECE_BYTES }
    }

    /// How long another's request for a piece may take, before this source is asked as well.
    pub fn takes_over_after_ms(&self, need: &Need) -> u64 {
        let (len, took_ms) = self.pace;
        let own_ms = took_ms * need.len.min(len) / len.max(1);
        (LATE_FACTOR * own_ms).max(if need.is_poll { POLL_GRACE_MS } else { GRACE_MS })
    }

    /// Whether it took over a piece too soon, now that it has itself brought only `received` of `len` bytes in
    /// `own_ms`. The reader's own link is then the likely cause, and each copy takes from it.
    pub fn backs_off(&mut self, received: u64, len: u64, own_ms: u64, others_ms: u64) -> bool {
        if received == 0 || received >= len / 2 || own_ms < GRACE_MS {
            return false;
        }
        let needs_ms = own_ms * len / received;
        let is_too_soon = others_ms < LATE_FACTOR * needs_ms;
        if is_too_soon {
            // The link may only have paused, so it tries again at growing intervals.
            self.pace = (len, needs_ms.min(2 * others_ms));
        }
        is_too_soon
    }

    /// Notes how long a piece took. Beside a long piece, a short one says little about the link.
    pub fn note_piece(&mut self, len: u64, took_ms: u64) {
        if len >= self.pace.0.min(PIECE_BYTES) / 4 {
            self.pace = (len, took_ms);
        }
    }

    /// Has it asked last for a while. Returns whether that is worth telling a person.
    pub fn note_failure(&mut self, why: &NodeError, now_ms: u64) -> bool {
        let is_lie = matches!(why, NodeError::False(_));
        // Requests that were under way together count as one failure.
        let is_known = self.is_resting(now_ms + RETRY_MS);
        // An honest node declines when it is busy, or a block behind.
        if matches!(why, NodeError::Declined { .. }) || (is_known && !is_lie) {
            self.rests_until_ms = self.rests_until_ms.max(now_ms + RETRY_MS);
            return false;
        }
        let forgotten = (now_ms - self.failed_ms) / FORGET_AFTER_MS;
        let before = self.failures.min(MOST_DOUBLINGS).saturating_sub(forgotten);
        let doublings = if is_lie { MOST_DOUBLINGS } else { before };
        (self.failures, self.failed_ms) = (doublings + 1, now_ms);
        self.rests_until_ms = now_ms + (FIRST_REST_MS << doublings);
        match why {
            // On a busy link, an honest node is overtaken now and then.
            NodeError::Slow => before >= 2,
            _ => !is_known || before < MOST_DOUBLINGS,
        }
    }
}

#[test]
fn a_node_that_fails_once_an_hour_is_never_passed_over_for_long() {
    let (mut source, mut now_ms) = (Source::new(Kind::Node), 0);
    let mut fail = |now_ms| {
        source.note_failure(&NodeError::Slow, now_ms);
        source.rests_until_ms - now_ms
    };
    // One that fails whenever it is asked earns the longest rest, and keeps it.
    for _ in 0..20 {
        now_ms += fail(now_ms);
    }
    assert!(fail(now_ms) >= 256_000);
    for _ in 0..20 {
        now_ms += 3_600_000;
        assert_eq!(fail(now_ms), FIRST_REST_MS);
    }
}
