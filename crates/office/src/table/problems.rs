//! What is wrong with a table, row by row.

use std::fmt;

use serde::Serialize;

use crate::Folder;

/// A list of millions can have a fault in every row.
const MOST_KEPT: usize = 1000;
const MOST_IN_WORDS: usize = 20;
const MAX_WARNINGS: usize = 3;

/// Why a table is refused. A front gets it from an error with `downcast_ref`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Problems {
    /// The table's file, or its files.
    pub file: String,
    /// The first thousand that were found, in the order of their lines.
    pub shown: Vec<Problem>,
    pub total: usize,
    /// Whether the search stopped early, so that there may be more than `total`.
    pub is_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    /// Which file, if the table has several.
    pub file: Option<String>,
    /// None if it is a fault of the whole table.
    pub line: Option<u32>,
    /// The fault and its fix.
    pub what: String,
}

impl From<String> for Problem {
    fn from(what: String) -> Self {
        Self { file: None, line: None, what }
    }
}

impl Problems {
    /// Counts a problem, and makes its words only if they will be kept.
    pub fn add(&mut self, problem: impl FnOnce() -> Problem) {
        self.total += 1;
        if self.shown.len() < MOST_KEPT {
            self.shown.push(problem());
        }
    }

    pub fn append(&mut self, other: Self) {
        self.total += other.total;
        self.is_partial |= other.is_partial;
        self.shown.extend(other.shown.into_iter().take(MOST_KEPT - self.shown.len()));
    }

    pub fn is_empty(&self) -> bool {
        self.total == 0
    }

    /// Shows hints about a `file` that is used all the same.
    pub fn warn(&self, folder: &Folder, file: &str) {
        for hint in self.shown.iter().take(MAX_WARNINGS) {
            folder.say(format!("Warning: {file} has as many rows as you said, but see {hint}."));
        }
        if let more @ 1.. = self.total.saturating_sub(MAX_WARNINGS) {
            folder.say(format!("Warning: {more} more of its rows are like that."));
        }
    }

    /// Fails with these problems of `file`, if there are any.
    pub fn refuse(mut self, file: String) -> anyhow::Result<()> {
        self.shown.sort_by(|one, other| (&one.file, one.line).cmp(&(&other.file, other.line)));
        if self.is_empty() { Ok(()) } else { Err(Self { file, ..self }.into()) }
    }
}

impl FromIterator<Problem> for Problems {
    fn from_iter<I: IntoIterator<Item = Problem>>(found: I) -> Self {
        let mut problems = Self::default();
        found.into_iter().for_each(|problem| problems.add(|| problem));
        problems
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.line, &self.file) {
            (Some(line), Some(file)) => write!(f, "line {line} of {file}: {}", self.what),
            (Some(line), None) => write!(f, "line {line}: {}", self.what),
            (None, _) => f.write_str(&self.what),
        }
    }
}

impl fmt::Display for Problems {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} cannot be used; nothing was written:", self.file)?;
        for problem in self.shown.iter().take(MOST_IN_WORDS) {
            write!(f, "\n  {problem}")?;
        }
        match (self.total.saturating_sub(MOST_IN_WORDS), self.is_partial) {
            (0, _) => Ok(()),
            (more, true) => write!(f, "\n  and at least {more} more"),
            (more, false) => write!(f, "\n  and {more} more"),
        }
    }
}

impl std::error::Error for Problems {}
