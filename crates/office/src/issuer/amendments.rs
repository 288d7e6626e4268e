//! What is on file besides the members' list: late members' rows, and changed addresses.
//!
//! The list is the organisation's own file, perhaps a workbook, so it is never written. An amendment says only where
//! letters go. Who may vote is for the board to say.

use std::{collections::BTreeMap, fs::File};

use anyhow::{Context, Result, bail};
use parmix_server::durable::write_secret;
use serde::{Deserialize, Serialize};

pub use super::amendment::{Amendment, Cells};
use super::{
    amendment::OldCell,
    list::{Chunks, List},
};
use crate::{
    Folder, files,
    names::normalised,
    table::{Row, Table, is_blank},
};

pub const FILE: &str = "amendments.json";
/// Writers take turns by this, since the file itself is replaced.
const LOCK: &str = ".amendments.lock";
const VERSION: u32 = 2;

/// By the members' normalised ids.
#[derive(Default)]
pub struct Amendments(pub BTreeMap<String, Amendment>);

#[derive(Serialize, Deserialize)]
struct Stored {
    version: u32,
    members: BTreeMap<String, Amendment>,
}

/// A list with its rows as they are on file.
pub struct OnFile<'a, L>(pub &'a Amendments, pub &'a L);

impl<L: Chunks> Chunks for OnFile<'_, L> {
    fn head(&self) -> &Table {
        self.1.head()
    }

    fn row_count(&self) -> usize {
        self.1.row_count()
    }

    fn for_each_chunk(&self, task: &str, mut visit: impl FnMut(&List) -> Result<()>) -> Result<()> {
        let Self(amendments, list) = self;
        if amendments.0.is_empty() {
            return list.for_each_chunk(task, visit);
        }
        list.for_each_chunk(task, |chunk| visit(&amendments.apply(chunk)?))
    }
}

impl Amendments {
    pub fn read(folder: &Folder) -> Result<Self> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum AnyVersion {
            Numbered(Stored),
            First(BTreeMap<String, BTreeMap<String, OldCell>>),
        }

        if !folder.has(FILE)? {
            return Ok(Self::default());
        }
        match serde_json::from_slice(&folder.read(FILE)?) {
            Ok(AnyVersion::Numbered(Stored { version: VERSION, members })) => Ok(Self(members)),
            Ok(AnyVersion::Numbered(_)) => bail!("a later parmix wrote {FILE}; use that one"),
            Ok(AnyVersion::First(old)) => {
                Ok(Self(old.into_iter().map(|(id, cells)| (id, cells.into())).collect()))
            }
            Err(_) => bail!("{FILE} is damaged; put back its newest backup"),
        }
    }

    /// When this returns, the change is on the disk.
    pub fn update(folder: &Folder, change: impl FnOnce(&mut Self)) -> Result<()> {
        let (path, lock) = (folder.path(FILE), File::create(folder.path(LOCK)));
        let _turn = lock
            .and_then(|file| file.lock().map(|()| file))
            .with_context(|| files::cannot_write(&path))?;
        let mut amendments = Self::read(folder)?;
        change(&mut amendments);
        let stored = Stored { version: VERSION, members: amendments.0 };
        write_secret(&path, &serde_json::to_vec_pretty(&stored)?)
            .with_context(|| files::cannot_write(&path))
    }

    pub fn of(&mut self, id: &str) -> &mut Amendment {
        self.0.entry(normalised(id)).or_default()
    }

    /// Whether a letter for this row of the members' list would lack its address, since only another desk has one.
    pub fn lack_row(&self, list: &List, at: usize) -> bool {
        list.table().headings().len() > 1
            && list.table().row(at).is_some_and(is_bare)
            && !self.0.get(&normalised(list.given_id(at))).is_some_and(Amendment::is_of_addition)
    }

    /// Names each row of the members' list that is not used, since it may be another person's.
    pub fn warn_of_strangers(&self, folder: &Folder, list: &List) {
        for (id, row) in list.ids().into_iter().zip(list.table().rows()) {
            let id = String::from_utf8_lossy(id);
            if self.0.get(&*id).is_some_and(|it| it.disowns(&cells_of(list.table(), row))) {
                folder.say(format!(
                    "Warning: the list has {id:?} under another name than the desk added, so that row is not used. If it \
                     is another person, add them under a free id. If not, give both the same name."
                ));
            }
        }
    }

    /// Notes in the folder which amended cells this part of the members' list has mended since.
    pub fn yield_to(&self, folder: &Folder, list: &List) -> Result<()> {
        self.warn_of_strangers(folder, list);
        let mut mended = Vec::new();
        for (id, row) in list.ids().into_iter().zip(list.table().rows()) {
            let id = str::from_utf8(id)?;
            if let Some(amendment) = self.0.get(id) {
                let listed = cells_of(list.table(), row);
                mended.extend(amendment.clone().yield_to(&listed).then_some((id, listed)));
            }
        }
        if mended.is_empty() {
            return Ok(());
        }
        Self::update(folder, |now| {
            for (id, listed) in mended {
                now.of(id).yield_to(&listed);
            }
        })
    }

    /// The same members, with their rows as they are on file now.
    pub fn apply(&self, list: &List) -> Result<List> {
        let cells_of = |at: usize| {
            let amendment = self.0.get(str::from_utf8(&list.members().get(at)?.id).ok()?)?;
            let row = list.table().row(at)?;
            Some(amendment.of_row(list.table().headings(), row.cells(), !is_bare(row)))
        };
        like(list, list.table().amended(cells_of))
    }

    /// The same for one row, unless nothing is on file about its member.
    pub fn apply_to_row(&self, list: &List, row: usize) -> Result<Option<List>> {
        if !self.0.contains_key(&normalised(list.given_id(row))) {
            return Ok(None);
        }
        let mut table = list.table().without_rows();
        table.push(list.table().row(row).context("a member has no row")?);
        self.apply(&like(list, table)?).map(Some)
    }
}

/// Whether a row only stands in for one that the list lacks. It then comes from no line of a file.
fn is_bare(row: Row<'_>) -> bool {
    row.line() == 0 && row.cells().filter(|it| !is_blank(it)).count() == 1
}

/// The cells that the list has in a row, by their normalised headings.
pub(super) fn cells_of(table: &Table, row: Row<'_>) -> Cells {
    if is_bare(row) {
        return Cells::new();
    }
    let headings = table.headings().iter().map(|heading| normalised(heading));
    headings.zip(row.cells().map(|it| it.trim().into())).collect()
}

/// The list with this table in place of its own.
pub(super) fn like(list: &List, table: Table) -> Result<List> {
    let heading = list.table().headings().get(list.id_column()).map_or("", String::as_str);
    List::chunk(table, heading, list.first_row())
}

#[test]
fn a_file_of_0_4_0_is_kept_whole_and_no_old_list_changes_it() {
    use parmix_crypto::MemberId;

    use super::amendment::{Doubt, Row};

    let dir = tempfile::tempdir().unwrap();
    let (folder, unlisted) = (&Folder::silent(dir.path()), &Cells::new());
    std::fs::write(folder.path(FILE), include_str!("amendments-0.4.0.json")).unwrap();
    let row = |email, overwrites| {
        let cells = [("id", "11"), ("name", "Ann"), ("email", email), ("address", "")];
        Row::new(MemberId(12), "", overwrites, &cells)
    };
    for _ in ["as 0.4.0 wrote it", "as it is written now"] {
        Amendments::update(folder, |all| {
            let listed = &Cells::from([("email".into(), "m3@members.test".into())]);
            assert_eq!(all.of("3").cell("email", listed), "desk@members.test");
            assert_eq!(all.of("12").cell("name", unlisted), "Bo");
            let mended = Row::new(MemberId(13), "", false, &[("email", "bo@members.test")]);
            assert_eq!(all.of("12").clone().mend(mended, unlisted), Ok(true));
            let ann = all.of("11");
            assert_eq!(ann.mend(row("ann@members.test", false), unlisted), Ok(false));
            assert_eq!(ann.mend(row("wrong@members.test", false), unlisted), Err(Doubt::NoHistory));
            let cells = ["email", "address"].map(|it| ann.cell(it, unlisted));
            assert_eq!(cells, ["ann@members.test", "1 Low Road"]);
            assert_eq!(ann.clone().mend(row("new@members.test", true), unlisted), Ok(true));
        })
        .unwrap();
    }
}
