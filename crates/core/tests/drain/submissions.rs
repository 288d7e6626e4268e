//! Which submissions get in after the cutoff.

use parmix_conformance::Parties;
use parmix_core::{
    Event, Now, PENALTY_MS,
    drain::{
        holdings::HeldList,
        reports::{Drained, Report},
    },
    gossip::{Cost, Gossip, Heartbeat},
    ledger::{Admission, Retry},
};
use parmix_protocol::{
    Submission,
    chain::{ENTRY_OVERHEAD, MAX_BLOCK_BYTES, NodeId},
};
use rayon::prelude::*;

use crate::net::{ALL, C, DELTA, HONEST, LIARS, Net};

#[test]
fn a_ballot_that_comes_after_the_tolerance_gets_no_honest_vote_whatever_liars_sign() {
    let mut net = Net::new(1);
    net.run_until(C + 2 * DELTA + 1, &HONEST);
    let late = net.ballot(0, 0);
    for (liar, node) in LIARS.into_iter().flat_map(|liar| HONEST.map(|node| (liar, node))) {
        net.hand(liar, node, std::slice::from_ref(&late));
        net.deliver(liar, node, Gossip::Echo(late.bytes().to_vec()));
        net.deliver(liar, node, net.list(liar, C, &late));
        // Neither a witness's list nor one about another cutoff makes up the T+1.
        net.deliver(liar, node, net.list(10, C, &late));
        net.deliver(liar, node, net.list(5, C + 5000, &late));
    }
    net.run_until(C + 6 * DELTA, &HONEST);
    assert_eq!(net.approvals(&HONEST, &net.block(C - 1, vec![late.bytes().clone()])), 0);
    assert!(net.run_to_seal(&HONEST) == 0 && !net.is_input(&late));
}

/// Its list and the liars' would make T + 1.
#[test]
fn a_server_that_knows_its_clock_to_be_slow_lists_only_what_came_in_time() {
    const SLOW_MS: u64 = 4000;
    const RIGHT: [u16; 7] = [0, 1, 2, 3, 4, 9, 10];
    for is_mended in [false, true] {
        let net = Net::new(2);
        let (slow, [timely, late]) = (net.node(5), [0, 1].map(|member| net.ballot(member, 0)));
        let tick = |true_ms, own_ms| {
            let heartbeat = Heartbeat {
                can_work: true,
                catching_up: false,
                gave_up: None,
                clock_ms: true_ms,
                older_clock_ms: 0,
                quorum_since_ms: 0,
                ahead: Vec::new(),
            };
            for peer in RIGHT.map(NodeId) {
                assert!(slow.hear(peer, Gossip::Heartbeat(heartbeat.clone()), own_ms));
            }
            slow.handle(Event::Tick { caught_up: true }, own_ms).send
        };
        for (ballot, true_ms) in [(&timely, C), (&late, C + 3000)] {
            tick(true_ms, true_ms - SLOW_MS);
            let gossip = Gossip::Submissions(ballot.bytes().to_vec());
            assert!(slow.hear(NodeId(6), gossip, true_ms - SLOW_MS));
        }
        let mut listed = Vec::new();
        for outgoing in tick(C + SLOW_MS, if is_mended { C + SLOW_MS } else { C }) {
            if let Gossip::Held(list) = outgoing.gossip {
                listed.extend(list.submissions);
            }
        }
        assert_eq!(listed, [timely.digest()]);
    }
}

/// One such message takes 81 checks of a signature, and relays and heartbeats must not wait behind those.
#[test]
fn consents_are_checked_on_a_thread_for_slow_work() {
    let consents = vec![Net::new(1).play.parties.consent(6, C + 1)];
    assert_eq!(Cost::of(&Gossip::Consents(consents).to_bytes()), Cost::Slow);
}

#[test]
fn a_list_in_another_servers_name_is_refused() {
    let net = Net::new(1);
    let (key, digests) = (Parties::node_key(NodeId(6)), vec![net.ballot(0, 0).digest()]);
    let list = HeldList::new(net.play.round(), NodeId(0), &key, C, digests);
    assert!(!net.node(1).hear(NodeId(6), Gossip::Held(list), net.now_ms));
}

#[test]
fn a_node_does_not_report_that_it_has_drained_while_a_relayed_ballot_is_unread() {
    let net = Net::new(1);
    let report_at = |node: u16, now_ms| {
        let sent = net.node(node).handle(Event::Tick { caught_up: true }, now_ms).send;
        sent.into_iter().find_map(|outgoing| match outgoing.gossip {
            Gossip::Report(report) => Some(report.drained),
            _ => None,
        })
    };
    let message = Gossip::Submissions(net.ballot(0, 0).bytes().to_vec()).to_bytes();
    assert!(net.node(1).handle(Event::Gossip { from: NodeId(0), message }, C).check_relays);
    assert_eq!(report_at(1, C + 2 * DELTA), Some(Drained::Own));
    assert_eq!(report_at(2, C + 2 * DELTA), Some(Drained::All));

    // However late it is checked, the ballot counts as held from its arrival.
    assert!(net.node(1).core.check_relays(net.node(1).now(C + 3 * DELTA)).is_some());
    assert_eq!(net.node(1).propose(C + 3 * DELTA).entries.len(), 1);
}

#[test]
fn a_peer_that_relays_a_forgery_is_ignored_for_a_while_and_no_other_is() {
    let net = Net::new(2);
    let (node, ballot) = (net.node(0), net.ballot(0, 0).bytes().to_vec());
    let is_queued = |from: u16, bytes: &[u8], steady_ms| {
        let message = Gossip::Submissions(bytes.to_vec()).to_bytes();
        let now = Now { clock_ms: net.now_ms, steady_ms, uptime_ms: 0 };
        let queued = node.core.handle(Event::Gossip { from: NodeId(from), message }, now);
        queued.save(node.disk.as_ref()).unwrap().check_relays
    };
    assert!(is_queued(6, &ballot[1..], 0));
    assert_eq!(node.core.check_relays(node.now(net.now_ms)).unwrap().liars, [NodeId(6)].into());
    assert!(!is_queued(6, &ballot, PENALTY_MS - 1) && is_queued(5, &ballot, 0));
    assert!(is_queued(6, &ballot, PENALTY_MS));
}

#[test]
fn a_forgery_in_a_bundle_is_not_admitted_with_its_neighbours() {
    let net = Net::new(3);
    let mut forged = net.ballot(2, 0).bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let forged = Submission::parse(net.play.round(), forged.into()).unwrap();
    let [first, second] = [0, 1].map(|member| net.ballot(member, 0));
    let admit = |bundle: &[&Submission]| net.node(0).core.admit_together(bundle, net.now_ms);
    assert_eq!(admit(&[&first, &forged]), [None, None]);
    assert_eq!(admit(&[&first, &second]), [Some(Admission::Accepted); 2]);
}

/// Both kinds of last moment: when a leader may still propose a ballot, and when it may only vote for one.
#[test]
fn a_different_ballot_for_each_node_at_the_last_moment_spoils_no_honest_leaders_block() {
    let mut net = Net::new(17);
    let accepted = net.ballot(16, 0);
    net.node(0).admit(&accepted, net.now_ms);
    net.run_until(C + DELTA, &HONEST);
    for (node, member) in HONEST.into_iter().zip(0..) {
        net.hand(6, node, &[net.ballot(member, 0)]);
        // Rivals: every node gets another ballot of one member.
        net.hand(7, node, &[net.ballot(17, node.into())]);
    }
    net.run_until(C + 2 * DELTA, &HONEST);
    for (node, member) in HONEST.into_iter().zip(8..) {
        net.hand(8, node, &[net.ballot(member, 0)]);
    }
    net.run_until(C + 4 * DELTA, &HONEST);
    assert!(net.run_to_seal(&HONEST) == 0 && net.is_input(&accepted));
}

#[test]
fn a_rival_that_liars_spread_first_does_not_hide_the_ballot_that_a_server_accepted() {
    let mut net = Net::new(1);
    let (rival, accepted) = (net.ballot(0, 0), net.ballot(0, 1));
    HONEST.into_iter().for_each(|node| net.hand(6, node, std::slice::from_ref(&rival)));
    assert_eq!(net.node(0).admit(&accepted, net.now_ms), Admission::Accepted);
    assert_eq!(net.node(0).admit(&net.ballot(0, 2), net.now_ms), Admission::Wait);
    net.run_until(C + 4 * DELTA, &HONEST);
    let block = net.block(C - 1, vec![accepted.bytes().clone()]);
    assert_eq!(net.approvals(&HONEST, &block), HONEST.len());
}

#[test]
fn nodes_that_were_away_vote_for_what_t_plus_1_servers_listed_even_if_those_have_gone() {
    let mut net = Net::new(1);
    let ballot = net.ballot(0, 0);
    net.node(0).admit(&ballot, net.now_ms);
    net.run_until(C + 2 * DELTA, &HONEST);
    let survivors = [3, 4, 5, 6, 7, 8, 9, 10];
    net.run_until(C + 5000, &survivors);
    assert!(net.run_to_seal(&survivors) == 0 && net.is_input(&ballot));
}

#[test]
fn what_was_held_in_time_survives_a_power_cut_everywhere_and_a_torn_write() {
    let mut net = Net::new(2);
    net.run_until(C - 1, &ALL);
    let ballots = [0, 1].map(|member| net.ballot(member, 0));
    ballots.iter().for_each(|ballot| _ = net.node(0).admit(ballot, net.now_ms));
    net.run_until(C + 100, &ALL);
    net.now_ms = C + 60_000;
    for _ in 0..2 {
        for node in ALL {
            net.disks[usize::from(node)].submissions.lock().extend([7; 100]);
            net.restart(node);
        }
        net.run_until(net.now_ms + 100, &ALL);
    }
    assert!(net.run_to_seal(&ALL) == 0 && ballots.iter().all(|ballot| net.is_input(ballot)));
}

#[test]
fn a_damaged_record_does_not_make_a_late_ballot_early() {
    let mut net = Net::new(1);
    net.run_until(C + 3 * DELTA, &HONEST);
    let late = net.ballot(0, 0);
    net.hand(6, 0, std::slice::from_ref(&late));
    net.run_until(C + 4 * DELTA, &HONEST);
    net.disks[0].submissions.lock()[..8].fill(0);
    net.restart(0);
    net.run_until(C + 5 * DELTA, &[0]);
    assert_eq!(net.approvals(&[0], &net.block(C - 1, vec![late.bytes().clone()])), 0);
}

#[test]
fn a_full_server_says_busy_and_a_hoard_does_not_crowd_out_what_it_accepted() {
    let block_len = MAX_BLOCK_BYTES / (Submission::len(Net::new(1).play.round()) + ENTRY_OVERHEAD);
    let mut net = Net::new(5 * block_len as u32);
    let members = (0..5 * block_len as u32 + 2).into_par_iter();
    let ballots: Vec<_> = members.map(|member| net.ballot(member, 0)).collect();
    let (hoard, honest) = ballots.split_at(3 * block_len + 1);
    let pooled = |net: &Net| ballots.iter().filter(|ballot| net.node(0).is_pooled(ballot)).count();
    net.hand(6, 0, hoard);
    assert_eq!(pooled(&net), 3 * block_len);

    let admit = |ballot| net.node(0).admit(ballot, C - 1000);
    let (accepted, over) = honest.split_at(2 * block_len);
    assert!(accepted.par_iter().all(|ballot| admit(ballot) == Admission::Accepted));
    assert_eq!(admit(&over[0]), Admission::Retry(Retry::Busy));
    // Two queues share each block.
    for _ in 0..5 {
        net.finalize(net.proposal(0));
        let counted = accepted.iter().filter(|ballot| net.is_input(ballot)).count();
        let inputs = net.node(0).snapshot().progress.inputs() as usize;
        assert!(counted == accepted.len() || 2 * counted >= inputs, "{counted} of {inputs}");
    }
    assert!(accepted.iter().all(|ballot| net.is_input(ballot)));

    // It has dropped a submission that it cannot tell from an honest server's, so it cannot say that all is in.
    net.finalize(net.proposal(0));
    let sent = net.node(0).handle(Event::Tick { caught_up: true }, C + 2 * DELTA).send;
    let report =
        Report { cutoff_ms: C, drained: Drained::Own, wants_extension: false, holds_back: false };
    assert_eq!(pooled(&net), 0);
    assert!(sent.iter().any(|it| matches!(it.gossip, Gossip::Report(sent) if sent == report)));
}
