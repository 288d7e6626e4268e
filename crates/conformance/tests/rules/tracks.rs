//! Comments apart. The small round has the answers in batches 0 to 2, and the comments in 3 to 5.

use parmix_conformance::{Plan, Play};
use parmix_crypto::{BatchId, Digest, ServerId, decrypt};
use parmix_protocol::{
    Invalid, Stage, Statement, Track,
    result::{Outcome, RoundResult},
};

use crate::{judge, progress, stage};

fn answers_published() -> Play {
    Play::new(Plan::APART).finish_track().begin_comments().clone()
}

#[test]
fn no_comment_is_decrypted_until_every_output_of_the_answers_is_accepted() {
    let mut play = Play::new(Plan::APART);
    let share = play.mix().begin_comments().mix().share(3, 0, true);
    for batch in 0..3 {
        let verdict = judge(&play, 0, Statement::Offer(share.offer()));
        assert_eq!(verdict, Err(Invalid::NotDue(share.id.task)));
        play.accept(&play.output(batch, 0));
    }
    assert_eq!(judge(&play, 0, Statement::Offer(share.offer())), Ok(()));
}

#[test]
fn the_last_shuffle_of_the_comments_does_not_end_aborts() {
    let mut play = Play::new(Plan::APART);
    play.mix_until(5).begin_comments().mix();
    assert_eq!(judge(&play, 3, Statement::Abort("too slow".into())), Ok(()));
    assert_eq!(stage(&play), Stage::Mixing);
}

#[test]
fn no_comment_is_decrypted_until_every_batch_of_comments_has_had_its_last_shuffle() {
    let mut play = answers_published();
    for last in [0, 5] {
        play.mix_until(last);
        let share = play.share(3, 0, true);
        assert_eq!(
            judge(&play, 0, Statement::Offer(share.offer())),
            Err(Invalid::NotDue(share.id.task))
        );
        let mix = progress(&play).mix().unwrap().clone();
        assert!(mix.accepted(BatchId(0)).is_some() && mix.accepted(BatchId(3)).is_none());
    }
    assert!(progress(play.mix()).mix().unwrap().accepted(BatchId(3)).is_some());
}

#[test]
fn nobody_can_abort_once_the_answers_have_had_their_last_shuffle() {
    let mut play = Play::new(Plan::APART);
    let abort = |play: &Play| judge(play, 3, Statement::Abort("we lost".into()));
    assert_eq!(abort(play.mix_until(5).abort(0..3)), Ok(()));
    assert_eq!(abort(play.mix()), Err(Invalid::TooLateToAbort));
    assert_eq!(abort(play.finish_track()), Err(Invalid::TooLateToAbort));
    assert_eq!(abort(play.begin_comments().mix_until(2)), Err(Invalid::TooLateToAbort));
}

#[test]
fn the_answers_have_a_result_of_their_own_that_nothing_later_changes() {
    let mut play = answers_published();
    let (early, height) = (play.result(), play.blocks.len() as u64);
    assert_eq!(stage(&play), Stage::AnswersPublished);
    play.convict(&play.shuffle(4, 0, 1).marked()).finish();
    let (whole, read) =
        (progress(&play), |blob: parmix_protocol::Blob| play.blobs.get(&blob.digest).ok_or(()));
    let answers = whole.answers().unwrap();
    assert_eq!(
        (RoundResult::of(answers, read), answers.end_height()),
        (Ok(Some(early)), Some(height))
    );
    assert!(answers.record_blobs().iter().all(|held| held.task.batch().0 < 3));
    assert_eq!(RoundResult::of(&whole, read), Ok(Some(play.result())));
}

#[test]
fn garbage_in_one_track_spoils_only_that_tracks_output() {
    let Outcome::Published { tracks, tally, comments: Some(comments), .. } =
        Play::new(Plan::APART).finish().result().outcome
    else {
        panic!("the round has no result for its comments")
    };
    assert_eq!(tracks, [Track::Answers, Track::Comments]);
    assert_eq!((tally.ballots, tally.spoiled, tally.comments), (8, 3, 0));
    assert_eq!(
        (comments.tally.ballots, comments.tally.spoiled, comments.tally.comments),
        (9, 2, 8)
    );
}

/// Each input has one `r`, so a share of the answers under a comment's key would open that comment.
#[test]
fn a_share_of_one_track_uses_only_that_tracks_keys() {
    let mut play = Play::new(Plan { comment_bytes: 29, ..Plan::APART });
    let (share, rows) = (play.mix().share(0, 2, true), play.rows(0).clone());
    play.finish_track().begin_comments();
    let [answers, comments] = [0, 3].map(|batch| play.track_of(BatchId(batch)));
    assert_eq!(
        [answers.key().to_bytes(), comments.key().to_bytes()].concat(),
        play.key().to_bytes()
    );
    let holds =
        |keys| decrypt::verify_share(keys, ServerId(2), BatchId(0), &rows, &share.blobs[0]).is_ok();
    assert!(holds(answers.keys()) && !holds(comments.keys()));
}

#[test]
fn with_strict_secrecy_each_track_is_confirmed_by_itself() {
    let mut play = Play::new(Plan { strict_secrecy: true, ..Plan::APART });
    let of_answers = play.mix().confirmation();
    play.finish_track().begin_comments().mix();
    assert!(progress(&play).mix().unwrap().accepted(BatchId(3)).is_none());
    assert_eq!(judge(&play, 6, of_answers), Err(Invalid::OtherMix));
    assert_eq!(judge(&play, 6, Statement::Confirm(Digest::default())), Err(Invalid::OtherMix));
    assert_eq!(stage(play.finish()), Stage::Published);
}
