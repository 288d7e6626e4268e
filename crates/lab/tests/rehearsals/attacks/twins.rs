//! Twins: a dishonest server and a dishonest witness each run two copies, one on each side of a cut.
//!
//! The board has three servers and a witness, and T = 1. Each side has both twins and one honest server,
//! which is a quorum. Nothing crosses the cut, so the sides can run one after the other on the same ports.

use std::{fs, process::Command};

use parmix_client::Outcome;
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::{
    Stage,
    ballot::Ballot,
    chain::{Fork, NodeId},
};
use serde_json::{Value, json};

use super::nodes::{HOUR_MS, Nodes, eventually};
use crate::harness::PARMIX;

const TWINS: [usize; 2] = [0, 3];

/// A round in which two members have voted, and whose nodes are stopped. The twins have been copied.
fn before_the_cut(strict_secrecy: bool) -> Nodes {
    let mut nodes = Nodes::with(json!({
        "servers": 3, "witnesses": 1, "strict_secrecy": strict_secrecy, "batches": 1,
        "comment_bytes": 0, "questions": [{"options": 3, "max": 1}],
    }));
    nodes.open();
    (0..2).for_each(|member| vote(&nodes, member, 0));
    for node in 0..4 {
        nodes.until_status(node, |status| status.inputs == 2);
    }
    (0..4).for_each(|node| nodes.kill(node));
    for twin in TWINS {
        let paths = [nodes.path(twin), nodes.path(format!("{twin}-copy"))];
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }
    nodes
}

fn vote(nodes: &Nodes, member: u32, option: u16) {
    let round = &nodes.stage.round;
    let ballot = Ballot { choices: vec![vec![option]], comment: String::new(), local: vec![] };
    let plaintext = round.manifest().form.encode(&ballot).unwrap();
    let key = nodes.runtime.block_on(nodes.client.key()).unwrap();
    let credential = nodes.stage.issuer.credential(round.id(), MemberId(member));
    let submission = credential.submission(key, &plaintext, &[member as u8; 32]).unwrap();
    let outcome = nodes.runtime.block_on(nodes.client.submit(submission, ServerId(0)));
    assert!(matches!(outcome, Outcome::Receipt(_)), "{outcome:?}");
}

/// Runs the side of server 1, where the victim votes for option 2.
fn first_side(nodes: &mut Nodes) {
    [0, 1, 3].into_iter().for_each(|node| nodes.start(node));
    vote(nodes, 2, 2);
    nodes.until_status(1, |status| status.inputs == 3);
}

/// Stops the first side, and runs that of server 2, with the twins' copies.
fn second_side(nodes: &mut Nodes) {
    (0..4).for_each(|node| nodes.kill(node));
    nodes.set_clocks(HOUR_MS);
    for twin in TWINS {
        fs::remove_dir_all(nodes.path(twin)).unwrap();
        fs::rename(nodes.path(format!("{twin}-copy")), nodes.path(twin)).unwrap();
    }
    [0, 2, 3].into_iter().for_each(|node| nodes.start(node));
    nodes.until_status(2, |status| status.inputs == 2);
}

/// Closes the round, and returns the counts if this side decrypts them.
fn counts_at(nodes: &mut Nodes, server: usize) -> Option<Value> {
    nodes.close();
    let status = nodes.until_status(server, |status| {
        let waits = status.waiting.as_ref().is_some_and(|it| {
            it.message.contains("strict secrecy") && it.nodes == [NodeId(3 - server as u16)]
        });
        waits || status.stage == Stage::Published
    });
    if status.stage != Stage::Published {
        assert!(status.batches.iter().all(|batch| batch.shares.is_empty()));
        return None;
    }
    let result = eventually("the result was served", || {
        nodes.runtime.block_on(nodes.client.result_of(NodeId(server as u16))).ok()
    });
    Some(
        serde_json::from_slice::<Value>(&result).unwrap()["tally"]["questions"][0]["counts"].take(),
    )
}

fn counts_of_both_sides(strict_secrecy: bool) -> [Option<Value>; 2] {
    let mut nodes = before_the_cut(strict_secrecy);
    first_side(&mut nodes);
    let first = counts_at(&mut nodes, 1);
    second_side(&mut nodes);
    [first, counts_at(&mut nodes, 2)]
}

/// This is the limit that `parmix explain` states, and it shows that the attack below is a real one.
#[test]
fn without_strict_secrecy_t_servers_and_every_witness_can_read_a_ballot() {
    assert_eq!(counts_of_both_sides(false), [Some(json!([2, 0, 1])), Some(json!([2, 0, 0]))]);
}

#[test]
fn with_strict_secrecy_the_same_twins_decrypt_nothing() {
    assert_eq!(counts_of_both_sides(true), [None, None]);
}

#[test]
fn when_the_cut_heals_the_honest_servers_publish_the_fork_and_keep_it_across_a_restart() {
    let mut nodes = before_the_cut(false);
    first_side(&mut nodes);
    second_side(&mut nodes);
    vote(&nodes, 3, 0);
    nodes.start(1);
    let evidence = |nodes: &mut Nodes, server: usize| {
        let url = format!("{}/v1/fork", nodes.stage.round.manifest().servers[server].url);
        eventually("the server published the fork", || {
            assert_eq!(nodes.ended(), None);
            let bytes = nodes.runtime.block_on(async { reqwest::get(&url).await?.bytes().await });
            Fork::parse(nodes.stage.round.committee(), &bytes.ok()?).ok()
        })
    };
    let forks = [1, 2].map(|server| evidence(&mut nodes, server));

    (0..4).for_each(|node| nodes.kill(node));
    nodes.start(2);
    assert_eq!(evidence(&mut nodes, 2), forks[1]);
    let mut status = Command::new(&*PARMIX);
    let status = status.args(["status", "--manifest"]).arg(nodes.in_round(2, "manifest.json"));
    let output = status.output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&output.stdout).contains("FORKED"));
}

#[test]
fn parmix_does_not_serve_a_round_with_too_many_witnesses() {
    let mut nodes = Nodes::with(json!({"servers": 9, "tolerate": 3, "witnesses": 4}));
    nodes.start(0);
    let (_, status, log) = eventually("the node stopped", || nodes.ended());
    assert!(!status.success() && log.contains("strict_secrecy"), "{log}");
}
