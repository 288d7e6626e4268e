//! What a help desk asks a register about one person, and how it comes to believe an answer (spec 5.3).

use std::collections::BTreeMap;

use parmix_crypto::MemberId;
use parmix_protocol::{Credentials, IssuerId};
use serde::{Deserialize, Serialize};

use crate::HalfState;

/// The most changes in one answer to `GET /v1/changes`.
pub const CHANGES_PER_PAGE: usize = 1024;
/// The most tokens in one answer to `GET /v1/tokens`.
pub const TOKENS_PER_PAGE: usize = 8192;

/// An answer is about so many of an inquiry's pseudonyms at most.
const MAX_PSEUDONYMS: usize = 3;

/// A pseudonym or a request's id, in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[schema(value_type = String)]
pub struct Hex16(#[serde(with = "hex")] pub [u8; 16]);

/// A desk's question. It names nobody.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Inquiry {
    /// The desk's issuer.
    pub issuer: u8,
    /// The request that the desk is working on.
    pub request: Hex16,
    /// The person's slot on the roll, if they have one.
    pub on_roll: Option<MemberId>,
    /// The pseudonyms under which they may have been added.
    pub pseudonyms: Vec<Hex16>,
    /// Where the desk wants a free late slot, if it does.
    pub vacancy: Option<Vacancy>,
}

/// The late slots from `start` to before `end`. The search begins at `from`, and wraps round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[allow(missing_docs, reason = "the line above says it")]
pub struct Vacancy {
    pub start: u32,
    pub from: u32,
    pub end: u32,
}

/// One server's answer to an [`Inquiry`], from final state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Findings {
    /// The height of the register's chain.
    pub height: u64,
    /// How many more halves the issuer may revoke.
    pub revocations_left: u32,
    /// The part on which servers agree, even while other members' changes are arriving.
    pub facts: Facts,
}

/// What a register holds about one person and one request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Facts {
    /// The register's stage.
    pub stage: u32,
    /// The change that has carried out the request, if there is one.
    pub done: Option<CarriedOut>,
    /// The slot on the roll.
    pub on_roll: Option<SlotState>,
    /// For each pseudonym, the slots that the first issuer has given it, oldest first.
    pub late: Vec<Vec<SlotState>>,
    /// A late slot to which no issuer has given a key.
    pub free: Option<MemberId>,
}

/// Where a request took effect. For a move, this is its addition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct CarriedOut {
    /// The slot.
    pub member: MemberId,
    /// The version that the issuer's half had before.
    pub version: u8,
}

/// What the issuers have done with a slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SlotState {
    /// The slot.
    pub member: MemberId,
    /// For a late slot, the request by which the first issuer added it.
    pub added_by: Option<Hex16>,
    /// One for each issuer.
    pub halves: Vec<HalfState>,
}

impl Facts {
    /// The slots of each pseudonym. One that was not asked about has none.
    pub fn late_slots(&self) -> [&[SlotState]; MAX_PSEUDONYMS] {
        std::array::from_fn(|at| self.late.get(at).map_or(&[][..], Vec::as_slice))
    }
}

impl Inquiry {
    /// An honest server's answer, from one state of the register.
    pub fn answer(&self, roll: &Credentials, stage: u32, height: u64) -> Findings {
        let issuer = IssuerId(self.issuer);
        let slot = |member, added_by| SlotState {
            member,
            added_by,
            halves: roll.halves(member).map(HalfState::from).collect(),
        };
        let late = self.pseudonyms.iter().take(MAX_PSEUDONYMS).map(|pseudonym| {
            let added = roll.slots_of(IssuerId(0), pseudonym.0);
            let mut slots = Vec::from_iter(added.map(|(member, by)| slot(member, Some(Hex16(by)))));
            slots.reverse();
            slots
        });
        let free = self.vacancy.and_then(|Vacancy { start, from, end }| {
            roll.first_free(from..end).or_else(|| roll.first_free(start..end))
        });
        let done = roll.done_for(issuer, self.request.0);
        let done = done.map(|(member, version)| CarriedOut { member, version });
        let facts = Facts {
            stage,
            done,
            on_roll: self.on_roll.map(|member| slot(member, None)),
            late: late.collect(),
            free,
        };
        Findings { height, revocations_left: roll.revocations_left(issuer), facts }
    }
}

/// The servers' answers to one inquiry. All but T of them must give the same facts, and never fewer than T + 1.
///
/// T + 1 would show that the facts once held. With M − T, a desk that comes later also meets a server that has seen
/// what an earlier desk was told.
#[derive(Debug)]
pub struct Agreement {
    tolerate: usize,
    needed: usize,
    least_height: u64,
    latest: BTreeMap<usize, Findings>,
}

impl Agreement {
    /// An answer from below `least_height` does not count.
    pub fn new(servers: usize, tolerate: usize, least_height: u64) -> Self {
        let needed = servers.saturating_sub(tolerate).max(tolerate + 1);
        Self { tolerate, needed, least_height, latest: BTreeMap::new() }
    }

    /// Takes a server's answer, in place of any earlier one. Returns the findings once enough agree. Their two numbers
    /// are then at most an honest server's.
    pub fn hear(&mut self, server: usize, findings: Findings) -> Option<Findings> {
        if findings.height < self.least_height {
            return None;
        }
        let facts = findings.facts.clone();
        self.latest.insert(server, findings);
        let agreeing = Vec::from_iter(self.latest.values().filter(|it| it.facts == facts));
        if agreeing.len() < self.needed {
            return None;
        }
        let attested = |number: fn(&Findings) -> u64| {
            let mut numbers = Vec::from_iter(agreeing.iter().map(|&it| number(it)));
            numbers.sort_unstable();
            numbers.into_iter().nth_back(self.tolerate)
        };
        let revocations_left = attested(|it| it.revocations_left.into())? as u32;
        Some(Findings { height: attested(|it| it.height)?, revocations_left, facts })
    }
}
