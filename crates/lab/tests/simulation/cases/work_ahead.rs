//! The random faults and lies of [`scenario`], moved into the rounds that have pledges and handovers.

use parmix_lab::lies::Name;
use parmix_protocol::ballot::Comments;

use super::{play_all, seeds::number};
use crate::{
    model::{Report, run},
    random::{Dice, scenario},
    scenario::{Cue, Harm, Point, Scenario},
};

fn play(round: fn(u64) -> Option<Scenario>, usual_count: u64) -> Vec<Report> {
    if let Some(alone) = number("PARMIX_SEED").and_then(round) {
        println!("{alone:#?}");
        return vec![run(alone, true)];
    }
    let seeds = number("PARMIX_FIRST_SEED").unwrap_or(0)..;
    let count = number("PARMIX_SEEDS").unwrap_or(usual_count) as usize;
    play_all(&Vec::from_iter(seeds.filter_map(round).take(count)))
}

fn with_more_lies(mut round: Scenario, dice: &mut Dice, lies: &[Name]) -> Scenario {
    for server in 0..round.servers {
        if round.is_liar(server) {
            if dice.percent(50) {
                round.machines[server].timed_lies.clear();
            }
            round = round.with_lie(server, dice.one_of(lies));
        }
    }
    round
}

/// A lone batch on a board that allows pledges. Server k has step k, and is struck within its own shuffle.
fn chained(seed: u64) -> Option<Scenario> {
    use {Name::*, Point::*};
    let (mut round, mut dice) = (scenario(seed), Dice::new(seed, 11));
    if round.servers < 2 * round.tolerate + 2 {
        return None;
    }
    round.batches = 1;
    round.embargo_ms = dice.percent(20).then(|| dice.between(1000, 8000));
    round.has_room_for_pairs = dice.percent(50);
    if dice.percent(25) {
        round.comments = Comments::Apart;
    }
    for machine in &mut round.machines {
        machine.shuffle_ms *= dice.one_of(&[1, 1, 3]);
    }
    let steps = round.tolerate + 1;
    for strike in &mut round.strikes {
        let point = dice.one_of(&[Permuted, OutputStored, OutputAnnounced, Computed, Posted]);
        strike.cue = match strike.cue {
            Cue::Accepted(_) | Cue::Shuffle(..) if strike.node < steps => {
                Cue::Shuffle(strike.node, strike.node as u16, point)
            }
            Cue::Accepted(step) => Cue::Accepted(step % steps as u16),
            cue => cue,
        };
    }
    Some(with_more_lies(round, &mut dice, &[Bait, Bait, Bait, FalsePledge, Shirk]))
}

/// Two batches for each server, and servers that are slower than they said.
fn with_seats_that_move(seed: u64) -> Option<Scenario> {
    use Name::*;
    let (mut round, mut dice) = (scenario(seed), Dice::new(seed, 12));
    // With more servers a run takes many seconds.
    if round.servers != 5 && !(round.servers == 9 && dice.percent(5)) {
        return None;
    }
    round.batches = 2 * round.servers as u16;
    round.members = u32::from(round.batches.pow(2));
    (round.one_core_job_ms, round.has_room_for_pairs) = (Some(0), dice.percent(50));
    round.embargo_ms = dice.percent(10).then(|| dice.between(1000, 30_000));
    round.weather.load_percent = 10;
    for machine in &mut round.machines {
        machine.shuffle_ms = dice.one_of(&[300, 300, 300, 600]);
    }
    round.strikes.retain(|strike| !matches!(strike.harm, Harm::Slow));
    Some(with_more_lies(round, &mut dice, &[Shirk, Shirk, Bait]))
}

#[test]
fn every_promise_holds_in_a_chain_under_random_faults_and_baits() {
    let reports = play(chained, 60);
    let has_lost = |report: &&Report| {
        report.pledges.iter().any(|(slot, by)| report.authors.get(slot).is_some_and(|it| it != by))
    };
    let lost = reports.iter().filter(has_lost).count();
    println!("a pledge lost in {lost} of {} runs", reports.len());
    assert!(lost > 0);
}

#[test]
fn every_promise_holds_under_random_faults_while_seats_move() {
    let reports = play(with_seats_that_move, 8);
    let moved = reports.iter().filter(|report| report.saw("seat handed over")).count();
    println!("seats moved in {moved} of {} runs", reports.len());
    assert!(moved > 0);
}
