//! The folder that `parmix propose` makes for the chair of a series.

use anyhow::{Context, Result};
use parmix_crypto::sign::VerifyingKey;
use parmix_protocol::register::{Register, Series};
use parmix_server::durable::create_dir_durably;

use crate::{
    Folder,
    files::{self, REGISTER, SERIES},
};

pub const FOLDER: &str = "chair";
pub const KEY: &str = "chair.key";

/// The key of the chair of the folder's series. It is drawn only if the folder has none.
pub fn own_key(folder: &Folder) -> Result<VerifyingKey> {
    let (dir, path) = (&folder.path(FOLDER), folder.path(FOLDER).join(KEY));
    if !files::exists(&path)? {
        // The organiser need not keep a copy of what the chair was given.
        if let Ok(series) = folder.series() {
            return Ok(series.file().chair);
        }
        create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
        files::create_secret(&path, files::random_seed()?.as_slice())?;
    }
    Ok(files::read_key(&path)?.public())
}

/// Puts the public files beside the chair's key.
pub fn equip(folder: &Folder, register: &Register, series: &Series) -> Result<()> {
    let dir = &folder.path(FOLDER);
    create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
    files::replace(&dir.join(REGISTER), &register.file().to_bytes())?;
    files::replace(&dir.join(SERIES), &series.file().to_bytes())
}
