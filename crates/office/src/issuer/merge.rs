//! The mail-merge file: a list of members, with each one's credential added.

use std::{io::Write, path::Path};

use anyhow::Result;
use parmix_client::Credential;
use parmix_pages::Hosts;
use parmix_system::durable::UNFINISHED;
use rayon::prelude::*;
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

use super::{
    list::{ADDED_COLUMNS, List},
    values::Values,
};
use crate::{
    csv_file::{Dialect, Writer},
    table::Table,
};

/// So many rows are one thread's work.
const ROWS_AT_ONCE: usize = 512;

/// The cells of [`ADDED_COLUMNS`].
pub fn cells(credential: &Credential, hosts: &Hosts) -> [Zeroizing<String>; 5] {
    let (number, checker) = (credential.member().to_string(), hosts.checker().to_owned());
    let audit = hosts.audit().to_string();
    [
        credential.link(hosts.ballot()),
        credential.code(),
        number.into(),
        checker.into(),
        audit.into(),
    ]
}

/// A file that is being written. As a temporary one, only its owner can read it.
pub struct MergeFile(NamedTempFile);

impl MergeFile {
    /// One in the folder `dir`, for a list with these headings.
    pub fn begin(dir: &Path, head: &Table) -> Result<Self> {
        let file = tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(dir)?;
        let mut csv = Writer::new(file, head.dialect())?;
        csv.row(head.headings().iter().map(String::as_str).chain(ADDED_COLUMNS))?;
        csv.finish().map(Self)
    }

    /// Adds the rows at these positions of a chunk, each with its credential. Returns how many bytes they take.
    pub fn add(
        &mut self,
        chunk: &List,
        rows: &[(usize, Credential)],
        values: &Values<'_>,
    ) -> Result<usize> {
        let table = chunk.table();
        let texts = rows.par_chunks(ROWS_AT_ONCE).map(|rows| {
            let mut text = Zeroizing::new(Vec::with_capacity(rows.len() * 512));
            let mut csv = Writer::new(&mut *text, Dialect { is_marked: false, ..table.dialect() })?;
            for (at, credential) in rows {
                let added = cells(credential, values.hosts);
                let given = values.cells(chunk, *at, credential.member())?;
                csv.row(given.chain(added.iter().map(|it| it.as_str())))?;
            }
            csv.finish()?;
            Ok(text)
        });
        let texts = texts.collect::<Result<Vec<_>>>()?;
        texts.iter().try_for_each(|text| self.0.write_all(text))?;
        // Wiping them is work too.
        Ok(texts.into_par_iter().map(|text| text.len()).sum())
    }

    pub fn finish(self, path: &Path) -> Result<()> {
        self.0.as_file().sync_all()?;
        self.0.persist_noclobber(path)?;
        Ok(())
    }
}
