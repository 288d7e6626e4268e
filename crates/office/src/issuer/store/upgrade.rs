//! Making a store from the files of a desk of 0.4.0 or 0.5.0.

use std::{collections::HashSet, fs};

use anyhow::{Context, Result};
use parmix_crypto::Digest;
use rayon::prelude::*;

use super::{Draft, FILE, Filed, Store, Tables, amendments, list_digest};
use crate::{
    Folder, files,
    issuer::{
        list::{ADDED_COLUMNS, List, NUMBER_COLUMN},
        map::Map,
        members,
        note::Note,
        record::{Doubt, Edit, Record},
    },
    plan::Plan,
    table::Table,
};

pub(super) fn in_place(plan: &Plan, map: &Map) -> Result<()> {
    let _turn = Store::take_turn(&plan.folder)?;
    if plan.folder.has(FILE)? {
        return Ok(());
    }
    draft(plan, plan, map)?.publish()
}

/// The store of the `old` folder, made in that of `plan`. The caller has the writer's turn there.
pub(super) fn draft(plan: &Plan, old: &Plan, map: &Map) -> Result<Draft> {
    let (digest, mut amended) = (list_digest(old, map)?, amendments::read(&old.folder)?);
    // A desk could do without the list. One that is named by its size has no file.
    let has_list = digest.is_some() || members::paths(old, map.id())?.is_empty();
    let scan = |visit: &mut dyn FnMut(&List) -> Result<bool>| {
        let scanned = if has_list { members::scan(old, map.id(), visit) } else { Ok(()) };
        scanned.context("the desk's store cannot be made from the members' list")
    };
    let mut head = Table::of_column(FILE, &plan.id_column, [""; 0])?;
    scan(&mut |chunk| {
        head = chunk.table().without_rows();
        Ok(false)
    })?;
    let mut headings = head.headings().to_vec();
    for amendment in amended.values().filter(|amendment| amendment.is_of_addition() || !has_list) {
        let others = Vec::from_iter(amendment.other_headings(&headings).cloned());
        let is_reserved =
            |heading: &str| heading == NUMBER_COLUMN || ADDED_COLUMNS.contains(&heading);
        headings.extend(others.into_iter().filter(|heading| !is_reserved(heading)));
    }

    let mut draft = Draft::new(plan, map, &head)?;
    let (id_column, edit) = (draft.store.columns.id, Edit::draw()?);
    // Only the rows of the roll's members are frozen, and each only once.
    let (mut records, mut has_row) = (Vec::new(), vec![false; map.0.people().count() as usize]);
    let (mut late, mut twice) = (HashSet::new(), Vec::new());
    draft.store.write(|tables| {
        tables.set_fact("list", &digest)?;
        tables.set_fact("amendments", &amendments_digest(&old.folder)?.unwrap_or_default())?;
        let mut position = 0;
        tables.freeze(|freeze| {
            scan(&mut |chunk| {
                let slots = chunk
                    .members()
                    .par_iter()
                    .map(|member| map.0.people().slot(map.0.key(), &member.id));
                let slots = slots.collect::<Result<Vec<_>, _>>()?;
                let mut page = chunk.table().without_rows();
                for ((member, row), slot) in
                    chunk.members().iter().zip(chunk.table().rows()).zip(slots)
                {
                    let id = String::from_utf8_lossy(&member.id);
                    let place = slot.and_then(|slot| has_row.get_mut(slot.index()));
                    if id.is_empty() {
                        continue;
                    } else if late.contains(&*id) || place.as_ref().is_some_and(|place| **place) {
                        twice.push(member.id.clone());
                        continue;
                    }
                    let amendment = amended.remove(&*id);
                    let record = amendment.as_ref().map(|amendment| {
                        amendment.record(&headings, Some(&Vec::from_iter(row.cells())), edit)
                    });
                    let record =
                        record.map(|record| with_id(record, id_column, row.cell(id_column)));
                    if let Some(place) = place {
                        *place = true;
                        page.push(row);
                        records.extend(
                            record.map(|record| Filed { position: Some(position), record }),
                        );
                        position += 1;
                    } else {
                        let is_added =
                            amendment.is_some_and(|amendment| amendment.is_of_addition());
                        let mut record = record.unwrap_or_else(|| Record::of(row.cells()));
                        record.doubt = (!is_added).then_some(Doubt::NotAddedHere);
                        late.insert(id.into_owned());
                        records.push(Filed { position: None, record });
                    }
                }
                freeze(&page).map(|()| true)
            })
        })?;
        for (id, amendment) in &amended {
            let doubt = match (amendment.is_of_addition(), map.has(id.as_bytes())) {
                (true, _) => None,
                (false, true) => Some(Doubt::RowIsMissing),
                (false, false) => Some(Doubt::NotAddedHere),
            };
            let mut record = with_id(amendment.record(&headings, None, edit), id_column, id);
            record.doubt = doubt;
            records.push(Filed { position: None, record });
        }
        tables.set_headings(&headings)?;
        tables.hold(edit)?;
        records.iter().try_for_each(|filed| tables.put(filed))?;
        // Another copy may have other amendments or another list, so only one of them may go on unmerged.
        tables.begin_write(map.0.issuer(), &[Note::Unknown])?;
        take_tickets(tables, &old.folder)
    })?;

    draft.store.reload(plan)?;
    let doubled = draft.store.find(twice.iter().map(Vec::as_slice))?;
    draft.store.write(|tables| {
        doubled.into_values().try_for_each(|mut filed| {
            filed.record.doubt.get_or_insert(Doubt::ListedTwice);
            tables.put(&filed)
        })
    })?;
    Ok(draft)
}

fn with_id(mut record: Record, column: usize, id: &str) -> Record {
    if let Some(cell) = record.cells.get_mut(column).filter(|cell| cell.is_empty()) {
        *cell = id.trim().to_owned();
    }
    record
}

/// Each request was a file, and an empty one beside it said that it had been sent.
fn take_tickets(tables: &Tables<'_>, old: &Folder) -> Result<()> {
    if !old.has(files::REQUESTS)? {
        return Ok(());
    }
    let mut tickets = Vec::new();
    for entry in fs::read_dir(old.path(files::REQUESTS))? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if name.parse::<Digest>().is_ok() {
            let bytes = files::read(&path)?;
            // A request that was settled was overwritten with zeros before its file went.
            if !bytes.contains(&0) {
                let damaged = || format!("{} is damaged; remove it, and ask again", path.display());
                let ticket: serde_json::Value =
                    serde_json::from_slice(&bytes).ok().with_context(damaged)?;
                let at_ms =
                    ticket.get("at_ms").and_then(|at_ms| at_ms.as_u64()).with_context(damaged)?;
                tickets.push((at_ms, name, ticket, files::exists(&path.with_extension("sent"))?));
            }
        }
    }
    tickets.sort_by_key(|(at_ms, ..)| *at_ms);
    for (_, name, ticket, is_sent) in tickets {
        tables.add_ticket(&name, &ticket)?;
        // In this store, a change of address that is sent has been filed. Those releases may not have got so far.
        if is_sent && ticket.pointer("/change/kind").is_none_or(|kind| kind != "address") {
            tables.send_ticket(&name)?;
        }
    }
    tables.set_fact("took requests", &true)
}

/// Destroys the old files whose contents the store has. Any that came later, as from a backup of 0.5.0, are refused.
pub(super) fn clear_away(store: &Store) -> Result<()> {
    let folder = &store.folder;
    let path = &folder.path(amendments::FILE);
    let Some(digest) = amendments_digest(folder)? else { return destroy_requests(store) };
    let _turn = super::wait_for_lock(folder, ".amendments.lock")?;
    if amendments_digest(folder)?.is_some() {
        let old =
            &folder.path(format!("{}{}", parmix_system::durable::UNFINISHED, amendments::FILE));
        anyhow::ensure!(
            store.read(|tables| tables.fact("amendments"))? == Some(digest),
            "{} has changes that {FILE} may lack. Move it into a copy of this folder that has no {FILE}, and run \
             `parmix issuer merge` here with that copy",
            path.display()
        );
        parmix_system::durable::move_durably(path, old)
            .with_context(|| files::cannot_write(path))?;
        files::replace(path, amendments::TOMBSTONE.as_bytes())?;
        files::destroy(old)?;
    }
    destroy_requests(store)
}

fn amendments_digest(folder: &Folder) -> Result<Option<Digest>> {
    let bytes = folder.has(amendments::FILE)?.then(|| folder.read(amendments::FILE)).transpose()?;
    Ok(bytes
        .filter(|bytes| bytes != amendments::TOMBSTONE.as_bytes())
        .map(|bytes| Digest::of(&bytes)))
}

fn destroy_requests(store: &Store) -> Result<()> {
    let dir = &store.folder.path(files::REQUESTS);
    if dir.is_dir() && store.read(|tables| tables.fact("took requests"))? == Some(true) {
        for entry in fs::read_dir(dir).into_iter().flatten() {
            files::destroy(&entry?.path())?;
        }
        let _ = fs::remove_dir(dir);
    }
    Ok(())
}
