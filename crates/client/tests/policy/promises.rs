//! What the nodes' rules for the closing period need of a client, whatever the servers answer.

use std::collections::{BTreeMap, BTreeSet};

use parmix_client::schedule::{LONGEST_SPARING_PAUSE_MS, Plan, RANDOM_RANGE, Schedule};
use parmix_crypto::ServerId;
use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Debug)]
struct Run {
    servers: usize,
    threshold: usize,
    closing_ms: i64,
    hedge_ms: i64,
    /// What the hedge gains as the first request leaves.
    grace_ms: i64,
    is_sparing: bool,
    close_ms: i64,
    /// Each timer fires up to this late.
    lateness_ms: i64,
    /// Of a hundred requests, so many get no answer.
    silent: u32,
    slowest_answer_ms: i64,
    seed: u64,
}

fn runs() -> impl Strategy<Value = Run> {
    let servers = prop_oneof![1..=12usize, 1..=128usize];
    let sizes = servers.prop_flat_map(|servers| (Just(servers), 1..=servers.div_ceil(2)));
    let closing_ms = prop_oneof![Just(4000), 4000..=12_000i64, 4000..=120_000i64];
    let times = (closing_ms, 100..=1000i64, prop_oneof![-500..=2000i64, -20_000..=60_000i64]);
    let lateness_ms = prop_oneof![Just(0), 0..=200i64];
    let answers = (prop_oneof![Just(0), Just(100), 0..=100u32], prop_oneof![1..9i64, 1..30_000i64]);
    let manner = prop_oneof![Just((0, false)), (0..=300i64, Just(false)), Just((0, true))];
    (sizes, times, lateness_ms, answers, manner, any::<u64>()).prop_map(
        |(
            (servers, threshold),
            (closing_ms, hedge_ms, close_ms),
            lateness_ms,
            answers,
            manner,
            seed,
        )| {
            let ((silent, slowest_answer_ms), (grace_ms, is_sparing)) = (answers, manner);
            Run {
                servers,
                threshold,
                closing_ms,
                hedge_ms,
                grace_ms: grace_ms.min(1000 - hedge_ms),
                is_sparing,
                close_ms,
                lateness_ms,
                silent,
                slowest_answer_ms,
                seed,
            }
        },
    )
}

impl Run {
    fn end_ms(&self) -> i64 {
        self.close_ms.max(0) + 3 * self.closing_ms
    }

    /// The time and the server of each request. T servers refuse as they please, and the others never settle it.
    fn requests(&self) -> Vec<(i64, usize)> {
        let Self { threshold, closing_ms, hedge_ms, .. } = *self;
        let order = Vec::from_iter((0..self.servers as u16).map(ServerId));
        let mut schedule = Schedule::new(Plan { order, threshold, closing_ms, hedge_ms });
        if self.is_sparing {
            schedule = schedule.sparing();
        }
        schedule.set_grace(self.grace_ms);
        schedule.set_close(self.close_ms);
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let first_liar = rng.random_range(0..self.servers);
        let (mut now_ms, mut made, mut answers) = (0, Vec::new(), BTreeMap::new());
        let mut open = vec![Vec::new(); self.servers];
        while now_ms <= self.end_ms() {
            for request in schedule.poll(now_ms, || rng.random_range(0..RANDOM_RANGE)) {
                let server = request.server.index();
                if let Some(replaced) = request.replaces {
                    assert_eq!(
                        open[server].pop(),
                        Some(replaced),
                        "the newer request is cancelled"
                    );
                    assert_eq!(open[server].len(), 1, "the oldest request stays open");
                    answers.retain(|&(_, number), _| number != replaced);
                }
                open[server].push(request.number);
                assert!(open[server].len() <= 2);
                made.push((now_ms, server));
                if rng.random_range(0..100) >= self.silent {
                    let at_ms = now_ms + rng.random_range(0..=self.slowest_answer_ms);
                    answers.insert((at_ms, request.number), server);
                }
            }
            assert!(schedule.wake_ms() > now_ms);
            let timer_ms = schedule.wake_ms() + rng.random_range(0..=self.lateness_ms);
            now_ms = timer_ms;
            if let Some(first) = answers.first_entry().filter(|first| first.key().0 <= timer_ms) {
                let ((at_ms, number), server) = first.remove_entry();
                now_ms = at_ms;
                open[server].retain(|&other| other != number);
                let is_liar = (server + first_liar) % self.servers < threshold - 1;
                if is_liar && rng.random() {
                    let is_final = schedule.refused(now_ms, number, rng.random_range(0..2));
                    assert!(!is_final, "T servers cannot end it");
                } else {
                    schedule.failed(number);
                }
            }
        }
        made
    }
}

proptest! {
    #[test]
    fn from_the_close_on_every_server_is_asked_in_any_two_fifths_of_a_period(run in runs()) {
        let (from_ms, span_ms) = (run.close_ms.max(0), 2 * run.closing_ms / 5 + run.lateness_ms);
        let mut asked_ms = vec![from_ms; run.servers];
        for (at_ms, server) in run.requests().into_iter().filter(|&(at_ms, _)| at_ms >= from_ms) {
            prop_assert!(at_ms - asked_ms[server] <= span_ms, "server {server} at {at_ms}");
            asked_ms[server] = at_ms;
        }
        prop_assert!(asked_ms.iter().all(|at_ms| run.end_ms() - at_ms <= span_ms));
    }

    #[test]
    fn an_honest_server_is_asked_by_the_hedge(run in runs()) {
        let hedges = if run.is_sparing { run.threshold as i64 - 1 } else { 1 };
        let by_ms = hedges * (run.hedge_ms + run.lateness_ms) + run.grace_ms;
        prop_assume!(by_ms <= run.end_ms());
        let asked = BTreeSet::from_iter(run.requests().iter().filter(|it| it.0 <= by_ms).map(|it| it.1));
        prop_assert!(asked.len() >= run.threshold);
    }

    #[test]
    fn a_client_whose_clock_is_slow_asks_an_honest_server_in_any_period(run in runs()) {
        let run = Run { lateness_ms: 0, is_sparing: false, ..run };
        let requests = run.requests();
        for &(from_ms, _) in requests.iter().filter(|it| it.0 + run.closing_ms <= run.end_ms()) {
            let span = requests.iter().filter(|it| from_ms < it.0 && it.0 <= from_ms + run.closing_ms);
            prop_assert!(BTreeSet::from_iter(span.map(|it| it.1)).len() >= run.threshold);
        }
    }

    #[test]
    fn a_sparing_client_asks_an_honest_server_in_any_t_plus_one_longest_pauses(run in runs()) {
        let span_ms = run.threshold as i64 * LONGEST_SPARING_PAUSE_MS;
        // The close is put off, so that there are whole spans before it.
        let close_ms = run.close_ms + 2 * span_ms;
        let run = Run { lateness_ms: 0, grace_ms: 0, is_sparing: true, close_ms, ..run };
        let requests = run.requests();
        for &(from_ms, _) in requests.iter().filter(|it| it.0 + span_ms <= run.end_ms()) {
            let span = requests.iter().filter(|it| from_ms < it.0 && it.0 <= from_ms + span_ms);
            prop_assert!(BTreeSet::from_iter(span.map(|it| it.1)).len() >= run.threshold);
        }
    }

    /// Each request to a server that is overloaded costs a connection.
    #[test]
    fn a_sparing_client_goes_on_asking_but_only_17_times_in_a_minute(run in runs()) {
        let (servers, threshold, close_ms) = (9, 4, 600_000);
        let run = Run { servers, threshold, close_ms, silent: 100, hedge_ms: 1000, is_sparing: true, ..run };
        let times_ms = Vec::from_iter(run.requests().iter().map(|it| it.0).filter(|&ms| ms < close_ms));
        prop_assert!(times_ms.iter().filter(|&&ms| ms < 60_000).count() <= 17);
        let longest_ms = LONGEST_SPARING_PAUSE_MS + run.lateness_ms;
        prop_assert!(times_ms.windows(2).all(|pair| pair[1] - pair[0] <= longest_ms));
    }

    /// Beside the pace there are the first T + 1 requests, and one sweep for refusals.
    #[test]
    fn no_answers_make_a_client_ask_faster_than_its_pace(run in runs()) {
        let longest_ms = (run.closing_ms / run.threshold as i64).min(4000);
        let slow_ms = longest_ms.min(1000) / 2;
        let short_ms = (2 * run.closing_ms / (5 * run.servers as i64)).min(longest_ms);
        let (extra, close_ms) = ((run.threshold + run.servers) as i64, run.close_ms.max(0));
        let requests = run.requests();
        let before = requests.iter().filter(|it| it.0 < close_ms).count() as i64;
        prop_assert!(before <= extra + close_ms / slow_ms);
        prop_assert!(requests.len() as i64 - before <= extra + 2 + 3 * run.closing_ms / short_ms);
    }
}

/// A page cannot tell an overloaded server from a silent one, and any server that it has not asked may give its word.
#[test]
#[should_panic(expected = "bug 911")]
fn known_issue_911_a_member_who_waits_for_a_minute_across_the_close_makes_four_connections() {
    for is_sparing in [true, false] {
        let run = Run {
            servers: 9,
            threshold: 4,
            closing_ms: 10_000,
            hedge_ms: 1000,
            grace_ms: 0,
            is_sparing,
            close_ms: 30_000,
            lateness_ms: 0,
            silent: 100,
            slowest_answer_ms: 1,
            seed: 0,
        };
        let called = BTreeSet::from_iter(run.requests().iter().map(|it| it.1)).len();
        assert!(called <= 4, "bug 911: it calls {called} servers");
    }
}
