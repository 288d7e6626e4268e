//! Gathering the facts of a node's [life](crate::life), and doing what its plan says.

use std::sync::Arc;

use parmix_crypto::Digest;
use parmix_protocol::register::RegisterId;

use super::Exchange;
use crate::{
    folder::FolderError,
    life::{Observed, Plan, Stored, plan},
    node::RegisterNode,
};

/// A board counts as running until this is dropped.
pub(crate) struct RunningBoard(Arc<Exchange>, RegisterId);

impl Drop for RunningBoard {
    fn drop(&mut self) {
        let _node = self.0.boards.lock().remove(&self.1);
    }
}

impl Exchange {
    pub(crate) fn add_board(self: &Arc<Self>, node: Arc<RegisterNode>) -> RunningBoard {
        let id = node.register.id();
        self.note_failure(id.0, None);
        self.boards.lock().insert(id, node);
        RunningBoard(self.clone(), id)
    }

    pub(crate) fn boards(&self) -> Vec<Arc<RegisterNode>> {
        self.boards.lock().values().cloned().collect()
    }

    /// Notes why a register has stopped or a finished round cannot be served, or that this is over.
    pub(crate) fn note_failure(&self, id: Digest, why: Option<String>) {
        let mut failures = self.failures.lock();
        failures.remove(&id);
        failures.extend(why.map(|why| (id, why)));
    }

    pub(crate) fn is_clock_wrong(&self) -> bool {
        self.clocks.most_differ(self.clock.uptime_ms(), self.membership.federation.tolerate.into())
    }

    /// What the peers and the boards show. The rounds are the site's to add.
    pub(crate) fn observed(&self) -> Observed {
        let servers = self.membership.federation.server_count();
        let mut reports = self.reports.lock().clone();
        reports.retain(|peer, _| peer.index() < servers);
        Observed {
            now_ms: self.clock.now_ms(),
            reports: reports.into_values().collect(),
            boards: self.boards().iter().map(|node| (node.register.id(), node.facts())).collect(),
            is_clock_wrong: self.is_clock_wrong(),
            failures: self.failures.lock().clone(),
            ..Observed::default()
        }
    }

    /// The folder's facts, for a decision that does not depend on which rounds are served.
    pub(super) fn stored(&self) -> Stored {
        self.folder.stored(&self.membership, self.clock.now_ms(), |_| true)
    }

    /// Does all of the plan that needs no peer, and returns it. Trouble with one step does not keep back the others.
    pub(crate) fn follow_plan(&self) -> (Plan, Result<(), FolderError>) {
        let (plan, mut outcome) = (plan(&self.stored(), &self.observed()), Ok(()));
        for &(id, ending) in &plan.ended {
            outcome = outcome.and(self.folder.round(id).follow_ending(ending));
        }
        for &id in &plan.approvals_to_restore {
            outcome = outcome.and(self.folder.restore_approval(id, self.clock.now_ms()));
        }
        (plan, outcome)
    }
}
