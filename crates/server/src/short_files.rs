//! A folder of files that must survive a power cut, of which there may be thousands of short ones.
//!
//! A file that is synced by itself costs two syncs and about five operations of the disk, however short it is. So once a
//! folder has had many short files, each further one is appended to a log, which all who write at that moment sync together.
//! The file itself is then written with no sync, and the next start writes it again from the log if need be.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read, Write},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

use parking_lot::{Mutex, RwLock};
use parmix_crypto::Digest;
use parmix_store::sync_file_system;
use parmix_system::{
    bulk,
    durable::{remove_durably, sync_parent, write_durably},
    patiently,
};

/// The log's name in its folder.
pub(crate) const LOG: &str = "unsynced.log";
/// A longer file is not worth writing twice.
pub(crate) const MAX_SHORT_BYTES: usize = 16 << 10;
/// So many short files are synced one by one. A round with a few batches has fewer, and so never has a log.
const BEFORE_A_LOG: usize = 256;
/// A log of this length is ended, since a start reads it whole.
const MAX_LOG_BYTES: u64 = 16 << 20;
/// Those who append at that moment make it longer, but never as long as this.
const MAX_READ_BYTES: u64 = 16 * MAX_LOG_BYTES;

/// A file's name, and its content.
pub(crate) type Named<'a> = (String, &'a [u8]);

pub(crate) struct ShortFiles {
    dir: PathBuf,
    short_ones: AtomicUsize,
    /// Writers share it until their files are written, so that no log is ended before those can be synced.
    log: RwLock<Option<Log>>,
}

impl ShortFiles {
    /// Opens a folder that exists, and restores the files that a power cut has taken.
    ///
    /// The log may have come with a stranger's copy of the folder, so only a name and content that `belong` there are taken.
    pub(crate) fn open(dir: PathBuf, belong: impl Fn(&str, &[u8]) -> bool) -> io::Result<Self> {
        match File::open(dir.join(LOG)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            file => {
                let mut log = Vec::new();
                file?.take(MAX_READ_BYTES).read_to_end(&mut log)?;
                for (name, bytes) in entries(&log).filter(|(name, bytes)| belong(name, bytes)) {
                    let path = dir.join(name);
                    if !fs::read(&path).is_ok_and(|found| found == bytes) {
                        // It may be a link, which must not be followed.
                        let _ = fs::remove_file(&path);
                        File::create_new(path)?.write_all(&bytes)?;
                    }
                }
                end_log(&dir)?;
            }
        }
        Ok(Self { dir, short_ones: AtomicUsize::new(0), log: RwLock::default() })
    }

    /// Whether short files have been so many that they share their syncs.
    pub(crate) fn are_many(&self) -> bool {
        // Elsewhere no log could be ended.
        cfg!(target_os = "linux") && self.short_ones.load(SeqCst) >= BEFORE_A_LOG
    }

    /// Writes files, each of which may only ever have one content. When this returns, all are on the disk.
    pub(crate) fn write(&self, files: &[Named]) -> io::Result<()> {
        let are_short = files.iter().all(|(_, bytes)| bytes.len() <= MAX_SHORT_BYTES);
        let uses_log = are_short && !files.is_empty() && self.are_many();
        self.short_ones.fetch_add(if are_short { files.len() } else { 0 }, SeqCst);
        if !uses_log {
            return bulk::write_files(&self.dir, files);
        }
        loop {
            if let Some(log) = self.log.read().as_ref().filter(|log| log.has_room()) {
                log.append(files)?;
                return files.iter().try_for_each(|file| self.write_unsynced(file));
            }
            let mut log = self.log.write();
            if !log.as_ref().is_some_and(Log::has_room) {
                self.end(&mut log)?;
                *log = Some(Log::create(&self.dir.join(LOG))?);
            }
        }
    }

    /// Syncs every file, and deletes the log. A reader of the folder then needs nothing else.
    pub(crate) fn settle(&self) -> io::Result<()> {
        self.end(&mut self.log.write())
    }

    fn end(&self, log: &mut Option<Log>) -> io::Result<()> {
        if let Some(ended) = log {
            // If this fails, nothing more goes into a log that may have lost its name.
            ended.is_broken.store(true, SeqCst);
            end_log(&self.dir)?;
        }
        *log = None;
        Ok(())
    }

    fn write_unsynced(&self, (name, bytes): &Named) -> io::Result<()> {
        let path = self.dir.join(name);
        match patiently(|| File::create_new(&path)) {
            Ok(mut file) => file.write_all(bytes).inspect_err(|_| _ = fs::remove_file(&path)),
            // Somebody may be reading it, so it is replaced in one step.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => write_durably(&path, bytes),
            Err(error) => Err(error),
        }
    }
}

fn end_log(dir: &Path) -> io::Result<()> {
    patiently(|| sync_file_system(dir))?;
    match remove_durably(&dir.join(LOG)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Each entry is the hash of its body, and then that body with its length. A body has names and contents in turn.
struct Log {
    file: File,
    appended_bytes: Mutex<u64>,
    /// Whoever holds it syncs for all who have appended.
    synced_bytes: Mutex<u64>,
    /// After a failed write or sync, nothing says which of its unsynced bytes are on the disk.
    is_broken: AtomicBool,
}

impl Log {
    fn create(path: &Path) -> io::Result<Self> {
        let file = patiently(|| File::create(path))?;
        file.sync_all().and_then(|()| sync_parent(path))?;
        let (appended_bytes, synced_bytes, is_broken) = Default::default();
        Ok(Self { file, appended_bytes, synced_bytes, is_broken })
    }

    fn has_room(&self) -> bool {
        !self.is_broken.load(SeqCst) && *self.appended_bytes.lock() < MAX_LOG_BYTES
    }

    /// Returns once `files` are synced.
    fn append(&self, files: &[Named]) -> io::Result<()> {
        let body = borsh::to_vec(files)?;
        let entry = borsh::to_vec(&(Digest::of(&body).0, body))?;
        let break_off = |_: &io::Error| self.is_broken.store(true, SeqCst);
        let end = {
            let mut appended = self.appended_bytes.lock();
            (&self.file).write_all(&entry).inspect_err(break_off)?;
            *appended += entry.len() as u64;
            *appended
        };
        let mut synced = self.synced_bytes.lock();
        if *synced < end {
            let appended = *self.appended_bytes.lock();
            if self.is_broken.load(SeqCst) {
                return Err(io::Error::other("another write to the same log has failed"));
            }
            self.file.sync_data().inspect_err(break_off)?;
            *synced = appended;
        }
        Ok(())
    }
}

/// The files in a log. An entry with a wrong hash was torn or is damaged, and is passed over.
fn entries(mut log: &[u8]) -> impl Iterator<Item = (String, Vec<u8>)> {
    let next = move || <([u8; 32], Vec<u8>) as borsh::BorshDeserialize>::deserialize(&mut log).ok();
    let sound = std::iter::from_fn(next).filter(|(hash, body)| Digest::of(body).0 == *hash);
    sound.flat_map(|(_, body)| borsh::from_slice::<Vec<_>>(&body).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use parmix_core::disk::{Disk, Release};
    use parmix_crypto::{BatchId, Step};
    use parmix_system::durable::UNFINISHED;

    use super::*;

    fn content(number: usize) -> Vec<u8> {
        number.to_string().repeat(20).into()
    }

    /// A folder that has logged `count` files, which are named from 0.
    fn with_log(count: usize) -> (tempfile::TempDir, ShortFiles) {
        let dir = tempfile::tempdir().unwrap();
        let files = ShortFiles::open(dir.path().into(), |_, _| true).unwrap();
        files.short_ones.store(BEFORE_A_LOG, SeqCst);
        std::thread::scope(|scope| {
            for number in 0..count {
                let files = &files;
                scope
                    .spawn(move || files.write(&[(number.to_string(), &content(number))]).unwrap());
            }
        });
        (dir, files)
    }

    fn is_right(dir: &Path, number: usize) -> bool {
        fs::read(dir.join(number.to_string())).is_ok_and(|found| found == content(number))
    }

    #[test]
    fn files_that_a_power_cut_lost_cut_short_or_zeroed_come_back_from_the_log() {
        let (dir, files) = with_log(20);
        drop(files);
        fs::remove_file(dir.path().join("3")).unwrap();
        fs::write(dir.path().join("4"), []).unwrap();
        fs::write(dir.path().join("5"), [0; 20]).unwrap();
        let mut log = File::options().append(true).open(dir.path().join(LOG)).unwrap();
        log.write_all(&[0; 50]).unwrap();
        ShortFiles::open(dir.path().into(), |_, _| true).unwrap();
        assert!((0..20).all(|number| is_right(dir.path(), number)));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 20);
    }

    #[test]
    fn a_damaged_entry_replaces_no_sound_file_and_hides_no_other_entry() {
        let (dir, files) = with_log(1);
        files.write(&[("1".into(), &content(1))]).unwrap();
        let mut log = fs::read(dir.path().join(LOG)).unwrap();
        let first_entrys_end = log.len() / 2 - 1;
        log[first_entrys_end] ^= 1;
        fs::write(dir.path().join(LOG), log).unwrap();
        fs::remove_file(dir.path().join("1")).unwrap();
        ShortFiles::open(dir.path().into(), |_, _| true).unwrap();
        assert!(is_right(dir.path(), 0) && is_right(dir.path(), 1));
    }

    #[test]
    fn a_strangers_log_changes_no_blob_and_writes_nothing_elsewhere() {
        let dir = tempfile::tempdir().unwrap();
        let (blobs, outside) = (dir.path().join("blobs"), dir.path().join("outside"));
        let [linked, sound] = [b"linked", b"sound!"].map(|it| Digest::of(it).to_string());
        crate::disk::Files::open(dir.path(), dir.path()).unwrap();
        fs::write(&outside, b"as it was").unwrap();
        fs::write(blobs.join(&sound), b"sound!").unwrap();
        std::os::unix::fs::symlink(&outside, blobs.join(&linked)).unwrap();
        let names = ["../outside".to_owned(), outside.display().to_string(), sound.clone(), linked];
        let planted = names.map(|name| (name, &b"linked"[..]));
        for folder in [&blobs, &dir.path().join("shuffles")] {
            Log::create(&folder.join(LOG)).unwrap().append(&planted).unwrap();
        }
        crate::disk::Files::open(dir.path(), dir.path()).unwrap();
        assert_eq!(fs::read(outside).unwrap(), b"as it was");
        assert_eq!(fs::read(blobs.join(sound)).unwrap(), b"sound!");
        assert_eq!(fs::read(blobs.join(Digest::of(b"linked").to_string())).unwrap(), b"linked");
    }

    #[test]
    fn a_release_that_a_power_cut_lost_comes_back_from_the_journals_log() {
        let dir = tempfile::tempdir().unwrap();
        let open = || crate::disk::Files::open(dir.path(), dir.path()).unwrap();
        let of_batch =
            |batch| [Release::Output, Release::Offer].map(|it| it(BatchId(batch), Step(1)));
        let (files, digest) = (open(), Digest::of(b"a shuffle"));
        let earlier = (1..=BEFORE_A_LOG as u32 / 2).flat_map(of_batch).map(|it| (it, digest));
        files.note_releases(&Vec::from_iter(earlier)).unwrap();
        files.note_releases(&of_batch(0).map(|it| (it, digest))).unwrap();
        for name in ["batch-0-step-1", "batch-0-step-1-output"] {
            fs::remove_file(dir.path().join("shuffles").join(name)).unwrap();
        }
        let files = open();
        assert_eq!(of_batch(0).map(|it| files.released(it).unwrap()), [Some(digest); 2]);
    }

    #[test]
    fn only_a_folder_with_many_short_files_has_a_log_and_only_for_those() {
        let dir = tempfile::tempdir().unwrap();
        let (files, log) =
            (ShortFiles::open(dir.path().into(), |_, _| true).unwrap(), dir.path().join(LOG));
        files.short_ones.store(BEFORE_A_LOG - 1, SeqCst);
        files.write(&[("0".into(), &content(0))]).unwrap();
        files.write(&[("long".into(), &[7; MAX_SHORT_BYTES + 1])]).unwrap();
        assert!(!log.exists());
        files.write(&[("1".into(), &content(1)), ("2".into(), &content(2))]).unwrap();
        assert_eq!(entries(&fs::read(&log).unwrap()).count(), 2);
        files.settle().unwrap();
        assert!(!log.exists() && (0..3).all(|number| is_right(dir.path(), number)));
    }

    #[test]
    fn nothing_is_appended_after_a_failure_and_the_next_write_begins_another_log() {
        let (dir, files) = with_log(1);
        let read_only = File::open(dir.path().join(LOG)).unwrap();
        files.log.write().as_mut().unwrap().file = read_only;
        assert!(files.write(&[("1".into(), &content(1))]).is_err());
        assert!(!dir.path().join("1").exists());
        files.write(&[("1".into(), &content(1))]).unwrap();
        let logged = Vec::from_iter(entries(&fs::read(dir.path().join(LOG)).unwrap()));
        assert_eq!(logged, [("1".into(), content(1))]);
        let mut names = fs::read_dir(dir.path()).unwrap().flatten().map(|it| it.file_name());
        assert!(names.all(|name| !name.to_string_lossy().starts_with(UNFINISHED)));
    }
}
