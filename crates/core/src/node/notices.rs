//! Warnings that servers give each other. They are not on the board, and are kept only to be shown.

use std::collections::BTreeMap;

use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{GiveUp, MAX_REASON_BYTES, Round, Signed};

#[derive(Default)]
pub(super) struct Notices {
    /// Each server's first notice that it expects no result.
    gave_up: BTreeMap<ServerId, Signed<GiveUp>>,
    /// The blobs that some server has named as lost, and that this one lacks.
    pub(super) missing_blobs: Vec<Digest>,
}

impl Notices {
    /// Keeps a server's first notice. Returns whether it is authentic.
    pub(super) fn keep(&mut self, round: &Round, notice: Signed<GiveUp>) -> bool {
        // It comes again with each of its server's heartbeats, and is checked only once.
        if self.gave_up.get(&notice.server) == Some(&notice) {
            return true;
        }
        if notice.body.reason.len() > MAX_REASON_BYTES || notice.check(round).is_err() {
            return false;
        }
        self.gave_up.entry(notice.server).or_insert(notice);
        true
    }

    pub(super) fn of(&self, server: ServerId) -> Option<Signed<GiveUp>> {
        self.gave_up.get(&server).cloned()
    }

    pub(super) fn all(&self) -> Vec<Signed<GiveUp>> {
        self.gave_up.values().cloned().collect()
    }
}
