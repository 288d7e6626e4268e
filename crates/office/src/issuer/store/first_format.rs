//! Converting the store that release 0.6.0 wrote. It had no checksums, and its records kept every former value.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use parmix_crypto::Digest;
use parmix_desk::Desk;
use serde::Deserialize;

use super::{FORMAT, Filed, Kind, LATER_TABLES, Store, Tables, list_digest, seal};
use crate::{
    Folder,
    issuer::{
        map::Map,
        members,
        record::{Doubt, Edit, Given, Record, words_of},
    },
    log::{self, Act, Log, Step},
    names::normalised,
    plan::Plan,
};

/// The digests of the cells that an import had changed.
const FROM_LIST: &str = "cells from the list";
/// A cell that no list has.
const UNKNOWN: &str = "\u{fffd}";

#[derive(Deserialize)]
struct OldRecord {
    cells: Vec<String>,
    former: Given,
    doubt: Option<OldDoubt>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum OldDoubt {
    NotAddedHere,
    RowIsMissing,
    Conflict(Given),
}

/// Converts the store in one transaction, unless that is done. The `plan` is that of the folder which it is from.
pub(super) fn convert(store: &Store, plan: &Plan, map: &Map) -> Result<()> {
    // A list that cannot be read shows nothing, like one that has been replaced.
    let last_import = last_import(store, plan, map).unwrap_or_default();
    store.write_unsealed(|tables| {
        if super::format(tables.sql)? == FORMAT {
            return Ok(());
        }
        tables.sql.execute_batch(LATER_TABLES)?;
        tables.sql.pragma_update(None, "user_version", FORMAT)?;
        tables.note_page_checksums()?;
        convert_records(tables, &last_import)?;
        tables.run("DELETE FROM facts WHERE name = ?", [FROM_LIST])?;
        for change in [tables.changes()?, tables.owed()?].concat() {
            change
                .body
                .stamp
                .iter()
                .try_for_each(|it| tables.hold(Edit::of_request(it.request)))?;
        }
        drop_overtaken_requests(tables, &map.0, &plan.folder)?;
        seal::begin(tables.sql)
    })
}

/// The list's rows for those who have a record, by normalised id, if the folder still has the list that was last imported.
fn last_import(store: &Store, plan: &Plan, map: &Map) -> Result<HashMap<Vec<u8>, Given>> {
    let (digest, mut rows) = (list_digest(plan, map)?, HashMap::new());
    let (imported, ids) = store.read(|tables| {
        let ids = tables
            .all("SELECT id FROM members", (), |row| Ok(row.get::<_, String>(0)?.into_bytes()))?;
        Ok((tables.fact("list")?, HashSet::<_>::from_iter(ids)))
    })?;
    if digest.is_some() && imported == Some(digest) && !ids.is_empty() {
        members::scan(plan, map.id(), |chunk| {
            let (fitted, all) =
                (store.fit(plan, chunk)?, chunk.members().iter().zip(chunk.table().rows()));
            let wanted = all.filter(|(member, _)| ids.contains(&member.id));
            rows.extend(wanted.map(|(member, row)| (member.id.clone(), fitted.given(row))));
            Ok(true)
        })?;
    }
    Ok(rows)
}

fn convert_records(tables: &Tables<'_>, last_import: &HashMap<Vec<u8>, Given>) -> Result<()> {
    let shape = tables.shape()?;
    let from_list: Option<HashSet<Digest>> = tables.fact(FROM_LIST)?;
    let (has_imported, from_list) = (from_list.is_some(), from_list.unwrap_or_default());
    let convert = |old: OldRecord, frozen: Option<Record>, edit| {
        let now = Record::of(old.cells.iter().map(String::as_str));
        let is_imported = |(column, cell): &(usize, String)| {
            let heading = shape.head.headings.get(*column).map_or("", String::as_str);
            let name = [now.cell(shape.id_column), heading, cell].join("\0");
            from_list.contains(&Digest::of(name.as_bytes()))
        };
        let cells = Vec::from_iter(old.cells.iter().cloned().enumerate());
        let is_changed = |column: &usize| {
            now.cell(*column) != frozen.as_ref().map_or("", |row| row.cell(*column))
                || old.former.iter().any(|(own, _)| own == column)
        };
        let changed = (0..cells.len()).filter(is_changed);
        let mut listed = frozen.clone().unwrap_or_else(|| now.clone());
        for (column, cell) in old.former.iter().chain(&cells).filter(|cell| is_imported(cell)) {
            listed.put(*column, cell);
        }
        let id = normalised(now.cell(shape.id_column)).into_bytes();
        last_import
            .get(&id)
            .into_iter()
            .flatten()
            .for_each(|(column, cell)| listed.put(*column, cell));
        // That release forgot the last holder's name when an id passed, and remembered any other that was replaced.
        let is_renewed = frozen.as_ref().is_some_and(|frozen| {
            let is_remembered = |column: &usize| old.former.iter().any(|(own, _)| own == column);
            let mut names = tables.store.columns.names.iter();
            names.any(|column| frozen.cell(*column) != now.cell(*column) && !is_remembered(column))
        });
        let mut names = old.former.iter().filter(|(at, _)| tables.store.columns.names.contains(at));
        let has_passed =
            is_renewed || names.any(|(at, name)| words_of(name) != words_of(now.cell(*at)));
        // The desk may have had a word in any column with a value that no list has brought.
        let is_listed = |cell: &(usize, String)| {
            is_imported(cell) || frozen.as_ref().is_some_and(|row| row.cell(cell.0) == cell.1)
        };
        let mut overruled = old.former.clone();
        overruled.retain(|(column, _)| {
            !is_imported(&(*column, now.cell(*column).to_owned()))
                || old.former.iter().any(|cell| cell.0 == *column && !is_listed(cell))
        });
        // Nothing shows whether the last import had caught up with the desk, so any other value in the next is a conflict.
        if has_imported && !last_import.contains_key(&id) {
            overruled.iter().for_each(|(column, _)| listed.put(*column, UNKNOWN));
        }
        let (doubt, rivals) = match old.doubt {
            Some(OldDoubt::NotAddedHere) => (Some(Doubt::NotAddedHere), Vec::new()),
            Some(OldDoubt::RowIsMissing) => (Some(Doubt::RowIsMissing), Vec::new()),
            Some(OldDoubt::Conflict(rivals)) if rivals.is_empty() => {
                (Some(Doubt::ListedTwice), rivals)
            }
            Some(OldDoubt::Conflict(rivals)) => (None, rivals),
            None => (None, Vec::new()),
        };
        let changed = changed.chain(Vec::from_iter(rivals.iter().map(|(column, _)| *column)));
        let mut record =
            Record::of_earlier_release(old.cells, &listed, (changed, edit), (overruled, rivals));
        if frozen.is_none() || !old.former.is_empty() {
            // The cells of an id's last holder are not this member's.
            let own = if is_renewed { Vec::new() } else { old.former.clone() };
            record.count_as_added(own, shape.head.headings.len());
        }
        (record.doubt, record.has_passed, record.is_renewed) = (doubt, has_passed, is_renewed);
        record
    };

    let (mut first, end) = (0, tables.next_position()?);
    while first < end {
        let page = (first < shape.frozen_rows).then(|| tables.page(first)).transpose()?;
        let next = page.as_ref().map_or(end, |page| first + page.rows().len().max(1));
        let query = "SELECT position, record FROM members WHERE position >= ? AND position < ?";
        let old = tables.all(query, [first as i64, next as i64], |row| {
            Ok((row.get::<_, i64>(0)? as usize, row.get::<_, String>(1)?))
        })?;
        for (position, text) in old {
            // Two copies that have the same record give it the same edit, so a merge knows that they share it.
            let (edit, old) =
                (Edit(seal::checksum(&[text.as_bytes()])), serde_json::from_str(&text)?);
            tables.hold(edit)?;
            let frozen = page.as_ref().and_then(|page| page.row(position - first));
            let record = convert(old, frozen.map(|row| Record::of(row.cells())), edit);
            tables.put(&Filed { position: Some(position), record })?;
        }
        first = next;
    }
    Ok(())
}

/// That release kept a request though a later one for its member was made, or confirmed. Only its log has their order.
fn drop_overtaken_requests(tables: &Tables<'_>, desk: &Desk, folder: &Folder) -> Result<()> {
    let mut open = HashMap::new();
    let mut overtaken = Vec::new();
    for pending in tables.pending()?.into_iter().filter(|pending| !pending.is_on_board) {
        overtaken.extend(open.insert(normalised(&pending.id), pending));
    }
    let (mut is_overtaken, mut entries) = (HashMap::new(), Vec::new());
    if !open.is_empty() && folder.has(log::FILE)? {
        entries = Log::of_folder(folder)?.entries;
    }
    for entry in entries {
        let id = entry.subject(desk.key()).map(|subject| normalised(&subject.id));
        let Some((id, pending)) = id.and_then(|id| open.get_key_value(&id)) else { continue };
        let is_rival = match entry.act {
            Act::Reissue | Act::Revoke | Act::Add | Act::Move => true,
            Act::Address => pending.kind == Kind::Add,
            _ => false,
        };
        if entry.change == Some(log::name_of_request(desk.request_id(&pending.request()))) {
            is_overtaken.insert(id, false);
        } else if is_rival && matches!(entry.step, Step::Done | Step::Repeated) {
            is_overtaken.entry(id).and_modify(|is_overtaken| *is_overtaken = true);
        }
    }
    let later = open.iter().filter(|(id, _)| is_overtaken.get(id) == Some(&true));
    for pending in overtaken.iter().chain(later.map(|(_, pending)| pending)) {
        tables.end_request(desk.request_id(&pending.request()))?;
        tables
            .store
            .folder
            .say(pending.dropped("a later request for that member has taken its place"));
    }
    Ok(())
}
