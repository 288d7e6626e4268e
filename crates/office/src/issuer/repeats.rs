//! Ids that come twice in a list, also as a spreadsheet may have spelled them.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    path::Path,
};

use anyhow::Result;
use parmix_desk::ids;
use rayon::prelude::*;

use super::{
    list::{List, STATE_THE_COUNT},
    spool::{Spool, record},
};
use crate::{
    names::{self, normalised},
    table::Problems,
};

/// About so many suspect rows are held in memory together.
const SUSPECTS_AT_ONCE: usize = if cfg!(test) { 30 } else { 1 << 19 };

/// What becomes of two ids that are spellings of one number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Twins {
    /// Each would get a vote, if this list made the roll.
    Refused,
    /// The register's count will refuse the list if it has a row too many.
    Counted,
    /// A desk's list names members who may well be two, and `parmix issuer add` judges each new one by itself.
    Allowed,
}

/// A hash of each row's id, which all its spellings share. Only rows with equal hashes need to be compared.
pub struct Repeats {
    hasher: RandomState,
    hashes: Spool<12>,
}

impl Repeats {
    /// A long list is sorted on the disk of `dir`.
    pub fn new(dir: &Path) -> Self {
        Self { hasher: RandomState::new(), hashes: Spool::new(dir) }
    }

    /// Takes the rows of a list from position `first` on.
    pub fn add(&mut self, rows: &List, first: usize) -> Result<()> {
        let hashes = rows.members().par_iter().map(|it| self.hasher.hash_one(ids::bare(&it.id)));
        for (row, hash) in hashes.collect::<Vec<_>>().into_iter().enumerate() {
            if !rows.is_refused(row) {
                self.hashes
                    .push(record(&[&hash.to_be_bytes(), &((first + row) as u32).to_be_bytes()]))?;
            }
        }
        Ok(())
    }

    /// `pick` gives the rows at some ascending positions.
    pub fn problems(self, twins: Twins, pick: impl Fn(&[u32]) -> Result<List>) -> Result<Problems> {
        let compared = |suspects: &mut Vec<u32>| {
            suspects.sort_unstable();
            pick(&std::mem::take(suspects)).map(|rows| compare(&rows, twins))
        };
        let (mut suspects, mut last) = (Vec::new(), None);
        for hashed in self.hashes.sorted()? {
            let [hash @ .., a, b, c, d] = hashed?;
            let row = u32::from_be_bytes([a, b, c, d]);
            let alike = last.replace((hash, row)).filter(|(other, _)| *other == hash);
            if let Some((_, earlier)) = alike {
                suspects.extend((suspects.last() != Some(&earlier)).then_some(earlier));
                suspects.push(row);
            }
            // Rows of one hash stay together, unless they are so many that two must have the very same id.
            if suspects.len() >= SUSPECTS_AT_ONCE * if alike.is_some() { 2 } else { 1 } {
                let problems = compared(&mut suspects)?;
                if !problems.is_empty() {
                    return Ok(Problems { is_partial: true, ..problems });
                }
            }
        }
        if suspects.is_empty() { Ok(Problems::default()) } else { compared(&mut suspects) }
    }
}

fn compare(list: &List, twins: Twins) -> Problems {
    let (table, mut problems) = (list.table(), Problems::default());
    let heading =
        table.headings().get(list.id_column()).map(|it| normalised(it)).unwrap_or_default();
    let mut by_number = HashMap::<_, Vec<(usize, &[u8])>>::new();
    for (row, member) in list.members().iter().enumerate() {
        let spellings = by_number.entry(ids::bare(&member.id)).or_default();
        let is_twin = |first: usize| match twins {
            Twins::Refused => true,
            Twins::Counted => !may_be_two_people(list, first, row),
            Twins::Allowed => false,
        };
        if let Some(&(first, _)) = spellings.iter().find(|(_, id)| *id == member.id) {
            problems.add(|| {
                table.problem(row, format!("it has the same {heading} as {}", table.place(first)))
            });
        } else if let Some(&(first, _)) = spellings.iter().find(|(first, _)| is_twin(*first)) {
            let [own, other] = [row, first].map(|row| list.given_id(row));
            let what = format!(
                "{own:?} is the same number as {other:?} on {}; take one out. If they are two people, list them in one \
                 file, with their names, and {STATE_THE_COUNT}",
                table.place(first)
            );
            problems.add(|| table.problem(row, what));
        } else {
            spellings.push((row, &member.id));
        }
    }
    problems
}

/// Whether two rows whose ids are the same number may be different members. One export spells all
/// its ids one way, so there `01` and `1` can be two.
fn may_be_two_people(list: &List, one: usize, other: usize) -> bool {
    let (Some(own), Some(theirs)) = (list.table().row(one), list.table().row(other)) else {
        return false;
    };
    let mut cells = own.cells().zip(theirs.cells()).enumerate();
    own.file() == theirs.file()
        && cells.any(|(at, (own, theirs))| at != list.id_column() && !names::same(own, theirs))
}
