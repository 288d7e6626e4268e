//! When the board retires the round's key. The corpus has a record for each rule that refuses an `Archived`.

use parmix_conformance::{Plan, Play};
use parmix_protocol::{Blob, Invalid, Statement, result::RoundResult};

use crate::{judge, progress, small};

fn is_retired(play: &Play) -> bool {
    progress(play).is_key_retired()
}

#[test]
fn the_word_of_all_nodes_but_t_retires_the_key_and_ends_remixes() {
    let mut play = small();
    let end = play.finish().height();
    let remix = Statement::Remix(play.parties.remix(0..4, play.loss(0), 0));
    assert!(!is_retired(play.archive(0..5, end)));
    assert_eq!(judge(&play, 1, remix.clone()), Ok(()));
    assert!(is_retired(play.archive([7], end)));
    assert_eq!(judge(&play, 1, remix), Err(Invalid::KeyRetired));
}

#[test]
fn archiving_changes_neither_the_record_nor_the_result() {
    let mut play = small();
    let (end, result) = (play.finish().height(), play.result());
    let retired = progress(play.archive(0..2, end).archive(2..6, end));
    let read = |blob: Blob| play.blobs.get(&blob.digest).ok_or(());
    assert_eq!(retired.end_height(), Some(end));
    assert_eq!(RoundResult::of(&retired, read), Ok(Some(result)));
}

#[test]
fn a_remix_starts_the_count_afresh() {
    let mut play = small();
    let first = play.finish().height();
    let second = play.archive(0..5, first).remix(0).finish().height();
    assert!(!is_retired(play.archive(3..8, second)));
    assert_eq!(
        judge(&play, 0, Statement::Archived { end_height: first }),
        Err(Invalid::OtherRecord)
    );
    assert!(is_retired(play.archive([0], second)));
}

#[test]
fn the_key_stays_while_the_comments_are_pending() {
    let mut play = Play::new(Plan::APART);
    let end_height = play.finish_track().height();
    assert!(!is_retired(&play));
    assert_eq!(judge(&play, 0, Statement::Archived { end_height }), Err(Invalid::OutOfTurn));
}

#[test]
fn an_abort_retires_the_key() {
    let mut play = small();
    assert!(!is_retired(play.mix_until(1).abort(0..3)));
    assert!(is_retired(play.abort([3])));
}

#[test]
fn with_2t_plus_1_servers_a_liar_and_a_lost_disk_cost_only_a_remix() {
    let mut play = Play::new(Plan { servers: 3, witnesses: 1, tolerate: 1, ..Plan::SMALL });
    let end = play.start_mixing().finish().height();
    let remix = Statement::Remix(play.parties.remix(1..3, play.loss(0), 0));
    assert_eq!(judge(&play, 1, remix.clone()), Ok(()));
    // Server 0 lies, and server 1 then loses its disk.
    play.archive(0..2, end);
    assert!(judge(&play, 1, remix).is_ok(), "the key is retired with one true copy");
    assert!(is_retired(play.archive([3], end)));
}
