//! Blocks that only a lying leader would make. Each test first shows that the honest block gets every vote.

use parmix_conformance::Parties;
use parmix_protocol::{
    Entry, Reason,
    register::{Fact, Standing},
};

use crate::{
    net::{FOUR, Net},
    officers::refused,
};

#[test]
fn a_change_goes_into_the_register_and_every_pending_round_or_nowhere() {
    let mut net = Net::new(FOUR);
    let mut ids = ["One", "Two"].map(|title| net.approved(title, 60_000, None).id().0);
    ids.sort();
    let (own, [low, high]) = (net.register.id().0, ids);
    let [a, b] = [0, 1].map(|member| net.reissue(member, 0).to_entry());
    let both = || vec![a.clone(), b.clone()];
    assert!(net.takes(vec![(own, both()), (low, both()), (high, both())]));
    assert!(!net.takes(vec![(own, both()), (low, both())]));
    assert!(!net.takes(vec![(low, both()), (high, both())]));
    assert!(!net.takes(vec![(own, both()), (low, both()), (high, vec![a.clone()])]));
    assert!(!net.takes(vec![(own, both()), (low, both()), (high, vec![b.clone(), a.clone()])]));
    assert!(!net.takes(vec![(own, both()), (high, both()), (low, both())]));
}

#[test]
fn a_round_that_lacks_a_change_takes_no_mark() {
    let mut net = Net::new(FOUR);
    let change = net.reissue(0, 0);
    net.change(&change);
    let round = net.approved("A vote", 0, None);
    let (id, mark) = (round.id().0, net.mark(&round, 1).to_entry());
    let fact = Fact::Marked(net.mark(&round, 1).body.mark().unwrap()).about(round.id());
    let noted = (net.register.id().0, vec![fact.to_entry()]);
    assert!(net.takes(vec![noted.clone(), (id, vec![change.to_entry(), mark.clone()])]));
    assert!(!net.takes(vec![noted, (id, vec![mark])]));
}

#[test]
fn an_opening_needs_its_fact_its_stage_and_a_free_register() {
    let mut net = Net::new(FOUR);
    let mut ids = ["One", "Two"].map(|title| net.approved(title, 5000, None).id());
    ids.sort();
    net.run_for(1000);
    net.now_ms += 5000;
    let (own, [low, high]) = (net.register.id().0, ids);
    let opened = |round| Fact::Opened.about(round).to_entry();
    assert!(net.takes(vec![(own, vec![opened(low)]), (low.0, vec![Entry::opening(1)])]));
    assert!(!net.takes(vec![(low.0, vec![Entry::opening(1)])]), "a secret opening");
    assert!(!net.takes(vec![(own, vec![opened(low)])]));
    assert!(!net.takes(vec![(own, vec![opened(low)]), (low.0, vec![Entry::opening(99)])]));
    let facts = vec![opened(low), opened(high)];
    assert!(!net.takes(vec![
        (own, facts),
        (low.0, vec![Entry::opening(1)]),
        (high.0, vec![Entry::opening(3)])
    ]));
    assert!(!net.takes(vec![
        (own, vec![opened(low)]),
        (low.0, vec![Entry::opening(1)]),
        (high.0, vec![Entry::opening(1)])
    ]));
}

#[test]
fn nobody_can_declare_a_round_aborted_or_pad_a_chain() {
    let mut net = Net::new(FOUR);
    let round = net.approved("A vote", 0, None);
    net.await_standing(&round, Standing::Open);
    let (own, aborted) = (net.register.id().0, Fact::Aborted.about(round.id()));
    assert!(net.takes(vec![]));
    assert_eq!(net.admit(&aborted), refused(Reason::Malformed));
    assert!(!net.takes(vec![(own, vec![aborted.to_entry()])]));
    assert!(!net.takes(vec![(own, vec![])]));
    assert!(!net.takes(vec![(round.id().0, vec![])]));
}

#[test]
fn a_round_cannot_open_in_the_block_that_withdraws_it() {
    let mut net = Net::new(FOUR);
    let typo = net.approved("Elcetion", 5000, None);
    let mended = net.round("Election", 0, Some(&typo));
    net.propose(&mended);
    (0..2).for_each(|server| net.post(&net.approval(mended.id().0, server)));
    net.run_for(1000);
    net.now_ms += 5000;
    let (own, approval) = (net.register.id().0, net.approval(mended.id().0, 2).to_entry());
    let (opened, opening) =
        (Fact::Opened.about(typo.id()).to_entry(), (typo.id().0, vec![Entry::opening(1)]));
    assert!(net.takes(vec![(own, vec![approval.clone()])]));
    assert!(net.takes(vec![(own, vec![opened.clone()]), opening.clone()]));
    for entries in
        [vec![approval.clone()], vec![approval.clone(), opened.clone()], vec![opened, approval]]
    {
        assert!(!net.takes(vec![(own, entries), opening.clone()]));
    }
}

#[test]
fn an_act_needs_its_authors_signature() {
    let mut net = Net::new(FOUR);
    let round = net.round("A vote", 0, None);
    net.propose(&round);
    let (own, approval) = (net.register.id(), net.approval(round.id().0, 1));
    assert!(net.takes(vec![(own.0, vec![approval.to_entry()])]));
    let forged = approval.body.sign(own, &Parties::organiser_key());
    assert!(!net.takes(vec![(own.0, vec![forged.to_entry()])]));
    assert_eq!(net.admit(&forged), refused(Reason::BadSignature));
}
