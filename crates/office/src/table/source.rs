//! Reading a table a chunk at a time, as often as is needed.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use rayon::prelude::*;

use super::{Key, Problem, Problems, Row, Rows, Table, Unclear, refusal, text, workbook};
use crate::csv_file::Dialect;

/// The rows in a chunk that does not come from text.
const CHUNK_ROWS: usize = if cfg!(test) { 40 } else { 1 << 16 };
const PLAIN: Dialect = Dialect { delimiter: b',', is_marked: false };

/// Where a table's rows come from.
pub struct Source {
    /// Its file, or what messages call it.
    name: PathBuf,
    kind: Kind,
    roll: Option<workbook::Roll>,
}

enum Kind {
    Text,
    /// With its rows, once they are read. A sheet has about a million at most, and unpacking them is slow.
    Workbook(Option<workbook::Unpacked>),
    Numbered(u32),
}

/// What only the whole of a table shows.
#[derive(Default)]
pub struct Scanned {
    /// Rows of the wrong width, of which some may have been left out of the chunks.
    pub problems: Problems,
    /// What was skipped on purpose, for a person to see.
    pub notes: Vec<String>,
}

impl Source {
    /// A workbook is known by its name's extension.
    pub fn file(name: &Path) -> Self {
        let kind = if workbook::is_named(name) { Kind::Workbook(None) } else { Kind::Text };
        Self { name: name.to_owned(), kind, roll: None }
    }

    /// For the members' list, once the roll is made.
    pub fn of_roll(self, is_on_roll: impl Fn(&str) -> bool + Send + Sync + 'static) -> Self {
        Self { roll: Some(workbook::Roll { has_id: Arc::new(is_on_roll) }), ..self }
    }

    /// A table of one column, which counts from 1.
    pub fn numbered(count: u32) -> Self {
        Self { name: "the list of ids".into(), kind: Kind::Numbered(count), roll: None }
    }

    pub fn name(&self) -> &Path {
        &self.name
    }

    pub fn is_file(&self) -> bool {
        !matches!(self.kind, Kind::Numbered(_))
    }

    /// About how long its text is, for a bar of progress. It fails for a pipe, which could be read only once.
    pub fn rough_bytes(&self) -> Result<u64> {
        if let Kind::Numbered(count) = self.kind {
            return Ok(u64::from(count) * count.to_string().len() as u64);
        }
        let file = self.name.metadata().with_context(|| crate::files::cannot_read(&self.name))?;
        anyhow::ensure!(
            file.is_file(),
            "cannot read {}: it must be an ordinary file",
            self.name.display()
        );
        Ok(file.len())
    }

    /// Frees a workbook's rows unless they fit in `room`, and takes their size from that if they do.
    pub fn keep_within(&mut self, room: &mut usize) {
        if let Kind::Workbook(held) = &mut self.kind {
            let bytes =
                held.as_ref().map_or(0, |it| it.rows.text.len() + size_of_val(&*it.rows.spans));
            match room.checked_sub(bytes) {
                Some(left) => *room = left,
                None => *held = None,
            }
        }
    }

    /// Gives `visit` the rows below the headings, in one chunk or more. The same bytes give the same chunks.
    pub fn scan(
        &mut self,
        key: Key<'_>,
        mut visit: impl FnMut(Table) -> Result<()>,
    ) -> Result<Scanned> {
        let (name, mut shape, mut notes) = (&*self.name, None, Vec::new());
        let mut take = |mut rows: Rows, dialect, unclear| {
            let shape = match &mut shape {
                Some(shape) => shape,
                None => shape.insert(Shape::of(name, &mut rows, key)?),
            };
            visit(Table { unclear, ..shape.fit(name, rows, dialect) })
        };
        match &mut self.kind {
            Kind::Text => {
                text::scan(name, key, |rows, dialect| take(rows, dialect, Unclear::new()))?
            }
            Kind::Workbook(held) => {
                let workbook::Unpacked { rows: whole, unclear } = match held {
                    Some(whole) => whole,
                    None => held.insert(workbook::read(name, key, self.roll.as_ref(), &mut notes)?),
                };
                for spans in whole.spans.chunks(CHUNK_ROWS) {
                    let mut rows = Rows::default();
                    spans.iter().for_each(|span| rows.copy(whole.row(span)));
                    take(rows, PLAIN, unclear.clone())?;
                }
            }
            Kind::Numbered(count) => {
                for first in (0..=*count).step_by(CHUNK_ROWS) {
                    let mut rows = Rows::default();
                    for line in (first..=*count).take(CHUNK_ROWS) {
                        let cell =
                            if line == 0 { key.heading.to_owned() } else { line.to_string() };
                        rows.push(line, [&*cell].into_iter())?;
                    }
                    take(rows, PLAIN, Unclear::new())?;
                }
            }
        }
        shape.with_context(|| format!("{} is empty", name.display()))?.finish(name, key, notes)
    }
}

/// A table's headings, and how its rows so far fit them.
struct Shape {
    /// As many as each row of a chunk is taken to have cells.
    headings: Vec<String>,
    line: u32,
    /// How many cells the row of headings has.
    width: usize,
    is_ascii: bool,
    titles: Rows,
    /// A title over a lone heading. Every row is then a single cell, so it passes only if none below has a space.
    lone_title: Option<u32>,
    has_spaces: bool,
    /// The width that all rows have. Some programs end every row with a separator, and not the headings, or the other
    /// way round. In a single row, a cell too many means that a separator has shifted the others.
    shared_width: Option<usize>,
    /// The rows that are not as wide as the headings.
    misfits: Problems,
}

impl Shape {
    /// Takes the headings, and what stands above them, out of a table's first rows.
    fn of(name: &Path, rows: &mut Rows, key: Key<'_>) -> Result<Self> {
        let Key { heading, advice, .. } = key;
        let Some((above, headings)) = rows.find_headings(key) else {
            let row =
                rows.likely_headings().with_context(|| format!("{} is empty", name.display()))?;
            let (name, headings) = (name.display(), Vec::from_iter(row.cells()));
            bail!(
                "{name} has no column {heading:?} on line {}; {advice}. Its headings are {headings:?}",
                row.line
            );
        };
        let (width, named) = (headings.width(), headings.filled_width());
        let (mut titles, mut lone_title) = (Rows::default(), None);
        for row in rows.iter().take(above) {
            if !row.text.starts_with("sep=") {
                if !row.is_title() || (named <= 1 && !has_space(row)) {
                    return Err(stands_above(name, row.line, headings.line, key));
                }
                lone_title = lone_title.or((named <= 1).then_some(row.line));
            }
            titles.copy(row);
        }
        let shared_width =
            rows.iter().nth(above + 1).map(Row::width).filter(|&first| first >= named);
        let (line, mut headings) =
            (headings.line, Vec::from_iter(headings.cells().map(str::to_owned)));
        headings.resize(shared_width.unwrap_or(width), String::new());
        rows.spans.drain(..=above);
        let (is_ascii, has_spaces, misfits) = (rows.text.is_ascii(), false, Problems::default());
        Ok(Self {
            headings,
            line,
            width,
            is_ascii,
            titles,
            lone_title,
            has_spaces,
            shared_width,
            misfits,
        })
    }

    /// The next rows as a table, without those that are known by now not to fit.
    fn fit(&mut self, name: &Path, mut rows: Rows, mut dialect: Dialect) -> Table {
        self.has_spaces |= self.lone_title.is_some() && rows.iter().any(has_space);
        let widths: Vec<_> = rows.spans.par_iter().map(|span| rows.row(span).width()).collect();
        let (width, mut kept) = (self.width, Vec::with_capacity(widths.len()));
        for (span, found) in rows.spans.iter().zip(widths) {
            let is_padding = found <= width || rows.row(span).filled_width() <= width;
            self.shared_width = self.shared_width.filter(|&shared| shared == found && is_padding);
            if found != width {
                self.misfits.add(|| misfit(span.line, found, width));
            }
            if found == width || self.shared_width.is_some() {
                kept.push(*span);
            }
        }
        rows.spans = kept;
        dialect.is_marked |= !(self.is_ascii && rows.text.is_ascii());
        Table {
            headings: self.headings.clone(),
            rows,
            dialect,
            ..Table::of_files(vec![name.to_owned()])
        }
    }

    fn finish(self, name: &Path, key: Key<'_>, mut notes: Vec<String>) -> Result<Scanned> {
        if let Some(line) = self.lone_title.filter(|_| self.has_spaces) {
            return Err(stands_above(name, line, self.line, key));
        }
        for title in self.titles.iter() {
            let (line, text) = (title.line, String::from_iter(title.cells()));
            notes.push(format!(
                "Line {line} of {} is taken for a title: {:?}.",
                name.display(),
                text.trim()
            ));
        }
        let problems = if self.shared_width.is_some() { Problems::default() } else { self.misfits };
        Ok(Scanned { problems, notes })
    }
}

fn has_space(row: Row<'_>) -> bool {
    row.cell(0).trim().contains(' ')
}

/// A list that was sorted together with its headings has members above them.
fn stands_above(name: &Path, line: u32, of_headings: u32, key: Key<'_>) -> anyhow::Error {
    let Key { heading, advice, .. } = key;
    let what = format!(
        "it stands above the headings, on line {of_headings}; take it out, or move it below them. If it has the \
         headings itself, it lacks {heading:?}: {advice}"
    );
    refusal(name, line, &what)
}

fn misfit(line: u32, found: usize, width: usize) -> Problem {
    let fix = if found > width {
        "put a cell that holds a separator in quotes"
    } else {
        "fill it up, or take it out if it is a note or a total"
    };
    Problem {
        file: None,
        line: Some(line),
        what: format!("it has {found} cells, under {width} headings; {fix}"),
    }
}
