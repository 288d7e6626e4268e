//! Rehearsals that must not pass: the test stops processes behind the judge's back, so no fault excuses the loss.

use std::{
    fs, panic,
    path::Path,
    process::{Output, Stdio},
    thread,
    time::Duration,
};

use parmix_lab::{generate::Shape, summary::Summary};
use parmix_system::unix_ms;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{children, cluster_permit, eventually, folder, passed, rehearsal, small};

const BROKEN: i32 = 3;
const VOID: i32 = 5;
/// 3 s after the cutoff of a [`calm`] round.
const LATE_MS: u64 = 17_000;

/// Too few to fill any queue, and all due in the first eight of ten seconds.
fn calm() -> Shape {
    let shape = Shape { servers: 4, tolerate: 1, submissions: 40, batches: Some(1), ..small() };
    Shape { window_s: 10.0, last_ms: 2000, steady: true, tidy: true, ..shape }
}

/// Rehearses `shape`, with the processes of `subcommand` stopped from the opening until 3 s after the cutoff.
fn with_stopped(subcommand: &str, shape: &Shape, dir: &Path) -> (Output, Summary) {
    with_stopped_between([0, LATE_MS], |lab| children(lab, subcommand), shape, dir)
}

/// The same between these times after the opening, for the processes that `choose` finds from the lab's own.
fn with_stopped_between(
    [from_ms, until_ms]: [u64; 2],
    choose: impl Fn(u32) -> Vec<Pid>,
    shape: &Shape,
    dir: &Path,
) -> (Output, Summary) {
    shape.write(&dir.join("workload")).unwrap();
    let _permit = cluster_permit();
    let lab = rehearsal(dir).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // The history appears once the lab will no longer start the round again.
    eventually("the round began", || dir.join("out/history.jsonl").exists().then_some(()));
    let manifest = fs::read(dir.join("out/manifest.json")).unwrap();
    let manifest: Value = serde_json::from_slice(&manifest).unwrap();
    let sleep_until = |after_ms: u64| {
        let at_ms = manifest["times"]["open_ms"].as_u64().unwrap() + after_ms;
        thread::sleep(Duration::from_millis(at_ms.saturating_sub(unix_ms())));
    };
    sleep_until(from_ms);
    let running = || Some(choose(lab.id())).filter(|all| !all.is_empty());
    let stopped = eventually("the processes were running", running);
    stopped.iter().for_each(|&process| kill_process(process, Signal::STOP).unwrap());
    sleep_until(until_ms);
    stopped.iter().for_each(|&process| kill_process(process, Signal::CONT).unwrap());
    let output = lab.wait_with_output().unwrap();
    let summary = fs::read(dir.join("out/summary.json")).unwrap();
    (output, serde_json::from_slice(&summary).unwrap())
}

fn fails_a_test(dir: &Path, output: &Output) -> bool {
    panic::catch_unwind(|| passed(dir, output)).is_err()
}

#[test]
fn a_round_that_loses_timely_ballots_breaks_promise_7_and_fails_its_test_whatever_it_exits_with() {
    let dir = folder();
    let (mut output, summary) = with_stopped("serve", &calm(), dir.path());
    assert_eq!(output.status.code(), Some(BROKEN), "{summary}");
    assert!(summary.broken.iter().any(|breach| breach.promise == 7), "{summary}");
    assert!(summary.requests.left_out_in_time > 0 && fails_a_test(dir.path(), &output));

    let mut excused = summary;
    (output.status, excused.requests.unserved) = (Default::default(), 0);
    fs::write(dir.path().join("out/summary.json"), serde_json::to_vec(&excused).unwrap()).unwrap();
    assert!(fails_a_test(dir.path(), &output));
}

#[test]
fn pages_that_get_no_opening_from_the_servers_break_promise_7_and_were_not_held_up() {
    let (dir, shape) = (folder(), Shape { browsers: true, think_s: 0.0, ..calm() });
    let (output, summary) = with_stopped("serve", &shape, dir.path());
    assert_excuses_only_the_starved(&output, &summary);
}

#[test]
fn one_starved_process_of_browsers_excuses_no_ballot_that_another_has_lost() {
    let (dir, shape) =
        (folder(), Shape { browsers: true, think_s: 0.0, submissions: 160, ..calm() });
    let servers_and_one_process = |lab| match children(lab, "browsers").first() {
        Some(&first) => [children(lab, "serve"), vec![first]].concat(),
        None => Vec::new(),
    };
    let (output, summary) =
        with_stopped_between([0, LATE_MS], servers_and_one_process, &shape, dir.path());
    assert!(summary.generator.as_ref().unwrap().processes > 1, "{summary}");
    assert!(summary.requests.held_up > 0, "{summary}");
    assert_excuses_only_the_starved(&output, &summary);
}

/// For a [`calm`] round that has lost every ballot. A crowded host may starve any process.
fn assert_excuses_only_the_starved(output: &Output, summary: &Summary) {
    let all = &summary.generator.as_ref().unwrap().starved_by_process;
    let starved = all.iter().filter(|spells| spells.waited_ms(10e3, 12e3) > 1000.0).count();
    let wanted = (Some(if starved == all.len() { VOID } else { BROKEN }), starved > 0);
    assert_eq!((output.status.code(), summary.requests.held_up > 0), wanted, "{summary}");
}

#[test]
fn a_cutoff_that_moves_or_a_seal_that_waits_with_no_fault_to_explain_it_breaks_promise_7() {
    let breaks = |auto_extend_s, until_ms, what: &str| {
        let (dir, shape) = (folder(), Shape { auto_extend_s, ..calm() });
        let nodes = |lab| children(lab, "serve");
        let (output, summary) = with_stopped_between([11_000, until_ms], nodes, &shape, dir.path());
        assert_eq!(
            (output.status.code(), summary.requests.left_out),
            (Some(BROKEN), 0),
            "{summary}"
        );
        assert!(summary.broken.iter().any(|breach| breach.what == what), "{summary}");
    };
    breaks(60.0, 14_000, "T faults moved the cutoff");
    breaks(0.0, 20_500, "T faults held up the seal");
}

#[test]
fn a_run_whose_browsers_stand_still_is_void_and_fails_its_test() {
    let dir = folder();
    let shape = Shape { browsers: true, think_s: 0.0, ..calm() };
    let (output, summary) = with_stopped("browsers", &shape, dir.path());
    assert_eq!(output.status.code(), Some(VOID), "{summary}");
    assert!(summary.requests.held_up > 0 && fails_a_test(dir.path(), &output));
}

#[test]
fn a_run_whose_browsers_press_cast_on_time_and_then_starve_is_void_and_fails_its_test() {
    let dir = folder();
    let shape =
        Shape { browsers: true, think_s: 9.0, round_trip_ms: 2000.0, submissions: 80, ..calm() };
    let browsers = |lab| children(lab, "browsers");
    let (output, summary) = with_stopped_between([8000, LATE_MS], browsers, &shape, dir.path());
    assert_eq!(output.status.code(), Some(VOID), "{summary}");
    assert!(summary.requests.held_up > 0 && fails_a_test(dir.path(), &output));
}

#[test]
fn a_run_that_sends_a_few_ballots_too_late_is_void_and_fails_its_test() {
    let dir = folder();
    // Five eighths of the ballots are due before it.
    let itself = |lab: u32| Vec::from_iter(Pid::from_raw(lab.try_into().unwrap()));
    let (output, summary) = with_stopped_between([5000, LATE_MS], itself, &calm(), dir.path());
    assert_eq!(output.status.code(), Some(VOID), "{summary}");
    assert!(summary.requests.held_up > 0 && fails_a_test(dir.path(), &output));
}
