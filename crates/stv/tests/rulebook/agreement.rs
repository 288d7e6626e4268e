//! Both counters, this one and the second verifier's, against the [model of the guide](super::guide).

use std::{
    env,
    io::{BufWriter, Write},
    path::Path,
    process::{Command, Stdio},
};

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::{Election, METHODS, guide};

/// Has each election that `make` gives counted by both methods. The second verifier is slower, and takes one in so many.
fn compare(one_in: usize, make: impl FnOnce(&mut dyn FnMut(&mut Election))) {
    let verifier = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../verifier");
    let mut python = Command::new(verifier.join("python"));
    python.args(["-m", "tests.recount"]).current_dir(verifier);
    let mut python = python.stdin(Stdio::piped()).spawn().unwrap();
    let (mut pipe, mut counted) = (BufWriter::new(python.stdin.take().unwrap()), 0);
    make(&mut |election| {
        for method in METHODS {
            election.rule.method = method;
            let (expected, mut winners) = (by_the_guide(election), wide(&election.count().winners));
            let Election { rule, piles, withdrawn, lot } = &*election;
            winners.sort_unstable();
            assert_eq!(winners, expected, "{}", json!([rule, piles, withdrawn, lot]));
            if counted % one_in == 0 {
                writeln!(pipe, "{}", json!([rule, piles, withdrawn, lot, expected])).unwrap();
            }
        }
        counted += 1;
    });
    drop(pipe);
    println!("{counted} elections");
    assert!(counted > 0 && python.wait().unwrap().success());
}

fn wide(options: &[u16]) -> Vec<usize> {
    options.iter().map(|&it| it.into()).collect()
}

fn by_the_guide(election @ Election { rule, piles, withdrawn, lot }: &Election) -> Vec<usize> {
    let mut luck = vec![0; lot.len()];
    wide(lot).into_iter().enumerate().for_each(|(place, option)| luck[option] = place);
    let count = if rule.method.is_some() { guide::scottish } else { guide::meek };
    count(&guide::Election {
        candidates: lot.len(),
        seats: election.question().seats().unwrap(),
        reserved: rule.reserved.iter().map(|it| (it.seats.into(), wide(&it.options))).collect(),
        withdrawn: wide(withdrawn),
        ballots: piles
            .iter()
            .flat_map(|(ranking, count)| vec![wide(ranking); *count as usize])
            .collect(),
        luck,
    })
}

/// Every way to rank one or more of these.
fn rankings(options: &[u16]) -> Vec<Vec<u16>> {
    let mut all = Vec::new();
    for &first in options {
        let others = Vec::from_iter(options.iter().copied().filter(|&it| it != first));
        all.push(vec![first]);
        all.extend(rankings(&others).into_iter().map(|rest| [vec![first], rest].concat()));
    }
    all
}

/// Every number of seats for up to four candidates, with every way to reserve them, and every set of withdrawals.
/// Each comes under all numberings of the candidates, so one lot stands for every lot.
fn small_fields() -> Vec<Election> {
    let mut fields = Vec::new();
    for (options, seats) in
        (2..=4).flat_map(|options| (1..options).map(move |seats| (options, seats)))
    {
        let sets = Vec::from_iter(
            (0..1 << options)
                .map(|bits| Vec::from_iter((0..options).filter(|it| bits >> it & 1 == 1))),
        );
        let mut rules = vec![(Election::scottish(options, seats, &[]), seats)];
        for category in &sets {
            for (election, left) in rules.clone() {
                let mut taken = election.rule.reserved.iter().flat_map(|it| &it.options);
                if !taken.any(|it| category.contains(it)) {
                    let counts = 1..=left.min(category.len() as u16);
                    rules.extend(
                        counts.map(|it| (election.clone().reserving(it, category), left - it)),
                    );
                }
            }
        }
        for (election, _) in rules {
            fields.extend(
                sets.iter().map(|it| Election { withdrawn: it.clone(), ..election.clone() }),
            );
        }
    }
    fields
}

/// `STV_BALLOTS=6` takes every election, also to the second verifier, and `STV_PART=0/32` takes one part of 32.
/// No ballot here ranks a candidate who has withdrawn. Those of the other two tests do.
#[test]
fn every_small_election_has_the_winners_of_the_guide() {
    fn each(
        election: &mut Election,
        rankings: &[Vec<u16>],
        ballots: usize,
        check: &mut dyn FnMut(&mut Election),
    ) {
        check(election);
        for at in (0..rankings.len()).filter(|_| ballots > 0) {
            election.piles.push((rankings[at].clone(), 1));
            each(election, &rankings[at..], ballots - 1, check);
            election.piles.pop();
        }
    }
    let ballots = env::var("STV_BALLOTS").ok().map(|it| it.parse().unwrap());
    let part = env::var("STV_PART").unwrap_or("0/1".into());
    let part = Vec::from_iter(part.split('/').map(|it| it.parse().unwrap()));
    compare(if ballots.is_some() { 1 } else { 211 }, |check| {
        let mut fields = small_fields();
        fields.sort_by_key(|it| it.withdrawn.len());
        for mut field in fields.into_iter().skip(part[0]).step_by(part[1]) {
            let standing = Vec::from_iter(
                field.lot.iter().copied().filter(|it| !field.withdrawn.contains(it)),
            );
            let affordable = [6, 6, 6, 4, 3][standing.len()];
            each(&mut field, &rankings(&standing), ballots.unwrap_or(affordable), check);
        }
    });
}

#[test]
fn a_sample_of_those_with_up_to_six_ballots_has_the_winners_of_the_guide() {
    let (rng, all) = (&mut ChaCha8Rng::seed_from_u64(1), rankings(&[0, 1, 2, 3]));
    compare(7, |check| {
        for mut field in small_fields().into_iter().filter(|it| it.lot.len() == 4) {
            for _ in 0..[1000, 100, 10, 10, 1][field.withdrawn.len()] {
                field.piles = (0..rng.random_range(3..=6))
                    .map(|_| (all.choose(rng).unwrap().clone(), 1))
                    .collect();
                check(&mut field);
            }
        }
    });
}

/// Most candidates begin level.
fn level(seed: u64) -> Election {
    let (rng, mut election) = (&mut ChaCha8Rng::seed_from_u64(seed), Election::random(seed));
    let (options, votes) = (election.lot.len(), rng.random_range(1..5));
    election.piles.clear();
    let firsts = election.lot[..rng.random_range(2..=options)].to_vec();
    for first in firsts {
        for _ in 0..votes + usize::from(rng.random_bool(0.2)) {
            election.lot.shuffle(rng);
            let others = election
                .lot
                .iter()
                .copied()
                .filter(|&it| it != first)
                .take(rng.random_range(0..options));
            election.piles.push(([first].into_iter().chain(others).collect(), 1));
        }
    }
    election
}

#[test]
fn larger_elections_that_are_full_of_ties_have_the_winners_of_the_guide() {
    let mut lots = 0;
    compare(3, |check| {
        for mut election in (0..5000).flat_map(|seed| [Election::close(seed), level(seed)]) {
            check(&mut election);
            lots += usize::from(election.count().tied);
        }
    });
    assert!(lots > 3000, "only {lots} needed the lot");
}
