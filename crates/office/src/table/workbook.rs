//! A table as a sheet of a workbook. It gives the cells that saving the sheet as CSV would give.

use std::{fs::File, io::BufReader, path::Path};

use anyhow::{Context, Result, bail, ensure};
use calamine::{Data, DataRef, Reader, SheetType, SheetVisible, Xlsx, open_workbook};

use super::{CELL_BREAK, Key, MOST_ROWS_ABOVE, Rows};

pub const EXTENSIONS: [&[&str]; 2] = [&READABLE, &["xlsb", "xls", "ods"]];
/// Of the other kinds, the library gives no formats, and holds every cell of a sheet in memory, empty ones too.
const READABLE: [&str; 2] = ["xlsx", "xlsm"];
/// A spreadsheet keeps 15 digits of a number, and turns the rest to zeros.
const LEAST_ROUNDED: f64 = 1e15;
/// The limit for a workbook when it is unpacked, and for a sheet's text. A million rows of 15 columns fit.
const MAX_BYTES: usize = 1 << 30;
const MAX_COLUMNS: usize = 512;
const TOO_LARGE: &str = "it unpacks to more than 1 GiB; save the list as \"CSV UTF-8\"";

type Workbook = Xlsx<BufReader<File>>;

fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension().is_some_and(|own| extensions.iter().any(|it| own.eq_ignore_ascii_case(it)))
}

pub fn is_named(path: &Path) -> bool {
    EXTENSIONS.iter().any(|kinds| has_extension(path, kinds))
}

/// The sheets that it leaves out are named in `notes`.
pub fn read(path: &Path, key: Key<'_>, notes: &mut Vec<String>) -> Result<Rows> {
    read_sheet(path, key, notes)
        .with_context(|| format!("cannot read {} as a workbook", path.display()))
}

/// Reads the one visible sheet that has the key among its headings, or else the first that has anything.
fn read_sheet(path: &Path, key: Key<'_>, notes: &mut Vec<String>) -> Result<Rows> {
    let (mut workbook, mut keyed, mut others) = (open(path)?, Vec::new(), Vec::new());
    for (name, top) in tops(&mut workbook)? {
        if top.find_headings(key).is_some() {
            keyed.push(name);
        } else if !top.spans.is_empty() {
            others.push(name);
        }
    }
    if let [first, second, ..] = &keyed[..] {
        bail!(
            "the sheets {first:?} and {second:?} both have a column {:?}; hide each that is not meant, or save each \
             that is as a file of its own",
            key.heading
        );
    }
    let mut names = keyed.into_iter().chain(others);
    let Some(name) = names.next() else { return Ok(Rows::default()) };
    for other in names {
        let (path, heading) = (path.display(), key.heading);
        notes.push(format!(
            "The sheet {other:?} of {path} is left out, since it has no column {heading:?}."
        ));
    }
    check_cells(&mut workbook, &name)?;
    let ragged = rows_of(&mut workbook, &name, usize::MAX)?;
    let width = ragged.iter().map(|row| row.cells().count()).max().unwrap_or(0);
    let mut rows = Rows::default();
    for row in ragged.iter() {
        rows.push(row.line, row.cells().chain(std::iter::repeat("")).take(width))?;
    }
    Ok(rows)
}

pub fn open(path: &Path) -> Result<Workbook> {
    ensure!(has_extension(path, &READABLE), "save it as .xlsx, or as \"CSV UTF-8\"");
    refuse_too_large(path)?;
    Ok(open_workbook(path)?)
}

/// Each visible sheet's name, and the rows among which its headings must be.
pub fn tops(workbook: &mut Workbook) -> Result<Vec<(String, Rows)>> {
    let mut tops = Vec::new();
    for sheet in workbook.sheets_metadata().to_vec() {
        if sheet.typ == SheetType::WorkSheet && sheet.visible == SheetVisible::Visible {
            let top = rows_of(workbook, &sheet.name, MOST_ROWS_ABOVE)?;
            tops.push((sheet.name, top));
        }
    }
    Ok(tops)
}

fn refuse_too_large(path: &Path) -> Result<()> {
    let mut archive = zip::ZipArchive::new(BufReader::new(File::open(path)?))
        .context("save it again as .xlsx with no password, or as \"CSV UTF-8\"")?;
    let mut bytes = 0u64;
    for at in 0..archive.len() {
        bytes = bytes.saturating_add(archive.by_index_raw(at)?.size());
    }
    ensure!(bytes <= MAX_BYTES as u64, TOO_LARGE);
    Ok(())
}

/// Refuses a cell that is too far to the right, and a formula that was never calculated, which would pass for empty.
fn check_cells(workbook: &mut Workbook, sheet: &str) -> Result<()> {
    let mut cells = workbook.worksheet_cells_reader(sheet)?;
    while let Some(cell) = cells.next_cell_with_formula_metadata()? {
        let (line, column) = (u64::from(cell.pos.0) + 1, cell.pos.1 as usize + 1);
        let is_empty = cell.value == DataRef::Empty;
        ensure!(
            !is_empty || cell.formula.is_none(),
            "line {line}: the formula in column {column} has no value yet; open the file in a spreadsheet, and save it"
        );
        ensure!(
            is_empty || column <= MAX_COLUMNS,
            "line {line}: it has a cell in column {column}; take out all beyond the first {MAX_COLUMNS} columns"
        );
    }
    Ok(())
}

/// The first rows that are not empty, each as far as its last cell.
fn rows_of(workbook: &mut Workbook, sheet: &str, most_rows: usize) -> Result<Rows> {
    let mut cells = workbook.worksheet_cells_reader(sheet)?;
    let (mut rows, mut line, mut row) = (Rows::default(), 0, Vec::<String>::new());
    while let Some((cell, style)) = cells.next_cell_with_style_id()? {
        let (above, column) = cell.get_position();
        if above.saturating_add(1) != line {
            rows.push(line, row.iter().map(String::as_str))?;
            ensure!(rows.text.len() <= MAX_BYTES, TOO_LARGE);
            (line, row) = (above.saturating_add(1), Vec::new());
            if rows.spans.len() >= most_rows {
                break;
            }
        }
        let format = cells.styles().get(style).and_then(|it| it.number_format.as_ref());
        let format = format.map_or("", |it| &it.format_code);
        let (text, column) = (text_of(&cell.get_value().clone().into(), format), column as usize);
        if !text.is_empty() && column < MAX_COLUMNS {
            row.resize(row.len().max(column + 1), String::new());
            if let Some(place) = row.get_mut(column) {
                *place = text;
            }
        }
    }
    rows.push(line, row.iter().map(String::as_str)).map(|()| rows)
}

fn text_of(cell: &Data, format: &str) -> String {
    match cell {
        Data::Float(number) if number.abs() >= LEAST_ROUNDED => {
            format!("{number:E}").replace('E', "E+")
        }
        Data::Float(number) => padded(*number, format).unwrap_or_else(|| number.to_string()),
        Data::DateTime(time) if time.is_datetime() => match time.to_ymd_hms_milli() {
            (year, month, day, 0, 0, 0, _) => format!("{year}-{month:02}-{day:02}"),
            (year, month, day, hour, minute, ..) => {
                format!("{year}-{month:02}-{day:02} {hour:02}:{minute:02}")
            }
        },
        _ => cell.to_string().replace("\r\n", "\n").replace(CELL_BREAK, ""),
    }
}

/// A whole number as a format of zeros and fixed text shows it. Postcodes and membership numbers are kept so.
fn padded(number: f64, format: &str) -> Option<String> {
    // Each place is a fixed character, or else a digit.
    let (mut places, mut characters) = (Vec::new(), format.chars());
    while let Some(character) = characters.next() {
        match character {
            '0' => places.push(None),
            '-' | ' ' => places.push(Some(character)),
            '\\' => places.push(Some(characters.next()?)),
            '"' => places.extend(characters.by_ref().take_while(|&it| it != '"').map(Some)),
            _ => return None,
        }
    }
    let width = places.iter().filter(|place| place.is_none()).count();
    if width == 0 || number < 0.0 || number.fract() != 0.0 {
        return None;
    }
    let digits = format!("{:0width$}", number as u64);
    // The first place takes all the digits that the others have no room for.
    let (mut shown, mut rest, mut len) = (String::new(), digits.chars(), digits.len() - width + 1);
    for place in places {
        match place {
            Some(fixed) => shown.push(fixed),
            None => shown.extend(rest.by_ref().take(std::mem::replace(&mut len, 1))),
        }
    }
    Some(shown)
}

#[test]
fn a_number_is_padded_as_its_format_shows_it_and_never_rounded() {
    for (number, format, shown) in [
        (2134.0, "00000", "02134"),
        (21340001.0, "00000\\-0000", "02134-0001"),
        (1041.0, "\"M\"00", "M1041"),
        (1041.5, "0", "1041.5"),
        (1041.0, "#,##0.00", "1041"),
        (1041.0, "General", "1041"),
    ] {
        assert_eq!(text_of(&Data::Float(number), format), shown);
    }
}
