//! Gossip and request bodies, from arbitrary bytes to a final block. The fuzz target includes this file.

use std::sync::{Arc, LazyLock};

use parmix_conformance::{Plan, Play};
use parmix_core::{
    gossip::{Gossip, Incoming},
    ledger::Ledger,
};
use parmix_protocol::{
    Entry, GiveUp, Signed,
    chain::{Block, NodeId, Verdict},
};

/// The round whose blocks are the valid gossip.
pub static FINISHED: LazyLock<Play> = LazyLock::new(|| Play::new(Plan::SMALL).finish().clone());

/// Tells a ledger, at the height that the first byte chooses, the rest as it is, and then the next
/// block's entries with the rest as a list of edits. Whatever it has heard, its own proposal must be
/// one that a node which heard nothing votes for. Returns how many entries it proposed.
pub fn hear(data: &[u8]) -> usize {
    let Some((&height, data)) = data.split_first() else { return 0 };
    let play = &*FINISHED;
    let (past, future) = play.blocks.split_at(usize::from(height) % play.blocks.len());
    let [leader, voter] = [(); 2].map(|()| ledger_after(play, past));
    let (round, next) = (play.round(), &future[0]);

    drop(serde_json::from_slice::<Signed<GiveUp>>(data).map(|notice| notice.check(round)));
    drop(Entry::parse(round, data.to_vec().into()));
    deliver(play, &leader, data);
    for (number, entry) in next.entries().iter().enumerate() {
        let gossip = match Entry::parse(round, entry.clone()).unwrap() {
            Entry::Submission(_) => Gossip::Submissions(entry.to_vec()),
            Entry::Statement(signed) => Gossip::Statement(signed),
            Entry::Change(change) => Gossip::Changes(vec![change]),
        };
        let mut bytes = borsh::to_vec(&gossip).unwrap();
        for &[low, high, value] in data.as_chunks().0.iter().skip(number).step_by(3).take(2) {
            let at = usize::from(u16::from_le_bytes([low, high])) % bytes.len();
            bytes[at] ^= value;
        }
        deliver(play, &leader, &bytes);
    }

    let header = next.header();
    let proposal = leader.propose(&[], header.time_ms);
    let block = Block::new(header.height, header.parent, proposal.time_ms, proposal.entries);
    assert!(matches!(voter.verify(&[], &block, header.time_ms), Verdict::Accept));
    leader.finalize(&block).unwrap().len()
}

fn ledger_after(play: &Play, blocks: &[Block]) -> Ledger {
    let roll = play.parties.roll.clone();
    let ledger = Ledger::new(play.round().clone(), Arc::new(roll), NodeId(0));
    blocks.iter().for_each(|block| drop(ledger.finalize(block).unwrap()));
    ledger
}

/// A statement is signed afresh by the server that it names, since a liar can sign anything.
fn deliver(play: &Play, ledger: &Ledger, bytes: &[u8]) {
    let round = play.round();
    match borsh::from_slice(bytes) {
        Ok(Gossip::Fork(fork)) => assert!(fork.verify(ledger.round().committee()).is_err()),
        Ok(gossip @ (Gossip::Submissions(_) | Gossip::Echo(_))) => {
            ledger.hear_submissions(&[Incoming { from: NodeId(1), arrived_ms: 0, gossip }]);
        }
        Ok(Gossip::Report(report)) => ledger.hear_report(NodeId(1), report, 0),
        Ok(Gossip::Changes(changes)) => _ = ledger.hear_changes(changes),
        Ok(Gossip::Consents(all)) => assert_eq!(ledger.hear_consents(&all), all.is_empty()),
        Ok(Gossip::Held(list)) => assert!(!ledger.hear_held(list)),
        Ok(Gossip::Statement(signed)) => {
            let entry = play.says(signed.server.0, signed.body);
            if let Ok(Entry::Statement(signed)) = Entry::parse(round, entry) {
                ledger.hear_statement(signed.server.into(), signed);
            }
        }
        Ok(Gossip::Heartbeat { gave_up, .. }) => drop(gave_up.map(|notice| notice.check(round))),
        Ok(Gossip::Downloads(_) | Gossip::Appeal(_) | Gossip::EarlyOutput(_)) | Err(_) => {}
    }
}
