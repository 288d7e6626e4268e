//! A blackout at the cutoff, after which the nodes come back one by one.

use parmix_core::closing::timers::HOLD_MS;
use parmix_lab::{lies::Name, workload::Disk};

use super::publish_all;
use crate::{
    model::Report,
    random::Dice,
    scenario::{CUTOFF_MS, Cue, Demand, Harm, Restart, Scenario, Strike},
};

const AUTO_EXTEND_MS: u64 = 40_000;

fn round(seed: u64, auto_extend_ms: u64) -> Scenario {
    let calm = Scenario::calm(seed, 9, 2, 3);
    let mut scenario = Scenario { auto_extend_ms, batches: 1, demand: Demand::Ending, ..calm };
    scenario.machines.iter_mut().for_each(|machine| machine.shuffle_ms = 10);
    scenario
}

/// Every node fails three seconds before the cutoff. From a second after it, they return in any order.
fn blackout(seed: u64, auto_extend_ms: u64) -> Scenario {
    let dice = &mut Dice::new(seed, 5);
    let mut scenario = round(seed, auto_extend_ms);
    scenario.weather.lost_gossip_percent = dice.one_of(&[0, 10]);
    let (first, step) = (dice.below(11), 1 + dice.below(10));
    for turn in 0..11 {
        let node = (first + turn * step) % 11;
        let cut = Harm::Cut { peers: Vec::from_iter(0..11), one_way: false };
        let harm = dice.one_of(&[Harm::Kill(Restart::with(Disk::Kept)), Harm::Pause, cut]);
        let strike = Strike::for_good(node, Cue::Start, CUTOFF_MS - 3000, harm);
        scenario.strikes.push(strike.lasting(4000 + 2000 * turn as u64));
    }
    scenario
}

#[test]
fn after_a_blackout_the_servers_extend_the_cutoff_by_themselves_even_if_three_will_not_sign() {
    let with_liars = |seed: u64| {
        let liars = if seed.is_multiple_of(2) { 0..0 } else { 3..6 };
        liars.fold(blackout(seed, AUTO_EXTEND_MS), |it, liar| it.with_lie(liar, Name::AdmitLate))
    };
    for report in publish_all(&Vec::from_iter((0..12).map(with_liars))) {
        assert!(report.seal_ms + 200 >= AUTO_EXTEND_MS, "{report:?}");
        assert!(report.seal_ms <= AUTO_EXTEND_MS + 15_000, "{report:?}");
    }
}

#[test]
fn an_extension_that_five_operators_sign_during_a_blackout_holds() {
    let consent = Harm::Consent(CUTOFF_MS + AUTO_EXTEND_MS);
    let sign = |server| Strike::for_good(server, Cue::Start, CUTOFF_MS, consent.clone()).lasting(0);
    let signed = |seed| blackout(seed, 0).with_strikes((0..5).map(sign));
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
    assert!(healthy <= 1000 && silent <= 15_000, "{healthy} and {silent} ms");
    assert!((HOLD_MS - 500..HOLD_MS + 15_000).contains(&held), "{held} ms");
}

#[test]
fn restarts_in_the_last_minute_and_then_three_deaths_hold_up_the_seal_for_15_s_at_most() {
    let restart = |node, at_ms| {
        let kill = Harm::Kill(Restart::with(Disk::Kept));
        Strike::for_good(node, Cue::Start, at_ms, kill).lasting(500)
    };
    let gone = |node| Strike::for_good(node, Cue::Start, CUTOFF_MS - 2000, Harm::Pause);
    // The times at which servers 0, 1 and so on restart. A fifth signer would make an extension.
    let restarts: [&[u64]; 3] = [&[6000, 10_000], &[8000; 3], &[6000, 8500, 11_000, 13_500]];
    let scenarios = restarts.into_iter().zip(0..).map(|(times_ms, seed)| {
        let restarts = times_ms.iter().enumerate().map(|(node, &at_ms)| restart(node, at_ms));
        round(seed, AUTO_EXTEND_MS).with_strikes(restarts).with_strikes((6..9).map(gone))
    });
    for report in publish_all(&Vec::from_iter(scenarios)) {
        assert!(report.seal_ms <= 15_000, "{} ms", report.seal_ms);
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
fn an_outage_extends_the_cutoff_also_after_a_hiccup_and_a_hiccup_alone_does_not() {
    const HICCUP: (u64, u64) = (12_000, 750);
    let spells: [&[_]; 4] =
        [&[HICCUP], &[HICCUP, (8000, 2000)], &[HICCUP, (2500, 2800)], &[(600, 900)]];
    let scenarios = spells.into_iter().zip(0..).map(|(spells, seed)| with_cuts(seed, spells));
    let reports = publish_all(&Vec::from_iter(scenarios));
    let was_extended = |report: &Report| report.seal_ms + 200 >= AUTO_EXTEND_MS;
    assert_eq!(Vec::from_iter(reports.iter().map(was_extended)), [false, true, true, true]);
    assert!(reports[0].seal_ms <= 1000, "{} ms", reports[0].seal_ms);
}
