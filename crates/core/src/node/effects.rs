//! What the core tells a driver to do.

use std::{collections::BTreeSet, sync::Arc};

use parmix_protocol::{
    Assurance, Consent, ExtensionState, Held, Progress, Signed, Statement, chain::NodeId,
};

use crate::{gossip::Outgoing, job::Job, mixer::Lane};

/// What a driver does after an event. None of it blocks.
#[derive(Debug, Default)]
#[must_use = "the driver must carry these out"]
pub struct Effects {
    /// Messages to send, in this order.
    pub send: Vec<Outgoing>,
    /// Whether to ask [`Core::work`](super::Core::work) again, since an entry may now wait for a block.
    pub wake_board: bool,
    /// Whether to call [`Core::check_relays`](super::Core::check_relays), until it returns `None`.
    pub check_relays: bool,
    /// Whether to ask [`Peers::requests`](crate::peers::Peers::requests) again.
    pub review_downloads: bool,
    /// Whether to ask [`Core::plan`](super::Core::plan) again, since there may be a new blob to fetch.
    pub review_plan: bool,
    /// The senders of what no honest node would send. The driver reads nothing more from them for
    /// [`PENALTY_MS`](super::PENALTY_MS). An operator's request counts as this node's own.
    pub liars: BTreeSet<NodeId>,
    /// The authentic statements that the event brought, for the driver's log.
    pub statements: Vec<Signed<Statement>>,
    /// T + 1 assurances for one of this server's challenges, in ascending order of the servers.
    pub assured: Option<Vec<Signed<Assurance>>>,
}

/// A server's part in the mix, as of one moment.
#[must_use = "the driver must carry these out"]
pub struct Assignments {
    /// The final state that the jobs are to be done on. It may have the coin, which follows from the seal, a block early.
    pub progress: Arc<Progress>,
    /// Jobs to start, each to be reported to [`Core::finished`](super::Core::finished).
    pub start: Vec<(Job, Lane)>,
    /// Every blob that the server lacks and wants, most urgent first. Other downloads may be dropped.
    pub fetch: Vec<Held>,
    /// Those of them that it fetches only to learn whether they are lost.
    pub probes: Vec<Held>,
    /// Its statements and appeals.
    pub effects: Effects,
}

/// A node's answer to an operator who extends the cutoff.
#[derive(Debug)]
pub struct ExtensionStatus {
    /// How far the extension has come at this node.
    pub state: ExtensionState,
    /// Every consent that this node keeps, to any cutoff.
    pub consents: Vec<Signed<Consent>>,
}
