//! The new folder of letters that `--out` asks for.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use parmix_client::{Credential, Issuer};
use parmix_crypto::MemberId;
use parmix_pages::Hosts;
use parmix_server::unix_ms;

use super::{desk::Desk, letters};
use crate::files;

/// The folders that other commands replace, or take as a sign that the round is over.
const RESERVED: [&str; 5] =
    [letters::FOLDER, letters::DRAFT, "pages", files::RECORD, files::RESULT];

/// A name that is free. It stays so while the desk holds its lock.
pub struct Out {
    name: PathBuf,
    cutoff_ms: u64,
}

impl Out {
    /// Writes every letter once with a useless code, so that a bad template or a full disk fails before any change.
    pub async fn try_out(name: &Path, desk: &Desk, hosts: &Hosts) -> Result<Self> {
        // `parmix forget` looks no further than the round's folder.
        ensure!(
            name.parent() == Some(Path::new("")),
            "--out takes the name of a new folder, which is made in this one"
        );
        ensure!(
            RESERVED.iter().all(|&reserved| name != Path::new(reserved)),
            "parmix needs the folder {} for itself; name another",
            name.display()
        );
        files::must_be_new(name)?;
        letters::check_addresses(&desk.plan, &desk.list)?;
        let first_cutoff_ms = desk.client.round().manifest().times.cutoff_ms;
        let cutoff_ms = match desk.client.overview().await {
            Ok(status) => status.cutoff_ms,
            // A letter must not tell its member that it is too late.
            Err(error) if unix_ms() >= first_cutoff_ms => return Err(error.into()),
            Err(_) => first_cutoff_ms,
        };
        let out = Self { name: name.to_owned(), cutoff_ms };
        let nobody = Issuer::at(desk.map.id, &[0; 32]);
        let (useless, _) = nobody.issue(desk.client.round().id(), MemberId(0), 0, &[]);
        let tried = out.write_draft(desk, hosts, |_| Some(useless.clone()));
        tried.and(letters::destroy_draft())?;
        Ok(out)
    }

    /// When this returns, the draft is the folder, and on the disk. That never appears half written, so a command that
    /// was cut short can be run again with the same name.
    pub fn publish(self) -> Result<()> {
        letters::publish_draft(&self.name)
    }

    pub fn write_draft(
        &self,
        desk: &Desk,
        hosts: &Hosts,
        credential: impl Fn(usize) -> Option<Credential> + Sync,
    ) -> Result<()> {
        let (draft, round) = (Path::new(letters::DRAFT), desk.client.round());
        letters::write(draft, &desk.plan, round, self.cutoff_ms, hosts, &desk.list, credential)
    }
}
