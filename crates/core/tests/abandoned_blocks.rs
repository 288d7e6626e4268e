//! A node votes for blocks that may never become final and hears from liars, and must believe nothing because of them.

#![allow(clippy::unwrap_used, reason = "this is test code")]

mod support;

use parmix_conformance::{Parties, Plan, Play, TIMES};
use parmix_core::gossip::Gossip;
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::chain::{NodeId, Verdict};
use parmix_protocol::{Signed, Statement, Submission};
use support::Node;

fn catch_up(node: &Node, play: &Play) {
    for block in play.blocks.iter().skip(node.snapshot().height as usize) {
        node.finalize(block).unwrap();
    }
}

fn node_after(play: &Play) -> Node {
    let node = Node::new(play, ServerId(0).into());
    catch_up(&node, play);
    node
}

fn vote_on_last_block(node: &Node, play: &Play) -> Verdict {
    node.vote(play.blocks.last().unwrap(), play.now_ms)
}

fn hears(node: &Node, submissions: &[Submission]) -> bool {
    let gossip =
        Gossip::Submissions(submissions.iter().flat_map(|it| it.bytes().to_vec()).collect());
    node.hear(ServerId(1).into(), gossip, 0)
}

#[test]
fn a_submission_under_a_key_that_never_became_final_is_neither_proposed_nor_voted_for() {
    let mut play = Play::new(Plan::SMALL);
    play.deal_from(0..4).at(TIMES.open_ms).post([]);
    let node = node_after(&play);

    // One more deal fixes the key. Server 4 leads, and proposes its own.
    let mut abandoned = play.clone();
    let deal = abandoned.deal_from([4]).blocks.pop().unwrap().entries()[0].clone();
    let stale = abandoned.make_keys().submission(0, 0);
    abandoned.post([deal, abandoned.says(4, abandoned.announcement()), stale.clone()]);
    assert_eq!(vote_on_last_block(&node, &abandoned), Verdict::Accept);

    catch_up(&node, play.deal_from([5]).make_keys().open());
    let proposed = node.propose(play.now_ms).entries;
    let verdict = vote_on_last_block(&node, play.post([stale]));
    assert_eq!((proposed.len(), verdict), (0, Verdict::Reject));
}

#[test]
fn a_submission_under_the_final_key_outlives_its_abandoned_block() {
    let mut play = Play::new(Plan::SMALL);
    let node = node_after(play.open());
    let submission = play.submission(0, 0);
    assert_eq!(vote_on_last_block(&node, play.post([submission.clone()])), Verdict::Accept);
    assert_eq!(node.propose(play.now_ms).entries, [submission]);
}

#[test]
fn no_forgery_is_pooled_with_the_true_submissions_that_a_peer_sends_beside_it() {
    let mut play = Play::new(Plan::SMALL);
    play.open();
    let parse = |bytes| Submission::parse(play.round(), bytes).unwrap();
    let signed = |member, body: &[u8]| {
        let key = Parties::member_key(MemberId(member));
        parse(Submission::sign(play.round().id(), MemberId(member), &key, body))
    };
    let [first, second] = [0, 1].map(|member| parse(play.submission(member, 0)));
    // A copy under a member who has another in the same message, and under one who has not.
    for forged in [signed(1, first.body()), signed(2, first.body())] {
        for at in 0..=2 {
            let (node, mut sent) = (node_after(&play), vec![first.clone(), second.clone()]);
            sent.insert(at, forged.clone());
            let is_skipped = forged.member() == second.member() && at == 2;
            assert_eq!(hears(&node, &sent), is_skipped);
            assert!(!node.is_pooled(&forged));
            assert!(hears(&node, &[first.clone(), second.clone()]));
            assert!(node.is_pooled(&first) && node.is_pooled(&second));
        }
    }
}

#[test]
fn a_server_takes_no_forgery_from_a_quorum_of_witnesses() {
    let mut play = Play::new(Plan { strict_secrecy: true, witnesses: 9, ..Plan::SMALL });
    let victim = Submission::parse(play.clone().round(), play.open().submission(0, 0)).unwrap();
    let (round, accomplice) = (play.round().id(), MemberId(1));
    let copy = Submission::sign(round, accomplice, &Parties::member_key(accomplice), victim.body());
    assert!(node_after(&play).finalize(play.post([copy]).blocks.last().unwrap()).is_err());

    play.blocks.pop();
    let witness = Parties::node_key(NodeId(8));
    let forged = Signed::new(round, ServerId(3), &witness, play.mix().confirmation()).to_entry();
    assert!(node_after(&play).finalize(play.post([forged]).blocks.last().unwrap()).is_err());
}

#[test]
fn a_forged_abort_is_not_said_to_be_signed_by_the_server_that_it_names() {
    let mut play = Play::new(Plan::SMALL);
    let (round, abort) = (play.mix().round().id(), Statement::Abort("forged".into()));
    let complaint = |entry| {
        let block = play.clone().post([entry]).blocks.pop().unwrap();
        play.state().apply(&block).unwrap_err().to_string()
    };
    assert!(complaint(play.says(3, abort.clone())).contains("signed by server 3"));
    let forged = Signed::new(round, ServerId(3), &Parties::node_key(NodeId(4)), abort).to_entry();
    assert!(!complaint(forged).contains("signed by"));
}
