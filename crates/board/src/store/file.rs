//! A file that a simulation can stand in for.

use std::{
    fs,
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use futures::future::{BoxFuture, FutureExt, ready};
use rustix::fs::{Advice, fadvise};

use crate::Error;

/// Bytes on a disk. What was written is safe from a power cut only after [`File::sync`].
///
/// When a sync fails, Linux keeps the bytes readable and stops trying to store them. A later sync then succeeds
/// without them, also in another process.
pub(crate) trait File: Send + Sync {
    fn path(&self) -> &Path;
    fn len(&self) -> io::Result<u64>;
    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&self, len: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Asks that later reads come from the disk. It skips what has yet to be synced, and a system may ignore it.
    fn drop_cache(&self) -> io::Result<()>;

    /// Durably copies these bytes to a file beside this one, and names that.
    fn copy_aside(&self, bytes: Range<u64>) -> io::Result<PathBuf>;

    /// The time that a sync takes in a simulation, where no call can block. Writers await it before each sync.
    fn simulated_delay(&self) -> BoxFuture<'static, ()> {
        ready(()).boxed()
    }
}

/// A real file.
pub(crate) struct OsFile {
    file: fs::File,
    path: PathBuf,
}

impl OsFile {
    /// Opens `path`, and makes it and its folders, durably, if they are missing.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let open = || {
            let path = std::path::absolute(path)?;
            let missing = path.ancestors().take_while(|part| !part.exists()).count();
            path.parent().map(fs::create_dir_all).transpose()?;
            let file = fs::File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(&path)?;
            for folder in path.ancestors().skip(1).take(missing.max(1)) {
                fs::File::open(folder)?.sync_all()?;
            }
            Ok(Self { file, path })
        };
        open().map_err(Error::disk(path))
    }

    pub fn open_to_read(path: &Path) -> Result<Self, Error> {
        Ok(Self { file: fs::File::open(path).map_err(Error::disk(path))?, path: path.into() })
    }
}

impl File for OsFile {
    fn path(&self) -> &Path {
        &self.path
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.file.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn drop_cache(&self) -> io::Result<()> {
        Ok(fadvise(&self.file, 0, None, Advice::DontNeed)?)
    }

    fn copy_aside(&self, bytes: Range<u64>) -> io::Result<PathBuf> {
        // A start that is cut short comes to the same name again, and so makes no second copy.
        let aside = self.path.with_extension(format!("damaged-{}-{}", bytes.start, bytes.end));
        let draft = self.path.with_extension("draft");
        let copy = || {
            let (mut from, mut to) = (&self.file, fs::File::create(&draft)?);
            from.seek(SeekFrom::Start(bytes.start))?;
            io::copy(&mut from.take(bytes.end - bytes.start), &mut to)?;
            to.sync_all()?;
            fs::rename(&draft, &aside)?;
            self.path.parent().map_or(Ok(()), |folder| fs::File::open(folder)?.sync_all())
        };
        copy().inspect_err(|_| drop(fs::remove_file(&draft)))?;
        Ok(aside)
    }
}

/// Puts a new, synced file at `path`, all or nothing. It is written at `draft`, which nobody else may be using.
/// The caller syncs the folder.
pub(crate) fn replace(path: &Path, draft: &Path, bytes: &[u8]) -> Result<(), Error> {
    let replace = || {
        let mut file = fs::File::create(draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(draft, path)
    };
    replace().map_err(Error::disk(path))
}

/// Makes the names in `folder` last.
pub(crate) fn sync_folder(folder: &Path) -> Result<(), Error> {
    fs::File::open(folder).and_then(|folder| folder.sync_all()).map_err(Error::disk(folder))
}
