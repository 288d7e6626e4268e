//! Steps of a machine's own time of day. The lab's clock offset is added above the board's links, which never see it.

use std::{fs, process::Command};

use parmix_protocol::Stage;
use parmix_system::unix_ms;
use serde_json::json;

use super::nodes::{HOUR_MS, Nodes, WITNESS};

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
fn an_embargo_outlasts_forged_time_on_a_server_and_the_witness_even_after_a_restart() {
    let mut nodes = Nodes::with(json!({"reveal_s": 1500}));
    use_bad_clock(&mut nodes);
    [0, WITNESS].into_iter().for_each(|node| nodes.start(node));
    let bad_clock = std::mem::take(&mut nodes.prelude);
    nodes.open();
    nodes.vote(8);
    nodes.close();
    nodes.until_status(WITNESS, |status| status.stage == Stage::Embargoed);

    fs::write(nodes.path("fast"), "").unwrap();
    nodes.prelude = bad_clock;
    for is_restarted in [false, true] {
        if is_restarted {
            [0, WITNESS].into_iter().for_each(|node| nodes.kill(node));
            [0, WITNESS].into_iter().for_each(|node| nodes.start(node));
        }
        let forged = nodes.until_status(0, |status| status.clock_error_ms.is_some());
        let later = nodes.until_status(0, |status| status.now_ms > forged.now_ms + 3000);
        assert_eq!(later.stage, Stage::Embargoed);
    }
    // The round must still end when the other clocks get there.
    fs::remove_file(nodes.path("fast")).unwrap();
    nodes.set_clocks(3 * HOUR_MS);
    nodes.until_status(1, |status| status.stage == Stage::Published);
    nodes.finish(1);
}

#[test]
fn an_embargo_ends_by_itself_after_the_clocks_are_put_forward_while_the_nodes_are_down() {
    let mut nodes = Nodes::with(json!({"reveal_s": 1500}));
    use_bad_clock(&mut nodes);
    nodes.open();
    nodes.vote(8);
    nodes.close();
    nodes.until_status(WITNESS, |status| status.stage == Stage::Embargoed);

    (0..=WITNESS).for_each(|node| nodes.kill(node));
    fs::write(nodes.path("fast"), "").unwrap();
    (0..=WITNESS).for_each(|node| nodes.start(node));
    nodes.finish(0);
}

#[test]
fn slow_clocks_that_are_mended_do_not_hold_up_the_seal_however_many_they_are() {
    for mended in [1, 2] {
        let mut nodes = Nodes::new();
        use_bad_clock(&mut nodes);
        let own_clock = format!("{} FAST_FILE=mended", nodes.prelude);
        let shared_clock = std::mem::replace(&mut nodes.prelude, own_clock);
        (0..mended).for_each(|node| nodes.start(node));
        nodes.prelude = shared_clock;
        fs::write(nodes.path("fast"), "").unwrap();
        nodes.open();
        nodes.until_status(0, |status| status.stage == Stage::Intake);

        // The seal now needs their votes.
        nodes.kill(3);
        fs::write(nodes.path("mended"), "").unwrap();
        nodes.until_status(0, |status| status.ready);
        nodes.vote(8);
        nodes.finish(0);
    }
}

#[test]
fn a_node_whose_slow_clock_is_mended_while_it_is_down_votes_for_the_seal() {
    let mut nodes = Nodes::new();
    nodes.start(0);
    use_bad_clock(&mut nodes);
    fs::write(nodes.path("fast"), "").unwrap();
    nodes.open();

    nodes.kill(0);
    nodes.start(0);
    nodes.until_status(0, |status| status.ready);
    nodes.vote(8);
    // The seal now needs its vote.
    nodes.kill(1);
    nodes.finish(0);
}
