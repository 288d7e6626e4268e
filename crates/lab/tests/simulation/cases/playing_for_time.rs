//! At most T servers hold the mix up for as long as they can, and sign nothing that can be blamed.

use super::publish_all;
use crate::{
    random::Dice,
    scenario::{Cue, Harm, Region, Scenario, Strike, Work},
};

/// Longer than any run.
const NEVER_MS: u64 = 86_400_000;

/// Servers 3, 4 and 6 lie. Server 0 is honest, and has a slow machine. Servers 3 and 6 are slow on purpose, so that
/// three servers are demoted, server 3 last. From the second phase on, servers 3 and 4 shuffle nothing.
fn shirkers(seed: u64) -> Scenario {
    let mut round = Scenario::nine_batches(seed);
    for (node, machine) in round.machines.iter_mut().enumerate() {
        machine.shuffle_ms = match node {
            0 | 6 => 4000,
            3 => 2800,
            _ => 1000,
        };
    }
    let shirk = Harm::Dawdle(Work::Shuffling, NEVER_MS);
    round
        .with_strikes([3, 4].map(|node| Strike::for_good(node, Cue::Accepted(4), 0, shirk.clone())))
}

/// While server 6 is absent only two may be demoted, so servers 3 and 4 take turns at being first in line.
#[test]
fn two_servers_cannot_hold_a_batch_for_ever_while_a_third_comes_and_goes() {
    let flicker = Strike::for_good(6, Cue::Accepted(4), 0, Harm::Flicker { period_ms: 3000 });
    for report in publish_all(&[0, 1, 5].map(|seed| shirkers(seed).with_strikes([flicker.clone()])))
    {
        assert!(report.took_ms < 90_000 && report.blamed.is_empty(), "{} ms", report.took_ms);
    }
}

/// Two neighbours hold back some of their work, and a third liar comes and goes, beside a slow honest machine.
fn time_wasters(seed: u64) -> Scenario {
    let mut dice = Dice::new(seed, 8);
    let mut round = Scenario::nine_batches(seed);
    let mut servers = Vec::from_iter(0..round.servers);
    servers.rotate_left(dice.below(round.servers));
    dice.shuffle(&mut servers[2..]);
    let (neighbours, third, slow) = ([servers[0], servers[1]], servers[2], servers[3]);

    round.machines.iter_mut().for_each(|machine| machine.shuffle_ms = 1000);
    round.machines[slow].shuffle_ms = dice.between(2600, 4000);
    round.machines[third].shuffle_ms = dice.between(3000, 4000);
    round.machines[neighbours[0]].shuffle_ms = dice.between(2400, 3000);

    let cue = Cue::Accepted(dice.between(2, 6) as u16);
    let flicker = Harm::Flicker { period_ms: dice.one_of(&[1500, 3000, 6000]) };
    round.strikes.push(Strike::for_good(third, cue, 0, flicker));
    let mut kinds = [Work::Shuffling, Work::Checking, Work::Decrypting];
    dice.shuffle(&mut kinds);
    for &work in &kinds[..=dice.below(kinds.len())] {
        let dawdle = Harm::Dawdle(work, dice.one_of(&[4000, NEVER_MS, NEVER_MS]));
        round.strikes.extend(neighbours.map(|node| Strike::for_good(node, cue, 0, dawdle.clone())));
    }
    round
}

#[test]
fn the_mix_ends_under_random_faults_of_liars_who_play_for_time() {
    let seeds = std::env::var("PARMIX_SEEDS").map_or(40, |text| text.parse().unwrap());
    for report in publish_all(&Vec::from_iter((0..seeds).map(time_wasters))) {
        assert!(report.blamed.is_empty() && report.remixes.is_empty());
    }
}

/// Six large batches of common answers, and 41 small ones of local answers. A large shuffle takes 5 s. A small
/// delivery must not give the liar a new timeout, which is that of a large batch.
#[test]
fn one_server_that_is_just_in_time_with_each_share_costs_under_three_times_the_time() {
    let regions = vec![Region { members: 1, min_inputs: 1 }; 40];
    let calm = Scenario::calm(0, 9, 2, 3);
    let mut healthy =
        Scenario { regions, members: 42, batches: 6, extra_patience_ms: 7_200_000, ..calm };
    healthy.machines.iter_mut().for_each(|machine| machine.shuffle_ms = 5000);
    let dawdle = Strike::for_good(4, Cue::Decrypt, 0, Harm::Dawdle(Work::Decrypting, 32_000));
    let reports = publish_all(&[healthy.clone(), healthy.with_strikes([dawdle])]);
    let took = Vec::from_iter(reports.iter().map(|report| report.took_ms));
    assert!(
        took[1] < 3 * took[0],
        "one liar who is just in time triples the time of a divided round: {took:?} ms"
    );
}
