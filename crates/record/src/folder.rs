//! The files of a record. No read here takes more memory than the file can rightly need.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{ErrorKind, Read},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parmix_crypto::Digest;
use parmix_protocol::{
    Blob, Progress, Roll, Round, State, WrongRoll, manifest::MAX_MANIFEST_BYTES,
};
use parmix_store::{Alarm, DiskInputs, DiskRoll};

use crate::{Error, Flaw, error::at, log::LogReader};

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

/// Enough for the indexes of ten million inputs. A smaller round takes less.
const INDEX_CACHE_BYTES: usize = 128 << 20;

/// A blob's path within a record.
pub fn blob_name(digest: Digest) -> String {
    format!("{BLOBS}/{digest}")
}

#[derive(Clone)]
pub(crate) struct Folder(PathBuf);

impl Folder {
    pub fn new(dir: &Path) -> Result<Self, Error> {
        fs::read_dir(dir).map_err(at(dir))?;
        Ok(Self(dir.to_owned()))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    pub fn round(&self) -> Result<Round, Error> {
        Ok(Round::parse(&self.read(MANIFEST, MAX_MANIFEST_BYTES as u64)?).map_err(Flaw::from)?)
    }

    pub fn roll(&self, round: &Round) -> Result<Roll, Error> {
        let len = Roll::file_len(round);
        if self.len(ROLL)? != len {
            return Err(Flaw::Roll(WrongRoll).into());
        }
        let file = DiskRoll::open(&self.path(ROLL), Alarm::default())?;
        Ok(Roll::new(round, file).map_err(Flaw::from)?)
    }

    /// A state before the first block. It keeps the inputs in nameless files beside the record, or among the
    /// system's temporary files if the record's folder cannot be written.
    pub fn new_state(&self, round: &Arc<Round>) -> Result<State, Error> {
        let inputs = DiskInputs::scratch(&self.0, round, INDEX_CACHE_BYTES)
            .or_else(|_| DiskInputs::scratch(&std::env::temp_dir(), round, INDEX_CACHE_BYTES))?;
        Ok(State::with_store(round.clone(), inputs))
    }

    pub fn blob(&self, blob: Blob) -> Result<Bytes, Error> {
        Ok(named(blob, self.unchecked_blob(blob)?)?)
    }

    pub fn unchecked_blob(&self, blob: Blob) -> Result<Bytes, Error> {
        Ok(self.read(&blob_name(blob.digest), blob.len)?.into())
    }

    pub fn read(&self, name: &str, limit: u64) -> Result<Vec<u8>, Error> {
        let len = self.len(name)?;
        if len > limit {
            return Err(Flaw::TooLarge(name.to_owned()).into());
        }
        let mut bytes = Vec::with_capacity(len as usize);
        self.open(name)?.take(len).read_to_end(&mut bytes).map_err(at(self.path(name)))?;
        Ok(bytes)
    }

    pub fn board(&self, round: &Round) -> Result<LogReader<File>, Error> {
        LogReader::new(self.open(BOARD)?, self.path(BOARD), round.committee())
    }

    /// Checks that the folder holds the record's files and nothing else.
    pub fn check_names(&self, progress: &Progress) -> Result<(), Error> {
        let blobs = progress.record_blobs().into_iter().map(|held| blob_name(held.blob.digest));
        let files: BTreeSet<_> =
            [MANIFEST, ROLL, BOARD, RESULT].map(String::from).into_iter().chain(blobs).collect();
        files.iter().try_for_each(|name| self.len(name).map(drop))?;

        let mut found = list(&self.0, "")?;
        // Archives may leave out an empty folder.
        if self.path(BLOBS).is_dir() {
            found.remove(BLOBS);
            found.extend(list(&self.path(BLOBS), &format!("{BLOBS}/"))?);
        }
        found.difference(&files).next().map_or(Ok(()), |name| Err(Flaw::Added(name.clone()).into()))
    }

    /// The length of a regular file. A pipe or a device in its place could block a reader for ever.
    fn len(&self, name: &str) -> Result<u64, Error> {
        let absent = [ErrorKind::NotFound, ErrorKind::NotADirectory];
        match fs::metadata(self.path(name)) {
            Ok(metadata) if metadata.is_file() => Ok(metadata.len()),
            Err(error) if !absent.contains(&error.kind()) => Err(at(self.path(name))(error)),
            _ => Err(Flaw::Missing(name.to_owned()).into()),
        }
    }

    fn open(&self, name: &str) -> Result<File, Error> {
        self.len(name)?;
        File::open(self.path(name)).map_err(at(self.path(name)))
    }
}

/// Returns `bytes` if they match `blob`'s hash. Every read checks this, so a file that changes between reads
/// does no harm.
pub(crate) fn named<B: AsRef<[u8]>>(blob: Blob, bytes: B) -> Result<B, Flaw> {
    if Blob::of(bytes.as_ref()) == blob { Ok(bytes) } else { Err(Flaw::Blob(blob.digest)) }
}

fn list(dir: &Path, prefix: &str) -> Result<BTreeSet<String>, Error> {
    let name = |entry: fs::DirEntry| format!("{prefix}{}", entry.file_name().display());
    fs::read_dir(dir).and_then(|all| all.map(|entry| entry.map(name)).collect()).map_err(at(dir))
}
