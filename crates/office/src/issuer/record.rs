//! What is on file about one member, and which later rows may change it.
//!
//! Officers run old lists again, and give one number to two people. So a record remembers each value that was replaced,
//! and a row brings back none of those, nor takes over a record under another name.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::spelling;
use crate::{
    names::{same, skeleton},
    plan::Plan,
    table::is_blank,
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
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// It may end before the store's last column.
    pub cells: Vec<String>,
    /// The values that were replaced, each with its column.
    pub former: BTreeSet<(usize, String)>,
    /// While there is one, the member is sent no code.
    pub doubt: Option<Doubt>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum Doubt {
    #[error(
        "this desk has no record of adding them. Run `parmix issuer merge` with the copy that did, or file their row \
         with `parmix issuer import`"
    )]
    NotAddedHere,
    #[error("the members' list had no row for them. File it with `parmix issuer import`")]
    RowIsMissing,
    /// With the other row's cells.
    #[error(
        "two copies of the desk, or two rows of the list, disagree about them. Settle that with `parmix issuer amend` or `import`"
    )]
    Conflict(Given),
}

/// What a later row means for a record.
#[derive(Debug, Default, PartialEq)]
pub struct Revision {
    pub changes: Given,
    /// Cells that were replaced before, as in an old list.
    pub outdated: Given,
    /// Whether a change is to the name, so that the row may be another person's.
    pub renames: bool,
}

impl Columns {
    pub fn of(plan: &Plan, headings: &[String]) -> Self {
        let position = |wanted: &str| headings.iter().position(|heading| same(heading, wanted));
        let named = (0..).zip(headings).filter(|(_, heading)| is_name(heading));
        Self {
            id: position(&plan.id_column).unwrap_or_default(),
            home: plan.constituency_column.as_deref().and_then(position),
            names: named.map(|(column, _)| column).collect(),
        }
    }

    /// Whether a list or a clerk may change this column.
    pub fn is_free(&self, column: usize) -> bool {
        column != self.id && Some(column) != self.home
    }
}

pub fn is_name(heading: &str) -> bool {
    NAMES.contains(&&*skeleton(heading))
}

/// The words of a name, whatever their order, accents and punctuation.
pub fn words_of(name: &str) -> BTreeSet<String> {
    name.split([' ', ',', '\u{a0}']).map(skeleton).filter(|word| !word.is_empty()).collect()
}

/// Whether a spreadsheet or another export may have made the one cell of the other. In a mailbox every sign counts.
pub fn is_respelt(one: &str, other: &str) -> bool {
    let essence = |cell| spelling::key(skeleton(cell).as_bytes());
    same(one, other)
        || (!one.contains('@')
            && !is_blank(one)
            && !is_blank(other)
            && essence(one) == essence(other)
            && !spelling::are_apart(one.as_bytes(), other.as_bytes()))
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

impl Record {
    pub fn of<'a>(cells: impl Iterator<Item = &'a str>) -> Self {
        Self { cells: cells.map(|cell| cell.trim().to_owned()).collect(), ..Self::default() }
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

    /// Replaces a cell, and remembers what it was.
    pub fn set(&mut self, column: usize, cell: &str) {
        let before = self.put(column, cell);
        self.former.insert((column, before));
        self.former.remove(&(column, cell.trim().to_owned()));
    }

    /// Replaces a cell, and returns what it was.
    pub fn put(&mut self, column: usize, cell: &str) -> String {
        if self.cells.len() <= column {
            self.cells.resize(column + 1, String::new());
        }
        let place = self.cells.get_mut(column);
        place.map(|place| std::mem::replace(place, cell.trim().to_owned())).unwrap_or_default()
    }

    /// Whether the record has had this cell, and has another now.
    pub fn was_replaced(&self, column: usize, cell: &str) -> bool {
        !same(cell, self.cell(column))
            && self.former.iter().any(|(own, former)| *own == column && is_respelt(cell, former))
    }

    fn is_other_name(&self, columns: &Columns, column: usize, cell: &str) -> bool {
        let own = self.cell(column);
        columns.names.contains(&column) && !is_blank(own) && words_of(own) != words_of(cell)
    }

    /// Compares a later row with the record, and changes nothing.
    pub fn revision(&self, columns: &Columns, given: &Given) -> Revision {
        let mut revision = Revision::default();
        for (column, cell) in given.iter().filter(|(column, _)| columns.is_free(*column)) {
            let (own, cell) = (self.cell(*column), cell.trim());
            // A spreadsheet that saves a list drops the zeros that lead a postcode.
            if cell == own || (!cell.is_empty() && own.trim_start_matches('0') == cell) {
                continue;
            }
            if self.was_replaced(*column, cell) {
                revision.outdated.push((*column, cell.to_owned()));
            } else {
                revision.renames |= self.is_other_name(columns, *column, cell);
                revision.changes.push((*column, cell.to_owned()));
            }
        }
        revision
    }

    /// Files the row that has just given the member a vote. One who returns keeps what the row leaves empty, and gets
    /// back no replaced address. If the id passes to someone of another name, nothing is kept, and this returns true.
    pub fn admit(&mut self, columns: &Columns, given: &Given) -> bool {
        let is_new_name = |(column, cell): &(usize, String)| {
            !is_blank(cell)
                && self.is_other_name(columns, *column, cell)
                && !self.was_replaced(*column, cell)
        };
        let has_passed = given.iter().any(is_new_name);
        if has_passed {
            let emptied = (0..self.cells.len()).filter(|&column| columns.is_free(column));
            emptied.for_each(|column| self.set(column, ""));
            // The last holder's name must count as another person's, and not as an earlier name of this one.
            self.former.retain(|(column, _)| !columns.names.contains(column));
        }
        for (column, cell) in given.iter().filter(|(column, _)| *column != columns.id) {
            let is_empty = is_blank(self.cell(*column));
            if is_blank(cell) {
                // So the same row can be given again, and still empties nothing.
                self.former.extend((!is_empty).then(|| (*column, String::new())));
            } else if !has_passed && columns.is_free(*column) && self.was_replaced(*column, cell) {
                continue;
            } else if is_empty {
                self.put(*column, cell);
                self.former.remove(&(*column, cell.trim().to_owned()));
            } else {
                self.set(*column, cell);
            }
        }
        self.doubt.take_if(|doubt| has_passed || *doubt == Doubt::NotAddedHere);
        has_passed
    }

    /// Someone has said that the record is right as it is now.
    pub fn settle(&mut self) {
        self.settle_columns(|_| true);
        self.doubt = None;
    }

    /// Someone has said that these columns are right. A conflict in any other stays.
    pub fn settle_columns(&mut self, is_right: impl Fn(usize) -> bool) {
        let Some(Doubt::Conflict(rivals)) = self.doubt.clone() else { return };
        let (settled, open): (Given, Given) =
            rivals.into_iter().partition(|(column, _)| is_right(*column));
        for (column, cell) in settled {
            self.former.extend((cell != self.cell(column)).then_some((column, cell)));
        }
        self.doubt = (!open.is_empty()).then_some(Doubt::Conflict(open));
    }

    /// The same record, in a store that has each column at another `place`.
    pub fn in_columns(self, place: impl Fn(usize) -> Option<usize>) -> Self {
        let placed = |(column, cell): (usize, String)| Some((place(column)?, cell));
        let doubt = self.doubt.map(|doubt| match doubt {
            Doubt::Conflict(rivals) => {
                Doubt::Conflict(rivals.into_iter().filter_map(placed).collect())
            }
            other => other,
        });
        let former = self.former.into_iter().filter_map(placed).collect();
        let mut record = Self { cells: Vec::new(), former, doubt };
        for (column, cell) in self.cells.into_iter().enumerate().filter_map(placed) {
            record.put(column, &cell);
        }
        record
    }

    /// Takes from another copy's record each cell that has replaced this one's. Returns its cells of which neither copy
    /// shows that it has the later. Where an empty cell `is_unknown`, it yields to any other.
    pub fn merge(
        &mut self,
        columns: &Columns,
        other: &Self,
        compared: &[usize],
        is_unknown: impl Fn(usize) -> bool,
    ) -> Given {
        let mut rivals = Given::new();
        for &column in compared.iter().filter(|&&column| column != columns.id) {
            let (own, theirs) = (self.cell(column), other.cell(column));
            if !is_respelt(own, theirs) {
                match (self.was_replaced(column, theirs), other.was_replaced(column, own)) {
                    (true, false) => {}
                    (false, true) => self.set(column, theirs),
                    (false, false) if is_blank(theirs) && is_unknown(column) => {}
                    (false, false) if is_blank(own) && is_unknown(column) => {
                        self.set(column, theirs)
                    }
                    _ if Some(column) == columns.home => {}
                    _ => rivals.push((column, theirs.to_owned())),
                }
            }
            let kept = self.cell(column).to_owned();
            let is_news = |(own, cell): &&(usize, String)| *own == column && *cell != kept;
            self.former.extend(other.former.iter().filter(is_news).cloned());
        }
        // What the other copy had not settled stays open, unless this one has.
        if let Some(Doubt::Conflict(theirs)) = &other.doubt {
            let is_open = |(column, cell): &&(usize, String)| {
                cell != self.cell(*column) && !self.was_replaced(*column, cell)
            };
            rivals.extend(Vec::from_iter(theirs.iter().filter(is_open).cloned()));
        }
        rivals.sort();
        rivals.dedup();
        let is_unconfirmed = |record: &Self| record.doubt == Some(Doubt::NotAddedHere);
        match &mut self.doubt {
            Some(Doubt::NotAddedHere) if is_unconfirmed(other) => return Given::new(),
            Some(Doubt::Conflict(earlier)) => {
                earlier.retain(|rival| !rivals.contains(rival));
                earlier.extend(rivals.clone());
            }
            _ if !rivals.is_empty() => self.doubt = Some(Doubt::Conflict(rivals.clone())),
            doubt => _ = doubt.take_if(|doubt| other.doubt.as_ref() != Some(doubt)),
        }
        rivals
    }
}

#[cfg(test)]
mod tests;
