//! Why an issuer's command did nothing for a member, and what to do about it.

use parmix_api::HalfState;
use parmix_client::printable;
use parmix_crypto::MemberId;
use parmix_protocol::{Reason, Stub};

use crate::terms::Terms;

/// Why nothing was done for a member, or why it is not known whether it was.
#[derive(Clone)]
pub enum Setback {
    Stranger,
    OnRoll,
    Voted,
    /// The member is marked, against this stub if the servers have shown which.
    OnPaper(Option<Stub>),
    /// This folder has asked for another member's paper against the stub that was given.
    StubTaken(Stub),
    Closed,
    /// The round has closed, and left the member's slot with these halves. An earlier run may have changed them.
    Sealed(MemberId, Vec<HalfState>),
    /// An earlier run made this change to the slot, and the round has closed since. That is no failure.
    MadeEarlier(MemberId, &'static str),
    Full,
    /// The places that are left are for members whom `revoke --to` is moving.
    Kept,
    Number,
    Early,
    Overtaken,
    /// The member has this place, in words, and another was asked for.
    Elsewhere(String),
    /// An addition to this place had no certain answer.
    Unfinished(String),
    /// The member is revoked here by this issuer alone.
    HalfRevoked(String),
    /// This issuer alone has filled the member's place, and has no reissue left with which to void it.
    HalfAdded(String),
    /// Another desk has given the member a new code, which a reissue would void.
    ReissuedElsewhere,
    /// The member has this late slot, and its code may have been handed over. That is no failure.
    AddedBefore(MemberId),
    /// The board has refused an addition, since another desk has given the member another slot.
    AddedElsewhere,
    /// An earlier run for the same list gave this slot its new code. That is no failure.
    DoneBefore(MemberId),
    /// The other issuer may have voided this late slot.
    Voided,
    /// This id has a vote, and is another spelling of the one to add.
    OtherSpelling(String),
    Unwritten,
    Refused(Reason),
    Unknown(String),
}

impl Setback {
    pub fn in_words(&self, Terms { ballot, cast, number, .. }: Terms) -> String {
        match self {
            Self::Stranger => {
                "there is no such member; check the id, or use `parmix issuer add`".into()
            }
            Self::OnRoll => {
                "this member is on the roll already; use `parmix issuer reissue`".into()
            }
            Self::Voted => format!(
                "a {ballot} was {cast} with this member's credential, so it can no longer be changed"
            ),
            Self::OnPaper(Some(stub)) => format!(
                "this member is marked as voting on paper already, and can get no new code. Their paper goes with {}, \
                 and only that desk may hand it out. If it has not, it can ask again, naming both with --desk and --stub",
                stub_in_words(*stub)
            ),
            Self::OnPaper(None) => "this member is marked as voting on paper already, and can get no new code. \
                                    `parmix issuer look-up` says which desk was to hand out their paper"
                .into(),
            Self::StubTaken(stub) => {
                format!("{} is another member's; give the number of an unused one", stub_in_words(*stub))
            }
            Self::Closed | Self::Sealed(..) => "the round has closed".into(),
            Self::MadeEarlier(slot, change) => format!(
                "has your earlier {change} on the board ({number} {slot}). The round has closed since, so no code is given"
            ),
            Self::Full => "there is no place left for a late member here".into(),
            Self::Kept => "too few places are left here, beside those kept for members whom you revoked with --to. \
                           To give up such a place, revoke its member again without --to"
                .into(),
            Self::Number => format!(
                "ask the first issuer to add this member, to the same constituency if there are any, and give the {number} that it tells you"
            ),
            Self::Early => format!(
                "the servers show nobody under that {number} yet; ask the first issuer to add this member, and run this again"
            ),
            Self::Overtaken => {
                "another change to this member got there first; run this again".into()
            }
            Self::Elsewhere(place) => format!(
                "this member was added as {place}, which is not what you ask for now. If that was a slip, revoke \
                 them and add them again. With two issuers, each must revoke whoever it gave that {number}"
            ),
            Self::Unfinished(place) => format!(
                "an earlier `parmix issuer add` of this member, as {place}, may yet take effect; first run that \
                 again as it was"
            ),
            Self::HalfRevoked(place) => format!(
                "you have revoked this member, and the other issuer has not revoked {place}. It must do so first"
            ),
            Self::HalfAdded(place) => format!(
                "this member cannot vote as yet, since the other issuer has not added them. You have no reissue \
                 left with which to void their code, so it must add them as {place}, and then you both revoke"
            ),
            Self::ReissuedElsewhere => "another desk has given this member a new code, and a reissue would void it. Ask \
                                        whether that one is on its way. Only if it is lost too, add --void-other-desks"
                .into(),
            Self::AddedBefore(slot) => format!(
                "was added before ({number} {slot}). Their code may have been handed over, so it is not shown again. \
                 If they lack it, use `parmix issuer reissue`"
            ),
            Self::AddedElsewhere => "another desk has added this member, so the board refused this addition. \
                                     `parmix issuer look-up` says where they stand"
                .into(),
            Self::DoneBefore(_) => {
                "got a new code from an earlier run for this list, and keeps that one. To replace it, name this \
                 member apart"
                    .into()
            }
            Self::Voided => "the other issuer has revoked this member; do the same".into(),
            Self::OtherSpelling(other) => format!(
                "this round has a member {other}, who may be the same person, and would have two votes. If so, use \
                 that id. Only if they are two people, add this one with --other-person"
            ),
            Self::Unwritten => {
                "the new code is kept, but is in no letter, and any old one is void; run this again".into()
            }
            Self::Refused(reason) => reason.to_string(),
            Self::Unknown(failures) => format!(
                "the servers gave no certain answer, and a change may yet be made; run this again{failures}"
            ),
        }
    }
}

/// "stub 17 of the desk hall".
pub fn stub_in_words(stub: Stub) -> String {
    format!("stub {} of the desk {}", stub.number, printable(&stub.desk_name()))
}
