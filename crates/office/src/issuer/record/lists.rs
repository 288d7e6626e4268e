//! Merging a list's row into a record: the members' list's, an addition's, or one that an officer names.

use super::{Columns, Doubt, Edit, Given, Record, cell_in, words_of};
use crate::{
    issuer::alike::{are_one_name, is_short_form},
    table::is_blank,
};

/// What becomes of a row that `add` is given for someone whom it has added before.
#[derive(Debug, PartialEq)]
pub enum Mend {
    /// It has been given before, so it changes nothing. These cells of it have been changed since.
    Repeated(Given),
    /// It may be another person's, so it changes nothing.
    OtherName,
    Merged,
}

impl Record {
    /// Takes what the members' list has changed since its last import. Importing the earlier list again undoes that.
    pub fn follow_list(&mut self, columns: &Columns, given: &Given, edit: Edit) {
        self.change(columns, |record| record.merge_listed(columns, given, edit));
    }

    /// Takes a row that an officer has picked out. It settles each conflict that is open, and may open one elsewhere.
    pub fn take_row(&mut self, columns: &Columns, given: &Given, edit: Edit) {
        self.change(columns, |record| record.merge_picked(columns, given, edit));
    }

    fn merge_listed(&mut self, columns: &Columns, given: &Given, edit: Edit) {
        let is_news = |(column, cell): &(usize, String)| {
            columns.is_free(*column) && !columns.are_equal(*column, cell, self.listed(*column))
        };
        let news = Vec::from_iter(given.iter().filter(|cell| is_news(cell)).cloned());
        // The list may have had another name for long, unless the desk has only mended that very name.
        let mut names =
            Vec::from_iter(given.iter().filter(|(at, _)| columns.names.contains(at)).cloned());
        let (own, theirs) = (self.name(columns), self.with(&names).name(columns));
        let are_like =
            |one: &str, other: &str| are_one_name(one, other) || is_short_form(one, other);
        let is_like = are_like(&own, &theirs);
        let listed = Given::from_iter(columns.names.iter().map(|&at| (at, self.listed(at).into())));
        let has_new_name = !is_like && !are_like(&self.with(&listed).name(columns), &theirs);
        if is_like {
            names.retain(|name| !self.undoes_amendment(columns, &vec![name.clone()]));
        }
        let is_stranger = self.may_be_another_person(columns, &[names, news.clone()].concat());
        let is_added_again = matches!(self.doubt, Some(Doubt::AddedElsewhere(_)));
        if self.doubt == Some(Doubt::NotAddedHere) || (is_added_again && has_new_name) {
            self.file(columns, given, edit);
            given.iter().for_each(|(column, _)| _ = self.listed.remove(column));
            return;
        }

        // Until it has quite another name, the list's row may be that of whoever had the id before another copy added it again.
        self.doubt.take_if(|_| !is_added_again);
        for cells in columns.by_field(given) {
            let (field, before) = (columns.field_of(&cells), self.disputed.clone());
            self.disputed.retain(|column, _| !field.contains(column));
            if cells.iter().any(|cell| news.contains(cell)) {
                let is_changed_here = field.iter().any(|&column| {
                    !columns.are_equal(column, self.cell(column), self.listed(column))
                        || cell_in(&self.rivals, column).is_some()
                });
                let is_contested =
                    is_changed_here || is_stranger || self.undoes_amendment(columns, &cells);
                // A conflict with another copy stays, since either side of it may have come from this very list.
                if self.has(columns, &cells) {
                    cells.iter().for_each(|(column, _)| _ = self.listed.remove(column));
                } else if !is_contested {
                    self.take(columns, &cells, edit);
                    cells.iter().for_each(|(column, _)| _ = self.listed.remove(column));
                } else {
                    self.disputed.extend(cells);
                }
            }
            if self.disputed != before {
                field.into_iter().for_each(|column| self.stamp(column, Some(edit)));
            }
        }
    }

    fn merge_picked(&mut self, columns: &Columns, given: &Given, edit: Edit) {
        let is_anothers = self.is_unconfirmed() && self.is_other_name(columns, given);
        if is_anothers || self.doubt == Some(Doubt::NotAddedHere) {
            return self.file(columns, given, edit);
        }
        self.doubt = None;
        let is_other = |(column, cell): &&(usize, String)| {
            columns.is_free(*column) && !columns.are_equal(*column, cell, self.cell(*column))
        };
        let news = Vec::from_iter(given.iter().filter(is_other).cloned());
        let (is_stranger, conflicts) =
            (self.may_be_another_person(columns, &news), self.conflicts());
        for cells in columns.by_field(given) {
            let field = columns.field_of(&cells);
            if conflicts.iter().any(|(column, _)| field.contains(column)) {
                self.take(columns, &cells, edit);
            } else {
                self.offer(columns, &cells, is_stranger, edit);
            }
        }
    }

    /// Files the row that has just given the member a vote. One who returns keeps each field that it leaves empty. If the id
    /// passes to someone of another name, nothing is kept, and this returns true.
    pub fn admit(&mut self, columns: &Columns, given: &Given, edit: Edit) -> bool {
        let is_renamed = !self.former.is_empty();
        let has_passed = self.change(columns, |record| record.merge_added(columns, given, edit));
        if is_renamed && !has_passed {
            self.dispute_left_overs(columns, given, edit);
        }
        self.former.clear();
        has_passed
    }

    /// A list or an amendment has changed the name, so the id may have passed on. Nothing then shows whose the addresses are
    /// that the newcomer's row leaves empty.
    fn dispute_left_overs(&mut self, columns: &Columns, given: &Given, edit: Edit) {
        let is_given = |(column, _): &(usize, String)| {
            cell_in(given, *column).is_some_and(|cell| !is_blank(cell))
        };
        let is_address = |(column, _): &(usize, String)| {
            columns.postal.contains(column) || Some(*column) == columns.mailbox
        };
        for cells in columns.by_field(&self.cells.iter().cloned().enumerate().collect()) {
            if cells.iter().all(is_address) && !cells.iter().any(is_given) {
                let emptied = cells.into_iter().map(|(column, _)| (column, String::new()));
                self.offer(columns, &emptied.collect(), true, edit);
            }
        }
    }

    fn merge_added(&mut self, columns: &Columns, given: &Given, edit: Edit) -> bool {
        let mut filled = columns.by_field(given);
        filled.retain(|cells| !cells.iter().all(|(_, cell)| is_blank(cell)));
        let has_passed = filled.iter().any(|cells| {
            self.is_other_name(columns, cells) && !self.undoes_amendment(columns, cells)
        });
        if has_passed {
            let all = Vec::from_iter((0..self.cells.len()).map(|column| (column, String::new())));
            self.file(columns, &all, edit);
        }
        for cells in &filled {
            // The desk has changed what an earlier list had. This one may be as old, or the member may have moved back.
            let is_listed = |(column, cell): &(usize, String)| {
                columns.are_equal(*column, cell, self.listed(*column))
            };
            let was_added = |row: &Given| cells.iter().all(|cell| row.contains(cell));
            let is_old = cells.iter().all(is_listed) || self.added.iter().any(was_added);
            self.offer(columns, cells, is_old && !has_passed, edit);
        }
        self.place(columns, given, edit);
        self.note_added(columns, given);
        self.doubt.take_if(|doubt| *doubt == Doubt::NotAddedHere);
        has_passed
    }

    /// Files a newcomer's row. Until the members' list has them, it stands for the list's.
    pub fn admit_newcomer(&mut self, columns: &Columns, given: &Given, edit: Edit) {
        self.admit(columns, given, edit);
        self.listed.clear();
    }

    /// Files the constituency, if the row has one.
    pub fn place(&mut self, columns: &Columns, given: &Given, edit: Edit) {
        for (column, cell) in given.iter().filter(|(column, _)| Some(*column) == columns.home) {
            self.set(*column, cell, edit);
        }
    }

    /// Takes what a further row for an addition has changed since the last.
    pub fn mend(&mut self, columns: &Columns, given: &Given, edit: Edit) -> Mend {
        self.change(columns, |record| record.merge_mended(columns, given, edit))
    }

    fn merge_mended(&mut self, columns: &Columns, given: &Given, edit: Edit) -> Mend {
        let row = columns.by_field(given).concat();
        if row.is_empty()
            || self.added.iter().any(|earlier| row.iter().all(|cell| earlier.contains(cell)))
        {
            let is_other = |(column, cell): &(usize, String)| {
                !is_blank(cell) && !columns.are_equal(*column, cell, self.cell(*column))
            };
            return Mend::Repeated(row.into_iter().filter(is_other).collect());
        }
        let last = self.added.last().cloned().unwrap_or_default();
        let mut changed = columns.by_field(given);
        changed.retain(|cells| !cells.iter().all(|cell| last.contains(cell)));
        if self.is_other_name(columns, &changed.concat()) {
            return Mend::OtherName;
        }
        for cells in changed {
            let is_changed_here = columns.field_of(&cells).into_iter().any(|column| {
                !columns.are_equal(
                    column,
                    self.cell(column),
                    cell_in(&last, column).unwrap_or_default(),
                )
            });
            self.offer(columns, &cells, is_changed_here, edit);
        }
        self.note_added(columns, given);
        Mend::Merged
    }

    fn note_added(&mut self, columns: &Columns, given: &Given) {
        let row = columns.by_field(given).concat();
        self.added.retain(|earlier| *earlier != row);
        self.added.push(row);
    }

    /// Takes a field, unless it `is_contested` or undoes an amendment. Then it is a conflict.
    fn offer(&mut self, columns: &Columns, cells: &Given, is_contested: bool, edit: Edit) {
        if self.has(columns, cells) {
            return;
        }
        if is_contested || self.undoes_amendment(columns, cells) {
            self.add_rivals(columns, cells.iter().cloned());
            columns.field_of(cells).into_iter().for_each(|column| self.stamp(column, Some(edit)));
        } else {
            self.take(columns, cells, edit);
        }
    }

    pub(super) fn add_rivals(
        &mut self,
        columns: &Columns,
        cells: impl IntoIterator<Item = (usize, String)>,
    ) {
        for (column, cell) in cells {
            if !columns.are_equal(column, &cell, self.cell(column)) {
                self.rivals.push((column, cell));
            }
        }
        self.rivals.sort();
        self.rivals.dedup();
    }

    /// Takes a whole row in place of one that is in doubt.
    fn file(&mut self, columns: &Columns, given: &Given, edit: Edit) {
        if self.is_other_name(columns, given) {
            let lacking = (0..self.cells.len()).filter(|&at| cell_in(given, at).is_none());
            let emptied = Vec::from_iter(lacking.map(|column| (column, String::new())));
            columns.by_field(&emptied).iter().for_each(|cells| self.take(columns, cells, edit));
            (self.overruled, self.added, self.earlier, self.former) = Default::default();
            (self.has_passed, self.is_renewed) = (true, true);
        }
        columns.by_field(given).iter().for_each(|cells| self.take(columns, cells, edit));
        self.doubt = None;
    }

    fn undoes_amendment(&self, columns: &Columns, cells: &Given) -> bool {
        let is_back = |(column, old): &(usize, String)| {
            columns.are_equal(*column, old, cell_in(cells, *column).unwrap_or(self.cell(*column)))
        };
        self.overruled.iter().any(|old| old.iter().all(is_back) && !self.has(columns, old))
    }

    fn is_other_name(&self, columns: &Columns, cells: &Given) -> bool {
        cells.iter().any(|(column, cell)| {
            let own = self.cell(*column);
            columns.names.contains(column) && !is_blank(own) && words_of(own) != words_of(cell)
        })
    }

    /// A membership system may give a number to someone else, whose row must not take a member's code.
    fn may_be_another_person(&self, columns: &Columns, news: &Given) -> bool {
        self.is_other_name(columns, news)
            && news.iter().any(|(column, _)| !columns.names.contains(column))
    }
}
