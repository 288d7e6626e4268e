//! Blackouts and floods in the closing period, and the extensions that make up for them.

use parmix_core::closing::timers::HOLD;
use parmix_lab::{lies::Name, workload::Disk};

use super::{play_all, publish_all};
use crate::{
    random::Dice,
    scenario::{
        CLOSE_MS, CLOSING_MS, CUTOFF_MS, Cue, Demand, Harm, Pages, Restart, Scenario, Strike,
    },
};

const HOLD_MS: u64 = HOLD.as_millis() as u64;
const AUTO_EXTEND_MS: u64 = 40_000;

pub fn round(seed: u64, auto_extend_ms: u64) -> Scenario {
    let calm = Scenario::calm(seed, 9, 2, 3);
    let mut scenario = Scenario {
        auto_extend_ms,
        batches: 1,
        closing_members: 16,
        demand: Demand::Ending,
        ..calm
    };
    scenario.machines.iter_mut().for_each(|machine| machine.shuffle_ms = 10);
    scenario
}

/// Every node fails three seconds before `edge_ms`. From a second after it, they return in any order.
fn blackout(seed: u64, edge_ms: u64, auto_extend_ms: u64) -> Scenario {
    let dice = &mut Dice::new(seed, 5);
    let mut scenario = round(seed, auto_extend_ms);
    scenario.weather.lost_gossip_percent = dice.one_of(&[0, 10]);
    let (first, step) = (dice.below(11), 1 + dice.below(10));
    for turn in 0..11 {
        let node = (first + turn * step) % 11;
        let cut = Harm::Cut { peers: Vec::from_iter(0..11), one_way: false };
        let harm = dice.one_of(&[Harm::Kill(Restart::with(Disk::Kept)), Harm::Pause, cut]);
        let strike = Strike::for_good(node, Cue::Start, edge_ms - 3000, harm);
        scenario.strikes.push(strike.lasting(4000 + 2000 * turn as u64));
    }
    scenario
}

#[test]
fn after_a_blackout_the_servers_extend_the_cutoff_by_themselves_even_if_three_will_not_sign() {
    let with_liars = |(seed, edge_ms): (u64, u64)| {
        let liars = if seed.is_multiple_of(2) { 0..0 } else { 3..6 };
        let lie = if seed % 4 == 1 { Name::AdmitLate } else { Name::FalseWord };
        liars.fold(blackout(seed, edge_ms, AUTO_EXTEND_MS), |it, liar| it.with_lie(liar, lie))
    };
    let cases = (0..12).flat_map(|seed| [(seed, CLOSE_MS), (seed, CUTOFF_MS)]);
    for report in publish_all(&Vec::from_iter(cases.map(with_liars))) {
        assert!(report.saw("input owed after an extension"), "{report:?}");
        assert!(report.seal_ms <= report.extensions_ms.last().unwrap() + 3000, "{report:?}");
    }
}

/// All nodes, or all servers' ports, are out from just before a close until `until_ms`.
fn out_until(scenario: Scenario, harm: &Harm, until_ms: u64) -> Scenario {
    let from_ms = scenario.told_close_ms - 500;
    let strike = |node| Strike::for_good(node, Cue::Start, from_ms, harm.clone());
    let lying = |it: Scenario, liar| it.with_lie(liar, Name::FalseWord);
    let scenario = (6..9).fold(Scenario { ends_at_seal: true, ..scenario }, lying);
    let honest = (0..11).filter(|node| !(6..9).contains(node));
    let strikes = Vec::from_iter(honest.map(|node| strike(node).lasting(until_ms - from_ms)));
    let censoring = |it: Scenario, liar| it.with_lie(liar, Name::Censor);
    (6..9).fold(scenario, censoring).with_strikes(strikes)
}

fn outage_harms() -> [Harm; 4] {
    let cut = Harm::Cut { peers: Vec::from_iter(0..11), one_way: false };
    [Harm::Kill(Restart::with(Disk::Kept)), Harm::Pause, cut, Harm::Flood]
}

#[test]
fn an_outage_or_a_flood_that_ends_two_periods_before_the_allowance_or_sooner_loses_nothing() {
    let (last_ms, mut scenarios) = (CUTOFF_MS + AUTO_EXTEND_MS - 2 * CLOSING_MS, Vec::new());
    for until_ms in (CLOSE_MS..=last_ms).rev().step_by(1700) {
        for harm in outage_harms() {
            scenarios.push(out_until(round(until_ms, AUTO_EXTEND_MS), &harm, until_ms));
        }
    }
    assert!(play_all(&scenarios).iter().all(|report| report.saw("input owed")));
}

/// The nodes that do not lie in [`out_until`] are each down for half a second.
fn restarts_at(at_ms: u64) -> impl Iterator<Item = Strike> {
    let kill = Harm::Kill(Restart::with(Disk::Kept));
    let honest = (0..11).filter(|node| !(6..9).contains(node));
    honest.map(move |node| Strike::for_good(node, Cue::Start, at_ms, kill.clone()).lasting(500))
}

#[test]
fn a_restart_in_the_calm_after_an_outage_loses_nothing_beside_three_liars() {
    let (until_ms, mut scenarios) = (CLOSE_MS + 20_000, Vec::new());
    for after_ms in [100, 3000, 9000] {
        for harm in outage_harms() {
            let outage = out_until(round(after_ms, 2 * AUTO_EXTEND_MS), &harm, until_ms);
            scenarios.push(outage.with_strikes(restarts_at(until_ms + after_ms)));
        }
    }
    assert!(play_all(&scenarios).iter().all(|report| report.saw("input owed")));
}

/// Every node is out for a moment at the close. The restarts then leave no clean period for half a minute.
#[test]
fn the_seal_soon_follows_the_last_of_many_short_restarts() {
    let last_ms = CLOSE_MS + 36_000;
    let restarted = |seed| {
        let scenario = out_until(round(seed, 2 * AUTO_EXTEND_MS), &Harm::Pause, CLOSE_MS + 1000);
        scenario.with_strikes((CLOSE_MS + 6000..=last_ms).step_by(6000).flat_map(restarts_at))
    };
    for report in play_all(&[0, 1].map(restarted)) {
        let after_ms = (CUTOFF_MS + report.seal_ms).checked_sub(last_ms);
        assert!(report.saw("input owed") && after_ms.is_some_and(|ms| ms < 20_000), "{report:?}");
    }
}

/// Every packet is lost, for too short a time to spoil a word. Three liars keep what they are given.
#[test]
fn a_blackout_that_no_node_notices_loses_nothing_wherever_it_falls() {
    let cut = Harm::Cut { peers: Vec::from_iter(0..11), one_way: false };
    let mut scenarios = Vec::new();
    for at_ms in (CLOSE_MS - 1000..CUTOFF_MS).step_by(250) {
        for for_ms in [200, 900] {
            let mut scenario = Scenario { ends_at_seal: true, ..round(at_ms, AUTO_EXTEND_MS) };
            for (node, harm) in (0..11).flat_map(|node| [(node, &cut), (node, &Harm::Unreachable)])
            {
                let strike = Strike::for_good(node, Cue::Start, at_ms, harm.clone());
                scenario.strikes.push(strike.lasting(for_ms));
            }
            scenarios.push((6..9).fold(scenario, |it, liar| it.with_lie(liar, Name::Censor)));
        }
    }
    assert!(play_all(&scenarios).iter().all(|report| report.saw("input owed")));
}

/// The extension by hand is longer than the whole allowance.
#[test]
fn the_allowance_starts_afresh_after_an_extension_by_hand() {
    let by_hand_ms = CUTOFF_MS + AUTO_EXTEND_MS + 10_000;
    let sign = |server| Strike::for_good(server, Cue::Start, 10_000, Harm::Consent(by_hand_ms));
    let mut scenarios = Vec::new();
    for until_ms in [by_hand_ms + 2000, by_hand_ms + AUTO_EXTEND_MS - 2 * CLOSING_MS] {
        for harm in outage_harms() {
            let mut signed = round(until_ms, AUTO_EXTEND_MS);
            signed.strikes.extend((0..5).map(|server| sign(server).lasting(0)));
            signed.told_close_ms = by_hand_ms - CLOSING_MS;
            scenarios.push(out_until(signed, &harm, until_ms));
        }
    }
    for report in play_all(&scenarios) {
        assert!(report.saw("input owed") && report.extensions_ms.len() > 1, "{report:?}");
    }
}

/// The ballots come between the cutoff and the seal, or the extension. No client has to send them again.
#[test]
fn a_late_ballot_has_its_outcome_within_a_second_of_the_seal_or_the_extension() {
    let late = |seed, auto_extend_ms| Scenario {
        rush_ms: Some(CUTOFF_MS + 1300..CUTOFF_MS + 1500),
        no_blocks_ms: CLOSE_MS..CUTOFF_MS + 4000,
        ends_at_seal: true,
        ..round(seed, auto_extend_ms)
    };
    let flood =
        |server| Strike::for_good(server, Cue::Start, CLOSE_MS, Harm::Flood).lasting(CLOSING_MS);
    for seed in 0..4 {
        let reports =
            play_all(&[late(seed, 0), late(seed, AUTO_EXTEND_MS).with_strikes((0..9).map(flood))]);
        let decided_ms = [CUTOFF_MS + reports[0].seal_ms, reports[1].extended_at_ms];
        for (report, decided_ms) in reports.iter().zip(decided_ms) {
            let is_soon =
                |wait: &std::ops::Range<u64>| (decided_ms..decided_ms + 1000).contains(&wait.end);
            assert!(
                report.waits_ms.len() == 16 && report.waits_ms.iter().all(is_soon),
                "{report:?}"
            );
        }
    }
}

#[test]
fn an_extension_that_five_operators_sign_during_a_blackout_holds() {
    let consent = Harm::Consent(CUTOFF_MS + AUTO_EXTEND_MS);
    let sign = |server| Strike::for_good(server, Cue::Start, CUTOFF_MS, consent.clone()).lasting(0);
    let signed = |seed| blackout(seed, CUTOFF_MS, 0).with_strikes((0..5).map(sign));
    for report in publish_all(&Vec::from_iter((0..12).map(signed))) {
        assert!(report.seal_ms + 200 >= AUTO_EXTEND_MS, "{report:?}");
    }
}

#[test]
fn three_silent_servers_extend_nothing_and_with_two_signers_hold_up_the_seal_for_a_minute() {
    let gone = |node| Strike::for_good(node, Cue::Start, CUTOFF_MS - 3000, Harm::Pause);
    let silent = |seed| round(seed, AUTO_EXTEND_MS).with_strikes((6..9).map(gone));
    let consent = Harm::Consent(CUTOFF_MS + 2 * HOLD_MS);
    let sign =
        |node| Strike::for_good(node, Cue::Start, CUTOFF_MS - 500, consent.clone()).lasting(0);
    let reports = publish_all(&[
        round(0, AUTO_EXTEND_MS),
        silent(1),
        silent(2).with_strikes((0..2).map(sign)),
    ]);
    let [healthy, silent, held] = [0, 1, 2].map(|run| reports[run].seal_ms);
    assert!(healthy <= 1000 && silent <= 3000, "{healthy} and {silent} ms");
    assert!((HOLD_MS - 500..HOLD_MS + 15_000).contains(&held), "{held} ms");
}

#[test]
fn restarts_before_the_close_and_then_three_deaths_neither_move_the_cutoff_nor_hold_up_the_seal() {
    let restart = |node, at_ms| {
        let kill = Harm::Kill(Restart::with(Disk::Kept));
        Strike::for_good(node, Cue::Start, at_ms, kill).lasting(500)
    };
    // The times at which servers 0, 1 and so on restart.
    let restarts: [&[u64]; 3] = [&[6000, 10_000], &[8000; 3], &[6000, 8500, 11_000, 13_500]];
    let mut scenarios = Vec::new();
    for (times_ms, seed) in restarts.into_iter().zip(0..) {
        for edge_ms in [CLOSE_MS + 2000, CUTOFF_MS] {
            let gone = |node| Strike::for_good(node, Cue::Start, edge_ms - 2000, Harm::Pause);
            let restarts = times_ms.iter().enumerate().map(|(node, &at_ms)| restart(node, at_ms));
            let restarted = round(seed, AUTO_EXTEND_MS).with_strikes(restarts);
            scenarios.push(restarted.with_strikes((6..9).map(gone)));
        }
    }
    for report in publish_all(&scenarios) {
        assert!(report.extensions_ms.is_empty() && report.seal_ms <= 3000, "{report:?}");
    }
}

/// Every node is cut off from all the others for each of `spells`: so long before the cutoff, for so long.
fn with_cuts(seed: u64, spells: &[(u64, u64)]) -> Scenario {
    let mut scenario = round(seed, AUTO_EXTEND_MS);
    for &(before_ms, for_ms) in spells {
        for node in 0..11 {
            let cut = Harm::Cut { peers: Vec::from_iter(0..11), one_way: false };
            let strike = Strike::for_good(node, Cue::Start, CUTOFF_MS - before_ms, cut);
            scenario.strikes.push(strike.lasting(for_ms));
        }
    }
    scenario
}

/// The hiccup makes the mix's failure detector patient for the next 20 s.
#[test]
fn an_outage_in_the_period_holds_the_seal_for_a_clean_period_also_after_a_hiccup_and_a_hiccup_alone_does_not()
 {
    const HICCUP: (u64, u64) = (12_000, 750);
    let cases: [(&[_], bool); 7] = [
        (&[HICCUP], false),
        (&[HICCUP, (8000, 2000)], false),
        (&[(600, 900)], false),
        (&[(CLOSING_MS + 600, 900)], false),
        (&[HICCUP, (4500, 2000)], true),
        (&[HICCUP, (2500, 2800)], true),
        (&[HICCUP, (CLOSING_MS + 2500, 2800)], true),
    ];
    let scenarios = cases.iter().zip(0..).map(|((spells, _), seed)| with_cuts(seed, spells));
    for ((spells, holds), report) in cases.iter().zip(publish_all(&Vec::from_iter(scenarios))) {
        let (before_ms, for_ms) = spells[spells.len() - 1];
        let had_clean_period = report.seal_ms + before_ms >= for_ms + CLOSING_MS;
        let is_prompt = report.extensions_ms.is_empty() && report.seal_ms <= 1000;
        assert!(if *holds { had_clean_period } else { is_prompt }, "{spells:?}: {report:?}");
        assert!(report.saw("input owed"), "{report:?}");
    }
}

/// Three servers are down for so long, and come back at each moment around the close.
#[test]
fn three_servers_that_restart_around_the_close_do_not_move_the_cutoff() {
    let mut scenarios = Vec::new();
    for back_ms in (CLOSE_MS - 1000..CUTOFF_MS).step_by(750) {
        for (disk, for_ms) in [(Disk::Kept, 500), (Disk::Kept, 6000), (Disk::Restored, 2000)] {
            let kill = Harm::Kill(Restart::with(disk));
            let restart = |node| {
                Strike::for_good(node, Cue::Start, back_ms - for_ms, kill.clone()).lasting(for_ms)
            };
            let round = Scenario { ends_at_seal: true, ..round(back_ms + for_ms, AUTO_EXTEND_MS) };
            scenarios.push(round.with_strikes((0..3).map(restart)));
        }
    }
    for report in play_all(&scenarios) {
        assert!(report.extensions_ms.is_empty() && report.saw("input owed"), "{report:?}");
    }
}

/// No member's request reaches six servers from just before the close until the cutoff, and they cannot tell.
fn unreachable_quorum() -> Scenario {
    let cut = |server| {
        Strike::for_good(server, Cue::Start, CLOSE_MS - 1000, Harm::Unreachable)
            .lasting(CLOSING_MS + 3000)
    };
    let rush_ms = Some(CLOSE_MS - 900..CLOSE_MS - 300);
    let round = Scenario { rush_ms, ends_at_seal: true, ..round(0, AUTO_EXTEND_MS) };
    round.with_strikes((0..6).map(cut))
}

/// With the witnesses they could seal by themselves. The other three relay what they get.
#[test]
fn a_quorum_that_members_cannot_reach_loses_nothing_while_it_hears_the_other_servers() {
    assert!(play_all(&[unreachable_quorum()])[0].saw("input owed"));
}

/// The quorum sees just what it would if three servers had died, but for the pages that fall silent.
#[test]
fn a_quorum_that_is_cut_off_from_the_members_and_the_other_servers_loses_nothing() {
    let strikes = |server| {
        let cut = Harm::Cut { peers: Vec::from_iter(6..9), one_way: false };
        Strike::for_good(server, Cue::Start, CLOSE_MS - 1000, cut).lasting(CLOSING_MS + 3000)
    };
    let arrive_ms = CLOSE_MS - 4000..CLOSE_MS - 3000;
    let pages = Pages { count: 24, arrive_ms, dwell_ms: 1500, ..Pages::default() };
    let round = Scenario { pages, ..unreachable_quorum() };
    let report = &play_all(&[round.with_strikes((0..6).chain(9..11).map(strikes))])[0];
    assert!(report.saw("input owed after an extension"), "{report:?}");
}

/// Three restart, and then three others die. Those who were well may be the three liars, so the seal needs one that restarted.
#[test]
fn no_more_than_three_faults_at_a_time_do_not_move_the_cutoff() {
    let kill = |node, at_ms| {
        Strike::for_good(node, Cue::Start, at_ms, Harm::Kill(Restart::with(Disk::Kept)))
    };
    let round = Scenario { ends_at_seal: true, ..round(0, AUTO_EXTEND_MS) }
        .with_strikes((0..3).map(|node| kill(node, CLOSE_MS - 300).lasting(600)))
        .with_strikes((3..6).map(|node| kill(node, CUTOFF_MS - 500)));
    let report = &play_all(&[round])[0];
    assert!(report.extensions_ms.is_empty() && report.saw("input owed"), "{report:?}");
}
