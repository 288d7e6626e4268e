//! Servers that fall behind give seats to others, and liars gain little from that.

use parmix_lab::{lies::Name, workload::Disk};

use super::publish_all;
use crate::{
    model::Report,
    scenario::{CLOSE_MS, CUTOFF_MS, Cue, Harm, Links, Restart, Scenario, Strike},
};

const HANDED_OVER: &str = "seat handed over";

/// Four batches for each server, whose jobs take turns on its cores. All state the same speed.
fn round(seed: u64, slow: &[usize], percent: u64) -> Scenario {
    let mut round = Scenario {
        batches: 36,
        members: 36 * 36,
        one_core_job_ms: Some(0),
        ..Scenario::nine_batches(seed)
    };
    for (node, machine) in round.machines.iter_mut().enumerate() {
        machine.shuffle_ms = if slow.contains(&node) { 3 * percent } else { 300 };
    }
    round
}

fn show(reports: &[Report]) -> Vec<u64> {
    for report in reports {
        let (moved, wasted) = (report.seen.get(HANDED_OVER), report.wasted());
        let (shared, combined) = (report.shared, report.combined);
        println!("{} ms, {moved:?} moved, {wasted} wasted, {shared} {combined}", report.took_ms);
    }
    reports.iter().map(|report| report.took_ms).collect()
}

#[test]
fn servers_that_are_slower_than_they_said_do_not_set_the_pace_and_nothing_is_done_twice() {
    let rounds = [round(0, &[], 100), round(1, &[2, 3], 160)];
    let fixed = rounds.clone().map(|round| Scenario { has_fixed_seats: true, ..round });
    let reports = publish_all(&[rounds, fixed].concat());
    let took @ &[even, uneven, even_fixed, uneven_fixed] = &show(&reports)[..] else { panic!() };
    assert!(100 * even <= 103 * even_fixed, "{took:?} ms");
    assert!(100 * uneven <= 125 * even && 100 * uneven_fixed >= 140 * even, "{took:?} ms");
    for report in &reports {
        assert_eq!((report.wasted(), report.shared, report.combined), (0, 144, 36));
    }
}

#[test]
fn a_server_that_comes_back_too_late_to_state_its_speed_is_given_seats() {
    let kill =
        Strike::for_good(4, Cue::Start, CLOSE_MS - 1000, Harm::Kill(Restart::with(Disk::Kept)));
    let away = kill.lasting(CUTOFF_MS - CLOSE_MS + 1000);
    let reports = publish_all(&[round(0, &[], 100).with_strikes([away])]);
    show(&reports);
    let shuffles = reports[0].authors.values().filter(|&&author| author == 4).count();
    assert!(shuffles >= 16, "{shuffles} shuffles, where an even share is 32");
    assert_eq!(reports[0].wasted(), 0);
}

#[test]
fn seats_stay_where_the_links_are_thin() {
    let thin_links = Some(Links { batch_ms: 1000, queue_ms: 50 });
    let thin = Scenario { thin_links, batches: 18, members: 18 * 18, ..round(0, &[4], 160) };
    assert!(!publish_all(&[thin])[0].saw(HANDED_OVER));
}

#[test]
fn three_liars_who_shirk_or_boast_cost_about_as_much_as_three_lost_servers_at_most() {
    let liars = [3, 4, 5];
    let strike =
        |harm: Harm| liars.map(|node| Strike::for_good(node, Cue::Accepted(0), 0, harm.clone()));
    let lost = round(0, &[], 100).with_strikes(strike(Harm::Kill(Restart::with(Disk::Kept))));
    let shirking =
        liars.iter().fold(round(1, &[], 100), |it, &liar| it.with_lie(liar, Name::Shirk));
    let boasting = round(2, &liars, 150).with_strikes(strike(Harm::Boast));
    let took = show(&publish_all(&[lost, shirking, boasting]));
    assert!(took.iter().all(|&ms| 10 * ms <= 11 * took[0]), "{took:?} ms");
}

#[test]
fn shares_are_made_while_the_last_shuffles_are_awaited_and_none_leaves_before_them() {
    let round = |has_room_for_pairs| {
        let mut round = Scenario { has_room_for_pairs, ..Scenario::nine_batches(0) };
        round.machines.iter_mut().for_each(|machine| machine.shuffle_ms = 1000);
        round.with_strikes([Strike::for_good(4, Cue::Accepted(6), 0, Harm::Pause).lasting(1000)])
    };
    let reports = publish_all(&[false, true].map(round));
    show(&reports);
    assert!(!reports[0].saw("share made ahead") && reports[1].saw("share made ahead"));
    assert_eq!((reports[1].shared, reports[1].combined), (36, 9));
}
