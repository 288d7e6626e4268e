//! A register passes its roll to one successor, and members keep their codes.

use std::sync::Arc;

use parmix_conformance::Parties;
use parmix_core::ledger::{Admission, Retry};
use parmix_protocol::{
    Reason, Receipt, Round,
    chain::{self, Finality},
    manifest::Manifest,
    register::{Act, Previous, Register, RegisterFile, RegisterState, SignedAct, Standing},
};

use crate::{
    net::{FOUR, Net},
    officers::refused,
};

/// A successor in which the first body has moved to `url`.
fn successor(net: &Net, url: &str) -> Arc<Register> {
    let (old, handover) = (&net.register, net.state().handover_digest());
    let previous = Some(Previous { register: old.id(), first: old.line(), handover });
    let mut file = RegisterFile { previous, ..old.file().clone() };
    file.servers[0].url = url.into();
    Arc::new(Register::new(RegisterFile { nonce: file.successor_nonce(), ..file }).unwrap())
}

fn agreement(net: &Net, server: u16, successor: &Register) -> SignedAct {
    let (digest, nonce) = (successor.file().previous.unwrap().handover, successor.file().nonce);
    net.by_server(server, |server| Act::Handover { server, digest, nonce })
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
    assert!(new.succeeds(&net.register, &receipts).is_ok());
    assert!(other.succeeds(&net.register, &too_few).is_err());
    let usurper =
        Register::new(RegisterFile { nonce: new.file().nonce, ..other.file().clone() }).unwrap();
    assert!(usurper.succeeds(&net.register, &receipts).is_err());

    let late = net.reissue(1, 0);
    assert_eq!(net.first().admit_change(&late), refused(Reason::HandedOver));
    assert_eq!(net.admit(&agreement(&net, 2, &other)), refused(Reason::HandedOver));
    assert_eq!(
        net.admit(&net.proposal_of(&net.round("Late", 0, None))[0]),
        refused(Reason::HandedOver)
    );

    let mut handover = net.state().handover();
    net.move_to(RegisterState::succeeding(new.clone(), &handover).unwrap());
    handover.changes.clear();
    assert!(RegisterState::succeeding(new.clone(), &handover).is_err());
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
