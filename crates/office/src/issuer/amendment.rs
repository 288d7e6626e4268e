//! What is on file about one member besides their row in the list, and which rows of an addition may change it.
//!
//! A cell can be mended in the list, at a desk, or in a late member's row. The latest of those holds. Officers run old
//! lists again and give one number to two people, so every row is kept, and one that may be either slip is refused.

use std::collections::{BTreeMap, BTreeSet};

use parmix_crypto::{Digest, MemberId};
use serde::{Deserialize, Serialize};

use super::spelling;
use crate::{
    names::{normalised, same, skeleton},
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

/// A row's cells, by their headings.
pub type Cells = BTreeMap<String, String>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Amendment {
    /// By their normalised headings.
    cells: BTreeMap<String, Amended>,
    /// Oldest first.
    rows: Vec<Row>,
    /// Whether the id has passed to another person, and the list may still have the row of the last.
    #[serde(default)]
    has_passed: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Amended {
    cell: String,
    /// What the list had then. If it has something else now, it was mended later.
    listed: String,
    /// What was on file before.
    former: BTreeSet<String>,
}

/// What an addition or a move gave for a member.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The member's slot then. Version 1 kept none, nor any row but the last.
    slot: Option<MemberId>,
    request: String,
    /// Whether the officer has vouched for it, against any [`Doubt`].
    overwrites: bool,
    /// By their normalised headings.
    cells: Cells,
}

/// Why a row might send a member's code to someone else.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Doubt {
    #[error("that id is on file as {0:?}, so the row may be a newcomer's, who needs another id")]
    OtherName(String),
    #[error("its {0} was replaced before, so it may come from an old list")]
    Outdated(String),
    #[error("parmix 0.4.0 kept only the member's last row, so this one may come from an old list")]
    NoHistory,
}

/// A cell in version 1 of the file.
#[derive(Deserialize)]
pub struct OldCell {
    cell: String,
    listed: String,
    /// What the last addition by command gave.
    added: Option<String>,
}

impl From<BTreeMap<String, OldCell>> for Amendment {
    fn from(old: BTreeMap<String, OldCell>) -> Self {
        let (mut amendment, mut cells) = (Self::default(), Cells::new());
        for (heading, OldCell { cell, listed, added }) in old {
            cells.extend(added.map(|added| (heading.clone(), added)));
            amendment.cells.insert(heading, Amended { cell, listed, former: BTreeSet::new() });
        }
        if !cells.is_empty() {
            amendment.rows.push(Row {
                slot: None,
                request: String::new(),
                overwrites: false,
                cells,
            });
        }
        amendment
    }
}

impl Row {
    pub fn new(slot: MemberId, request: &str, overwrites: bool, cells: &[(&str, &str)]) -> Self {
        let cells = cells.iter().map(|(heading, cell)| (normalised(heading), cell.trim().into()));
        Self { slot: Some(slot), request: request.into(), overwrites, cells: cells.collect() }
    }

    pub fn cells(&self) -> &Cells {
        &self.cells
    }

    /// Whether version 1 kept it, and it may have replaced an earlier row's cells. One with only the id has not.
    fn is_of_version_1(&self) -> bool {
        self.slot.is_none() && self.cells.len() > 1
    }

    fn gave(&self, heading: &str) -> Option<&str> {
        // Version 1 has no note of a row's empty cells.
        self.cells.get(heading).map(String::as_str).or(self.slot.is_none().then_some(""))
    }
}

fn names(cells: &Cells) -> impl Iterator<Item = (&String, &String)> {
    cells.iter().filter(|(heading, _)| is_name(heading))
}

/// A hash of the words of a row's name, in whichever columns and order it has them.
pub(super) fn name_in(cells: &Cells) -> Option<Digest> {
    let words = BTreeSet::from_iter(names(cells).flat_map(|(_, name)| words_of(name)));
    (!words.is_empty()).then(|| Digest::of(Vec::from_iter(words).join(" ").as_bytes()))
}

fn words_of(name: &str) -> impl Iterator<Item = String> {
    name.split_whitespace().map(skeleton).filter(|word| !word.is_empty())
}

/// Whether a spreadsheet or another export may have made the one cell of the other. In a mailbox every sign counts.
fn is_respelt(one: &str, other: &str) -> bool {
    let essence = |cell| spelling::key(skeleton(cell).as_bytes());
    same(one, other)
        || (!one.contains('@')
            && !is_blank(one)
            && essence(one) == essence(other)
            && !spelling::are_apart(one.as_bytes(), other.as_bytes()))
}

fn is_name(heading: &str) -> bool {
    NAMES.contains(&&*skeleton(heading))
}

fn pairs(cells: &Cells) -> impl Iterator<Item = (&str, &str)> {
    cells.iter().map(|(heading, cell)| (heading.as_str(), cell.as_str()))
}

impl Amendment {
    /// The cells that are on file, of a member whose row has these. Unless they are `is_listed`, it has only their id.
    pub fn of_row<'a>(
        &'a self,
        headings: &'a [String],
        cells: impl Iterator<Item = &'a str>,
        is_listed: bool,
    ) -> Vec<&'a str> {
        let row = Vec::from_iter(headings.iter().map(String::as_str).zip(cells));
        let is_anothers = is_listed && self.is_anothers(row.iter().copied());
        let has = |own: &str| headings.iter().any(|it| normalised(it) == own);
        let on_file = |(heading, cell)| match is_anothers {
            true => self.own(heading),
            false => self.later(heading, is_listed.then_some(cell), has).unwrap_or(cell),
        };
        row.into_iter().map(on_file).collect()
    }

    /// One cell that is on file, of a member with the `listed` row. That is empty if the list lacks them.
    pub fn cell<'a>(&'a self, heading: &str, listed: &'a Cells) -> &'a str {
        if self.is_anothers(pairs(listed)) {
            return self.own(heading);
        }
        let cell = listed.get(&normalised(heading)).map(String::as_str);
        self.later(heading, cell, |own| listed.contains_key(own)).or(cell).unwrap_or_default()
    }

    fn own(&self, heading: &str) -> &str {
        self.amended(heading, None, |_| false).map_or("", |(_, amended)| &amended.cell)
    }

    /// A column's amendment, with the heading that the column had then. A heading that the list no longer `has` may have
    /// become this one: it is spelt alike, or the cell that was replaced stands under it.
    fn amended(
        &self,
        heading: &str,
        listed: Option<&str>,
        has: impl Fn(&str) -> bool,
    ) -> Option<(&String, &Amended)> {
        let lost = || self.cells.iter().filter(|(own, _)| !has(own));
        let listed = listed.filter(|cell| !is_blank(cell));
        self.cells
            .get_key_value(&normalised(heading))
            .or_else(|| lost().find(|(own, _)| skeleton(own) == skeleton(heading)))
            .or_else(|| {
                lost().find(|(_, own)| listed.is_some_and(|it| is_respelt(it, &own.listed)))
            })
    }

    /// Whether the list's row has this id and another person's name, so that it does not count.
    pub fn disowns(&self, listed: &Cells) -> bool {
        self.is_anothers(pairs(listed))
    }

    /// Whether the list's row is still that of whoever had the id before, or the list has given a late member's id to a
    /// stranger. No change to it is then about this member.
    fn is_anothers<'a>(&self, listed: impl Iterator<Item = (&'a str, &'a str)>) -> bool {
        let mut names = listed.filter(|(heading, _)| is_name(heading));
        if self.has_passed {
            return names.any(|(heading, cell)| !same(cell, self.own(heading)));
        }
        if !self.is_of_addition() {
            return false;
        }
        let (gaps, filled): (Vec<_>, Vec<_>) = names.partition(|(_, cell)| is_blank(cell));
        let is_given = |heading: &str| self.given(heading).any(|cell| !cell.is_empty());
        let unlisted = self.cells.iter().filter(|(_, own)| is_blank(&own.listed));
        // The console files a newcomer's cells one by one, and not as a row.
        let has_own_cells = unlisted
            .clone()
            .any(|(heading, own)| !(is_name(heading) || is_given(heading) || is_blank(&own.cell)));
        // A name that a clerk has only filled in, where the list still has none, contradicts nothing.
        let is_filled_in = |heading: &str| {
            !(has_own_cells || is_given(heading)) && gaps.iter().any(|(gap, _)| same(gap, heading))
        };
        let unlisted = unlisted.filter(|(heading, _)| is_name(heading) && !is_filled_in(heading));
        let own = BTreeSet::from_iter(unlisted.flat_map(|(_, own)| words_of(&own.cell)));
        let theirs = BTreeSet::from_iter(filled.iter().flat_map(|(_, cell)| words_of(cell)));
        !own.is_subset(&theirs) && !theirs.is_subset(&own)
    }

    /// The amended cell, if it is a later word than the list's. To empty a cell there is to mend it, and to respell one that was
    /// replaced is not.
    fn later(
        &self,
        heading: &str,
        listed: Option<&str>,
        has: impl Fn(&str) -> bool,
    ) -> Option<&str> {
        let (heading, amended) = self.amended(heading, listed, has)?;
        let is_later = match listed {
            Some(cell) => {
                cell.trim() == amended.listed
                    || (is_blank(cell) && is_blank(&amended.listed))
                    || (amended.cell != amended.listed && is_respelt(cell, &amended.listed))
            }
            // A member who was added by command needs no row in the list.
            None => is_blank(&amended.listed) || self.given(heading).any(|cell| !cell.is_empty()),
        };
        is_later.then_some(&amended.cell)
    }

    /// What the rows gave for a cell, newest first.
    fn given(&self, heading: &str) -> impl Iterator<Item = &str> {
        self.rows.iter().rev().filter_map(move |row| row.gave(heading))
    }

    /// Sets a cell, in place of the one in the `listed` row.
    pub fn set(&mut self, heading: &str, cell: &str, listed: &Cells) {
        let before = self.cell(heading, listed).to_owned();
        let is_strangers = !self.has_passed && self.disowns(listed);
        let in_list =
            listed.get(&normalised(heading)).filter(|_| !is_strangers).map(String::as_str);
        let earlier = self
            .amended(heading, in_list, |own| listed.contains_key(own))
            .map(|(own, _)| own.clone());
        let mut amended = earlier.and_then(|own| self.cells.remove(&own)).unwrap_or_default();
        let replaced = [before, std::mem::replace(&mut amended.cell, cell.to_owned())];
        amended.former.extend(replaced.into_iter().filter(|it| !is_blank(it) && it != cell));
        amended.listed = in_list.unwrap_or_default().into();
        self.cells.insert(normalised(heading), amended);
    }

    /// Gives up each cell that the list has mended since, so that it stays away whatever the list has later. Returns
    /// whether there was one.
    pub fn yield_to(&mut self, listed: &Cells) -> bool {
        if self.is_anothers(pairs(listed)) {
            return false;
        }
        let mut has_yielded = std::mem::take(&mut self.has_passed);
        for (heading, cell) in listed {
            let amended = self.amended(heading, Some(cell), |own| listed.contains_key(own));
            if amended.is_some_and(|(_, own)| own.cell != self.cell(heading, listed)) {
                self.set(heading, cell, listed);
                has_yielded = true;
            }
        }
        has_yielded
    }

    /// Whether an addition has filed the member, so that they need no row in the list. A move's row has no cells.
    pub fn is_of_addition(&self) -> bool {
        self.rows.iter().any(|row| !row.cells.is_empty())
    }

    pub fn has_name(&self) -> bool {
        self.cells.iter().any(|(heading, own)| is_name(heading) && !is_blank(&own.cell))
    }

    /// Whether the rows on file are about the addition or the move that gave this slot.
    pub fn is_for(&self, slot: MemberId) -> bool {
        self.rows.last().is_some_and(|row| row.slot.is_none_or(|own| own == slot))
    }

    /// Empties every cell if the id passes to someone of another name, who must not inherit an address. Returns whether
    /// it does.
    pub fn pass_to(&mut self, cells: &Cells, id_heading: &str, listed: &Cells) -> bool {
        if !names(cells)
            .any(|(heading, name)| !is_blank(name) && self.has_other(heading, name, listed))
        {
            return false;
        }
        let headings = BTreeSet::from_iter(self.cells.keys().chain(listed.keys()).cloned());
        for heading in headings.iter().filter(|it| !same(it, id_heading)) {
            self.set(heading, "", listed);
        }
        self.has_passed = true;
        true
    }

    /// Files the row that has just given the member their slot. One who is added again, as after a revocation by mistake,
    /// keeps what the row leaves empty, and gets back no address that was replaced.
    pub fn admit(&mut self, row: Row, listed: &Cells) {
        // The next holder of an id may well live in the same town as the last.
        let is_known = names(&row.cells)
            .all(|(heading, name)| name.is_empty() || same(name, self.cell(heading, listed)));
        for (heading, cell) in &row.cells {
            let is_kept = is_known && !row.overwrites && self.was_replaced(heading, cell, listed);
            if !(cell.is_empty() || is_kept) {
                self.set(heading, cell, listed);
            }
        }
        self.rows.push(row);
    }

    /// Files a further row for the same slot, whole or not at all. Returns whether that has changed what is on file.
    pub fn mend(&mut self, row: Row, listed: &Cells) -> Result<bool, Doubt> {
        // An overwrite is carried out once, like any request.
        let overwrites = row.overwrites && !self.rows.contains(&row);
        let is_change = |&(heading, cell): &(&String, &String)| {
            self.cell(heading, listed) != *cell && (overwrites || self.is_news(heading, cell))
        };
        let changes = Vec::from_iter(row.cells.iter().filter(is_change));
        if !overwrites && !changes.is_empty() {
            self.check(&row, &changes, listed)?;
        }
        let has_changed = !changes.is_empty();
        for (heading, cell) in changes {
            self.set(heading, cell, listed);
        }
        self.rows.retain(|earlier| *earlier != row);
        self.rows.push(row);
        Ok(has_changed)
    }

    /// A cell that the last row had too undoes no later change, and a column that was never filled in empties none of
    /// the list's.
    fn is_news(&self, heading: &str, cell: &str) -> bool {
        match self.given(heading).next() {
            Some(last) => last != cell,
            None => {
                !cell.is_empty() || self.cells.get(heading).is_some_and(|it| !it.cell.is_empty())
            }
        }
    }

    fn check(
        &self,
        row: &Row,
        changes: &[(&String, &String)],
        listed: &Cells,
    ) -> Result<(), Doubt> {
        for given @ (heading, name) in names(&row.cells) {
            if (!name.is_empty() || changes.contains(&given))
                && self.has_other(heading, name, listed)
            {
                return Err(Doubt::OtherName(self.cell(heading, listed).into()));
            }
        }
        if let Some((heading, _)) = changes.iter().find(|it| self.was_replaced(it.0, it.1, listed))
        {
            return Err(Doubt::Outdated(heading.to_string()));
        }
        if self.rows.iter().any(Row::is_of_version_1) {
            return Err(Doubt::NoHistory);
        }
        Ok(())
    }

    fn has_other(&self, heading: &str, cell: &str, listed: &Cells) -> bool {
        let own = self.cell(heading, listed);
        !is_blank(own) && !same(own, cell)
    }

    fn was_replaced(&self, heading: &str, cell: &str, listed: &Cells) -> bool {
        let former = self.cells.get(heading).into_iter().flat_map(|it| &it.former);
        !same(cell, self.cell(heading, listed))
            && former.map(String::as_str).chain(self.given(heading)).any(|it| same(it, cell))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const UNLISTED: &Cells = &Cells::new();

    fn row(name: &str, email: &str) -> Row {
        Row::new(MemberId(11), "", false, &[("id", "11"), ("name", name), ("email", email)])
    }

    fn added(name: &str, email: &str) -> Amendment {
        let mut amendment = Amendment::default();
        amendment.admit(row(name, email), UNLISTED);
        amendment
    }

    fn listed(email: &str) -> Cells {
        Cells::from([("email".into(), email.into())])
    }

    #[test]
    fn a_cell_that_the_list_has_emptied_stays_empty() {
        let mut amendment = Amendment::default();
        amendment.set("email", "desk@", &listed("old@"));
        let check = |amendment: &Amendment, in_list, on_file| {
            assert_eq!(amendment.cell("email", &listed(in_list)), on_file);
            let headings = ["id", "email"].map(String::from);
            assert_eq!(
                amendment.of_row(&headings, ["3", in_list].into_iter(), true),
                ["3", on_file]
            );
        };
        check(&amendment, "old@", "desk@");
        check(&amendment, "", "");
        amendment.set("email", "later@", &listed(""));
        check(&amendment, "", "later@");
    }

    #[test]
    fn a_list_that_is_saved_in_another_spelling_undoes_no_change() {
        for ((heading, cell), (new_heading, new_cell), on_file) in [
            (("postcode", "01067"), ("postcode", "1067"), "the desk's"),
            (("email", "M3@Old.test"), ("email", "m3@old.test"), "the desk's"),
            (("address", "1 High St."), ("address", "1 HIGH ST"), "the desk's"),
            (("email", "old@"), ("e-mail", "old@"), "the desk's"),
            (("email", "old@"), ("courriel", "old@"), "the desk's"),
            (("email", "old@"), ("e-mail", "new@"), "new@"),
            (("email", "annlee@"), ("email", "ann.lee@"), "ann.lee@"),
            (("address", "1/23 High St"), ("address", "12/3 High St"), "12/3 High St"),
        ] {
            let mut amendment = Amendment::default();
            amendment.set(heading, "the desk's", &Cells::from([(heading.into(), cell.into())]));
            let saved = &Cells::from([(new_heading.into(), new_cell.into())]);
            assert_eq!(
                amendment.of_row(&[new_heading.into()], [new_cell].into_iter(), true),
                [on_file]
            );
            amendment.yield_to(saved);
            assert_eq!(amendment.cell(new_heading, saved), on_file);
        }
        assert_eq!(
            added("Ann", "ann@").of_row(&["E-mail".into()], [""].into_iter(), false),
            ["ann@"]
        );
    }

    #[test]
    fn a_strangers_row_in_the_list_mends_no_late_members() {
        let list = |name: &str| {
            Cells::from([("name".into(), name.into()), ("email".into(), "list@".into())])
        };
        let mut amendment = added("Ann Lee", "ann@");
        assert!(!amendment.yield_to(&list("Bob Lee")));
        assert_eq!(amendment.cell("email", &list("Bob Lee")), "ann@");
        amendment.set("email", "desk@", &list("Bob Lee"));
        assert_eq!(amendment.cell("email", UNLISTED), "desk@");
        assert_eq!(amendment.cell("email", &list("LEE, Ann Mary")), "list@");
    }

    #[test]
    fn a_name_that_is_filled_in_makes_no_stranger_of_the_lists_row() {
        let headings = ["id", "first name", "surname", "email"].map(String::from);
        let list = |first| ["11", first, "Lee", "list@"];
        let cells = |first| {
            Cells::from_iter(headings.clone().into_iter().zip(list(first).map(String::from)))
        };
        let (moved, added_by_id) = (&[][..], &[("id", "11")][..]);
        for row in [None, Some(moved), Some(added_by_id)] {
            let mut amendment = Amendment::default();
            if let Some(row) = row {
                amendment.admit(Row::new(MemberId(11), "", false, row), &cells(""));
            }
            amendment.set("first name", "Ann", &cells(""));
            assert_eq!(amendment.of_row(&headings, list("").into_iter(), true), list("Ann"));
            assert_eq!(amendment.disowns(&cells("Bea")), row == Some(added_by_id));
        }
    }

    #[test]
    fn a_cell_that_the_list_changes_back_brings_back_no_address_of_the_desk() {
        let mut amendment = Amendment::default();
        amendment.set("email", "desk@", &listed("old@"));
        assert!(!amendment.yield_to(&listed("old@")) && amendment.yield_to(&listed("new@")));
        assert_eq!(amendment.cell("email", &listed("old@")), "old@");
    }

    #[test]
    fn a_mended_row_empties_a_cell_and_its_repeat_undoes_no_later_change() {
        let mut by_clerk = Amendment::default();
        by_clerk.set("email", "wrong@", UNLISTED);
        for mut amendment in [added("", "wrong@"), by_clerk] {
            assert_eq!(amendment.mend(row("", ""), UNLISTED), Ok(true));
            assert_eq!(amendment.cell("email", UNLISTED), "");
            amendment.set("email", "later@", UNLISTED);
            assert_eq!(amendment.mend(row("", ""), UNLISTED), Ok(false));
            assert_eq!(amendment.cell("email", UNLISTED), "later@");
        }
    }

    #[test]
    fn a_member_who_is_added_again_with_empty_cells_keeps_their_row() {
        let on_list =
            &Cells::from([("name".into(), "Ann".into()), ("email".into(), "old@".into())]);
        let mut of_roll = Amendment::default();
        of_roll.set("email", "ann@", on_list);
        for (mut amendment, listed) in [(of_roll, on_list), (added("Ann", "ann@"), UNLISTED)] {
            assert!(!amendment.pass_to(row("", "").cells(), "id", listed));
            amendment.admit(row("", ""), listed);
            assert_eq!(amendment.mend(row("", ""), listed), Ok(false));
            assert_eq!(["name", "email"].map(|it| amendment.cell(it, listed)), ["Ann", "ann@"]);
        }
    }

    #[test]
    fn another_person_gets_neither_a_members_row_nor_a_revoked_members_address() {
        let mut amendment = added("Ann", "ann@");
        for other in [row("Bob", "ann@"), row("Bob", "bob@"), row("", "bob@")] {
            assert_eq!(amendment.mend(other, UNLISTED), Err(Doubt::OtherName("Ann".into())));
        }
        assert!(amendment.pass_to(row("Bob", "").cells(), "id", UNLISTED));
        amendment.admit(row("Bob", ""), UNLISTED);
        assert_eq!(
            ["id", "name", "email"].map(|it| amendment.cell(it, UNLISTED)),
            ["11", "Bob", ""]
        );
    }

    #[test]
    fn a_name_in_two_columns_shows_another_person_too() {
        let row =
            |first| Row::new(MemberId(11), "", false, &[("First Name", first), ("Surname", "Lee")]);
        let mut amendment = Amendment::default();
        amendment.admit(row("Ann"), UNLISTED);
        assert_eq!(amendment.mend(row("Bob"), UNLISTED), Err(Doubt::OtherName("Ann".into())));
    }

    #[test]
    fn a_repeat_of_a_row_that_0_4_0_filed_undoes_no_later_change() {
        let stored = r#"{"id": {"cell": "11", "listed": "11", "added": "11"},
            "email": {"cell": "later@members.test", "listed": "", "added": null}}"#;
        let old: BTreeMap<String, OldCell> = serde_json::from_str(stored).unwrap();
        let mut amendment = Amendment::from(old);
        assert_eq!(amendment.mend(row("", ""), UNLISTED), Ok(false));
        assert_eq!(amendment.cell("email", UNLISTED), "later@members.test");
    }

    #[test]
    fn an_overwrite_holds_once() {
        let mut amendment = added("An", "first@");
        amendment.mend(row("An", "second@"), UNLISTED).unwrap();
        let back = Row { overwrites: true, ..row("Ann", "first@") };
        assert_eq!(amendment.mend(back.clone(), UNLISTED), Ok(true));
        assert_eq!(amendment.mend(row("Ann", "third@"), UNLISTED), Ok(true));
        assert_eq!(amendment.mend(back, UNLISTED), Err(Doubt::Outdated("email".into())));
    }

    proptest! {
        #[test]
        fn no_order_of_lists_and_requests_brings_back_an_address_that_was_replaced(
            steps in prop::collection::vec((any::<bool>(), 0..5, "[ab]?"), 0..20)
        ) {
            let (mut amendment, mut had) = (added("Ann", "0@"), vec!["0@".to_owned()]);
            for (is_by_clerk, number, request) in steps {
                let email = format!("{number}@");
                if is_by_clerk {
                    amendment.set("email", &email, UNLISTED);
                } else {
                    _ = amendment.mend(Row { request, ..row("Ann", &email) }, UNLISTED);
                }
                if is_by_clerk || !had.contains(&email) {
                    had.push(email);
                }
                prop_assert_eq!(amendment.cell("email", UNLISTED), had.last().unwrap());
            }
        }
    }
}
