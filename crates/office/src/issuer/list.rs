//! Some members in memory: a table in which one column holds each member's id. It is a desk's whole list, or a chunk of
//! the roll's [`Members`](super::members::Members).

use std::{collections::HashMap, path::Path};

use anyhow::{Result, bail, ensure};
use parmix_desk::ids;
use rayon::prelude::*;

use super::{
    address::is_usual_part,
    alike::{are_one_name, is_respelt, is_short_form},
    map::Map,
    record::is_name,
    repeats::Repeats,
    spelling,
    strays::Pattern,
};
use crate::{
    Folder,
    names::{self, normalised},
    table::{Key, Problems, Row, Source, Table, is_blank, litter::is_error},
};

/// The column in which the second issuer's list may have the voter numbers that the first gave.
pub(super) const NUMBER_COLUMN: &str = "late_number";
/// The columns that the mail-merge file adds.
pub const ADDED_COLUMNS: [&str; 5] = ["link", "code", "voter_number", "checker", "audit"];

/// A list in which every row is a member, with an id of its own.
pub struct List {
    table: Table,
    id_column: usize,
    members: Vec<Member>,
    first_row: usize,
    /// The rows that look like a note or a total.
    doubtful: Vec<usize>,
    /// The rows that are no members, in a list that is still being checked.
    refused: Vec<usize>,
}

/// What becomes of two ids that are [spellings](spelling::key) of one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Twins<'a> {
    /// Every such pair is named, as a hint at the row that is too many.
    Doubted,
    /// The register's count will refuse the list if it has a row too many.
    Counted { address_columns: Option<&'a [String]> },
    /// A desk's list names members who may well be two, and `parmix issuer add` judges each new one by itself.
    Allowed,
}

/// One row.
pub struct Member {
    /// [Normalised](normalised): two rows whose ids look alike are one person.
    pub id: Vec<u8>,
}

/// A list that can be gone through, however long it is.
pub trait Chunks {
    /// A table with its headings, its name and its dialect.
    fn head(&self) -> &Table;

    fn row_count(&self) -> usize;

    /// Gives `visit` all rows in order, as many at a time as fit in memory. `task` names the work in its progress.
    fn for_each_chunk(&self, task: &str, visit: impl FnMut(&List) -> Result<()>) -> Result<()>;
}

impl Chunks for List {
    fn head(&self) -> &Table {
        &self.table
    }

    fn row_count(&self) -> usize {
        self.members.len()
    }

    fn for_each_chunk(&self, _: &str, mut visit: impl FnMut(&List) -> Result<()>) -> Result<()> {
        visit(self)
    }
}

/// How the headings of a list are recognised.
pub(super) fn key(id_column: &str) -> Key<'_> {
    let advice = "name the one that tells members apart, such as a membership number, as id_column in round.toml";
    Key { heading: id_column, advice, is_prose: false }
}

/// The position of the id, in a table whose headings suit a list.
pub(super) fn id_column(table: &Table, heading: &str) -> Result<usize> {
    let is_taken = |added: &&str| table.headings().iter().any(|it| names::same(it, added));
    if let Some(taken) = ADDED_COLUMNS.into_iter().find(is_taken) {
        bail!(
            "{} has a column {taken:?}, which the letters need; remove or rename it",
            table.name()
        );
    }
    table.column(heading)
}

impl List {
    pub(super) fn read(
        folder: &Folder,
        source: Source,
        heading: &str,
        roll: Option<&Map>,
    ) -> Result<Self> {
        let (table, mut pattern) =
            (Table::of_source(folder, source, key(heading))?, Pattern::default());
        pattern.observe(&table, id_column(&table, heading)?);
        Self::whole(table, heading, Some(&pattern), roll, folder.dir())
    }

    /// Ids that a person typed one by one, which hold no totals or footers.
    pub fn of_ids(ids: impl IntoIterator<Item: AsRef<str>>, heading: &str) -> Result<Self> {
        Self::whole(
            Table::of_column("the list of ids", heading, ids)?,
            heading,
            None,
            None,
            &std::env::temp_dir(),
        )
    }

    fn whole(
        table: Table,
        heading: &str,
        pattern: Option<&Pattern>,
        roll: Option<&Map>,
        scratch: &Path,
    ) -> Result<Self> {
        let list = Self::checked(table, heading, pattern, roll, scratch)?;
        ensure!(!list.members.is_empty(), "{} lists no members", list.table.name());
        Ok(list)
    }

    /// Refuses a row that is no member, and an id that comes twice.
    pub(super) fn checked(
        table: Table,
        heading: &str,
        pattern: Option<&Pattern>,
        roll: Option<&Map>,
        scratch: &Path,
    ) -> Result<Self> {
        let (list, mut problems) = Self::judged(table, heading, pattern, roll, 0)?;
        let pick = |rows: &[u32]| {
            let mut picked = list.table.without_rows();
            rows.iter()
                .filter_map(|&at| list.table.row(at as usize))
                .for_each(|row| picked.push(row));
            Self::chunk(picked, heading, 0)
        };
        let mut repeats = Repeats::new(scratch);
        repeats.add(list.sound_ids(), 0)?;
        problems
            .append(repeats.problems(|rows| Ok(compare(&pick(rows)?, Twins::Allowed, |_| false)))?);
        problems.refuse(list.table.name()).map(|()| list)
    }

    /// Rows of a list from `first_row` on, as they are.
    pub(crate) fn chunk(table: Table, heading: &str, first_row: usize) -> Result<Self> {
        let id_column = id_column(&table, heading)?;
        let member = |row: Row<'_>| Member { id: normalised(row.cell(id_column)).into_bytes() };
        let members = table.par_rows().map(member).collect();
        Ok(Self { table, id_column, members, first_row, doubtful: Vec::new(), refused: Vec::new() })
    }

    /// Rows of a file from position `first` on, and what is wrong with each by itself. No id on the `roll` is wrong.
    pub(super) fn judged(
        table: Table,
        heading: &str,
        pattern: Option<&Pattern>,
        roll: Option<&Map>,
        first: usize,
    ) -> Result<(Self, Problems)> {
        let mut list = Self::chunk(table, heading, 0)?;
        let rows = list.table.par_rows().zip(&list.members).enumerate();
        let odd = rows.filter_map(|(at, (row, member))| {
            let id = &String::from_utf8_lossy(&member.id);
            let objection = list.objection(row, id, heading, pattern);
            let objection = objection.filter(|_| !roll.is_some_and(|roll| roll.has(&member.id)));
            let is_odd = objection.is_some()
                || pattern.is_some_and(|it| it.is_doubtful(first + at, row, id));
            is_odd.then_some((at, objection))
        });
        let mut problems = Problems::default();
        for (at, objection) in odd.collect::<Vec<_>>() {
            if let Some(what) = objection {
                list.refused.push(at);
                problems.add(|| list.table.problem(at, what));
            } else {
                list.doubtful.push(at);
            }
        }
        Ok((list, problems))
    }

    fn objection(
        &self,
        row: Row<'_>,
        id: &str,
        heading: &str,
        pattern: Option<&Pattern>,
    ) -> Option<String> {
        if id.is_empty() {
            Some(format!(
                "its {heading} is empty; give it one, or take the row out if it is no member"
            ))
        } else if ids::is_destroyed(id) {
            Some(format!(
                "a spreadsheet has turned its {heading} into {:?}; export the list again, with that column as text",
                row.cell(self.id_column)
            ))
        } else {
            pattern.and_then(|it| it.objection(row, id)).or_else(|| {
                id.contains(|it: char| it.is_ascii_control() || it == '"').then(|| {
                    format!("its {heading} has several lines, a quote or a control character")
                })
            })
        }
    }

    /// Each row's id, unless the row is refused.
    pub(super) fn sound_ids(&self) -> impl IndexedParallelIterator<Item = Option<&[u8]>> {
        let rows = self.members.par_iter().enumerate();
        rows.map(|(row, member)| (!self.is_refused(row)).then_some(&member.id[..]))
    }

    pub(super) fn is_refused(&self, row: usize) -> bool {
        self.refused.binary_search(&row).is_ok()
    }

    /// Hints at rows that may be no members. None is given for an id that `is_member`.
    pub(super) fn doubts(&self, is_member: impl Fn(&[u8]) -> bool) -> Problems {
        let mut doubts = Problems::default();
        for &row in &self.doubtful {
            if self.members.get(row).is_some_and(|member| !is_member(&member.id)) {
                let id = self.given_id(row);
                doubts.add(|| {
                    self.table.problem(row, format!("{id:?} looks like a note or a total"))
                });
            }
        }
        doubts
    }

    /// Each member's cell under a heading, if the list has that heading.
    pub fn column(&self, name: &str) -> Result<Option<Vec<String>>> {
        let cells = |at| Vec::from_iter(self.table.rows().map(|row| row.cell(at).to_owned()));
        Ok(self.table.position(name)?.map(cells))
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// Each row's normalised id.
    pub fn ids(&self) -> Vec<&[u8]> {
        self.members.iter().map(|member| &member.id[..]).collect()
    }

    /// How many rows of the whole list come before this chunk of it.
    pub fn first_row(&self) -> usize {
        self.first_row
    }

    pub fn id_column(&self) -> usize {
        self.id_column
    }

    /// The id of the member at this position, as the list spells it.
    pub fn given_id(&self, row: usize) -> &str {
        self.table.row(row).map_or("", |row| row.cell(self.id_column).trim())
    }

    /// Its rows are in the order of [`Self::members`].
    pub fn table(&self) -> &Table {
        &self.table
    }
}

/// The rows whose id is that of an earlier one. Two spellings that are both on the roll already are two members.
pub(super) fn compare(
    list: &List,
    twins: Twins<'_>,
    is_on_roll: impl Fn(&[u8]) -> bool,
) -> Problems {
    let (table, mut problems) = (list.table(), Problems::default());
    let heading =
        table.headings().get(list.id_column()).map(|it| normalised(it)).unwrap_or_default();
    let mut by_key = HashMap::<String, Vec<(usize, &[u8])>>::new();
    for (row, member) in list.members().iter().enumerate() {
        let keys = spelling::keys(&member.id);
        let spellings =
            Vec::from_iter(keys.iter().filter_map(|key| by_key.get(key)).flatten().copied());
        let is_twin = |&&(first, id): &&(usize, &[u8])| match twins {
            _ if spelling::are_apart(id, &member.id) => false,
            _ if is_on_roll(id) && is_on_roll(&member.id) => false,
            Twins::Doubted => true,
            Twins::Counted { address_columns } => !may_be_two_people(
                list,
                address_columns,
                (first, row),
                ids::bare(id) == ids::bare(&member.id),
            ),
            Twins::Allowed => false,
        };
        if let Some(&(first, _)) = spellings.iter().find(|(_, id)| *id == member.id) {
            problems.add(|| {
                table.problem(row, format!("it has the same {heading} as {}", table.place(first)))
            });
        } else if let Some(&(first, _)) = spellings.iter().find(is_twin) {
            let [own, other] = [row, first].map(|row| list.given_id(row));
            let kind = if own.contains(char::is_alphabetic) { "id" } else { "number" };
            let what = format!(
                "{own:?} is the same {kind} as {other:?} on {}; take one out. If they are two people, list them in one \
                 file, with their names under the heading \"name\" and their own addresses, or give one another id",
                table.place(first)
            );
            problems.add(|| table.problem(row, what));
        } else {
            for key in keys {
                by_key.entry(key).or_default().push((row, &member.id));
            }
        }
    }
    problems
}

/// Whether two rows whose ids are spellings of one may be different members. That takes two names and no shared address, since one
/// person's other cells differ between any two sources. One export writes all its numbers one way, so there `01` and `1`
/// can be two. No export turns `K-70` into `K70`, so those can be two in any files.
fn may_be_two_people(
    list: &List,
    address_columns: Option<&[String]>,
    (one, other): (usize, usize),
    is_one_number: bool,
) -> bool {
    let (table, headings) = (list.table(), list.table().headings());
    let (Some(own), Some(theirs)) = (table.row(one), table.row(other)) else { return false };
    let [name, other_name] = [own, theirs].map(|row| {
        let cells = headings.iter().zip(row.cells()).filter(|(heading, _)| is_name(heading));
        Vec::from_iter(cells.map(|(_, cell)| cell)).join(" ")
    });
    let cells = headings.iter().zip(own.cells().zip(theirs.cells()));
    let filled = cells.filter(|(_, (own, theirs))| !is_blank(own) && !is_blank(theirs));
    let agrees = |(_, (own, theirs)): (&String, (&str, &str))| is_respelt(own, theirs);
    let is_named =
        |heading: &str, named: &[String]| named.iter().any(|it| names::same(it, heading));
    let mut postal = filled.clone().filter(|(heading, _)| match address_columns {
        Some(named) => is_named(heading, named),
        None => is_usual_part(heading, headings),
    });
    // A town is no address. Where the plan names the lines, the first is the street.
    let first_line = address_columns.and_then(|named| named.get(..1)).unwrap_or_default();
    let is_street = |heading: &str| {
        is_named(heading, first_line)
            || ["addr", "street"].iter().any(|it| names::skeleton(heading).contains(it))
    };
    let has_one_address = filled.filter(|(_, (own, _))| own.contains('@')).any(agrees)
        || (postal.clone().any(|(heading, _)| is_street(heading)) && postal.all(agrees));
    let is_unknown = is_error(&name) || is_error(&other_name);
    let differ = !(has_one_address
        || is_unknown
        || are_one_name(&name, &other_name)
        || is_short_form(&name, &other_name));
    if is_one_number {
        differ && own.file() == theirs.file()
    } else {
        differ || headings.len() == 1
    }
}
