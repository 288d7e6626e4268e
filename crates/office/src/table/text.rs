//! A table as text: CSV, with any of the usual separators.

use std::{cmp::Reverse, path::Path};

use anyhow::Result;
use csv::{ReaderBuilder, StringRecord};
use parmix_record::export::BYTE_ORDER_MARK;
use parmix_server::text::decode;

use super::{Key, MOST_ROWS_ABOVE, Row, Rows, refusal};
use crate::{csv_file::Dialect, files};

const DELIMITERS: [u8; 4] = *b",;\t|";

pub fn read(path: &Path, key: Key<'_>) -> Result<(Rows, Dialect)> {
    let bytes = files::read(path)?;
    let is_marked = bytes.starts_with(BYTE_ORDER_MARK.as_bytes());
    let text = decode(&bytes).map_err(|error| {
        refusal(path, &[format!("{error}. A workbook needs its own extension, such as .xlsx")])
    })?;
    drop(bytes);
    let delimiter = delimiter_of(&text, key);
    if let Some(at) = unclosed_quote(text.as_bytes(), delimiter) {
        let line = 1 + text.bytes().take(at).filter(|&byte| byte == b'\n').count();
        return Err(refusal(
            path,
            &[format!(
                "line {line}: a cell begins with a quote and does not end with one; take the quote out, or close it"
            )],
        ));
    }
    let rows = parse(&text, delimiter, usize::MAX)?;
    if let Some((_, headings)) = rows.find_headings(key) {
        let column = headings.cells().position(|cell| crate::names::same(cell, key.heading));
        let swallows = |row: &Row<'_>| swallows_rows(*row, column.unwrap_or(0), delimiter.into());
        if let Some(Row { line, .. }) = rows.iter().find(swallows) {
            return Err(refusal(
                path,
                &[format!(
                    "line {line}: a quoted cell holds what looks like further rows; take out the stray quotes, or \
                 else a separator from its lines"
                )],
            ));
        }
    }
    // A spreadsheet takes no other separator in a file that ends in .csv.
    let delimiter = if delimiter == b';' { b';' } else { b',' };
    Ok((rows, Dialect { delimiter, is_marked }))
}

/// The separator with which the key is a heading, or else the one that gives the most headings.
fn delimiter_of(text: &str, key: Key<'_>) -> u8 {
    let rank = |&delimiter: &u8| {
        let start = parse(text, delimiter, if key.is_prose { usize::MAX } else { MOST_ROWS_ABOVE })
            .unwrap_or_default();
        let headings = start.find_headings(key).map(|(_, row)| row);
        let width = headings.or(start.likely_headings()).map(|row| row.cells().count());
        let is_split = key.is_prose && start.iter().any(|row| Some(row.filled_width()) > width);
        (headings.map_or(u32::MAX, |row| row.line), Reverse(width), is_split)
    };
    DELIMITERS.into_iter().min_by_key(rank).unwrap_or(b',')
}

fn parse(text: &str, delimiter: u8, most_rows: usize) -> Result<Rows> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let mut reader = builder.from_reader(text.as_bytes());
    let (mut rows, mut record) = (Rows::default(), StringRecord::new());
    while rows.spans.len() < most_rows && reader.read_record(&mut record)? {
        // The reader's position is before any empty lines that it skipped to reach the row.
        let (start, line) = record.position().map_or((0, 0), |it| (it.byte() as usize, it.line()));
        let rest = text.get(start..).unwrap_or_default();
        let skipped = rest.bytes().take_while(|&byte| byte == b'\n').count();
        rows.push((line + skipped as u64).try_into()?, record.iter())?;
    }
    Ok(rows)
}

/// Where the first cell begins that opens a quote, and does not close it at the cell's end. The reader would
/// silently take such a text for fewer rows than it has.
fn unclosed_quote(text: &[u8], delimiter: u8) -> Option<usize> {
    let ends_cell = |byte: u8| byte == delimiter || byte == b'\n';
    let mut bytes = text.iter().copied().enumerate().peekable();
    let (mut opened_at, mut begins_cell) = (None, true);
    while let Some((at, byte)) = bytes.next() {
        match (opened_at, byte) {
            (None, b'"') if begins_cell => opened_at = Some(at),
            (Some(_), b'"') => match bytes.peek() {
                // Two quotes stand for one.
                Some((_, b'"')) => _ = bytes.next(),
                Some(&(_, next)) if !ends_cell(next) => break,
                _ => opened_at = None,
            },
            _ => {}
        }
        begins_cell = ends_cell(byte);
    }
    opened_at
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
