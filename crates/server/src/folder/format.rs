//! Keeping an older program out of a folder that a newer one has run on. It would take what it cannot read for damage.

use std::io;

use parmix_protocol::version::VERSION;

use super::{
    Folder, RegisterFolder,
    error::{At, FolderError},
    files::{read_if_there, write},
};

const FORMAT: &str = "format";
/// In a register's journal: the last view of release 0.5.0 when this version last started.
const OLD_VIEW: &str = "old-view";

impl Folder {
    /// Fails if a node of a later protocol version has run here.
    pub(super) fn check_format(&self) -> Result<(), FolderError> {
        match self.format()? {
            Some(version) if version > VERSION => Err(FolderError::Newer(self.0.clone(), version)),
            _ => Ok(()),
        }
    }

    /// Whether a node of this protocol version has ever started here.
    pub fn has_run_this_version(&self) -> Result<bool, FolderError> {
        Ok(self.format()? >= Some(VERSION))
    }

    /// Whether this version has run here since release 0.5.0 last did any work on `register`. That release ignores the
    /// folder's version, and so can run again after a trial of this one.
    pub(crate) fn has_taken_over(&self, register: &RegisterFolder) -> Result<bool, FolderError> {
        Ok(self.has_run_this_version()? && unnoted_old_view(register)?.is_none())
    }

    /// Notes that a node of this version runs here.
    pub(crate) fn note_format(&self) -> Result<(), FolderError> {
        let noted = self.note_version();
        for register in self.registers()? {
            if let Some(view) = unnoted_old_view(&register)? {
                write(&register.journal_dir().join(OLD_VIEW), &view)?;
            }
        }
        noted
    }

    fn note_version(&self) -> Result<(), FolderError> {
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

/// The last view in which release 0.5.0 took part, as it would be noted, unless that is noted already.
fn unnoted_old_view(register: &RegisterFolder) -> Result<Option<Vec<u8>>, FolderError> {
    let journal = register.journal_dir();
    let view = parmix_board::last_old_view(&journal).map_err(io::Error::other).at(&journal)?;
    let noted = read_if_there(&journal.join(OLD_VIEW))?;
    Ok(view.map(|view| format!("{view}\n").into_bytes()).filter(|it| Some(it) != noted.as_ref()))
}
