//! Federations of 5 to 11 nodes through seeded lives: votes, meetings, corrections, changes of bodies, removals, outages
//! and restores, with up to T servers that lie in their reports.
//!
//! Each node's facts go through [`plan`] and [`Stored::report`]. The boards, the disks and the operators are a model.
//! `folder/tests/lives.rs` takes one real folder through such events, and checks what it deletes.

#![allow(clippy::indexing_slicing, reason = "this is a test")]

mod promises;
mod rules_of_0_5_0;
mod world;

use std::collections::BTreeMap;

use self::{promises::Broken, world::World};

/// Whose rules the nodes follow.
#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Present,
    /// To show that the simulation can find what those got wrong.
    Of0_5_0,
}

/// The first seed that breaks each promise, and how many do.
fn broken_promises(rules: Rules, seeds: u64) -> BTreeMap<Broken, (u64, u64)> {
    let mut found = BTreeMap::new();
    for seed in 0..seeds {
        let mut world = World::new(seed, rules);
        for _ in 0..12 {
            (0..6).for_each(|_| world.step());
            world.settle();
            world.check_at_rest();
        }
        for broken in world.broken {
            found.entry(broken).or_insert((seed, 0)).1 += 1;
        }
    }
    found
}

#[test]
fn no_life_of_a_federation_breaks_a_promise() {
    let seeds = std::env::var("PARMIX_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    assert_eq!(broken_promises(Rules::Present, seeds), BTreeMap::new());
}

#[test]
fn the_simulation_finds_what_the_rules_of_0_5_0_got_wrong() {
    let found = broken_promises(Rules::Of0_5_0, 300);
    println!("{found:#?}");
    for bug in [
        Broken::TroubleForAWithdrawnRound,
        Broken::SentToABoardThatNobodyRuns,
        Broken::AskedForAnApprovalThatItNeverGave,
        Broken::NeedsASecondApproval,
    ] {
        assert!(found.contains_key(&bug), "{bug:?} is not among {found:?}");
    }
}
