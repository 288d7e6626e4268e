//! Why a node, or one of its rounds, stops.

use std::{io, net::SocketAddr, path::PathBuf};

use parmix_core::job::JobError;
use parmix_protocol::{BadBlock, store::StoreError};

/// Why a node, or one of its rounds, stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Folder(#[from] crate::folder::FolderError),
    #[error("this node will not serve the round: {0}")]
    Refused(#[from] parmix_protocol::manifest::ManifestError),
    #[error(transparent)]
    Board(#[from] parmix_board::Error),
    #[error(transparent)]
    Work(#[from] JobError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("cannot use {0} for TLS: {1}; check [tls.files] in node.toml")]
    Tls(PathBuf, String),
    #[error("cannot listen on {0}: {1}; stop what holds the port, or change it in node.toml")]
    Listen(SocketAddr, io::Error),
    #[error("cannot start: {0}")]
    Start(io::Error),
    #[error(
        "the board finalized an invalid block, so more nodes are dishonest than the round \
         tolerates; keep this folder and tell the organiser: {0}"
    )]
    BadBlock(BadBlock),
    #[error("a bug stopped it; please report this, with the lines before it in the log")]
    Panic,
    #[error("a bug stopped it; please report this: {0}")]
    Bug(#[from] tokio::task::JoinError),
}
