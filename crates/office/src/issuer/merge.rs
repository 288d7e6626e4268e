//! The mail-merge file: a list of members, with each one's credential added.

use std::path::Path;

use anyhow::{Context, Result};
use parmix_client::Credential;
use parmix_pages::Hosts;
use parmix_server::durable::UNFINISHED;
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::list::{ADDED_COLUMNS, List};
use crate::{csv_file::Writer, files};

const ROWS_AT_ONCE: usize = 1 << 14;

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

/// Writes the rows for which `credential` gives one. It is told each row's position in the list.
/// Returns the positions of those rows.
pub fn write(
    path: &Path,
    list: &List,
    hosts: &Hosts,
    credential: impl Fn(usize) -> Option<Credential> + Sync,
) -> Result<Vec<usize>> {
    // The file can take 500 MB, so it is streamed. As a temporary file, only its owner can read it.
    let write = || -> Result<Vec<usize>> {
        let file = tempfile::Builder::new()
            .prefix(UNFINISHED)
            .tempfile_in(path.parent().unwrap_or(Path::new(".")))?;
        let table = list.table();
        let mut csv = Writer::new(file.as_file(), table.dialect())?;
        csv.row(table.headings().iter().map(String::as_str).chain(ADDED_COLUMNS))?;
        let (mut rows, count, mut written) =
            (table.rows().enumerate(), list.members().len(), Vec::new());
        for start in (0..count).step_by(ROWS_AT_ONCE) {
            let positions = (start..count.min(start + ROWS_AT_ONCE)).into_par_iter();
            let added: Vec<_> = positions.map(|at| Some(cells(&credential(at)?, hosts))).collect();
            for (added, (at, row)) in added.iter().zip(&mut rows) {
                if let Some(added) = added {
                    csv.row(row.cells().chain(added.iter().map(|it| it.as_str())))?;
                    written.push(at);
                }
            }
        }
        csv.finish()?.sync_all()?;
        file.persist_noclobber(path)?;
        Ok(written)
    };
    write().with_context(|| files::cannot_write(path))
}
