//! Promise 7, the time of the seal, and extensions, with many members and faults near the close and the cutoff.
//! A run fails if a ballot that was cast by the close is not counted, or a late one is, or if T faults move the cutoff.

use parmix_lab::{lies::Name, workload::Disk};

use super::{play_all, publish_all};
use crate::{
    random::Dice,
    scenario::{CLOSE_MS, CUTOFF_MS, Cue, Demand, Harm, Restart, Scenario, Strike, Weather},
};

const LIES: [Name; 10] = {
    use Name::*;
    [
        AdmitLate,
        LastMoment,
        LastMoment,
        Censor,
        Forge,
        SlowLeader,
        Silent,
        FalseWord,
        WithholdWord,
        FalseConsent,
    ]
};
const ALLOWANCE_MS: u64 = 60_000;
const EXTENDED_MS: u64 = CUTOFF_MS + 20_000;

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("PARMIX_SEEDS").map_or(usual, |text| text.parse().unwrap())
}

fn busy_close(seed: u64, dice: &mut Dice) -> Scenario {
    let mut scenario =
        Scenario { batches: 1, closing_members: 24, ..Scenario::calm(seed, 9, 2, 3) };
    scenario.machines.iter_mut().for_each(|machine| machine.shuffle_ms = 10);
    let (latency_ms, unsettled_percent) = (dice.one_of(&[2, 20, 40]), dice.one_of(&[0, 0, 15, 40]));
    scenario.weather = Weather { latency_ms, unsettled_percent, ..scenario.weather };
    scenario
}

fn kill(disk: Disk) -> Harm {
    Harm::Kill(Restart::with(disk))
}

/// Each scenario of `seeds`, with its faults at the close and at the cutoff. Odd seeds have an allowance.
fn at_both_edges(
    seeds: std::ops::Range<u64>,
    make: impl Fn(u64, u64) -> Scenario,
) -> Vec<Scenario> {
    let cases = seeds.flat_map(|seed| [(seed, CLOSE_MS), (seed, CUTOFF_MS)]);
    let with_allowance = |(seed, edge_ms)| Scenario {
        auto_extend_ms: seed % 2 * ALLOWANCE_MS,
        ..make(seed, edge_ms)
    };
    cases.map(with_allowance).collect()
}

/// Any three nodes fail or lie, from some moment around `edge_ms`.
fn three_faulty(seed: u64, edge_ms: u64) -> Scenario {
    let dice = &mut Dice::new(seed, 2);
    let mut scenario = busy_close(seed, dice);
    let (first, step) = (dice.below(11), dice.one_of(&[1, 1, 2, 4]));
    let (liars_percent, shared_lie) = (dice.one_of(&[0, 50, 100, 100]), dice.one_of(&LIES));
    for node in (0..3).map(|number| (first + number * step) % 11) {
        if node < scenario.servers && dice.percent(liars_percent) {
            let lie = if dice.percent(70) { shared_lie } else { dice.one_of(&LIES) };
            scenario = scenario.with_lie(node, lie);
            continue;
        }
        let peers = (0..11).filter(|&peer| peer != node && dice.percent(70)).collect();
        let harms = [
            kill(dice.one_of(&[Disk::Kept, Disk::Empty, Disk::Restored])),
            Harm::Pause,
            Harm::Slow,
            Harm::Flood,
            Harm::Skew(dice.one_of(&[-8000, -1500, -400, 400, 1500, 8000])),
            Harm::Cut { peers, one_way: dice.percent(50) },
        ];
        let at_ms = dice.between(edge_ms - 2000, edge_ms + 1200);
        let strike = Strike::for_good(node, Cue::Start, at_ms, dice.one_of(&harms));
        let for_ms = dice.percent(60).then(|| dice.between(50, 3000));
        scenario.strikes.push(Strike { for_ms, ..strike });
    }
    scenario
}

#[test]
fn with_any_three_failing_or_lying_every_ballot_by_the_close_counts_and_the_seal_is_prompt() {
    let reports = publish_all(&at_both_edges(seeds(64), three_faulty));
    for (run, report) in reports.iter().enumerate() {
        assert!(report.saw("input owed") && report.saw("prompt seal"), "run {run}: {report:?}");
    }
    for lie in LIES {
        assert!(reports.iter().any(|report| report.told.contains(&lie)), "{lie} was never told");
    }
    let mut seals = Vec::from_iter(reports.iter().map(|report| report.seal_ms));
    seals.sort_unstable();
    println!("the seal took {} ms at the median, and {:?}", seals[seals.len() / 2], seals.last());
}

#[test]
fn the_same_holds_while_the_issuer_reissues_revokes_and_adds_members_around_the_cutoff() {
    let changing = |seed, edge_ms| Scenario { changed_members: 24, ..three_faulty(seed, edge_ms) };
    let reports = publish_all(&at_both_edges(seeds(16), changing));
    assert!(reports.iter().all(|report| report.saw("prompt seal")));
    for what in
        ["change made", "change refused", "old credential refused", "new credential accepted"]
    {
        assert!(reports.iter().any(|report| report.saw(what)), "{what} never happened");
    }
}

#[test]
fn when_all_is_well_the_seal_takes_a_second_at_most() {
    let calm = |seed, _| Scenario { closing_members: 24, ..Scenario::calm(seed, 9, 2, 3) };
    for report in publish_all(&Vec::from_iter(at_both_edges(0..8, calm).into_iter().step_by(2))) {
        assert!(report.seal_ms <= 1000, "{} ms", report.seal_ms);
    }
}

/// The longest that a ballot of the last 65 ms before `edge_ms` waits for its outcome, for each of some seeds.
fn last_instant_waits_ms(seeds: u64, edge_ms: u64, liars: &[usize]) -> Vec<u64> {
    let scenario = |seed| {
        let mut scenario = busy_close(seed, &mut Dice::new(seed, 2));
        (scenario.weather.latency_ms, scenario.weather.unsettled_percent) = (40, 0);
        (scenario.closing_members, scenario.rush_ms) = (96, Some(edge_ms - 65..edge_ms + 1));
        (scenario.auto_extend_ms, scenario.ends_at_seal) = (ALLOWANCE_MS, true);
        liars.iter().fold(scenario, |it, &liar| it.with_lie(liar, Name::LastMoment))
    };
    let mut longest_ms = Vec::new();
    for report in play_all(&Vec::from_iter((0..seeds).map(scenario))) {
        assert_eq!(report.waits_ms.len(), 96);
        longest_ms.extend(report.waits_ms.iter().map(|wait| wait.end - wait.start).max());
    }
    longest_ms
}

#[test]
fn ballots_of_the_last_instant_have_their_outcome_within_two_seconds_beside_three_liars() {
    for edge_ms in [CLOSE_MS, CUTOFF_MS] {
        let calm = last_instant_waits_ms(2, edge_ms, &[]);
        assert!(calm.iter().all(|ms| (1..1000).contains(ms)), "slow with no liar: {calm:?} ms");
        let waits = last_instant_waits_ms(24, edge_ms, &[1, 3, 4]);
        println!("at {edge_ms} ms: {calm:?} ms with no liar, and {waits:?} ms with three");
        assert!(waits.iter().all(|&ms| ms < 2000), "at {edge_ms} ms: {waits:?} ms");
    }
}

/// Three servers censor, the board stands still from a second before `edge_ms`, and then every node loses power.
#[test]
fn what_was_cast_by_the_close_counts_after_a_stall_and_a_power_cut_everywhere() {
    let power_cut = |seed, edge_ms| {
        let mut scenario = busy_close(seed, &mut Dice::new(seed, 3));
        scenario.no_blocks_ms = edge_ms - 1000..edge_ms + 1500;
        let cut = |node| Strike::for_good(node, Cue::Start, edge_ms + 1250, kill(Disk::Kept));
        let liars =
            [3, 4, 5].into_iter().fold(scenario, |it, liar| it.with_lie(liar, Name::Censor));
        liars.with_strikes((0..11).map(|node| cut(node).lasting(5000 + 100 * node as u64)))
    };
    let mut scenarios = at_both_edges(0..4, power_cut);
    scenarios.iter_mut().for_each(|scenario| scenario.auto_extend_ms = ALLOWANCE_MS);
    // At the cutoff, the first half has been enough without one.
    scenarios.extend((0..4).map(|seed| power_cut(seed, CUTOFF_MS)));
    assert!(publish_all(&scenarios).iter().all(|report| report.saw("input owed")));
}

/// Five operators sign around the cutoff, so the extension races the seal. In half the runs four nodes
/// are down across the cutoff, and the extension must win.
fn extended(seed: u64) -> Scenario {
    let dice = &mut Dice::new(seed, 4);
    let mut scenario = Scenario { demand: Demand::Ending, ..busy_close(seed, dice) };
    let is_outage = seed.is_multiple_of(2);
    for server in 0..5 {
        let (from_ms, to_ms) = if is_outage { (0, 4000) } else { (0, 1) };
        let at_ms = CUTOFF_MS - 500 + seed * 37 % 2000 + dice.between(from_ms, to_ms);
        let consent = Strike::for_good(server, Cue::Start, at_ms, Harm::Consent(EXTENDED_MS));
        scenario.strikes.push(consent.lasting(0));
    }
    if is_outage {
        let down = |node| Strike::for_good(node, Cue::Start, CUTOFF_MS - 3000, kill(Disk::Kept));
        scenario.with_strikes((7..11).map(|node| down(node).lasting(11_000)))
    } else {
        let lie = dice.one_of(&LIES);
        (6..9).fold(scenario, |scenario, liar| scenario.with_lie(liar, lie))
    }
}

#[test]
fn an_extension_that_enough_nodes_hold_beats_the_seal_and_one_that_loses_lets_nothing_in() {
    let reports = play_all(&Vec::from_iter(seeds(32).map(extended)));
    let is_extended = |seal_ms| seal_ms + CUTOFF_MS >= EXTENDED_MS - 200;
    assert!(
        reports.iter().step_by(2).all(|it| it.saw("certain extension") && is_extended(it.seal_ms))
    );
    for wins in [true, false] {
        assert!(reports.iter().skip(1).step_by(2).any(|it| is_extended(it.seal_ms) == wins));
    }
}
