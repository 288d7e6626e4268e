//! What a node keeps on disk besides the board: blobs, the digests of the shuffles it released, and notes.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    fs, io,
    path::{Path, PathBuf},
    sync::atomic::{
        AtomicU64, AtomicUsize,
        Ordering::{Relaxed, SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, RwLock};
use parmix_core::disk::{Disk, Note, Release};
use parmix_core::job::JobError;
use parmix_crypto::{Digest, hints::HintStore};
use parmix_protocol::Blob;
use parmix_store::{HintFile, uncache};
use parmix_system::{
    durable::{free_bytes, write_durably},
    patiently,
};

use crate::{
    short_files::{MAX_SHORT_BYTES, Named, ShortFiles},
    timeline::DiskTime,
};

/// A shorter blob is read and hashed again in no time.
const MIN_COPIED_BYTES: usize = 1 << 20;
/// In a cache with room for fewer such blobs, a copy would only push another out.
const COPIES_IN_CACHE: usize = 8;
/// The newest blobs stay in the page cache, up to this much. Their pages are then used for the next, since on a virtual
/// machine a page that was never touched costs ten times as much.
const PAGE_CACHE_BYTES: u64 = 1 << 30;

/// A [`Disk`] of one file for each blob, released shuffle and note.
pub struct Files {
    blobs: PathBuf,
    blob_files: ShortFiles,
    /// Where blobs with a wrong hash go. Nothing reads them there.
    damaged: PathBuf,
    releases: PathBuf,
    release_files: ShortFiles,
    /// The releases that this process has written and synced.
    synced_releases: Mutex<BTreeSet<Release>>,
    journal: PathBuf,
    /// The length of each blob's file.
    held: RwLock<HashMap<Digest, u64>>,
    /// It is raised after each removal from `held`.
    removals: AtomicU64,
    held_at_start: HashSet<Digest>,
    /// Blobs whose last read failed. Their files stay, but they do not count as held until a read succeeds.
    unreadable: Mutex<HashSet<Blob>>,
    /// See [`Disk::take_sighting`].
    sightings: Mutex<HashSet<Blob>>,
    cache: Mutex<Cache>,
    cache_bytes: AtomicUsize,
    /// Blobs that jobs may read although their writes are not over.
    being_written: Mutex<HashMap<Blob, Bytes>>,
    written: Condvar,
    /// The long blobs that were stored last, newest first.
    in_page_cache: Mutex<VecDeque<Blob>>,
    hints: HintFile,
    notes: RwLock<BTreeMap<Note, Bytes>>,
}

/// Copies of stored blobs.
#[derive(Default)]
struct Cache {
    copies: HashMap<Blob, Bytes>,
    oldest_first: VecDeque<Blob>,
    bytes: u64,
}

impl Cache {
    fn insert(&mut self, blob: Blob, bytes: Bytes, max_bytes: u64) {
        if self.copies.insert(blob, bytes).is_none() {
            self.oldest_first.push_back(blob);
            self.bytes += blob.len;
        }
        while self.bytes > max_bytes
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.copies.remove(&oldest);
            self.bytes -= oldest.len;
        }
    }
}

impl Files {
    /// Opens the store, and deletes what a crash left half written.
    pub fn open(data_dir: &Path, journal_dir: &Path) -> io::Result<Self> {
        let (blobs, releases) = (data_dir.join("blobs"), journal_dir.join("shuffles"));
        for (parent, folder) in [(data_dir, &blobs), (journal_dir, &releases)] {
            fs::create_dir_all(folder)?;
            fs::File::open(parent)?.sync_all()?;
        }
        let is_blob = |name: &str, bytes: &[u8]| name == Digest::of(bytes).to_string();
        let blob_files = ShortFiles::open(blobs.clone(), is_blob)?;
        let release_files = ShortFiles::open(releases.clone(), |name, _| is_release_name(name))?;
        let mut held = HashMap::new();
        for file in fs::read_dir(&blobs)? {
            let file = file?;
            let name = file.file_name().to_string_lossy().into_owned();
            if let Ok(digest) = name.parse() {
                held.insert(digest, file.metadata()?.len());
            } else if name.starts_with(parmix_system::durable::UNFINISHED) {
                fs::remove_file(file.path())?;
            }
        }
        // A crash may have come between a rename and the sync that makes it last.
        for folder in [&blobs, &releases] {
            fs::File::open(folder)?.sync_all()?;
        }
        let (journal, notes) = (journal_dir.to_owned(), RwLock::new(read_notes(journal_dir)?));
        Ok(Self {
            blobs,
            blob_files,
            damaged: data_dir.join("damaged"),
            releases,
            release_files,
            removals: AtomicU64::new(0),
            synced_releases: Mutex::default(),
            journal,
            held_at_start: held.keys().copied().collect(),
            held: RwLock::new(held),
            unreadable: Mutex::default(),
            sightings: Mutex::default(),
            cache: Mutex::default(),
            cache_bytes: AtomicUsize::new(0),
            being_written: Mutex::default(),
            written: Condvar::new(),
            in_page_cache: Mutex::default(),
            hints: HintFile::new(data_dir),
            notes,
        })
    }

    /// Gives it memory for copies of blobs.
    pub fn set_cache_bytes(&self, bytes: usize) {
        self.cache_bytes.store(bytes, Relaxed);
    }

    pub(crate) fn hint_file(&self) -> &HintFile {
        &self.hints
    }

    /// Where a blob is, or would be.
    pub fn path(&self, digest: Digest) -> PathBuf {
        self.blobs.join(digest.to_string())
    }

    /// The room left for blobs.
    pub fn free_bytes(&self) -> io::Result<u64> {
        free_bytes(&self.blobs)
    }

    /// What the blobs take together.
    pub fn held_bytes(&self) -> u64 {
        self.held.read().values().sum()
    }

    /// Keeps a copy of a blob in memory for a while, so that jobs need not read and hash it again.
    fn cache(&self, blob: Blob, bytes: Bytes) {
        self.cache.lock().insert(blob, bytes, self.cache_bytes.load(Relaxed) as u64);
    }

    /// The copy in memory of a blob that is held. Its hash was checked, or computed from it.
    pub(crate) fn cached(&self, blob: Blob) -> Option<Bytes> {
        let cached = self.cache.lock().copies.get(&blob).cloned();
        cached.filter(|_| self.holds(blob))
    }

    /// Whether the round has had so many short blobs that those are best fetched and stored several at a time.
    pub(crate) fn has_many_short_blobs(&self) -> bool {
        self.blob_files.are_many()
    }

    /// Makes each blob's own file last, for those who read the folder without opening it as a store.
    pub(crate) fn settle(&self) -> io::Result<()> {
        self.blob_files.settle().map_err(within(&self.blobs))
    }

    /// As [`Disk::write`] of each, with no copy in memory.
    pub(crate) fn store(&self, blobs: &[(Blob, impl AsRef<[u8]>)]) -> io::Result<()> {
        let new = Vec::from_iter(blobs.iter().filter(|(blob, _)| !self.holds(*blob)));
        new.iter().for_each(|(blob, _)| self.make_way_in_page_cache(*blob));
        let named = new.iter().map(|(blob, bytes)| (blob.digest.to_string(), bytes.as_ref()));
        timed_write(&self.blob_files, &Vec::from_iter(named)).map_err(within(&self.blobs))?;
        let mut held = self.held.write();
        for (blob, _) in new {
            if held.insert(blob.digest, blob.len).is_some_and(|len| len != blob.len) {
                self.removals.fetch_add(1, SeqCst);
            }
        }
        Ok(())
    }

    /// Stores blobs that jobs wait for. They can read a long one from the moment that `is_readable` is called.
    pub(crate) fn store_for_jobs(
        &self,
        blobs: &[(Blob, Bytes)],
        mut is_readable: impl FnMut(),
    ) -> io::Result<()> {
        for (blob, bytes) in blobs {
            self.cache(*blob, bytes.clone());
            if bytes.len() >= MIN_COPIED_BYTES {
                self.being_written.lock().insert(*blob, bytes.clone());
                is_readable();
            }
        }
        let outcome = self.store(blobs);
        blobs.iter().for_each(|(blob, _)| _ = self.being_written.lock().remove(blob));
        self.written.notify_all();
        outcome
    }

    fn make_way_in_page_cache(&self, blob: Blob) {
        if blob.len < MIN_COPIED_BYTES as u64 {
            return;
        }
        let (mut newest, mut total) = (self.in_page_cache.lock(), 0);
        newest.push_front(blob);
        let fit = newest.iter().take_while(|blob| {
            total += blob.len;
            total <= PAGE_CACHE_BYTES
        });
        let fit = fit.count();
        let older = newest.split_off(fit);
        drop(newest);
        older.iter().for_each(|blob| uncache(&self.path(blob.digest)));
    }

    /// Notes that a peer has served a blob for which there is no room here.
    pub fn note_sighting(&self, blob: Blob) {
        self.sightings.lock().insert(blob);
    }

    /// Deletes a note, which works on a full disk too.
    pub(crate) fn erase_note(&self, note: Note) -> io::Result<()> {
        if self.notes.write().remove(&note).is_none() {
            return Ok(());
        }
        parmix_system::durable::remove_durably(&note_path(&self.journal, note))
    }

    /// The blobs that this process has stored. One that was there when it started may belong to blocks that it
    /// has yet to catch up on.
    pub fn stored_since_start(&self) -> Vec<Digest> {
        self.held
            .read()
            .keys()
            .filter(|digest| !self.held_at_start.contains(digest))
            .copied()
            .collect()
    }

    /// Deletes these blobs, and empties the cache.
    pub fn discard(&self, unwanted: &HashSet<Digest>) {
        *self.cache.lock() = Cache::default();
        let unwanted = Vec::from_iter(self.held.write().extract_if(|it, _| unwanted.contains(it)));
        self.removals.fetch_add(1, SeqCst);
        for (digest, _) in unwanted {
            // A file that stays is only wasted space.
            let _ = fs::remove_file(self.path(digest));
        }
    }

    /// Checks a blob. One that fails is no longer held, so that it is fetched again and not passed on.
    pub fn scrub(&self, digest: Digest) {
        let len = self.held.read().get(&digest).copied();
        if let Some(len) = len {
            self.checked(Blob { digest, len }, |path| Ok((hash_file(path)?, ())));
        }
    }

    /// Tries again to read the blobs whose last read failed. Returns whether any is held again.
    pub fn retry_unreadable(&self) -> bool {
        let unreadable = Vec::from_iter(self.unreadable.lock().iter().copied());
        let mut any_is_back = false;
        for blob in unreadable {
            let Ok(digest) = hash_file(&self.path(blob.digest)) else { continue };
            self.unreadable.lock().remove(&blob);
            if digest == blob.digest {
                tracing::info!(blob = %digest, "the blob can be read again");
                self.held.write().entry(digest).or_insert(blob.len);
                any_is_back = true;
            } else {
                self.move_aside(blob.digest);
            }
        }
        any_is_back
    }

    fn checked<T>(
        &self,
        blob: Blob,
        read: impl FnOnce(&Path) -> io::Result<(Digest, T)>,
    ) -> Option<T> {
        if !self.holds(blob) {
            return None;
        }
        match read(&self.path(blob.digest)) {
            Ok((digest, content)) if digest == blob.digest => return Some(content),
            Ok(_) => self.move_aside(blob.digest),
            // An error says nothing about the bytes, and this may be the last honest copy. So the file stays.
            Err(error) => {
                tracing::warn!(blob = %blob.digest, %error, "cannot read a blob; trying again, and asking peers");
                self.held.write().remove(&blob.digest);
                self.removals.fetch_add(1, SeqCst);
                self.unreadable.lock().insert(blob);
            }
        }
        None
    }

    /// Even a wrong hash deletes nothing. The fault may have been in memory, or a person may mend the file.
    fn move_aside(&self, digest: Digest) {
        let to = self.damaged.join(digest.to_string());
        // The lock keeps a new copy from being stored, and then moved, between these two steps.
        let mut held = self.held.write();
        held.remove(&digest);
        self.removals.fetch_add(1, SeqCst);
        // A file that cannot be moved is replaced by the next write.
        let _ = fs::create_dir_all(&self.damaged).and_then(|()| fs::rename(self.path(digest), &to));
        drop(held);
        tracing::warn!(moved_to = %to.display(), "a stored blob has a wrong hash; fetching it again");
    }

    fn release_path(&self, release: Release) -> PathBuf {
        self.releases.join(release_name(release))
    }
}

fn is_release_name(name: &str) -> bool {
    name.starts_with("batch-") && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '-')
}

fn release_name(release: Release) -> String {
    match release {
        Release::Output(batch, step) => format!("batch-{batch}-step-{step}-output"),
        Release::Offer(batch, step) => format!("batch-{batch}-step-{step}"),
    }
}

impl Disk for Files {
    fn holds(&self, blob: Blob) -> bool {
        self.held.read().get(&blob.digest) == Some(&blob.len)
    }

    fn removals(&self) -> Option<u64> {
        Some(self.removals.load(SeqCst))
    }

    fn can_read(&self, blob: Blob) -> bool {
        // In this order, a write that ends meanwhile is seen by one of the two.
        self.being_written.lock().contains_key(&blob) || self.holds(blob)
    }

    fn holds_after_writing(&self, blob: Blob) -> bool {
        let mut being_written = self.being_written.lock();
        let wait = || self.written.wait_while(&mut being_written, |it| it.contains_key(&blob));
        DiskTime::count(|time| &mut time.write, wait);
        drop(being_written);
        self.holds(blob)
    }

    fn read(&self, blob: Blob) -> Option<Bytes> {
        if let Some(bytes) = self.being_written.lock().get(&blob) {
            return Some(bytes.clone());
        }
        let read = |path: &Path| {
            patiently(|| fs::read(path)).map(|bytes| (Blob::of(&bytes).digest, bytes.into()))
        };
        self.cached(blob)
            .or_else(|| DiskTime::count(|time| &mut time.read, || self.checked(blob, read)))
    }

    fn write(&self, blob: Blob, bytes: &[u8]) -> io::Result<()> {
        self.write_all(&[(blob, bytes)])
    }

    /// What a job has made is about to be sent to three peers, and read again by this server's next job.
    fn write_all(&self, blobs: &[(Blob, &[u8])]) -> io::Result<()> {
        let worth_caching = MIN_COPIED_BYTES..=self.cache_bytes.load(Relaxed) / COPIES_IN_CACHE;
        for &(blob, bytes) in blobs {
            if worth_caching.contains(&bytes.len()) && !self.holds(blob) {
                self.cache(blob, Bytes::copy_from_slice(bytes));
            }
        }
        // Peers may wait for a long one, so it is held as soon as it is written.
        let (short, long): (Vec<_>, Vec<_>) = blobs
            .iter()
            .copied()
            .partition(|(_, bytes)| bytes.len() <= MAX_SHORT_BYTES && self.has_many_short_blobs());
        long.into_iter().try_for_each(|named| self.store(&[named]))?;
        self.store(&short)
    }

    fn hints(&self) -> Option<&dyn HintStore> {
        Some(&self.hints)
    }

    fn take_sighting(&self, blob: Blob) -> bool {
        self.sightings.lock().remove(&blob)
    }

    fn released(&self, release: Release) -> io::Result<Option<Digest>> {
        let path = self.release_path(release);
        let damaged = |_| io::Error::other(JobError::DamagedJournal(path.display().to_string()));
        let digest = match patiently(|| fs::read(&path)) {
            Ok(bytes) => String::from_utf8_lossy(&bytes).parse().map_err(damaged)?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(error),
        };
        // A write whose last sync failed leaves an entry that a power cut would take away.
        if !self.synced_releases.lock().contains(&release) {
            self.note_release(release, digest)?;
        }
        Ok(Some(digest))
    }

    fn note_release(&self, release: Release, digest: Digest) -> io::Result<()> {
        self.note_releases(&[(release, digest)])
    }

    fn note_releases(&self, releases: &[(Release, Digest)]) -> io::Result<()> {
        let texts = Vec::from_iter(releases.iter().map(|(it, digest)| (*it, digest.to_string())));
        let named = texts.iter().map(|(release, text)| (release_name(*release), text.as_bytes()));
        timed_write(&self.release_files, &Vec::from_iter(named)).map_err(within(&self.releases))?;
        self.synced_releases.lock().extend(releases.iter().map(|(release, _)| release));
        Ok(())
    }

    fn note(&self, note: Note) -> Option<Bytes> {
        self.notes.read().get(&note).cloned()
    }

    fn write_note(&self, note: Note, bytes: &[u8]) -> io::Result<()> {
        write_durably(&note_path(&self.journal, note), bytes).map_err(within(&self.journal))?;
        self.notes.write().insert(note, Bytes::copy_from_slice(bytes));
        Ok(())
    }
}

fn timed_write(folder: &ShortFiles, files: &[Named]) -> io::Result<()> {
    DiskTime::count(|time| &mut time.write, || folder.write(files))
}

fn hash_file(path: &Path) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(patiently(|| fs::File::open(path))?)?;
    Ok(Digest(hasher.finalize().into()))
}

pub(crate) fn note_path(journal_dir: &Path, note: Note) -> PathBuf {
    journal_dir.join(note.name())
}

fn read_notes(journal_dir: &Path) -> io::Result<BTreeMap<Note, Bytes>> {
    let read = |note| match fs::read(note_path(journal_dir, note)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        read => Some(
            read.map(|bytes| (note, bytes.into())).map_err(within(&note_path(journal_dir, note))),
        ),
    };
    Note::ALL.into_iter().filter_map(read).collect()
}

/// The journal and the data may be on different disks, so an error must say which.
pub(crate) fn within(folder: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", folder.display()))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use parmix_crypto::{BatchId, Step};

    use super::*;

    fn store_with(content: &[u8]) -> (tempfile::TempDir, Files, Blob) {
        let (dir, blob) = (tempfile::tempdir().unwrap(), Blob::of(b"a whole blob"));
        let open = || Files::open(dir.path(), dir.path()).unwrap();
        fs::write(open().path(blob.digest), content).unwrap();
        let files = open();
        (dir, files, blob)
    }

    #[test]
    fn a_blob_with_a_wrong_hash_is_moved_aside() {
        let (dir, files, blob) = store_with(b"a wh0le blob");
        assert_eq!(files.read(blob), None);
        assert!(!files.holds(blob));
        let aside = dir.path().join("damaged").join(blob.digest.to_string());
        assert_eq!(fs::read(aside).unwrap(), b"a wh0le blob");
    }

    #[test]
    fn a_long_blob_is_read_while_it_is_written_and_held_only_if_that_succeeds() {
        let (dir, files, _) = store_with(b"");
        for (byte, can_write) in [(1, true), (2, false)] {
            let bytes = Bytes::from(vec![byte; MIN_COPIED_BYTES]);
            let blob = Blob::of(&bytes);
            std::thread::scope(|scope| {
                let mut check = None;
                let outcome = files.store_for_jobs(&[(blob, bytes.clone())], || {
                    assert!(files.can_read(blob) && !files.holds(blob));
                    assert_eq!(files.read(blob), Some(bytes.clone()));
                    check = Some(scope.spawn(|| files.holds_after_writing(blob)));
                    if !can_write {
                        fs::remove_dir_all(dir.path().join("blobs")).unwrap();
                    }
                });
                assert_eq!([outcome.is_ok(), check.unwrap().join().unwrap()], [can_write; 2]);
            });
            assert_eq!([files.can_read(blob), files.read(blob).is_some()], [can_write; 2]);
        }
    }

    #[test]
    fn a_release_that_is_only_found_in_the_journal_is_written_again_before_it_counts() {
        let (_dir, files, blob) = store_with(b"");
        let release = Release::Offer(BatchId(1), Step(1));
        let path = files.release_path(release);
        fs::write(&path, blob.digest.to_string()).unwrap();
        let mut unsynced = fs::File::options().write(true).open(&path).unwrap();
        assert_eq!(files.released(release).unwrap(), Some(blob.digest));
        unsynced.write_all(&[0; 64]).unwrap();
        assert_eq!(files.released(release).unwrap(), Some(blob.digest));
    }

    #[test]
    fn a_blob_that_replaced_a_truncated_file_outlasts_the_tidying() {
        let (_dir, files, blob) = store_with(b"a who");
        assert!(!files.holds(blob));
        files.write(blob, b"a whole blob").unwrap();
        files.discard(&HashSet::from([Digest::of(b"a who")]));
        assert_eq!(files.read(blob).unwrap(), &b"a whole blob"[..]);
    }
}
