//! A candidate withdraws while a round is under way.

use std::sync::Arc;

use parmix_conformance::{Parties, Plan};
use parmix_core::ledger::{Admission, Decision};
use parmix_protocol::{
    Reason, Round, Statement,
    ballot::Question,
    outcome::Candidate,
    register::{Act, SignedAct, Standing},
};

use crate::{
    net::{FOUR, Net},
    officers::refused,
};

pub fn open_election() -> (Net, Arc<Round>) {
    let mut net = Net::new(Plan { rules: Plan::MEETING.rules, ..FOUR });
    let mut manifest = net.round("An election", 5000, None).manifest().clone();
    manifest.form.questions[2].options[0].title = "Only in this election".into();
    manifest.withdrawals = Some(Parties::organiser_key().public());
    let round = Arc::new(Round::new(manifest).unwrap());
    net.propose(&round);
    net.approve(round.id().0);
    net.await_standing(&round, Standing::Open);
    (0..7).for_each(|member| _ = net.cast(&round, member, 0));
    net.run_until(|net| net.progress(&round).inputs() == 7);
    (net, round)
}

pub fn withdrawal(net: &Net, round: &Round, question: u32, option: u16) -> SignedAct {
    let candidate = Candidate { constituency: None, question, option };
    Act::WithdrawCandidate { round: round.id(), candidate }
        .sign(net.register.id(), &Parties::organiser_key())
}

#[test]
fn two_withdrawals_at_once_both_reach_the_rounds_own_chain() {
    let (mut net, round) = open_election();
    assert_eq!(net.admit(&withdrawal(&net, &round, 1, 3)), Admission::Accepted);
    net.post(&withdrawal(&net, &round, 2, 0));
    net.restart(0);
    let (of_a_motion, of_nobody) = (withdrawal(&net, &round, 0, 0), withdrawal(&net, &round, 2, 5));
    assert_eq!(net.admit(&of_a_motion), refused(Reason::Malformed));
    assert_eq!(net.admit(&of_nobody), refused(Reason::Malformed));
    assert_eq!(
        net.admit(&net.by_chair(withdrawal(&net, &round, 2, 1).body)),
        refused(Reason::BadSignature)
    );
    net.await_standing(&round, Standing::Sealed);
    net.finish(&round);
    let withdrawn =
        Vec::from_iter(net.replay(&round).withdrawn().iter().map(|it| (it.question, it.option)));
    assert_eq!(withdrawn, [(1, 3), (2, 0)]);
}

#[test]
fn a_withdrawal_at_the_cutoff_is_refused_and_does_not_hold_up_the_seal() {
    let (mut net, round) = open_election();
    let cutoff_ms = round.manifest().times.cutoff_ms;
    net.run_until(|net| net.now_ms >= cutoff_ms - 100);
    net.now_ms = cutoff_ms;
    let late = withdrawal(&net, &round, 1, 3);
    assert_eq!(net.admit(&late), Admission::Accepted);
    net.await_standing(&round, Standing::Sealed);
    assert_eq!(
        net.first().act_decision(&late, net.now_ms),
        Some(Decision::Refused(Reason::Closed))
    );
    assert!(net.progress(&round).withdrawn().is_empty());
}

#[test]
fn a_leader_cannot_give_a_withdrawal_to_one_chain_alone() {
    let (net, round) = open_election();
    let [first, second] = [0, 1].map(|option| withdrawal(&net, &round, 1, option).to_entry());
    let (own, repeated) = (net.register.id().0, (round.id().0, vec![first.clone()]));
    assert!(net.takes(vec![(own, vec![first.clone()]), repeated.clone()]));
    assert!(!net.takes(vec![(own, vec![first.clone()])]));
    assert!(!net.takes(vec![repeated.clone()]));
    assert!(!net.takes(vec![(own, vec![first, second]), repeated]));
}

/// Proposes a correction whose questions are edited.
pub fn correction(
    net: &mut Net,
    of: &Arc<Round>,
    edit: impl FnOnce(&mut Vec<Question>),
) -> Arc<Round> {
    let title = format!("Correction {}", net.state().listed().len());
    let mut manifest = net.round(&title, 60_000, Some(of)).manifest().clone();
    edit(&mut manifest.form.questions);
    let round = Arc::new(Round::new(manifest).unwrap());
    net.propose(&round);
    round
}

#[test]
fn a_withdrawal_voids_each_correction_that_may_have_the_candidate() {
    let (mut net, round) = open_election();
    let strike = |questions: &mut Vec<Question>| _ = questions[2].options.remove(0);
    let waiting = correction(&mut net, &round, |_| {});
    assert_eq!(net.standing(&waiting), Standing::Proposed);
    net.post(&withdrawal(&net, &round, 2, 0));
    assert_eq!(net.standing(&waiting), Standing::Void);

    net.all_say(&round, Statement::Abort("called off".into()));
    net.await_standing(&round, Standing::Aborted);
    let rerun = correction(&mut net, &round, strike);
    net.approve(rerun.id().0);
    assert_eq!(net.standing(&rerun), Standing::Approved);
    net.restart(0);

    // The withdrawal also binds corrections of the rerun, from which nobody has withdrawn.
    let mut is_void = |edit: &dyn Fn(&mut Vec<Question>)| {
        let round = correction(&mut net, &rerun, edit);
        net.standing(&round) == Standing::Void
    };
    assert!(is_void(&|_| {}));
    assert!(is_void(&|questions| questions[2].options[0].title = "Spelt anew".into()));
    assert!(is_void(&|questions| questions[2].title = "Called anew".into()));
    assert!(is_void(&|questions| questions.swap(1, 2)));
    assert!(is_void(&|questions| _ = questions[2].options.remove(1)));
    assert!(!is_void(&|questions| _ = questions.remove(2)));
    assert!(!is_void(&|questions| {
        strike(questions);
        questions[2].options.reverse();
        questions[2].title = "Called anew".into();
        questions[1].options[0].title = "Mended in another election".into();
    }));
}

#[test]
fn no_correction_is_approved_that_gives_the_candidates_election_anothers_title() {
    let (mut net, round) = open_election();
    net.post(&withdrawal(&net, &round, 2, 0));
    crate::marks::abort(&mut net, &round);
    let swapped = correction(&mut net, &round, |questions| {
        questions[1] = Question {
            title: questions[1].title.clone(),
            ..round.manifest().form.questions[2].clone()
        };
        questions[2].options.remove(0);
    });
    assert_eq!(net.admit(&net.approval(swapped.id().0, 0)), refused(Reason::NotShortlisted));
}
