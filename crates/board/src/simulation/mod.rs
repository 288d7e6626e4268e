//! The real board on a simulated clock, network and disks. A run is a function of its seed.
//!
//! `BOARD_SEED=7` replays one seed, with `RUST_LOG=info` to see its faults.
//! `BOARD_SEEDS=10000` sets how many are run.

mod compact;
mod faults;
mod large_blocks;
mod latency;
mod liar;
mod long_absence;
mod memory;
mod network;
mod quiet;
mod referee;
mod slow_disks;
mod world;

use std::{
    collections::BTreeMap, env, ops::Range, panic::catch_unwind, sync::atomic::Ordering::SeqCst,
    time::Duration,
};

use bytes::Bytes;
use parmix_protocol::chain::NodeId;
use rand::RngExt;
use rayon::prelude::*;
use tracing_subscriber::EnvFilter;

use self::world::{World, simulate};
use crate::{
    Mode, Part,
    links::Channel,
    store::simulated::{Cache, Folder},
};

const SEEDS_PER_CORE: u64 = 16;
const A_WHILE: Duration = Duration::from_secs(60);

fn setting(name: &str) -> Option<u64> {
    env::var(name).ok().map(|text| text.parse().unwrap())
}

#[test]
fn random_faults_never_fork_lose_or_stop_the_board() {
    if let Some(seed) = setting("BOARD_SEED") {
        tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::from_default_env())
            .without_time()
            .init();
        faults::run(seed);
        return;
    }
    let cores = rayon::current_num_threads() as u64;
    let seeds = 0..setting("BOARD_SEEDS").unwrap_or(SEEDS_PER_CORE * cores.max(2));
    let runs = seeds.into_par_iter().map(|seed| (seed, catch_unwind(|| faults::run(seed)).ok()));
    let (mut happened, mut failed) = (BTreeMap::<_, usize>::new(), Vec::new());
    for (seed, outcome) in runs.collect::<Vec<_>>() {
        let Some(outcome) = outcome else {
            failed.push(seed);
            continue;
        };
        for (what, count) in outcome.happened.into_iter().chain([("block", outcome.board.len())]) {
            *happened.entry(what).or_default() += count;
        }
    }
    println!("{happened:#?}");
    assert!(failed.is_empty(), "set BOARD_SEED to replay one of {failed:?}");
    for what in ["equivocation", "power cut", "lost data", "lost journal", "old journal"] {
        assert!(happened.get(what) > Some(&0), "no seed had any {what}");
    }
}

#[test]
fn a_failed_sync_on_each_node_in_turn_and_then_a_power_cut_of_all_lose_no_block() {
    for (seed, cache) in (0..8).zip(Cache::ALL.into_iter().cycle()) {
        simulate(seed, 5, async |world| {
            world.machines.iter_mut().for_each(|it| it.data = Folder::with_cache(cache));
            world.start_all();
            for node in 0..5 {
                // One of so many steps in a row is a sync.
                for successes in 0..3 {
                    world.finalize(1, A_WHILE).await;
                    world.restart_at_failure(node, successes).await;
                }
            }
            world.finalize(1, A_WHILE).await;
            (0..5).for_each(|node| world.crash(node));
            world.start_all();
            world.finalize(1, A_WHILE).await;
        });
    }
}

/// The first node has one view of silence left when the others ask it.
#[test]
fn three_journals_lost_while_a_fourth_node_rejoins_do_not_stop_the_board() {
    for seed in 0..4 {
        simulate(seed, 11, async |world| {
            world.network.delay = Duration::from_millis(20);
            world.start_all();
            world.finalize(2, A_WHILE).await;
            world.replace(0, None, Some(Folder::empty()));
            world.start_all();
            let deadline = world.now() + A_WHILE;
            loop {
                let joiner = world.running().next().unwrap().node.joiner.clone();
                let views = world.running().map(|process| process.node.joiner.certificates.view());
                let view = views.max().unwrap();
                if joiner.guard.get().is_some_and(|guard| guard.bound() <= view + 1) {
                    break;
                }
                assert!(world.now() < deadline, "the first did not learn its bound");
                world.offer(1);
                world.pass(Duration::from_millis(1)).await;
            }
            (1..4).for_each(|node| world.replace(node, None, Some(Folder::empty())));
            world.start_all();
            world.finalize(3, A_WHILE).await;
        });
    }
}

#[test]
fn a_certificate_that_only_silent_nodes_hold_still_reaches_the_others() {
    simulate(0, 9, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        world.pass(Duration::from_millis(100)).await;
        (0..3).for_each(|node| world.replace(node, None, Some(Folder::empty())));
        world.start_all();
        // They rejoin before the six give up on their view. Their votes to skip it are then lost.
        let deadline = world.now() + A_WHILE;
        while world.running().take(3).any(|process| process.node.joiner.guard.get().is_none()) {
            assert!(world.now() < deadline, "the three did not rejoin");
            world.pass(Duration::from_millis(2)).await;
        }
        world.network.cut.extend((0..3).flat_map(|from| (3..9).map(move |to| (from, to))));
        world.offer(1);
        world.pass(A_WHILE / 6).await;
        let views: Vec<_> = world.running().map(|process| process.node.health().view).collect();
        assert!(
            views[0] > views[8],
            "the silent nodes hold no certificate of their own: {views:?}"
        );
        world.network.heal();
        world.finalize(1, A_WHILE).await;
    });
}

#[test]
fn random_faults_do_not_stop_a_board_so_large_that_certificates_go_to_few() {
    let all = 0..setting("BOARD_SEEDS").unwrap_or(4);
    let seeds = setting("BOARD_SEED").map_or(all, |seed| seed..seed + 1);
    let fails = |&seed: &u64| catch_unwind(|| faults::run_on(seed, 16)).is_err();
    let failed: Vec<_> = seeds.into_par_iter().filter(fails).collect();
    assert!(failed.is_empty(), "set BOARD_SEED to replay one of {failed:?}");
}

#[test]
fn a_node_reports_each_part_of_its_views_and_the_views_of_a_dead_leader_as_lost() {
    simulate(0, 5, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        world.crash(4);
        for _ in 0..10 {
            world.finalize(1, A_WHILE).await;
        }
        let timings = world.running().next().unwrap().node.health().timings;
        assert!(timings.by_name().all(|(_, spent)| spent.count > 0), "{timings:?}");
        let [views, lost, votes] =
            [Part::View, Part::LostView, Part::WaitForVotes].map(|part| timings.of(part));
        assert!(views.count >= 11 && timings.full_blocks == 0, "{timings:?}");
        assert!(Duration::ZERO < votes.time && votes.time < views.time, "{timings:?}");
        assert!(views.time + lost.time < world.now(), "{timings:?}");
    });
}

#[test]
fn a_large_board_spends_less_on_certificates_than_twice_its_votes() {
    simulate(0, 38, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        let received =
            |world: &world::World| world.running().next().unwrap().node.health().received;
        let before = received(world);
        for _ in 0..5 {
            world.finalize(1, A_WHILE).await;
        }
        let bytes: BTreeMap<_, _> = received(world).since(before).by_kind().collect();
        assert!(bytes["certificates"] < 2 * bytes["votes"], "{bytes:?}");
    });
}

/// Of twenty nodes, six miss some views. Then the five before them die, and the board needs them.
#[test]
fn nodes_left_behind_catch_up_though_all_who_relay_certificates_to_them_are_dead() {
    simulate(0, 20, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        world.network.cut.extend((0..14).flat_map(|from| (14..20).map(move |to| (from, to))));
        for _ in 0..7 {
            world.offer(1);
            world.pass(Duration::from_millis(700)).await;
        }
        let views: Vec<_> = world.running().map(|process| process.node.health().view).collect();
        assert!(views[0] > views[19], "nobody was left behind: {views:?}");
        (9..14).for_each(|node| world.crash(node));
        world.offer(1);
        world.pass(Duration::from_secs(5)).await;
        world.network.heal();
        world.finalize(1, A_WHILE).await;
    });
}

#[test]
fn a_seed_gives_the_same_run_again() {
    assert_eq!(faults::run(1), faults::run(1));
}

#[test]
fn three_dead_leaders_cost_one_timeout_between_them() {
    simulate(0, 11, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        [2, 5, 6].into_iter().for_each(|node| world.crash(node));
        let began = world.now();
        for _ in 0..25 {
            world.finalize(1, A_WHILE).await;
        }
        let timeouts = world.machines[0].config.timeouts;
        assert!(world.now() - began < timeouts.view + timeouts.block_gap * 25 * 3 / 2);
    });
}

#[test]
fn full_blocks_become_final_on_links_too_thin_for_the_usual_timeout() {
    simulate(0, 4, async |world| {
        world.network.delay = Duration::from_millis(20);
        world.network.link_bytes_a_second = 250_000.0;
        world.start_all();
        world.finalize(20_000, A_WHILE * 2).await;
    });
}

#[test]
fn any_board_survives_three_nodes_restored_from_their_keys_at_any_moment_of_a_view() {
    let cases = [9, 10, 11]
        .into_par_iter()
        .flat_map(|nodes| (0..8).into_par_iter().map(move |n| (nodes, n)));
    cases.for_each(|(nodes, moment)| {
        simulate(moment, nodes, async |world| {
            world.network.delay = Duration::from_millis(20);
            world.start_all();
            world.finalize(1, A_WHILE).await;
            world.offer(1);
            world.pass(Duration::from_millis(10 * moment)).await;
            (0..3)
                .for_each(|node| world.replace(node, Some(Folder::empty()), Some(Folder::empty())));
            world.start_all();
            world.finalize(1, A_WHILE).await;
        });
    });
}

#[test]
fn a_node_that_lost_its_journal_stays_silent_while_too_few_peers_remember() {
    simulate(0, 9, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        (0..4).for_each(|node| world.replace(node, None, Some(Folder::empty())));
        let last_views = world.referee.last_view[..4].to_vec();
        world.start_all();
        tempt_to_vote(world).await;
        assert!(
            world.running().take(4).all(|process| process.node.health().mode == Mode::Rejoining)
        );
        assert_eq!(world.referee.last_view[..4], last_views);
    });
}

/// The power fails everywhere a moment later in each run, so in some the four are silent when it does.
#[test]
fn eleven_nodes_survive_four_restored_at_once_and_a_power_cut_as_they_rejoin() {
    (0..16).into_par_iter().for_each(|moment| {
        simulate(moment, 11, async |world| {
            world.network.delay = Duration::from_millis(20);
            world.start_all();
            world.finalize(1, A_WHILE).await;
            world.offer(1);
            world.pass(Duration::from_millis(10 * moment)).await;
            restore(world, 0..4);
            world.start_all();
            world.pass(Duration::from_millis(150 * moment)).await;
            (0..11).for_each(|node| world.crash(node));
            world.start_all();
            world.finalize(1, A_WHILE).await;
        });
    });
}

/// A node that does not answer may remember more than all the others.
#[test]
fn seven_peers_are_not_enough_for_a_restored_node_while_others_are_merely_away() {
    simulate(0, 11, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        restore(world, 0..3);
        world.crash(10);
        let last_views = world.referee.last_view[..3].to_vec();
        (0..3).for_each(|node| world.start(node));
        tempt_to_vote(world).await;
        assert_eq!(world.referee.last_view[..3], last_views);
        assert!(world.running().all(|process| process.node.health().stranded.is_empty()));
    });
}

#[test]
fn with_five_of_eleven_restored_none_of_them_votes_and_every_node_names_them() {
    simulate(0, 11, async |world| {
        world.start_all();
        world.finalize(1, A_WHILE).await;
        restore(world, 0..5);
        let last_views = world.referee.last_view[..5].to_vec();
        world.start_all();
        tempt_to_vote(world).await;
        assert_eq!(world.referee.last_view[..5], last_views);
        let five = Vec::from_iter((0..5).map(NodeId));
        world.running().for_each(|process| assert_eq!(process.node.health().stranded, five));
    });
}

/// Nobody votes on an idle board, so a node's silence shows something only while an entry waits.
async fn tempt_to_vote(world: &mut World) {
    world.offer(1);
    world.pass(A_WHILE / 6).await;
}

/// Puts these nodes back to their keys alone.
fn restore(world: &mut World, nodes: Range<usize>) {
    nodes.for_each(|node| world.replace(node, Some(Folder::empty()), Some(Folder::empty())));
}

fn open_much_later(world: &mut World) {
    world.machines.iter_mut().for_each(|machine| machine.config.blank_until_ms = 1 << 50);
}

#[test]
fn a_board_starts_although_its_nodes_were_restored_before_their_first_start() {
    for (restored, is_open) in [(4, true), (11, false)] {
        simulate(0, 11, async |world| {
            if !is_open {
                open_much_later(world);
            }
            restore(world, 0..restored);
            world.start_all();
            world.finalize(1, A_WHILE).await;
        });
    }
}

/// The eight cannot tell whether the three hold a board.
#[test]
fn restored_nodes_begin_a_board_only_once_the_absent_ones_have_answered() {
    simulate(0, 11, async |world| {
        open_much_later(world);
        restore(world, 0..8);
        (0..8).for_each(|node| world.start(node));
        world.pass(A_WHILE / 4).await;
        assert!(world.running().all(|process| process.node.health().mode == Mode::Rejoining));
        world.start_all();
        world.finalize(1, A_WHILE).await;
    });
}

/// Either some nodes still hold the board, or all have lost it after members may have had receipts.
#[test]
fn restored_nodes_never_begin_a_second_board() {
    for (restored, is_open) in [(8, false), (11, true)] {
        simulate(0, 11, async |world| {
            if !is_open {
                open_much_later(world);
            }
            world.start_all();
            world.finalize(1, A_WHILE).await;
            restore(world, 0..restored);
            world.start_all();
            world.pass(A_WHILE / 4).await;
            let mut modes = world.running().take(restored).map(|it| it.node.health().mode);
            assert!(modes.all(|mode| mode == Mode::Rejoining));
            // A node that took the board for unstarted would be silent too, but only for a few views.
            assert!(world.running().take(restored).all(|it| it.node.joiner.guard.get().is_none()));
        });
    }
}

/// Nodes 0 to 7 finalize a block. Then the `restored` nodes lose their disks, and those before them lie: they run
/// copies from before the start. Nodes 8 to 10 start only now, and nodes 5 to 7, who alone remember, are not heard.
/// The restored nodes must wait for them.
async fn lure_to_a_second_board(world: &mut World, restored: Range<usize>) {
    let unused = world.machines[0].journal.synced();
    (0..8).for_each(|node| world.start(node));
    world.finalize(1, A_WHILE).await;
    restore(world, restored.clone());
    for liar in 0..restored.start {
        world.crash(liar);
        let machine = &mut world.machines[liar];
        (machine.journal, machine.data) = (unused.synced(), Folder::empty());
        machine.liar = Some(liar::Liar::truthful().into());
    }
    world.network.cut.extend((5..8).flat_map(|from| (0..11).map(move |to| (from, to))));
    world.pass(Duration::from_secs(1)).await;
    world.start_all();
    world.pass(A_WHILE / 4).await;
    let modes = Vec::from_iter(world.running().map(|process| process.node.health().mode));
    assert_eq!(modes[restored.clone()], vec![Mode::Rejoining; restored.len()]);
    world.network.heal();
    world.finalize(1, A_WHILE).await;
}

/// Issuers get receipts before the opening, so a second board would drop some.
#[test]
fn three_liars_cannot_lead_two_restored_nodes_to_a_second_board_before_the_opening() {
    simulate(0, 11, async |world| {
        open_much_later(world);
        lure_to_a_second_board(world, 3..5).await;
    });
}

/// With four liars and three latecomers, seven nodes say that they remember nothing.
#[test]
fn three_servers_and_a_witness_cannot_lead_one_restored_node_to_a_second_board() {
    simulate(0, 11, async |world| lure_to_a_second_board(world, 4..5).await);
}

/// Every node votes in the first view, but only liars could have kept those votes. The referee fails
/// the run if a node then signs anything that could contradict its forgotten vote.
#[test]
fn restored_nodes_that_begin_a_board_contradict_no_vote_that_nobody_shows() {
    simulate(0, 11, async |world| {
        open_much_later(world);
        world.offer(1);
        world.start_all();
        world.pass(Duration::from_millis(50)).await;
        world.network.cut.extend((0..11).flat_map(|from| (0..11).map(move |to| (from, to))));
        world.pass(A_WHILE / 6).await;
        assert!(world.referee.board.is_empty() && world.referee.last_view.contains(&1));
        restore(world, 0..11);
        world.network.heal();
        world.start_all();
        world.finalize(1, A_WHILE).await;
    });
}

#[test]
fn after_the_seal_a_restored_node_rejoins_although_three_nodes_are_silent() {
    (0..8).into_par_iter().for_each(|moment| {
        simulate(moment, 11, async |world| {
            world.network.delay = Duration::from_millis(20);
            world.seal_after = 1;
            world.start_all();
            world.finalize(1, A_WHILE).await;
            world.offer(1);
            world.pass(Duration::from_millis(10 * moment)).await;
            (8..11).for_each(|node| world.crash(node));
            restore(world, 0..1);
            world.start(0);
            // In some runs it is restarted while it is silent.
            world.pass(Duration::from_millis(200 * moment)).await;
            world.crash(0);
            world.start(0);
            world.finalize(1, A_WHILE).await;
        });
    });
}

#[test]
fn a_node_that_made_do_with_seven_backs_no_later_round_until_an_eighth_has_answered() {
    simulate(0, 11, async |world| {
        world.seal_after = 1;
        world.start_all();
        world.finalize(1, A_WHILE).await;
        (8..11).for_each(|node| world.crash(node));
        restore(world, 0..1);
        world.start(0);
        world.running().for_each(|process| process.app.input_from.store(2, SeqCst));
        world.finalize(1, A_WHILE).await;
        world.offer(1);
        world.pass(A_WHILE / 4).await;
        assert!(world.running().all(|process| process.app.entries() == 2));

        world.start(8);
        world.finalize(0, A_WHILE).await;
        world.crash(8);
        world.finalize(1, A_WHILE).await;
    });
}

/// As in the attack above, but the node has kept its blocks, and so is content with seven answers.
#[test]
fn a_restored_node_that_holds_the_seal_never_votes_below_it() {
    simulate(0, 11, async |world| {
        world.seal_after = 2;
        let unused = world.machines[0].journal.synced();
        (0..8).for_each(|node| world.start(node));
        world.finalize(1, A_WHILE).await;
        world.finalize(1, A_WHILE).await;
        world.replace(4, None, Some(Folder::empty()));
        for liar in 0..4 {
            world.crash(liar);
            let machine = &mut world.machines[liar];
            (machine.journal, machine.data) = (unused.synced(), Folder::empty());
            machine.liar = Some(liar::Liar::truthful().into());
        }
        world.network.cut.extend((5..8).flat_map(|from| (0..11).map(move |to| (from, to))));
        world.pass(Duration::from_secs(1)).await;
        world.start_all();
        world.pass(A_WHILE / 4).await;
        let restored = world.machines[4].process.as_ref().unwrap();
        assert!(restored.node.joiner.guard.get().is_some());
        assert_eq!(restored.node.health().mode, Mode::Rejoining);
    });
}

#[test]
fn before_the_seal_a_restored_node_waits_while_three_nodes_are_silent() {
    simulate(0, 11, async |world| {
        world.seal_after = 2;
        world.start_all();
        world.finalize(1, A_WHILE).await;
        (8..11).for_each(|node| world.crash(node));
        restore(world, 0..1);
        let last_view = world.referee.last_view[0];
        world.start(0);
        world.offer(1);
        world.pass(A_WHILE / 4).await;
        assert_eq!(world.referee.last_view[0], last_view);
        assert!(world.running().next().unwrap().node.joiner.guard.get().is_none());
    });
}

#[test]
fn random_bytes_on_every_channel_do_not_stop_the_board() {
    simulate(0, 4, async |world| {
        world.start_all();
        for step in 0..200 {
            world.offer(u64::from(step == 100));
            for channel in Channel::ALL.repeat(20) {
                let len = world.rng.random_range(0..300);
                // Small bytes make tags and lengths that decoders accept.
                let top = if world.rng.random() { 3 } else { 255 };
                let junk = Bytes::from_iter((0..len).map(|_| world.rng.random_range(0..=top)));
                world
                    .running()
                    .take(3)
                    .for_each(|p| p.node.receive(NodeId(3), channel, junk.clone()));
            }
            world.pass(Duration::from_millis(20)).await;
        }
        assert!(!world.referee.board.is_empty());
        world.finalize(1, A_WHILE).await;
    });
}
