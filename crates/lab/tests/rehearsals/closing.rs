//! Rounds in which ballots keep coming through the closing period, and across the cutoff.
//!
//! The rehearsal itself checks that every ballot cast by the close is counted, that none is which was sent after the
//! tolerance, and that T faults do not hold up the seal. These tests add whether the cutoff moved.

use std::fs;

use clap::Parser;
use parmix_lab::{generate::Shape, summary::Summary};
use serde_json::{Value, json};

use crate::harness::{Played, cluster_permit, folder, play, rehearse, rehearse_with};

const WINDOW_MS: i64 = 4000;
const SHORT_MS: i64 = 4000;
const DEFAULT_MS: i64 = 10_000;

/// One ballot every 10 ms, from 2 s before the close until 3 s after the cutoff. One is cast at the very close.
fn across_the_period(closing_ms: i64, faults: impl IntoIterator<Item = Value>) -> Played {
    let members = (closing_ms + 5000) / 10;
    let submit = |member: i64| {
        json!({"id": member, "at_ms": WINDOW_MS - 2000 + 10 * member, "exact": true, "via": member % 9,
               "do": "submit", "member": member, "choices": [[member % 3]], "comment": ""})
    };
    let round = json!({"members": members, "window_s": WINDOW_MS / 1000, "closing_s": closing_ms / 1000,
        "auto_extend_s": 120, "servers": 9, "tolerate": 3, "comment_bytes": 0,
        "questions": [{"options": 3, "max": 1}], "give_up_s": 180});
    let dir = folder();
    let workload = dir.path().join("workload");
    fs::create_dir(&workload).unwrap();
    let write = |name, lines: Vec<Value>| {
        let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
        fs::write(workload.join(name), text).unwrap();
    };
    write("round.json", vec![round]);
    write("clients.jsonl", (0..members).map(submit).collect());
    write("faults.jsonl", faults.into_iter().collect());
    let _permit = cluster_permit();
    play(dir, &[]).published()
}

/// Plays faults that the round tolerates, so the cutoff must stay, and what came after it must be refused.
fn tolerated(closing_ms: i64, faults: impl IntoIterator<Item = Value>) -> Played {
    let played = across_the_period(closing_ms, faults);
    assert_eq!(played.summary.cutoff_ms, WINDOW_MS + closing_ms);
    assert!(played.summary.requests.refused >= 199, "{}", played.summary);
    played
}

/// Plays an outage that ends in time, so the cutoff must move by steps of waiting, and every member must get in.
fn outlasted(faults: impl IntoIterator<Item = Value>) {
    let summary = &across_the_period(SHORT_MS, faults).summary;
    assert_eq!((summary.cutoff_ms - WINDOW_MS - SHORT_MS) % 5000, 1, "{summary}");
    assert_eq!(summary.requests.refused, 0, "{summary}");
}

fn lie(server: usize, lie: &str) -> Value {
    json!({"do": "misbehave", "server": server, "as": lie})
}

fn three_liars(lies: &[&str]) {
    let played =
        tolerated(SHORT_MS, (3..6).flat_map(|it| lies.iter().map(move |name| lie(it, name))));
    let log = fs::read_to_string(played.path("logs/node-3.log")).unwrap();
    for lie in lies {
        assert!(log.contains(&format!("told the lie {lie}\n")), "{lie}");
    }
}

#[test]
fn three_that_backdate_their_blocks_get_nothing_late_in() {
    three_liars(&["admit-late"]);
}

#[test]
fn three_that_hand_each_node_other_ballots_at_the_last_moment_keep_none_out() {
    three_liars(&["last-moment"]);
}

#[test]
fn three_that_withhold_their_word_and_consent_without_cause_do_not_move_the_cutoff() {
    three_liars(&["withhold-word", "false-consent"]);
}

fn three_failing(moment: &str) -> [Value; 3] {
    let fault = |(server, what, at_ms)| json!({"after": moment, "at_ms": at_ms, "server": server, "do": what});
    [(3, "kill", -300), (4, "pause", -260), (5, "cut", -900)].map(fault)
}

#[test]
fn three_that_fail_just_before_the_close_lose_no_ballot() {
    tolerated(SHORT_MS, three_failing("close"));
}

#[test]
fn three_that_fail_just_before_the_cutoff_lose_no_ballot() {
    tolerated(DEFAULT_MS, three_failing("cutoff"));
}

/// From 2 s before `moment` until 2 s after it, the nodes fail in each of these `ways` in turn.
fn everyone_failing(moment: &str, ways: &[&str]) -> Vec<Value> {
    let fault = |(node, what)| json!({"after": moment, "at_ms": -2000, "for_ms": 4000, "server": node, "do": what});
    (0..11).zip(ways.iter().cycle()).map(fault).collect()
}

#[test]
fn an_outage_of_every_node_over_the_close_moves_the_cutoff_and_loses_no_ballot() {
    outlasted(everyone_failing("close", &["kill", "pause", "cut"]));
}

#[test]
fn an_outage_of_every_node_over_the_cutoff_moves_it_and_loses_no_ballot() {
    outlasted(everyone_failing("cutoff", &["kill", "pause", "cut"]));
}

/// Nodes that run a tenth of the time may or may not keep up, so the cutoff may or may not move.
#[test]
fn nodes_that_all_crawl_over_the_close_or_the_cutoff_lose_no_ballot() {
    for moment in ["close", "cutoff"] {
        across_the_period(SHORT_MS, everyone_failing(moment, &["slow"]));
    }
}

/// With both witnesses they are a quorum, and only three of them can say that they were well.
#[test]
fn three_liars_and_the_first_three_back_from_an_outage_do_not_seal() {
    let mut faults: Vec<_> = (0..3).map(|server| lie(server, "false-word")).collect();
    for server in 3..9 {
        let for_ms = if server < 6 { 6000 } else { 12_000 };
        let kill = json!({"after": "close", "at_ms": -2000, "for_ms": for_ms, "server": server, "do": "kill"});
        faults.push(kill);
    }
    outlasted(faults);
}

#[test]
fn a_hall_behind_one_address_loses_no_ballot_when_its_busiest_server_is_cut_off_at_the_peak() {
    let line =
        "shape --meeting -n 500 --window-s 8 --think-s 2 --faults cut-busiest --give-up-s 180";
    let summary = &rehearse(&Shape::parse_from(line.split(' ')), []).published().summary;
    assert_eq!((summary.inputs, summary.cutoff_ms), (500, 13_000), "{summary}");
    let waits = summary.close_to_verified_s.zip(summary.cutoff_to_verified_s);
    assert!(waits.is_some_and(|(close, cutoff)| (close - cutoff - 5.0).abs() < 0.01), "{summary}");
}

/// 250 browsers come in 10 s, up to the very close, and one more in fifty vanishes at the review.
fn with_pages(roll: u32, faults: impl IntoIterator<Item = Value>) -> Summary {
    let line = format!(
        "shape -n 250 --members {roll} --window-s 10 --closing-s 4 --last-ms 0 --steady --tidy --browsers \
         --think-s 4 --comment-bytes 0 --abandoned-share 0.02 --auto-extend-s 5400 --give-up-s 180"
    );
    let shape = Shape::parse_from(line.split_whitespace());
    let summary = rehearse_with(&shape, faults, &["--no-mirror"]).published().summary.clone();
    assert_eq!(summary.inputs, 250, "{summary}");
    summary
}

/// On a roll of this size, a page is present from the review on, and tells one server.
const LARGE_ROLL: u32 = 2500;

#[test]
fn abandoned_pages_do_not_hold_up_the_seal() {
    for roll in [300, LARGE_ROLL] {
        let summary = with_pages(roll, []);
        let sealed_ms = 10e3 + 1000.0 * summary.close_to_seal_s.unwrap();
        let starved_ms = summary.crowded.as_ref().unwrap().waited_ms(14e3, sealed_ms);
        assert_eq!(summary.cutoff_ms, 14_000, "{summary}");
        assert!(sealed_ms - starved_ms <= 16e3, "the seal came at {sealed_ms} ms");
    }
}

/// The rehearsal has found no ballot lost. Waiting must also end soon after an outage of this length.
fn assert_waited(summary: &Summary, outage_ms: std::ops::Range<i64>) {
    let back_ms = outage_ms.end + (outage_ms.end - outage_ms.start);
    assert!((outage_ms.end..=back_ms + 20_000).contains(&summary.cutoff_ms), "{summary}");
    assert!(summary.outage_to_receipts_s.is_some_and(|seconds| seconds < 20.0), "{summary}");
}

#[test]
fn all_members_of_a_large_roll_are_cut_off_across_the_close_and_lose_no_ballot() {
    let cut = json!({"after": "close", "at_ms": -5000, "for_ms": 14_000, "do": "cut-members"});
    assert_waited(&with_pages(LARGE_ROLL, [cut]), 5000..19_000);
}

#[test]
fn five_of_eleven_nodes_fail_across_the_close_and_no_page_loses_its_ballot() {
    let fault = |(node, what)| json!({"after": "close", "at_ms": -3000, "for_ms": 10_000, "server": node, "do": what});
    let faults = [(0, "kill"), (2, "pause"), (4, "cut"), (7, "kill"), (9, "kill")].map(fault);
    assert_waited(&with_pages(LARGE_ROLL, faults), 7000..17_000);
}
