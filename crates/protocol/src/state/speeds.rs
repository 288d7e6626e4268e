//! What servers have said of their own speeds. No rule depends on it: it lets all nodes share out the work alike.

use std::{collections::BTreeMap, sync::Arc};

use parmix_crypto::ServerId;

use crate::Invalid;

#[derive(Clone, Default)]
pub(super) struct Speeds {
    /// Those that were stated for the last seal, early or real.
    pub(super) in_force: Arc<BTreeMap<ServerId, u32>>,
    /// Each server's latest, with the deadline that it was stated for.
    stated: BTreeMap<ServerId, (u64, u32)>,
}

impl Speeds {
    pub(super) fn has(&self, server: ServerId, deadline_ms: u64) -> bool {
        self.stated.get(&server).is_some_and(|&(stated_for_ms, _)| stated_for_ms == deadline_ms)
    }

    pub(super) fn add(
        &mut self,
        server: ServerId,
        deadline_ms: u64,
        speed: u32,
    ) -> Result<(), Invalid> {
        if self.has(server, deadline_ms) {
            return Err(Invalid::Repeated);
        }
        self.stated.insert(server, (deadline_ms, speed));
        Ok(())
    }

    /// Takes a seal at this deadline.
    pub(super) fn seal(&mut self, deadline_ms: u64) {
        let fresh = self.stated.iter().filter(|&(&server, _)| self.has(server, deadline_ms));
        self.in_force = Arc::new(fresh.map(|(&server, &(_, speed))| (server, speed)).collect());
    }
}
