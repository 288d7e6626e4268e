//! What a node does with the gossip of its peers.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bytes::Bytes;
use parmix_crypto::MemberId;
use parmix_protocol::{Signed, Statement, Submission, chain::NodeId};
use rayon::prelude::*;

use super::{Given, Ledger, pool::QueueId};
use crate::closing::Word;

/// A submission that a server relayed, and that is not in the pool yet.
struct Unchecked {
    queue_id: QueueId,
    submission: Submission,
}

impl Ledger {
    /// Checks and pools statements, and returns whether all are authentic. If not, none is pooled.
    pub(crate) fn hear_statements(&self, from: NodeId, all: &[Signed<Statement>]) -> bool {
        let new = {
            let pool = self.statements.lock();
            Vec::from_iter(all.iter().filter(|signed| !pool.contains(signed)))
        };
        let are_authentic = Signed::are_authentic(&new, &self.round);
        let authentic = new.into_iter().filter(|_| are_authentic);
        self.pool_statements(authentic.map(|it| (it.clone(), from == it.server.into())));
        are_authentic
    }

    /// Takes servers' words. Returns whether an honest node could have sent them.
    pub(crate) fn hear_words(&self, words: Vec<Signed<Word>>) -> bool {
        if words.len() > self.round.threshold() {
            return false;
        }
        for word in words {
            if !self.intake.lock().closing.lacks_word(&word) {
                continue;
            }
            if word.check(&self.round).is_err() {
                return false;
            }
            self.intake.lock().closing.add_word(word);
        }
        true
    }

    /// Takes the concatenated submissions that peers have relayed, and returns those who sent what no honest node
    /// would.
    ///
    /// All are checked together, which costs less the more there are. In the closing period several servers
    /// relay each submission, and it is checked once. What members have `given` this server joins the check, and gets
    /// its admission unless one of those is forged.
    pub(crate) fn hear_submissions(
        &self,
        messages: &[(NodeId, Vec<u8>)],
        given: &mut [Given],
        now_ms: u64,
    ) -> BTreeSet<NodeId> {
        let (mut liars, mut unchecked) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        let mut planned = HashSet::new();
        for (from, bytes) in messages {
            let of_sender = unchecked.entry(*from).or_default();
            if self.sort_out(*from, bytes, of_sender, &mut planned).is_none() {
                liars.insert(*from);
            }
        }
        let relayed = || unchecked.values().flatten().map(|it| &it.submission);
        let joined = Vec::from_iter(given.iter_mut().filter(|it| self.needs_check(&it.submission)));
        let all_are_authentic =
            self.are_authentic(relayed().chain(joined.iter().map(|it| &it.submission)));
        let peers_are_honest =
            all_are_authentic || (!joined.is_empty() && self.are_authentic(relayed()));
        if let Some(me) = self.round.as_server(self.me).filter(|_| all_are_authentic) {
            for Given { submission, arrived_ms, admission } in joined {
                *admission =
                    Some(self.admit_authentic(QueueId::Server(me), submission, *arrived_ms));
            }
        }
        if !peers_are_honest {
            // There is a forgery among them. Checking each peer's submissions apart finds the sender, and none
            // of that peer's is pooled.
            let forged = unchecked.extract_if(.., |_, sent| {
                !self.are_authentic(sent.iter().map(|it| &it.submission))
            });
            // A check that failed on this node's own roll says nothing about the peer.
            liars.extend(forged.filter(|_| self.roll.is_readable()).map(|(peer, _)| peer));
        }
        let state = self.state.read();
        // A block may have decided some during the check.
        let is_open = |unchecked: &Unchecked| state.refusal(&unchecked.submission).is_none();
        let checked = Vec::from_iter(unchecked.values().flatten().map(|it| (it, is_open(it))));
        let pool = &mut self.intake.lock().pool;
        for (Unchecked { queue_id, submission }, is_open) in checked {
            self.attending.note_ballot(submission.member(), false, now_ms);
            if is_open {
                pool.insert(*queue_id, submission);
            }
        }
        liars
    }

    /// Adds to `unchecked`, which is all from the same peer, the submissions in `bytes` that are worth
    /// a check: one for each queue and member. Returns `None` if the message is malformed.
    fn sort_out(
        &self,
        from: NodeId,
        bytes: &[u8],
        unchecked: &mut Vec<Unchecked>,
        planned: &mut HashSet<(QueueId, MemberId)>,
    ) -> Option<()> {
        let queue_id = QueueId::Server(self.round.as_server(from)?);
        // Each is copied, or one that waits long would keep its whole message in memory.
        let copies = bytes.chunks(Submission::len(&self.round)).map(Bytes::copy_from_slice);
        let mut submissions: Vec<_> =
            Submission::parse_each(&self.round, copies.collect()).collect::<Result<_, _>>().ok()?;

        let state = self.state.read();
        let board = state.progress();
        submissions.retain(|submission| {
            // An honest server that is a block ahead relays what cannot be checked here yet. It will do so again.
            let is_early = board.key().is_none() || board.credentials().is_early(submission);
            !is_early && state.refusal(submission).is_none()
        });
        let mut intake = self.intake.lock();
        for submission in submissions {
            let is_first_of_member = unchecked.len() < intake.pool.room(queue_id)
                && !intake.pool.has_member(queue_id, submission.member())
                && planned.insert((queue_id, submission.member()));
            if !is_first_of_member {
                continue;
            }
            if intake.pool.contains(&submission) {
                // It is in another queue, and so has been checked.
                intake.pool.insert(queue_id, &submission);
            } else {
                unchecked.push(Unchecked { queue_id, submission });
            }
        }
        Some(())
    }

    fn are_authentic<'a>(&self, all: impl Iterator<Item = &'a Submission>) -> bool {
        // The snapshot may lack keys that the state had when these were sorted out.
        let (progress, mut seen) = (self.state.read().progress().clone(), HashSet::new());
        let distinct = Vec::from_iter(all.filter(|submission| seen.insert(submission.digest())));
        self.roll.prefetch(distinct.iter().map(|submission| submission.member()));
        let parts = distinct.par_chunks(Submission::CHECKED_TOGETHER);
        parts.all(|part| Submission::are_authentic(part, &self.roll, &progress))
    }
}
