//! What a node says about a register.

use parmix_crypto::{Digest, RoundId, ServerId};
use parmix_protocol::{
    chain::NodeId,
    register::{RegisterId, Shortlists, Standing},
};
use serde::{Deserialize, Serialize};

/// What a desk must do once its register has a successor.
pub const HANDED_OVER: &str = "the roll has passed to a successor; save successor.json, from the organiser's folder with \
     the roll, in this desk's folder";

/// A node's view of a register.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RegisterStatus {
    /// The register.
    pub register: RegisterId,
    /// The node that says this.
    pub node: NodeId,
    /// Whether it has caught up with the board. If not, the rest may be old.
    pub caught_up: bool,
    /// Why the board can take no entry from this node now, for a person.
    pub trouble: Option<String>,
    /// The node's clock.
    pub now_ms: u64,
    /// The length of the register's own chain.
    pub height: u64,
    /// It is odd while a round takes ballots.
    pub stage: u32,
    /// How many changes to the roll the board holds.
    pub changes: u64,
    /// The rounds that were proposed or called, in board order.
    pub rounds: Vec<Item>,
    /// The series that were proposed, in board order.
    pub series: Vec<Item>,
    /// The servers that have a prekey on the board. A call needs M − T.
    pub prekeys: Vec<ServerId>,
    /// The founded register that has taken its place, if the node knows of one.
    pub successor: Option<RegisterId>,
    /// Whether this node has signed the roll over, and so backs no more ballots here. It may never hear of the successor.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_signed_over: bool,
    /// The rounds and series on this roll that the node holds and this board does not list, while they could take ballots:
    /// those that no server has approved yet, and those of a successor.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unlisted: Vec<Digest>,
    /// Each issuer's latest write to its store, as this node last saw it. Release 0.6.0 gives none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub serials: Vec<DeskSerial>,
}

/// The latest write to an issuer's store. A copy of the store that does not know its token is out of date.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
pub struct DeskSerial {
    /// How many writes the issuer has noted on this register.
    pub number: u32,
    /// Drawn at random for the write.
    pub token: [u8; 16],
}

/// A round or a series.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Item {
    /// Its id.
    pub id: Digest,
    /// How it stands.
    pub standing: Standing,
    /// A round's name, as in `/rounds/{name}`.
    pub name: Option<String>,
    /// What it is called, if this node has its file.
    pub title: Option<String>,
    /// The round that it corrects.
    pub follows: Option<RoundId>,
    /// A round's latest cutoff, or the end of a series' hours, while the board holds its file.
    pub ends_ms: Option<u64>,
    /// Whether a round has had its opening.
    pub has_opened: bool,
    /// Its place among the register's openings, from 1.
    pub opened_at: Option<u32>,
    /// A round and all its corrections have the same. A vote that was first proposed later has a higher one.
    pub vote: Option<u16>,
    /// The date of a round's opening, if this node has its file.
    pub open_ms: Option<u64>,
    /// The end of a round's embargo, while the board holds its file.
    pub reveal_ms: Option<u64>,
    /// The servers whose approvals the board holds, until it has come to its end.
    pub approvals: Vec<ServerId>,
    /// The number that a series' next call must have, if it takes one.
    pub next_call: Option<u32>,
    /// The servers that have asked to end a series.
    pub enders: Vec<ServerId>,
    /// Who may stand in a round's corrections, if a candidate has withdrawn from it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortlists: Option<Shortlists>,
}

impl RegisterStatus {
    /// The round or the series with this id.
    pub fn item(&self, id: Digest) -> Option<&Item> {
        self.rounds.iter().chain(&self.series).find(|item| item.id == id)
    }
}

/// A register's latest opening, and what has become of that round.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Opening {
    /// The stage that it began.
    pub stage: u32,
    /// Its round.
    pub round: RoundId,
    /// That round's name, as in `/rounds/{name}`.
    pub name: String,
    /// 0 at first, 1 once the chair has closed the round, and 2 once this node has a result or the round is aborted.
    pub news: u8,
    /// The opening's receipt in hexadecimal, unless the reader has it already.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
    /// The receipt of the chair's close in the round's chain, in hexadecimal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub close: Option<String>,
    /// The constituencies in which a candidate has withdrawn, with null for the common questions. A look-up says who.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withdrawn_in: Vec<Option<u16>>,
    /// If the request had a nonce, and did not name this round: what the reader would ask for next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub enclosed: Option<Enclosed>,
    /// If the request had a nonce: proof that T + 1 servers have since found this round open, with this close.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assured: Option<crate::Assured>,
    /// If it also named a member who has no ballot: what a look-up of them would say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standing: Option<crate::NoBallot>,
}

/// What a page needs of a round for which it was not built.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Enclosed {
    /// The text of `manifest.json`, unless it is long. Check it against the round's id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub manifest: Option<String>,
    /// The receipt of the round's key, in hexadecimal.
    pub key: String,
}

impl Opening {
    /// The `news` of a round that has just opened.
    pub const OPEN: u8 = 0;
    /// The `news` of a round that the chair has closed.
    pub const CLOSED: u8 = 1;
    /// The `news` of a round that has a result, or is aborted.
    pub const ENDED: u8 = 2;
}
