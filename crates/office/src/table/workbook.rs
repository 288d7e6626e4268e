//! A table as a sheet of a workbook. It gives the cells that saving the sheet as CSV would give.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::BufReader,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use calamine::{Data, DataRef, DataType, Reader, SheetType, SheetVisible, Xlsx, open_workbook};

use super::{
    CELL_BREAK, Key, MOST_ROWS_ABOVE, Row, Rows, Unclear, inexact_key, is_blank,
    number_format::Format,
};
use crate::names;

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

/// The roll that was made from this very list. An earlier version may have read its ids without their format, and the
/// list must go on naming those members. Any other list is read as it is shown, since its `2027-002` need not be member 2.
pub struct Roll {
    pub has_id: Arc<dyn Fn(&str) -> bool + Send + Sync>,
}

#[derive(Default)]
pub struct Unpacked {
    pub rows: Rows,
    pub unclear: Unclear,
}

fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension().is_some_and(|own| extensions.iter().any(|it| own.eq_ignore_ascii_case(it)))
}

pub fn is_named(path: &Path) -> bool {
    EXTENSIONS.iter().any(|kinds| has_extension(path, kinds))
}

/// The sheets that it leaves out are named in `notes`.
pub fn read(
    path: &Path,
    key: Key<'_>,
    roll: Option<&Roll>,
    notes: &mut Vec<String>,
) -> Result<Unpacked> {
    read_sheet(path, key, roll, notes)
        .with_context(|| format!("cannot read {} as a workbook", path.display()))
}

/// Reads the one visible sheet that has the key among its headings, or else the first that has anything.
fn read_sheet(
    path: &Path,
    key: Key<'_>,
    roll: Option<&Roll>,
    notes: &mut Vec<String>,
) -> Result<Unpacked> {
    let (mut workbook, mut keyed, mut others) = (open(path)?, Vec::new(), Vec::new());
    for sheet in workbook.sheets_metadata() {
        if sheet.typ == SheetType::WorkSheet && sheet.visible != SheetVisible::Visible {
            let (name, path) = (&sheet.name, path.display());
            notes.push(format!("The sheet {name:?} of {path} is left out, since it is hidden."));
        }
    }
    for (name, top) in tops(&mut workbook)? {
        if top.find_headings(key).is_some() {
            keyed.push((name, top));
        } else if !top.spans.is_empty() {
            others.push((name, top));
        }
    }
    if let [(first, _), (second, _), ..] = &keyed[..] {
        bail!(
            "the sheets {first:?} and {second:?} both have a column {:?}; hide each that is not meant, or save each \
             that is as a file of its own",
            key.heading
        );
    }
    let mut sheets = keyed.into_iter().chain(others);
    let Some((name, top)) = sheets.next() else { return Ok(Unpacked::default()) };
    for (other, _) in sheets {
        let (path, heading) = (path.display(), key.heading);
        notes.push(format!(
            "The sheet {other:?} of {path} is left out, since it has no column {heading:?}."
        ));
    }
    check_cells(&mut workbook, &name)?;
    let mut body = top.find_headings(key).map(|(_, headings)| Body {
        headings,
        key_column: headings.cells().position(|it| names::same(it, key.heading)),
        roll,
        is_plain_on_roll: HashMap::new(),
        unclear: BTreeMap::new(),
        inexact: BTreeMap::new(),
    });
    let ragged = rows_of(&mut workbook, &name, usize::MAX, body.as_mut())?;
    let width = ragged.iter().map(|row| row.cells().count()).max().unwrap_or(0);
    let mut rows = Rows::default();
    for row in ragged.iter() {
        rows.push(row.line, row.cells().chain(std::iter::repeat("")).take(width))?;
    }
    let mut unclear = Unclear::new();
    if let Some(Body { headings, unclear: columns, inexact, .. }) = &body {
        let (columns, inexact) =
            (columns.iter().map(|it| (it, false)), inexact.iter().map(|it| (it, true)));
        for ((&column, (line, format)), is_inexact) in columns.chain(inexact) {
            let (path, heading) = (path.display(), headings.cell(column));
            let why = format!(
                "line {line} of {path}: it is not certain what the number format {format:?} shows in the column \
                 {heading:?}; give it a format of zeros and fixed text, or save the list as \"CSV UTF-8\". If it has \
                 become a date, format the column as text, and type it again"
            );
            unclear
                .insert(if is_inexact { inexact_key(heading) } else { names::key(heading) }, why);
        }
    }
    Ok(Unpacked { rows, unclear })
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
            let top = rows_of(workbook, &sheet.name, MOST_ROWS_ABOVE, None)?;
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
fn rows_of(
    workbook: &mut Workbook,
    sheet: &str,
    most_rows: usize,
    mut body: Option<&mut Body<'_>>,
) -> Result<Rows> {
    let mut formats = HashMap::new();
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
        let code =
            format.map(|it| &*it.format_code).filter(|it| !it.is_empty()).unwrap_or("General");
        let format = formats.entry(style).or_insert_with(|| Format::parse(code)).as_ref();
        let (cell, column) = (&cell.get_value().clone().into(), column as usize);
        let text = match body.as_mut().filter(|body| line > body.headings.line) {
            Some(body) => body.text_of(cell, (line, column), (code, format)),
            None => shown(cell, format).unwrap_or_else(|| plain(cell)),
        };
        let text = text.replace("\r\n", "\n").replace(CELL_BREAK, "");
        if !text.is_empty() && column < MAX_COLUMNS {
            row.resize(row.len().max(column + 1), String::new());
            if let Some(place) = row.get_mut(column) {
                *place = text;
            }
        }
    }
    rows.push(line, row.iter().map(String::as_str)).map(|()| rows)
}

/// A cell without its format.
fn plain(cell: &Data) -> String {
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
        _ => cell.to_string(),
    }
}

/// A cell as its format shows it, unless that is not understood.
fn shown(cell: &Data, format: Option<&Format>) -> Option<String> {
    match cell {
        Data::Float(number) if number.abs() < LEAST_ROUNDED => format?.number(*number),
        _ => Some(plain(cell)),
    }
}

/// What is known of a sheet once its headings are found.
struct Body<'a> {
    headings: Row<'a>,
    key_column: Option<usize>,
    roll: Option<&'a Roll>,
    /// For each format among the keys, whether the roll has them without it.
    is_plain_on_roll: HashMap<String, bool>,
    /// For each column, the line and the format of its first cell that is not understood.
    unclear: BTreeMap<usize, (u32, String)>,
    /// The same for a date or an amount, which is read by its value and not as it is shown.
    inexact: BTreeMap<usize, (u32, String)>,
}

impl Body<'_> {
    fn text_of(
        &mut self,
        cell: &Data,
        (line, column): (u32, usize),
        (code, format): (&str, Option<&Format>),
    ) -> String {
        let with_text =
            cell.get_string().filter(|it| !is_blank(it)).and_then(|it| format?.text(it));
        let (shown, plain) = (with_text.or_else(|| shown(cell, format)), plain(cell));
        let is_key = Some(column) == self.key_column;
        // A spreadsheet makes a date of an id such as 1-23, and nothing shows what was typed.
        let shown =
            shown.filter(|_| !(is_key && matches!(cell, Data::DateTime(_) | Data::DateTimeIso(_))));
        if let Some(Roll { has_id: is_on_roll }) = self.roll
            && is_key
            && shown.as_ref() != Some(&plain)
        {
            if !self.is_plain_on_roll.contains_key(code) {
                let is_shown = shown.as_deref().is_some_and(|id| is_on_roll(id));
                if is_shown || is_on_roll(&plain) {
                    self.is_plain_on_roll.insert(code.to_owned(), !is_shown);
                }
            }
            if self.is_plain_on_roll.get(code) == Some(&true) {
                return plain;
            }
        }
        // A spreadsheet makes a date or an amount of a house number such as 12/3, 12 1/2 or 4.10.
        let is_amount = cell.get_float().is_some_and(|it| it.fract() != 0.0) && code != "General";
        if is_amount || matches!(cell, Data::DateTime(_) | Data::DateTimeIso(_)) {
            self.inexact.entry(column).or_insert_with(|| (line, code.to_owned()));
        }
        shown.unwrap_or_else(|| {
            self.unclear.entry(column).or_insert_with(|| (line, code.to_owned()));
            plain
        })
    }
}
