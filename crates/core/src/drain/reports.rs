//! When to seal. From the cutoff on, each node reports how far it has drained.
//!
//! A leader asks for more than a voter does. Liars can report to the leader alone, and its seal must
//! find a quorum all the same.
//!
//! | | a leader proposes the seal if | a voter approves it if |
//! |---|---|---|
//! | all is well | every server reports [`Drained::Own`], before C + δ | the same, before C + 2δ |
//! | some nodes are silent | a quorum reports [`Drained::All`], and no other node is still at it | q − T nodes report that |
//! | nothing else works | its grace has run out twice | its grace has run out |
//!
//! Any q − T nodes include a member of every quorum, since 2q − n > T. So if a quorum of honest nodes
//! holds a submission by C + δ, no seal passes without it until the grace is over. The grace is counted
//! in final blocks, and is long enough for honest leaders to empty any honest server's queue.
//! The network may let only empty blocks through, for as long as it likes. So the grace never runs out at a
//! node that still has a submission which every honest voter would approve.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::ServerId;
use parmix_protocol::{Round, chain::NodeId};

use super::Cutoff;

/// A report that has not been repeated for this long no longer counts.
const REPORT_LIFETIME_MS: u64 = 2000;
/// The grace lasts at least this long, however fast blocks come. A leader also waits this long for
/// nodes outside the quorum that are still draining.
const MIN_GRACE_MS: u64 = 5000;

/// How far a node has drained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Drained {
    /// Its clock has passed the cutoff, but submissions that it accepted are undecided.
    No,
    /// Every submission that it accepted from a member is decided, and it accepts no more.
    Own,
    /// As [`Drained::Own`], and every submission that the node held by C + δ is decided too, or its grace is
    /// over.
    All,
}

/// A node's report. The link that carries it authenticates the node and the round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The cutoff that it concerns.
    pub cutoff_ms: u64,
    /// How far the node has drained.
    pub drained: Drained,
    /// Whether it is a server that consents to a later cutoff.
    pub wants_extension: bool,
    /// Whether for that reason it would not vote for the seal now.
    pub holds_back: bool,
}

/// The reports on one cutoff, this node's own included.
pub(crate) struct Reports {
    round: Arc<Round>,
    cutoff: Cutoff,
    me: NodeId,
    grace_blocks: u64,
    /// Each node's latest report, and when it came.
    heard: BTreeMap<NodeId, (Report, u64)>,
    own: Option<OwnDrain>,
}

struct OwnDrain {
    drained: Drained,
    /// When the grace starts: 2δ after this node began to drain.
    grace_from_ms: u64,
    /// The height of the board at that time.
    grace_from_height: Option<u64>,
    /// How many whole grace periods have passed.
    graces: u64,
    /// True if the grace period is over, but a submission that a quorum listed is still pending.
    is_in_overtime: bool,
}

impl Reports {
    /// `honest_blocks` is how many blocks of honest leaders it takes to empty an honest server's queue.
    pub(crate) fn new(round: Arc<Round>, cutoff: Cutoff, me: NodeId, honest_blocks: usize) -> Self {
        let nodes = round.manifest().node_count();
        let honest = nodes + 1 - round.threshold();
        // Liars lead their share of the views, and one more rotation allows for where it starts.
        let grace_blocks = ((honest_blocks * nodes).div_ceil(honest) + nodes) as u64;
        Self { round, cutoff, me, grace_blocks, heard: BTreeMap::new(), own: None }
    }

    /// Takes a peer's report.
    pub(crate) fn hear(&mut self, from: NodeId, report: Report, now_ms: u64) {
        if report.cutoff_ms == self.cutoff.at_ms {
            self.heard.insert(from, (report, now_ms));
        }
    }

    /// Notes how far this node has drained, with the board at `height`, and returns its report.
    /// `has_listed_submission` says that it may still propose a submission that a quorum has listed.
    pub(crate) fn update_own(
        &mut self,
        drained: Drained,
        has_listed_submission: bool,
        (wants_extension, holds_back): (bool, bool),
        height: u64,
        now_ms: u64,
    ) -> Report {
        let grace_from_ms = now_ms + self.cutoff.tolerance_ms;
        let begun = OwnDrain {
            drained,
            grace_from_ms,
            grace_from_height: None,
            graces: 0,
            is_in_overtime: false,
        };
        let own = self.own.get_or_insert(begun);
        if let Some(waited_ms) = now_ms.checked_sub(own.grace_from_ms) {
            let blocks = height - *own.grace_from_height.get_or_insert(height);
            own.graces = (blocks / self.grace_blocks).min(waited_ms / MIN_GRACE_MS);
            own.is_in_overtime = has_listed_submission && own.graces > 0;
            // Every honest voter would approve that submission, so no number of empty blocks may seal it out.
            if has_listed_submission {
                own.graces = 0;
            }
        }
        own.drained = if own.graces > 0 { Drained::All } else { own.drained.max(drained) };
        let (cutoff_ms, drained) = (self.cutoff.at_ms, own.drained);
        let report = Report { cutoff_ms, drained, wants_extension, holds_back };
        self.heard.insert(self.me, (report, now_ms));
        report
    }

    /// Takes back this node's report, because its clock has been set back to before the cutoff.
    pub(crate) fn withdraw_own(&mut self) {
        self.own = None;
        self.heard.remove(&self.me);
    }

    /// What this node has reported, if it has begun to drain.
    pub(crate) fn own(&self) -> Option<Drained> {
        self.own.as_ref().map(|own| own.drained)
    }

    /// Whether a submission that a quorum has listed is still waiting after all the blocks of a grace.
    pub(crate) fn is_in_overtime(&self) -> bool {
        self.own.as_ref().is_some_and(|own| own.is_in_overtime)
    }

    /// Whether `node` has reported lately.
    pub(crate) fn hears(&self, node: NodeId, now_ms: u64) -> bool {
        self.of(node, now_ms).is_some()
    }

    /// Whether a quorum has reported lately, this node included.
    pub(crate) fn hears_a_quorum(&self, now_ms: u64) -> bool {
        self.count(Drained::No, now_ms) >= self.round.committee().quorum()
    }

    /// Whether more than T other nodes say that the cutoff has passed, so that an honest one does.
    pub(crate) fn others_have_passed_cutoff(&self, now_ms: u64) -> bool {
        let others = self.round.nodes().filter(|&node| node != self.me && self.hears(node, now_ms));
        others.count() >= self.round.threshold()
    }

    /// Whether the servers that want an extension, with those that are not heard, are a majority.
    pub(crate) fn extension_is_possible(&self, now_ms: u64) -> bool {
        let may_sign = |&server: &ServerId| {
            self.report_of(server.into(), now_ms).is_none_or(|report| report.wants_extension)
        };
        self.round.servers().filter(may_sign).count() >= self.round.majority()
    }

    /// Whether any node says that it wants an extension.
    pub(crate) fn extension_is_wanted(&self, now_ms: u64) -> bool {
        let mut reports = self.round.nodes().filter_map(|node| self.report_of(node, now_ms));
        reports.any(|report| report.wants_extension)
    }

    /// Whether some servers hold back their votes for the seal, and too few other nodes report to make a quorum.
    pub(crate) fn is_seal_held_back(&self, now_ms: u64) -> bool {
        let (mut holding, mut willing) = (0, 0);
        for node in self.round.nodes() {
            match self.report_of(node, now_ms) {
                Some(report) if report.holds_back => holding += 1,
                Some(_) => willing += 1,
                None => {}
            }
        }
        holding > 0 && willing < self.round.committee().quorum()
    }

    /// Whether a leader may propose the seal, by the table in this module's documentation.
    pub(crate) fn may_propose_seal(&self, now_ms: u64) -> bool {
        let Some(own) = self.own.as_ref().filter(|_| now_ms >= self.cutoff.at_ms) else {
            return false;
        };
        let drained = self.count(Drained::All, now_ms);
        // Every report is at least `No`, so this counts all the nodes that report.
        let reporting = self.count(Drained::No, now_ms);
        let waited_for_others = now_ms >= own.grace_from_ms + MIN_GRACE_MS
            || (now_ms >= own.grace_from_ms && drained == reporting)
            || self.all_servers(Drained::All, now_ms);
        (now_ms < self.cutoff.propose_by_ms() && self.all_servers(Drained::Own, now_ms))
            || (drained >= self.round.committee().quorum() && waited_for_others)
            || own.graces >= 2
    }

    /// Whether a voter may approve the seal, by the table in this module's documentation.
    pub(crate) fn may_approve_seal(&self, now_ms: u64) -> bool {
        // This is q − T.
        let enough = self.round.committee().quorum() + 1 - self.round.threshold();
        (now_ms < self.cutoff.approve_by_ms() && self.all_servers(Drained::Own, now_ms))
            || self.count(Drained::All, now_ms) >= enough
            || self.own.as_ref().is_some_and(|own| own.graces >= 1)
    }

    fn report_of(&self, node: NodeId, now_ms: u64) -> Option<Report> {
        let &(report, heard_ms) = self.heard.get(&node)?;
        (now_ms.abs_diff(heard_ms) < REPORT_LIFETIME_MS).then_some(report)
    }

    fn of(&self, node: NodeId, now_ms: u64) -> Option<Drained> {
        self.report_of(node, now_ms).map(|report| report.drained)
    }

    fn count(&self, at_least: Drained, now_ms: u64) -> usize {
        self.round.nodes().filter(|&node| self.of(node, now_ms) >= Some(at_least)).count()
    }

    fn all_servers(&self, at_least: Drained, now_ms: u64) -> bool {
        self.round.servers().all(|server| self.of(server.into(), now_ms) >= Some(at_least))
    }
}
