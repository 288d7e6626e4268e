//! A lone batch, whose servers release their shuffles on pledged inputs. The watch fails a run if any part of a shuffle
//! gets out before the board has fixed its input, if a second one does, or if a share leaves early.

use parmix_lab::lies::Name;

use super::{
    crash_points::{DISKS, deaths},
    publish_all,
};
use crate::scenario::{Cue, Harm, Point, Restart, Scenario, Strike};

/// Servers 0 to 3 have the four steps, in that order.
fn meeting(seed: usize) -> Scenario {
    Scenario { batches: 1, ..Scenario::calm(seed as u64, 9, 2, 3) }
}

fn far_apart(seed: usize) -> Scenario {
    let mut round = meeting(seed);
    round.weather.latency_ms = 80;
    round
}

#[test]
fn every_step_but_the_first_is_pledged_and_that_shortens_the_round() {
    let denied = |seed| far_apart(seed).with_lie(8, Name::FalsePledge);
    let chained = publish_all(&Vec::from_iter((0..8).map(far_apart)));
    let unchained = publish_all(&Vec::from_iter((0..8).map(denied)));
    for report in &chained {
        let pledges = [((0, 1), 1), ((0, 2), 2), ((0, 3), 3)];
        assert_eq!(Vec::from_iter(report.pledges.clone()), pledges);
        assert!(pledges.iter().all(|(slot, server)| report.authors[slot] == *server));
        assert_eq!(Vec::from_iter(report.checkers.clone()), [0, 1, 2, 3]);
        assert_eq!((report.wasted(), report.shared, report.combined), (0, 4, 1));
    }
    let [chained_ms, unchained_ms] = [chained, unchained]
        .map(|reports| reports.iter().map(|it| it.took_ms - it.seal_ms).sum::<u64>());
    assert!(chained_ms * 100 < unchained_ms * 85, "{chained_ms} ms, and {unchained_ms} without");
}

#[test]
fn a_server_whose_pledge_loses_stays_out_of_that_step_whatever_its_disk_loses() {
    let mut cases = Vec::new();
    for liar in 0..3 {
        for disk in DISKS {
            for point in [Point::OutputStored, Point::OutputAnnounced, Point::Posted] {
                let (victim, kill) = (liar + 1, Harm::Kill(Restart::with(disk)));
                let death =
                    Strike::for_good(victim, Cue::Shuffle(victim, victim as u16, point), 0, kill);
                let mut round = meeting(cases.len()).with_lie(liar, Name::Bait);
                // The bait is out for long enough to be taken.
                round.machines[liar].shuffle_ms = 1000;
                cases.push((victim, round.with_strikes([death.lasting(10)])));
            }
        }
    }
    let (victims, scenarios): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    for (victim, report) in victims.into_iter().zip(publish_all(&scenarios)) {
        let slot = (0, victim as u16);
        assert!(report.seen.keys().any(|what| what.ends_with("disk")), "{victim} never died");
        assert_eq!(report.pledges[&slot], victim);
        assert_ne!(report.authors[&slot], victim);
    }
}

#[test]
fn a_pledged_server_that_dies_at_any_point_lets_out_no_second_shuffle() {
    let deaths = DISKS.into_iter().flat_map(|disk| deaths(Restart::with(disk)));
    let dying = |(seed, (point, harm, _))| {
        let mut round = meeting(seed);
        // Its input is then still unaccepted when it comes back.
        round.machines[1].shuffle_ms = 1200;
        round.with_strikes([Strike::for_good(2, Cue::Shuffle(2, 2, point), 0, harm).lasting(10)])
    };
    let reports = publish_all(&Vec::from_iter(deaths.enumerate().map(dying)));
    assert!(reports.iter().all(|report| report.pledges[&(0, 2)] == 2));
    let died = reports.iter().filter(|it| it.seen.keys().any(|what| what.ends_with("disk")));
    assert!(died.count() > reports.len() / 2);
}

#[test]
fn three_liars_in_any_seats_break_no_promise_and_false_shuffles_are_named() {
    use Name::*;
    let lies = [
        Bait,
        FalsePledge,
        Tag,
        Equivocate,
        Withhold,
        Ration,
        Clutter,
        Identity,
        FalseAccuse,
        FalseAttest,
        BadShare,
        FalseTally,
    ];
    let gangs = [[0, 1, 2], [1, 2, 3], [0, 2, 4], [1, 3, 6], [4, 6, 8]];
    let cases = Vec::from_iter(lies.into_iter().flat_map(|lie| gangs.map(|gang| (lie, gang))));
    let told = |(seed, &(lie, gang)): (usize, &(Name, [usize; 3]))| {
        let mut round = gang.into_iter().fold(meeting(seed), |it, liar| it.with_lie(liar, lie));
        round.weather.lost_gossip_percent = if lie == Bait { 10 } else { 0 };
        round
    };
    let reports = publish_all(&Vec::from_iter(cases.iter().enumerate().map(told)));
    for ((lie, gang), report) in cases.into_iter().zip(reports) {
        if matches!(lie, Tag | Equivocate | BadShare) {
            let blamed = Vec::from_iter(report.blamed.keys().map(|server| server.index()));
            assert_eq!(blamed, gang, "{lie}");
        }
    }
}

/// Each bait can put one honest server out of a step, and there are just enough servers for that.
#[test]
fn the_fewest_servers_that_may_pledge_still_finish() {
    let baited = |(seed, liar): (u64, usize)| {
        let mut round = Scenario { batches: 1, ..Scenario::calm(seed, 4, 0, 1) };
        round.machines[liar].shuffle_ms = 1000;
        round.with_lie(liar, Name::Bait)
    };
    let reports = publish_all(&[(0, 0), (1, 0), (2, 1)].map(baited));
    assert!(reports.iter().any(|it| it.pledges.iter().any(|(slot, by)| it.authors[slot] != *by)));
}

#[test]
fn a_large_lone_batch_is_checked_by_stand_ins_and_outlasts_their_faults() {
    let large = |seed| Scenario { members: 2100, ..meeting(seed) };
    let kill =
        |node| Strike::for_good(node, Cue::Accepted(0), 0, Harm::Kill(Restart::with(DISKS[0])));
    let liars = [(1, Name::Bait), (4, Name::FalseAttest), (6, Name::FalseAccuse)];
    let lying = liars.into_iter().fold(large(2), |it, (liar, lie)| it.with_lie(liar, lie));
    let reports = publish_all(&[large(0), large(1).with_strikes([4, 6, 8].map(kill)), lying]);
    assert_eq!(Vec::from_iter(reports[0].checkers.clone()), [4, 6, 8]);
    assert_eq!(reports[0].pledges.len(), 3);
}
