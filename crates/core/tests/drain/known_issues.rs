//! Open bugs. Each test asserts a promise, and is expected to fail.

use parmix_conformance::{Plan, TIMES};
use parmix_core::{
    Event,
    gossip::{Gossip, Outgoing},
    ledger::Admission,
};
use parmix_protocol::{
    Submission,
    chain::{ENTRY_OVERHEAD, MAX_BLOCK_BYTES, NodeId},
};
use rayon::prelude::*;

use crate::net::{ALL, C, DELTA, HONEST, LIARS, Net};

fn ballots(net: &Net, count: u32) -> Vec<Submission> {
    (0..count).into_par_iter().map(|member| net.ballot(member, 0)).collect()
}

/// The Mbit/s that server 0 sends to its peers between two times, in which no block comes.
fn mbit_s_sent(net: &Net, from_ms: u64, until_ms: u64) -> u64 {
    let mut bytes = 0;
    for now_ms in (from_ms..until_ms).step_by(10) {
        let sent = net.node(0).handle(Event::Tick { caught_up: true }, now_ms).send;
        for Outgoing { to, gossip } in sent {
            bytes += gossip.to_bytes().len() * if to.is_some() { 1 } else { ALL.len() - 1 };
        }
    }
    bytes as u64 * 8 / (until_ms - from_ms) / 1000
}

/// The member wrote to T + 1 servers in time, and a burst kept all four from reading the ballot until the cutoff. Four
/// consents are no extension.
#[test]
#[should_panic(expected = "bug 27: a burst at four servers loses a timely ballot")]
fn known_issue_27_a_ballot_that_four_busy_servers_read_late_is_counted() {
    let mut net = Net::of(Plan { auto_extend_ms: TIMES.latest_cutoff_ms - C, ..Plan::nine(1) });
    net.now_ms = TIMES.open_ms - 1000;
    net.run_until(C - 1, &ALL);
    let ballot = net.ballot(0, 0);
    for server in 0..4 {
        let _ = net.node(server).handle(Event::Busy { at_ms: C - 1 }, C - 1);
        net.node(server).admit(&ballot, C + 10);
    }
    net.run_until(C + 100, &ALL);
    for leader in ALL {
        net.node(leader).admit(&ballot, net.now_ms);
        net.view_of_quorum(leader, &ALL);
    }
    assert!(net.is_input(&ballot), "bug 27: a burst at four servers loses a timely ballot");
}

/// Each liar gives one honest server a block's worth of its own members' ballots. Promise 7 needs that server's
/// relays to arrive within δ, and its echoes are in their way.
#[test]
#[should_panic(expected = "bug 59: liars make a server fill its link in the drain")]
fn known_issue_59_the_drain_fits_a_link_of_100_mbit_s_whatever_liars_relay() {
    let block_len = MAX_BLOCK_BYTES / (Submission::len(Net::new(1).play.round()) + ENTRY_OVERHEAD);
    let members = (LIARS.len() * block_len) as u32;
    let net = Net::new(members);
    for (liar, hoard) in LIARS.into_iter().zip(ballots(&net, members).chunks(block_len)) {
        net.hand(liar, 0, hoard);
    }
    let mbit_s = mbit_s_sent(&net, C, C + 2 * DELTA);
    assert!(mbit_s <= 100, "bug 59: liars make a server fill its link in the drain: {mbit_s}");
}

/// The board has stood still for ten seconds, in which 200 members a second have each come to ask every server. All
/// has been relayed once. Copies that come faster than the link takes them keep the next block from getting through.
#[test]
#[should_panic(expected = "bug 85: a server fills its own link with relays")]
fn known_issue_85_relaying_a_backlog_again_fits_a_link_of_10_mbit_s() {
    const BACKLOG: u32 = 2000;
    let (net, from_ms) = (Net::new(BACKLOG), C - 20_000);
    let admit = |ballot| net.node(0).admit(ballot, from_ms);
    assert!(ballots(&net, BACKLOG).par_iter().all(|ballot| admit(ballot) == Admission::Accepted));
    let _ = net.node(0).handle(Event::Tick { caught_up: true }, from_ms);
    let mbit_s = mbit_s_sent(&net, from_ms + 10, from_ms + 10_000);
    assert!(mbit_s <= 10, "bug 85: a server fills its own link with relays: {mbit_s}");
}

/// The network keeps the others' heartbeats from the slow server, so it lists the ballot in good faith. With the liars'
/// lists that makes T + 1.
#[test]
#[should_panic(expected = "bug 102: a late ballot gets in")]
fn known_issue_102_three_liars_and_a_slow_clock_get_no_late_ballot_in() {
    const SLOW: u16 = 5;
    const RIGHT: [u16; 7] = [0, 1, 2, 3, 4, 9, 10];
    let mut net = Net::new(1);
    net.run_until(C + 3000, &RIGHT);
    let late = net.ballot(0, 0);
    assert!(net.node(SLOW).hear(NodeId(6), Gossip::Submissions(late.bytes().to_vec()), C - 1000));
    net.run_until(C + 4000, &RIGHT);
    for Outgoing { gossip, .. } in net.node(SLOW).handle(Event::Tick { caught_up: true }, C).send {
        RIGHT.into_iter().for_each(|node| net.deliver(SLOW, node, gossip.clone()));
    }
    for (liar, node) in LIARS.into_iter().flat_map(|liar| HONEST.map(|node| (liar, node))) {
        net.deliver(liar, node, net.list(liar, C, &late));
    }
    let block = net.block(C - 1, vec![late.bytes().clone()]);
    let votes = net.approvals(&RIGHT, &block) + LIARS.len() + 1;
    assert!(votes < 8, "bug 102: a late ballot gets in, with {votes} votes");
}
