//! What a node remembers of its manifests, so that it does not parse each of them every few seconds.

use std::{collections::BTreeMap, os::unix::fs::MetadataExt, path::PathBuf, time::SystemTime};

use parking_lot::Mutex;
use parmix_protocol::register::RegisterId;

use super::{
    RoundFolder,
    error::{At, FolderError},
    files::unless_missing,
};

/// What a sound manifest says of where its round belongs.
#[derive(Clone, Copy)]
pub(super) struct Placed {
    /// A round of version 3 has none.
    pub register: Option<RegisterId>,
}

/// Tells one version of a file from another: its inode, its length and when it was written.
type Stamp = (u64, u64, SystemTime);

/// A folder is only a path, and is named anew for each use. So the process keeps these.
static PLACED: Mutex<BTreeMap<PathBuf, (Stamp, Placed)>> = Mutex::new(BTreeMap::new());

impl RoundFolder {
    /// `None` if the manifest is missing or damaged. Its id is its hash, so what was once read from it stays true.
    pub(super) fn placed(&self) -> Result<Option<Placed>, FolderError> {
        let path = self.manifest_file();
        let Some(file) = unless_missing(path.metadata()).at(&path)? else {
            PLACED.lock().remove(&path);
            return Ok(None);
        };
        let stamp = (file.ino(), file.len(), file.modified().at(&path)?);
        if let Some(&(_, placed)) = PLACED.lock().get(&path).filter(|(it, _)| *it == stamp) {
            return Ok(Some(placed));
        }
        let Some(round) = self.manifest_if_sound()? else { return Ok(None) };
        let placed = Placed { register: round.manifest().register };
        PLACED.lock().insert(path, (stamp, placed));
        Ok(Some(placed))
    }
}
