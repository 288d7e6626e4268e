//! What can happen between an early seal and the cutoff. The clocks move by hand, so the early work is always finished.

use std::{collections::BTreeMap, fs, path::PathBuf, process::Command};

use parmix_api::{Happened, Mirror, Status};
use parmix_protocol::{Stage, Task, result::RoundResult};
use serde_json::{Value, json};

use super::{
    disks::blobs,
    nodes::{Nodes, SERVERS, WITNESS, eventually},
    outage::extend,
};
use crate::harness::parmix;

/// So many inputs make three early batches. As many again after the early seal leave those without a crowd.
const EARLY_INPUTS: usize = 100;

fn before_the_early_seal(mut changes: Value) -> Nodes {
    changes["early_seal_s"] = 1800.into();
    let mut nodes = Nodes::with(changes);
    nodes.open();
    nodes.vote(EARLY_INPUTS);
    nodes
}

/// Returns every node's blobs, once each has checked the early work.
fn mix_early(nodes: &mut Nodes) -> Vec<PathBuf> {
    nodes.set_time(nodes.stage.round.manifest().times.early_seal_ms);
    for node in 0..=WITNESS {
        eventually("a node checked the early work", || {
            assert_eq!(nodes.ended(), None);
            nodes.log(node).find("early work is checked")
        });
    }
    let files = Vec::from_iter((0..=WITNESS).flat_map(|node| blobs(nodes, node)));
    assert!(!files.is_empty());
    files
}

/// The lowest batch that any server has begun to decrypt.
fn first_decrypted(nodes: &Nodes) -> Option<u32> {
    let events = nodes.events.lock().unwrap();
    let decrypted = events.iter().filter_map(|event| match event.what {
        Happened::Started { task: Task::Share { batch } | Task::Output { batch }, .. } => {
            Some(batch.0)
        }
        _ => None,
    });
    decrypted.min()
}

fn kept_early_work(result: &RoundResult) -> bool {
    serde_json::to_value(result).unwrap()["anonymity"][0].get("known_order").is_some()
}

fn until_deleted(files: &[PathBuf]) {
    let are_gone = || files.iter().all(|file| !file.exists());
    eventually("the early blobs were deleted", || are_gone().then_some(()));
}

fn audit_late(nodes: &Nodes) {
    let mut verify = parmix();
    verify.args(["verify", "--follow"]).arg(nodes.path("audited"));
    let output = verify.arg("--manifest").arg(nodes.in_round(0, "manifest.json")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn is_embargoed(status: &Status) -> bool {
    status.stage == Stage::Embargoed
}

#[test]
fn dropped_early_work_leaves_every_disk_before_the_round_ends() {
    let mut nodes = before_the_early_seal(json!({"window_s": 2400, "reveal_s": 1000}));
    let early_blobs = mix_early(&mut nodes);
    nodes.vote(EARLY_INPUTS);
    // One server sleeps through the seal.
    nodes.kill(0);
    nodes.set_time(nodes.stage.round.manifest().times.cutoff_ms);
    nodes.until_status(WITNESS, is_embargoed);
    nodes.start(0);
    until_deleted(&early_blobs);
    assert!(!kept_early_work(&nodes.finish(0)));
    nodes.until_status(WITNESS, |status| status.mirror == Mirror::Verified);
    assert_eq!(first_decrypted(&nodes), Some(3));
    audit_late(&nodes);
}

#[test]
fn kept_early_work_outlasts_a_blackout_and_an_extension_and_gets_no_share_under_embargo() {
    let changes = json!({"window_s": 2400, "reveal_s": 1000, "strict_secrecy": true});
    let mut nodes = before_the_early_seal(changes);
    mix_early(&mut nodes);
    (0..=WITNESS).for_each(|node| nodes.kill(node));
    let later_ms = nodes.stage.round.manifest().times.cutoff_ms + 120_000;
    (0..SERVERS).for_each(|server| drop(extend(&nodes, server, later_ms)));
    (0..=WITNESS).for_each(|node| nodes.start(node));
    nodes.vote(10);
    nodes.until_status(WITNESS, |status| status.cutoff_ms == later_ms);
    nodes.set_time(later_ms);
    let status = nodes.until_status(WITNESS, is_embargoed);
    assert_eq!(first_decrypted(&nodes), None);

    let result = nodes.finish(WITNESS);
    assert!(kept_early_work(&result) && result.extensions.len() == 1);
    let in_phase_one = status.batches.iter().filter(|batch| batch.dealt_on).count();
    assert_eq!(first_decrypted(&nodes), Some(in_phase_one as u32));
    audit_late(&nodes);
}

#[test]
fn a_clone_from_before_the_early_seal_makes_no_second_shuffle() {
    let mut nodes = before_the_early_seal(json!({}));
    nodes.kill(0);
    let [folder, copy] = [nodes.path(0), nodes.path("copy")];
    assert!(Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
    nodes.start(0);
    nodes.until_status(0, |status| status.ready);
    mix_early(&mut nodes);
    nodes.kill(0);
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(copy, folder).unwrap();
    nodes.start(0);
    nodes.vote(10);
    assert!(kept_early_work(&nodes.finish(0)));

    let mut offers = BTreeMap::new();
    for event in nodes.events.lock().unwrap().iter() {
        if let Happened::Offer { id, digest } = event.what {
            assert_eq!(*offers.entry(id).or_insert(digest), digest, "{id:?}");
        }
    }
    assert!(offers.keys().any(|id| id.author.0 == 0 && id.task.batch().0 < 3));
}

#[test]
fn a_round_that_aborts_after_its_early_work_decrypts_nothing() {
    for is_requested in [false, true] {
        let mut nodes = before_the_early_seal(json!({"min_inputs": EARLY_INPUTS + 1}));
        let early_blobs = mix_early(&mut nodes);
        if is_requested {
            for server in 0..3 {
                let mut abort = parmix();
                abort.arg("abort").arg(nodes.path(server)).args(["--reason", "a test"]);
                let output = abort.output().unwrap();
                assert!(output.status.success(), "{output:?}");
            }
        } else {
            nodes.close();
            until_deleted(&early_blobs);
        }
        let status = nodes.until_status(WITNESS, |status| status.mirror == Mirror::Verified);
        assert_eq!((status.stage, first_decrypted(&nodes)), (Stage::Aborted, None));
        audit_late(&nodes);
    }
}
