//! The mail-merge file: a list of members, with each one's credential added.

use std::path::Path;

use anyhow::{Context, Result};
use csv::WriterBuilder;
use parmix_client::Credential;
use parmix_pages::Hosts;
use parmix_server::durable::UNFINISHED;
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::list::{ADDED_COLUMNS, List};
use crate::files;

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
pub fn write(
    path: &Path,
    list: &List,
    hosts: &Hosts,
    credential: impl Fn(usize) -> Option<Credential> + Sync,
) -> Result<()> {
    // The file can take 500 MB, so it is streamed. As a temporary file, only its owner can read it.
    let write = || -> Result<()> {
        let file = tempfile::Builder::new()
            .prefix(UNFINISHED)
            .tempfile_in(path.parent().unwrap_or(Path::new(".")))?;
        let mut csv =
            WriterBuilder::new().delimiter(list.file().delimiter()).from_writer(file.as_file());
        let mut reader = list.file().reader();
        csv.write_record(reader.byte_headers()?.iter().chain(ADDED_COLUMNS.map(str::as_bytes)))?;
        let (mut rows, count) = (reader.byte_records(), list.members().len());
        for start in (0..count).step_by(ROWS_AT_ONCE) {
            let positions = (start..count.min(start + ROWS_AT_ONCE)).into_par_iter();
            let added: Vec<_> = positions.map(|at| Some(cells(&credential(at)?, hosts))).collect();
            for (added, row) in added.iter().zip(&mut rows) {
                if let Some(added) = added {
                    csv.write_record(row?.iter().chain(added.iter().map(|it| it.as_bytes())))?;
                }
            }
        }
        csv.into_inner().map_err(|error| error.into_error())?.sync_all()?;
        file.persist_noclobber(path)?;
        Ok(())
    };
    write().with_context(|| files::cannot_write(path))
}
