//! A table as a sheet of a workbook.

use std::path::Path;

use anyhow::{Context, Result, bail};
use calamine::{Data, Range, Reader, SheetType, SheetVisible, open_workbook_auto};

use super::{CELL_BREAK, Key, Rows};
use crate::csv_file::Dialect;

pub const EXTENSIONS: [&str; 5] = ["xlsx", "xlsm", "xlsb", "xls", "ods"];
/// A spreadsheet keeps 15 digits of a number, and turns the rest to zeros.
const LEAST_ROUNDED: f64 = 1e15;

pub fn is_named(path: &Path) -> bool {
    path.extension().is_some_and(|own| EXTENSIONS.iter().any(|it| own.eq_ignore_ascii_case(it)))
}

/// Reads the one visible sheet that has the key among its headings, or else the first that has anything.
pub fn read(path: &Path, key: Key<'_>) -> Result<(Rows, Dialect)> {
    let cannot_read = || format!("cannot read {} as a workbook", path.display());
    let mut workbook = open_workbook_auto(path).with_context(cannot_read)?;
    let mut sheets = Vec::new();
    for sheet in workbook.sheets_metadata().to_vec() {
        if sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible {
            let rows = rows_of(&workbook.worksheet_range(&sheet.name).with_context(cannot_read)?)?;
            sheets.extend((!rows.spans.is_empty()).then_some((sheet.name, rows)));
        }
    }
    let (keyed, others): (Vec<_>, Vec<_>) =
        sheets.into_iter().partition(|(_, rows)| rows.find_headings(key).is_some());
    if let [(first, _), (second, _), ..] = &keyed[..] {
        bail!(
            "the sheets {first:?} and {second:?} of {} both have a column {:?}; hide each that is not meant, or \
             save each that is as a file of its own",
            path.display(),
            key.heading
        );
    }
    let rows = keyed.into_iter().chain(others).next().map(|(_, rows)| rows).unwrap_or_default();
    Ok((rows, Dialect { delimiter: b',', is_marked: false }))
}

fn rows_of(sheet: &Range<Data>) -> Result<Rows> {
    let (mut rows, first) = (Rows::default(), sheet.start().map_or(0, |(row, _)| row));
    for (line, row) in (first + 1..).zip(sheet.rows()) {
        let cells = Vec::from_iter(row.iter().map(text_of));
        rows.push(line, cells.iter().map(String::as_str))?;
    }
    Ok(rows)
}

fn text_of(cell: &Data) -> String {
    match cell {
        Data::Float(number) if number.abs() >= LEAST_ROUNDED => {
            format!("{number:E}").replace('E', "E+")
        }
        Data::DateTime(time) if time.is_datetime() => match time.to_ymd_hms_milli() {
            (year, month, day, 0, 0, 0, _) => format!("{year}-{month:02}-{day:02}"),
            (year, month, day, hour, minute, ..) => {
                format!("{year}-{month:02}-{day:02} {hour:02}:{minute:02}")
            }
        },
        _ => cell.to_string().replace("\r\n", "\n").replace(CELL_BREAK, ""),
    }
}
