//! How much a node sends about undecided submissions, and what it sends whatever that costs.

use std::collections::BTreeSet;

use parmix_core::{
    Event,
    gossip::{Gossip, Outgoing},
    ledger::Admission,
};
use parmix_protocol::{
    Submission,
    chain::{ENTRY_OVERHEAD, MAX_BLOCK_BYTES},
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

/// The submissions that server 0 relays to `peer` in one tick, as its own.
fn relayed(net: &Net, peer: u16, now_ms: u64) -> BTreeSet<Vec<u8>> {
    let mut relayed = BTreeSet::new();
    for Outgoing { to, gossip } in net.node(0).handle(Event::Tick { caught_up: true }, now_ms).send
    {
        if let Gossip::Submissions(bytes) = gossip
            && to.is_none_or(|to| to.0 == peer)
        {
            relayed.extend(bytes.chunks(Submission::len(net.play.round())).map(Vec::from));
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

/// Each liar gives one honest server a block's worth of its own members' ballots. Promise 7 needs that server's
/// relays to arrive within δ, and its echoes are in their way.
#[test]
fn the_drain_fits_a_link_of_100_mbit_s_whatever_liars_relay() {
    let block_len = MAX_BLOCK_BYTES / (Submission::len(Net::new(1).play.round()) + ENTRY_OVERHEAD);
    let members = (LIARS.len() * block_len) as u32;
    let net = Net::new(members);
    for (liar, hoard) in LIARS.into_iter().zip(ballots(&net, members).chunks(block_len)) {
        net.hand(liar, 0, hoard);
    }
    let mbit_s = mbit_s_sent(&net, C, C + 2 * DELTA);
    assert!(mbit_s <= 100, "liars make a server fill its link in the drain: {mbit_s}");
}

/// The board has stood still for ten seconds, in which 200 members a second have each come to ask every server. All
/// has been relayed once. Copies that come faster than the link takes them keep the next block from getting through.
#[test]
fn relaying_a_backlog_again_fits_a_link_of_10_mbit_s() {
    const BACKLOG: u32 = 2000;
    let (net, from_ms) = (Net::new(BACKLOG), C - 20_000);
    let admit = |ballot| net.node(0).admit(ballot, from_ms);
    assert!(ballots(&net, BACKLOG).par_iter().all(|ballot| admit(ballot) == Admission::Accepted));
    let _ = net.node(0).handle(Event::Tick { caught_up: true }, from_ms);
    let mbit_s = mbit_s_sent(&net, from_ms + 10, from_ms + 10_000);
    assert!(mbit_s <= 10, "a server fills its own link with relays: {mbit_s}");
}

#[test]
fn every_accepted_ballot_has_its_turn_to_be_relayed_again() {
    let (net, from_ms) = (Net::new(300), C - 25_000);
    let ballots = ballots(&net, 300);
    accept(&net, &ballots, from_ms);
    assert_eq!(relayed(&net, 1, from_ms), bytes_of(&ballots));
    let repeats = (1..10).flat_map(|turn| relayed(&net, 1, from_ms + 2000 * turn));
    assert_eq!(BTreeSet::from_iter(repeats), bytes_of(&ballots));
}

/// The peer is a liar, and has sent those ballots to nobody else.
#[test]
fn what_a_peer_has_relayed_is_put_off_only_while_the_board_is_behind_and_the_cutoff_is_far() {
    let (mut net, from_ms) = (Net::new(1000), C - 20_000);
    net.now_ms = from_ms;
    let ballots = ballots(&net, 1000);
    net.hand(6, 0, &ballots[..999]);
    accept(&net, &ballots[..1], from_ms);
    assert_eq!(relayed(&net, 1, from_ms), bytes_of(&ballots[..1]));

    relayed(&net, 1, from_ms + 2000);
    accept(&net, &ballots[2..], from_ms + 2010);
    assert_eq!(relayed(&net, 1, from_ms + 2010), bytes_of(&ballots[999..]));

    assert!(relayed(&net, 1, C - 5000).is_superset(&bytes_of(&ballots[2..])));
    accept(&net, &ballots[1..2], C - 4990);
    assert_eq!(relayed(&net, 1, C - 4990), bytes_of(&ballots[1..2]));
}

#[test]
fn a_peer_that_missed_the_relays_gets_all_that_a_server_accepted_in_the_drain() {
    let net = Net::new(1000);
    let ballots = ballots(&net, 1000);
    accept(&net, &ballots, net.now_ms);
    relayed(&net, 1, net.now_ms);
    assert_eq!(relayed(&net, 1, C + DELTA / 2), bytes_of(&ballots));
}

/// Server 8 relays its ballot to one node and dies. Two liars have given every node more than it can echo.
#[test]
fn hoards_that_are_not_echoed_keep_out_no_other_ballot_and_spoil_no_honest_leaders_block() {
    const HOARD: usize = 400;
    let members = (HONEST.len() * HOARD + 2) as u32;
    let mut net = Net::new(members);
    let ballots = ballots(&net, members);
    let [accepted, orphan, hoards @ ..] = ballots.as_slice() else { unreachable!() };
    for (node, hoard) in HONEST.into_iter().zip(hoards.chunks(HOARD)) {
        net.hand(6 + node % 2, node, hoard);
    }
    net.hand(8, 1, std::slice::from_ref(orphan));
    accept(&net, std::slice::from_ref(accepted), net.now_ms);
    net.run_until(C + 3 * DELTA, &HONEST);
    assert_eq!(net.run_to_seal(&HONEST), 0);
    assert!(net.is_input(accepted) && net.is_input(orphan));
    assert!(net.now_ms < C + 8000, "sealed after {} ms", net.now_ms - C);
}

/// A liar's queue takes three blocks' worth. The lists of so much are long, and a board that moves must not make
/// them come faster than a link takes them.
#[test]
fn the_drain_fits_a_link_of_100_mbit_s_when_liars_have_filled_their_queues() {
    let block_len = MAX_BLOCK_BYTES / (Submission::len(Net::new(1).play.round()) + ENTRY_OVERHEAD);
    let members = (LIARS.len() * 3 * block_len) as u32;
    let mut net = Net::new(members);
    for (liar, hoard) in LIARS.into_iter().zip(ballots(&net, members).chunks(3 * block_len)) {
        net.hand(liar, 0, hoard);
    }
    let mut mbit_s = Vec::new();
    for from_ms in (C..C + 4000).step_by(1000) {
        mbit_s.push(mbit_s_sent(&net, from_ms, from_ms + 1000));
        net.finalize(net.block(C - 1, vec![]));
    }
    assert!(mbit_s[0] <= 100 && mbit_s.iter().sum::<u64>() <= 200, "{mbit_s:?}");
}
