//! All that a node knows about undecided submissions and changes, behind one lock.

use std::sync::Arc;

use parmix_crypto::Digest;
use parmix_protocol::{Round, chain::NodeId};

use super::{changes::ChangePool, early::EarlyBallots, pool::Pool, relay::Relay};
use crate::closing::{Closing, timers::Timer};

pub(super) struct Intake {
    pub(super) closing: Closing,
    pub(super) pool: Pool,
    pub(super) early: EarlyBallots,
    pub(super) changes: ChangePool,
    pub(super) relay: Relay,
    pub(super) prune: Timer,
    /// The seal that this node could not yet approve, and since when.
    pub(super) doubted: Option<(Digest, u64)>,
}

impl Intake {
    pub(super) fn new(round: &Arc<Round>, me: NodeId) -> Self {
        Self {
            closing: Closing::new(round.clone(), round.as_server(me)),
            pool: Pool::new(round, round.as_server(me)),
            early: EarlyBallots::default(),
            changes: ChangePool::default(),
            relay: Relay::default(),
            prune: Timer::default(),
            doubted: None,
        }
    }

    /// Frees the memory of all that is of no use after the seal.
    pub(super) fn close(&mut self) {
        self.pool.clear();
        self.early = EarlyBallots::default();
        self.relay = Relay::default();
    }
}
