//! The embargo, marks for paper, and who counts as entitled.

use parmix_conformance::{Parties, Plan, Play, TIMES};
use parmix_crypto::{BatchId, MemberId};
use parmix_protocol::{
    Action, Change, Electorate, Invalid, IssuerId, Reason, Round, Stage, Statement, Stub, Task,
    manifest::{MAX_EMBARGO_MS, ManifestError},
    result::RoundResult,
};

use crate::{judge, progress, stage};

const REVEAL_MS: u64 = Plan::EMBARGOED.reveal_ms;

#[test]
fn under_an_embargo_nothing_is_due_and_nothing_can_be_decrypted_until_a_block_reaches_its_end() {
    let mut play = Play::new(Plan::EMBARGOED);
    let held = progress(play.mix().at(REVEAL_MS - 1).post([]));
    let mix = held.mix().unwrap();
    assert_eq!((held.stage(), held.next_deadline_ms()), (Stage::Embargoed, Some(REVEAL_MS)));
    assert!(mix.due().next().is_none() && mix.to_confirm().is_empty());
    assert!(mix.accepted(BatchId(0)).is_none());
    // An output that is not on the board cannot be endorsed there either.
    let guess = play.output(0, 1);
    let not_due = Invalid::NotDue(Task::Output { batch: BatchId(0) });
    assert_eq!(judge(&play, 1, Statement::Offer(guess.offer())), Err(not_due));
    assert_eq!(judge(&play, 2, guess.vouch(2)), Err(Invalid::UnknownOffer(guess.id)));

    let lifted = progress(play.at(REVEAL_MS).post([]));
    assert_eq!((lifted.stage(), lifted.next_deadline_ms()), (Stage::Decrypting, None));
    assert_eq!(stage(play.finish()), Stage::Published);
}

#[test]
fn one_block_can_seal_and_end_the_embargo() {
    let mut play = Play::new(Plan::EMBARGOED);
    let sealed = progress(play.open().intake().at(REVEAL_MS).post([]));
    assert!(sealed.seal().is_some() && !sealed.is_embargoed());
}

#[test]
fn an_embargo_ends_after_the_cutoff_and_within_ninety_days() {
    let error = |reveal_ms| {
        let mut manifest = Play::new(Plan::SMALL).round().manifest().clone();
        manifest.times.reveal_ms = TIMES.cutoff_ms + reveal_ms;
        Round::new(manifest).err()
    };
    let refused = || Some(ManifestError::Embargo);
    let found = [0, 1, MAX_EMBARGO_MS, MAX_EMBARGO_MS + 1].map(error);
    assert_eq!(found, [refused(), None, None, refused()]);
}

#[test]
fn either_issuers_mark_voids_every_code_of_its_slot_and_leaves_only_reissues() {
    for issuer in 0..2 {
        let mut play = Play::new(Plan::PAPER);
        let p = play.parties.clone();
        play.open().post([p.mark(11, issuer, 0)]);
        assert_eq!(play.judge(play.submission(11, 0)), Err(Reason::OnPaper.into()));
        play.post([p.issue(11, 0, 0), p.issue(11, 1, 0)]);
        let changes = (0..2).flat_map(|by| {
            [p.move_to((11, 1), 14, by, 7, 0), p.revoke(11, by, 1), p.mark(11, by, 1)]
        });
        for entry in changes.chain([play.submission_at(11, 0, &[1, 1])]) {
            assert_eq!(play.judge(entry), Err(Reason::OnPaper.into()));
        }
        let changes = progress(&play).credentials().changes().unwrap();
        assert_eq!((changes.on_paper, changes.revoked), (1, 0));
    }
}

#[test]
fn of_two_marks_that_differ_only_in_their_stubs_the_second_is_refused_and_has_no_place() {
    let mut play = Play::new(Plan::PAPER);
    let (round, key) = (play.round().id(), Parties::issuer_key(0));
    let [first, second] = [1, 2].map(|number| {
        let action = Action::Mark(Stub::new("hall", number).unwrap());
        Change { stamp: None, member: MemberId(11), issuer: IssuerId(0), version: 0, action }
            .sign(round, &key)
    });
    assert_eq!(play.open().judge(second.to_entry()), Ok(()));
    play.post([first.to_entry()]);
    assert_eq!(play.judge(second.to_entry()), Err(Reason::OnPaper.into()));
    let has_place = |mark| progress(&play).credentials().place_of(&mark).is_some();
    assert_eq!([first, second].map(has_place), [true, false]);
    let stub = progress(&play).credentials().halves(MemberId(11)).find_map(|half| half.stub());
    assert_eq!(stub, Stub::new("hall", 1));
}

#[test]
fn a_board_takes_no_change_while_it_could_begin_again() {
    let mut play = Play::new(Plan::PAPER);
    let (p, deal_by_ms) = (play.parties.clone(), play.round().manifest().times.deal_by_ms);
    let changes = [p.revoke(1, 0, 0), p.issue(2, 0, 0), p.issue(14, 0, 0), p.mark(3, 0, 0)];
    play.at(deal_by_ms - 1);
    assert!(changes.iter().all(|it| play.judge(it.clone()) == Err(Invalid::NotOpen)));
    play.at(deal_by_ms);
    assert!(changes.iter().all(|it| play.judge(it.clone()).is_ok()));
}

#[test]
fn an_issuer_marks_only_whole_members_who_have_not_voted_and_only_so_many() {
    let mut play = Play::new(Plan::PAPER);
    let p = play.parties.clone();
    let ballot = play.open().submission(3, 0);
    play.submit(&[ballot]).post([p.issue(14, 0, 0)]);
    assert_eq!(play.judge(p.mark(3, 0, 0)), Err(Reason::AlreadySubmitted.into()));
    assert_eq!(play.judge(p.mark(14, 0, 1)), Err(Invalid::Early));
    play.post([p.issue(14, 1, 0), p.mark(14, 0, 1), p.mark(11, 0, 0)]);
    assert_eq!(play.judge(p.mark(12, 0, 0)), Err(Reason::TooManyMarks.into()));
    assert_eq!(play.judge(p.mark(12, 1, 0)), Ok(()));
}

#[test]
fn the_electorate_has_late_and_marked_members_but_no_revoked_one_and_no_spare_slot() {
    let mut play = Play::new(Plan::PAPER);
    let p = play.parties.clone();
    play.open().post([p.revoke(1, 0, 0), p.revoke(1, 1, 0), p.revoke(2, 0, 0), p.mark(9, 1, 0)]);
    play.post([p.issue(14, 0, 0), p.issue(15, 0, 0), p.issue(15, 1, 0)]);
    let progress = progress(&play);
    let credentials = progress.credentials();
    assert_eq!(
        credentials.electorate_in(&[0..14, 14..16]),
        Electorate { entitled: 14, on_paper: 1 }
    );
    assert_eq!(credentials.electorate_in(&[0..5, 14..15]), Electorate { entitled: 4, on_paper: 0 });
    assert_eq!(
        credentials.electorate_in(&[5..14, 15..16]),
        Electorate { entitled: 10, on_paper: 1 }
    );
}

#[test]
fn a_local_question_is_declared_among_its_own_members_and_an_aborted_one_not_at_all() {
    let mut play = Play::new(Plan::MEETING);
    let blobs = play.finish().blobs.clone();
    let result = RoundResult::of(&progress(&play), |blob| blobs.get(&blob.digest).ok_or(()));
    let declared = serde_json::json!(result.unwrap().unwrap().declarations);
    let local = serde_json::json!([
        {"constituency": 0, "question": 0, "electorate": 8, "turnout": 8, "finding": "elected",
         "elected": [3], "tied": [0, 1, 2]},
        {"constituency": 3, "question": 0, "electorate": 7, "turnout": 4, "finding": "inquorate", "needed": 6},
    ]);
    assert_eq!(declared.as_array().unwrap().get(3..), local.as_array().map(Vec::as_slice));
    assert_eq!(
        declared.pointer("/0/turnout"),
        Some(&17.into()),
        "a common question counts all regions"
    );
}
