//! The one reader of tables that people save: text with separators, or a workbook. Its complaints name lines.

pub mod litter;
mod number_format;
mod outline;
mod problems;
mod source;
mod stated;
pub mod stored;
mod text;
mod workbook;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_crypto::Digest;
use rayon::prelude::*;

use crate::{Folder, csv_file::Dialect, names};

pub use self::{
    outline::{Sheet, outline},
    problems::{Problem, Problems},
    source::Source,
    stated::Stated,
    workbook::EXTENSIONS as WORKBOOK_EXTENSIONS,
};

/// The headings are looked for among so many rows, not counting empty ones.
const MOST_ROWS_ABOVE: usize = 30;
/// Parts two cells in [`Rows::text`]. No file that is read can hold it.
const CELL_BREAK: char = '\0';

/// The rows below the headings, or a chunk of them. None is empty, and each has one cell for each heading.
pub struct Table {
    headings: Vec<String>,
    rows: Rows,
    files: Vec<PathBuf>,
    dialect: Dialect,
    unclear: Unclear,
}

/// The columns that may not be as a spreadsheet shows them, by their headings' [keys](names::key). Each has the
/// refusal for whoever wants to use it.
type Unclear = BTreeMap<String, String>;

/// Under this key [`Unclear`] has a column with dates or amounts. Those will do, except in a name or an address.
fn inexact_key(heading: &str) -> String {
    names::key(heading) + "\ninexact"
}

/// The column by which a table's headings are recognised.
#[derive(Clone, Copy)]
pub struct Key<'a> {
    pub heading: &'a str,
    /// What to do about a file that lacks it.
    pub advice: &'a str,
    /// Whether its cells are free text. Only then is a separator under a lone heading taken for part of the cell.
    pub is_prose: bool,
}

/// Rows in one allocation, since a list can have millions.
#[derive(Default)]
struct Rows {
    text: String,
    spans: Vec<Span>,
}

#[derive(Clone, Copy)]
struct Span {
    start: usize,
    len: u32,
    /// Where the row starts, as an editor or a spreadsheet counts.
    line: u32,
    /// Its position in [`Table::files`].
    file: usize,
}

#[derive(Clone, Copy)]
pub struct Row<'a> {
    text: &'a str,
    line: u32,
    file: usize,
}

impl<'a> Row<'a> {
    pub fn line(self) -> u32 {
        self.line
    }

    /// Which of its table's files it is from.
    pub fn file(self) -> usize {
        self.file
    }

    fn width(self) -> usize {
        1 + memchr::memchr_iter(CELL_BREAK as u8, self.text.as_bytes()).count()
    }

    pub fn cells(self) -> impl Iterator<Item = &'a str> + Clone {
        self.text.split(CELL_BREAK)
    }

    pub fn cell(self, column: usize) -> &'a str {
        self.cells().nth(column).unwrap_or_default()
    }

    pub fn has_several_lines(self) -> bool {
        self.text.contains('\n')
    }

    /// How many cells it has, without empty ones at its end.
    fn filled_width(self) -> usize {
        self.cells().zip(1..).filter(|(cell, _)| !is_blank(cell)).last().map_or(0, |it| it.1)
    }

    /// Whether leaving it out can lose no entry: it is a single cell, and that is not like an id.
    fn is_title(self) -> bool {
        let mut filled = self.cells().map(str::trim).filter(|cell| !is_blank(cell));
        let is_like_id = |cell: &str| {
            !cell.contains(' ') && cell.contains(|it: char| it.is_numeric() || it == '@')
        };
        filled.next().is_some_and(|cell| !is_like_id(cell)) && filled.next().is_none()
    }
}

pub fn is_blank(cell: &str) -> bool {
    cell.chars().all(|it| it.is_whitespace() || it == '\u{feff}')
}

impl Rows {
    /// Leaves an empty row out.
    fn push<'a>(&mut self, line: u32, cells: impl Iterator<Item = &'a str> + Clone) -> Result<()> {
        if cells.clone().all(is_blank) {
            return Ok(());
        }
        let start = self.text.len();
        for cell in cells {
            self.text.push_str(cell);
            self.text.push(CELL_BREAK);
        }
        self.text.pop();
        let len = (self.text.len() - start).try_into().context("a row is too long")?;
        self.spans.push(Span { start, len, line, file: 0 });
        Ok(())
    }

    fn copy(&mut self, Row { text, line, file }: Row<'_>) {
        self.spans.push(Span { start: self.text.len(), len: text.len() as u32, line, file });
        self.text.push_str(text);
    }

    fn joined(parts: &[Self]) -> Self {
        let mut all = Self::default();
        all.text.reserve_exact(parts.iter().map(|part| part.text.len()).sum());
        all.spans.reserve_exact(parts.iter().map(|part| part.spans.len()).sum());
        parts.iter().for_each(|part| all.append(part));
        all
    }

    fn append(&mut self, other: &Self) {
        let shifted = |span: &Span| Span { start: span.start + self.text.len(), ..*span };
        self.spans.extend(other.spans.iter().map(shifted));
        self.text.push_str(&other.text);
    }

    fn row(&self, &Span { start, len, line, file }: &Span) -> Row<'_> {
        Row { text: self.text.get(start..start + len as usize).unwrap_or_default(), line, file }
    }

    fn iter(&self) -> impl ExactSizeIterator<Item = Row<'_>> + Clone {
        self.spans.iter().map(|span| self.row(span))
    }

    /// The first row with this heading, and its position.
    fn find_headings(&self, key: Key<'_>) -> Option<(usize, Row<'_>)> {
        let has_key = |row: Row<'_>| row.cells().any(|cell| names::same(cell, key.heading));
        self.iter().take(MOST_ROWS_ABOVE).enumerate().find(|&(_, row)| has_key(row))
    }

    /// The row that most likely has the headings, of a table that lacks the wanted one.
    fn likely_headings(&self) -> Option<Row<'_>> {
        let widest = self.iter().take(MOST_ROWS_ABOVE).map(Row::filled_width).max()?;
        self.iter().find(|row| 2 * row.filled_width() > widest)
    }
}

impl Table {
    /// A workbook is known by its name's extension.
    pub fn read(folder: &Folder, path: &Path, key: Key<'_>) -> Result<Self> {
        Self::of_source(folder, Source::file(&folder.path(path)), key)
    }

    pub fn of_source(folder: &Folder, mut source: Source, key: Key<'_>) -> Result<Self> {
        let mut whole = Self::of_files(vec![source.name().to_owned()]);
        let scanned = source
            .scan(key, |chunk| whole.admit(&chunk).map(|()| whole.rows.append(&chunk.rows)))?;
        scanned.notes.iter().for_each(|note| folder.say(note));
        scanned.problems.refuse(whole.name()).map(|()| whole)
    }

    /// A table of one column, from no file. Its rows are numbered from 1.
    pub fn of_column(
        name: &str,
        heading: &str,
        cells: impl IntoIterator<Item: AsRef<str>>,
    ) -> Result<Self> {
        let mut rows = Rows::default();
        for (line, cell) in (1..).zip(cells) {
            ensure!(!is_blank(cell.as_ref()), "{name} has one that is empty");
            rows.push(line, [cell.as_ref()].into_iter())?;
        }
        let dialect =
            Dialect { delimiter: b',', is_marked: !(rows.text.is_ascii() && heading.is_ascii()) };
        Ok(Self {
            headings: vec![heading.to_owned()],
            rows,
            dialect,
            ..Self::of_files(vec![name.into()])
        })
    }

    /// A table that has neither rows nor headings yet.
    pub fn of_files(files: Vec<PathBuf>) -> Self {
        let dialect = Dialect { delimiter: b',', is_marked: false };
        Self {
            headings: Vec::new(),
            rows: Rows::default(),
            files,
            dialect,
            unclear: Unclear::new(),
        }
    }

    /// Takes the headings of the first chunk of its files. Any later one must have the same columns, in any order.
    pub fn admit(&mut self, chunk: &Self) -> Result<()> {
        if self.headings.is_empty() {
            (self.headings, self.dialect) = (chunk.headings.clone(), chunk.dialect);
        }
        self.dialect.is_marked |= chunk.dialect.is_marked;
        self.unclear.extend(chunk.unclear.clone());
        self.columns_in(chunk).map(drop)
    }

    /// A chunk of one of its files, as a part of this table.
    pub fn adopt(&self, chunk: Self, file: usize) -> Result<Self> {
        let (columns, mut part) = (self.columns_in(&chunk)?, self.without_rows());
        if columns.iter().copied().eq((0..chunk.headings.len()).map(Some)) {
            part.rows = chunk.rows;
        } else {
            for row in chunk.rows() {
                part.rows
                    .push(row.line, columns.iter().map(|at| at.map_or("", |at| row.cell(at))))?;
            }
        }
        part.rows.spans.iter_mut().for_each(|span| span.file = file);
        Ok(part)
    }

    pub fn without_rows(&self) -> Self {
        Self {
            headings: self.headings.clone(),
            dialect: self.dialect,
            unclear: self.unclear.clone(),
            ..Self::of_files(self.files.clone())
        }
    }

    /// Adds a row of an [adopted](Self::adopt) chunk.
    pub fn push(&mut self, row: Row<'_>) {
        self.rows.copy(row);
    }

    /// Where `other` has each of these columns. An empty one without a heading is only a margin, which either may lack.
    fn columns_in(&self, other: &Self) -> Result<Vec<Option<usize>>> {
        let mut theirs = Vec::from_iter(other.headings.iter().enumerate());
        let mut columns = Vec::new();
        for heading in &self.headings {
            let found = theirs.iter().position(|(_, it)| names::same(it, heading));
            columns.push(found.map(|at| theirs.remove(at).0));
        }
        let has_all =
            columns.iter().zip(&self.headings).all(|(at, it)| at.is_some() || is_blank(it));
        let is_margin = |&(at, heading): &(usize, &String)| {
            is_blank(heading) && other.rows().all(|row| is_blank(row.cell(at)))
        };
        ensure!(
            has_all && theirs.iter().all(is_margin),
            "{} has the headings {:?}, and {} has {:?}; give them the same",
            other.name(),
            other.headings,
            self.files.first().map_or(Path::new(""), PathBuf::as_path).display(),
            self.headings
        );
        Ok(columns)
    }

    pub fn headings(&self) -> &[String] {
        &self.headings
    }

    pub fn rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> + Clone {
        self.rows.iter()
    }

    pub fn par_rows(&self) -> impl IndexedParallelIterator<Item = Row<'_>> {
        self.rows.spans.par_iter().map(|span| self.rows.row(span))
    }

    /// About how many bytes its rows take in a file.
    pub fn text_len(&self) -> usize {
        self.rows.text.len() + self.rows.spans.len()
    }

    /// It differs if any cell does.
    pub fn fingerprint(&self) -> Digest {
        let lengths = Vec::from_iter(self.rows.spans.iter().map(|span| span.len.to_le_bytes()));
        let mut hasher = blake3::Hasher::new();
        hasher.update_rayon(self.rows.text.as_bytes()).update(lengths.as_flattened());
        Digest(hasher.finalize().into())
    }

    pub fn row(&self, at: usize) -> Option<Row<'_>> {
        self.rows.spans.get(at).map(|span| self.rows.row(span))
    }

    pub fn files(&self) -> &[PathBuf] {
        &self.files
    }

    pub fn dialect(&self) -> Dialect {
        self.dialect
    }

    /// Fails unless each cell under this heading was read just as its workbook shows it.
    pub fn require_as_shown(&self, heading: &str) -> Result<()> {
        let keys = [names::key(heading), inexact_key(heading)];
        keys.iter().find_map(|key| self.unclear.get(key)).map_or(Ok(()), |why| bail!("{why}"))
    }

    /// The column with this heading, if there is one. Two leave in doubt which is meant.
    pub fn position(&self, heading: &str) -> Result<Option<usize>> {
        if let Some(why) = self.unclear.get(&names::key(heading)) {
            bail!("{why}");
        }
        let mut found = (0..).zip(&self.headings).filter(|(_, it)| names::same(it, heading));
        match (found.next(), found.next()) {
            (Some((first, _)), Some((second, _))) => bail!(
                "{} has the heading {heading:?} twice, over columns {} and {}; rename the one that is not meant",
                self.name(),
                first + 1,
                second + 1
            ),
            (found, _) => Ok(found.map(|(at, _)| at)),
        }
    }

    /// The column with this heading.
    pub fn column(&self, heading: &str) -> Result<usize> {
        self.position(heading)?.with_context(|| {
            format!(
                "{} has no column {heading:?}. Its headings are {:?}",
                self.name(),
                self.headings
            )
        })
    }

    /// Its file, or its files.
    pub fn name(&self) -> String {
        Vec::from_iter(self.files.iter().map(|path| path.display().to_string())).join(" with ")
    }

    /// The name of one of its files, if it has several.
    pub fn file_name(&self, file: usize) -> Option<String> {
        self.files.get(file).filter(|_| self.files.len() > 1).map(|path| path.display().to_string())
    }

    /// "line 4", or "line 4 of north.csv" if there are several files.
    pub fn place(&self, row: usize) -> String {
        let Problem { file, line, .. } = self.problem(row, String::new());
        format!(
            "line {}{}",
            line.unwrap_or(0),
            file.map(|file| format!(" of {file}")).unwrap_or_default()
        )
    }

    /// A problem of the row at this position.
    pub fn problem(&self, row: usize, what: String) -> Problem {
        let row = self.row(row);
        Problem {
            file: row.and_then(|row| self.file_name(row.file)),
            line: row.map(Row::line),
            what,
        }
    }

    /// Fails with the `problems`, if there are any.
    pub fn refuse(&self, problems: &[String]) -> Result<()> {
        Problems::from_iter(problems.iter().cloned().map(Problem::from)).refuse(self.name())
    }
}

/// A problem after which no more of a file can be read.
fn refusal(path: &Path, line: u32, what: &str) -> anyhow::Error {
    let problem = Problem { file: None, line: Some(line), what: what.into() };
    Problems { file: path.display().to_string(), ..Problems::from_iter([problem]) }.into()
}

#[test]
fn a_table_of_one_column_loses_no_row_and_splits_no_comment() {
    let folder = &Folder::silent("");
    let read = |text: &str, is_prose| {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text)?;
        let table = Table::read(folder, file.path(), Key { heading: "key", advice: "", is_prose })?;
        anyhow::Ok(Vec::from_iter(table.rows().map(|row| row.text)).join("/"))
    };
    assert_eq!(read("sep=;\nLate members\n\nkey\n1\n2", false).unwrap(), "1/2");
    assert_eq!(read("key\nYes, please\n\"a; b\"", true).unwrap(), "Yes, please/a; b");
    for unsure in ["key\n1,Ada\n2", "ada\nkey\nbo", "Ada Lee\nkey\nBo Berg"] {
        assert!(read(unsure, false).is_err(), "{unsure}");
    }
}
