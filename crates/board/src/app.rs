//! What the board asks of the node that runs it.

use std::sync::Arc;

use bytes::Bytes;
use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Fork, NodeId, ShortName};

use crate::{Error, Stored};

pub use parmix_protocol::chain::{Proposal, Verdict, Work};

/// The meaning of the board's entries.
///
/// `work`, `propose`, `gossiped`, `relayed`, `verify` and `finalize` may be slow, and run on threads that consensus does not
/// need. The other methods must return at once.
///
/// `pending` is the new block's ancestors, oldest first. It covers at least everything above an
/// earlier reading of [`App::height`], so the app skips those that it has applied since.
pub trait App: Send + Sync + 'static {
    /// Lets the app take up from a checkpoint of its own, before any block is given to it. The board then replays the
    /// stored blocks above [`App::height`]. An error stops the board.
    fn resume(&self, _stored: &Stored) -> Result<(), Error> {
        Ok(())
    }

    /// The height of the last block that the app has applied.
    fn height(&self) -> u64;

    /// Whether a block is needed after `pending`. If no node needs one, none is made. A node that needs one
    /// soon votes to skip a leader who makes none, so whatever waits here must be gossiped to all.
    fn work(&self, pending: &[Arc<Block>], now_ms: u64) -> Work;

    /// The content of this node's next block, within the limits of the format and within `room` bytes.
    fn propose(&self, pending: &[Arc<Block>], now_ms: u64, room: usize) -> Proposal;

    /// For each digest, the entry with that plain hash, if it waits for a block here and is of a kind
    /// that gossip brings to every node. Such entries are not sent again in large blocks.
    fn gossiped(&self, digests: &[Digest]) -> Vec<Option<Bytes>>;

    /// The key under which other nodes file this entry, if it is of a kind that they nearly always hold. It then takes a
    /// shorter name than its digest.
    fn key_of(&self, _entry: &[u8]) -> Option<u32> {
        None
    }

    /// As [`App::gossiped`], for the entries that have these names in the block with the digest `block`.
    fn relayed(&self, names: &[ShortName], _block: Digest) -> Vec<Option<Bytes>> {
        vec![None; names.len()]
    }

    /// Whether to vote for another node's block.
    fn verify(&self, pending: &[Arc<Block>], block: &Block, now_ms: u64) -> Verdict;

    /// Takes each block once, in height order, when it is final and synced on this node's disk.
    fn finalize(&self, block: Arc<Block>);

    /// Takes the evidence that a final block conflicts with this node's chain. No block follows.
    fn forked(&self, fork: Fork);

    /// Whether the latest round that has opened is sealed, and has yet to finish. A fork could then drop no ballot's
    /// receipt, and a wait could lose the vote. So a node that has lost its journal rejoins with fewer peers.
    fn is_sealed(&self) -> bool;

    /// Whether `block` opens a round, or has an entry whose receipt a fork must never drop. A node that has rejoined with
    /// fewer peers backs no such block until enough have answered.
    fn takes_input(&self, block: &Block) -> bool;

    /// Whether no round is under way. Nothing then needs to know within a second that the board is well.
    fn is_dormant(&self) -> bool {
        false
    }

    /// Takes gossip from an authenticated peer.
    fn message(&self, from: NodeId, bytes: Bytes);
}
