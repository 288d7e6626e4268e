//! The top of a table, for someone who has yet to say which column is which.

use std::path::Path;

use anyhow::{Context, Result, bail};
use serde::Serialize;

use super::{Key, Row, Rows, text, workbook};
use crate::Folder;

const ROWS_SHOWN: usize = 5;

#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct Sheet {
    /// Empty for a file of text.
    pub name: String,
    pub headings: Vec<String>,
    /// The first few below the headings.
    pub rows: Vec<Vec<String>>,
}

/// Each visible sheet that has anything. It reads only their first rows.
pub fn outline(folder: &Folder, path: &Path) -> Result<Vec<Sheet>> {
    let path = &folder.path(path);
    if workbook::is_named(path) {
        let tops = workbook::open(path).and_then(|mut workbook| workbook::tops(&mut workbook));
        let tops = tops.with_context(|| format!("cannot read {} as a workbook", path.display()))?;
        return Ok(tops.into_iter().filter_map(|(name, rows)| sheet(name, &rows)).collect());
    }
    // No cell can hold this heading, so the separator is the one that gives the most columns.
    let (key, mut top) = (Key { heading: "\0", advice: "", is_prose: false }, None);
    let scanned = text::scan(path, key, |rows, _| {
        top = Some(rows);
        bail!("the first chunk is enough")
    });
    match top {
        Some(rows) => Ok(Vec::from_iter(sheet(String::new(), &rows))),
        None => scanned.map(|()| Vec::new()),
    }
}

fn sheet(name: String, rows: &Rows) -> Option<Sheet> {
    let headings = rows.likely_headings()?;
    let cells = |row: Row<'_>| {
        Vec::from_iter(
            (0..headings.filled_width()).map(|column| row.cell(column).trim().to_owned()),
        )
    };
    let below = rows.iter().filter(|row| row.line > headings.line);
    Some(Sheet {
        name,
        headings: cells(headings),
        rows: below.take(ROWS_SHOWN).map(cells).collect(),
    })
}
