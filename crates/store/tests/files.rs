//! Whatever happens to its files, a store gives the answer that memory gives, or an error.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::{fs, path::Path, sync::Arc};

use parmix_conformance::{Parties, Plan};
use parmix_crypto::{BatchId, Digest, MemberId};
use parmix_protocol::{
    IssuerId, Place, Roll, Round, Submission, Track,
    store::{InputStore, MemoryInputs, StoreError},
};
use parmix_store::{Alarm, DiskInputs, DiskRoll, Recheck};

const MEMBERS: u32 = 3000;
/// The files that a running store reads.
const FILES: [&str; 3] = ["places", "answers", "comments"];

fn round() -> Round {
    let mut manifest = Parties::new(Plan::APART).round.manifest().clone();
    manifest.members = MEMBERS;
    Round::new(manifest).unwrap()
}

/// One input of the right shape for each slot, the late ones included, in a scattered order.
fn inputs(round: &Round) -> Vec<(Submission, Place)> {
    let input = |number: u32| {
        let mut bytes = vec![0; Submission::len(round)];
        blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes[5..]);
        bytes[1..5].copy_from_slice(&(number * 1009 % (MEMBERS + 2)).to_le_bytes());
        let place = Place { height: u64::from(number) << 33, index: number % 7 };
        (Submission::parse(round, bytes.into()).unwrap(), place)
    };
    (0..MEMBERS + 2).map(input).collect()
}

/// Asks both stores all that can be asked. Panics at a wrong answer, and returns the first error.
fn compare(
    disk: &dyn InputStore,
    memory: &MemoryInputs,
    all: &[(Submission, Place)],
) -> Result<(), StoreError> {
    let mut numbers = Vec::new();
    for (submission, _) in all {
        let (member, randomness) = (submission.member(), submission.randomness());
        assert_eq!(disk.number_of(member)?, memory.number_of(member).unwrap());
        assert_eq!(disk.has_randomness(&randomness)?, memory.has_randomness(&randomness).unwrap());
        if let Some(number) = memory.number_of(member).unwrap() {
            assert_eq!(disk.get(number)?, memory.get(number).unwrap());
            numbers.push(number);
        }
    }
    numbers.sort_by_key(|number| number % 13);
    for track in [Track::Answers, Track::Comments] {
        assert_eq!(disk.rows(track, &numbers)?, memory.rows(track, &numbers).unwrap());
        // So many batches are read from a sorted copy. The first inputs are in none, as if they were held back.
        let batches = Vec::from_iter(numbers.chunks(29).skip(1).map(<[u32]>::to_vec));
        for (position, batch) in batches.iter().enumerate() {
            let rows = disk.batch(track, BatchId(numbers.len() as u32), &batches, position)?;
            assert_eq!(rows, memory.rows(track, batch).unwrap());
        }
    }
    Ok(())
}

#[test]
fn files_answer_as_memory_does_until_every_slot_is_used() {
    let (round, dir) = (round(), tempfile::tempdir().unwrap());
    let all = inputs(&round);
    let (disk, memory) =
        (DiskInputs::scratch(dir.path(), &round).unwrap(), MemoryInputs::new(&round));
    for block in all.chunks(777) {
        disk.append(block).unwrap();
        memory.append(block).unwrap();
        compare(&disk, &memory, &all).unwrap();
    }
    assert_eq!(disk.number_of(MemberId(u32::MAX)), Ok(None));
    assert_eq!(disk.get(MEMBERS + 2), Err(StoreError::NoSuchInput(MEMBERS + 2)));
    // So many that some share a tag with an input.
    for stranger in 0..20_000u32 {
        assert_eq!(disk.has_randomness(&Digest::of(&stranger.to_be_bytes()[1..]).0), Ok(false));
    }
}

#[test]
fn a_resumed_store_knows_nothing_of_what_came_after_its_inventory() {
    let (round, dir) = (round(), tempfile::tempdir().unwrap());
    let (all, memory) = (inputs(&round), MemoryInputs::new(&round));
    let (mut disk, mut notes) =
        (DiskInputs::create(dir.path(), &round, Alarm::default()).unwrap(), vec![]);
    let (kept, lost) = all.split_at(2000);
    for (number, block) in (0..).zip(kept.chunks(333)) {
        disk.append(block).and(memory.append(block)).and(disk.note(&[number; 5000])).unwrap();
        notes.extend([number; 5000]);
        let inventory = disk.inventory();
        disk.append(lost).and(disk.note(&[99; 20_000])).unwrap();
        disk = DiskInputs::resume(dir.path(), &round, inventory, Alarm::default()).unwrap();
        compare(&disk, &memory, &all).unwrap();
        assert_eq!(disk.notes().unwrap(), notes);
    }
}

#[test]
fn a_file_that_was_damaged_between_two_runs_is_never_believed_and_voids_the_checkpoint() {
    let (round, dir) = (round(), tempfile::tempdir().unwrap());
    let (all, memory) = (inputs(&round), MemoryInputs::new(&round));
    memory.append(&all).unwrap();
    let checkpoint = dir.path().join("checkpoint");
    for name in FILES.into_iter().chain(["keys", "notes"]) {
        for (what, harm) in HARMS {
            let path = dir.path().join(name);
            let disk = DiskInputs::create(dir.path(), &round, Alarm::default()).unwrap();
            disk.append(&all[..1500]).and(disk.note(&[1; 20_000])).unwrap();
            let earlier = fs::read(&path).unwrap();
            disk.append(&all[1500..]).and(disk.note(&[2; 20_000])).unwrap();
            fs::write(&checkpoint, "").unwrap();
            damage(&path, harm, earlier);
            let alarm = Alarm::deleting(checkpoint.clone());
            let outcome = DiskInputs::resume(dir.path(), &round, disk.inventory(), alarm)
                .and_then(|disk| disk.notes().and_then(|_| compare(&disk, &memory, &all)));
            assert_eq!(
                outcome,
                Err(StoreError::Damaged { file: path.display().to_string() }),
                "{what}"
            );
            assert!(!checkpoint.exists());
        }
    }
}

#[test]
fn a_recheck_answers_as_a_store_of_its_own_would_and_refuses_other_inputs() {
    let (round, dir) = (round(), tempfile::tempdir().unwrap());
    let (mut all, memory) = (inputs(&round), MemoryInputs::new(&round));
    let disk = Arc::new(DiskInputs::scratch(dir.path(), &round).unwrap());
    disk.append(&all).unwrap();
    let recheck = Recheck::new(disk.clone());
    for block in all[..3000].chunks(1000) {
        recheck.append(block).and(memory.append(block)).unwrap();
        compare(&recheck, &memory, &all).unwrap();
    }
    assert_eq!(recheck.rows(Track::Answers, &[3000]), Err(StoreError::NoSuchInput(3000)));
    // The same member and the same randomness, with another last point.
    let mut other = all[3000].0.bytes().to_vec();
    other[4 + all[3000].0.ciphertext().len()] ^= 1;
    all[3000].0 = Submission::parse(&round, other.into()).unwrap();
    assert!(matches!(recheck.append(&all[3000..]), Err(StoreError::Damaged { .. })));
    assert!(disk.number_of(MemberId(0)).is_err());
}

/// What is done to a file, given its content at an earlier time.
type Harm = fn(&mut Vec<u8>, Vec<u8>);

const HARMS: [(&str, Harm); 4] = [
    ("flipped", |now, _| now.iter_mut().step_by(4000).for_each(|byte| *byte ^= 1)),
    ("torn", |now, _| now.truncate(now.len() / 2)),
    ("zeroed", |now, _| now.fill(0)),
    ("rolled back", |now, earlier| *now = earlier),
];

#[test]
fn a_damaged_file_of_inputs_is_never_believed_and_nothing_is_answered_after_it() {
    let (round, dir) = (round(), tempfile::tempdir().unwrap());
    let (all, memory) = (inputs(&round), MemoryInputs::new(&round));
    memory.append(&all).unwrap();
    for name in FILES {
        for (what, harm) in HARMS {
            let (path, alarm) = (dir.path().join(name), Alarm::default());
            // Each store is made on top of the last one's files.
            let disk = DiskInputs::create(dir.path(), &round, alarm.clone()).unwrap();
            disk.append(&all[..1500]).unwrap();
            let earlier = fs::read(&path).unwrap();
            disk.append(&all[1500..]).unwrap();
            damage(&path, harm, earlier);
            let damaged = Err(StoreError::Damaged { file: path.display().to_string() });
            assert_eq!(compare(&disk, &memory, &all), damaged, "{name} {what}");
            assert_eq!(alarm.check(), damaged);
            assert!(disk.number_of(MemberId(0)).is_err() && disk.append(&[]).is_err());
        }
    }
}

#[test]
fn a_damaged_roll_is_never_believed() {
    let parties = Parties::new(Plan { inputs: 300, ..Plan::TWO_ISSUERS });
    let (dir, whole) = (tempfile::tempdir().unwrap(), parties.roll.to_bytes().unwrap());
    let path = dir.path().join("roll.bin");
    let open = || Roll::new(&parties.round, DiskRoll::open(&path, Alarm::default()).unwrap());
    let compare = |roll: &Roll| {
        for (issuer, member) in (0..3 * 305).map(|n| (IssuerId((n / 305) as u8), MemberId(n % 305)))
        {
            assert_eq!(roll.key(issuer, member)?, parties.roll.key(issuer, member).unwrap());
        }
        assert_eq!(roll.pieces().collect::<Result<Vec<_>, _>>()?.concat(), whole);
        Ok::<_, StoreError>(())
    };
    for (what, harm) in HARMS {
        fs::write(&path, &whole).unwrap();
        let roll = open().unwrap();
        compare(&roll).unwrap();
        damage(&path, harm, vec![7; whole.len()]);
        assert!(matches!(compare(&roll), Err(StoreError::Damaged { .. })), "{what}");
        assert!(open().is_err(), "{what}");
    }
}

#[test]
fn a_nodes_own_roll_is_hashed_once_and_silent_damage_is_still_found() {
    let parties = Parties::new(Plan { inputs: 300, ..Plan::TWO_ISSUERS });
    let (dir, whole) = (tempfile::tempdir().unwrap(), parties.roll.to_bytes().unwrap());
    let path = dir.path().join("roll.bin");
    let open = || Roll::new(&parties.round, DiskRoll::open_own(&path, Alarm::default()).unwrap());
    let set_time = |time| fs::File::open(&path).unwrap().set_modified(time).unwrap();
    for (what, harm) in HARMS {
        fs::write(&path, &whole).unwrap();
        set_time(std::time::UNIX_EPOCH);
        open().unwrap();
        damage(&dir.path().join("roll.sums"), harm, vec![7; 104]);
        assert_eq!(open().unwrap().to_bytes().unwrap(), whole, "{what}");

        damage(&path, harm, vec![7; whole.len()]);
        assert!(open().is_err(), "{what}");
    }

    // A disk that rots changes no file's time. The roll opens, which shows that it was not read.
    fs::write(&path, &whole).unwrap();
    set_time(std::time::UNIX_EPOCH);
    open().unwrap();
    fs::write(&path, vec![7; whole.len()]).unwrap();
    set_time(std::time::UNIX_EPOCH);
    let key = open().unwrap().key(IssuerId(0), MemberId(0));
    assert!(matches!(key, Err(StoreError::Damaged { .. })));
    assert!(open().is_err());
}

fn damage(path: &Path, harm: Harm, earlier: Vec<u8>) {
    let mut bytes = fs::read(path).unwrap();
    harm(&mut bytes, earlier);
    fs::write(path, bytes).unwrap();
}
