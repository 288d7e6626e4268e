//! Every duration that intake and the closing period use, each with its reason.

use std::time::Duration;

/// A node that took no reading for this long was paused, or its clock was stepped. It takes ten a second.
pub const PAUSE: Duration = Duration::from_secs(1);
/// A node that has not heard a quorum for this long has none: five heartbeats. The mix's failure detector allows more
/// after heartbeats have been late, but a member's ballot cannot wait longer for that.
pub const SILENT_MS: u64 = 1250;
/// A server consents to an extension once it has lacked words for this long. That covers clocks which differ by the
/// default tolerance, a last block, and a few lost messages. It is also what an extension gets to reach the board.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// The most that members get to connect again after an outage. A page's request fails after this long, and its next
/// one starts afresh. Chromium can need 16 s to reach a server that has been silent.
pub const LONGEST_CALM_MS: u64 = 30_000;
/// While no ballot waits and some servers have given their word, the seal may be this late without an extension. That
/// covers a server which restarts just before the cutoff of the default closing period.
pub const GRACE_MS: u64 = 16_000;
/// The cutoffs to which servers wait are this far apart, so the seal follows the last word within this time.
pub const STEP_MS: u64 = 5000;
/// The most of them that a server signs at once. They span a calm and a period, and leave room for an operator's consents.
pub const MAX_STEPS: usize = 6;
/// Each missing member is waited for with a share of the allowance, so that no fewer than this many can use all of it.
pub const MISSING_FOR_ALLOWANCE: u64 = 20;
/// How often a server looks for missing members.
pub const REVIEW_MS: u64 = 1000;
/// How long a peer's count of them stands. It repeats that after each look.
pub const CLAIM_LIFE: Duration = Duration::from_secs(3);
/// How often a server relays the presence that members have given it.
pub const RELAY_PRESENCE_MS: u64 = 100;
/// The least time between two repeats of who has left. A liar can ask for them all the time.
pub const REPEAT_LEAVINGS_MS: u64 = 10_000;
/// How often it saves who is present. Most pages that are at the review stay there for longer.
pub const SAVE_PRESENCE_MS: u64 = 2000;
/// An opening that is less late than this moves no close. It is also twice what servers let a leader date one ahead by.
pub const LATE_OPENING_MS: u64 = 60_000;
/// A server that wakes from a pause has this long to find a consent that its operator gave meanwhile.
pub const WAKING: Duration = Duration::from_secs(2);
/// The longest that a server holds back the seal, counted while it has a quorum. Other signers are back by then.
pub const HOLD: Duration = Duration::from_secs(60);
/// How often a node repeats the words and the consents that it has, since gossip can be lost.
pub const REPEAT_MS: u64 = 250;
/// A seal can overtake the words that justify it. A voter waits this long for them.
pub const DOUBT_MS: u64 = 250;
/// How often it looks again meanwhile.
pub const LOOK_AGAIN_MS: u64 = 10;

/// How often a server relays again what it took and is still in no block.
pub const RELAY_AGAIN_MS: u64 = 2000;
/// The same in the closing period, where half of it must leave room for several lost relays.
pub const CLOSING_RELAY_AGAIN_MS: u64 = 400;
/// New changes are relayed together, at most this often, since heartbeats and statements share their queue.
pub const RELAY_CHANGES_MS: u64 = 50;
/// How often the pool is searched for submissions that repeat an input's randomness.
pub const PRUNE_MS: u64 = 1000;

/// The time between ticks.
pub const TICK_MS: u64 = 100;
/// The same from the cutoff on, and while submissions come in. The seal waits for one tick.
pub const SHORT_TICK_MS: u64 = 10;
/// The least time between two checks of relayed submissions. Each check has a fixed cost of about ten
/// submissions, so it pays to gather them.
pub const GATHER_MS: u64 = 16;
/// The same while they would have to wait for a block anyway.
pub const LONG_GATHER_MS: u64 = 50;
/// The longest that a member's submission waits for such a check, before it is checked alone.
pub const SHARED_CHECK_MS: u64 = 250;

/// Says when a periodic action is next due, by the steady clock.
#[derive(Default)]
pub(crate) struct Timer(Option<Duration>);

impl Timer {
    /// True the first time, and then once in every `interval_ms`.
    pub(crate) fn is_due(&mut self, steady: Duration, interval_ms: u64) -> bool {
        let is_due = self.0.is_none_or(|last| steady >= last + Duration::from_millis(interval_ms));
        if is_due {
            self.0 = Some(steady);
        }
        is_due
    }

    /// Makes the action due at once.
    pub(crate) fn expire(&mut self) {
        self.0 = None;
    }
}
