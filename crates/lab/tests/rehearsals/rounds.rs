//! Rounds in which nothing fails.

use std::{collections::BTreeSet, fs};

use parmix_lab::{generate::Shape, summary::RoundOutcome};
use serde_json::{Value, json};

use crate::harness::{Played, cluster_permit, folder, parmix, play, rehearse, small};

/// A round whose few ballots are all sent long before the close, so that all count.
fn exactly(inputs: u32, min_inputs: u32) -> Played {
    let submit = |member: u32| {
        json!({"id": member, "at_ms": 0, "via": member % 9, "do": "submit", "member": member,
               "choices": [[member % 3]], "comment": format!("from {member}")})
    };
    let round = json!({"members": 100, "window_s": 5, "closing_s": 4, "servers": 9, "tolerate": 3, "comment_bytes": 20,
        "questions": [{"options": 3, "max": 1}], "min_inputs": min_inputs, "give_up_s": 180});
    by_hand(&round, &(0..inputs).map(submit).collect::<Vec<_>>())
}

fn by_hand(round: &Value, requests: &[Value]) -> Played {
    let dir = folder();
    let workload = dir.path().join("workload");
    fs::create_dir(&workload).unwrap();
    fs::write(workload.join("round.json"), round.to_string()).unwrap();
    let lines: String = requests.iter().map(|request| format!("{request}\n")).collect();
    fs::write(workload.join("clients.jsonl"), lines).unwrap();
    let _permit = cluster_permit();
    play(dir, &[])
}

fn batches(played: &Played) -> usize {
    let outputs = played.lines("output.jsonl");
    outputs.iter().map(|output| output["batch"].as_u64()).collect::<BTreeSet<_>>().len()
}

#[test]
fn an_auditor_waits_out_an_embargo_and_then_verifies_the_result() {
    let round = json!({"members": 10, "window_s": 4, "closing_s": 4, "servers": 4, "tolerate": 1, "comment_bytes": 20,
        "reveal_s": 6, "give_up_s": 180});
    let submit =
        json!({"id": 0, "at_ms": 0, "via": 0, "do": "submit", "member": 0, "comment": "a"});
    let played = by_hand(&round, &[submit]).published();
    // The nodes' clocks and the lab's may be a few milliseconds apart.
    assert!(played.summary.close_to_result_s > Some(9.9) && played.summary.blamed.is_empty());
}

#[test]
fn early_work_survives_a_lost_disk_and_is_kept() {
    let shape =
        Shape { servers: 7, tolerate: 2, batches: Some(3), early_seal_s: Some(4.0), ..small() };
    let shape = Shape { window_s: 9.0, idle_s: Some(6.0), surge_s: 1.0, ..shape };
    let kill =
        json!({"after": "offer:1", "server": 1, "do": "kill", "for_ms": 300, "disk": "empty"});
    let played = rehearse(&shape, [kill]).published();
    assert!(played.summary.costs.early_cpu_s > 0.0 && played.summary.blamed.is_empty());
    assert_eq!((batches(&played), played.summary.mirrors_verified), (3, 8));
    let numbers =
        |file| BTreeSet::from_iter(played.lines(file).iter().map(|line| line["batch"].as_u64()));
    assert!(numbers("inputs.jsonl").is_disjoint(&numbers("output.jsonl")));
}

#[test]
fn nine_servers_and_two_witnesses_publish_a_record_that_verifies_with_no_node_running() {
    let played = rehearse(&Shape { ranked: true, ..small() }, []).published();
    assert_eq!((batches(&played), played.summary.mirrors_verified), (9, 11));
    let shuffles = played.lines("shuffles.jsonl");
    assert_eq!(shuffles.iter().filter(|shuffle| shuffle["accepted"] == true).count(), 9 * 8);
    assert!(played.summary.blamed.is_empty());
    assert!(parmix().arg("verify").arg(played.path("record")).output().unwrap().status.success());

    let report: Value =
        serde_json::from_slice(&fs::read(played.path("anonymity.json")).unwrap()).unwrap();
    let is_known =
        |output: &&Value| output["comment"].as_str().is_some_and(|text| text.starts_with('#'));
    let outputs = played.lines("output.jsonl");
    for batch in report["batches"].as_array().unwrap() {
        let own = || outputs.iter().filter(|output| output["batch"] == batch["batch"]);
        assert_eq!(batch["outputs"], own().count());
        assert_eq!(batch["unknown_outputs"], own().count() - own().filter(is_known).count());
    }
}

#[test]
fn boards_with_one_witness_or_none_publish() {
    for witnesses in [0, 1] {
        let played = rehearse(&Shape { witnesses: Some(witnesses), ..small() }, []).published();
        assert_eq!(played.summary.costs.nodes.len(), 9 + usize::from(witnesses));
    }
}

#[test]
fn a_witness_has_the_result_from_the_tallies_before_it_fetches_any_plaintexts() {
    let played = rehearse(&small(), []).published();
    let witness = played.summary.costs.nodes[9].seal_to_result.as_ref().unwrap();
    let mib = |kind: &str| witness.received_mib[kind];
    let a_point_a_ballot = (32 * played.summary.inputs) as f64 / f64::from(1 << 20);
    assert!(mib("outputs") < a_point_a_ballot, "{witness:?}");
    assert_eq!(mib("shuffles") + mib("shares"), 0.0);
    assert!(["votes", "certificates", "blocks", "statements"].map(mib).iter().all(|&it| it > 0.0));
}

#[test]
fn other_numbers_of_servers_and_of_tolerated_liars_publish() {
    for (servers, tolerate) in [(1, 0), (3, 1), (7, 2), (13, 4)] {
        let played =
            rehearse(&Shape { servers, tolerate, batches: Some(4), ..small() }, []).published();
        let shuffles = played.lines("shuffles.jsonl");
        let accepted = shuffles.iter().filter(|shuffle| shuffle["accepted"] == true);
        assert_eq!(accepted.count(), 4 * 2 * usize::from(tolerate + 1));
    }
}

#[test]
fn a_round_with_no_questions_publishes_its_messages() {
    let played = rehearse(&Shape { messages: true, ..small() }, []).published();
    let outputs = played.lines("output.jsonl");
    assert!(outputs.iter().any(|output| output["choices"] == json!([]) && output["comment"] != ""));
}

#[test]
fn rounds_of_one_seven_and_eighty_two_inputs_use_one_batch() {
    for inputs in [1, 7, 82] {
        let played = exactly(inputs, 1).published();
        assert_eq!((played.summary.inputs, batches(&played)), (inputs as usize, 1));
    }
}

#[test]
fn rounds_with_no_inputs_or_too_few_abort_undecrypted() {
    for (inputs, min_inputs) in [(0, 1), (7, 8)] {
        let played = exactly(inputs, min_inputs);
        assert_eq!(played.summary.outcome, RoundOutcome::Aborted);
        assert_eq!(played.lines("inputs.jsonl").len(), inputs as usize);
        assert!(
            played.lines("output.jsonl").is_empty() && played.lines("shuffles.jsonl").is_empty()
        );
    }
}

#[test]
fn each_kind_of_request_gets_its_own_answer() {
    let vote = |what: &str, member: u32| json!({"do": what, "member": member, "choices": [[1]], "comment": "é\0"});
    let script = [
        (0, vote("submit", 0), "receipt"),
        (0, json!({"do": "garbage", "member": 1}), "receipt"),
        (0, json!({"do": "resend", "of": 0}), "receipt"),
        (0, json!({"do": "copy", "member": 2, "of": 0, "how": "verbatim"}), "bad-proof"),
        (0, json!({"do": "copy", "member": 2, "of": 0, "how": "rerandomized"}), "bad-proof"),
        (0, json!({"do": "mangled", "member": 2, "how": "proof"}), "bad-proof"),
        (0, json!({"do": "mangled", "member": 2, "how": "point"}), "bad-point"),
        (0, json!({"do": "mangled", "member": 2, "how": "width"}), "malformed"),
        (0, vote("stranger", 0), "not-on-roll"),
        (0, vote("stranger", 0), "bad-signature"),
        (0, json!({"do": "raw", "hex": "00ff"}), "malformed"),
        (0, vote("foreign", 2), "bad-proof"),
        (1000, vote("submit", 2), "receipt"),
        (8000, vote("submit", 0), "already-submitted"),
        (8000, vote("submit", 3), "closed"),
        (8000, json!({"do": "resend", "of": 0}), "receipt"),
    ];
    let requests: Vec<_> = (script.iter().cloned().enumerate())
        .map(|(id, (at_ms, mut line, _))| {
            (line["id"], line["at_ms"], line["via"]) = (json!(id), json!(at_ms), json!(id % 4));
            line
        })
        .collect();
    let round = json!({"members": 4, "window_s": 5, "servers": 4, "tolerate": 1, "comment_bytes": 3,
        "questions": [{"options": 2, "max": 1}], "give_up_s": 180});
    let played = by_hand(&round, &requests).published();
    for line in played.lines("history.jsonl") {
        let answer = line.get("reason").unwrap_or(&line["outcome"]);
        assert_eq!(answer, script[line["id"].as_u64().unwrap() as usize].2, "{line}");
    }
    let mut outputs = played.lines("output.jsonl");
    outputs.sort_by_key(|output| output.get("spoiled").is_some());
    let ballot = json!({"batch": 0, "choices": [[1]], "comment": "é\0"});
    assert_eq!(outputs, [ballot.clone(), ballot, json!({"batch": 0, "spoiled": true})]);
}
