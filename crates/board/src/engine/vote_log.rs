//! The one file that holds a node's votes.
//!
//! The engine keeps its journal in *sections*, one for each view. The file is a series of records, each with the sections
//! that have changed since the one before. A record is its length (4 bytes, little-endian), the BLAKE3 hash of its
//! content, the content, and zeros up to a whole page, so that a write never touches a page that holds a synced vote.
//!
//! The first record has all sections, and a file appears only once that is synced. Each later one is synced before the
//! next is written. So a power cut can tear only the last, whose votes were never sent. Any other bad record is damage.
//!
//! Records are numbered on from one file to the next, and a [note](super::vote_count) in another file shows which were synced.

use std::collections::BTreeMap;

use parmix_crypto::Digest;

use crate::{error::Error, message::encode, store::File};

const PAGE_LEN: usize = 4096;
/// The file is begun afresh when it has grown by this much, or by its first record if that is longer.
pub(super) const GROWTH_BYTES: u64 = 512 << 10;

/// A record gives its number as the removal of the section so far above it. No view is that high, so a reader that knows of
/// no numbers passes over it.
const NUMBERS_FROM: u64 = 1 << 63;

/// The engine's bytes, by view.
pub(crate) type Sections = BTreeMap<u64, Vec<u8>>;
/// The new content of some sections. `None` removes one.
pub(super) type Changes = BTreeMap<u64, Option<Vec<u8>>>;

/// Where the file is kept: on a real disk, or in a simulation.
pub(crate) trait VoteFolder: Send + Sync {
    /// Durably puts a new file with these bytes in the place of the journal, all or nothing, and returns it.
    fn begin_file(&self, bytes: &[u8]) -> Result<Box<dyn File>, Error>;

    /// The [`last_number_in`] the file, or 0 if there is none.
    fn last_number(&self) -> Result<Option<u64>, Error>;

    /// Leaves the folder without a journal. A damaged one is all that is left of its votes, so it is not deleted.
    fn set_aside(&self) -> Result<(), Error>;
}

/// The file as this process writes it. Each start begins a new one, so a torn record is never followed by another.
pub(super) struct VoteLog {
    file: Box<dyn File>,
    len: u64,
    full_at: u64,
}

impl VoteLog {
    pub fn begin(folder: &dyn VoteFolder, all: &Changes) -> Result<Self, Error> {
        let first = record(all);
        let len = first.len() as u64;
        Ok(Self { file: folder.begin_file(&first)?, len, full_at: len + len.max(GROWTH_BYTES) })
    }

    pub fn is_full(&self) -> bool {
        self.len >= self.full_at
    }

    pub fn file(&self) -> &dyn File {
        &*self.file
    }

    /// Writes and syncs. It takes the log, since a sync that follows a failed one can succeed although the data is lost.
    pub fn append(self, changes: &Changes) -> Result<Self, Error> {
        let record = record(changes);
        if let Err(error) = self.file.write(self.len, &record).and_then(|()| self.file.sync()) {
            // On ext4 a failed page that has left the cache cannot be read, which would keep the node from starting.
            let _ = self.file.truncate(self.len);
            return Err(Error::disk(self.file.path())(error));
        }
        Ok(Self { len: self.len + record.len() as u64, ..self })
    }
}

/// The sections in a file with these bytes. `None` if it is damaged.
pub(crate) fn sections_of(mut file: &[u8]) -> Option<Sections> {
    let mut sections = Sections::new();
    parse(file)?;
    while let Some((content, rest)) = parse(file) {
        for (view, section) in borsh::from_slice::<Changes>(content).ok()? {
            match section {
                Some(section) => sections.insert(view, section),
                None => sections.remove(&view),
            };
        }
        file = rest;
    }
    let mut later_pages = (0..file.len()).step_by(PAGE_LEN).filter_map(|at| file.get(at..));
    later_pages.all(|page| parse(page).is_none()).then_some(sections)
}

/// The number of the last of the intact records with which `file` begins, or 0 if there are none. `None` if it has no number.
pub(crate) fn last_number_in(mut file: &[u8]) -> Option<u64> {
    let mut last = None;
    while let Some((content, rest)) = parse(file) {
        (last, file) = (Some(content), rest);
    }
    let Some(last) = last else { return Some(0) };
    borsh::from_slice::<Changes>(last).ok()?.last_key_value()?.0.checked_sub(NUMBERS_FROM)
}

/// The content of the record with this number.
pub(super) fn numbered(mut changes: Changes, number: u64) -> Changes {
    changes.insert(NUMBERS_FROM | number, None);
    changes
}

fn record(changes: &Changes) -> Vec<u8> {
    let content = encode(changes);
    let len = (content.len() as u32).to_le_bytes();
    let mut record = [&len[..], &Digest::of(&content).0, &content].concat();
    record.resize(record.len().next_multiple_of(PAGE_LEN), 0);
    record
}

/// The content of the record that `bytes` begin with, if it is intact, and what follows the record.
fn parse(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (content, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    let end = (bytes.len() - rest.len()).next_multiple_of(PAGE_LEN);
    (Digest::of(content).0 == *checksum).then(|| (content, bytes.get(end..).unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::store::simulated::Folder;

    /// What the engine changes in `view`: it writes one section, and prunes the one before the last.
    fn changes_in(view: u64) -> Changes {
        [(view + 2, Some(vec![view as u8 + 1; 5000])), (view, None)].into()
    }

    fn sections_after(view: u64) -> Sections {
        let views = view.saturating_sub(1)..=view;
        views.map(|view| (view + 2, vec![view as u8 + 1; 5000])).collect()
    }

    #[test]
    fn a_power_cut_in_any_write_or_sync_leaves_all_that_was_synced() {
        for (successes, seed) in (0..16).flat_map(|it| (0..20).map(move |seed| (it, seed))) {
            let folder = Folder::empty();
            let mut log = VoteLog::begin(&folder, &changes_in(0));
            folder.fail_after(successes);
            let mut view = 0;
            while let Ok(sound) = log {
                view += 1;
                let all = sections_after(view).into_iter().map(|(view, it)| (view, Some(it)));
                log = match view % 3 {
                    0 => VoteLog::begin(&folder, &all.collect()),
                    _ => sound.append(&changes_in(view)),
                };
            }
            let found = folder.after_power_cut(&mut ChaCha8Rng::seed_from_u64(seed)).votes();
            assert!([view - 1, view].map(|it| Some(sections_after(it))).contains(&found));
        }
    }

    #[test]
    fn a_failed_write_or_sync_cuts_off_only_its_own_record() {
        for successes in [0, 1] {
            let folder = Folder::outliving_failures();
            let log = VoteLog::begin(&folder, &changes_in(0)).unwrap();
            let log = log.append(&changes_in(1)).unwrap();
            let len = log.file().len().unwrap();
            folder.fail_after(successes);
            assert!(log.append(&changes_in(2)).is_err());
            assert_eq!(folder.file("votes").len().unwrap(), len);
            assert_eq!(folder.votes(), Some(sections_after(1)));
        }
    }

    proptest! {
        #[test]
        fn a_changed_byte_before_the_last_record_is_damage_and_never_a_shorter_journal(
            place: prop::sample::Index, flip in 1..=255u8,
        ) {
            let mut file = [0, 1, 2].map(|view| record(&changes_in(view))).concat();
            let place = place.index(file.len() * 2 / 3);
            file[place] ^= flip;
            let is_padding = place % (2 * PAGE_LEN) >= 36 + encode(&changes_in(0)).len();
            prop_assert_eq!(sections_of(&file), is_padding.then(|| sections_after(2)));
        }
    }

    #[test]
    fn a_file_without_its_first_record_is_damaged() {
        let file = record(&changes_in(0));
        assert_eq!([sections_of(&[]), sections_of(&file[..PAGE_LEN])], [None, None]);
    }
}
