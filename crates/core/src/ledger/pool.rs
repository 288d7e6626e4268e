//! Authentic submissions that wait for a block.
//!
//! Each server has a queue of the submissions that it says it accepted, and one more queue holds those
//! first seen in a proposed block. A queue has a quota, and at most one submission of each member. Leaders
//! take from all queues in rotation, so a liar's hoard delays an honest server's queue by a bounded
//! number of blocks. A member's rival submissions can wait side by side, in different queues.

use std::collections::{BTreeMap, HashMap, VecDeque};

use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::{Round, State, Submission};
use smallvec::{SmallVec, smallvec};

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
    /// Whether this node has seen it in a proposal, and so knows that a leader has it.
    pub(super) was_proposed: bool,
    queues: SmallVec<[QueueId; 3]>,
}

/// A member's submissions. Most members have one.
pub(super) type Rivals = SmallVec<[Pooled; 1]>;

/// The members of its submissions, by the numbers of those.
type Queue = BTreeMap<u64, MemberId>;

/// All the queues. In a rush nearly every look-up misses the processor's caches, so each operation makes only one.
pub(super) struct Pool {
    own: Option<QueueId>,
    quotas: Quotas,
    next_number: u64,
    len: usize,
    members: HashMap<MemberId, Rivals>,
    queues: BTreeMap<QueueId, Queue>,
}

impl Pool {
    pub(super) fn new(round: &Round, me: Option<ServerId>) -> Self {
        Self {
            own: me.map(QueueId::Server),
            quotas: Quotas::of(round),
            next_number: 0,
            len: 0,
            members: HashMap::new(),
            queues: BTreeMap::new(),
        }
    }

    pub(super) fn clear(&mut self) {
        (self.len, self.members, self.queues) = Default::default();
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// The submissions that a member has waiting.
    pub(super) fn of_member(&self, member: MemberId) -> &[Pooled] {
        self.members.get(&member).map_or(&[], SmallVec::as_slice)
    }

    pub(super) fn get(&self, submission: &Submission) -> Option<&Pooled> {
        self.of_member(submission.member()).iter().find(|pooled| pooled.is(submission))
    }

    pub(super) fn numbered(&self, number: u64, member: MemberId) -> Option<&Pooled> {
        self.of_member(member).iter().find(|pooled| pooled.number == number)
    }

    pub(super) fn contains(&self, submission: &Submission) -> bool {
        self.get(submission).is_some()
    }

    /// Whether a submission waits in the queue of another server.
    pub(super) fn was_relayed_here(&self, submission: &Submission) -> bool {
        let is_a_peers =
            |&queue_id: &QueueId| queue_id != QueueId::Block && Some(queue_id) != self.own;
        self.get(submission).is_some_and(|pooled| pooled.queues.iter().any(is_a_peers))
    }

    /// How many more submissions a queue takes.
    pub(super) fn room(&self, queue_id: QueueId) -> usize {
        let quota = if Some(queue_id) == self.own { self.quotas.own } else { self.quotas.peer };
        quota.saturating_sub(self.queues.get(&queue_id).map_or(0, Queue::len))
    }

    /// Whether `member` has a submission in a queue.
    pub(super) fn has_member(&self, queue_id: QueueId, member: MemberId) -> bool {
        self.of_member(member).iter().any(|pooled| pooled.queues.contains(&queue_id))
    }

    /// Adds an authentic submission to a queue. Returns false if the queue is full, or already has one
    /// of this member's.
    pub(super) fn insert(&mut self, queue_id: QueueId, submission: &Submission) -> bool {
        if self.room(queue_id) == 0 {
            return false;
        }
        let rivals = self.members.entry(submission.member()).or_default();
        if rivals.iter().any(|pooled| pooled.queues.contains(&queue_id)) {
            return false;
        }
        let mut number = self.next_number;
        if let Some(pooled) = rivals.iter_mut().find(|pooled| pooled.is(submission)) {
            pooled.queues.push(queue_id);
            number = pooled.number;
        } else {
            let (submission, queues) = (submission.clone(), smallvec![queue_id]);
            rivals.push(Pooled { submission, number, given_ms: None, was_proposed: false, queues });
            (self.next_number, self.len) = (number + 1, self.len + 1);
        }
        self.queues.entry(queue_id).or_default().insert(number, submission.member());
        true
    }

    /// Notes that a member has asked this server for a place on the board, and returns whether its own queue has a
    /// submission of theirs. The earliest time counts, even if the clock has been set back since.
    pub(super) fn note_given(&mut self, member: MemberId, clock_ms: u64) -> bool {
        let mut rivals = self.members.get_mut(&member).into_iter().flatten();
        let Some(pooled) = self.own.and_then(|own| rivals.find(|it| it.queues.contains(&own)))
        else {
            return false;
        };
        pooled.given_ms = Some(pooled.given_ms.map_or(clock_ms, |ms| ms.min(clock_ms)));
        true
    }

    /// Returns whether it is pooled.
    pub(super) fn note_proposed(&mut self, submission: &Submission) -> bool {
        let mut rivals = self.members.get_mut(&submission.member()).into_iter().flatten();
        rivals
            .find(|pooled| pooled.is(submission))
            .map(|pooled| pooled.was_proposed = true)
            .is_some()
    }

    /// Drops a member's submissions if a change has shut them out. All were pooled under the same keys, so one
    /// stands for all. That frees their places for a submission under the new keys.
    pub(super) fn drop_refused(&mut self, member: MemberId, state: &State) {
        if let Some(pooled) = self.of_member(member).first()
            && state.refusal(&pooled.submission).is_some()
        {
            self.remove_member(member);
        }
    }

    /// Takes out every submission of a member. The caller can free them once the pool is unlocked.
    pub(super) fn remove_member(&mut self, member: MemberId) -> Rivals {
        let rivals = self.members.remove(&member).unwrap_or_default();
        rivals.iter().for_each(|pooled| self.dequeue(pooled));
        rivals
    }

    fn dequeue(&mut self, pooled: &Pooled) {
        for &queue_id in &pooled.queues {
            self.queues.entry(queue_id).or_default().remove(&pooled.number);
        }
        self.len -= 1;
    }

    /// Drops the submissions near the head of each queue that can never become inputs.
    pub(super) fn prune(&mut self, state: &State) {
        let mut refused = Vec::new();
        for queue in self.queues.values() {
            let mut sound = 0;
            for (&number, &member) in queue {
                match self.numbered(number, member).and_then(|it| state.refusal(&it.submission)) {
                    Some(_) => refused.push((number, member)),
                    None if sound == PRUNED_DEPTH => break,
                    None => sound += 1,
                }
            }
        }
        for (number, member) in refused {
            let mut rivals = self.members.remove(&member).unwrap_or_default();
            if let Some(at) = rivals.iter().position(|pooled| pooled.number == number) {
                self.dequeue(&rivals.remove(at));
            }
            if !rivals.is_empty() {
                self.members.insert(member, rivals);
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
        queued.filter_map(|(&number, &member)| self.numbered(number, member))
    }

    /// The number and the member of the oldest in each queue, then of the second oldest in each, and so on. A submission
    /// comes once for each queue that it is in.
    pub(super) fn in_rotation(&self) -> impl Iterator<Item = (u64, MemberId)> {
        let mut queues = VecDeque::from_iter(self.queues.values().map(Queue::iter));
        std::iter::from_fn(move || {
            while let Some(mut queue) = queues.pop_front() {
                if let Some((&number, &member)) = queue.next() {
                    queues.push_back(queue);
                    return Some((number, member));
                }
            }
            None
        })
    }
}

impl Pooled {
    fn is(&self, submission: &Submission) -> bool {
        self.submission.digest() == submission.digest()
    }
}
