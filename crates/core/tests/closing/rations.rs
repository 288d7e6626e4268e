//! How much a node sends about undecided submissions, and what it sends whatever that costs.

use std::collections::BTreeSet;

use parmix_conformance::Plan;
use parmix_core::ledger::Quotas;
use parmix_core::{
    gossip::{Gossip, Outgoing},
    ledger::Admission,
};
use parmix_protocol::{Submission, chain::Block};
use rayon::prelude::*;

use crate::net::{ALL, ALLOWANCE, C, CLOSE, HONEST, LIARS, MIDDLE, Net, TAU};

fn ballots(net: &Net, count: u32) -> Vec<Submission> {
    (0..count).into_par_iter().map(|member| net.ballot(member, 0)).collect()
}

/// The Mbit/s that server 0 sends to its peers between two times, in which no block comes.
fn mbit_s_sent(net: &mut Net, from_ms: u64, until_ms: u64) -> u64 {
    let mut bytes = 0;
    for now_ms in (from_ms..until_ms).step_by(10) {
        net.now_ms = now_ms;
        for Outgoing { to, gossip } in net.sent_by(0, true) {
            bytes += gossip.to_bytes().len() * if to.is_some() { 1 } else { ALL.len() - 1 };
        }
    }
    bytes as u64 * 8 / (until_ms - from_ms) / 1000
}

/// The submissions that server 0 relays from now until `until_ms`.
fn relayed(net: &mut Net, until_ms: u64) -> BTreeSet<Vec<u8>> {
    let mut relayed = BTreeSet::new();
    while net.now_ms < until_ms {
        net.now_ms += 10;
        for outgoing in net.sent_by(0, true) {
            if let Gossip::Submissions(bytes) = outgoing.gossip {
                relayed.extend(bytes.chunks(Submission::len(net.play.round())).map(Vec::from));
            }
        }
    }
    relayed
}

fn bytes_of(ballots: &[Submission]) -> BTreeSet<Vec<u8>> {
    ballots.iter().map(|ballot| ballot.bytes().to_vec()).collect()
}

fn accept(net: &Net, ballots: &[Submission], now_ms: u64) {
    assert!(
        ballots.par_iter().all(|ballot| net.node(0).admit(ballot, now_ms) == Admission::Accepted)
    );
}

/// None of a liar's queue is this server's to pass on.
#[test]
fn liars_that_fill_their_queues_neither_fill_a_servers_link_nor_stop_its_repeats() {
    let quota = Quotas::of(Net::new(1).play.round()).peer;
    let members = (LIARS.len() * quota) as u32;
    let mut net = Net::new(members + 1);
    for (liar, hoard) in LIARS.into_iter().zip(ballots(&net, members).chunks(quota)) {
        net.hand(liar, 0, hoard);
    }
    let own = [net.ballot(members, 0)];
    accept(&net, &own, net.now_ms);
    relayed(&mut net, MIDDLE);
    assert_eq!(relayed(&mut net, MIDDLE + 500), bytes_of(&own));
    assert!(mbit_s_sent(&mut net, MIDDLE + 500, C + 4000) <= 10);
}

/// The board has stood still for ten seconds, in which 200 members a second have each come to ask every server. All
/// has been relayed once. Copies that come faster than the link takes them keep the next block from getting through.
#[test]
fn relaying_a_backlog_again_fits_a_link_of_10_mbit_s() {
    const BACKLOG: u32 = 2000;
    let mut net = Net::new(BACKLOG);
    accept(&net, &ballots(&net, BACKLOG), net.now_ms);
    let _ = net.sent_by(0, true);
    for (from_ms, until_ms) in [(net.now_ms, CLOSE), (CLOSE, C), (C, C + 10_000)] {
        let mbit_s = mbit_s_sent(&mut net, from_ms, until_ms);
        assert!(mbit_s <= 10, "a server fills its own link with relays: {mbit_s}");
    }
}

#[test]
fn every_accepted_ballot_has_its_turn_to_be_relayed_again() {
    let mut net = Net::new(300);
    let (ballots, from_ms) = (ballots(&net, 300), net.now_ms);
    accept(&net, &ballots, from_ms);
    assert_eq!(relayed(&mut net, from_ms + 10), bytes_of(&ballots));
    assert_eq!(relayed(&mut net, MIDDLE), bytes_of(&ballots));
}

/// The peer is a liar, and has sent those ballots to nobody else.
#[test]
fn what_a_peer_has_relayed_is_put_off_only_while_the_board_is_behind_and_has_its_turn_later() {
    let mut net = Net::new(300);
    let (ballots, from_ms) = (ballots(&net, 300), net.now_ms);
    net.hand(6, 0, &ballots[..299]);
    accept(&net, &ballots[..1], from_ms);
    assert_eq!(relayed(&mut net, from_ms + 10), bytes_of(&ballots[..1]));

    relayed(&mut net, from_ms + 2100);
    accept(&net, &ballots[1..], net.now_ms);
    assert_eq!(relayed(&mut net, from_ms + 2110), bytes_of(&ballots[299..]));
    assert_eq!(relayed(&mut net, MIDDLE), bytes_of(&ballots));
}

/// Half of them reach the board by the peer's relay. It has sent the others to nobody else.
#[test]
fn in_a_rush_most_second_copies_wait_for_a_second_and_none_past_the_close() {
    for (from_ms, wait_ms) in [(CLOSE - 3000, 1010), (CLOSE - 100, 100)] {
        let mut net = Net::new(400);
        net.now_ms = from_ms;
        let ballots = ballots(&net, 400);
        net.hand(6, 0, &ballots[..300]);
        // The ration goes to those that come first, so they come one at a time.
        ballots.chunks(1).for_each(|ballot| accept(&net, ballot, from_ms));
        let at_once = [&ballots[..80], &ballots[300..]].concat();
        assert_eq!(relayed(&mut net, from_ms + 50), bytes_of(&at_once));
        let half = ballots[..150].iter().map(|ballot| ballot.bytes().clone());
        net.finalize(net.block(net.now_ms, half.collect()));
        assert_eq!(relayed(&mut net, from_ms + wait_ms), bytes_of(&ballots[150..300]));
    }
}

#[test]
fn at_the_rate_of_browsers_no_second_copy_waits() {
    let mut net = Net::new(300);
    let ballots = ballots(&net, 300);
    net.hand(6, 0, &ballots);
    for of_10_ms in ballots.chunks(7) {
        accept(&net, of_10_ms, net.now_ms);
        let until_ms = net.now_ms + 10;
        assert_eq!(relayed(&mut net, until_ms), bytes_of(of_10_ms));
    }
}

/// Server 6 relays 300 ballots to server 0 alone, and proposes them. Their members then come to server 0.
fn asked_second(at_ms: Option<u64>) -> (Net, Vec<Submission>, Block) {
    let mut net = Net::new(300);
    net.now_ms = at_ms.unwrap_or(net.now_ms);
    let ballots = ballots(&net, 300);
    net.hand(6, 0, &ballots);
    let block =
        net.block(net.now_ms, ballots.iter().map(|it| it.bytes().to_vec().into()).collect());
    assert_eq!(net.approvals(&[0], &block), 1);
    accept(&net, &ballots, net.now_ms);
    (net, ballots, block)
}

#[test]
fn a_members_second_server_relays_nothing_that_is_on_its_way_to_the_board() {
    let (mut net, _, block) = asked_second(None);
    let from_ms = net.now_ms;
    assert_eq!(relayed(&mut net, from_ms + 500).len(), 0);
    net.finalize(block);
    assert_eq!(relayed(&mut net, MIDDLE).len(), 0);
}

#[test]
fn all_of_a_block_that_a_liar_showed_only_to_some_is_relayed_within_a_second_and_by_the_close() {
    for (at_ms, wait_ms) in [(None, 1010), (Some(CLOSE - 100), 100), (Some(CLOSE + 100), 10)] {
        let (mut net, ballots, _) = asked_second(at_ms);
        let until_ms = net.now_ms + wait_ms;
        assert_eq!(relayed(&mut net, until_ms), bytes_of(&ballots));
    }
}

/// Server 8 relays its ballot to one node and dies. Two liars have given every node a hoard of its own.
#[test]
fn hoards_keep_out_no_other_ballot_and_spoil_no_honest_leaders_block() {
    const HOARD: usize = 400;
    let members = (HONEST.len() * HOARD + 2) as u32;
    let mut net = Net::of(Plan { auto_extend_ms: ALLOWANCE, ..Plan::nine(members) });
    net.run_until(MIDDLE - 1, &HONEST);
    let ballots = ballots(&net, members);
    let [accepted, orphan, hoards @ ..] = ballots.as_slice() else { unreachable!() };
    for (node, hoard) in HONEST.into_iter().zip(hoards.chunks(HOARD)) {
        net.hand(6 + node % 2, node, hoard);
    }
    net.hand(8, 1, std::slice::from_ref(orphan));
    accept(&net, std::slice::from_ref(accepted), net.now_ms);
    assert_eq!(net.run_to_seal(&HONEST), 0);
    assert!(net.is_input(accepted) && net.is_input(orphan));
    assert!(net.now_ms < C + TAU, "sealed after {} ms", net.now_ms - C);
}
