//! What a node sends about undecided submissions, and when it sends it again.

use parmix_crypto::Digest;
use parmix_protocol::{Round, Submission, chain::NodeId};

use super::pool::Pool;
use crate::{
    drain::{
        Cutoff,
        holdings::{HeldList, Holdings},
        reports::{Drained, Report},
    },
    gossip::{Gossip, Outgoing},
};

/// Before the cutoff, a server relays again what it accepted and is still in no block, this often.
const RELAY_AGAIN_MS: u64 = 2000;
/// In the drain, a node sends its whole list again this often, for nodes that were away.
const LIST_AGAIN_MS: u64 = 1000;
/// While no block becomes final, that pause may grow to this much for each digest that was last repeated. That is
/// 8 kB a second for each peer.
const MAX_PAUSE_MS_PER_DIGEST: u64 = 4;
const REPORT_AGAIN_MS: u64 = 100;
const CONSENTS_AGAIN_MS: u64 = 250;
/// With a tiny tolerance, δ/2 would be too short a pause between echoes.
const MIN_ECHO_AGAIN_MS: u64 = 50;

/// Says when a periodic action is next due.
#[derive(Default)]
pub(super) struct Timer(Option<u64>);

impl Timer {
    /// True the first time, and then once in every `interval_ms`.
    pub(super) fn is_due(&mut self, now_ms: u64, interval_ms: u64) -> bool {
        let due = self.0.is_none_or(|last_ms| now_ms.abs_diff(last_ms) >= interval_ms);
        if due {
            self.0 = Some(now_ms);
        }
        due
    }
}

#[derive(Default)]
pub(super) struct Relay {
    just_accepted: Vec<Submission>,
    relay_again: Timer,
    /// The pool's submissions below this number have been listed.
    listed: u64,
    list_again: Timer,
    /// The board's height at the last listing, and when it was first seen there.
    height_since_ms: Option<(u64, u64)>,
    /// How many digests the last repeat of the lists held.
    repeated: u64,
    proofs_sent: usize,
    /// The pool's submissions below this number have been echoed.
    echoed: u64,
    echo_again: Timer,
    consents_again: Timer,
    reported: Option<(Drained, bool)>,
    report_again: Timer,
}

impl Relay {
    pub(super) fn push(&mut self, submission: &Submission) {
        self.just_accepted.push(submission.clone());
    }

    /// What this server has accepted since the last call, for every node.
    pub(super) fn just_accepted(&mut self) -> Vec<Outgoing> {
        let submissions = std::mem::take(&mut self.just_accepted);
        Outgoing::of_submissions(None, Gossip::Submissions, &submissions)
    }

    /// What this server accepted a while ago, in case its first relay was lost.
    pub(super) fn overdue(&mut self, pool: &Pool, now_ms: u64) -> Vec<Outgoing> {
        // With a backlog, old submissions are queued and not lost, and relaying them again would add to the
        // load.
        if pool.has_backlog() || !self.relay_again.is_due(now_ms, RELAY_AGAIN_MS) {
            return Vec::new();
        }
        let old =
            pool.accepted().filter(|pooled| now_ms.abs_diff(pooled.held_ms) >= RELAY_AGAIN_MS / 2);
        Outgoing::of_submissions(None, Gossip::Submissions, old.map(|pooled| &pooled.submission))
    }

    /// The digests for this node's next lists, of what it held by `by_ms`, and whether they repeat all the earlier ones.
    pub(super) fn unlisted(
        &mut self,
        pool: &Pool,
        by_ms: u64,
        height: u64,
        now_ms: u64,
    ) -> (Vec<Digest>, bool) {
        let pause_ms = self.list_pause_ms(height, now_ms);
        let again = self.list_again.is_due(now_ms, pause_ms);
        let from = std::mem::replace(&mut self.listed, pool.next_number());
        let new = pool.since(if again { 0 } else { from }).map(|(_, pooled)| pooled);
        let in_time = new.filter(|pooled| pooled.held_ms <= by_ms);
        (in_time.map(|pooled| pooled.submission.digest()).collect(), again)
    }

    /// The pause between two repeats of the lists. Long lists can fill the links and so stop the board, and then no
    /// list ever gets shorter. So while the board stands still, each pause is as long as all those before it.
    fn list_pause_ms(&mut self, height: u64, now_ms: u64) -> u64 {
        let unchanged = self.height_since_ms.filter(|&(seen, _)| seen == height);
        let (_, since_ms) = *self.height_since_ms.insert(unchanged.unwrap_or((height, now_ms)));
        let stalled_ms = now_ms.saturating_sub(since_ms);
        (stalled_ms / 2).min(self.repeated * MAX_PAUSE_MS_PER_DIGEST).max(LIST_AGAIN_MS)
    }

    /// Notes how much a repeat of the lists came to, with those of other nodes that it passes on.
    pub(super) fn note_repeated(&mut self, lists: &[HeldList]) {
        self.repeated = lists.iter().map(|list| list.submissions.len() as u64).sum();
    }

    /// Counts the times that this node passes on others' lists, so that each list has its turn.
    pub(super) fn next_proof(&mut self) -> usize {
        self.proofs_sent += 1;
        self.proofs_sent
    }

    /// Every submission that this node may propose, for each peer that has not listed it.
    ///
    /// This starts at C + δ/2. By then a healthy board has decided nearly everything, and the peers'
    /// lists have arrived, so little is sent.
    pub(super) fn echoes(
        &mut self,
        peers: impl Iterator<Item = NodeId>,
        (pool, holdings): (&Pool, &Holdings),
        cutoff: Cutoff,
        now_ms: u64,
    ) -> Vec<Outgoing> {
        let pause_ms = cutoff.delta_ms() / 2;
        if !(cutoff.at_ms + pause_ms..cutoff.approve_by_ms()).contains(&now_ms) {
            return Vec::new();
        }
        let again = self.echo_again.is_due(now_ms, pause_ms.max(MIN_ECHO_AGAIN_MS));
        let from = std::mem::replace(&mut self.echoed, pool.next_number());
        let (mut accepted, mut others) = (Vec::new(), Vec::new());
        for (number, pooled) in pool.since(if again { 0 } else { from }) {
            if pooled.held_ms > cutoff.propose_by_ms() {
                continue;
            }
            // Peers pool what this server accepted, so that they can propose it. Of the rest they need only know.
            if pool.is_accepted(number) {
                accepted.push(&pooled.submission);
            } else {
                others.push(&pooled.submission);
            }
        }
        let mut outgoing = Vec::new();
        for peer in peers {
            let lacks =
                |submission: &&Submission| !holdings.is_listed_by(submission.digest(), peer);
            let (accepted, others) = (accepted.iter().copied(), others.iter().copied());
            outgoing.extend(Outgoing::of_submissions(
                Some(peer),
                Gossip::Submissions,
                accepted.filter(lacks),
            ));
            outgoing.extend(Outgoing::of_submissions(
                Some(peer),
                Gossip::Echo,
                others.filter(lacks),
            ));
        }
        outgoing
    }

    /// Makes the consents due at the next tick, since an extension may be in a race with the seal.
    pub(super) fn send_consents_now(&mut self) {
        self.consents_again = Timer::default();
    }

    /// Whether to send the consents to an extension. They also go before each report, so that a
    /// leader that hears the report has heard of them.
    pub(super) fn consents_are_due(&mut self, with_report: bool, now_ms: u64) -> bool {
        self.consents_again.is_due(now_ms, CONSENTS_AGAIN_MS) || with_report
    }

    /// This node's report, if it has changed or is due again.
    pub(super) fn report(
        &mut self,
        round: &Round,
        report: Report,
        now_ms: u64,
    ) -> Option<Outgoing> {
        let again = self.report_again.is_due(now_ms, round.spread_ms(REPORT_AGAIN_MS));
        let news = (report.drained, report.holds_back);
        let changed = self.reported.replace(news) != Some(news);
        (again || changed).then(|| Outgoing::to_all(Gossip::Report(report)))
    }
}
