//! What one peer must show before a node takes an old round or register back.

use parmix_protocol::chain::{Block, Certificate, Committee, Finality};

use super::*;
use crate::exchange::evidence::Evidence;

/// Whether the first block of `document`, with the votes of the first eight of eleven nodes, convinces node `me`. Its
/// federation is now of the `staying` servers.
fn convinces(document: &Document, board: &Committee, me: u16, staying: &[u16]) -> bool {
    let key = |node| Parties::node_key(NodeId(node));
    let (keys, block) =
        (Vec::from_iter((0..8).map(key)), Block::new(1, board.genesis(), 0, vec![]));
    let signers = Vec::from_iter((0..8).map(NodeId).zip(&keys));
    let certificate = Certificate::sign(board, block.header(), &signers);
    let finality = Finality { descendants: vec![], anchor: None, certificate };
    let evidence =
        Evidence { file: document.to_bytes(), blocks: vec![(*block.header(), finality)] };
    let identity = |&node: &u16| {
        let NewNode { name, witness, board, blobs, url } = new_node(0);
        Identity { name, key: key(node).public(), witness, board, blobs, url }
    };
    let federation = Federation {
        version: parmix_protocol::federation::VERSION,
        name: String::new(),
        organiser: SigningKey::from_seed(&[1; 32]).public(),
        tolerate: 1,
        nodes: staying.iter().map(identity).collect(),
    };
    let node = Membership { federation, me: NodeId(0), key: key(me) };
    evidence.convinces(&node, document.kind(), document.id())
}

#[test]
fn an_old_round_takes_the_votes_of_t_plus_one_servers_or_the_nodes_own() {
    let [round, other] =
        ["Old", "Other"].map(|title| Parties::new(Plan { title, ..Plan::nine(1) }).round);
    let (old, board) = (&Document::Round(round.clone()), round.committee());
    assert!(convinces(old, board, 8, &[8, 1, 2]) && convinces(old, board, 0, &[0]));
    assert!(!convinces(old, board, 8, &[8, 1]), "a liar made up the other voters");
    assert!(!convinces(old, board, 20, &[20, 1, 2]), "the node had no part in it");
    assert!(!convinces(old, other.committee(), 0, &[0, 1, 2]), "the votes are another round's");
}

#[test]
fn a_register_takes_the_nodes_own_vote_and_its_rounds_come_back_only_with_it() {
    let parties = Parties::new(Plan { home: parmix_conformance::Home::Register, ..Plan::nine(1) });
    let register = parties.register.unwrap();
    let (old, board) = (&Document::Register(register.clone()), register.committee());
    assert!(convinces(old, board, 0, &[0]) && !convinces(old, board, 8, &[8, 1, 2]));
    assert!(!convinces(&Document::Round(parties.round), board, 0, &[0, 1, 2]));
}

#[test]
fn only_a_quorums_votes_on_a_registers_own_block_make_a_node_join_it() {
    let parties = Parties::new(Plan { home: parmix_conformance::Home::Register, ..Plan::nine(1) });
    let (register, other) = (parties.register.unwrap(), Parties::new(Plan::nine(1)).round);
    let certifies = |board: &Committee, voters: u16| {
        let keys = Vec::from_iter((0..voters).map(|node| Parties::node_key(NodeId(node))));
        let block = Block::new(1, board.genesis(), 0, vec![]);
        let signers = Vec::from_iter((0..voters).map(NodeId).zip(&keys));
        let certificate = Certificate::sign(board, block.header(), &signers);
        let finality = Finality { descendants: vec![], anchor: None, certificate };
        Evidence { file: vec![], blocks: vec![(*block.header(), finality)] }.certifies(&register)
    };
    assert!(certifies(register.committee(), 8));
    assert!(!certifies(register.committee(), 7) && !certifies(other.committee(), 8));
    assert!(!Evidence { file: vec![], blocks: vec![] }.certifies(&register));
}
