//! Merging another copy's record into this one's.
//!
//! Each column names its last edit, and each copy knows which edits it holds. So a copy has changed a field since the two
//! parted exactly if the other lacks one of that field's edits. No value is compared with an earlier one.

use std::collections::{BTreeMap, HashSet};

use super::{Columns, Doubt, Edit, Given, Record};
use crate::table::is_blank;

/// What two copies hold.
pub struct Knowledge {
    pub own: HashSet<Edit>,
    pub theirs: HashSet<Edit>,
    /// Whether both began with the very same list. Copies that release 0.5.0 left may not have.
    pub has_one_origin: bool,
}

impl Record {
    /// The same record, in a store that has each column at another `place`.
    pub fn in_columns(self, place: impl Fn(usize) -> Option<usize>) -> Self {
        let placed = |cells: Given| {
            Vec::from_iter(cells.into_iter().filter_map(|(at, cell)| Some((place(at)?, cell))))
        };
        let in_map = |cells| BTreeMap::from_iter(placed(Vec::from_iter(cells)));
        let edits = self
            .edits
            .into_iter()
            .map(|(edit, columns)| (edit, Vec::from_iter(columns.into_iter().filter_map(&place))));
        let mut record = Self {
            cells: Vec::new(),
            listed: in_map(self.listed),
            disputed: in_map(self.disputed),
            rivals: placed(self.rivals),
            overruled: self.overruled.into_iter().map(placed).collect(),
            added: self.added.into_iter().map(placed).collect(),
            earlier: self.earlier.into_iter().map(placed).collect(),
            former: self.former.into_iter().map(placed).collect(),
            edits: edits.collect(),
            ..self
        };
        for (column, cell) in placed(self.cells.into_iter().enumerate().collect()) {
            record.put(column, &cell);
        }
        record
    }

    /// Another copy's record, for a store that has none. This folder's list has no say in that copy's conflicts.
    pub fn adopted(mut self) -> Self {
        self.rivals = self.conflicts();
        self.disputed.clear();
        self
    }

    /// Merges the fields that have the `compared` columns. Where an empty cell `is_unknown`, it changes nothing.
    pub fn merge(
        &mut self,
        (columns, knowledge): (&Columns, &Knowledge),
        other: &Self,
        (compared, is_unknown): (&[usize], impl Fn(usize) -> bool),
        edit: Edit,
    ) {
        let is_news = |from: &Self, to: &Self, held: &HashSet<Edit>, column: usize| {
            let cell = from.cell(column);
            match from.edit_of(column) {
                Some(edit) => !held.contains(&edit),
                None if knowledge.has_one_origin => false,
                None => cell != to.listed(column) && !(is_blank(cell) && is_unknown(column)),
            }
        };
        let name = self.name(columns);
        let theirs = Vec::from_iter(compared.iter().map(|&at| (at, other.cell(at).to_owned())));
        let home = theirs.iter().filter(|(column, _)| Some(*column) == columns.home).cloned();
        for cells in columns.by_field(&theirs).into_iter().chain(home.map(|cell| vec![cell])) {
            let field = columns.field_of(&cells);
            let mut open = other.conflicts();
            open.retain(|(column, _)| field.contains(column));
            let is_new_there = field.iter().any(|&at| is_news(other, self, &knowledge.own, at));
            let is_new_here = field.iter().any(|&at| is_news(self, other, &knowledge.theirs, at));
            let is_home = field.iter().any(|&column| Some(column) == columns.home);
            match (is_new_here, is_new_there) {
                (false, true) => {
                    for &column in &field {
                        self.close_dispute(column);
                        self.replace(column, other.cell(column));
                        self.stamp(column, other.edit_of(column));
                    }
                    self.follow_import(columns, other, &field);
                    self.rivals.retain(|(column, _)| !field.contains(column));
                    self.add_rivals(columns, open);
                }
                (true, false) => {}
                // The board says where a member votes.
                _ if is_home => {}
                (false, false)
                    if cells.iter().all(|(at, cell)| is_blank(cell) && is_unknown(*at)) => {}
                (_, _) => {
                    let before = self.conflicts();
                    self.add_rivals(columns, cells);
                    self.add_rivals(columns, open.into_iter().filter(|_| is_new_there));
                    if is_new_there || self.conflicts() != before {
                        field.into_iter().for_each(|column| self.stamp(column, Some(edit)));
                    }
                }
            }
        }
        // A name that was mended is only that of whoever had the id then.
        let is_of_name = |old: &Given| old.iter().any(|(column, _)| columns.names.contains(column));
        let (is_renamed, is_theirs) =
            (self.name(columns) != name, self.name(columns) == other.name(columns));
        self.overruled.retain(|old| !(is_renamed && is_of_name(old)));
        for old in other.overruled.iter().filter(|old| is_theirs || !is_of_name(old)) {
            if !self.overruled.contains(old) && !self.has(columns, old) {
                self.overruled.push(old.clone());
            }
        }
        let added = Vec::from_iter(other.added.iter().filter(|row| !self.added.contains(row)));
        self.has_passed |= other.has_passed;
        self.is_renewed |= other.is_renewed;
        if is_theirs && (is_renamed || self.former.is_empty()) {
            self.former.clone_from(&other.former);
        }
        self.added.extend(added.into_iter().cloned());
        let earlier =
            Vec::from_iter(other.earlier.iter().filter(|row| !self.earlier.contains(row)));
        self.earlier.extend(earlier.into_iter().cloned());
        self.merge_doubt(other, knowledge);
    }

    /// If the other copy has this field from its list, later exports are merged against that. This folder's last export may
    /// be the older or the right one, so bringing its value back is a conflict.
    fn follow_import(&mut self, columns: &Columns, other: &Self, field: &[usize]) {
        let is_imported =
            |&column: &usize| columns.is_free(column) && other.listed(column) == other.cell(column);
        let own =
            Vec::from_iter(field.iter().map(|&column| (column, self.listed(column).to_owned())));
        if field.iter().all(is_imported) && !self.has(columns, &own) {
            self.listed.retain(|column, _| !field.contains(column));
            self.overruled.extend((!self.overruled.contains(&own)).then_some(own));
        }
    }

    fn merge_doubt(&mut self, other: &Self, knowledge: &Knowledge) {
        self.doubt = match (self.doubt, other.doubt) {
            (own, theirs) if own == theirs => own,
            (_, Some(Doubt::AddedElsewhere(edit))) if !knowledge.own.contains(&edit) => other.doubt,
            (Some(Doubt::AddedElsewhere(edit)), _) if knowledge.theirs.contains(&edit) => None,
            (Some(Doubt::NotAddedHere | Doubt::RowIsMissing), _) => None,
            (own, _) => own,
        };
    }
}
