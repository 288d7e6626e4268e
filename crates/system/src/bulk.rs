//! Large writes that leave a slow disk to more urgent ones.
//!
//! A disk serves requests in turn. A sync of 30 MB, or the kernel's own writing of pages that have been dirty for half a
//! minute, therefore holds up every small sync behind it. So while something is [`Urgent`], bulk goes to the disk one piece
//! at a time. A rented disk takes pieces at once until its allowance is spent, and then stalls everyone. So a piece that
//! stalls widens the pause between pieces, and time narrows it again. A quick disk never has a pause.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    thread::sleep,
    time::{Duration, Instant},
};

use parking_lot::FairMutex;

use crate::durable::Draft;

/// A disk of 60 MiB a second needs 8 ms for this.
const PIECE_BYTES: u64 = 512 << 10;
/// A piece that took less had nothing to write.
const CLEAN: Duration = Duration::from_micros(50);
/// A piece that took longer has met the disk's limit.
const STALL: Duration = Duration::from_millis(40);
/// The pause after a first stall, and the longest. They allow 64 and 8 MiB a second.
const PAUSE: (Duration, Duration) = (Duration::from_millis(8), Duration::from_millis(64));
/// The pause halves in this time. So a disk that is kept at its limit stalls about this often.
const HALF_LIFE: Duration = Duration::from_secs(4);
/// Syncing a file and its name takes as much of a rented disk's allowance as so many pieces.
const PIECES_PER_SYNC: u32 = 4;
/// So many files are open at once, and share the sync of their folder.
const FILES_AT_ONCE: usize = 32;

static URGENT: AtomicUsize = AtomicUsize::new(0);
/// Whoever holds it has the turn. It is one for the process, like the disk.
static PACE: FairMutex<Pace> = FairMutex::new(Pace { last_stall: None, last_syncs: None });

/// While one of these lives, this process's bulk is written at a pace.
pub struct Urgent(());

impl Urgent {
    /// Says that people now wait for small syncs.
    pub fn begin() -> Self {
        URGENT.fetch_add(1, SeqCst);
        Self(())
    }
}

impl Drop for Urgent {
    fn drop(&mut self) {
        URGENT.fetch_sub(1, SeqCst);
    }
}

fn is_urgent() -> bool {
    URGENT.load(SeqCst) > 0
}

/// Callers who queued while something was urgent need not rest once it is over.
fn rest(pause: Duration) {
    if is_urgent() {
        sleep(pause);
    }
}

struct Pace {
    /// When it ended, and the pause that it brought.
    last_stall: Option<(Instant, Duration)>,
    /// When callers were last let go to sync.
    last_syncs: Option<Instant>,
}

impl Pace {
    fn pause(&self, now: Instant) -> Duration {
        let Some((at, pause)) = self.last_stall else { return Duration::ZERO };
        pause.mul_f64(0.5_f64.powf((now - at).div_duration_f64(HALF_LIFE)))
    }

    /// Notes when a piece was written, and returns the pause that follows it.
    fn after_piece(&mut self, began: Instant, ended: Instant) -> Duration {
        if ended - began >= STALL {
            self.last_stall = Some((ended, (2 * self.pause(ended)).clamp(PAUSE.0, PAUSE.1)));
        }
        self.pause(ended)
    }
}

/// Hands the dirty pages of `file` to the disk, for as long as something is [`Urgent`]. That makes nothing durable.
///
/// An error must not be dropped if the file matters, since a later sync would not report it again.
pub fn write_back(file: &File) -> io::Result<()> {
    let mut starts = (0..file.metadata()?.len()).step_by(PIECE_BYTES as usize).peekable();
    while is_urgent() && starts.peek().is_some() {
        let mut pace = PACE.lock();
        for start in starts.by_ref() {
            let began = Instant::now();
            write_range(file, start, PIECE_BYTES, Wait::Yes)?;
            if began.elapsed() >= CLEAN {
                rest(pace.after_piece(began, Instant::now()));
                break;
            }
        }
    }
    Ok(())
}

/// As [`write_durably`](crate::durable::write_durably) for each of these files in `folder`, but at the pace of bulk, and
/// with fewer operations of the disk.
pub fn write_files(folder: &Path, files: &[(impl AsRef<Path>, &[u8])]) -> io::Result<()> {
    for files in files.chunks(FILES_AT_ONCE) {
        let mut drafts = Vec::new();
        for (name, bytes) in files {
            let path = folder.join(name);
            let draft = Draft::beside(&path)?;
            draft.file().write_all(bytes)?;
            write_back(draft.file())?;
            // With all on their way before the first sync, one commit of the file system's journal can serve them all.
            write_range(draft.file(), 0, bytes.len() as u64, Wait::No)?;
            drafts.push((draft, path));
        }
        if is_urgent() {
            wait_to_sync();
        }
        Draft::persist_together(drafts)?;
    }
    Ok(())
}

/// All who wait at one time go on together, so that they share a commit of the file system's journal.
fn wait_to_sync() {
    let asked = Instant::now();
    let mut pace = PACE.lock();
    if pace.last_syncs < Some(asked) {
        rest(PIECES_PER_SYNC * pace.pause(Instant::now()));
        pace.last_syncs = Some(Instant::now());
    }
}

enum Wait {
    Yes,
    No,
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "rustix and nix do not have this call")]
fn write_range(file: &File, start: u64, len: u64, wait: Wait) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let flags = match wait {
        Wait::Yes => libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER,
        Wait::No => libc::SYNC_FILE_RANGE_WRITE,
    };
    // SAFETY: the call takes only integers, and `file` is open throughout.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), start as _, len as _, flags) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    // A sandbox may not offer the call. The sync that follows then writes all at once.
    let is_refused =
        matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM | libc::EOPNOTSUPP));
    if is_refused { Ok(()) } else { Err(error) }
}

#[cfg(not(target_os = "linux"))]
fn write_range(_: &File, _: u64, _: u64, _: Wait) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes pieces for a minute to a disk that takes so many in each tenth of a second, and then stalls until the next.
    /// Returns how many were written, and how many stalled.
    fn on_disk_of(allowance: u32) -> (u32, u32) {
        let (mut pace, start) = (Pace { last_stall: None, last_syncs: None }, Instant::now());
        let (mut now, mut slice, mut in_slice) = (Duration::ZERO, 0, 0);
        let (mut pieces, mut stalls) = (0, 0);
        while now < Duration::from_secs(60) {
            let began = now;
            if now.as_millis() / 100 == slice && in_slice == allowance {
                (now, stalls) = (Duration::from_millis(100 * (slice as u64 + 1)), stalls + 1);
            }
            if now.as_millis() / 100 != slice {
                (slice, in_slice) = (now.as_millis() / 100, 0);
            }
            (now, in_slice, pieces) = (now + Duration::from_micros(500), in_slice + 1, pieces + 1);
            now += pace.after_piece(start + began, start + now);
        }
        (pieces, stalls)
    }

    #[test]
    fn a_disk_with_an_allowance_is_mostly_used_and_a_quick_one_fully() {
        let (pieces, _) = on_disk_of(12);
        assert!(pieces > 600 * 12 / 2, "{pieces}");
        assert_eq!(on_disk_of(1000), (120_000, 0));
    }

    #[test]
    fn files_are_written_whole_at_any_pace_and_no_draft_stays() {
        for _urgent in [None, Some(Urgent::begin)].into_iter().map(|begin| begin.map(|it| it())) {
            let (folder, long) = (tempfile::tempdir().unwrap(), vec![7; 3 * PIECE_BYTES as usize]);
            let lens = (0..=FILES_AT_ONCE).chain([long.len()]);
            let files = Vec::from_iter(lens.map(|len| (len.to_string(), &long[..len])));
            write_files(folder.path(), &files).unwrap();
            assert_eq!(folder.path().read_dir().unwrap().count(), files.len());
            for (name, bytes) in files {
                assert_eq!(std::fs::read(folder.path().join(name)).unwrap(), bytes);
            }
        }
    }
}
