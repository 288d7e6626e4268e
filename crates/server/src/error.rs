//! Why a node, or one of its rounds, stops.

use std::{any::Any, io, net::SocketAddr};

use parmix_core::{job::JobError, register::FinalizeError};
use parmix_protocol::{BadBlock, store::StoreError};
use parmix_system::NoThread;
use tokio::task::JoinError;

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
    #[error("cannot listen on {0}: {1}; stop what holds the port, or change it in node.toml")]
    Listen(SocketAddr, io::Error),
    #[error(
        "round {0:.12} is of protocol version 4 and is not finished, so this program will not start, and has changed \
         nothing. Run parmix 0.5.0 until `parmix rounds` shows that round as retired. If it will never finish, run \
         `parmix retire --round {0:.12} --unfinished`"
    )]
    UnfinishedOldRound(parmix_crypto::RoundId),
    #[error("cannot start: {0}")]
    Start(io::Error),
    #[error(
        "the board finalized a block that this program finds invalid. If the other nodes run a newer parmix, upgrade \
         this one. If not, more nodes are dishonest than the round tolerates: keep this folder and tell the organiser: {0}"
    )]
    BadBlock(FinalizeError),
    #[error("a block that the index of chains names is not on the disk; start the node again")]
    MissingSection,
    #[error(transparent)]
    NoThread(#[from] NoThread),
    #[error("a bug stopped it; please report this, with the lines before it in the log")]
    Panic,
}

impl Error {
    /// The panic's own message is in the log already.
    pub(crate) fn from_panic(panic: &(dyn Any + Send)) -> Self {
        NoThread::behind(panic).map_or(Self::Panic, Self::from)
    }

    /// The core passes on the errors of the server's own hooks as errors of the disk.
    pub(crate) fn from_disk(error: io::Error) -> Self {
        error.downcast().unwrap_or_else(|error| JobError::Disk(error).into())
    }

    /// Whether this is damage to a file that a register or a round makes anew when it next starts.
    pub(crate) fn is_mended_by_starting_again(&self) -> bool {
        matches!(
            self,
            Self::Store(StoreError::Damaged { .. })
                | Self::Folder(crate::folder::FolderError::Store(StoreError::Damaged { .. }))
        )
    }
}

impl From<JoinError> for Error {
    fn from(error: JoinError) -> Self {
        error.try_into_panic().map_or(Self::Panic, |panic| Self::from_panic(&*panic))
    }
}

impl From<FinalizeError> for Error {
    fn from(error: FinalizeError) -> Self {
        match error {
            FinalizeError::Section(BadBlock::Store(error)) => error.into(),
            FinalizeError::Start(error) => Self::from_disk(error),
            error => Self::BadBlock(error),
        }
    }
}

impl From<BadBlock> for Error {
    fn from(error: BadBlock) -> Self {
        FinalizeError::from(error).into()
    }
}
