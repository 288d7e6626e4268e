//! A table's length, as someone knows it from another source. No reader can tell a total or a footer from an entry, or
//! see that rows were lost, so that second fact decides.

use std::cmp::Ordering;

use anyhow::Result;

use super::Problems;

pub struct Stated<'a> {
    pub count: usize,
    /// The setting or the option that gave it.
    pub by: &'a str,
    /// What the rows are, in the plural.
    pub of: &'a str,
}

impl Stated<'_> {
    /// Refuses a `file` that has another number of `rows`, with `hints` at the odd ones. The refusal leaves that number
    /// out, since a count that was copied from it would prove nothing.
    pub fn confirm(&self, rows: usize, file: &str, hints: Problems) -> Result<()> {
        let Self { count, by, of } = self;
        let (relation, advice) = match rows.cmp(count) {
            Ordering::Equal => return Ok(()),
            Ordering::Greater => ("more", "Take out any total, footer or double"),
            Ordering::Less => ("fewer", "Look for rows that were lost, or joined into one"),
        };
        let mut problems = Problems::default();
        problems.add(|| {
            format!(
                "it has {relation} rows than the {count} {of} that {by} says. {advice}, or check {by} against its source"
            )
            .into()
        });
        problems.append(hints);
        problems.refuse(file.to_owned())
    }
}
