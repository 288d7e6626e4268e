//! The console's own files, which are JSON that only their owner can read.

use std::{fs, io, path::Path};

use anyhow::{Context, Result};
use parmix_system::durable::write_secret;
use serde::{Serialize, de::DeserializeOwned};

/// `None` if there is no such file.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    serde_json::from_slice(&bytes)
        .with_context(|| format!("{} is damaged; put it back from a backup", path.display()))
}

/// Returns once the file would survive a power cut.
pub fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    write_secret(path, &serde_json::to_vec_pretty(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
