//! The failures whose remedy depends on the front.

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::register::RegisterId;
use serde::Serialize;

use crate::output::utc;

/// Why work was not done. Its words give only the fact: the commands and the console each add the next step.
///
/// It travels in an [`anyhow::Error`]. Any other error, such as a full disk or a bad setting, says itself what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Refusal {
    #[error("another parmix command is at work in this folder")]
    Busy,
    #[error("there is no {file} here")]
    NotProposed { file: &'static str },
    #[error("there is no round.toml here")]
    NoPlan,
    #[error("too few nodes say what has become of {id:.12}, an earlier proposal of this vote")]
    FateUnknown { id: Digest },
    #[error("a correction has replaced {id:.12}")]
    Withdrawn { id: Digest },
    #[error(
        "round {round:.12} of this vote has opened, so it can be corrected only once the bodies have aborted \
         it"
    )]
    HasOpened { round: Digest },
    #[error("round {round:.12} of this vote has been held, and a vote has one result")]
    WasHeld { round: Digest },
    #[error("{why}")]
    BadFederation { why: String },
    #[error("set federation in round.toml to the federation's folder")]
    NoFederation,
    #[error("proposals that reached no node have taken the nodes' one-time keys")]
    KeysTaken { by: Digest },
    #[error("nothing was sent. The letters are for register {register:.12}, which fixes {what}")]
    FixedByLetters { register: RegisterId, what: String },
    #[error(
        "{folder} has no register.json, so no further round can use its letters. If parmix 0.3.0 made them, \
         only that version can send their round again"
    )]
    LettersOfNoRegister { folder: String },
    #[error(
        "parmix 0.3.0 has changed the roll from this folder, and a correction would undo that. Go on with \
         that version. Or have the bodies abort the round, put those changes in the list, and begin a new \
         vote"
    )]
    ChangedByVersion3,
    #[error(
        "nothing was sent. This vote belongs to register {register:.12}, and no vote moves to another. The members' codes do"
    )]
    NeedsSuccessor { register: RegisterId },
    #[error("{name} is from before this round")]
    LeftOver { name: &'static str },
    #[error("the bodies have approved series {id:.12}")]
    SeriesInForce { id: Digest },
    #[error(
        "register {register:.12} has its letters, and its roll has been changed since. A new one would undo \
         that"
    )]
    RollHasChanged { register: RegisterId },
    #[error("manifest.json is not of the register in this folder")]
    OtherRegister,
    #[error("round {by:.12} replaces this one, so this one gets no letters")]
    Replaced { by: Digest },
    #[error("round.toml or the members have changed since you proposed the round")]
    ChangedSinceProposal,
    #[error("there is no chair.key here")]
    NoChair,
    #[error("a request must be confirmed by someone else than the person who made it")]
    SamePerson,
    #[error("someone has confirmed or declined this request already")]
    Settled,
    #[error(
        "this request was confirmed and sent, so it may take effect at any time, and cannot be taken back. Have it \
         confirmed again to learn how it ends, and then undo it with a new request"
    )]
    Sent,
    #[error("no member with this id is on file")]
    NotOnFile,
    #[error("{id:?} has no vote, so nothing was sent")]
    NoVote { id: String },
    #[error(
        "you have revoked {id:?}, so nothing was sent. They can vote until the other issuer does the same"
    )]
    RevokedHere { id: String },
    #[error(
        "the new code of {id:?} works only once the other issuer has moved or added them too, so nothing was sent. Send \
         it then. Meanwhile their old codes work"
    )]
    HalfMoved { id: String },
    #[error("nothing was sent to {id:?}, since {why}")]
    Withheld { id: String, why: String },
    #[error(
        "another copy of this desk has made changes that this one lacks, so this one changes and sends nothing"
    )]
    StaleCopy,
    #[error("the members' list has changed since its rows were filed, so no code was sent")]
    ListChanged,
    #[error("the first codes are forgotten, so {id:?} needs a reissue; nothing was sent")]
    CodeForgotten { id: String },
    #[error(
        "{id:?} is marked as voting on paper, so their code is void for this vote; nothing was sent"
    )]
    OnPaper { id: String },
    #[error("no mail went to {id:?}: {why}")]
    MailDeferred { id: String, why: String },
    #[error("{title:?} opens at {}, and this vote must be over by then", utc(*open_ms))]
    NoRoom { title: String, open_ms: u64 },
    #[error("vote {number}, {title:?}, has not ended")]
    VoteUnderWay { number: u32, title: String },
    #[error("nothing was closed. {warning}")]
    WouldAbort { round: RoundId, warning: String },
    #[error("this series has had no such vote")]
    NoSuchVote,
    #[error("there are no letters to forget yet")]
    NothingToForget,
    #[error("this folder has made no letters, so nothing was changed")]
    NoLetters,
    #[error("the roll can change from {}, the first round's approve_by; nothing was changed. Until then nodes \
         that were restored may begin the board again, which would lose the change", utc(*from_ms))]
    TooEarly { from_ms: u64 },
}

impl Refusal {
    /// The refusal in an error, whatever context was added to it.
    pub fn of(error: &anyhow::Error) -> Option<&Self> {
        error.downcast_ref()
    }
}
