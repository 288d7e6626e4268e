//! The map from people to their slots on the roll.
//!
//! The board shows which slots were used, and must not show which people those are. So within each constituency the
//! roll is in the order of keyed hashes of the members' ids.

use std::{collections::HashMap, io, ops::Range, sync::Arc};

use borsh::BorshDeserialize;
use parmix_crypto::{Digest, MemberId};

use crate::{DamagedMap, PseudonymKey};

/// The keyed hash of an id, as from [`PseudonymKey::rank`].
pub type Rank = [u8; 16];

/// Who is on the roll, and in which constituency. It means nothing without its [`PseudonymKey`].
#[derive(Clone)]
pub struct People {
    parts: Vec<(String, u32)>,
    count: u32,
    digest: Digest,
    slots: Arc<dyn Slots>,
}

/// Where the slots of [`People`] are kept. A large roll's stay in a file.
pub trait Slots: Send + Sync {
    /// The slot of the member with this rank. It gives none only if it is certain that there is none.
    fn slot(&self, rank: Rank) -> Result<Option<MemberId>, DamagedMap>;
}

impl Slots for HashMap<Rank, MemberId> {
    fn slot(&self, rank: Rank) -> Result<Option<MemberId>, DamagedMap> {
        Ok(self.get(&rank).copied())
    }
}

/// Computes [`People::digest`] from the ranks in the order of the roll.
pub struct PeopleHasher {
    hasher: blake3::Hasher,
    /// BLAKE3 is quick only on long inputs.
    unhashed: Vec<Rank>,
}

impl PeopleHasher {
    /// For a roll with these constituencies, each with its name and size.
    pub fn new(parts: &[(String, u32)]) -> Self {
        let (mut hasher, count) =
            (blake3::Hasher::new(), parts.iter().map(|part| part.1).sum::<u32>());
        hasher.update(&borsh::to_vec(&(parts, count)).expect("a roll has few constituencies"));
        Self { hasher, unhashed: Vec::new() }
    }

    /// Takes the next slot's rank.
    pub fn add(&mut self, rank: Rank) {
        self.unhashed.push(rank);
        if self.unhashed.len() == 1 << 14 {
            self.hasher.update(self.unhashed.as_flattened());
            self.unhashed.clear();
        }
    }

    /// The digest.
    pub fn finish(mut self) -> Digest {
        Digest(self.hasher.update(self.unhashed.as_flattened()).finalize().into())
    }
}

/// As parmix 0.3.0 kept them.
impl BorshDeserialize for People {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        <(_, Vec<_>)>::deserialize_reader(reader)
            .map(|(parts, ranks)| Self::in_memory(parts, &ranks))
    }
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
    /// From each constituency's name and its members' normalised ids. It holds them all in memory, for simulations.
    pub fn sort<'a>(
        key: &PseudonymKey,
        constituencies: impl IntoIterator<Item = (String, Vec<&'a [u8]>)>,
    ) -> Self {
        let (mut parts, mut all) = (Vec::new(), Vec::new());
        for (name, ids) in constituencies {
            let mut ranks = Vec::from_iter(ids.iter().map(|id| key.rank(id)));
            ranks.sort_unstable();
            parts.push((name, ranks.len() as u32));
            all.extend(ranks);
        }
        Self::in_memory(parts, &all)
    }

    fn in_memory(parts: Vec<(String, u32)>, ranks: &[Rank]) -> Self {
        let mut hasher = PeopleHasher::new(&parts);
        ranks.iter().for_each(|rank| hasher.add(*rank));
        Self::new(
            parts,
            hasher.finish(),
            HashMap::from_iter(ranks.iter().copied().zip((0..).map(MemberId))),
        )
    }

    /// People whose slots are kept elsewhere.
    pub fn new(parts: Vec<(String, u32)>, digest: Digest, slots: impl Slots + 'static) -> Self {
        Self { count: parts.iter().map(|part| part.1).sum(), parts, digest, slots: Arc::new(slots) }
    }

    /// Two issuers whose lists hold the same people in the same constituencies get the same digest.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Each constituency's name, and how many members it has.
    pub fn parts(&self) -> &[(String, u32)] {
        &self.parts
    }

    /// How many they are.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// The slot of a member who was on the list when the roll was made.
    pub fn slot(&self, key: &PseudonymKey, id: &[u8]) -> Result<Option<MemberId>, DamagedMap> {
        self.slots.slot(key.rank(id))
    }

    pub(crate) fn ranges(&self) -> impl Iterator<Item = Range<u32>> {
        consecutive(0, self.parts.iter().map(|&(_, members)| members))
    }
}

/// Every member's first code follows from the digest.
#[test]
fn the_digest_is_the_hash_of_the_people_as_version_0_3_0_wrote_them() -> io::Result<()> {
    let ranks = Vec::from_iter((0..40_000_u128).map(u128::to_be_bytes));
    let written = borsh::to_vec(&(vec![("North", 39_999_u32), ("South", 1)], ranks))?;
    assert_eq!(borsh::from_slice::<People>(&written)?.digest(), Digest::of(&written));
    Ok(())
}
