//! Steps of a machine's own time of day. The lab's clock offset is added above the board's links, which never see it.

use std::{fs, process::Command};

use parmix_protocol::Stage;
use parmix_server::unix_ms;
use serde_json::json;

use super::nodes::{HOUR_MS, Nodes, WITNESS, eventually};

/// The nodes that start from now on are half an hour fast while there is a file `fast`.
fn use_bad_clock(nodes: &mut Nodes) {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/rehearsals/attacks/bad_clock.rs");
    let mut rustc = Command::new("rustc");
    rustc.args(["--edition=2024", "--crate-type=cdylib", source, "-o"]);
    assert!(rustc.arg(nodes.path("bad_clock.so")).status().unwrap().success());
    nodes.prelude = "export LD_PRELOAD=./bad_clock.so".into();
}

#[test]
fn nodes_whose_clocks_are_put_back_stay_on_the_board() {
    let mut nodes = Nodes::new();
    use_bad_clock(&mut nodes);
    fs::write(nodes.path("fast"), "").unwrap();
    nodes.open();
    nodes.vote(8);
    nodes.until_status(WITNESS, |status| status.now_ms > unix_ms() + HOUR_MS + HOUR_MS / 4);

    fs::remove_file(nodes.path("fast")).unwrap();
    nodes.until_status(WITNESS, |status| status.now_ms < unix_ms() + HOUR_MS + HOUR_MS / 4);
    nodes.vote(8);
    nodes.finish(0);
}

#[test]
fn forged_time_ends_no_embargo_even_after_a_restart_until_the_operators_accept_it() {
    let mut nodes = Nodes::with(json!({"reveal_s": 1500}));
    use_bad_clock(&mut nodes);
    nodes.open();
    nodes.vote(8);
    nodes.close();
    nodes.until_status(WITNESS, |status| status.stage == Stage::Embargoed);
    let anchors =
        Vec::from_iter((0..=WITNESS).map(|node| nodes.path(node).join("clock-anchor.json")));
    eventually("each node saved its anchor", || {
        anchors.iter().all(|file| file.exists()).then_some(())
    });

    fs::write(nodes.path("fast"), "").unwrap();
    for is_restarted in [false, true] {
        if is_restarted {
            (0..=WITNESS).for_each(|node| nodes.kill(node));
            (0..=WITNESS).for_each(|node| nodes.start(node));
        }
        let jumped = nodes.until_status(WITNESS, |status| status.clock_jump_ms.is_some());
        let later = nodes.until_status(WITNESS, |status| status.now_ms > jumped.now_ms + 3000);
        assert_eq!(later.stage, Stage::Embargoed);
    }
    eventually("the log said so", || nodes.log(0).contains("the clock has jumped").then_some(()));
    anchors.iter().for_each(|file| fs::remove_file(file).unwrap());
    nodes.finish(0);
}

#[test]
fn an_embargo_ends_by_itself_after_the_clocks_are_put_forward_while_the_nodes_are_down() {
    let mut nodes = Nodes::with(json!({"reveal_s": 1500}));
    use_bad_clock(&mut nodes);
    nodes.open();
    nodes.vote(8);
    nodes.close();
    nodes.until_status(WITNESS, |status| status.stage == Stage::Embargoed);
    eventually("each node saved its anchor", || {
        (0..=WITNESS).all(|node| nodes.path(node).join("clock-anchor.json").exists()).then_some(())
    });

    (0..=WITNESS).for_each(|node| nodes.kill(node));
    fs::write(nodes.path("fast"), "").unwrap();
    (0..=WITNESS).for_each(|node| nodes.start(node));
    nodes.finish(0);
}

#[test]
fn a_node_that_sees_its_slow_clock_mended_takes_the_others_word_for_it() {
    let mut nodes = Nodes::new();
    use_bad_clock(&mut nodes);
    let own_clock = format!("{} FAST_FILE=mended", nodes.prelude);
    let shared_clock = std::mem::replace(&mut nodes.prelude, own_clock);
    nodes.start(0);
    nodes.prelude = shared_clock;
    fs::write(nodes.path("fast"), "").unwrap();
    nodes.open();
    nodes.until_status(0, |status| status.stage == Stage::Intake);

    fs::write(nodes.path("mended"), "").unwrap();
    nodes.until_status(0, |status| status.ready && status.clock_jump_ms.is_none());
    nodes.vote(8);
    // The seal now needs its vote.
    nodes.kill(1);
    nodes.finish(0);
}

#[test]
fn a_node_whose_slow_clock_is_mended_while_it_is_down_votes_for_the_seal() {
    let mut nodes = Nodes::new();
    nodes.start(0);
    use_bad_clock(&mut nodes);
    fs::write(nodes.path("fast"), "").unwrap();
    nodes.open();
    let anchor = nodes.path(0).join("clock-anchor.json");
    eventually("it saved its anchor", || anchor.exists().then_some(()));

    nodes.kill(0);
    nodes.start(0);
    nodes.until_status(0, |status| status.ready && status.clock_jump_ms.is_none());
    nodes.vote(8);
    // The seal now needs its vote.
    nodes.kill(1);
    nodes.finish(0);
}
