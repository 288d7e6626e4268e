//! The downloader against sources that lie in every way that we know, in seeded simulations. No request here ever
//! times out, so the downloader must leave each liar by itself.

#![allow(clippy::indexing_slicing, clippy::panic, clippy::unwrap_used, reason = "this is a test")]

mod world;

use parmix_download::{Kind, NodeError};
use parmix_record::index::PIECE_BYTES;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use world::{Conduct, Conduct::*, RECORD, ROUND_TRIP_MS, USUAL_RATE, World};

const HONEST: Conduct = Honest(USUAL_RATE);
const LIES: [Conduct; 13] = [
    Honest(50),
    Wrong,
    Silent,
    Declining,
    Trickling,
    Stalling,
    Endless,
    Stale(0),
    Stale(250),
    Stingy,
    Dawdling,
    Luring,
    Racing,
];
const BLOCKS: usize = 600;

/// Eleven sources, of which up to five lie. Some are mirrors, and the user may have chosen a liar.
fn drawn(seed: u64) -> World {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut sources = [HONEST; 11];
    for source in &mut sources[..rng.random_range(0..=5)] {
        *source = *LIES.choose(rng).unwrap();
    }
    sources.shuffle(rng);
    let mut world = World::new(seed, sources);
    for (kind, _) in world.sources.iter_mut().filter(|_| rng.random_bool(0.3)) {
        *kind = Kind::Mirror;
    }
    world.order.first.extend(rng.random_bool(0.3).then_some(0));
    world.order.holders = (0..rng.random_range(4..=11)).collect();
    world
}

/// Runs a download in many worlds. One honest source alone would need under 2 s.
fn assert_liars_cost_little(most_ms: u64, download: impl Fn(&mut World)) {
    let mut times = Vec::new();
    for seed in 0..200 {
        let mut world = drawn(seed);
        download(&mut world);
        // The user's own choice is kept for as long as it is never late.
        let is_chosen = !world.order.first.is_empty() && world.sources[0].1 == Dawdling;
        assert!(
            is_chosen || world.now_ms < most_ms,
            "seed {seed}: {} ms, {:?}",
            world.now_ms,
            world.sources
        );
        for (source, why) in &world.passed_over {
            let is_framed =
                world.sources[*source].1 == HONEST && matches!(why, NodeError::False(_));
            assert!(!is_framed, "seed {seed}: an honest source {why}");
        }
        // A piece, a block of 4 MiB that fills it, and a proof.
        assert!(world.longest_limit <= 6 * PIECE_BYTES, "seed {seed}");
        times.push(world.now_ms);
    }
    times.sort_unstable();
    println!("median {} ms, nine in ten {} ms, worst {} ms", times[100], times[180], times[199]);
}

#[test]
fn a_blob_comes_whole_and_soon_whoever_lies() {
    assert_liars_cost_little(10_000, |world| assert!(world.get_blob(Vec::new())));
}

#[test]
fn the_board_comes_in_order_and_soon_whoever_lies() {
    assert_liars_cost_little(10_000, |world| assert_eq!(world.get_blocks(BLOCKS).len(), BLOCKS));
}

#[test]
fn one_honest_source_is_enough_even_if_it_is_asked_last() {
    for (lie, kind) in LIES.into_iter().flat_map(|lie| [(lie, Kind::Node), (lie, Kind::Mirror)]) {
        let new = || {
            let mut world = World::new(0, [lie; 5]);
            world.sources.push((kind, HONEST));
            world.order.holders = (0..5).collect();
            world
        };
        assert!(new().get_blob(Vec::new()), "{lie:?}");
        assert_eq!(new().get_blocks(BLOCKS).len(), BLOCKS, "{lie:?}");
    }
}

#[test]
fn several_sources_share_one_blob_and_one_board() {
    let [mut one, mut four] = [1, 4].map(|count| World::new(0, vec![HONEST; count]));
    assert!(one.get_blob(Vec::new()) && four.get_blob(Vec::new()));
    println!("a blob: {} ms from one, {} ms from four", one.now_ms, four.now_ms);
    assert!(one.now_ms < RECORD.blob.len / USUAL_RATE * 5 / 4 && four.now_ms < one.now_ms * 2 / 5);

    let [one, all] = [1, 11].map(|count| World::new(0, vec![HONEST; count]).get_blocks(290)[289]);
    println!("the board: {one} ms from one, {all} ms from eleven");
    assert!(all < one / 2);
}

#[test]
fn a_thin_or_pausing_link_is_kept_full_and_little_comes_twice() {
    type RateAt = fn(u64) -> u64;
    let links: [(RateAt, u64); 3] =
        [(|_| 100, 100), (|_| 1000, 1000), (|ms| if ms % 16_000 < 10_000 { 800 } else { 0 }, 500)];
    for (link, mean_rate) in links {
        // With one piece to get, ten sources are idle and ready to take it over.
        for pieces in [1, 20] {
            let (mut world, mut copy) = (World::new(0, [HONEST; 11]), RECORD.content.to_vec());
            let needed = pieces * PIECE_BYTES;
            copy[..needed as usize].fill(0);
            world.link = link;
            assert!(world.get_blob(copy));
            let (bytes, ms) = (world.bytes, world.now_ms);
            println!("{pieces} pieces at {mean_rate} kB/s: {bytes} of {needed} bytes, {ms} ms");
            assert!(bytes < needed * 115 / 100 + 10 * 350 * mean_rate);
            // Each idle source tries once, and has half of the link for 0.7 s.
            assert!(ms < needed / mean_rate * 115 / 100 + 10 * 350);
        }
    }
}

#[test]
fn a_download_that_goes_on_gets_only_the_pieces_that_are_missing_or_damaged() {
    let (mut world, mut copy) = (World::new(0, [HONEST; 3]), RECORD.content.to_vec());
    copy.truncate((18 << 20) + 77);
    copy[5 << 20] ^= 1;
    assert!(world.get_blob(copy));
    assert_eq!((world.requests, world.bytes / PIECE_BYTES), (1 + 4, 3));
}

/// How long after each of 200 blocks became final a follower had it, the shortest first.
fn delays(sources: [Conduct; 11]) -> Vec<u64> {
    const BLOCK_MS: u64 = 230;
    let mut world = World::new(0, sources);
    world.height = |now_ms| (now_ms / BLOCK_MS) as usize;
    let times = world.get_blocks(220).into_iter().zip(1..).skip(20).take(200);
    let mut delays = Vec::from_iter(times.map(|(ms, height)| ms - height * BLOCK_MS));
    delays.sort_unstable();
    delays
}

#[test]
fn a_follower_has_each_block_within_a_pause_and_two_round_trips() {
    let delays = delays([HONEST; 11]);
    println!("median {} ms, worst {} ms", delays[100], delays[199]);
    assert!(delays[199] <= 40 + 2 * ROUND_TRIP_MS);
}

#[test]
fn three_liars_delay_a_follower_by_about_a_second_at_most() {
    for lie in LIES {
        let mut sources = [HONEST; 11];
        sources[..3].fill(lie);
        let delays = delays(sources);
        println!("{lie:?}: median {} ms, worst {} ms", delays[100], delays[199]);
        assert!(delays[100] <= 250 && delays[199] <= 1000, "{lie:?}");
    }
}

#[test]
fn what_nobody_has_is_asked_for_gently_and_fails_when_the_patience_ends() {
    let mut world = World::new(0, [Declining, Wrong, Declining]);
    world.patience_ms = 600_000;
    assert!(!world.get_blob(Vec::new()));
    assert!((600_000..620_000).contains(&world.now_ms), "{} ms", world.now_ms);
    assert!(world.requests < 3 * 60, "{} requests", world.requests);
}

#[test]
fn a_page_asks_each_node_six_times_at_most_in_a_minutes_outage_and_then_takes_the_file() {
    let mut world = World::new(0, [Declining, Declining, HONEST, Declining, Declining]);
    (world.is_in_a_crowd, world.outage_ms) = (true, 60_000);
    // With every piece at hand, the tree is the one file to get.
    assert!(world.get_blob(RECORD.content.to_vec()));
    assert!((60_000..=120_000).contains(&world.now_ms), "{} ms", world.now_ms);
    assert!(world.requests <= 6 * 5, "{} requests", world.requests);
}

/// Gets one piece from five nodes of this rate, of which four are idle and ready to take it over.
fn lone_piece(rate: u64, link: fn(u64) -> u64) -> World {
    let (mut world, mut copy) = (World::new(0, [Honest(rate); 5]), RECORD.content.to_vec());
    (world.link, copy[0]) = (link, !copy[0]);
    assert!(world.get_blob(copy));
    println!("{} bytes in {} ms", world.bytes, world.now_ms);
    world
}

#[test]
fn a_piece_that_takes_100_s_comes_little_more_than_once() {
    for world in [lone_piece(USUAL_RATE, |_| 11), lone_piece(11, |_| USUAL_RATE)] {
        assert!(world.now_ms <= PIECE_BYTES / 11 * 120 / 100);
        assert!(world.bytes < PIECE_BYTES * 115 / 100 && world.passed_over.is_empty());
    }
}

#[test]
fn a_piece_that_takes_20_s_ends_early_in_the_third_spell_of_a_link_that_pauses() {
    let world = lone_piece(52, |ms| if ms % 16_000 < 10_000 { USUAL_RATE } else { 0 });
    assert!(world.now_ms <= 34_000 && world.passed_over.is_empty());
}
