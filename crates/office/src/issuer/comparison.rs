//! Finding the rows of a list that differ from the store's, in little memory.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, RandomState},
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::Digest;
use rayon::prelude::*;

use super::{
    desk::Counter,
    list::{Chunks, List},
    record::Given,
    store::Fitted,
};
use crate::{names::normalised, table::Row};

/// Gives its visitor a list's chunks, for as long as that returns true.
pub(super) type Scan<'a> = &'a dyn Fn(&mut dyn FnMut(&List) -> Result<bool>) -> Result<()>;

/// A list beside the store.
pub(super) struct Compared {
    pub fitted: Fitted,
    /// The list's own headings.
    pub headings: Vec<String>,
    /// Each row that may change its member's record, by its normalised id.
    pub rows: HashMap<Box<[u8]>, Packed>,
    /// The hashes of the ids on file that the list lacks.
    pub unseen: HashSet<Digest>,
}

/// A row of a list, in one piece.
pub(super) struct Packed {
    /// Its position in the list.
    pub order: usize,
    cells: Box<[u8]>,
}

impl Packed {
    pub fn given(&self, fitted: &Fitted) -> Result<Given> {
        let cells: Vec<String> = borsh::from_slice(&self.cells)?;
        Ok(fitted.shared().into_iter().zip(cells).collect())
    }
}

/// It holds a hash of each row on file, and only the differing rows themselves.
pub(super) fn compare(counter: &Counter, scan: Scan<'_>) -> Result<Compared> {
    let (store, mut first) = (counter.store()?, None);
    scan(&mut |chunk| {
        first = Some((store.fit(&counter.plan, chunk)?, chunk.table().headings().to_vec()));
        Ok(false)
    })?;
    let (fitted, headings) = first.context("the list has no members")?;
    let (shared, hasher, mut unsettled) = (fitted.shared(), RandomState::new(), HashSet::new());
    store.for_each_record(|record, _| {
        if !record.agrees_with_list() {
            unsettled.insert(Digest::of(normalised(record.cell(fitted.columns.id)).as_bytes()));
        }
        Ok(())
    })?;
    let hash_on_file = |row: Row<'_>| {
        let cells = Vec::from_iter(row.cells());
        hasher.hash_one(Vec::from_iter(
            shared.iter().map(|&column| cells.get(column).map_or("", |cell| cell.trim())),
        ))
    };
    let hash_given = |given: &Given| {
        hasher.hash_one(Vec::from_iter(given.iter().map(|(_, cell)| cell.as_str())))
    };
    let mut on_file = HashMap::with_capacity(store.row_count());
    store.scan(|chunk| {
        let rows = chunk.members().par_iter().zip(chunk.table().par_rows());
        on_file.par_extend(
            rows.map(|(member, row)| (Digest::of(&member.id), (hash_on_file(row), false))),
        );
        Ok(true)
    })?;

    let mut rows = HashMap::new();
    scan(&mut |chunk| {
        let given: Vec<_> = chunk.table().par_rows().map(|row| fitted.given(row)).collect();
        for (at, (member, given)) in chunk.members().iter().zip(given).enumerate() {
            if member.id.is_empty() {
                continue;
            }
            let name = Digest::of(&member.id);
            let (hash, is_seen) = on_file.entry(name).or_insert((0, false));
            ensure!(
                !std::mem::replace(is_seen, true),
                "on {}, {} has the id {:?} a second time; take one of those rows out",
                chunk.table().place(at),
                chunk.table().name(),
                chunk.given_id(at)
            );
            if *hash != hash_given(&given) || unsettled.contains(&name) {
                let cells = borsh::to_vec(&Vec::from_iter(given.iter().map(|(_, cell)| cell)))?;
                let packed = Packed { order: rows.len(), cells: cells.as_slice().into() };
                rows.insert(member.id.as_slice().into(), packed);
            }
        }
        Ok(true)
    })?;
    let unseen =
        on_file.into_iter().filter(|(_, (_, is_seen))| !is_seen).map(|(id, _)| id).collect();
    Ok(Compared { fitted, headings, rows, unseen })
}
