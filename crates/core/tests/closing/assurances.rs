//! What a server gathers for a page, so that the page need not ask T + 1.

use parmix_conformance::{Home, Parties, Plan};
use parmix_core::{Effects, Event, gossip::Gossip};
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{
    Assurance, Signed,
    assurance::{HANDED_OUT_MS, hash_of},
    chain::NodeId,
};

use crate::net::{ALL, LIARS, Net};

const ROOT: Digest = Digest([7; 32]);

fn running() -> Net {
    let mut net = Net::of(Plan { home: Home::Register, ..Plan::nine(20) });
    net.run_until(net.now_ms + 100, &ALL);
    net
}

fn challenge(net: &Net, root: Digest) -> Option<Effects> {
    net.node(0).core.challenge(root, net.node(0).now(net.now_ms))
}

fn tell(net: &Net, from: u16, to: u16, gossip: &Gossip) -> Effects {
    let message = gossip.to_bytes();
    net.node(to).handle(Event::Gossip { from: NodeId(from), message }, net.now_ms)
}

/// What `node` sends to server 0 for its challenge.
fn answer(net: &Net, node: u16, root: Digest) -> Option<Gossip> {
    let sent = tell(net, 0, node, &Gossip::Challenge(root)).send.pop()?;
    assert_eq!(sent.to, Some(NodeId(0)));
    Some(sent.gossip)
}

/// The signers, if this makes server 0's assurances enough.
fn completes(net: &Net, from: u16, gossip: &Gossip) -> Option<Vec<u16>> {
    let all = tell(net, from, 0, gossip).assured?;
    assert!(all.iter().all(|it| it.check(net.play.round()).is_ok() && it.body.challenge == ROOT));
    Some(all.iter().map(|signed| signed.server.0).collect())
}

fn signed(net: &Net, server: u16, key_of: u16, body: Assurance) -> Gossip {
    let (round, key) = (net.play.round().id(), Parties::node_key(NodeId(key_of)));
    Gossip::Assurance(Signed::new(round, ServerId(server), &key, body))
}

#[test]
fn the_first_t_others_to_answer_a_challenge_are_enough_and_none_counts_twice() {
    let net = running();
    assert!(challenge(&net, ROOT).unwrap().assured.is_none());
    let heard = [5, 5, 2, 3, 4].map(|it| completes(&net, it, &answer(&net, it, ROOT).unwrap()));
    assert_eq!(heard, [None, None, None, Some(vec![0, 2, 3, 5]), None]);
}

#[test]
fn liars_cannot_spoil_what_an_honest_server_hands_out() {
    let net = running();
    let _ = challenge(&net, ROOT);
    for server in [1, 2] {
        assert_eq!(completes(&net, server, &answer(&net, server, ROOT).unwrap()), None);
    }
    let true_one = Assurance { at_ms: net.now_ms, withdrawn: hash_of([], None), challenge: ROOT };
    let lies = [
        Assurance { at_ms: net.now_ms + HANDED_OUT_MS + 1, ..true_one },
        Assurance { at_ms: 0, ..true_one },
        Assurance { withdrawn: Digest::of(b"Bo"), ..true_one },
        Assurance { challenge: Digest::of(b"an earlier one"), ..true_one },
    ];
    for (liar, lie) in LIARS.into_iter().cycle().zip(lies) {
        assert_eq!(completes(&net, liar, &signed(&net, liar, liar, lie)), None);
    }
    for (from, server, key_of) in [(6, 5, 5), (6, 6, 7), (9, 9, 9)] {
        let effects = tell(&net, from, 0, &signed(&net, server, key_of, true_one));
        assert!(effects.assured.is_none() && effects.liars.contains(&NodeId(from)));
    }
    assert_eq!(completes(&net, 5, &answer(&net, 5, ROOT).unwrap()), Some(vec![0, 1, 2, 5]));
}

#[test]
fn none_is_given_by_a_witness_by_a_server_that_is_behind_or_after_the_seal() {
    let mut net = running();
    assert_eq!([1, 9].map(|node| answer(&net, node, ROOT).is_some()), [true, false]);
    net.sent_by(1, false);
    assert!(answer(&net, 1, ROOT).is_none());
    net.run_to_seal(&ALL);
    assert!(answer(&net, 1, ROOT).is_none() && challenge(&net, ROOT).is_none());
}
