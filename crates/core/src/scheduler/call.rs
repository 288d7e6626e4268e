//! One server's part in one duty. The [module's table](super) gives its states.

use std::collections::BTreeMap;

use parmix_crypto::ServerId;

pub(super) type Calls = BTreeMap<ServerId, Call>;

/// A server is waited for twice: until it delivers, and then, if it delivered an offer, until the offer
/// is accepted or used.
#[derive(Clone)]
pub(super) struct Call {
    pub(super) at_ms: u64,
    /// Whether the server's offer or verdict is on the board.
    pub(super) delivered: bool,
    /// How long the present wait has lasted. Time counts less while the node is congested.
    pub(super) waited_ms: u64,
    /// The same, for all its waits together.
    pub(super) total_ms: u64,
    /// Whether the present wait has timed out.
    pub(super) is_late: bool,
    /// Whether the server said in time that it cannot get the offer that it is to check.
    pub(super) is_starved: bool,
    /// Whether the server has given up its seat, and its wait until then has been weighed.
    pub(super) is_handed_over: bool,
    /// Whether it was let go before it delivered, because those before it had become enough.
    is_let_go: bool,
    pub(super) state: CallState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CallState {
    CountedOn,
    Doubted,
    Unasked,
}

impl Call {
    pub(super) fn new(at_ms: u64, delivered: bool) -> Self {
        Self {
            at_ms,
            delivered,
            waited_ms: 0,
            total_ms: 0,
            is_late: false,
            is_starved: false,
            is_handed_over: false,
            is_let_go: false,
            state: CallState::Unasked,
        }
    }

    pub(super) fn is_asked(&self) -> bool {
        self.state != CallState::Unasked
    }

    pub(super) fn is_counted_on(&self) -> bool {
        self.state == CallState::CountedOn
    }

    pub(super) fn is_pending(&self) -> bool {
        self.is_asked() && !self.delivered
    }

    /// Stops the wait, which [`Self::take_up`] continues. If it began anew, liars who take turns at being first in
    /// line would never be late. If it ran on, an honest stand-in would be late as soon as it was needed again.
    pub(super) fn let_go(&mut self) {
        self.is_let_go = true;
    }

    pub(super) fn take_up(&mut self, now_ms: u64) {
        // Timeouts are learned from the time since the call, which must not include the pause.
        if std::mem::take(&mut self.is_let_go) {
            self.at_ms = now_ms;
        }
    }

    pub(super) fn wait(&mut self, counted_ms: u64) {
        if !self.is_let_go {
            self.waited_ms += counted_ms;
            self.total_ms += counted_ms;
        }
    }

    pub(super) fn excuse(&mut self, excused_ms: u64) {
        self.waited_ms = self.waited_ms.saturating_sub(excused_ms);
    }

    pub(super) fn deliver(&mut self) {
        self.is_let_go = false;
        (self.delivered, self.waited_ms, self.is_late) = (true, 0, false);
    }
}
