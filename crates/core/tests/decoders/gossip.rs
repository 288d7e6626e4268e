//! Gossip and request bodies, from arbitrary bytes to a final block. The fuzz target includes this file.

#[path = "../support/mod.rs"]
mod support;

use std::sync::LazyLock;

use parmix_conformance::{Plan, Play};
use parmix_core::gossip::Gossip;
use parmix_protocol::{
    Entry, GiveUp, Signed,
    chain::{Block, NodeId, Verdict},
};
use support::Node;

/// The round whose blocks are the valid gossip.
pub static FINISHED: LazyLock<Play> = LazyLock::new(|| Play::new(Plan::SMALL).finish().clone());

/// Tells a node, at the height that the first byte chooses, the rest as it is, and then the next
/// block's entries with the rest as a list of edits. Whatever it has heard, its own proposal must be
/// one that a node which heard nothing votes for. Returns how many entries it proposed.
pub fn hear(data: &[u8]) -> usize {
    let Some((&height, data)) = data.split_first() else { return 0 };
    let play = &*FINISHED;
    let (past, future) = play.blocks.split_at(usize::from(height) % play.blocks.len());
    let [leader, voter] = [(); 2].map(|()| node_after(play, past));
    let (round, next) = (play.round(), &future[0]);

    drop(serde_json::from_slice::<Signed<GiveUp>>(data).map(|notice| notice.check(round)));
    drop(Entry::parse(round, data.to_vec().into()));
    deliver(play, &leader, data);
    for (number, entry) in next.entries().iter().enumerate() {
        let gossip = match Entry::parse(round, entry.clone()).unwrap() {
            Entry::Opening(_) | Entry::Close(_) | Entry::Withdrawal(_) | Entry::Inherited(_) => {
                continue;
            }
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
    let proposal = leader.propose(header.time_ms);
    let block = Block::new(header.height, header.parent, proposal.time_ms, proposal.entries);
    assert!(matches!(voter.vote(&block, header.time_ms), Verdict::Accept));
    leader.finalize(&block).unwrap().len()
}

fn node_after(play: &Play, blocks: &[Block]) -> Node {
    let node = Node::new(play, NodeId(0));
    blocks.iter().for_each(|block| drop(node.finalize(block).unwrap()));
    node
}

/// A statement is signed afresh by the server that it names, since a liar can sign anything.
fn deliver(play: &Play, node: &Node, bytes: &[u8]) {
    let is_taken = || node.hear_bytes(NodeId(1), bytes.to_vec().into(), 0);
    match borsh::from_slice(bytes) {
        Ok(Gossip::Fork(_)) | Err(_) => assert!(!is_taken()),
        Ok(Gossip::Consents(all)) => assert_eq!(is_taken(), all.is_empty()),
        Ok(Gossip::Statement(signed)) => {
            let entry = play.says(signed.server.0, signed.body);
            if let Ok(Entry::Statement(signed)) = Entry::parse(play.round(), entry) {
                node.hear(signed.server.into(), Gossip::Statement(signed), 0);
            }
        }
        Ok(_) => _ = is_taken(),
    }
}
