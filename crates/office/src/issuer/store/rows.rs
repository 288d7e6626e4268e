//! The members' rows: the frozen list, with each record that has been written since in place of its row.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::{Kind, Shape, Store, Tables};
use crate::{
    issuer::{
        list::{Chunks, List, NUMBER_COLUMN},
        record::{Columns, Given, Record},
    },
    names::{normalised, same, skeleton},
    plan::Plan,
    table::{Row, Table, is_blank},
};

/// So many late members are one chunk.
const LATE_ROWS_AT_ONCE: usize = if cfg!(test) { 3 } else { 16_000 };
const ADDITION_UNFINISHED: &str = "their addition is unfinished. Run `parmix issuer resume`";

/// A member's record, and where it is among the rows. A newcomer's has no place yet.
#[derive(Clone)]
pub struct Filed {
    pub position: Option<usize>,
    pub record: Record,
}

/// How the columns of another list go into the store.
pub struct Fitted {
    /// The store's column for each of the list's, unless that is left out.
    places: Vec<Option<usize>>,
    /// The store's headings, once it has taken the list.
    pub headings: Vec<String>,
    pub columns: Columns,
}

impl Fitted {
    pub fn given(&self, row: Row<'_>) -> Given {
        let cells = self.places.iter().zip(row.cells());
        cells.filter_map(|(place, cell)| Some(((*place)?, cell.trim().to_owned()))).collect()
    }

    pub fn place_of(&self, column: usize) -> Option<usize> {
        *self.places.get(column)?
    }

    /// The store's columns that the list has.
    pub fn shared(&self) -> Vec<usize> {
        self.places.iter().flatten().copied().collect()
    }

    pub fn heading(&self, column: usize) -> &str {
        self.headings.get(column).map_or("", String::as_str)
    }
}

/// Whether a row of [`Store::rows_of`] has only an id, since none is on file.
pub fn lacks_row(list: &List, at: usize) -> bool {
    list.table().row(at).is_none_or(|row| row.line() == 0)
}

impl Chunks for Store {
    fn head(&self) -> &Table {
        &self.head
    }

    fn row_count(&self) -> usize {
        self.read(|tables| tables.next_position()).unwrap_or(self.shape.frozen_rows)
    }

    fn for_each_chunk(&self, task: &str, mut visit: impl FnMut(&List) -> Result<()>) -> Result<()> {
        let total = self.read(|tables| tables.next_position())?;
        let mut done = 0;
        while done < total {
            let chunk = self.chunk(done, total)?;
            visit(&chunk)?;
            done += chunk.row_count();
            self.folder.advance(task, done as u64, total as u64);
        }
        Ok(())
    }
}

impl Store {
    /// Gives `visit` the rows in order, with no word of its progress, for as long as it returns true.
    pub fn scan(&self, mut visit: impl FnMut(&List) -> Result<bool>) -> Result<()> {
        let (total, mut done) = (self.read(|tables| tables.next_position())?, 0);
        while done < total {
            let chunk = self.chunk(done, total)?;
            done = if visit(&chunk)? { done + chunk.row_count() } else { total };
        }
        Ok(())
    }

    /// The chunk that begins at the position `first`, and ends by `end`.
    fn chunk(&self, first: usize, end: usize) -> Result<List> {
        let table = self.read(|tables| {
            if first >= self.shape.frozen_rows {
                return self.table_of(&tables.records(first, end.min(first + LATE_ROWS_AT_ONCE))?);
            }
            let query = "SELECT text, places FROM pages WHERE first = ?";
            let page = |row: &rusqlite::Row<'_>| {
                self.head.with_page(row.get(0)?, row.get_ref(1)?.as_blob()?)
            };
            let frozen =
                tables.all(query, [first as i64], page)?.pop().context("a page is missing")?;
            let records = tables.records(first, first + frozen.rows().len())?;
            if records.is_empty() && self.head.headings().len() == self.shape.frozen_columns {
                return Ok(frozen);
            }
            let (mut table, is_as_wide) =
                (self.head.without_rows(), self.head.headings().len() == self.shape.frozen_columns);
            for (row, position) in frozen.rows().zip(first..) {
                let place = (row.file(), row.line());
                match records.get(&position) {
                    Some(record) => {
                        table.push_cells(place, record.cells.iter().map(String::as_str))?
                    }
                    None if is_as_wide => table.push(row),
                    None => table.push_cells(place, row.cells())?,
                }
            }
            Ok(table)
        })?;
        ensure!(
            table.rows().len() > 0,
            "{} lacks rows; put back its newest backup",
            self.path.display()
        );
        self.list_of(table, first)
    }

    /// These rows come from no file, and are numbered as if they stood in one under its headings.
    fn table_of(&self, records: &BTreeMap<usize, Record>) -> Result<Table> {
        let mut table = self.head.without_rows();
        for (position, record) in records {
            table.push_cells((0, *position as u32 + 2), record.cells.iter().map(String::as_str))?;
        }
        Ok(table)
    }

    fn list_of(&self, table: Table, first: usize) -> Result<List> {
        let heading =
            self.head.headings().get(self.columns.id).context("there is no column of ids")?;
        List::chunk(table, heading, first)
    }

    /// The `wanted` members in their order, each with the row on file. See [`lacks_row`].
    pub fn rows_of(&self, wanted: &List) -> Result<List> {
        let (filed, mut table) = (self.find(wanted.ids())?, self.head.without_rows());
        for (at, id) in wanted.ids().into_iter().enumerate() {
            if let Some(Filed { record, position }) = filed.get(id) {
                let line = position.unwrap_or_default() as u32 + 2;
                table.push_cells((0, line), record.cells.iter().map(String::as_str))?;
            } else {
                let bare = self.bare(wanted.given_id(at));
                table.push_cells((0, 0), bare.record.cells.iter().map(String::as_str))?;
            }
        }
        self.list_of(table, 0)
    }

    /// The rows that have been written since the store had this [version](Self::version).
    pub fn changed_since(&self, version: u64) -> Result<List> {
        let query = "SELECT position, record FROM members WHERE version > ?";
        let records = self.read(|tables| tables.all(query, [version as i64], placed_record))?;
        self.list_of(self.table_of(&BTreeMap::from_iter(records))?, 0)
    }

    /// Why each of these members may be sent no code now, by normalised id.
    pub fn withheld(&self) -> Result<HashMap<Vec<u8>, String>> {
        self.read(|tables| {
            let mut withheld = HashMap::new();
            for (_, record) in tables.all(
                "SELECT position, record FROM members WHERE has_doubt",
                (),
                placed_record,
            )? {
                let id = normalised(record.cell(self.columns.id)).into_bytes();
                withheld.extend(record.doubt.map(|doubt| (id, doubt.to_string())));
            }
            // The board may have given the id to someone new, while the row is still the last holder's.
            for pending in tables.pending()? {
                if pending.kind == Kind::Add && !pending.is_on_board {
                    withheld.insert(normalised(&pending.id).into(), ADDITION_UNFINISHED.into());
                }
            }
            Ok(withheld)
        })
    }

    /// What is on file for those of these normalised ids that have a row.
    pub(crate) fn find<'a>(
        &self,
        ids: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<HashMap<Vec<u8>, Filed>> {
        let (mut found, mut missing) = (HashMap::new(), HashSet::new());
        self.read(|tables| {
            for id in ids {
                match tables.filed(id)? {
                    Some(filed) => _ = found.insert(id.to_vec(), filed),
                    None => _ = missing.insert(id),
                }
            }
            Ok(())
        })?;
        if !missing.is_empty() {
            self.scan(|chunk| {
                let is_wanted =
                    |member: &crate::issuer::list::Member| missing.contains(&member.id[..]);
                for at in chunk.members().par_iter().positions(is_wanted).collect::<Vec<_>>() {
                    let (member, row) = chunk
                        .members()
                        .get(at)
                        .zip(chunk.table().row(at))
                        .context("a member has no row")?;
                    let position = Some(chunk.first_row() + at);
                    missing.remove(&member.id[..]);
                    found.insert(
                        member.id.clone(),
                        Filed { position, record: Record::of(row.cells()) },
                    );
                }
                Ok(!missing.is_empty())
            })?;
        }
        Ok(found)
    }

    /// The record of a newcomer, with nothing but their id as it was given.
    pub(crate) fn bare(&self, id: &str) -> Filed {
        let cells = std::iter::repeat_n("", self.columns.id).chain([id]);
        Filed { position: None, record: Record::of(cells) }
    }

    /// Matches a list's columns with the store's. Any others are to be added, unless one of them may be a column of the
    /// members' list under another heading. Letters and mail go by the headings, so its cells would be lost.
    pub(crate) fn fit(&self, plan: &Plan, list: &List) -> Result<Fitted> {
        let (table, mut headings) = (list.table(), self.head.headings().to_vec());
        let mut places = vec![None; table.headings().len()];
        places
            .get_mut(list.id_column())
            .into_iter()
            .for_each(|place| *place = Some(self.columns.id));
        let is_alike = |one: &str, other: &str| !is_blank(one) && skeleton(one) == skeleton(other);
        for is_match in [&same as &dyn Fn(&str, &str) -> bool, &is_alike] {
            for (at, heading) in table.headings().iter().enumerate() {
                let is_free = |column: &usize| !places.contains(&Some(*column));
                let mut free = (0..headings.len()).filter(is_free);
                let found = free
                    .find(|&column| headings.get(column).is_some_and(|own| is_match(own, heading)));
                places.get_mut(at).into_iter().for_each(|place| *place = place.or(found));
            }
        }
        let frozen = (0..self.shape.frozen_columns).zip(self.head.headings());
        let lacking = frozen.filter(|(column, heading)| {
            !places.contains(&Some(*column)) && !is_blank(heading) && self.columns.is_free(*column)
        });
        let lacking = Vec::from_iter(lacking.map(|(_, heading)| heading));
        let mut unknown = Vec::new();
        for (place, heading) in places.iter_mut().zip(table.headings()) {
            if place.is_none() && !is_blank(heading) && !same(heading, NUMBER_COLUMN) {
                *place = Some(headings.len());
                headings.push(heading.clone());
                unknown.push(heading);
            }
        }
        ensure!(
            unknown.is_empty() || lacking.is_empty(),
            "{} has the headings {unknown:?}, where the members' list has {lacking:?}; give it that list's headings, so \
             that no address is lost. Nothing was changed",
            table.name()
        );
        let columns = Columns { id: self.columns.id, ..Columns::of(plan, &headings) };
        Ok(Fitted { places, headings, columns })
    }
}

fn placed_record(row: &rusqlite::Row<'_>) -> Result<(usize, Record)> {
    Ok((row.get::<_, i64>(0)? as usize, serde_json::from_str(row.get_ref(1)?.as_str()?)?))
}

impl Tables<'_> {
    /// Fills a new store with the pages that `fill` gives.
    pub(super) fn freeze(
        &self,
        fill: impl FnOnce(&mut dyn FnMut(&Table) -> Result<()>) -> Result<()>,
    ) -> Result<()> {
        let mut shape = self.shape()?;
        fill(&mut |table| {
            if table.rows().len() > 0 {
                let (text, places) = table.page()?;
                self.run(
                    "INSERT INTO pages VALUES (?, ?, ?)",
                    (shape.frozen_rows as i64, places, text),
                )?;
                shape.frozen_rows += table.rows().len();
                shape.head.is_marked |= table.dialect().is_marked;
            }
            Ok(())
        })?;
        self.set_fact("shape", &shape)
    }

    pub(super) fn shape(&self) -> Result<Shape> {
        self.fact("shape")?.context("there are no headings")
    }

    /// The store must be opened again to show them.
    pub fn set_headings(&self, headings: &[String]) -> Result<()> {
        let mut shape = self.shape()?;
        shape.head.is_marked |= !headings.iter().all(|heading| heading.is_ascii());
        shape.head.headings = headings.to_vec();
        self.set_fact("shape", &shape)
    }

    fn next_position(&self) -> Result<usize> {
        let query = "SELECT coalesce(max(position) + 1, 0) FROM members";
        let after_records = self.all(query, (), |row| Ok(row.get::<_, i64>(0)? as usize))?.pop();
        Ok(self.shape()?.frozen_rows.max(after_records.unwrap_or_default()))
    }

    fn records(&self, first: usize, end: usize) -> Result<BTreeMap<usize, Record>> {
        let query = "SELECT position, record FROM members WHERE position >= ? AND position < ?";
        Ok(BTreeMap::from_iter(self.all(query, [first as i64, end as i64], placed_record)?))
    }

    /// Every record that has been written since the list was frozen.
    pub fn written(&self) -> Result<Vec<Record>> {
        Ok(self.records(0, i64::MAX as usize)?.into_values().collect())
    }

    /// A member's record, unless they have only a frozen row.
    pub fn filed(&self, id: &[u8]) -> Result<Option<Filed>> {
        let query = "SELECT position, record FROM members WHERE id = ?";
        let found = self.all(query, [str::from_utf8(id)?], placed_record)?.pop();
        Ok(found.map(|(position, record)| Filed { position: Some(position), record }))
    }

    /// The unique index refuses a second row for one id.
    pub fn put(&self, Filed { position, record }: &Filed) -> Result<()> {
        let position = position.map_or_else(|| self.next_position(), Ok)?;
        self.run(
            "INSERT INTO members VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (position) DO UPDATE SET version = ?3, has_doubt = ?4, record = ?5",
            (
                position as i64,
                normalised(record.cell(self.store.columns.id)),
                self.version()? as i64,
                record.doubt.is_some(),
                serde_json::to_string(record)?,
            ),
        )?;
        if !self.store.shape.head.is_marked && !record.cells.iter().all(|cell| cell.is_ascii()) {
            let mut shape = self.shape()?;
            shape.head.is_marked = true;
            self.set_fact("shape", &shape)?;
        }
        Ok(())
    }
}
