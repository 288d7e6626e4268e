//! A register passes its roll to one successor, and members keep their codes.

use std::sync::Arc;

use parmix_conformance::Parties;
use parmix_core::ledger::{Admission, Retry};
use parmix_crypto::Digest;
use parmix_protocol::{
    Reason, Receipt, Round,
    chain::{self, Finality},
    manifest::Manifest,
    register::{
        Act, Previous, Register, RegisterFile, RegisterState, SignedAct, Standing, Subject,
        Succession,
    },
};

use crate::{
    marks::{abort, mark, marked_at_the_opening},
    net::{FOUR, Net},
    officers::refused,
    withdrawals::{correction, open_election, withdrawal},
};

/// A successor in which the first body has moved to `url`.
fn successor(net: &Net, url: &str) -> Arc<Register> {
    let (old, handover) = (&net.register, net.state().handover_digest());
    let previous = Some(Previous { register: old.id(), first: old.line(), handover });
    let mut file = RegisterFile { previous, ..old.file().clone() };
    file.servers[0].url = url.into();
    Arc::new(Register::new(file).unwrap())
}

fn agreement(net: &Net, server: u16, successor: &Register) -> SignedAct {
    let (digest, successor) = (successor.file().previous.unwrap().handover, successor.id());
    net.by_server(server, |server| Act::Handover { server, digest, successor })
}

fn agree(net: &mut Net, server: u16, successor: &Register) -> Receipt {
    net.post(&agreement(net, server, successor));
    let block = net.blocks.last().unwrap();
    let section = chain::split(block).unwrap().remove(0);
    let finality =
        Finality::of_section(block, &block.tree(), 0, net.parties.certify_block(block.header()));
    Receipt::new(&section.block, &section.block.tree(), 0, finality).unwrap()
}

#[test]
fn a_successor_keeps_every_change_and_the_old_register_takes_no_more() {
    let mut net = Net::new(FOUR);
    let (stale, made) = (successor(&net, "https://stale.example"), net.reissue(0, 0));
    net.change(&made);
    assert_eq!(net.admit(&agreement(&net, 0, &stale)), Admission::Retry(Retry::Early));
    let (new, other) =
        (successor(&net, "https://new.example"), successor(&net, "https://other.example"));
    let too_few = [0, 1].map(|server| agree(&mut net, server, &other));
    let receipts = [0, 1, 2].map(|server| agree(&mut net, server, &new));
    let succession = Succession {
        predecessor: net.register.file().to_bytes(),
        receipts: [&receipts[..], &too_few[..1]].concat(),
        handover: net.state().handover(),
    };
    assert_eq!(net.state().successor(), Some(new.id()));
    assert_eq!(net.state().places_of_handover().len(), 3);
    assert!(RegisterState::succeeding(other.clone(), &succession).is_err());
    let repeated =
        Succession { receipts: [too_few.clone(), too_few].concat(), ..succession.clone() };
    assert!(RegisterState::succeeding(other.clone(), &repeated).is_err());
    for file in [
        RegisterFile { roll: Digest::default(), ..new.file().clone() },
        RegisterFile {
            ends_ms: new.file().ends_ms + 1,
            begin_by_ms: new.file().ends_ms,
            ..new.file().clone()
        },
    ] {
        assert!(Register::new(file).unwrap().continues(&net.register).is_err());
    }

    let late = net.reissue(1, 0);
    assert_eq!(net.first().admit_change(&late), refused(Reason::HandedOver));
    assert_eq!(net.admit(&agreement(&net, 2, &other)), refused(Reason::HandedOver));
    assert_eq!(
        net.admit(&net.proposal_of(&net.round("Late", 0, None))[0]),
        refused(Reason::HandedOver)
    );

    let mut short = succession.clone();
    short.handover.changes.clear();
    assert!(RegisterState::succeeding(new.clone(), &short).is_err());
    net.move_to(RegisterState::succeeding(new.clone(), &succession).unwrap());
    assert_eq!(net.first().admit_change(&late), refused(Reason::OtherStage));
    assert_eq!(net.first().admit_change(&made), refused(Reason::RequestUsed));

    let manifest = Manifest {
        register: Some(new.id()),
        line: Some(new.line()),
        ..net.parties.round.manifest().clone()
    };
    net.parties = Parties { round: Arc::new(Round::new(manifest).unwrap()), ..net.parties };
    let round = net.approved("A vote", 0, None);
    net.await_standing(&round, Standing::Open);
    assert_eq!(
        (net.cast(&round, 0, 0), net.cast(&round, 0, 1)),
        (refused(Reason::Replaced), Admission::Accepted)
    );
    assert_eq!(
        net.admit(&agreement(&net, 0, &successor(&net, "https://third.example"))),
        Admission::Retry(Retry::Early)
    );
}

/// Passes the roll on, through the bytes that a node stores, and goes on with the successor.
pub fn change_bodies(net: &mut Net, url: &str) {
    let new = successor(net, url);
    let receipts = Vec::from_iter((0..3).map(|server| agree(net, server, &new)));
    let (predecessor, handover) = (net.register.file().to_bytes(), net.state().handover());
    let stored = borsh::to_vec(&Succession { predecessor, receipts, handover }).unwrap();
    net.move_to(
        RegisterState::succeeding(new.clone(), &borsh::from_slice(&stored).unwrap()).unwrap(),
    );
    let manifest = Manifest {
        register: Some(new.id()),
        line: Some(new.line()),
        ..net.parties.round.manifest().clone()
    };
    net.parties.round = Arc::new(Round::new(manifest).unwrap());
    net.run_until(|net| net.state().has_begun());
}

/// Proposes a round that follows one on an earlier register.
pub fn propose_rerun(net: &mut Net, round: &Round) {
    for mut act in net.proposal_of(round).into_iter().map(|act| act.body) {
        if let Act::Propose { subject, .. } = &mut act {
            *subject = Subject::Rerun { follows: round.manifest().follows.unwrap() };
        }
        net.post(&act.sign(net.register.id(), &Parties::organiser_key()));
    }
}

#[test]
fn marks_and_withdrawals_bind_a_rerun_two_handovers_later() {
    let (mut net, first) = open_election();
    mark(&mut net, &first, 8..10);
    net.post(&withdrawal(&net, &first, 2, 0));
    abort(&mut net, &first);
    change_bodies(&mut net, "https://second.example");
    let late = first.manifest().members;
    net.change(&net.stamped(net.parties.move_to((9, 0), late, 0, 1, 0)));
    change_bodies(&mut net, "https://third.example");

    let unchanged = net.round("Again", 0, Some(&first));
    propose_rerun(&mut net, &unchanged);
    assert_eq!(net.standing(&unchanged), Standing::Void);
    let rerun = correction(&mut net, &unchanged, |questions| _ = questions[2].options.remove(0));
    net.approve(rerun.id().0);
    assert_eq!(marked_at_the_opening(&mut net, &rerun), [8, late]);
}

#[test]
fn a_handover_that_drops_the_marks_gets_no_vote_but_a_stored_one_replays() {
    let mut net = Net::new(FOUR);
    let first = net.approved("A vote", 60_000, None);
    mark(&mut net, &first, 0..1);
    abort(&mut net, &first);
    let (old, stage) = (net.register.id(), net.state().stage());
    let bare = borsh::to_vec(&(old, stage, Digest::default())).unwrap();
    let digest = Digest::tagged("parmix v4 handover", &[&bare]);
    let successor = successor(&net, "https://new.example").id();
    let agreement = |it| net.by_server(it, |server| Act::Handover { server, digest, successor });
    let sections = vec![(old.0, Vec::from_iter((0..3).map(|it| agreement(it).to_entry())))];
    assert!(!net.takes(sections.clone()));

    let mut state = RegisterState::clone(&net.state());
    state.apply(&chain::split(&net.forge(net.now_ms, sections)).unwrap()[0].block).unwrap();
    assert_eq!((state.handover_digest(), state.places_of_handover().len()), (digest, 3));
    assert_eq!(
        borsh::to_vec(&state.handover()).unwrap(),
        borsh::to_vec(&(old, stage, 0_u32)).unwrap()
    );
}
