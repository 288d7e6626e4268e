//! A table as a desk's store keeps it: its head once, and its rows in pages.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Dialect, Rows, Span, Table, Unclear};

/// All of a table but its rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub headings: Vec<String>,
    pub is_marked: bool,
    delimiter: u8,
    files: Vec<String>,
    unclear: Unclear,
}

impl Head {
    pub fn of(table: &Table) -> Self {
        // The folder may be moved, so a file is known by its name alone.
        let names = table.files.iter().map(|path| path.file_name().unwrap_or_default());
        Self {
            headings: table.headings.clone(),
            is_marked: table.dialect.is_marked,
            delimiter: table.dialect.delimiter,
            files: names.map(|name| name.to_string_lossy().into_owned()).collect(),
            unclear: table.unclear.clone(),
        }
    }

    /// A table with no rows.
    pub fn table(&self) -> Table {
        Table {
            headings: self.headings.clone(),
            rows: Rows::default(),
            files: self.files.iter().map(Into::into).collect(),
            dialect: Dialect { delimiter: self.delimiter, is_marked: self.is_marked },
            unclear: self.unclear.clone(),
        }
    }
}

impl Table {
    /// Its rows as one text, and where each stands in that.
    pub fn page(&self) -> Result<(&str, Vec<u8>)> {
        let place = |span: &Span| (span.start as u64, span.len, span.line, span.file as u32);
        Ok((&self.rows.text, borsh::to_vec(&Vec::from_iter(self.rows.spans.iter().map(place)))?))
    }

    /// A table with this head, and the rows of a [page](Self::page).
    pub fn with_page(&self, text: String, places: &[u8]) -> Result<Self> {
        let mut spans = Vec::new();
        for (start, len, line, file) in borsh::from_slice::<Vec<(u64, u32, u32, u32)>>(places)? {
            let end = start.saturating_add(len.into());
            ensure!(text.get(start as usize..end as usize).is_some(), "a page of rows is damaged");
            spans.push(Span { start: start as usize, len, line, file: file as usize });
        }
        Ok(Self { rows: Rows { text, spans }, ..self.without_rows() })
    }

    /// Adds a row, with a cell for each heading. It stands at `line` of the `file` with that number.
    pub fn push_cells<'a>(
        &mut self,
        (file, line): (usize, u32),
        cells: impl Iterator<Item = &'a str> + Clone,
    ) -> Result<()> {
        let before = self.rows.spans.len();
        self.dialect.is_marked |= !cells.clone().all(str::is_ascii);
        self.rows.push(line, cells.chain(std::iter::repeat("")).take(self.headings.len()))?;
        ensure!(self.rows.spans.len() > before, "a row is empty");
        self.rows.spans.iter_mut().skip(before).for_each(|span| span.file = file);
        Ok(())
    }
}
