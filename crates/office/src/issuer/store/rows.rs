//! The members' rows: the frozen list, with each record that has been written since in place of its row.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::{
    Kind, Shape, Store, Tables,
    seal::{Damaged, checksum},
};
use crate::{
    issuer::{
        list::{Chunks, List, NUMBER_COLUMN},
        record::{Columns, Edit, Given, Record},
    },
    names::{normalised, same, skeleton},
    plan::Plan,
    table::{Row, Table, is_blank},
};

/// So many late members are one chunk.
const LATE_ROWS_AT_ONCE: usize = if cfg!(test) { 3 } else { 16_000 };
/// A mistaken import can put millions of rows in conflict.
const MOST_EXPLAINED: usize = 10_000;
const IN_DOUBT: &str = "their row is in doubt; `parmix issuer import` shows why";
const ADDITION_UNFINISHED: &str = "their addition is unfinished. Run `parmix issuer resume`";

/// By position.
type Records = BTreeMap<usize, Record>;

/// A member's record, and where it is among the rows. A newcomer's has no place yet.
#[derive(Clone)]
pub struct Filed {
    pub position: Option<usize>,
    pub record: Record,
}

/// A record as it is written, which takes far less memory.
pub struct Encoded {
    pub(super) position: Option<usize>,
    /// Normalised.
    pub id: Box<str>,
    has_doubt: bool,
    is_ascii: bool,
    text: Box<str>,
}

impl Filed {
    /// See [`Record::admit`].
    pub fn admit(&mut self, columns: &Columns, given: &Given, edit: Edit) -> bool {
        if self.position.is_none() {
            self.record.admit_newcomer(columns, given, edit);
            return false;
        }
        self.record.admit(columns, given, edit)
    }

    pub fn encoded(&self, columns: &Columns) -> Result<Encoded> {
        Ok(Encoded {
            position: self.position,
            id: normalised(self.record.cell(columns.id)).into(),
            has_doubt: self.record.objection().is_some(),
            is_ascii: self.record.cells.iter().all(|cell| cell.is_ascii()),
            text: serde_json::to_string(&self.record)?.as_str().into(),
        })
    }
}

impl Encoded {
    pub fn record(&self) -> Result<Record> {
        Ok(serde_json::from_str(&self.text)?)
    }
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

    /// Gives `visit` each member in order, with their normalised id. A frozen row is made a record only if it `is_wanted`.
    pub(crate) fn for_each_filed(
        &self,
        is_wanted: impl Fn(&[u8]) -> bool,
        mut visit: impl FnMut(&[u8], Filed) -> Result<()>,
    ) -> Result<()> {
        let (total, mut done) = (self.read(|tables| tables.next_position())?, 0);
        while done < total {
            let (chunk, mut records) = self.chunk_with_records(done, total)?;
            let rows = chunk.members().iter().zip(chunk.table().rows()).zip(done..);
            for ((member, row), position) in rows {
                let frozen = || is_wanted(&member.id).then(|| Record::of(row.cells()));
                if let Some(record) = records.remove(&position).or_else(frozen) {
                    visit(&member.id, Filed { position: Some(position), record })?;
                }
            }
            done += chunk.row_count();
            self.folder.advance("Comparing the rows", done as u64, total as u64);
        }
        Ok(())
    }

    /// Gives `visit` each record that has been written, with the frozen row that it replaces.
    pub(crate) fn for_each_record(
        &self,
        mut visit: impl FnMut(Record, Option<Record>) -> Result<()>,
    ) -> Result<()> {
        let mut first = 0;
        loop {
            let (page, records) = self.read(|tables| tables.next_records(first))?;
            let Some(last) = records.keys().next_back() else { return Ok(()) };
            first = last + 1;
            for (position, record) in records {
                let frozen = page.as_ref().and_then(|(first, page)| page.row(position - first));
                visit(record, frozen.map(|row| Record::of(row.cells())))?;
            }
        }
    }

    fn chunk(&self, first: usize, end: usize) -> Result<List> {
        Ok(self.chunk_with_records(first, end)?.0)
    }

    /// The chunk that begins at the position `first`, and ends by `end`.
    fn chunk_with_records(&self, first: usize, end: usize) -> Result<(List, Records)> {
        let (table, records) = self.read(|tables| {
            if first >= self.shape.frozen_rows {
                let end = end.min(first + LATE_ROWS_AT_ONCE);
                let records = tables.records(first, end)?;
                ensure!(records.len() == end - first, Damaged);
                return Ok((self.table_of(&records)?, records));
            }
            let frozen = tables.page(first)?;
            let records = tables.records(first, first + frozen.rows().len())?;
            let is_as_wide = self.head.headings().len() == self.shape.frozen_columns;
            if records.is_empty() && is_as_wide {
                return Ok((frozen, records));
            }
            let mut table = self.head.without_rows();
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
            Ok((table, records))
        })?;
        Ok((self.list_of(table, first)?, records))
    }

    /// These rows come from no file, and are numbered as if they stood in one under its headings.
    fn table_of(&self, records: &Records) -> Result<Table> {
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
        let mut table = self.head.without_rows();
        let query = "SELECT position, record, checksum FROM members WHERE version > ?";
        self.read(|tables| {
            tables.all(query, [version as i64], |row| {
                let (position, record) = placed_record(row)?;
                table.push_cells((0, position as u32 + 2), record.cells.iter().map(String::as_str))
            })
        })?;
        self.list_of(table, 0)
    }

    /// Why each of these members may be sent no code now, by normalised id.
    pub fn withheld(&self) -> Result<HashMap<Vec<u8>, String>> {
        // The board may have given the id to someone new, while the row is still the last holder's. These are read first,
        // since finishing an addition may put its row in conflict.
        let unfinished = self.unfinished_additions()?.into_iter();
        let mut withheld =
            HashMap::from_iter(unfinished.map(|id| (id, ADDITION_UNFINISHED.into())));
        let query = "SELECT position, record, checksum FROM members WHERE has_doubt";
        self.read(|tables| {
            tables.all(query, (), |row| {
                let (_, record) = placed_record(row)?;
                let why = (withheld.len() < MOST_EXPLAINED).then(|| record.objection()).flatten();
                let id = normalised(record.cell(self.columns.id)).into_bytes();
                withheld.entry(id).or_insert(why.unwrap_or_else(|| IN_DOUBT.into()));
                Ok(())
            })?;
            for (id, why) in tables.losses()?.iter().filter_map(|loss| loss.objection()) {
                withheld.entry(id.into()).or_insert(why);
            }
            Ok(())
        })?;
        Ok(withheld)
    }

    /// The normalised ids whose addition is not known to be on the board.
    pub(crate) fn unfinished_additions(&self) -> Result<HashSet<Vec<u8>>> {
        let mut all = self.read(|tables| tables.pending())?;
        all.retain(|pending| pending.kind == Kind::Add && !pending.is_on_board);
        Ok(all.iter().map(|pending| normalised(&pending.id).into()).collect())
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
        let columns = Columns::of(plan, &headings, self.columns.id);
        Ok(Fitted { places, headings, columns })
    }
}

fn placed_record(row: &rusqlite::Row<'_>) -> Result<(usize, Record)> {
    let (position, text) = (row.get::<_, i64>(0)?, row.get_ref(1)?.as_bytes()?);
    ensure!(row.get::<_, i64>(2)? == checksum(&[&position.to_le_bytes(), text]), Damaged);
    Ok((position as usize, serde_json::from_slice(text)?))
}

/// Of a row of `first`, `places` and `text`.
fn page_checksum(row: &rusqlite::Row<'_>) -> Result<i64> {
    let first = row.get::<_, i64>(0)?.to_le_bytes();
    Ok(checksum(&[&first, row.get_ref(1)?.as_bytes()?, row.get_ref(2)?.as_bytes()?]))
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
        self.note_page_checksums()?;
        self.set_fact("shape", &shape)
    }

    pub(super) fn note_page_checksums(&self) -> Result<()> {
        let noted = self.all("SELECT first, places, text FROM pages", (), |row| {
            let values = [row.get(0)?, page_checksum(row)?];
            self.run("INSERT INTO page_checksums VALUES (?, ?)", values)
        });
        noted.map(drop)
    }

    /// What all stores have in common that were frozen from one list.
    pub fn origin(&self) -> Result<Vec<i64>> {
        self.all("SELECT checksum FROM page_checksums ORDER BY first", (), |row| Ok(row.get(0)?))
    }

    /// The frozen rows from the position `first` on.
    pub(super) fn page(&self, first: usize) -> Result<Table> {
        let query = "SELECT first, places, text, checksum FROM pages JOIN page_checksums USING (first) WHERE first = ?";
        let mut found = self.all(query, [first as i64], |row| {
            ensure!(row.get::<_, i64>(3)? == page_checksum(row)?, Damaged);
            self.store.head.with_page(row.get(2)?, row.get_ref(1)?.as_blob()?)
        })?;
        Ok(found.pop().ok_or(Damaged)?)
    }

    /// The first records from the position `first` on, and the page that they are on, with its own first position.
    fn next_records(&self, first: usize) -> Result<(Option<(usize, Table)>, Records)> {
        let Some(next) =
            self.number("SELECT min(position) FROM members WHERE position >= ?", first)?
        else {
            return Ok((None, Records::new()));
        };
        if next >= self.store.shape.frozen_rows {
            return Ok((None, self.records(next, next + LATE_ROWS_AT_ONCE)?));
        }
        let (first, page) = self.page_with(next)?;
        let records = self.records(next, first + page.rows().len())?;
        Ok((Some((first, page)), records))
    }

    /// The page that has this frozen row, with its own first position.
    pub(super) fn page_with(&self, position: usize) -> Result<(usize, Table)> {
        let query = "SELECT max(first) FROM page_checksums WHERE first <= ?";
        let first = self.number(query, position)?.ok_or(Damaged)?;
        Ok((first, self.page(first)?))
    }

    fn number(&self, query: &str, bound: usize) -> Result<Option<usize>> {
        let found = self.all(query, [bound as i64], |row| Ok(row.get::<_, Option<i64>>(0)?))?;
        Ok(found.into_iter().flatten().next().map(|number| number as usize))
    }

    pub(super) fn shape(&self) -> Result<Shape> {
        self.fact("shape")?.context("there are no headings")
    }

    /// Whether the headings are still those that the store had when it was opened.
    pub fn has_same_headings(&self) -> Result<bool> {
        Ok(self.shape()?.head.headings == self.store.shape.head.headings)
    }

    /// The store must be opened again to show them.
    pub fn set_headings(&self, headings: &[String]) -> Result<()> {
        let mut shape = self.shape()?;
        shape.head.is_marked |= !headings.iter().all(|heading| heading.is_ascii());
        shape.head.headings = headings.to_vec();
        self.set_fact("shape", &shape)
    }

    pub(super) fn next_position(&self) -> Result<usize> {
        let query = "SELECT coalesce(max(position) + 1, 0) FROM members";
        let after_records = self.all(query, (), |row| Ok(row.get::<_, i64>(0)? as usize))?.pop();
        Ok(self.shape()?.frozen_rows.max(after_records.unwrap_or_default()))
    }

    pub(super) fn records(&self, first: usize, end: usize) -> Result<Records> {
        let query =
            "SELECT position, record, checksum FROM members WHERE position >= ? AND position < ?";
        Ok(Records::from_iter(self.all(query, [first as i64, end as i64], placed_record)?))
    }

    /// Each member for whose normalised id `test` finds something.
    pub(super) fn search<T: Send>(
        &self,
        test: impl Fn(&[u8]) -> Option<T> + Sync,
    ) -> Result<Vec<(T, Filed)>> {
        let (id_column, frozen_rows) = (self.store.columns.id, self.store.shape.frozen_rows);
        let (mut found, mut first) = (Vec::new(), 0);
        while first < frozen_rows {
            let page = self.page(first)?;
            let hits = page.par_rows().enumerate().filter_map(|(at, row)| {
                let hit = test(normalised(row.cell(id_column)).as_bytes())?;
                Some((hit, first + at, Record::of(row.cells())))
            });
            for (hit, position, frozen) in hits.collect::<Vec<_>>() {
                let record = self.records(position, position + 1)?.remove(&position);
                found.push((
                    hit,
                    Filed { position: Some(position), record: record.unwrap_or(frozen) },
                ));
            }
            first += page.rows().len();
        }
        for (position, record) in self.records(frozen_rows, i64::MAX as usize)? {
            let hit = test(normalised(record.cell(id_column)).as_bytes());
            found.extend(hit.map(|hit| (hit, Filed { position: Some(position), record })));
        }
        Ok(found)
    }

    /// The normalised ids of the rows that have been written since the store had this [version](Store::version).
    pub fn ids_changed_since(&self, version: u64) -> Result<HashSet<String>> {
        let query = "SELECT id FROM members WHERE version > ?";
        Ok(HashSet::from_iter(self.all(query, [version as i64], |row| Ok(row.get(0)?))?))
    }

    /// A member's record, unless they have only a frozen row.
    pub fn filed(&self, id: &[u8]) -> Result<Option<Filed>> {
        let query = "SELECT position, record, checksum FROM members WHERE id = ?";
        let Some((position, record)) = self.all(query, [str::from_utf8(id)?], placed_record)?.pop()
        else {
            return Ok(None);
        };
        ensure!(normalised(record.cell(self.store.columns.id)).as_bytes() == id, Damaged);
        Ok(Some(Filed { position: Some(position), record }))
    }

    pub fn put(&self, filed: &Filed) -> Result<()> {
        self.put_all(&[filed.encoded(&self.store.columns)?])
    }

    /// The unique index refuses a second row for one id.
    pub fn put_all(&self, records: &[Encoded]) -> Result<()> {
        let version = self.version()? as i64;
        for Encoded { position, id, has_doubt, text, .. } in records {
            let position = position.map_or_else(|| self.next_position(), Ok)? as i64;
            let checksum = checksum(&[&position.to_le_bytes(), text.as_bytes()]);
            self.run(
                "INSERT INTO members VALUES (?1, ?2, ?3, ?4, ?5, ?6)
                 ON CONFLICT (position) DO UPDATE SET version = ?3, has_doubt = ?4, record = ?5, checksum = ?6",
                (position, id, version, has_doubt, text, checksum),
            )?;
        }
        if !self.store.shape.head.is_marked && !records.iter().all(|record| record.is_ascii) {
            let mut shape = self.shape()?;
            shape.head.is_marked = true;
            self.set_fact("shape", &shape)?;
        }
        self.follow_losses(records)
    }
}
