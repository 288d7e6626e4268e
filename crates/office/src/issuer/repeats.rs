//! Ids that come twice in a list, in any spelling.

use std::{
    hash::{BuildHasher, RandomState},
    path::Path,
};

use anyhow::Result;
use rayon::prelude::*;

use super::{
    spelling,
    spool::{Spool, record},
};
use crate::table::Problems;

/// About so many suspect rows are held in memory together.
const SUSPECTS_AT_ONCE: usize = if cfg!(test) { 30 } else { 1 << 19 };

/// The hashes of each row's [keys](spelling::keys). Only rows with equal hashes need to be compared.
pub struct Repeats {
    hasher: RandomState,
    hashes: Spool<12>,
}

impl Repeats {
    /// A long list is sorted on the disk of `dir`.
    pub fn new(dir: &Path) -> Self {
        Self { hasher: RandomState::new(), hashes: Spool::new(dir) }
    }

    /// Takes the ids of a list from position `first` on. A row that is no member has none.
    pub fn add<'a>(
        &mut self,
        rows: impl IndexedParallelIterator<Item = Option<&'a [u8]>>,
        first: usize,
    ) -> Result<()> {
        let hashed = |id| {
            let mut hashes = spelling::keys(id).into_iter().map(|key| self.hasher.hash_one(key));
            [hashes.next(), hashes.next()]
        };
        let hashes: Vec<_> = rows.map(|id| id.map(hashed).unwrap_or_default()).collect();
        for (hashes, row) in hashes.into_iter().zip(first as u32..) {
            for hash in hashes.into_iter().flatten() {
                self.hashes.push(record(&[&hash.to_be_bytes(), &row.to_be_bytes()]))?;
            }
        }
        Ok(())
    }

    /// `compare` finds the repeats among the rows at some ascending positions.
    pub fn problems(self, mut compare: impl FnMut(&[u32]) -> Result<Problems>) -> Result<Problems> {
        let mut compared = |suspects: &mut Vec<u32>| {
            suspects.sort_unstable();
            suspects.dedup();
            compare(&std::mem::take(suspects))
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
