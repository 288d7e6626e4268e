//! Nodes that come back after an absence.

use std::{fs, sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::{
    simplex::types::{Finalization, Finalize, Proposal},
    types::{Round, View},
};
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use parmix_protocol::chain::{Block, NodeId};

use super::{
    A_WHILE,
    world::{World, simulate},
};
use crate::{
    guard::Guard,
    links::Channel,
    message::encode,
    votes::{AnyCertificate, EPOCH, Keys, payload},
};

const NODES: usize = 11;

fn mib(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1024
}

/// Stands for `views` views that all but node 0 have been through: they get one final block at the end of those.
fn hurry_on(world: &mut World, views: u64) {
    let last = *world.referee.board.last().unwrap();
    let block = Block::new(last.height + 1, last.digest(), world.unix_ms(), vec![]);
    let block = block.in_view(last.view + views);
    let round = Round::new(EPOCH, View::new(block.header().view));
    let proposal = Proposal::new(round, View::new(last.view), payload(block.digest()));
    let signers = Vec::from_iter(world.machines[1..].iter().map(|machine| {
        Keys::new(&machine.config).unwrap().signer(Arc::new(Guard::new(0, NODES, 0)))
    }));
    let votes = signers.iter().map(|signer| Finalize::sign(signer, proposal.clone()).unwrap());
    let finalization =
        Finalization::from_owned_finalizes(&signers[0], non_empty![@votes], &Sequential).unwrap();
    let certificate: Bytes = AnyCertificate::Finalization(finalization).encode();
    for (index, process) in world.running().enumerate().skip(1) {
        let from = NodeId(if index == 1 { 2 } else { 1 });
        process.node.receive(from, Channel::Blocks, encode(&block));
        process.node.receive(from, Channel::Certificates, certificate.clone());
    }
}

/// How much more memory the process has needed, once node 0 is back from `views` views away.
fn mib_to_return(views: u64, seed: u64) -> u64 {
    simulate(seed, NODES, async |world| {
        world.network.delay = Duration::from_millis(20);
        world.start_all();
        world.finalize(1, A_WHILE).await;
        world.pass(Duration::from_secs(2)).await;
        world.network.cut.extend((1..NODES).flat_map(|other| [(0, other), (other, 0)]));
        hurry_on(world, views);

        // Members go on voting, and the link comes back at some moment among their ballots.
        let before = mib("VmRSS");
        for tick in 0..1000 {
            if tick == 500 + 7 * seed {
                world.network.heal();
            }
            world.offer(u64::from(tick % 10 == 0));
            world.pass(Duration::from_millis(10)).await;
        }
        world.finalize(1, A_WHILE).await;
        mib("VmHWM").saturating_sub(before)
    })
}

/// It shows only if the first certificate to reach the node is no finalization, so several seeds are tried. It
/// measures the whole process, which nextest gives it for itself.
#[test]
#[should_panic(expected = "bug 37: a node's memory grows with the time that it was cut off")]
fn known_issue_37_a_node_that_was_cut_off_for_hours_returns_in_little_memory() {
    for seed in 1..=8 {
        let more = mib_to_return(100_000, seed);
        assert!(
            more < 64,
            "bug 37: a node's memory grows with the time that it was cut off: {more} MiB"
        );
    }
}

/// The 2 MB that it has missed would take 20 s on its line.
#[test]
#[should_panic(expected = "bug 84: a node on a poor line never catches up")]
fn known_issue_84_a_node_on_a_poor_line_catches_up_after_a_restart() {
    simulate(0, 5, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        world.crash(4);
        for _ in 0..60 {
            world.finalize(100, A_WHILE).await;
        }
        world.network.link_bytes_a_second = 100_000.0;
        world.start(4);
        world.pass(A_WHILE * 3).await;
        let has_all = world.running().all(|process| process.app.entries() == world.offered());
        assert!(has_all, "bug 84: a node on a poor line never catches up");
    });
}
