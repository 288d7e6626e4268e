//! How a server says no, in a way that a client can count.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::Signable;

/// Why a submission, or an issuer's change, will never be on the board.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Reason {
    #[error("this is not a submission of the size that this round takes")]
    Malformed,
    #[error("there is no such member on the roll")]
    NotOnRoll,
    #[error("it is not signed with this member's credential for this round")]
    BadSignature,
    #[error("its ciphertext holds an invalid point")]
    BadPoint,
    #[error("its proof does not hold; it may be a copy of someone else's")]
    BadProof,
    #[error("this member has already submitted, and the first submission stands")]
    AlreadySubmitted,
    #[error("its ciphertext repeats the randomness of an earlier one")]
    Repeated,
    #[error("the round closed before it reached the board")]
    Closed,
    #[error("this credential has been replaced by a newer one")]
    Replaced,
    #[error("this credential has been revoked")]
    Revoked,
    #[error("the issuer has used up the reissues that it is allowed")]
    TooManyReissues,
    #[error("this member is marked as voting on paper")]
    OnPaper,
    #[error("the issuer has marked as many members for paper as it is allowed")]
    TooManyMarks,
    #[error("the issuer has used up the revocations that it is allowed")]
    TooManyRevocations,
    #[error("the issuer has already added this member under another number")]
    PseudonymUsed,
    #[error("another change has carried out this request")]
    RequestUsed,
    #[error("a round has opened or ended since this change was signed")]
    OtherStage,
    #[error("it was made for another round of this register")]
    OtherRound,
    #[error("the board has this already, or another in its place")]
    AlreadyDone,
    #[error("the round or series is past the point at which this could be done")]
    Settled,
    #[error("this vote has been held, and cannot be corrected")]
    AlreadyHeld,
    #[error("the register has had all the rounds that it can hold; start a successor")]
    RegisterFull,
    #[error("the series does not allow this wording or these times")]
    OutsideSeries,
    #[error("it no longer leaves members the time that the series promises; choose a later time")]
    TooLate,
    #[error("the register has passed its roll to a successor")]
    HandedOver,
    #[error(
        "the other issuer has made another change for this number; the first must revoke the member and add them again"
    )]
    IssuersDiffer,
    #[error("it may bring back a candidate who has withdrawn")]
    NotShortlisted,
    #[error("this member is not in this vote's electorate")]
    NotAnElector,
}

/// One server's word, from final state, that a submission or a change is refused. T+1 that agree are final.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Refusal {
    /// The plain hash of the bytes refused.
    pub submission: Digest,
    /// Why.
    pub reason: Reason,
}

impl Signable for Refusal {
    const TAG: &'static str = "parmix v3 refusal";
}
