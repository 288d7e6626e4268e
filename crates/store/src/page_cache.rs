//! Advice to the system about its cache of files.

use std::path::Path;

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
