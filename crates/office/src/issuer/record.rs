//! What is on file about one member.
//!
//! A row consists of *fields*: the postal address is one, however many columns it has, and any other column is one. A row
//! from elsewhere, whether a [list's](lists) or [another copy's](copies), is merged field by field against the last row that
//! both sides shared. What one side has changed is taken. What both have changed is a conflict, and the member is sent no
//! code until a person settles it.

mod copies;
mod lists;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use icu_normalizer::ComposingNormalizerBorrowed;
use parmix_client::printable;
use parmix_protocol::RequestId;
use serde::{Deserialize, Serialize};

pub use self::{copies::Knowledge, lists::Mend};
pub use super::alike::words_of;
use super::{address, alike::are_one_name};
use crate::{
    names::{same, skeleton},
    plan::Plan,
};

/// Headings of a person's name or a part of it, as [skeletons](skeleton).
const NAMES: [&str; 9] = [
    "name",
    "fullname",
    "membername",
    "firstname",
    "forename",
    "givenname",
    "lastname",
    "surname",
    "familyname",
];
const MAX_CELL_BYTES: usize = 1000;

/// Some cells of a row, each with the store's column.
pub type Given = Vec<(usize, String)>;

/// What the store's columns mean.
#[derive(Clone)]
pub struct Columns {
    pub id: usize,
    /// The constituency. The board decides that, so no list changes it.
    pub home: Option<usize>,
    pub names: Vec<usize>,
    pub postal: Vec<usize>,
    pub mailbox: Option<usize>,
}

/// Names one change to some rows. A store knows which edits it holds, so two copies can tell what each has changed since
/// they parted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Edit(pub i64);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Record {
    /// It may end before the store's last column.
    pub cells: Vec<String>,
    /// The row last shared with the members' list, where that differs from the cells.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    listed: BTreeMap<usize, String>,
    /// What the members' list has now, in the fields that are in conflict with it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    disputed: BTreeMap<usize, String>,
    /// The cells of other copies and other lists that are in conflict with these.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    rivals: Given,
    /// The fields that an amendment has overruled. A list that brings one back is in conflict.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    overruled: Vec<Given>,
    /// The rows that `add` has been given, oldest first. Each counts once, however often its list is run.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    added: Vec<Given>,
    /// Each row that this member has had on file, but for the frozen one. Only the search for second votes reads them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<Given>,
    /// Whether the name has ever changed, so that the id may have passed to another person.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_passed: bool,
    /// Whether an addition has given the id to another person, so that the frozen row is not this member's.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_renewed: bool,
    /// The last row under each quite different name that the id has had since it last got a vote, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    former: Vec<Given>,
    /// The last edit of each column that has had one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    edits: Vec<(Edit, Vec<usize>)>,
    /// While there is one, the member is sent no code.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Doubt>,
}

/// Why a whole row may not be its member's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum Doubt {
    #[error(
        "this desk has no record of adding them. Run `parmix issuer merge` with the copy that did, or file their row \
         with `parmix issuer import`"
    )]
    NotAddedHere,
    /// With the edit by which the other copy has filed their row.
    #[error(
        "another copy of the desk has added this id again, perhaps for another person. Run `parmix issuer merge` with \
         that copy, or file their row with `parmix issuer import --list`"
    )]
    AddedElsewhere(Edit),
    #[error("the members' list had no row for them. File it with `parmix issuer import`")]
    RowIsMissing,
    #[error("two rows of the list disagree about them. Settle that with `parmix issuer import`")]
    ListedTwice,
}

impl Edit {
    pub fn draw() -> Result<Self> {
        Ok(Self(getrandom::u64()?.cast_signed()))
    }

    /// Every copy that has a request files the same row for it, so that is one edit.
    pub fn of_request([a, b, c, d, e, f, g, h, ..]: RequestId) -> Self {
        Self(i64::from_le_bytes([a, b, c, d, e, f, g, h]))
    }
}

impl Columns {
    pub fn of(plan: &Plan, headings: &[String], id: usize) -> Self {
        let position = |wanted: &str| headings.iter().position(|heading| same(heading, wanted));
        let named = (0..).zip(headings).filter(|(_, heading)| is_name(heading));
        let mut columns = Self {
            id,
            home: plan.constituency_column.as_deref().and_then(position),
            names: named.map(|(column, _)| column).collect(),
            postal: Vec::new(),
            // An export may spell this heading anew.
            mailbox: position(&plan.email_column).or_else(|| {
                headings.iter().position(|it| skeleton(it) == skeleton(&plan.email_column))
            }),
        };
        let postal = address::postal_columns(plan, headings).into_iter();
        columns.postal = postal
            .filter(|column| columns.is_free(*column) && !columns.names.contains(column))
            .collect();
        columns
    }

    /// Whether a list or a clerk may change this column.
    pub fn is_free(&self, column: usize) -> bool {
        column != self.id && Some(column) != self.home
    }

    /// Whether two cells of a column are one value.
    pub fn are_equal(&self, column: usize, one: &str, other: &str) -> bool {
        let (one, other, nfc) = (one.trim(), other.trim(), ComposingNormalizerBorrowed::new_nfc());
        one == other
            || nfc.normalize(one) == nfc.normalize(other)
            || (Some(column) == self.mailbox && parmix_mail::is_one_mailbox(one, other))
    }

    /// All columns of the field that has this one.
    fn field(&self, column: usize) -> Vec<usize> {
        if self.postal.contains(&column) { self.postal.clone() } else { vec![column] }
    }

    /// The free cells of a row, field by field.
    fn by_field(&self, given: &Given) -> Vec<Given> {
        let free = given.iter().filter(|(column, _)| self.is_free(*column)).cloned();
        let (postal, others): (Given, Given) =
            free.partition(|(column, _)| self.postal.contains(column));
        let fields = others.into_iter().map(|cell| vec![cell]).chain([postal]);
        fields.filter(|cells| !cells.is_empty()).collect()
    }

    /// All columns of the field that these cells are of.
    fn field_of(&self, cells: &Given) -> Vec<usize> {
        cells.first().map(|(column, _)| self.field(*column)).unwrap_or_default()
    }
}

pub fn is_name(heading: &str) -> bool {
    NAMES.contains(&&*skeleton(heading))
}

/// Refuses a cell that a person has typed, if no list could have it.
pub fn check_typed(heading: &str, cell: &str) -> Result<()> {
    ensure!(
        cell.len() <= MAX_CELL_BYTES
            && !cell.contains(|sign: char| sign.is_control() && sign != '\n'),
        "the {heading} is too long, or has a control character; type it again"
    );
    Ok(())
}

fn cell_in(given: &Given, column: usize) -> Option<&str> {
    given.iter().find(|(own, _)| *own == column).map(|(_, cell)| cell.as_str())
}

impl Record {
    /// A row as the members' list has it.
    pub fn of<'a>(cells: impl Iterator<Item = &'a str>) -> Self {
        Self { cells: cells.map(|cell| cell.trim().to_owned()).collect(), ..Self::default() }
    }

    /// A record of an earlier release, which has changed the `listed` row in the `changed` columns.
    pub fn of_earlier_release(
        cells: Vec<String>,
        listed: &Self,
        (changed, edit): (impl Iterator<Item = usize>, Edit),
        (overruled, rivals): (Given, Given),
    ) -> Self {
        let overruled = overruled.into_iter().map(|cell| vec![cell]).collect();
        let mut record = Self { cells, overruled, rivals, ..Self::default() };
        for column in 0..record.cells.len().max(listed.cells.len()) {
            record.note_listed(column, listed.cell(column));
        }
        changed.for_each(|column| record.stamp(column, Some(edit)));
        record
    }

    /// Release 0.6.0 did not note which of a record's `former` cells `add` was given, so any of them counts as given.
    pub fn count_as_added(&mut self, former: Given, width: usize) {
        let now = (0..width).map(|column| (column, self.cell(column).to_owned()));
        self.added = vec![former.into_iter().chain(now).collect()];
    }

    pub fn cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    pub fn name(&self, columns: &Columns) -> String {
        Vec::from_iter(columns.names.iter().map(|&column| self.cell(column)))
            .join(" ")
            .trim()
            .into()
    }

    /// Fills in a cell of a row that is being made.
    pub fn put(&mut self, column: usize, cell: &str) {
        if self.cells.len() <= column {
            self.cells.resize(column + 1, String::new());
        }
        self.cells.get_mut(column).into_iter().for_each(|own| cell.trim().clone_into(own));
    }

    /// Changes a cell.
    pub fn set(&mut self, column: usize, cell: &str, edit: Edit) {
        self.replace(column, cell);
        self.stamp(column, Some(edit));
    }

    fn replace(&mut self, column: usize, cell: &str) {
        let listed = self.listed(column).to_owned();
        self.put(column, cell);
        self.note_listed(column, &listed);
    }

    fn listed(&self, column: usize) -> &str {
        self.listed.get(&column).map_or(self.cell(column), String::as_str)
    }

    fn note_listed(&mut self, column: usize, cell: &str) {
        if cell == self.cell(column) {
            self.listed.remove(&column);
        } else {
            self.listed.insert(column, cell.to_owned());
        }
    }

    fn edit_of(&self, column: usize) -> Option<Edit> {
        self.edits.iter().find(|(_, columns)| columns.contains(&column)).map(|(edit, _)| *edit)
    }

    fn stamp(&mut self, column: usize, edit: Option<Edit>) {
        self.edits.iter_mut().for_each(|(_, columns)| columns.retain(|own| *own != column));
        match self.edits.iter_mut().find(|(own, _)| Some(*own) == edit) {
            Some((_, columns)) => {
                columns.insert(columns.partition_point(|own| *own < column), column)
            }
            None => self.edits.extend(edit.map(|edit| (edit, vec![column]))),
        }
        self.edits.retain(|(_, columns)| !columns.is_empty());
    }

    fn has(&self, columns: &Columns, cells: &Given) -> bool {
        cells.iter().all(|(column, cell)| columns.are_equal(*column, cell, self.cell(*column)))
    }

    /// Every cell that is in conflict with the one on file.
    pub fn conflicts(&self) -> Given {
        let disputed = self.disputed.iter().map(|(column, cell)| (*column, cell.clone()));
        let mut all = Vec::from_iter(disputed.chain(self.rivals.iter().cloned()));
        all.retain(|(column, cell)| cell != self.cell(*column));
        all.sort();
        all.dedup();
        all
    }

    /// Whether this desk cannot tell whose row it is.
    pub fn is_unconfirmed(&self) -> bool {
        matches!(self.doubt, Some(Doubt::NotAddedHere | Doubt::AddedElsewhere(_)))
    }

    /// Whether `add` has given them a vote, for the first time or again.
    pub fn was_added(&self) -> bool {
        !self.added.is_empty()
    }

    /// Whether a list's row that equals the cells would change nothing.
    pub fn agrees_with_list(&self) -> bool {
        self.listed.is_empty() && self.objection().is_none()
    }

    /// Why the member may be sent no code, if there is a reason.
    pub fn objection(&self) -> Option<String> {
        self.conflict_in_words().or(self.doubt.map(|doubt| doubt.to_string()))
    }

    pub fn conflict_in_words(&self) -> Option<String> {
        let pair = |(column, cell): &(usize, String)| {
            format!("{:?} or {:?}", printable(self.cell(*column)), printable(cell))
        };
        let pairs = Vec::from_iter(self.conflicts().iter().map(pair)).join("; ");
        (!pairs.is_empty()).then(|| {
            format!(
                "the desk and a list, or two copies of the desk, disagree about them: {pairs}. Say which is right with \
                 `parmix issuer amend` or `import --list`"
            )
        })
    }

    /// A person at the desk says that these cells are right. That settles any conflict in them.
    pub fn amend(&mut self, columns: &Columns, given: &Given, edit: Edit) {
        self.change(columns, |record| {
            for cells in columns.by_field(given) {
                let field = columns.field_of(&cells).into_iter();
                let before = Vec::from_iter(field.map(|at| (at, record.cell(at).to_owned())));
                if !record.has(columns, &cells) && !record.overruled.contains(&before) {
                    record.overruled.push(before);
                }
                record.take(columns, &cells, edit);
            }
        });
    }

    /// Does the `work`, and notes the row and the name that it replaces. Every change by a person or a list comes here.
    fn change<T>(&mut self, columns: &Columns, work: impl FnOnce(&mut Self) -> T) -> T {
        let (before, name) =
            (Given::from_iter(self.cells.iter().cloned().enumerate()), self.name(columns));
        // These are noted first, so that work which gives the id to another person can drop them.
        let is_new = !self.edits.is_empty() && !self.earlier.contains(&before);
        self.earlier.extend(is_new.then(|| before.clone()));
        self.former.push(before.clone());
        let outcome = work(self);

        if is_new && before.iter().all(|(column, cell)| cell == self.cell(*column)) {
            self.earlier.retain(|row| *row != before);
        }
        let now = self.name(columns);
        if name.is_empty() || name == now || are_one_name(&name, &now) {
            self.former.pop();
        }
        self.has_passed |= !name.is_empty() && name != now && words_of(&name) != words_of(&now);
        outcome
    }

    /// The row of whoever last got a vote under this id, if the name has since become quite another.
    pub fn former_holder(&self) -> Option<Self> {
        Some(Self::default().with(self.former.first()?))
    }

    /// Makes a conflict of each cell that has changed since `before`, so that a person must confirm it.
    pub fn dispute(&mut self, columns: &Columns, before: &Self) {
        let free = (0..self.cells.len()).filter(|&column| columns.is_free(column));
        self.add_rivals(columns, free.map(|column| (column, before.cell(column).to_owned())));
    }

    /// Its cells alone, with these in place of some.
    fn with(&self, cells: &Given) -> Self {
        let mut row = Self { cells: self.cells.clone(), ..Self::default() };
        cells.iter().for_each(|(column, cell)| row.put(*column, cell));
        row
    }

    /// Files some cells of one field, and ends any conflict in them.
    fn take(&mut self, columns: &Columns, cells: &Given, edit: Edit) {
        for (column, cell) in cells {
            self.set(*column, cell, edit);
            self.rivals.retain(|(own, _)| own != column);
            self.close_dispute(*column);
        }
        let field = columns.field_of(cells);
        let is_agreed = |column: &usize| {
            self.disputed.get(column).is_none_or(|cell| cell == self.cell(*column))
        };
        if field.iter().all(is_agreed) {
            field.into_iter().for_each(|column| self.close_dispute(column));
        }
        let mut overruled = std::mem::take(&mut self.overruled);
        overruled.retain(|old| !self.has(columns, old));
        self.overruled = overruled;
    }

    /// The list's cell has been seen, so it is no news the next time.
    fn close_dispute(&mut self, column: usize) {
        if let Some(cell) = self.disputed.remove(&column) {
            self.note_listed(column, &cell);
        }
    }

    /// The other rows under which a list may know this member: each that they have had, and each former name at their
    /// present address.
    pub fn other_rows(&self, columns: &Columns, frozen: Option<Self>) -> Vec<Self> {
        let listed = Vec::from_iter(self.listed.clone().into_iter().filter(|_| !self.is_renewed));
        let first = self.overruled.concat();
        let others = [&listed, &first].into_iter().chain(&self.overruled).chain(&self.added);
        let mut rows = Vec::from_iter(frozen.filter(|_| !self.is_renewed));
        for cells in others.chain(&self.earlier) {
            // Where there are several cells for one column, each gets a row.
            let mut left = Vec::from_iter(cells);
            while !left.is_empty() {
                let (mut row, mut filled) =
                    (Self { cells: self.cells.clone(), ..Self::default() }, BTreeSet::new());
                left.retain(|(column, cell)| {
                    let is_first = filled.insert(*column);
                    if is_first {
                        row.put(*column, cell);
                    }
                    !is_first
                });
                rows.extend((row.cells != self.cells).then_some(row));
            }
        }
        let name_of = |row: &Self| {
            Given::from_iter(columns.names.iter().map(|&at| (at, row.cell(at).to_owned())))
        };
        let mut names = BTreeSet::from_iter(rows.iter().map(name_of));
        names.remove(&name_of(self));
        names.retain(|name| name.iter().any(|(_, cell)| !cell.is_empty()));
        rows.extend(names.iter().map(|name| self.with(name)));
        rows
    }
}
