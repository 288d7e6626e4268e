//! Which submissions get in after the cutoff.

use std::sync::Arc;

use parmix_conformance::Plan;
use parmix_core::{
    Event, Now, PENALTY_MS,
    gossip::{Cost, Gossip},
    ledger::{Admission, Decision, Given, Quotas, Retry},
};
use parmix_protocol::{
    Reason, Submission,
    chain::{BASE_BLOCK_BYTES, Block, ENTRY_OVERHEAD, NodeId, Verdict, Work},
};
use rayon::prelude::*;

use crate::net::{ALL, ALLOWANCE, C, CLOSE, G, HONEST, LIARS, MIDDLE, Net, TAU};

#[test]
fn no_node_votes_for_a_ballot_after_the_tolerance_whenever_it_came_and_however_its_block_is_dated()
{
    let mut net = Net::new(2);
    let [timely, late] = [0, 1].map(|member| net.ballot(member, 0));
    net.node(0).admit(&timely, net.now_ms);
    net.run_until(C + TAU, &HONEST);
    let blocks = [&timely, &late].map(|ballot| net.block(C - 1, vec![ballot.bytes().clone()]));
    assert_eq!(net.approvals(&HONEST, &blocks[0]), HONEST.len());
    net.run_until(C + TAU + 1, &HONEST);
    for (liar, node) in LIARS.into_iter().flat_map(|liar| HONEST.map(|node| (liar, node))) {
        net.hand(liar, node, std::slice::from_ref(&late));
    }
    assert!(blocks.iter().all(|block| net.approvals(&HONEST, block) == 0));
    assert!(net.run_to_seal(&HONEST) == 0 && !net.is_input(&late));
}

/// A quorum without the liars needs five honest nodes.
#[test]
fn three_liars_and_four_slow_clocks_get_no_late_ballot_in() {
    let mut net = Net::new(1);
    net.skews_ms[..4].fill(-4000);
    net.run_until(C + TAU + 1, &HONEST);
    let block = net.block(C - 1, vec![net.ballot(0, 0).bytes().clone()]);
    assert_eq!(net.approvals(&HONEST, &block), 4);
}

/// The ballot's block has a quorum's votes, and is made final by a later one.
#[test]
fn a_block_that_was_approved_in_time_can_be_built_on_long_after_the_tolerance() {
    let mut net = Net::well_until(CLOSE);
    let ballot = net.ballot(0, 0);
    (0..6).for_each(|server| _ = net.node(server).admit(&ballot, net.now_ms));
    net.run_until(C - 1, &HONEST);
    let pending = [std::sync::Arc::new(net.proposal(0))];
    net.run_until(C + TAU + 500, &HONEST);
    let (leader, header) = (net.node(1), pending[0].header());
    let next = leader.core.propose(&pending, net.now_ms).save(leader.disk.as_ref()).unwrap();
    let next = Block::new(header.height + 1, pending[0].digest(), next.time_ms, next.entries);
    for voter in HONEST.map(|node| net.node(node)) {
        let verdict = voter.core.vote(&pending, &next, net.now_ms).save(voter.disk.as_ref());
        assert_eq!(verdict.unwrap(), Verdict::Accept);
    }
    net.finalize(Block::clone(&pending[0]));
    net.finalize(next);
    assert!(net.is_input(&ballot) && !net.is_sealed());
    assert!(net.run_to_seal(&HONEST) == 0 && net.cutoff_on_board() == C);
}

#[test]
fn a_late_ballot_waits_for_the_seal_or_an_extension_and_is_no_work_meanwhile() {
    for is_extended in [false, true] {
        let mut net = Net::well_until(MIDDLE);
        net.shed(0..9);
        net.run_until(C + TAU + 1, &HONEST);
        let late = net.ballot(0, 0);
        assert_eq!(net.node(0).admit(&late, net.now_ms), Admission::Accepted);
        net.run_until(net.now_ms + 100, &HONEST);
        for node in HONEST {
            assert_eq!(net.node(node).core.work(&[], net.now_ms), Work::None);
            assert!(net.proposal(node).entries().is_empty());
        }
        if is_extended {
            net.run_until(C + 2500, &HONEST);
            // One block has both the extension and the ballot.
            assert!(net.view(9, &HONEST) && net.is_input(&late));
        } else {
            net.finalize(net.block(C, vec![]));
            assert_eq!(net.node(0).decision(&late), Some(Decision::Refused(Reason::Closed)));
        }
    }
}

/// Server 0 never leads, its first relay and the next are lost, and liars have spread a rival that they never propose.
#[test]
fn a_ballot_that_only_one_server_has_reaches_every_leader_in_a_quarter_of_the_period() {
    let mut net = Net::well_until(MIDDLE - 1);
    let ballot = net.ballot(0, 0);
    net.node(0).admit(&ballot, net.now_ms);
    net.run_apart_until(MIDDLE + 700, &[&[0], &ALL[1..]]);
    assert!(!net.node(1).is_pooled(&ballot));
    HONEST.into_iter().for_each(|node| net.hand(6, node, &[net.ballot(0, 1)]));
    net.run_until(MIDDLE + G / 8, &HONEST);
    assert!(HONEST.into_iter().all(|node| net.node(node).is_pooled(&ballot)));
}

/// One such message takes 81 checks of a signature, and relays and heartbeats must not wait behind those.
#[test]
fn consents_are_checked_on_a_thread_for_slow_work() {
    let consents = vec![Net::new(1).play.parties.consent(6, C + 1)];
    assert_eq!(Cost::of(&Gossip::Consents(consents).to_bytes()), Cost::Slow);
}

#[test]
fn a_members_ballot_shares_the_check_of_relays_and_a_forgery_on_either_side_blames_only_its_sender()
{
    for (forged_by_member, forged_by_peer) in [(false, false), (true, false), (false, true)] {
        let net = Net::new(30);
        let ballot = |member: u32, is_forged: bool| {
            let mut bytes = net.ballot(member, 0).bytes().to_vec();
            *bytes.last_mut().unwrap() ^= u8::from(is_forged);
            Submission::parse(net.play.round(), bytes.into()).unwrap()
        };
        let (node, now) = (net.node(0), net.node(0).now(net.now_ms));
        for (peer, members, is_forged) in [(5, 0..10, false), (6, 10..20, forged_by_peer)] {
            let bytes = members.flat_map(|member| ballot(member, is_forged).bytes().to_vec());
            let message = Gossip::Submissions(bytes.collect()).to_bytes();
            let queued = node.core.handle(Event::Gossip { from: NodeId(peer), message }, now);
            assert!(queued.save(node.disk.as_ref()).unwrap().check_relays);
        }
        let mut given = [ballot(20, false), ballot(21, forged_by_member)].map(|submission| Given {
            submission,
            arrived_ms: net.now_ms,
            admission: None,
        });
        let liars = node.core.check_relays_with(&mut given, now).unwrap().liars;

        assert_eq!(liars, forged_by_peer.then_some(NodeId(6)).into_iter().collect());
        assert!(node.is_pooled(&ballot(0, false)));
        let is_clean = !forged_by_member && !forged_by_peer;
        for Given { submission, admission, .. } in given {
            assert_eq!(admission, is_clean.then_some(Admission::Accepted));
            assert_eq!(node.is_pooled(&submission), is_clean);
        }
    }
}

/// A block is tried once, and what it does is kept.
#[test]
fn a_block_that_was_valid_after_its_parent_is_refused_after_any_other() {
    let mut net = Net::new(3);
    let block_of =
        |net: &Net, member| net.block(net.now_ms, vec![net.ballot(member, 0).bytes().clone()]);
    let (first, rival) = (Arc::new(block_of(&net, 0)), Arc::new(block_of(&net, 1)));
    let after_first = |member, attempt| {
        let entries = vec![net.ballot(member, attempt).bytes().clone()];
        Block::new(first.header().height + 1, first.digest(), net.now_ms, entries)
    };
    let (second, second_vote) = (after_first(1, 0), after_first(0, 1));
    let vote = |net: &Net, pending: &Arc<Block>, block: &Block| {
        let node = net.node(0);
        let pending = std::slice::from_ref(pending);
        node.core.vote(pending, block, net.now_ms).save(node.disk.as_ref()).unwrap()
    };
    assert_eq!(vote(&net, &first, &second_vote), Verdict::Reject);
    assert_eq!(vote(&net, &first, &second), Verdict::Accept);
    assert_eq!(vote(&net, &rival, &second), Verdict::Reject);
    net.finalize(Block::clone(&rival));
    assert_eq!(vote(&net, &first, &second), Verdict::Reject);
    assert!(net.node(0).finalize(&second).is_err());
}

#[test]
fn a_peer_that_relays_a_forgery_is_ignored_for_a_while_and_no_other_is() {
    let net = Net::new(2);
    let (node, ballot) = (net.node(0), net.ballot(0, 0).bytes().to_vec());
    let is_queued = |from: u16, bytes: &[u8], steady_ms| {
        let message = Gossip::Submissions(bytes.to_vec()).to_bytes();
        let now = Now::from_ms(net.now_ms, steady_ms, 0);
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

/// Each moment is the last for something: the first half, proposing, and voting.
#[test]
fn a_different_ballot_for_each_node_at_the_last_moment_spoils_no_honest_leaders_block() {
    for moment_ms in [MIDDLE - 1, C - 1, C + TAU] {
        let mut net = Net::well_until(CLOSE);
        let accepted = net.ballot(16, 0);
        net.node(0).admit(&accepted, net.now_ms);
        net.lead_until(CLOSE + 200, &HONEST);
        net.run_until(moment_ms, &HONEST);
        for (node, member) in HONEST.into_iter().zip(0..) {
            net.hand(6, node, &[net.ballot(member, 0)]);
            // Rivals: every node gets another ballot of one member.
            net.hand(7, node, &[net.ballot(17, node.into())]);
        }
        assert!(net.run_to_seal(&HONEST) == 0 && net.is_input(&accepted));
        assert!(net.now_ms <= moment_ms.max(C) + 200 && net.cutoff_on_board() == C);
    }
}

#[test]
fn a_rival_that_liars_spread_first_does_not_hide_the_ballot_that_a_server_accepted() {
    let mut net = Net::new(1);
    let (rival, accepted) = (net.ballot(0, 0), net.ballot(0, 1));
    HONEST.into_iter().for_each(|node| net.hand(6, node, std::slice::from_ref(&rival)));
    assert_eq!(net.node(0).admit(&accepted, net.now_ms), Admission::Accepted);
    assert_eq!(net.node(0).admit(&net.ballot(0, 2), net.now_ms), Admission::Wait);
    net.run_until(C + TAU, &HONEST);
    let block = net.block(C - 1, vec![accepted.bytes().clone()]);
    assert_eq!(net.approvals(&HONEST, &block), HONEST.len());
}

#[test]
fn a_full_server_says_busy_and_a_hoard_does_not_crowd_out_what_it_accepted() {
    let Quotas { own, peer } = Quotas::of(Net::new(1).play.round());
    let len = Submission::len(Net::new(1).play.round());
    assert_eq!([own, peer], [4 << 20, 6 << 20].map(|bytes| bytes / len));
    let block_len = BASE_BLOCK_BYTES / (Submission::len(Net::new(1).play.round()) + ENTRY_OVERHEAD);
    let mut net = Net::new((own + peer) as u32);
    let members = (0..(own + peer) as u32 + 2).into_par_iter();
    let ballots: Vec<_> = members.map(|member| net.ballot(member, 0)).collect();
    let (hoard, honest) = ballots.split_at(peer + 1);
    let pooled = |net: &Net| ballots.iter().filter(|ballot| net.node(0).is_pooled(ballot)).count();
    net.hand(6, 0, hoard);
    assert_eq!(pooled(&net), peer);

    let admit = |ballot| net.node(0).admit(ballot, C - 1000);
    let (accepted, over) = honest.split_at(own);
    assert!(accepted.par_iter().all(|ballot| admit(ballot) == Admission::Accepted));
    assert_eq!(admit(&over[0]), Admission::Retry(Retry::Busy));
    // Two queues share each block.
    for _ in 0..(own + peer).div_ceil(block_len) {
        net.finalize(net.proposal(0));
        let counted = accepted.iter().filter(|ballot| net.is_input(ballot)).count();
        let inputs = net.node(0).snapshot().progress.inputs() as usize;
        assert!(counted == accepted.len() || 2 * counted >= inputs, "{counted} of {inputs}");
    }
    assert!(accepted.iter().all(|ballot| net.is_input(ballot)));
}

/// A limit by design (docs/known-issues.md): no pool is stored, so only its client can bring such a ballot back.
#[test]
fn a_power_cut_drops_a_ballot_without_a_receipt_and_only_an_allowance_lets_it_be_sent_again() {
    for (auto_extend_ms, is_sent_again) in [(0, true), (ALLOWANCE, false), (ALLOWANCE, true)] {
        let mut net = Net::of(Plan { auto_extend_ms, ..Plan::nine(20) });
        net.run_until(CLOSE, &ALL);
        let ballot = net.ballot(0, 0);
        assert_eq!(net.node(0).admit(&ballot, CLOSE), Admission::Accepted);
        net.run_until(CLOSE + 100, &ALL);
        net.run_until(C + 2 * TAU, &[]);
        ALL.into_iter().for_each(|node| net.restart(node));
        if is_sent_again {
            net.node(0).admit(&ballot, net.now_ms);
        }
        net.run_to_seal(&ALL);
        assert_eq!(net.is_input(&ballot), auto_extend_ms > 0 && is_sent_again);
    }
}
