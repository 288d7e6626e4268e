//! Replacing a file that is too long to be made in memory.

use std::{
    fs::File,
    io::{BufWriter, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
};

use anyhow::{Context, Result};
use parmix_system::durable::{UNFINISHED, move_durably};
use zeroize::Zeroize;

use crate::{Folder, files};

pub const PUBLIC: u32 = 0o644;
pub const SECRET: u32 = 0o600;

/// A whole file under another name, which is destroyed unless it is published.
///
/// That name is the same each time. So what a kill leaves goes when the command is repeated, or with `parmix forget`.
pub struct Draft {
    draft: PathBuf,
    path: PathBuf,
}

impl Draft {
    pub fn write(
        folder: &Folder,
        name: &str,
        mode: u32,
        fill: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<Self> {
        let this =
            Self { draft: folder.path(format!("{UNFINISHED}{name}")), path: folder.path(name) };
        files::destroy(&this.draft)?;
        let write = || {
            let file = File::options().write(true).create_new(true).mode(mode).open(&this.draft)?;
            let mut out = BufWriter::with_capacity(1 << 20, &file);
            let filled = fill(&mut out).and_then(|()| Ok(out.flush()?));
            out.into_parts().1.unwrap_or_default().zeroize();
            filled.and_then(|()| Ok(file.sync_all()?))
        };
        write().with_context(|| files::cannot_write(&this.path)).map(|()| this)
    }

    /// Gives it its name, durably, in place of any file that has it.
    pub fn publish(self) -> Result<()> {
        move_durably(&self.draft, &self.path).with_context(|| files::cannot_write(&self.path))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = files::destroy(&self.draft);
    }
}
