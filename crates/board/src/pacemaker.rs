//! The pacemaker: when a view's timer starts, and when it runs out.
//!
//! A view *rests* until a block is due in it. No timer runs meanwhile, so a board with nothing to say
//! casts no vote and makes no block. PBFT times its views the same way. A block becomes due when:
//!
//! - this node has work for one ([`crate::demand`]). Gossip brings the leader the same work;
//! - the leader proposes one; or
//! - more peers are busy with the view than can be faulty.
//!
//! Liars can therefore end only the views that they lead, and cannot put off a block by saying nothing.
//! Once a block is due, the node votes to nullify the view after:
//!
//! | when | after |
//! |---|---|
//! | the leader's reputation says to skip it | no wait |
//! | so many peers have voted to nullify, and for no block, that none can get a quorum | no wait |
//! | the leader has given no sign of life since before the last view that ran out of time | no wait |
//! | the leader has given no sign of life in this view or the one before | a third of the timeout |
//! | otherwise | the timeout: three times what views have lately taken |
//!
//! Voting to nullify is always safe. For liveness, the timeout doubles whenever more leaders fail than
//! can be faulty, until the board next has a long rest. Once it reaches [`Timeouts::view`], [`Backoff`] lengthens it further.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_consensus::Viewable;
use parmix_crypto::Digest;
use parmix_protocol::chain::NodeId;

use crate::{
    backoff::Backoff,
    config::Timeouts,
    reputation::{Reputation, Treatment},
    room::{Measured, Room},
    tasks::Tasks,
    timings::Part,
    votes::{Keys, Vote},
    watched::Watched,
};

/// The short timeout is this many times the measured length of a view.
const MARGIN: u32 = 3;
const MAX_GROWTH: f64 = 16.0;
/// Each view that ends with a block multiplies the short timeout's growth by this.
const DECAY: f64 = 0.98;
/// Of the leaders that have failed, those that were not seen in so many views are the first to be skipped.
const GONE_VIEWS: u64 = 3;
const SMALL_BLOCK_BYTES: usize = 1 << 15;
/// After a rest this long, whatever made views slow is taken to be over. A board that owes a block never pauses so long.
const LULL: Duration = Duration::from_secs(5);

pub(crate) struct Pacemaker {
    keys: Arc<Keys>,
    me: NodeId,
    timeouts: Timeouts,
    backoff: Arc<Backoff>,
    tasks: Tasks,
    state: Watched<State>,
}

/// Why a view no longer rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    /// This node has work for a block.
    Work,
    /// The last block is not final, and only another can make it so if its votes were lost.
    Finality,
    /// The leader has proposed a block.
    Proposal,
    /// More peers are busy with the view than can be faulty.
    Peers,
    /// The view is to be nullified at once, which is not its leader's fault.
    Skip,
}

/// Where the engine stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    pub view: u64,
    pub entered: SystemTime,
    /// The latest block that has a certificate, which the next one will build on.
    pub tip: Option<Tip>,
    /// Since when, and why, the view no longer rests.
    pub due: Option<(SystemTime, Cause)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tip {
    pub view: u64,
    pub digest: Digest,
    pub entries: u32,
    /// When this node made it or first heard of it.
    pub proposed: SystemTime,
    /// When this node learned of its certificate.
    pub notarized: SystemTime,
}

struct State {
    position: Position,
    /// When the engine was last told to give up on the view.
    expired: Option<SystemTime>,
    /// When the view's block was proposed.
    proposed: Option<SystemTime>,
    /// The latest view in which this node waited for the whole timeout. Every live node has spoken in it: see
    /// [`Pacemaker::overdue`].
    waited_out: u64,
    /// The latest view that ended with a block that has entries.
    last_entries: u64,
    /// What the short timeout is multiplied by, at least 1.
    growth: f64,
    room: Room,
    reputation: Reputation,
    peers: Vec<Peer>,
}

impl State {
    /// The large blocks of key generation, or of a surge, must not set the pace for the ballots after a lull.
    fn forget_load(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.view_took = peer.small_view_took);
        self.room = Room::default();
        // If the timeout was too short for them, the leaders who missed it were not to blame.
        if self.growth > 1.0 {
            (self.growth, self.reputation) = (1.0, Reputation::new(self.peers.len()));
        }
    }

    /// What leaders usually take. Faulty ones can stretch their own views, so the longest times are left out.
    fn usual(&self, took: impl Fn(&Peer) -> Option<Duration>) -> Option<Duration> {
        let mut times = Vec::from_iter(self.peers.iter().filter_map(took));
        times.sort_unstable();
        times.into_iter().nth_back(self.reputation.tolerated())
    }

    /// Since when the leader has owed a block. A view that is due only for a finalization may yet rest again.
    fn owed_since(&self) -> Option<SystemTime> {
        let is_owed = |(_, cause): &(_, Cause)| !matches!(cause, Cause::Finality | Cause::Skip);
        self.position.due.filter(is_owed).map(|(since, _)| since)
    }

    fn is_silent(&self, node: usize) -> bool {
        self.peers.get(node).is_some_and(|peer| peer.alive_in < self.waited_out)
    }

    /// If more peers are busy than can be faulty, an honest one knows of work that has not reached this node.
    fn are_peers_busy(&self) -> bool {
        let busy = self.peers.iter().filter(|peer| peer.busy_in >= self.position.view);
        busy.count() > self.reputation.tolerated()
    }

    /// Whether too few nodes are left to notarize a block in this view. Liars gain nothing by this, since they
    /// could as well withhold their votes.
    fn is_view_lost(&self) -> bool {
        let view = self.position.view;
        let has_given_up = |peer: &&Peer| peer.nullified_in == view && peer.notarized_in < view;
        self.peers.iter().filter(has_given_up).count() > self.reputation.tolerated()
    }
}

/// What a peer has said. None of it is checked.
#[derive(Clone, Copy, Default)]
struct Peer {
    /// The latest view that it has been seen in.
    alive_in: u64,
    /// The latest view in which it has voted, or has said that a block is due.
    busy_in: u64,
    /// The latest view in which it has voted to notarize a block. A leader's such vote is its proposal.
    notarized_in: u64,
    /// The latest view that it has voted to nullify.
    nullified_in: u64,
    /// How long the last view in which it led and got a block took, from when that block was due.
    view_took: Option<Duration>,
    /// The same for its last small block, which took only the time that any block takes.
    small_view_took: Option<Duration>,
}

impl Pacemaker {
    pub fn new(
        keys: Arc<Keys>,
        me: NodeId,
        timeouts: Timeouts,
        backoff: Arc<Backoff>,
        tasks: Tasks,
    ) -> Self {
        let nodes = keys.in_order().len();
        // A node does not receive its own votes, and is never absent to itself.
        let peer = |node| Peer {
            alive_in: if node == me.index() { u64::MAX } else { 0 },
            ..Peer::default()
        };
        let state = State {
            position: Position { view: 1, entered: tasks.now(), tip: None, due: None },
            expired: None,
            proposed: None,
            waited_out: 0,
            last_entries: 0,
            growth: 1.0,
            room: Room::default(),
            reputation: Reputation::new(nodes),
            peers: (0..nodes).map(peer).collect(),
        };
        Self { keys, me, timeouts, backoff, tasks, state: Watched::new(state) }
    }

    pub fn position(&self) -> Position {
        self.state.with(|state| state.position)
    }

    /// Whether more peers than can be faulty have been seen in a view after this one.
    pub fn has_honest_peer_after(&self, view: u64) -> bool {
        self.state.with(|state| {
            let ahead = state.peers.iter().filter(|peer| peer.alive_in > view);
            // This node counts as alive in every view.
            ahead.count() > state.reputation.tolerated() + 1
        })
    }

    /// How many nodes may be faulty.
    pub fn tolerated(&self) -> usize {
        self.state.with(|state| state.reputation.tolerated())
    }

    /// Waits until the engine is in a view that rests.
    pub async fn resting(&self) -> Position {
        self.state.until(|state| state.position.due.is_none().then_some(state.position)).await
    }

    /// Waits until a view has gone through half of its time without a proposal, and returns the position in it. A node
    /// then shows that it is alive, so that one timeout is enough to find all the leaders who have failed together.
    pub async fn overdue(&self) -> Position {
        loop {
            let due = |state: &mut State| {
                let since = state.owed_since()?;
                let left = (self.timeout(state) / 2).saturating_sub(self.tasks.since(since));
                Some((state.position, left))
            };
            let (position, left) = self.state.until(due).await;
            if self.tasks.within(left, self.moved_from(position)).await.is_none() {
                if self.state.with(|state| state.proposed.is_none()) {
                    return position;
                }
                self.moved_from(position).await;
            }
        }
    }

    pub async fn moved_from(&self, position: Position) {
        self.state.until_true(|state| state.position != position).await;
    }

    /// Waits until this node should propose in `view`, which it leads. That may be never.
    pub async fn time_to_propose(&self, view: u64) {
        let is_time = |state: &mut State| {
            let Position { view: current, due, .. } = state.position;
            let is_due = current == view && due.is_some_and(|(_, cause)| cause != Cause::Skip);
            is_due || current > view
        };
        self.state.until_true(is_time).await;
    }

    /// How many bytes this node may put in a block.
    pub fn room(&self) -> usize {
        self.state.with(|state| {
            state.room.bytes(self.measured_timeout(state).min(self.timeouts.view) / 2)
        })
    }

    /// Whether the leader of `view` has failed lately, and gets no chance in it.
    pub fn is_skipped(&self, view: u64) -> bool {
        self.state.with(|state| self.treatment(state, view) == Treatment::Skip)
    }

    /// Whether `view` comes soon after the last block with entries: within as many views as there can be faulty leaders.
    pub fn follows_entries(&self, view: u64) -> bool {
        self.state.with(|state| view <= state.last_entries + state.reputation.tolerated() as u64)
    }

    /// Ends the rest of `view`, if the engine is still in it.
    pub fn make_due(&self, view: u64, cause: Cause) {
        self.state.update(|state| {
            if state.position.view == view {
                self.start_timer(state, cause);
            }
        });
    }

    /// Lets `view` rest again if it was due only for a finalization, which has now come. Otherwise this node could be
    /// the only one to time out, and its vote would then be missing from the view's block.
    pub fn note_late_finality(&self, view: u64) {
        self.state.update(|state| {
            let is_for_finality = matches!(state.position.due, Some((_, Cause::Finality)));
            let has_begun = state.proposed.is_some() || state.expired.is_some();
            if state.position.view == view
                && is_for_finality
                && !has_begun
                && !state.are_peers_busy()
            {
                state.position.due = None;
            }
        });
    }

    /// Notes that this node is making the block of `view`.
    pub fn note_own_proposal(&self, view: u64) {
        self.state.with(|state| {
            if state.position.view == view {
                state.proposed = Some(self.tasks.now());
            }
        });
    }

    pub fn note_vote(&self, from: NodeId, vote: &Vote) {
        let view = vote.view().get();
        self.note_peer(from, |peer| {
            peer.alive_in = peer.alive_in.max(view);
            peer.busy_in = peer.busy_in.max(view);
            match vote {
                Vote::Notarize(_) => peer.notarized_in = peer.notarized_in.max(view),
                Vote::Nullify(_) => peer.nullified_in = peer.nullified_in.max(view),
                Vote::Finalize(_) => {}
            }
        });
    }

    pub fn note_heartbeat(&self, from: NodeId, view: u64, is_due: bool) {
        self.note_peer(from, |peer| {
            peer.alive_in = peer.alive_in.max(view);
            if is_due {
                peer.busy_in = peer.busy_in.max(view);
            }
        });
    }

    /// Notes that the engine has left `view` with a block, which has this `digest` and number of `entries`, and `len`
    /// bytes if that is known.
    pub fn note_block(&self, view: u64, digest: Digest, entries: u32, len: Option<usize>) {
        self.state.update(|state| {
            let Position { view: current, tip, due, .. } = state.position;
            if tip.is_some_and(|tip| tip.view >= view) {
                return;
            }
            let proposed = state.proposed.filter(|_| view == current);
            let notarized = self.tasks.now();
            self.tasks.stopwatch.note_votes(view, notarized);
            let proposed = proposed.unwrap_or(notarized);
            state.position.tip = Some(Tip { view, digest, entries, proposed, notarized });
            if entries > 0 {
                state.last_entries = view;
            }
            if view < current {
                return;
            }
            let leader = self.keys.leader(view);
            if let Some((since, _)) = due.filter(|_| view == current)
                && let Some(peer) = state.peers.get_mut(leader.index())
            {
                let took = self.tasks.since(since);
                peer.view_took = Some(took);
                if len.is_some_and(|len| len <= SMALL_BLOCK_BYTES) {
                    peer.small_view_took = peer.view_took;
                }
                self.tasks.spent(Part::View, since);
                // The leader syncs its vote, and then the voters do.
                let syncs = 2 * self.tasks.stopwatch.last(Part::SyncVote);
                let view = Measured {
                    bytes: len.unwrap_or(0),
                    took: took.max(self.timeouts.block_gap),
                    fixed: state.usual(|peer| peer.small_view_took).unwrap_or_default().max(syncs),
                    timeout: self.timeout(state),
                };
                state.room.note_view(view);
            }
            state.reputation.note_success(leader);
            state.growth = (state.growth * DECAY).max(1.0);
            self.enter(state, view + 1);
        });
    }

    /// Notes that `view` was nullified.
    pub fn note_nullified(&self, view: u64) {
        self.state.update(|state| {
            let Position { view: current, tip, due, .. } = state.position;
            if let Some((since, _)) = due.filter(|_| view == current) {
                self.tasks.spent(Part::LostView, since);
                let is_unproposed = state.owed_since().is_some() && state.proposed.is_none();
                if is_unproposed && self.tasks.since(since) >= self.timeout(state) {
                    state.waited_out = view;
                }
            }
            // A leader has failed only if it owed a block, and had time for one. If being skipped by others counted,
            // it would never be forgiven. A block that came too late counts against it too.
            let was_owed = view == current
                && matches!(due, Some((since, Cause::Work | Cause::Finality | Cause::Proposal))
                    if self.tasks.since(since) >= self.limit(state) / 2);
            let was_late = tip.is_some_and(|tip| tip.view == view);
            let leader = self.keys.leader(view);
            if self.treatment(state, view) == Treatment::Skip {
                // An honest node has given it a chance, and has had a valid block in time. While some nodes are down, the
                // few who still skip it would cost it every view, and then everybody would blame a sound leader.
                let backers = state.peers.iter().filter(|peer| peer.notarized_in == view).count();
                if backers > state.reputation.tolerated() {
                    state.reputation.note_success(leader);
                }
            } else if was_owed || was_late {
                tracing::debug!(view, %leader, "a leader failed");
                state.room = Room::default();
                if state.reputation.note_failure(leader, view) {
                    state.growth = (state.growth * 2.0).min(MAX_GROWTH);
                }
            }
            self.enter(state, view + 1);
        });
    }

    /// Returns when the engine should give up on its view.
    pub async fn expired(self: Arc<Self>) {
        loop {
            let left = self.state.until(|state| self.time_left(state)).await;
            if left.is_zero() {
                self.state.with(|state| state.expired = Some(self.tasks.now()));
                return;
            }
            // A sign of life from the leader may lengthen the limit meanwhile, and the end of an outage may
            // shorten it. If the view ends, the engine asks anew.
            let is_lost =
                self.state.until_true(|state| state.expired.is_none() && state.is_view_lost());
            self.tasks.within(left.min(self.backoff.base()), is_lost).await;
        }
    }

    /// `None` while the view rests.
    fn time_left(&self, state: &State) -> Option<Duration> {
        let (due, cause) = state.position.due?;
        let (since, limit) = match state.expired {
            // The engine has no timer of its own, so it is told again in case it was in another view.
            Some(expired) => (expired, self.backoff.current()),
            None if cause == Cause::Skip || state.is_view_lost() => (due, Duration::ZERO),
            None => (due, self.limit(state)),
        };
        Some(limit.saturating_sub(self.tasks.since(since)))
    }

    /// How long the current view may take once its block is due.
    fn limit(&self, state: &State) -> Duration {
        let view = state.position.view;
        if self.treatment(state, view) == Treatment::Skip {
            return Duration::ZERO;
        }
        let leader = self.keys.leader(view);
        let alive_in = state.peers.get(leader.index()).map_or(0, |leader| leader.alive_in);
        if state.is_silent(leader.index()) {
            Duration::ZERO
        } else if alive_in < view - 1 {
            self.timeout(state).min(self.backoff.for_absent(leader)) / MARGIN
        } else {
            self.timeout(state)
        }
    }

    fn timeout(&self, state: &State) -> Duration {
        self.short_timeout(state).unwrap_or_else(|| self.backoff.current())
    }

    fn short_timeout(&self, state: &State) -> Option<Duration> {
        let short = self.measured_timeout(state).mul_f64(state.growth);
        Some(short).filter(|short| *short < self.timeouts.view)
    }

    fn measured_timeout(&self, state: &State) -> Duration {
        let usual = state.usual(|peer| peer.view_took);
        let measured = usual.map(|usual| self.timeouts.view.min(usual) * MARGIN);
        measured.unwrap_or(self.timeouts.unmeasured()).max(self.timeouts.shortest())
    }

    fn treatment(&self, state: &State, view: u64) -> Treatment {
        let leader = self.keys.leader(view);
        let voted_in = state.peers.get(leader.index()).map_or(0, |leader| leader.notarized_in);
        let is_away = leader != self.me && voted_in < view.saturating_sub(state.peers.len() as u64);
        // Or else nodes that failed worse long ago, and are sound now, would be skipped in the place of those that are gone.
        let is_gone = |node: usize| {
            let is_behind = |peer: &Peer| peer.alive_in < view.saturating_sub(GONE_VIEWS);
            state.is_silent(node) || state.peers.get(node).is_some_and(is_behind)
        };
        match state.reputation.treatment(leader, view, is_gone) {
            // A node that has voted for no block in a whole rotation is gone, or is still catching up. Its trial would
            // only hold up entries, and put off the next one.
            Treatment::Trial if is_away => Treatment::Skip,
            treatment => treatment,
        }
    }

    fn note_peer(&self, from: NodeId, change: impl FnOnce(&mut Peer)) {
        let has_woken = self.state.with(|state| {
            let (rested, was_lost) = (state.position.due.is_none(), state.is_view_lost());
            state.peers.get_mut(from.index()).map(change);
            self.follow_peers(state);
            (rested && state.position.due.is_some()) || (!was_lost && state.is_view_lost())
        });
        if has_woken {
            self.state.wake();
        }
    }

    /// Ends the view's rest if what peers have said calls for that.
    fn follow_peers(&self, state: &mut State) {
        let view = state.position.view;
        let leader = state.peers.get(self.keys.leader(view).index());
        if leader.is_some_and(|leader| leader.notarized_in >= view) {
            state.proposed.get_or_insert_with(|| self.tasks.now());
            self.start_timer(state, Cause::Proposal);
        }
        if state.are_peers_busy() {
            self.start_timer(state, Cause::Peers);
        }
    }

    fn start_timer(&self, state: &mut State, cause: Cause) {
        if state.position.due.is_none() {
            if self.tasks.since(state.position.entered) >= LULL {
                state.forget_load();
            }
            state.position.due = Some((self.tasks.now(), cause));
            self.backoff.begin(state.position.view, self.tasks.now());
        }
    }

    fn enter(&self, state: &mut State, view: u64) {
        if view > state.position.view {
            let tip = state.position.tip;
            state.position = Position { view, entered: self.tasks.now(), tip, due: None };
            (state.expired, state.proposed) = (None, None);
            self.follow_peers(state);
        }
    }
}
