//! The files of a record. No read here takes more memory than the file can rightly need.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{ErrorKind, Read, Seek},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Blob, Progress, Roll, Round, State, WrongRoll,
    manifest::{MAX_MANIFEST_BYTES, OtherVersion},
};
use parmix_store::{Alarm, DiskInputs, DiskRoll};

pub use crate::papers::{REGISTER, SERIES};
use crate::{
    Error, Flaw, Paper,
    error::at,
    index::{self, INDEX},
    log::LogReader,
};

/// The manifest's file.
pub const MANIFEST: &str = "manifest.json";
/// The roll's file.
pub const ROLL: &str = "roll.bin";
/// The board's file.
pub const BOARD: &str = "board.log";
/// The result's file.
pub const RESULT: &str = "result.json";
/// The blobs' folder.
pub const BLOBS: &str = "blobs";

/// A blob's path within a record.
pub fn blob_name(digest: Digest) -> String {
    format!("{BLOBS}/{digest}")
}

/// The name and the length of a round's roll.
pub fn roll_of(round: &Round) -> Blob {
    Blob { digest: round.manifest().roll, len: Roll::file_len(round) }
}

/// Whether macOS, Windows or KDE makes such a file by itself, in a folder that someone has looked at.
pub(crate) fn is_litter(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or_default().to_ascii_lowercase();
    name.starts_with("._")
        || [".ds_store", "thumbs.db", "desktop.ini", ".directory"].contains(&&*name)
}

/// Where a record's files are: in a folder on a disk, or among those that a browser was given.
pub trait Files {
    /// An open file.
    type Reader: Read + Seek;

    /// What an error calls this file.
    fn path(&self, name: &str) -> PathBuf;

    /// A file's length, or `None` if there is no such file.
    fn find(&self, name: &str) -> Result<Option<u64>, Error>;

    /// Opens a file that was found.
    fn open(&self, name: &str) -> Result<Self::Reader, Error>;

    /// The names of all that is there.
    fn names(&self) -> Result<BTreeSet<String>, Error>;
}

/// Reads a record's files, and refuses those that cannot be right.
#[derive(Clone)]
pub struct Folder<F = PathBuf>(pub F);

impl Folder {
    pub(crate) fn new(dir: &Path) -> Result<Self, Error> {
        fs::read_dir(dir).map_err(at(dir))?;
        Ok(Self(dir.to_owned()))
    }

    pub(crate) fn roll(&self, round: &Round) -> Result<Roll, Error> {
        self.roll_len(round)?;
        let file = DiskRoll::open(&self.path(ROLL), Alarm::default())?;
        Ok(Roll::new(round, file).map_err(Flaw::from)?)
    }

    /// A state before the first block. It keeps the inputs in nameless files beside the record, or among the
    /// system's temporary files if the record's folder cannot have such files.
    pub(crate) fn new_state(&self, round: &Arc<Round>) -> Result<State, Error> {
        let scratch_in = |dir: &Path| DiskInputs::scratch(dir, round);
        let beside = can_have_nameless_files(&self.0).then(|| scratch_in(&self.0).ok()).flatten();
        let inputs = beside.map_or_else(|| scratch_in(&std::env::temp_dir()), Ok)?;
        Ok(State::with_store(round.clone(), inputs))
    }
}

impl<F: Files> Folder<F> {
    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.0.path(name)
    }

    /// The round of its manifest, which must fit the register and the series that it names.
    pub fn round(&self) -> Result<Round, Error> {
        let round = self.unfitted_round()?;
        Paper::check_fit(&round, |paper| self.read(paper.file_name(), MAX_MANIFEST_BYTES as u64))?;
        Ok(round)
    }

    fn unfitted_round(&self) -> Result<Round, Error> {
        let manifest = self.read(MANIFEST, MAX_MANIFEST_BYTES as u64)?;
        if let Some(other) = OtherVersion::of(&manifest) {
            return Err(Error::OtherVersion(other));
        }
        Ok(Round::parse(&manifest).map_err(Flaw::from)?)
    }

    /// The id of its round, whichever version that is of.
    pub(crate) fn round_id(&self) -> Result<RoundId, Error> {
        match self.unfitted_round() {
            Err(Error::OtherVersion(other)) => Ok(other.round),
            round => Ok(round?.id()),
        }
    }

    /// The roll's bytes, for [`Roll::new`] to check.
    pub fn unchecked_roll(&self, round: &Round) -> Result<Bytes, Error> {
        Ok(self.read(ROLL, self.roll_len(round)?)?.into())
    }

    fn roll_len(&self, round: &Round) -> Result<u64, Error> {
        let len = self.len(ROLL)?;
        if len == Roll::file_len(round) { Ok(len) } else { Err(Flaw::Roll(WrongRoll).into()) }
    }

    /// A blob, checked against its name.
    pub fn blob(&self, blob: Blob) -> Result<Bytes, Error> {
        Ok(named(blob, self.unchecked_blob(blob)?)?)
    }

    /// What is stored under a blob's name.
    pub fn unchecked_blob(&self, blob: Blob) -> Result<Bytes, Error> {
        Ok(self.read(&blob_name(blob.digest), blob.len)?.into())
    }

    pub(crate) fn read(&self, name: &str, limit: u64) -> Result<Vec<u8>, Error> {
        let len = self.len(name)?;
        if len > limit {
            return Err(Flaw::TooLarge(name.to_owned()).into());
        }
        let mut bytes = Vec::with_capacity(len as usize);
        self.open(name)?.take(len).read_to_end(&mut bytes).map_err(at(self.path(name)))?;
        Ok(bytes)
    }

    /// As [`read`](Self::read), but gives the bytes to `take` a piece at a time.
    pub(crate) fn read_in_pieces(
        &self,
        name: &str,
        limit: u64,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), Error> {
        const PIECE_BYTES: u64 = 1 << 20;
        let len = self.len(name)?;
        if len > limit {
            return Err(Flaw::TooLarge(name.to_owned()).into());
        }
        let (mut file, mut piece) = (self.open(name)?.take(len), Vec::new());
        while (&mut file).take(PIECE_BYTES).read_to_end(&mut piece).map_err(at(self.path(name)))?
            > 0
        {
            take(&piece);
            piece.clear();
        }
        Ok(())
    }

    /// The board's blocks, which a quorum has certified.
    pub fn board(&self, round: &Round) -> Result<LogReader<F::Reader>, Error> {
        LogReader::new(self.open(BOARD)?, self.path(BOARD), round)
    }

    /// Checks that the folder holds the record's files, and nothing else but an index and a file manager's litter.
    pub fn check_names(&self, progress: &Progress) -> Result<(), Error> {
        let blobs = progress.record_blobs().into_iter().map(|held| blob_name(held.blob.digest));
        let papers = Paper::of(progress.round()).map(Paper::file_name);
        let fixed = [MANIFEST, ROLL, BOARD, RESULT].into_iter().chain(papers);
        let files: BTreeSet<_> = fixed.map(String::from).chain(blobs).collect();
        files.iter().try_for_each(|name| self.len(name).map(drop))?;

        let mut found = self.0.names()?;
        found.retain(|name| !index::is_own(name) && !is_litter(name));
        found.difference(&files).next().map_or(Ok(()), |name| Err(Flaw::Added(name.clone()).into()))
    }

    fn len(&self, name: &str) -> Result<u64, Error> {
        self.0.find(name)?.ok_or_else(|| Flaw::Missing(name.to_owned()).into())
    }

    fn open(&self, name: &str) -> Result<F::Reader, Error> {
        self.len(name)?;
        self.0.open(name)
    }
}

impl Files for PathBuf {
    type Reader = File;

    fn path(&self, name: &str) -> PathBuf {
        self.join(name)
    }

    /// Only a regular file counts. A pipe or a device in its place could block a reader for ever.
    fn find(&self, name: &str) -> Result<Option<u64>, Error> {
        let absent = [ErrorKind::NotFound, ErrorKind::NotADirectory];
        match fs::metadata(self.path(name)) {
            Ok(metadata) if metadata.is_file() => Ok(Some(metadata.len())),
            Err(error) if !absent.contains(&error.kind()) => Err(at(self.path(name))(error)),
            _ => Ok(None),
        }
    }

    fn open(&self, name: &str) -> Result<File, Error> {
        File::open(self.path(name)).map_err(at(self.path(name)))
    }

    fn names(&self) -> Result<BTreeSet<String>, Error> {
        let mut found = list(self, "")?;
        // Archives may leave out an empty folder.
        for inner in [BLOBS, INDEX].into_iter().filter(|inner| self.path(inner).is_dir()) {
            found.remove(inner);
            found.extend(list(&self.path(inner), &format!("{inner}/"))?);
        }
        Ok(found)
    }
}

/// Returns `bytes` if they match `blob`'s hash. Every read checks this, so a file that changes between reads
/// does no harm.
pub(crate) fn named<B: AsRef<[u8]>>(blob: Blob, bytes: B) -> Result<B, Flaw> {
    if Blob::of(bytes.as_ref()) == blob { Ok(bytes) } else { Err(Flaw::Blob(blob.digest)) }
}

/// NFS and many a FUSE file system have none. They give an open file a hidden name when it is removed, and the check of
/// the record's names would find that.
#[cfg(target_os = "linux")]
fn can_have_nameless_files(dir: &Path) -> bool {
    use std::os::unix::fs::OpenOptionsExt;
    File::options().write(true).custom_flags(libc::O_TMPFILE).open(dir).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn can_have_nameless_files(_dir: &Path) -> bool {
    false
}

fn list(dir: &Path, prefix: &str) -> Result<BTreeSet<String>, Error> {
    let name = |entry: fs::DirEntry| format!("{prefix}{}", entry.file_name().display());
    fs::read_dir(dir).and_then(|all| all.map(|entry| entry.map(name)).collect()).map_err(at(dir))
}
