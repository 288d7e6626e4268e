//! What can be wrong with a node's folder, and what its operator should do.

use std::{
    io,
    path::{Path, PathBuf},
};

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    WrongRoll,
    chain::NodeId,
    federation::{BadFederation, BadProposal, Kind},
    register::{RegisterError, Veto},
};

/// Why a command cannot use a node's folder.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum FolderError {
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("{0} is not empty; keys are never overwritten, so name a new folder")]
    NotEmpty(PathBuf),
    #[error(
        "{0} holds no keys; make them with `parmix init`, or bring them back with `parmix restore`"
    )]
    NoKeys(PathBuf),
    #[error(
        "{0} has not joined a federation; run `parmix join` with the organiser's federation.json"
    )]
    NotJoined(PathBuf),
    #[error(
        "a newer parmix, of protocol version {1}, has run on {0}, and this one speaks version {own}. It has changed \
         nothing: install the newer one again",
        own = parmix_protocol::version::VERSION
    )]
    Newer(PathBuf, u32),
    #[error("another process is using {0}; stop it first")]
    InUse(PathBuf),
    #[error(
        "{0} belongs to the user with id {1}, and the node could not use what another user leaves there; \
         run this as that user, for example with `sudo -u parmix`. If it is not the node's user, give the folder \
         back with `chown -R`"
    )]
    OtherUser(PathBuf, u32),
    #[error(
        "{0} has a [peers.{1}], and that number means another body in the new federation; delete that setting, \
         and join again{put_back}",
        put_back = .2.map(|it| format!(". If the new file has that body's old address, then add it as [peers.{it}]")).unwrap_or_default()
    )]
    Renumbered(PathBuf, NodeId, Option<NodeId>),
    #[error(
        "this backup is from federation {0:.12}, and the node's folder from federation {1:.12}. If the backup's is \
         the present one, restore it first, into a new folder. If not, it is out of date: use a newer one"
    )]
    OtherFederation(Digest, Digest),
    #[error("{0} is damaged; run `parmix restore` with a backup and this same folder")]
    Damaged(PathBuf),
    #[error("this is not a node's backup, or it is damaged; try another copy")]
    BadBackup,
    #[error(
        "that key has a slip in it; it is nine groups of four, and after KEY1 it has no 1, B, I or O"
    )]
    MistypedBackupKey,
    #[error("that key does not open this file; it is another backup's key, or the file is damaged")]
    WrongBackupKey,
    #[error(
        "round {0:.12} is of an earlier protocol version, which this program serves but no longer starts; ask the organiser to \
         upgrade and propose it again, and decline it with `parmix retire --round {0:.12} --remove`"
    )]
    OldVersion(RoundId),
    #[error("this node lacks register {0:.12}; it gets that from the organiser or its peers")]
    NoRegister(Digest),
    #[error(
        "a chair called this round, and no backup may outlast it; the other servers can finish it without this one"
    )]
    SeriesSecret,
    #[error("this backup's round is retired here, and stays so; destroy the backup's key")]
    RetiredBackup,
    #[error(
        "this is the right key, but version 2 of parmix made the backup, and only that can restore it"
    )]
    OlderBackup,
    #[error("this backup holds other secrets than this node has; make a new one")]
    OtherBackup,
    #[error(
        "this backup is good, but {0} is damaged; keep the backup and its key, and give them to `parmix restore`"
    )]
    DamagedSecret(PathBuf),
    #[error("this backup does not hold the round's secret; try an earlier copy, with its own key")]
    UselessBackup,
    #[error(
        "this backup and this node hold different secrets, and only the round's manifest can tell which is right; \
         keep both, let the node fetch it, and try again"
    )]
    UndecidedBackup,
    #[error(
        "this node has lost that round's secret; keep the old backup and its key, and restore it"
    )]
    NoSecret,
    #[error("{0} is damaged; delete it, and the node fetches it again from its peers")]
    Corrupt(PathBuf),
    #[error("this node's key is not listed; do not join, and tell the organiser")]
    NotListed,
    #[error(
        "the federation changes this node's name, role or addresses; do not join, and tell the organiser"
    )]
    Misdescribed,
    #[error(
        "{what} {1:.12} is not retired; a node changes its federation only between rounds",
        what = if *.0 == Kind::Round { "round" } else { "a series on register" }
    )]
    Unretired(Kind, Digest),
    #[error(
        "this node has yet to read the board of register {0:.12} since an upgrade, or damage to its notes; start the node, and try again"
    )]
    Unread(Digest),
    #[error(transparent)]
    Veto(#[from] Veto),
    #[error("{0:.12} is not approved on this node")]
    NotApproved(Digest),
    #[error("the proposal is for a round that is over, or has been withdrawn")]
    Stale,
    #[error(
        "proposal {1:.12} {taken} of {0:?}; change a time, and propose again",
        taken = parmix_api::KEY_TAKEN
    )]
    KeyTaken(String, Digest),
    #[error("this node knows {0:.12}, and the proposal does not describe it")]
    OtherFile(Digest),
    #[error("round {0:.12} has the same address; make the manifest again")]
    AddressTaken(Digest),
    #[error(
        "too many proposals wait for this node's approval; replace one, or ask its operator to remove one"
    )]
    TooMany,
    #[error("{0} cannot be used: {1}")]
    Settings(PathBuf, String),
    #[error(transparent)]
    Federation(#[from] BadFederation),
    #[error(transparent)]
    Proposal(#[from] BadProposal),
    #[error(transparent)]
    Document(#[from] RegisterError),
    #[error(transparent)]
    Roll(#[from] WrongRoll),
    #[error(transparent)]
    Store(#[from] parmix_protocol::store::StoreError),
}

/// Names the file in an I/O error.
pub(super) trait At<T> {
    fn at(self, path: &Path) -> Result<T, FolderError>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, FolderError> {
        self.map_err(|error| FolderError::Io(path.into(), error))
    }
}
