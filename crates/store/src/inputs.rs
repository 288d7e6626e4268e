//! The inputs, in files that only grow.
//!
//! | file | a record for each | which holds |
//! |---|---|---|
//! | `keys` | input | its member, and eight bytes of its randomness's hash |
//! | `places` | input | its digest, and its place on the board |
//! | one for each track | input | its row in that track, which begins with its randomness |
//! | `notes` | byte | what else the owner needs to resume |
//!
//! The indexes by member and by randomness are in memory. A store that is resumed builds them from `keys`.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use parmix_crypto::{BatchId, Digest, MemberId, ciphertext_len};
use parmix_protocol::{
    Place, Round, Submission, Track,
    store::{InputStore, StoreError},
};

use crate::{
    Alarm,
    index::{self, Index, Key, SLOTS_PER_BUCKET},
    pages::{Content, NamedFile, Pages, Shape, io_error},
    sorted::{self, Sorted},
};

const KEY_LEN: usize = 4 + 8;
const PLACE_LEN: usize = 32 + 8 + 4;
/// A receipt takes one read of a page of `places`.
const PLACES_PAGE_BYTES: usize = 4 << 10;
/// A small batch takes one read of a page for each of its rows.
const PAGE_BYTES: usize = 8 << 10;

/// An [`InputStore`] in files.
pub struct DiskInputs {
    slots: u32,
    count: AtomicU32,
    /// Members choose their randomness, so only a secret hash keeps them from crowding one bucket.
    hash_key: [u8; 32],
    indexes: RwLock<Indexes>,
    keys: Pages,
    places: Pages,
    tracks: Vec<TrackRows>,
    notes: Pages,
    alarm: Alarm,
    dir: PathBuf,
}

/// A bucket has 64 members, so their filter is exact.
type MemberIndex = Index<1>;
/// This filter passes a sixth of the strangers once every member has voted.
type RandomnessIndex = Index<4>;

struct Indexes {
    members: MemberIndex,
    randomness: RandomnessIndex,
}

struct TrackRows {
    track: Track,
    columns: Range<usize>,
    rows: Pages,
    /// The latest copies, newest first, each under its first batch. Together they have no more rows than the file.
    sorted: Mutex<Vec<(BatchId, Arc<Sorted>)>>,
}

/// A store as it stood at one time. It vouches for every byte that the files had then, so keep it under a checksum.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    hash_key: [u8; 32],
    files: BTreeMap<String, Content>,
}

impl Inventory {
    fn empty() -> Self {
        use std::hash::{BuildHasher, RandomState};
        // The standard library keys this from the system's randomness, for the same purpose.
        let secret = RandomState::new();
        Self {
            hash_key: std::array::from_fn(|at| secret.hash_one(at) as u8),
            files: BTreeMap::new(),
        }
    }
}

impl DiskInputs {
    /// An empty store in the folder `dir`. Whatever was there is deleted, and never read.
    pub fn create(dir: &Path, round: &Round, alarm: Alarm) -> Result<Self, StoreError> {
        if dir.exists() {
            fs::remove_dir_all(dir).map_err(io_error(dir))?;
        }
        fs::create_dir_all(dir).map_err(io_error(dir))?;
        Self::with_files(dir, round, Inventory::empty(), alarm, File::create_new)
    }

    /// An empty store in nameless files on the disk of the folder `dir`. They go when it is dropped, or the process
    /// ends in any way.
    pub fn scratch(dir: &Path, round: &Round) -> Result<Self, StoreError> {
        let create = |_| tempfile::tempfile_in(dir);
        Self::with_files(dir, round, Inventory::empty(), Alarm::default(), create)
    }

    /// The store in `dir`, as it was when it gave `inventory`. Whatever it wrote afterwards is never read.
    ///
    /// It reads 12 bytes for each input. Damage elsewhere shows when that page is wanted.
    pub fn resume(
        dir: &Path,
        round: &Round,
        inventory: Inventory,
        alarm: Alarm,
    ) -> Result<Self, StoreError> {
        let open = |path| File::options().read(true).write(true).open(path);
        let store = Self::with_files(dir, round, inventory, alarm, open)?;
        store.files().try_for_each(|(_, pages)| pages.check_last_page())?;
        let mut indexes = store.indexes.write();
        store.keys.visit(store.keys.count(), |number, keys| {
            store.index(&mut indexes, number as u32, keys);
            Ok(())
        })?;
        drop(indexes);
        Ok(store)
    }

    /// What it holds now. No input may be on its way in.
    pub fn inventory(&self) -> Inventory {
        let files = self.files().map(|(name, pages)| (name, pages.content()));
        Inventory { hash_key: self.hash_key, files: files.collect() }
    }

    /// Makes the files of every earlier inventory outlast a power cut.
    pub fn sync(&self) -> io::Result<()> {
        self.files().try_for_each(|(_, pages)| pages.file().sync_data())
    }

    /// Shows each file that it writes to, those that are never synced too.
    pub fn each_file(&self, mut visit: impl FnMut(&File)) {
        self.files().for_each(|(_, pages)| visit(pages.file()));
        for track in &self.tracks {
            let copies = track.sorted.lock().clone();
            copies.iter().filter_map(|(_, copy)| copy.file()).for_each(&mut visit);
        }
    }

    /// Adds to the owner's notes.
    pub fn note(&self, bytes: &[u8]) -> Result<(), StoreError> {
        self.alarm.check()?;
        self.notes.append(bytes)
    }

    /// All that the owner has noted.
    pub fn notes(&self) -> Result<Vec<u8>, StoreError> {
        let mut notes = Vec::with_capacity(self.notes.count());
        self.notes.visit(self.notes.count(), |_, byte| {
            notes.extend_from_slice(byte);
            Ok(())
        })?;
        Ok(notes)
    }

    /// The most disk space that a store of so many inputs takes.
    pub fn disk_bytes(round: &Round, inputs: u32) -> u64 {
        let form = &round.manifest().form;
        let rows = form.tracks().iter().map(|&track| ciphertext_len(form.columns(track).len()));
        // Each row may have a sorted copy.
        u64::from(inputs) * (KEY_LEN + PLACE_LEN + 2 * rows.sum::<usize>()) as u64
    }

    /// The memory that the indexes of so many inputs take.
    pub fn memory_bytes(round: &Round, inputs: u32) -> u64 {
        MemberIndex::bytes(slots(round), inputs) + RandomnessIndex::bytes(slots(round), inputs)
    }

    fn with_files(
        dir: &Path,
        round: &Round,
        Inventory { hash_key, mut files }: Inventory,
        alarm: Alarm,
        open: impl Fn(PathBuf) -> io::Result<File>,
    ) -> Result<Self, StoreError> {
        let mut pages = |name: &str, record_len, page_bytes| {
            let path = dir.join(name);
            let file = open(path.clone()).map_err(io_error(&path))?;
            let file = NamedFile { file, name: path.display().to_string(), alarm: alarm.clone() };
            let content = files.remove(name).unwrap_or_default();
            Ok::<_, StoreError>(Pages::new(
                file.into(),
                0,
                Shape { record_len, page_bytes },
                content,
            ))
        };
        let (form, mut tracks) = (&round.manifest().form, Vec::new());
        for &track in form.tracks() {
            let columns = form.columns(track);
            let rows = pages(&track.to_string(), ciphertext_len(columns.len()), PAGE_BYTES)?;
            tracks.push(TrackRows { track, columns, rows, sorted: Mutex::default() });
        }
        let (slots, keys) = (slots(round), pages("keys", KEY_LEN, PAGE_BYTES)?);
        Ok(Self {
            slots,
            count: AtomicU32::new(keys.count() as u32),
            hash_key,
            indexes: RwLock::new(Indexes {
                members: Index::new(slots),
                randomness: Index::new(slots),
            }),
            keys,
            places: pages("places", PLACE_LEN, PLACES_PAGE_BYTES)?,
            tracks,
            notes: pages("notes", 1, PAGE_BYTES)?,
            alarm,
            dir: dir.to_owned(),
        })
    }

    fn files(&self) -> impl Iterator<Item = (String, &Pages)> {
        let fixed = [("keys", &self.keys), ("places", &self.places), ("notes", &self.notes)];
        let tracks = self.tracks.iter().map(|file| (file.track.to_string(), &file.rows));
        fixed.into_iter().map(|(name, pages)| (name.to_owned(), pages)).chain(tracks)
    }

    /// Gives `take` each file of inputs, with the records that these inputs have in it. Returns those of `keys`.
    fn encode(
        &self,
        inputs: &[(Submission, Place)],
        take: impl Fn(&Pages, &[u8]) -> Result<(), StoreError>,
    ) -> Result<Vec<u8>, StoreError> {
        let mut records = Vec::new();
        for (submission, place) in inputs {
            records.extend(submission.digest().0);
            records.extend(place.height.to_le_bytes());
            records.extend(place.index.to_le_bytes());
        }
        take(&self.places, &records)?;
        for TrackRows { columns, rows, .. } in &self.tracks {
            records.clear();
            for (submission, _) in inputs {
                submission.push_row(columns, &mut records);
            }
            take(rows, &records)?;
        }
        records.clear();
        for (submission, _) in inputs {
            records.extend(submission.member().0.to_le_bytes());
            records.extend(self.hash(&submission.randomness()));
        }
        take(&self.keys, &records).map(|()| records)
    }

    fn index(&self, indexes: &mut Indexes, number: u32, keys: &[u8]) {
        let [a, b, c, d, hash @ ..] = <[u8; KEY_LEN]>::try_from(keys).expect("it is one record");
        indexes.members.insert(member_key(MemberId(u32::from_le_bytes([a, b, c, d]))), number);
        indexes.randomness.insert(self.randomness_key(hash), number);
    }

    fn hash(&self, randomness: &[u8; 32]) -> [u8; 8] {
        let hash = blake3::keyed_hash(&self.hash_key, randomness);
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    fn randomness_key(&self, hash: [u8; 8]) -> Key {
        let hash = u64::from_le_bytes(hash);
        Key {
            bucket: ((hash >> 16) % index::buckets(self.slots) as u64) as usize,
            tag: hash as u16,
        }
    }

    /// The number of the input that has this randomness.
    pub(crate) fn number_with(&self, randomness: &[u8; 32]) -> Result<Option<u32>, StoreError> {
        self.alarm.check()?;
        let key = self.randomness_key(self.hash(randomness));
        let candidates = self.indexes.read().randomness.find(key);
        for number in candidates {
            // The keys of different inputs can be equal, so the input itself decides.
            let file = self.tracks.first().ok_or(StoreError::NoSuchInput(number))?;
            if file.rows.read(number)? == *randomness {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// Raises the alarm unless the files and both indexes have exactly these inputs, from number `first` on.
    pub(crate) fn confirm(
        &self,
        first: u32,
        inputs: &[(Submission, Place)],
    ) -> Result<(), StoreError> {
        self.encode(inputs, |pages, records| {
            let is_same = pages.range(first, inputs.len())? == records;
            if is_same { Ok(()) } else { Err(pages.damaged()) }
        })?;
        for (number, (submission, _)) in (first..).zip(inputs) {
            let by_member = self.number_of(submission.member())?;
            if [by_member, self.number_with(&submission.randomness())?] != [Some(number); 2] {
                return Err(self.keys.damaged());
            }
        }
        Ok(())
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
        let mut rows: usize = batches.iter().map(Vec::len).sum();
        copies.retain(|(_, copy)| {
            rows += copy.count();
            rows <= track.rows.count()
        });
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

    fn require(&self, number: u32) -> Result<(), StoreError> {
        let exists = number < self.count.load(Ordering::Acquire);
        if exists { Ok(()) } else { Err(StoreError::NoSuchInput(number)) }
    }
}

impl InputStore for DiskInputs {
    fn append(&self, inputs: &[(Submission, Place)]) -> Result<(), StoreError> {
        self.alarm.check()?;
        let keys = self.encode(inputs, Pages::append)?;
        // The indexes come last, so that whoever finds a number in them can read that input.
        let first = self.count.fetch_add(inputs.len() as u32, Ordering::AcqRel);
        let mut indexes = self.indexes.write();
        for (number, keys) in (first..).zip(keys.chunks(KEY_LEN)) {
            self.index(&mut indexes, number, keys);
        }
        Ok(())
    }

    fn number_of(&self, member: MemberId) -> Result<Option<u32>, StoreError> {
        self.alarm.check()?;
        Ok(self.indexes.read().members.find(member_key(member)).pop())
    }

    fn has_randomness(&self, randomness: &[u8; 32]) -> Result<bool, StoreError> {
        Ok(self.number_with(randomness)?.is_some())
    }

    fn get(&self, number: u32) -> Result<(Digest, Place), StoreError> {
        self.alarm.check()?;
        self.require(number)?;
        let [rest @ .., a, b, c, d] = self.places.read::<PLACE_LEN>(number)?;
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
        let rows = batches.iter().map(Vec::len).sum();
        let file = self.tracks.iter().find(|file| file.track == track);
        let Some(file) = file.filter(|it| sorted::pays(batches.len(), rows, it.rows.count()))
        else {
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

fn member_key(MemberId(member): MemberId) -> Key {
    let place = (member % SLOTS_PER_BUCKET) as u8;
    Key { bucket: (member / SLOTS_PER_BUCKET) as usize, tag: u16::from_le_bytes([place; 2]) }
}
