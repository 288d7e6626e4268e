use parmix_conformance::{Attempt, Play};
use parmix_crypto::{BatchId, ServerId, Step, hazmat};
use parmix_protocol::{Entry, Evidence, Invalid, Offer, Stage, Statement, Task};

use crate::{judge, progress, small, stage};

fn mixed_until(step: u16) -> Play {
    small().mix_until(step).clone()
}

fn judge_offer(play: &Play, attempt: &Attempt) -> Result<(), Invalid> {
    judge(play, attempt.id.author.0, Statement::Offer(attempt.offer()))
}

fn assert_not_due(play: &Play, attempt: &Attempt) {
    assert_eq!(judge_offer(play, attempt), Err(Invalid::NotDue(attempt.id.task)));
}

fn winner(play: &Play, attempt: &Attempt) -> Option<u16> {
    Some(progress(play).mix()?.accepted_offer(attempt.id.task)?.id().author.0)
}

fn evidence(play: &Play, server: u16) -> Option<Evidence> {
    progress(play).blamed().get(&ServerId(server)).copied()
}

#[test]
fn nothing_is_offered_before_the_coin() {
    let mut play = small();
    play.open().intake().seal().assign();
    assert_eq!(judge_offer(&play, &play.shuffle(0, 0, 0)), Err(Invalid::OutOfTurn));
}

#[test]
fn a_shuffle_is_accepted_by_t_plus_1_distinct_servers_its_author_included() {
    let mut play = mixed_until(0);
    let shuffle = play.shuffle(0, 0, 0);
    assert_eq!(winner(play.offer(&shuffle, 1), &shuffle), None);
    for again in [0, 1] {
        assert_eq!(judge(&play, again, shuffle.vouch(again)), Err(Invalid::Repeated));
    }
    assert_eq!(winner(play.say(5, shuffle.vouch(5)), &shuffle), Some(0));
}

#[test]
fn an_accepted_shuffle_is_neither_redone_nor_accused() {
    let mut play = mixed_until(0);
    let (shuffle, again) = (play.shuffle(0, 0, 0), play.shuffle(0, 0, 4));
    assert_not_due(play.accept(&shuffle), &again);
    assert_eq!(judge(&play, 5, shuffle.accusation()), Err(Invalid::Accepted(shuffle.id)));
}

#[test]
fn of_two_offers_the_first_to_be_accepted_stays_accepted() {
    let mut play = mixed_until(0);
    let (slow, quick) = (play.shuffle(0, 0, 0), play.shuffle(0, 0, 4));
    play.offer(&slow, 1).accept(&quick).say(2, slow.vouch(2));
    assert_eq!(winner(&play, &slow), Some(4));
    assert_eq!(progress(&play).recorded().len(), 1);
}

#[test]
fn no_step_is_skipped_and_none_is_added() {
    let play = mixed_until(1);
    assert_not_due(&play, &play.shuffle(0, 2, 6));
    let play = mixed_until(6);
    assert_not_due(&play, &play.shuffle(0, 6, 6));
}

#[test]
fn there_is_no_task_for_a_batch_that_the_round_lacks() {
    let task = Task::Shuffle { batch: BatchId(3), step: Step(0) };
    let offer = Statement::Offer(Offer::new(task, parmix_crypto::Digest::default(), vec![]));
    assert_eq!(judge(&mixed_until(0), 0, offer), Err(Invalid::NotDue(task)));
}

#[test]
fn batches_advance_alone_but_distribution_waits_for_all() {
    let mut play = mixed_until(0);
    for (batch, step) in [(0, 0), (0, 1), (0, 2), (1, 0), (1, 1), (1, 2), (2, 0), (2, 1)] {
        play.accept(&play.shuffle(batch, step, step));
    }
    assert_not_due(&play, &play.shuffle(0, 3, 6));
    play.mix_until(3);
    assert_eq!(judge_offer(&play, &play.shuffle(0, 3, 6)), Ok(()));
}

#[test]
fn within_a_phase_no_server_shuffles_a_batch_twice() {
    for (step, earlier) in [(1, 0), (2, 0), (2, 1), (4, 3), (5, 3), (5, 4)] {
        let play = mixed_until(step);
        let reused = Invalid::ServerReused { server: ServerId(earlier), step: Step(earlier) };
        assert_eq!(judge_offer(&play, &play.shuffle(0, step, earlier)), Err(reused));
    }
}

#[test]
fn a_server_of_phase_one_may_shuffle_the_batch_of_that_number_in_phase_two() {
    let play = mixed_until(3);
    assert_eq!(judge_offer(&play, &play.shuffle(0, 3, 2)), Ok(()));
}

#[test]
fn a_vouch_must_name_the_very_offer_on_the_board() {
    let mut play = mixed_until(0);
    let shuffle = play.shuffle(0, 0, 0);
    let unknown = Err(Invalid::UnknownOffer(shuffle.id));
    assert_eq!(judge(&play, 1, shuffle.vouch(1)), unknown);
    assert_eq!(judge(play.offer(&shuffle, 0), 1, shuffle.clone().marked().vouch(1)), unknown);
}

#[test]
fn a_vouch_for_a_shuffle_carries_no_endorsement() {
    let mut play = mixed_until(0);
    let mut shuffle = play.shuffle(0, 0, 0);
    shuffle.endorsements = vec![vec![], vec![1]];
    assert_eq!(judge(play.offer(&shuffle, 0), 1, shuffle.vouch(1)), Err(Invalid::FalseEndorsement));
}

#[test]
fn the_same_offer_again_is_no_lie_but_a_different_one_is() {
    let mut play = mixed_until(0);
    let shuffle = play.shuffle(0, 0, 0);
    assert_eq!(judge_offer(play.accept(&shuffle), &shuffle), Err(Invalid::Repeated));
    play.offer(&shuffle.clone().marked(), 0);
    assert_eq!(evidence(&play, 0), Some(Evidence::TwoOffers { task: shuffle.id.task }));
    assert_eq!(winner(&play, &shuffle), Some(0));
}

#[test]
fn an_offer_of_the_wrong_shape_blames_its_author_at_once() {
    let (early, late) = (mixed_until(2), mixed_until(6));
    let changes: [(_, _, fn(&mut Attempt)); 7] = [
        (&early, early.shuffle(0, 2, 6), |shuffle| shuffle.blobs[0].truncate(192)),
        (&early, early.shuffle(0, 2, 6), |shuffle| drop(shuffle.blobs.remove(1))),
        (&early, early.shuffle(0, 2, 6), |shuffle| shuffle.claim = vec![0]),
        (&late, late.output(0, 6), |output| output.blobs.truncate(1)),
        (&late, late.output(0, 6), |output| output.blobs[1].resize(1 << 12, 0)),
        (&late, late.output(0, 6), |output| output.claim.truncate(32)),
        (&late, late.output(0, 6), |output| output.endorsements.swap(6, 0)),
    ];
    for (play, mut attempt, change) in changes {
        change(&mut attempt);
        let misshapen = Evidence::Misshapen { task: attempt.id.task };
        assert_eq!(evidence(play.clone().offer(&attempt, 0), 6), Some(misshapen));
    }
}

#[test]
fn t_accusers_neither_blame_a_server_nor_stop_its_shuffle() {
    let mut play = mixed_until(0);
    let shuffle = play.shuffle(0, 0, 0);
    play.offer(&shuffle, 1).say(5, shuffle.accusation()).say(6, shuffle.accusation());
    assert_eq!(judge(&play, 6, shuffle.accusation()), Err(Invalid::Repeated));
    assert_eq!(judge(&play, 6, shuffle.vouch(6)), Err(Invalid::Repeated));
    assert_eq!(judge(&play, 1, shuffle.accusation()), Err(Invalid::Repeated));
    play.say(2, shuffle.vouch(2));
    assert_eq!((winner(&play, &shuffle), evidence(&play, 0)), (Some(0), None));
    let named = Some(Evidence::FalseAccusation { task: shuffle.id.task, author: ServerId(0) });
    assert_eq!([1, 5, 6].map(|server| evidence(&play, server)), [None, named, named]);
}

#[test]
fn a_lie_can_be_named_after_another_offer_has_won() {
    let mut play = mixed_until(0);
    let (lie, truth) = (play.shuffle(0, 0, 0).marked(), play.shuffle(0, 0, 1));
    play.offer(&lie, 0).accept(&truth);
    for server in 1..4 {
        play.say(server, lie.accusation());
    }
    assert_eq!(evidence(&play, 0), Some(Evidence::Accused { task: lie.id.task }));
    assert_eq!(progress(&play).recorded().len(), 2);
}

#[test]
fn a_blamed_server_offers_vouches_and_accuses_no_more_and_its_open_offers_lapse() {
    let mut play = mixed_until(0);
    let (own, another) = (play.shuffle(1, 0, 0), play.shuffle(2, 0, 2));
    let lie = play.shuffle(0, 0, 0).marked();
    play.offer(&own, 1).offer(&another, 0).convict(&lie);
    let blamed = Err(Invalid::Blamed(ServerId(0)));
    assert_eq!(judge_offer(&play, &play.shuffle(2, 0, 0)), blamed);
    assert_eq!(judge(&play, 0, another.vouch(0)), blamed);
    assert_eq!(judge(&play, 0, another.accusation()), blamed);
    assert_eq!(judge(&play, 5, own.vouch(5)), blamed);
}

#[test]
fn nothing_is_decrypted_until_every_batch_has_had_its_last_shuffle() {
    let mut play = mixed_until(5);
    for batch in 0..2 {
        play.accept(&play.shuffle(batch, 5, 6));
    }
    assert_not_due(&play, &play.share(0, 0, true));
    assert_not_due(&play, &play.output(0, 0));
    assert!(progress(&play).mix().unwrap().accepted(BatchId(0)).is_none());
    assert_eq!(stage(play.mix()), Stage::Decrypting);
    assert_eq!(judge_offer(&play, &play.share(0, 0, true)), Ok(()));
}

#[test]
fn a_share_is_never_accepted_and_is_not_wanted_after_the_output() {
    let mut play = mixed_until(6);
    let share = play.share(0, 0, true);
    assert_eq!(winner(play.offer(&share, 2), &share), None);
    play.accept(&play.output(0, 3));
    assert_not_due(&play, &play.share(0, 1, true));
}

#[test]
fn an_output_needs_each_vouchers_own_endorsement() {
    let mut play = mixed_until(6);
    let output = play.output(0, 0);
    play.offer(&output, 0);
    for borrowed in [1, 6] {
        assert_eq!(judge(&play, 2, output.vouch(borrowed)), Err(Invalid::FalseEndorsement));
    }
}

#[test]
fn a_true_endorsement_that_was_judged_before_lets_no_other_pass() {
    let mut play = mixed_until(6);
    let output = play.output(0, 0);
    play.offer(&output, 0);
    // One state judges them all, since it is the state that remembers.
    let state = play.state();
    let judge = |server, statement| {
        let entry = Entry::parse(play.round(), play.says(server, statement)).unwrap();
        let mut draft = state.draft();
        draft.begin_block(play.now_ms);
        draft.apply(&entry)
    };
    for _ in 0..2 {
        assert_eq!(judge(2, output.vouch(2)), Ok(()));
        assert_eq!(judge(2, output.vouch(1)), Err(Invalid::FalseEndorsement));
        assert_eq!(judge(1, output.vouch(2)), Err(Invalid::FalseEndorsement));
    }
}

#[test]
fn an_endorsed_but_false_output_is_blamed_and_not_accepted() {
    let mut play = mixed_until(6);
    let mut plaintexts = play.plaintexts(0);
    hazmat::mark(&mut plaintexts).unwrap();
    let output = play.output_of(0, 0, plaintexts);
    assert_eq!(winner(play.offer(&output, 2), &output), None);
    assert_eq!(evidence(&play, 0), Some(Evidence::FalseOutput { task: output.id.task }));
}

#[test]
fn two_offers_that_came_too_late_for_the_board_expose_their_author() {
    let mut play = mixed_until(0);
    let late = play.shuffle(0, 0, 6);
    let exposure = play.exposure([&late, &late.clone().marked()]);
    assert_eq!(judge(&play, 3, exposure.clone()), Ok(()));
    assert_not_due(play.mix(), &late);
    assert_eq!(
        evidence(play.say(3, exposure.clone()), 6),
        Some(Evidence::TwoOffers { task: late.id.task })
    );
    assert_eq!(judge(&play, 4, exposure), Err(Invalid::Blamed(ServerId(6))));
}

#[test]
fn nothing_that_an_honest_server_can_have_signed_exposes_it() {
    let play = mixed_until(1);
    let honest = play.shuffle(0, 1, 6);
    let on_a_fork = Attempt { input: parmix_crypto::Digest::default(), ..honest.clone().marked() };
    let mut of_another_task = honest.clone();
    of_another_task.id.task = Task::Shuffle { batch: BatchId(1), step: Step(0) };
    of_another_task.input = mixed_until(0).shuffle(1, 0, 6).input;
    let by_another_server = play.shuffle(0, 1, 5);
    for other in [&honest, &on_a_fork, &of_another_task, &by_another_server] {
        let verdict = judge(&play, 3, play.exposure([&honest, other]));
        assert_eq!(verdict, Err(Invalid::NoEvidence(ServerId(6))));
    }
}
