//! The columns of a list that make up the address on a printed letter.

use anyhow::{Result, ensure};

use crate::{
    names::{same, skeleton},
    plan::Plan,
    table::{Row, Table, litter::is_error},
};

/// Headings of lines of an address, as [skeletons](skeleton) without a number at the end.
const PARTS: [&str; 19] = [
    "address",
    "addressline",
    "addr",
    "postaladdress",
    "mailingaddress",
    "homeaddress",
    "street",
    "streetaddress",
    "housenumber",
    "pobox",
    "town",
    "posttown",
    "city",
    "towncity",
    "postcode",
    "postalcode",
    "zip",
    "zipcode",
    "zippostalcode",
];
/// These are lines of an address only beside one of [`PARTS`].
const WIDER_PARTS: [&str; 4] = ["county", "state", "province", "country"];

pub struct Address {
    name: Option<usize>,
    columns: Vec<usize>,
}

impl Address {
    /// The columns that the plan names, or else those with the usual headings, in the list's order. One that the
    /// letter's template prints by itself in the envelope's `window` is not printed a second time.
    pub fn of(plan: &Plan, table: &Table, window: &str) -> Result<Self> {
        let name = name_column(table.headings());
        // Bare ids, as typed at the help desk, have no address.
        if let Some(named) = plan.address_columns.as_ref().filter(|_| table.headings().len() > 1) {
            return Ok(Self {
                name,
                columns: named.iter().map(|it| table.column(it)).collect::<Result<_>>()?,
            });
        }
        let mut columns = Vec::new();
        for heading in table.headings().iter().filter(|it| is_usual_part(it, table.headings())) {
            if same(heading, "address") || !prints(window, heading) {
                columns.push(table.column(heading)?);
            }
        }
        Ok(Self { name, columns })
    }

    pub fn has(&self, column: usize) -> bool {
        self.columns.contains(&column)
    }

    /// Whether this row's name or address has an error such as `#N/A`, or the list has addresses and this one is empty.
    pub fn is_faulty(&self, row: Row<'_>) -> bool {
        let mut cells = self.columns.iter().map(|&column| row.cell(column).trim());
        self.name.is_some_and(|column| is_error(row.cell(column)))
            || (!self.columns.is_empty()
                && (cells.clone().all(str::is_empty) || cells.any(is_error)))
    }

    /// One member's, with a line for each cell that is filled in.
    pub fn lines(&self, row: Row<'_>) -> String {
        let cells = self.columns.iter().map(|&column| row.cell(column).trim());
        Vec::from_iter(cells.filter(|cell| !cell.is_empty())).join("\n")
    }
}

/// The column of the name to which a letter or a mail is addressed.
pub fn name_column(headings: &[String]) -> Option<usize> {
    let is_whole_name =
        |heading: &String| ["fullname", "membername"].contains(&&*skeleton(heading));
    headings.iter().position(|it| same(it, "name")).or(headings.iter().position(is_whole_name))
}

/// Whether a heading is that of a line of an address, in a list with these `headings`.
pub(super) fn is_usual_part(heading: &str, headings: &[String]) -> bool {
    let is_among = |parts: &[&str], heading: &str| {
        parts.contains(&skeleton(heading).trim_end_matches(char::is_numeric))
    };
    is_among(&PARTS, heading)
        || (is_among(&WIDER_PARTS, heading) && headings.iter().any(|it| is_among(&PARTS, it)))
}

/// The columns of the postal address, wherever a letter prints them.
pub fn postal_columns(plan: &Plan, headings: &[String]) -> Vec<usize> {
    let position = |wanted: &String| headings.iter().position(|heading| same(heading, wanted));
    match &plan.address_columns {
        Some(named) => named.iter().filter_map(position).collect(),
        None => {
            headings.iter().filter(|it| is_usual_part(it, headings)).filter_map(position).collect()
        }
    }
}

/// A column `state` may hold a member's standing, such as "in arrears". Only between two lines of an address is it taken
/// for one without the organiser's word.
pub fn refuse_unsure_state(plan: &Plan, headings: &[String]) -> Result<()> {
    if plan.address_columns.is_some() {
        return Ok(());
    }
    let is_line = |heading: Option<&String>| heading.is_some_and(|it| is_usual_part(it, headings));
    for (at, heading) in headings.iter().enumerate() {
        let neighbours = [at.wrapping_sub(1), at + 1].map(|at| headings.get(at));
        ensure!(
            skeleton(heading) != "state"
                || !is_line(Some(heading))
                || neighbours.into_iter().all(is_line),
            "it is not certain that the column {heading:?} is part of the postal address. Name the address's columns in \
             address_columns"
        );
    }
    Ok(())
}

/// Refuses a workbook in which a name or an address would not reach a letter or a printer as the sheet shows it.
pub fn require_as_shown(plan: &Plan, table: &Table) -> Result<()> {
    let (headings, postal) = (table.headings(), postal_columns(plan, table.headings()));
    let name = name_column(headings);
    let used = (0..).zip(headings).filter(|(at, _)| postal.contains(at) || Some(*at) == name);
    used.into_iter().try_for_each(|(_, heading)| table.require_as_shown(heading))
}

/// What a template may call the column with this heading: a name that Jinja can spell, and the heading in lower case.
pub fn variables(heading: &str) -> [String; 2] {
    let exact = crate::names::normalised(heading);
    let words = exact.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    [Vec::from_iter(words).join("_"), exact]
}

/// Whether a template uses the column with this heading.
pub fn prints(template: &str, heading: &str) -> bool {
    let is_whole = |rest: &str| !rest.starts_with(|it: char| it.is_alphanumeric() || it == '_');
    let mut uses = Vec::new();
    for name in variables(heading).iter().filter(|name| !name.is_empty()) {
        for map in ["letter", "letter.cells"] {
            uses.extend([
                format!("{map}.{name}"),
                format!("{map}[\"{name}\"]"),
                format!("{map}['{name}']"),
            ]);
        }
    }
    uses.iter().any(|it| template.split(it).skip(1).any(is_whole))
}
