//! Nodes that come back after an absence.

use std::{fs, sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::{
    simplex::types::{Finalization, Finalize, Nullification, Nullify, Proposal},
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
    counter::entry,
    guard::Guard,
    links::Channel,
    message::encode,
    store::simulated::Folder,
    votes::{AnyCertificate, EPOCH, Keys, Payload, Scheme, payload},
};

const NODES: usize = 11;

fn mib(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1024
}

/// The keys of all but node 0.
fn signers(world: &World) -> Vec<Scheme> {
    let keys = world.machines[1..].iter().map(|machine| Keys::new(&machine.config).unwrap());
    keys.map(|keys| keys.signer(Arc::new(Guard::new(0, NODES, 0)))).collect()
}

/// The votes of all but node 0 to finalize `block`, as the engine sends them.
fn finalization(world: &World, block: &Block, parent_view: u64) -> Bytes {
    let round = Round::new(EPOCH, View::new(block.header().view));
    let proposal = Proposal::new(round, View::new(parent_view), payload(block.digest()));
    let signers = signers(world);
    let votes = signers.iter().map(|signer| Finalize::sign(signer, proposal.clone()).unwrap());
    let finalization =
        Finalization::from_owned_finalizes(&signers[0], non_empty![@votes], &Sequential).unwrap();
    AnyCertificate::Finalization(finalization).encode()
}

/// Stands for `views` views that all but node 0 have been through: they get one final block at the end of those.
fn hurry_on(world: &mut World, views: u64) {
    let last = *world.referee.board.last().unwrap();
    let block = Block::new(last.height + 1, last.digest(), world.unix_ms(), vec![]);
    let block = block.in_view(last.view + views);
    let certificate = finalization(world, &block, last.view);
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
fn a_node_that_was_cut_off_for_hours_returns_in_little_memory() {
    for seed in 1..=8 {
        let more = mib_to_return(100_000, seed);
        assert!(more < 64, "a node's memory grows with the time that it was cut off: {more} MiB");
    }
}

/// No finalization will ever bring this node near the others, and they can make no block without it.
#[test]
fn a_node_returns_to_a_board_that_has_gone_far_without_a_final_block() {
    return_after_skips(5000, false);
}

#[test]
fn a_node_that_the_board_needs_returns_though_its_engine_loses_every_fetch() {
    return_after_skips(40, true);
}

fn return_after_skips(views: u64, loses_fetches: bool) {
    simulate(0, 4, async |world| {
        world.network.loses_fetches = loses_fetches;
        world.start_all();
        world.finalize(1, A_WHILE).await;
        world.pass(Duration::from_secs(2)).await;
        world.network.cut.extend((1..4).flat_map(|other| [(0, other), (other, 0)]));
        // Node 3 stays for as long as its votes are needed.
        world.network.loses_finalize_votes = true;
        let (signers, first) = (signers(world), world.referee.board.last().unwrap().view + 1);
        for view in first..first + views {
            let round = Round::new(EPOCH, View::new(view));
            let votes = signers.iter().map(|it| Nullify::sign::<Payload>(it, round).unwrap());
            let skip =
                Nullification::from_owned_nullifies(&signers[0], non_empty![@votes], &Sequential);
            let skip: Bytes = AnyCertificate::Nullification(skip.unwrap()).encode();
            for process in world.running().skip(1) {
                process.node.receive(NodeId(0), Channel::Certificates, skip.clone());
            }
            world.pass(Duration::from_millis(2)).await;
        }
        world.crash(3);
        world.network.loses_finalize_votes = false;
        assert_eq!(world.referee.board.len(), 1);
        world.network.heal();
        world.finalize(1, A_WHILE).await;
    });
}

/// The 2 MB that it has missed would take 20 s on its line.
#[test]
fn a_node_on_a_poor_line_catches_up_after_a_restart() {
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
        assert!(has_all, "a node on a poor line never catches up");
    });
}

/// The line is shared by all its links, so every needless copy of a block delays the one that is needed.
#[test]
fn a_node_on_a_poor_line_fetches_full_blocks_in_little_more_than_the_time_that_they_take() {
    simulate(0, NODES, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        world.crash(0);
        // 10 MB, or 100 s on its line.
        world.finalize(30_000, A_WHILE).await;
        world.network.thin_line = Some((0, 100_000.0));
        world.start(0);
        world.finalize(0, A_WHILE * 4).await;
    });
}

/// A proof of the first of these blocks would fit in no message, and nor would the first two blocks together.
#[test]
fn a_node_catches_up_across_a_run_of_fifteen_thousand_blocks_with_one_certificate() {
    simulate(0, 4, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        world.pass(Duration::from_secs(2)).await;
        world.crash(0);
        let (mut last, mut run) = (*world.referee.board.last().unwrap(), Vec::new());
        for number in 0..15_000 {
            let entries = if number < 2 { 1 + 3000 * number..3001 + 3000 * number } else { 0..0 };
            let block = Block::new(last.height + 1, last.digest(), 0, entries.map(entry).collect());
            let block = Arc::new(block.in_view(last.view + 1));
            last = *block.header();
            run.push(block);
        }
        let certificate = finalization(world, run.last().unwrap(), last.view - 1);
        for process in world.running() {
            process.node.blocks.store.write(&run, &[]).unwrap();
            process.node.receive(NodeId(0), Channel::Certificates, certificate.clone());
        }
        world.finalize(6000, A_WHILE).await;
        // The run's end is then too old for its peers to find by its digest.
        for _ in 0..300 {
            world.finalize(1, A_WHILE).await;
        }

        // It is restarted half way.
        world.network.delay = Duration::from_millis(20);
        world.start(0);
        world.pass(Duration::from_millis(1500)).await;
        world.crash(0);
        world.start(0);
        world.crash(1);
        world.finalize(1, A_WHILE).await;
        let store = &world.running().next().unwrap().node.blocks.store;
        let (block, finality) = store.final_block(run[0].header().height).unwrap().unwrap();
        assert_eq!(finality.descendants.len(), run.len() - 1);
        finality.verify(&world.machines[0].config.committee, block.header()).unwrap();
    });
}

#[test]
fn a_node_with_an_empty_disk_catches_up_at_four_fifths_of_its_line() {
    const BYTES_A_SECOND: f64 = 12.5e6;
    simulate(0, 5, async |world| {
        world.start_all();
        for _ in 0..200 {
            world.finalize(500, A_WHILE).await;
        }
        world.replace(0, Some(Folder::empty()), None);
        world.network.delay = Duration::from_millis(20);
        world.network.link_bytes_a_second = BYTES_A_SECOND;
        world.start(0);
        let (mut reached, offered) = (Vec::new(), world.offered());
        for goal in [1, offered] {
            let entries = |world: &World| world.running().next().unwrap().app.entries();
            while entries(world) < goal {
                world.offer(1);
                world.pass(Duration::from_millis(10)).await;
            }
            reached.push((entries(world) as f64, world.now().as_secs_f64()));
        }
        let entries_a_second = (reached[1].0 - reached[0].0) / (reached[1].1 - reached[0].1);
        let share = entries_a_second * entry(0).len() as f64 / BYTES_A_SECOND;
        println!("{share:.3} of the line");
        assert!(share > 0.8, "{share}");
        world.finalize(1, A_WHILE).await;
    });
}

/// New entries take three fifths of the line, so it cannot carry them both in proposals and in history.
#[test]
fn a_node_that_fell_behind_catches_up_on_a_line_that_is_more_than_half_full() {
    const BYTES_A_SECOND: f64 = 1e6;
    simulate(0, 5, async |world| {
        world.network.delay = Duration::from_millis(20);
        world.network.thin_line = Some((0, BYTES_A_SECOND));
        world.start_all();
        world.finalize(1, A_WHILE).await;
        world.crash(0);
        for tick in 0..3000 {
            if tick == 300 {
                world.start(0);
            }
            world.offer(18);
            world.pass(Duration::from_millis(10)).await;
        }
        let behind = world.offered() - world.running().next().unwrap().app.entries();
        println!("{behind} entries behind");
        assert!(behind < 18 * 200, "{behind} entries are over two seconds' worth");
    });
}
