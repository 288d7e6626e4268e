//! [Hints](parmix_crypto::hints) in a nameless file, in which the newest overwrite the oldest.
//!
//! Nothing here is checked or synced, and no failure is reported: a wrong or missing hint costs only time.

#[cfg(unix)]
use std::os::unix::fs::FileExt;
use std::{
    collections::HashMap,
    fs::File,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use parmix_crypto::{Digest, hints::HintStore};

#[cfg(not(unix))]
use crate::pages::FileExt;

/// An auditor of 2.4 million ballots needs 600 MB for the early work, which must outlast twice as much of later hints.
const MAX_BYTES: u64 = 2 << 30;

/// A [`HintStore`] on a disk. It stores nothing until it is told [how much room to leave](Self::leave_room).
pub struct HintFile {
    dir: PathBuf,
    max_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    bytes_to_leave: Option<u64>,
    file: Option<Arc<File>>,
    places: HashMap<Digest, Range<u64>>,
    /// Where the newest hints end.
    newest_end: u64,
    file_len: u64,
}

impl HintFile {
    /// An empty store, on the disk of the folder `dir`.
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), max_bytes: MAX_BYTES, state: Mutex::default() }
    }

    /// Lets the file grow for as long as the disk then has so many `bytes` free.
    pub fn leave_room(&self, bytes: u64) {
        self.state.lock().bytes_to_leave = Some(bytes);
    }

    /// Forgets all hints, and gives their room back to the disk.
    pub fn clear(&self) {
        let mut state = self.state.lock();
        *state = State { bytes_to_leave: state.bytes_to_leave, ..State::default() };
    }

    /// The file, if there are hints.
    pub fn file(&self) -> Option<Arc<File>> {
        self.state.lock().file.clone()
    }

    /// The file, and where in it these bytes of a blob's hints are.
    fn locate(&self, blob: Digest, offset: usize, len: usize) -> Option<(Arc<File>, u64)> {
        let state = self.state.lock();
        let place = state.places.get(&blob)?;
        let start = place.start.checked_add(offset as u64)?;
        (start.checked_add(len as u64)? <= place.end).then_some((state.file.clone()?, start))
    }

    fn may_reach(&self, state: &State, end: u64) -> bool {
        let has_room =
            |left: u64| free_bytes(&self.dir) >= left.saturating_add(end - state.file_len);
        end <= state.file_len
            || (end <= self.max_bytes && state.bytes_to_leave.is_some_and(has_room))
    }
}

impl HintStore for HintFile {
    fn reserve(&self, blob: Digest, len: usize) -> bool {
        let (mut state, len) = (self.state.lock(), len as u64);
        if state.places.contains_key(&blob) {
            return false;
        }
        let fits = |&start: &u64| self.may_reach(&state, start + len);
        let Some(start) = [state.newest_end, 0].into_iter().find(fits) else { return false };
        if state.file.is_none() {
            let Ok(file) = tempfile::tempfile_in(&self.dir) else { return false };
            state.file = Some(file.into());
        }
        let end = start + len;
        state.places.retain(|_, place| place.end <= start || end <= place.start);
        state.places.insert(blob, start..end);
        (state.newest_end, state.file_len) = (end, state.file_len.max(end));
        true
    }

    fn has(&self, blob: Digest) -> bool {
        self.state.lock().places.contains_key(&blob)
    }

    fn write(&self, blob: Digest, offset: usize, hints: &[u8]) {
        if let Some((file, start)) = self.locate(blob, offset, hints.len()) {
            let _ = file.write_all_at(hints, start);
        }
    }

    fn read(&self, blob: Digest, offset: usize, hints: &mut [u8]) -> bool {
        let place = self.locate(blob, offset, hints.len());
        place.is_some_and(|(file, start)| file.read_exact_at(hints, start).is_ok())
    }
}

#[cfg(target_os = "linux")]
fn free_bytes(dir: &Path) -> u64 {
    rustix::fs::statvfs(dir).map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Elsewhere a file without a name may not be had, and a record's folder must hold no stranger.
#[cfg(not(target_os = "linux"))]
fn free_bytes(_dir: &Path) -> u64 {
    0
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn put(store: &HintFile, byte: u8, len: usize) -> bool {
        let has_room = store.reserve(Digest([byte; 32]), len);
        store.write(Digest([byte; 32]), 0, &vec![byte; len]);
        has_room
    }

    fn get(store: &HintFile, byte: u8, range: Range<usize>) -> Option<Vec<u8>> {
        let mut hints = vec![0; range.len()];
        store.read(Digest([byte; 32]), range.start, &mut hints).then_some(hints)
    }

    #[test]
    fn the_newest_hints_overwrite_only_the_oldest() {
        let dir = tempfile::tempdir().unwrap();
        let store = HintFile { max_bytes: 100, ..HintFile::new(dir.path()) };
        store.leave_room(0);
        assert!((1..=4).all(|byte| put(&store, byte, 30)));
        assert_eq!(get(&store, 1, 0..30), None);
        assert!((2..=4).all(|byte| get(&store, byte, 0..30) == Some(vec![byte; 30])));
        assert_eq!(get(&store, 2, 1..31), None);
        assert!(!put(&store, 2, 30) && !put(&store, 5, 101));
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
        store.clear();
        assert_eq!(get(&store, 2, 0..30), None);
    }

    #[test]
    fn hints_take_no_room_that_the_round_needs() {
        let dir = tempfile::tempdir().unwrap();
        let store = HintFile::new(dir.path());
        assert!(!put(&store, 1, 30));
        store.leave_room(u64::MAX);
        assert!(!put(&store, 1, 30));
        store.leave_room(0);
        assert!(put(&store, 1, 30));
        store.leave_room(u64::MAX);
        assert!(put(&store, 2, 30) && !store.has(Digest([1; 32])));
    }
}
