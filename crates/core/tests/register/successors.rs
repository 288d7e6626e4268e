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
        Act, Previous, Register, RegisterFile, RegisterState, SignedAct, Standing, Succession,
    },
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
