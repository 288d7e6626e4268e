//! Changing the rows on file by a later export of the members' list, or by a list of some members.

use std::{collections::HashSet, path::Path};

use anyhow::{Context, Result, bail, ensure};
use parmix_crypto::Digest;
use serde::Serialize;

use super::{
    address,
    codes::Codes,
    comparison::{Compared, compare},
    desk::Counter,
    list::{Chunks, List},
    lookalikes,
    map::Map,
    members,
    note::{self, Hash, Note, Token},
    post,
    record::{Columns, Doubt, Edit, Given, Record},
    store::{self, Encoded, Filed, Fitted, Loss, Store, Tables},
};
use crate::{
    Refusal,
    names::{self, normalised},
    plan::Plan,
};

/// An export may differ in every cell of millions of rows.
pub const MOST_LISTED: usize = 100_000;

/// How a list differs from the store. Nothing is written until it is [applied](Self::apply).
#[derive(Default, Serialize)]
pub struct Import {
    /// The cells that it changes.
    pub changed: Listing<Difference>,
    /// Members with a vote whose rows the store lacked or doubted, and now takes.
    pub filed: Listing<String>,
    /// Cells that were in conflict, and that it settles: each value that is dropped, beside the one that stands.
    pub settled: Listing<Settled>,
    /// Cells that are in conflict afterwards. These members get no code until a person settles that.
    pub conflicts: Listing<Difference>,
    /// Headings that are new, or spelt anew.
    pub headings: Vec<String>,
    /// Cells that stay as they are, since only the desk has changed them, or they are a constituency.
    pub kept: Listing<Difference>,
    /// Late members' rows that are not taken, since they may be a second vote.
    pub passed_over: Listing<PassedOver>,
    /// Ids in the list that have no vote. They get none.
    pub without_vote: Listing<String>,
    /// Members of the roll whom the list lacks. They keep their votes and their rows.
    pub missing: Listing<String>,
    /// Whether it stands in for writes that this copy has taken over without, and that named no member. No code is sent until
    /// a person has vouched for such a list.
    pub follows_loss: bool,
    #[serde(skip)]
    work: Work,
}

/// The first [`MOST_LISTED`] of some findings.
#[derive(Serialize)]
#[serde(transparent)]
pub struct Listing<T> {
    pub first: Vec<T>,
    #[serde(skip)]
    pub total: usize,
}

impl<T> Default for Listing<T> {
    fn default() -> Self {
        Self { first: Vec::new(), total: 0 }
    }
}

impl<T> Listing<T> {
    fn add(&mut self, finding: impl FnOnce() -> T) {
        self.total += 1;
        self.first.extend((self.total <= MOST_LISTED).then(finding));
    }
}

#[derive(Default)]
struct Work {
    records: Vec<Encoded>,
    /// Its own edit, and those of other copies whose rows it stands in for. There is none unless it changes a row: a
    /// record may only note that the list has caught up with the desk.
    edits: HashSet<Edit>,
    headings: Vec<String>,
    /// The store's, when it was compared.
    version: u64,
    /// None unless the list is the members' list itself.
    digest: Option<Digest>,
    /// The same of any list, for the board.
    file: Hash,
    /// The tokens of the lost writes that it stands in for.
    made_up: Vec<Token>,
}

#[derive(Serialize)]
pub struct Difference {
    pub id: String,
    pub heading: String,
    pub on_file: String,
    pub given: String,
}

impl Difference {
    pub(super) fn of(fitted: &Fitted, record: &Record, column: usize, given: &str) -> Self {
        Self {
            id: record.cell(fitted.columns.id).to_owned(),
            heading: fitted.heading(column).to_owned(),
            on_file: record.cell(column).to_owned(),
            given: given.to_owned(),
        }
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

impl Import {
    /// Compares the store with the members' list, or with another `list` that may have only some of them.
    pub async fn of(counter: &Counter, list: Option<&Path>) -> Result<Self> {
        let Counter { plan, map, .. } = counter;
        let (store, mut import) = (counter.store()?, Self::default());
        import.work.version = store.version()?;
        let losses = store.read(|tables| tables.losses())?;
        let list = list.filter(|path| !members::is_their_list(plan, map.id(), path));
        let compared = match list {
            Some(path) => {
                import.work.file = note::hash(&plan.folder.read(path)?);
                let source = members::source(&plan.folder, path, None);
                let list = List::read(&plan.folder, source, &plan.id_column, Some(map))?;
                address::require_as_shown(plan, list.table())?;
                let compared = compare(counter, &|visit| visit(&list).map(drop))?;
                Compared { headings: Vec::new(), unseen: HashSet::new(), ..compared }
            }
            None => {
                import.work.digest = store::list_digest(plan, map)?;
                import.work.file = note::hash(&import.work.digest.unwrap_or_default().0);
                compare(counter, &|visit| {
                    members::scan(plan, map.id(), |chunk| {
                        address::require_as_shown(plan, chunk.table())?;
                        visit(chunk)
                    })
                })?
            }
        };
        import.note_headings(store, &compared);
        let (Compared { fitted, mut rows, unseen, .. }, edit) = (compared, Edit::draw()?);
        let merge = if list.is_some() { Record::take_row } else { Record::follow_list };
        let (codes, adding) = (Codes::fetch(counter).await?, store.unfinished_additions()?);
        let (mut late, wanted) =
            (Vec::new(), HashSet::<_>::from_iter(rows.keys().map(|id| Digest::of(id))));
        let is_wanted =
            |id: &[u8]| [&wanted, &unseen].iter().any(|ids| ids.contains(&Digest::of(id)));
        let mut take = |import: &mut Self, id: &[u8], before: Filed, given: Given| {
            let typed = before.record.cell(fitted.columns.id);
            let is_new = before.position.is_none() || before.record.is_unconfirmed();
            let (mut after, has_vote) = (before.clone(), !is_new || codes.has_vote(id));
            let has_no_row =
                before.position.is_none() || before.record.doubt == Some(Doubt::NotAddedHere);
            if has_vote
                && has_no_row
                && list.is_none()
                && !map.has(id)
                && codes.has_had_other_slot(id)
            {
                let why = "another copy of the desk may have given this id to two people in turn. If this row is its \
                           present holder's, file it with `parmix issuer import --list`";
                import.passed_over.add(|| PassedOver { id: typed.to_owned(), why: why.into() });
                return Ok(());
            }
            match before.position {
                _ if !has_vote => import.without_vote.add(|| typed.to_owned()),
                Some(_) => merge(&mut after.record, &fitted.columns, &given, edit),
                None => _ = after.admit(&fitted.columns, &given, edit),
            }
            ensure!(
                !(adding.contains(id) && is_noticeable(&before.record, &after.record)),
                "nothing was imported, since the addition of {typed:?} is unfinished, and brings a row of its own. Run \
                 `parmix issuer resume` first"
            );
            // Whoever has only been added again was compared when they first got their vote.
            let is_late = match before.record.doubt {
                Some(Doubt::AddedElsewhere(_)) => {
                    !lookalikes::are_one_person(&fitted.columns, &before.record, &after.record)
                }
                _ => !map.has(id),
            };
            let is_news = is_new || before.record.cells != after.record.cells;
            if has_vote && is_news && is_late && !after.record.is_unconfirmed() {
                late.push((before, after, given));
            } else if has_vote {
                import.note(&fitted, (&before, &after), &given, edit)?;
            }
            Ok(())
        };
        if !(wanted.is_empty() && unseen.is_empty()) {
            store.for_each_filed(is_wanted, |id, filed| match rows.remove(id) {
                Some(row) => take(&mut import, id, filed, row.given(&fitted)?),
                None => {
                    if unseen.contains(&Digest::of(id)) && map.has(id) && codes.has_vote(id) {
                        import.missing.add(|| filed.record.cell(fitted.columns.id).to_owned());
                    }
                    Ok(())
                }
            })?;
        }
        let mut rest = Vec::from_iter(rows);
        rest.sort_unstable_by_key(|(_, row)| row.order);
        for (id, row) in rest {
            let given = row.given(&fitted)?;
            let typed = given.iter().find(|(column, _)| *column == fitted.columns.id);
            take(&mut import, &id, store.bare(typed.map_or("", |(_, cell)| cell)), given)?;
        }
        import.file_late_members((counter, &fitted, &codes), late, edit)?;
        import.make_up_for(&losses, list.is_none());
        Ok(import)
    }

    /// Finds the losses that name no member, and that this list may stand in for. A few rows stand in only for the very
    /// same file, and no list for a later one that is lost.
    fn make_up_for(&mut self, losses: &[Loss], is_whole: bool) {
        let own = Note::List(self.work.file);
        let own_place = losses.iter().rposition(|loss| loss.note == own);
        let has_news = !self.work.edits.is_empty();
        for (place, loss) in losses.iter().enumerate() {
            let is_made_up = match loss.note {
                Note::List(_) if is_whole => own_place.map_or(has_news, |own| place <= own),
                Note::List(_) => loss.note == own,
                Note::Unknown => is_whole,
                Note::Nothing | Note::Address { .. } => false,
            };
            self.work.made_up.extend(is_made_up.then_some(loss.token));
        }
        self.follows_loss = !self.work.made_up.is_empty();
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

    /// Lists what the `given` row makes of a record, and keeps that to be written.
    fn note(
        &mut self,
        fitted: &Fitted,
        (before, filed): (&Filed, &Filed),
        given: &Given,
        edit: Edit,
    ) -> Result<()> {
        let (columns, is_new) = (&fitted.columns, before.position.is_none());
        let (before, after, conflicts) = (&before.record, &filed.record, filed.record.conflicts());
        let id = after.cell(columns.id);
        for column in
            (0..after.cells.len()).filter(|&at| !is_new && before.cell(at) != after.cell(at))
        {
            self.changed.add(|| Difference::of(fitted, before, column, after.cell(column)));
        }
        for (column, cell) in &conflicts {
            self.conflicts.add(|| Difference::of(fitted, after, *column, cell));
        }
        for pair @ (column, cell) in &before.conflicts() {
            if !conflicts.contains(pair) && cell != after.cell(*column) {
                self.settled.add(|| Settled {
                    id: id.to_owned(),
                    heading: fitted.heading(*column).to_owned(),
                    stands: after.cell(*column).to_owned(),
                    dropped: cell.clone(),
                });
            }
        }
        for pair @ (column, cell) in given.iter().filter(|(column, _)| *column != columns.id) {
            let is_on_file = match columns.is_free(*column) {
                true => columns.are_equal(*column, cell, after.cell(*column)),
                false => names::same(cell, after.cell(*column)),
            };
            if !is_on_file && !conflicts.contains(pair) {
                self.kept.add(|| Difference::of(fitted, after, *column, cell));
            }
        }
        if is_new || (before.objection().is_some() && after.objection().is_none()) {
            self.filed.add(|| id.to_owned());
        }
        if is_new || is_noticeable(before, after) {
            self.work.edits.insert(edit);
        }
        if let (Some(Doubt::AddedElsewhere(edit)), None) = (before.doubt, after.doubt) {
            self.work.edits.insert(edit);
        }
        if is_new || before != after {
            self.work.records.push(filed.encoded(columns)?);
        }
        Ok(())
    }

    /// Their rows may show that they were added as a second id of someone whom this desk knows.
    fn file_late_members(
        &mut self,
        (counter, fitted, codes): (&Counter, &Fitted, &Codes<'_>),
        late: Vec<(Filed, Filed, Given)>,
        edit: Edit,
    ) -> Result<()> {
        let changes = Vec::from_iter(late.iter().map(|(before, after, _)| {
            let is_compared = before.position.is_some() && !before.record.is_unconfirmed();
            (is_compared.then_some(&before.record), &after.record)
        }));
        let twins = lookalikes::new_twins((counter, codes), &fitted.columns, &changes)?;
        for ((before, after, given), twin) in late.iter().zip(twins) {
            match twin {
                None => self.note(fitted, (before, after), given, edit)?,
                // The row on file has been replaced, so no code may go there either.
                Some(other) if before.position.is_some() && !before.record.is_unconfirmed() => {
                    let (mut after, id) = (after.clone(), after.record.cell(fitted.columns.id));
                    after.record.dispute(&fitted.columns, &before.record);
                    counter.plan.folder.say(lookalikes::why_disputed(id, &other));
                    self.note(fitted, (before, &after), given, edit)?;
                }
                Some(other) => self.passed_over.add(|| PassedOver {
                    id: after.record.cell(fitted.columns.id).to_owned(),
                    why: lookalikes::why_not_taken(&other),
                }),
            }
        }
        Ok(())
    }

    /// Whether applying it changes what is on file.
    pub fn has_changes(&self) -> bool {
        self.follows_loss || !(self.work.edits.is_empty() && self.headings.is_empty())
    }

    pub async fn apply(&self, counter: &Counter) -> Result<()> {
        let (store, turn) = (counter.store()?, counter.take_turn(false)?);
        counter.catch_up().await?;
        store.write(|tables| match self.overtaken_id(tables)? {
            None => self.write(counter, tables),
            Some(id) => bail!(
                "nothing was imported, since the desk has changed {id:?} meanwhile. Do this again"
            ),
        })?;
        counter.require_in_charge().await.context(UNCONFIRMED)?;
        drop(turn);
        if self.follows_loss {
            return post::follow_all(&counter.plan.folder).await;
        }
        let changed = self.work.records.iter().filter(|_| self.has_changes());
        post::follow(&counter.plan.folder, changed.map(|record| &*record.id)).await
    }

    /// One of its members whose record has been written since it was compared.
    fn overtaken_id(&self, tables: &Tables<'_>) -> Result<Option<&str>> {
        let changed = tables.ids_changed_since(self.work.version)?;
        Ok(self.work.records.iter().map(|record| &*record.id).find(|id| changed.contains(*id)))
    }

    fn write(&self, counter: &Counter, tables: &Tables<'_>) -> Result<()> {
        let Work { records, edits, headings, digest, file, made_up, .. } = &self.work;
        if self.has_changes() {
            let columns = Columns::of(&counter.plan, headings, counter.store()?.columns().id);
            let notes = tables.notes_of(&columns, records, Note::List(*file))?;
            tables.begin_write(counter.desk().issuer(), &notes)?;
        }
        tables.end_losses(|loss| made_up.contains(&loss.token))?;
        if !self.headings.is_empty() {
            ensure!(
                tables.has_same_headings()?,
                "nothing was imported, since the desk has taken other columns meanwhile. Do this again"
            );
            tables.set_headings(headings)?;
        }
        edits.iter().try_for_each(|edit| tables.hold(*edit))?;
        tables.put_all(records)?;
        digest.iter().try_for_each(|digest| tables.set_fact("list", digest))
    }
}

/// Whether the change to a record bears on where a code goes.
fn is_noticeable(before: &Record, after: &Record) -> bool {
    let width = before.cells.len().max(after.cells.len());
    (0..width).any(|column| before.cell(column) != after.cell(column))
        || (before.doubt, before.conflicts()) != (after.doubt, after.conflicts())
}

pub const LOST_WRITES: &str = "this copy has taken over without an import, or other changes to many addresses. Merge the copy \
     that made them. If it is lost, save a new export that has them as the members' list, and run `parmix issuer import`";

pub(super) const UNCONFIRMED: &str = "this is on file here, but other copies of the desk are not yet shut out. Run `parmix issuer resume`";

/// Whether the desk has seen the members' list as it is now. Whom it gives a vote is then the desk's business.
pub fn has_seen_list(plan: &Plan) -> Result<bool> {
    let folder = &plan.folder;
    if !folder.has(store::FILE)? {
        return Ok(false);
    }
    let map = Map::open(folder, &folder.register()?)?;
    is_imported(&Store::open(plan, &map)?, store::list_digest(plan, &map)?)
}

/// Whether the folder has no members' list, or the one that was last imported.
fn is_imported(store: &Store, digest: Option<Digest>) -> Result<bool> {
    Ok(digest.is_none() || store.read(|tables| tables.fact("list"))? == Some(digest))
}

/// Whoever mends an address in the members' list expects the next code to go there.
pub(super) async fn require_imported(counter: &Counter) -> Result<()> {
    let store = counter.store()?;
    ensure!(!store.has_lost_writes()?, "no code was sent, since {LOST_WRITES}");
    if is_imported(store, store::list_digest(&counter.plan, &counter.map)?)? {
        return Ok(());
    }
    let import = Import::of(counter, None).await;
    let import = import
        .context("the members' list has changed, and cannot be compared with the rows on file")?;
    if let Some(id) = import.without_vote.first.first() {
        let (wanted, mut place) = (normalised(id), String::new());
        members::scan(&counter.plan, counter.map.id(), |chunk| {
            let at = chunk.ids().into_iter().position(|id| id == wanted.as_bytes());
            place.extend(at.map(|at| chunk.table().place(at)));
            Ok(at.is_none())
        })?;
        return Err(Refusal::ListChanged).context(format!("{id:?}, on {place}, has no vote"));
    }
    let is_left_out = import.passed_over.total + import.missing.total > 0;
    ensure!(!import.has_changes() && !is_left_out, Refusal::ListChanged);
    // The list has only been saved again, or has caught up with the desk. If a clerk is quicker, the next command notes that.
    store.write(|tables| match import.overtaken_id(tables)? {
        None => import.write(counter, tables),
        Some(_) => Ok(()),
    })
}
