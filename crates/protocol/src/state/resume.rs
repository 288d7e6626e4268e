//! Resuming a [`State`] without reading its submissions again.
//!
//! Submissions change nothing in a [`Progress`] but a few counts. So the state follows from those counts and from the
//! *milestones*: the blocks that passed a deadline or held any other entry, less their submissions. They go through the
//! same rules as they did the first time, so no part of the state needs a format of its own.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::Digest;

use super::{Inputs, Progress, State, progress::Counts};
use crate::{Entry, Place, Round, chain::Block, encode::encode, store::InputStore};

#[derive(BorshSerialize, BorshDeserialize)]
struct Milestone {
    height: u64,
    time_ms: u64,
    parent: Digest,
    /// The counts before it. Only a deadline looks at them.
    counts: Option<Counts>,
    /// Each entry that is no submission, with its position.
    entries: Vec<(u32, Vec<u8>)>,
}

/// What a block with these entries adds to the milestones. Most blocks add nothing.
pub fn milestone(block: &Block, entries: &[Entry], before: &Progress, after: &Progress) -> Vec<u8> {
    let mut others = Vec::new();
    for ((index, bytes), entry) in (0..).zip(block.entries()).zip(entries) {
        if entry.submission().is_none() {
            others.push((index, bytes.to_vec()));
        }
    }
    let has_passed_deadline =
        (before.passed_ms(), before.seal()) != (after.passed_ms(), after.seal());
    if others.is_empty() && !has_passed_deadline {
        return Vec::new();
    }
    let (header, counts) = (block.header(), has_passed_deadline.then(|| before.counts()));
    let (height, time_ms, parent) = (header.height, header.time_ms, header.parent);
    encode(&Milestone { height, time_ms, parent, counts, entries: others })
}

/// The point from which a state can be resumed.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// The last block applied.
    pub height: u64,
    /// Its digest.
    pub tip: Digest,
    counts: Counts,
}

impl Bookmark {
    /// The point after a block, which left this `progress`.
    pub fn new(height: u64, tip: Digest, progress: &Progress) -> Self {
        Self { height, tip, counts: progress.counts() }
    }
}

impl State {
    /// The state at `bookmark`, given the inputs up to there and each block's [`milestone`], one after another.
    ///
    /// They must come from this node's own state, since nothing here could tell false ones.
    pub fn resume(
        round: Arc<Round>,
        store: Arc<dyn InputStore>,
        mut milestones: &[u8],
        Bookmark { height, tip, counts }: Bookmark,
    ) -> Option<Self> {
        let mut progress = Progress::new(round);
        while !milestones.is_empty() {
            Milestone::deserialize(&mut milestones).ok()?.repeat(&mut progress)?;
        }
        progress.set_counts(counts);
        let inputs = Inputs(store);
        Some(Self { height, tip, progress, inputs, answers_only: false, record_from: 0 })
    }
}

impl Milestone {
    fn repeat(self, progress: &mut Progress) -> Option<()> {
        let Self { height, time_ms, parent, counts, entries } = self;
        if let Some(counts) = counts {
            progress.set_counts(counts);
        }
        progress.pass_deadlines(time_ms, parent);
        for (index, bytes) in entries {
            let entry = Entry::parse(progress.round(), bytes.into()).ok()?;
            progress.take(&entry, Place { height, index }, time_ms).ok()?;
        }
        Some(())
    }
}
