//! The last moment, and when a server consents to waiting (spec: Waiting).

use parmix_conformance::TIMES;
use parmix_core::{
    closing::timers::{GRACE_MS, LONGEST_CALM_MS, PATIENCE, STEP_MS},
    ledger::Admission,
};
use parmix_protocol::{chain::Proposal, manifest::Times};

use crate::net::{ALL, C, CLOSE, G, HONEST, LIARS, MIDDLE, Net, TOP};

const PATIENCE_MS: u64 = PATIENCE.as_millis() as u64;
/// The first step that is a whole period past the cutoff.
const A_PERIOD_ON: u64 = C + G + 1;

fn moves_ms(net: &Net) -> Vec<u64> {
    let board = net.node(0).snapshot().progress;
    board.extensions().iter().map(|extension| extension.cutoff_ms - C).collect()
}

#[test]
fn the_last_moment_is_a_cutoff_of_waiting_within_the_allowance_and_the_latest_cutoff() {
    let last_ms = |auto_extend_ms, base_ms| {
        let times = Times { auto_extend_ms, latest_cutoff_ms: C + 500_000, ..TIMES };
        let last_ms = times.last_moment_ms(C + base_ms);
        assert_eq!(times.is_waiting(last_ms), last_ms > C + base_ms);
        last_ms - C
    };
    assert_eq!([last_ms(200_000, 0), last_ms(5001, 0), last_ms(0, 0)], [199_001, 5001, 0]);
    assert_eq!([last_ms(0, 60_000), last_ms(35_000, 100_250)], [60_000, 135_001]);
    assert_eq!([last_ms(35_000, 475_000), last_ms(35_000, 500_000)], [499_001, 500_000]);
}

#[test]
fn a_healthy_round_is_sealed_at_once_whatever_three_liars_sign() {
    let mut net = Net::well_until(C - 100);
    for (node, cutoff_ms) in HONEST.into_iter().flat_map(|node| [(node, A_PERIOD_ON), (node, TOP)])
    {
        assert!(net.consent(node, LIARS, cutoff_ms));
    }
    net.run_until(C + 3 * PATIENCE_MS, &HONEST);
    assert!(net.view(0, &HONEST) && net.is_sealed() && net.node(0).consents().len() == 6);
}

#[test]
fn servers_that_have_enough_words_consent_to_nothing_however_late_the_seal_is() {
    let mut net = Net::well_until(C - 100);
    net.run_until(C + GRACE_MS + 2 * PATIENCE_MS, &ALL);
    assert!(!net.is_sealed() && ALL.iter().all(|&node| net.node(node).consents().is_empty()));
    assert!(net.view(0, &ALL) && net.is_sealed() && net.cutoff_on_board() == C);
}

#[test]
fn servers_that_lack_words_consent_after_two_seconds_and_the_same_trouble_counts_once() {
    let mut net = Net::well_until(C - 100);
    net.shed(0..9);
    net.lead_until(C + PATIENCE_MS - 100, &ALL);
    assert!(!net.is_sealed() && net.node(0).consents().is_empty());
    net.lead_until(C + PATIENCE_MS + 200, &ALL);
    assert_eq!(net.cutoff_on_board(), A_PERIOD_ON);
    assert!(net.run_to_seal(&ALL) == 0 && net.now_ms < A_PERIOD_ON + 200);
}

/// The ports take every ballot and report no trouble, and blocks keep coming. They only hold too few ballots, as when
/// every node waits for its disk.
#[test]
fn a_board_that_is_slower_than_the_members_extends_until_it_has_every_timely_ballot() {
    let mut net = Net::well_until(CLOSE - 100);
    let ballots = Vec::from_iter((0..20).map(|member| net.ballot(member, 0)));
    for server in 0..6 {
        let admit = |ballot| net.node(server).admit(ballot, net.now_ms);
        assert!(ballots.iter().all(|ballot| admit(ballot) == Admission::Accepted));
    }
    for ballot in &ballots {
        net.run_until(net.now_ms + 2000, &ALL);
        // Before the cutoff, the liars' empty block is no seal.
        assert!(net.now_ms < net.cutoff_on_board() || !net.liars_can_seal());
        let Proposal { time_ms, mut entries, .. } = net.node(0).propose(net.now_ms);
        entries.retain(|entry| ballots.iter().all(|ballot| ballot.bytes() != entry));
        entries.push(ballot.bytes().clone());
        let block = net.block(time_ms, entries);
        if net.approvals(&HONEST, &block) == HONEST.len() {
            net.finalize(block);
        }
    }
    assert!(net.cutoff_on_board() > A_PERIOD_ON);
    net.run_to_seal(&ALL);
    assert!(ballots.iter().all(|ballot| net.is_input(ballot)));
}

#[test]
fn trouble_at_five_servers_moves_nothing_since_four_words_suffice() {
    let mut net = Net::well_until(MIDDLE - 1);
    net.busy(0..5, net.now_ms);
    net.shed(0..5);
    assert!(net.run_to_seal(&ALL) == 0 && net.now_ms < C + 200);
}

#[test]
fn endless_overload_waits_until_the_last_moment_and_takes_ballots_without_a_break() {
    let mut net = Net::well_until(CLOSE);
    while !net.is_sealed() {
        assert!(net.now_ms < TOP + 1000);
        net.shed(0..9);
        net.lead_until(net.now_ms + 500, &ALL);
        let is_open = net.now_ms < net.cutoff_on_board();
        assert!(is_open || !(C + PATIENCE_MS + 500..TOP).contains(&net.now_ms));
    }
    assert!(net.cutoff_on_board() == TOP && moves_ms(&net).len() <= 6, "{:?}", moves_ms(&net));
}

#[test]
fn after_an_outage_members_get_as_long_again_up_to_a_calm_and_then_the_seal_follows_at_once() {
    for outage_ms in [G, G + 7000, 40_000] {
        let mut net = Net::well_until(CLOSE);
        net.run_until(CLOSE + outage_ms, &[]);
        net.lead_until(TOP + 500, &ALL);
        let due_ms = CLOSE + outage_ms + outage_ms.min(LONGEST_CALM_MS) + G / 2;
        let is_prompt = (due_ms..due_ms + STEP_MS + 500).contains(&net.now_ms);
        assert!(net.is_sealed() && is_prompt, "after {outage_ms} ms: {:?}", moves_ms(&net));
    }
}

/// No four servers are ever well together, and never more than three are down.
#[test]
fn faults_in_turn_do_not_add_up_and_move_no_cutoff_while_no_ballot_waits() {
    for restarted_ms in [CLOSE + 300, MIDDLE, C - 1000] {
        let mut net = Net::well_until(restarted_ms);
        (0..3).for_each(|server| net.restart(server));
        net.run_until(C - 500, &ALL);
        net.lead_until(TOP, &[0, 1, 2, 6, 7, 8, 9, 10]);
        assert!(net.is_sealed() && moves_ms(&net).is_empty(), "restarted at {restarted_ms}");
    }
}

#[test]
fn with_three_words_and_no_ballot_waiting_lasting_trouble_still_moves_the_cutoff_within_the_grace()
{
    let mut net = Net::well_until(C - 100);
    while net.cutoff_on_board() == C {
        assert!(!net.is_sealed() && net.now_ms < C + GRACE_MS);
        net.shed(3..9);
        net.lead_until(net.now_ms + 500, &ALL);
    }
}

#[test]
fn a_word_outlasts_waiting_and_whatever_befalls_its_server_afterwards() {
    let mut net = Net::well_until(C - 100);
    net.shed(3..9);
    net.run_until(C + 100, &ALL);
    assert_eq!(net.node(3).admit(&net.ballot(0, 0), net.now_ms), Admission::Accepted);
    while !net.is_sealed() {
        // Five servers that are still in trouble are a majority, and ask for as long as they would need.
        assert!(net.now_ms < A_PERIOD_ON + LONGEST_CALM_MS);
        net.shed([0, 1, 2, 4, 5, 6, 7, 8]);
        net.lead_until(net.now_ms + 500, &ALL);
        if net.now_ms > C + PATIENCE_MS + 500 && !net.is_sealed() {
            assert!(net.cutoff_on_board() > C);
        }
    }
    assert!(net.is_input(&net.ballot(0, 0)));
}

#[test]
fn a_server_consents_only_after_two_unbroken_seconds_with_a_quorum() {
    let mut net = Net::well_until(CLOSE);
    for _ in 0..3 {
        net.run_apart_until(net.now_ms.max(C) + 3000, &[&ALL[..7], &ALL[7..]]);
        net.run_until(net.now_ms + 500, &ALL);
    }
    assert_eq!(net.node(0).consents(), []);
}

/// One after another, five servers' clocks show a time just past the cutoff, for longer than a server's patience.
#[test]
fn clocks_that_were_fast_for_a_while_leave_no_consent() {
    let mut net = Net::well_until(CLOSE - 2500);
    for server in 0..5 {
        net.skews_ms[server] = (C - net.now_ms) as i64;
        net.run_until(net.now_ms + PATIENCE_MS + 300, &ALL);
        net.skews_ms[server] = 0;
    }
    assert!(net.now_ms < C && net.node(10).consents().is_empty());
    assert!(net.run_to_seal(&ALL) == 0 && net.cutoff_on_board() == C);
}

#[test]
fn servers_that_return_on_both_sides_of_a_step_agree_on_the_next() {
    let mut net = Net::well_until(CLOSE);
    // The liars make a quorum for three servers, and do not sign.
    let first = [0, 1, 2, 9, 10];
    while net.now_ms < C + G {
        net.shed(0..9);
        net.run_until(net.now_ms + 50, &first);
        LIARS.into_iter().for_each(|liar| net.beat_only(liar, &first));
    }
    assert!(!net.node(0).consents().is_empty() && net.node(0).cutoff_ms() == C);
    [3, 4, 5].into_iter().for_each(|server| net.restart(server));
    net.lead_until(net.now_ms + PATIENCE_MS + 500, &HONEST);
    assert!(!net.is_sealed() && net.cutoff_on_board() > net.now_ms);
    assert_eq!(net.node(0).admit(&net.ballot(0, 0), net.now_ms), Admission::Accepted);
}

#[test]
fn no_server_waits_further_while_the_board_lacks_the_extension_that_it_holds() {
    let mut net = Net::well_until(CLOSE);
    let overload_until = |net: &mut Net, until_ms| {
        while net.now_ms < until_ms {
            net.shed(0..9);
            net.run_until(net.now_ms + 500, &ALL);
        }
    };
    overload_until(&mut net, C + PATIENCE_MS + 500);
    let (held_ms, consents) = (net.node(0).cutoff_ms(), net.node(0).consents());
    overload_until(&mut net, held_ms + 3 * PATIENCE_MS);
    assert!(held_ms > C && net.node(0).consents() == consents);
    net.lead_until(net.now_ms + 200, &ALL);
    assert!(net.cutoff_on_board() > net.now_ms);
}

/// The operators' time is past the first last moment, and the outage comes at the new cutoff.
#[test]
fn an_outage_after_an_extension_by_hand_still_extends_the_cutoff() {
    let (mut net, by_hand_ms) = (Net::well_until(CLOSE), TOP + 5999);
    assert!(net.consent(0, 0..5, by_hand_ms));
    net.lead_until(CLOSE + 200, &ALL);
    net.run_until(by_hand_ms - G, &ALL);
    net.run_until(by_hand_ms + 2000, &[]);
    net.lead_until(by_hand_ms + 2500 + PATIENCE_MS, &ALL);
    assert!(!net.is_sealed() && net.cutoff_on_board() > by_hand_ms + G + 2000);
}
