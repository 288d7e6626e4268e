//! Rounds with constituencies. The rehearsal itself holds each track's outputs against its own members' ballots.

use std::{collections::BTreeSet, fs};

use parmix_lab::{generate::Shape, summary::RoundOutcome};
use serde_json::{Value, json};

use crate::harness::{Played, rehearse, small};

/// 300 ballots in five constituencies, of about 131, 66, 44, 33 and 26.
fn divided(min_inputs_each: u32) -> Shape {
    Shape { constituencies: 5, by_constituency: true, min_inputs_each, ..small() }
}

/// Each track that has outputs, as its kind and its constituencies.
fn tracks(played: &Played) -> Vec<String> {
    let track = |line: &Value| {
        format!("{} {}", line["track"].as_str().unwrap_or("-"), line["constituencies"])
    };
    Vec::from_iter(BTreeSet::from_iter(played.lines("output.jsonl").iter().map(track)))
}

#[test]
fn short_constituencies_are_pooled_and_the_others_counted_though_a_server_lies_and_one_dies() {
    let faults = [
        json!({"do": "misbehave", "server": 2, "as": "replace"}),
        json!({"after": "step:3", "server": 5, "do": "kill", "disk": "empty", "for_ms": 1000}),
    ];
    let played = rehearse(&Shape { apart: true, ..divided(55) }, faults).published();
    assert_eq!(played.summary.blamed, [2]);
    let expected =
        ["answers [0,2,3,4]", "answers [1]", "comments [0,1,2,3,4]", "local [0]", "local [1]"];
    assert_eq!(tracks(&played), expected);
    for line in played.lines("output.jsonl").iter().filter(|line| line["spoiled"] != true) {
        let has = ["choices", "local", "comment"].map(|field| line.get(field).is_some());
        assert_eq!(
            has,
            ["answers", "local", "comments"].map(|kind| line["track"] == kind),
            "{line}"
        );
    }
    let result = fs::read(played.path("record/result.json")).unwrap();
    let result: Value = serde_json::from_slice(&result).unwrap();
    let aborted =
        result["by_track"].as_array().unwrap().iter().filter(|it| it["outcome"] == "aborted");
    assert_eq!(
        json!(Vec::from_iter(aborted.map(|it| &it["constituencies"]))),
        json!([[2], [3], [4]])
    );
}

#[test]
fn without_results_by_constituency_only_the_local_questions_are_divided() {
    let shape =
        Shape { constituencies: 2, by_constituency: false, servers: 4, tolerate: 1, ..divided(1) };
    assert_eq!(tracks(&rehearse(&shape, []).published()), ["- [0,1]", "local [0]", "local [1]"]);
}

#[test]
fn a_round_in_which_no_pool_is_large_enough_aborts_undecrypted() {
    let played = rehearse(&Shape { servers: 4, tolerate: 1, ..divided(301) }, []);
    assert_eq!((played.summary.outcome, played.summary.inputs), (RoundOutcome::Aborted, 300));
    assert_eq!(played.lines("shuffles.jsonl"), [""; 0]);
}
