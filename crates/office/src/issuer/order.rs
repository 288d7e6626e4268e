//! From a list of members to the order of the roll: by constituency, and within each by the keyed hash of the id.

use anyhow::Result;
use parmix_crypto::{Digest, MemberId};
use parmix_desk::{PeopleHasher, PseudonymKey, Rank};
use rayon::prelude::*;

use super::{
    list::Chunks,
    members::Members,
    spool::{Spool, record},
};

/// Progress is told after so many members.
const TOLD_EVERY: u32 = 1 << 20;

/// A member's place in the list and on the roll.
pub struct Seat {
    pub row: u32,
    pub rank: Rank,
    pub slot: MemberId,
}

/// Gives `visit` every member's seat, in the order of the roll. Returns the [digest](parmix_desk::People::digest) of
/// who they are.
pub fn seat(
    members: &Members,
    key: &PseudonymKey,
    mut visit: impl FnMut(Seat) -> Result<()>,
) -> Result<Digest> {
    let (folder, count) = (members.folder(), members.count());
    let mut spool = Spool::<22>::new(folder.dir());
    members.for_each_chunk("Hashing the ids", |chunk| {
        let rows = chunk.members().par_iter().zip(members.homes(chunk)?).enumerate();
        let records = rows.map(|(at, (member, home))| {
            let row = (chunk.first_row() + at) as u32;
            record(&[&home.0.to_be_bytes(), &key.rank(&member.id), &row.to_be_bytes()])
        });
        records.collect::<Vec<_>>().into_iter().try_for_each(|record| spool.push(record))
    })?;

    let mut hasher = PeopleHasher::new(members.parts());
    for (record, slot) in spool.sorted()?.zip(0..count) {
        let [_, _, rank @ .., a, b, c, d] = record?;
        hasher.add(rank);
        visit(Seat { row: u32::from_be_bytes([a, b, c, d]), rank, slot: MemberId(slot) })?;
        if slot.is_multiple_of(TOLD_EVERY) || slot + 1 == count {
            folder.advance("Ordering the roll", u64::from(slot) + 1, count.into());
        }
    }
    Ok(hasher.finish())
}
