//! What is on file besides the members' list: late members' rows, and changed addresses.
//!
//! The list is the organisation's own file, perhaps a workbook, so it is never written. An amendment says only where
//! letters go. Who may vote is for the board to say.

use std::{collections::BTreeMap, fs::File};

use anyhow::{Context, Result};
use parmix_server::durable::write_secret;
use serde::{Deserialize, Serialize};

use super::list::List;
use crate::{Folder, files, names::normalised};

pub const FILE: &str = "amendments.json";
/// Writers take turns by this, since the file itself is replaced.
const LOCK: &str = ".amendments.lock";

/// A row's cells, by their headings.
pub type Cells = BTreeMap<String, String>;

/// By the members' normalised ids.
#[derive(Default, Serialize, Deserialize)]
pub struct Amendments(pub BTreeMap<String, Cells>);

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

    /// Sets some of a member's cells.
    pub fn set(&mut self, id: &str, cells: &Cells) {
        let own = self.0.entry(normalised(id)).or_default();
        for (heading, cell) in cells {
            own.retain(|other, _| !crate::names::same(heading, other));
            own.insert(heading.clone(), cell.clone());
        }
    }

    /// The same members, with their rows as they are on file now.
    pub fn apply(&self, list: &List) -> Result<List> {
        let cells_of = |row: usize| self.0.get(str::from_utf8(&list.members().get(row)?.id).ok()?);
        let heading = list.table().headings().get(list.id_column()).map_or("", String::as_str);
        List::chunk(list.table().amended(cells_of), heading, list.first_row())
    }
}
