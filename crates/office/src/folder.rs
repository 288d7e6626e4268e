//! The handle by which all work finds a vote's files, and tells its front how far it has come.

use std::{
    fmt::Display,
    fs::{File, TryLockError},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::RoundId;
use parmix_protocol::{
    Round,
    manifest::Manifest,
    register::{Register, Series},
};

use crate::{
    Refusal,
    files::{self, MANIFEST, REGISTER, SERIES, SUCCESSOR},
};

/// Where work reports while it runs. Any thread may call it.
pub trait Progress: Send + Sync {
    /// A warning or a piece of news, as whole sentences.
    fn say(&self, line: &str);

    /// So many of a long `task`'s items are done. The task has ended once `done` reaches `total`.
    fn advance(&self, task: &str, done: u64, total: u64);
}

struct Silent;

impl Progress for Silent {
    fn say(&self, _: &str) {}

    fn advance(&self, _: &str, _: u64, _: u64) {}
}

/// A vote's folder. The handle holds no lock and remembers no file, so any number of them can be in use at once.
#[derive(Clone)]
pub struct Folder {
    dir: PathBuf,
    progress: Arc<dyn Progress>,
}

/// A folder's own round. The bodies may not have approved it, and a copy of the folder may have corrected it since. So it is
/// no [`Round`], and no act takes it: the board says which round is [in force](crate::organiser::in_force::InForce).
pub struct Proposed(Round);

impl Proposed {
    pub fn id(&self) -> RoundId {
        self.0.id()
    }

    pub fn manifest(&self) -> &Manifest {
        self.0.manifest()
    }

    /// For work on this very round, whether or not members vote in it.
    pub(crate) fn into_round(self) -> Round {
        self.0
    }
}

impl Folder {
    /// Messages name each file by `dir` and its own name.
    pub fn new(dir: impl Into<PathBuf>, progress: Arc<dyn Progress>) -> Self {
        Self { dir: dir.into(), progress }
    }

    /// A handle whose progress nobody hears.
    pub fn silent(dir: impl Into<PathBuf>) -> Self {
        Self::new(dir, Arc::new(Silent))
    }

    /// Another folder, named from this one, with the same listener.
    pub fn within(&self, name: impl AsRef<Path>) -> Self {
        Self::new(self.path(name), self.progress.clone())
    }

    pub fn dir(&self) -> &Path {
        if self.dir.as_os_str().is_empty() { Path::new(".") } else { &self.dir }
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.dir.join(name)
    }

    pub fn has(&self, name: impl AsRef<Path>) -> Result<bool> {
        files::exists(&self.path(name))
    }

    pub fn read(&self, name: impl AsRef<Path>) -> Result<Vec<u8>> {
        files::read(&self.path(name))
    }

    /// See [`Progress::say`].
    pub fn say(&self, line: impl Display) {
        self.progress.say(&line.to_string());
    }

    /// See [`Progress::advance`].
    pub fn advance(&self, task: &str, done: u64, total: u64) {
        self.progress.advance(task, done, total);
    }

    /// The round that was last proposed from here.
    pub fn proposed(&self) -> Result<Proposed> {
        ensure!(self.has(MANIFEST)?, Refusal::NotProposed { file: MANIFEST });
        files::read_round(&self.path(MANIFEST)).map(Proposed)
    }

    /// The register of the folder's round or series.
    pub fn register(&self) -> Result<Register> {
        ensure!(self.has(REGISTER)?, Refusal::NotProposed { file: REGISTER });
        Register::parse(&self.read(REGISTER)?).with_context(|| format!("cannot use {REGISTER}"))
    }

    /// The register that has the folder's roll now, as far as the folder has been told.
    pub fn latest_register(&self) -> Result<Register> {
        let first = self.register()?;
        if !self.has(SUCCESSOR)? {
            return Ok(first);
        }
        let successor = Register::parse(&self.read(SUCCESSOR)?)
            .with_context(|| format!("cannot use {SUCCESSOR}"))?;
        ensure!(
            successor.line() == first.line(),
            "{SUCCESSOR} is of another roll than {REGISTER}; ask the organiser for the right one"
        );
        Ok(successor)
    }

    /// Whether what was proposed from here is a series. `round.toml` may have been edited since.
    pub fn is_of_series(&self) -> Result<bool> {
        Ok(self.has(SERIES)? && !self.has(MANIFEST)?)
    }

    /// The series that was proposed from here.
    pub fn series(&self) -> Result<Series> {
        Series::parse(&self.read(SERIES)?).with_context(|| format!("cannot use {SERIES}"))
    }

    /// Keeps every other thread and process from changing the folder, until the result is dropped.
    pub fn lock(&self) -> Result<File> {
        let dir = File::open(self.dir()).context("cannot open this folder")?;
        match dir.try_lock() {
            Ok(()) => Ok(dir),
            Err(TryLockError::WouldBlock) => Err(Refusal::Busy.into()),
            Err(TryLockError::Error(error)) => {
                Err(error).context("cannot lock this folder; move it to a local disk")
            }
        }
    }
}
