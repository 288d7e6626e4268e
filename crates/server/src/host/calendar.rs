//! Whether the week for which an ended round's secret is kept is over.
//!
//! Nothing brings a secret back, so a node's own time of day is never enough. Either its peers confirm the date, or it
//! has counted the whole week itself.

use crate::folder::{Ended, KEPT_AFTER_CUTOFF_MS};

/// What a node knows of the date.
#[derive(Clone, Copy)]
pub(super) struct Calendar {
    /// Its time of day, less its lead on most nodes' clocks.
    pub(super) now_ms: u64,
    /// Its time of day, less a jump that nobody has accepted.
    pub(super) older_ms: u64,
    /// A time that T+1 other servers' clocks have reached.
    pub(super) peers_ms: u64,
    /// For how long this process has known of the ending, by a clock that cannot be stepped.
    pub(super) waited_ms: u64,
}

impl Calendar {
    pub(super) fn is_week_over(self, latest_cutoff_ms: u64, ended: Ended) -> bool {
        let due_ms = latest_cutoff_ms.max(ended.at_ms).saturating_add(KEPT_AFTER_CUTOFF_MS);
        let is_confirmed = self.older_ms.min(self.peers_ms) >= due_ms;
        let earliest_end_ms = ended.at_ms.saturating_sub(ended.doubt_ms);
        let until_week_ms = latest_cutoff_ms.saturating_sub(earliest_end_ms);
        let has_waited = self.waited_ms.saturating_sub(until_week_ms) >= KEPT_AFTER_CUTOFF_MS;
        self.now_ms >= due_ms && (is_confirmed || has_waited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 86_400_000;

    /// The round ended on day 400, and its latest cutoff is on day 401.
    fn is_over([now, older, peers, waited]: [u64; 4]) -> bool {
        let [now_ms, older_ms, peers_ms, waited_ms] = [now, older, peers, waited].map(|d| d * DAY);
        let ended = Ended { height: 1, at_ms: 400 * DAY, doubt_ms: 0 };
        Calendar { now_ms, older_ms, peers_ms, waited_ms }.is_week_over(401 * DAY, ended)
    }

    #[test]
    fn a_date_ends_the_week_only_if_the_peers_and_the_older_clock_have_reached_it() {
        assert!(is_over([408, 408, 408, 0]));
        assert!(!is_over([430, 430, 0, 7]), "alone");
        assert!(!is_over([430, 430, 407, 7]), "with a few peers whose clocks are right");
        assert!(!is_over([430, 407, 430, 7]), "all clocks have jumped");
        assert!(!is_over([407, 430, 430, 7]), "most clocks are behind");
    }

    #[test]
    fn a_week_that_the_node_has_counted_itself_is_over_whatever_its_clock_did() {
        assert!(is_over([408, 408, 0, 8]), "alone");
        assert!(is_over([408, 43, 408, 8]), "its clock was a year slow, and was mended");
    }

    #[test]
    #[should_panic(expected = "the secret is kept")]
    fn known_issue_144_a_node_that_starts_alone_after_the_week_retires_at_once() {
        assert!(is_over([430, 430, 0, 0]), "the secret is kept");
    }
}
