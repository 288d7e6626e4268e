//! Changes belong to the register, and each pending round repeats them.

use parmix_conformance::{Plan, TIMES};
use parmix_core::ledger::{Admission, Decision, Retry};
use parmix_protocol::{Reason, Statement, register::Standing};

use crate::{
    net::{FOUR, Net},
    officers::refused,
};

#[test]
fn a_ballot_wins_its_race_with_a_change_and_the_refusal_outlasts_the_round() {
    let mut net = Net::new(FOUR);
    let round = net.approved("A vote", 0, None);
    net.await_standing(&round, Standing::Open);
    let change = net.reissue(0, 0);
    assert_eq!(
        (net.first().admit_change(&change), net.cast(&round, 0, 0)),
        (Admission::Accepted, Admission::Accepted)
    );
    net.run_for(500);
    assert_eq!(
        net.first().change_decision(&change),
        Some(Decision::Refused(Reason::AlreadySubmitted))
    );

    net.await_standing(&round, Standing::Aborted);
    assert!(!net.takes(vec![(net.register.id().0, vec![change.to_entry()])]));
    assert_eq!(net.first().admit_change(&change), refused(Reason::OtherStage));
    net.change(&net.reissue(0, 0));
}

#[test]
fn a_change_that_a_mark_refused_cannot_be_replayed_when_that_round_ends_unopened() {
    let mut net = Net::new(FOUR);
    let round = net.approved("A vote", 60_000, None);
    assert_eq!(
        net.first().round(round.id()).unwrap().admit(&net.mark(&round, 0), net.now_ms),
        Admission::Accepted
    );
    net.run_for(500);
    let revocation = net.stamped(net.parties.revoke(0, 0, 0));
    assert_eq!(net.first().admit_change(&revocation), refused(Reason::OnPaper));
    net.all_say(&round, Statement::Abort("called off".into()));
    net.await_standing(&round, Standing::Aborted);
    assert!(!net.takes(vec![(net.register.id().0, vec![revocation.to_entry()])]));
}

#[test]
fn a_round_opens_only_when_it_has_copied_a_long_backlog() {
    let mut net = Net::new(Plan { inputs: 300, reissues: 2000, ..FOUR });
    for version in 0..4 {
        (0..299).for_each(|member| _ = net.first().admit_change(&net.reissue(member, version)));
        net.change(&net.reissue(299, version));
    }
    let round = net.approved("A vote", 0, None);
    net.await_standing(&round, Standing::Open);
    assert_eq!(net.progress(&round).copied(), 1200);
    assert_eq!(net.cast(&round, 299, 4), Admission::Accepted);
}

#[test]
fn a_board_that_may_begin_again_takes_no_change_mark_or_opening() {
    let mut net = Net::at(FOUR, TIMES.deal_by_ms - 5000);
    let round = net.approved("A vote", 0, None);
    net.run_for(1000);
    let (change, mark) = (net.reissue(0, 0), net.mark(&round, 1));
    assert_eq!(net.first().admit_change(&change), Admission::Retry(Retry::Early));
    assert!(!net.takes(vec![(round.id().0, vec![mark.to_entry()])]));
    assert_eq!(net.votes_for(&net.proposal(0, TIMES.deal_by_ms)), 0);

    let core = net.first().round(round.id()).unwrap();
    assert_eq!(core.admit(&mark, net.now_ms), Admission::Accepted);
    net.run_until(|net| {
        net.standing(&round) == Standing::Open || core.ledger().change_decision(&mark).is_some()
    });
    assert_eq!(net.now_ms, TIMES.deal_by_ms);
}

#[test]
fn a_ballot_or_a_mark_for_another_round_is_refused_as_such() {
    let mut net = Net::new(FOUR);
    let first = net.approved("First", 0, None);
    net.await_standing(&first, Standing::Open);
    let (ballot, mark) = (net.ballot(&first, 0, 0), net.mark(&first, 1));
    net.await_standing(&first, Standing::Aborted);
    let second = net.approved("Second", 0, None);
    net.await_standing(&second, Standing::Open);
    net.restart(0);

    let core = net.first().round(second.id()).unwrap();
    assert_eq!(core.admit(&ballot, net.now_ms), refused(Reason::OtherRound));
    assert_eq!(core.admit(&mark, net.now_ms), refused(Reason::OtherRound));
    let stray = net.mark(&net.round("Never proposed", 0, None), 1);
    assert_eq!(core.admit(&stray, net.now_ms), refused(Reason::BadSignature));
}
