//! Authentic acts that wait for a block, and the time by which a chair's must be in one.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parmix_crypto::sign::VerifyingKey;
use parmix_protocol::register::{Act, RegisterState, SignedAct};

use crate::{
    closing::timers::{RELAY_AGAIN_MS, TICK_MS, Timer},
    gossip::{Gossip, Outgoing},
};

/// How many acts each author may have waiting, so that a liar can crowd out only itself.
const MAX_PER_AUTHOR: usize = 16;

struct Waiting {
    act: Arc<SignedAct>,
    entry: Bytes,
    author: Option<VerifyingKey>,
    /// Whether this server took it from its author, and so must relay it.
    is_own: bool,
    relay: Timer,
    relay_ms: u64,
}

/// The acts that are valid on the final state, oldest first.
#[derive(Default)]
pub(super) struct ActPool(Vec<Waiting>);

impl ActPool {
    /// Returns whether the act is waiting afterwards.
    pub(super) fn insert(
        &mut self,
        act: &SignedAct,
        author: Option<VerifyingKey>,
        is_own: bool,
    ) -> bool {
        if let Some(waiting) = self.0.iter_mut().find(|waiting| *waiting.act == *act) {
            waiting.is_own |= is_own;
            return true;
        }
        if self.0.iter().filter(|waiting| waiting.author == author).count() >= MAX_PER_AUTHOR {
            return false;
        }
        let (entry, act) = (act.to_entry(), Arc::new(act.clone()));
        self.0.push(Waiting {
            act,
            entry,
            author,
            is_own,
            relay: Timer::default(),
            relay_ms: TICK_MS / 2,
        });
        true
    }

    pub(super) fn contains(&self, act: &SignedAct) -> bool {
        self.0.iter().any(|waiting| *waiting.act == *act)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn retain(&mut self, keep: impl Fn(&SignedAct) -> bool) {
        self.0.retain(|waiting| keep(&waiting.act));
    }

    /// Each act with its entry.
    pub(super) fn all(&self) -> Vec<(Arc<SignedAct>, Bytes)> {
        self.0.iter().map(|waiting| (waiting.act.clone(), waiting.entry.clone())).collect()
    }

    /// The acts that this server must send now. A peer that is one block behind drops an act, so the first repeats
    /// come soon.
    pub(super) fn relay(&mut self, steady: Duration) -> Vec<Outgoing> {
        let mut outgoing = Vec::new();
        for waiting in self.0.iter_mut().filter(|waiting| waiting.is_own) {
            if waiting.relay.is_due(steady, waiting.relay_ms) {
                waiting.relay_ms = RELAY_AGAIN_MS.min(2 * waiting.relay_ms);
                outgoing
                    .push(Outgoing::to_all(Gossip::Act(Box::new(SignedAct::clone(&waiting.act)))));
            }
        }
        outgoing
    }
}

/// The last moment at which a call or a close leaves members the time that their series promises.
#[derive(Clone, Copy)]
pub(super) struct Deadline {
    latest_ms: u64,
    tolerance_ms: u64,
}

impl Deadline {
    pub(super) fn of(state: &RegisterState, act: &SignedAct) -> Option<Self> {
        match &act.body {
            Act::Call(call) => {
                let series = state.series(call.series)?.file();
                let latest_ms = match series.announce_ms {
                    0 => call.close_ms.saturating_sub(series.least_window_ms),
                    announce_ms => call.open_ms.saturating_sub(announce_ms),
                };
                Some(Self { latest_ms, tolerance_ms: series.template.times.tolerance_ms })
            }
            Act::Close { round, close_ms } => {
                let manifest = state.round(*round)?.manifest();
                let latest_ms = close_ms.saturating_sub(manifest.early_close()?.chair.notice_ms);
                Some(Self { latest_ms, tolerance_ms: manifest.times.tolerance_ms })
            }
            _ => None,
        }
    }

    pub(super) fn stops_leader(self, clock_ms: u64) -> bool {
        clock_ms > self.latest_ms
    }

    pub(super) fn stops_voter(self, clock_ms: u64) -> bool {
        clock_ms > self.latest_ms.saturating_add(self.tolerance_ms)
    }
}
