//! A successor starts from its list of changes, and a node that has signed it backs nothing more on the old board.

use std::sync::Arc;

use parmix_core::ledger::{Admission, Retry};
use parmix_protocol::{
    Reason, Round,
    manifest::Manifest,
    register::{Lineage, Register, RegisterFile, RegisterState, Standing},
    version::VERSION,
};

use crate::{
    handovers::{hand_over, rerun},
    marks::abort,
    net::{FOUR, Net},
    officers::refused,
};

/// Starts the nodes on a successor, which has this state before its first section.
pub fn go_on_with(net: &mut Net, state: RegisterState) {
    let (register, line) = (Some(state.register().id()), Some(state.register().line()));
    net.move_to(state);
    let manifest = Manifest { register, line, ..net.parties.round.manifest().clone() };
    net.parties.round = Arc::new(Round::new(manifest).unwrap());
    net.run_until(|net| net.state().has_begun());
}

/// Goes on with a successor that has all the board's changes.
fn found_again(net: &mut Net) {
    let list = Vec::from_iter(net.state().changes().flatten().copied());
    let previous = Some(Lineage::new(&net.register).next(net.register.id(), &list));
    let file = RegisterFile { version: VERSION, previous, ..net.register.file().clone() };
    let successor = Arc::new(Register::new(file).unwrap());
    successor.check_list(&list).unwrap();
    go_on_with(net, RegisterState::inheriting(successor, &list).unwrap());
}

#[test]
fn a_successor_keeps_every_change_and_takes_none_that_was_signed_for_an_earlier_register() {
    let mut net = Net::new(FOUR);
    net.change(&net.reissue(2, 0));
    hand_over(&mut net, "https://second.example");
    for member in [0, 1] {
        let (made, late) = (net.reissue(member, 0), net.reissue(5, 0));
        net.change(&made);
        found_again(&mut net);
        assert_eq!(net.first().admit_change(&late), refused(Reason::OtherStage));
        assert_eq!(net.first().admit_change(&made), refused(Reason::RequestUsed));
    }
    let round = net.approved("A vote", 0, None);
    net.await_standing(&round, Standing::Open);
    for member in 0..3 {
        assert_eq!(net.cast(&round, member, 0), refused(Reason::Replaced));
        assert_eq!(net.cast(&round, member, 1), Admission::Accepted);
    }
}

#[test]
fn no_vote_crosses_to_a_successor() {
    let mut net = Net::new(FOUR);
    let first = net.approved("A vote", 60_000, None);
    abort(&mut net, &first);
    found_again(&mut net);
    let again = net.round("Again", 0, Some(&first));
    assert_eq!(net.admit(&rerun(&net, &again)[0]), refused(Reason::Malformed));
    assert_eq!(net.admit(&net.proposal_of(&again)[0]), Admission::Retry(Retry::Early));
}

/// Stops the last node, and checks that it alone refuses what the first would propose next. It proposes nothing itself.
#[track_caller]
fn assert_only_the_stopped_node_refuses(net: &mut Net) {
    net.nodes[3].core.stop();
    let limit_ms = net.now_ms + 60_000;
    while !net.first().work(&[], net.now_ms).is_waiting() {
        assert!(net.now_ms < limit_ms, "there is nothing to propose");
        net.gossip();
    }
    net.gossip();
    assert_eq!(net.votes_for(&net.proposal(0, net.now_ms)), 3);
    assert!(!net.nodes[3].core.work(&[], net.now_ms).is_waiting());
    assert!(net.proposal(3, net.now_ms).entries().is_empty());
}

#[test]
fn a_stopped_node_backs_no_change() {
    let mut net = Net::new(FOUR);
    let change = net.reissue(0, 0);
    net.nodes.iter().for_each(|node| _ = node.core.admit_change(&change));
    assert_only_the_stopped_node_refuses(&mut net);
    assert_eq!(net.nodes[3].core.admit_change(&change), Admission::Retry(Retry::Early));
}

#[test]
fn a_stopped_node_backs_no_approval() {
    let mut net = Net::new(FOUR);
    let round = net.round("A vote", 0, None);
    net.propose(&round);
    let approval = net.approval(round.id().0, 0);
    net.nodes.iter().for_each(|node| _ = node.core.admit_act(&approval, net.now_ms));
    assert_only_the_stopped_node_refuses(&mut net);
}

#[test]
fn a_stopped_node_backs_no_opening_and_no_ballot() {
    let mut net = Net::new(FOUR);
    let round = net.approved("A vote", 20_000, None);
    net.run_for(15_000);
    assert_only_the_stopped_node_refuses(&mut net);

    net.restart(3);
    net.await_standing(&round, Standing::Open);
    assert_eq!(net.cast(&round, 0, 0), Admission::Accepted);
    assert_only_the_stopped_node_refuses(&mut net);
}

#[test]
fn a_sealed_round_goes_on_to_its_end_on_stopped_nodes() {
    let mut net = Net::new(FOUR);
    let round = net.approved("A vote", 0, None);
    net.await_standing(&round, Standing::Open);
    (0..5).for_each(|member| assert_eq!(net.cast(&round, member, 0), Admission::Accepted));
    net.await_standing(&round, Standing::Sealed);
    net.nodes.iter().for_each(|node| node.core.stop());
    net.finish(&round);
}
