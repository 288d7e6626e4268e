//! When round secrets are destroyed. Three of the four servers must say that they hold the record.

use std::fs;

use parmix_api::Mirror;
use parmix_protocol::Stage;
use parmix_server::folder::Settings;

use super::nodes::{HOUR_MS, Nodes, SERVERS, WITNESS};

const YEAR_MS: u64 = 365 * 24 * HOUR_MS;

fn ask(nodes: &Nodes, node: usize, path: &str) -> Vec<u8> {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.get(format!("{}{path}", nodes.url(node)));
    let answer = async { request.send().await?.error_for_status()?.bytes().await };
    nodes.runtime.block_on(answer).unwrap().into()
}

fn set_mirror(nodes: &Nodes, node: usize, mirror: bool) {
    nodes.configure(node, &Settings { mirror, ..nodes.settings(node) });
}

/// A published round in which only servers 0 and 1, and the witness, keep the record.
fn archived_by_too_few() -> Nodes {
    let mut nodes = Nodes::new();
    (2..SERVERS).for_each(|node| set_mirror(&nodes, node, false));
    nodes.open();
    nodes.vote(8);
    nodes.finish(0);
    nodes.until_status(WITNESS, |status| status.mirror == Mirror::Verified);
    nodes.until_status(0, |status| {
        status.archived_by.iter().map(|node| node.index()).eq([0, 1, WITNESS])
    });
    nodes
}

fn start_mirroring(nodes: &mut Nodes, node: usize) {
    nodes.kill(node);
    set_mirror(nodes, node, true);
    nodes.start(node);
}

#[test]
fn secrets_go_when_enough_servers_hold_the_record_and_its_readers_notice_nothing() {
    let mut nodes = archived_by_too_few();
    let served = |nodes: &Nodes| ["/v1/record.tar", "/v1/result"].map(|path| ask(nodes, 0, path));
    let before = served(&nodes);
    assert!((0..SERVERS).all(|node| nodes.round_folder(node).has_secret()), "retired too soon");

    start_mirroring(&mut nodes, 2);
    (0..=WITNESS).for_each(|node| nodes.until_retired(node));
    let first = nodes.until_status(0, |status| status.key_retired);
    let later = nodes.until_status(0, |status| status.now_ms > first.now_ms + 1000);
    assert!(later.ready && !later.secret_overdue && later.mirror == Mirror::Verified);
    assert!(before == served(&nodes), "the record or the result has changed");
    assert_eq!(nodes.log(0).matches(" running ").count(), 1, "the round was started again");
}

#[test]
fn no_date_destroys_a_secret_and_one_that_stays_is_called_overdue() {
    let mut nodes = archived_by_too_few();
    assert!(!nodes.until_status(0, |_| true).secret_overdue);
    nodes.set_clocks(2 * YEAR_MS);
    nodes.kill(1);
    nodes.start(1);
    let first = nodes.until_status(1, |status| status.secret_overdue);
    // Nodes tidy their folders every five seconds, and hear their peers' news every ten.
    nodes.until_status(1, |status| status.now_ms > first.now_ms + 16_000);
    assert!((0..SERVERS).all(|node| nodes.round_folder(node).has_secret()), "retired by a date");
    let metrics = String::from_utf8(ask(&nodes, 0, "/metrics")).unwrap();
    let overdue = metrics.lines().find(|line| line.starts_with("parmix_secret_overdue"));
    assert!(overdue.unwrap().ends_with(" 1.0"), "{metrics}");

    nodes.round_folder(0).retire().unwrap();
    nodes.until_status(0, |status| !status.secret_overdue);
}

#[test]
fn a_server_that_was_retired_by_hand_still_helps_the_others_to_retire() {
    let mut nodes = archived_by_too_few();
    nodes.round_folder(2).retire().unwrap();
    start_mirroring(&mut nodes, 2);
    (0..SERVERS).for_each(|node| nodes.until_retired(node));
}

#[test]
fn a_server_that_was_away_or_has_its_secret_back_from_a_backup_destroys_it_when_it_has_caught_up() {
    let mut nodes = Nodes::new();
    nodes.open();
    nodes.vote(8);
    nodes.kill(3);
    let secret = nodes.in_round(3, "secrets/round.secret");
    let backup = fs::read(&secret).unwrap();
    nodes.finish(0);
    (0..3).for_each(|node| nodes.until_retired(node));
    assert!(nodes.round_folder(3).has_secret());
    nodes.start(3);
    nodes.until_retired(3);

    nodes.kill(3);
    for folder in ["data", "journal"] {
        nodes.lose(3, folder);
    }
    for mark in ["retired", "key-retired"] {
        fs::remove_file(nodes.in_round(3, mark)).unwrap();
    }
    fs::write(&secret, backup).unwrap();
    nodes.start(3);
    nodes.until_retired(3);
}

#[test]
fn an_abort_destroys_the_secrets() {
    let mut nodes = Nodes::new();
    nodes.open();
    nodes.close();
    nodes.until_status(WITNESS, |status| status.stage == Stage::Aborted);
    (0..SERVERS).for_each(|node| nodes.until_retired(node));
}
