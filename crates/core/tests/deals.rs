//! Deals are the only large statements, and must not fill thin links.

#![allow(clippy::unwrap_used, reason = "this is test code")]

mod support;

use std::time::Duration;

use bytes::Bytes;
use parmix_conformance::{Plan, Play};
use parmix_core::{Now, gossip::Gossip, job::Job, peers::Contact};
use parmix_crypto::Digest;
use parmix_protocol::{Signed, Statement, chain::NodeId};
use support::Node;

/// A server's node before any block, the deal that it will make, and that deal as an entry.
fn dealer() -> (Node, Signed<Statement>, Bytes) {
    let mut play = Play::new(Plan::nine(81));
    let entry = play.open().blocks.iter().flat_map(|block| block.entries()).next().unwrap().clone();
    let deal: Signed<Statement> = borsh::from_slice(entry.get(1..).unwrap()).unwrap();
    (Node::new(&play, NodeId::from(deal.server)), deal, entry)
}

#[test]
fn a_block_need_only_name_a_deal_that_gossip_has_spread() {
    let (node, deal, entry) = dealer();
    let digests = [Digest::of(&entry)];
    assert_eq!(node.pooled(&digests), [None]);
    assert!(node.hear(NodeId::from(deal.server), Gossip::Statement(deal), 0));
    assert_eq!(node.pooled(&digests), [Some(entry)]);
}

#[test]
fn a_deal_that_waits_for_a_block_is_sent_again_ever_more_rarely() {
    let (node, deal, _) = dealer();
    let present = node.round().servers().collect();
    let contact = Contact { in_step: true, present, ..Contact::default() };
    let mut sent_ms = Vec::new();
    for steady_ms in (0..30_000).step_by(100) {
        let now = Now { steady: Duration::from_millis(steady_ms), ..node.now(0) };
        let assignments = node.core.plan(&contact, now);
        if !assignments.effects.statements.is_empty() {
            sent_ms.push(steady_ms);
        }
        for (job, _) in assignments.start {
            assert!(matches!(job, Job::Deal { .. }));
            node.core.finished(job, Ok(vec![deal.body.clone()].into())).unwrap();
        }
    }
    let pauses_ms = Vec::from_iter(sent_ms.iter().zip(sent_ms.iter().skip(1)).map(|(a, b)| b - a));
    assert_eq!(pauses_ms, [500, 1000, 2000, 4000, 8000, 8000]);
}

#[test]
fn one_forgery_among_statements_that_are_checked_together_keeps_them_all_out() {
    let mut play = Play::new(Plan::nine(81));
    let entries = play.open().blocks.iter().flat_map(|block| block.entries());
    let entries = Vec::from_iter(entries.take(6).cloned());
    let parse = |entry: &Bytes| borsh::from_slice(entry.get(1..).unwrap()).unwrap();
    let deals: Vec<Signed<Statement>> = entries.iter().map(parse).collect();
    let digests = Vec::from_iter(entries.iter().map(|entry| Digest::of(entry)));
    let (node, sender) = (Node::new(&play, NodeId(8)), NodeId(0));
    for forged in 0..deals.len() {
        let mut deals = deals.clone();
        deals.get_mut(forged).unwrap().signature.0[32] ^= 1;
        assert!(!node.hear(sender, Gossip::Statements(deals), 0));
        assert!(node.pooled(&digests).iter().all(Option::is_none));
    }
    assert!(node.hear(sender, Gossip::Statements(deals), 0));
    assert!(node.pooled(&digests).iter().all(Option::is_some));
}
