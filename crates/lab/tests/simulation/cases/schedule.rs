//! Which server does which task, and when, in simulated time: every node runs its own scheduler, as in
//! a real round.

use parmix_lab::{
    lies::{Name, TimedLie},
    workload::{Disk, Moment},
};

use super::publish_all;
use crate::{
    model::Report,
    scenario::{CUTOFF_MS, Cue, Harm, Restart, Scenario, Strike},
};

/// The failure detector needs 1.5 s, and the servers die 0.3 s into a step.
const SURPRISE_MS: u64 = 2000;
/// Lateness at a shuffle and at a check, each at its usual pace. A wait at every step would be over 30 s.
const ONE_WAIT_MS: u64 = 10_000;

fn paced(shuffle_ms: impl Fn(usize) -> u64) -> Scenario {
    let mut scenario = Scenario::nine_batches(0);
    for (node, machine) in scenario.machines.iter_mut().enumerate() {
        machine.shuffle_ms = shuffle_ms(node);
    }
    scenario
}

fn dead(servers: &[usize], cue: Cue, after_ms: u64) -> Scenario {
    let kill = |&node| Strike::for_good(node, cue, after_ms, Harm::Kill(Restart::with(Disk::Kept)));
    paced(|_| 1000).with_strikes(servers.iter().map(kill))
}

fn shuffles_by(report: &Report, server: usize) -> usize {
    report.authors.values().filter(|&&author| author == server).count()
}

#[test]
fn a_healthy_cluster_does_no_shuffle_twice_however_slow_loaded_or_uneven() {
    let (mut loaded, mut far_apart) = (paced(|_| 800), paced(|_| 100));
    loaded.weather.load_percent = 200;
    far_apart.weather.latency_ms = 100;
    let uneven = paced(|node| 500 + 150 * node as u64);
    for report in publish_all(&[paced(|_| 1), paced(|_| 2500), loaded, far_apart, uneven]) {
        assert_eq!((report.wasted(), report.shared, report.combined), (0, 36, 9));
        assert!(
            report
                .authors
                .iter()
                .all(|(&(batch, step), &author)| (batch as usize + usize::from(step)) % 9 == author)
        );
    }
}

#[test]
fn a_server_that_is_busy_with_its_shares_is_not_late_with_its_output() {
    let uneven = |slow| paced(|node| if node == slow { 2500 } else { 600 });
    for report in publish_all(&[uneven(0), uneven(4), uneven(7)]) {
        assert_eq!((report.shared, report.combined), (36, 9));
    }
}

#[test]
fn the_steps_of_absent_servers_are_taken_over_at_once_and_by_one_server_each() {
    let gone = |servers| dead(servers, Cue::Start, CUTOFF_MS - 5000);
    let reports = publish_all(&[gone(&[]), gone(&[4]), gone(&[3, 4, 5]), gone(&[1, 4, 7])]);
    let (healthy, one, three) =
        (reports[0].took_ms, reports[1].took_ms, reports[2].took_ms.max(reports[3].took_ms));
    assert!(reports.iter().all(|report| report.wasted() == 0));
    assert!(one <= 2 * healthy && three <= 3 * healthy, "{healthy} ms, {one} ms, {three} ms");
}

#[test]
fn the_second_phase_is_shared_evenly_when_three_neighbours_failed_in_the_first() {
    let gaps = [[2, 3, 4], [7, 8, 0]];
    let reports = publish_all(&gaps.map(|gap| dead(&gap, Cue::Accepted(1), 300)));
    for (gap, report) in gaps.iter().zip(reports) {
        for server in (0..9).filter(|server| !gap.contains(server)) {
            let own =
                |&(&(_, step), &author): &(&(u32, u16), &usize)| step >= 4 && author == server;
            assert_eq!(report.authors.iter().filter(own).count(), 6, "server {server}");
        }
    }
}

#[test]
fn the_work_of_three_neighbours_that_fail_in_the_second_phase_is_spread_round_the_ring() {
    let rounds = [&[][..], &[2, 3, 4], &[7, 8, 0]].map(|gap| dead(gap, Cue::Accepted(4), 0));
    let reports = publish_all(&rounds);
    for report in &reports[1..] {
        // They have done 15 of the 72 shuffles, which leaves 9.5 for each of the others.
        let shuffles = Vec::from_iter((0..9).map(|server| shuffles_by(report, server)));
        assert_eq!(shuffles.iter().max(), Some(&10), "{shuffles:?}");
        assert!(10 * report.took_ms <= 13 * reports[0].took_ms, "{} ms", report.took_ms);
    }
}

#[test]
fn servers_that_die_mid_mix_add_only_the_time_to_notice_and_the_shuffle_that_was_lost() {
    let reports = publish_all(&[
        dead(&[3, 4, 5], Cue::Start, CUTOFF_MS - 5000),
        dead(&[3, 4, 5], Cue::Accepted(1), 300),
    ]);
    assert!(
        shuffles_by(&reports[1], 4) > 0 && reports[1].took_ms <= reports[0].took_ms + SURPRISE_MS
    );
}

#[test]
fn a_server_that_is_present_but_late_is_waited_for_once_and_not_at_each_step() {
    let crawling = paced(|node| if node == 4 { 500_000 } else { 1000 });
    let reports = publish_all(&[dead(&[4], Cue::Start, CUTOFF_MS - 5000), crawling]);
    assert_eq!(shuffles_by(&reports[1], 4), 0);
    assert!(reports[1].took_ms <= reports[0].took_ms + ONE_WAIT_MS);
}

#[test]
fn three_servers_that_withhold_all_they_offer_cost_no_more_than_three_dead_ones_and_one_wait() {
    let liars =
        [3, 4, 5].into_iter().fold(paced(|_| 1000), |it, liar| it.with_lie(liar, Name::Withhold));
    let reports = publish_all(&[dead(&[3, 4, 5], Cue::Start, CUTOFF_MS - 5000), liars]);
    assert!(reports[1].took_ms <= reports[0].took_ms + ONE_WAIT_MS);
}

#[test]
fn a_liar_that_offers_every_shuffle_out_of_turn_costs_no_more_than_a_dead_one_and_one_wait() {
    let liar = |name, seed| Scenario { seed, ..paced(|_| 1000).with_lie(2, name) };
    let mut scenarios = vec![dead(&[2], Cue::Start, CUTOFF_MS - 5000)];
    scenarios.extend((0..3).map(|seed| liar(Name::Identity, seed)));
    scenarios.extend((0..13).map(|seed| liar(Name::Ration, seed)));
    let reports = publish_all(&scenarios);
    for report in &reports[1..] {
        assert!(report.took_ms <= reports[0].took_ms + ONE_WAIT_MS, "{} ms", report.took_ms);
        assert!(report.offered >= report.authors.len() + 2 * 8, "it hardly offered out of turn");
        assert!(shuffles_by(report, 2) <= 2 * 8, "more than its turn and one other at each step");
    }
}

#[test]
fn three_neighbours_that_withhold_their_outputs_are_waited_for_together() {
    let mut liars = paced(|_| 1000);
    for liar in &mut liars.machines[1..=3] {
        liar.timed_lies.push(TimedLie { name: Name::Withhold, from: Some(Moment::Decrypt) });
    }
    let healthy = publish_all(&[paced(|_| 1000)])[0].took_ms;
    for report in publish_all(&[0, 1, 2, 3].map(|seed| Scenario { seed, ..liars.clone() })) {
        // One wait for their shares, and one for their outputs.
        assert!(report.took_ms <= healthy + 2 * ONE_WAIT_MS, "{healthy} ms, {} ms", report.took_ms);
    }
}

#[test]
fn a_chain_of_lost_shuffles_is_waited_for_once_and_then_computed_again() {
    const REPAIR_WAIT_MS: u64 = 30_000;
    let wipe = Harm::Kill(Restart::with(Disk::Empty));
    let wiped =
        |node| Strike::for_good(node, Cue::Start, CUTOFF_MS + 8000, wipe.clone()).lasting(500);
    let calm = paced(|_| 500);
    let reports = publish_all(&[calm.clone(), calm.with_strikes((0..9).map(wiped))]);
    let (healthy, took) = (reports[0].took_ms, reports[1].took_ms);
    assert!(reports[1].computed.values().any(|&times| times > 1), "nothing was lost");
    assert!(took < healthy + 2 * REPAIR_WAIT_MS, "{healthy} ms, {took} ms");
}

#[test]
fn three_neighbours_that_are_always_just_in_time_cost_less_than_twice_the_healthy_time() {
    let slow = |times: u64| paced(|node| if (3..=5).contains(&node) { times * 1000 } else { 1000 });
    let took = Vec::from_iter(publish_all(&[1, 3, 4].map(slow)).iter().map(|it| it.took_ms));
    assert!(took.iter().all(|&ms| ms < 2 * took[0]), "{took:?} ms");
}

/// With this seed, one of the three delivers two shuffles together just before it would be demoted.
#[test]
fn a_slow_server_wins_back_no_delay_by_delivering_two_shuffles_together() {
    let slow = |times: u64| paced(|node| if (3..=5).contains(&node) { times * 1000 } else { 1000 });
    let reports = publish_all(&[1, 3].map(|times| Scenario { seed: 1, ..slow(times) }));
    let (healthy, took) = (reports[0].took_ms, reports[1].took_ms);
    assert!(took < 2 * healthy, "{healthy} ms, {took} ms");
}

#[test]
fn three_neighbours_that_also_waste_their_turns_to_lead_cost_one_wait_more() {
    let lying = |lies: &[Name]| {
        let each = (1..=3).flat_map(|liar| lies.iter().map(move |&name| (liar, name)));
        each.fold(paced(|_| 1000), |it, (liar, name)| it.with_lie(liar, name))
    };
    let reports =
        publish_all(&[lying(&[Name::Withhold]), lying(&[Name::Withhold, Name::SlowLeader])]);
    let took = Vec::from_iter(reports.iter().map(|it| it.took_ms));
    assert!(took[1] <= took[0] + ONE_WAIT_MS, "{took:?} ms");
}
