//! Flipped, torn and rolled-back indexes, ciphertexts and rolls, under running nodes and under stopped ones.

use std::{
    fs,
    path::{Path, PathBuf},
};

use parmix_client::Outcome;
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::Reason;
use parmix_server::folder::Settings;
use serde_json::json;

use super::nodes::{Nodes, WITNESS, eventually};

/// Enough to fill more than a page of each file.
const BALLOTS: usize = 200;
/// Enough for a checkpoint.
const MANY_BALLOTS: usize = 1100;
const LAST_MEMBER: u32 = 2999;

/// An open round whose nodes have no memory for caches.
fn on_small_machines() -> Nodes {
    let mut nodes = Nodes::with(json!({"members": LAST_MEMBER + 1}));
    for node in 0..=WITNESS {
        nodes.configure(node, &Settings { memory_mib: Some(0), ..nodes.settings(node) });
    }
    nodes.open();
    nodes
}

/// One file on each of some nodes, with what it held earlier.
struct Victims(Vec<(usize, PathBuf, Vec<u8>)>);

impl Victims {
    fn note(nodes: &Nodes, which: impl Iterator<Item = usize>, name: &str) -> Self {
        let note = |node| {
            let path = if name == "roll.bin" {
                nodes.in_register(node, name)
            } else {
                nodes.in_round(node, name)
            };
            let earlier = fs::read(&path).unwrap();
            (node, path, earlier)
        };
        Self(which.map(note).collect())
    }

    /// The nodes take turns: one's file is flipped, the next one's torn, and the next one's rolled back.
    fn harm(&self) {
        self.harm_those(|_, _| true);
    }

    fn harm_those(&self, is_chosen: impl Fn(usize, &Path) -> bool) {
        for (node, path, earlier) in self.0.iter().filter(|(node, path, _)| is_chosen(*node, path))
        {
            let mut bytes = fs::read(path).unwrap();
            match node % 3 {
                0 => bytes.iter_mut().step_by(4000).for_each(|byte| *byte = byte.wrapping_add(1)),
                1 => bytes.truncate(100),
                _ => bytes.clone_from(earlier),
            }
            fs::write(path, bytes).unwrap();
        }
    }

    fn have_noticed(&self, nodes: &Nodes) -> bool {
        self.0.iter().all(|(node, path, _)| has_noticed(nodes, *node, path))
    }
}

fn has_noticed(nodes: &Nodes, node: usize, path: &Path) -> bool {
    nodes.log(node).contains(&format!("{} no longer holds", path.display()))
}

/// The status with which a node answers, if the whole answer comes.
fn get(nodes: &Nodes, node: usize, path: &str) -> Option<u16> {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    nodes.runtime.block_on(async {
        let answer = http.get(format!("{}/v1/{path}", nodes.url(node))).send().await.ok()?;
        let status = answer.status().as_u16();
        answer.bytes().await.ok().map(|_| status)
    })
}

/// Asks whether a member has voted.
fn look_up(nodes: &Nodes, node: usize, member: u32) -> Option<u16> {
    get(nodes, node, &format!("members/{member}"))
}

fn await_receipt_of_member_0(nodes: &Nodes, node: usize) {
    eventually("the node gave member 0's receipt", || {
        let status = look_up(nodes, node, 0);
        assert_ne!(status, Some(404));
        status.filter(|&status| status == 200)
    });
}

fn assert_member_0_cannot_vote_again(nodes: &Nodes) {
    let round = &nodes.stage.round;
    let key = nodes.runtime.block_on(nodes.client.key()).unwrap();
    let credential = nodes.stage.issuer.credential(round.id(), MemberId(0));
    let second = credential.submission(key, &round.manifest().form.spoiled(), &[9; 32]).unwrap();
    let outcome = nodes.runtime.block_on(nodes.client.submit(second, ServerId(0)));
    let is_refused = matches!(outcome, Outcome::Refused(Reason::AlreadySubmitted));
    assert!(is_refused, "{outcome:?}");
}

/// Has members vote until every node has a checkpoint, and kills them all.
fn stop_with_checkpoints(nodes: &mut Nodes) {
    eventually("every node has a checkpoint", || {
        nodes.vote(2);
        let is_saved = |node| nodes.in_round(node, "data/inputs/checkpoint").exists();
        (0..=WITNESS).all(is_saved).then_some(())
    });
    (0..=WITNESS).for_each(|node| nodes.kill(node));
}

#[test]
fn an_index_that_is_damaged_on_every_node_at_once_lets_nobody_vote_twice() {
    let mut nodes = on_small_machines();
    let note =
        |nodes: &Nodes, name| Victims::note(nodes, 0..=WITNESS, &format!("data/inputs/{name}"));
    let [places, keys, notes] = ["places", "keys", "notes"].map(|name| note(&nodes, name));
    nodes.vote(BALLOTS);
    for node in 0..=WITNESS {
        nodes.until_status(node, |status| status.inputs as usize >= BALLOTS);
    }
    let assert_member_0_has_voted = |nodes: &Nodes| {
        for node in 0..=WITNESS {
            assert_ne!(look_up(nodes, node, 0), Some(404));
        }
        assert_member_0_cannot_vote_again(nodes);
    };
    // A running node reads neither of the other files.
    places.harm();
    eventually("every node noticed the damage", || {
        assert_member_0_has_voted(&nodes);
        nodes.vote(2);
        places.have_noticed(&nodes).then_some(())
    });

    (0..MANY_BALLOTS / 100).for_each(|_| drop(nodes.vote(100)));
    for victims in [places, keys, notes] {
        (0..=WITNESS).for_each(|node| _ = nodes.until_status(node, |_| true));
        stop_with_checkpoints(&mut nodes);
        victims.harm();
        (0..=WITNESS).for_each(|node| nodes.start(node));
        (0..=WITNESS).for_each(|node| await_receipt_of_member_0(&nodes, node));
        assert_member_0_cannot_vote_again(&nodes);
    }
    nodes.finish(0);
}

#[test]
fn nodes_come_back_right_from_a_sound_a_stale_a_torn_and_an_orphaned_checkpoint() {
    let mut nodes = on_small_machines();
    (0..MANY_BALLOTS / 100).for_each(|_| drop(nodes.vote(100)));
    stop_with_checkpoints(&mut nodes);
    // Node 0's is flipped, node 1's torn, and node 2's rolled back.
    let checkpoints = Victims::note(&nodes, 0..3, "data/inputs/checkpoint");
    let blocks = nodes.in_register(3, "data/board/blocks");
    let has_resumed = |nodes: &mut Nodes| {
        (0..=WITNESS).for_each(|node| nodes.start(node));
        assert_member_0_cannot_vote_again(nodes);
        [0, 1, 2, 3, WITNESS].map(|node| {
            nodes.until_status(node, |status| status.inputs as usize >= MANY_BALLOTS);
            nodes.log(node).contains("resumes from a checkpoint")
        })
    };
    assert_eq!(has_resumed(&mut nodes), [true; 5]);

    (0..MANY_BALLOTS / 100).for_each(|_| drop(nodes.vote(100)));
    stop_with_checkpoints(&mut nodes);
    checkpoints.harm();
    fs::File::options().write(true).open(blocks).unwrap().set_len(100_000).unwrap();
    assert_eq!(has_resumed(&mut nodes), [false, false, true, false, true]);
    nodes.finish(WITNESS);
}

#[test]
fn a_finished_round_whose_files_have_rotted_is_served_again_to_those_who_keep_asking() {
    let mut nodes = on_small_machines();
    nodes.vote(1);
    (0..MANY_BALLOTS / 100).for_each(|_| drop(nodes.vote(100)));
    nodes.finish(0);
    nodes.until_retired(0);
    nodes.kill(0);
    // A start reads only the last page.
    let places = nodes.in_round(0, "data/inputs/places");
    let mut bytes = fs::read(&places).unwrap();
    bytes[0] ^= 1;
    fs::write(&places, bytes).unwrap();
    nodes.start(0);
    await_receipt_of_member_0(&nodes, 0);

    let roll = Victims::note(&nodes, 0..1, "roll.bin");
    roll.harm();
    eventually("the node served the roll", || get(&nodes, 0, "roll").filter(|&it| it == 200));
    assert!(roll.have_noticed(&nodes));
}

#[test]
fn damaged_rolls_refuse_no_member_and_damaged_ciphertexts_get_nobody_blamed() {
    let mut nodes = on_small_machines();
    let mut rolls = Victims::note(&nodes, 0..3, "roll.bin");
    // A roll never changes, so an old one is that of another round.
    rolls.0.iter_mut().for_each(|(.., earlier)| earlier.reverse());
    let ciphertexts = Victims::note(&nodes, 0..3, "data/inputs/ballots");
    rolls.harm();
    // Only peers can supply a new roll, and the board has no quorum until they have.
    eventually("the nodes noticed their rolls", || {
        nodes.vote(1);
        rolls.have_noticed(&nodes).then_some(())
    });
    nodes.vote(BALLOTS);
    for node in 0..=WITNESS {
        nodes.until_status(node, |status| status.inputs as usize > BALLOTS);
    }
    ciphertexts.harm();
    nodes.finish(WITNESS);
    assert!(ciphertexts.have_noticed(&nodes));
}
