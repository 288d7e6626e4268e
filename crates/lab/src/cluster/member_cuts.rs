//! Plays one cut between the members and all the nodes.

use std::{sync::Arc, time::Instant};

use parking_lot::Mutex;

use super::network::{End, Network, Route};
use crate::{
    clock::shifted,
    cues::RunState,
    events::Events,
    workload::{MemberCut, Share},
};

/// The shares of the cuts that are in force.
pub type InForce = Arc<Mutex<Vec<Share>>>;

/// A cut and all that it acts on.
pub struct MemberCutRun {
    pub cut: MemberCut,
    pub events: Arc<Events>,
    /// The browsers' processes are told of these, and hold their own bytes back.
    pub in_force: InForce,
    pub network: Arc<Network>,
    /// The proxies' routes that it cuts. There are none if the members are browsers.
    pub routes: Vec<Route>,
}

/// The routes between the library's client and each of so many nodes.
pub fn client_routes(nodes: usize) -> Vec<Route> {
    let both_ways = |node| [(End::Clients, End::Node(node)), (End::Node(node), End::Clients)];
    (0..nodes).flat_map(both_ways).collect()
}

impl MemberCutRun {
    /// Blocks until the cut is over. Returns when it began, unless the round ended first.
    pub fn play(&self) -> Option<Instant> {
        let MemberCut { after, at_ms, for_ms, share } = self.cut;
        if !self.events.cues.wait_for(after, 0, at_ms) {
            return None;
        }
        let began = Instant::now();
        self.in_force.lock().push(share);
        self.network.set_cut(&self.routes, true);

        let ends = shifted(began, for_ms.and_then(|ms| ms.try_into().ok()).unwrap_or(i64::MAX));
        self.events.cues.sleep_until(ends, RunState::Over);

        self.network.set_cut(&self.routes, false);
        let mut in_force = self.in_force.lock();
        if let Some(place) = in_force.iter().position(|&other| other == share) {
            in_force.swap_remove(place);
        }
        Some(began)
    }
}
