//! What a server hands a page, so that the page need not ask T + 1.

use parmix_conformance::{Home, Parties, Plan};
use parmix_core::gossip::Gossip;
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{
    Assurance, Signed,
    assurance::{HANDED_OUT_MS, hash_of},
    chain::NodeId,
    presence::SMALL_ROLL,
};

use crate::net::{ALL, HONEST, LIARS, Net};

fn large() -> Net {
    Net::of(Plan { home: Home::Register, late_members: SMALL_ROLL, ..Plan::nine(20) })
}

/// The servers whose assurances server 0 would hand out.
fn handed_out(net: &Net) -> Option<Vec<u16>> {
    let core = &net.node(0).core;
    let all = core.assurances(&core.ledger().snapshot().progress, net.now_ms)?;
    assert!(all.iter().all(|signed| signed.check(net.play.round()).is_ok()));
    Some(all.iter().map(|signed| signed.server.0).collect())
}

fn signed(net: &Net, server: u16, at_ms: u64, withdrawn: Digest) -> Gossip {
    let (round, key) = (net.play.round().id(), Parties::node_key(NodeId(server)));
    Gossip::Assurance(Signed::new(round, ServerId(server), &key, Assurance { at_ms, withdrawn }))
}

#[test]
fn honest_servers_alone_give_enough_and_none_outlasts_its_seconds() {
    let mut net = large();
    assert_eq!(handed_out(&net), None);
    net.run_until(net.now_ms + 500, &HONEST);
    assert_eq!(handed_out(&net), Some(vec![0, 1, 2, 3]));
    net.run_until(net.now_ms + HANDED_OUT_MS + 500, &[0, 1, 2]);
    assert_eq!(handed_out(&net), None);
}

#[test]
fn liars_cannot_spoil_what_an_honest_server_hands_out() {
    let mut net = large();
    net.run_until(net.now_ms + 500, &[0, 1, 2]);
    let (now_ms, nobody) = (net.now_ms, hash_of([]));
    let lies = [(now_ms + HANDED_OUT_MS + 1, nobody), (0, nobody), (now_ms, Digest::of(b"Bo"))];
    for (liar, (at_ms, withdrawn)) in LIARS.into_iter().zip(lies) {
        net.deliver(liar, 0, signed(&net, liar, at_ms, withdrawn));
    }
    assert_eq!(handed_out(&net), None);
    net.deliver(5, 0, signed(&net, 5, now_ms, nobody));
    for (from, signer) in [(6, 5), (9, 9)] {
        assert!(!net.node(0).hear(NodeId(from), signed(&net, signer, 0, nobody), now_ms));
    }
    assert_eq!(handed_out(&net), Some(vec![0, 1, 2, 5]));
}

#[test]
fn none_is_given_on_a_small_roll_by_a_server_that_is_behind_or_after_the_seal() {
    let gives = |net: &mut Net, caught_up| {
        net.now_ms += HANDED_OUT_MS;
        net.sent_by(0, caught_up).iter().any(|sent| matches!(sent.gossip, Gossip::Assurance(_)))
    };
    assert!(!gives(&mut Net::of(Plan { home: Home::Register, ..Plan::nine(20) }), true));
    let mut net = large();
    assert_eq!([gives(&mut net, false), gives(&mut net, true)], [false, true]);
    net.run_to_seal(&ALL);
    assert!(!gives(&mut net, true));
}
