//! The new folder of letters that `--out` asks for.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use parmix_client::{Credential, Issuer};
use parmix_crypto::MemberId;
use parmix_pages::Hosts;

use super::{desk::Desk, letters};
use crate::files;

/// The folders that other commands replace, or take as a sign that the round is over.
const RESERVED: [&str; 5] =
    [letters::FOLDER, letters::DRAFT, "pages", files::RECORD, files::RESULT];

/// A name that is free. It stays so while the desk holds its lock.
pub struct Out(PathBuf);

impl Out {
    /// Writes every letter once with a useless code, so that a bad template or a full disk fails before any change.
    pub fn try_out(name: &Path, desk: &Desk, hosts: &Hosts) -> Result<Self> {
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
        let nobody = Issuer::at(desk.map.id, &[0; 32]);
        let (useless, _) = nobody.issue(desk.client.round().id(), MemberId(0), 0, &[]);
        let tried = write_draft(desk, hosts, |_| Some(useless.clone()));
        tried.and(letters::destroy_draft())?;
        Ok(Self(name.to_owned()))
    }

    /// When this returns, the folder is on the disk. It never appears half written, so a command that was cut
    /// short can be run again with the same name.
    pub fn write(
        &self,
        desk: &Desk,
        hosts: &Hosts,
        credential: impl Fn(usize) -> Option<Credential> + Sync,
    ) -> Result<()> {
        write_draft(desk, hosts, credential)?;
        letters::publish_draft(&self.0)
    }
}

fn write_draft(
    desk: &Desk,
    hosts: &Hosts,
    credential: impl Fn(usize) -> Option<Credential> + Sync,
) -> Result<()> {
    let draft = Path::new(letters::DRAFT);
    letters::write(draft, &desk.plan, desk.client.round(), hosts, &desk.list, credential)
}
