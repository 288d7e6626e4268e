//! What a node does with the gossip of its peers.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bytes::Bytes;
use parmix_crypto::MemberId;
use parmix_protocol::{Signed, Statement, Submission, chain::NodeId};
use rayon::prelude::*;

use super::{Ledger, intake::Intake, pool::QueueId};
use crate::{
    drain::{
        holdings::{Arrival, HeldList},
        pulse::Pulse,
        reports::Report,
    },
    gossip::{Gossip, Incoming},
};

/// A submission that a server relayed, and that is not in the pool yet.
struct Unchecked {
    queue_id: QueueId,
    submission: Submission,
    arrived_ms: u64,
}

impl Ledger {
    /// Checks and pools a statement. Returns whether it is authentic.
    pub(crate) fn hear_statement(&self, from: NodeId, signed: Signed<Statement>) -> bool {
        let authentic = signed.check(&self.round).is_ok();
        if authentic {
            let from_author = from == signed.server.into();
            self.pool_statement(signed, from_author);
        }
        authentic
    }

    /// Takes a peer's report on its drain.
    pub(crate) fn hear_report(&self, from: NodeId, report: Report, now_ms: u64) {
        self.intake.lock().reports.hear(from, report, now_ms);
    }

    /// Takes a peer's pulse.
    pub(crate) fn hear_pulse(&self, from: NodeId, pulse: Pulse, now_ms: u64) {
        let Intake { cutoff, outage, holdings, .. } = &mut *self.intake.lock();
        if pulse.cutoff_ms != cutoff.at_ms {
            return;
        }
        outage.hear_pulse(&self.round, from, pulse, now_ms);
        // The network can make a pulse late, but cannot make a slow clock look right.
        if pulse.trusts_stamps && pulse.clock_ms.saturating_add(cutoff.delta_ms()) >= now_ms {
            holdings.note_right_clock(from);
        }
    }

    /// Takes a list of held submissions. Returns whether it is authentic.
    pub(crate) fn hear_held(&self, from: NodeId, list: HeldList, now_ms: u64) -> bool {
        let authentic = list.is_authentic(&self.round);
        if authentic {
            let intake = &mut *self.intake.lock();
            let arrival = if now_ms <= intake.cutoff.approve_by_ms() {
                Arrival::InTime
            } else if from == list.node {
                Arrival::FromSigner
            } else {
                Arrival::Otherwise
            };
            intake.holdings.note_list(list, arrival);
        }
        authentic
    }

    /// Takes [`Gossip::Submissions`] and [`Gossip::Echo`] from any peers, and returns those who sent what
    /// no honest node would.
    ///
    /// All are checked together, which costs less the more there are. Near the cutoff several servers
    /// relay each submission, and it is checked once.
    pub(crate) fn hear_submissions(&self, messages: &[Incoming]) -> BTreeSet<NodeId> {
        let (mut liars, mut unchecked) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        let mut planned = HashSet::new();
        for message in messages {
            let of_sender = unchecked.entry(message.from).or_default();
            if self.sort_out(message, of_sender, &mut planned).is_none() {
                liars.insert(message.from);
            }
        }
        if !self.are_authentic(unchecked.values().flatten()) {
            // There is a forgery among them. Checking each peer's submissions apart finds the sender, and none
            // of that peer's is pooled.
            let forged = unchecked.extract_if(.., |_, sent| !self.are_authentic(sent.iter()));
            // A check that failed on this node's own roll says nothing about the peer.
            liars.extend(forged.filter(|_| self.roll.is_readable()).map(|(peer, _)| peer));
        }
        let (state, mut intake) = (self.state.read(), self.intake.lock());
        for Unchecked { queue_id, submission, arrived_ms } in unchecked.values().flatten() {
            // A block may have decided it during the check.
            if state.refusal(submission).is_none() {
                intake.pool.insert(*queue_id, submission, *arrived_ms);
            }
        }
        liars
    }

    /// Adds to `unchecked`, which is all from the same peer, the submissions of `message` that are worth
    /// a check: one for each queue and member. Returns `None` if the message is malformed.
    fn sort_out(
        &self,
        message: &Incoming,
        unchecked: &mut Vec<Unchecked>,
        planned: &mut HashSet<(QueueId, MemberId)>,
    ) -> Option<()> {
        let &Incoming { from, arrived_ms, ref gossip } = message;
        let (bytes, queue_id) = match gossip {
            Gossip::Submissions(bytes) => {
                (bytes, Some(QueueId::Server(self.round.as_server(from)?)))
            }
            Gossip::Echo(bytes) => (bytes, None),
            _ => return None,
        };
        // Each is copied, or one that waits long would keep its whole message in memory.
        let parse = |bytes| Submission::parse(&self.round, Bytes::copy_from_slice(bytes)).ok();
        let submissions: Vec<_> =
            bytes.chunks(Submission::len(&self.round)).map(parse).collect::<Option<_>>()?;

        let (state, mut intake) = (self.state.read(), self.intake.lock());
        // Without the key nothing can be checked, so the submissions count as echoes.
        let queue_id = queue_id.filter(|_| state.progress().key().is_some());
        for submission in submissions {
            if state.refusal(&submission).is_some() {
                continue;
            }
            let (member, digest) = (submission.member(), submission.digest());
            let Some(queue_id) = queue_id else {
                intake.holdings.note_echo(from, digest, arrived_ms);
                continue;
            };
            if state.progress().credentials().is_early(&submission) {
                intake.holdings.note_echo(from, digest, arrived_ms);
                if !intake.early.keep(from, submission, arrived_ms) {
                    intake.note_overflow(arrived_ms);
                }
                continue;
            }
            let has_room = unchecked.len() < intake.pool.room(queue_id);
            let is_first_of_member = has_room
                && intake.pool.of_member(queue_id, member).is_none()
                && planned.insert((queue_id, member));
            if !has_room {
                intake.note_overflow(arrived_ms);
            }
            if !is_first_of_member {
                // This node will not propose it, but has seen it in time and so may vote for it.
                intake.holdings.note_echo(from, digest, arrived_ms);
            } else if intake.pool.contains(&submission) {
                // It is in another queue, and so has been checked.
                intake.pool.insert(queue_id, &submission, arrived_ms);
            } else {
                unchecked.push(Unchecked { queue_id, submission, arrived_ms });
            }
        }
        Some(())
    }

    fn are_authentic<'a>(&self, unchecked: impl Iterator<Item = &'a Unchecked>) -> bool {
        // The snapshot may lack keys that the state had when these were sorted out.
        let (progress, mut seen) = (self.state.read().progress().clone(), HashSet::new());
        let all = unchecked.map(|unchecked| &unchecked.submission);
        let distinct = Vec::from_iter(all.filter(|submission| seen.insert(submission.digest())));
        let parts = distinct.par_chunks(Submission::CHECKED_TOGETHER);
        parts.all(|part| Submission::are_authentic(part, &self.roll, &progress))
    }
}
