//! The vote journal's folder on a real disk.
//!
//! No other node can supply these votes again. So a name that is not the journal's is passed over, and a damaged journal
//! is set aside and not deleted.
//!
//! Up to release 0.5.0 the folder had one of the library's files for each view. Those are read if there is no
//! [log](super::vote_log), and are removed once a log holds their votes.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use commonware_runtime::{self as runtime, Blob, ReadOptions, Storage};

use super::{
    journal::PARTITION,
    vote_log::{GROWTH_BYTES, Sections, VoteFolder, last_number_in, sections_of},
};
use crate::{
    error::Error,
    store::{File, OsFile, replace, sync_folder},
};

const LOG: &str = "log";
const DRAFT: &str = "draft";
/// A log is filled with zeros up to this length, so that it takes no more room later on a disk that others have filled.
const RESERVED_BYTES: usize = GROWTH_BYTES as usize + (128 << 10);

pub(crate) struct VoteFiles {
    /// The board's folder in the journal.
    parent: PathBuf,
    pub folder: PathBuf,
}

impl VoteFiles {
    pub fn within(parent: PathBuf) -> Self {
        Self { folder: parent.join(PARTITION), parent }
    }

    /// The files that hold the votes.
    pub fn paths(&self) -> Result<Vec<PathBuf>, Error> {
        Ok(match self.log()? {
            Some(log) => vec![log],
            None => self.old_files()?.into_iter().map(|(_, path)| path).collect(),
        })
    }

    /// The journal, or `None` if it is damaged. `library` is the library's storage in the parent folder.
    pub async fn read(&self, library: &impl Storage) -> Result<Option<Sections>, Error> {
        if let Some(path) = self.log()? {
            let log = OsFile::open_to_read(&path)?;
            let bytes = log.len().and_then(|len| log.read(0, len as usize));
            return Ok(sections_of(&bytes.map_err(Error::disk(path))?));
        }
        let mut sections = Sections::new();
        for (view, path) in self.old_files()? {
            match read_old_file(library, view).await {
                Ok(section) => sections.insert(view, section),
                Err(runtime::Error::BlobCorrupt(..)) => return Ok(None),
                // The votes may be intact, and cannot be replaced.
                Err(error) => return Err(Error::disk(path)(io::Error::other(error))),
            };
        }
        Ok(Some(sections))
    }

    pub fn is_log(&self, path: &Path) -> bool {
        path == self.folder.join(LOG)
    }

    pub fn last_old_view(&self) -> Result<Option<u64>, Error> {
        Ok(self.old_files()?.into_iter().map(|(view, _)| view).max())
    }

    fn log(&self) -> Result<Option<PathBuf>, Error> {
        let path = self.folder.join(LOG);
        Ok(path.try_exists().map_err(Error::disk(&path))?.then_some(path))
    }

    fn old_files(&self) -> Result<Vec<(u64, PathBuf)>, Error> {
        let list = || {
            let mut files = Vec::new();
            if self.folder.try_exists()? {
                for entry in fs::read_dir(&self.folder)? {
                    let entry = entry?;
                    let view = entry.file_name().to_str().and_then(view_of);
                    files.extend(view.map(|view| (view, entry.path())));
                }
            }
            Ok(files)
        };
        list().map_err(Error::disk(&self.folder))
    }
}

async fn read_old_file(library: &impl Storage, view: u64) -> Result<Vec<u8>, runtime::Error> {
    let (file, len) = library.open(PARTITION, &view.to_be_bytes()).await?;
    Ok(file.read_at(0, len as usize, ReadOptions::default()).await?.coalesce().as_ref().to_vec())
}

fn view_of(name: &str) -> Option<u64> {
    u64::from_str_radix(name, 16).ok().filter(|view| format!("{view:016x}") == name)
}

/// Renames `folder` to the first free name of the form `votes.damaged-1`.
fn rename_aside(folder: &Path) -> io::Result<PathBuf> {
    let mut number = 1;
    loop {
        let aside = folder.with_extension(format!("damaged-{number}"));
        if !aside.try_exists()? {
            return fs::rename(folder, &aside).map(|()| aside);
        }
        number += 1;
    }
}

impl VoteFolder for VoteFiles {
    fn begin_file(&self, bytes: &[u8]) -> Result<Box<dyn File>, Error> {
        if self.log()?.is_none() {
            fs::create_dir_all(&self.folder).map_err(Error::disk(&self.folder))?;
            sync_folder(&self.parent)?;
        }
        let path = self.folder.join(LOG);
        replace(&path, &self.folder.join(DRAFT), bytes)?;
        // This syncs the folder.
        let log = OsFile::open(&path)?;
        for (_, old) in self.old_files()? {
            // One that stays is never read again.
            let _ = fs::remove_file(old);
        }
        // Only now, since the log that this one replaces has just given up that room.
        let zeros = vec![0; RESERVED_BYTES.saturating_sub(bytes.len())];
        log.write(bytes.len() as u64, &zeros).map_err(Error::disk(path))?;
        Ok(Box::new(log))
    }

    fn last_number(&self) -> Result<Option<u64>, Error> {
        let Some(path) = self.log()? else { return Ok(Some(0)) };
        Ok(last_number_in(&fs::read(&path).map_err(Error::disk(path))?))
    }

    fn set_aside(&self) -> Result<(), Error> {
        if !self.folder.try_exists().map_err(Error::disk(&self.folder))? {
            return Ok(());
        }
        let aside = rename_aside(&self.folder).map_err(Error::disk(&self.folder))?;
        tracing::warn!("the damaged vote journal is kept in {}", aside.display());
        sync_folder(&self.parent)
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, WriteOptions, tokio as real};

    use super::*;
    use crate::engine::vote_log::VoteLog;

    const OLD_FILE: &str = "0000000000000007";

    fn only(view: u64) -> Option<Sections> {
        Some([(view, b"votes".to_vec())].into())
    }

    fn begin_log(files: &VoteFiles, view: u64) {
        VoteLog::begin(files, &[(view, Some(b"votes".to_vec()))].into()).unwrap();
    }

    /// Runs `test` on a folder in which the library has left a file for view 7.
    fn with_an_old_file(test: impl AsyncFnOnce(&VoteFiles, &real::Context)) {
        let dir = tempfile::tempdir().unwrap();
        let settings = real::Config::new().with_storage_directory(dir.path());
        real::Runner::new(settings).start(|library| async move {
            let (file, _) = library.open(PARTITION, &7u64.to_be_bytes()).await.unwrap();
            file.write_at(0, b"votes".to_vec(), WriteOptions::SYNC).await.unwrap();
            drop(file);
            test(&VoteFiles::within(dir.path().into()), &library).await;
        });
    }

    #[test]
    fn names_that_are_not_the_journals_are_passed_over_and_stay() {
        with_an_old_file(async |files, library| {
            let copies = ["._0000000000000007", "0000000000000007.bak", "000000000000000A"];
            let names = [[".DS_Store", "abcd", "+000000000000007"], copies].concat();
            names.iter().for_each(|name| fs::write(files.folder.join(name), "litter").unwrap());
            fs::create_dir(files.folder.join("@eaDir")).unwrap();
            assert_eq!(files.read(library).await.unwrap(), only(7));
            begin_log(files, 8);
            assert_eq!(files.read(library).await.unwrap(), only(8));
            assert!(names.iter().all(|name| files.folder.join(name).exists()));
        });
    }

    #[test]
    fn old_files_count_until_a_log_is_in_place_and_never_after() {
        with_an_old_file(async |files, library| {
            let old = files.folder.join(OLD_FILE);
            let bytes = fs::read(&old).unwrap();
            fs::write(files.folder.join(DRAFT), "cut short").unwrap();
            assert_eq!(files.read(library).await.unwrap(), only(7));
            begin_log(files, 8);
            assert!(!old.exists());
            fs::write(&old, bytes).unwrap();
            assert_eq!(files.read(library).await.unwrap(), only(8));
        });
    }

    #[test]
    fn a_log_takes_as_much_room_when_it_is_new_as_when_it_is_full() {
        with_an_old_file(async |files, library| {
            let changes = [(8, Some(b"votes".to_vec()))].into();
            let mut log = VoteLog::begin(files, &changes).unwrap();
            let len = log.file().len().unwrap();
            while !log.is_full() {
                log = log.append(&changes).unwrap();
            }
            assert_eq!(log.file().len().unwrap(), len);
            assert_eq!(files.read(library).await.unwrap(), only(8));
        });
    }

    #[test]
    fn each_damaged_journal_is_kept_and_a_new_one_begins() {
        with_an_old_file(async |files, library| {
            for (name, aside) in [(OLD_FILE, "damaged-1"), (LOG, "damaged-2")] {
                OsFile::open(&files.folder.join(name)).unwrap().write(0, b"damage").unwrap();
                assert_eq!(files.read(library).await.unwrap(), None);
                files.set_aside().unwrap();
                assert!(files.folder.with_extension(aside).join(name).is_file());
                assert_eq!(files.read(library).await.unwrap(), Some(Sections::new()));
                begin_log(files, 8);
            }
        });
    }

    #[test]
    fn a_file_that_cannot_be_read_is_an_error_and_no_sign_of_damage() {
        with_an_old_file(async |files, library| {
            for name in ["0000000000000008", LOG] {
                fs::create_dir_all(files.folder.join(name).join("so that it has a length"))
                    .unwrap();
                assert!(matches!(files.read(library).await, Err(Error::Disk { .. })), "{name}");
            }
        });
    }
}
