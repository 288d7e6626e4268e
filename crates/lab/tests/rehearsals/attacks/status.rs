//! What a node says that the round is waiting for.

use std::{collections::BTreeSet, ffi::OsStr, fs};

use parmix_api::{Event, Happened};
use reqwest::StatusCode;
use serde_json::json;

use parmix_protocol::{Stage, chain::NodeId};
use parmix_server::folder::{Backup, Folder, Settings};
use parmix_system::unix_ms;

use super::nodes::{HOUR_MS, Nodes, WITNESS, eventually};
use crate::harness::parmix;

/// A node that has lost its journal is silent until the board has moved on, and without three it cannot.
#[test]
fn a_board_that_waits_for_nodes_to_catch_up_names_them_and_does_not_blame_the_mix() {
    let mut nodes = Nodes::new();
    nodes.open();
    nodes.vote(1);
    // With one server's secret in place the board seals, and the coin cannot be opened.
    for node in 1..WITNESS {
        nodes.kill(node);
        fs::remove_file(nodes.in_round(node, "secrets/round.secret")).unwrap();
        nodes.start(node);
        nodes.until_status(node, |_| true);
    }
    nodes.close();
    let waits = |nodes: &mut Nodes, on: &[u16], why: &str| {
        let on = Vec::from_iter(on.iter().copied().map(NodeId));
        nodes.until_status(0, |status| {
            let says = status
                .waiting
                .as_ref()
                .is_some_and(|it| it.nodes == on && it.message.contains(why));
            status.stage == Stage::Sealed && status.absent.is_empty() && says
        });
    };
    waits(&mut nodes, &[1, 2, 3], "mixing needs 2 servers");

    (1..4).for_each(|node| nodes.kill(node));
    for node in 1..4 {
        nodes.lose(node, "journal");
        nodes.start(node);
    }
    waits(&mut nodes, &[1, 2, 3], "to have caught up");
    let stalled = nodes
        .until_status(0, |it| it.stalled.as_ref().is_some_and(|it| it.for_good))
        .stalled
        .unwrap();
    assert_eq!(stalled.nodes, [1, 2, 3].map(NodeId));
    let preflight = parmix().arg("preflight").arg(nodes.path("1")).output().unwrap();
    let words = String::from_utf8(preflight.stdout).unwrap();
    assert!(!preflight.status.success() && words.contains("Waiting will not help"), "{words}");
}

#[test]
fn a_board_goes_on_when_one_node_more_than_it_can_spare_loses_its_journal() {
    let mut nodes = Nodes::new();
    nodes.open();
    nodes.vote(1);
    (2..4).for_each(|node| nodes.kill(node));
    for node in 2..4 {
        nodes.lose(node, "journal");
        nodes.start(node);
    }
    nodes.close();
    nodes.until_status(2, |status| status.stage == Stage::Published && status.inputs == 1);
}

fn readyz(nodes: &Nodes, node: u16) -> (StatusCode, String) {
    let url = format!("{}/readyz", nodes.stage.round.node(NodeId(node)).unwrap().url);
    get(nodes, &url).unwrap()
}

fn get(nodes: &Nodes, url: &str) -> reqwest::Result<(StatusCode, String)> {
    nodes.runtime.block_on(async {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = http.get(url).send().await?;
        Ok((response.status(), response.text().await?))
    })
}

#[test]
fn a_board_that_stands_still_says_so_everywhere_and_names_the_nodes_until_it_moves() {
    let mut nodes = Nodes::new();
    nodes.open();
    [2, WITNESS].into_iter().for_each(|node| nodes.kill(node));
    let names_them = |text: &str| {
        ["the board has stopped", "(node 2)", "(node 4)"].iter().all(|part| text.contains(part))
    };
    let status = nodes.until_status(0, |status| {
        status.stalled.as_ref().is_some_and(|stalled| stalled.nodes == [NodeId(2), NodeId(4)])
    });
    assert!(!status.ready);
    let (code, said) = readyz(&nodes, 0);
    assert!(code == StatusCode::SERVICE_UNAVAILABLE && names_them(&said), "{code} {said}");
    eventually("the log said so", || nodes.log(0).lines().any(names_them).then_some(()));
    let url = &nodes.stage.round.node(NodeId(0)).unwrap().url;
    eventually("parmix status said so", || {
        let output = parmix().args(["status", "--url", url]).output().unwrap();
        names_them(&String::from_utf8_lossy(&output.stdout)).then_some(())
    });

    nodes.start(2);
    nodes.until_status(0, |status| status.ready && status.stalled.is_none());
}

#[test]
fn a_node_that_wakes_on_a_quiet_board_is_not_ready_at_its_old_height() {
    let mut nodes = Nodes::new();
    nodes.open();
    nodes.until_status(1, |status| status.ready);
    nodes.set_paused(1, true);
    // The round can open before this node has set its clock forward, and that jump would pass for the wait below.
    let is_set = |now_ms| now_ms > unix_ms() + HOUR_MS / 2;
    let paused_ms = nodes.until_status(0, |status| is_set(status.now_ms)).now_ms;
    // The others rest for a while first, so that word of that waits in the sockets ahead of the block.
    nodes.until_status(0, |status| status.now_ms > paused_ms + 6000);
    nodes.vote(1);
    let height = nodes.until_status(0, |status| status.inputs == 1).height;
    nodes.set_paused(1, false);
    assert!(nodes.until_status(1, |status| status.ready).height >= height);
}

#[test]
fn a_node_whose_clock_is_wrong_does_not_call_itself_healthy_and_the_others_do() {
    let mut nodes = Nodes::new();
    nodes.open();
    // This node reads its clock's offset from a file of its own.
    fs::create_dir(nodes.path("own")).unwrap();
    nodes.prelude = "cd own".into();
    for (offset_ms, word) in [(HOUR_MS + 60_000, "ahead of"), (HOUR_MS - 60_000, "behind")] {
        fs::write(nodes.path("own/clock"), offset_ms.to_string()).unwrap();
        nodes.kill(1);
        nodes.start(1);
        let status = nodes.until_status(1, |status| status.clock_error_ms.is_some());
        assert!(!status.ready);
        let (code, said) = readyz(&nodes, 1);
        assert!(code == StatusCode::SERVICE_UNAVAILABLE && said.contains(word), "{code} {said}");
        nodes.until_status(0, |status| status.ready);
    }
}

/// What `parmix status` prints with these options.
fn printed_status(nodes: &Nodes, options: &[&str]) -> String {
    let output = parmix().args(["status", "--url", &nodes.url(0)]).args(options).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

/// Requires that a node is not ready, and says `words` wherever its health is shown.
#[track_caller]
fn assert_says_everywhere(nodes: &Nodes, node: usize, words: &str) {
    let status = nodes.runtime.block_on(nodes.client.status(NodeId(node as u16))).unwrap();
    assert!(!status.ready, "{status:?}");
    let (code, said) = readyz(nodes, node as u16);
    assert!(code == StatusCode::SERVICE_UNAVAILABLE && said.contains(words), "{code} {said}");
    eventually("the log said so", || nodes.log(node).contains(words).then_some(()));
    for options in [&[][..], &["--nodes"]] {
        let says = || printed_status(nodes, options).contains(words).then_some(());
        eventually("parmix status said so", says);
    }
}

/// One server dies and the next loses its data, once the answers are out. Nobody else has the shuffles that
/// those two signed for, and the board needs every node that is left.
#[test]
fn a_server_that_has_lost_blobs_for_good_votes_all_the_same_and_names_one() {
    const DEAD: usize = 2;
    const WIPED: usize = 3;
    let mut nodes =
        Nodes::with(json!({"comments": "apart", "questions": [{"options": 2, "max": 1}]}));
    for node in 0..=WITNESS {
        nodes.configure(node, &Settings { mirror: false, ..nodes.settings(node) });
    }
    // Their silence holds the board at the answers, however late this test acts.
    for server in [DEAD, WIPED] {
        nodes.start_liar(server, "--as silent@comments");
    }
    nodes.open();
    nodes.vote(16);
    nodes.close();
    eventually("a node saw the answers published", || {
        let is_it =
            |it: &Event| matches!(it.what, Happened::Stage { stage: Stage::AnswersPublished });
        nodes.events.lock().unwrap().iter().any(is_it).then_some(())
    });
    let signed_for = [DEAD, WIPED].map(|server| {
        nodes.kill(server);
        let blobs = fs::read_dir(nodes.in_round(server, "data/blobs")).unwrap();
        BTreeSet::from_iter(blobs.map(|blob| blob.unwrap().file_name()))
    });
    nodes.lose(WIPED, "data");
    nodes.start(WIPED);

    nodes.until_status(0, |status| status.stage == Stage::Published);
    nodes.until_status(WIPED, |status| {
        let Some(lost) = &status.lost_blobs else { return false };
        signed_for.iter().all(|held| held.contains(OsStr::new(&lost.blob.to_string())))
    });
    assert_says_everywhere(&nodes, WIPED, "that it signed for, such as blobs/");

    nodes.start(DEAD);
    nodes.until_status(WIPED, |status| status.ready && status.lost_blobs.is_none());
}

#[test]
fn a_server_without_its_round_secret_is_not_ready_and_says_what_to_do() {
    const ADVICE: &str = "restore that round's backup";
    let mut nodes = Nodes::new();
    nodes.open();
    let folder = Folder::new(nodes.path(1));
    let [identity, whole] = [None, Some(nodes.stage.round.id())].map(|round| {
        let written = folder.back_up(round).unwrap();
        (Backup::parse(&fs::read(written.file).unwrap()).unwrap(), written.key)
    });
    nodes.kill(1);
    fs::remove_dir_all(nodes.path(1)).unwrap();
    folder.restore(&identity.0, &identity.1).unwrap();
    nodes.start_lasting(1);

    // It hears of the round from its peers, as a proposal.
    let host = nodes.url(1).replace(&nodes.prefix(), "/readyz");
    eventually("the host said that it is not ready", || {
        let (code, said) = get(&nodes, &host).ok()?;
        (code == StatusCode::SERVICE_UNAVAILABLE && said.contains(ADVICE)).then_some(())
    });
    folder.approve(nodes.stage.round.id().0, unix_ms()).unwrap();
    nodes.until_status(1, |status| status.lost_secret);
    assert_says_everywhere(&nodes, 1, ADVICE);

    folder.restore(&whole.0, &whole.1).unwrap();
    nodes.until_status(1, |status| status.ready && !status.lost_secret);
}
