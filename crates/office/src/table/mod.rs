//! The one reader of tables that people save: text with separators, or a workbook. Its complaints name lines.

mod text;
mod workbook;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use crate::{Folder, csv_file::Dialect, names};

pub use self::workbook::EXTENSIONS as WORKBOOK_EXTENSIONS;

const MOST_PROBLEMS_SHOWN: usize = 20;
/// The headings are looked for among so many rows, not counting empty ones.
const MOST_ROWS_ABOVE: usize = 30;
/// Parts two cells in [`Rows::text`]. No file that is read can hold it.
const CELL_BREAK: char = '\0';

/// The rows below the headings. None is empty, and each has one cell for each heading.
pub struct Table {
    headings: Vec<String>,
    rows: Rows,
    /// Each file, and the position of its first row.
    files: Vec<(PathBuf, usize)>,
    dialect: Dialect,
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
}

#[derive(Clone, Copy)]
pub struct Row<'a> {
    text: &'a str,
    line: u32,
}

impl<'a> Row<'a> {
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
        self.spans.push(Span { start, len, line });
        Ok(())
    }

    fn row(&self, &Span { start, len, line }: &Span) -> Row<'_> {
        Row { text: self.text.get(start..start + len as usize).unwrap_or_default(), line }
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
        let path = &folder.path(path);
        let (rows, dialect) = if workbook::is_named(path) {
            workbook::read(folder, path, key)
        } else {
            text::read(path, key)
        }?;
        Self::new(folder, path, rows, dialect, key)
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
            files: vec![(name.into(), 0)],
            dialect,
        })
    }

    fn new(
        folder: &Folder,
        path: &Path,
        mut rows: Rows,
        mut dialect: Dialect,
        key: Key<'_>,
    ) -> Result<Self> {
        let Key { heading, advice, .. } = key;
        let Some((above, headings)) = rows.find_headings(key) else {
            let row =
                rows.likely_headings().with_context(|| format!("{} is empty", path.display()))?;
            let (path, headings) = (path.display(), Vec::from_iter(row.cells()));
            bail!(
                "{path} has no column {heading:?} on line {}; {advice}. Its headings are {headings:?}",
                row.line
            );
        };
        // A list that was sorted together with its headings has members above them.
        // Under a lone heading every row is a single cell, so a title must also differ from those below.
        let has_space = |row: Row<'_>| row.cell(0).trim().contains(' ');
        let is_title = |row: &Row<'_>| {
            let stands_out = || has_space(*row) && !rows.iter().skip(above + 1).any(has_space);
            row.text.starts_with("sep=")
                || (row.is_title() && (headings.filled_width() > 1 || stands_out()))
        };
        if let Some(row) = rows.iter().take(above).find(|row| !is_title(row)) {
            return Err(refusal(
                path,
                &[format!(
                    "line {}: it stands above the headings, on line {}; take it out, or move it below them. If it has \
                 the headings itself, it lacks {heading:?}: {advice}",
                    row.line, headings.line
                )],
            ));
        }
        for title in rows.iter().take(above) {
            let text = String::from_iter(title.cells());
            folder.say(format!(
                "Line {} of {} is taken for a title: {:?}.",
                title.line,
                path.display(),
                text.trim()
            ));
        }
        let (width, named) = (headings.cells().count(), headings.filled_width());
        let mut headings = Vec::from_iter(headings.cells().map(str::to_owned));
        rows.spans.drain(..=above);
        dialect.is_marked |= !rows.text.is_ascii();

        let widths = Vec::from_iter(rows.iter().map(|row| row.cells().count()));
        // Some programs end every row with a separator, and not the headings, or the other way round. In a single
        // row, a cell too many means that a separator has shifted the others.
        let shared = widths.first().copied().filter(|&first| {
            first >= named
                && widths.iter().all(|&it| it == first)
                && (first <= width || rows.iter().all(|row| row.filled_width() <= width))
        });
        let width = shared.unwrap_or(width);
        let mut problems = Vec::new();
        for (row, found) in rows.iter().zip(widths).filter(|&(_, found)| found != width) {
            let fix = if found > width {
                "put a cell that holds a separator in quotes"
            } else {
                "fill it up, or take it out if it is a note or a total"
            };
            problems.push(format!(
                "line {}: it has {found} cells, under {width} headings; {fix}",
                row.line
            ));
        }
        headings.resize(width, String::new());
        let table = Self { headings, rows, files: vec![(path.to_owned(), 0)], dialect };
        table.refuse(&problems).map(|()| table)
    }

    /// Adds the rows of another file, which must have the same columns, in any order.
    pub fn append(&mut self, other: &Self) -> Result<()> {
        let mut theirs = Vec::from_iter(other.headings.iter().enumerate());
        let mut columns = Vec::new();
        for heading in &self.headings {
            let found = theirs.iter().position(|(_, it)| names::same(it, heading));
            columns.extend(found.map(|at| theirs.remove(at).0));
        }
        ensure!(
            columns.len() == self.headings.len() && theirs.is_empty(),
            "{} has the headings {:?}, and {} has {:?}; give them the same",
            other.name(),
            other.headings,
            self.name(),
            self.headings
        );
        self.files.extend(
            other.files.iter().map(|(path, first)| (path.clone(), first + self.rows.spans.len())),
        );
        self.dialect.is_marked |= other.dialect.is_marked;
        other
            .rows()
            .try_for_each(|row| self.rows.push(row.line, columns.iter().map(|&at| row.cell(at))))
    }

    /// A table with these headings, and a row for each of `picks`: one of this table's, or else one that is empty but
    /// for a cell in `column`.
    pub fn select<'a>(
        &self,
        column: usize,
        picks: impl Iterator<Item = Result<usize, &'a str>>,
    ) -> Result<Self> {
        let mut rows = Rows::default();
        for pick in picks {
            let lone = |at| pick.err().filter(|_| at == column).unwrap_or_default();
            match pick.ok().and_then(|at| self.row(at)) {
                Some(row) => rows.push(row.line, row.cells())?,
                None => rows.push(0, (0..self.headings.len()).map(lone))?,
            }
        }
        let dialect =
            Dialect { is_marked: self.dialect.is_marked || !rows.text.is_ascii(), ..self.dialect };
        Ok(Self {
            headings: self.headings.clone(),
            rows,
            files: vec![(self.name().into(), 0)],
            dialect,
        })
    }

    pub fn headings(&self) -> &[String] {
        &self.headings
    }

    pub fn rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> + Clone {
        self.rows.iter()
    }

    pub fn row(&self, at: usize) -> Option<Row<'_>> {
        self.rows.spans.get(at).map(|span| self.rows.row(span))
    }

    pub fn dialect(&self) -> Dialect {
        self.dialect
    }

    /// The column with this heading, if there is one. Two leave in doubt which is meant.
    pub fn position(&self, heading: &str) -> Result<Option<usize>> {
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
        Vec::from_iter(self.files.iter().map(|(path, _)| path.display().to_string())).join(" with ")
    }

    /// Which of its files a row is from.
    pub fn file_of(&self, row: usize) -> usize {
        self.files.partition_point(|&(_, first)| first <= row).saturating_sub(1)
    }

    /// "line 4", or "line 4 of north.csv" if there are several files.
    pub fn place(&self, row: usize) -> String {
        let line = self.row(row).map_or(0, |row| row.line);
        match self.files.get(self.file_of(row)).filter(|_| self.files.len() > 1) {
            Some((path, _)) => format!("line {line} of {}", path.display()),
            None => format!("line {line}"),
        }
    }

    /// Fails with the first of the `problems`, if there are any.
    pub fn refuse(&self, problems: &[String]) -> Result<()> {
        if problems.is_empty() { Ok(()) } else { Err(refusal(Path::new(&self.name()), problems)) }
    }
}

fn refusal(path: &Path, problems: &[String]) -> anyhow::Error {
    let mut shown = Vec::from_iter(problems.iter().take(MOST_PROBLEMS_SHOWN).cloned());
    if problems.len() > shown.len() {
        shown.push(format!("and {} more", problems.len() - shown.len()));
    }
    anyhow::anyhow!(
        "{} cannot be used; nothing was written:\n  {}",
        path.display(),
        shown.join("\n  ")
    )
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
