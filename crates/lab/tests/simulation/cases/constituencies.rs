//! Rounds with constituencies. The judge works out each round's tracks by itself, and holds each track's outputs
//! against the ballots of its own members.

use std::collections::BTreeSet;

use parmix_lab::{
    lies::{Name, TimedLie},
    workload::Disk,
};
use parmix_protocol::{Ending, Track, ballot::Comments, constituency::ConstituencyId};

use super::{play_all, publish_all};
use crate::{
    random::{Dice, scenario},
    scenario::{CUTOFF_MS, Cue, Harm, Region, Restart, Scenario, Strike},
};

/// Nine servers, and constituencies with these members and `min_inputs`, all of whom vote. One more has the rest.
fn divided(regions: &[(u32, u32)]) -> Scenario {
    let regions = regions.iter().map(|&(members, min_inputs)| Region { members, min_inputs });
    let regions = Vec::from_iter(regions);
    let members = regions.iter().map(|region| region.members).sum::<u32>() + 2;
    Scenario { regions, by_constituency: true, members, batches: 1, ..Scenario::calm(0, 9, 2, 3) }
}

#[test]
fn every_promise_holds_in_each_constituency_under_random_faults_and_lies() {
    let seeds = std::env::var("PARMIX_SEEDS").map_or(60, |text| text.parse().unwrap());
    let round = |seed| {
        let mut dice = Dice::new(seed, 7);
        let mut round = Scenario { changed_members: dice.one_of(&[0, 8]), ..scenario(seed) };
        for _ in 0..dice.between(1, 3) {
            let members = dice.between(0, (round.members / 3 + 1).into()) as u32;
            round.regions.push(Region { members, min_inputs: dice.one_of(&[1, 1, 2, 3]) });
        }
        round.by_constituency = dice.percent(70);
        round.comments = dice.one_of(&[Comments::Together, Comments::Apart]);
        round
    };
    let reports = play_all(&Vec::from_iter((0..seeds).map(round)));
    let published = reports.iter().filter(|report| report.ending == Some(Ending::Published));
    assert!(2 * published.count() > reports.len());
}

#[test]
fn a_short_constituency_is_pooled_and_without_a_pool_the_round_aborts() {
    let reports = play_all(&[divided(&[(2, 3), (3, 1)]), divided(&[(2, 50), (3, 1)])]);
    // The pool and the last constituency, and the local questions of the two that are not short.
    assert_eq!(reports[0].authors.len(), 4 * 4);
    assert_eq!((&reports[1].ending, reports[1].offered), (&Some(Ending::TooFewInputs), 0));
}

#[test]
fn late_members_and_reissued_credentials_vote_in_their_constituencies() {
    let round = |seed| Scenario { seed, changed_members: 16, ..divided(&[(3, 1), (3, 1)]) };
    let reports = publish_all(&[0, 1].map(round));
    assert!(reports.iter().all(|report| report.saw("change made")));
}

#[test]
fn tracks_go_side_by_side_and_the_servers_share_their_batches_evenly() {
    let mut many = divided(&[(1, 1); 17]);
    let mut one = Scenario { regions: vec![], by_constituency: false, ..many.clone() };
    // With work that takes no time, what is left is the number of steps.
    for machine in many.machines.iter_mut().chain(&mut one.machines) {
        machine.shuffle_ms = 0;
    }
    let reports = publish_all(&[one, many]);
    assert!(reports[1].took_ms < 2 * reports[0].took_ms, "{} ms", reports[1].took_ms);
    assert_eq!(reports[1].offered, 36 * 4);
    for step in 0..4 {
        let at_step = reports[1].authors.iter().filter(|((_, at), _)| *at == step);
        assert_eq!(BTreeSet::from_iter(at_step.map(|(_, author)| author)).len(), 9);
    }
}

#[test]
fn many_small_batches_do_not_make_a_large_one_look_late() {
    let mut round = divided(&[&[(60, 1)], &[(1, 1); 8][..]].concat());
    for machine in &mut round.machines {
        machine.shuffle_ms = 2400;
    }
    assert_eq!(publish_all(&[round])[0].offered, 20 * 4);
}

#[test]
fn liars_are_named_and_a_crash_is_outlasted() {
    let mut round = divided(&[(3, 1), (2, 3), (4, 1)]);
    round.machines[1].timed_lies.push(TimedLie { name: Name::Replace, from: None });
    round.machines[5].timed_lies.push(TimedLie { name: Name::FalseTally, from: None });
    let crash = Strike::for_good(3, Cue::Accepted(2), 0, Harm::Kill(Restart::with(Disk::Empty)));
    let report = publish_all(&[round.with_strikes([crash])]).remove(0);
    assert_eq!(Vec::from_iter(report.blamed.keys().map(|server| server.index())), [1, 5]);
}

/// With so many batches, most polls go by the mixer's last survey.
#[test]
fn a_hundred_tracks_are_published_though_a_server_loses_its_disk() {
    let Scenario { regions, members, .. } = divided(&[(1, 1); 50]);
    let mut round =
        Scenario { regions, members, by_constituency: true, ..Scenario::calm(0, 4, 1, 1) };
    for machine in &mut round.machines {
        machine.shuffle_ms = 20;
    }
    let crash = Strike::for_good(2, Cue::Accepted(0), 0, Harm::Kill(Restart::with(Disk::Empty)));
    let report = publish_all(&[round.with_strikes([crash.lasting(500)])]).remove(0);
    assert!(report.authors.len() >= 102 * 2 && report.blamed.is_empty());
}

#[test]
fn a_lost_blob_costs_a_remix_of_one_constituencys_track_alone() {
    // Two tracks of common answers and two local ones begin at servers 0 to 3. Only one of them has servers 0 to 3 as a
    // committee: the first of the heaviest, which is the first constituency's.
    let late_ms = CUTOFF_MS + 20_000;
    let strike = |node, harm| Strike::for_good(node, Cue::Start, late_ms, harm);
    let mut strikes = Vec::from_iter((0..3).map(|node| strike(node, Harm::Withhold)));
    strikes.push(strike(3, Harm::Kill(Restart::with(Disk::Empty))).lasting(500));
    let round = Scenario {
        strict_secrecy: true,
        remix_after_ms: 20_000,
        watched_until_ms: late_ms + 1000,
        ..divided(&[(9, 1)])
    };
    let report = publish_all(&[round.with_strikes(strikes)]).remove(0);
    let remixed =
        Vec::from_iter(report.remixes.iter().map(|it| (it.track, &it.constituencies[..])));
    assert_eq!(remixed, [(Track::Ballots, &[ConstituencyId(0)][..])]);
}
