//! What a node sends about undecided submissions, and when it sends it again.
//!
//! A submission's first relay is never held up, and near the cutoff no server's is. Every other copy is rationed,
//! since copies that fill a link stop the board, and then ever more of them fall due.

use std::collections::{BTreeMap, HashSet};

use parmix_crypto::Digest;
use parmix_protocol::{Round, Submission, chain::NodeId};

use super::pool::{Pool, Pooled};
use crate::{
    drain::{
        Cutoff,
        holdings::{HeldList, Holdings},
        pulse::PULSE_MS,
        reports::{Drained, Report},
    },
    gossip::{Gossip, Outgoing},
};

/// Before the cutoff, a server relays again what it accepted and is still in no block, this often.
const RELAY_AGAIN_MS: u64 = 2000;
/// The most that it relays again each time. For ten peers that is 0.7 Mbit/s.
const MAX_RELAYED_AGAIN_BYTES: usize = 1 << 14;
/// From this long before the cutoff, a server relays all that it has accepted, whoever else has.
const LAST_CALL_MS: u64 = 5000;
/// The most that a peer is sent in each δ/2 of the drain, besides one copy of what this server accepted. For ten peers
/// and the default δ, that is 21 Mbit/s.
const MAX_ECHO_BYTES: usize = 1 << 16;
/// In the drain, a node sends its whole list again this often, for nodes that were away.
const LIST_AGAIN_MS: u64 = 1000;
/// While no block becomes final, that pause may grow to this much for each digest that was last repeated. That is
/// 8 kB a second for each peer.
const MAX_PAUSE_MS_PER_DIGEST: u64 = 4;
/// However well the board runs, the lists are repeated no faster than this. For ten peers that is 20 Mbit/s.
const MAX_DIGESTS_REPEATED_PER_MS: u64 = 8;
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
    /// The cutoff before which this server has relayed all that it had accepted.
    last_call_for_ms: Option<u64>,
    relay_again: Timer,
    /// The next repeat begins at this number in the pool, so that each submission has its turn.
    repeat_from: u64,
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
    /// The cutoff that those echoes were for.
    echoed_for_ms: Option<u64>,
    echo_again: Timer,
    /// What each peer may still be sent until the echoes are next repeated.
    echo_room: BTreeMap<NodeId, usize>,
    /// The submissions that some peer lacked, and that its ration had no room for.
    unechoed: HashSet<Digest>,
    consents_again: Timer,
    pulse_again: Timer,
    reported: Option<(Drained, bool)>,
    report_again: Timer,
}

impl Relay {
    pub(super) fn push(&mut self, submission: &Submission) {
        self.just_accepted.push(submission.clone());
    }

    /// What this server has accepted since the last call, for every node. `cutoff_ms` is the board's, since an
    /// extension that is not on it may yet lose to the seal.
    pub(super) fn just_accepted(
        &mut self,
        pool: &Pool,
        cutoff_ms: u64,
        now_ms: u64,
    ) -> Vec<Outgoing> {
        let mut submissions = std::mem::take(&mut self.just_accepted);
        if now_ms + LAST_CALL_MS < cutoff_ms {
            self.last_call_for_ms = None;
            // A member who waits asks one server after another, and all would relay the same ballot.
            if pool
                .accepted()
                .next()
                .is_some_and(|oldest| has_waited(oldest, RELAY_AGAIN_MS, now_ms))
            {
                submissions.retain(|submission| !pool.was_relayed_here(submission));
            }
        } else if self.last_call_for_ms.replace(cutoff_ms) != Some(cutoff_ms) {
            // A peer that relayed a ballot here may be a liar, and have sent it to nobody else.
            submissions = pool.accepted().map(|pooled| pooled.submission.clone()).collect();
        }
        Outgoing::of_submissions(None, Gossip::Submissions, &submissions)
    }

    /// Some of what this server accepted a while ago, in case its first relay was lost.
    pub(super) fn overdue(&mut self, pool: &Pool, now_ms: u64) -> Vec<Outgoing> {
        // With a backlog, old submissions are queued and not lost, and relaying them again would add to the
        // load.
        if pool.has_backlog() || !self.relay_again.is_due(now_ms, RELAY_AGAIN_MS) {
            return Vec::new();
        }
        let from = self.repeat_from;
        let before = pool.since(0).take_while(|&(number, _)| number < from);
        let (mut submissions, mut bytes) = (Vec::new(), 0);
        for (number, pooled) in pool.since(from).chain(before) {
            if bytes >= MAX_RELAYED_AGAIN_BYTES {
                break;
            }
            if pool.is_accepted(number) && has_waited(pooled, RELAY_AGAIN_MS / 2, now_ms) {
                submissions.push(&pooled.submission);
                bytes += pooled.submission.bytes().len();
                self.repeat_from = number + 1;
            }
        }
        Outgoing::of_submissions(None, Gossip::Submissions, submissions)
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
        let least_ms = LIST_AGAIN_MS.max(self.repeated / MAX_DIGESTS_REPEATED_PER_MS);
        (stalled_ms / 2).min(self.repeated * MAX_PAUSE_MS_PER_DIGEST).max(least_ms)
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

    /// The submissions that this node may propose, for each peer that has not listed them, as far as its ration goes.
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
        let new_from = std::mem::replace(&mut self.echoed, pool.next_number());
        let is_first = self.echoed_for_ms.replace(cutoff.at_ms) != Some(cutoff.at_ms);
        if is_first {
            self.unechoed.clear();
        }
        if again || is_first {
            self.echo_room.clear();
        } else if new_from == pool.next_number() {
            return Vec::new();
        }
        // The queues take turns, so that a liar's hoard does not use up a ration.
        let (mut due, mut seen) = (Vec::new(), HashSet::new());
        for submission in pool.in_rotation(|pooled| pooled.held_ms <= cutoff.propose_by_ms()) {
            let Some(number) = pool.number_of(submission) else { continue };
            let is_new = is_first || number >= new_from;
            if (again || is_new) && seen.insert(number) {
                due.push((submission, pool.is_accepted(number), is_new));
            }
        }
        let mut outgoing = Vec::new();
        for peer in peers {
            let room = self.echo_room.entry(peer).or_insert(MAX_ECHO_BYTES);
            let (mut accepted, mut others) = (Vec::new(), Vec::new());
            for &(submission, is_accepted, is_new) in &due {
                if holdings.is_listed_by(submission.digest(), peer) {
                    continue;
                }
                // The first relay may have been lost, and then a ballot that this server accepted depends on this one.
                let is_owed = is_accepted && is_new;
                if !is_owed && *room == 0 {
                    if is_new {
                        self.unechoed.insert(submission.digest());
                    }
                    continue;
                }
                if !is_owed {
                    *room = room.saturating_sub(submission.bytes().len());
                }
                // Peers pool what this server accepted, so that they can propose it. Of the rest they need only know.
                if is_accepted { accepted.push(submission) } else { others.push(submission) }
            }
            outgoing.extend(Outgoing::of_submissions(Some(peer), Gossip::Submissions, accepted));
            outgoing.extend(Outgoing::of_submissions(Some(peer), Gossip::Echo, others));
        }
        outgoing
    }

    /// Whether some peer that lacked this submission was not sent it, and so would refuse a block with it.
    pub(super) fn is_unechoed(&self, submission: Digest) -> bool {
        self.unechoed.contains(&submission)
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

    pub(super) fn pulse_is_due(&mut self, round: &Round, now_ms: u64) -> bool {
        self.pulse_again.is_due(now_ms, round.spread_ms(PULSE_MS))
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

fn has_waited(pooled: &Pooled, wait_ms: u64, now_ms: u64) -> bool {
    now_ms.abs_diff(pooled.held_ms) >= wait_ms
}
