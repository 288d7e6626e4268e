//! Authentic submissions that wait for a block.
//!
//! Each server has a queue of the submissions that it says it accepted, and one more queue holds those
//! first seen in a proposed block. A queue has a quota, and at most one submission of each member. Leaders
//! take from all queues in rotation, so a liar's hoard delays an honest server's queue by a bounded
//! number of blocks. A member's rival submissions can wait side by side, in different queues.

use std::collections::{BTreeMap, HashMap, VecDeque};

use parmix_crypto::{Digest, MemberId, ServerId};
use parmix_protocol::{Round, State, Submission};
use smallvec::SmallVec;

/// A server answers "busy" once the undecided submissions that it accepted have so many bytes. With full comments
/// that is 12,000 of them, or a second of the busiest server's share of 50,000 a second.
const OWN_QUOTA_BYTES: usize = 4 << 20;
/// Other nodes allow a server's queue more, since they may learn of a final block later than that server does.
const PEER_QUOTA_BYTES: usize = 6 << 20;

/// How many sound submissions at the head of each queue are looked at for refused ones. Those behind them get there soon,
/// and a look at all of a full pool would hold up a view.
const PRUNED_DEPTH: usize = 512;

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
    /// Submissions are numbered in the order in which they were pooled.
    pub(super) number: u64,
    /// When a member first gave it to this server, if one has, by this node's clock.
    pub(super) given_ms: Option<u64>,
    /// Whether this node has seen it in a valid proposal, and so knows that a leader has it.
    pub(super) was_proposed: bool,
}

/// Submissions by their numbers. It names their members too, so that a leader can pass over one without looking it up.
type Queue = BTreeMap<u64, (MemberId, Digest)>;

/// All the queues.
pub(super) struct Pool {
    own: Option<QueueId>,
    quotas: Quotas,
    next_number: u64,
    pooled: HashMap<Digest, Pooled>,
    queues: BTreeMap<QueueId, Queue>,
    /// Each member's submissions, with their queues. Most members have one.
    of_member: HashMap<MemberId, SmallVec<[(QueueId, Digest); 1]>>,
}

impl Pool {
    pub(super) fn new(round: &Round, me: Option<ServerId>) -> Self {
        Self {
            own: me.map(QueueId::Server),
            quotas: Quotas::of(round),
            next_number: 0,
            pooled: HashMap::new(),
            queues: BTreeMap::new(),
            of_member: HashMap::new(),
        }
    }

    pub(super) fn clear(&mut self) {
        (self.pooled, self.queues, self.of_member) = Default::default();
    }

    pub(super) fn len(&self) -> usize {
        self.pooled.len()
    }

    pub(super) fn get(&self, digest: Digest) -> Option<&Pooled> {
        self.pooled.get(&digest)
    }

    pub(super) fn contains(&self, submission: &Submission) -> bool {
        self.pooled.contains_key(&submission.digest())
    }

    fn places(&self, member: MemberId) -> &[(QueueId, Digest)] {
        self.of_member.get(&member).map_or(&[], SmallVec::as_slice)
    }

    fn digest_in(&self, queue_id: QueueId, member: MemberId) -> Option<Digest> {
        self.places(member).iter().find(|(queue, _)| *queue == queue_id).map(|&(_, digest)| digest)
    }

    /// Whether a submission waits in the queue of another server.
    pub(super) fn was_relayed_here(&self, submission: &Submission) -> bool {
        self.places(submission.member()).iter().any(|&(queue_id, digest)| {
            digest == submission.digest()
                && queue_id != QueueId::Block
                && Some(queue_id) != self.own
        })
    }

    /// How many more submissions a queue takes.
    pub(super) fn room(&self, queue_id: QueueId) -> usize {
        let quota = if Some(queue_id) == self.own { self.quotas.own } else { self.quotas.peer };
        quota.saturating_sub(self.queues.get(&queue_id).map_or(0, Queue::len))
    }

    /// Whether `member` has a submission in a queue.
    pub(super) fn has_member(&self, queue_id: QueueId, member: MemberId) -> bool {
        self.digest_in(queue_id, member).is_some()
    }

    /// Adds an authentic submission to a queue. Returns false if the queue is full, or already has one
    /// of this member's.
    pub(super) fn insert(&mut self, queue_id: QueueId, submission: &Submission) -> bool {
        let (member, digest) = (submission.member(), submission.digest());
        if self.room(queue_id) == 0 || self.has_member(queue_id, member) {
            return false;
        }
        let pooled = self.pooled.entry(digest).or_insert_with(|| {
            let (submission, number) = (submission.clone(), self.next_number);
            self.next_number += 1;
            Pooled { submission, number, given_ms: None, was_proposed: false }
        });
        self.queues.entry(queue_id).or_default().insert(pooled.number, (member, digest));
        self.of_member.entry(member).or_default().push((queue_id, digest));
        true
    }

    /// Notes that a member has asked this server for a place on the board, and returns whether its own queue has a
    /// submission of theirs. The earliest time counts, even if the clock has been set back since.
    pub(super) fn note_given(&mut self, member: MemberId, clock_ms: u64) -> bool {
        let digest = self.own.and_then(|own| self.digest_in(own, member));
        let Some(pooled) = digest.and_then(|digest| self.pooled.get_mut(&digest)) else {
            return false;
        };
        pooled.given_ms = Some(pooled.given_ms.map_or(clock_ms, |ms| ms.min(clock_ms)));
        true
    }

    pub(super) fn note_proposed(&mut self, submission: &Submission) {
        if let Some(pooled) = self.pooled.get_mut(&submission.digest()) {
            pooled.was_proposed = true;
        }
    }

    /// Any one of the submissions that a member has waiting.
    pub(super) fn any_of(&self, member: MemberId) -> Option<&Pooled> {
        self.get(self.places(member).first()?.1)
    }

    /// Drops a member's submissions if a change has shut them out. All were pooled under the same keys, so one
    /// stands for all. That frees their places for a submission under the new keys.
    pub(super) fn drop_refused(&mut self, member: MemberId, state: &State) {
        if let Some(pooled) = self.any_of(member)
            && state.refusal(&pooled.submission).is_some()
        {
            self.remove_member(member, &mut Vec::new());
        }
    }

    /// Moves every submission of a member to `removed`, which the caller can free once the pool is unlocked.
    pub(super) fn remove_member(&mut self, member: MemberId, removed: &mut Vec<Pooled>) {
        let places = self.of_member.remove(&member).unwrap_or_default();
        for (_, digest) in &places {
            removed.extend(self.take_from_queues(*digest, &places));
        }
    }

    /// `places` are those of its member.
    fn take_from_queues(&mut self, digest: Digest, places: &[(QueueId, Digest)]) -> Option<Pooled> {
        let pooled = self.pooled.remove(&digest)?;
        for (queue_id, _) in places {
            self.queues.entry(*queue_id).or_default().remove(&pooled.number);
        }
        Some(pooled)
    }

    /// Drops the submissions near the head of each queue that can never become inputs.
    pub(super) fn prune(&mut self, state: &State) {
        let mut refused = Vec::new();
        for queue in self.queues.values() {
            let mut sound = 0;
            for &(member, digest) in queue.values() {
                match self.get(digest).and_then(|pooled| state.refusal(&pooled.submission)) {
                    Some(_) => refused.push((member, digest)),
                    None if sound == PRUNED_DEPTH => break,
                    None => sound += 1,
                }
            }
        }
        for (member, digest) in refused {
            let mut places = self.of_member.remove(&member).unwrap_or_default();
            self.take_from_queues(digest, &places);
            places.retain(|(_, queued)| *queued != digest);
            if !places.is_empty() {
                self.of_member.insert(member, places);
            }
        }
    }

    /// What this server accepted from members, oldest first.
    pub(super) fn accepted(&self) -> impl Iterator<Item = &Pooled> {
        self.accepted_since(0)
    }

    /// The same from `number` on.
    pub(super) fn accepted_since(&self, number: u64) -> impl Iterator<Item = &Pooled> {
        let own = self.own.and_then(|own| self.queues.get(&own));
        let queued = own.into_iter().flat_map(move |queue| queue.range(number..));
        queued.filter_map(|(_, &(_, digest))| self.get(digest))
    }

    /// The oldest of each queue, then the second oldest of each, and so on. A submission comes once for each queue
    /// that it is in.
    pub(super) fn in_rotation(&self) -> impl Iterator<Item = (MemberId, Digest)> {
        let mut queues = VecDeque::from_iter(self.queues.values().map(Queue::values));
        std::iter::from_fn(move || {
            while let Some(mut queue) = queues.pop_front() {
                if let Some(&queued) = queue.next() {
                    queues.push_back(queue);
                    return Some(queued);
                }
            }
            None
        })
    }
}
