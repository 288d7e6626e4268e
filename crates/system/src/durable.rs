//! Writing files that survive a power cut whole, or not at all.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;

use crate::open_files::patiently;

/// The prefix of a temporary file's name. Such a file that is left after a crash can be deleted.
pub const UNFINISHED: &str = ".unfinished-";

#[cfg(feature = "lab")]
thread_local! {
    /// How many more files this thread can write before its disk is full.
    pub static FILES_LEFT: std::cell::Cell<usize> = const { std::cell::Cell::new(usize::MAX) };
}

/// Replaces the file at `path`. When this returns, the new content is on the disk.
pub fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_with_mode(path, bytes, 0o644)
}

/// As [`write_durably`], for a file that only its owner may ever read.
pub fn write_secret(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_with_mode(path, bytes, 0o600)
}

/// Makes a folder and its missing parents, each durably.
pub fn create_dir_durably(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        // An earlier call may have made it, and then failed to sync. No call made one in a parent that is closed to
        // this user, or that cannot be synced at all.
        use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
        return sync_parent(path).or_else(|error| match error.kind() {
            PermissionDenied | InvalidInput | ReadOnlyFilesystem => Ok(()),
            _ => Err(error),
        });
    }
    create_dir_durably(parent(path))?;
    fs::create_dir_all(path)?;
    sync_parent(path)
}

/// Deletes a file so that a power cut cannot bring it back.
pub fn remove_durably(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    sync_parent(path)
}

/// Moves a file so that a power cut cannot undo it.
pub fn move_durably(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_parent(to).and_then(|()| sync_parent(from))
}

/// A file that is written under a temporary name, and is deleted unless it is persisted.
pub struct Draft(NamedTempFile);

impl Draft {
    /// An empty draft in the folder of `path`.
    pub fn beside(path: &Path) -> io::Result<Self> {
        Self::with_mode(path, 0o644)
    }

    fn with_mode(path: &Path, mode: u32) -> io::Result<Self> {
        #[cfg(feature = "lab")]
        if FILES_LEFT.replace(FILES_LEFT.get().saturating_sub(1)) == 0 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        // `tempfile`'s own way of opening hides the error's number.
        let create = |path: &Path| {
            patiently(|| File::options().write(true).create_new(true).mode(mode).open(path))
        };
        tempfile::Builder::new().prefix(UNFINISHED).make_in(parent(path), create).map(Self)
    }

    /// The file to write to.
    pub fn file(&self) -> &File {
        self.0.as_file()
    }

    /// Its temporary name.
    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Replaces the file at `path`. When this returns, the new content is on the disk.
    pub fn persist(self, path: &Path) -> io::Result<()> {
        Self::persist_together(vec![(self, path.into())])
    }

    /// The same for drafts of one folder, which is synced only once.
    pub(crate) fn persist_together(drafts: Vec<(Self, PathBuf)>) -> io::Result<()> {
        drafts.iter().try_for_each(|(draft, _)| draft.file().sync_all())?;
        let mut last = None;
        for (draft, path) in drafts {
            draft.0.persist(&path)?;
            last = Some(path);
        }
        last.map_or(Ok(()), |path| sync_parent(&path))
    }
}

fn write_with_mode(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let draft = Draft::with_mode(path, mode)?;
    draft.file().write_all(bytes)?;
    draft.persist(path)
}

/// Makes the name of a file or a folder last. One that is found in place may be from a call whose sync failed.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    patiently(|| File::open(parent(path)))?.sync_all()
}

/// The room left on the disk that holds `path`.
pub fn free_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
