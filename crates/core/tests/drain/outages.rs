//! The automatic extension, and holding back the vote for the seal.

use parmix_conformance::{Plan, TIMES};
use parmix_core::{
    drain::{
        outage::HOLD_MS,
        reports::{Drained, Report},
    },
    gossip::Gossip,
    ledger::{Admission, Retry},
};

use crate::net::{ALL, C, DELTA, HONEST, LIARS, Net};

const MINUTE: u64 = 60_000;
const TOP: u64 = TIMES.latest_cutoff_ms;

/// A round whose nodes have run well from before the opening until `until_ms`. Its ladder has two rungs.
fn healthy_until(until_ms: u64) -> Net {
    let mut net = Net::of(Plan { auto_extend_ms: TOP - C, ..Plan::nine(1) });
    net.now_ms = TIMES.open_ms - 1000;
    net.run_until(until_ms, &ALL);
    net
}

fn shed(net: &Net, servers: impl IntoIterator<Item = u16>) {
    let now_ms = net.now_ms;
    for server in servers {
        net.beat(server, true, Some(now_ms), now_ms);
    }
}

fn cutoff_on_board(net: &Net) -> u64 {
    net.node(0).snapshot().progress.cutoff_ms()
}

/// Has `nodes` lead in rotation until `until_ms`, or the seal.
fn lead_until(net: &mut Net, until_ms: u64, nodes: &[u16]) {
    for &leader in nodes.iter().cycle() {
        if net.now_ms >= until_ms || net.is_sealed() {
            break;
        }
        net.view_of_quorum(leader, nodes);
    }
}

#[test]
fn a_healthy_round_is_sealed_at_once_whatever_three_liars_sign() {
    let mut net = healthy_until(C - 100);
    let consents = LIARS.map(|liar| net.play.parties.consent(liar, C + MINUTE));
    ALL.into_iter().for_each(|node| assert!(net.node(node).hear_consents(&consents)));
    lead_until(&mut net, C + DELTA, &ALL);
    assert!(net.is_sealed() && cutoff_on_board(&net) == C);
}

#[test]
fn servers_that_return_on_both_sides_of_a_rung_agree_on_the_next() {
    let mut net = healthy_until(C - 20_000);
    // Four servers would have the first rung. It is less than a minute ahead when the others return.
    net.run_until(C + 5000, &[0, 1, 2, 3]);
    assert!(net.node(0).consents().iter().any(|it| it.body.cutoff_ms == C + MINUTE));
    let order = [0, 1, 2, 3, 10, 9, 8, 7, 6, 5, 4];
    for back in 5..=order.len() {
        net.restart(order[back - 1]);
        let until_ms = net.now_ms + 1000;
        lead_until(&mut net, until_ms, &order[..back]);
    }
    assert_eq!((net.is_sealed(), cutoff_on_board(&net)), (false, TOP));
    assert_eq!(net.node(0).admit(&net.ballot(0, 0), net.now_ms), Admission::Accepted);
}

#[test]
fn a_server_that_wakes_from_a_pause_holds_back_before_it_has_taken_a_reading() {
    let mut net = healthy_until(C - 5000);
    net.now_ms = C + 5000;
    let report = Report { cutoff_ms: C, drained: Drained::All, wants_extension: false };
    [6, 7, 8, 9, 10].into_iter().for_each(|node| net.deliver(node, 0, Gossip::Report(report)));
    assert_eq!(net.approvals(&[0], &net.block(net.now_ms, vec![])), 0);
}

#[test]
fn shedding_extends_the_cutoff_once_and_never_past_the_total() {
    let mut net = healthy_until(C - 10_000);
    shed(&net, 0..5);
    lead_until(&mut net, C - 9000, &ALL);
    assert_eq!(cutoff_on_board(&net), C + MINUTE);
    net.run_until(C + MINUTE - 100, &ALL);
    assert_eq!(net.node(0).cutoff_ms(), C + MINUTE, "the same trouble counted twice");

    shed(&net, 0..5);
    lead_until(&mut net, C + MINUTE + 1000, &ALL);
    net.run_until(TOP - 100, &ALL);
    shed(&net, 0..9);
    lead_until(&mut net, TOP + DELTA, &ALL);
    assert!(net.is_sealed() && cutoff_on_board(&net) == TOP);
}

#[test]
fn neither_shedding_after_the_cutoff_nor_an_outage_without_the_setting_extends_it() {
    let mut net = healthy_until(C + 50);
    shed(&net, 0..9);
    net.run_until(C + 500, &ALL);
    assert_eq!(net.node(0).consents(), []);

    let mut strict = Net::new(1);
    strict.run_until(C + 5000, &[0, 1, 2, 3, 4]);
    lead_until(&mut strict, C + 5000 + 4 * DELTA, &ALL);
    assert!(strict.is_sealed() && cutoff_on_board(&strict) == C);
}

#[test]
fn signers_do_not_hold_back_when_too_few_are_left_who_could_join_them() {
    let mut net = healthy_until(C - 100);
    shed(&net, [0]);
    lead_until(&mut net, C + 4 * DELTA, &HONEST);
    assert!(net.is_sealed(), "one signer waits for three silent servers");

    let mut net = healthy_until(C - 100);
    shed(&net, 0..4);
    lead_until(&mut net, C + DELTA, &ALL);
    assert!(net.is_sealed(), "four signers wait although they hear everybody");
}

#[test]
fn two_signers_wait_for_three_silent_servers_for_a_minute_with_a_quorum_and_no_longer() {
    let mut net = healthy_until(C - 100);
    shed(&net, [0, 1]);
    net.run_until(C + HOLD_MS - 2000, &HONEST);
    let late = net.node(2).admit(&net.ballot(0, 0), net.now_ms);
    assert_eq!(late, Admission::Retry(Retry::PastCutoff), "the member must come again");
    // The two are cut off for ten seconds, which do not count.
    let (others, resumed_ms) = ([2, 3, 4, 5, 9, 10, 6, 7], net.now_ms + 10_000);
    while net.now_ms < resumed_ms {
        let now_ms = net.now_ms + 50;
        for server in [0, 1] {
            net.beat(server, false, None, now_ms);
        }
        net.run_until(now_ms, &others);
    }
    net.run_until(resumed_ms + 500, &[0, 1, 2, 3, 4, 5, 9, 10]);
    lead_until(&mut net, resumed_ms + 1800, &HONEST);
    assert!(!net.is_sealed());
    lead_until(&mut net, resumed_ms + 3000, &HONEST);
    assert!(net.is_sealed() && cutoff_on_board(&net) == C);
}

#[test]
fn signers_that_wake_from_a_pause_have_time_to_find_their_operators_consents() {
    let mut net = Net::new(1);
    net.run_until(C - 500, &ALL);
    net.run_until(C + 5000, &[5, 6, 7, 8, 9, 10]);
    lead_until(&mut net, C + 6000, &ALL);
    for server in 0..5 {
        assert!(net.node(server).hear_consents(&[net.play.parties.consent(server, TOP)]));
    }
    lead_until(&mut net, C + 7000, &ALL);
    assert_eq!((net.is_sealed(), cutoff_on_board(&net)), (false, TOP));
}
