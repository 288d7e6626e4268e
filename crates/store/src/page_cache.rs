//! The system's cache of files.

use std::{io, path::Path};

/// Frees the cached pages of a file that are already on the disk. It is only advice, so it cannot fail.
#[cfg(target_os = "linux")]
pub fn uncache(path: &Path) {
    if let Ok(file) = std::fs::File::open(path) {
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

/// Only Linux takes the advice.
#[cfg(not(target_os = "linux"))]
pub fn uncache(_path: &Path) {}

/// Syncs every file on the file system that holds `dir`. For thousands of short files that is far quicker than syncing each.
#[cfg(target_os = "linux")]
pub fn sync_file_system(dir: &Path) -> io::Result<()> {
    Ok(rustix::fs::syncfs(std::fs::File::open(dir)?)?)
}

/// Only Linux can wait for that.
#[cfg(not(target_os = "linux"))]
pub fn sync_file_system(_dir: &Path) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
