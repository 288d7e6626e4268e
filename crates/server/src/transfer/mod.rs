//! Moving blobs between nodes.
//!
//! Blobs are public and named by their hash, so they travel over plain HTTP, on connections of their
//! own, where they cannot hold up the board's votes. A pass only keeps strangers from using up a node's
//! bandwidth; it protects no secret. A node asks for `/blobs/{digest}?len={bytes}&first={piece}&end={piece}`,
//! and gets those pieces one after another, each with what it takes to check it (`tree.rs`).
//! With `&more={digest}.{bytes}-…` it asks for several blobs of one piece, and gets them in turn up to the first that the node lacks.
//! `/hints/{digest}?len={bytes}&first={byte}&end={byte}` gives part of that blob's hints, if the node has them (`hints.rs`).

mod arriving;
mod fetch;
pub(crate) mod hints;
mod names;
mod serve;
mod stored;
#[cfg(test)]
mod tests;
mod tree;

pub(crate) use arriving::Arriving;
pub(crate) use fetch::{Fetcher, Probes, client};
use parmix_crypto::{Digest, RoundId};
use parmix_port::net::connection_limit;
use parmix_protocol::chain::NodeId;
pub(crate) use serve::router;

const CONNECTIONS: usize = 2048;
/// The header in which a node that fetches a blob gives its number, a space, and its pass.
pub const PASS_HEADER: &str = "parmix-pass";

pub(crate) fn connections() -> usize {
    connection_limit(CONNECTIONS, 10)
}

/// What `from` signs to fetch from `to`.
fn pass_digest(round: RoundId, from: NodeId, to: NodeId) -> Digest {
    Digest::tagged("parmix v3 pass", &[&round.0.0, &from.0.to_le_bytes(), &to.0.to_le_bytes()])
}
