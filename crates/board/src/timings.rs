//! Where the time of a node's views goes.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use parmix_protocol::chain::Block;

use crate::room::is_full;

/// Something that takes time in a view. The first two are whole views, and the others are parts of them, which may overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// From when a block was due until it had a quorum's votes.
    View,
    /// From when a block was due until the view ended without one.
    LostView,
    /// From when a block was due until the leader's proposal came.
    WaitForLeader,
    /// Building a block, as the leader.
    Build,
    /// From the leader's proposal until the block and its ancestors were here.
    WaitForBlock,
    /// Checking another node's block.
    Check,
    /// A sync of the store that holds a block which is not final yet.
    SyncBlock,
    /// A sync of the vote journal.
    SyncVote,
    /// From when this node was ready to vote for a block until that had a quorum's votes.
    WaitForVotes,
    /// A sync of the store that only makes blocks final.
    SyncFinality,
    /// Giving a final block to the app.
    Apply,
}

const NAMES: [&str; Part::Apply as usize + 1] = [
    "view",
    "lost_view",
    "wait_for_leader",
    "build",
    "wait_for_block",
    "check",
    "sync_block",
    "sync_vote",
    "wait_for_votes",
    "sync_finality",
    "apply",
];

/// How often a [`Part`] has ended, and how long it took in all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spent {
    /// How often.
    pub count: u64,
    /// How long.
    pub time: Duration,
}

/// What a node's views have taken since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timings {
    parts: [Spent; NAMES.len()],
    /// How many of the blocks that it has built or accepted were within a twentieth of the room that it would give a block.
    pub full_blocks: u64,
}

impl Timings {
    /// What one part has taken.
    pub fn of(&self, part: Part) -> Spent {
        self.parts.get(part as usize).copied().unwrap_or_default()
    }

    /// Each part's name, and what it has taken.
    pub fn by_name(self) -> impl Iterator<Item = (&'static str, Spent)> {
        NAMES.into_iter().zip(self.parts)
    }
}

/// Adds up a node's [`Timings`].
#[derive(Default)]
pub(crate) struct Stopwatch {
    timings: Mutex<Timings>,
    last: Mutex<[Duration; NAMES.len()]>,
    /// The last view in which this node was ready to vote for a block, and since when.
    ready: Mutex<Option<(u64, SystemTime)>>,
}

impl Stopwatch {
    pub fn read(&self) -> Timings {
        *self.timings.lock()
    }

    /// What a part took the last time.
    pub fn last(&self, part: Part) -> Duration {
        self.last.lock().get(part as usize).copied().unwrap_or_default()
    }

    pub fn add(&self, part: Part, from: SystemTime, until: SystemTime) {
        let took = until.duration_since(from).unwrap_or_default();
        if let Some(spent) = self.timings.lock().parts.get_mut(part as usize) {
            spent.count += 1;
            spent.time = spent.time.saturating_add(took);
        }
        if let Some(last) = self.last.lock().get_mut(part as usize) {
            *last = took;
        }
    }

    /// Notes that this node can vote for `block` once that is stored, and would have given it `room` bytes.
    pub fn note_ready(&self, block: &Block, room: usize, now: SystemTime) {
        self.timings.lock().full_blocks += u64::from(is_full(block, room));
        *self.ready.lock() = Some((block.header().view, now));
    }

    /// Notes that the block of `view` has a quorum's votes.
    pub fn note_votes(&self, view: u64, now: SystemTime) {
        let ready = self.ready.lock().take_if(|(ready_in, _)| *ready_in == view);
        ready.inspect(|&(_, since)| self.add(Part::WaitForVotes, since, now));
    }
}

#[cfg(test)]
mod tests {
    use parmix_crypto::Digest;

    use super::*;

    #[test]
    fn a_block_is_full_if_it_takes_nearly_all_its_room() {
        for (entries, room, full_blocks) in [(4, 1 << 20, 0), (5, 1 << 20, 1), (5, 2 << 20, 0)] {
            let block = Block::new(1, Digest::of(b""), 0, vec![vec![0; 200_000].into(); entries]);
            let stopwatch = Stopwatch::default();
            stopwatch.note_ready(&block, room, SystemTime::UNIX_EPOCH);
            assert_eq!(stopwatch.read().full_blocks, full_blocks, "{entries} in {room} bytes");
        }
    }
}
