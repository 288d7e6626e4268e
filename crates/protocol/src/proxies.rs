//! Proxies (spec 6.5): in one round or series, a holder's credential is a second key to a member's own slot.
//!
//! The slot still takes one ballot, so the member and the holder never both count.

use std::collections::BTreeMap;

use parmix_crypto::MemberId;
use serde::{Deserialize, Serialize};

/// A submission that a holder has signed adds this to the member's number.
pub const BY_PROXY: u32 = 1 << 31;

/// What the holder of this member's proxy signs in the place of a member's number.
pub fn by_proxy(member: MemberId) -> MemberId {
    MemberId(member.0 | BY_PROXY)
}

/// The proxies that were lodged for a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Proxies {
    /// The most that one holder has.
    pub most_each: u32,
    /// Each member's slot, in ascending order, with their holder's.
    pub held: Vec<[u32; 2]>,
}

impl Proxies {
    /// Who holds this member's proxy.
    pub fn holder_of(&self, member: MemberId) -> Option<MemberId> {
        let at = self.held.binary_search_by_key(&member.0, |&[member, _]| member).ok()?;
        self.held.get(at).map(|&[_, holder]| MemberId(holder))
    }

    /// How many proxies each holder has.
    pub fn counts(&self) -> BTreeMap<u32, u32> {
        let mut counts = BTreeMap::new();
        self.held.iter().for_each(|&[_, holder]| *counts.entry(holder).or_default() += 1);
        counts
    }

    /// Whether they can be used in a round with so many slots, of which some `may_vote`.
    pub(crate) fn fit(&self, slot_count: u32, may_vote: impl Fn(MemberId) -> bool) -> bool {
        let is_possible = |&[member, holder]: &[u32; 2]| {
            member.max(holder) < slot_count
                && may_vote(MemberId(member))
                && self.holder_of(MemberId(holder)).is_none()
        };
        slot_count <= BY_PROXY
            && !self.held.is_empty()
            && self.held.is_sorted_by(|[one, _], [next, _]| one < next)
            && self.held.iter().all(is_possible)
            && self.counts().values().all(|&count| count <= self.most_each)
    }
}
