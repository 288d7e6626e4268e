//! Comments apart: the faults and lies of the other cases, aimed at each track in turn.

use std::collections::BTreeSet;

use parmix_core::disk::Note;
use parmix_lab::{
    lies::{Name, TimedLie},
    workload::Moment,
};
use parmix_protocol::{Ending, Evidence, Task, ballot::Comments};

use super::{play_all, publish_all};
use crate::{
    random::scenario,
    scenario::{Cue, Harm, Notes, Scenario, Strike},
};

fn apart(round: Scenario, strikes_comments: bool) -> Scenario {
    Scenario { comments: Comments::Apart, strikes_comments, ..round }
}

#[test]
fn every_promise_holds_for_each_track_under_random_faults_and_lies() {
    let seeds = std::env::var("PARMIX_SEEDS").map_or(120, |text| text.parse().unwrap());
    let reports =
        play_all(&Vec::from_iter((0..seeds).map(|seed| apart(scenario(seed), seed % 2 == 1))));
    let published = reports.iter().filter(|report| report.ending == Some(Ending::Published));
    assert!(2 * published.count() > reports.len());
}

#[test]
fn lies_that_begin_once_the_answers_are_known_change_nothing_and_are_named_if_they_can_be_proved() {
    use Name::*;
    let provable = [BadShare, Drop, Duplicate, Equivocate, FalseAccuse, FalseTally, Replace, Tag];
    let others = [FalseAttest, Identity, Ration, Silent, Withhold];
    let names = Vec::from_iter(provable.into_iter().chain(others));
    let told = |&name: &Name| {
        let calm = Scenario { batches: 3, members: 9, ..Scenario::calm(name as u64, 9, 2, 3) };
        let mut round = apart(calm, true);
        for liar in &mut round.machines[1..=3] {
            liar.timed_lies.push(TimedLie { name, from: Some(Moment::Comments) });
        }
        round
    };
    for (name, report) in names.iter().zip(publish_all(&Vec::from_iter(names.iter().map(told)))) {
        assert!(report.told.contains(name), "{name} was never told");
        let blamed = BTreeSet::from_iter(report.blamed.keys().map(|server| server.index()));
        assert_eq!(blamed, (1..=3).filter(|_| provable.contains(name)).collect(), "{name}");
        for evidence in report.blamed.values() {
            if let Evidence::Accused { task: Task::Shuffle { batch, .. } } = evidence {
                assert!(batch.0 >= 3, "{name} was told about the answers");
            }
        }
    }
}

#[test]
fn every_server_may_ask_to_abort_once_the_answers_are_known_and_the_round_is_published() {
    let ask = |server| Strike::for_good(server, Cue::Accepted(0), 0, Harm::AskToAbort);
    let round = apart(Scenario::calm(0, 9, 2, 3), true).with_strikes((0..9).map(ask));
    assert!(publish_all(&[round])[0].saw("request to abort"));
}

#[test]
fn with_strict_secrecy_both_tracks_are_confirmed_and_published() {
    let round = Scenario { strict_secrecy: true, ..apart(Scenario::calm(0, 9, 2, 3), false) };
    // The note holds the coin, a count, and a batch and a digest for each track.
    let has_both = |notes: &&Notes| {
        notes.get(&Note::Confirmations).is_some_and(|it| it.len() == 32 + 4 + 2 * 36)
    };
    assert!(publish_all(&[round])[0].notes.iter().filter(has_both).count() >= 7);
}
