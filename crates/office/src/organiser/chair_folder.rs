//! The folder that `parmix propose` makes for the chair of a series, or of a vote that stays open into a meeting.

use anyhow::{Context, Result};
use parmix_crypto::sign::VerifyingKey;
use parmix_protocol::{federation::Document, register::Register};
use parmix_system::durable::create_dir_durably;

use crate::{
    Folder,
    files::{self, MANIFEST, REGISTER, SERIES},
};

pub const FOLDER: &str = "chair";
pub const KEY: &str = "chair.key";

/// The key of the chair of the folder's series or vote. It is drawn only if the folder has none.
pub fn own_key(folder: &Folder) -> Result<VerifyingKey> {
    let (dir, path) = (&folder.path(FOLDER), folder.path(FOLDER).join(KEY));
    if !files::exists(&path)? {
        // The organiser need not keep a copy of what the chair was given.
        if let Ok(series) = folder.series() {
            return Ok(series.file().chair);
        }
        if let Some(chair) = folder.proposed().ok().and_then(|round| round.manifest().chair) {
            return Ok(chair.key);
        }
        create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
        files::create_secret(&path, files::random_seed()?.as_slice())?;
    }
    Ok(files::read_key(&path)?.public())
}

/// Whether a proposal has a chair.
pub fn is_needed_by(document: &Document) -> bool {
    matches!(document, Document::Series(_))
        || document.manifest().is_some_and(|it| it.chair.is_some())
}

/// Puts the public files beside the chair's key.
pub fn equip(folder: &Folder, register: &Register, document: &Document) -> Result<()> {
    let dir = &folder.path(FOLDER);
    create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
    files::replace(&dir.join(REGISTER), &register.file().to_bytes())?;
    let (own, other) = if matches!(document, Document::Series(_)) {
        (SERIES, MANIFEST)
    } else {
        (MANIFEST, SERIES)
    };
    files::remove(&dir.join(other))?;
    files::replace(&dir.join(own), &document.to_bytes())
}
