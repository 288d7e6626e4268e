//! Proposals, approvals and corrections.

use parmix_conformance::Parties;
use parmix_core::ledger::{Admission, Decision, Retry};
use parmix_crypto::Digest;
use parmix_protocol::{
    Reason, Round, Stage, Statement,
    manifest::{MAX_MANIFEST_BYTES, Manifest},
    register::{Act, Listed, MAX_WAITING, Standing, Subject, TEXT_PART_BYTES},
};

use crate::{
    net::{FOUR, Net},
    officers::refused,
};

#[test]
fn a_correction_withdraws_an_unopened_round_and_keeps_its_changes() {
    let mut net = Net::new(FOUR);
    let typo = net.approved("Elcetion", 5000, None);
    net.change(&net.reissue(0, 0));
    let mended = net.approved("Election", 0, Some(&typo));
    assert_eq!(net.standing(&typo), Standing::Withdrawn);
    assert!(net.first().round(typo.id()).is_none());

    net.await_standing(&mended, Standing::Open);
    assert_eq!(net.cast(&mended, 0, 0), refused(Reason::Replaced));
    for (member, version) in [(0, 1), (1, 0), (2, 0)] {
        assert_eq!(net.cast(&mended, member, version), Admission::Accepted);
    }
    net.finish(&mended);
    assert_eq!(
        (net.replay(&mended).stage(), net.replay(&typo).opening()),
        (Stage::Published, None)
    );
    assert!(net.first().rounds().is_empty() && !net.has_work());
    assert!(size_of::<Listed>() <= 48, "this is all that is kept of a finished round");
}

#[test]
fn a_vote_that_has_opened_is_corrected_only_after_its_abort() {
    let mut net = Net::new(FOUR);
    let first = net.approved("First", 60_000, None);
    let second = net.approved("Second", 0, Some(&first));
    net.await_standing(&second, Standing::Open);
    // It names the round that never opened, and is the same vote all the same.
    let third = net.round("Third", 0, Some(&first));
    net.propose(&third);
    (0..2).for_each(|server| net.post(&net.approval(third.id().0, server)));
    let deciding = net.approval(third.id().0, 2);
    assert_eq!(net.admit(&deciding), Admission::Retry(Retry::Early));
    assert!(!net.takes(vec![(net.register.id().0, vec![deciding.to_entry()])]));

    net.all_say(&second, Statement::Abort("wrong names".into()));
    net.await_standing(&second, Standing::Aborted);
    net.post(&deciding);
    net.await_standing(&third, Standing::Open);
    (0..3).for_each(|member| _ = net.cast(&third, member, 0));
    net.finish(&third);

    let fourth = net.round("Fourth", 0, Some(&second));
    net.propose(&fourth);
    (0..2).for_each(|server| net.post(&net.approval(fourth.id().0, server)));
    assert_eq!(net.admit(&net.approval(fourth.id().0, 2)), refused(Reason::AlreadyHeld));
}

#[test]
fn late_approvals_cannot_revive_a_proposal_that_was_corrected() {
    let mut net = Net::new(FOUR);
    let typo = net.round("Elcetion", 0, None);
    net.propose(&typo);
    net.propose(&net.round("Election", 0, Some(&typo)));
    assert_eq!(net.admit(&net.approval(typo.id().0, 0)), refused(Reason::Settled));
    assert!(matches!(
        net.admit(&net.proposal_of(&typo)[0]),
        Admission::Decided(Decision::Input(_))
    ));
}

#[test]
fn a_manifest_that_does_not_fit_its_register_is_void() {
    let mut net = Net::new(FOUR);
    let taken = net.approved("Taken", 60_000, None).manifest().clone();
    let fresh = |title| net.round(title, 0, None).manifest().clone();
    let misfits = [
        Manifest { roll: Digest::of(b"accomplices"), ..fresh("Another roll") },
        Manifest { tolerate: 0, ..fresh("No liars") },
        Manifest { title: "The same address".into(), ..taken },
    ];
    for manifest in misfits {
        let round = Round::new(manifest).unwrap();
        net.propose(&round);
        assert_eq!(net.standing(&round), Standing::Void);
    }
}

#[test]
fn a_correction_that_is_proposed_as_a_new_vote_is_void() {
    let mut net = Net::new(FOUR);
    let first = net.approved("First", 0, None);
    let second = net.round("Second", 0, Some(&first));
    for mut act in net.proposal_of(&second) {
        if let Act::Propose { subject, .. } = &mut act.body {
            *subject = Subject::Round { follows: None };
        }
        net.post(&act.body.sign(net.register.id(), &Parties::organiser_key()));
    }
    assert_eq!(net.standing(&second), Standing::Void);
}

#[test]
fn the_organiser_cannot_fill_the_chain() {
    let mut net = Net::new(FOUR);
    let (register, id) = (net.register.id(), |number: usize| Digest::of(&number.to_le_bytes()));
    let sign = |act: Act| act.sign(register, &Parties::organiser_key());
    let parts = vec![Digest::default(); MAX_MANIFEST_BYTES / TEXT_PART_BYTES];
    let longest = |number| {
        sign(Act::Propose {
            id: id(number),
            subject: Subject::Series,
            len: MAX_MANIFEST_BYTES as u32,
            parts: parts.clone(),
        })
    };
    (0..MAX_WAITING).for_each(|number| net.post(&longest(number)));
    assert_eq!(net.admit(&longest(MAX_WAITING)), Admission::Retry(Retry::Early));
    for number in 0..MAX_WAITING {
        net.post(&sign(Act::Withdraw { id: id(number) }));
        net.post(&longest(MAX_WAITING + number));
    }
    assert_eq!(net.admit(&longest(100)), refused(Reason::RegisterFull));
}

#[test]
fn one_round_takes_ballots_at_a_time() {
    let mut net = Net::new(FOUR);
    let (early, late) = (net.approved("Early", 0, None), net.approved("Late", 10_000, None));
    (0..3).for_each(|member| _ = net.cast(&early, member, 0));
    net.await_standing(&late, Standing::Open);
    assert!(net.now_ms >= early.manifest().times.cutoff_ms);
    assert_eq!(net.state().opening(), Some((3, late.id())));
}

#[test]
fn the_organiser_can_withdraw_a_round_until_it_opens() {
    let mut net = Net::new(FOUR);
    let (waiting, open) = (net.approved("Waiting", 60_000, None), net.approved("Open", 0, None));
    net.await_standing(&open, Standing::Open);
    let register = net.register.id();
    let withdraw = |round: &Round| {
        Act::Withdraw { id: round.id().0 }.sign(register, &Parties::organiser_key())
    };
    assert_eq!(net.admit(&withdraw(&open)), refused(Reason::Settled));
    net.post(&withdraw(&waiting));
    assert_eq!(net.standing(&waiting), Standing::Withdrawn);
}

#[test]
fn a_round_of_an_earlier_version_never_opens_and_its_correction_does() {
    let mut net = Net::new(parmix_conformance::Plan { version: 4, ..FOUR });
    let old = net.approved("An election", 0, None);
    let overdue_ms = net.now_ms + 10_000;
    net.run_until(|net| net.now_ms > overdue_ms);
    assert_eq!(net.standing(&old), Standing::Approved);

    let mut manifest = net.round("The same election", 0, Some(&old)).manifest().clone();
    manifest.version = parmix_protocol::version::VERSION;
    let new = parmix_protocol::Round::new(manifest).unwrap();
    net.propose(&new);
    net.approve(new.id().0);
    net.await_standing(&new, Standing::Open);
}
