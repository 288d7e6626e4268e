//! Clocks that are slow, or that jump.

use parmix_conformance::Plan;
use parmix_core::{
    Event, Vitals,
    drain::pulse::Pulse,
    gossip::{Gossip, Heartbeat, Outgoing},
    ledger::Admission,
};
use parmix_protocol::{
    Submission,
    chain::{NodeId, Work},
};

use crate::net::{ALL, C, DELTA, HONEST, LIARS, Net};

const HOUR: u64 = 3_600_000;

/// The network keeps the others' heartbeats from the slow server, so it lists the ballot in good faith. With the liars'
/// lists that makes T + 1.
#[test]
fn three_liars_and_a_slow_clock_get_no_late_ballot_in() {
    const SLOW: u16 = 5;
    const RIGHT: [u16; 7] = [0, 1, 2, 3, 4, 9, 10];
    let mut net = Net::new(1);
    net.run_until(C + 3000, &RIGHT);
    let late = net.ballot(0, 0);
    assert!(net.node(SLOW).hear(NodeId(6), Gossip::Submissions(late.bytes().to_vec()), C - 1000));
    net.run_until(C + 4000, &RIGHT);
    for Outgoing { gossip, .. } in net.node(SLOW).handle(Event::Tick { caught_up: true }, C).send {
        RIGHT.into_iter().for_each(|node| net.deliver(SLOW, node, gossip.clone()));
    }
    for (liar, node) in LIARS.into_iter().flat_map(|liar| HONEST.map(|node| (liar, node))) {
        net.deliver(liar, node, net.list(liar, C, &late));
    }
    let block = net.block(C - 1, vec![late.bytes().clone()]);
    let votes = net.approvals(&RIGHT, &block) + LIARS.len() + 1;
    assert!(votes < 8, "a late ballot gets in, with {votes} votes");
}

/// Server 0 was away at the cutoff. Now it hears one tick of each of `listers`, whose clocks say `clock_ms`, and the
/// liars' lists and pulses. Returns whether it votes for the ballot.
fn is_believed(net: &Net, listers: &[u16], clock_ms: u64, ballot: &Submission) -> bool {
    for (&lister, later_ms) in listers.iter().flat_map(|lister| [(lister, 0), (lister, 100)]) {
        let sent =
            net.node(lister).handle(Event::Tick { caught_up: true }, clock_ms + later_ms).send;
        for Outgoing { gossip, .. } in sent {
            net.deliver(lister, 0, gossip);
        }
    }
    let pulse =
        Pulse { cutoff_ms: C, clock_ms: net.now_ms, had_trouble: false, trusts_stamps: true };
    for liar in LIARS {
        net.deliver(liar, 0, net.list(liar, C, ballot));
        net.deliver(liar, 0, Gossip::Pulse(pulse));
    }
    net.approvals(&[0], &net.block(C - 1, vec![ballot.bytes().clone()])) == 1
}

/// `listers` have held a ballot since just before the cutoff, by their own clocks. It is now 4 s past it.
fn held_by(listers: &[u16]) -> (Net, Submission) {
    let mut net = Net::new(1);
    let ballot = net.ballot(0, 0);
    for &lister in listers {
        net.hand(6, lister, std::slice::from_ref(&ballot));
        net.tick(lister, &[]);
    }
    net.now_ms = C + 4000;
    (net, ballot)
}

#[test]
fn late_lists_count_only_if_a_clock_is_shown_to_be_right_or_they_are_too_many_to_be_wrong() {
    let cases: [(&[u16], u64, bool); 4] = [
        (&[5], C + 4000, true),
        (&[9], C + 4000, false),
        (&[3, 4, 5], C, false),
        (&[2, 3, 4, 5], C, true),
    ];
    for (listers, clock_ms, is_voted_for) in cases {
        let (net, ballot) = held_by(listers);
        assert_eq!(is_believed(&net, listers, clock_ms, &ballot), is_voted_for, "{listers:?}");
    }
}

#[test]
fn a_slow_clock_that_is_mended_after_the_cutoff_lends_no_credit_to_what_it_listed() {
    for is_restarted in [false, true] {
        let (mut net, ballot) = held_by(&[5]);
        let sent = net.node(5).handle(Event::Tick { caught_up: true }, C).send;
        sent.into_iter().for_each(|outgoing| net.deliver(5, 0, outgoing.gossip));
        if is_restarted {
            let _ = net.node(5).handle(Event::SaveDue, C);
            net.restart(5);
        } else {
            let _ = net.node(5).handle(Event::Jump { ahead_ms: 4000 }, net.now_ms);
        }
        assert!(!is_believed(&net, &[5], net.now_ms, &ballot), "restarted: {is_restarted}");
    }
}

#[test]
fn a_clock_that_was_set_back_lends_no_credit_when_it_returns_at_once_or_by_degrees() {
    for step_ms in [4000, 100] {
        let (net, ballot) = held_by(&[5]);
        let _ = net.node(5).handle(Event::Jump { ahead_ms: -4000 }, C - 500);
        let sent = net.node(5).handle(Event::Tick { caught_up: true }, C).send;
        sent.into_iter().for_each(|outgoing| net.deliver(5, 0, outgoing.gossip));
        for gained_ms in (0..=4000).step_by(step_ms) {
            let _ = net
                .node(5)
                .handle(Event::Jump { ahead_ms: gained_ms as i64 - 4000 }, C + gained_ms);
        }
        assert!(!is_believed(&net, &[5], net.now_ms, &ballot), "in steps of {step_ms} ms");
    }
}

#[test]
fn a_lister_that_restarts_is_believed_if_its_clock_has_been_steady_since_before_the_cutoff() {
    for (clock_ms, is_voted_for) in [(C - 5000, true), (C + 3000, false)] {
        let (mut net, ballot) = held_by(&[5]);
        let _ = net.node(5).handle(Event::SaveDue, C);
        net.restart(5);
        let _ = net.node(5).handle(Event::SteadySince { clock_ms }, net.now_ms);
        assert_eq!(is_believed(&net, &[5], net.now_ms, &ballot), is_voted_for);
    }
}

fn jump(net: &Net, ahead_ms: u64) {
    for node in ALL {
        let _ = net.node(node).handle(Event::Jump { ahead_ms: ahead_ms as i64 }, net.now_ms);
    }
}

/// Every clock has jumped an hour ahead, at `true_ms`.
fn after_a_jump(true_ms: u64) -> Net {
    let mut net = Net::new(1);
    net.now_ms = true_ms + HOUR;
    jump(&net, HOUR);
    net.run_until(net.now_ms + 4 * DELTA, &ALL);
    net
}

#[test]
fn after_a_jump_the_seal_waits_for_the_older_clock_and_no_ballot_is_accepted_by_it() {
    let mut net = after_a_jump(C - 10_000);
    assert_ne!(net.node(0).admit(&net.ballot(0, 0), net.now_ms), Admission::Accepted);
    assert_eq!(net.node(0).core.work(&[], net.now_ms), Work::At(C + HOUR));
    net.run_until(C + HOUR - 100, &ALL);
    assert_eq!(net.approvals(&ALL, &net.block(net.now_ms, vec![])), 0);
    assert!(net.view(0, &ALL) && !net.is_sealed());
    net.run_until(C + HOUR, &ALL);
    assert!(net.view(1, &ALL) && net.is_sealed());
}

#[test]
fn voting_goes_on_once_the_clocks_are_put_back() {
    let mut net = after_a_jump(C - 10_000);
    net.now_ms -= HOUR;
    jump(&net, 0);
    net.run_until(C - 1, &ALL);
    let ballot = net.ballot(0, 0);
    assert_eq!(net.node(0).admit(&ballot, net.now_ms), Admission::Accepted);
    net.run_until(C + 50, &ALL);
    assert!(net.run_to_seal(&ALL) == 0 && net.is_input(&ballot) && net.now_ms < C + DELTA);
}

#[test]
fn a_jump_is_vouched_for_only_by_the_rest_of_a_quorum_and_as_far_as_their_older_clocks_have_come() {
    let net = after_a_jump(C - 10_000);
    let vouched_after = |node, older_clock_ms| {
        let heartbeat = Heartbeat {
            can_work: true,
            catching_up: false,
            gave_up: None,
            clock_ms: net.now_ms,
            older_clock_ms,
            quorum_since_ms: 0,
            ahead: Vec::new(),
        };
        net.deliver(node, 0, Gossip::Heartbeat(heartbeat));
        net.node(0).handle(Event::Heartbeat(Vitals::default()), net.now_ms).vouched_ms
    };
    for liar_or_witness in [6, 7, 8, 9, 10] {
        assert_eq!(vouched_after(liar_or_witness, u64::MAX), None);
    }
    assert_eq!(vouched_after(1, net.now_ms - HOUR), None);
    // This server has rebooted, and so takes the forged time to be right.
    assert_eq!(vouched_after(2, net.now_ms - 20), None);
    assert_eq!(vouched_after(3, net.now_ms - 10), Some(net.now_ms - 20));
}

/// Three nodes are dead, and one more had its slow clock mended. Six liars and rebooted nodes could say the same.
#[test]
#[should_panic(expected = "a true correction holds the seal")]
fn known_issue_145_a_true_correction_is_accepted_when_six_peers_vouch_for_it() {
    let net = after_a_jump(C - 10_000);
    for node in 1..8 {
        let heartbeat = Heartbeat {
            can_work: true,
            catching_up: false,
            gave_up: None,
            clock_ms: net.now_ms,
            older_clock_ms: if node == 1 { net.now_ms - HOUR } else { net.now_ms },
            quorum_since_ms: 0,
            ahead: Vec::new(),
        };
        net.deliver(node, 0, Gossip::Heartbeat(heartbeat));
    }
    let effects = net.node(0).handle(Event::Heartbeat(Vitals::default()), net.now_ms);
    assert!(effects.vouched_ms.is_some(), "a true correction holds the seal");
}

#[test]
fn after_a_jump_the_end_of_an_embargo_waits_for_the_older_clock() {
    const REVEAL: u64 = C + 50_000;
    let mut net = Net::of(Plan { reveal_ms: REVEAL, ..Plan::nine(20) });
    for member in 0..20 {
        net.node(0).admit(&net.ballot(member, 0), net.now_ms);
    }
    net.run_until(C, &ALL);
    net.run_to_seal(&ALL);
    jump(&net, HOUR);
    let is_embargoed = |net: &Net| net.node(0).snapshot().progress.is_embargoed();
    net.now_ms = REVEAL + HOUR - 1;
    assert_eq!(net.node(0).core.work(&[], net.now_ms), Work::At(REVEAL + HOUR));
    assert_eq!(net.approvals(&ALL, &net.block(net.now_ms, vec![])), 0);
    assert!(net.view(0, &ALL) && is_embargoed(&net));
    assert!(net.view(1, &ALL) && !is_embargoed(&net));
}
