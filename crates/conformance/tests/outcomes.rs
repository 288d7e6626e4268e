//! The edge cases of declaring an outcome. Each expected finding was worked out by hand.
//!
//! `UPDATE_VECTORS=1 cargo test -p parmix-conformance --test outcomes` writes `vectors/outcomes.json` anew.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::{env, fs, path::Path};

use parmix_protocol::{
    ballot::{Form, Kind, Question},
    outcome::{Candidate, Decides, Declaration, Finding, Reserved, Rule},
    tally::{QuestionTally, Rankings, Tally},
};
use serde_json::{Value, json};

/// A question, and how it was answered.
struct Case {
    name: &'static str,
    question: Question,
    counts: Vec<u64>,
    blank: u64,
    spoiled: u64,
    electorate: u64,
    withdrawn: Vec<u16>,
    finding: Value,
}

impl Case {
    fn new(name: &'static str, kind: Kind, rule: Rule, counts: &[u64], finding: Value) -> Self {
        let options = (1..=counts.len()).map(|number| format!("Option {number}"));
        let question = Question { rule: Some(rule), ..Question::new("?", options, kind) };
        let counts = counts.to_vec();
        Self {
            name,
            question,
            counts,
            blank: 0,
            spoiled: 0,
            electorate: 1000,
            withdrawn: vec![],
            finding,
        }
    }

    fn with(self, blank: u64, spoiled: u64) -> Self {
        Self { blank, spoiled, ..self }
    }

    fn among(self, electorate: u64) -> Self {
        Self { electorate, ..self }
    }

    fn quorum(mut self, least: &str) -> Self {
        self.question.rule.as_mut().unwrap().least_turnout = Some(least.parse().unwrap());
        self
    }

    fn without(mut self, withdrawn: &[u16]) -> Self {
        self.finding["withdrawn"] = json!(withdrawn);
        Self { withdrawn: withdrawn.into(), ..self }
    }

    fn reserving(mut self, seats: u16, options: &[u16]) -> Self {
        let reserved = Reserved { category: "Some".into(), seats, options: options.into() };
        self.question.rule.as_mut().unwrap().reserved.push(reserved);
        self
    }

    /// Checks the finding, and returns the vector.
    fn checked(self) -> Value {
        let Self { name, question, counts, blank, spoiled, electorate, withdrawn, finding } = self;
        assert!(is_valid(&json!(question)), "{name}");
        let rankings = match question.kind {
            Kind::One | Kind::UpTo { .. } => None,
            Kind::Ranked { .. } => {
                Some(Rankings::from_iter((0..).map(|option| vec![option]).zip(counts.clone())))
            }
        };
        let ballots = blank + counts.iter().sum::<u64>();
        let questions = vec![QuestionTally { blank, counts, rankings }];
        let tally = Tally { ballots, spoiled, comments: 0, questions };
        let mut declaration =
            json!({"question": 0, "electorate": electorate, "turnout": ballots + spoiled});
        declaration.as_object_mut().unwrap().extend(finding.as_object().unwrap().clone());
        let withdrawn = withdrawn.into_iter().map(|option| Candidate {
            constituency: None,
            question: 0,
            option,
        });
        let declared = Declaration::all(
            None,
            std::slice::from_ref(&question),
            &tally,
            electorate,
            &withdrawn.collect(),
        );
        assert_eq!(json!(declared), json!([declaration]), "{name}");
        json!({
            "name": name, "question": question, "tally": tally, "electorate": electorate,
            "declaration": declaration,
        })
    }
}

fn is_valid(question: &Value) -> bool {
    let form = json!({"questions": [question], "comment_bytes": 0, "comments": "together"});
    serde_json::from_value::<Form>(form).is_ok_and(|form| form.check().is_ok())
}

fn motions() -> Vec<Case> {
    let case = |name, words: &str, counts: &[u64], finding| {
        let rule = Rule::new(Decides::Motion(words.parse().unwrap()), None);
        Case::new(name, Kind::One, rule, counts, finding)
    };
    let found = |finding, [votes, base, needed]: [u64; 3]| json!({"finding": finding, "votes": votes, "base": base, "needed": needed});
    let (carried, lost) = (|numbers| found("carried", numbers), |numbers| found("lost", numbers));
    let inquorate = |needed: u64| json!({"finding": "inquorate", "needed": needed});
    let (majority, of_ballots) = ("more than half of the votes", "more than half of the ballots");
    let (special, of_roll) = ("at least 2/3 of the votes", "more than half of the roll");
    let (most, nearly_all) = (u64::from(u32::MAX), "at least 999999/1000000 of the roll");
    vec![
        case("a tie is not more than half", majority, &[50, 50], lost([50, 100, 51])),
        case(
            "a tie is at least half",
            "at least half of the votes",
            &[50, 50],
            carried([50, 100, 50]),
        ),
        case("one more of an odd number", majority, &[51, 50], carried([51, 101, 51])),
        case("exactly two thirds", special, &[200, 100], carried([200, 300, 200])),
        case(
            "not more than two thirds",
            "more than 2/3 of the votes",
            &[200, 100],
            lost([200, 300, 201]),
        ),
        case("66.6% is not two thirds", special, &[666, 334], lost([666, 1000, 667])),
        case(
            "two thirds is not 66.7%",
            "at least 66.7% of the votes",
            &[200, 100],
            lost([200, 300, 201]),
        ),
        case(
            "7% of 100, which floating point puts above 7",
            "at least 7% of the votes",
            &[7, 93],
            carried([7, 100, 7]),
        ),
        case(
            "57% of 100, which floating point puts below 57",
            "more than 57% of the votes",
            &[57, 43],
            lost([57, 100, 58]),
        ),
        case("abstentions and blanks are no votes", majority, &[3, 2, 40], carried([3, 5, 3]))
            .with(50, 5),
        case("abstentions are ballots", of_ballots, &[3, 2, 1], lost([3, 6, 4])),
        case("blanks are ballots", of_ballots, &[3, 2], lost([3, 6, 4])).with(1, 0),
        case("spoiled ballots are not", of_ballots, &[3, 2], carried([3, 5, 3])).with(0, 9),
        case("all abstain", special, &[0, 0, 9], lost([0, 0, 1])),
        case("all are spoiled", "at least half of the ballots", &[0, 0], lost([0, 0, 1]))
            .with(0, 9),
        case("unanimous", "at least all of the votes", &[9, 0, 1], carried([9, 9, 9])),
        case("one against", "at least all of the votes", &[9, 1], lost([9, 10, 10])),
        case("half of the roll", of_roll, &[500, 0], lost([500, 1000, 501])),
        case("over half of the roll", of_roll, &[500, 0], carried([500, 999, 500])).among(999),
        case(
            "a small share ignores those against",
            "at least 10% of the roll",
            &[100, 800],
            carried([100, 1000, 100]),
        ),
        case(
            "the largest numbers",
            nearly_all,
            &[4_294_963_000, 0],
            lost([4_294_963_000, most, 4_294_963_001]),
        )
        .among(most),
        case("exactly the least turnout", majority, &[60, 40], carried([60, 100, 51]))
            .quorum("10%"),
        case("a least turnout rounds up", majority, &[60, 40], inquorate(101))
            .quorum("10%")
            .among(1001),
        case("blank and spoiled ballots make a quorum", majority, &[1, 0], carried([1, 1, 1]))
            .with(40, 9)
            .quorum("50 members"),
        case("one member short", majority, &[49, 0], inquorate(50)).quorum("50 members"),
    ]
}

fn elections() -> Vec<Case> {
    let case = |name, seats, counts: &[u64], elected: &[u16], tied: &[u16]| {
        let kind = if seats == 1 { Kind::One } else { Kind::UpTo { max: seats } };
        let finding = json!({"finding": "elected", "elected": elected, "tied": tied});
        Case::new(name, kind, Rule::seats(seats), counts, finding)
    };
    let ranked = |name, finding| {
        Case::new(name, Kind::Ranked { max: 2 }, Rule::seats(1), &[5, 4, 3], finding)
    };
    vec![
        case("one winner", 1, &[4, 9, 5], &[1], &[]),
        case("a tie for the only seat", 1, &[9, 4, 9], &[], &[0, 2]),
        case("a tie among the losers", 1, &[4, 9, 4], &[1], &[]),
        case("a tie among the winners", 2, &[4, 9, 9], &[1, 2], &[]),
        case("winners by their votes", 3, &[7, 1, 9, 8], &[2, 3, 0], &[]),
        case("a tie for the last seat", 2, &[5, 9, 5, 1], &[1], &[0, 2]),
        case("three tied for two seats", 3, &[5, 5, 9, 5, 1], &[2], &[0, 1, 3]),
        case("all tied", 2, &[5, 5, 5], &[], &[0, 1, 2]),
        case("no vote fills no seat", 3, &[0, 9, 0, 0], &[1], &[]),
        case("all blank", 1, &[0, 0], &[], &[]).with(9, 0),
        case("the winner withdrew", 1, &[4, 9, 5], &[2], &[]).without(&[1]),
        case("a withdrawal ends a tie", 1, &[9, 4, 9], &[2], &[]).without(&[0]),
        case("fewer are left than seats", 2, &[4, 9, 5], &[0], &[]).without(&[1, 2]),
        case("a reserved seat", 2, &[9, 8, 2, 3], &[0, 3], &[]).reserving(1, &[2, 3]),
        case("a category wins open seats too", 2, &[1, 2, 8, 9], &[3, 2], &[])
            .reserving(1, &[2, 3]),
        case("a reserved seat ends a tie", 2, &[9, 5, 5], &[0, 2], &[]).reserving(1, &[2]),
        case("a tie for the open seat", 2, &[9, 9, 2], &[2], &[0, 1]).reserving(1, &[2]),
        case("a tie for each seat", 2, &[9, 9, 2, 2], &[], &[0, 1, 2, 3]).reserving(1, &[2, 3]),
        case("two categories", 3, &[9, 8, 7, 2, 1], &[0, 2, 4], &[])
            .reserving(1, &[2, 3])
            .reserving(1, &[4]),
        case("a category without a vote", 2, &[9, 8, 0], &[0, 1], &[]).reserving(1, &[2]),
        case("a category withdrew", 2, &[9, 8, 2], &[0, 1], &[]).reserving(1, &[2]).without(&[2]),
        ranked("ranked", json!({"finding": "transferable"})),
        ranked("ranked and inquorate", json!({"finding": "inquorate", "needed": 13}))
            .quorum("13 members"),
    ]
}

fn invalid() -> Vec<Value> {
    let share = |a: u32, b: u32| json!({"numerator": a, "denominator": b});
    let motion = |needs, share| json!({"decides": {"motion": {"needs": needs, "share": share, "of": "votes"}}});
    let seats = |seats: u16| json!({"decides": {"seats": seats}});
    let quorum = |least| json!({"decides": {"seats": 1}, "least_turnout": least});
    let (one, majority) = (json!("one"), motion("more_than", share(1, 2)));
    let reserved = |categories: &[(u16, &[u16])]| {
        let category = |(seats, options): &(u16, &[u16])| json!({"category": "Some", "seats": seats, "options": options});
        json!({"decides": {"seats": 2}, "reserved": Vec::from_iter(categories.iter().map(category))})
    };
    let cases = [
        (
            "a method with no ranking",
            2,
            one.clone(),
            json!({"decides": {"seats": 1}, "method": "scottish"}),
        ),
        ("no reserved seat", 4, one.clone(), reserved(&[(0, &[0])])),
        ("more reserved seats than seats", 4, one.clone(), reserved(&[(2, &[0, 1]), (1, &[2])])),
        ("more reserved seats than their options", 4, one.clone(), reserved(&[(2, &[0])])),
        ("an option in two categories", 4, one.clone(), reserved(&[(1, &[0, 1]), (1, &[1])])),
        ("a category out of order", 4, one.clone(), reserved(&[(1, &[1, 0])])),
        ("a category with no such option", 4, one.clone(), reserved(&[(1, &[4])])),
        ("a motion with one option", 1, one.clone(), majority.clone()),
        ("a motion with four options", 4, one.clone(), majority.clone()),
        ("a motion of several choices", 2, json!({"up_to": {"max": 1}}), majority.clone()),
        ("a ranked motion", 2, json!({"ranked": {"max": 1}}), majority),
        ("a share of 0", 2, one.clone(), motion("at_least", share(0, 2))),
        ("a share above 1", 2, one.clone(), motion("at_least", share(3, 2))),
        ("a denominator of 0", 2, one.clone(), motion("at_least", share(0, 0))),
        ("too large a denominator", 2, one.clone(), motion("at_least", share(1, 1_000_001))),
        ("more than all", 2, one.clone(), motion("more_than", share(5, 5))),
        ("no seat", 2, one.clone(), seats(0)),
        ("a seat for every option", 2, one.clone(), seats(2)),
        ("seats in the kind", 2, json!({"ranked": {"max": 1, "seats": 1}}), seats(1)),
        ("a least turnout of nobody", 2, one.clone(), quorum(json!({"members": 0}))),
        ("a least turnout above all", 2, one, quorum(json!({"share": share(3, 2)}))),
    ];
    let vector = |(name, options, kind, rule): (&str, usize, Value, Value)| {
        let question =
            json!({"title": "?", "options": vec![""; options], "kind": kind, "rule": rule});
        assert!(!is_valid(&question), "{name}");
        json!({"name": name, "question": question})
    };
    cases.map(vector).into()
}

#[test]
fn each_edge_case_is_declared_as_the_vectors_say() {
    let cases = Vec::from_iter(motions().into_iter().chain(elections()).map(Case::checked));
    let vectors = json!({"cases": cases, "invalid": invalid()});
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/outcomes.json");
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    assert!(fs::read_to_string(path).unwrap().parse::<Value>().unwrap() == vectors);
}

/// Tries every council that the reserved seats allow, for all counts of up to three votes for six options.
#[test]
fn the_elected_are_in_every_council_with_the_most_votes_and_the_tied_in_some() {
    let case = Case::new("", Kind::UpTo { max: 3 }, Rule::seats(3), &[0; 6], json!({}));
    let question = case.reserving(1, &[0, 1]).reserving(1, &[2, 3]).question;
    let is_allowed =
        |council: &u32| council.count_ones() == 3 && council & 0b11 != 0 && council & 0b1100 != 0;
    for number in 0..3u64.pow(6) {
        let counts = Vec::from_iter((0..6).map(|option| 1 + number / 3u64.pow(option) % 3));
        let votes = |council: &u32| {
            (0..6).filter(|it| council >> it & 1 == 1).map(|it| counts[it]).sum::<u64>()
        };
        let mut best = Vec::from_iter((0..64).filter(is_allowed));
        let most = best.iter().map(votes).max().unwrap();
        best.retain(|council| votes(council) == most);
        let (in_all, in_any) = best.iter().fold((63, 0), |(all, any), it| (all & it, any | it));

        let counted = QuestionTally { blank: 0, counts, rankings: None };
        let Some(Finding::Elected { elected, tied }) =
            Finding::of(&question, &counted, &[], 9, 9, 9)
        else {
            unreachable!()
        };
        let as_bits = |options: Vec<u16>| options.iter().map(|it| 1 << it).sum::<u32>();
        assert_eq!((as_bits(elected), as_bits(tied)), (in_all, in_any - in_all), "{counted:?}");
    }
}
