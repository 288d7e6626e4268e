//! The core's view of a node's peers, shared between tasks and given the time.

use std::sync::Arc;

use parmix_core::{Core, peers::Peers};

use crate::clock::RoundClock;

pub(crate) struct SharedPeers {
    core: Arc<Core>,
    clock: RoundClock,
}

impl SharedPeers {
    pub(crate) fn new(core: Arc<Core>, clock: RoundClock) -> Self {
        Self { core, clock }
    }

    /// Calls `action` with the peers and the time.
    pub(crate) fn with<T>(&self, action: impl FnOnce(&mut Peers, u64) -> T) -> T {
        let (mut peers, now_ms) = self.core.peers(self.clock.now());
        action(&mut peers, now_ms)
    }
}
