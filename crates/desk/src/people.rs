//! The map from people to their slots on the roll.
//!
//! The board shows which slots were used, and must not show which people those are. So within each constituency the
//! roll is in the order of keyed hashes of the members' ids.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, MemberId};
use parmix_protocol::constituency::ConstituencyId;
use rayon::prelude::*;

use crate::PseudonymKey;

/// Who is on the roll, and in which constituency. It means nothing without its [`PseudonymKey`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct People {
    parts: Vec<(String, u32)>,
    /// In the order of the roll: through the parts, and ascending within each.
    ranks: Vec<[u8; 16]>,
}

/// Ranges of these lengths, one after another.
pub(crate) fn consecutive(
    mut start: u32,
    lengths: impl IntoIterator<Item = u32>,
) -> impl Iterator<Item = Range<u32>> {
    lengths.into_iter().map(move |length| {
        let range = start..start.saturating_add(length);
        start = range.end;
        range
    })
}

impl People {
    /// From each constituency's name and its members' normalised ids. There are fewer than 2³² in all.
    pub fn sort<'a>(
        key: &PseudonymKey,
        constituencies: impl IntoIterator<Item = (String, Vec<&'a [u8]>)>,
    ) -> Self {
        let mut people = Self { parts: Vec::new(), ranks: Vec::new() };
        for (name, ids) in constituencies {
            let mut ranks: Vec<_> = ids.par_iter().map(|id| key.rank(id)).collect();
            ranks.par_sort_unstable();
            people.parts.push((name, ranks.len() as u32));
            people.ranks.extend(ranks);
        }
        people
    }

    /// Two issuers whose lists hold the same people in the same constituencies get the same digest.
    pub fn digest(&self) -> Digest {
        Digest::of(&borsh::to_vec(self).expect("a roll has fewer than 2³² members"))
    }

    /// Each constituency's name, and how many members it has.
    pub fn parts(&self) -> &[(String, u32)] {
        &self.parts
    }

    /// How many they are.
    pub fn count(&self) -> u32 {
        self.ranks.len() as u32
    }

    /// The slot of a member who was in this constituency when the roll was made.
    pub fn slot_in(&self, key: &PseudonymKey, home: ConstituencyId, id: &[u8]) -> Option<MemberId> {
        self.search(self.ranges().nth(home.index())?, key.rank(id))
    }

    /// The slot of a member who was on the list when the roll was made.
    pub fn slot(&self, key: &PseudonymKey, id: &[u8]) -> Option<MemberId> {
        let rank = key.rank(id);
        self.ranges().find_map(|slots| self.search(slots, rank))
    }

    pub(crate) fn ranges(&self) -> impl Iterator<Item = Range<u32>> {
        consecutive(0, self.parts.iter().map(|&(_, members)| members))
    }

    fn search(&self, slots: Range<u32>, rank: [u8; 16]) -> Option<MemberId> {
        let ranks = self.ranks.get(slots.start as usize..slots.end as usize)?;
        ranks.binary_search(&rank).ok().map(|place| MemberId(slots.start + place as u32))
    }
}
