//! What the rounds of one register share: a block's room, and one vote for each block.

use std::sync::Arc;

use parmix_conformance::Plan;
use parmix_core::disk::{Disk, Note};
use parmix_protocol::{
    chain::{self, BASE_BLOCK_BYTES, Verdict},
    register::Standing,
};

use crate::net::{FOUR, Net};

#[test]
fn a_flood_of_ballots_leaves_room_for_every_other_chain() {
    let mut net = Net::new(Plan { inputs: 4000, comment_bytes: 100, ..FOUR });
    let waiting = ["A", "B", "C", "D", "E", "F"].map(|title| net.approved(title, 600_000, None));
    let is_first =
        |title: &String| waiting.iter().all(|other| net.round(title, 0, None).id() < other.id());
    let title = (0..).map(|number| format!("Flooded {number}")).find(is_first).unwrap();
    let flooded = net.approved(&title, 0, None);
    net.await_standing(&flooded, Standing::Open);

    (0..3800).for_each(|member| _ = net.cast(&flooded, member, 0));
    (3800..3900).for_each(|member| _ = net.first().admit_change(&net.reissue(member, 0)));
    for round in &waiting {
        net.first().round(round.id()).unwrap().admit(&net.mark(round, 3999), net.now_ms);
    }
    let block = net.proposal(0, net.now_ms);
    assert_eq!((block.check_size(), net.votes_for(&block)), (Ok(()), 4));
    let counts = Vec::from_iter(
        chain::split(&block).unwrap().iter().map(|section| section.block.header().count),
    );
    // The register's section has the changes, and a fact for each mark.
    assert_eq!((counts[0], &counts[2..]), (106, &[101; 6][..]));
    assert!(
        block.encoded_len() > BASE_BLOCK_BYTES * 7 / 10,
        "ballots waited beside {} bytes",
        block.encoded_len()
    );
}

#[test]
fn a_voter_that_is_yet_to_learn_of_a_rounds_approval_waits_for_it() {
    let mut net = Net::new(FOUR);
    let round = net.round("A vote", 0, None);
    net.propose(&round);
    (0..2).for_each(|server| net.post(&net.approval(round.id().0, server)));
    let behind = net.nodes.pop().unwrap();
    net.post(&net.approval(round.id().0, 2));

    let (approving, next) = ([Arc::clone(net.blocks.last().unwrap())], net.proposal(0, net.now_ms));
    let vote = || behind.core.vote(&approving, &next, net.now_ms).save().unwrap();
    assert!(matches!(vote(), Verdict::NotBefore(_)));
    behind.core.finalize(&approving[0], |_| net.now()).unwrap();
    assert_eq!(vote(), Verdict::Accept);
}

#[test]
fn a_vote_for_a_rounds_seal_is_saved_on_that_rounds_disk() {
    let mut net = Net::new(FOUR);
    let round = net.approved("A vote", 0, None);
    let saved = |net: &Net| {
        net.nodes.iter().filter_map(|node| node.disk(&round).note(Note::Extensions)).count()
    };
    net.await_standing(&round, Standing::Open);
    assert_eq!(saved(&net), 0);
    net.await_standing(&round, Standing::Sealed);
    assert_eq!(saved(&net), 4);
}
