//! Boards that are offered more than blocks of the base size can carry.
//!
//! `cargo test -p parmix-board --lib large_blocks:: -- --nocapture` prints the figures.

use std::time::Duration;

use parmix_protocol::chain::Header;

use super::world::{World, simulate};

const MS: Duration = Duration::from_millis(1);
/// How many of the app's entries fill a block of the base size, and one of the largest.
const BASE_ENTRIES: u32 = 3139;
const MOST_ENTRIES: u32 = 12_557;

/// The blocks that take a backlog of so many entries, how long that takes, and how many views were lost meanwhile.
async fn drain(world: &mut World, entries: u64) -> (Vec<Header>, Duration, u64) {
    let (before, began) = (world.referee.board.len(), world.now());
    world.finalize(entries, Duration::from_secs(120)).await;
    let blocks = world.referee.board[before..].to_vec();
    let lost = blocks.windows(2).map(|pair| pair[1].view - pair[0].view - 1).sum();
    let (took, counts) = (world.now() - began, Vec::from_iter(blocks.iter().map(|it| it.count)));
    println!("{took:.2?}, {lost} views lost: {counts:?}");
    (blocks, took, lost)
}

async fn start_lightly_loaded(world: &mut World, delay: Duration) {
    world.network.delay = delay;
    world.start_all();
    for _ in 0..12 {
        world.finalize(1, Duration::from_secs(60)).await;
    }
}

#[test]
fn distant_nodes_on_wide_links_take_a_backlog_in_the_largest_blocks() {
    simulate(0, 4, async |world| {
        start_lightly_loaded(world, 60 * MS).await;
        let (blocks, took, lost) = drain(world, 100_000).await;
        assert_eq!((blocks[0].count, lost), (BASE_ENTRIES, 0));
        assert!(blocks.iter().any(|block| block.count == MOST_ENTRIES));
        // Blocks of the base size would take 32 views of 120 ms.
        assert!(took < 2000 * MS, "{took:?}");
    });
}

/// These blocks are sent whole, at 100 Mbit/s. One of the largest would outlast the timeout that small ones have set.
#[test]
fn a_backlog_on_narrow_links_costs_no_leader_its_view() {
    simulate(0, 4, async |world| {
        world.network.link_bytes_a_second = 12.5e6;
        start_lightly_loaded(world, 20 * MS).await;
        let (blocks, _, lost) = drain(world, 100_000).await;
        assert!(lost == 0 && blocks.iter().any(|block| block.count > BASE_ENTRIES));
    });
}

/// Views then take over half of the usual timeout, whatever they carry.
#[test]
fn blocks_grow_when_slow_syncs_and_distance_make_the_views_long() {
    for sync_ms in [150, 200, 400] {
        simulate(0, 4, async |world| {
            world.machines.iter_mut().for_each(|machine| machine.sync_takes = sync_ms * MS);
            start_lightly_loaded(world, 100 * MS).await;
            let (blocks, ..) = drain(world, 100_000).await;
            // It would take 32 of the base size.
            assert!(blocks.len() <= 16, "syncs of {sync_ms} ms: {}", blocks.len());
        });
    }
}

#[test]
fn blocks_that_thin_links_make_slow_do_not_grow_past_the_timeout_on_slow_disks() {
    for bytes_a_second in [2e6, 4e6, 8e6] {
        simulate(0, 4, async |world| {
            world.machines.iter_mut().for_each(|machine| machine.sync_takes = 150 * MS);
            world.network.link_bytes_a_second = bytes_a_second;
            start_lightly_loaded(world, 20 * MS).await;
            drain(world, 20_000).await;
            let (_, _, lost) = drain(world, 100_000).await;
            assert_eq!(lost, 0, "at {bytes_a_second}");
        });
    }
}

/// A view takes two hops. A block that is built as its parent arrives, and not when that has its votes, is one hop older.
#[test]
fn full_blocks_are_built_while_their_parents_wait_for_votes() {
    simulate(0, 4, async |world| {
        start_lightly_loaded(world, 60 * MS).await;
        let (blocks, ..) = drain(world, 150_000).await;
        let gaps = Vec::from_iter(blocks.windows(2).map(|pair| pair[1].time_ms - pair[0].time_ms));
        // The first such block follows its parent sooner, and the last block, which is not full, later.
        assert!(gaps.iter().any(|gap| (55..80).contains(gap)), "{gaps:?}");
        assert!(gaps.last() > Some(&170), "{gaps:?}");
    });
}
