//! Changing the rows on file: from a later export of the members' list, or one member's by hand.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, RandomState},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use parmix_crypto::Digest;
use rayon::prelude::*;
use serde::Serialize;

use super::{
    admission::in_one_line,
    codes::Codes,
    desk::Counter,
    list::{Chunks, List},
    lookalikes::{self, Source},
    members, post,
    record::{self, Doubt, Given},
    store::{self, Filed, Fitted, Store},
};
use crate::{
    Refusal,
    log::{self, Act, Authors, Entry, Step, Subject},
    names::{self, normalised},
    table::Row,
};

/// The store's fact that names the cells which the members' list has changed, and still had when it was last imported.
const FROM_LIST: &str = "cells from the list";

/// How a list differs from the store. Nothing is written until it is [applied](Self::apply).
#[derive(Default, Serialize)]
pub struct Import {
    /// The cells that it changes.
    pub changed: Vec<Difference>,
    /// Members with a vote whose rows the store lacked or doubted, and now takes.
    pub filed: Vec<String>,
    /// Cells that were in conflict, and that it settles: each value that is dropped, beside the one that stands.
    pub settled: Vec<Settled>,
    /// Headings that are new, or spelt anew.
    pub headings: Vec<String>,
    /// Cells that stay as they are, since the list has a value that was replaced, or another constituency.
    pub kept: Vec<Difference>,
    /// Rows that are not taken, since they may be another person's.
    pub passed_over: Vec<PassedOver>,
    /// Ids in the list that have no vote. They get none.
    pub without_vote: Vec<String>,
    /// Members of the roll whom the list lacks. They keep their votes and their rows.
    pub missing: Vec<String>,
    #[serde(skip)]
    work: Work,
}

#[derive(Default)]
struct Work {
    records: Vec<Filed>,
    headings: Vec<String>,
    /// The store's, when it was compared.
    version: u64,
    /// None unless the list is the members' list itself.
    digest: Option<Digest>,
}

#[derive(Serialize)]
pub struct Difference {
    pub id: String,
    pub heading: String,
    pub on_file: String,
    pub given: String,
}

impl Difference {
    /// A name for its cell with this value.
    fn cell(&self, value: &str) -> Digest {
        Digest::of([&self.id, &self.heading, value].join("\0").as_bytes())
    }
}

#[derive(Serialize)]
pub struct Settled {
    pub id: String,
    pub heading: String,
    pub stands: String,
    pub dropped: String,
}

#[derive(Serialize)]
pub struct PassedOver {
    pub id: String,
    pub why: String,
}

/// Gives its visitor a list's chunks, for as long as that returns true.
pub(super) type Scan<'a> = &'a dyn Fn(&mut dyn FnMut(&List) -> Result<bool>) -> Result<()>;

/// A list beside the store.
pub(super) struct Compared {
    pub fitted: Fitted,
    /// The list's own headings.
    pub headings: Vec<String>,
    /// Each row that is not on file just so, by its normalised id.
    pub rows: Vec<(Vec<u8>, Given)>,
    /// The hashes of the ids on file that the list lacks.
    unseen: HashSet<Digest>,
}

/// It holds a hash of each row on file, and only the differing rows themselves.
pub(super) fn compare(counter: &Counter, scan: Scan<'_>) -> Result<Compared> {
    let (store, mut first) = (counter.store()?, None);
    scan(&mut |chunk| {
        first = Some((store.fit(&counter.plan, chunk)?, chunk.table().headings().to_vec()));
        Ok(false)
    })?;
    let (fitted, headings) = first.context("the list has no members")?;
    let (shared, hasher, withheld) = (fitted.shared(), RandomState::new(), store.withheld()?);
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

    let mut rows = Vec::new();
    scan(&mut |chunk| {
        let given: Vec<_> = chunk.table().par_rows().map(|row| fitted.given(row)).collect();
        for (at, (member, given)) in chunk.members().iter().zip(given).enumerate() {
            if member.id.is_empty() {
                continue;
            }
            let (hash, is_seen) = on_file.entry(Digest::of(&member.id)).or_insert((0, false));
            ensure!(
                !std::mem::replace(is_seen, true),
                "on {}, {} has the id {:?} a second time; take one of those rows out",
                chunk.table().place(at),
                chunk.table().name(),
                chunk.given_id(at)
            );
            if *hash != hash_given(&given) || withheld.contains_key(&member.id) {
                rows.push((member.id.clone(), given));
            }
        }
        Ok(true)
    })?;
    let unseen =
        on_file.into_iter().filter(|(_, (_, is_seen))| !is_seen).map(|(id, _)| id).collect();
    Ok(Compared { fitted, headings, rows, unseen })
}

impl Import {
    /// Compares the store with the members' list, or with another `list` that may have only some of them.
    pub async fn of(counter: &Counter, list: Option<&Path>) -> Result<Self> {
        let Counter { plan, map, .. } = counter;
        let (store, mut import) = (counter.store()?, Self::default());
        import.work.version = store.version()?;
        let compared = match list.filter(|path| !members::is_their_list(plan, map.id(), path)) {
            Some(path) => {
                let source = members::source(&plan.folder, path, Some(map)).with_strangers();
                let list = List::read(&plan.folder, source, &plan.id_column, Some(map))?;
                let compared = compare(counter, &|visit| visit(&list).map(drop))?;
                Compared { headings: Vec::new(), unseen: HashSet::new(), ..compared }
            }
            None => {
                import.work.digest = store::list_digest(plan, map)?;
                compare(counter, &|visit| members::scan(plan, map.id(), visit))?
            }
        };
        import.note_headings(store, &compared);
        let codes = Codes::fetch(counter).await?;
        let (mut on_file, mut late) =
            (store.find(compared.rows.iter().map(|(id, _)| &id[..]))?, Vec::new());
        for (id, given) in &compared.rows {
            let typed = given.iter().find(|(column, _)| *column == compared.fitted.columns.id);
            let (typed, filed) = (typed.map_or("", |(_, cell)| cell), on_file.remove(id));
            let is_known =
                filed.as_ref().is_some_and(|filed| filed.record.doubt != Some(Doubt::NotAddedHere));
            match filed {
                Some(filed) if is_known => import.revise(&compared.fitted, filed, given),
                _ if !codes.has_vote(id) => import.without_vote.push(typed.to_owned()),
                filed => {
                    let mut filed = filed.unwrap_or_else(|| store.bare(typed));
                    filed.record.admit(&compared.fitted.columns, given);
                    if map.has(id) {
                        import.file(&compared.fitted, filed)
                    } else {
                        late.push(filed)
                    }
                }
            }
        }
        import.file_late_members(counter, (&compared.fitted, &codes), late)?;
        if !compared.unseen.is_empty() {
            store.scan(|chunk| {
                for (at, id) in chunk.ids().into_iter().enumerate() {
                    if compared.unseen.contains(&Digest::of(id))
                        && map.has(id)
                        && codes.has_vote(id)
                    {
                        import.missing.push(chunk.given_id(at).to_owned());
                    }
                }
                Ok(true)
            })?;
        }
        Ok(import)
    }

    fn note_headings(&mut self, store: &Store, compared: &Compared) {
        let mut headings = compared.fitted.headings.clone();
        // The settings name columns as the members' list does.
        for (at, heading) in compared.headings.iter().enumerate() {
            let own = compared.fitted.place_of(at).and_then(|column| headings.get_mut(column));
            own.filter(|own| !names::same(own, heading))
                .into_iter()
                .for_each(|own| own.clone_from(heading));
        }
        self.headings = headings
            .iter()
            .filter(|heading| !store.head().headings().contains(heading))
            .cloned()
            .collect();
        self.work.headings = headings;
    }

    fn revise(&mut self, fitted: &Fitted, mut filed: Filed, given: &Given) {
        let (columns, record) = (&fitted.columns, &filed.record);
        let (id, revision) = (record.cell(columns.id).to_owned(), record.revision(columns, given));
        let mut differing = revision.changes.iter().chain(&revision.outdated);
        if revision.renames && differing.any(|(column, _)| !columns.names.contains(column)) {
            let why =
                format!("it has another name and another address than {:?}", record.name(columns));
            return self.passed_over.push(PassedOver { id, why });
        }
        let difference = |(column, cell): &(usize, String)| Difference {
            id: id.clone(),
            heading: fitted.heading(*column).to_owned(),
            on_file: record.cell(*column).to_owned(),
            given: cell.clone(),
        };
        let is_moved = |(column, cell): &&(usize, String)| {
            Some(*column) == columns.home && !names::same(cell, record.cell(*column))
        };
        self.kept
            .extend(revision.outdated.iter().chain(given.iter().filter(is_moved)).map(difference));
        self.changed.extend(revision.changes.iter().map(difference));
        let settles = match record.doubt {
            Some(Doubt::Conflict(_)) => revision.outdated.is_empty(),
            ref doubt => doubt.is_some(),
        };
        revision.changes.iter().for_each(|(column, cell)| filed.record.set(*column, cell));
        if settles {
            self.file(fitted, filed);
        } else if !revision.changes.is_empty() {
            self.work.records.push(filed);
        }
    }

    fn file(&mut self, fitted: &Fitted, mut filed: Filed) {
        let record = &filed.record;
        if let Some(Doubt::Conflict(rivals)) = &record.doubt {
            for (column, cell) in
                rivals.iter().filter(|(column, cell)| cell != record.cell(*column))
            {
                self.settled.push(Settled {
                    id: record.cell(fitted.columns.id).to_owned(),
                    heading: fitted.heading(*column).to_owned(),
                    stands: record.cell(*column).to_owned(),
                    dropped: cell.clone(),
                });
            }
        }
        filed.record.settle();
        self.filed.push(filed.record.cell(fitted.columns.id).to_owned());
        self.work.records.push(filed);
    }

    /// Another copy has added them, perhaps as a second id of someone whom this desk knows.
    fn file_late_members(
        &mut self,
        counter: &Counter,
        (fitted, codes): (&Fitted, &Codes<'_>),
        late: Vec<Filed>,
    ) -> Result<()> {
        let records = Vec::from_iter(late.iter().map(|filed| filed.record.clone()));
        let found =
            lookalikes::compare(counter.store()?, &counter.plan, &fitted.columns, &records)?;
        for (filed, likeness) in late.into_iter().zip(found) {
            let mut others = likeness.others.iter();
            match others.find(|other| other.source != Source::OnFile || codes.has_vote(&other.id)) {
                None => self.file(fitted, filed),
                Some(other) => self.passed_over.push(PassedOver {
                    id: filed.record.cell(fitted.columns.id).to_owned(),
                    why: format!(
                        "it may be the same person as {}. Revoke this id, and only if they are two people, add it again \
                         with --other-person",
                        in_one_line(&other.record)
                    ),
                }),
            }
        }
        Ok(())
    }

    /// Whether applying it changes what is on file.
    pub fn has_changes(&self) -> bool {
        !(self.work.records.is_empty() && self.headings.is_empty())
    }

    pub async fn apply(&self, counter: &Counter) -> Result<()> {
        let (store, Work { records, headings, version, digest }) = (counter.store()?, &self.work);
        let ids = Vec::from_iter(
            records.iter().map(|filed| normalised(filed.record.cell(store.columns().id))),
        );
        let turn = counter.take_turn(false)?;
        counter.catch_up().await?;
        let changed = store.changed_since(*version)?;
        let changed = HashSet::<_>::from_iter(changed.ids());
        if let Some(id) = ids.iter().find(|id| changed.contains(id.as_bytes())) {
            bail!(
                "nothing was imported, since the desk has changed {id:?} meanwhile. Do this again"
            );
        }
        store.write(|tables| {
            if self.has_changes() {
                tables.begin_write()?;
                tables.set_headings(headings)?;
            }
            records.iter().try_for_each(|filed| tables.put(filed))?;
            let Some(digest) = digest else { return Ok(()) };
            let mut from_list: HashSet<Digest> = tables.fact(FROM_LIST)?.unwrap_or_default();
            for shown in self.changed.iter().chain(&self.kept) {
                from_list.remove(&shown.cell(&shown.on_file));
            }
            from_list.extend(self.changed.iter().map(|changed| changed.cell(&changed.given)));
            tables.set_fact(FROM_LIST, &from_list)?;
            tables.set_fact("list", digest)
        })?;
        counter.require_in_charge().await.context(UNCONFIRMED)?;
        drop(turn);
        post::follow(&counter.plan.folder, ids.iter().map(String::as_str)).await
    }
}

const UNCONFIRMED: &str = "this is on file here, but other copies of the desk are not yet shut out. Run `parmix issuer resume`";

/// Whoever mends an address in the members' list expects the next code to go there.
pub(super) async fn require_imported(counter: &Counter) -> Result<()> {
    let (store, digest) = (counter.store()?, store::list_digest(&counter.plan, &counter.map)?);
    if digest.is_none() || store.read(|tables| tables.fact("list"))? == Some(digest) {
        return Ok(());
    }
    let import = Import::of(counter, None).await;
    let import = import
        .context("the members' list has changed, and cannot be compared with the rows on file")?;
    if let Some(id) = import.without_vote.first() {
        let (wanted, mut place) = (normalised(id), String::new());
        members::scan(&counter.plan, counter.map.id(), |chunk| {
            let at = chunk.ids().into_iter().position(|id| id == wanted.as_bytes());
            place.extend(at.map(|at| chunk.table().place(at)));
            Ok(at.is_none())
        })?;
        return Err(Refusal::ListChanged).context(format!("{id:?}, on {place}, has no vote"));
    }
    // A list that has yet to follow the desk is usual. One that takes back its own last word is not.
    let from_list: HashSet<Digest> =
        store.read(|tables| tables.fact(FROM_LIST))?.unwrap_or_default();
    let is_taken_back = |kept: &Difference| from_list.contains(&kept.cell(&kept.on_file));
    let is_left_out = import.kept.iter().any(is_taken_back) || !import.passed_over.is_empty();
    ensure!(
        !import.has_changes() && !is_left_out && import.missing.is_empty(),
        Refusal::ListChanged
    );
    store.write(|tables| tables.set_fact("list", &import.work.digest))
}

/// New values for some cells of one member's row, by their headings. Their code stays valid.
pub struct Amendment<'a> {
    pub id: &'a str,
    pub cells: Vec<(&'a str, &'a str)>,
    pub authors: Authors,
    /// A clerk's ticket, and whether it has been sent before. It then brings back no value that was replaced since.
    pub ticket: Option<(String, bool)>,
}

impl Amendment<'_> {
    /// Fails unless a person may give these cells.
    pub(crate) fn given(&self, store: &Store) -> Result<Given> {
        ensure!(!self.cells.is_empty(), "give the new address");
        let (mut given, columns) = (Given::new(), store.columns());
        for &(heading, cell) in &self.cells {
            let column = store.head().column(heading)?;
            record::check_typed(heading, cell)?;
            ensure!(
                column != columns.id || normalised(cell) == normalised(self.id),
                "a member's {heading} cannot be changed; revoke the old one, and add the new"
            );
            ensure!(
                Some(column) != columns.home,
                "a change of address leaves a member in their constituency; to move them, run `parmix issuer move`"
            );
            given.extend((column != columns.id).then(|| (column, cell.to_owned())));
        }
        Ok(given)
    }

    pub async fn apply(&self, counter: &Counter) -> Result<()> {
        let (store, folder, id) =
            (counter.store()?, &counter.plan.folder, normalised(self.id).into_bytes());
        let (mut given, turn) = (self.given(store)?, counter.take_turn(self.ticket.is_some())?);
        counter.catch_up().await?;
        let mut filed = store.find([&id[..]])?.remove(&id).ok_or(Refusal::NotOnFile)?;
        if let Some((_, true)) = self.ticket {
            given = filed.record.revision(store.columns(), &given).changes;
        }
        given.iter().for_each(|(column, cell)| filed.record.set(*column, cell));
        filed.record.settle_columns(|column| given.iter().any(|(set, _)| *set == column));

        let subject = Subject::with_cells(self.id, self.cells.iter().copied());
        let begun =
            Entry::new(counter.desk().key(), &self.authors, Act::Address, Step::Begun, &subject)?;
        log::append(folder, std::slice::from_ref(&begun))?;
        store.write(|tables| {
            self.ticket.iter().try_for_each(|(name, _)| tables.send_ticket(name))?;
            tables.begin_write()?;
            tables.put(&filed)
        })?;
        counter.require_in_charge().await.context(UNCONFIRMED)?;
        log::append_outcomes(folder, &[begun.then(Step::Done)]);
        drop(turn);
        post::follow(folder, [self.id]).await
    }
}
