//! When the board seals (spec: The seal).

use parmix_core::{closing::SealWait, gossip::Gossip, ledger::Admission};
use parmix_crypto::ServerId;
use parmix_protocol::{
    Signed,
    chain::{NodeId, Verdict, Work},
};

use crate::net::{ALL, C, CLOSE, G, HONEST, LIARS, MIDDLE, Net, TAU, TOP};

#[test]
fn with_all_nodes_or_with_three_silent_the_seal_follows_the_cutoff_at_once() {
    for nodes in [&ALL[..], &HONEST] {
        let mut net = Net::well_until(CLOSE - 1000);
        net.run_until(C - 1, nodes);
        let last = net.ballot(0, 0);
        assert_eq!(net.node(4).admit(&last, net.now_ms), Admission::Accepted);
        assert!(net.view(4, nodes) && net.is_input(&last) && !net.is_sealed());
        assert_eq!(net.node(1).core.work(&[], net.now_ms), Work::Urgent);
        assert!(net.view(1, nodes) && net.is_sealed());
    }
}

#[test]
fn three_nodes_that_die_at_any_moment_neither_move_the_cutoff_nor_delay_the_seal() {
    for dead in [[0, 1, 2], [6, 7, 8], [8, 9, 10]] {
        let alive = Vec::from_iter(ALL.into_iter().filter(|node| !dead.contains(node)));
        for before_ms in [G + 1500, G, G / 2, 1500, 1250, 1000, 500, 250, 50, 0] {
            let mut net = Net::well_until(C - before_ms);
            net.run_until(C + 50, &alive);
            assert!(net.view(alive[0], &alive) && net.is_sealed(), "{dead:?} at {before_ms} ms");
        }
    }
}

#[test]
fn a_seal_before_the_cutoff_gets_no_vote_and_holds_up_no_receipt() {
    let mut net = Net::well_until(C - TAU - 1);
    let words = (0..4).map(|server| net.word(server, C));
    net.deliver(6, 0, Gossip::Words(words.collect()));
    let seal = net.block(C, vec![]);
    assert_eq!(net.verdict(0, &seal), Verdict::Reject);
    // Others' clocks may have reached the cutoff by now.
    net.run_until(C - 300, &ALL);
    assert_eq!(net.verdict(0, &seal), Verdict::NotBefore(C));
    assert!(net.proposal(0).header().time_ms < C);
}

#[test]
fn liars_cannot_seal_a_timely_ballot_out_by_a_standstill_or_by_any_number_of_empty_blocks() {
    for has_blocks in [false, true] {
        let mut net = Net::well_until(MIDDLE - 1);
        let ballot = net.ballot(0, 0);
        (0..6).for_each(|server| _ = net.node(server).admit(&ballot, net.now_ms));
        while net.now_ms < TOP - 2 * G {
            net.run_until(net.now_ms + 250, &HONEST);
            if has_blocks {
                net.finalize(net.block(net.now_ms.min(C - 1), vec![]));
            }
            assert!(net.now_ms < C || !net.liars_can_seal());
        }
        assert!(net.run_to_seal(&HONEST) == 0 && net.is_input(&ballot));
    }
}

/// Those eight are a quorum, and only three of them are honest servers, so no extension can be made either.
#[test]
fn three_liars_both_witnesses_and_the_first_three_servers_back_from_an_outage_cannot_seal() {
    let mut net = Net::well_until(CLOSE - 100);
    let first = [0, 1, 2, 6, 7, 8, 9, 10];
    net.run_until(C + 1000, &[9, 10]);
    [0, 1, 2].into_iter().for_each(|server| net.restart(server));
    // Its page has been trying since the close.
    (0..3).for_each(|server| _ = net.node(server).admit(&net.ballot(0, 0), net.now_ms));
    while net.now_ms < TOP - 2 * G {
        net.run_until(net.now_ms + 500, &[0, 1, 2, 9, 10]);
        LIARS.into_iter().for_each(|liar| net.beat_only(liar, &first));
        assert!(!net.liars_can_seal() && net.proposal(9).header().time_ms < C);
    }
    let node = net.node(9);
    assert_eq!(node.core.health(true, node.now(net.now_ms)).seal_wait, Some(SealWait::Words));
}

#[test]
fn only_authentic_words_of_different_servers_for_the_cutoff_in_force_count() {
    let mut net = Net::well_until(MIDDLE);
    net.shed(0..9);
    net.run_until(C + 100, &HONEST);
    let forged = Signed { server: ServerId(1), ..net.word(6, C) };
    for word in [forged, net.word(9, C)] {
        assert!(!net.node(0).hear(NodeId(6), Gossip::Words(vec![word]), net.now_ms));
    }
    assert!(!net.node(0).hear(NodeId(6), Gossip::Words(vec![net.word(6, C); 5]), net.now_ms));
    for node in HONEST {
        net.deliver(
            6,
            node,
            Gossip::Words(vec![net.word(6, C), net.word(6, C), net.word(1, C + 1)]),
        );
    }
    assert!(!net.liars_can_seal());
    net.deliver(1, 0, Gossip::Words(vec![net.word(1, C)]));
    assert!(net.liars_can_seal());
}

#[test]
fn words_for_one_close_do_not_seal_the_next() {
    let mut net = Net::well_until(C + 50);
    assert!(net.consent(0, 0..5, C + 3000));
    net.lead_until(C + 200, &HONEST);
    net.shed(0..9);
    net.run_until(C + 3100, &HONEST);
    assert!(net.cutoff_on_board() == C + 3000 && !net.liars_can_seal());
}

#[test]
fn words_that_liars_show_to_the_leader_alone_spoil_no_block() {
    let mut net = Net::well_until(MIDDLE);
    net.shed(1..9);
    net.run_until(C + 50, &HONEST);
    net.liars_give_words(&[9]);
    let seal = net.proposal(9);
    assert!(seal.header().time_ms >= C && matches!(net.verdict(1, &seal), Verdict::NotBefore(_)));
    net.tick(9, &HONEST);
    assert_eq!(net.approvals(&HONEST, &seal), HONEST.len());
}

#[test]
fn a_node_that_comes_back_after_the_cutoff_gets_the_words_even_of_servers_that_have_gone() {
    let mut net = Net::well_until(C + 50);
    let left = [3, 4, 5, 6, 7, 8, 9, 10];
    left[1..].iter().for_each(|&node| net.restart(node));
    net.run_until(C + 400, &left);
    assert!(net.view(10, &left) && net.is_sealed());
}

#[test]
fn with_no_allowance_left_the_seal_needs_no_word() {
    let mut strict = Net::new(1);
    strict.run_until(C + 5000, &[0, 1, 2, 3, 4]);
    ALL.into_iter().for_each(|node| strict.restart(node));
    strict.lead_until(C + 5200, &ALL);
    assert!(strict.is_sealed() && strict.cutoff_on_board() == C);

    let mut net = Net::well_until(CLOSE);
    net.run_apart_until(TOP - 100, &[&ALL[..5], &ALL[5..]]);
    assert!(!net.liars_can_seal());
    net.run_apart_until(TOP, &[&ALL[..5], &ALL[5..]]);
    net.lead_until(TOP + 200, &ALL);
    assert!(net.is_sealed() && net.cutoff_on_board() == C);
}

#[test]
fn a_server_whose_clock_is_fast_takes_ballots_for_others_to_propose_and_seals_nothing() {
    let mut net = Net::well_until(CLOSE);
    net.skews_ms[0] = 60_000;
    net.run_until(CLOSE + 100, &ALL);
    let ballot = net.ballot(0, 0);
    assert_eq!(net.node(0).admit(&ballot, net.clock_ms(0)), Admission::Accepted);
    assert!(net.view(0, &ALL) && net.view(1, &ALL[1..]));
    assert!(net.is_input(&ballot) && !net.is_sealed());
}

/// With three servers dead every link is needed, and here all stand still while lost packets are sent again.
#[test]
fn a_stutter_with_no_node_to_spare_moves_nothing() {
    for before_ms in [G + 500, G / 2, 1200, 1000, 500] {
        let mut net = Net::well_until(CLOSE - 2000);
        net.run_until(C - before_ms, &HONEST);
        net.run_apart_until(C - before_ms + 1000, &[&HONEST[..4], &HONEST[4..]]);
        net.run_until(net.now_ms.max(C) + 300, &HONEST);
        assert!(net.view(0, &HONEST) && net.is_sealed(), "{before_ms} ms before the cutoff");
    }
}
