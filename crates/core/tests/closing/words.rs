//! When a server gives its word (spec: The word).

use parmix_conformance::Plan;
use parmix_core::{
    Event,
    closing::timers::LONGEST_CALM_MS,
    disk::{Disk, Note},
    gossip::Gossip,
    ledger::{Admission, Quotas, Retry},
};
use parmix_protocol::{
    Submission,
    chain::{BASE_BLOCK_BYTES, ENTRY_OVERHEAD},
};
use rayon::prelude::*;

use crate::net::{ALL, ALLOWANCE, C, CLOSE, G, MIDDLE, Net, TAU};

/// Whether server 0 gives its word as soon as its cutoff has come, or at once if that is past.
fn gives_word(net: &mut Net) -> bool {
    let cutoff_ms = net.node(0).cutoff_ms().saturating_add_signed(-net.skews_ms[0]);
    word_by(net, cutoff_ms.max(net.now_ms + 1)).is_some()
}

/// When server 0 gives its word, if it does by `until_ms`. It hears only heartbeats, so that no other word makes its own
/// needless.
fn word_by(net: &mut Net, until_ms: u64) -> Option<u64> {
    while net.now_ms < until_ms {
        net.now_ms += 50;
        ALL[1..].iter().for_each(|&peer| net.beat_only(peer, &ALL));
        for outgoing in net.sent_by(0, true) {
            if let Gossip::Words(words) = outgoing.gossip {
                assert!(words.iter().all(|word| word.body.cutoff_ms <= net.clock_ms(0)));
                if words.iter().any(|word| word.server.0 == 0) {
                    return Some(net.now_ms);
                }
            }
        }
    }
    None
}

/// Requires of each case, by when its trouble begins and ends, that server 0 gives its word or does not.
fn assert_words(cases: &[(u64, u64, bool)], trouble: impl Fn(&mut Net, u64)) {
    for &(from_ms, until_ms, is_given) in cases {
        let mut net = Net::well_until(from_ms);
        trouble(&mut net, until_ms);
        let after_close = |ms| ms as i64 - CLOSE as i64;
        let (from_ms, until_ms) = (after_close(from_ms), after_close(until_ms));
        assert_eq!(gives_word(&mut net), is_given, "from {from_ms} until {until_ms} ms");
    }
}

/// Trouble of 1.5 s: before the period, across its beginning, in each half, and across its end.
const SPELLS: [(u64, u64, bool); 5] = [
    (CLOSE - 2000, CLOSE - 500, true),
    (CLOSE - 1400, CLOSE + 100, false),
    (CLOSE + 1000, CLOSE + 2500, false),
    (C - 2000, C - 500, false),
    (C - 1450, C + 50, false),
];

#[test]
fn a_pause_in_the_period_spoils_the_word_and_a_hiccup_does_not() {
    let pause = |net: &mut Net, until_ms| net.run_until(until_ms, &[]);
    assert_words(&SPELLS, pause);
    assert_words(&[(CLOSE, CLOSE + 900, true), (C - 800, C + 100, true)], pause);
}

/// Its own side has most of the servers, and no quorum.
#[test]
fn a_cut_in_the_period_spoils_the_word_and_a_stutter_does_not() {
    let cut = |net: &mut Net, until_ms| net.run_apart_until(until_ms, &[&ALL[..7], &ALL[7..]]);
    assert_words(&SPELLS, cut);
    assert_words(&[(CLOSE, CLOSE + 1100, true), (C - 1150, C - 50, true)], cut);
}

#[test]
fn catching_up_in_the_period_spoils_the_word() {
    assert_words(&SPELLS, |net, until_ms| {
        while net.now_ms < until_ms {
            net.now_ms += 50;
            ALL[1..].iter().for_each(|&peer| net.beat_only(peer, &ALL));
            let _ = net.sent_by(0, false);
        }
    });
}

#[test]
fn peers_that_are_catching_up_make_no_quorum() {
    assert_words(&[(CLOSE, CLOSE + 100, false)], |net, until_ms| {
        net.now_ms = until_ms;
        for peer in 7..11 {
            net.sent_by(peer, false).into_iter().for_each(|sent| net.deliver(peer, 0, sent.gossip));
        }
        let _ = net.sent_by(0, true);
    });
}

#[test]
fn a_restart_spoils_the_word_from_the_close_on() {
    let cases = [(CLOSE - 500, true), (CLOSE, false), (C - 100, false), (C + 100, false)];
    assert_words(&cases.map(|(ms, is_given)| (ms, ms, is_given)), |net, _| net.restart(0));
}

#[test]
fn overload_spoils_the_word_anywhere_in_the_period() {
    let cases = [(CLOSE - 1, true), (CLOSE, false), (MIDDLE, false), (C - 1, false)];
    assert_words(&cases.map(|(ms, is_given)| (ms, ms, is_given)), |net, _| net.shed([0]));
}

#[test]
fn a_port_that_is_busy_for_a_moment_spoils_the_word_only_in_the_first_half() {
    let cases = [
        (CLOSE - 500, CLOSE - 1, true),
        (CLOSE - 500, CLOSE, false),
        (MIDDLE - 1, MIDDLE - 1, false),
        // The port finds only afterwards that it has kept callers waiting.
        (MIDDLE - 1, MIDDLE + 900, false),
        (MIDDLE, C - 1, true),
    ];
    assert_words(&cases, |net, until_ms| {
        let from_ms = net.now_ms;
        net.run_until(until_ms, &ALL);
        net.busy([0], from_ms);
    });
}

#[test]
fn the_word_follows_a_second_after_a_senders_backlog_and_no_calm() {
    let cases = [
        (CLOSE - 2000, CLOSE - 50, C),
        (CLOSE - 2000, C - 1050, C),
        (CLOSE - 2000, C + 20_000, C + 21_050),
        (C - 100, C - 50, C + 1000),
    ];
    for (from_ms, until_ms, word_ms) in cases {
        let mut net = Net::well_until(from_ms);
        for now_ms in (from_ms..=until_ms).step_by(50) {
            assert_eq!(word_by(&mut net, now_ms), None);
            let _ = net.node(0).handle(Event::Backlog, now_ms);
        }
        assert_eq!(word_by(&mut net, word_ms), Some(word_ms));
    }
}

#[test]
fn a_server_that_has_not_seen_a_backlog_waits_while_four_others_do_and_not_for_three() {
    for (seers, waits) in [(1..5, true), (6..9, false)] {
        let mut net = Net::well_until(CLOSE);
        let mut word_ms = None;
        while word_ms.is_none() && net.now_ms < C + 5000 {
            for server in seers.clone() {
                let _ = net.node(server).handle(Event::Backlog, net.now_ms);
                let sent = net.sent_by(server, true).into_iter().map(|it| it.gossip);
                for claim in sent.filter(|it| matches!(it, Gossip::Backlog)) {
                    net.deliver(server, 0, claim);
                }
            }
            let next_ms = net.now_ms + 50;
            word_ms = word_by(&mut net, next_ms);
        }
        assert_eq!(word_ms, (!waits).then_some(C));
        assert!(!waits || word_by(&mut net, C + 6050).is_some());
    }
}

#[test]
fn trouble_after_the_cutoff_takes_nothing_from_a_word_that_waits_for_a_block() {
    let mut net = Net::well_until(CLOSE);
    let ballot = net.ballot(0, 0);
    net.node(0).admit(&ballot, net.now_ms);
    assert!(!gives_word(&mut net));
    net.shed([0]);
    net.busy([0], C);
    net.finalize(net.block(C - 1, vec![ballot.bytes().clone()]));
    assert!(gives_word(&mut net));
}

#[test]
fn an_undecided_ballot_holds_up_the_word_only_if_a_member_gave_it_before_the_second_half() {
    let cases = [(CLOSE - 2000, false), (MIDDLE - 1, false), (MIDDLE, true), (C - 1, true)];
    assert_words(&cases.map(|(ms, is_given)| (ms, ms, is_given)), |net, _| {
        net.node(0).admit(&net.ballot(0, 0), net.now_ms);
    });
    // Asking again does not make a ballot later.
    assert_words(&[(CLOSE, C - 1, false)], |net, until_ms| {
        net.node(0).admit(&net.ballot(0, 0), net.now_ms);
        net.run_until(until_ms, &ALL);
        assert_eq!(net.node(0).admit(&net.ballot(0, 0), net.now_ms), Admission::Wait);
    });
}

/// The liar sends the ballot to no other node, so no leader is asked for it until its member comes, at the last moment.
#[test]
fn a_liars_relay_does_not_make_a_ballot_timely() {
    assert_words(&[(CLOSE, C - 1, true)], |net, until_ms| {
        net.hand(6, 0, &[net.ballot(0, 0)]);
        net.run_until(until_ms, &ALL);
        assert_eq!(net.node(0).admit(&net.ballot(0, 0), net.now_ms), Admission::Accepted);
    });
}

#[test]
fn a_ballot_whose_rival_is_on_the_board_is_decided() {
    assert_words(&[(CLOSE, CLOSE, true)], |net, _| {
        net.node(0).admit(&net.ballot(0, 0), net.now_ms);
        net.finalize(net.block(CLOSE, vec![net.ballot(0, 1).bytes().clone()]));
    });
}

/// The queue is emptied in time, but the member whom it turned away is in none.
#[test]
fn a_full_queue_in_the_first_half_spoils_the_word() {
    let block_len = BASE_BLOCK_BYTES / (Submission::len(Net::new(1).play.round()) + ENTRY_OVERHEAD);
    let members = Quotas::of(Net::new(1).play.round()).own as u32;
    let mut net = Net::of(Plan { auto_extend_ms: ALLOWANCE, ..Plan::nine(members + 1) });
    net.run_until(CLOSE, &ALL);
    (0..members).into_par_iter().for_each(|it| _ = net.node(0).admit(&net.ballot(it, 0), CLOSE));
    assert_eq!(net.node(0).admit(&net.ballot(members, 0), CLOSE), Admission::Retry(Retry::Busy));
    (0..members.div_ceil(block_len as u32)).for_each(|_| net.finalize(net.proposal(0)));
    assert!(net.node(0).snapshot().progress.inputs() == members && !gives_word(&mut net));
}

#[test]
fn a_step_of_the_clock_in_the_period_or_over_it_spoils_the_word() {
    let cases = [
        (CLOSE - 2500, 1500, true),
        (CLOSE - 100, 2000, false),
        (CLOSE - 100, 2 * G as i64, false),
        (MIDDLE, -2000, false),
        // The whole period is still to come.
        (CLOSE + 100, -2000, true),
    ];
    for (at_ms, by_ms, is_given) in cases {
        let mut net = Net::well_until(at_ms);
        net.skews_ms = [by_ms; 11];
        net.run_until(C.saturating_add_signed(-by_ms - 100), &ALL);
        net.run_until(net.now_ms + 50, &[0]);
        assert_eq!(gives_word(&mut net), is_given, "by {by_ms} ms");
    }
}

#[test]
fn a_clock_that_is_far_ahead_of_most_gives_no_word() {
    for (lead_ms, is_given) in [(2000, true), (2600, false)] {
        let mut net = Net::well_until(CLOSE - 3000);
        net.skews_ms[0] = lead_ms;
        net.run_until(C - lead_ms as u64 - 100, &ALL);
        assert_eq!(gives_word(&mut net), is_given, "{lead_ms} ms ahead");
    }
}

#[test]
fn a_clock_that_was_a_day_fast_and_is_mended_before_the_close_spoils_nothing() {
    let mut net = Net::well_until(CLOSE - 2500);
    net.skews_ms[0] = 86_400_000;
    net.run_until(CLOSE - 2000, &ALL);
    net.skews_ms[0] = 0;
    net.run_until(CLOSE - 1000, &ALL);
    assert!(gives_word(&mut net));
}

#[test]
fn trouble_counts_for_a_later_cutoff_only_if_it_falls_in_that_period() {
    for (later_ms, is_given) in [(C + G / 2, false), (C + G, true)] {
        let mut net = Net::well_until(C - 100);
        net.shed([0]);
        assert!(net.consent(0, 0..5, later_ms));
        assert_eq!(gives_word(&mut net), is_given);
    }
}

/// Liars can keep their consents until the new period is nearly over. Members were not told of its close.
#[test]
fn an_extension_that_comes_after_its_own_close_gets_no_word_until_a_period_later() {
    for (held_ms, is_given) in [(C + G - 100, true), (C + G + 100, false), (C + 2 * G - 100, false)]
    {
        let mut net = Net::well_until(C - 100);
        while net.now_ms < held_ms {
            net.now_ms += 50;
            ALL.iter().for_each(|&node| net.beat_only(node, &ALL));
        }
        assert!(net.consent(0, 0..5, C + 2 * G));
        assert_eq!(gives_word(&mut net), is_given, "held {} ms after the cutoff", held_ms - C);
    }
}

/// Clients have until the true middle to reach this server.
#[test]
fn a_clock_that_is_somewhat_ahead_does_not_shorten_the_first_half() {
    let in_first_half = |net: &mut Net, until_ms| {
        net.skews_ms[0] = 2000;
        net.run_until(until_ms, &ALL);
    };
    let cases = [(CLOSE - 3000, MIDDLE - 1, false), (CLOSE - 3000, MIDDLE, true)];
    assert_words(&cases, |net, until_ms| {
        in_first_half(net, until_ms);
        net.node(0).admit(&net.ballot(0, 0), net.clock_ms(0));
    });
    assert_words(&cases, |net, until_ms| {
        in_first_half(net, until_ms);
        let at_ms = net.clock_ms(0);
        let _ = net.node(0).handle(Event::Busy { at_ms }, at_ms);
    });
}

/// Its disk hangs, say. Nobody can tell whether a ballot that it cannot check is authentic, so that is no trouble in itself.
#[test]
fn a_server_whose_roll_is_out_of_date_gives_no_word_unless_only_liars_say_so() {
    for (ahead, lag_ms, is_given) in [(1..5, G / 2, false), (1..5, 1000, true), (6..9, G / 2, true)]
    {
        let mut net = Net::well_until(CLOSE);
        let block = net.block(CLOSE, vec![net.play.parties.issue(0, 0, 0)]);
        ahead.for_each(|node| drop(net.node(node).finalize(&block).unwrap()));
        // Its code never comes, so this ballot holds up nothing.
        let ballot = Submission::parse(net.play.round(), net.play.submission_at(1, 1, &[1]));
        assert_eq!(net.node(0).admit(&ballot.unwrap(), CLOSE), Admission::Retry(Retry::Early));
        net.run_until(CLOSE + lag_ms, &ALL);
        net.node(0).finalize(&block).unwrap();
        assert_eq!(gives_word(&mut net), is_given, "behind for {lag_ms} ms");
    }
}

#[test]
fn a_server_that_never_hears_of_a_code_from_the_close_lets_no_liars_seal_without_its_ballot() {
    let mut net = Net::well_until(CLOSE);
    let block = net.block(CLOSE, vec![net.play.parties.issue(0, 0, 0)]);
    let ballot = Submission::parse(net.play.round(), net.play.submission_at(0, 1, &[1])).unwrap();
    for node in 1..6 {
        net.node(node).finalize(&block).unwrap();
        net.node(node).admit(&ballot, CLOSE);
    }
    assert_eq!(net.node(0).admit(&ballot, CLOSE), Admission::Retry(Retry::Early));
    assert_eq!(word_by(&mut net, C + 2 * G), None);
}

/// Server 0 gets `strays` ballots under a code that is never issued, and one under a code that the next block issues.
/// That block reaches it a moment later.
fn ballot_before_its_code(strays: usize) -> (Net, Submission) {
    let mut net = Net::well_until(MIDDLE - 200);
    let under_new_code =
        |member| Submission::parse(net.play.round(), net.play.submission_at(member, 1, &[1]));
    let [ballot, stray] = [0, 1].map(|member| under_new_code(member).unwrap());
    for early in std::iter::repeat_n(&stray, strays).chain([&ballot]) {
        assert_eq!(net.node(0).admit(early, net.now_ms), Admission::Retry(Retry::Early));
    }
    net.run_until(MIDDLE + 200, &ALL);
    net.finalize(net.block(MIDDLE - 300, vec![net.play.parties.issue(0, 0, 0)]));
    (net, ballot)
}

#[test]
fn a_ballot_that_came_just_before_its_code_holds_up_the_word_until_it_is_decided() {
    for strays in [0, 100] {
        let (mut net, ballot) = ballot_before_its_code(strays);
        assert!(!gives_word(&mut net));
        net.finalize(net.block(C - 1, vec![ballot.bytes().clone()]));
        assert!(gives_word(&mut net));
    }
}

#[test]
fn a_server_that_had_no_room_to_keep_such_a_ballot_gives_no_word() {
    assert!(!gives_word(&mut ballot_before_its_code(2000).0));
}

#[test]
fn no_number_of_ballots_under_codes_that_never_come_holds_up_a_word() {
    let mut net = Net::well_until(CLOSE);
    let stray = Submission::parse(net.play.round(), net.play.submission_at(0, 1, &[1])).unwrap();
    (0..2000).for_each(|_| _ = net.node(0).admit(&stray, CLOSE));
    assert!(gives_word(&mut net));
}

#[test]
fn a_clock_that_leads_by_under_half_the_tolerance_does_not_shorten_the_first_half() {
    let cases = [(CLOSE - 3000, MIDDLE - 1, false), (CLOSE - 3000, MIDDLE, true)];
    assert_words(&cases, |net, until_ms| {
        net.skews_ms[0] = TAU as i64 / 3;
        net.run_until(until_ms, &ALL);
        net.node(0).admit(&net.ballot(0, 0), net.clock_ms(0));
    });
}

#[test]
fn after_a_cut_members_get_as_long_again_to_return_before_the_first_half_ends() {
    for (for_ms, back_ms, is_given) in [(9000, 8800, false), (9000, 9200, true), (5500, 6000, true)]
    {
        let mut net = Net::well_until(CLOSE - 2000);
        let (cutoff_ms, middle_ms) = (C + 2 * G, MIDDLE + 2 * G);
        assert!(ALL.iter().all(|&node| net.consent(node, 0..5, cutoff_ms)));
        net.run_until(middle_ms - back_ms - for_ms, &ALL);
        net.run_apart_until(middle_ms - back_ms, &[&ALL[..1], &ALL[1..]]);
        assert_eq!(gives_word(&mut net), is_given, "{for_ms} ms, and back for {back_ms}");
    }
}

/// The trouble is one moment long, so it earns no calm.
#[test]
fn after_trouble_the_word_comes_once_a_whole_period_has_been_clean() {
    for at_ms in [CLOSE, MIDDLE - 50] {
        let mut net = Net::well_until(at_ms);
        net.busy([0], at_ms);
        assert_eq!(word_by(&mut net, C + 2 * G), Some(at_ms + G + 50));
    }
}

/// The ballot comes in the second half of the first period, and in the first half of the clean one.
#[test]
fn a_later_period_has_its_own_first_half() {
    let mut net = Net::well_until(MIDDLE - 50);
    net.busy([0], net.now_ms);
    net.run_until(C - 100, &ALL);
    net.node(0).admit(&net.ballot(0, 0), net.now_ms);
    assert_eq!(word_by(&mut net, C + 2 * G), None);
}

#[test]
fn a_port_that_drops_a_flood_until_just_before_the_close_earns_no_calm() {
    let mut net = Net::well_until(CLOSE - 100);
    net.busy([0], CLOSE - 60_000);
    assert!(gives_word(&mut net));
}

#[test]
fn a_step_of_the_clock_earns_no_calm() {
    let mut net = Net::well_until(CLOSE - 100);
    net.skews_ms = [3 * G as i64; 11];
    net.run_until(CLOSE, &ALL);
    assert!(word_by(&mut net, CLOSE + G + 100).is_some());
}

/// Long enough after the close for an absence since then to earn the longest calm.
const LATE: u64 = CLOSE + 40_000;

/// Server 0 has lacked its word until [`LATE`], since a ballot of the first half is in no block. It is cut off for the last
/// `cut_ms`, and then has `back_ms` with its peers.
fn late_without_a_word(cut_ms: u64, back_ms: u64) -> Net {
    let mut net = Net::well_until(CLOSE);
    net.node(0).admit(&net.ballot(0, 0), net.now_ms);
    assert_eq!(word_by(&mut net, LATE - cut_ms - back_ms), None);
    net.run_apart_until(LATE - back_ms, &[&ALL[..1]]);
    assert_eq!(word_by(&mut net, LATE), None);
    net
}

fn save(net: &Net) {
    net.node(0).core.save_presence().save(net.disks[0].as_ref()).unwrap();
}

/// How long server 0 waits before the span that earns its word, if it starts again after `down_ms`.
fn wait_after_restart(mut net: Net, down_ms: u64) -> u64 {
    net.now_ms += down_ms;
    net.restart(0);
    let started_ms = net.now_ms;
    word_by(&mut net, started_ms + LONGEST_CALM_MS + 2 * G).unwrap() - started_ms - G
}

/// The calm ends with the span's first half.
fn assert_calm(wait_ms: u64, calm_ms: u64) {
    let least_ms = calm_ms.saturating_sub(G / 2);
    assert!((least_ms..least_ms + 2000).contains(&wait_ms), "{wait_ms} ms for a calm of {calm_ms}");
}

#[test]
fn a_restart_after_the_close_earns_a_calm_as_long_as_the_absence() {
    for down_ms in [0, 12_000, 60_000] {
        let net = late_without_a_word(0, 0);
        save(&net);
        assert_calm(wait_after_restart(net, down_ms), down_ms.min(LONGEST_CALM_MS));
    }
}

#[test]
fn a_restart_shortens_no_calm_that_earlier_trouble_has_earned() {
    for (cut_ms, back_ms, calm_ms) in [(20_000, 0, 20_000), (25_000, 5000, 20_000)] {
        let net = late_without_a_word(cut_ms, back_ms);
        save(&net);
        assert_calm(wait_after_restart(net, 0), calm_ms);
    }
}

/// The trouble is over before the extension comes, and the new close falls within its calm.
#[test]
fn an_extension_shortens_no_calm_that_earlier_trouble_has_earned() {
    let (cut_ms, mut net) = (2 * G, Net::well_until(CLOSE));
    let back_ms = CLOSE + cut_ms;
    net.run_apart_until(back_ms, &[&ALL[..1]]);
    assert_eq!(word_by(&mut net, back_ms + 2000), None);
    let new_close_ms = back_ms + 3000;
    assert!(net.consent(0, 0..5, new_close_ms + G));
    let word_ms = word_by(&mut net, back_ms + LONGEST_CALM_MS + 2 * G).unwrap();
    assert_calm(word_ms - back_ms - G, cut_ms);
}

#[test]
fn restarts_in_a_row_are_one_absence() {
    let mut net = late_without_a_word(0, 0);
    for _ in 0..4 {
        save(&net);
        net.now_ms += 4000;
        net.restart(0);
        // A save may come before the first reading.
        save(&net);
        net.tick(0, &[]);
    }
    save(&net);
    assert_calm(wait_after_restart(net, 0), 16_000);
}

#[test]
fn a_server_that_cannot_tell_how_long_it_was_down_waits_for_the_longest_calm() {
    assert_calm(wait_after_restart(late_without_a_word(0, 0), 0), LONGEST_CALM_MS);

    let damaged = late_without_a_word(0, 0);
    damaged.disks[0].write_note(Note::LastWell, b"?").unwrap();
    assert_calm(wait_after_restart(damaged, 0), LONGEST_CALM_MS);

    let mut put_back = late_without_a_word(0, 0);
    save(&put_back);
    put_back.skews_ms = [-5000; 11];
    assert_calm(wait_after_restart(put_back, 0), LONGEST_CALM_MS);
}
