//! What a clerk can ask for, and what can come of it.

use parmix_client::Credential;
use parmix_crypto::{MemberId, RoundId};
use parmix_protocol::{Reason, Stub, constituency::ConstituencyId};

/// One thing to do for one person. Two that are equal are one request, whenever they are made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The member's id, normalised.
    pub id: Vec<u8>,
    /// Tells this from an earlier request for the same thing, such as the reissue of a second lost letter.
    pub name: String,
    /// What to do.
    pub ask: Ask,
}

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    /// Where the member stands. It changes nothing.
    LookUp {
        /// Whether there is a round in which to look for their ballot.
        in_round: bool,
    },
    /// A new code, in place of the one that they have.
    Reissue,
    /// No more vote.
    Revoke,
    /// A vote for someone who has none.
    Add(Placing),
    /// A vote in another constituency, in place of the one that they have.
    Move(Placing),
    /// A paper ballot, in place of their code.
    Paper {
        /// The one round that it is for.
        round: RoundId,
        /// The stub that the clerk will sign off.
        stub: Stub,
    },
}

/// Where a person is to have their vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placing {
    /// The constituency. Each issuer says it for itself, so that neither can move a member alone.
    pub home: ConstituencyId,
    /// For the second issuer: the slot that the first is said to have given.
    pub number: Option<MemberId>,
    /// The clerk has checked that a member whose id is the same number is someone else.
    pub other_person: bool,
}

/// A request that has been carried out.
#[derive(Clone)]
pub enum Done {
    /// This code is the member's now.
    Code {
        /// The code.
        credential: Credential,
        /// Whether an earlier run made it, so that it may have been seen.
        is_repeat: bool,
    },
    /// This issuer gives the member no vote.
    Revoked {
        /// Their last slot.
        slot: MemberId,
        /// Whether they can vote until the other issuer does the same.
        can_still_vote: bool,
    },
    /// The member's code is void for the round, and their one paper goes with this stub.
    HandOut {
        /// Their slot.
        slot: MemberId,
        /// The stub.
        stub: Stub,
    },
    /// The answer to a look-up.
    Found {
        /// Their slot.
        slot: MemberId,
        /// What has become of it.
        turnout: Turnout,
    },
}

/// Where a member stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turnout {
    /// The round has their ballot.
    Voted,
    /// They are marked as voting on paper. Version 3's marks name no stub.
    OnPaper(Option<Stub>),
    /// The round has no ballot of theirs yet.
    NotYet,
    /// The round has closed without one.
    Abstained,
    /// They have a vote. No round was asked.
    Entitled,
    /// Only the first issuer has added them.
    HalfAdded,
    /// They have no vote any more.
    Revoked,
    /// The round has its own electorate, which leaves them out.
    LeftOut,
}

impl Turnout {
    /// The same, for a slot that a round's electorate may leave out.
    #[must_use]
    pub fn among_electors(self, is_elector: bool) -> Self {
        if !is_elector && matches!(self, Self::NotYet | Self::Abstained | Self::OnPaper(_)) {
            Self::LeftOut
        } else {
            self
        }
    }
}

/// Why a request has no effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// This issuer has never given that id a vote.
    Stranger,
    /// A member has this id, which is another spelling of the one that was given.
    OtherSpelling(Vec<u8>),
    /// A member with a vote has the same name and address. This is their row.
    SameAsRow(String),
    /// So many late members have a vote and no row in the store, so the newcomer may be one of them.
    Incomparable(usize),
    /// The id is on file under this other name.
    OtherName(String),
    /// The store cannot vouch for the member's row, for this reason.
    Withheld(String),
    /// No member has an id of this shape, so it may be a slip, or a member's id in another form.
    UnusualId,
    /// The member has been revoked, and the list that would add them may be an old one that is being run again.
    InOldList,
    /// The member has this slot already.
    HasSlot(MemberId),
    /// This issuer has revoked the member.
    Revoked,
    /// This issuer has revoked or moved the member, and the other has not. Their old code still works, and the board takes
    /// no more changes to it.
    HalfRevoked,
    /// The round that is open has the member's ballot.
    Voted,
    /// The member is marked as voting on paper in a round that has not closed, against this stub if that is known.
    OnPaper(Option<Stub>),
    /// The request was carried out, by this job or an earlier one, and a later one has undone it. Doing it again takes a new name.
    Superseded,
    /// The constituency has no late slot left.
    Full,
    /// The other issuer has not added the member, or not as the request says.
    AwaitsOtherIssuer,
    /// The board has refused the change for another reason, such as an allowance that is spent.
    Board(Reason),
    /// The desk cannot tell who the member is.
    DamagedMap,
}

impl From<crate::DamagedMap> for Refusal {
    fn from(_: crate::DamagedMap) -> Self {
        Self::DamagedMap
    }
}
