//! Rehearsals that must not pass: the test stops processes behind the judge's back, so no fault excuses the loss.

use std::{
    fs, panic,
    path::Path,
    process::{Output, Stdio},
    thread,
    time::Duration,
};

use parmix_lab::{generate::Shape, summary::Summary};
use parmix_server::unix_ms;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{cluster_permit, eventually, folder, passed, rehearsal, small};

const BROKEN: i32 = 3;
const VOID: i32 = 5;

/// Too few to fill any queue, and all due in the first eight of ten seconds.
fn calm() -> Shape {
    let shape = Shape { servers: 4, tolerate: 1, submissions: 40, batches: Some(1), ..small() };
    Shape { window_s: 10.0, last_ms: 2000, steady: true, tidy: true, ..shape }
}

/// The children of `parent` that were given this subcommand.
fn children(parent: u32, subcommand: &str) -> Vec<Pid> {
    let child = |process: fs::DirEntry| {
        let read = |file| fs::read_to_string(process.path().join(file)).ok();
        read("status").filter(|status| status.contains(&format!("\nPPid:\t{parent}\n")))?;
        read("cmdline").filter(|line| line.split('\0').nth(1) == Some(subcommand))?;
        Pid::from_raw(process.file_name().to_str()?.parse().ok()?)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(child).collect()
}

/// Rehearses `shape`, with the processes of `subcommand` stopped from the opening until 3 s after the cutoff.
fn with_stopped(subcommand: &str, shape: &Shape, dir: &Path) -> (Output, Summary) {
    with_stopped_from(0, |lab| children(lab, subcommand), shape, dir)
}

/// The same from `from_ms` after the opening, for the processes that `choose` finds from the lab's own.
fn with_stopped_from(
    from_ms: u64,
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
    let sleep_until = |moment: &str, after_ms: u64| {
        let at_ms = manifest["times"][moment].as_u64().unwrap() + after_ms;
        thread::sleep(Duration::from_millis(at_ms.saturating_sub(unix_ms())));
    };
    sleep_until("open_ms", from_ms);
    let running = || Some(choose(lab.id())).filter(|all| !all.is_empty());
    let stopped = eventually("the processes were running", running);
    stopped.iter().for_each(|&process| kill_process(process, Signal::STOP).unwrap());
    sleep_until("cutoff_ms", 3000);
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
fn a_run_whose_browsers_stand_still_is_void_and_fails_its_test() {
    let dir = folder();
    let shape = Shape { browsers: true, think_s: 0.0, ..calm() };
    let (output, summary) = with_stopped("browsers", &shape, dir.path());
    assert_eq!(output.status.code(), Some(VOID), "{summary}");
    assert!(summary.requests.held_up > 0 && fails_a_test(dir.path(), &output));
}

#[test]
fn a_run_that_loses_a_few_ballots_while_some_thread_waits_is_void_and_fails_its_test() {
    let dir = folder();
    // To the lab, its own stop is a wait for a core. Five eighths of the ballots are due before it.
    let itself = |lab: u32| Vec::from_iter(Pid::from_raw(lab.try_into().unwrap()));
    let (output, summary) = with_stopped_from(5000, itself, &calm(), dir.path());
    assert_eq!(output.status.code(), Some(VOID), "{summary}");
    assert!(summary.requests.held_up > 0 && fails_a_test(dir.path(), &output));
}
