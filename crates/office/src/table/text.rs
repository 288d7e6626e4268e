//! A table as text: CSV, with any of the usual separators.
//!
//! One thread decodes the text and follows its quotes, to cut it where rows end. All threads then parse the pieces.

use std::{cmp::Reverse, fs::File, io::Read, path::Path};

use anyhow::{Context, Result};
use csv::{ReaderBuilder, StringRecord};
use memchr::{memchr_iter, memrchr};
use parmix_record::export::BYTE_ORDER_MARK;
use parmix_system::text::{Decoder, NotText};
use rayon::prelude::*;

use super::{Key, MOST_ROWS_ABOVE, Row, Rows, refusal};
use crate::csv_file::Dialect;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// How much of a file is read for one chunk, and how much of that one thread parses. Tests cross many borders.
const CHUNK_BYTES: u64 = if cfg!(test) { 61 } else { 8 << 20 };
const PIECE_BYTES: usize = if cfg!(test) { 13 } else { 128 << 10 };
/// A quote that is not closed within so many bytes is taken to be never closed.
const MAX_ROW_BYTES: usize = if cfg!(test) { 1 << 12 } else { 16 << 20 };
const UNCLOSED: &str =
    "a cell begins with a quote and does not end with one; take the quote out, or close it";

/// The part of a file's text that is read, and not yet parsed.
struct Window<'a> {
    name: &'a Path,
    file: File,
    bytes: Vec<u8>,
    decoder: Decoder,
    text: String,
    /// How many lines lie before `text`.
    above: u64,
    has_ended: bool,
}

/// Gives `take` the rows of a file, headings and all. It is read once, so it may be a pipe.
pub fn scan(
    name: &Path,
    key: Key<'_>,
    mut take: impl FnMut(Rows, Dialect) -> Result<()>,
) -> Result<()> {
    let file = File::open(name).with_context(|| format!("cannot read {}", name.display()))?;
    let (bytes, decoder, text) = Default::default();
    let mut window = Window { name, file, bytes, decoder, text, above: 0, has_ended: false };
    window.read_more()?;
    let is_marked = window.bytes.starts_with(BYTE_ORDER_MARK.as_bytes());
    // The headings must be in the first chunk.
    let is_short = |text: &str| {
        let mut filled = text.lines().filter(|line| line.contains(char::is_alphanumeric));
        text.len() < MAX_ROW_BYTES && (key.is_prose || filled.nth(MOST_ROWS_ABOVE + 1).is_none())
    };
    while !window.has_ended && is_short(&window.text) {
        window.read_more()?;
    }
    let (delimiter, mut key_column) = (delimiter_of(&window.text, key), None);
    // A spreadsheet takes no other separator in a file that ends in .csv.
    let dialect = Dialect { delimiter: if delimiter == b';' { b';' } else { b',' }, is_marked };
    loop {
        let rows = window.take_rows(delimiter)?;
        key_column = key_column.or_else(|| {
            let (_, headings) = rows.find_headings(key)?;
            headings.cells().position(|cell| crate::names::same(cell, key.heading))
        });
        let swallows =
            |row: &Row<'_>| key_column.is_some_and(|at| swallows_rows(*row, at, delimiter.into()));
        if let Some(row) = rows.spans.par_iter().map(|span| rows.row(span)).find_first(swallows) {
            let what = "a quoted cell holds what looks like further rows; take out the stray quotes, or else a \
                        separator from its lines";
            return Err(refusal(name, row.line, what));
        }
        take(rows, dialect)?;
        if window.has_ended {
            return Ok(());
        }
        window.read_more()?;
    }
}

impl Window<'_> {
    fn read_more(&mut self) -> Result<()> {
        self.bytes.clear();
        let read = (&self.file).take(CHUNK_BYTES).read_to_end(&mut self.bytes);
        let len = read.with_context(|| format!("cannot read {}", self.name.display()))?;
        self.has_ended = (len as u64) < CHUNK_BYTES;
        self.decoder.push(&self.bytes, self.has_ended, &mut self.text).map_err(|error| {
            let what =
                format!("{}. A workbook needs its own extension, such as .xlsx", NotText::ADVICE);
            refusal(self.name, error.line as u32, &what)
        })
    }

    /// Parses the whole rows, and keeps the rest.
    fn take_rows(&mut self, delimiter: u8) -> Result<Rows> {
        let (mut pieces, mut rest, mut reach) = (Vec::new(), self.text.as_str(), PIECE_BYTES);
        while !rest.is_empty() {
            let (start, beyond) = rest.as_bytes().split_at(reach.min(rest.len()));
            let is_last = beyond.is_empty() && self.has_ended;
            let refuse = |at: usize, what| {
                refusal(self.name, (self.above + 1 + line_ends(start.split_at(at).0)) as u32, what)
            };
            let len = whole_rows(start, delimiter, is_last).map_err(|at| refuse(at, UNCLOSED))?;
            if len == 0 && start.len() > MAX_ROW_BYTES {
                return Err(match whole_rows(start, delimiter, true) {
                    Err(at) => refuse(at, UNCLOSED),
                    Ok(_) => refuse(0, "it is longer than 16 MiB, which no row may be"),
                });
            } else if len == 0 && beyond.is_empty() {
                break;
            } else if len == 0 {
                reach *= 2;
            } else {
                let (piece, later) = rest.split_at(len);
                pieces.push((piece, self.above));
                self.above += line_ends(piece.as_bytes());
                (rest, reach) = (later, PIECE_BYTES);
            }
        }
        let parsed =
            pieces.into_par_iter().map(|(piece, above)| parse(piece, above, delimiter, usize::MAX));
        let rows = Rows::joined(&parsed.collect::<Result<Vec<_>>>()?);
        self.text.drain(..self.text.len() - rest.len());
        Ok(rows)
    }
}

fn line_ends(text: &[u8]) -> u64 {
    memchr_iter(b'\n', text).count() as u64
}

/// The separator with which the key is a heading, or else the one that gives the most headings.
fn delimiter_of(text: &str, key: Key<'_>) -> u8 {
    let rank = |&delimiter: &u8| {
        let start =
            parse(text, 0, delimiter, if key.is_prose { usize::MAX } else { MOST_ROWS_ABOVE })
                .unwrap_or_default();
        let headings = start.find_headings(key).map(|(_, row)| row);
        let width = headings.or(start.likely_headings()).map(Row::width);
        let is_split = key.is_prose && start.iter().any(|row| Some(row.filled_width()) > width);
        (headings.map_or(u32::MAX, |row| row.line), Reverse(width), is_split)
    };
    DELIMITERS.into_iter().min_by_key(rank).unwrap_or(b',')
}

/// `above` is how many lines lie before the text.
fn parse(text: &str, above: u64, delimiter: u8, most_rows: usize) -> Result<Rows> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    // The reader drops a byte order mark at its start. An empty line first makes it read a piece as it would the whole.
    let mut reader = builder.from_reader(b"\n".chain(text.as_bytes()));
    let (mut rows, mut record) = (Rows::default(), StringRecord::new());
    rows.text.reserve(text.len().min(PIECE_BYTES));
    while rows.spans.len() < most_rows && reader.read_record(&mut record)? {
        // The reader's position is before any empty lines that it skipped to reach the row.
        let position = record.position().filter(|it| it.byte() > 0);
        let (start, line) = position.map_or((0, 1), |it| (it.byte() as usize - 1, it.line() - 1));
        let rest = text.get(start..).unwrap_or_default();
        let skipped = rest.bytes().take_while(|&byte| byte == b'\n').count();
        let line = (above + line + skipped as u64).try_into();
        rows.push(line.context("a file may have at most 4,294,967,295 lines")?, record.iter())?;
    }
    Ok(rows)
}

/// The length of the whole rows with which a text begins. Unless it `is_last`, more may follow it.
///
/// The error is where the first cell begins that opens a quote, and does not close it at the cell's end. The reader
/// would silently take such a text for fewer rows than it has.
fn whole_rows(text: &[u8], delimiter: u8, is_last: bool) -> Result<usize, usize> {
    let ends_cell = |byte: &u8| *byte == delimiter || *byte == b'\n';
    let row_end = |from: usize, to: usize| Some(from + memrchr(b'\n', text.get(from..to)?)? + 1);
    let (mut quotes, mut unquoted_from, mut len) = (memchr_iter(b'"', text), 0, 0);
    while let Some(opening) = quotes.next() {
        if !text.split_at(opening).0.last().is_none_or(ends_cell) {
            continue;
        }
        len = row_end(unquoted_from, opening).unwrap_or(len);
        unquoted_from = loop {
            let Some(closing) = quotes.next() else {
                return if is_last { Err(opening) } else { Ok(len) };
            };
            match text.get(closing + 1) {
                // Two quotes stand for one.
                Some(b'"') => _ = quotes.next(),
                Some(next) if !ends_cell(next) => return Err(opening),
                _ => break closing + 1,
            }
        };
    }
    Ok(if is_last { text.len() } else { row_end(unquoted_from, text.len()).unwrap_or(len) })
}

/// Two stray quotes make one valid cell of the rows between them. Without the quotes, each of its lines would be a
/// whole row, with a key of the same kind. In a table of one column, that is true of any cell.
fn swallows_rows(row: Row<'_>, key_column: usize, delimiter: char) -> bool {
    if !row.has_several_lines() {
        return false;
    }
    let kind = |key: &str| (key.trim().bytes().all(|it| it.is_ascii_digit()), key.contains('@'));
    let cells = Vec::from_iter(row.cells());
    let unquoted = cells.join(&delimiter.to_string());
    let lines = Vec::from_iter(unquoted.lines().filter(|line| !line.is_empty()));
    let is_whole_row = |line: &&str| {
        let own = Vec::from_iter(line.split(delimiter));
        own.len() == cells.len()
            && own.get(key_column).map(|it| kind(it)) == Some(kind(row.cell(key_column)))
    };
    cells.len() > 1 && lines.len() > 1 && lines.iter().all(is_whole_row)
}
