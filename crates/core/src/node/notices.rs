//! Warnings that servers give each other. They are not on the board, and are kept only to be shown.

use std::collections::BTreeMap;

use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{GiveUp, MAX_REASON_BYTES, Round, Signed};

#[derive(Default)]
pub(super) struct Notices {
    /// Each server's latest notice that it expects no result.
    gave_up: BTreeMap<ServerId, Signed<GiveUp>>,
    /// The blobs that some server has named as lost, and that this one lacks.
    pub(super) missing_blobs: Vec<Digest>,
}

impl Notices {
    /// Keeps a server's latest fresh notice. Returns whether this one is authentic.
    pub(super) fn keep(&mut self, round: &Round, notice: Signed<GiveUp>, now_ms: u64) -> bool {
        // It comes again with each of its server's heartbeats, and is checked only once.
        if self.gave_up.get(&notice.server) == Some(&notice) {
            return true;
        }
        if notice.body.reason.len() > MAX_REASON_BYTES || notice.check(round).is_err() {
            return false;
        }
        let kept_ms = self.of(notice.server, now_ms).map(|kept| kept.body.time_ms);
        if notice.body.is_fresh(now_ms) && kept_ms < Some(notice.body.time_ms) {
            self.gave_up.insert(notice.server, notice);
        }
        true
    }

    pub(super) fn of(&self, server: ServerId, now_ms: u64) -> Option<Signed<GiveUp>> {
        self.gave_up.get(&server).filter(|notice| notice.body.is_fresh(now_ms)).cloned()
    }

    pub(super) fn all(&self, now_ms: u64) -> Vec<Signed<GiveUp>> {
        self.gave_up.keys().filter_map(|&server| self.of(server, now_ms)).collect()
    }
}
