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
    // A page needs T + 2 connections. Those who met the cut went to another server.
    assert!(connections().min() <= Some(3) && connections().max() > Some(3));
    let wait_ms = |line: &serde_json::Value| {
        line["done_ms"].as_f64().unwrap() - line["sent_ms"].as_f64().unwrap()
    };
    assert!(receipted().all(|line| wait_ms(line) >= 50.0), "a receipt beat the round trip");
}

#[test]
fn browsers_that_wait_for_each_opening_of_a_series_are_all_counted() {
    let shape = Shape { repeat: 2, batches: None, ..with_browsers() };
    let rounds = rehearse(&shape, []).published().lines("summaries.jsonl");
    assert_eq!(Vec::from_iter(rounds.iter().map(|it| it["inputs"].as_u64())), [Some(300); 2]);
}
