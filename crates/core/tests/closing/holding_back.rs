//! Servers that refuse the seal, so that operators can extend a vote (spec: Holding back).

use parmix_conformance::TIMES;
use parmix_core::{
    Event,
    closing::{SealWait, timers::HOLD},
    gossip::Gossip,
};
use parmix_protocol::chain::Work;

use crate::net::{ALL, ALLOWANCE, C, G, HONEST, LIARS, Net};

const HOLD_MS: u64 = HOLD.as_millis() as u64;
const LATER: u64 = TIMES.latest_cutoff_ms;

/// A healthy round in which the operators of servers 0 and 1 have signed.
fn with_two_signers(cutoff_ms: u64) -> Net {
    let net = Net::well_until(C - 100);
    for server in [0, 1] {
        let consent = net.play.parties.consent(server, cutoff_ms);
        let _ = net.node(server).handle(Event::OwnConsent(consent), net.now_ms);
    }
    net
}

#[test]
fn two_signers_wait_for_three_silent_servers_for_a_minute_with_a_quorum_and_no_longer() {
    let mut net = with_two_signers(LATER);
    net.run_until(C + HOLD_MS - 3000, &HONEST);
    // The two are cut off for ten seconds, which count only until they notice.
    net.run_apart_until(net.now_ms + 10_000, &[&ALL[..2], &ALL[2..]]);
    let resumed_ms = net.now_ms;
    net.run_until(resumed_ms + 1500, &HONEST);
    assert_eq!(net.approvals(&[0, 1], &net.block(net.now_ms, vec![])), 0);
    net.lead_until(resumed_ms + 3000, &HONEST);
    assert!(net.is_sealed() && net.cutoff_on_board() == C);
}

#[test]
fn signers_hold_nothing_up_if_a_quorum_is_willing_or_their_time_has_passed() {
    let mut net = with_two_signers(LATER);
    net.lead_until(C + 300, &ALL);
    assert!(net.is_sealed());

    let mut net = with_two_signers(C + 3000);
    net.lead_until(C + 3500, &HONEST);
    assert!(net.is_sealed() && net.now_ms >= C + 3000);
}

#[test]
fn a_server_does_not_hold_back_for_a_step_of_waiting() {
    let mut net = Net::well_until(C - 100);
    [0, 1].into_iter().for_each(|server| assert!(net.consent(server, [server], C + 2 * G + 1)));
    net.lead_until(C + 200, &HONEST);
    assert!(net.is_sealed());
}

#[test]
fn a_server_does_not_hold_back_for_a_step_of_waiting_after_an_earlier_close() {
    let (mut net, by_hand_ms) = (Net::well_until(C - G), C + G + 5000);
    [0, 1].into_iter().for_each(|server| assert!(net.consent(server, [server], C + 6 * G + 1)));
    assert!(net.consent(0, 0..5, by_hand_ms));
    net.lead_until(C - G + 200, &HONEST);
    net.run_until(by_hand_ms - 100, &HONEST);
    net.lead_until(by_hand_ms + HOLD_MS, &HONEST);
    assert!(net.is_sealed() && net.cutoff_on_board() == by_hand_ms);
    let late_ms = net.now_ms - by_hand_ms;
    assert!(late_ms < 5000, "the seal came {late_ms} ms after the cutoff");
}

#[test]
fn a_server_holds_back_for_an_operator_who_names_a_step_of_waiting() {
    let mut net = with_two_signers(TIMES.not_waiting(C + 6 * G + 1));
    net.run_until(C + 5000, &HONEST);
    assert_eq!(net.approvals(&[0, 1], &net.block(net.now_ms, vec![])), 0);
}

#[test]
fn liars_that_complete_a_step_of_waiting_move_neither_the_close_nor_the_last_moment() {
    let (mut net, by_hand_ms) = (Net::well_until(C - G), C + G + 5000);
    for (cutoff_ms, base_ms) in [(by_hand_ms, by_hand_ms), (C + 6 * G + 1, by_hand_ms)] {
        assert!(net.consent(0, 0..5, cutoff_ms));
        net.lead_until(net.now_ms + 200, &HONEST);
        let board = net.node(0).snapshot().progress;
        assert_eq!((board.cutoff_ms(), board.base_cutoff_ms()), (cutoff_ms, base_ms));
        assert_eq!(board.last_moment_ms(), base_ms + ALLOWANCE - 999);
        assert_eq!(net.node(0).core.ledger().close_ms(), base_ms - G);
    }
}

/// Each view that fails lengthens the next one's timeout, and the seal would then come long after the hold.
#[test]
fn no_leader_proposes_a_seal_that_is_held_back_and_every_node_knows_why_it_waits() {
    let mut net = with_two_signers(LATER);
    net.run_until(C + 3000, &HONEST);
    for leader in HONEST {
        assert!(net.view(leader, &HONEST) && !net.is_sealed());
        let (node, now_ms) = (net.node(leader), net.now_ms);
        assert_eq!(node.core.health(true, node.now(now_ms)).seal_wait, Some(SealWait::Operators));
        assert_eq!(node.core.work(&[], now_ms), Work::None);
    }
}

/// The board rests, so nothing else would tell an operator.
#[test]
fn no_node_is_ready_once_the_seal_has_been_held_back_for_five_seconds() {
    let mut net = with_two_signers(LATER);
    for (held_ms, is_overdue) in [(4900, false), (5000, true)] {
        net.run_until(C + held_ms, &HONEST);
        for node in HONEST.map(|node| net.node(node)) {
            let mut health = node.core.health(true, node.now(net.now_ms));
            assert_eq!(health.consenting.len(), 2);
            // No board runs here to say that it rests.
            (health.stalled_for_ms, health.is_behind) = (None, false);
            assert_eq!(health.is_ready(), !is_overdue, "{health:?}");
        }
    }
}

#[test]
fn liars_that_say_that_they_hold_back_do_not_delay_the_seal() {
    let mut net = Net::well_until(C + 50);
    for liar in LIARS {
        for outgoing in net.sent_by(liar, true) {
            if let Gossip::Heartbeat(mut heartbeat) = outgoing.gossip {
                heartbeat.holds_back = true;
                net.deliver(liar, 0, Gossip::Heartbeat(heartbeat));
            }
        }
    }
    net.tick(0, &HONEST);
    assert!(net.view(0, &HONEST) && net.is_sealed());
}

#[test]
fn a_server_that_wakes_from_a_pause_holds_back_before_it_has_taken_a_reading() {
    let mut net = Net::new(1);
    net.run_until(C - 5000, &ALL);
    net.now_ms = C + 5000;
    assert_eq!(net.approvals(&[0], &net.block(net.now_ms, vec![])), 0);
}

#[test]
fn signers_that_wake_from_a_pause_have_time_to_find_their_operators_consents() {
    let mut net = Net::new(1);
    net.run_until(C - 500, &ALL);
    net.run_until(C + 5000, &[5, 6, 7, 8, 9, 10]);
    net.lead_until(C + 6000, &ALL);
    (0..5).for_each(|server| assert!(net.consent(server, [server], LATER)));
    net.lead_until(C + 7000, &ALL);
    assert_eq!((net.is_sealed(), net.cutoff_on_board()), (false, LATER));
}
