//! Rows of a list that are no members: totals, footers, rules, and the headings of a list that was joined on.
//!
//! Each would get a code, and count towards every share of the roll. No reader can tell all of them from members, so a
//! count from outside the list decides. What is merely odd is a hint at the row that the count has no room for.

use rayon::prelude::*;

use super::spelling;
use crate::{
    names::normalised,
    table::{
        Row, Table,
        litter::{is_error, is_total},
    },
};

/// A count of the rows is looked for among so many at the end.
const MAX_FOOTER_ROWS: usize = 3;
/// Fewer rows than this show no pattern that a further one could break.
const MIN_PATTERN_ROWS: usize = 3;

/// What the rows of one file have in common. It can judge a row once it has observed them all.
#[derive(Default)]
pub struct Pattern {
    id_column: usize,
    headings: Vec<String>,
    rows: usize,
    /// The ids that are numbers, codes or email addresses, as against words.
    codes: usize,
    /// The ids that have a `#` or a colon, as a spreadsheet's errors do.
    like_errors: usize,
    /// The rows without words, and those whose id is no number. Counting stops once there are two.
    wordless: usize,
    unnumbered: usize,
}

impl Pattern {
    /// Takes the file's next rows.
    pub fn observe(&mut self, table: &Table, id_column: usize) {
        self.id_column = id_column;
        self.headings = Vec::from_iter(table.headings().iter().map(|it| normalised(it)));
        self.codes += table.par_rows().filter(|row| is_code(row.cell(id_column))).count();
        self.like_errors +=
            table.par_rows().filter(|row| row.cell(id_column).contains(['#', ':'])).count();
        if self.wordless < 2 {
            self.wordless += table.par_rows().filter(|row| !self.has_words(*row)).count();
        }
        if self.unnumbered < 2 {
            self.unnumbered +=
                table.par_rows().filter(|row| self.number_of(*row).is_none()).count();
        }
        self.rows += table.rows().len();
    }

    /// Why the row with this normalised id cannot be a member.
    pub fn objection(&self, row: Row<'_>, id: &str) -> Option<String> {
        let given = row.cell(self.id_column).trim();
        if self.repeats_headings(row, id) {
            return Some(
                "it repeats the headings; take it out, or name each list's file in members".into(),
            );
        }
        if is_error(given) && 2 * self.like_errors <= self.rows {
            return Some(format!("its id {given:?} is a spreadsheet's error; mend it"));
        }
        if !id.contains(char::is_alphanumeric) {
            return Some(format!("{given:?} is no id; take the row out"));
        }
        let is_alone_without_words = !self.has_words(row) && self.wordless == 1;
        (is_alone_without_words && begins_with_total(id)).then(|| {
            format!("{given:?} is a total, and not a member; take the row out. If it is a member, fill its row in")
        })
    }

    /// Whether the row at this position looks like a note or a total, as a member's may too.
    pub fn is_doubtful(&self, at: usize, row: Row<'_>, id: &str) -> bool {
        let (rows_left, number) = (self.rows - at, number(id.as_bytes()));
        let is_note = self.is_odd(id) && (is_phrase(id) || !self.has_words(row));
        let is_total = (self.is_odd(id) || !self.has_words(row)) && begins_with_total(id);
        // A list that lacks its last line end makes one line of its last id and the next list's heading.
        let is_joint = matches!(&self.headings[..], [heading] if id.ends_with(heading));
        let is_labelled =
            || self.has_only_a_label(row) && row.cells().any(|cell| is_label(&normalised(cell)));
        let has_pattern = at >= MIN_PATTERN_ROWS;
        let lacks_words = || at > 1 && !self.has_words(row) && self.wordless == 1;
        let lacks_a_number = has_pattern && number.is_none() && self.unnumbered == 1;
        is_note
            || is_total
            || is_joint
            || ((rows_left == 1 || number.is_some_and(|count| count <= at)) && is_labelled())
            || (rows_left <= MAX_FOOTER_ROWS && has_pattern && number == Some(at))
            || (rows_left == 1 && (lacks_words() || lacks_a_number))
    }

    fn is_odd(&self, id: &str) -> bool {
        2 * self.codes > self.rows && !is_code(id)
    }

    fn number_of(&self, row: Row<'_>) -> Option<usize> {
        number(normalised(row.cell(self.id_column)).as_bytes())
    }

    /// The cells besides the id that have a letter, as a name or an address has.
    fn words<'r>(&self, row: Row<'r>) -> impl Iterator<Item = &'r str> + use<'r> {
        let id_column = self.id_column;
        let others = row.cells().enumerate().filter(move |&(at, _)| at != id_column);
        others.map(|(_, cell)| cell).filter(|cell| cell.contains(char::is_alphabetic))
    }

    fn has_words(&self, row: Row<'_>) -> bool {
        self.words(row).next().is_some()
    }

    fn has_only_a_label(&self, row: Row<'_>) -> bool {
        self.words(row).take(2).count() == 1
    }

    /// Whether this row is the first of a second list, which was joined to this one.
    fn repeats_headings(&self, row: Row<'_>, id: &str) -> bool {
        // After a byte order mark, the reader takes a cell's quotes for part of it.
        let name_in = |cell: &str| normalised(cell).replace('"', "");
        let id = id.trim_matches('"');
        let is_heading = |name: &str| self.headings.iter().any(|it| it == name);
        let is_a_word = !id.contains(|it: char| it.is_ascii_digit() || it == '@');
        let repeated = row
            .cells()
            .zip(&self.headings)
            .filter(|&(cell, name)| !name.is_empty() && name_in(cell) == *name);
        // The second list may call its id otherwise, or have its columns in another order.
        self.headings.get(self.id_column).is_some_and(|it| it == id)
            || (is_a_word && 2 * repeated.count() >= self.headings.len())
            || (is_heading(id) && row.cells().all(|cell| is_heading(&name_in(cell))))
    }
}

fn is_code(id: &str) -> bool {
    id.contains(|it: char| it.is_numeric() || it == '@') && !is_phrase(id) && !id.contains(':')
}

/// Whether it has several words, one of which is a word of a language.
fn is_phrase(id: &str) -> bool {
    let is_word = |part: &str| part.chars().filter(|it| it.is_alphabetic()).count() >= 3;
    id.trim().contains(' ') && id.split(' ').any(is_word)
}

/// Whether a cell names a sum, as "Total members" and the subtotal "North Count" do.
fn is_label(cell: &str) -> bool {
    is_total(cell)
        || cell.starts_with("total ")
        || [" total", " count", " result"].iter().any(|it| cell.ends_with(it))
}

/// The number that a normalised id spells.
fn number(id: &[u8]) -> Option<usize> {
    spelling::key(id).parse().ok()
}

fn begins_with_total(id: &str) -> bool {
    !id.starts_with(|it: char| it.is_ascii_digit())
        && (is_total(id) || id.split([' ', ':']).next().is_some_and(is_total))
}
