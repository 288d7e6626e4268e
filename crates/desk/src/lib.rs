//! What an issuer's help desk decides. It has no file, socket or clock, and remembers nothing between requests.
//!
//! A [`Desk`] holds the issuer's secrets. For each [`Request`] it makes a [`Job`], which says what to ask the servers
//! and what to send them, one [`Step`] at a time, and ends as [`Done`] or with a [`Refusal`].
//!
//! A request's id follows from its words, and a new code from that id. The board takes one change for each id. So a
//! request that was cut short can be made again, with the same answer.

pub mod id_key;
pub mod ids;
mod job;
mod people;
mod plan;
mod pseudonyms;
mod request;

use std::ops::Range;

pub use job::{Heard, InRound, Job, Step};
use parmix_api::roll::Facts;
use parmix_client::Issuer;
use parmix_crypto::{MemberId, RoundId};
use parmix_protocol::constituency::ConstituencyId;
pub use people::{People, PeopleHasher, Rank, Slots};
pub use pseudonyms::PseudonymKey;
pub use request::{Ask, Done, Placing, Refusal, Request, Turnout};

/// The part of the map in which a member would be cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("roll.map is damaged, or cannot be read; put back any backup of it")]
pub struct DamagedMap;

/// One issuer's secrets, for one register.
pub struct Desk {
    issuer: Issuer,
    key: PseudonymKey,
    people: People,
    line: RoundId,
    /// Each constituency's late slots.
    late: Vec<Range<u32>>,
}

impl Desk {
    /// `line` is what the register's codes name. `late_members` has a number for each constituency.
    pub fn new(
        issuer: Issuer,
        key: PseudonymKey,
        people: People,
        line: RoundId,
        late_members: impl IntoIterator<Item = u32>,
    ) -> Self {
        let late = people::consecutive(people.count(), late_members).collect();
        Self { issuer, key, people, line, late }
    }

    /// The source of its signatures and of its new codes.
    pub fn issuer(&self) -> &Issuer {
        &self.issuer
    }

    /// The key under which it hashes ids.
    pub fn key(&self) -> &PseudonymKey {
        &self.key
    }

    /// Who was on the list when the roll was made.
    pub fn people(&self) -> &People {
        &self.people
    }

    /// The slots that the person with this id has had, oldest first.
    pub fn slots_of(&self, id: &[u8], facts: &Facts) -> Result<Vec<MemberId>, DamagedMap> {
        Ok(self.person(id, facts)?.slots().map(|slot| slot.member).collect())
    }

    /// What the members' list calls the constituency of a slot. It is empty if there are no constituencies.
    pub fn home_of(&self, slot: MemberId) -> &str {
        let part = self.constituency_of(slot).and_then(|id| self.people.parts().get(id.index()));
        part.map_or("", |(name, _)| name)
    }

    /// Each constituency's slots on the roll, and its late ones.
    pub fn slots_by_constituency(&self) -> impl Iterator<Item = [Range<u32>; 2]> {
        self.people.ranges().zip(&self.late).map(|(roll, late)| [roll, late.clone()])
    }

    /// The constituency of a slot, on the roll or late.
    pub fn constituency_of(&self, slot: MemberId) -> Option<ConstituencyId> {
        let position = self
            .slots_by_constituency()
            .position(|[roll, late]| roll.contains(&slot.0) || late.contains(&slot.0));
        Some(ConstituencyId(position?.try_into().ok()?))
    }
}
