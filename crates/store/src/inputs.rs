//! The inputs, in four kinds of file.
//!
//! | file | numbered by | record |
//! |---|---|---|
//! | `members` | member | the number of the member's input, plus one; or zero |
//! | `randomness` | slot of a hash table | the number of an input, plus one, and two bytes of its randomness's hash; or zeros |
//! | `places` | input | its digest, and its place on the board |
//! | one for each track | input | its row in that track, which begins with its randomness |
//!
//! The first two are written at random, and take 12 bytes a member, so they get nearly all of the cache. The others
//! only grow at their ends.

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use parking_lot::Mutex;
use parmix_crypto::{BatchId, Digest, MemberId, ciphertext_len};
use parmix_protocol::{
    Place, Round, Submission, Track,
    store::{InputStore, StoreError},
};

use crate::{
    Alarm,
    pages::{NamedFile, Pages, Shape, io_error},
    sorted::{self, Sorted},
};

const MEMBER_LEN: usize = 4;
const SLOT_LEN: usize = 4 + 2;
const PLACE_LEN: usize = 32 + 8 + 4;
/// A look-up reads one page, so those pages are small. A batch is gathered from all of a track's pages.
const INDEX_PAGE_BYTES: usize = 4 << 10;
const ROWS_PAGE_BYTES: usize = 32 << 10;
/// Members ask for the places of the latest blocks, for their receipts.
const MOST_PLACES_CACHE: usize = 2 << 20;

/// An [`InputStore`] in files.
pub struct DiskInputs {
    slots: u32,
    count: AtomicU32,
    members: Pages,
    randomness: Pages,
    /// Members choose their randomness, so only a secret hash keeps them from crowding one part of the table.
    hasher: RandomState,
    places: Pages,
    tracks: Vec<TrackRows>,
    alarm: Alarm,
    dir: PathBuf,
}

struct TrackRows {
    track: Track,
    columns: Range<usize>,
    rows: Pages,
    /// The latest copies, newest first, each under its first batch. Those for the early and the late batches may both be in use.
    sorted: Mutex<Vec<(BatchId, Arc<Sorted>)>>,
}

/// What a search of the table of randomness ends at.
enum Probe {
    Found,
    Vacant { slot: u64, tag: [u8; 2] },
}

impl DiskInputs {
    /// An empty store in the folder `dir`. Whatever was there is deleted, and never read.
    pub fn create(
        dir: &Path,
        round: &Round,
        cache_bytes: usize,
        alarm: Alarm,
    ) -> Result<Self, StoreError> {
        if dir.exists() {
            fs::remove_dir_all(dir).map_err(io_error(dir))?;
        }
        fs::create_dir_all(dir).map_err(io_error(dir))?;
        Self::with_files(dir, round, cache_bytes, alarm, File::create_new)
    }

    /// An empty store in nameless files on the disk of the folder `dir`. They go when it is dropped, or the process
    /// ends in any way.
    pub fn scratch(dir: &Path, round: &Round, cache_bytes: usize) -> Result<Self, StoreError> {
        Self::with_files(dir, round, cache_bytes, Alarm::default(), |_| tempfile::tempfile_in(dir))
    }

    /// The disk space that a store takes once every member has voted.
    pub fn disk_bytes(round: &Round) -> u64 {
        let form = &round.manifest().form;
        let rows = form.tracks().iter().map(|&track| ciphertext_len(form.columns(track).len()));
        let batches = round.manifest().batches_wanted(slots(round), round.manifest().batches);
        // There is a sorted copy for the early batches, and a whole one more if those are dropped.
        let copies = if usize::from(batches) < sorted::LEAST_BATCHES { 1 } else { 3 };
        let each = PLACE_LEN + copies * rows.sum::<usize>();
        u64::from(slots(round)) * each as u64 + Self::index_bytes(round)
    }

    /// The cache beyond which a store has no use for more.
    pub fn index_bytes(round: &Round) -> u64 {
        u64::from(slots(round)) * MEMBER_LEN as u64 + table_len(slots(round)) * SLOT_LEN as u64
    }

    fn with_files(
        dir: &Path,
        round: &Round,
        cache_bytes: usize,
        alarm: Alarm,
        create: impl Fn(PathBuf) -> io::Result<File>,
    ) -> Result<Self, StoreError> {
        let pages = |name: &str, record_len, page_bytes, cache_bytes| {
            let path = dir.join(name);
            let file = create(path.clone()).map_err(io_error(&path))?;
            let file = NamedFile { file, name: path.display().to_string(), alarm: alarm.clone() };
            Ok::<_, StoreError>(Pages::new(file, Shape { record_len, page_bytes, cache_bytes }))
        };
        let (form, mut tracks) = (&round.manifest().form, Vec::new());
        for &track in form.tracks() {
            let columns = form.columns(track);
            let rows =
                pages(&track.to_string(), ciphertext_len(columns.len()), ROWS_PAGE_BYTES, 0)?;
            tracks.push(TrackRows { track, columns, rows, sorted: Mutex::default() });
        }
        let for_places = MOST_PLACES_CACHE.min(cache_bytes / 16);
        let third = (cache_bytes - for_places) / 3;
        Ok(Self {
            slots: slots(round),
            count: AtomicU32::new(0),
            members: pages("members", MEMBER_LEN, INDEX_PAGE_BYTES, third)?,
            randomness: pages("randomness", SLOT_LEN, INDEX_PAGE_BYTES, 2 * third)?,
            hasher: RandomState::new(),
            places: pages("places", PLACE_LEN, INDEX_PAGE_BYTES, for_places)?,
            tracks,
            alarm,
            dir: dir.to_owned(),
        })
    }

    /// Linear probing. The table has more slots than the round can have inputs, so a search ends.
    fn probe(&self, randomness: &[u8; 32]) -> Result<Probe, StoreError> {
        let (hash, len) = (self.hasher.hash_one(randomness), table_len(self.slots));
        let (mut slot, tag) = ((hash >> 16) % len, (hash as u16).to_le_bytes());
        loop {
            let (passed, stop) = self.randomness.scan(slot, |slots| {
                let in_table = slots.as_chunks::<SLOT_LEN>().0.iter().take((len - slot) as usize);
                let mut passed = 0;
                for &[number @ .., a, b] in in_table {
                    if number == [0; 4] || [a, b] == tag {
                        return (passed, Some(u32::from_le_bytes(number)));
                    }
                    passed += 1;
                }
                (passed, None)
            })?;
            slot += passed;
            match stop {
                Some(0) => return Ok(Probe::Vacant { slot, tag }),
                // The tags of different inputs can be equal, so the input itself decides.
                Some(stored) if self.randomness_of(stored - 1)? == *randomness => {
                    return Ok(Probe::Found);
                }
                Some(_) => slot = (slot + 1) % len,
                None => slot %= len,
            }
        }
    }

    fn sorted(
        &self,
        track: &TrackRows,
        first: BatchId,
        batches: &[Vec<u32>],
    ) -> Result<Arc<Sorted>, StoreError> {
        let mut copies = track.sorted.lock();
        if let Some((_, copy)) = copies.iter().find(|(of, _)| *of == first) {
            return Ok(copy.clone());
        }
        batches.iter().flatten().max().map_or(Ok(()), |&last| self.require(last))?;
        copies.truncate(1);
        let file = tempfile::tempfile_in(&self.dir).map_err(io_error(&self.dir));
        let file = file.map_err(|error| self.alarm.raise(error))?;
        let name = format!("the sorted {} in {}", track.track, self.dir.display());
        let copy = Arc::new(Sorted::new(
            NamedFile { file, name, alarm: self.alarm.clone() },
            &track.rows,
            batches,
        )?);
        copies.insert(0, (first, copy.clone()));
        Ok(copy)
    }

    fn randomness_of(&self, number: u32) -> Result<[u8; 32], StoreError> {
        self.tracks.first().ok_or(StoreError::NoSuchInput(number))?.rows.read(number.into())
    }

    fn require(&self, number: u32) -> Result<(), StoreError> {
        let exists = number < self.count.load(Ordering::Acquire);
        if exists { Ok(()) } else { Err(StoreError::NoSuchInput(number)) }
    }
}

impl InputStore for DiskInputs {
    fn append(&self, inputs: &[(Submission, Place)]) -> Result<(), StoreError> {
        self.alarm.check()?;
        let (first, mut records) = (self.count.load(Ordering::Acquire), Vec::new());
        for (submission, place) in inputs {
            records.extend(submission.digest().0);
            records.extend(place.height.to_le_bytes());
            records.extend(place.index.to_le_bytes());
        }
        self.places.write(first.into(), &records)?;
        for TrackRows { columns, rows, .. } in &self.tracks {
            records.clear();
            records.reserve(inputs.len() * rows.record_len());
            for (submission, _) in inputs {
                submission.push_row(columns, &mut records);
            }
            rows.write(first.into(), &records)?;
        }
        // The indexes come last, so that whoever finds a number in them can read that input.
        self.count.store(first + inputs.len() as u32, Ordering::Release);
        for (number, (submission, _)) in (first..).zip(inputs) {
            let stored = (number + 1).to_le_bytes();
            self.members.write(submission.member().0.into(), &stored)?;
            if let Probe::Vacant { slot, tag: [e, f] } = self.probe(&submission.randomness())? {
                let [a, b, c, d] = stored;
                self.randomness.write(slot, &[a, b, c, d, e, f])?;
            }
        }
        Ok(())
    }

    fn number_of(&self, member: MemberId) -> Result<Option<u32>, StoreError> {
        self.alarm.check()?;
        // Anyone can ask about any number, and that must not push real pages out of the cache.
        if member.0 >= self.slots {
            return Ok(None);
        }
        Ok(u32::from_le_bytes(self.members.read(member.0.into())?).checked_sub(1))
    }

    fn has_randomness(&self, randomness: &[u8; 32]) -> Result<bool, StoreError> {
        self.alarm.check()?;
        Ok(matches!(self.probe(randomness)?, Probe::Found))
    }

    fn get(&self, number: u32) -> Result<(Digest, Place), StoreError> {
        self.alarm.check()?;
        self.require(number)?;
        let [rest @ .., a, b, c, d] = self.places.read::<PLACE_LEN>(number.into())?;
        let index = u32::from_le_bytes([a, b, c, d]);
        let [digest @ .., a, b, c, d, e, f, g, h] = rest;
        let height = u64::from_le_bytes([a, b, c, d, e, f, g, h]);
        Ok((Digest(digest), Place { height, index }))
    }

    fn rows(&self, track: Track, numbers: &[u32]) -> Result<Vec<u8>, StoreError> {
        self.alarm.check()?;
        let Some(&last) = numbers.iter().max() else { return Ok(Vec::new()) };
        self.require(last)?;
        let file = self.tracks.iter().find(|file| file.track == track);
        file.ok_or(StoreError::NoSuchInput(last))?.rows.gather(numbers)
    }

    fn batch(
        &self,
        track: Track,
        first: BatchId,
        batches: &[Vec<u32>],
        position: usize,
    ) -> Result<Vec<u8>, StoreError> {
        let file = self.tracks.iter().find(|file| file.track == track);
        let Some(file) = file.filter(|_| batches.len() >= sorted::LEAST_BATCHES) else {
            return self.rows(track, batches.get(position).map_or(&[], Vec::as_slice));
        };
        self.alarm.check()?;
        self.sorted(file, first, batches)?.rows(batches, position)
    }
}

/// The roll's members, and the late ones that the manifest allows. Each has at most one input.
fn slots(round: &Round) -> u32 {
    round.manifest().members + round.manifest().issuing.late_members
}

/// The table of randomness is at most three quarters full.
fn table_len(slots: u32) -> u64 {
    u64::from(slots) * 4 / 3 + 1
}
