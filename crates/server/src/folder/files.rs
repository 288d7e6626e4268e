//! Reading, writing, locking and destroying the files of a node's folder, with errors that name them.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use parmix_system::{
    durable::{remove_durably, write_durably},
    patiently,
};
use serde::Serialize;
use zeroize::Zeroizing;

use super::error::{At, FolderError};

pub(super) type Seed = Zeroizing<[u8; 32]>;

/// While this lives, nobody else can lock the folder. The lock is on the folder itself, since a lock file
/// could be deleted under a running node.
#[derive(Debug)]
pub struct Lock(File);

impl Lock {
    pub(super) fn try_on(dir: &Path) -> Result<Self, FolderError> {
        let file = patiently(|| File::open(dir)).at(dir)?;
        match file.try_lock() {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(FolderError::InUse(dir.into())),
            Err(TryLockError::Error(error)) => Err(error).at(dir),
        }
    }

    /// Waits for a lock that keeps out only the other two kinds.
    pub(super) fn share(dir: &Path) -> Result<Self, FolderError> {
        let file = patiently(|| File::open(dir)).at(dir)?;
        file.lock_shared().at(dir).map(|()| Self(file))
    }

    pub(super) fn wait_for(dir: &Path) -> Result<Self, FolderError> {
        let file = patiently(|| File::open(dir)).at(dir)?;
        file.lock().at(dir).map(|()| Self(file))
    }
}

/// Unlocks explicitly. Closing the file is not enough: a child process that another thread is just starting has
/// a copy of its descriptor.
impl Drop for Lock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

pub(super) fn write(path: &Path, bytes: &[u8]) -> Result<(), FolderError> {
    write_durably(path, bytes).at(path)
}

pub(super) fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FolderError> {
    let text = serde_json::to_string_pretty(value).map_err(io::Error::from).at(path)?;
    write(path, (text + "\n").as_bytes())
}

pub(super) fn read_if_there(path: &Path) -> Result<Option<Vec<u8>>, FolderError> {
    unless_missing(patiently(|| fs::read(path))).at(path)
}

/// What a folder holds, or nothing if there is no such folder.
pub(super) fn list(dir: &Path) -> Result<Vec<PathBuf>, FolderError> {
    let entries = unless_missing(fs::read_dir(dir)).at(dir)?.into_iter().flatten();
    entries.map(|entry| Ok(entry.at(dir)?.path())).collect()
}

/// The files in a folder of secrets. Any may be a draft or a copy of one, but a folder there is not the node's.
pub(super) fn list_secrets(dir: &Path) -> Result<Vec<PathBuf>, FolderError> {
    let mut files = Vec::new();
    for path in list(dir)? {
        if unless_missing(fs::metadata(&path)).at(&path)?.is_some_and(|found| found.is_file()) {
            files.push(path);
        }
    }
    Ok(files)
}

pub(crate) fn random_seed() -> Seed {
    let mut seed = Seed::default();
    getrandom::fill(seed.as_mut()).expect("the operating system gives randomness");
    seed
}

pub(super) fn read_seed(path: &Path) -> Result<Option<Seed>, FolderError> {
    let Some(bytes) = read_if_there(path)?.map(Zeroizing::new) else { return Ok(None) };
    let seed = bytes.as_slice().try_into().map_err(|_| FolderError::Damaged(path.into()))?;
    Ok(Some(Zeroizing::new(seed)))
}

/// Overwrites a seed and deletes it. Returns whether there was one.
pub(super) fn destroy_seed(path: &Path) -> Result<bool, FolderError> {
    let destroy = || {
        let mut file = patiently(|| OpenOptions::new().write(true).open(path))?;
        file.write_all(&[0; 32])?;
        file.sync_all()?;
        remove_durably(path)
    };
    Ok(unless_missing(destroy()).at(path)?.is_some())
}

pub(super) fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
