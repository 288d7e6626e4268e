//! Why a node is not ready, in words for its operator.

use parmix_api::LOST_SECRET;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::register::RegisterId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Trouble {
    #[error("other servers run a newer parmix, whose rounds this one cannot follow; upgrade it")]
    Outdated,
    #[error("this node was restored, and has yet to hear from enough servers what it has lost")]
    NewlyRestored,
    #[error("this node's clock differs from most other nodes'; check that NTP runs")]
    WrongClock,
    #[error(
        "this node has no valid TLS certificate, so members cannot reach it; renew it, and reload the node"
    )]
    NoCertificate,
    #[error(
        "other servers take part in {first:.12}{and}, and this node has yet to fetch its files. If that lasts, the log \
         says why, such as a full disk",
        and = and_more(*.more)
    )]
    Lacking { first: Digest, more: usize },
    #[error("register {:.12}: its board has run, and this node is about to join it", .0.0)]
    Joining(RegisterId),
    #[error(
        "register {:.12}: this node is asking its peers for the proof that the roll has passed to it. If none has that, \
         the organiser must run `parmix propose` again",
        .0.0
    )]
    LacksProof(RegisterId),
    #[error("register {:.12} has stopped, and is started again and again: {}", .0.0, .1)]
    Stopped(RegisterId, String),
    #[error("round {0:.12}: this node cannot serve its result and its record: {1}")]
    Unserved(RoundId, String),
    #[error("{0}")]
    Unreadable(String),
    #[error("register {:.12}: this node is fetching its files", .0.0)]
    Fetching(RegisterId),
    #[error(
        "register {:.12}: this node has no record of its own votes there, and can rejoin only once the roll has passed \
         to that register, so restore no other node yet. If the bodies have called off its votes, drop those with \
         `parmix retire --remove --unfinished`",
        .0.0
    )]
    NoJournalYet(RegisterId),
    #[error(
        "register {id:.12}: this node was restored before that board made a block, and other bodies wait for it there. \
         If your body stays out, remove the register; if not, run `parmix approve --round {id:.12}`",
        id = .0.0
    )]
    Awaited(RegisterId),
    /// A yes to a successor stops the old board for good, so nothing may urge it.
    #[error(
        "register {id:.12}: this node was restored while that register waits for the roll, so restore no other node yet. \
         Approve its vote only if your body has decided to. If that change of bodies is called off, remove the vote, and \
         then the register with `parmix retire --round {id:.12} --remove`",
        id = .0.0
    )]
    AwaitedOnSuccessor(RegisterId),
    #[error("register {:.12}: it is starting, or has stopped; see the log", .0.0)]
    NotRunning(RegisterId),
    #[error("register {:.12}: {}", .0.0, .1)]
    Board(RegisterId, String),
    #[error("series {0:.12}: this node is taking its approval back from the board")]
    RestoringApproval(Digest),
    #[error("round {0:.12}: {1}")]
    Round(RoundId, String),
    #[error(
        "round {first:.12}{and}: this node is still fetching or checking its part of the record, so restore no other \
         node yet. If no node has that any more, drop the round with `parmix retire --remove`",
        and = and_more(*.more)
    )]
    OwedRecord { first: RoundId, more: usize },
    #[error("round {0:.12}: {LOST_SECRET}")]
    LostSecret(RoundId),
}

fn and_more(more: usize) -> String {
    if more > 0 { format!(" and {more} more") } else { String::new() }
}

impl Trouble {
    /// Whether it lasts until this node's own operator acts.
    pub(crate) fn needs_operator(&self) -> bool {
        matches!(
            self,
            Self::Outdated
                | Self::Unreadable(_)
                | Self::Awaited(_)
                | Self::AwaitedOnSuccessor(_)
                | Self::LostSecret(_)
        )
    }

    /// Whether the node has lost something, or may have. The other troubles have metrics of their own.
    pub(crate) fn is_loss(&self) -> bool {
        matches!(
            self,
            Self::NewlyRestored
                | Self::Unreadable(_)
                | Self::NoJournalYet(_)
                | Self::Lacking { .. }
                | Self::Unserved(..)
                | Self::OwedRecord { .. }
                | Self::LostSecret(_)
        )
    }
}
