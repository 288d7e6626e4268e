//! What a store costs a node: `store_costs KIND INPUTS CACHE_MIB DIR`, where KIND is `files`, `redb` or `memory`.
//!
//! It asks what a node asks: six times whether each new submission is admitted, and once for its place.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is a benchmark")]

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use parmix_conformance::{Parties, Plan};
use parmix_crypto::{Digest, MemberId, ciphertext_len, permutation};
use parmix_protocol::{
    Place, Round, Submission, Track,
    ballot::Form,
    store::{InputStore, MemoryInputs, StoreError},
};
use parmix_store::DiskInputs;
use rayon::prelude::*;
use redb::{
    Database, Durability, ReadOnlyTable, ReadableDatabase, ReadableTable, ReadableTableMetadata,
    TableDefinition,
};

const BLOCK: usize = 1000;

fn main() {
    let [_, kind, inputs, cache_mib, dir] = &Vec::from_iter(std::env::args())[..] else {
        return eprintln!("usage: store_costs KIND INPUTS CACHE_MIB DIR");
    };
    let (inputs, cache_bytes) =
        (inputs.parse().unwrap(), cache_mib.parse::<usize>().unwrap() << 20);
    let mut manifest = Parties::new(Plan::APART).round.manifest().clone();
    manifest.members = inputs;
    let (round, dir) = (Round::new(manifest).unwrap(), Path::new(dir));
    let store: Box<dyn InputStore> = match kind.as_str() {
        "memory" => Box::new(MemoryInputs::new(&round)),
        "redb" => Box::new(Redb::new(dir, &round, cache_bytes)),
        _ => Box::new(DiskInputs::scratch(dir, &round, cache_bytes).unwrap()),
    };

    let members = permutation::from_seed(&Digest::of(b"members"), inputs as usize);
    let (mut asking, mut adding, mut slowest) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    for members in members.chunks(BLOCK) {
        let block = Vec::from_iter(members.iter().map(|&member| input(&round, member)));
        let start = Instant::now();
        for (submission, _) in block.iter().cycle().take(6 * block.len()) {
            assert_eq!(store.number_of(submission.member()), Ok(None));
            assert_eq!(store.has_randomness(&submission.randomness()), Ok(false));
        }
        let asked = Instant::now();
        store.append(&block).unwrap();
        let added = Instant::now();
        for (submission, place) in &block {
            let number = store.number_of(submission.member()).unwrap().unwrap();
            assert_eq!(store.get(number), Ok((submission.digest(), *place)));
        }
        asking += asked - start + added.elapsed();
        adding += added - asked;
        slowest = slowest.max(added - asked);
    }
    let each_us = |total: Duration| total.as_secs_f64() * 1e6 / f64::from(inputs);
    print!("{kind} {inputs}: look-ups {:.2} us an input, ", each_us(asking));
    print!("adding {:.2} us, slowest block {slowest:.1?}", each_us(adding));

    let batch = &members[..members.len().div_ceil(9).min(270_000)];
    for track in [Track::Answers, Track::Comments] {
        let start = Instant::now();
        let rows = store.rows(track, batch).unwrap();
        print!(", a batch of {track} {:.0?}", start.elapsed());
        let (mut first, columns) = (Vec::new(), round.manifest().form.columns(track));
        input(&round, members[batch[0] as usize]).0.push_row(&columns, &mut first);
        assert!(rows.starts_with(&first));
    }
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    println!(", peak {}", peak.trim());
}

fn input(round: &Round, member: u32) -> (Submission, Place) {
    let mut bytes = vec![0; Submission::len(round)];
    blake3::Hasher::new().update(&member.to_le_bytes()).finalize_xof().fill(&mut bytes[5..]);
    bytes[1..5].copy_from_slice(&member.to_le_bytes());
    (Submission::parse(round, bytes.into()).unwrap(), Place { height: 1, index: member })
}

const MEMBERS: TableDefinition<u32, u32> = TableDefinition::new("members");
const RANDOMNESS: TableDefinition<&[u8; 32], ()> = TableDefinition::new("randomness");
const PLACES: TableDefinition<u32, (&[u8; 32], u64, u32)> = TableDefinition::new("places");
const ROWS: TableDefinition<(u8, u32), &[u8]> = TableDefinition::new("rows");

/// The same store in redb, at its fastest: nothing is synced, and the tables for reading stay open between blocks.
struct Redb {
    database: Database,
    form: Form,
    reading: RwLock<Option<Tables>>,
}

struct Tables {
    members: ReadOnlyTable<u32, u32>,
    randomness: ReadOnlyTable<&'static [u8; 32], ()>,
    places: ReadOnlyTable<u32, (&'static [u8; 32], u64, u32)>,
    rows: ReadOnlyTable<(u8, u32), &'static [u8]>,
}

impl Redb {
    fn new(dir: &Path, round: &Round, cache_bytes: usize) -> Self {
        let database = Database::builder().set_cache_size(cache_bytes).create(dir.join("redb"));
        let form = round.manifest().form.clone();
        let store = Self { database: database.unwrap(), form, reading: RwLock::default() };
        store.append(&[]).unwrap();
        store
    }

    fn read<T>(&self, read: impl FnOnce(&Tables) -> T) -> Result<T, StoreError> {
        Ok(read(self.reading.read().as_ref().unwrap()))
    }
}

impl InputStore for Redb {
    fn append(&self, inputs: &[(Submission, Place)]) -> Result<(), StoreError> {
        let mut reading = self.reading.write();
        *reading = None;
        let mut write = self.database.begin_write().unwrap();
        write.set_durability(Durability::None).unwrap();
        {
            let (mut members, mut randomness) =
                (write.open_table(MEMBERS).unwrap(), write.open_table(RANDOMNESS).unwrap());
            let (mut places, mut rows) =
                (write.open_table(PLACES).unwrap(), write.open_table(ROWS).unwrap());
            let mut row = Vec::new();
            for (number, (submission, place)) in (places.len().unwrap() as u32..).zip(inputs) {
                members.insert(submission.member().0, number).unwrap();
                randomness.insert(&submission.randomness(), ()).unwrap();
                places.insert(number, (&submission.digest().0, place.height, place.index)).unwrap();
                for &track in self.form.tracks() {
                    row.clear();
                    submission.push_row(&self.form.columns(track), &mut row);
                    rows.insert((track.tag(), number), row.as_slice()).unwrap();
                }
            }
        }
        write.commit().unwrap();
        let read = self.database.begin_read().unwrap();
        *reading = Some(Tables {
            members: read.open_table(MEMBERS).unwrap(),
            randomness: read.open_table(RANDOMNESS).unwrap(),
            places: read.open_table(PLACES).unwrap(),
            rows: read.open_table(ROWS).unwrap(),
        });
        Ok(())
    }

    fn number_of(&self, member: MemberId) -> Result<Option<u32>, StoreError> {
        self.read(|tables| tables.members.get(member.0).unwrap().map(|found| found.value()))
    }

    fn has_randomness(&self, randomness: &[u8; 32]) -> Result<bool, StoreError> {
        self.read(|tables| tables.randomness.get(randomness).unwrap().is_some())
    }

    fn get(&self, number: u32) -> Result<(Digest, Place), StoreError> {
        self.read(|tables| {
            let found = tables.places.get(number).unwrap().unwrap();
            let (digest, height, index) = found.value();
            (Digest(*digest), Place { height, index })
        })
    }

    fn rows(&self, track: Track, numbers: &[u32]) -> Result<Vec<u8>, StoreError> {
        let row_len = ciphertext_len(self.form.columns(track).len());
        let mut rows = vec![0; numbers.len() * row_len];
        let mut wanted = Vec::from_iter(numbers.iter().zip(rows.chunks_mut(row_len)));
        wanted.par_sort_unstable_by_key(|(number, _)| **number);
        self.read(|tables| {
            wanted.into_par_iter().for_each(|(&number, row)| {
                row.copy_from_slice(
                    tables.rows.get((track.tag(), number)).unwrap().unwrap().value(),
                );
            });
        })?;
        Ok(rows)
    }
}
