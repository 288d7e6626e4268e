//! A round that opens late, mostly since another takes ballots when it is due.

use std::sync::Arc;

use parmix_conformance::Parties;
use parmix_protocol::{
    Entry, Round,
    manifest::{Chair, Times},
    register::{Fact, Standing},
};

use crate::net::{FOUR, Net};

/// Has a chair's vote open for a minute, and then approves a round with a window of 20 s. Returns both.
fn behind_a_chairs_vote(net: &mut Net, change: impl Fn(&mut Times, Times)) -> [Arc<Round>; 2] {
    let series = net.sit(net.series_file());
    let called = net.called(series, 0);
    net.await_standing(&called, Standing::Open);
    let mut manifest = net.round("An election", 0, None).manifest().clone();
    change(&mut manifest.times, called.manifest().times);
    manifest.times.latest_cutoff_ms = manifest.times.cutoff_ms + 200_000;
    let round = Arc::new(Round::new(manifest).unwrap());
    net.propose(&round);
    net.approve(round.id().0);
    [called, round]
}

#[test]
fn a_round_that_is_kept_shut_past_its_close_gets_its_whole_window_with_a_server_down() {
    let mut net = Net::new(FOUR);
    let [_, round] = behind_a_chairs_vote(&mut net, |times, _| times.auto_extend_ms = 200_000);
    net.nodes.pop();
    net.restart(0);
    net.run_until(|net| net.standing(&round) != Standing::Approved);
    assert_eq!(net.standing(&round), Standing::Open);
    let progress = net.progress(&round);
    assert_eq!(progress.extensions().len(), 1);
    assert!((21_500..22_500).contains(&(progress.cutoff_ms() - net.now_ms)));
}

#[test]
fn a_wait_is_made_up_with_any_allowance_and_uses_none_of_it() {
    for auto_extend_ms in [0, 70_000] {
        let mut net = Net::new(FOUR);
        let [_, round] = behind_a_chairs_vote(&mut net, |it, _| it.auto_extend_ms = auto_extend_ms);
        net.await_standing(&round, Standing::Open);
        let progress = net.progress(&round);
        assert!(progress.cutoff_ms() - net.now_ms > 21_000);
        assert!(progress.last_moment_ms() + 1000 > progress.cutoff_ms() + auto_extend_ms);
    }
}

#[test]
fn a_round_behind_a_vote_that_its_chair_closes_early_closes_only_as_much_later() {
    let mut net = Net::new(FOUR);
    let series = net.sit(net.series_file());
    let open_ms = net.now_ms;
    net.post(&net.call(series, open_ms, open_ms + 600_000));
    let called = net.state().live_rounds().next().unwrap().clone();
    net.await_standing(&called, Standing::Open);
    let mut manifest = net.round("An election", 0, None).manifest().clone();
    manifest.times.latest_cutoff_ms = manifest.times.cutoff_ms + 3_600_000;
    let round = Arc::new(Round::new(manifest).unwrap());
    net.propose(&round);
    net.approve(round.id().0);
    net.run_for(40_000);
    net.post(&net.close(&called, net.now_ms + 20_000));
    net.await_standing(&round, Standing::Open);
    let left_ms = net.progress(&round).cutoff_ms() - net.now_ms;
    assert!((19_000..22_500).contains(&left_ms), "{left_ms} ms of 22 s");
}

/// The close no longer runs ahead of the clock, so it has passed when the nodes come back.
#[test]
fn a_round_that_waits_behind_a_long_vote_outlasts_an_outage_of_every_node() {
    for (auto_extend_ms, restarts) in [(0, false), (0, true), (200_000, false), (200_000, true)] {
        let mut net = Net::new(FOUR);
        let mut manifest = net.round("A long vote", 0, None).manifest().clone();
        let times = &mut manifest.times;
        (times.close_ms, times.cutoff_ms) = (times.close_ms + 400_000, times.cutoff_ms + 400_000);
        times.latest_cutoff_ms = times.cutoff_ms + 3_600_000;
        let long = Arc::new(Round::new(manifest).unwrap());
        net.propose(&long);
        net.approve(long.id().0);
        net.await_standing(&long, Standing::Open);
        let mut manifest = net.round("An election", 0, None).manifest().clone();
        manifest.times.latest_cutoff_ms = manifest.times.cutoff_ms + 3_600_000;
        manifest.times.auto_extend_ms = auto_extend_ms;
        let round = Arc::new(Round::new(manifest).unwrap());
        net.propose(&round);
        net.approve(round.id().0);
        net.run_for(10_000);
        assert!(net.progress(&round).cutoff_ms() < net.now_ms + 23_000);
        net.now_ms += 200_000;
        (0..net.nodes.len()).filter(|_| restarts).for_each(|node| net.restart(node));
        // A leader can get its turn before its first tick.
        assert!(net.proposal(0, net.now_ms).entries().is_empty(), "{auto_extend_ms} {restarts}");
        net.run_for(20_000);
        assert_eq!(net.standing(&round), Standing::Approved, "{auto_extend_ms} {restarts}");
        assert!(net.progress(&round).cutoff_ms() > net.now_ms + 15_000);
    }
}

#[test]
fn an_opening_that_a_fast_clock_has_dated_gets_no_vote_if_a_chair_can_close_the_round() {
    let mut net = Net::new(FOUR);
    let round = chaired(&mut net);
    let sections = vec![
        (net.register.id().0, vec![Fact::Opened.about(round.id()).to_entry()]),
        (round.id().0, vec![Entry::opening(1)]),
    ];
    net.now_ms = round.manifest().times.open_ms + 1000;
    assert!(net.takes(sections.clone()));
    let ahead_ms = net.now_ms + 120_000;
    assert_eq!(net.votes_for(&net.forge(ahead_ms, sections)), 0);
}

#[test]
fn a_short_wait_moves_no_close() {
    let mut net = Net::new(FOUR);
    let [_, round] = behind_a_chairs_vote(&mut net, |times, called| {
        (times.open_ms, times.auto_extend_ms) = (called.cutoff_ms - 1500, 200_000);
        (times.close_ms, times.cutoff_ms) = (times.open_ms + 20_000, times.open_ms + 22_000);
    });
    net.await_standing(&round, Standing::Open);
    assert_eq!(net.progress(&round).extensions(), []);
}

#[test]
fn two_rounds_that_wait_together_each_get_their_whole_window() {
    let mut net = Net::new(FOUR);
    let [_, round] = behind_a_chairs_vote(&mut net, |times, _| times.auto_extend_ms = 200_000);
    let other = net.approved("Another", 5000, None);
    let mut waiting = vec![round, other];
    while !waiting.is_empty() {
        net.run_until(|net| waiting.iter().any(|round| net.standing(round) != Standing::Approved));
        for round in waiting.extract_if(.., |round| net.standing(round) != Standing::Approved) {
            assert_eq!(net.standing(&round), Standing::Open);
            let times = round.manifest().times;
            let left_ms = net.progress(&round).cutoff_ms() - net.now_ms;
            assert!(left_ms > (times.cutoff_ms - times.open_ms) * 9 / 10, "{left_ms} ms");
        }
    }
}

/// Every node stands still from before the opening until long after the close.
#[test]
fn a_round_that_opens_late_after_an_outage_closes_as_much_later() {
    let mut net = Net::new(FOUR);
    let mut manifest = net.round("An election", 10_000, None).manifest().clone();
    manifest.times.latest_cutoff_ms = manifest.times.cutoff_ms + 200_000;
    manifest.times.auto_extend_ms = 200_000;
    let round = Arc::new(Round::new(manifest).unwrap());
    net.propose(&round);
    net.approve(round.id().0);
    net.run_for(5000);
    net.now_ms += 100_000;
    net.await_standing(&round, Standing::Open);
    net.run_for(1000);
    let (progress, times) = (net.progress(&round), round.manifest().times);
    let window_ms = progress.base_cutoff_ms() - progress.opening().unwrap().time_ms;
    assert!((times.cutoff_ms - times.open_ms..40_000).contains(&window_ms), "{window_ms} ms");
}

#[test]
fn a_round_that_is_approved_long_after_it_was_due_keeps_its_close() {
    let mut net = Net::new(FOUR);
    let mut manifest = net.round("An election", 0, None).manifest().clone();
    let times = &mut manifest.times;
    (times.close_ms, times.cutoff_ms) = (times.close_ms + 200_000, times.cutoff_ms + 200_000);
    times.latest_cutoff_ms = times.cutoff_ms + 200_000;
    let round = Arc::new(Round::new(manifest).unwrap());
    net.propose(&round);
    net.now_ms += 100_000;
    net.approve(round.id().0);
    net.await_standing(&round, Standing::Open);
    net.run_for(1000);
    assert_eq!(net.progress(&round).extensions(), []);
}

/// A round that the chair can close after 20 s, and that else stays open for 200 s. It opens in 5 s.
fn chaired(net: &mut Net) -> Arc<Round> {
    let mut manifest = net.round("A merger", 10_000, None).manifest().clone();
    let times = &mut manifest.times;
    let chair =
        Chair { key: Parties::chair_key().public(), from_ms: times.close_ms, notice_ms: 1000 };
    (times.close_ms, times.cutoff_ms) = (times.close_ms + 180_000, times.cutoff_ms + 180_000);
    (times.latest_cutoff_ms, times.auto_extend_ms) = (times.cutoff_ms + 600_000, 600_000);
    manifest.chair = Some(chair);
    let round = Arc::new(Round::new(manifest).unwrap());
    net.propose(&round);
    net.approve(round.id().0);
    net.run_for(5000);
    round
}

/// The nodes stand still for `outage_ms`, across its opening.
fn chaired_and_opened(net: &mut Net, outage_ms: u64) -> Arc<Round> {
    let round = chaired(net);
    net.now_ms += outage_ms;
    net.await_standing(&round, Standing::Open);
    net.run_for(1000);
    round
}

#[test]
fn a_chairs_close_stands_whether_the_round_opened_in_time_or_late() {
    for outage_ms in [0, 5100, 100_000] {
        let mut net = Net::new(FOUR);
        let round = chaired_and_opened(&mut net, outage_ms);
        (0..7).for_each(|member| _ = net.cast(&round, member, 0));
        // After an outage, a server gives its word only once it has been well for a while.
        let close_ms = net.now_ms + 60_000;
        net.post(&net.close(&round, close_ms));
        net.run_for(close_ms + round.manifest().times.closing_ms() + 1000 - net.now_ms);
        assert_eq!(net.progress(&round).extensions(), [], "after {outage_ms} ms");
        assert_eq!(net.standing(&round), Standing::Sealed, "after {outage_ms} ms");
    }
}

#[test]
fn a_round_that_opens_too_late_for_its_chair_to_close_it_closes_as_much_later() {
    let mut net = Net::new(FOUR);
    let round = chaired_and_opened(&mut net, 200_000);
    assert!(net.progress(&round).base_cutoff_ms() - net.now_ms > 190_000);
}
