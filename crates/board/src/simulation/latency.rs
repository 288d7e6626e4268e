//! How long entries wait when leaders fail under steady load, in simulated time.
//!
//! `cargo test -p parmix-board --lib latency -- --nocapture` prints the figures.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use parmix_protocol::chain::NodeId;
use rand::RngExt;
use rayon::prelude::*;

use super::{
    liar::Liar,
    world::{World, simulate},
};
use crate::{Mode, store::simulated::Folder, votes::Keys};

/// One entry is offered each time this passes.
const GAP: Duration = Duration::from_millis(2);

/// The waits from an entry's offer until the quickest node has applied it.
#[derive(Debug)]
pub struct Waits {
    pub p50: Duration,
    pub p99: Duration,
    pub longest: Duration,
}

pub async fn steady_load(world: &mut World, seconds: u64) -> Waits {
    load(world, seconds, 1).await
}

/// Offers an entry after every so many gaps.
async fn load(world: &mut World, seconds: u64, gaps: usize) -> Waits {
    disturbed_load(world, seconds, gaps, |_| {}).await
}

/// Also calls `disturb` in every gap.
pub async fn disturbed_load(
    world: &mut World,
    seconds: u64,
    gaps: usize,
    mut disturb: impl FnMut(&mut World),
) -> Waits {
    let applied =
        |world: &World| world.running().map(|it| it.app.entries()).max().unwrap() as usize;
    let (before, end) = (world.offered() as usize, world.now() + Duration::from_secs(seconds));
    let (mut offered, mut waits, mut counted) = (Vec::new(), Vec::new(), 0);
    for step in 0_usize.. {
        if world.now() >= end && waits.len() == counted {
            break;
        }
        assert!(world.now() < end + Duration::from_secs(60), "the board has stopped");
        if step.is_multiple_of(gaps) {
            world.offer(1);
            offered.push(world.now());
            counted += usize::from(world.now() < end);
        }
        disturb(world);
        world.pass(GAP).await;
        let done = &offered[waits.len()..applied(world).saturating_sub(before).min(counted)];
        waits.extend(done.iter().map(|at| world.now() - *at));
    }
    waits.sort();
    let [p50, p99, longest] = [50, 99, 100].map(|share| waits[(waits.len() - 1) * share / 100]);
    Waits { p50, p99, longest }
}

/// Plays `scenario` on eleven nodes 40 ms apart, with three who lead one after the other and may lie.
fn with_three_in_a_row(scenario: impl AsyncFnOnce(&mut World, [usize; 3])) {
    simulate(0, 11, async |world| {
        let keys = Keys::new(&world.machines[0].config).unwrap();
        let three = [1, 2, 3].map(|view| NodeId::index(keys.leader(view)));
        three.iter().for_each(|node| world.machines[*node].liar = Some(Arc::new(Liar::truthful())));
        (world.network.delay, world.network.jitter) = (Duration::from_millis(20), GAP);
        world.start_all();
        steady_load(world, 3).await;
        println!("all well: {:?}", steady_load(world, 2).await);
        scenario(world, three).await;
    });
}

fn liars(world: &World) -> impl Iterator<Item = &Arc<Liar>> {
    world.machines.iter().filter_map(|machine| machine.liar.as_ref())
}

#[test]
fn three_leaders_that_die_in_a_row_hold_entries_up_for_less_than_one_long_timeout() {
    with_three_in_a_row(async |world, three| {
        three.into_iter().for_each(|node| world.crash(node));
        let waits = steady_load(world, 5).await;
        println!("three dead: {waits:?}");
        assert!(waits.longest < Duration::from_millis(700), "{waits:?}");
    });
}

#[test]
fn three_leaders_that_waste_their_views_soon_cost_little() {
    with_three_in_a_row(async |world, _| {
        liars(world).for_each(|liar| liar.wasteful.store(true, SeqCst));
        let (first, later) = (steady_load(world, 15).await, steady_load(world, 30).await);
        println!("three slow leaders, at first: {first:?}\nand later: {later:?}");
        assert!(first.longest < Duration::from_secs(1), "{first:?}");
        assert!(later.p99 < Duration::from_millis(400), "{later:?}");
        assert!(later.p50 < Duration::from_millis(150), "{later:?}");
    });
}

#[test]
fn leaders_that_waste_their_views_soon_cost_little_at_any_rate() {
    [5, 50, 200].into_par_iter().for_each(|gaps| {
        simulate(0, 11, async |world| {
            for node in 2..5 {
                let liar = Liar::truthful();
                liar.wasteful.store(true, SeqCst);
                world.machines[node].liar = Some(Arc::new(liar));
            }
            world.network.delay = Duration::from_millis(20);
            world.start_all();
            world.pass(Duration::from_secs(12)).await;
            let waits = load(world, 25, gaps).await;
            println!("slow leaders, and an entry every {:?}: {waits:?}", GAP * gaps as u32);
            assert!(waits.longest < Duration::from_millis(500), "{waits:?}");
        });
    });
}

/// As the ledger does, the apps let fewer than 64 entries gather.
fn let_entries_gather(world: &World) {
    world.running().for_each(|process| process.app.gathers_up_to.store(64, SeqCst));
}

#[test]
fn entries_that_can_gather_share_ten_blocks_a_second() {
    with_three_in_a_row(async |world, _| {
        let_entries_gather(world);
        let before = world.referee.board.len();
        let waits = load(world, 10, 4).await;
        let blocks = world.referee.board.len() - before;
        println!("125 a second, in {blocks} blocks: {waits:?}");
        assert!(blocks <= 100 && waits.longest < Duration::from_millis(250), "{blocks}, {waits:?}");
    });
}

#[test]
fn three_leaders_that_waste_their_views_do_not_hold_gathering_entries_up_for_long() {
    [1, 4, 50].into_par_iter().for_each(|gaps| {
        with_three_in_a_row(async |world, _| {
            let_entries_gather(world);
            liars(world).for_each(|liar| liar.wasteful.store(true, SeqCst));
            let waits = load(world, 20, gaps).await;
            println!("gathering, and an entry every {:?}: {waits:?}", GAP * gaps as u32);
            assert!(waits.longest < Duration::from_millis(1200), "{waits:?}");
        });
    });
}

#[test]
fn a_spoiled_proposal_on_an_idle_board_does_not_cost_the_long_timeout() {
    simulate(0, 11, async |world| {
        world.network.delay = Duration::from_millis(20);
        world.start_all();
        world.pass(Duration::from_secs(10)).await;
        world.finalize(1, Duration::from_secs(10)).await;
        // The next leader votes for a block that it shows to nobody.
        let view = world.referee.board.last().unwrap().view + 1;
        let leader = Keys::new(&world.machines[0].config).unwrap().leader(view).index();
        world.network.withholds_blocks = Some(leader);
        let waits = steady_load(world, 1).await;
        assert!(waits.longest < Duration::from_millis(600), "{waits:?}");
    });
}

#[test]
fn a_leader_that_died_in_a_lull_does_not_cost_the_long_timeout() {
    simulate(0, 11, async |world| {
        world.network.delay = Duration::from_millis(20);
        world.start_all();
        world.pass(Duration::from_secs(10)).await;
        world.finalize(1, Duration::from_secs(10)).await;
        // The leader after the next one dies, and entries come just as its view begins.
        let view = world.referee.board.last().unwrap().view + 2;
        world.crash(Keys::new(&world.machines[0].config).unwrap().leader(view).index());
        world.finalize(1, Duration::from_secs(10)).await;
        let waits = steady_load(world, 1).await;
        println!("after a lull: {waits:?}");
        assert!(waits.longest < Duration::from_millis(500), "{waits:?}");
    });
}

#[test]
fn nodes_that_fail_just_as_the_round_opens_do_not_cost_the_long_timeout() {
    (0..11).into_par_iter().step_by(3).for_each(|first| {
        simulate(0, 11, async |world| {
            let opening = Duration::from_secs(10);
            let opens_ms = world.unix_ms() + opening.as_millis() as u64;
            world.machines.iter_mut().for_each(|machine| machine.config.blank_until_ms = opens_ms);
            world.network.delay = Duration::from_millis(20);
            world.start_all();
            world.pass(opening).await;
            (first..first + 3).for_each(|node| world.crash(node % 11));
            let waits = steady_load(world, 1).await;
            assert!(waits.longest < Duration::from_millis(700), "{waits:?}");
        });
    });
}

#[test]
fn a_node_that_started_late_does_not_keep_three_slow_leaders_from_being_skipped() {
    simulate(0, 11, async |world| {
        for node in 8..11 {
            let liar = Liar::truthful();
            liar.wasteful.store(true, SeqCst);
            world.machines[node].liar = Some(Arc::new(liar));
        }
        world.network.delay = Duration::from_millis(20);
        // The late node misses the first view in which all the others are ready.
        let keys = Keys::new(&world.machines[0].config).unwrap();
        let late = (1..).map(|view| keys.leader(view).index()).find(|node| *node < 8).unwrap();
        (0..11).filter(|node| *node != late).for_each(|node| world.start(node));
        world.pass(Duration::from_secs(3)).await;
        world.start(late);
        steady_load(world, 4).await;
        let waits = steady_load(world, 5).await;
        println!("after a late start: {waits:?}");
        assert!(waits.longest < Duration::from_millis(600), "{waits:?}");
    });
}

#[test]
fn a_skipped_leader_leads_again_once_it_has_recovered() {
    simulate(0, 4, async |world| {
        let keys = Keys::new(&world.machines[0].config).unwrap();
        let leads = |world: &World| {
            world.referee.board.iter().rev().take(4).any(|it| keys.leader(it.view) == NodeId(0))
        };
        (1..4).for_each(|node| world.start(node));
        steady_load(world, 5).await;
        assert!(!leads(world));
        world.start(0);
        steady_load(world, 15).await;
        assert!(leads(world));
    });
}

#[test]
fn silent_leaders_cost_one_wait_each_and_lead_within_seconds_of_their_return() {
    with_three_in_a_row(async |world, three| {
        for node in three {
            world.network.cut.extend((0..11).flat_map(|peer| [(node, peer), (peer, node)]));
        }
        let (first, later) = (steady_load(world, 2).await, load(world, 15, 5).await);
        world.network.heal();
        let (healed, before) = (world.now(), world.referee.board.len());
        let keys = Keys::new(&world.machines[0].config).unwrap();
        let has_led = |world: &World, node| {
            world.referee.board[before..].iter().any(|it| keys.leader(it.view).index() == node)
        };
        while !three.iter().all(|&node| has_led(world, node)) {
            steady_load(world, 1).await;
        }
        let took = world.now() - healed;
        println!(
            "three silent, at first: {first:?}\nlater: {later:?}\nall have led after {took:?}"
        );
        assert!(later.longest < Duration::from_millis(220), "{later:?}");
        assert!(took < Duration::from_secs(10), "{took:?}");
    });
}

#[test]
fn a_busy_board_goes_on_when_its_links_become_far_slower_than_its_short_timeout() {
    with_three_in_a_row(async |world, three| {
        three.into_iter().for_each(|node| world.crash(node));
        steady_load(world, 2).await;
        world.network.delay = Duration::from_millis(300);
        let waits = steady_load(world, 20).await;
        println!("600 ms apart: {waits:?}");
        assert!(waits.longest < Duration::from_secs(8), "{waits:?}");
    });
}

/// This leaves out the relay and the member's own trips, which come on top.
#[test]
#[should_panic(expected = "bug 94: distant nodes take over a second")]
fn known_issue_94_entries_are_final_within_a_second_when_nodes_are_250_ms_apart() {
    simulate(0, 11, async |world| {
        world.network.delay = Duration::from_millis(250);
        world.start_all();
        load(world, 20, 25).await;
        let waits = load(world, 20, 25).await;
        let is_soon = waits.p99 < Duration::from_secs(1);
        assert!(is_soon, "bug 94: distant nodes take over a second: {waits:?}");
    });
}

/// For 100 s four nodes are cut off, and every two seconds a different one takes the place of one of them.
#[test]
fn entries_are_final_within_ten_seconds_of_a_bad_spell_with_three_nodes_down() {
    simulate(0, 11, async |world| {
        world.network.delay = Duration::from_millis(20);
        world.start_all();
        load(world, 3, 25).await;
        for turn in 0..50 {
            world.network.heal();
            for node in (turn..turn + 4).map(|node| node % 11) {
                world.network.cut.extend((0..11).flat_map(|peer| [(node, peer), (peer, node)]));
            }
            world.offer(1);
            world.pass(Duration::from_secs(2)).await;
        }
        world.network.heal();
        (0..3).for_each(|node| world.crash(node));
        let waits = load(world, 30, 25).await;
        let is_soon = waits.longest < Duration::from_secs(10);
        assert!(is_soon, "the board stays slow after a bad spell: {waits:?}");
    });
}

/// Three leaders in a row are then dead, or waste their views.
#[test]
fn a_spell_of_cuts_or_delay_is_over_within_ten_seconds_whatever_three_leaders_then_do() {
    (0..16).into_par_iter().for_each(|case: u64| {
        with_three_in_a_row(async |world, three| {
            for turn in 0..60 + case as usize {
                world.network.heal();
                if case & 1 == 0 {
                    world.network.lag = Duration::from_millis(100 * turn as u64 + 1000);
                } else {
                    let cut = (turn..turn + 4).map(|node| node % 11);
                    let links = cut.flat_map(|node| (0..11).map(move |peer| (node, peer)));
                    world.network.cut.extend(links);
                }
                world.offer(1);
                world.pass(Duration::from_secs(2)).await;
            }
            world.network.heal();
            // What is still on its way is part of the spell.
            world.pass(Duration::from_secs(if case & 1 == 0 { 8 } else { 0 })).await;
            if case & 2 == 0 {
                three.into_iter().for_each(|node| world.crash(node));
            } else {
                liars(world).for_each(|liar| liar.wasteful.store(true, SeqCst));
            }
            let waits = load(world, 15, 25).await;
            println!("after spell {case}: {waits:?}");
            assert!(waits.longest < Duration::from_secs(10), "{case}: {waits:?}");
        });
    });
}

/// The longest wait after two minutes in which disks were slow and links quick, if three leaders in a row then fail.
async fn wait_after_slow_disks(world: &mut World, fail: impl FnOnce(&mut World)) -> Duration {
    world.network.vote_sync = Duration::from_secs(5);
    for _ in 0..60 {
        world.offer(1);
        world.pass(Duration::from_secs(2)).await;
    }
    world.network.vote_sync = Duration::ZERO;
    fail(world);
    // The votes that still wait for a disk are part of the spell.
    world.pass(Duration::from_secs(5)).await;
    let waits = load(world, 15, 25).await;
    println!("after slow disks: {waits:?}");
    waits.longest
}

#[test]
fn a_spell_of_slow_disks_is_over_within_ten_seconds_with_three_nodes_down() {
    with_three_in_a_row(async |world, three| {
        let crash = |world: &mut World| three.into_iter().for_each(|node| world.crash(node));
        assert!(wait_after_slow_disks(world, crash).await < Duration::from_secs(10));
    });
}

#[test]
fn a_spell_of_slow_disks_is_over_within_ten_seconds_with_three_wasteful_leaders() {
    with_three_in_a_row(async |world, _| {
        let waste = |world: &mut World| liars(world).for_each(|it| it.wasteful.store(true, SeqCst));
        let longest = wait_after_slow_disks(world, waste).await;
        assert!(longest < Duration::from_secs(10), "the board stays slow");
    });
}

/// A node that is not yet voting hears of a finalization with each hello, so one is always near its tip.
#[test]
fn a_restored_node_keeps_up_with_a_busy_board_until_it_may_vote() {
    simulate(0, 4, async |world| {
        world.start_all();
        steady_load(world, 2).await;
        world.replace(0, Some(Folder::empty()), Some(Folder::empty()));
        // It misses one leader's blocks, and has to fetch them. It also needs that node's answer to rejoin.
        world.network.cut.insert((1, 0));
        world.start(0);
        steady_load(world, 1).await;
        steady_load(world, 10).await;
        let heights = Vec::from_iter(world.running().map(|it| it.node.health().height));
        assert!(heights[0] + 30 > heights[1], "{heights:?}");
        assert!(world.running().next().unwrap().node.joiner.guard.get().is_none());
        world.network.heal();
        steady_load(world, 3).await;
        assert!(world.running().all(|it| it.node.health().mode == Mode::Voting));
    });
}

/// One of the ways in which a node can half fail.
fn half_fail(world: &mut World, node: usize, way: u32, peers: &[usize], is_on: bool) {
    let all = Vec::from_iter(0..11);
    let (from, to): (&[usize], &[usize]) = match way {
        0 if is_on => (&all, &all),
        1 => (&all, &[]),
        2 => (&[], &all),
        3 => (peers, peers),
        4 => (peers, &[]),
        5 => (&[], peers),
        6 if is_on => {
            world.network.stalled.insert(node, world.now() + Duration::from_millis(100));
            return;
        }
        _ => return,
    };
    world.network.cut.extend(from.iter().map(|peer| (*peer, node)));
    world.network.cut.extend(to.iter().map(|peer| (node, *peer)));
}

/// Every 15 s three nodes begin to half fail, for 8 s: they stutter, or lose some of their links.
fn waits_with_half_failures(seed: u64) -> Waits {
    simulate(seed, 11, async |world| {
        (world.network.delay, world.network.jitter) = (Duration::from_millis(25), GAP);
        world.start_all();
        let_entries_gather(world);
        steady_load(world, 3).await;
        let (began, mut faults) = (world.now(), Vec::new());
        let disturb = |world: &mut World| {
            let step = (world.now() - began).as_millis() / GAP.as_millis() % 7500;
            if step >= 4000 {
                faults.clear();
            } else if faults.is_empty() {
                for node in rand::seq::index::sample(&mut world.rng, 11, 3) {
                    let peers = Vec::from_iter((0..11).filter(|_| world.rng.random()));
                    faults.push((node, world.rng.random_range(0..7), peers, true));
                }
            }
            world.network.heal();
            for (node, way, peers, is_on) in &mut faults {
                *is_on ^= world.rng.random_bool(if *is_on { 0.0015 } else { 0.005 });
                half_fail(world, *node, *way, peers, *is_on);
            }
        };
        disturbed_load(world, 90, 2, disturb).await
    })
}

#[test]
fn three_nodes_that_half_fail_hold_entries_up_for_less_than_a_second() {
    // In the last, four leaders that have recovered are still skipped by some when three others fail.
    [0, 1, 2, 3, 23].into_par_iter().for_each(|seed| {
        let waits = waits_with_half_failures(seed);
        println!("half failures: {waits:?}");
        assert!(waits.longest < Duration::from_secs(1), "{seed}: {waits:?}");
    });
}

/// On these links a few full blocks outlast the short timeout, as the deals of key generation do.
#[test]
fn large_blocks_before_a_lull_do_not_make_three_bad_leaders_cost_more_after_it() {
    with_three_in_a_row(async |world, _| {
        world.network.link_bytes_a_second = 2e6;
        world.finalize(20_000, Duration::from_secs(60)).await;
        world.network.link_bytes_a_second = 1e9;
        world.pass(Duration::from_secs(20)).await;
        liars(world).for_each(|liar| liar.wasteful.store(true, SeqCst));
        let waits = steady_load(world, 5).await;
        println!("after large blocks: {waits:?}");
        assert!(waits.longest < Duration::from_secs(1), "{waits:?}");
    });
}

/// The longest wait of thirty entries, each offered 2 s after the last became final.
fn longest_sparse_wait(delay_ms: u64, dead: [usize; 3]) -> Duration {
    simulate(0, 11, async |world| {
        (world.network.delay, world.network.jitter) = (Duration::from_millis(delay_ms), GAP);
        world.start_all();
        let_entries_gather(world);
        load(world, 5, 25).await;
        dead.into_iter().for_each(|node| world.crash(node));
        world.pass(Duration::from_secs(6)).await;
        let mut waits = Vec::new();
        for _ in 0..30 {
            let offered = world.now();
            world.finalize(1, Duration::from_secs(60)).await;
            waits.push(world.now() - offered);
            world.pass(Duration::from_secs(2)).await;
        }
        println!("{delay_ms} ms apart, and {dead:?} dead: {waits:.1?}");
        waits.into_iter().max().unwrap()
    })
}

/// At these distances, entries gather for longer than two hops take, and for less than three.
#[test]
fn single_entries_are_final_within_two_seconds_with_three_nodes_down() {
    let cases = [(85, [2, 3, 4]), (85, [1, 5, 8]), (100, [2, 3, 4]), (100, [1, 5, 8])];
    let waits = cases.into_par_iter().map(|(delay_ms, dead)| longest_sparse_wait(delay_ms, dead));
    let longest = waits.max().unwrap();
    let is_soon = longest < Duration::from_secs(2);
    assert!(is_soon, "single entries take over two seconds: {longest:?}");
}

/// For so many turns of 5 s, four nodes' journals hang, and each turn one of them is another. Then three hang for good.
/// Returns the waits from 15 s after that.
fn waits_after_hung_disks(turns: usize, three: [usize; 3]) -> Waits {
    let hang_only = |world: &World, hung: &[usize]| {
        for (node, machine) in world.machines.iter().enumerate() {
            machine.journal.set_hanging(hung.contains(&node));
        }
    };
    simulate(0, 11, async |world| {
        world.network.delay = Duration::from_millis(20);
        world.start_all();
        let_entries_gather(world);
        load(world, 3, 25).await;
        for turn in 0..turns {
            hang_only(world, &[0, 1, 2, 3].map(|step| (turn + step) % 11));
            for _ in 0..5 {
                world.offer(1);
                world.pass(Duration::from_secs(1)).await;
            }
        }
        hang_only(world, &three);
        for _ in 0..15 {
            world.offer(1);
            world.pass(Duration::from_secs(1)).await;
        }
        let waits = load(world, 30, 500).await;
        println!("{three:?} hung after {turns} turns: {waits:?}");
        waits
    })
}

#[test]
fn entries_are_final_within_two_seconds_after_a_spell_of_hung_disks() {
    let longest_after = |turns| {
        let cases = [[2, 3, 4], [1, 5, 8], [0, 6, 10]].into_par_iter();
        cases.map(|three| waits_after_hung_disks(turns, three).longest).max().unwrap()
    };
    assert!(longest_after(0) < Duration::from_secs(2), "three hung disks are slow with no spell");
    let longest = longest_after(20);
    let is_soon = longest < Duration::from_secs(2);
    assert!(is_soon, "the board stays slow after hung disks: {longest:?}");
}

/// For so many seconds, every journal's syncs end only once in each `period`, each at a moment of its own.
async fn load_on_slow_disks(world: &mut World, seconds: u64, period: Duration) -> Waits {
    let (steps, mut step) = (period.as_millis() / GAP.as_millis(), 0);
    let disturb = |world: &mut World| {
        step += 1;
        for (node, machine) in (0..).zip(&world.machines) {
            machine.journal.set_hanging((step + node * steps / 11) % steps != 0);
        }
    };
    let waits = disturbed_load(world, seconds, 250, disturb).await;
    world.machines.iter().for_each(|machine| machine.journal.set_hanging(false));
    waits
}

/// Some of these disks pass for quick, and some seem to recover again and again.
#[test]
fn a_board_goes_on_while_all_disks_are_slow_and_is_quick_afterwards_despite_three_wasteful_leaders()
{
    [200, 400, 700, 1500, 3000].into_par_iter().for_each(|period_ms| {
        with_three_in_a_row(async |world, _| {
            let period = Duration::from_millis(period_ms);
            load_on_slow_disks(world, 40, period).await;
            let during = load_on_slow_disks(world, 40, period).await;
            liars(world).for_each(|liar| liar.wasteful.store(true, SeqCst));
            let after = load(world, 15, 25).await;
            println!("syncs of up to {period:?}: {during:?}, and afterwards {after:?}");
            assert!(during.longest < period * 10, "{period:?}: {during:?}");
            assert!(after.longest < Duration::from_secs(10), "{period:?}: {after:?}");
        });
    });
}

/// At this distance, votes to finalize come before entries have gathered for some nodes, and after that for others.
#[test]
fn single_entries_are_final_within_two_seconds_with_three_distant_nodes_down() {
    [[2, 3, 4], [1, 5, 8], [0, 6, 10]].into_par_iter().for_each(|dead| {
        simulate(0, 11, async |world| {
            (world.network.delay, world.network.jitter) = (Duration::from_millis(20), GAP);
            world.start_all();
            let_entries_gather(world);
            load(world, 5, 25).await;
            (world.network.delay, world.network.jitter) = (Duration::from_millis(230), GAP * 10);
            dead.into_iter().for_each(|node| world.crash(node));
            world.pass(Duration::from_secs(6)).await;
            for _ in 0..30 {
                world.finalize(1, Duration::from_secs(2)).await;
                world.pass(Duration::from_millis(1500)).await;
            }
        });
    });
}

/// For 100 s four nodes at a time `fail`, and then three do for good. All along, the votes of a node that the board
/// then needs wait `lag_ms` for its disk. Returns the longest wait after the spell.
fn wait_beside_a_lagging_disk(
    lag_ms: u64,
    three: [usize; 3],
    fail: fn(&mut World, &[usize]),
) -> Duration {
    simulate(0, 11, async |world| {
        world.network.delay = Duration::from_millis(20);
        world.network.lagging_disk = Some((7, Duration::from_millis(lag_ms)));
        world.start_all();
        load(world, 3, 25).await;
        for turn in 0..50 {
            fail(world, &[0, 1, 2, 3].map(|step| (turn + step) % 11));
            world.offer(1);
            world.pass(Duration::from_secs(2)).await;
        }
        fail(world, &three);
        let waits = load(world, 30, 250).await;
        println!("a lag of {lag_ms} ms, and {three:?} failed: {waits:?}");
        waits.longest
    })
}

#[test]
fn a_spell_of_cuts_is_over_within_ten_seconds_with_three_nodes_down_and_one_lagging_disk() {
    let cut_only = |world: &mut World, nodes: &[usize]| {
        world.network.heal();
        for &node in nodes {
            world.network.cut.extend((0..11).flat_map(|peer| [(node, peer), (peer, node)]));
        }
    };
    let cases = [(280, [2, 3, 4]), (280, [1, 5, 8]), (600, [2, 3, 4])].into_par_iter();
    let waits = cases.map(|(lag_ms, three)| wait_beside_a_lagging_disk(lag_ms, three, cut_only));
    assert!(waits.max().unwrap() < Duration::from_secs(10));
}

#[test]
fn a_spell_of_hung_disks_is_over_within_ten_seconds_with_three_hung_and_one_lagging() {
    let hang_only = |world: &mut World, nodes: &[usize]| {
        for (node, machine) in world.machines.iter().enumerate() {
            machine.journal.set_hanging(nodes.contains(&node));
        }
    };
    let cases = [(280, [2, 3, 4]), (280, [1, 5, 8]), (600, [2, 3, 4])].into_par_iter();
    let waits = cases.map(|(lag_ms, three)| wait_beside_a_lagging_disk(lag_ms, three, hang_only));
    assert!(waits.max().unwrap() < Duration::from_secs(10));
}

/// A restart forgets the timeout, which must then grow to the disks' pace again.
#[test]
fn after_a_power_cut_the_wait_for_a_block_is_in_proportion_to_the_disks_pace() {
    [10, 200, 400, 700, 1500, 3000].into_par_iter().for_each(|period_ms| {
        with_three_in_a_row(async |world, _| {
            let period = Duration::from_millis(period_ms);
            (0..11).for_each(|node| world.crash(node));
            world.start_all();
            let Waits { longest, .. } = load_on_slow_disks(world, 30, period).await;
            println!("after a power cut, with syncs of up to {period:?}: {longest:?}");
            assert!(longest < Duration::from_secs(3) + period * 20, "{period:?}: {longest:?}");
        });
    });
}

/// The member's first server is one of the three, so the ballot comes a hedge late. The relay and the member's own
/// trips come on top.
#[test]
fn entries_are_final_within_a_second_when_three_nodes_40_ms_away_are_cut_off() {
    const HEDGE: Duration = Duration::from_millis(300);
    with_three_in_a_row(async |world, three| {
        world.network.delay = Duration::from_millis(40);
        steady_load(world, 3).await;
        for node in three {
            world.network.cut.extend((0..11).flat_map(|peer| [(node, peer), (peer, node)]));
        }
        let waits = steady_load(world, 2).await;
        println!("three cut off: {waits:?}");
        let is_soon = HEDGE + waits.p99 < Duration::from_secs(1);
        assert!(is_soon, "three nodes that are cut off cost over a second: {waits:?}");
    });
}
