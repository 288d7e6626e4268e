//! Outages that span the close or the cutoff.

use std::ops::RangeInclusive;

use parmix_api::Status;
use parmix_client::Outcome;
use parmix_crypto::{ServerId, sign::SigningKey};
use parmix_protocol::{Consent, Signed, Stage};
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use super::nodes::{HOUR_MS, Nodes, WITNESS};
use crate::harness::parmix;

/// Runs `parmix extend` for a server, and returns its exit code and its outlook.
pub(super) fn extend(nodes: &Nodes, server: usize, cutoff_ms: u64) -> (i32, String) {
    let until = jiff::Timestamp::from_millisecond(cutoff_ms as i64).unwrap().to_string();
    let mut command = parmix();
    command.arg("extend").arg(nodes.path(server)).args(["--until", &until, "--json"]);
    let output = command.output().unwrap();
    let said: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    (output.status.code().unwrap(), said["outlook"].as_str().unwrap_or_default().to_owned())
}

/// A member who casts a ballot now, and keeps trying.
fn cast(nodes: &Nodes) -> JoinHandle<Outcome> {
    let (client, ballot) = (nodes.client.clone(), nodes.ballot());
    nodes.runtime.spawn(async move { client.submit(ballot, ServerId(0)).await })
}

/// Requires the `member`'s receipt and waiting until a time `within` these, and then a result with so many extensions
/// `by_hand`.
fn assert_outlasted(
    mut nodes: Nodes,
    member: JoinHandle<Outcome>,
    within: RangeInclusive<u64>,
    by_hand: usize,
) {
    nodes.keep(nodes.runtime.block_on(member).unwrap());
    let times = nodes.stage.round.manifest().times;
    let has_moved = |it: &Status| it.cutoff_ms >= *within.start() || it.stage > Stage::Intake;
    let cutoff_ms = nodes.until_status(WITNESS, has_moved).cutoff_ms;
    assert!(times.is_waiting(cutoff_ms) && within.contains(&cutoff_ms), "{cutoff_ms}, {within:?}");
    nodes.set_clocks(4 * HOUR_MS);
    nodes.until_status(WITNESS, |status| status.stage > Stage::Intake);
    let extensions = nodes.finish(0).extensions;
    assert_eq!(extensions.iter().filter(|it| !times.is_waiting(it.cutoff_ms)).count(), by_hand);
}

#[test]
fn operators_extend_the_cutoff_while_every_node_is_down_and_late_members_are_counted() {
    let mut nodes = Nodes::new();
    nodes.open();
    nodes.vote(8);
    (0..=WITNESS).for_each(|node| nodes.kill(node));
    nodes.set_clocks(2 * HOUR_MS + 60_000);
    let times = nodes.stage.round.manifest().times;
    let later_ms = times.cutoff_ms + HOUR_MS;

    assert_eq!(extend(&nodes, 0, times.latest_cutoff_ms + 1), (1, String::new()));
    assert_eq!(extend(&nodes, 0, later_ms), (4, "incomplete".to_owned()));
    assert_eq!(extend(&nodes, 1, later_ms), (4, "incomplete".to_owned()));
    // Two nodes are no quorum. They find their operators' consents as they start.
    (0..2).for_each(|node| nodes.start(node));
    nodes.until_listening(0..2);
    assert_eq!(extend(&nodes, 2, later_ms), (4, "uncertain".to_owned()));
    (0..2).for_each(|node| nodes.kill(node));

    (0..=WITNESS).for_each(|node| nodes.start(node));
    let status = nodes.until_status(WITNESS, |status| status.cutoff_ms == later_ms);
    assert_eq!(status.stage, Stage::Intake);
    nodes.vote(8);
    assert_eq!(extend(&nodes, 3, later_ms), (0, "certain".to_owned()));

    nodes.set_clocks(3 * HOUR_MS);
    nodes.until_status(WITNESS, |status| status.stage > Stage::Intake);
    nodes.finish(0);
    assert_eq!(extend(&nodes, 0, later_ms + 1), (3, "too-late".to_owned()));
}

#[test]
fn a_ballot_cast_while_the_board_stood_still_counts_after_every_node_is_down_across_the_cutoff() {
    let mut nodes = Nodes::with(json!({"auto_extend_s": 300}));
    nodes.open();
    nodes.vote(8);
    (3..=WITNESS).for_each(|node| nodes.kill(node));
    let member = cast(&nodes);
    nodes.until_status(0, |status| status.stalled.is_some());
    (0..3).for_each(|node| nodes.kill(node));

    // The outage ends two periods before the allowance does, which is the latest that the promise covers.
    let top_ms = nodes.stage.round.manifest().times.cutoff_ms + 300_000 - 1;
    nodes.set_time(top_ms - 20_000);
    (0..=WITNESS).for_each(|node| nodes.start(node));
    assert_outlasted(nodes, member, top_ms - 10_000..=top_ms, 0);
}

#[test]
fn an_extension_signed_during_a_blackout_holds_when_the_last_signer_returns_after_a_quorum() {
    let mut nodes = Nodes::new();
    nodes.open();
    nodes.vote(8);
    (0..=WITNESS).for_each(|node| nodes.kill(node));
    nodes.set_clocks(2 * HOUR_MS + 60_000);
    let later_ms = nodes.stage.round.manifest().times.cutoff_ms + HOUR_MS;
    for server in 0..3 {
        let folder = nodes.round_folder(server);
        let key = SigningKey::from_seed(&folder.read().unwrap().key_seed);
        let (round, consent) = (nodes.stage.round.id(), Consent { cutoff_ms: later_ms });
        folder.keep_consent(&Signed::new(round, ServerId(server as u16), &key, consent)).unwrap();
    }

    // These are a quorum, with two of the three consents. A seal with one node silent takes a second.
    (1..=WITNESS).for_each(|node| nodes.start(node));
    let back = nodes.until_status(WITNESS, |_| true);
    let waited = nodes.until_status(WITNESS, |it| it.now_ms > back.now_ms + 4000);
    assert_eq!(waited.stage, Stage::Intake);

    nodes.start(0);
    nodes.until_status(WITNESS, |status| status.cutoff_ms == later_ms);
    nodes.vote(8);
    nodes.set_clocks(3 * HOUR_MS);
    nodes.until_status(WITNESS, |status| status.stage > Stage::Intake);
    nodes.finish(0);
}

#[test]
fn after_a_blackout_the_servers_extend_by_themselves_and_a_client_that_kept_trying_is_counted() {
    let mut nodes = Nodes::with(json!({"auto_extend_s": 1800}));
    nodes.open();
    nodes.vote(8);
    (0..=WITNESS).for_each(|node| nodes.kill(node));
    let member = cast(&nodes);
    let cutoff_ms = nodes.stage.round.manifest().times.cutoff_ms;
    nodes.set_time(cutoff_ms + 1_000_000);
    for node in (0..=WITNESS).rev() {
        nodes.start(node);
        nodes.until_listening([node as u16]);
    }
    assert_outlasted(nodes, member, cutoff_ms + 1_010_000..=cutoff_ms + 1_120_000, 0);
}

/// Operators extend further than the allowance reached. Every node then stands still from 5 s before the time that is
/// `early_ms` before the new cutoff, until 2 s after that cutoff, and a member votes.
fn stand_still_after_an_extension_by_hand(early_ms: u64) {
    let mut nodes = Nodes::with(json!({"auto_extend_s": 1800}));
    nodes.open();
    nodes.vote(8);
    let later_ms = nodes.stage.round.manifest().times.cutoff_ms + HOUR_MS;
    (0..3).for_each(|server| drop(extend(&nodes, server, later_ms)));
    nodes.until_status(WITNESS, |status| status.cutoff_ms == later_ms);

    nodes.set_time(later_ms - 16_000);
    nodes.until_status(WITNESS, |status| status.now_ms >= later_ms - early_ms - 5000);
    (0..=WITNESS).for_each(|node| nodes.set_paused(node, true));
    let member = cast(&nodes);
    nodes.set_time(later_ms + 2000);
    (0..=WITNESS).for_each(|node| nodes.set_paused(node, false));
    assert_outlasted(nodes, member, later_ms + 12_000..=later_ms + 40_001, 1);
}

#[test]
fn after_an_extension_by_hand_an_outage_over_the_new_close_loses_no_ballot() {
    stand_still_after_an_extension_by_hand(10_000);
}

#[test]
fn after_an_extension_by_hand_an_outage_over_the_new_cutoff_moves_it_again() {
    stand_still_after_an_extension_by_hand(0);
}
