//! Keeping an older program out of a folder that a newer one has run on. It would take what it cannot read for damage.

use parmix_protocol::version::VERSION;

use super::{
    Folder,
    error::FolderError,
    files::{read_if_there, write},
};

const FORMAT: &str = "format";

impl Folder {
    /// Fails if a node of a later protocol version has run here.
    pub(super) fn check_format(&self) -> Result<(), FolderError> {
        match self.format()? {
            Some(version) if version > VERSION => Err(FolderError::Newer(self.0.clone(), version)),
            _ => Ok(()),
        }
    }

    pub(crate) fn has_run_this_version(&self) -> Result<bool, FolderError> {
        Ok(self.format()? >= Some(VERSION))
    }

    /// Notes that a node of this version runs here.
    pub(crate) fn note_format(&self) -> Result<(), FolderError> {
        if self.has_run_this_version()? {
            return Ok(());
        }
        write(&self.0.join(FORMAT), format!("{VERSION}\n").as_bytes())
    }

    /// Releases up to 0.5.0 wrote none, and a damaged one counts as none.
    fn format(&self) -> Result<Option<u32>, FolderError> {
        let bytes = read_if_there(&self.0.join(FORMAT))?;
        Ok(bytes.and_then(|bytes| str::from_utf8(&bytes).ok()?.trim().parse().ok()))
    }
}
