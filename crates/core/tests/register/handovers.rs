//! A stored board of version 4 replays its handover, and the successor that it founded runs. No voter takes a new one.

use std::sync::Arc;

use parmix_conformance::Parties;
use parmix_crypto::Digest;
use parmix_protocol::{
    Reason, Receipt, Round,
    chain::{self, Finality},
    register::{
        Act, Previous, Register, RegisterFile, RegisterState, SignedAct, Standing, Subject,
        Succession,
    },
};

use crate::{
    marks::{abort, mark, marked_at_the_opening},
    net::{FOUR, Net},
    officers::refused,
    successors::go_on_with,
    withdrawals::{correction, open_election, withdrawal},
};

/// A successor of version 4, in which the first body has moved to `url`.
fn successor(net: &Net, url: &str) -> Arc<Register> {
    let previous = Some(Previous {
        register: net.register.id(),
        first: net.register.line(),
        handover: Some(net.state().handover_digest()),
        number: 0,
        changes: None,
        attempts: Vec::new(),
    });
    let mut file = RegisterFile { version: 4, previous, ..net.register.file().clone() };
    file.servers[0].url = url.into();
    Arc::new(Register::new(file).unwrap())
}

fn agreement(net: &Net, server: u16, successor: &Register) -> SignedAct {
    let digest = successor.file().previous.as_ref().unwrap().handover.unwrap();
    net.by_server(server, |server| Act::Handover { server, digest, successor: successor.id() })
}

/// Adds the block that an earlier release would have made final.
fn agree(net: &mut Net, server: u16, successor: &Register) -> Receipt {
    let sections = vec![(net.register.id().0, vec![agreement(net, server, successor).to_entry()])];
    assert!(!net.takes(sections.clone()), "a voter takes a new handover");
    let block = Arc::new(net.forge(net.now_ms, sections));
    net.nodes.iter().for_each(|node| drop(node.core.finalize(&block, |_| net.now()).unwrap()));
    net.blocks.push(block.clone());
    let section = chain::split(&block).unwrap().remove(0);
    let finality =
        Finality::of_section(&block, &block.tree(), 0, net.parties.certify_block(block.header()));
    Receipt::new(&section.block, &section.block.tree(), 0, finality).unwrap()
}

#[test]
fn a_stored_handover_founds_one_successor_with_every_change() {
    let mut net = Net::new(FOUR);
    let made = net.reissue(0, 0);
    net.change(&made);
    let (new, other) =
        (successor(&net, "https://new.example"), successor(&net, "https://other.example"));
    assert_eq!(net.admit(&agreement(&net, 0, &new)), refused(Reason::Malformed));
    let too_few = [0, 1].map(|server| agree(&mut net, server, &other));
    let receipts = [0, 1, 2].map(|server| agree(&mut net, server, &new));
    let succession = Succession {
        predecessor: net.register.file().to_bytes(),
        receipts: [&receipts[..], &too_few[..1]].concat(),
        handover: net.state().handover(),
    };
    assert_eq!(net.state().successor(), Some(new.id()));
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
    assert_eq!(
        net.admit(&net.proposal_of(&net.round("Late", 0, None))[0]),
        refused(Reason::HandedOver)
    );

    let mut short = succession.clone();
    short.handover.changes.clear();
    assert!(RegisterState::succeeding(new.clone(), &short).is_err());
    go_on_with(&mut net, RegisterState::succeeding(new, &succession).unwrap());
    assert_eq!(net.first().admit_change(&late), refused(Reason::OtherStage));
    assert_eq!(net.first().admit_change(&made), refused(Reason::RequestUsed));
    let round = net.approved("A vote", 0, None);
    net.await_standing(&round, Standing::Open);
    assert_eq!(
        (net.cast(&round, 0, 0), net.cast(&round, 0, 1)),
        (refused(Reason::Replaced), parmix_core::ledger::Admission::Accepted)
    );
}

/// Passes the roll on, through the bytes that a node stores, and goes on with the successor.
pub fn hand_over(net: &mut Net, url: &str) {
    let new = successor(net, url);
    let receipts = Vec::from_iter((0..3).map(|server| agree(net, server, &new)));
    let (predecessor, handover) = (net.register.file().to_bytes(), net.state().handover());
    let stored = borsh::to_vec(&Succession { predecessor, receipts, handover }).unwrap();
    let succession = Succession::parse(&stored, &new).unwrap();
    go_on_with(net, RegisterState::succeeding(new, &succession).unwrap());
}

/// The acts that propose a round which follows one on an earlier register.
pub fn rerun(net: &Net, round: &Round) -> Vec<SignedAct> {
    let sign = |mut act: Act| {
        if let Act::Propose { subject, .. } = &mut act {
            *subject = Subject::Rerun { follows: round.manifest().follows.unwrap() };
        }
        act.sign(net.register.id(), &Parties::organiser_key())
    };
    net.proposal_of(round).into_iter().map(|act| sign(act.body)).collect()
}

pub fn propose_rerun(net: &mut Net, round: &Round) {
    rerun(net, round).iter().for_each(|act| net.post(act));
}

#[test]
fn marks_and_withdrawals_bind_a_rerun_two_handovers_later() {
    let (mut net, first) = open_election();
    mark(&mut net, &first, 8..10);
    net.post(&withdrawal(&net, &first, 2, 0));
    abort(&mut net, &first);
    hand_over(&mut net, "https://second.example");
    let late = first.manifest().members;
    net.change(&net.stamped(net.parties.move_to((9, 0), late, 0, 1, 0)));
    hand_over(&mut net, "https://third.example");

    let unchanged = net.round("Again", 0, Some(&first));
    propose_rerun(&mut net, &unchanged);
    assert_eq!(net.standing(&unchanged), Standing::Void);
    let rerun = correction(&mut net, &unchanged, |questions| _ = questions[2].options.remove(0));
    net.approve(rerun.id().0);
    assert_eq!(marked_at_the_opening(&mut net, &rerun), [8, late]);
}

#[test]
fn a_stored_handover_that_drops_the_marks_replays() {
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
    assert_eq!((state.handover_digest(), state.successor()), (digest, Some(successor)));
    assert_eq!(
        borsh::to_vec(&state.handover()).unwrap(),
        borsh::to_vec(&(old, stage, 0_u32)).unwrap()
    );
}
