//! Constituencies. [`Plan::REGIONS`] lists the tracks and their batches, and `vectors/tracks.json` has the pools.

use parmix_conformance::{Plan, Play, Region};
use parmix_crypto::{BatchId, MemberId};
use parmix_protocol::{
    Invalid, Round, Stage, Statement, Track,
    manifest::ManifestError,
    result::{Outcome, TrackOutcome},
};
use parmix_record::Mixed;

use crate::{judge, progress, stage};

fn tracks(play: &Play) -> Vec<(Track, Vec<u16>, u32)> {
    let mut tracks = Vec::new();
    for track in progress(play).mix().unwrap().tracks() {
        let constituencies = track.constituencies().iter().map(|id| id.0).collect();
        tracks.push((track.name(), constituencies, track.layout().inputs()));
    }
    tracks
}

#[test]
fn every_slot_must_be_in_a_constituency() {
    let manifest = Play::new(Plan::REGIONS).round().manifest().clone();
    let (mut on_roll, mut late) = (manifest.clone(), manifest);
    on_roll.members += 1;
    late.issuing.late_members += 1;
    for manifest in [on_roll, late] {
        assert_eq!(Round::new(manifest).err(), Some(ManifestError::Constituencies));
    }
}

#[test]
fn a_short_constituency_is_pooled_and_has_no_local_track_however_many_late_slots_vote() {
    let mut play = Play::new(Plan::REGIONS);
    let addition = play.parties.issue(21, 0, 0);
    play.open().post([addition]);
    play.submit(&[play.submission_at(21, 0, &[1])]).start_mixing();
    let expected = [
        (Track::Answers, vec![0, 1], 11),
        (Track::Answers, vec![2], 3),
        (Track::Answers, vec![3], 4),
        (Track::Local, vec![0], 8),
        (Track::Local, vec![3], 4),
        (Track::Comments, vec![0, 1, 2, 3], 18),
    ];
    assert_eq!(tracks(&play), expected);
}

#[test]
fn each_input_is_in_one_batch_of_each_kind_but_for_aborted_local_answers() {
    let state = Play::new(Plan::REGIONS).start_mixing().state();
    let inputs_in = |kind| {
        let mut inputs = Vec::<u32>::new();
        for track in state.progress().mix().unwrap().tracks().filter(|it| it.name() == kind) {
            for batch in track.layout().batch_ids() {
                inputs.extend(state.inputs().assigned(track, batch).unwrap());
            }
        }
        inputs.sort_unstable();
        inputs
    };
    assert_eq!(
        [Track::Answers, Track::Comments].map(inputs_in),
        [0, 0].map(|_| Vec::from_iter(0..17))
    );
    // The last member submits first.
    assert_eq!(inputs_in(Track::Local), Vec::from_iter((0..4).chain(9..17)));
}

#[test]
fn no_track_of_questions_is_decrypted_and_aborts_go_on_until_all_are_mixed() {
    let mut play = Play::new(Plan::REGIONS);
    let share = play.mix().share(0, 2, true);
    for position in 1..5 {
        let verdict = judge(&play, 2, Statement::Offer(share.offer()));
        assert_eq!(verdict, Err(Invalid::NotDue(share.id.task)));
        assert_eq!(judge(&play, 3, Statement::Abort("stop".into())), Ok(()));
        play.work_on_nth(position).mix();
    }
    assert_eq!(judge(&play, 2, Statement::Offer(share.offer())), Ok(()));
    assert_eq!(judge(&play, 3, Statement::Abort("stop".into())), Err(Invalid::TooLateToAbort));
}

#[test]
fn one_confirmation_releases_every_track_of_questions_and_a_remix_holds_back_only_its_own() {
    let mut play = Play::new(Plan { strict_secrecy: true, ..Plan::REGIONS });
    let released = |play: &Play| {
        let mix = progress(play).mix().unwrap().clone();
        Vec::from_iter(mix.batch_ids().filter(|&it| mix.accepted(it).is_some()).map(|it| it.0))
    };
    assert_eq!(released(play.mix_group().confirm(0..2)), [0; 0]);
    assert_eq!(released(play.confirm([2])), Vec::from_iter(0..7));
    assert_eq!(released(play.remix(2).mix()), [0, 1, 3, 4, 5, 6]);
    assert_eq!(released(play.confirm(0..3)), [0, 1, 12, 3, 4, 5, 6]);
    assert_eq!(stage(play.finish()), Stage::Published);
}

#[test]
fn a_remix_takes_from_the_anonymity_of_its_own_track_alone() {
    let mut play = Play::new(Plan::REGIONS);
    let mix = progress(play.finish().remix(0).finish()).mix().unwrap().clone();
    let earlier = Vec::from_iter(mix.tracks().map(|track| mix.decrypted_before(track).len()));
    assert_eq!(earlier, [1, 0, 0, 0, 0, 0]);
    assert_eq!(mix.tracks().next().unwrap().layout().first_batch(), BatchId(10));
}

#[test]
fn spoiled_local_answers_spoil_nothing_else() {
    let Outcome::Published { tally, by_track, .. } =
        Play::new(Plan::REGIONS).finish().result().outcome
    else {
        panic!("the round has no result")
    };
    let spoiled = by_track.iter().map(|track| match &track.outcome {
        TrackOutcome::Published { tally, .. } => Some(tally.spoiled),
        TrackOutcome::Aborted { .. } => None,
    });
    // Member 4 spoils all, members 6 and 7 the common answers, and member 3 the local ones.
    assert_eq!(Vec::from_iter(spoiled), [Some(3), Some(0), Some(0), Some(2), None, Some(0)]);
    assert_eq!((tally.ballots, tally.spoiled), (14, 3));
}

#[test]
fn a_receipts_check_says_whose_local_questions_were_aborted() {
    let mut play = Play::new(Plan::REGIONS);
    let state = play.finish().state();
    let check = |member| {
        let mixed = Mixed::find(&state, &play.receipt(&play.submission(member, 0))).unwrap();
        (mixed.batch.0, mixed.local_aborted)
    };
    // The first constituency is in the pool too, and keeps its local questions. The third has none.
    assert!(matches!(check(0), (0 | 1, false)));
    assert_eq!([9, 10, 13].map(check), [(1, true), (2, false), (3, false)]);
}

/// Member 0 votes alone in a short constituency. The attacker casts 3 of 34 ballots, all in another constituency.
#[test]
fn whoever_holds_the_smallest_constituency_cannot_read_the_lone_voter_of_a_short_one() {
    const fn region(members: u32) -> Region {
        Region { members, late_members: 0, assumed_known: 1, min_inputs: 3, options: 0 }
    }
    const REGIONS: &[Region] =
        &[region(4), region(3), region(15), Region { late_members: 2, ..region(15) }];
    let mut play = Play::new(Plan { inputs: 34, constituencies: REGIONS, ..Plan::REGIONS });
    let (victim, attackers, others) = (0, 4..7, 7..37);
    let voters = [victim].into_iter().chain(attackers).chain(others);
    play.open();
    play.submit(&Vec::from_iter(voters.map(|member| play.submission(member, 0))));
    let Outcome::Published { by_track, .. } = play.seal().finish().result().outcome else {
        panic!("the round has no result")
    };

    let pool = by_track.iter().find(|it| it.constituencies.first().is_some_and(|it| it.0 == 0));
    let mut counts = pool.unwrap().tally().unwrap().questions[0].counts.clone();
    let choice = |member| usize::from(play.parties.ballot(MemberId(member)).unwrap().choices[0][0]);
    // Of the attacker's members, 4 and 6 spoil their answers, and 5 leaves them blank. So it has nothing to take off.
    counts[choice(victim)] -= 1;
    assert_ne!(counts, [0, 0, 0], "the pool's count is the victim's answer, and nothing else");
}

/// The attacker casts 2 of 33 ballots. With member 0's, they are just enough for a constituency to be counted alone.
#[test]
#[should_panic(
    expected = "bug 60: a track's count less the attacker's ballots is the victim's answer"
)]
fn known_issue_60_whoever_casts_all_but_one_of_a_tracks_ballots_cannot_read_that_one() {
    const fn region(members: u32) -> Region {
        Region { members, late_members: 0, assumed_known: 1, min_inputs: 3, options: 0 }
    }
    const REGIONS: &[Region] = &[region(7), region(15), Region { late_members: 2, ..region(15) }];
    let mut play = Play::new(Plan { inputs: 34, constituencies: REGIONS, ..Plan::REGIONS });
    let (victim, attackers, others) = (0, 4..6, 7..37);
    let voters = [victim].into_iter().chain(attackers).chain(others);
    play.open();
    play.submit(&Vec::from_iter(voters.map(|member| play.submission(member, 0))));
    let Outcome::Published { by_track, .. } = play.seal().finish().result().outcome else {
        panic!("the round has no result")
    };

    let track = by_track.iter().find(|it| it.constituencies.first().is_some_and(|it| it.0 == 0));
    let mut counts = track.unwrap().tally().unwrap().questions[0].counts.clone();
    // Member 4 spoils the answers and 5 leaves them blank, so the attacker has nothing to take off.
    counts[usize::from(play.parties.ballot(MemberId(victim)).unwrap().choices[0][0])] -= 1;
    assert_ne!(
        counts,
        [0, 0, 0],
        "bug 60: a track's count less the attacker's ballots is the victim's answer"
    );
}
