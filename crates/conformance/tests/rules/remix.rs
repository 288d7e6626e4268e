//! What a remix changes, and what it leaves. The corpus has a record for each rule that refuses one.

use parmix_conformance::{Plan, Play};
use parmix_protocol::{
    Blob, Invalid, Stage, Statement,
    result::{Outcome, RoundResult},
};

use crate::{judge, progress, small, stage};

#[test]
fn the_earlier_result_stands_until_the_remix_is_published() {
    let mut play = small();
    let (earlier, height, blobs) = (play.finish().result(), play.blocks.len(), play.blobs.clone());
    let read = |blob: Blob| blobs.get(&blob.digest).ok_or(());
    let during = progress(play.remix(0).mix_until(1).remix(3).mix());
    assert_eq!((during.stage(), during.ending()), (Stage::Published, None));
    let ended = during.ended().unwrap();
    assert_eq!(ended.end_height(), Some(height as u64));
    assert_eq!(RoundResult::of(ended, read), Ok(Some(earlier)));
    let after = progress(play.finish());
    assert_eq!(after.ended().unwrap().end_height(), Some(play.blocks.len() as u64));
}

#[test]
fn a_remix_leaves_aborts_as_they_were() {
    let abort = || Statement::Abort("we lost".into());
    let mut play = small();
    assert_eq!(judge(play.mix_until(5).remix(0), 3, abort()), Ok(()));
    assert_eq!(judge(play.mix().remix(3), 3, abort()), Err(Invalid::TooLateToAbort));
    assert_eq!(judge(play.mix_until(1), 3, abort()), Err(Invalid::TooLateToAbort));
    assert_eq!(stage(&play), Stage::Decrypting);
}

#[test]
fn an_attempt_costs_anonymity_only_if_it_may_have_been_decrypted() {
    let entropy_after = |step| {
        let mut play = small();
        play.mix_until(step).remix(0).finish();
        let read = |blob: Blob| play.blobs.get(&blob.digest).ok_or(());
        let result = RoundResult::of(&progress(&play), read).unwrap().unwrap();
        let Outcome::Published { anonymity, .. } = result.outcome else { panic!("no result") };
        anonymity[2].figures.worst_sender_entropy_bits
    };
    assert!(entropy_after(6) < entropy_after(5));
}

/// Otherwise liars could turn one track's remix into a remix of the other, with no further fault.
#[test]
fn evidence_that_a_remix_of_the_comments_lets_liars_complete_was_kept_at_the_ending() {
    let mut play = Play::new(Plan::APART);
    let lie = play.start_mixing().shuffle(0, 0, 1).marked();
    play.offer(&lie, 0).say(5, lie.accusation()).say(6, lie.accusation());
    let kept = progress(play.finish()).lasting_blobs();
    let recorded = progress(play.remix(4).say(0, lie.accusation())).record_blobs();
    assert!(recorded.iter().any(|held| held.blob == lie.offer().blobs[0]));
    for held in recorded {
        assert!(kept.iter().any(|it| it.blob == held.blob), "{} was deleted", held.blob.digest);
    }
}
