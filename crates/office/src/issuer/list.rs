//! An issuer's list of members: a table in which one column holds each member's id.

use std::{
    collections::{BTreeMap, HashMap},
    hash::{BuildHasher, RandomState},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_desk::ids;
use parmix_protocol::IssuerId;
use rayon::prelude::*;

use super::strays::Pattern;
use crate::{
    Folder,
    names::{self, normalised},
    plan::{MEMBERS_FILE, Members, Plan},
    table::{Key, Table, WORKBOOK_EXTENSIONS},
};

/// The columns that the mail-merge file adds.
pub const ADDED_COLUMNS: [&str; 5] = ["link", "code", "voter_number", "checker", "audit"];
const STATE_THE_COUNT: &str = "set member_count in round.toml to the number in your register";

/// A list in which every row is a member, with an id of its own.
pub struct List {
    table: Table,
    id_column: usize,
    members: Vec<Member>,
    /// The rows that look like a note or a total.
    doubtful: Vec<usize>,
}

/// One row.
pub struct Member {
    /// [Normalised](normalised): two rows whose ids look alike are one person.
    pub id: Vec<u8>,
}

/// What becomes of two ids that are spellings of one number.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Twins {
    /// Each would get a vote, if this list made the roll.
    Refused,
    /// The register's count will refuse the list if it has a row too many.
    Counted,
    /// A desk's list names members who may well be two, and `parmix issuer add` judges each new one by itself.
    Allowed,
}

impl List {
    pub fn read(folder: &Folder, path: &Path, id_column: &str) -> Result<Self> {
        Self::read_all(folder, &[path.to_owned()], id_column, Twins::Allowed)
    }

    /// One list from several files.
    fn read_all(folder: &Folder, paths: &[PathBuf], id_column: &str, twins: Twins) -> Result<Self> {
        let advice = "name the one that tells members apart, such as a membership number, as id_column in round.toml";
        let read = |path| {
            Self::new(
                Table::read(folder, path, Key { heading: id_column, advice, is_prose: false })?,
                id_column,
                true,
            )
        };
        let (first, others) = paths.split_first().context("members names no file")?;
        let mut list = read(first)?;
        for path in others {
            let other = read(path)?;
            list.table.append(&other.table)?;
            list.doubtful.extend(other.doubtful.iter().map(|row| row + list.members.len()));
            list.members.extend(other.members);
        }
        list.refuse_repeats(twins).map(|()| list)
    }

    /// The members that `round.toml` names. The first issuer wrote that file, so it has no say in the second's list.
    pub fn of_issuer(plan: &Plan, issuer: IssuerId) -> Result<Self> {
        let folder = &plan.folder;
        let twins = if plan.member_count.is_some() { Twins::Counted } else { Twins::Refused };
        let read = |paths: &[PathBuf]| Self::read_all(folder, paths, &plan.id_column, twins);
        let list = match plan.members.as_ref().filter(|_| issuer == IssuerId(0)) {
            None => read(&[usual_file(folder)?]),
            Some(Members::List(path)) => read(std::slice::from_ref(path)),
            Some(Members::Lists(paths)) => read(paths),
            Some(&Members::Numbered(count)) => {
                Self::of_ids((1..=count).map(|id| id.to_string()), &plan.id_column)
            }
        }?;
        if let Some(expected) = plan.member_count {
            ensure!(
                list.members.len() == expected,
                "{} has {} members, and member_count says {expected}; find those that are missing or too many, or \
                 correct member_count",
                list.table.name(),
                list.members.len()
            );
        } else {
            list.refuse_doubtful(STATE_THE_COUNT)?;
        }
        Ok(list)
    }

    /// For a list whose rows will each get a vote. `way_out` says what to do about one that is a member after all.
    pub fn refuse_doubtful(&self, way_out: &str) -> Result<()> {
        let problems = self.doubtful.iter().map(|&row| {
            format!(
                "{}: {:?} looks like a note or a total, and not a member; take the row out. If it is a member, {way_out}",
                self.table.place(row),
                self.given_id(row)
            )
        });
        self.table.refuse(&Vec::from_iter(problems))
    }

    pub fn of_ids(ids: impl IntoIterator<Item: AsRef<str>>, id_column: &str) -> Result<Self> {
        let list =
            Self::new(Table::of_column("the list of ids", id_column, ids)?, id_column, false)?;
        list.refuse_repeats(Twins::Allowed).map(|()| list)
    }

    /// These members, with the rows that `whole` has for them. One whom it lacks has only an id.
    pub fn with_rows_of(&self, whole: &Self) -> Result<Self> {
        let rows = HashMap::<_, _>::from_iter(whole.members.iter().map(|it| &it.id).zip(0..));
        let picks = self.members.iter().enumerate();
        let picks =
            picks.map(|(at, member)| rows.get(&member.id).copied().ok_or(self.given_id(at)));
        let members = self.members.iter().map(|it| Member { id: it.id.clone() }).collect();
        Ok(Self {
            table: whole.table.select(whole.id_column, picks)?,
            id_column: whole.id_column,
            members,
            doubtful: Vec::new(),
        })
    }

    /// Each member's cell under a heading, if the list has that heading.
    pub fn column(&self, name: &str) -> Result<Option<Vec<String>>> {
        let cells = |at| Vec::from_iter(self.table.rows().map(|row| row.cell(at).to_owned()));
        Ok(self.table.position(name)?.map(cells))
    }

    /// The rows of each constituency, by its name, as positions in [`Self::members`]. Without a column, all are in
    /// one whose name is empty.
    pub fn by_constituency(&self, column: Option<&str>) -> Result<BTreeMap<String, Vec<usize>>> {
        let Some(column) = column else {
            return Ok([(String::new(), Vec::from_iter(0..self.members.len()))].into());
        };
        let at = self.table.column(column)?;
        let mut by_cell = HashMap::<&str, Vec<usize>>::new();
        for (position, row) in self.table.rows().enumerate() {
            by_cell.entry(row.cell(at)).or_default().push(position);
        }
        let mut by_cell = Vec::from_iter(by_cell);
        by_cell.sort_by_key(|(_, rows)| rows.first().copied());

        let (mut by_name, mut problems) = (BTreeMap::<String, Vec<usize>>::new(), Vec::new());
        let mut spellings = HashMap::new();
        for (cell, rows) in by_cell {
            let name = names::tidy(cell);
            let place = |&row| self.table.place(row);
            if name.is_empty() {
                problems.extend(
                    rows.iter().map(|row| format!("{}: its {column} is empty", place(row))),
                );
                continue;
            }
            // A slip would make a constituency of one, with nobody to hide among.
            let other = spellings.entry(normalised(&name)).or_insert_with(|| name.clone());
            if *other != name {
                problems.extend(
                    rows.first()
                        .map(|row| format!("{}: {name:?} is spelled {other:?} above", place(row))),
                );
            }
            by_name.entry(name).or_default().extend(rows);
        }
        self.table.refuse(&problems).map(|()| by_name)
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The id of the member at this position, as the list spells it.
    pub fn given_id(&self, row: usize) -> &str {
        self.table.row(row).map_or("", |row| row.cell(self.id_column).trim())
    }

    /// Its rows are in the order of [`Self::members`].
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// Ids that a person typed one by one are not `from_file`, and so hold no totals or footers.
    fn new(table: Table, heading: &str, from_file: bool) -> Result<Self> {
        let is_taken = |added: &&str| table.headings().iter().any(|it| names::same(it, added));
        if let Some(taken) = ADDED_COLUMNS.into_iter().find(is_taken) {
            bail!(
                "{} has a column {taken:?}, which the letters need; remove or rename it",
                table.name()
            );
        }
        let id_column = table.column(heading)?;
        let pattern = from_file.then(|| Pattern::of(&table, id_column));
        let (mut members, mut problems) = (Vec::with_capacity(table.rows().len()), Vec::new());
        let mut doubtful = Vec::new();
        for (at, row) in table.rows().enumerate() {
            let id = normalised(row.cell(id_column));
            let problem = if id.is_empty() {
                Some(format!(
                    "its {heading} is empty; give it one, or take the row out if it is no member"
                ))
            } else if ids::is_destroyed(&id) {
                Some(format!(
                    "a spreadsheet has turned its {heading} into {:?}; export the list again, with that column as text",
                    row.cell(id_column)
                ))
            } else {
                pattern.as_ref().and_then(|it| it.objection(row, &id)).or_else(|| {
                    id.contains(|it: char| it.is_ascii_control() || it == '"').then(|| {
                        format!("its {heading} has several lines, a quote or a control character")
                    })
                })
            };
            problems.extend(problem.map(|problem| format!("{}: {problem}", table.place(at))));
            doubtful.extend(pattern.iter().filter(|it| it.is_doubtful(at, row, &id)).map(|_| at));
            members.push(Member { id: id.into_bytes() });
        }
        table.refuse(&problems)?;
        ensure!(!members.is_empty(), "{} lists no members", table.name());
        Ok(Self { table, id_column, members, doubtful })
    }

    /// Refuses an id that comes twice, also as a spreadsheet may have spelled it.
    fn refuse_repeats(&self, twins: Twins) -> Result<()> {
        let heading =
            self.table.headings().get(self.id_column).map(|it| normalised(it)).unwrap_or_default();
        let id = |row: usize| self.members.get(row).map_or(&[][..], |member| &member.id);
        // Sorting hashes takes half the memory of a map, and uses every core.
        let hasher = RandomState::new();
        let hashed = |row| (hasher.hash_one(ids::bare(id(row))), row);
        let mut rows: Vec<_> = (0..self.members.len()).into_par_iter().map(hashed).collect();
        rows.par_sort_unstable();
        let mut problems = Vec::new();
        for alike in rows.chunk_by(|one, other| one.0 == other.0).filter(|alike| alike.len() > 1) {
            let mut spellings = Vec::new();
            for &(_, row) in alike {
                let is_twin = |&&first: &&usize| {
                    let are_two = match twins {
                        Twins::Refused => false,
                        Twins::Counted => self.may_be_two_people(first, row),
                        Twins::Allowed => true,
                    };
                    !are_two && ids::bare(id(first)) == ids::bare(id(row))
                };
                if let Some(&first) = spellings.iter().find(|&&first| id(first) == id(row)) {
                    problems.push((
                        row,
                        format!("it has the same {heading} as {}", self.table.place(first)),
                    ));
                } else if let Some(&first) = spellings.iter().find(is_twin) {
                    let [own, other] = [row, first].map(|row| self.given_id(row));
                    problems.push((row, format!(
                        "{own:?} is the same number as {other:?} on {}; take one out. If they are two people, \
                         list them in one file, with their names, and {STATE_THE_COUNT}",
                        self.table.place(first)
                    )));
                } else {
                    spellings.push(row);
                }
            }
        }
        problems.sort();
        let problems =
            problems.iter().map(|(row, problem)| format!("{}: {problem}", self.table.place(*row)));
        self.table.refuse(&Vec::from_iter(problems))
    }

    /// Whether two rows whose ids are the same number may be different members. One export spells all
    /// its ids one way, so there `01` and `1` can be two.
    fn may_be_two_people(&self, one: usize, other: usize) -> bool {
        let (Some(own), Some(theirs)) = (self.table.row(one), self.table.row(other)) else {
            return false;
        };
        let mut cells = own.cells().zip(theirs.cells()).enumerate();
        self.table.file_of(one) == self.table.file_of(other)
            && cells.any(|(at, (own, theirs))| at != self.id_column && !names::same(own, theirs))
    }
}

/// `members.csv`, or the workbook of that name.
fn usual_file(folder: &Folder) -> Result<PathBuf> {
    let usual = Path::new(MEMBERS_FILE);
    if !folder.has(usual)? {
        // The first kinds are those that can be read, so a workbook that was saved again as one of them wins.
        for kinds in WORKBOOK_EXTENSIONS {
            let mut workbooks = kinds
                .iter()
                .map(|it| usual.with_extension(it))
                .filter(|it| folder.path(it).exists());
            match (workbooks.next(), workbooks.next()) {
                (Some(only), None) => return Ok(only),
                (Some(one), Some(other)) => {
                    bail!("name {} or {} as members in round.toml", one.display(), other.display())
                }
                _ => {}
            }
        }
    }
    Ok(usual.to_owned())
}
