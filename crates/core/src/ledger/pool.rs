//! Authentic submissions that wait for a block.
//!
//! Each server has a queue of the submissions that it says it accepted, and one more queue holds those
//! first seen in a proposed block. A queue has a quota, and at most one submission of each member. Leaders
//! take from all queues in rotation, so a liar's hoard delays an honest server's queue by a bounded
//! number of blocks. A member's rival submissions can wait side by side, in different queues.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use parmix_crypto::{Digest, MemberId, ServerId};
use parmix_protocol::{Round, State, Submission};
use smallvec::SmallVec;

/// A server answers "busy" once the undecided submissions that it accepted have so many bytes. With full comments
/// that is 12,000 of them, or a second of the busiest server's share of 50,000 a second.
const OWN_QUOTA_BYTES: usize = 4 << 20;
/// Other nodes allow a server's queue more, since they may learn of a final block later than that server does.
const PEER_QUOTA_BYTES: usize = 6 << 20;

/// How many submissions a queue takes.
#[derive(Clone, Copy, Debug)]
pub struct Quotas {
    /// A server's own queue.
    pub own: usize,
    /// Any other.
    pub peer: usize,
}

impl Quotas {
    /// Those of every node in `round`.
    pub fn of(round: &Round) -> Self {
        let len = Submission::len(round);
        Self { own: OWN_QUOTA_BYTES / len, peer: PEER_QUOTA_BYTES / len }
    }
}

/// The queue that a submission waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum QueueId {
    /// This server says that it accepted the submission from a member.
    Server(ServerId),
    /// The submission was first seen in a proposed block.
    Block,
}

pub(super) struct Pooled {
    pub(super) submission: Submission,
    /// When a member first gave it to this server, if one has, by this node's clock.
    pub(super) given_ms: Option<u64>,
    /// Whether this node has seen it in a valid proposal, and so knows that a leader has it.
    pub(super) was_proposed: bool,
}

/// All the queues. Submissions are numbered in the order in which they were pooled.
pub(super) struct Pool {
    own: Option<QueueId>,
    quotas: Quotas,
    next_number: u64,
    pooled: BTreeMap<u64, Pooled>,
    number_of: HashMap<Digest, u64>,
    queues: BTreeMap<QueueId, BTreeSet<u64>>,
    /// Each member's submissions, with their queues. Most members have one.
    of_member: HashMap<MemberId, SmallVec<[(QueueId, u64); 1]>>,
}

impl Pool {
    pub(super) fn new(round: &Round, me: Option<ServerId>) -> Self {
        Self {
            own: me.map(QueueId::Server),
            quotas: Quotas::of(round),
            next_number: 0,
            pooled: BTreeMap::new(),
            number_of: HashMap::new(),
            queues: BTreeMap::new(),
            of_member: HashMap::new(),
        }
    }

    pub(super) fn clear(&mut self) {
        (self.pooled, self.number_of, self.queues, self.of_member) = Default::default();
    }

    pub(super) fn len(&self) -> usize {
        self.pooled.len()
    }

    pub(super) fn get(&self, digest: Digest) -> Option<&Pooled> {
        self.pooled.get(self.number_of.get(&digest)?)
    }

    pub(super) fn contains(&self, submission: &Submission) -> bool {
        self.number_of.contains_key(&submission.digest())
    }

    fn number_of(&self, submission: &Submission) -> Option<u64> {
        self.number_of.get(&submission.digest()).copied()
    }

    fn places(&self, member: MemberId) -> &[(QueueId, u64)] {
        self.of_member.get(&member).map_or(&[], SmallVec::as_slice)
    }

    fn number_in(&self, queue_id: QueueId, member: MemberId) -> Option<u64> {
        self.places(member).iter().find(|(queue, _)| *queue == queue_id).map(|&(_, number)| number)
    }

    /// Whether a submission waits in the queue of another server.
    pub(super) fn was_relayed_here(&self, submission: &Submission) -> bool {
        let Some(number) = self.number_of(submission) else { return false };
        self.places(submission.member()).iter().any(|&(queue_id, queued)| {
            queued == number && queue_id != QueueId::Block && Some(queue_id) != self.own
        })
    }

    /// How many more submissions a queue takes.
    pub(super) fn room(&self, queue_id: QueueId) -> usize {
        let quota = if Some(queue_id) == self.own { self.quotas.own } else { self.quotas.peer };
        quota.saturating_sub(self.queues.get(&queue_id).map_or(0, BTreeSet::len))
    }

    /// The submission that `member` has in a queue.
    pub(super) fn of_member(&self, queue_id: QueueId, member: MemberId) -> Option<&Pooled> {
        self.pooled.get(&self.number_in(queue_id, member)?)
    }

    /// Adds an authentic submission to a queue. Returns false if the queue is full, or already has one
    /// of this member's.
    pub(super) fn insert(&mut self, queue_id: QueueId, submission: &Submission) -> bool {
        if self.room(queue_id) == 0 || self.of_member(queue_id, submission.member()).is_some() {
            return false;
        }
        let number = *self.number_of.entry(submission.digest()).or_insert(self.next_number);
        self.next_number = self.next_number.max(number + 1);
        let new = || Pooled { submission: submission.clone(), given_ms: None, was_proposed: false };
        self.pooled.entry(number).or_insert_with(new);
        self.queues.entry(queue_id).or_default().insert(number);
        self.of_member.entry(submission.member()).or_default().push((queue_id, number));
        true
    }

    /// Notes that a member has asked this server for a place on the board, and returns whether its own queue has a
    /// submission of theirs. The earliest time counts, even if the clock has been set back since.
    pub(super) fn note_given(&mut self, member: MemberId, clock_ms: u64) -> bool {
        let number = self.own.and_then(|own| self.number_in(own, member));
        let Some(pooled) = number.and_then(|number| self.pooled.get_mut(&number)) else {
            return false;
        };
        pooled.given_ms = Some(pooled.given_ms.map_or(clock_ms, |ms| ms.min(clock_ms)));
        true
    }

    pub(super) fn note_proposed(&mut self, submission: &Submission) {
        if let Some(pooled) = self.number_of(submission).and_then(|it| self.pooled.get_mut(&it)) {
            pooled.was_proposed = true;
        }
    }

    /// Any one of the submissions that a member has waiting.
    pub(super) fn any_of(&self, member: MemberId) -> Option<&Pooled> {
        self.pooled.get(&self.places(member).first()?.1)
    }

    /// Drops a member's submissions if a change has shut them out. All were pooled under the same keys, so one
    /// stands for all. That frees their places for a submission under the new keys.
    pub(super) fn drop_refused(&mut self, member: MemberId, state: &State) {
        if let Some(pooled) = self.any_of(member)
            && state.refusal(&pooled.submission).is_some()
        {
            self.remove_member(member);
        }
    }

    /// Drops every submission of a member.
    pub(super) fn remove_member(&mut self, member: MemberId) {
        for (queue_id, number) in self.of_member.remove(&member).unwrap_or_default() {
            self.queues.entry(queue_id).or_default().remove(&number);
            if let Some(pooled) = self.pooled.remove(&number) {
                self.number_of.remove(&pooled.submission.digest());
            }
        }
    }

    pub(super) fn retain(&mut self, keep: impl Fn(&Submission) -> bool) {
        for (number, pooled) in self.pooled.extract_if(.., |_, pooled| !keep(&pooled.submission)) {
            self.number_of.remove(&pooled.submission.digest());
            let member = pooled.submission.member();
            let mut places = self.of_member.remove(&member).unwrap_or_default();
            for &(queue_id, _) in &places {
                self.queues.entry(queue_id).or_default().remove(&number);
            }
            places.retain(|(_, queued)| *queued != number);
            if !places.is_empty() {
                self.of_member.insert(member, places);
            }
        }
    }

    /// The submissions from `number` on, oldest first, with their numbers.
    pub(super) fn since(&self, number: u64) -> impl Iterator<Item = (u64, &Pooled)> + Clone {
        self.pooled.range(number..).map(|(&number, pooled)| (number, pooled))
    }

    /// What this server accepted from members, oldest first.
    pub(super) fn accepted(&self) -> impl Iterator<Item = &Pooled> {
        let own = self.own.and_then(|own| self.queues.get(&own));
        own.into_iter().flatten().filter_map(|number| self.pooled.get(number))
    }

    /// The oldest of each queue, then the second oldest of each, and so on. A submission comes once for each queue
    /// that it is in.
    pub(super) fn in_rotation(&self) -> impl Iterator<Item = &Submission> {
        let mut queues = VecDeque::from_iter(self.queues.values().map(BTreeSet::iter));
        std::iter::from_fn(move || {
            while let Some(mut queue) = queues.pop_front() {
                if let Some(pooled) = queue.find_map(|number| self.pooled.get(number)) {
                    queues.push_back(queue);
                    return Some(&pooled.submission);
                }
            }
            None
        })
    }
}
