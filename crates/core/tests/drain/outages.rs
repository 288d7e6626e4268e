//! The automatic extension, and holding back the vote for the seal.

use parmix_conformance::{Plan, TIMES};
use parmix_core::{
    Event, Now, Vitals,
    drain::{
        outage::{HOLD_MS, SHORT_HOLD_MS},
        reports::{Drained, Report},
    },
    gossip::{Gossip, Heartbeat},
    ledger::{Admission, Retry},
};

use crate::net::{ALL, C, DELTA, HONEST, LIARS, Net};

const MINUTE: u64 = 60_000;
const TOP: u64 = TIMES.latest_cutoff_ms;

/// A round whose nodes have run well from before the opening until `until_ms`. Its ladder has two rungs.
fn healthy_until(until_ms: u64) -> Net {
    let mut net = Net::of(Plan { auto_extend_ms: TOP - C, ..Plan::nine(1) });
    net.now_ms = TIMES.open_ms - 1000;
    net.run_until(until_ms, &ALL);
    net
}

fn shed(net: &Net, servers: impl IntoIterator<Item = u16>) {
    let now_ms = net.now_ms;
    for server in servers {
        net.beat(server, true, Some(now_ms), now_ms);
    }
}

fn cutoff_on_board(net: &Net) -> u64 {
    net.node(0).snapshot().progress.cutoff_ms()
}

/// Has `nodes` lead in rotation until `until_ms`, or the seal.
fn lead_until(net: &mut Net, until_ms: u64, nodes: &[u16]) {
    for &leader in nodes.iter().cycle() {
        if net.now_ms >= until_ms || net.is_sealed() {
            break;
        }
        net.view_of_quorum(leader, nodes);
    }
}

#[test]
fn a_healthy_round_is_sealed_at_once_whatever_three_liars_sign() {
    let mut net = healthy_until(C - 100);
    let consents = LIARS.map(|liar| net.play.parties.consent(liar, C + MINUTE));
    ALL.into_iter().for_each(|node| assert!(net.node(node).hear_consents(&consents)));
    lead_until(&mut net, C + DELTA, &ALL);
    assert!(net.is_sealed() && cutoff_on_board(&net) == C);
}

#[test]
fn servers_that_return_on_both_sides_of_a_rung_agree_on_the_next() {
    let mut net = healthy_until(C - 20_000);
    // Four servers would have the first rung. It is less than a minute ahead when the others return.
    net.run_until(C + 5000, &[0, 1, 2, 3]);
    assert!(net.node(0).consents().iter().any(|it| it.body.cutoff_ms == C + MINUTE));
    let order = [0, 1, 2, 3, 10, 9, 8, 7, 6, 5, 4];
    for back in 5..=order.len() {
        net.restart(order[back - 1]);
        let until_ms = net.now_ms + 1000;
        lead_until(&mut net, until_ms, &order[..back]);
    }
    assert_eq!((net.is_sealed(), cutoff_on_board(&net)), (false, TOP));
    assert_eq!(net.node(0).admit(&net.ballot(0, 0), net.now_ms), Admission::Accepted);
}

#[test]
fn a_server_that_wakes_from_a_pause_holds_back_before_it_has_taken_a_reading() {
    let mut net = healthy_until(C - 5000);
    net.now_ms = C + 5000;
    let report =
        Report { cutoff_ms: C, drained: Drained::All, wants_extension: false, holds_back: false };
    [6, 7, 8, 9, 10].into_iter().for_each(|node| net.deliver(node, 0, Gossip::Report(report)));
    assert_eq!(net.approvals(&[0], &net.block(net.now_ms, vec![])), 0);
}

#[test]
fn shedding_extends_the_cutoff_once_and_never_past_the_total() {
    let mut net = healthy_until(C - 10_000);
    shed(&net, 0..5);
    lead_until(&mut net, C - 9000, &ALL);
    assert_eq!(cutoff_on_board(&net), C + MINUTE);
    net.run_until(C + MINUTE - 100, &ALL);
    assert_eq!(net.node(0).cutoff_ms(), C + MINUTE, "the same trouble counted twice");

    shed(&net, 0..5);
    lead_until(&mut net, C + MINUTE + 1000, &ALL);
    net.run_until(TOP - 100, &ALL);
    shed(&net, 0..9);
    lead_until(&mut net, TOP + DELTA, &ALL);
    assert!(net.is_sealed() && cutoff_on_board(&net) == TOP);
}

#[test]
fn neither_shedding_after_the_cutoff_nor_an_outage_without_the_setting_extends_it() {
    let mut net = healthy_until(C + 50);
    shed(&net, 0..9);
    net.run_until(C + 500, &ALL);
    assert_eq!(net.node(0).consents(), []);

    let mut strict = Net::new(1);
    strict.run_until(C + 5000, &[0, 1, 2, 3, 4]);
    lead_until(&mut strict, C + 5000 + 4 * DELTA, &ALL);
    assert!(strict.is_sealed() && cutoff_on_board(&strict) == C);
}

#[test]
fn signers_do_not_hold_back_when_too_few_are_left_who_could_join_them() {
    let mut net = healthy_until(C - 100);
    shed(&net, [0]);
    lead_until(&mut net, C + 4 * DELTA, &HONEST);
    assert!(net.is_sealed(), "one signer waits for three silent servers");

    let mut net = healthy_until(C - 100);
    shed(&net, 0..4);
    lead_until(&mut net, C + DELTA, &ALL);
    assert!(net.is_sealed(), "four signers wait although they hear everybody");
}

/// Two servers have signed, and three are silent. Requires that the two hold up the seal for `hold_ms` with a quorum,
/// and no longer.
fn assert_two_signers_wait(net: &mut Net, hold_ms: u64) {
    net.run_until(C + hold_ms - 2000, &HONEST);
    let late = net.node(2).admit(&net.ballot(0, 0), net.now_ms);
    assert_eq!(late, Admission::Retry(Retry::PastCutoff), "the member must come again");
    let mut resumed_ms = net.now_ms;
    if hold_ms == HOLD_MS {
        // The two are cut off for ten seconds, which do not count.
        let others = [2, 3, 4, 5, 9, 10, 6, 7];
        resumed_ms += 10_000;
        while net.now_ms < resumed_ms {
            let now_ms = net.now_ms + 50;
            for server in [0, 1] {
                net.beat(server, false, None, now_ms);
            }
            net.run_until(now_ms, &others);
        }
    }
    net.run_until(resumed_ms + 500, &HONEST);
    lead_until(net, resumed_ms + 1800, &HONEST);
    assert!(!net.is_sealed());
    assert!(net.approvals(&HONEST, &net.block(net.now_ms, vec![])) < HONEST.len());
    lead_until(net, resumed_ms + 3000, &HONEST);
    assert!(net.is_sealed() && cutoff_on_board(net) == C);
}

/// Whether servers 0 and 1 still refuse the seal, after the short hold and well within the long one.
fn two_signers_are_patient(net: &mut Net) -> bool {
    net.run_until(C + HOLD_MS - 2000, &HONEST);
    net.approvals(&[0, 1], &net.block(net.now_ms, vec![])) == 0
}

/// `nodes` tell servers 0 and 1 that the board has had a quorum from before the opening until `until_ms`.
fn say_quorum_was_kept(net: &Net, nodes: &[u16], until_ms: u64) {
    let heartbeat = Heartbeat {
        can_work: true,
        catching_up: false,
        gave_up: None,
        clock_ms: until_ms,
        older_clock_ms: 0,
        quorum_since_ms: 0,
        ahead: Vec::new(),
    };
    for (&node, server) in nodes.iter().flat_map(|node| [(node, 0), (node, 1)]) {
        net.deliver(node, server, Gossip::Heartbeat(heartbeat.clone()));
    }
}

/// A round in which servers 0 and 1 have restarted two seconds before the cutoff.
fn after_two_restarts() -> Net {
    let mut net = healthy_until(C - 2000);
    [0, 1].into_iter().for_each(|server| net.restart(server));
    net.run_until(C - 100, &ALL);
    net
}

#[test]
fn after_an_outage_two_signers_wait_for_three_silent_servers_for_a_minute_with_a_quorum_and_no_longer()
 {
    let mut net = healthy_until(C - 100);
    [0, 1].into_iter().for_each(|server| net.beat(server, false, None, net.now_ms));
    assert_two_signers_wait(&mut net, HOLD_MS);
}

#[test]
fn two_who_sign_by_hand_wait_for_a_minute_with_a_quorum_and_no_longer() {
    // One time is a rung, which the servers might have signed by themselves, and the other is not.
    for cutoff_ms in [TOP, TOP - 1] {
        let mut net = healthy_until(C - 100);
        for server in [0, 1] {
            let consent = net.play.parties.consent(server, cutoff_ms);
            let _ = net.node(server).handle(Event::OwnConsent(consent), net.now_ms);
        }
        assert!(two_signers_are_patient(&mut net));
        assert_two_signers_wait(&mut net, HOLD_MS);
    }
}

#[test]
fn if_the_board_kept_its_quorum_two_signers_wait_for_three_silent_servers_for_seconds() {
    let mut net = healthy_until(C - 100);
    shed(&net, [0, 1]);
    net.run_until(C - 50, &ALL);
    // Anyone can send a server its own consent back, which does not make that its operator's.
    let consents = net.node(2).consents();
    assert!(consents.len() == 2 && net.node(0).hear_consents(&consents));
    assert_two_signers_wait(&mut net, SHORT_HOLD_MS);
}

#[test]
fn a_moments_trouble_at_the_cutoff_is_no_outage_of_the_board() {
    let mut net = healthy_until(C - 300);
    net.run_until(C + 10, &ALL[2..]);
    assert_two_signers_wait(&mut net, SHORT_HOLD_MS);
}

#[test]
fn servers_that_restarted_believe_that_the_board_kept_its_quorum_only_if_an_honest_node_must_say_so()
 {
    let cases: [(&[u16], u64, bool); 5] = [
        (&LIARS, C, false),
        (&[6, 7, 8, 9], C, false),
        (&[2, 3, 4, 5], C, true),
        (&[2, 3, 4, 9, 10], C, true),
        // These heartbeats were sent before the restarts, and say nothing of the time since.
        (&[2, 3, 4, 5, 9, 10], C - 3000, false),
    ];
    for (nodes, until_ms, is_believed) in cases {
        let mut net = after_two_restarts();
        say_quorum_was_kept(&net, nodes, until_ms);
        assert_eq!(two_signers_are_patient(&mut net), !is_believed, "{nodes:?}");
    }
}

/// Each view that fails lengthens the next one's timeout, and the seal would then come long after the hold.
#[test]
fn no_leader_proposes_a_seal_that_is_held_back_and_every_node_knows_why_it_waits() {
    let mut net = after_two_restarts();
    net.run_until(C + 3000, &HONEST);
    for leader in HONEST {
        assert!(net.view(leader, &HONEST) && !net.is_sealed());
        let node = net.node(leader);
        assert!(node.core.health(true, node.now(net.now_ms)).is_seal_held_back);
    }
}

#[test]
fn liars_that_say_that_they_hold_back_do_not_delay_the_seal() {
    let mut net = healthy_until(C + 50);
    let report =
        Report { cutoff_ms: C, drained: Drained::All, wants_extension: true, holds_back: true };
    LIARS.into_iter().for_each(|liar| net.deliver(liar, 0, Gossip::Report(report)));
    assert!(net.view(0, &HONEST) && net.is_sealed());
}

/// No ballot can get in while every node stands still.
#[test]
fn a_short_outage_of_every_node_extends_the_cutoff_if_it_could_make_a_timely_ballot_late() {
    let cases = [
        (C - 1800, C + 50, true),
        (C - 300, C + 10, true),
        (C - 1500, C - 150, true),
        (C - 150, C + 10, false),
        (C - 2000, C - 500, false),
        (C + 10, C + 400, false),
    ];
    for (from_ms, until_ms, extends) in cases {
        let mut net = healthy_until(from_ms);
        net.run_until(until_ms, &[]);
        lead_until(&mut net, C + 3000, &ALL);
        let outcome = (cutoff_on_board(&net) > C, net.is_sealed());
        assert_eq!(outcome, (extends, !extends), "from {from_ms} until {until_ms}");
    }
}

#[test]
fn ports_that_fall_behind_for_a_moment_extend_the_cutoff_only_in_its_last_seconds() {
    for (at_ms, extends) in [(C - 6000, false), (C - 4000, true), (C - 1, true), (C, false)] {
        let mut net = healthy_until(at_ms);
        for server in 0..5 {
            let _ = net.node(server).handle(Event::Busy { at_ms }, net.now_ms);
        }
        lead_until(&mut net, C + 3000, &ALL);
        let outcome = (cutoff_on_board(&net) > C, net.is_sealed());
        assert_eq!(outcome, (extends, !extends), "at {at_ms}");
    }
}

/// The opposite of the first case above: any shedding in the last minute would be cause.
#[test]
#[should_panic(expected = "brief shedding moved nothing")]
fn known_issue_27_ports_that_shed_for_a_moment_in_the_last_minute_extend_the_cutoff() {
    let at_ms = C - 6000;
    let mut net = healthy_until(at_ms);
    for server in 0..5 {
        let _ = net.node(server).handle(Event::Busy { at_ms }, net.now_ms);
    }
    lead_until(&mut net, C + 3000, &ALL);
    assert!(cutoff_on_board(&net) > C, "brief shedding moved nothing");
}

#[test]
fn signers_that_wake_from_a_pause_have_time_to_find_their_operators_consents() {
    let mut net = Net::new(1);
    net.run_until(C - 500, &ALL);
    net.run_until(C + 5000, &[5, 6, 7, 8, 9, 10]);
    lead_until(&mut net, C + 6000, &ALL);
    for server in 0..5 {
        assert!(net.node(server).hear_consents(&[net.play.parties.consent(server, TOP)]));
    }
    lead_until(&mut net, C + 7000, &ALL);
    assert_eq!((net.is_sealed(), cutoff_on_board(&net)), (false, TOP));
}

/// The member wrote to T + 1 servers in time, and a burst kept all four from reading the ballot until the cutoff.
#[test]
fn a_ballot_that_four_busy_servers_read_late_is_counted() {
    let mut net = Net::of(Plan { auto_extend_ms: TIMES.latest_cutoff_ms - C, ..Plan::nine(1) });
    net.now_ms = TIMES.open_ms - 1000;
    net.run_until(C - 1, &ALL);
    let ballot = net.ballot(0, 0);
    for server in 0..4 {
        let _ = net.node(server).handle(Event::Busy { at_ms: C - 1 }, C - 1);
        net.node(server).admit(&ballot, C + 10);
    }
    net.run_until(C + 100, &ALL);
    for leader in ALL {
        net.node(leader).admit(&ballot, net.now_ms);
        net.view_of_quorum(leader, &ALL);
    }
    assert!(net.is_input(&ballot), "a burst at four servers loses a timely ballot");
}

/// Every server reports before it has heard of the others' trouble.
#[test]
fn no_seal_overtakes_the_news_that_four_servers_were_busy() {
    let mut net = healthy_until(C - 1);
    for server in 0..4 {
        let _ = net.node(server).handle(Event::Busy { at_ms: C - 1 }, C - 1);
    }
    net.now_ms = C;
    ALL.into_iter().rev().for_each(|node| net.tick(node, &ALL));
    assert_eq!(net.approvals(&ALL[..9], &net.block(C, vec![])), 0);
}

#[test]
fn neither_three_busy_servers_nor_four_that_have_long_recovered_move_the_cutoff() {
    for (servers, at_ms) in [(3, C - 1), (4, C - 3000)] {
        let mut net = healthy_until(at_ms);
        for server in 0..servers {
            let _ = net.node(server).handle(Event::Busy { at_ms }, at_ms);
        }
        lead_until(&mut net, C + DELTA, &ALL);
        assert!(net.is_sealed() && cutoff_on_board(&net) == C, "{servers} at {at_ms}");
    }
}

/// Every node runs on, and no heartbeat is missed.
#[test]
fn a_short_cut_of_the_network_extends_the_cutoff_if_it_could_make_a_timely_ballot_late() {
    let cases = [
        (C - 250, C, true),
        (C - 400, C - 100, true),
        (C - 150, C, false),
        (C - 900, C - 450, false),
        (C + 10, C + 410, false),
    ];
    for (from_ms, until_ms, extends) in cases {
        let mut net = healthy_until(from_ms);
        for now_ms in (from_ms..=until_ms).step_by(10) {
            for node in ALL {
                let _ = net.node(node).handle(Event::Tick { caught_up: true }, now_ms);
            }
        }
        net.now_ms = until_ms;
        ALL.into_iter().for_each(|node| net.tick(node, &ALL));
        lead_until(&mut net, C + 3000, &ALL);
        let outcome = (cutoff_on_board(&net) > C, net.is_sealed());
        assert_eq!(outcome, (extends, !extends), "from {from_ms} until {until_ms}");
    }
}

/// A member whose first packet is lost in the cut sends it again only after a second, which is too late.
#[test]
#[should_panic(expected = "a brief blackout moved nothing")]
fn known_issue_27_a_blackout_of_a_fifth_of_a_second_in_the_last_second_is_cause() {
    let mut net = healthy_until(C - 750);
    for now_ms in (C - 750..=C - 550).step_by(10) {
        for node in ALL {
            let _ = net.node(node).handle(Event::Tick { caught_up: true }, now_ms);
        }
    }
    net.now_ms = C - 550;
    ALL.into_iter().for_each(|node| net.tick(node, &ALL));
    lead_until(&mut net, C + 3000, &ALL);
    assert!(cutoff_on_board(&net) > C, "a brief blackout moved nothing");
}

#[test]
fn a_jump_of_the_clocks_is_cause_until_the_members_have_their_time_back() {
    for (ahead_ms, cutoff_ms) in [(900, C), (5000, C + MINUTE), (MINUTE + 5000, TOP)] {
        let mut net = healthy_until(TIMES.open_ms - 500);
        for node in ALL {
            let _ = net.node(node).handle(Event::Jump { ahead_ms: ahead_ms as i64 }, net.now_ms);
        }
        while !net.is_sealed() {
            assert!(net.now_ms < cutoff_ms + ahead_ms + 2000, "no seal after a jump of {ahead_ms}");
            net.run_until(net.now_ms + 500, &ALL);
            net.view_of_quorum(0, &ALL);
        }
        assert_eq!(cutoff_on_board(&net), cutoff_ms, "a jump of {ahead_ms}");
    }
}

#[test]
fn an_earlier_extension_does_not_make_up_for_a_jump() {
    let mut net = healthy_until(C - 10_000);
    shed(&net, 0..5);
    lead_until(&mut net, C - 9000, &ALL);
    assert_eq!(cutoff_on_board(&net), C + MINUTE);
    for node in ALL {
        let _ = net.node(node).handle(Event::Jump { ahead_ms: 5000 }, net.now_ms);
    }
    net.run_until(C + 1000, &ALL);
    lead_until(&mut net, C + 2000, &ALL);
    assert_eq!(cutoff_on_board(&net), TOP);
}

/// Three servers are dead, and each node hears nothing from one more peer while a lost packet is sent again.
#[test]
fn a_stutter_on_single_links_is_no_cause_even_with_no_node_to_spare() {
    assert_a_stutter_is_no_cause(C - 5000);
}

#[test]
fn nodes_that_sent_pulses_and_stopped_before_the_last_second_are_not_to_spare() {
    assert_a_stutter_is_no_cause(C - 1200);
}

/// They still count as spare, so one lost packet on a link is taken for a cut.
#[test]
#[should_panic(expected = "a stutter was taken for cause")]
fn known_issue_27_nodes_that_stop_within_the_last_second_leave_a_stutter_no_cause() {
    assert_a_stutter_is_no_cause(C - 800);
}

fn assert_a_stutter_is_no_cause(three_stop_ms: u64) {
    let mut net = healthy_until(three_stop_ms);
    net.run_until(C - 300, &HONEST);
    while net.now_ms < C + 50 {
        net.now_ms += 50;
        for (&node, deaf) in HONEST.iter().zip(HONEST.iter().cycle().skip(1)) {
            let peers = Vec::from_iter(ALL.into_iter().filter(|peer| peer != deaf));
            net.tick(node, &peers);
        }
    }
    assert_eq!(net.node(0).consents(), [], "a stutter was taken for cause");
}

#[test]
fn a_short_cut_of_a_site_with_five_servers_is_cause_though_they_hear_each_other() {
    let (mut net, is_at_site) = (healthy_until(C - 400), |node: u16| node < 5);
    // No heartbeat is due in the cut, so only pulses can show it.
    for now_ms in (C - 400..=C - 100).step_by(10) {
        net.now_ms = now_ms;
        for node in ALL {
            for sent in net.node(node).handle(Event::Tick { caught_up: true }, now_ms).send {
                let near = |&peer: &u16| peer != node && is_at_site(peer) == is_at_site(node);
                ALL.into_iter()
                    .filter(near)
                    .for_each(|peer| net.deliver(node, peer, sent.gossip.clone()));
            }
        }
    }
    ALL.into_iter().for_each(|node| net.tick(node, &ALL));
    lead_until(&mut net, C + 3000, &ALL);
    assert_eq!(cutoff_on_board(&net), C + MINUTE);
}

#[test]
fn a_jump_is_not_owed_again_after_a_restart() {
    let mut net = healthy_until(C - 10_000);
    for node in ALL {
        let _ = net.node(node).handle(Event::Jump { ahead_ms: 5000 }, net.now_ms);
    }
    net.run_until(C - 9000, &ALL);
    lead_until(&mut net, C - 8000, &ALL);
    assert_eq!(cutoff_on_board(&net), C + MINUTE);
    for node in ALL {
        net.restart(node);
        // A node that starts again tells its round of the jump that it has kept.
        let _ = net.node(node).handle(Event::Jump { ahead_ms: 5000 }, net.now_ms);
        net.run_until(net.now_ms + 100, &ALL);
    }
    net.run_until(C + 1000, &ALL);
    lead_until(&mut net, C + 2000, &ALL);
    assert_eq!(cutoff_on_board(&net), C + MINUTE, "bug 136: a jump earns one extension");
}

#[test]
fn a_short_cut_of_six_servers_and_a_witness_is_cause() {
    let (mut net, is_at_site) = (healthy_until(C - 400), |node: u16| node < 6 || node == 9);
    for now_ms in (C - 400..=C - 100).step_by(10) {
        net.now_ms = now_ms;
        for node in ALL {
            for sent in net.node(node).handle(Event::Tick { caught_up: true }, now_ms).send {
                let near = |&peer: &u16| peer != node && is_at_site(peer) == is_at_site(node);
                ALL.into_iter()
                    .filter(near)
                    .for_each(|peer| net.deliver(node, peer, sent.gossip.clone()));
            }
        }
    }
    ALL.into_iter().for_each(|node| net.tick(node, &ALL));
    lead_until(&mut net, C + 3000, &ALL);
    assert_eq!(
        cutoff_on_board(&net),
        C + MINUTE,
        "bug 27: a cut of six servers extends the cutoff"
    );
}

/// Every node ticks until `until_ms`, and hears those for which `is_linked` holds. No heartbeat is due meanwhile.
fn pulse_until(net: &mut Net, until_ms: u64, nodes: &[u16], is_linked: impl Fn(u16, u16) -> bool) {
    while net.now_ms < until_ms {
        net.now_ms += 10;
        for &node in nodes {
            for sent in net.node(node).handle(Event::Tick { caught_up: true }, net.now_ms).send {
                for &peer in nodes.iter().filter(|&&peer| peer != node && is_linked(node, peer)) {
                    net.deliver(node, peer, sent.gossip.clone());
                }
            }
        }
    }
}

/// Whether the cutoff moves, if those of `alive` that are at `site` are cut off from the rest just before it.
fn is_cut_seen(alive: &[u16], site: &[u16]) -> bool {
    let mut net = healthy_until(C - 5000);
    net.run_until(C - 400, alive);
    pulse_until(&mut net, C - 100, alive, |from, to| site.contains(&from) == site.contains(&to));
    alive.iter().for_each(|&node| net.tick(node, alive));
    lead_until(&mut net, C + 3000, alive);
    cutoff_on_board(&net) > C
}

#[test]
fn a_short_cut_that_leaves_no_quorum_together_is_cause_with_two_servers_dead() {
    assert!(is_cut_seen(&[0, 1, 2, 3, 4, 5, 6, 9, 10], &[0, 1, 2, 3, 4, 9, 10]));
}

#[test]
fn three_liars_that_fall_silent_just_before_the_cutoff_and_claim_trouble_do_not_move_it() {
    assert!(!is_cut_seen(&ALL, &HONEST));
}

/// The other eight see just what they see in the test above, so no rule can pass both.
#[test]
#[should_panic(expected = "bug 27: a cut of a whole quorum extends the cutoff")]
fn known_issue_27_a_short_cut_of_a_whole_quorum_from_the_members_is_cause() {
    assert!(is_cut_seen(&ALL, &HONEST), "bug 27: a cut of a whole quorum extends the cutoff");
}

#[test]
fn a_jump_that_no_extension_has_made_up_for_is_still_owed_after_a_restart() {
    let mut net = healthy_until(C - 10_000);
    for is_restarted in [false, true] {
        for node in ALL {
            if is_restarted {
                net.restart(node);
            }
            let jump = Event::Jump { ahead_ms: MINUTE as i64 + 5000 };
            let _ = net.node(node).handle(jump, net.now_ms);
            net.run_until(net.now_ms + 100, &ALL);
        }
        let until_ms = net.now_ms + 1000;
        lead_until(&mut net, until_ms, &ALL);
        assert_eq!(cutoff_on_board(&net), C + MINUTE);
    }
    net.run_until(C + 1000, &ALL);
    lead_until(&mut net, C + 2000, &ALL);
    assert_eq!(cutoff_on_board(&net), TOP);
}

/// Three servers are dead. Just as a heartbeat is due, one link to each node stands still, as after a lost packet.
#[test]
fn in_the_last_second_a_link_must_stand_still_for_all_of_500_ms_to_be_cause() {
    for (stall_ms, is_cause) in [(300, false), (600, true)] {
        let mut net = healthy_until(C - 5000);
        net.run_until(C - 1500, &HONEST);
        let (stall, mut delayed) = (C - 1010..C - 1010 + stall_ms, Vec::new());
        for steady_ms in (0..1500).step_by(10) {
            net.now_ms = C - 1500 + steady_ms;
            let now = Now { clock_ms: net.now_ms, steady_ms, uptime_ms: 0 };
            for (&node, &deaf) in HONEST.iter().zip(HONEST.iter().cycle().skip(1)) {
                let mut events = vec![Event::Tick { caught_up: true }];
                if steady_ms % 250 == 0 {
                    events.push(Event::Heartbeat(Vitals { caught_up: true, ..Vitals::default() }));
                }
                for event in events {
                    let sender = net.node(node);
                    let effects = sender.core.handle(event, now).save(sender.disk.as_ref());
                    for sent in effects.unwrap().send {
                        for peer in HONEST.into_iter().filter(|&peer| peer != node && peer != deaf)
                        {
                            net.deliver(node, peer, sent.gossip.clone());
                        }
                        delayed.push((node, deaf, sent.gossip));
                    }
                }
            }
            if !stall.contains(&net.now_ms) {
                delayed.drain(..).for_each(|(from, to, gossip)| net.deliver(from, to, gossip));
            }
        }
        assert_eq!(!net.node(0).consents().is_empty(), is_cause, "a stall of {stall_ms} ms");
    }
}

/// A server's clock reads `wrong_ms` for a moment, and is then put right.
fn be_fast_for_a_moment(net: &Net, server: u16, wrong_ms: u64) {
    for clock_ms in [wrong_ms, net.now_ms] {
        let ahead_ms = (clock_ms - net.now_ms) as i64;
        let _ = net.node(server).handle(Event::Jump { ahead_ms }, clock_ms);
        for sent in net.node(server).handle(Event::Tick { caught_up: true }, clock_ms).send {
            for peer in ALL.into_iter().filter(|&peer| peer != server) {
                net.deliver(server, peer, sent.gossip.clone());
            }
        }
    }
}

/// A round whose cutoff has moved by a minute, at a time when that is still over a minute away.
fn long_before_an_extended_cutoff() -> Net {
    let mut net = healthy_until(C - 10_000);
    shed(&net, 0..5);
    lead_until(&mut net, C - 9000, &ALL);
    assert_eq!(cutoff_on_board(&net), C + MINUTE);
    net
}

#[test]
fn a_clock_that_was_a_day_fast_and_is_mended_before_the_last_minute_leaves_no_cause() {
    let mut net = long_before_an_extended_cutoff();
    for server in 0..5 {
        be_fast_for_a_moment(&net, server, C + 1440 * MINUTE);
        net.run_until(net.now_ms + 500, &ALL);
    }
    assert!(net.node(0).consents().iter().all(|consent| consent.body.cutoff_ms < TOP));

    // Nor do those five count towards the T + 1 servers that had trouble in the last moments.
    net.run_until(C + MINUTE - 1, &ALL);
    let _ = net.node(5).handle(Event::Busy { at_ms: net.now_ms }, net.now_ms);
    lead_until(&mut net, C + MINUTE + DELTA, &ALL);
    assert!(net.is_sealed() && cutoff_on_board(&net) == C + MINUTE);
}

#[test]
#[should_panic(expected = "bug 155: mended clocks move no cutoff")]
fn known_issue_155_clocks_that_showed_the_last_minute_for_a_moment_leave_no_consent() {
    let mut net = long_before_an_extended_cutoff();
    for server in 0..5 {
        be_fast_for_a_moment(&net, server, C + MINUTE / 2);
        net.run_until(net.now_ms + 500, &ALL);
    }
    lead_until(&mut net, C - 5000, &ALL);
    assert_eq!(cutoff_on_board(&net), C + MINUTE, "bug 155: mended clocks move no cutoff");
}
