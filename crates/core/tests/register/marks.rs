//! Marks for paper follow a vote from round to round.

use std::sync::Arc;

use parmix_conformance::Plan;
use parmix_core::ledger::Admission;
use parmix_crypto::MemberId;
use parmix_protocol::{
    Entry, Reason, Round, Statement,
    register::{Fact, Standing},
};

use crate::{
    net::{FOUR, Net},
    officers::refused,
};

pub fn mark(net: &mut Net, round: &Round, members: std::ops::Range<u32>) {
    let last = MemberId(members.end - 1);
    for member in members {
        let core = net.first().round(round.id()).unwrap();
        assert_eq!(core.admit(&net.mark(round, member), net.now_ms), Admission::Accepted);
    }
    net.run_until(|net| net.progress(round).credentials().marks().any(|(slot, _)| slot == last));
}

pub fn marked_at_the_opening(net: &mut Net, round: &Arc<Round>) -> Vec<u32> {
    net.await_standing(round, Standing::Open);
    let mut slots = Vec::from_iter(net.replay(round).credentials().marks().map(|(slot, _)| slot.0));
    slots.sort();
    slots
}

pub fn abort(net: &mut Net, round: &Round) {
    net.all_say(round, Statement::Abort("called off".into()));
    net.await_standing(round, Standing::Aborted);
}

#[test]
fn a_correction_opens_only_when_it_has_more_marks_than_one_block_copies() {
    let mut net = Net::new(Plan { inputs: 1300, paper: 1200, ..FOUR });
    let first = net.approved("A vote", 600_000, None);
    (0..3).for_each(|part| mark(&mut net, &first, 400 * part..400 * (part + 1)));
    net.change(&net.reissue(1199, 0));
    net.restart(0);
    let second = net.approved("Corrected", 0, Some(&first));
    net.change(&net.reissue(1200, 0));
    assert_eq!(marked_at_the_opening(&mut net, &second), Vec::from_iter(0..1200));
    assert_eq!(net.cast(&second, 1199, 1), refused(Reason::OnPaper));
    assert_eq!(net.cast(&second, 1200, 1), Admission::Accepted);
}

#[test]
fn a_rerun_has_the_marks_of_those_who_stayed_or_moved_and_another_vote_has_none() {
    let mut net = Net::new(FOUR);
    let first = net.approved("A vote", 60_000, None);
    mark(&mut net, &first, 0..3);
    abort(&mut net, &first);
    let late = first.manifest().members;
    net.change(&net.stamped(net.parties.revoke(0, 0, 0)));
    net.change(&net.stamped(net.parties.move_to((1, 0), late, 0, 1, 0)));
    let other = net.approved("Another vote", 0, None);
    assert!(marked_at_the_opening(&mut net, &other).is_empty());
    abort(&mut net, &other);

    let second = net.approved("Again", 60_000, Some(&first));
    mark(&mut net, &second, 5..6);
    // A folder from a backup knows nothing of the second round.
    let third = net.approved("Once more", 0, Some(&first));
    assert_eq!(marked_at_the_opening(&mut net, &third), [2, 5, late]);
}

#[test]
fn a_correction_with_less_paper_keeps_every_mark_and_one_with_none_gives_the_codes_back() {
    let mut net = Net::new(FOUR);
    let first = net.approved("A vote", 60_000, None);
    mark(&mut net, &first, 0..2);
    for (paper, marked) in [(0, vec![]), (1, vec![0, 1])] {
        let mut manifest =
            net.round(&format!("{paper} papers"), 0, Some(&first)).manifest().clone();
        manifest.issuing.paper = paper;
        let round = Arc::new(Round::new(manifest).unwrap());
        net.propose(&round);
        net.approve(round.id().0);
        assert_eq!(marked_at_the_opening(&mut net, &round), marked);
        abort(&mut net, &round);
    }
}

#[test]
fn a_leader_can_neither_hide_a_mark_from_a_correction_nor_make_one_up() {
    let mut net = Net::new(FOUR);
    let first = net.approved("A vote", 60_000, None);
    let [real, false_one] = [0, 1].map(|member| net.mark(&first, member).body.mark().unwrap());
    let made = (first.id().0, vec![net.mark(&first, 0).to_entry()]);
    let noted = |mark| (net.register.id().0, vec![Fact::Marked(mark).about(first.id()).to_entry()]);
    assert!(net.takes(vec![noted(real), made.clone()]));
    assert!(!net.takes(vec![noted(false_one), made.clone()]));
    assert!(!net.takes(vec![noted(real)]) && !net.takes(vec![made]));

    mark(&mut net, &first, 0..1);
    let second = net.approved("Corrected", 0, Some(&first));
    let takes = |entries| net.takes(vec![(second.id().0, entries)]);
    assert!(takes(vec![Entry::inherited(real)]));
    assert!(!takes(vec![Entry::inherited(false_one)]));
    assert!(!takes(vec![Entry::inherited(real), Entry::inherited(false_one)]));
}
