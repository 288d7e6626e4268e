//! Writing members' cells as CSV that a spreadsheet opens rightly. [`crate::table`] reads such files.

use std::{borrow::Cow, io::Write};

use anyhow::Result;
use csv::WriterBuilder;
use parmix_record::export::{self, BYTE_ORDER_MARK};

/// How a file is written, so that it suits the spreadsheet that its list came from.
#[derive(Clone, Copy)]
pub struct Dialect {
    /// A comma, or a semicolon. Spreadsheets use that wherever a comma is the decimal sign.
    pub delimiter: u8,
    /// Without a byte order mark, Excel and Word misread every character beyond ASCII.
    pub is_marked: bool,
}

pub struct Writer<W: Write> {
    csv: csv::Writer<W>,
    delimiter: u8,
}

impl<W: Write> Writer<W> {
    pub fn new(mut out: W, Dialect { delimiter, is_marked }: Dialect) -> Result<Self> {
        if is_marked {
            out.write_all(BYTE_ORDER_MARK.as_bytes())?;
        }
        Ok(Self { csv: WriterBuilder::new().delimiter(delimiter).from_writer(out), delimiter })
    }

    pub fn row(&mut self, cells: impl IntoIterator<Item: AsRef<str>>) -> Result<()> {
        for cell in cells {
            self.csv.write_field(defused(cell.as_ref(), self.delimiter).as_bytes())?;
        }
        Ok(self.csv.write_record(None::<&[u8]>)?)
    }

    pub fn finish(self) -> Result<W> {
        Ok(self.csv.into_inner().map_err(|error| error.into_error())?)
    }
}

/// Members write their own names and addresses, which end up beside everyone's codes. A comma is not quoted among
/// semicolons, so a cell may end there too.
fn defused(cell: &str, delimiter: u8) -> Cow<'_, str> {
    export::defused(cell, delimiter != b',', is_phone_and_no_sum)
}

/// A phone number can name no other cell, so it stays as it is, unless a spreadsheet would calculate it. None does if two
/// numbers have only a space between them.
fn is_phone_and_no_sum(part: &str) -> bool {
    let groups = Vec::from_iter(part.split_whitespace());
    let has_gap = |(left, right): (&&str, &&str)| {
        left.ends_with(|it: char| it.is_ascii_digit() || it == ')')
            && right.starts_with(|it: char| it.is_ascii_digit() || it == '(')
    };
    let has_operator = part.trim().chars().skip(1).any(|it| "+-/(".contains(it));
    part.chars().all(|it| it.is_ascii_digit() || " +-()./".contains(it))
        && (!has_operator || groups.iter().zip(groups.iter().skip(1)).any(has_gap))
}

#[test]
fn no_part_of_a_cell_can_run_and_a_phone_number_stays_as_it_is() {
    for (cell, written) in [
        ("=C3", "'=C3"),
        (" +C3", "' +C3"),
        ("@SUM(C3)", "'@SUM(C3)"),
        ("-3:3", "'-3:3"),
        ("＝C3", "'＝C3"),
        ("Bo;=C3", "Bo;'=C3"),
        ("Bo\t=C3", "Bo\t'=C3"),
        ("Bo\n\"=A3", "Bo\n'\"=A3"),
        ("Berg,=C3", "Berg,'=C3"),
        ("+47 22 33 ext. 12", "'+47 22 33 ext. 12"),
        ("+47 (0) 22-33", "+47 (0) 22-33"),
        ("+4722334455", "+4722334455"),
        ("+1-617-555-0100", "'+1-617-555-0100"),
        ("-12 + 3", "'-12 + 3"),
    ] {
        assert_eq!(defused(cell, b';'), written);
    }
}
