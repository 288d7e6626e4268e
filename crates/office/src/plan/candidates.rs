//! Rows of a table of candidates that cannot go on a ballot.

use parmix_protocol::text::{Lines, Text};

use crate::{
    names::normalised,
    table::{
        Row,
        litter::{is_error, is_total},
    },
};

/// Where a table of candidates has its cells.
pub struct Columns {
    pub home: usize,
    pub name: usize,
    pub description: Option<usize>,
}

impl Columns {
    /// What is wrong with the row, and the fix.
    pub fn objection(&self, row: Row<'_>) -> Option<String> {
        for (column, lines) in [(Some(self.name), Lines::One), (self.description, Lines::Many)] {
            let cell = column.map_or("", |column| row.cell(column).trim());
            if is_error(cell) {
                return Some(format!("{cell:?} is a spreadsheet's error; mend it"));
            }
            if let Err(error) = Text::from(cell).check(&[], lines) {
                return Some(error.to_string());
            }
        }
        None
    }

    /// Whether the row looks like a total or a rule, as a candidate's may too.
    pub fn is_doubtful(&self, row: Row<'_>) -> bool {
        let name = normalised(row.cell(self.name));
        let label = name.replace(&normalised(row.cell(self.home)), "");
        let is_number = |cell: &str| cell.trim().parse::<u32>().is_ok();
        !name.contains(char::is_alphanumeric)
            || is_total(&name)
            || is_total(label.trim())
            || name.split([' ', ':']).any(is_number)
            || self.description.is_some_and(|column| is_number(row.cell(column)))
    }
}
