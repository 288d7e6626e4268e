//! A CSV file that a person has edited, and complaints about it that name its lines.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use csv::{ByteRecord, Reader, ReaderBuilder};

use crate::files;

const MOST_PROBLEMS_SHOWN: usize = 20;

pub struct CsvFile {
    pub path: PathBuf,
    pub text: Vec<u8>,
}

/// A comma or a semicolon: whichever the line of headings has more of, outside quotes. Spreadsheets
/// write semicolons wherever a comma is the decimal sign.
pub fn delimiter_of(start: &[u8]) -> u8 {
    let (mut commas, mut semicolons, mut is_quoted) = (0, 0, false);
    for byte in start.trim_ascii_start() {
        match byte {
            b'"' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            b',' => commas += 1,
            b';' => semicolons += 1,
            b'\r' | b'\n' => break,
            _ => {}
        }
    }
    if semicolons > commas { b';' } else { b',' }
}

/// The column with this heading, in any case.
pub fn position(headings: &ByteRecord, name: &str) -> Option<usize> {
    headings.iter().position(|heading| normalised(heading) == normalised(name.as_bytes()))
}

/// What to tell someone who named a column that is not there.
pub fn list_headings(headings: &ByteRecord) -> String {
    match Result::<Vec<_>, _>::from_iter(headings.iter().map(str::from_utf8)) {
        Ok(names) => format!("Its headings are {names:?}"),
        Err(_) => "Its headings cannot be read: save it as \"CSV UTF-8\"".into(),
    }
}

/// Without surrounding spaces, and in lower case.
pub fn normalised(cell: &[u8]) -> Vec<u8> {
    match str::from_utf8(cell) {
        Ok(text) => text.trim().to_lowercase().into_bytes(),
        Err(_) => cell.trim_ascii().to_ascii_lowercase(),
    }
}

impl CsvFile {
    pub fn read(path: &Path) -> Result<Self> {
        Ok(Self { path: path.to_owned(), text: files::read(path)? })
    }

    /// It takes the first row as headings, and allows rows of any length.
    pub fn reader(&self) -> Reader<&[u8]> {
        ReaderBuilder::new().delimiter(self.delimiter()).flexible(true).from_reader(&self.text)
    }

    pub fn delimiter(&self) -> u8 {
        delimiter_of(&self.text)
    }

    /// Where a row starts, as an editor counts. The reader's own position is before any line ends
    /// that it skipped to reach the row.
    pub fn line_of(&self, row: &ByteRecord) -> u64 {
        let Some(position) = row.position() else { return 0 };
        let rest = self.text.iter().skip(position.byte() as usize);
        let skipped = rest.take_while(|byte| b"\r\n".contains(byte));
        position.line() + skipped.filter(|&&byte| byte == b'\n').count() as u64
    }

    /// Fails with the first of the `problems`, if there are any.
    pub fn refuse(&self, problems: &[String]) -> Result<()> {
        if problems.is_empty() {
            return Ok(());
        }
        let mut shown = Vec::from_iter(problems.iter().take(MOST_PROBLEMS_SHOWN).cloned());
        if problems.len() > shown.len() {
            shown.push(format!("and {} more", problems.len() - shown.len()));
        }
        let (path, shown) = (self.path.display(), shown.join("\n  "));
        bail!("{path} cannot be used; nothing was written:\n  {shown}")
    }
}
