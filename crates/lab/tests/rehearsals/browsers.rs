//! Rounds whose members are browsers.

use parmix_lab::generate::Shape;
use serde_json::json;

use crate::harness::{rehearse, small};

fn with_browsers() -> Shape {
    Shape { browsers: true, think_s: 2.0, servers: 4, tolerate: 1, last_ms: 1000, ..small() }
}

#[test]
fn browsers_get_every_kind_of_answer_over_tls_though_a_server_is_cut_off() {
    let cut = json!({"after": "open", "at_ms": 500, "for_ms": 2000, "server": 1, "do": "cut"});
    let played = rehearse(&Shape { batches: None, ..with_browsers() }, [cut]).published();
    assert_eq!(played.summary.cutoff_ms, 8000);
    assert!(played.summary.requests.refused >= 9);

    let history = played.lines("history.jsonl");
    let receipted = || history.iter().filter(|line| line["outcome"] == "receipt");
    let connections = || receipted().map(|line| line["connections"].as_u64().unwrap());
    // A page needs one connection, or T + 1 if it waits for the opening. Those who met the cut went to another server.
    assert_eq!(connections().min(), Some(1));
    assert!(connections().max() > Some(2));
    let wait_ms = |line: &serde_json::Value| {
        line["done_ms"].as_f64().unwrap() - line["sent_ms"].as_f64().unwrap()
    };
    assert!(receipted().all(|line| wait_ms(line) >= 50.0), "a receipt beat the round trip");
}

/// When the requests that were sent in the first second of a cut of the members, from 0.5 s to 2.5 s, had their answers.
fn answered_ms(shape: &Shape, share: f64) -> Vec<f64> {
    let cut =
        json!({"after": "open", "at_ms": 500, "for_ms": 2000, "do": "cut-members", "share": share});
    let played = rehearse(&Shape { batches: None, ..shape.clone() }, [cut]).published();
    let from_ms = played.summary.faults[0].applied_ms.unwrap() as f64;
    let mut answered = Vec::new();
    for line in played.lines("history.jsonl") {
        let [sent_ms, done_ms] =
            ["sent_ms", "done_ms"].map(|it| line[it].as_f64().unwrap() - from_ms);
        if line["outcome"] == "receipt" && (500.0..1500.0).contains(&sent_ms) {
            answered.push(done_ms);
        }
    }
    answered
}

#[test]
fn members_who_are_cut_off_from_all_nodes_are_counted_afterwards() {
    for browsers in [true, false] {
        let answered = answered_ms(&Shape { browsers, ..with_browsers() }, 1.0);
        assert!(answered.len() > 10 && answered.iter().all(|&ms| ms >= 1999.0), "{answered:?}");
    }
}

#[test]
fn browsers_that_wait_for_each_opening_of_a_series_are_all_counted() {
    let shape = Shape { repeat: 2, batches: None, ..with_browsers() };
    let rounds = rehearse(&shape, []).published().lines("summaries.jsonl");
    assert_eq!(Vec::from_iter(rounds.iter().map(|it| it["inputs"].as_u64())), [Some(300); 2]);
}
