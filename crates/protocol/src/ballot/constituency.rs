//! Constituencies: the parts into which a roll is divided.
//!
//! The roll runs through them in order, and so do the late slots that follow it. A round that lists no
//! constituencies has one all the same, which holds every slot.

use std::{fmt, ops::Range};

use parmix_crypto::MemberId;
use serde::{Deserialize, Serialize};

use super::Question;
use crate::{is_zero, text::Text};

/// The most constituencies that a round may have.
pub const MAX_CONSTITUENCIES: usize = 1000;

/// A constituency, by its position in the manifest.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct ConstituencyId(pub u16);

impl ConstituencyId {
    /// The number as a position in a list.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for ConstituencyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One constituency, as the manifest lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Constituency {
    /// What it is called.
    pub name: Text,
    /// How many of the roll's members it has.
    pub members: u32,
    /// How many of the late slots it has.
    pub late_members: u32,
    /// How many of its inputs an attacker is assumed to know.
    pub assumed_known: u32,
    /// With fewer inputs from the roll it is *short*, and gets no track of its own.
    pub min_inputs: u32,
    /// Its local questions, which only its members answer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub questions: Vec<Question>,
}

/// A round's constituencies, with their slots. There is at least one.
pub struct Constituencies {
    list: Vec<Constituency>,
    /// Where each range of slots ends: first each constituency's part of the roll, then each one's late slots.
    ends: Vec<u32>,
}

/// A constituency's inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turnout {
    /// All of them.
    pub inputs: u32,
    /// Those that members cast themselves, from late slots.
    pub late_inputs: u32,
    /// Those that the holders of proxies cast.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub by_proxy: u32,
}

impl Turnout {
    /// The inputs that count towards `min_inputs`. The issuers alone decide who holds a late slot, so they could
    /// pad a small crowd with ballots of their own. So could the holder of some proxies.
    pub fn counted(self) -> u32 {
        self.inputs - self.late_inputs - self.by_proxy
    }
}

impl Constituencies {
    /// `list` is not empty, and has fewer than 2³² slots.
    pub fn new(list: Vec<Constituency>) -> Self {
        let on_roll = list.iter().map(|constituency| constituency.members);
        let late = list.iter().map(|constituency| constituency.late_members);
        let (mut ends, mut end) = (Vec::new(), 0);
        for slots in on_roll.chain(late) {
            end += slots;
            ends.push(end);
        }
        Self { list, ends }
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.list.len()
    }

    /// Each of them, in order.
    pub fn iter(&self) -> impl Iterator<Item = (ConstituencyId, &Constituency)> {
        (0..=u16::MAX).map(ConstituencyId).zip(&self.list)
    }

    /// One of them.
    pub fn get(&self, id: ConstituencyId) -> Option<&Constituency> {
        self.list.get(id.index())
    }

    /// The constituency that has this slot, on the roll or late.
    pub fn of(&self, member: MemberId) -> Option<ConstituencyId> {
        let range = self.ends.partition_point(|&end| end <= member.0);
        (range < self.ends.len()).then(|| ConstituencyId((range % self.count()) as u16))
    }

    /// A constituency's slots on the roll.
    pub fn slots(&self, id: ConstituencyId) -> Range<u32> {
        self.get(id).map_or(0..0, |_| self.range(id.index()))
    }

    /// A constituency's late slots.
    pub fn late_slots(&self, id: ConstituencyId) -> Range<u32> {
        self.range(self.count() + id.index())
    }

    fn range(&self, number: usize) -> Range<u32> {
        let Some(&end) = self.ends.get(number) else { return 0..0 };
        let before = number.checked_sub(1).and_then(|before| self.ends.get(before));
        before.copied().unwrap_or(0)..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_roll_and_then_the_late_slots_run_through_the_constituencies() {
        let constituency = |(members, late_members)| Constituency {
            name: "".into(),
            members,
            late_members,
            assumed_known: 0,
            min_inputs: 1,
            questions: vec![],
        };
        let all = Constituencies::new([(2, 1), (0, 2), (3, 0)].map(constituency).into());
        let owners = Vec::from_iter((0..).map_while(|slot| Some(all.of(MemberId(slot))?.0)));
        assert_eq!(owners, [0, 0, 2, 2, 2, 0, 1, 1]);
        let ids = [0, 1, 2, 3].map(ConstituencyId);
        assert_eq!(ids.map(|id| all.slots(id)), [0..2, 2..2, 2..5, 0..0]);
        assert_eq!(ids.map(|id| all.late_slots(id)), [5..6, 6..8, 8..8, 0..0]);
    }
}
