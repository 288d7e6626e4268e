//! Steps of a machine's own time of day. The lab's clock offset is added above the board's links, which never see it.

use std::{fs, process::Command};

use parmix_protocol::Stage;
use parmix_server::{folder::KEPT_AFTER_CUTOFF_MS, unix_ms};
use serde_json::json;

use super::nodes::{HOUR_MS, Nodes, SERVERS, WITNESS, eventually};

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

/// Ends the round, and sets the clocks to a quarter of an hour before its secrets are due to be destroyed.
fn end_and_wait_for_almost_a_week(nodes: &mut Nodes) {
    nodes.open();
    nodes.vote(8);
    nodes.close();
    let mut from_ms = nodes.stage.round.manifest().times.latest_cutoff_ms;
    for node in 0..SERVERS {
        let ended =
            eventually("the ending was noted", || nodes.round_folder(node).ending().unwrap());
        from_ms = from_ms.max(ended.at_ms);
    }
    nodes.set_clocks(from_ms + KEPT_AFTER_CUTOFF_MS - HOUR_MS / 4 - unix_ms());
}

/// Lets server 0 run for longer than it needs to hear its peers' clocks, and to retire a round that is due.
fn assert_secret_is_kept(nodes: &mut Nodes) {
    let first = nodes.until_status(0, |status| status.stage == Stage::Published);
    nodes.until_status(0, |status| status.now_ms > first.now_ms + 16_000);
    assert!(nodes.round_folder(0).has_secret(), "retired too soon");
}

#[test]
fn a_jump_of_the_clocks_destroys_no_secret_until_the_operators_accept_it() {
    let mut nodes = Nodes::new();
    use_bad_clock(&mut nodes);
    end_and_wait_for_almost_a_week(&mut nodes);
    nodes.until_status(0, |status| status.now_ms > unix_ms() + KEPT_AFTER_CUTOFF_MS);
    fs::write(nodes.path("fast"), "").unwrap();
    assert_secret_is_kept(&mut nodes);

    eventually("the secret was destroyed", || {
        // A write that was under way may bring the file back.
        _ = fs::remove_file(nodes.path(0).join("clock-anchor.json"));
        (!nodes.round_folder(0).has_secret()).then_some(())
    });
}

#[test]
fn a_node_that_starts_with_a_clock_ahead_of_the_others_keeps_its_secret() {
    let mut nodes = Nodes::new();
    end_and_wait_for_almost_a_week(&mut nodes);
    nodes.kill(0);
    use_bad_clock(&mut nodes);
    fs::write(nodes.path("fast"), "").unwrap();
    nodes.start(0);
    assert_secret_is_kept(&mut nodes);
}

#[test]
fn a_node_whose_clock_was_ahead_of_the_others_at_the_end_counts_the_week_from_their_time() {
    let mut nodes = Nodes::new();
    use_bad_clock(&mut nodes);
    fs::write(nodes.path("fast"), "").unwrap();
    nodes.start(0);
    nodes.prelude.clear();
    nodes.open();
    nodes.vote(8);
    nodes.close();
    let ended_ms = |nodes: &Nodes| Some(nodes.round_folder(0).ending().unwrap()?.at_ms);
    let by_fast_clock_ms = eventually("the ending was noted", || ended_ms(&nodes));

    nodes.kill(0);
    nodes.set_clocks(2 * HOUR_MS + HOUR_MS / 3);
    nodes.start(0);
    let is_redated = |&ms: &u64| ms != by_fast_clock_ms;
    let redated_ms = eventually("it was dated anew", || ended_ms(&nodes).filter(is_redated));
    let gain_ms = by_fast_clock_ms - redated_ms;
    assert!((HOUR_MS / 3..=HOUR_MS / 2 + 1000).contains(&gain_ms), "{gain_ms}");
}
