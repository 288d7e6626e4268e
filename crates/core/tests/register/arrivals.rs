//! A late slot opens only once the issuers agree on whose it is, and on where that person comes from.

use bytes::Bytes;
use parmix_conformance::{Parties, Plan};
use parmix_core::ledger::{Admission, Retry};
use parmix_protocol::{Reason, chain};

use crate::{
    marks::{abort, mark, marked_at_the_opening},
    net::{FOUR, Net},
    officers::refused,
};

const TWO_ISSUERS: Plan = Plan { issuers: 2, ..FOUR };

#[track_caller]
fn make<const N: usize>(net: &mut Net, changes: [Bytes; N]) {
    for change in changes {
        net.change(&net.stamped(change));
    }
}

fn answer(net: &Net, change: Bytes) -> Admission {
    net.first().admit_change(&net.stamped(change))
}

#[test]
fn neither_issuer_can_pair_an_addition_with_the_others_move() {
    let mut net = Net::new(TWO_ISSUERS);
    let (p, late) = (Parties::new(TWO_ISSUERS), net.register.file().members);
    make(&mut net, [p.move_to((1, 0), late, 0, 1, 0), p.add(late + 1, 0, 2, 0)]);
    for other in [
        p.add(late, 1, 1, 0),
        p.move_to((3, 0), late, 1, 1, 0),
        p.move_to((1, 0), late, 1, 9, 0),
        p.move_to((2, 0), late + 1, 1, 2, 0),
    ] {
        assert_eq!(answer(&net, other.clone()), refused(Reason::IssuersDiffer));
        let sections = vec![(net.register.id().0, vec![net.stamped(other).to_entry()])];
        assert!(!net.takes(sections.clone()));
        // A stored board may have it.
        let stored = chain::split(&net.forge(net.now_ms, sections)).unwrap().remove(0);
        parmix_protocol::register::RegisterState::clone(&net.state()).apply(&stored.block).unwrap();
    }
    let back = p.return_to(1, late, 1, 1, 0);
    assert_eq!(answer(&net, back.clone()), Admission::Retry(Retry::Early));
    make(&mut net, [p.revoke(1, 1, 0), back]);
}

#[test]
fn one_issuer_may_move_a_member_twice_before_the_other_moves_them_once() {
    let mut net = Net::new(TWO_ISSUERS);
    let (p, late) = (Parties::new(TWO_ISSUERS), net.register.file().members);
    make(&mut net, [p.move_to((1, 0), late, 0, 1, 0), p.move_to((late, 1), late + 1, 0, 1, 1)]);
    assert_eq!(answer(&net, p.add(late + 1, 1, 1, 0)), refused(Reason::IssuersDiffer));
    make(&mut net, [p.move_to((1, 0), late + 1, 1, 1, 0)]);
}

#[test]
fn one_issuer_cannot_bring_a_mark_to_a_newcomer() {
    let mut net = Net::new(TWO_ISSUERS);
    let (p, late) = (Parties::new(TWO_ISSUERS), net.register.file().members);
    let first = net.approved("A vote", 60_000, None);
    mark(&mut net, &first, 0..1);
    abort(&mut net, &first);
    make(&mut net, [p.add(late, 0, 7, 0)]);
    assert_eq!(answer(&net, p.move_to((0, 0), late, 1, 7, 0)), refused(Reason::IssuersDiffer));
    make(&mut net, [p.move_to((0, 0), late + 1, 1, 8, 0)]);
    let by_a_detour = p.move_to((late + 1, 1), late, 1, 7, 0);
    assert_eq!(answer(&net, by_a_detour), Admission::Retry(Retry::Early));
    make(&mut net, [p.add(late, 1, 7, 0)]);
    let again = net.approved("Again", 0, Some(&first));
    assert_eq!(marked_at_the_opening(&mut net, &again), [0]);
}

#[test]
fn a_member_who_returns_keeps_their_mark_before_and_after_the_rerun_opens() {
    let mut net = Net::new(FOUR);
    let (p, late) = (Parties::new(FOUR), net.register.file().members);
    let first = net.approved("A vote", 60_000, None);
    mark(&mut net, &first, 0..2);
    abort(&mut net, &first);
    make(&mut net, [p.revoke(0, 0, 0), p.revoke(1, 0, 0), p.return_to(0, late, 0, 7, 0)]);
    let again = net.approved("Again", 0, Some(&first));
    assert_eq!(marked_at_the_opening(&mut net, &again), [late]);
    make(&mut net, [p.return_to(1, late + 1, 0, 8, 0)]);
    net.restart(0);
    net.change(&net.reissue(2, 0));
    assert_eq!(marked_at_the_opening(&mut net, &again), [late, late + 1]);
    assert_eq!(net.cast(&again, late + 1, 1), refused(Reason::OnPaper));
}

#[test]
fn with_two_issuers_only_two_returns_bring_a_mark_into_a_rerun() {
    assert!([(0, 1), (1, 0)].map(return_wins_race).contains(&true));
}

fn return_wins_race((one, other): (u8, u8)) -> bool {
    let mut net = Net::new(TWO_ISSUERS);
    let (p, late) = (Parties::new(TWO_ISSUERS), net.register.file().members);
    let first = net.approved("A vote", 60_000, None);
    mark(&mut net, &first, 0..2);
    abort(&mut net, &first);
    make(&mut net, [p.revoke(0, 0, 0), p.revoke(0, 1, 0), p.revoke(1, 0, 0)]);
    let again = net.approved("Again", 0, Some(&first));
    assert_eq!(marked_at_the_opening(&mut net, &again), [1]);
    assert_eq!(answer(&net, p.return_to(1, late, 0, 8, 0)), refused(Reason::OnPaper));
    make(&mut net, [p.return_to(0, late, one, 7, 0)]);

    // Either change refuses the other, and the leader meets both at once.
    let both =
        [p.return_to(0, late, other, 7, 0), p.revoke(late, one, 1)].map(|it| net.stamped(it));
    for change in &both {
        assert_eq!(net.first().admit_change(change), Admission::Accepted);
    }
    net.run_until(|net| both.iter().any(|it| net.state().place_of_change(it).is_some()));
    let has_returned = net.state().place_of_change(&both[0]).is_some();
    let (loser, reason, marked) = match has_returned {
        true => (&both[1], Reason::OnPaper, vec![1, late]),
        false => (&both[0], Reason::Revoked, vec![1]),
    };
    assert_eq!(net.first().admit_change(loser), refused(reason));
    assert_eq!(marked_at_the_opening(&mut net, &again), marked);
    has_returned
}

/// Release 0.4.0 added a revoked member with no origin.
#[test]
#[should_panic(expected = "bug 824")]
fn known_issue_824_the_second_issuer_can_complete_an_addition_of_0_4_0() {
    let mut net = Net::new(TWO_ISSUERS);
    let (p, late) = (Parties::new(TWO_ISSUERS), net.register.file().members);
    net.approved("A vote", 60_000, None);
    make(&mut net, [p.revoke(0, 0, 0), p.revoke(0, 1, 0), p.add(late, 0, 7, 0)]);
    assert_eq!(answer(&net, p.return_to(0, late, 1, 7, 0)), Admission::Accepted, "bug 824");
}
