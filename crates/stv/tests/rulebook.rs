//! The Scottish count, withdrawals and reserved seats, and the file `vectors/rulebook.json`, which the second verifier counts again.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

#[path = "rulebook/agreement.rs"]
mod agreement;
#[path = "rulebook/guide.rs"]
mod guide;
#[path = "rulebook/model.rs"]
mod model;

use std::{collections::BTreeSet, env, fs, path::Path};

use parmix_protocol::{
    ballot::{Kind, Question},
    outcome::{Method, Reserved, Rule},
    tally::{QuestionTally, Rankings},
};
use parmix_stv::{Count, Fate, WonByLot, WonEarlier};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

const METHODS: [Option<Method>; 2] = [None, Some(Method::Scottish)];

#[derive(Clone)]
struct Election {
    rule: Rule,
    piles: Vec<(Vec<u16>, u64)>,
    withdrawn: Vec<u16>,
    lot: Vec<u16>,
}

impl Election {
    fn scottish(options: u16, seats: u16, piles: &[(u64, &[u16])]) -> Self {
        Self {
            rule: Rule { method: Some(Method::Scottish), ..Rule::seats(seats) },
            piles: piles.iter().map(|&(ballots, ranking)| (ranking.into(), ballots)).collect(),
            withdrawn: Vec::new(),
            lot: (0..options).collect(),
        }
    }

    fn of_ward(blt: &str) -> Self {
        let lines = blt.lines().take_while(|&line| line != "0");
        let mut lines =
            lines.map(|line| Vec::from_iter(line.split(' ').map(|it| it.parse::<u16>().unwrap())));
        let head = lines.next().unwrap();
        let pile = |line: Vec<u16>| {
            (line[1..line.len() - 1].iter().map(|it| it - 1).collect(), line[0].into())
        };
        Self { piles: lines.map(pile).collect(), ..Self::scottish(head[0], head[1], &[]) }
    }

    fn reserving(mut self, seats: u16, options: &[u16]) -> Self {
        self.rule.reserved.push(Reserved {
            category: "Some".into(),
            seats,
            options: options.into(),
        });
        self
    }

    /// Small piles make ties, and large ones reach the size of a real federation.
    fn random(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (options, largest) = (rng.random_range(3..9), [2, 50, 400_000][seed as usize % 3]);
        let mut left = rng.random_range(1..options);
        let mut election = Self::scottish(options, left, &[]);
        election.rule.method = METHODS[seed as usize % 2];
        for _ in 0..rng.random_range(1..16) {
            let ranking = election.lot[..rng.random_range(1..=options).into()].to_vec();
            election.piles.push((ranking, rng.random_range(1..=largest)));
            election.lot.shuffle(rng);
        }
        election.withdrawn = (0..options).filter(|_| rng.random_bool(0.1)).collect();
        for category in 0..rng.random_range(0..3) {
            let members = Vec::from_iter((category..options).step_by(3));
            let seats = rng.random_range(1..=members.len() as u16).min(left);
            if seats > 0 {
                (election, left) = (election.reserving(seats, &members), left - seats);
            }
        }
        election
    }

    /// Two or three leaders have about a quota each, and too few seats are open to them all.
    fn close(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (seats, quota) = (rng.random_range(2..4), rng.random_range(2..7));
        let options = seats + rng.random_range(2..4);
        let mut election = Self::scottish(options, seats, &[])
            .reserving(rng.random_range(1..seats), &[options - 2, options - 1]);
        for ballot in 0..(seats + 1) * quota - 1 {
            election.lot.shuffle(rng);
            let mut ranking = election.lot[..rng.random_range(1..=options).into()].to_vec();
            let (leader, other) = (ballot / quota, rng.random_range(seats..options));
            let first = match (leader < seats, rng.random_bool(0.8)) {
                (true, true) => vec![leader],
                (true, false) => vec![seats, leader],
                (false, _) => vec![other],
            };
            ranking.retain(|option| !first.contains(option));
            election.piles.push(([first, ranking].concat(), 1));
        }
        election.withdrawn = (0..options).filter(|_| rng.random_bool(0.03)).collect();
        election
    }

    fn question(&self) -> Question {
        let names = (0..self.lot.len()).map(|option| format!("Candidate {option}"));
        let kind = Kind::Ranked { max: self.lot.len() as u16 };
        Question { rule: Some(self.rule.clone()), ..Question::new("Council", names, kind) }
    }

    fn count(&self) -> Count {
        let rankings = Some(Rankings::from_iter(self.piles.clone()));
        let tally = QuestionTally { blank: 0, counts: Vec::new(), rankings };
        parmix_stv::count(0, &self.question(), &tally, &self.withdrawn, self.lot.clone()).unwrap()
    }
}

#[test]
fn every_stage_is_as_falkirk_council_published_it() {
    let count = Election::of_ward(include_str!("wards/falkirk-2022.blt")).count();
    let published = [
        "1762 1961 1081 646 207 297 1224",
        "1762 1436 1088.49616 649.74808 215.56704 326.4492 1670.55696",
        "1436 1436 1143.62914 674.35441 297.89649 370.48158 1670.55696",
        "1436 1436 1150.23424 678.09199 314.64073 492.8933 1436",
        "1436 1436 1197.47645 711.89348 0 610.04694 1436",
        "1436 1436 1283.00064 778.5327 0 0 1436",
        "1436 1436 1950.7129 0 0 0 1436",
    ];
    let stages = count.standings.iter().map(|standing| {
        Vec::from_iter(standing.votes().iter().map(|&it| (it as f64 / 1e9).to_string())).join(" ")
    });
    assert_eq!(Vec::from_iter(stages), published);
    assert_eq!(count.winners, [0, 1, 6, 2]);
}

#[test]
fn the_last_by_first_preferences_wins_a_seat_as_in_orkney() {
    let election = Election::of_ward(include_str!("wards/orkney-2012.blt"));
    let count = election.count();
    assert_eq!(count.standings[0].votes(), [308, 433, 144, 170].map(|it| it * 1_000_000_000));
    assert!(count.sheet(&election.question()).contains("Quota: 264.0"));
    assert_eq!(count.winners, [0, 1, 2]);
}

#[test]
fn a_scottish_tie_goes_back_to_earlier_stages_before_it_goes_to_the_lot() {
    let was_behind = Election::scottish(3, 1, &[(5, &[0]), (4, &[1]), (1, &[2, 1])]).count();
    assert_eq!((was_behind.winners, was_behind.tied), (vec![0], false));
    let always_level = Election::scottish(3, 1, &[(5, &[0]), (5, &[1]), (1, &[2])]).count();
    assert_eq!((always_level.winners, always_level.won_by_lot.len()), (vec![1], 1));
}

#[test]
fn a_seat_that_goes_by_an_earlier_stage_is_told_as_a_tie_and_not_put_down_to_the_lot() {
    let piles: [(u64, &[u16]); 5] = [(4, &[0]), (2, &[1]), (2, &[2]), (1, &[3, 1]), (1, &[4, 2])];
    let election = Election { lot: vec![4, 3, 2, 1, 0], ..Election::scottish(5, 2, &piles) };
    let (count, question) = (election.count(), election.question());
    assert_eq!(count.won_earlier, [WonEarlier { tied: vec![1, 2], ahead: vec![2] }]);
    assert!(count.steps.iter().any(|it| (it.option, it.fate) == (1, Fate::ExcludedByEarlierStage)));
    let ties = count.ties_in_words(&question).unwrap();
    assert!(ties.contains("more votes at an earlier stage") && ties.contains("another tie"));
    let words = count.in_words(&question).concat();
    assert!(words.contains("3 votes, being tied with") && !words.contains("3 votes, the fewest"));
    assert!(count.sheet(&question).contains("Break tie by an earlier count"));
}

#[test]
fn an_earlier_stage_that_gives_the_last_open_seat_is_told() {
    let piles: [(u64, &[u16]); 5] = [(5, &[0]), (4, &[1]), (1, &[2, 0]), (2, &[2, 1]), (3, &[3])];
    let election = Election::scottish(4, 2, &piles).reserving(1, &[3]);
    let count = election.count();
    assert_eq!(count.won_earlier, [WonEarlier { tied: vec![0, 1], ahead: vec![0] }]);
    assert!(count.steps.iter().any(|it| (it.option, it.fate) == (1, Fate::ExcludedByEarlierStage)));
}

#[test]
fn nobody_is_called_last_who_is_level_with_one_who_stays() {
    for seed in 0..3000 {
        let count = Election::random(seed).count();
        let mut steps = count.steps.iter();
        let mut gone = BTreeSet::from_iter(count.withdrawn.iter().map(|&it| usize::from(it)));
        let is_free = Election::random(seed).rule.reserved.is_empty();
        for standing in &count.standings {
            for step in steps.by_ref().take(standing.stages().len()) {
                let (option, votes) = (usize::from(step.option), standing.votes());
                gone.insert(option);
                let is_level = |other| !gone.contains(&other) && votes[other] == votes[option];
                let has_rival = is_free && (0..votes.len()).any(is_level);
                assert!(!(step.fate == Fate::Excluded && has_rival), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_lot_between_equal_surpluses_is_told_since_it_can_change_a_winner() {
    let piles: [(u64, &[u16]); 2] = [(3, &[3, 0, 1, 4]), (3, &[0, 4, 2, 1])];
    let mut election = Election::scottish(5, 3, &piles).reserving(2, &[1, 2, 3]);
    let count = election.count();
    election.lot.reverse();
    assert_ne!(count.winners, election.count().winners);
    assert!(count.tied && count.ties_in_words(&election.question()).unwrap().contains("surplus"));
}

#[test]
fn the_votes_of_one_who_is_passed_over_help_to_fill_the_reserved_seat() {
    for method in METHODS {
        let piles: [(u64, &[u16]); 4] = [(45, &[0]), (44, &[1, 3]), (10, &[2]), (1, &[3])];
        let mut election = Election::scottish(4, 2, &piles).reserving(1, &[2, 3]);
        election.rule.method = method;
        let fates = Vec::from_iter(election.count().steps.iter().map(|it| (it.option, it.fate)));
        assert_eq!(fates, [(0, Fate::Elected), (1, Fate::PassedOver), (3, Fate::Elected)]);

        election.piles[1].1 = 45;
        let tied = election.count();
        assert_eq!((&tied.won_by_lot[0].tied, &tied.winners), (&vec![0, 1], &vec![1, 3]));
    }
}

#[test]
fn an_exclusion_is_put_down_to_the_fewest_votes_only_if_nobody_has_fewer() {
    for method in METHODS {
        let told = |piles: &[(u64, &[u16])], fate| {
            let mut election = Election::scottish(4, 2, piles).reserving(1, &[3]);
            election.rule.method = method;
            let count = election.count();
            assert!(count.steps.iter().any(|step| step.fate == fate), "{:?}", count.steps);
            count.in_words(&election.question()).concat()
        };
        let words =
            told(&[(3, &[0]), (3, &[1]), (2, &[2, 0]), (1, &[3])], Fate::ExcludedUnreserved);
        assert!(!words.contains("2 votes, the fewest."), "{words}");
        let words = told(&[(4, &[0]), (4, &[1]), (1, &[3])], Fate::LostByLot);
        assert!(!words.contains("last place"), "{words}");
    }
}

#[test]
fn one_lot_among_three_who_have_the_quota_is_one_tie() {
    for method in METHODS {
        let piles: [(u64, &[u16]); 3] = [(1, &[0]), (1, &[1]), (1, &[2])];
        let mut election = Election::scottish(5, 3, &piles).reserving(2, &[3, 4]);
        election.rule.method = method;
        let ties = election.count().won_by_lot;
        assert_eq!(ties, [WonByLot { tied: vec![0, 1, 2], winners: vec![2] }]);
    }
}

#[test]
fn the_ballots_of_one_who_loses_a_seat_by_lot_move_before_anyone_else_is_excluded() {
    let piles: [(u64, &[u16]); 3] = [(2, &[0, 3]), (2, &[1, 3]), (1, &[2])];
    let mut election = Election::scottish(4, 2, &piles).reserving(1, &[2, 3]);
    assert_eq!(election.count().winners, [1, 3]);
    election.lot.reverse();
    assert_eq!(election.count().winners, [0, 3]);
}

#[test]
fn the_ballots_of_one_who_never_had_a_seat_move_before_anyone_is_elected() {
    let election = Election::scottish(4, 2, &[(1, &[2, 0]), (1, &[3, 2])]);
    assert_eq!(election.reserving(1, &[0, 1]).reserving(1, &[2]).count().winners, [2, 0]);
}

#[test]
fn a_scottish_tie_for_an_open_seat_goes_back_to_earlier_stages() {
    let piles: [(u64, &[u16]); 5] = [(5, &[0]), (4, &[1]), (3, &[3]), (1, &[2, 0]), (2, &[2, 1])];
    let mut election = Election::scottish(4, 2, &piles).reserving(1, &[3]);
    for _ in 0..2 {
        let count = election.count();
        assert_eq!((count.winners, count.tied), (vec![0, 3], false));
        election.lot.reverse();
    }
}

#[test]
fn close_scottish_elections_have_the_winners_of_a_count_by_hand() {
    for seed in 0..5000 {
        for mut election in [Election::close(seed), Election::random(seed)] {
            election.rule.method = Some(Method::Scottish);
            let winners = BTreeSet::from_iter(election.count().winners);
            assert_eq!(winners, model::winners(&election), "{seed}");
        }
    }
}

/// Four candidates, two preferences, and up to `STV_BALLOTS` ballots. Every set of candidates is tried as the category,
/// so one lot stands for all.
#[test]
fn every_small_scottish_election_has_the_winners_of_a_count_by_hand() {
    fn each(election: &mut Election, rankings: &[Vec<u16>], ballots: usize) {
        let Election { rule, piles, withdrawn, .. } = &*election;
        let winners = BTreeSet::from_iter(election.count().winners);
        assert_eq!(winners, model::winners(election), "{rule:?} {piles:?} {withdrawn:?}");
        for at in (0..rankings.len()).filter(|_| ballots > 0) {
            election.piles.push((rankings[at].clone(), 1));
            each(election, &rankings[at..], ballots - 1);
            election.piles.pop();
        }
    }
    let ballots = env::var("STV_BALLOTS").map_or(3, |it| it.parse().unwrap());
    let mut rankings = Vec::from_iter((0..16).map(|it| vec![it / 4, it % 4]));
    rankings.iter_mut().for_each(Vec::dedup);
    let set = |bits: u16| Vec::from_iter((0..4).filter(|option| bits >> option & 1 == 1));
    for (seats, category) in (1..4).flat_map(|seats| (1..16).map(move |bits| (seats, set(bits)))) {
        for reserved in 1..=seats.min(category.len() as u16) {
            for withdrawn in [0, 1, 2, 4, 8].map(set) {
                let election = Election::scottish(4, seats, &[]).reserving(reserved, &category);
                each(&mut Election { withdrawn, ..election }, &rankings, ballots);
            }
        }
    }
}

#[test]
fn every_seat_is_filled_and_each_category_has_its_own() {
    for seed in 0..5000 {
        let election = Election::random(seed);
        let stands = |option: &u16| !election.withdrawn.contains(option);
        let winners = BTreeSet::from_iter(election.count().winners);
        if !election.piles.iter().any(|(ranking, _)| ranking.iter().any(stands)) {
            assert!(winners.is_empty(), "{seed}");
            continue;
        }
        let standing = election.lot.len() - election.withdrawn.len();
        assert_eq!(winners.len(), election.question().seats().unwrap().min(standing), "{seed}");
        assert!(winners.iter().all(stands), "{seed}");
        for Reserved { seats, options, .. } in &election.rule.reserved {
            let owed = options.iter().filter(|it| stands(it)).count().min((*seats).into());
            assert!(options.iter().filter(|it| winners.contains(it)).count() >= owed, "{seed}");
        }
    }
}

#[test]
fn a_withdrawn_candidate_is_counted_as_if_nobody_had_ranked_them() {
    for election in (0..500).map(Election::random) {
        let mut struck = election.clone();
        for (ranking, _) in &mut struck.piles {
            ranking.retain(|option| !election.withdrawn.contains(option));
        }
        assert_eq!(election.count(), struck.count());
    }
}

/// `UPDATE_VECTORS=1` writes the file anew, with `STV_ELECTIONS` elections of each kind if that is set.
#[test]
fn the_vectors_hold_our_winners() {
    let elections = env::var("STV_ELECTIONS").map_or(150, |it| it.parse().unwrap());
    let all = (0..elections).map(Election::random).chain((0..elections).map(Election::close));
    let lines = all.map(|election| {
        let (winners, Election { rule, piles, withdrawn, lot }) = (election.count().winners, election);
        let rankings = Rankings::from_iter(piles);
        json!({"rule": rule, "rankings": rankings, "withdrawn": withdrawn, "lot": lot, "winners": winners}).to_string()
    });
    let vectors = format!("[\n{}\n]\n", Vec::from_iter(lines).join(",\n"));
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/rulebook.json");
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, &vectors).unwrap();
    }
    assert!(fs::read_to_string(path).unwrap() == vectors, "the count has changed");
}
