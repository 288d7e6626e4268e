//! How issuers' changes meet the pool and the cutoff.

use bytes::Bytes;
use parmix_conformance::{Parties, Plan};
use parmix_core::{
    gossip::Gossip,
    ledger::{Admission, Decision, Retry},
};
use parmix_crypto::MemberId;
use parmix_protocol::{
    Action, Reason, SignedChange, Submission,
    chain::{NodeId, Verdict, Work},
};

use crate::net::{ALL, C, CLOSE, HONEST, Net, TAU};

impl Net {
    fn reissue(&self, member: u32) -> SignedChange {
        SignedChange::parse(&self.play.parties.issue(member, 0, 0)).unwrap()
    }

    /// A ballot under the key that [`Net::reissue`] gives.
    fn new_ballot(&self, member: u32) -> Submission {
        Submission::parse(self.play.round(), self.play.submission_at(member, 1, &[1])).unwrap()
    }

    pub fn post(&mut self, entry: Bytes) {
        self.finalize(self.block(self.now_ms.min(C - 1), vec![entry]));
    }
}

#[test]
fn a_change_that_one_server_accepted_is_proposed_by_any_leader_and_shuts_the_old_ballot_out() {
    let mut net = Net::new(1);
    let (change, old, new) = (net.reissue(0), net.ballot(0, 0), net.new_ballot(0));
    assert_eq!(net.node(0).admit(&new, net.now_ms), Admission::Retry(Retry::Early));
    assert_eq!(net.node(0).admit(&change, net.now_ms), Admission::Accepted);
    net.run_until(net.now_ms + 50, &HONEST);
    assert!(net.node(10).core.work(&[], net.now_ms).is_waiting() && net.view(10, &HONEST));

    assert!(matches!(
        net.node(1).admit(&change, net.now_ms),
        Admission::Decided(Decision::Input(_))
    ));
    let refused = Admission::Decided(Decision::Refused(Reason::Replaced));
    assert_eq!(net.node(1).admit(&old, net.now_ms), refused);
    assert_eq!(net.node(1).admit(&new, net.now_ms), Admission::Accepted);
    assert!(net.run_to_seal(&HONEST) == 0 && net.is_input(&new));
}

#[test]
fn an_honest_leader_lets_a_waiting_ballot_beat_a_change() {
    let mut net = Net::new(1);
    let (change, ballot) = (net.reissue(0), net.ballot(0, 0));
    net.node(0).admit(&change, net.now_ms);
    net.node(0).admit(&ballot, net.now_ms);
    assert!(net.view(0, &HONEST) && net.is_input(&ballot));
    let refused = Some(Decision::Refused(Reason::AlreadySubmitted));
    assert_eq!(net.node(0).change_decision(&change), refused);
}

#[test]
fn a_replaced_ballot_makes_room_for_the_new_one_at_once() {
    let mut net = Net::new(1);
    let (old, new) = (net.ballot(0, 0), net.new_ballot(0));
    net.node(0).admit(&old, net.now_ms);
    net.run_until(C - 100, &HONEST);
    net.post(net.reissue(0).to_entry());
    assert_eq!(net.node(0).admit(&new, net.now_ms), Admission::Accepted);
    net.run_until(C - 50, &HONEST);
    assert!(net.view(9, &HONEST) && net.is_input(&new));
}

#[test]
fn the_seal_does_not_wait_for_a_timely_ballot_that_is_revoked() {
    let mut net = Net::well_until(CLOSE);
    let ballot = net.ballot(0, 0);
    (0..6).for_each(|server| _ = net.node(server).admit(&ballot, net.now_ms));
    net.run_until(C + TAU / 2, &HONEST);
    net.post(net.play.parties.revoke(0, 0, 0));
    assert!(net.run_to_seal(&HONEST) == 0 && net.now_ms < C + TAU);
    assert_eq!(net.node(0).decision(&ballot), Some(Decision::Refused(Reason::Revoked)));
}

/// Only server 0 knows that the change is final when it accepts the ballot, and it never leads.
#[test]
fn a_ballot_relayed_ahead_of_its_change_is_no_lie_and_is_relayed_again_within_a_second() {
    let mut net = Net::well_until(CLOSE);
    let (ballot, block) = (net.new_ballot(0), net.block(CLOSE, vec![net.reissue(0).to_entry()]));
    net.node(0).finalize(&block).unwrap();
    assert_eq!(net.node(0).admit(&ballot, net.now_ms), Admission::Accepted);
    net.run_until(CLOSE + 100, &ALL);

    ALL[1..].iter().for_each(|&node| drop(net.node(node).finalize(&block).unwrap()));
    net.play.blocks.push(block);
    net.run_until(CLOSE + 1000, &ALL);
    assert!(net.view(1, &ALL[1..]) && net.is_input(&ballot));
}

#[test]
fn junk_from_the_future_is_never_proposed_and_does_not_delay_the_seal() {
    let mut net = Net::well_until(CLOSE);
    let (never, ballot) = (net.new_ballot(1), net.new_ballot(0));
    let forged = [&ballot.bytes()[..ballot.bytes().len() - 1], &[0xff]].concat();
    let forged = Submission::parse(net.play.round(), forged.into()).unwrap();
    for node in HONEST {
        net.hand(6, node, &[never.clone(), forged.clone()]);
        net.node(node).admit(&never, net.now_ms);
    }
    net.post(net.reissue(0).to_entry());
    assert!(net.run_to_seal(&HONEST) == 0 && net.now_ms < C + 200);
    assert_eq!(net.node(0).snapshot().progress.inputs(), 0);
}

/// The abandoned block gives the slot a key of the thief's, at the version that the member's key then gets.
#[test]
fn a_ballot_under_a_key_that_never_became_final_is_not_kept() {
    let mut net = Net::new(1);
    let (round, thief) = (net.play.round().clone(), Parties::member_key(MemberId(3)));
    let rival = net.play.parties.change(0, 0, 0, Action::Issue(thief.public()), 0);
    let stolen =
        Submission::sign_with(round.id(), MemberId(0), &[(1, thief)], net.ballot(0, 0).body());
    let abandoned = net.block(net.now_ms, vec![rival, stolen.clone()]);
    assert_eq!(net.verdict(1, &abandoned), Verdict::Accept);

    net.post(net.reissue(0).to_entry());
    assert_eq!(net.verdict(1, &net.block(net.now_ms, vec![stolen])), Verdict::Reject);
    assert!(net.proposal(1).entries().is_empty());
}

#[test]
fn changes_end_at_the_cutoff_although_blocks_are_still_dated_before_it() {
    let mut net = Net::well_until(CLOSE);
    net.shed(0..9);
    let (waiting, late) = (net.reissue(0), net.reissue(1));
    net.node(0).admit(&waiting, net.now_ms);
    net.run_until(C, &HONEST);
    assert_eq!(net.node(0).admit(&late, C), Admission::Accepted);
    assert_eq!(net.node(0).core.work(&[], C), Work::None);
    assert!(net.proposal(0).entries().is_empty());
    let block = net.block(C - 1, vec![waiting.to_entry()]);
    net.run_until(C + TAU, &HONEST);
    assert_eq!(net.approvals(&HONEST, &block), HONEST.len());
    net.run_until(C + TAU + 1, &HONEST);
    assert_eq!(net.approvals(&HONEST, &block), 0);
    net.finalize(net.block(C, vec![]));
    for change in [waiting, late] {
        assert_eq!(net.node(0).change_decision(&change), Some(Decision::Refused(Reason::Closed)));
    }
}

#[test]
fn a_forged_change_gets_no_vote_and_its_relay_is_a_lie() {
    let net = Net::new(1);
    let forged = net.play.parties.change(0, 0, 0, Action::Revoke, 1);
    assert_eq!(net.approvals(&HONEST, &net.block(net.now_ms, vec![forged.clone()])), 0);
    let forged = SignedChange::parse(&forged).unwrap();
    assert!(!net.node(0).hear(NodeId(6), Gossip::Changes(vec![forged.clone()]), net.now_ms));
    let refused = Admission::Decided(Decision::Refused(Reason::BadSignature));
    assert_eq!(net.node(0).admit(&forged, net.now_ms), refused);
    assert!(net.proposal(0).entries().is_empty());
}

#[test]
fn one_issuers_flood_of_changes_crowds_out_neither_ballots_nor_the_other_issuer() {
    let net = Net::of(Plan { issuers: 2, reissues: 600, ..Plan::nine(600) });
    let revocation =
        |member, issuer| SignedChange::parse(&net.play.parties.revoke(member, issuer, 0)).unwrap();
    net.deliver(6, 0, Gossip::Changes((2..600).map(|member| revocation(member, 0)).collect()));
    assert_eq!(net.node(0).admit(&revocation(600, 0), net.now_ms), Admission::Retry(Retry::Busy));
    let (other, ballot) = (revocation(1, 1), net.ballot(0, 0));
    assert_eq!(net.node(0).admit(&other, net.now_ms), Admission::Accepted);
    assert_eq!(net.node(0).admit(&ballot, net.now_ms), Admission::Accepted);
    let block = net.proposal(0);
    assert!(
        block.entries().contains(&other.to_entry()) && block.entries().contains(ballot.bytes())
    );
    assert_eq!(block.entries().len(), 128 + 2);
}
