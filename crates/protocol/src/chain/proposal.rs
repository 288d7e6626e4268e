//! What a leader puts in a block, and what a voter makes of it.

use bytes::Bytes;

/// The content of a new block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Proposal {
    /// The header's time.
    pub time_ms: u64,
    /// The entries.
    pub entries: Vec<Bytes>,
}

/// A node's opinion of a proposed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Vote for it.
    Accept,
    /// Vote to skip its leader.
    Reject,
    /// Ask again when `now_ms` has reached this. If that is not soon, the block is rejected.
    NotBefore(u64),
}

/// Whether a node sees a need for another block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// None, until an entry comes.
    None,
    /// None, until an entry comes or `now_ms` reaches this deadline.
    At(u64),
    /// Entries wait, and can wait a little longer for others to share their block.
    Gather,
    /// A block is needed at once.
    Urgent,
}

impl Work {
    /// The more pressing of two needs.
    #[must_use]
    pub fn sooner(self, other: Self) -> Self {
        match (self, other) {
            (Self::Urgent, _) | (_, Self::Urgent) => Self::Urgent,
            (Self::Gather, _) | (_, Self::Gather) => Self::Gather,
            (Self::At(one_ms), Self::At(other_ms)) => Self::At(one_ms.min(other_ms)),
            (Self::None, work) | (work, Self::None) => work,
        }
    }

    /// Whether anything waits for a block now.
    pub fn is_waiting(self) -> bool {
        matches!(self, Self::Gather | Self::Urgent)
    }
}
