//! The note, beside the blocks, of how many records the [vote log](super::vote_log) has synced.
//!
//! A log that has lost its last records looks like one that never had them, so it cannot vouch for its own length. The note
//! is written after each record's sync and before its votes leave. It is not synced itself: a power cut then leaves it too
//! low or torn, which vouches for less and never makes a sound log look short.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parmix_crypto::Digest;

use super::vote_log::VoteFolder;
use crate::{
    error::Error,
    store::{File, VOTE_COUNT_AT},
};

const NOTE_LEN: usize = 8 + 32;

pub(crate) struct VoteCount {
    file: Box<dyn File>,
    /// The number of the log's last record.
    last: AtomicU64,
    is_log_short: bool,
}

impl VoteCount {
    /// Holds the note in `file` against the log in `folder`.
    pub fn open(file: Box<dyn File>, folder: &dyn VoteFolder) -> Result<Self, Error> {
        let noted = read(&*file).map_err(Error::disk(file.path()))?;
        // A log without numbers is from release 0.6.0, which keeps no note.
        let found = folder.last_number()?.unwrap_or(noted);
        Ok(Self { file, last: found.max(noted).into(), is_log_short: found < noted })
    }

    /// Whether the log lacked records that had been synced, when the node started.
    pub fn is_log_short(&self) -> bool {
        self.is_log_short
    }

    /// The number for the log's next record.
    pub fn next(&self) -> u64 {
        self.last.fetch_add(1, SeqCst) + 1
    }

    /// Notes that the record with this number is synced.
    pub fn note(&self, number: u64) -> Result<(), Error> {
        self.file.write(VOTE_COUNT_AT, &encode(number)).map_err(Error::disk(self.file.path()))
    }

    /// Durably takes the note back, since the log has been given up.
    pub fn clear(&self) -> Result<(), Error> {
        self.note(0)?;
        self.file.sync().map_err(Error::disk(self.file.path()))
    }
}

fn encode(number: u64) -> Vec<u8> {
    let number = number.to_le_bytes();
    [number.as_slice(), &Digest::of(&number).0].concat()
}

/// A note that is missing or damaged vouches for no record.
fn read(file: &dyn File) -> std::io::Result<u64> {
    if file.len()? < VOTE_COUNT_AT + NOTE_LEN as u64 {
        return Ok(0);
    }
    let bytes = file.read(VOTE_COUNT_AT, NOTE_LEN)?;
    let number = bytes.first_chunk().map(|number| u64::from_le_bytes(*number));
    Ok(number.filter(|number| encode(*number) == bytes).unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{
        engine::vote_log::{Changes, VoteLog, numbered},
        store::simulated::Folder,
    };

    const RECORD_LEN: u64 = 4096;

    fn open(folder: &Folder) -> VoteCount {
        VoteCount::open(Box::new(folder.file("synced")), folder).unwrap()
    }

    fn a_vote() -> Changes {
        [(7, Some(b"a vote".to_vec()))].into()
    }

    /// One run of a node, which begins a file and writes so many records.
    fn write(folder: &Folder, records: u64) -> Result<(), Error> {
        let (count, mut log) = (open(folder), None::<VoteLog>);
        for _ in 0..records {
            let number = count.next();
            let changes = numbered(a_vote(), number);
            log = Some(match log {
                Some(log) => log.append(&changes)?,
                None => VoteLog::begin(folder, &changes)?,
            });
            count.note(number)?;
        }
        Ok(())
    }

    #[test]
    fn a_log_that_has_lost_any_synced_record_is_short() {
        let damages: [fn(&Folder, u64); 5] = [
            |folder, at| folder.file("votes").truncate(at).unwrap(),
            |folder, at| folder.file("votes").write(at, &vec![0; 4 * RECORD_LEN as usize]).unwrap(),
            |folder, at| folder.file("votes").write(at + 41, b"!").unwrap(),
            |folder, _| folder.set_aside().unwrap(),
            |folder, _| drop(VoteLog::begin(folder, &numbered(a_vote(), 2))),
        ];
        for (kind, damage) in damages.iter().enumerate() {
            for record in 0..4 {
                let folder = Folder::empty();
                write(&folder, 2).and_then(|()| write(&folder, 4)).unwrap();
                assert!(!open(&folder).is_log_short());
                damage(&folder, record * RECORD_LEN);
                assert!(open(&folder).is_log_short(), "damage {kind} to record {record}");
            }
        }
    }

    #[test]
    fn no_power_cut_makes_a_log_short() {
        for (successes, seed) in (0..30).flat_map(|it| (0..20).map(move |seed| (it, seed))) {
            let folder = Folder::empty();
            folder.fail_after(successes);
            while write(&folder, 3).is_ok() {}
            let folder = folder.after_power_cut(&mut ChaCha8Rng::seed_from_u64(seed));
            assert!(!open(&folder).is_log_short(), "{successes} steps, seed {seed}");
        }
    }

    #[test]
    fn a_log_without_numbers_is_whole_and_so_is_none_once_the_note_is_cleared() {
        let folder = Folder::empty();
        write(&folder, 3).unwrap();
        VoteLog::begin(&folder, &a_vote()).unwrap();
        assert!(!open(&folder).is_log_short());
        folder.set_aside().unwrap();
        open(&folder).clear().unwrap();
        assert!(!open(&folder.synced()).is_log_short());
    }
}
