//! A CSV file that a person has edited, and complaints about it that name its lines.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use csv::{ByteRecord, Reader, ReaderBuilder};
use icu_normalizer::ComposingNormalizerBorrowed;

use crate::files;

const MOST_PROBLEMS_SHOWN: usize = 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct CsvFile {
    pub path: PathBuf,
    pub text: Vec<u8>,
    /// Where a line ends in CR alone. The reader ends a row there, but does not count a line.
    lone_returns: Vec<usize>,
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

/// The one spelling of all those that look alike: without surrounding spaces or invisible characters, in lower case,
/// and with accents composed.
pub fn normalised(cell: &[u8]) -> Vec<u8> {
    match str::from_utf8(cell) {
        Ok(text) if text.is_ascii() => text.trim().to_ascii_lowercase().into_bytes(),
        Ok(text) => {
            let visible = text.replace(is_invisible, "");
            let visible = visible.trim().replace(is_other_space, " ").to_lowercase();
            ComposingNormalizerBorrowed::new_nfc().normalize(&visible).into_owned().into_bytes()
        }
        Err(_) => cell.trim_ascii().to_ascii_lowercase(),
    }
}

fn is_other_space(character: char) -> bool {
    character.is_whitespace() && !character.is_ascii()
}

/// The soft hyphen, spaces and joiners of no width, marks of direction, and the byte order mark.
fn is_invisible(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
        || matches!(character, '\u{2060}'..='\u{206f}' | '\u{feff}')
}

impl CsvFile {
    pub fn read(path: &Path) -> Result<Self> {
        Self::new(path.to_owned(), files::read(path)?)
    }

    /// Refuses a text that the reader would silently take for fewer rows than it has.
    pub fn new(path: PathBuf, text: Vec<u8>) -> Result<Self> {
        let is_lone =
            |&at: &usize| text.get(at) == Some(&b'\r') && text.get(at + 1) != Some(&b'\n');
        let lone_returns = Vec::from_iter((0..text.len()).filter(is_lone));
        let file = Self { path, text, lone_returns };
        if let Some(at) = file.unclosed_quote() {
            let feeds = file.text.iter().take(at).filter(|&&byte| byte == b'\n').count();
            let line = 1 + feeds as u64 + file.lone_returns_before(at);
            file.refuse(&[format!(
                "line {line}: a cell begins with a quote and does not end with one; take the quote out, or close it"
            )])?;
        }
        Ok(file)
    }

    /// Where the first cell begins that opens a quote, and does not close it at the cell's end.
    fn unclosed_quote(&self) -> Option<usize> {
        let delimiter = self.delimiter();
        let ends_cell = |byte: u8| byte == delimiter || byte == b'\r' || byte == b'\n';
        let skipped =
            if self.text.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        let mut bytes = self.text.iter().copied().enumerate().skip(skipped).peekable();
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

    fn lone_returns_before(&self, at: usize) -> u64 {
        self.lone_returns.partition_point(|&lone| lone < at) as u64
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
        let start = position.byte() as usize;
        let skipped = self.text.iter().skip(start).take_while(|byte| b"\r\n".contains(byte));
        let feeds = skipped.clone().filter(|&&byte| byte == b'\n').count() as u64;
        position.line() + feeds + self.lone_returns_before(start + skipped.count())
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
