//! The pacemaker: when to give up on a view sooner than the engine's own timeout would.
//!
//! An idle leader waits most of a second for work, so that timeout cannot be short. But members wait
//! while it runs. So a view is *urgent* if it closely follows a block with several entries or a
//! leader's failure, if its leader is on trial, or around the opening. Its leader then proposes at once,
//! with or without work, and the others vote to nullify it:
//!
//! | when | after |
//! |---|---|
//! | the leader's reputation says to skip it (in any view) | no wait |
//! | the view is urgent, and the leader has not voted in it or in the one before | a third of the short timeout |
//! | the view is urgent | the short timeout: three times what views have lately taken |
//! | the leader has proposed, in a view that is not urgent | the short timeout, from the proposal |
//! | the view is not urgent, and the leader has not voted for the last block or since | the short timeout |
//!
//! Voting to nullify is always safe. For liveness, the short timeout doubles whenever more leaders
//! fail than can be faulty, and once it reaches the engine's timeout only that one applies.

use std::{
    future::pending,
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use parmix_protocol::chain::NodeId;

use crate::{
    config::Timeouts,
    guard::EMPTY_VIEWS,
    reputation::{Reputation, Treatment},
    tasks::Tasks,
    votes::Keys,
};

/// A block with this many entries shows that more are likely to be waiting. A lone entry does not, so
/// a trickle of ballots is not followed by empty blocks.
const BUSY_ENTRIES: u32 = 2;
/// This close to the opening, every block makes the next views urgent, since a rush may begin at any moment.
const OPENING: Duration = Duration::from_secs(1);
/// The short timeout is this many times the measured length of a view.
const MARGIN: u32 = 3;
const MOST_GROWTH: f64 = 16.0;
/// Each view that ends with a block multiplies the short timeout's growth by this.
const DECAY: f64 = 0.98;

pub(crate) struct Pacemaker {
    keys: Arc<Keys>,
    timeouts: Timeouts,
    tasks: Tasks,
    state: Mutex<State>,
}

struct State {
    /// The view that the engine is in, and since when.
    view: u64,
    entered: SystemTime,
    /// Whether the engine has been told to give up on it.
    expired: bool,
    /// The views up to this one are urgent.
    urgent_through: u64,
    /// The latest view that ended with a block.
    last_block: u64,
    /// What the short timeout is multiplied by, at least 1.
    growth: f64,
    reputation: Reputation,
    peers: Vec<Peer>,
}

#[derive(Clone, Copy)]
struct Peer {
    /// The view of its latest vote, unchecked.
    voted_in: u64,
    /// When its first vote in that view came. A leader's first vote is its proposal.
    voted_at: SystemTime,
    /// How long the last view took in which this peer led and got a block, but for waiting for work.
    view_took: Option<Duration>,
}

impl Pacemaker {
    pub fn new(keys: Arc<Keys>, me: NodeId, timeouts: Timeouts, tasks: Tasks) -> Self {
        let nodes = keys.in_order().len();
        // A node does not receive its own votes, and is never absent to itself.
        let peer = |node| Peer {
            voted_in: if node == me.index() { u64::MAX } else { 0 },
            voted_at: tasks.now(),
            view_took: None,
        };
        let state = State {
            view: 1,
            entered: tasks.now(),
            expired: false,
            urgent_through: 0,
            last_block: 0,
            growth: 1.0,
            reputation: Reputation::new(nodes),
            peers: (0..nodes).map(peer).collect(),
        };
        Self { keys, timeouts, tasks, state: Mutex::new(state) }
    }

    /// How long this node may wait for work before it proposes in `view`.
    pub fn proposal_delay(&self, view: u64, from_opening: Duration) -> Duration {
        let state = self.state.lock();
        // The leader hurries for one view more than it knows to be urgent, in case the voters have seen a later
        // cause of urgency.
        let is_urgent = view <= state.urgent_through + 1
            || from_opening < OPENING + self.timeouts.idle_proposal()
            || self.treatment(&state, view) != Treatment::Usual;
        if is_urgent { self.timeouts.urgent_proposal() } else { self.timeouts.idle_proposal() }
    }

    pub fn note_vote(&self, from: NodeId, view: u64) {
        if let Some(peer) = self.state.lock().peers.get_mut(from.index())
            && view > peer.voted_in
        {
            (peer.voted_in, peer.voted_at) = (view, self.tasks.now());
        }
    }

    /// Notes that the engine has left `view` with a block of so many entries.
    pub fn note_block(&self, view: u64, entries: u32, from_opening: Duration) {
        let state = &mut *self.state.lock();
        if view < state.view {
            return;
        }
        let leader = self.keys.leader(view);
        let (is_urgent, took) = (self.is_urgent(state), self.tasks.since(state.entered));
        if view == state.view
            && let Some(peer) = state.peers.get_mut(leader.index())
        {
            // Where the leader may have waited for work, only the half after its proposal can be timed.
            let timed_half = (peer.voted_in == view).then(|| self.tasks.since(peer.voted_at));
            let estimate = timed_half.map(|half| half.saturating_mul(2).min(took));
            peer.view_took = if is_urgent { Some(took) } else { estimate.or(peer.view_took) };
        }
        state.reputation.note_success(leader);
        state.last_block = view;
        state.growth = (state.growth * DECAY).max(1.0);
        if entries >= BUSY_ENTRIES || from_opening < OPENING {
            state.make_urgent_after(view);
        }
        state.enter(view + 1, self.tasks.now());
    }

    /// Notes that `view` was nullified. That counts against its leader even if it also has a block.
    pub fn note_nullified(&self, view: u64) {
        let state = &mut *self.state.lock();
        let (leader, skipped) =
            (self.keys.leader(view), self.treatment(state, view) == Treatment::Skip);
        if !skipped {
            tracing::debug!(view, %leader, "a leader failed");
            state.make_urgent_after(view);
            if state.reputation.note_failure(leader, view) {
                state.growth = (state.growth * 2.0).min(MOST_GROWTH);
            }
        }
        state.enter(view + 1, self.tasks.now());
    }

    /// Returns when the engine should give up on its view, at most once for each view.
    pub async fn expired(self: Arc<Self>) {
        loop {
            let left = {
                let mut state = self.state.lock();
                let limit = self.limit(&state).filter(|_| !state.expired);
                let left = limit.map(|limit| limit.saturating_sub(self.tasks.since(state.entered)));
                state.expired |= left == Some(Duration::ZERO);
                left
            };
            match left {
                Some(Duration::ZERO) => return,
                // A vote from the leader may lengthen the limit meanwhile.
                Some(left) => self.tasks.sleep(left).await,
                // The engine asks again after each message, such as the leader's proposal.
                None => pending().await,
            }
        }
    }

    /// How long the current view may take, unless that is left to the engine.
    fn limit(&self, state: &State) -> Option<Duration> {
        if self.treatment(state, state.view) == Treatment::Skip {
            return Some(Duration::ZERO);
        }
        let leader = state.peers.get(self.keys.leader(state.view).index())?;
        let Some(short) = self.short_timeout(state) else {
            let is_gone = self.is_urgent(state) && leader.voted_in < state.view - 1;
            return is_gone.then(|| self.timeouts.shortest().mul_f64(state.growth) / MARGIN);
        };
        if !self.is_urgent(state) {
            if leader.voted_in < state.last_block {
                return Some(short);
            }
            let waited = leader.voted_at.duration_since(state.entered).unwrap_or_default();
            return (leader.voted_in == state.view).then_some(waited + short);
        }
        Some(if leader.voted_in < state.view - 1 { short / MARGIN } else { short })
    }

    fn short_timeout(&self, state: &State) -> Option<Duration> {
        // Faulty leaders can stretch their own views, so the longest are left out.
        let mut times: Vec<_> = state.peers.iter().filter_map(|peer| peer.view_took).collect();
        times.sort_unstable();
        let usual = self.timeouts.view.min(*times.iter().nth_back(state.reputation.tolerated())?);
        let short = (usual * MARGIN).max(self.timeouts.shortest()).mul_f64(state.growth);
        (short < self.timeouts.view).then_some(short)
    }

    fn is_urgent(&self, state: &State) -> bool {
        state.view <= state.urgent_through || self.treatment(state, state.view) == Treatment::Trial
    }

    fn treatment(&self, state: &State, view: u64) -> Treatment {
        if view <= EMPTY_VIEWS {
            return Treatment::Skip;
        }
        state.reputation.treatment(self.keys.leader(view), view)
    }
}

impl State {
    fn enter(&mut self, view: u64, now: SystemTime) {
        if view > self.view {
            (self.view, self.entered, self.expired) = (view, now, false);
        }
    }

    /// Makes the views after `view` urgent, up to one that must have an honest leader. Faulty leaders could
    /// otherwise end the urgency with empty blocks.
    fn make_urgent_after(&mut self, view: u64) {
        let through = view + self.reputation.tolerated() as u64 + 1;
        self.urgent_through = self.urgent_through.max(through);
    }
}
