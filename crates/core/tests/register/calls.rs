//! Calls and openings that a stored board may hold, and that no node votes for.

use std::sync::Arc;

use parmix_conformance::{Parties, Plan};
use parmix_core::ledger::{Admission, Retry};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Round,
    register::{Act, SignedAct, Standing, Subject},
};

use crate::net::{FOUR, Net};

/// Six servers approve a round, and seven must confirm its mix.
const STRICT: Plan = Plan { servers: 9, witnesses: 2, tolerate: 3, strict_secrecy: true, ..FOUR };

/// The organiser lists an id, with a file that nobody will ever see.
fn listing(net: &Net, id: Digest, follows: Option<Digest>) -> SignedAct {
    let subject = Subject::Round { follows: follows.map(RoundId) };
    Act::Propose { id, subject, len: 1, parts: vec![Digest::default()] }
        .sign(net.register.id(), &Parties::organiser_key())
}

/// Has the organiser list the round of the next call as a correction of `decoy`. Returns that call and its round.
fn forestall(net: &mut Net, series: Digest, decoy: Digest) -> (SignedAct, Arc<Round>) {
    let (call, mut after) = (net.call(series, net.now_ms, net.now_ms + 60_000), net.state());
    after.apply_act(&call).unwrap();
    let round = after.live_rounds().next().unwrap().clone();
    net.post(&listing(net, decoy, None));
    net.post(&listing(net, round.id().0, Some(decoy)));
    (call, round)
}

#[track_caller]
fn assert_kept_out(net: &Net, act: &SignedAct) {
    assert_eq!(net.admit(act), Admission::Retry(Retry::Early));
    assert!(!net.takes(vec![(net.register.id().0, vec![act.to_entry()])]));
}

#[test]
fn a_call_never_lists_an_id_again_and_the_chair_can_call_anew() {
    let mut net = Net::new(FOUR);
    let (series, decoy) = (net.sit(net.series_file()), Digest::of(b"decoy"));
    let (call, _) = forestall(&mut net, series, decoy);
    assert_kept_out(&net, &call);

    let round = net.called(series, 0);
    net.await_standing(&round, Standing::Open);
    net.post(&listing(&net, Digest::of(b"third"), Some(decoy)));
    assert_eq!(net.standing(&round), Standing::Open);
}

#[test]
fn a_stored_board_that_lists_an_id_twice_replays_and_keeps_its_open_vote() {
    let mut net = Net::new(FOUR);
    let (series, decoy) = (net.sit(net.series_file()), Digest::of(b"decoy"));
    let (call, round) = forestall(&mut net, series, decoy);
    let block = net.forge(net.now_ms, vec![(net.register.id().0, vec![call.to_entry()])]);
    for node in &net.nodes {
        node.core.finalize(&block, |_| net.now()).unwrap();
    }
    net.blocks.push(Arc::new(block));
    net.restart(0);
    net.await_standing(&round, Standing::Open);
    assert_kept_out(&net, &listing(&net, Digest::of(b"third"), Some(decoy)));
}

#[test]
fn a_strict_call_opens_with_the_approvals_of_six_servers() {
    let mut net = Net::new(STRICT);
    net.nodes.remove(8);
    let series = net.sit(net.series_file());
    let round = net.called(series, 0);
    net.await_standing(&round, Standing::Open);
}

#[test]
fn a_strict_round_opens_with_the_approvals_of_six_servers() {
    let mut net = Net::new(STRICT);
    let round = net.approved("A vote", 0, None);
    net.await_standing(&round, Standing::Open);
    assert_eq!(net.state().approvals(round.id().0).len(), 6);
}

#[test]
fn a_late_call_is_not_refused_while_its_block_may_yet_become_final() {
    let mut net = Net::new(FOUR);
    let series = net.sit(net.series_file());
    let call = net.call(series, net.now_ms, net.now_ms + 60_000);
    let block = net.forge(net.now_ms, vec![(net.register.id().0, vec![call.to_entry()])]);
    assert_eq!(net.votes_for(&block), 4);
    net.now_ms += 600_000;
    assert_eq!(net.first().act_decision(&call, net.now_ms), None);
    assert_kept_out(&net, &call);
    net.first().finalize(&block, |_| net.now()).unwrap();
    assert!(net.state().place_of(&call).is_some());
}

#[test]
fn a_call_waits_for_the_new_prekeys_of_a_restored_server() {
    let mut net = Net::new(FOUR);
    let series = net.sit(net.series_file());
    net.offers_prekeys = false;
    net.nodes[1].core.note_held_prekeys(Some(Vec::new()));
    let call = net.call(series, net.now_ms, net.now_ms + 60_000);
    assert_eq!(net.admit(&call), Admission::Accepted);
    net.gossip();
    assert_eq!(net.votes_for(&net.proposal(0, net.now_ms)), net.nodes.len() - 1);
    assert!(net.proposal(1, net.now_ms).entries().is_empty());

    let new_key = crate::net::prekey(1, 1).box_key();
    drop(net.nodes[1].core.offer_prekeys(vec![new_key]));
    net.run_until(|net| net.state().live_rounds().next().is_some());
    let round = net.state().live_rounds().next().unwrap().clone();
    assert_eq!(round.manifest().servers[1].box_key, Some(new_key));
    net.await_standing(&round, Standing::Open);
}
