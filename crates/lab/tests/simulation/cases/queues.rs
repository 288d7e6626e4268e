//! Rounds in which servers have long queues: hundreds of tracks, or many batches, on one core each.

use parmix_lab::{lies::Name, workload::Disk};

use super::publish_all;
use crate::{
    model::Report,
    scenario::{CUTOFF_MS, Cue, Harm, Region, Restart, Scenario, Strike},
};

/// Two tracks for each constituency, of which a few are far larger than the rest.
fn divided(round: Scenario, constituencies: u32, job_ms: u64) -> Scenario {
    let region = |rank| Region { members: 1 + 24 / rank, min_inputs: 1 };
    let regions = Vec::from_iter((1..constituencies).map(region));
    let members = regions.iter().map(|region| region.members).sum::<u32>() + 2;
    Scenario {
        regions,
        members,
        by_constituency: true,
        batches: 1,
        one_core_job_ms: Some(job_ms),
        extra_patience_ms: 3_600_000,
        ..round
    }
}

fn nine(seed: u64) -> Scenario {
    Scenario::calm(seed, 9, 2, 3)
}

fn four(seed: u64) -> Scenario {
    Scenario::calm(seed, 4, 0, 1)
}

fn assert_few_are_repeated(report: &Report) {
    let (wasted, needed) = (report.wasted(), report.authors.len());
    assert!(100 * wasted < needed, "{wasted} shuffles were made in vain, beside {needed}");
}

#[test]
fn under_a_hundredth_of_the_shuffles_are_made_twice_on_any_cores() {
    let mut uneven = divided(nine(1), 50, 100);
    uneven.weather.load_percent = 200;
    let rounds = [uneven, divided(nine(2), 50, 400), divided(four(3), 100, 2000)];
    let reports = publish_all(&rounds);
    reports.iter().for_each(assert_few_are_repeated);
}

#[test]
fn three_large_batches_for_each_server_are_shuffled_once() {
    let round = |seed| {
        let mut round =
            Scenario { batches: 27, members: 729, one_core_job_ms: Some(0), ..nine(seed) };
        round.machines.iter_mut().for_each(|machine| machine.shuffle_ms = 1500);
        round.weather.load_percent = 100;
        round
    };
    publish_all(&[0].map(round)).iter().for_each(assert_few_are_repeated);
}

#[test]
fn ten_times_the_constituencies_cost_at_most_ten_times_the_planning() {
    let reports = publish_all(&[30, 300].map(|count| divided(four(0), count, 20)));
    let [few, many] = [&reports[0], &reports[1]].map(|report| report.planning_work);
    assert!(many <= 10 * few, "{few} and {many}");
    reports.iter().for_each(assert_few_are_repeated);
}

/// The pauses are too short for a node to take the board for stalled.
#[test]
fn a_pause_of_the_board_makes_nobody_late() {
    let paused = |for_ms| {
        let from_ms = CUTOFF_MS + 8000;
        Scenario { no_blocks_ms: from_ms..from_ms + for_ms, ..divided(four(4), 150, 30) }
    };
    publish_all(&[2000, 4500].map(paused)).iter().for_each(assert_few_are_repeated);
}

/// The cores are always busy, so six servers need half as long again as nine. The slow ones take ten times as long over each job.
#[test]
fn three_servers_that_fail_amid_many_tracks_are_taken_over() {
    let clean = divided(nine(0), 50, 100);
    let struck = |harm: Harm| {
        let strike = |node| Strike::for_good(node, Cue::Accepted(1), 300, harm.clone());
        clean.clone().with_strikes([3, 4, 5].map(strike))
    };
    let (killed, slow) = (struck(Harm::Kill(Restart::with(Disk::Kept))), struck(Harm::Slow));
    let took = Vec::from_iter(publish_all(&[clean, killed, slow]).iter().map(|it| it.took_ms));
    assert!(10 * took[1] <= 15 * took[0] && 10 * took[2] <= 23 * took[0], "{took:?} ms");
}

/// It also offers for the tracks that have no duties yet.
#[test]
fn a_liar_that_offers_every_shuffle_at_once_costs_under_twice_the_time() {
    let clean = divided(four(5), 100, 30);
    let rounds =
        [clean.clone(), clean.clone().with_lie(2, Name::Ration), clean.with_lie(2, Name::Identity)];
    let reports = publish_all(&rounds);
    let took = Vec::from_iter(reports.iter().map(|report| report.took_ms));
    assert!(took.iter().all(|&ms| ms < 2 * took[0]), "{took:?} ms");
    for report in &reports[1..] {
        assert!(report.offered > report.authors.len(), "it offered nothing out of turn");
    }
}

#[test]
fn machines_that_are_all_slower_than_the_first_timeout_repeat_nothing() {
    assert_few_are_repeated(&publish_all(&[divided(four(6), 30, 6000)])[0]);
}
