//! Rounds with an early seal. The judge works out by itself whether the early work must be kept, and the watch fails a
//! run in which a share comes too soon or any part of a second shuffle gets out.

use parmix_lab::workload::Disk;
use parmix_protocol::{Ending, ballot::Comments};

use super::{
    crash_points::{DISKS, deaths},
    play_all, publish_all,
    seeds::number,
};
use crate::{
    model::{Report, run},
    random::{Dice, scenario},
    scenario::{CLOSE_MS, CUTOFF_MS, Cue, Demand, Harm, OPEN_MS, Restart, Scenario, Strike, Work},
};

const EARLY_SEAL_MS: u64 = OPEN_MS + 3000;

/// Gives a scenario 42 members before an early seal, and so many after it.
fn with_early_seal(scenario: Scenario, late_members: u32) -> Scenario {
    Scenario {
        early_seal_ms: Some(EARLY_SEAL_MS),
        batches: 2,
        members: 42,
        closing_members: late_members,
        rush_ms: Some(CLOSE_MS - 2000..CLOSE_MS),
        ..scenario
    }
}

fn calm(seed: u64, late_members: u32) -> Scenario {
    with_early_seal(Scenario::calm(seed, 5, 2, 2), late_members)
}

/// Whether some batch has been through phase two alone.
fn is_kept(report: &Report) -> bool {
    report.authors.keys().any(|&(batch, _)| !report.authors.contains_key(&(batch, 0)))
}

#[test]
fn early_work_shortens_the_wait_unless_so_many_come_late_that_it_is_dropped() {
    let members = 200;
    let early = Scenario { members, ..calm(0, 4) };
    let reports =
        publish_all(&[early.clone(), Scenario { early_seal_ms: None, ..early }, calm(0, 45)]);
    let [kept, without, dropped] = &reports[..] else { panic!("there are three") };
    assert!(is_kept(kept) && !is_kept(dropped));
    assert!(kept.took_ms < without.took_ms, "{} ms against {}", kept.took_ms, without.took_ms);
    // Two early batches of three steps, and then two whole ones of six.
    assert_eq!(dropped.authors.len(), 18);
}

#[test]
fn a_server_that_dies_at_any_point_of_an_early_shuffle_lets_out_no_second_one() {
    let mut scenarios = Vec::new();
    for (point, harm, _) in DISKS.into_iter().flat_map(|disk| deaths(Restart::with(disk))) {
        let death = Strike::for_good(2, Cue::Shuffle(2, 2, point), 0, harm).lasting(10);
        scenarios.push(calm(scenarios.len() as u64, 4).with_strikes([death]));
    }
    let reports = publish_all(&scenarios);
    assert!(
        reports.iter().all(|it| is_kept(it) && it.seen.keys().any(|what| what.ends_with("disk")))
    );
    let redid =
        |report: &Report| report.sent.iter().any(|(&(_, batch, _), &times)| batch < 2 && times > 1);
    assert!(reports.iter().any(redid));
}

#[test]
fn early_work_goes_on_through_an_extension() {
    let consent = |node| {
        Strike::for_good(node, Cue::Start, EARLY_SEAL_MS + 500, Harm::Consent(CUTOFF_MS + 9000))
            .lasting(0)
    };
    let round =
        with_early_seal(Scenario { demand: Demand::Ending, ..Scenario::calm(0, 9, 2, 3) }, 4);
    let report = publish_all(&[round.with_strikes((0..5).map(consent))]).remove(0);
    assert!(is_kept(&report) && !report.extensions_ms.is_empty());
}

#[test]
fn a_lost_early_blob_is_replaced_by_a_remix_after_the_real_seal() {
    // Server 0 makes the first shuffle and never comes back, and those who vouched for it lose their disks together.
    let strike = |node| {
        Strike::for_good(node, Cue::Start, CLOSE_MS - 3000, Harm::Kill(Restart::with(Disk::Empty)))
    };
    let scenario = with_early_seal(Scenario::calm(0, 7, 0, 1), 0)
        .with_strikes([strike(0), strike(1).lasting(100)]);
    let report = publish_all(&[Scenario {
        demand: Demand::Ending,
        remix_after_ms: 5000,
        watched_until_ms: CUTOFF_MS + 60_000,
        ..scenario
    }])
    .remove(0);
    assert_eq!(Vec::from_iter(report.remixes.iter().map(|remix| remix.task.batch().0 < 2)), [true]);
}

/// The faults and lies of any seed. Those that wait for a step of phase one strike in the early work.
fn random(seed: u64) -> Scenario {
    let mut dice = Dice::new(seed, 7);
    let scenario = with_early_seal(scenario(seed), dice.one_of(&[0, 4, 4, 45]));
    let early_seal_ms =
        Some(dice.one_of(&[EARLY_SEAL_MS, EARLY_SEAL_MS, CLOSE_MS - 2000, CLOSE_MS - 1]));
    Scenario {
        early_seal_ms,
        comments: dice.one_of(&[Comments::Together, Comments::Apart]),
        ..scenario
    }
}

#[test]
fn early_work_is_kept_or_dropped_rightly_under_random_faults_and_lies() {
    if let Some(seed) = number("PARMIX_SEED") {
        return println!("{:#?}\n{:?}", random(seed), run(random(seed), true));
    }
    let first = number("PARMIX_FIRST_SEED").unwrap_or(0);
    let seeds = first..first + number("PARMIX_SEEDS").unwrap_or(100);
    let mut reports = play_all(&Vec::from_iter(seeds.map(random)));
    reports.retain(|report| report.ending == Some(Ending::Published) && report.remixes.is_empty());
    let steps_of =
        |report: &Report, batch| report.authors.range((batch, 0)..(batch + 1, 0)).count();
    let is_dropped =
        |it: &&Report| !is_kept(it) && (1..8).any(|batch| steps_of(it, batch) > steps_of(it, 0));
    let (kept, dropped) = (
        reports.iter().filter(|it| is_kept(it)).count(),
        reports.iter().filter(is_dropped).count(),
    );
    println!("kept in {kept} runs, and dropped in {dropped}");
    assert!(kept > 0 && dropped > 0);
}

#[test]
fn two_jobs_in_each_lane_keep_every_promise_under_random_faults_and_lies() {
    let first = number("PARMIX_FIRST_SEED").unwrap_or(0);
    let seeds = first..first + number("PARMIX_SEEDS").unwrap_or(30);
    let rounds = seeds.flat_map(|seed| [random(seed), scenario(seed)]);
    let reports =
        play_all(&Vec::from_iter(rounds.map(|it| Scenario { has_room_for_pairs: true, ..it })));
    assert!(
        reports.iter().any(|report| report.ending == Some(Ending::Published) && is_kept(report))
    );
}

/// Early work has only the cores that intake leaves. If the others went on standing in for this server, both would make each
/// of its shuffles.
#[test]
fn a_server_that_was_slow_in_the_early_work_is_counted_on_again_after_the_seal() {
    let slow = [Harm::Dawdle(Work::Shuffling, 700), Harm::Dawdle(Work::Checking, 800)]
        .map(|harm| Strike::for_good(1, Cue::Start, 0, harm).lasting(CUTOFF_MS));
    let round =
        Scenario { batches: 9, members: 400, ..with_early_seal(Scenario::nine_batches(0), 4) };
    let report = publish_all(&[round.with_strikes(slow)]).remove(0);
    let makers = report.computed.keys().filter(|&&(_, _, step)| step >= 4);
    assert!(is_kept(&report));
    assert_eq!(makers.count(), 36, "shuffles of phase two");
}
