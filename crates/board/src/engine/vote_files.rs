//! The vote journal's files on a real disk.
//!
//! No other node can supply them again. So a name that is not the journal's is passed over, and a damaged journal is
//! set aside and not deleted.

use std::{
    fs, io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use commonware_runtime::{BlobVersion, Error, Storage};

use crate::store::sync_folder;

/// The library's storage in `folder`, but for listing and removing a whole partition.
pub(crate) struct VoteFiles<S> {
    pub storage: S,
    pub folder: PathBuf,
}

/// The journal's files in `folder`, each with its view. A missing folder has none.
pub(crate) fn sections_in(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut sections = Vec::new();
    if folder.try_exists()? {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let view = entry.file_name().to_str().and_then(view_of);
            sections.extend(view.map(|view| (view, entry.path())));
        }
    }
    Ok(sections)
}

fn view_of(name: &str) -> Option<u64> {
    u64::from_str_radix(name, 16).ok().filter(|view| format!("{view:016x}") == name)
}

/// Renames `folder` to the first free name of the form `votes.damaged-1`.
fn set_aside(folder: &Path) -> io::Result<PathBuf> {
    let mut number = 1;
    loop {
        let aside = folder.with_extension(format!("damaged-{number}"));
        if !aside.try_exists()? {
            return fs::rename(folder, &aside).map(|()| aside);
        }
        number += 1;
    }
}

impl<S: Storage> Storage for VoteFiles<S> {
    type Blob = S::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.storage.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        if name.is_some() {
            return self.storage.remove(partition, name).await;
        }
        let folder = self.folder.join(partition);
        let aside = set_aside(&folder)?;
        tracing::warn!("the damaged vote journal is kept in {}", aside.display());
        sync_folder(&self.folder).map_err(io::Error::other)?;
        // The library forgets what it knows of a partition only when it removes one.
        fs::create_dir(folder)?;
        self.storage.remove(partition, None).await
    }

    /// The library's own listing calls the whole partition corrupt for one name that it does not know.
    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let sections = sections_in(&self.folder.join(partition))?;
        Ok(sections.into_iter().map(|(view, _)| view.to_be_bytes().to_vec()).collect())
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, tokio as real};

    use super::*;

    /// Runs `test` on a journal whose only section is that of view 7.
    fn with_one_section(test: impl AsyncFnOnce(&VoteFiles<real::Context>, &Path)) {
        let dir = tempfile::tempdir().unwrap();
        let settings = real::Config::new().with_storage_directory(dir.path());
        real::Runner::new(settings).start(|storage| async {
            let files = VoteFiles { storage, folder: dir.path().into() };
            drop(files.open("votes", &7u64.to_be_bytes()).await.unwrap());
            test(&files, &dir.path().join("votes")).await;
        });
    }

    #[test]
    fn names_that_are_not_the_journals_are_passed_over() {
        with_one_section(async |files, votes| {
            let copies = ["._0000000000000007", "0000000000000007.bak", "000000000000000A"];
            for name in [".DS_Store", "abcd", "+000000000000007"].into_iter().chain(copies) {
                fs::write(votes.join(name), "litter").unwrap();
            }
            fs::create_dir(votes.join("@eaDir")).unwrap();
            assert_eq!(files.scan("votes").await.unwrap(), [7u64.to_be_bytes()]);
        });
    }

    #[test]
    fn each_damaged_journal_is_kept_and_a_new_one_begins() {
        with_one_section(async |files, votes| {
            for (view, aside) in [(7, "damaged-1"), (8, "damaged-2")] {
                files.remove("votes", None).await.unwrap();
                assert!(votes.with_extension(aside).join(format!("{view:016x}")).is_file());
                assert!(files.scan("votes").await.unwrap().is_empty());
                drop(files.open("votes", &8u64.to_be_bytes()).await.unwrap());
            }
        });
    }
}
