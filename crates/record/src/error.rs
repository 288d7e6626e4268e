//! What can be wrong with a record.

use std::{fmt, io, path::PathBuf};

use parmix_crypto::{Digest, MemberId, RoundId, ServerId};
use parmix_protocol::{
    Invalid, OfferId, Place, WrongRoll,
    chain::ChainError,
    manifest::{ManifestError, OtherVersion, VERSION},
    register::RegisterError,
    store::StoreError,
};
use serde::Serialize;

/// Why a record could not be written, read or verified.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The machine failed, which says nothing about the record.
    #[error("cannot use {}: {}", path.display(), explain(error))]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        error: io::Error,
    },
    /// The machine failed to keep the inputs or the roll, which says nothing about the record either.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// This program cannot tell whether the record is right. Anyone can make a false one claim another version.
    #[error(
        "the record is NOT verified: it claims protocol version {}, and this program speaks version {VERSION}. \
         Do not rely on it unless a program of that version verifies it",
        .0.version
    )]
    OtherVersion(OtherVersion),
    /// The record is wrong.
    #[error(transparent)]
    Flaw(#[from] Flaw),
}

/// The first thing wrong with a record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Flaw {
    #[error("{0} is missing; fetch the record again")]
    Missing(String),
    #[error("{0:?} is no part of this record; remove it, or fetch the record again")]
    Added(String),
    #[error("{0} is larger than it can rightly be; fetch the record again")]
    TooLarge(String),
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error("register.json or series.json does not go with the manifest: {0}")]
    Papers(#[from] RegisterError),
    #[error("this is the record of round {found}, not of round {expected}")]
    OtherRound { found: RoundId, expected: RoundId },
    #[error(transparent)]
    Roll(#[from] WrongRoll),
    #[error(
        "the board is not as this round's nodes certified it, at block {height}: {why}; fetch it from another node"
    )]
    Uncertified { height: u64, why: ChainError },
    #[error(
        "the board stops at block {0}, before the round ends; fetch the record again once it has ended"
    )]
    Unfinished(u64),
    #[error("the board goes on after block {0}, which ends the round")]
    Overlong(u64),
    #[error(
        "a quorum certified an invalid entry: entry {} of block {}{}: {why}",
        place.index, place.height, signer.map(|by| format!(", signed by {by}")).unwrap_or_default()
    )]
    Entry { place: Place, signer: Option<Signer>, why: Invalid },
    #[error("blobs/{0} is not the blob of that name; fetch the record again")]
    Blob(Digest),
    #[error("{id} fails its proof, yet was accepted on the word of servers {}", list(vouchers))]
    FalseWork { id: OfferId, vouchers: Vec<ServerId> },
    #[error("{id} is right, yet servers {} signed that it is wrong", list(accusers))]
    FalseBlame { id: OfferId, accusers: Vec<ServerId> },
    #[error("result.json is not what the rest of the record gives: {0}")]
    Result(String),
}

/// Whose valid signature is on something wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "the names say it")]
pub enum Signer {
    Server(ServerId),
    Member(MemberId),
}

impl Flaw {
    /// The check that failed, by its name in the specification.
    pub fn check(&self) -> &'static str {
        match self {
            Self::Missing(_) | Self::Added(_) | Self::TooLarge(_) | Self::Blob(_) => "files",
            Self::Papers(_) | Self::Manifest(_) | Self::OtherRound { .. } => "manifest",
            Self::Roll(_) => "roll",
            Self::Uncertified { .. } => "board",
            Self::Entry { .. } => "entry",
            Self::Unfinished(_) | Self::Overlong(_) => "ending",
            Self::FalseWork { .. } => "proof",
            Self::FalseBlame { .. } => "blame",
            Self::Result(_) => "result",
        }
    }

    /// Whether a torn or damaged file can cause this flaw in the copy of a right record.
    pub fn may_be_damage(&self) -> bool {
        match self {
            Self::Missing(_) | Self::TooLarge(_) | Self::Blob(_) | Self::Result(_) => true,
            Self::Papers(_) | Self::Manifest(_) | Self::Roll(_) | Self::Uncertified { .. } => true,
            Self::Unfinished(_) | Self::Overlong(_) => true,
            Self::Added(_) | Self::OtherRound { .. } => false,
            Self::Entry { .. } | Self::FalseWork { .. } | Self::FalseBlame { .. } => false,
        }
    }

    /// Who signed the wrong thing, its author first. Empty if whoever held the copy could have caused the flaw.
    pub fn signers(&self) -> Vec<Signer> {
        match self {
            Self::Entry { signer, .. } => signer.iter().copied().collect(),
            Self::FalseWork { id, vouchers, .. } => {
                let others = vouchers.iter().filter(|&&server| server != id.author);
                [&id.author].into_iter().chain(others).copied().map(Signer::Server).collect()
            }
            Self::FalseBlame { accusers, .. } => {
                accusers.iter().copied().map(Signer::Server).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl fmt::Display for Signer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(server) => write!(f, "server {server}"),
            Self::Member(member) => write!(f, "member {member}"),
        }
    }
}

fn explain(error: &io::Error) -> String {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            "the disk is full; free some space, or name a folder on another disk".to_owned()
        }
        _ => error.to_string(),
    }
}

fn list(servers: &[ServerId]) -> String {
    servers.iter().map(ServerId::to_string).collect::<Vec<_>>().join(", ")
}

/// Names the path in an I/O error.
pub(crate) fn at(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Error {
    |error| Error::Io { path: path.into(), error }
}
