//! Text as the cells of a spreadsheet, which must never run it.

use std::borrow::Cow;

/// Without this at a file's start, Excel misreads every character beyond ASCII.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Quotes hostile text. A spreadsheet runs a cell that starts like a formula, so such a cell gets
/// an apostrophe first. Control characters but the newline, which could steer a terminal or cut the
/// file short, become spaces. The record has the exact text.
pub(crate) fn cell(text: &str) -> String {
    let text = text.replace(|c: char| c.is_control() && c != '\n', " ");
    format!("\"{}{}\"", if is_formula(&text) { "'" } else { "" }, text.replace('"', "\"\""))
}

/// A cell among others. A spreadsheet that parts the line at semicolons does not see its quotes.
pub(crate) fn title_cell(text: &str) -> String {
    cell(&defused(text, false, |_| false))
}

/// Puts an apostrophe before each part of a cell that a spreadsheet could run as a formula, unless it `may_stay`. A
/// spreadsheet may begin a cell after a semicolon, a tab or a line's end, and after a comma if `commas_part`.
pub fn defused(cell: &str, commas_part: bool, may_stay: fn(&str) -> bool) -> Cow<'_, str> {
    let ends_cell = |it: char| matches!(it, ';' | '\t' | '\n' | '\r') || (it == ',' && commas_part);
    let could_run = |part: &str| {
        let part = part.trim_end_matches(ends_cell);
        let part = part.trim_start_matches(|it: char| it.is_whitespace() || it == '"');
        is_formula(part) && !may_stay(part)
    };
    let parts = cell.split_inclusive(ends_cell);
    if !parts.clone().any(could_run) {
        return cell.into();
    }
    parts.flat_map(|part| [if could_run(part) { "'" } else { "" }, part]).collect()
}

/// Whether a spreadsheet would run a cell with this text.
pub fn is_formula(text: &str) -> bool {
    text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}
