//! What nodes say to each other besides the engine's votes and certificates.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_crypto::Digest;
use parmix_protocol::chain::{Certificate, FinalHeader};

/// A message on the control channel.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Control {
    /// Asks for a [`Status`] with this nonce.
    Hello {
        nonce: u128,
        /// The sender has no journal, and is waiting to learn its bound.
        has_forgotten: bool,
    },
    Status(Status),
    /// Asks for one recent block, final or not.
    WantBlock(Digest),
    /// Asks for a [`History`], within these heights.
    WantHistory {
        first: u64,
        last: u64,
    },
    Heartbeat(Heartbeat),
    /// The sender's last final block, for a peer whose heartbeat named another in the same view.
    Rival(FinalHeader),
    /// Goes ahead of a [`History`], which may take long on a poor line.
    HistoryFollows {
        /// The height after that history, if the sender has more.
        more: Option<u64>,
        /// Its length in bytes.
        len: u32,
    },
    /// Asks for a [`Control::Pong`] with this number.
    Ping(u64),
    Pong(u64, DiskPace),
    /// Whether the sender is so far behind that it has no use for proposals or for news of entries.
    Lagging(bool),
}

/// How long a node's disks take to sync, from the best to the worst.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) enum DiskPace {
    /// Quick enough for a view to fit in the usual timeout.
    #[default]
    Quick,
    /// Slower, but one probe still fits in the usual timeout.
    Lagging,
    /// Slower still, or hung.
    Slow,
}

impl DiskPace {
    pub const ALL: [Self; 3] = [Self::Quick, Self::Lagging, Self::Slow];
}

/// Where a node stands whose engine runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heartbeat {
    /// The view that it is in.
    pub view: u64,
    /// The view of the latest block that it knows to be final.
    pub final_view: u64,
    /// That block.
    pub final_block: Option<Digest>,
    /// Whether it waits for a block in its view.
    pub is_due: bool,
    /// It cannot vote up to this view, in which it may have forgotten a vote.
    pub silent_through: u64,
}

/// What a node knows, for one that has just started.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Status {
    pub nonce: u128,
    /// The sender's latest finalization and its latest certificate of any kind, as the engine
    /// encodes them.
    pub certificates: [Option<Vec<u8>>; 2],
    /// The sender has never voted beyond the view that follows those certificates.
    pub remembers: bool,
    /// The sender has lost its journal, and cannot vote yet.
    pub has_forgotten: bool,
    /// The last vote that the sender got from the asker.
    pub your_vote: Option<Vec<u8>>,
}

/// Consecutive final blocks, encoded, each with its own certificate if it has one.
pub(crate) type History = Vec<(Vec<u8>, Option<Certificate>)>;

pub(crate) fn encode(value: &impl BorshSerialize) -> Bytes {
    // Writing to memory fails only for a list of 2^32 items.
    borsh::to_vec(value).unwrap_or_default().into()
}
