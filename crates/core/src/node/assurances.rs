//! The servers' latest assurances that the round is open, which this node hands to members' pages (spec: Assurances).

use std::collections::BTreeMap;

use parmix_crypto::ServerId;
use parmix_protocol::{
    Assurance, Progress, Signed,
    assurance::{self, HANDED_OUT_MS, RENEW_MS},
    chain::NodeId,
};

use super::{Core, Now};
use crate::closing::timers::Timer;

#[derive(Default)]
pub(super) struct Assurances {
    /// The last that each server sent. It is not the latest in date, or a clock that was set back would be shut out.
    last: BTreeMap<ServerId, Signed<Assurance>>,
    renewal: Timer,
}

impl Core {
    /// This server's own next assurance, if one is due. Only a node that has caught up may ask.
    pub(super) fn assure(&self, now: Now) -> Option<Signed<Assurance>> {
        let (round, board) = (self.ledger.round(), self.ledger.snapshot().progress);
        let me = round.as_server(self.ledger.me())?;
        let is_open = board.opening().is_some() && !board.closed() && board.ending().is_none();
        let is_given = is_open && assurance::are_given_in(round);
        if !is_given || !self.assurances.lock().renewal.is_due(now.steady, RENEW_MS) {
            return None;
        }
        let withdrawn = assurance::hash_of(board.withdrawn());
        let body = Assurance { at_ms: now.clock.unix_ms(), withdrawn };
        let signed = Signed::new(round.id(), me, &self.key, body);
        self.assurances.lock().last.insert(me, signed.clone());
        Some(signed)
    }

    /// Returns whether an honest node could have sent it. Each sends only its own, so nobody can replay an old one.
    pub(super) fn hear_assurance(&self, from: NodeId, signed: Signed<Assurance>) -> bool {
        let is_own = from == signed.server.into() && signed.check(self.ledger.round()).is_ok();
        if is_own {
            self.assurances.lock().last.insert(signed.server, signed);
        }
        is_own
    }

    pub(super) fn fresh_assurances(
        &self,
        board: &Progress,
        clock_ms: u64,
    ) -> Option<Vec<Signed<Assurance>>> {
        let (withdrawn, threshold) =
            (assurance::hash_of(board.withdrawn()), board.round().threshold());
        let fits = |signed: &&Signed<Assurance>| {
            signed.body.withdrawn == withdrawn
                && signed.body.at_ms.abs_diff(clock_ms) <= HANDED_OUT_MS
        };
        let assurances = self.assurances.lock();
        let fresh = Vec::from_iter(assurances.last.values().filter(fits).take(threshold).cloned());
        (fresh.len() == threshold).then_some(fresh)
    }
}
