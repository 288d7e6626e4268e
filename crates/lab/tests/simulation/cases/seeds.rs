//! Random boards, faults and lies.

use std::collections::{BTreeMap, BTreeSet};

use parmix_lab::lies::Name;
use parmix_protocol::Ending;

use super::{cores, on_all_cores, play_all, publish_all};
use crate::{
    model::{Report, run},
    random::{closing_scenario, lies, scenario},
    scenario::Scenario,
    twins,
};

const SEEDS_A_CORE: u64 = 20;
/// Enough for every fault, lie and ending to come up.
const FEWEST_SEEDS: u64 = 200;

pub(super) fn number(variable: &str) -> Option<u64> {
    std::env::var(variable).ok().map(|text| text.parse().expect("not a number"))
}

#[test]
fn every_promise_holds_under_random_faults_and_lies() {
    if let Some(seed) = number("PARMIX_SEED") {
        println!("{:#?}", scenario(seed));
        println!("{:?}", run(scenario(seed), true));
        return println!("{:?}", twins::play(seed, true));
    }
    let count = number("PARMIX_SEEDS").unwrap_or(SEEDS_A_CORE * cores() as u64).max(FEWEST_SEEDS);
    let first = number("PARMIX_FIRST_SEED").unwrap_or(0);
    // Only what is counted below is kept, so that a long sweep fits in memory.
    let play = |&seed: &u64| {
        let Report { ending, told, mut seen, .. } = run(scenario(seed), false);
        seen.extend(twins::play(seed, false).into_iter().map(|what| (what, 1)));
        Report { ending, told, seen, ..Report::default() }
    };
    let reports = on_all_cores(&Vec::from_iter(first..first + count), |&seed| seed, play);

    let mut runs_with = BTreeMap::<&str, usize>::new();
    for report in &reports {
        let ending = match report.ending {
            None => "waiting",
            Some(Ending::Published) => "published",
            Some(Ending::TooFewInputs) => "too few inputs",
            Some(Ending::Requested(_)) => "aborted on request",
        };
        for what in report.seen.keys().chain([&ending]) {
            *runs_with.entry(what).or_default() += 1;
        }
    }
    println!("of {count} runs: {runs_with:#?}");
    let expected = "published, waiting, too few inputs, aborted on request, abandoned fork, refused block, \
        kept disk, old disk, empty disk, restored disk, kill between writes, torn write, failed write, \
        failed write that persists, rot, pause, slow, skew, cut, cut one way, twins, fork";
    for what in expected.split(", ") {
        assert!(runs_with.contains_key(what), "no run had: {what}");
    }
    let told: BTreeSet<_> = reports.iter().flat_map(|report| &report.told).collect();
    assert_eq!(told, lies().iter().collect());
}

#[test]
fn the_closing_period_keeps_its_promises_under_random_faults_at_the_close_and_at_the_cutoff() {
    let both = |seed| [true, false].map(|is_at_close| closing_scenario(seed, is_at_close));
    if let Some(seed) = number("PARMIX_SEED") {
        return both(seed)
            .into_iter()
            .for_each(|it| println!("{it:#?}\n{:?}", run(it.clone(), true)));
    }
    let (first, count) = (number("PARMIX_FIRST_SEED").unwrap_or(0), number("PARMIX_SEEDS"));
    let seeds = first..first + count.unwrap_or(FEWEST_SEEDS);
    let reports = play_all(&Vec::from_iter(seeds.flat_map(both)));
    for what in ["input owed", "prompt seal", "input owed after an extension", "flood"] {
        let runs = reports.iter().filter(|report| report.saw(what)).count();
        println!("{what}: {runs} of {} runs", reports.len());
        assert!(runs > 0, "no run had: {what}");
    }
}

/// Both seeds once stalled on this. A seed means another run after any change to the model, so the rule itself is
/// pinned in [`super::remix`].
#[test]
fn a_dripping_liar_does_not_keep_a_blob_from_being_fetched_once_its_holder_is_back() {
    publish_all(&[21154, 29039].map(scenario));
}

#[test]
fn every_promise_holds_under_random_faults_when_the_liars_also_offer_false_tallies() {
    let with_liars = (0..FEWEST_SEEDS).map(scenario).filter_map(|scenario| {
        let liars = Vec::from_iter((0..scenario.servers).filter(|&it| scenario.is_liar(it)));
        let lying = |scenario: Scenario, &liar| scenario.with_lie(liar, Name::FalseTally);
        (!liars.is_empty()).then(|| liars.iter().fold(scenario, lying))
    });
    let reports = play_all(&Vec::from_iter(with_liars));
    assert!(reports.iter().any(|report| report.told.contains(&Name::FalseTally)));
}

#[test]
fn a_seed_gives_the_same_trace_twice_and_another_seed_another() {
    let scenarios = Vec::from_iter((0..12).map(scenario));
    let traces = || Vec::from_iter(play_all(&scenarios).into_iter().map(|report| report.trace));
    let first = traces();
    assert_eq!(first, traces());
    assert_eq!(BTreeSet::from_iter(&first).len(), first.len());
}
