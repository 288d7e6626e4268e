//! Boards whose syncs take time, of votes and of blocks alike.
//!
//! `cargo test -p parmix-board --lib slow_disks:: -- --nocapture` prints the figures.

use std::{collections::VecDeque, time::Duration};

use rand::RngExt;
use rayon::prelude::*;

use super::{
    latency::{disturbed_load, steady_load},
    world::{World, simulate},
};
use crate::{Mode, Part};

const MS: Duration = Duration::from_millis(1);

/// Plays `scenario` on eleven nodes, 40 ms apart, whose syncs take as long as `sync_ms` says.
fn on_disks<T>(sync_ms: impl Fn(usize) -> u32, scenario: impl AsyncFnOnce(&mut World) -> T) -> T {
    simulate(0, 11, async |world| {
        (world.network.delay, world.network.jitter) = (20 * MS, 2 * MS);
        for (node, machine) in world.machines.iter_mut().enumerate() {
            machine.sync_takes = sync_ms(node) * MS;
        }
        world.start_all();
        steady_load(world, 5).await;
        scenario(world).await
    })
}

#[test]
fn a_view_waits_for_fewer_than_three_syncs() {
    let view_with = |sync_ms| {
        let scenario = async |world: &mut World| {
            let (waits, node) = (steady_load(world, 10).await, world.running().next().unwrap());
            let views = node.node.health().timings.of(Part::View);
            let view = views.time / views.count as u32;
            println!("syncs of {sync_ms} ms: views of {view:.0?}, {waits:.0?}");
            view
        };
        on_disks(|_| sync_ms, scenario)
    };
    let views: Vec<_> = [0, 10, 40].into_par_iter().map(view_with).collect();
    assert!(views[1] < views[0] + 30 * MS && views[2] < views[0] + 120 * MS, "{views:?}");
}

#[test]
fn nodes_with_slow_disks_stay_within_seconds_of_the_others_and_do_not_set_the_pace() {
    [(1, 60), (1, 200), (3, 60), (3, 200)].into_par_iter().for_each(|(slow, ms)| {
        let scenario = async |world: &mut World| {
            // When the quickest node had applied how many entries, for as long as one has not.
            let (mut unapplied, mut lag) = (VecDeque::new(), Duration::ZERO);
            let measure = |world: &mut World| {
                let applied = || world.running().map(|it| it.app.entries());
                let (least, most) = (applied().min().unwrap(), applied().max().unwrap());
                unapplied.push_back((world.now(), most));
                while unapplied.pop_front_if(|(_, entries)| *entries <= least).is_some() {}
                lag = unapplied.front().map_or(lag, |(then, _)| lag.max(world.now() - *then));
            };
            let waits = disturbed_load(world, 30, 1, measure).await;
            println!("{slow} with syncs of {ms} ms: behind by {lag:.1?}, {waits:.0?}");
            assert!(lag < Duration::from_secs(5), "{slow}, {ms} ms: {lag:?}");
            assert!(waits.p50 < 200 * MS && waits.p99 < 600 * MS, "{slow}, {ms} ms: {waits:?}");
        };
        on_disks(|node| if node < slow { ms } else { 1 }, scenario);
    });
}

/// A cut then often finds a vote that is signed and not yet synced. The referee sees any vote that a node forgets.
#[test]
fn power_cuts_on_slow_disks_make_no_node_contradict_itself() {
    (0..24).into_par_iter().for_each(|seed| {
        simulate(seed, 4, async |world| {
            (world.network.delay, world.network.jitter) = (2 * MS, 10 * MS);
            for machine in &mut world.machines {
                machine.sync_takes = world.rng.random_range(0..60) * MS;
            }
            for _ in 0..40 {
                world.start_all();
                for _ in 0..world.rng.random_range(20..200) {
                    world.offer(1);
                    world.pass(6 * MS).await;
                }
                let is_blackout = world.rng.random_bool(0.3);
                for node in 0..4 {
                    if is_blackout || world.rng.random_bool(0.3) {
                        world.crash(node);
                    }
                }
            }
            world.start_all();
            world.finalize(5, Duration::from_secs(60)).await;
        });
    });
}

#[test]
fn no_vote_for_a_block_leaves_while_either_disk_hangs_and_the_node_says_so() {
    for is_journal in [false, true] {
        simulate(0, 4, async |world| {
            world.start_all();
            world.finalize(1, Duration::from_secs(60)).await;
            world.pass(Duration::from_secs(2)).await;
            let (machine, last_view) = (&world.machines[0], world.referee.last_view[0]);
            let disk = if is_journal { &machine.journal } else { &machine.data }.clone();
            disk.set_hanging(true);
            steady_load(world, 6).await;
            assert_eq!(world.referee.last_view[0], last_view);
            assert_eq!(world.running().next().unwrap().node.health().mode, Mode::CatchingUp);
            disk.set_hanging(false);
            world.crash(1);
            world.finalize(1, Duration::from_secs(10)).await;
        });
    }
}
