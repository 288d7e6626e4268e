//! Elections with known winners, and the file `vectors/stv.json`, which an independent program counts again.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::{collections::BTreeSet, env, fs, path::Path};

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Track,
    ballot::{Ballot, Comments, Form, Kind, MAX_OPTIONS, Question},
    outcome::{Declaration, Finding, Rule},
    result::{Outcome, RoundResult},
    tally::Tally,
};
use parmix_record::export;
use parmix_stv::{Count, Stage};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

struct Election {
    form: Form,
    tally: Tally,
}

impl Election {
    /// Each of `piles` is a number of ballots and their ranking.
    fn new(options: u16, seats: u16, piles: &[(u64, &[u16])]) -> Self {
        let kind = Kind::Ranked { max: options };
        let names = (0..options).map(|option| format!("Candidate {option}"));
        let questions = vec![Question {
            rule: Some(Rule::seats(seats)),
            ..Question::new("Council", names, kind)
        }];
        let form =
            Form { questions, comment_bytes: 0, comments: Comments::Together, ..Form::default() };
        let mut tally = Tally::new(&form);
        for &(ballots, ranking) in piles {
            let ballot =
                Ballot { choices: vec![ranking.into()], comment: String::new(), local: vec![] };
            let mut pile = Tally::of_outputs(&form, [Some(ballot)]);
            let question = &mut pile.questions[0];
            let once = question.rankings.take().unwrap();
            question.rankings =
                Some(once.iter().map(|(it, _)| (Vec::from_iter(it), ballots)).collect());
            question.counts.iter_mut().for_each(|count| *count *= ballots);
            tally = tally.merge(pile);
        }
        Self { form, tally }
    }

    /// Small piles make ties, and large ones reach the size of a real federation.
    fn random(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (options, largest) = (rng.random_range(2..9), [2, 50, 400_000][seed as usize % 3]);
        let piles = Vec::from_iter((0..rng.random_range(1..16)).map(|_| {
            let mut ranking = Vec::from_iter(0..options);
            ranking.shuffle(rng);
            ranking.truncate(rng.random_range(1..=options).into());
            (rng.random_range(1..=largest), ranking)
        }));
        let piles = Vec::from_iter(piles.iter().map(|(ballots, ranking)| (*ballots, &ranking[..])));
        Self::new(options, rng.random_range(1..options), &piles)
    }

    /// Options 2 and 4 end with exactly two votes each. A count that truncates puts option 4 a hair ahead.
    fn tied_for_the_last_seat() -> Self {
        Self::new(6, 4, &[(5, &[0, 1, 2]), (1, &[1, 0, 2]), (4, &[3, 4, 5])])
    }

    fn count(&self, round: u8) -> Count {
        self.count_in(RoundId(Digest([round; 32])), Digest::of(b"the coin"))
    }

    /// Counts as nodes and the audit page do, so that the vectors fix their lot too.
    fn count_in(&self, round: RoundId, coin: Digest) -> Count {
        let (constituency, finding) = (None, Finding::Transferable);
        let result = RoundResult {
            by_proxy: 0,
            electorate: None,
            round,
            inputs: 0,
            constituencies: vec![],
            outcome: Outcome::Published {
                tracks: vec![Track::Ballots],
                coin,
                tally: self.tally.clone(),
                anonymity: vec![],
                comments: None,
                by_track: vec![],
            },
            declarations: vec![Declaration {
                majorities: vec![],
                weighted: vec![],
                constituency,
                question: 0,
                electorate: 0,
                turnout: 0,
                withdrawn: vec![],
                finding,
            }],
            blamed: vec![],
            extensions: vec![],
            changes: None,
            remixes: vec![],
        };
        parmix_stv::count_all(&self.form, &result).unwrap().remove(0)
    }
}

#[test]
fn a_surplus_elects_a_candidate_whom_nobody_put_first() {
    let count = Election::new(3, 2, &[(70, &[0, 1]), (30, &[2])]).count(0);
    assert_eq!((count.winners, count.tied), (vec![0, 1], false));
}

#[test]
fn the_leader_on_first_preferences_can_lose() {
    let election = Election::new(3, 1, &[(40, &[0]), (35, &[1]), (25, &[2, 1])]);
    assert_eq!(election.count(0).winners, [1]);
}

#[test]
fn a_tie_is_reported_and_the_lot_favours_no_place_on_the_ballot() {
    let election = Election::new(2, 1, &[(5, &[0]), (5, &[1])]);
    let counts = Vec::from_iter((0..16).map(|round| election.count(round)));
    assert!(counts.iter().all(|count| count.tied && count.winners == count.lot[1..]));
    assert_eq!(BTreeSet::from_iter(counts.iter().map(|count| count.winners[0])).len(), 2);
}

#[test]
fn a_seat_that_the_lot_gave_is_told_as_such_and_no_other_is() {
    let told = |options, piles: &[(u64, &[u16])], lot: &[u16]| {
        let mut election = Election::new(options, 1, piles);
        let question = &mut election.form.questions[0];
        for (option, name) in question.options.iter_mut().zip(["Ann", "Bo", "Cy"]) {
            option.title = name.into();
        }
        let count =
            parmix_stv::count(0, question, &election.tally.questions[0], &[], lot.into()).unwrap();
        (count.ties_in_words(question).unwrap(), serde_json::to_string(&count.steps).unwrap())
    };
    let (words, steps) = told(2, &[(5, &[0]), (5, &[1])], &[1, 0]);
    assert_eq!(words, "Ann and Bo tied, and Ann won by lot.");
    let expected = r#"[{"option":1,"votes":5.0,"fate":"excludedByLot"},{"option":0,"votes":5.0,"fate":"elected"}]"#;
    assert_eq!(steps, expected);
    let three = told(3, &[(5, &[0]), (5, &[1]), (5, &[2])], &[2, 0, 1]).0;
    assert_eq!(three, "Ann, Bo and Cy tied, and Bo won by lot.");
    let losers = told(3, &[(5, &[0]), (3, &[1]), (3, &[2])], &[2, 0, 1]).0;
    assert!(losers.contains("a tie for last place"), "{losers}");
}

#[test]
fn an_exact_tie_for_the_last_seat_goes_to_the_lot() {
    let election = Election::tied_for_the_last_seat();
    let (question, tally) = (&election.form.questions[0], &election.tally.questions[0]);
    for (lot, winners) in [([4, 1, 3, 0, 5, 2], [0, 1, 2, 3]), ([2, 1, 3, 0, 5, 4], [0, 1, 3, 4])] {
        let mut count = parmix_stv::count(0, question, tally, &[], lot.into()).unwrap();
        count.winners.sort_unstable();
        assert_eq!((count.winners, count.tied), (winners.into(), true));
    }
}

#[test]
fn the_count_goes_on_when_rounding_leaves_the_elected_under_the_quota() {
    let piles: [(u64, &[u16]); 4] = [
        (5000, &[0, 5, 3, 6, 7, 2, 1, 4]),
        (5000, &[2, 5, 4, 1, 3, 0, 6]),
        (7000, &[2, 6, 5, 7, 0, 4, 1, 3]),
        (3000, &[5, 2, 6, 4, 0, 3, 7, 1]),
    ];
    assert_eq!(Election::new(8, 3, &piles).count(0).winners, [2, 5, 0]);
}

#[test]
fn rounding_that_brings_one_too_many_up_to_the_quota_fills_no_more_than_the_seats() {
    let piles: [(u64, &[u16]); 3] = [
        (240_000, &[0, 1, 2, 3, 4, 5, 6, 7]),
        (240_000, &[6, 1, 4, 7, 5, 0, 3, 2]),
        (280_000, &[8]),
    ];
    assert_eq!(Election::new(9, 7, &piles).count(0).winners.len(), 7);
}

#[test]
fn any_of_the_most_options_can_win_and_a_ballot_may_rank_them_all() {
    let (options, last) = (MAX_OPTIONS as u16, MAX_OPTIONS as u16 - 1);
    let all = Vec::from_iter((0..options).rev());
    let election = Election::new(options, 3, &[(60, &all), (25, &[256]), (15, &[0, 256])]);
    let count = election.count(0);
    assert_eq!(count.winners, [last, last - 1, 256]);
    let words = count.in_words(&election.form.questions[0]);
    assert!(words.iter().all(|sentence| sentence.len() < 400));
}

#[test]
fn nobody_wins_if_every_ballot_is_blank() {
    assert_eq!(Election::new(3, 2, &[(4, &[])]).count(0).winners, [0; 0]);
}

#[test]
fn a_question_without_seats_is_not_counted() {
    let Election { mut form, tally } = Election::new(2, 1, &[(1, &[0])]);
    form.questions[0].rule = None;
    assert!(
        parmix_stv::count(0, &form.questions[0], &tally.questions[0], &[], vec![0, 1]).is_err()
    );
}

#[test]
fn a_dead_heat_that_the_rounding_parts_is_told_and_a_lead_of_one_ballot_is_not() {
    let ties = |own: u64| {
        let piles: [(u64, &[u16]); 5] =
            [(13, &[0, 2]), (own, &[1]), (4, &[2, 0]), (3, &[2]), (4, &[3, 1])];
        let election = Election::new(4, 2, &piles);
        election.count(0).ties_in_words(&election.form.questions[0])
    };
    let told = ties(6).unwrap();
    assert!(told.starts_with("Candidate 1 was only 0.0000"), "{told}");
    assert!(told.contains("of a vote ahead of Candidate 2, so the rule's rounding"), "{told}");
    assert_eq!(ties(7), None);
}

#[test]
fn the_count_is_told_in_plain_words() {
    let election = Election::new(4, 2, &[(50, &[0, 1]), (10, &[1]), (21, &[2]), (9, &[3, 1])]);
    let (count, question) = (election.count(0), &election.form.questions[0]);
    let expected = [
        "Candidate 0 is elected with 50 votes, having reached the quota of 30. What is not needed of \
         those passes to the next preferences.",
        "Candidate 3 is excluded with 9 votes, the fewest. Those pass to the next preferences.",
        "Candidate 1 is elected with 39 votes, having reached the quota of 30.",
    ];
    assert_eq!(count.in_words(question), expected);
    let sheet = count.sheet(question);
    assert!(sheet.contains("50.000000000  Candidate 0") && sheet.contains("Elect: Candidate 0"));
}

#[test]
fn the_stages_elect_just_the_winners() {
    for election in (0..60).map(Election::random) {
        let count = election.count(0);
        let elected = count.stages().filter_map(|stage| match *stage {
            Stage::Elected { option, .. } | Stage::Remaining { option, .. } => Some(option as u16),
            Stage::Excluded { .. } | Stage::PassedOver { .. } => None,
        });
        assert_eq!(Vec::from_iter(elected), count.winners);
        assert_eq!(count.tied, count.sheet(&election.form.questions[0]).contains("Break tie"));
    }
}

/// The organiser picks the nonce that the round's id follows from, and two candidates can tie in only a few ways.
/// But it has to guess the coin.
#[test]
fn the_organiser_cannot_choose_a_round_id_that_wins_every_likely_tie() {
    let ties = 10..=25;
    let (guess, coin) = (Digest::of(b"a guess"), Digest::of(b"the coin"));
    let favours_the_first = |&round: &RoundId| {
        ties.clone().all(|each| parmix_stv::draw_lot(round, guess, 0, &[each, each]) == [1, 0])
    };
    let mut ids = (0..u32::MAX).map(|nonce| RoundId(Digest::of(&nonce.to_le_bytes())));
    let round = ids.find(favours_the_first).unwrap();
    let winners =
        |each| Election::new(2, 1, &[(each, &[0]), (each, &[1])]).count_in(round, coin).winners;
    assert!(
        ties.clone().any(|each| winners(each) != [0]),
        "the organiser has chosen who wins every likely tie"
    );
}

#[test]
fn the_lot_takes_in_the_round_the_coin_the_question_and_the_counts() {
    let (round, coin, counts) =
        (RoundId(Digest([1; 32])), Digest([2; 32]), [7, 7, 7, 7, 7, 7, 7, 300]);
    let hash = |option: &u16| {
        let mut bytes = [[1; 32], [2; 32]].concat();
        bytes.extend(3u32.to_le_bytes());
        bytes.extend(option.to_le_bytes());
        bytes.extend(counts.iter().flat_map(|count: &u64| count.to_le_bytes()));
        Digest::tagged("parmix v3 lot", &[&bytes])
    };
    let lot = parmix_stv::draw_lot(round, coin, 3, &counts);
    assert!(lot.len() == counts.len() && lot.iter().map(hash).is_sorted());
}

/// `UPDATE_VECTORS=1` writes the file anew, with `STV_ELECTIONS` elections if that is set.
#[test]
fn the_vectors_hold_our_winners() {
    let elections = env::var("STV_ELECTIONS").map_or(150, |it| it.parse().unwrap());
    let random = (0..elections).map(|seed| (Election::random(seed), 0));
    let tied = (0..4).map(|round| (Election::tied_for_the_last_seat(), round));
    let lines = random.chain(tied).map(|(election, round)| {
        let Count { winners, lot, .. } = election.count(round);
        let blt = export::blt(&election.form, &election.tally, 0, None);
        json!({"blt": blt, "lot": lot, "winners": winners}).to_string()
    });
    let vectors = format!("[\n{}\n]\n", Vec::from_iter(lines).join(",\n"));
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/stv.json");
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, &vectors).unwrap();
    }
    assert!(fs::read_to_string(path).unwrap() == vectors, "the count has changed");
}
