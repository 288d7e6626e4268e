//! Rounds in which nodes crash, stall, lose their links or lose their disks.
//!
//! The rehearsal itself checks each history against the promises. These tests add that the round goes
//! on, and that the faults really struck.

use parmix_lab::{generate::Shape, summary::RoundOutcome};
use parmix_protocol::Entry;
use parmix_record::Record;
use serde_json::{Value, json};

use crate::harness::{Played, cluster_permit, folder, play, rehearse, small};

/// Neighbours in the default schedule, so that a batch meets them one after another.
const THREE: [usize; 3] = [3, 4, 5];

fn fault(server: usize, after: &str, at_ms: i64, mut what: Value) -> Value {
    (what["server"], what["after"], what["at_ms"]) = (json!(server), json!(after), json!(at_ms));
    what
}

fn each(
    servers: impl IntoIterator<Item = usize>,
    after: &str,
    at_ms: i64,
    what: &Value,
) -> Vec<Value> {
    servers.into_iter().map(|server| fault(server, after, at_ms, what.clone())).collect()
}

/// One server killed, one paused and one cut off, all for good.
fn three_down(after: &str, at_ms: i64) -> Vec<Value> {
    let kinds = THREE.into_iter().zip(["kill", "pause", "cut"]);
    kinds.map(|(server, kind)| fault(server, after, at_ms, json!({"do": kind}))).collect()
}

fn restart(disk: &str) -> Value {
    json!({"do": "kill", "for_ms": 500, "disk": disk})
}

/// A window long enough to fail, recover and take more ballots.
fn long() -> Shape {
    Shape { submissions: 1200, window_s: 15.0, ..small() }
}

/// Asserts that none of `servers` had a shuffle accepted from `step` on: their work was taken over.
#[track_caller]
fn assert_taken_over(played: &Played, servers: &[usize], step: u64) {
    for shuffle in played.lines("shuffles.jsonl") {
        let theirs = servers.iter().any(|server| shuffle["server"] == *server);
        let counts = shuffle["accepted"] == true && shuffle["step"].as_u64() >= Some(step);
        assert!(!(theirs && counts), "{shuffle}");
    }
}

#[test]
fn a_node_that_is_killed_at_setup_never_starts_and_a_silent_one_never_deals() {
    let silent = json!({"server": 1, "do": "misbehave", "as": "silent", "from": "setup"});
    let played =
        rehearse(&small(), [fault(0, "setup", 0, json!({"do": "kill"})), silent]).published();
    assert!(!played.path("logs/node-0.log").exists());
    let record = Record::open(&played.path("record")).unwrap();
    for block in record.blocks().unwrap().map(Result::unwrap) {
        for bytes in block.entries() {
            if let Ok(Entry::Statement(signed)) = Entry::parse(record.round(), bytes.clone()) {
                assert!(signed.server.0 > 1, "{signed:?}");
            }
        }
    }
}

#[test]
fn three_down_in_the_opening_rush_stop_neither_receipts_nor_the_result() {
    let played = rehearse(&long(), three_down("open", 300)).published();
    assert_taken_over(&played, &THREE, 0);
    played.gave_receipts_between(1000.0, 15_000.0);
}

#[test]
fn three_down_across_the_close_or_the_cutoff_lose_no_receipt() {
    for moment in ["close", "cutoff"] {
        let played = rehearse(&small(), three_down(moment, -600)).published();
        assert_taken_over(&played, &THREE, 0);
    }
}

#[test]
fn three_down_in_either_phase_have_their_steps_taken_over() {
    let played = rehearse(&small(), three_down("step:1", 0)).published();
    assert_taken_over(&played, &THREE, 4);
    let played = rehearse(&small(), three_down("step:4", 0)).published();
    assert_taken_over(&played, &THREE, 7);
}

#[test]
fn three_down_in_decryption_leave_enough_shares() {
    rehearse(&small(), three_down("decrypt", 0)).published();
}

#[test]
fn three_slow_servers_only_cost_time() {
    rehearse(&small(), each(THREE, "open", 500, &json!({"do": "slow"}))).published();
}

#[test]
fn three_servers_that_hear_and_are_not_heard_only_cost_time() {
    let played =
        rehearse(&small(), each(THREE, "open", 500, &json!({"do": "cut", "one_way": true})));
    assert_taken_over(&played.published(), &THREE, 0);
}

#[test]
fn three_servers_that_reach_only_some_peers_only_cost_time() {
    rehearse(&small(), each(THREE, "open", 500, &json!({"do": "cut", "peers": [0, 1, 2, 9]})))
        .published();
}

#[test]
fn servers_that_come_back_mid_mix_catch_up_and_verify_the_record() {
    let mut faults = three_down("step:2", 0);
    faults.iter_mut().for_each(|fault| fault["for_ms"] = json!(1500));
    assert_eq!(rehearse(&small(), faults).published().summary.mirrors_verified, 11);
}

#[test]
fn nine_alone_with_three_down_say_whom_they_wait_for_and_finish_when_one_returns() {
    let mut faults = each(THREE, "step:2", 0, &json!({"do": "kill"}));
    faults[0]["for_ms"] = json!(15_000);
    let played = rehearse(&Shape { witnesses: Some(0), ..small() }, faults).published();
    assert!(played.summary.close_to_result_s > Some(small().closing_s + 15.0));
    assert_waited_for_the_three(&played);
}

#[test]
fn nine_alone_with_three_down_for_good_are_left_waiting() {
    let shape = Shape { witnesses: Some(0), give_up_s: 20.0, tidy: true, ..small() };
    let played = rehearse(&shape, each(THREE, "step:2", 0, &json!({"do": "kill"})));
    assert_eq!(
        (played.summary.outcome, played.summary.close_to_result_s),
        (RoundOutcome::Waiting, None)
    );
    assert!(played.lines("output.jsonl").is_empty());
    assert_waited_for_the_three(&played);
}

#[track_caller]
fn assert_waited_for_the_three(played: &Played) {
    let names_them = |said: &String| {
        said.starts_with("waiting for")
            && THREE.iter().all(|server| said.contains(&format!("Region {server}")))
    };
    assert!(played.summary.waited_for.iter().any(names_them), "{:?}", played.summary.waited_for);
}

#[test]
fn all_nodes_killed_at_once_in_intake_lose_no_receipt() {
    let played = rehearse(&long(), each(0..11, "open", 3000, &restart("kept"))).published();
    played.gave_receipts_between(0.0, 3000.0).gave_receipts_between(3500.0, f64::MAX);
}

#[test]
fn all_nodes_killed_at_once_mid_mix_and_in_decryption_go_on_where_they_were() {
    let faults = ["step:3", "decrypt"].map(|after| each(0..11, after, 0, &restart("kept")));
    rehearse(&small(), faults.concat()).published();
}

#[test]
fn wiping_every_node_in_turn_loses_nothing() {
    let wipe = |node| fault(node, "open", 1000 + 2000 * node as i64, restart("empty"));
    let played = rehearse(&Shape { window_s: 23.0, ..long() }, (0..11).map(wipe)).published();
    assert_eq!(played.summary.mirrors_verified, 11);
}

#[test]
fn three_nodes_wiped_at_once_stop_none_of_the_three_boards() {
    for witnesses in 0..=2 {
        let shape = Shape { witnesses: Some(witnesses), ..small() };
        rehearse(&shape, each(THREE, "step:3", 0, &restart("empty"))).published();
    }
}

#[test]
fn servers_back_with_empty_old_and_restored_disks_in_intake_are_needed_and_able() {
    let disks = THREE.into_iter().zip(["empty", "old", "restored"]);
    let restarts: Vec<_> =
        disks.map(|(server, disk)| fault(server, "open", 2000, restart(disk))).collect();
    // With three others gone, the board has a quorum only if all of these vote again.
    for moment in ["close", "cutoff"] {
        let faults =
            [restarts.clone(), each([0, 7, 8], moment, 0, &json!({"do": "kill"}))].concat();
        assert_eq!(rehearse(&long(), faults).published().summary.mirrors_verified, 8);
    }
}

/// Each of three servers dies as it offers a shuffle, and comes back with another kind of disk.
fn forget_at(offer: &str) -> Played {
    let mut old = restart("old");
    old["snapshot"] = json!("cutoff");
    let disks = THREE.into_iter().zip([restart("empty"), old, restart("restored")]);
    rehearse(&small(), disks.map(|(server, what)| fault(server, offer, 0, what)))
}

#[test]
fn servers_that_forget_a_shuffle_they_offered_never_offer_another() {
    for offer in ["offer:0", "offer:4"] {
        assert_eq!(forget_at(offer).published().summary.mirrors_verified, 11);
    }
}

#[test]
fn servers_that_forget_a_shuffle_in_the_middle_of_a_phase_never_offer_another() {
    // Such a step goes to whoever follows the last author, so a takeover can spare one of the three.
    let mut played = forget_at("offer:5");
    played.summary.faults.retain(|fault| fault.applied_ms.is_some());
    assert!(!played.summary.faults.is_empty(), "no fault struck");
    assert_eq!(played.published().summary.mirrors_verified, 11);
}

#[test]
fn three_fast_clocks_do_not_seal_early() {
    let played =
        rehearse(&long(), each(THREE, "open", 0, &json!({"do": "skew", "by_ms": 3_600_000})));
    played.published().gave_receipts_between(7000.0, f64::MAX);
}

#[test]
fn three_slow_clocks_admit_nothing_late() {
    let played =
        rehearse(&small(), each(THREE, "open", 0, &json!({"do": "skew", "by_ms": -60_000})));
    assert!(
        played.published().lines("history.jsonl").iter().any(|line| line["reason"] == "closed")
    );
}

#[test]
fn faults_that_outlast_the_round_or_come_after_it_do_not_hold_up_the_rehearsal() {
    let day_ms = 86_400_000;
    let faults = [
        fault(0, "cutoff", 0, json!({"do": "kill", "for_ms": day_ms, "disk": "old"})),
        fault(1, "close", day_ms, json!({"do": "pause"})),
    ];
    let played = rehearse(&small(), faults);
    assert_eq!(played.summary.outcome, RoundOutcome::Published);
    let applied: Vec<_> = played.summary.faults.iter().map(|fault| fault.applied_ms).collect();
    assert!(matches!(applied[..], [Some(8000..), None]), "{applied:?}");
}

#[test]
fn two_rounds_on_the_same_processes_both_outlast_a_lost_disk_and_a_liar() {
    let (dir, _permit) = (folder(), cluster_permit());
    let shape = Shape { servers: 7, tolerate: 2, batches: Some(4), ..small() };
    let faults = [
        fault(3, "open", 1000, restart("restored")),
        fault(3, "step:1", 0, restart("kept")),
        json!({"server": 5, "do": "misbehave", "as": "replace"}),
    ];
    let faults = faults.map(|fault| serde_json::from_value(fault).unwrap());
    shape.write_with(&dir.path().join("workload"), faults.into()).unwrap();
    Shape { submissions: 600, window_s: 10.0, ..shape }.write(&dir.path().join("other")).unwrap();
    let played = play(dir, &["--beside", "other"]).published();
    let beside = &played.lines("beside/output.jsonl");
    assert!(
        beside.len() > played.summary.inputs && !played.lines("beside/timeline.jsonl").is_empty()
    );
}

/// A new ballot's receipt needs a sync that begins after it was sent, on a quorum of the nodes.
#[test]
fn no_receipt_comes_sooner_than_a_sync_while_every_disk_is_slow() {
    let shape = Shape { servers: 4, tolerate: 1, batches: None, window_s: 12.0, ..small() };
    let slow = json!({"do": "slow-disk", "by_ms": 1000, "for_ms": 3000});
    let played = rehearse(&shape, each(0..5, "open", 0, &slow)).published();
    let began_ms = played.summary.faults.iter().filter_map(|fault| fault.applied_ms).max();
    let history = played.lines("history.jsonl");
    let mut waits_ms = Vec::new();
    for line in history.iter().filter(|line| line["outcome"] == "receipt") {
        let [sent_ms, done_ms] = ["sent_ms", "done_ms"].map(|field| line[field].as_f64().unwrap());
        let copies = history.iter().filter(|other| other["submission"] == line["submission"]);
        if copies.count() == 1 && (began_ms.unwrap() as f64 + 500.0..2000.0).contains(&sent_ms) {
            waits_ms.push(done_ms - sent_ms);
        }
    }
    assert!(!waits_ms.is_empty() && waits_ms.iter().all(|&ms| ms >= 1000.0), "{waits_ms:?}");
}
