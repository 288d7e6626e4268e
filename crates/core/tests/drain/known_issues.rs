//! Open bugs. Each test asserts a promise, and is expected to fail.

use parmix_conformance::{Plan, TIMES};
use parmix_core::{
    Event,
    gossip::{Gossip, Outgoing},
};
use parmix_protocol::chain::NodeId;

use crate::net::{ALL, C, HONEST, LIARS, Net};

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
