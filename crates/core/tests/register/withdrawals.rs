//! A candidate withdraws while a round is under way.

use std::sync::Arc;

use parmix_conformance::{Parties, Plan};
use parmix_core::ledger::{Admission, Decision};
use parmix_protocol::{
    Reason, Round,
    outcome::Candidate,
    register::{Act, SignedAct, Standing},
};

use crate::{
    net::{FOUR, Net},
    officers::refused,
};

fn open_election() -> (Net, Arc<Round>) {
    let mut net = Net::new(Plan { rules: Plan::MEETING.rules, ..FOUR });
    let mut manifest = net.round("An election", 5000, None).manifest().clone();
    manifest.withdrawals = Some(Parties::organiser_key().public());
    let round = Arc::new(Round::new(manifest).unwrap());
    net.propose(&round);
    net.approve(round.id().0);
    net.await_standing(&round, Standing::Open);
    (0..7).for_each(|member| _ = net.cast(&round, member, 0));
    net.run_until(|net| net.progress(&round).inputs() == 7);
    (net, round)
}

fn withdrawal(net: &Net, round: &Round, question: u32, option: u16) -> SignedAct {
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
