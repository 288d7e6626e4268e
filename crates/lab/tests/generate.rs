//! The generator's workloads are valid, repeatable and as uneven as a real vote.

#![cfg(test)]

use std::collections::{BTreeMap, BTreeSet};

use clap::{Parser, ValueEnum};
use parmix_lab::{
    generate::{Scenario, Shape},
    workload::{Action, Request},
};

fn requests(shape: &Shape) -> Vec<Request> {
    let dir = tempfile::tempdir().unwrap();
    let mut all = Vec::new();
    let keep = |chunk| {
        all.extend(chunk);
        Ok(())
    };
    shape.write(dir.path()).unwrap().requests(keep).unwrap();
    all
}

fn large() -> Vec<Request> {
    requests(&Shape { submissions: 40_000, window_s: 100.0, ..Shape::default() })
}

#[test]
fn the_seed_decides_the_workload() {
    let with = |seed| requests(&Shape { seed, ..Shape::default() });
    assert_eq!(with(1), with(1));
    assert_ne!(with(1), with(2));
}

#[test]
fn requests_are_in_order_and_refer_only_to_earlier_ones() {
    let requests = large();
    assert!(requests.is_sorted_by(|a, b| a.at_ms <= b.at_ms && a.id < b.id));
    for request in requests {
        if let Action::Resend { of } | Action::Copy { of, .. } = request.action {
            assert!(of < request.id);
        }
    }
}

#[test]
fn traffic_rushes_at_open_surges_at_the_close_and_favours_a_few_servers() {
    let requests = large();
    let within = |from, to| requests.iter().filter(|r| (from..to).contains(&r.at_ms)).count();
    assert!(within(0, 4000) > 4 * within(48_000, 52_000));
    assert!(within(95_000, 99_000) > 5 * within(48_000, 52_000));
    let loads = (0..9).map(|server| requests.iter().filter(|r| r.via == server).count());
    assert!(loads.max().unwrap() > requests.len() / 3);
}

#[test]
fn districts_vote_in_turn_and_each_wave_fades() {
    let line = "shape -n 20000 --members 80000 --window-s 40 --last-ms 0 --steady --tidy --waves 4 --busiest-first";
    let requests = requests(&Shape::parse_from(line.split(' ')));
    for request in &requests {
        assert_eq!(i64::from(request.action.member().unwrap() / 20_000), request.at_ms / 10_000);
    }
    let in_first_halves = requests.iter().filter(|it| it.at_ms % 10_000 < 5000).count();
    assert!((12_000..13_000).contains(&in_first_halves), "{in_first_halves}");
    let loads = (0..5).map(|server| requests.iter().filter(|it| it.via == server).count());
    assert!(loads.rev().is_sorted());
}

#[test]
fn a_meeting_peaks_at_3300_a_second_or_more_up_to_the_very_close() {
    let shape = Shape::parse_from(["shape", "--meeting", "--tidy"]);
    assert!(shape.browsers && (shape.shared_addresses, shape.shared_share) == (1, 1.0));
    let requests = requests(&shape);
    let after = |from| requests.iter().filter(|r| r.at_ms >= from).count();
    assert_eq!((after(0), after(20_001)), (15_000, 0));
    assert!((3300..3500).contains(&after(19_000)) && after(19_990) > 0, "{}", after(19_000));
}

#[test]
fn a_long_vote_ends_with_idle_time_and_then_a_surge_that_rises_to_the_close() {
    let line = "shape -n 20000 --window-s 100 --idle-s 40 --surge-s 10 --last-ms 0 --tidy";
    let requests = requests(&Shape::parse_from(line.split(' ')));
    let within = |from, to| requests.iter().filter(|r| (from..to).contains(&r.at_ms)).count();
    assert_eq!(within(50_000, 90_000), 0);
    assert!((1040..1240).contains(&within(90_000, 100_000)));
    assert!(within(95_000, 100_000) > 2 * within(90_000, 95_000));
}

#[test]
fn only_a_request_past_the_window_is_put_off_by_the_closing_period() {
    let dir = tempfile::tempdir().unwrap();
    let round = Shape { submissions: 1, ..Shape::default() }.write(dir.path()).unwrap().round;
    let sending_ms = |at_ms, exact| {
        Request { id: 0, at_ms, exact, via: 0, action: Action::Resend { of: 0 } }.sending_ms(&round)
    };
    assert_eq!([sending_ms(10_000, false), sending_ms(10_001, false)], [10_000, 20_001]);
    assert_eq!(sending_ms(10_001, true), 10_001);
}

#[test]
fn the_attacker_knows_two_inputs_in_five_by_comments_that_are_unique() {
    let mut comments = BTreeMap::<_, Vec<bool>>::new();
    for request in large() {
        if let Action::Submit { vote, known, .. } = request.action {
            assert!(vote.comment.len() <= 140);
            comments.entry(vote.comment).or_default().push(known);
        }
    }
    let known: Vec<_> = comments.values().filter(|uses| uses.contains(&true)).collect();
    assert!(known.iter().all(|uses| uses.len() == 1));
    assert!((15_500..16_500).contains(&known.len()), "{}", known.len());
}

#[test]
fn even_a_small_workload_has_every_kind_of_request() {
    let kind = |request: &Request| {
        let line = serde_json::to_value(request).unwrap();
        format!("{} {}", line["do"], line["how"])
    };
    let requests = requests(&Shape { submissions: 20, ..Shape::default() });
    assert_eq!(requests.iter().map(kind).collect::<BTreeSet<_>>().len(), 11);
}

#[test]
fn a_tidy_workload_with_full_comments_is_exactly_its_submissions() {
    let requests = requests(&Shape { tidy: true, full_comments: true, ..Shape::default() });
    assert_eq!(requests.len(), 2000);
    for request in requests {
        assert!(matches!(request.action, Action::Submit { vote, .. } if vote.comment.len() == 140));
    }
}

#[test]
fn every_scenario_gives_faults_that_can_be_read_back() {
    for &scenario in Scenario::value_variants() {
        let dir = tempfile::tempdir().unwrap();
        let shape = Shape { submissions: 1, scenarios: vec![scenario], ..Shape::default() };
        assert!(!shape.write(dir.path()).unwrap().faults.is_empty());
    }
}
