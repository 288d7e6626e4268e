//! Several rounds in a row on one register, with one code for each member.

use std::collections::BTreeSet;

use parmix_lab::generate::Shape;
use serde_json::{Value, json};

use crate::harness::{cluster_permit, folder, lab, rehearse_with, small};

/// Plays three rounds, each with these faults. Every round must count the same members, and lose none.
fn meeting(faults: impl IntoIterator<Item = Value>) {
    let played = rehearse_with(&Shape { repeat: 3, batches: None, ..small() }, faults, &[]);
    let rounds = played.lines("summaries.jsonl");
    assert_eq!(BTreeSet::from_iter(rounds.iter().map(|it| it["round"].as_str())).len(), 3);
    for round in &rounds {
        assert_eq!(round["outcome"], "published");
        assert_eq!(round["inputs"], 300);
        assert_eq!(round["requests"]["left_out_in_time"], 0);
    }
    assert_eq!(played.summary.call_to_verified_s.iter().flatten().count(), 3);
}

#[test]
fn a_meeting_goes_on_though_nodes_are_killed_emptied_and_cut_off_in_every_round() {
    meeting([
        json!({"do": "kill", "server": 1, "after": "open", "at_ms": 1000, "for_ms": 1000}),
        json!({"do": "kill", "server": 2, "after": "result", "for_ms": 100, "disk": "empty"}),
        json!({"do": "cut", "server": 3, "after": "close", "at_ms": -500}),
    ]);
}

#[test]
fn a_meeting_goes_on_though_a_node_loses_its_journal_between_the_rounds() {
    meeting([
        json!({"do": "kill", "server": 0, "after": "result", "for_ms": 100, "disk": "restored"}),
        json!({"do": "misbehave", "server": 5, "as": "replace"}),
    ]);
}

#[test]
fn a_meeting_goes_on_without_three_servers_that_die_in_its_first_round() {
    meeting([0, 4, 8].map(|server| json!({"do": "kill", "server": server, "after": "close"})));
}

#[test]
fn the_demo_holds_a_meeting_of_three_votes() {
    let (dir, _permit) = (folder(), cluster_permit());
    let mut demo = lab();
    demo.args(["demo", "--meeting", "-n", "200", "--open", "0.1", "--out"]).arg(dir.path());
    let output = demo.output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{said}{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(said.matches("Published 200 outputs").count(), 3, "{said}");
    assert_eq!(said.matches(": vote at http").count(), 3, "each guest gets one link: {said}");
}
