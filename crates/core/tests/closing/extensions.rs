//! Extensions of the cutoff.

use parmix_conformance::TIMES;
use parmix_core::{
    disk::{Disk, Note},
    gossip::Gossip,
    ledger::Admission,
};
use parmix_protocol::{ExtensionState, Signed};

use crate::net::{ALL, C, HONEST, LIARS, Net, TAU};

const LATER: u64 = C + 30_000;

#[test]
fn a_majority_that_signs_one_by_one_during_an_outage_reopens_the_round() {
    let mut net = Net::new(1);
    net.now_ms = C + 10_000;
    for server in 0..5 {
        assert_eq!(net.node(0).extension_state(LATER), ExtensionState::Incomplete);
        assert!(net.consent(server, [server], LATER));
        net.run_until(net.now_ms + 500, &[0, 1, 2, 3, 4]);
    }
    assert_eq!(net.node(0).extension_state(LATER), ExtensionState::Held);
    ALL.into_iter().for_each(|node| net.restart(node));
    net.run_until(C + 15_000, &HONEST);

    let ballot = net.ballot(0, 0);
    assert_eq!(net.node(5).admit(&ballot, net.now_ms), Admission::Accepted);
    assert!(net.view(9, &HONEST) && net.view(10, &HONEST) && net.is_input(&ballot));
    assert_eq!(net.node(0).extension_state(LATER), ExtensionState::OnBoard);
    net.run_until(LATER - 100, &HONEST);
    net.run_to_seal(&HONEST);
    assert!(net.now_ms >= LATER);
}

#[test]
fn a_node_that_holds_an_extension_votes_for_no_earlier_seal_even_after_a_restart() {
    let mut net = Net::new(1);
    net.run_until(C + 3 * TAU / 2, &HONEST);
    let seal = net.proposal(0);
    assert_eq!((seal.header().time_ms, net.approvals(&[1], &seal)), (net.now_ms, 1));
    net.restart(1);
    for node in [1, 2] {
        let consents = (0..5).map(|server| net.play.parties.consent(server, LATER));
        net.deliver(3, node, Gossip::Consents(consents.collect()));
        net.restart(node);
    }
    let states = [1, 2].map(|node| net.node(node).extension_state(LATER));
    assert_eq!(states, [ExtensionState::HeldAfterSealVote, ExtensionState::Held]);
    // Not even when the later cutoff has come.
    net.now_ms = LATER;
    net.run_until(LATER + 3 * TAU / 2, &HONEST);
    assert_eq!(net.approvals(&HONEST, &seal), 0);

    net.finalize(seal);
    assert_eq!(net.node(2).extension_state(LATER), ExtensionState::TooLate);
    assert_eq!((net.node(2).cutoff_ms(), net.node(2).extension()), (C, None));
}

#[test]
fn a_vote_for_the_seal_and_the_word_that_an_extension_is_held_are_saved_before_they_leave() {
    let mut net = Net::new(1);
    net.run_until(C + 3 * TAU / 2, &HONEST);
    let (leader, voter, holder) = (0, 1, 2);
    let seal = net.proposal(leader);
    assert_eq!(net.approvals(&[voter], &seal), 1);
    assert!(net.consent(holder, 0..5, LATER));
    assert_eq!(net.node(holder).extension_state(LATER), ExtensionState::Held);

    // All three crash before their next tick.
    [leader, voter, holder].into_iter().for_each(|node| net.restart(node));
    assert_eq!(net.node(holder).cutoff_ms(), LATER);
    for node in [leader, voter] {
        assert!(net.consent(node, 0..5, LATER));
        assert_eq!(net.node(node).extension_state(LATER), ExtensionState::HeldAfterSealVote);
    }
}

#[test]
fn an_extension_lets_nothing_late_in_before_it_is_on_the_board() {
    let mut net = Net::new(1);
    net.now_ms = C + 3 * TAU / 2;
    HONEST.into_iter().for_each(|node| assert!(net.consent(node, 0..5, LATER)));
    let ballot = net.ballot(0, 0);
    assert_eq!(net.node(0).admit(&ballot, net.now_ms), Admission::Accepted);
    net.run_until(net.now_ms + 100, &HONEST);
    assert_eq!(net.approvals(&HONEST, &net.block(C - 1, vec![ballot.bytes().clone()])), 0);
    assert!(net.view(0, &HONEST) && net.is_input(&ballot));
}

#[test]
fn a_minority_a_forgery_or_a_time_past_the_limit_extends_nothing() {
    let net = Net::new(1);
    assert!(net.consent(0, [0, 6, 7, 8], LATER) && net.consent(0, [1], LATER + 1));
    assert!(!net.consent(0, 0..9, TIMES.latest_cutoff_ms + 1) && !net.consent(0, [9], LATER));
    let forged =
        Signed { server: parmix_crypto::ServerId(1), ..net.play.parties.consent(6, LATER) };
    assert!(!net.node(0).hear_consents(&[forged]));
    assert_eq!(net.node(0).cutoff_ms(), C);
}

#[test]
fn liars_cannot_bury_a_complete_extension_under_other_consents() {
    let mut net = Net::new(1);
    for cutoff_ms in LATER + 1..LATER + 20 {
        HONEST.into_iter().for_each(|node| assert!(net.consent(node, LIARS, cutoff_ms)));
    }
    net.run_until(net.now_ms + 100, &HONEST);
    assert_eq!(net.disks[0].note(Note::Extensions), None, "liars make the node write");
    assert!(net.consent(0, [0, 1, 6, 7, 8], LATER));
    net.run_until(net.now_ms + 100, &HONEST);
    assert!(HONEST.into_iter().all(|node| net.node(node).cutoff_ms() == LATER));
    assert_eq!(net.node(1).consents().len(), 5 + 3 * 14);
}

/// Five operators sign during a blackout. The first eight nodes to return have only three of the consents.
#[test]
fn an_extension_signed_during_a_blackout_holds_when_the_nodes_come_back_one_by_one() {
    let mut net = Net::new(1);
    net.now_ms = C + 10_000;
    (0..5).for_each(|server| assert!(net.consent(server, [server], LATER)));
    let order = [10, 9, 8, 7, 6, 0, 1, 2, 5, 3, 4];
    for back in 1..=order.len() {
        let (nodes, next_ms) = (&order[..back], net.now_ms + 1500);
        for &leader in nodes.iter().cycle() {
            net.view_of_quorum(leader, nodes);
            assert!(!net.is_sealed(), "the first {back} nodes sealed");
            if net.now_ms >= next_ms {
                break;
            }
        }
    }
    assert_eq!(net.node(0).extension_state(LATER), ExtensionState::OnBoard);
}

#[test]
fn the_note_of_release_0_3_0_still_opens() {
    let mut net = Net::new(1);
    assert!(net.consent(0, 0..5, LATER));
    assert_eq!(net.node(0).extension_state(LATER), ExtensionState::Held);
    // That release went on with two numbers: a jump of the clock, and the cutoff that was owed for it.
    let note = [&net.disks[0].note(Note::Extensions).unwrap()[..], &[7; 16]].concat();
    net.disks[0].write_note(Note::Extensions, &note).unwrap();
    net.restart(0);
    assert_eq!(net.node(0).cutoff_ms(), LATER);
}
