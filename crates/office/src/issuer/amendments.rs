//! What is on file besides the members' list: late members' rows, and changed addresses.
//!
//! The list is the organisation's own file, perhaps a workbook, so it is never written. An amendment says only where
//! letters go. Who may vote is for the board to say.
//!
//! A cell can be mended in the list, at a desk, or in a late member's row. The latest of those holds.

use std::{collections::BTreeMap, fs::File};

use anyhow::{Context, Result};
use parmix_server::durable::write_secret;
use serde::{Deserialize, Serialize};

use super::list::List;
use crate::{Folder, files, names::normalised, table::is_blank};

pub const FILE: &str = "amendments.json";
/// Writers take turns by this, since the file itself is replaced.
const LOCK: &str = ".amendments.lock";

/// A row's cells, by their headings.
pub type Cells = BTreeMap<String, String>;

/// By the members' normalised ids.
#[derive(Default, Serialize, Deserialize)]
pub struct Amendments(pub BTreeMap<String, Amendment>);

/// One member's amended cells, by their normalised headings.
#[derive(Default, Serialize, Deserialize)]
pub struct Amendment(BTreeMap<String, Amended>);

#[derive(Default, Serialize, Deserialize)]
struct Amended {
    cell: String,
    /// What the list had then. If it has something else now, it was mended later.
    listed: String,
    /// What the last addition by command gave, so that a repeat of it undoes no later change.
    added: Option<String>,
}

impl Amended {
    /// Whether this is a later word than the `cell` that the list has now.
    fn outranks(&self, cell: &str) -> bool {
        if !is_blank(cell) {
            return cell.trim() == self.listed;
        }
        // To empty a cell is to mend it. But a member who was added by command needs no row in the list.
        is_blank(&self.listed) || self.added.is_some()
    }
}

impl Amendment {
    /// The cells that are on file, of a member whose row in the list has these.
    pub fn of_row<'a>(
        &'a self,
        headings: &'a [String],
        cells: impl Iterator<Item = &'a str>,
    ) -> Vec<&'a str> {
        let on_file = |(heading, cell): (&String, &'a str)| match self.0.get(&normalised(heading)) {
            Some(amended) if amended.outranks(cell) => amended.cell.as_str(),
            _ => cell,
        };
        headings.iter().zip(cells).map(on_file).collect()
    }

    /// Sets a cell, in place of the one in the `listed` row.
    pub fn set(&mut self, heading: &str, cell: &str, listed: &Cells) {
        let amended = self.0.entry(normalised(heading)).or_default();
        amended.cell = cell.to_owned();
        amended.listed = listed.get(&normalised(heading)).cloned().unwrap_or_default();
    }

    /// Sets a cell that an addition gives, unless the last addition gave the same.
    pub fn add(&mut self, heading: &str, cell: &str, listed: &Cells) {
        let last = self.0.entry(normalised(heading)).or_default().added.replace(cell.to_owned());
        if last.is_none_or(|last| last != cell) {
            self.set(heading, cell, listed);
        }
    }
}

impl Amendments {
    pub fn read(folder: &Folder) -> Result<Self> {
        if !folder.has(FILE)? {
            return Ok(Self::default());
        }
        serde_json::from_slice(&folder.read(FILE)?)
            .with_context(|| format!("{FILE} is damaged; put back its newest backup"))
    }

    /// When this returns, the change is on the disk.
    pub fn update(folder: &Folder, change: impl FnOnce(&mut Self)) -> Result<()> {
        let (path, lock) = (folder.path(FILE), File::create(folder.path(LOCK)));
        let _turn = lock
            .and_then(|file| file.lock().map(|()| file))
            .with_context(|| files::cannot_write(&path))?;
        let mut amendments = Self::read(folder)?;
        change(&mut amendments);
        write_secret(&path, &serde_json::to_vec_pretty(&amendments)?)
            .with_context(|| files::cannot_write(&path))
    }

    pub fn of(&mut self, id: &str) -> &mut Amendment {
        self.0.entry(normalised(id)).or_default()
    }

    /// The same members, with their rows as they are on file now.
    pub fn apply(&self, list: &List) -> Result<List> {
        let cells_of = |at: usize| {
            let amendment = self.0.get(str::from_utf8(&list.members().get(at)?.id).ok()?)?;
            Some(amendment.of_row(list.table().headings(), list.table().row(at)?.cells()))
        };
        let heading = list.table().headings().get(list.id_column()).map_or("", String::as_str);
        List::chunk(list.table().amended(cells_of), heading, list.first_row())
    }
}

#[test]
fn a_cell_that_the_list_has_emptied_stays_empty() {
    let headings = ["email".to_owned()];
    let listed = |cell: &str| Cells::from([(normalised("email"), cell.to_owned())]);
    let mut amendment = Amendment::default();
    amendment.set("email", "desk@members.test", &listed("old@members.test"));
    assert_eq!(
        amendment.of_row(&headings, ["old@members.test"].into_iter()),
        ["desk@members.test"]
    );
    assert_eq!(amendment.of_row(&headings, [""].into_iter()), [""]);
    amendment.set("email", "later@members.test", &listed(""));
    assert_eq!(amendment.of_row(&headings, [""].into_iter()), ["later@members.test"]);
}
