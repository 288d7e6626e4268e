//! An issuer's list of members: a CSV file in which one column holds each member's id.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use csv::ByteRecord;
use parmix_protocol::IssuerId;

use crate::{
    csv_file::{CsvFile, list_headings, normalised, position},
    plan::{MEMBERS_FILE, Members, Plan},
};

/// The columns that the mail-merge file adds.
pub const ADDED_COLUMNS: [&str; 5] = ["link", "code", "voter_number", "checker", "audit"];
const NOT_TEXT: &str = "it cannot be read; save the list as \"CSV UTF-8\"";

/// A list in which every row is whole, has an id of its own, and holds no formula.
pub struct List {
    file: CsvFile,
    members: Vec<Member>,
}

/// One row.
pub struct Member {
    /// [Normalised](normalised): two rows whose ids look alike are one person.
    pub id: Vec<u8>,
    /// Where the row starts, as an editor counts.
    pub line: u64,
}

impl List {
    pub fn read(path: &Path, id_column: &str) -> Result<Self> {
        let list = Self::parse(CsvFile::read(path)?, id_column)?;
        list.refuse_joined_lines().map(|()| list)
    }

    /// If a list lacks its last line end, joining another to it makes one line of its last row and the other's
    /// headings. With several columns that line has too many cells. With one, it passes for an id.
    fn refuse_joined_lines(&self) -> Result<()> {
        let headings = self.file.reader().byte_headers()?.clone();
        if headings.len() > 1 {
            return Ok(());
        }
        let (heading, mut problems) = (normalised(headings.as_slice()), Vec::new());
        for Member { line, .. } in self.members.iter().filter(|it| it.id.ends_with(&heading)) {
            problems.push(format!(
                "line {line}: it ends with the heading, as if two lists were joined there. If it is a true id, \
                 give the list a second column"
            ));
        }
        self.file.refuse(&problems)
    }

    /// The members that `round.toml` names. The first issuer wrote that file, so it has no say in the second's list.
    pub fn of_issuer(plan: &Plan, issuer: IssuerId) -> Result<Self> {
        if issuer != IssuerId(0) {
            return Self::read(Path::new(MEMBERS_FILE), &plan.id_column);
        }
        match &plan.members {
            Members::List(path) => Self::read(path, &plan.id_column),
            &Members::Numbered(count) => {
                Self::of_ids((1..=count).map(|id| id.to_string()), &plan.id_column)
            }
        }
    }

    pub fn of_ids(ids: impl IntoIterator<Item: AsRef<str>>, id_column: &str) -> Result<Self> {
        let mut csv = csv::Writer::from_writer(Vec::new());
        csv.write_record([id_column])?;
        ids.into_iter().try_for_each(|id| csv.write_record([id.as_ref()]))?;
        Self::parse(CsvFile::new("the list of ids".into(), csv.into_inner()?)?, id_column)
    }

    /// Each member's cell under a heading, if the list has that heading.
    pub fn column(&self, name: &str) -> Result<Option<Vec<String>>> {
        let mut reader = self.file.reader();
        let Some(at) = position(reader.byte_headers()?, name) else { return Ok(None) };
        let cell =
            |row: ByteRecord| String::from_utf8_lossy(row.get(at).unwrap_or_default()).into_owned();
        Ok(Some(reader.byte_records().map(|row| row.map(cell)).collect::<Result<_, _>>()?))
    }

    /// The rows of each constituency, by its name, as positions in [`Self::members`]. Without a column, all are in
    /// one whose name is empty.
    pub fn by_constituency(&self, column: Option<&str>) -> Result<BTreeMap<String, Vec<usize>>> {
        let Some(column) = column else {
            return Ok([(String::new(), Vec::from_iter(0..self.members.len()))].into());
        };
        let Some(cells) = self.column(column)? else {
            let (path, headings) =
                (self.file.path.display(), list_headings(self.file.reader().byte_headers()?));
            bail!("{path} has no column {column:?}, for the constituencies. {headings}");
        };
        let (mut rows, mut problems) = (BTreeMap::<String, Vec<usize>>::new(), Vec::new());
        let mut spellings = HashMap::new();
        for (row, (cell, Member { line, .. })) in cells.iter().zip(&self.members).enumerate() {
            let name = cell.trim();
            if let Some(known) = rows.get_mut(name) {
                known.push(row);
            } else if name.is_empty() {
                problems.push(format!("line {line}: its {column} is empty"));
            } else {
                // A slip would make a constituency of one, with nobody to hide among.
                if let Some(other) = spellings.insert(normalised(name.as_bytes()), name) {
                    problems.push(format!("line {line}: {name:?} is spelled {other:?} above"));
                }
                rows.insert(name.to_owned(), vec![row]);
            }
        }
        self.file.refuse(&problems).map(|()| rows)
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// Its rows are in the order of [`Self::members`].
    pub fn file(&self) -> &CsvFile {
        &self.file
    }

    fn parse(file: CsvFile, id_column: &str) -> Result<Self> {
        let mut reader = file.reader();
        let headings = reader.byte_headers()?.clone();
        let column = find_column(&file.path, &headings, id_column)?;
        let (mut members, mut problems) = (vec![], vec![]);
        let (mut row, delimiter) = (ByteRecord::new(), file.delimiter());
        if !is_text(&headings) {
            problems.push((file.line_of(&headings), NOT_TEXT.to_owned()));
        }
        let names = Vec::from_iter(headings.iter().map(normalised));
        while reader.read_byte_record(&mut row)? {
            let (line, id) = (file.line_of(&row), normalised(row.get(column).unwrap_or_default()));
            if row.len() != headings.len() {
                let (found, wanted) = (row.len(), headings.len());
                problems.push((line, format!("it has {found} cells, under {wanted} headings")));
            } else if !is_text(&row) {
                problems.push((line, NOT_TEXT.to_owned()));
            } else if repeats_headings(&row, &names, column) {
                problems.push((line, "it repeats the headings; take it out".to_owned()));
            } else if id.iter().any(|&byte| byte.is_ascii_control() || byte == b'"') {
                let problem =
                    format!("its {id_column} has several lines, a quote or a control character");
                problems.push((line, problem));
            } else if swallows_rows(&row, column, delimiter) {
                let problem = "a quoted cell holds what looks like further rows; take out the stray quotes, or \
                               else a separator from its lines";
                problems.push((line, problem.to_owned()));
            } else if id.is_empty() {
                problems.push((line, format!("its {id_column} is empty")));
            } else if let Some(at) = row.iter().position(|cell| could_run(cell, delimiter)) {
                let problem = format!(
                    "a spreadsheet would run cell {} as a formula, which could copy other members' codes",
                    at + 1
                );
                problems.push((line, problem));
            } else {
                members.push(Member { id, line });
            }
        }
        let mut first_lines = HashMap::with_capacity(members.len());
        for Member { id, line } in &members {
            if let Some(first) = first_lines.get(id) {
                problems.push((*line, format!("it has the same {id_column} as line {first}")));
            } else {
                first_lines.insert(id, line);
            }
        }
        problems.sort();
        let problems = problems.iter().map(|(line, problem)| format!("line {line}: {problem}"));
        file.refuse(&Vec::from_iter(problems))?;
        ensure!(!members.is_empty(), "{} lists no members", file.path.display());
        Ok(Self { file, members })
    }
}

fn is_text(row: &ByteRecord) -> bool {
    row.iter().all(|cell| str::from_utf8(cell).is_ok())
}

/// Whether this row is the first of a second list, which was joined to this one. `names` are the normalised headings.
fn repeats_headings(row: &ByteRecord, names: &[Vec<u8>], id_column: usize) -> bool {
    // After a byte order mark, the reader takes a cell's quotes for part of it.
    let name_in =
        |cell: &[u8]| Vec::from_iter(normalised(cell).into_iter().filter(|&it| it != b'"'));
    let id = name_in(row.get(id_column).unwrap_or_default());
    let repeated =
        row.iter().zip(names).filter(|&(cell, name)| !name.is_empty() && name_in(cell) == *name);
    let is_a_word = !id.iter().any(|&byte| byte.is_ascii_digit() || byte == b'@');
    // The second list may call its id otherwise, or have its columns in another order.
    names.get(id_column) == Some(&id)
        || (is_a_word && 2 * repeated.count() >= names.len())
        || (names.contains(&id) && row.iter().all(|cell| names.contains(&name_in(cell))))
}

/// Two stray quotes make one valid cell of the rows between them. Without the quotes, each of its lines would be a
/// whole row, with an id of the same kind.
fn swallows_rows(row: &ByteRecord, id_column: usize, delimiter: u8) -> bool {
    let ends_line = |byte: &u8| b"\r\n".contains(byte);
    if !row.as_slice().iter().any(ends_line) {
        return false;
    }
    let kind = |id: &[u8]| (id.trim_ascii().iter().all(u8::is_ascii_digit), id.contains(&b'@'));
    let own_kind = row.get(id_column).map(kind);
    let unquoted = Vec::from_iter(row).join(&delimiter);
    unquoted.split(ends_line).filter(|line| !line.is_empty()).all(|line| {
        let cells = Vec::from_iter(line.split(|&byte| byte == delimiter));
        cells.len() == row.len() && cells.get(id_column).copied().map(kind) == own_kind
    }) && unquoted.split(ends_line).filter(|line| !line.is_empty()).count() > 1
}

/// Members write their own names and addresses, which end up beside everyone's codes. A spreadsheet may also
/// begin a cell after a semicolon, a tab or a line's end, or after a comma that we would not quote. A phone
/// number can name no other cell, and passes.
fn could_run(cell: &[u8], delimiter: u8) -> bool {
    let ends_cell = |it: char| ";\t\n\r".contains(it) || (it == ',' && delimiter != b',');
    String::from_utf8_lossy(cell).split(ends_cell).any(|part| {
        let part = part.trim_start_matches(|it: char| it.is_whitespace() || it == '"');
        part.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
            && !part.chars().all(|it| it.is_ascii_digit() || " +-()./".contains(it))
    })
}

fn find_column(path: &Path, headings: &ByteRecord, name: &str) -> Result<usize> {
    let path = path.display();
    if let Some(taken) = ADDED_COLUMNS.iter().find(|added| position(headings, added).is_some()) {
        bail!("{path} has a column {taken:?}, which the letters need; remove or rename it");
    }
    position(headings, name).with_context(|| {
        format!(
            "{path} has no column {name:?} on line 1; name the one that tells members apart, \
                 such as a membership number, as id_column in round.toml. {}",
            list_headings(headings)
        )
    })
}
