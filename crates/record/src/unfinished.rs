//! The folder of a record that is being downloaded, and the files that arrive in it piece by piece.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Seek, SeekFrom, Write},
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::RwLock;
use parmix_crypto::Digest;
use parmix_protocol::{Blob, Round};
use parmix_store::HintFile;

use crate::{
    Error, Paper,
    error::at,
    folder::{
        BLOBS, BOARD, Files, Folder, MANIFEST, REGISTER, RESULT, ROLL, SERIES, blob_name,
        is_litter, roll_of,
    },
    index::{self, INDEX, Tree, tree_name},
};

/// Marks a record that is still being written. It holds the length of the blocks in `board.log` and the
/// proof that the last of them is final, which is all that the log lacks.
pub(crate) const UNFINISHED: &str = "unfinished";

/// Whether `dir` holds a record that no [`Writer`](crate::Writer) is still to finish. That says nothing of its content.
pub fn is_complete(dir: &Path) -> bool {
    dir.join(MANIFEST).exists() && !dir.join(UNFINISHED).exists()
}

/// Makes a damaged record unfinished again, so that a writer mends it. Does nothing and returns false unless `dir`
/// holds only a record's files, and its manifest is that of `round` or a torn copy of it.
pub fn reopen(dir: &Path, round: &Round) -> Result<bool, Error> {
    let folder = Folder::new(dir)?;
    let is_own = |name: &String| {
        [MANIFEST, REGISTER, SERIES, ROLL, BOARD, RESULT].contains(&name.as_str())
            || blob_called(name).is_some()
            || index::is_own(name)
            || is_litter(name)
    };
    let manifest = fs::read(folder.path(MANIFEST)).map_err(at(folder.path(MANIFEST)))?;
    // A power cut leaves a file short, or fills it up with zeros.
    let written = manifest.split(|&byte| byte == 0).next().unwrap_or_default();
    if !folder.0.names()?.iter().all(is_own) || !round.manifest().to_bytes().starts_with(written) {
        return Ok(false);
    }
    mark_unfinished(&folder).map(|()| true)
}

/// A record's folder with its manifest and papers. Add the [roll](Self::roll), and then open a [`Writer`](crate::Writer).
#[derive(Clone)]
pub struct Unfinished {
    pub(crate) folder: Folder,
    pub(crate) round: Arc<Round>,
    is_finished: Arc<RwLock<bool>>,
    /// Held until the log is closed. A writer whose download was cancelled may still be finishing a page.
    _lock: Arc<File>,
}

impl Unfinished {
    /// Begins a record in `dir`, which must be new or empty, or goes on with an unfinished one of the same round.
    pub fn open(dir: &Path, round: &Arc<Round>, papers: &[(Paper, Bytes)]) -> Result<Self, Error> {
        fs::create_dir_all(dir).map_err(at(dir))?;
        let folder = Folder::new(dir)?;
        // Whoever holds the lock may finish the record, which must then be left as it is. The lock is not on the mark,
        // since some file systems keep a name for a file that is removed while it is open.
        let lock = Arc::new(File::open(dir).map_err(at(dir))?);
        let is_empty = || {
            let mut entries = fs::read_dir(dir).map_err(at(dir))?;
            Ok::<_, Error>(
                entries.all(|it| it.is_ok_and(|it| is_litter(&it.file_name().to_string_lossy()))),
            )
        };
        if lock.try_lock().is_err() {
            // A node holds the lock on its folder for as long as it runs. A writer makes the mark before any other file.
            if !is_empty()? && !folder.path(UNFINISHED).exists() {
                return Err(at(dir)(ErrorKind::DirectoryNotEmpty.into()));
            }
            lock.lock().map_err(at(dir))?;
        }
        if is_empty()? {
            mark_unfinished(&folder)?;
        } else if !folder.path(UNFINISHED).exists() {
            return Err(at(dir)(ErrorKind::DirectoryNotEmpty.into()));
        } else if folder.round_id().is_ok_and(|found| found != round.id()) {
            return Err(at(dir)(io::Error::other("it holds part of another round's record")));
        }
        fs::create_dir_all(folder.path(BLOBS)).map_err(at(dir))?;
        fs::create_dir_all(folder.path(INDEX)).map_err(at(dir))?;
        write(&folder, MANIFEST, &round.manifest().to_bytes())?;
        papers.iter().try_for_each(|(paper, bytes)| write(&folder, paper.file_name(), bytes))?;
        folder.round()?;
        Ok(Self { folder, round: round.clone(), is_finished: Arc::default(), _lock: lock })
    }

    /// Where the roll goes.
    pub fn roll(&self) -> Arriving {
        Arriving { record: self.clone(), name: ROLL.into(), file: roll_of(&self.round) }
    }

    /// Waits for the pieces that are being written, and lets no more in.
    pub(crate) fn close(&self) {
        *self.is_finished.write() = true;
    }
}

/// The blobs of a record that is being written. Any thread may add and read them.
#[derive(Clone)]
pub struct Blobs(pub(crate) Unfinished);

impl Blobs {
    /// Where a blob goes.
    pub fn arriving(&self, blob: Blob) -> Arriving {
        Arriving { record: self.0.clone(), name: blob_name(blob.digest), file: blob }
    }

    /// Throws a blob away. One of dropped early work may never have come.
    pub fn remove(&self, blob: Blob) -> Result<(), Error> {
        let path = self.0.folder.path(&blob_name(blob.digest));
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(at(path)),
        }
    }

    /// Sends a whole blob to the disk now, so that the end of the record need not wait for that.
    pub fn sync(&self, blob: Blob) -> Result<(), Error> {
        let is_finished = self.0.is_finished.read();
        if *is_finished {
            Ok(())
        } else {
            sync_or_remove(&self.0.folder.path(&blob_name(blob.digest)))
        }
    }

    /// Frees the memory in which the system caches a blob that has been synced, and will not be read again.
    /// The next blob then gets those pages, which costs a virtual machine far less than new ones.
    pub fn uncache(&self, blob: Blob) {
        parmix_store::uncache(&self.0.folder.path(&blob_name(blob.digest)));
    }

    /// A place for hints, on the same disk.
    pub fn hint_file(&self) -> HintFile {
        HintFile::new(&self.0.folder.0)
    }

    /// The bytes that are stored for a blob, for [`Check::run`](crate::Check::run) to check.
    pub fn read(&self, blob: Blob) -> Result<Bytes, Error> {
        self.0.folder.unchecked_blob(blob)
    }
}

/// The roll or a blob, which is written in place. No list of its pieces is kept: their hashes say which are there.
///
/// Nothing here checks what it is given. Every later reading does.
#[derive(Clone)]
pub struct Arriving {
    record: Unfinished,
    name: String,
    file: Blob,
}

impl Arriving {
    /// The tree of what an earlier run has left, or `None` if that is the whole file.
    pub fn resume(&self) -> Result<Option<Tree>, Error> {
        let (folder, len) = (&self.record.folder, self.file.len);
        if folder.0.find(&self.name)?.is_none() {
            return Ok(Some(Tree::default()));
        }
        self.write(0, &[])?;
        if Tree::len_for(self.file).is_none() {
            return Ok((Blob::of(&folder.read(&self.name, len)?) != self.file).then(Tree::default));
        }
        let held = Tree::of(folder.0.open(&self.name)?).map_err(at(folder.path(&self.name)))?;
        if held.is_of(self.file) { self.index(&held).map(|()| None) } else { Ok(Some(held)) }
    }

    /// Puts the file's tree into the index.
    pub fn index(&self, tree: &Tree) -> Result<(), Error> {
        let bytes = tree.as_bytes();
        self.write_in(&tree_name(self.file.digest), bytes.len() as u64, 0, bytes)
    }

    /// Writes a piece, and gives the file its right length.
    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.write_in(&self.name, self.file.len, offset, bytes)
    }

    fn write_in(&self, name: &str, len: u64, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        // A download that was dropped may still get here, with a blob that has since left the record.
        let is_finished = self.record.is_finished.read();
        if *is_finished {
            return Ok(());
        }
        let path = self.record.folder.path(name);
        let write = || {
            let mut file = File::options().write(true).create(true).truncate(false).open(&path)?;
            if file.metadata()?.len() != len {
                file.set_len(len)?;
            }
            file.seek(SeekFrom::Start(offset))?;
            file.write_all(bytes)
        };
        write().map_err(at(&path))
    }
}

/// The blob that has this path within a record.
pub(crate) fn blob_called(name: &str) -> Option<Digest> {
    name.strip_prefix(BLOBS)?.strip_prefix('/')?.parse().ok()
}

/// No other file may reach the disk before the mark, or a power cut would leave what looks like a complete record.
fn mark_unfinished(folder: &Folder) -> Result<(), Error> {
    write(folder, UNFINISHED, &[])?;
    sync(&folder.0)
}

pub(crate) fn sync(path: &Path) -> Result<(), Error> {
    File::open(path).and_then(|file| file.sync_all()).map_err(at(path))
}

/// After a failed sync the cache still shows bytes that the disk may lack, so no later run may see them.
pub(crate) fn sync_or_remove(path: &Path) -> Result<(), Error> {
    sync(path).inspect_err(|_| _ = fs::remove_file(path))
}

pub(crate) fn write(folder: &Folder, name: &str, bytes: &[u8]) -> Result<(), Error> {
    fs::write(folder.path(name), bytes).map_err(at(folder.path(name)))
}
