//! Why a node's board cannot start or go on.

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc};

use parmix_protocol::store::disk_advice;

/// Why a node's board cannot start or go on. None of these costs the round a final block.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The settings contradict each other.
    #[error("the board cannot start: {0}; check the node's settings against the manifest")]
    Config(String),
    /// The board's port is not available.
    #[error(
        "cannot listen on {address}: {cause}; stop what holds the port, or change it in node.toml"
    )]
    Listen {
        /// The address that was tried.
        address: SocketAddr,
        /// What the system said.
        cause: Arc<io::Error>,
    },
    /// A read, write or sync failed.
    #[error("cannot use {}: {cause}; {}, then restart", .path.display(), disk_advice(.cause.kind()))]
    Disk {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: Arc<io::Error>,
    },
    /// Stored bytes changed while the node ran.
    #[error("{} is corrupt; check the disk and restart, and the node will fetch what it lost", .0.display())]
    Corrupt(PathBuf),
    /// The folders hold another round's blocks or votes.
    #[error("the node's folders belong to another round; give each round folders of its own")]
    OtherRound,
    /// Two certified blocks exclude each other.
    #[error(
        "the board has forked at height {0}, so more nodes have cheated than it tolerates; \
         keep every node's folders as evidence, and tell the organiser"
    )]
    Fork(u64),
    /// The consensus engine stopped, which it does when it cannot write its journal.
    #[error(
        "consensus stopped: {0}; check the journal folder's disk for space and faults, then restart"
    )]
    Engine(String),
    /// [`Board::stop`](crate::Board::stop) was called.
    #[error("the board was stopped")]
    Stopped,
}

impl Error {
    pub(crate) fn disk(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::Disk { path: path.into(), cause: Arc::new(cause) }
    }
}
