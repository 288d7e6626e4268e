//! Folders in memory that lose or tear whatever was not synced when the power goes.
//!
//! A failed sync is as in Linux: its bytes stay readable, and no later sync stores them.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use parmix_crypto::Digest;
use rand::{Rng, RngExt};

use super::{Store, file::File};
use crate::{
    Error,
    engine::vote_log::{Sections, VoteFolder, last_number_in, sections_of},
    tasks::Tasks,
    watched::Watched,
};

const VOTES: &str = "votes";

/// What it takes to be rid of a failed sync's bytes, or to store them after all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cache {
    /// The cache can be dropped. Until it is, not even a new write of those bytes reaches the disk.
    Misleading,
    /// The cache cannot be dropped, but a new write reaches the disk.
    Kept,
}

impl Cache {
    pub const ALL: [Self; 2] = [Self::Misleading, Self::Kept];
}

#[derive(Clone)]
pub struct Folder {
    cache: Cache,
    /// Whether nothing more is done to a file after the first failure.
    kills: bool,
    files: Arc<Mutex<BTreeMap<String, MemoryFile>>>,
    /// How many more writes and syncs succeed.
    fuse: Arc<AtomicI64>,
    pace: Arc<Watched<Pace>>,
}

#[derive(Clone)]
pub struct MemoryFile {
    cache: Cache,
    kills: bool,
    content: Arc<Mutex<Content>>,
    fuse: Arc<AtomicI64>,
    pace: Arc<Watched<Pace>>,
}

#[derive(Default)]
struct Pace {
    hangs: bool,
    /// How long a sync takes, and by whose clock.
    delay: Option<(Duration, Tasks)>,
}

async fn wait_for_sync(pace: Arc<Watched<Pace>>) {
    if let Some((delay, tasks)) = pace.with(|pace| pace.delay.clone()) {
        tasks.sleep(delay).await;
    }
    pace.until_true(|pace| !pace.hangs).await;
}

#[derive(Default)]
struct Content {
    readable: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<Change>,
    /// The changes whose sync has just failed. A power cut may keep parts of them, and the next sync loses them.
    failed: Vec<Change>,
    /// Where the failed writes are, in a [`Cache::Misleading`].
    misplaced: Vec<Range<usize>>,
    /// What has been copied aside.
    aside: Vec<u8>,
}

#[derive(Clone)]
enum Change {
    Write(usize, Vec<u8>),
    Resize(usize),
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write(offset, bytes) => {
                let end = offset + bytes.len();
                file.resize(file.len().max(end), 0);
                file[*offset..end].copy_from_slice(bytes);
            }
            Self::Resize(len) => file.resize(*len, 0),
        }
    }
}

impl Folder {
    pub fn empty() -> Self {
        let fuse = Arc::new(AtomicI64::new(i64::MAX));
        let (files, pace) = Default::default();
        Self { cache: Cache::Misleading, kills: true, files, fuse, pace }
    }

    pub fn with_cache(cache: Cache) -> Self {
        Self { cache, ..Self::empty() }
    }

    /// An empty folder whose process can clean up after a failure. In any other it is killed there and then.
    pub fn outliving_failures() -> Self {
        Self { kills: false, ..Self::empty() }
    }

    pub fn open_store(&self, genesis: Digest) -> Result<Store, Error> {
        Store::open(Box::new(self.file("blocks")), Box::new(self.file("synced")), genesis)
    }

    pub fn file(&self, name: &str) -> MemoryFile {
        let (cache, kills, fuse) = (self.cache, self.kills, self.fuse.clone());
        let pace = self.pace.clone();
        let new = || MemoryFile { cache, kills, content: Arc::default(), fuse, pace };
        self.files.lock().entry(name.into()).or_insert_with(new).clone()
    }

    /// The vote journal, unless it is damaged.
    pub fn votes(&self) -> Option<Sections> {
        let log = self.files.lock().get(VOTES).cloned();
        log.map_or(Some(Sections::new()), |log| sections_of(&log.content.lock().readable))
    }

    pub fn fail_after(&self, operations: i64) {
        self.fuse.store(operations, SeqCst);
    }

    /// Makes syncs wait, or lets them go on.
    pub fn set_hanging(&self, is_on: bool) {
        self.pace.update(|pace| pace.hangs = is_on);
    }

    /// Makes each sync take `delay`, by the clock of `tasks`.
    pub fn set_delay(&self, delay: Duration, tasks: &Tasks) {
        self.pace.with(|pace| pace.delay = (!delay.is_zero()).then(|| (delay, tasks.clone())));
    }

    pub async fn wait_for_sync(&self) {
        wait_for_sync(self.pace.clone()).await;
    }

    pub fn is_failing(&self) -> bool {
        self.fuse.load(SeqCst) < i64::MAX / 2
    }

    pub fn has_failed(&self) -> bool {
        self.fuse.load(SeqCst) < 0
    }

    /// A copy that holds only what was synced.
    pub fn synced(&self) -> Self {
        self.copy(|_| None)
    }

    /// A copy in which each unsynced write is whole, lost, or there in part.
    pub fn after_power_cut(&self, rng: &mut impl Rng) -> Self {
        self.copy(|change| match (rng.random_range(0..3), change) {
            (0, _) => None,
            (1, Change::Write(offset, bytes)) => {
                let end = rng.random_range(0..=bytes.len());
                let start = if rng.random() { 0 } else { rng.random_range(0..=end) };
                Some(Change::Write(offset + start, bytes[start..end].to_vec()))
            }
            _ => Some(change.clone()),
        })
    }

    fn copy(&self, mut survives: impl FnMut(&Change) -> Option<Change>) -> Self {
        let copy = Self { cache: self.cache, kills: self.kills, ..Self::empty() };
        for (name, file) in self.files.lock().iter() {
            let content = file.content.lock();
            let mut synced = content.synced.clone();
            let pending = content.failed.iter().chain(&content.unsynced);
            pending.filter_map(&mut survives).for_each(|c| c.apply(&mut synced));
            *copy.file(name).content.lock() =
                Content { readable: synced.clone(), synced, ..Content::default() };
        }
        copy
    }
}

impl MemoryFile {
    /// What has been copied aside.
    pub fn aside(&self) -> Vec<u8> {
        self.content.lock().aside.clone()
    }

    /// A change that reports failure may take effect all the same.
    fn change(&self, change: Change) -> io::Result<()> {
        if self.kills && self.fuse.load(SeqCst) < 0 {
            return self.burn();
        }
        let mut content = self.content.lock();
        change.apply(&mut content.readable);
        content.unsynced.push(change);
        self.burn()
    }

    fn burn(&self) -> io::Result<()> {
        if self.fuse.fetch_sub(1, SeqCst) > 0 {
            Ok(())
        } else {
            Err(io::ErrorKind::StorageFull.into())
        }
    }
}

impl File for MemoryFile {
    fn path(&self) -> &Path {
        Path::new("memory")
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.content.lock().readable.len() as u64)
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let content = self.content.lock();
        let bytes = content.readable.get(offset as usize..offset as usize + len);
        bytes.map(Vec::from).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(Change::Write(offset as usize, bytes.into()))
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.change(Change::Resize(len as usize))
    }

    fn sync(&self) -> io::Result<()> {
        let outcome = self.burn();
        let Content { synced, unsynced, failed, misplaced, .. } = &mut *self.content.lock();
        if outcome.is_err() {
            failed.append(unsynced);
            return outcome;
        }
        for change in failed.drain(..) {
            let Change::Write(offset, bytes) = change else {
                change.apply(synced);
                continue;
            };
            synced.resize(synced.len().max(offset + bytes.len()), 0);
            if self.cache == Cache::Misleading {
                misplaced.push(offset..offset + bytes.len());
            }
        }
        let lost = Vec::from_iter(misplaced.iter().map(|at| synced.get(at.clone()).map(Vec::from)));
        unsynced.drain(..).for_each(|change| change.apply(synced));
        for (at, before) in misplaced.iter().zip(lost) {
            if let (Some(bytes), Some(before)) = (synced.get_mut(at.clone()), before) {
                bytes.copy_from_slice(&before);
            }
        }
        Ok(())
    }

    fn copy_aside(&self, bytes: Range<u64>) -> io::Result<PathBuf> {
        let copy = self.read(bytes.start, (bytes.end - bytes.start) as usize)?;
        self.content.lock().aside.extend(copy);
        Ok("aside".into())
    }

    fn simulated_delay(&self) -> BoxFuture<'static, ()> {
        wait_for_sync(self.pace.clone()).boxed()
    }

    fn drop_cache(&self) -> io::Result<()> {
        if self.cache == Cache::Misleading {
            let Content { readable, synced, unsynced, misplaced, .. } = &mut *self.content.lock();
            readable.clone_from(synced);
            unsynced.iter().for_each(|change| change.apply(readable));
            misplaced.clear();
        }
        Ok(())
    }
}

impl VoteFolder for Folder {
    fn begin_file(&self, bytes: &[u8]) -> Result<Box<dyn File>, Error> {
        self.files.lock().remove("draft");
        let file = self.file("draft");
        let begin = || {
            file.write(0, bytes)?;
            file.sync()?;
            // One step for the new name, which fails without effect, and one for the sync of the folder.
            file.burn()?;
            self.files.lock().insert(VOTES.into(), file.clone());
            file.burn()
        };
        begin().map_err(Error::disk(VOTES))?;
        Ok(Box::new(file))
    }

    fn last_number(&self) -> Result<Option<u64>, Error> {
        let log = self.files.lock().get(VOTES).cloned();
        Ok(log.map_or(Some(0), |log| last_number_in(&log.content.lock().readable)))
    }

    fn set_aside(&self) -> Result<(), Error> {
        self.files.lock().remove(VOTES);
        Ok(())
    }
}
