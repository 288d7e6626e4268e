//! Declaring an outcome by weights and colleges. Each expected finding was worked out by hand.
//!
//! `UPDATE_VECTORS=1 cargo test -p parmix-conformance --test weights` writes `vectors/weights.json` anew.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::{collections::BTreeSet, env, fs, path::Path};

use parmix_protocol::{
    ballot::{Kind, Question},
    constituency::ConstituencyId,
    outcome::{Decides, Declaration, Motion, Returns, Rule},
    tally::{QuestionTally, Tally},
    weighting::{Bloc, College, Weighting},
};
use serde_json::{Value, json};

/// A bloc's college and weight, and its votes for, against and abstaining. It has 200 members.
type Voted = (u16, u32, [u64; 3]);

fn majority(text: &str, college: Option<u16>) -> Motion {
    Motion { college, ..text.parse().unwrap() }
}

fn motion(all: &[Motion]) -> Rule {
    Rule { also: all[1..].to_vec(), ..Rule::new(Decides::Motion(all[0]), None) }
}

fn case(name: &str, rule: Rule, shares: &[&str], voted: &[Voted], expected: &Value) -> Value {
    let question = Question { rule: Some(rule), ..Question::new("?", ["A", "B", "C"], Kind::One) };
    let (mut blocs, mut returns) = (Vec::new(), Vec::new());
    for (id, &(college, weight, counts)) in (0..).map(ConstituencyId).zip(voted) {
        blocs.push(Bloc {
            constituencies: vec![id],
            weight,
            college: Some(college),
            open: true,
            assumed_known: 0,
            min_inputs: 1,
        });
        let questions = vec![QuestionTally { blank: 0, counts: counts.into(), rankings: None }];
        let tally = Tally { ballots: counts.iter().sum(), spoiled: 0, comments: 0, questions };
        returns.push(Returns { tally, electorate: 200 });
    }
    let college = |at: u16| College {
        name: format!("College {at}").into(),
        share: shares.get(usize::from(at)).map(|share| share.parse().unwrap()),
    };
    let colleges =
        BTreeSet::from_iter(voted.iter().map(|it| it.0)).into_iter().map(college).collect();
    let weighting = Weighting { blocs, colleges };
    let tally = returns.iter().map(|it| it.tally.clone()).reduce(Tally::merge).unwrap();
    let (electorate, questions) = (200 * voted.len() as u64, std::slice::from_ref(&question));
    let mut declaration =
        Declaration::all(None, questions, &tally, electorate, &BTreeSet::new()).remove(0);
    declaration.weigh(&question, &weighting, &returns);
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(&json!(declaration)[field], value, "{name}: {field}");
    }
    let returns = Vec::from_iter(
        returns.iter().map(|it| json!({"tally": it.tally, "electorate": it.electorate})),
    );
    json!({
        "name": name, "question": question, "weighting": weighting, "returns": returns, "tally": tally,
        "electorate": electorate, "declaration": declaration,
    })
}

fn found(finding: &str, votes: u64, base: u64, needed: u64) -> Value {
    json!({"finding": finding, "votes": votes, "base": base, "needed": needed})
}

#[test]
fn each_weighted_case_is_declared_as_the_vectors_say() {
    let half = majority("more than half of the votes", None);
    let two_thirds = majority("at least 2/3 of the votes", None);
    let societies = [(0, 1, [37, 23, 0]), (1, 1000, [1, 5, 0])];
    let transfer =
        [majority("at least 3/4 of the votes", Some(0)), Motion { college: Some(1), ..half }];
    let halves = ["half", "half"];
    let quorate = Rule { least_turnout: Some("67 members".parse().unwrap()), ..motion(&[half]) };
    let cases = [
        case(
            "most ballots, and few votes",
            motion(&[half]),
            &[],
            &societies,
            &found("lost", 1037, 6060, 3031),
        ),
        case(
            "the same by head",
            motion(&[Motion { by_head: true, ..half }]),
            &[],
            &societies,
            &found("carried", 38, 66, 34),
        ),
        case(
            "a quorum counts members",
            quorate,
            &[],
            &societies,
            &json!({"finding": "inquorate", "needed": 67}),
        ),
        case(
            "a weighted roll",
            motion(&[majority("at least 1% of the roll", None)]),
            &[],
            &societies,
            &found("lost", 1037, 200_200, 2002),
        ),
        case(
            "both colleges agree",
            motion(&transfer),
            &[],
            &[(0, 1, [75, 25, 9]), (1, 3, [6, 5, 0])],
            &found("carried", 75, 100, 75),
        ),
        case(
            "the second college does not",
            motion(&transfer),
            &[],
            &[(0, 1, [99, 1, 0]), (1, 3, [5, 5, 1])],
            &found("lost", 15, 30, 16),
        ),
        case(
            "nobody votes in the second",
            motion(&transfer),
            &[],
            &[(0, 1, [99, 1, 0]), (1, 3, [0; 3])],
            &found("lost", 0, 0, 1),
        ),
        case(
            "shares at exactly two thirds",
            motion(&[two_thirds]),
            &halves,
            &[(0, 1, [1, 2, 0]), (1, 7, [9, 0, 0])],
            &found("carried", 2_000_000, 3_000_000, 2_000_000),
        ),
        case(
            "shares at exactly half",
            motion(&[half]),
            &halves,
            &[(0, 1, [1, 2, 0]), (1, 1, [20, 10, 5])],
            &found("lost", 1_000_000, 2_000_000, 1_000_001),
        ),
        case(
            "shares above half by less than the scale shows",
            motion(&[half]),
            &halves,
            &[(0, 9_999_999, [1, 1, 0]), (0, 1, [1, 0, 0]), (1, 1, [3, 3, 0])],
            &found("carried", 1_000_001, 2_000_000, 1_000_001),
        ),
        case(
            "weights within a share",
            motion(&[half]),
            &["78%", "22%"],
            &[(0, 1, [40, 60, 0]), (1, 9, [1, 0, 0]), (1, 1, [0, 1, 0])],
            &found("carried", 1_020_000, 2_000_000, 1_000_001),
        ),
        case(
            "a share that nobody casts falls away",
            motion(&[half]),
            &["78%", "22%"],
            &[(0, 1, [0, 0, 4]), (1, 1, [3, 1, 0])],
            &found("carried", 1_500_000, 2_000_000, 1_000_001),
        ),
        case(
            "no share is cast",
            motion(&[half]),
            &halves,
            &[(0, 1, [0, 0, 4]), (1, 1, [0; 3])],
            &found("lost", 0, 2_000_000, 1_000_001),
        ),
        case(
            "an election by weight",
            Rule::seats(1),
            &[],
            &[(0, 1, [9, 2, 0]), (0, 4, [0, 1, 3])],
            &json!({"weighted": [9, 6, 12], "elected": [2]}),
        ),
        case(
            "a tie by weight",
            Rule::seats(1),
            &[],
            &[(0, 1, [8, 0, 1]), (0, 4, [0, 2, 0])],
            &json!({"elected": [], "tied": [0, 1]}),
        ),
    ];
    let vectors = json!({"cases": cases});
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/weights.json");
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    assert!(fs::read_to_string(path).unwrap().parse::<Value>().unwrap() == vectors);
}
