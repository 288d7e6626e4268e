//! Why an entry or a block cannot stand where it does.

use parmix_crypto::{ServerId, Step};

use crate::{BadExtension, Forged, OfferId, Reason, Task, store::StoreError};

/// The rule that an entry breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Invalid {
    #[error("it cannot be decoded")]
    Malformed,
    #[error(transparent)]
    Forged(#[from] Forged),
    #[error("it is refused: {0}")]
    Refused(#[from] Reason),
    #[error(transparent)]
    Extension(#[from] BadExtension),
    #[error("intake is not open yet")]
    NotOpen,
    #[error("it names a version of a credential that the board does not have yet")]
    Early,
    #[error("the round has ended")]
    Ended,
    #[error("the round is not at the stage where this is said")]
    OutOfTurn,
    #[error("this has been said before")]
    Repeated,
    #[error("it announces a key other than the one generated")]
    FalseKey,
    #[error("its share of the coin is false")]
    FalseCoinShare,
    #[error("server {0} has been blamed, and takes no more part in the mix")]
    Blamed(ServerId),
    #[error("the {0} is not due: it skips a step, or is done already")]
    NotDue(Task),
    #[error("it offers the {0} for an input that is not the one on this board")]
    OtherInput(Task),
    #[error("it confirms a mix that is not the one on this board")]
    OtherMix,
    #[error("server {server} already shuffled this batch in this phase, at step {step}")]
    ServerReused { server: ServerId, step: Step },
    #[error("a pledge needs protocol version 5, and at least 2T + 2 servers")]
    NoPledges,
    #[error("the {0} takes no pledge: it follows no step of its phase, or its input is accepted")]
    CannotPledge(Task),
    #[error("{0} is pledged to another input")]
    OtherPledge(OfferId),
    #[error("a handover needs protocol version 5, a phase of a batch, and another server")]
    NoSuchSeat,
    #[error("{0} is not on the board as named")]
    UnknownOffer(OfferId),
    #[error("{0} is accepted already")]
    Accepted(OfferId),
    #[error("it does not prove that server {0} signed two offers for one task")]
    NoEvidence(ServerId),
    #[error("its endorsement is false")]
    FalseEndorsement,
    #[error("the last shuffle is accepted, so the round can no longer be aborted")]
    TooLateToAbort,
    #[error("it lacks the consents of a majority of the servers to one loss, in ascending order")]
    NoMajority,
    #[error("its oldest consent had lapsed before its newest was given")]
    Lapsed,
    #[error("the blob that it calls lost is not in the record of that batch's latest attempt")]
    NotRecorded,
    #[error("it names a record that is not the latest")]
    OtherRecord,
    #[error("the round's key is retired")]
    KeyRetired,
    #[error("a round of protocol version 3 has no such statement")]
    NotInVersion3,
    /// No verdict on the entry: this machine could not tell.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Why a block cannot follow the one before.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadBlock {
    #[error("block {height} does not follow block {after}")]
    OutOfOrder { height: u64, after: u64 },
    #[error("entry {index} of block {height}{} is invalid: {why}", signed_by(*.signer))]
    /// `signer` is set only if the block's statements are authentic up to this one.
    Entry { height: u64, index: usize, signer: Option<ServerId>, why: Invalid },
    /// No verdict on the block: this machine could not tell.
    #[error(transparent)]
    Store(#[from] StoreError),
}

fn signed_by(signer: Option<ServerId>) -> String {
    signer.map(|server| format!(", signed by server {server},")).unwrap_or_default()
}
