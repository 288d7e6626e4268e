//! What a store costs a node: `store_costs KIND INPUTS MEMBERS DIR`, where KIND is `files` or `memory`.
//!
//! It asks what a node asks: six times whether each new submission is admitted, and once for its place.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is a benchmark")]

use std::{
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use parmix_conformance::{Parties, Plan};
use parmix_crypto::{BatchId, Digest, MemberId, permutation};
use parmix_protocol::{
    Place, Round, Submission, Track,
    layout::Layout,
    store::{InputStore, MemoryInputs},
};
use parmix_store::{Alarm, DiskInputs};

const BLOCK: usize = 1000;

fn main() {
    let [_, kind, inputs, roll, dir] = &Vec::from_iter(std::env::args())[..] else {
        return eprintln!("usage: store_costs KIND INPUTS MEMBERS DIR");
    };
    let [inputs, roll] = [inputs, roll].map(|it| it.parse::<u32>().unwrap());
    let mut manifest = Parties::new(Plan::APART).round.manifest().clone();
    manifest.members = roll;
    let (round, dir) = (Round::new(manifest).unwrap(), Path::new(dir));
    let files = (kind != "memory").then(|| tempfile::tempdir_in(dir).unwrap()).map(|dir| {
        (Arc::new(DiskInputs::create(dir.path(), &round, Alarm::default()).unwrap()), dir)
    });
    let store: Arc<dyn InputStore> = match &files {
        Some((store, _)) => store.clone(),
        None => Arc::new(MemoryInputs::new(&round)),
    };

    let mut members = permutation::from_seed(&Digest::of(b"members"), roll as usize);
    members.truncate(inputs as usize);
    members.shrink_to_fit();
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

    let numbers = permutation::from_seed(&Digest::of(b"numbers"), inputs as usize);
    let batch = &numbers[..numbers.len().div_ceil(9).min(270_000)];
    for track in [Track::Answers, Track::Comments] {
        let start = Instant::now();
        let rows = store.rows(track, batch).unwrap();
        print!(", a batch of {track} {:.0?}", start.elapsed());
        let (mut first, columns) = (Vec::new(), round.manifest().form.columns(track));
        input(&round, members[batch[0] as usize]).0.push_row(&columns, &mut first);
        assert!(rows.starts_with(&first));
    }
    let batches = Vec::from_iter(numbers.chunks(190_000).map(<[u32]>::to_vec));
    let start = Instant::now();
    batches.iter().for_each(|batch| drop(store.rows(Track::Comments, batch).unwrap()));
    print!(", {} batches of comments one by one {:.1?}", batches.len(), start.elapsed());
    let start = Instant::now();
    (0..batches.len())
        .for_each(|at| drop(store.batch(Track::Comments, BatchId(0), &batches, at).unwrap()));
    print!(" and together {:.1?}", start.elapsed());
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    println!(", peak {}", peak.trim());
    if let Some((store, dir)) = files {
        let (start, inventory) = (Instant::now(), store.inventory());
        print!(
            "an inventory of {} bytes {:.1?}",
            borsh::object_length(&inventory).unwrap(),
            start.elapsed()
        );
        let start = Instant::now();
        let resumed = DiskInputs::resume(dir.path(), &round, inventory, Alarm::default()).unwrap();
        println!(", resuming {:.2?}", start.elapsed());
        assert_eq!(resumed.number_of(MemberId(members[7])), Ok(Some(7)));
    }
    let start = Instant::now();
    let assigned = Layout::new(inputs, 54).assign(&Digest::of(b"coin"));
    println!("assigning {} batches {:.2?}", assigned.len(), start.elapsed());
}

fn input(round: &Round, member: u32) -> (Submission, Place) {
    let mut bytes = vec![0; Submission::len(round)];
    blake3::Hasher::new().update(&member.to_le_bytes()).finalize_xof().fill(&mut bytes[5..]);
    bytes[1..5].copy_from_slice(&member.to_le_bytes());
    (Submission::parse(round, bytes.into()).unwrap(), Place { height: 1, index: member })
}
