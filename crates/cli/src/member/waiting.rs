//! A submission that has no certain outcome yet, kept beside the file for its receipt.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use parmix_client::Credential;
use parmix_crypto::Digest;
use parmix_protocol::Submission;
use parmix_system::durable::remove_durably;
use zeroize::Zeroizing;

use crate::files;

/// The files of one receipt's waiting submission. Only one command has them at a time.
pub struct Waiting {
    path: PathBuf,
    /// It is locked, and holds the [`tag`] of the submission.
    tag_file: File,
    tag_path: PathBuf,
}

impl Waiting {
    /// Waits until no other command is at work on this receipt.
    pub fn beside(receipt: &Path) -> Result<Self> {
        let path = receipt.with_added_extension("pending");
        let tag_path = receipt.with_added_extension("pending-tag");
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        loop {
            let tag_file =
                options.open(&tag_path).with_context(|| files::cannot_write(&tag_path))?;
            tag_file.lock().with_context(|| files::cannot_write(&tag_path))?;
            // Whoever held the lock may have removed the file.
            let locked = tag_file.metadata()?.ino();
            if fs::metadata(&tag_path).is_ok_and(|there| there.ino() == locked) {
                return Ok(Self { path, tag_file, tag_path });
            }
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn submission(&self) -> Result<Option<Bytes>> {
        match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => Ok(Some(
                read.with_context(|| format!("cannot read {}", self.path.display()))?.into(),
            )),
        }
    }

    pub fn keep(
        &self,
        halves: &[Option<&Credential>],
        submission: &Submission,
        plaintext: &[u8],
    ) -> Result<()> {
        let written = self.tag_file.write_all_at(&tag(halves, submission, plaintext).0, 0);
        written
            .and_then(|()| self.tag_file.sync_all())
            .with_context(|| files::cannot_write(&self.tag_path))?;
        files::create(&self.path, submission.bytes())
    }

    /// Whether `submission` was kept with this plaintext.
    pub fn holds(
        &self,
        halves: &[Option<&Credential>],
        submission: &Submission,
        plaintext: &[u8],
    ) -> Result<bool> {
        Ok(files::read(&self.tag_path)? == tag(halves, submission, plaintext).0)
    }

    pub fn clear(&self) -> Result<()> {
        remove_durably(&self.path).with_context(|| format!("cannot remove {}", self.path.display()))
    }

    /// The same, if a submission waits.
    pub fn clear_any(&self) -> Result<()> {
        self.submission()?.map_or(Ok(()), |_| self.clear())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if matches!(self.path.try_exists(), Ok(false)) {
            let _ = files::destroy(&self.tag_path);
        }
    }
}

/// A ballot has few possible plaintexts, so a plain hash would reveal it. Nobody can try them against this one without
/// the member's codes.
fn tag(halves: &[Option<&Credential>], submission: &Submission, plaintext: &[u8]) -> Digest {
    let mut halves = Vec::from_iter(halves.iter().flatten());
    halves.sort_by_key(|half| half.issuer().index());
    let mut hashed = Zeroizing::new(Vec::with_capacity(plaintext.len() + 256));
    hashed.extend(submission.digest().0);
    for half in halves {
        hashed.extend(half.code().as_bytes());
    }
    hashed.extend(plaintext);
    Digest::of(&hashed)
}
