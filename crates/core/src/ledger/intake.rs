//! All that a node knows about undecided submissions and changes, behind one lock.

use std::{collections::BTreeSet, sync::Arc};

use parmix_crypto::Digest;
use parmix_protocol::{Progress, Reason, Round, State, chain::NodeId};

use super::{
    changes::ChangePool,
    early::Early,
    pool::{Pool, Pooled},
    relay::{Relay, Timer},
    saving::Saver,
};
use crate::drain::{
    Cutoff,
    extensions::Extensions,
    holdings::Holdings,
    outage::{HOLD_MS, Outage, SHORT_HOLD_MS, is_rung},
    reports::Reports,
};

pub(super) struct Intake {
    round: Arc<Round>,
    me: NodeId,
    /// The cutoff in force at this node, which the board may not have reached yet.
    pub(super) cutoff: Cutoff,
    pub(super) extensions: Extensions,
    pub(super) outage: Outage,
    /// The cutoffs that this server's own operator has signed.
    pub(super) operators_cutoffs_ms: BTreeSet<u64>,
    pub(super) pool: Pool,
    pub(super) early: Early,
    pub(super) changes: ChangePool,
    pub(super) holdings: Holdings,
    pub(super) reports: Reports,
    pub(super) relay: Relay,
    pub(super) saver: Saver,
    pub(super) prune: Timer,
    /// Whether a full queue has kept out a submission that this node would have had to drain.
    pub(super) has_overflowed: bool,
    /// The most by which this node has known its clock to be behind, since the cutoff truly passed.
    pub(super) behind_ms: u64,
    /// The least by which its clock has been ahead of the monotonic one, from its last reading before the cutoff on.
    pub(super) least_ahead_ms: i64,
    /// Whether it has watched its clock since before the cutoff. If not, it cannot know how good a clock stamped what it has saved.
    pub(super) has_watched_clock: bool,
    /// The submissions in this node's last proposal after C + δ.
    pub(super) proposed_late: Vec<Digest>,
    /// The block that this node could not yet approve, and since when.
    pub(super) doubted: Option<(Digest, u64)>,
}

impl Intake {
    pub(super) fn new(round: &Arc<Round>, me: NodeId) -> Self {
        let times = round.manifest().times;
        let cutoff = Cutoff { at_ms: times.cutoff_ms, tolerance_ms: times.tolerance_ms };
        let pool = Pool::new(round, round.as_server(me));
        Self {
            round: round.clone(),
            me,
            cutoff,
            extensions: Extensions::default(),
            outage: Outage::default(),
            operators_cutoffs_ms: BTreeSet::new(),
            holdings: Holdings::new(round.clone(), cutoff, pool.capacity()),
            reports: Reports::new(round.clone(), cutoff, me, pool.blocks_to_drain()),
            pool,
            early: Early::default(),
            changes: ChangePool::default(),
            relay: Relay::default(),
            saver: Saver::default(),
            prune: Timer::default(),
            has_overflowed: false,
            behind_ms: 0,
            least_ahead_ms: 0,
            has_watched_clock: false,
            proposed_late: Vec::new(),
            doubted: None,
        }
    }

    /// Changes what is known of extensions. If that moves the cutoff, the drain starts afresh.
    pub(super) fn update_extensions(&mut self, update: impl FnOnce(&mut Extensions)) {
        update(&mut self.extensions);
        let Some(at_ms) = self.extensions.complete().map(|extension| extension.cutoff_ms) else {
            return;
        };
        if at_ms <= self.cutoff.at_ms {
            return;
        }
        tracing::info!(cutoff_ms = at_ms, "a majority of the servers has extended the cutoff");
        // Lists and reports about the earlier cutoff say nothing of ballots that come before the new one.
        let (round, cutoff) = (&self.round, Cutoff { at_ms, ..self.cutoff });
        self.holdings = Holdings::new(round.clone(), cutoff, self.pool.capacity());
        self.reports = Reports::new(round.clone(), cutoff, self.me, self.pool.blocks_to_drain());
        self.saver.restart_lists();
        self.outage.restart_wait();
        self.proposed_late.clear();
        self.has_overflowed = false;
        self.relay.send_consents_now();
        self.cutoff = cutoff;
    }

    /// The later cutoff that this node, if it is a server, has cause to sign by itself.
    pub(super) fn rung_wanted(&self, now_ms: u64) -> Option<u64> {
        self.round.as_server(self.me)?;
        self.outage.rung_wanted(self.round.manifest().times, self.cutoff.at_ms, now_ms)
    }

    /// Whether this server has consented, or may be about to, to a later cutoff that is still ahead.
    pub(super) fn wants_extension(&self, now_ms: u64) -> bool {
        let Some(me) = self.round.as_server(self.me) else { return false };
        self.rung_wanted(now_ms).is_some()
            || self.outage.is_waking(now_ms)
            || self.extensions.incomplete_of(me).any(|ms| ms > now_ms)
    }

    /// Whether this server neither proposes the seal nor votes for it, so that other signers can return.
    pub(super) fn holds_back_seal(&self, now_ms: u64) -> bool {
        // Others that are about to hear of shared trouble have not yet reported that they want an extension.
        let is_possible = self.reports.extension_is_possible(now_ms)
            || self.outage.is_trouble_shared(&self.round, self.cutoff.at_ms);
        self.wants_extension(now_ms) && is_possible && !self.outage.has_waited(self.hold_ms(now_ms))
    }

    /// For how long this server waits for other signers. They may be long in coming after an outage of the board,
    /// or when operators are at work.
    fn hold_ms(&self, now_ms: u64) -> u64 {
        let times = self.round.manifest().times;
        let is_by_hand = |ms| !is_rung(times, ms) || self.operators_cutoffs_ms.contains(&ms);
        let has_signed_by_hand = self.round.as_server(self.me).is_some_and(|me| {
            self.extensions.incomplete_of(me).any(|ms| ms > now_ms && is_by_hand(ms))
        });
        let is_patient = has_signed_by_hand
            || self.outage.is_waking(now_ms)
            || !self.outage.has_board_kept_quorum(times, self.cutoff.at_ms, now_ms);
        if is_patient { HOLD_MS } else { SHORT_HOLD_MS }
    }

    /// Whether a seal would fail for the servers that hold back. A leader then proposes none, since each view that
    /// fails lengthens the timeouts of the next. It believes them for no longer than an honest server holds back.
    pub(super) fn is_seal_held_back(&self, now_ms: u64) -> bool {
        self.reports.is_seal_held_back(now_ms) && !self.outage.has_waited(HOLD_MS)
    }

    /// Notes that a relayed submission could not be kept. An honest server can overfill its queue here if this
    /// node lags behind the board. The loss matters only near the cutoff: what was relayed earlier is relayed
    /// again in the drain.
    pub(super) fn note_overflow(&mut self, arrived_ms: u64) {
        let from_ms = self.cutoff.at_ms.saturating_sub(self.cutoff.tolerance_ms);
        self.has_overflowed |= (from_ms..=self.cutoff.propose_by_ms()).contains(&arrived_ms);
    }

    /// Learns of an extension that is in a block, final or not.
    pub(super) fn follow(&mut self, board: &Progress) {
        if let Some(extension) = board.extensions().last() {
            self.update_extensions(|extensions| extensions.adopt(extension));
        }
    }

    /// Frees the memory of all that is of no use after the seal.
    pub(super) fn close(&mut self, state: &State) {
        let is_left_out =
            |pooled: &&Pooled| state.refusal(&pooled.submission) == Some(Reason::Closed);
        let left_out = self.pool.accepted().filter(is_left_out).count();
        if left_out > 0 && state.progress().seal().is_some() {
            tracing::warn!(
                left_out,
                "the board sealed without ballots that this server had accepted"
            );
        }
        let extensions = std::mem::take(&mut self.extensions);
        *self = Self { cutoff: self.cutoff, extensions, ..Self::new(&self.round, self.me) };
    }

    /// Whether a voter may approve a submission that it sees at `now_ms`, on a board with this `cutoff`.
    /// An extension lets nothing in before it is on that board, since the seal may still win.
    pub(super) fn is_in_time(&self, submission: Digest, cutoff: Cutoff, now_ms: u64) -> bool {
        let by_ms = cutoff.approve_by_ms();
        now_ms <= by_ms
            || self.pool.get(submission).is_some_and(|pooled| pooled.held_ms <= by_ms)
            || self.holdings.was_echoed_by(submission, by_ms)
            || (cutoff == self.cutoff && self.holdings.is_attested(submission))
    }
}
