//! A server dies at each point between starting a shuffle and its acceptance. If those who could take
//! over are away, it has to try again; if they are there, it races them. The watch fails the run if
//! any part of a second shuffle gets out.

use parmix_lab::workload::Disk;

use super::publish_all;
use crate::scenario::{CUTOFF_MS, Cue, Harm, Leaves, Mishap, Point, Restart, Scenario, Strike};

pub(super) const DISKS: [Disk; 4] = [Disk::Kept, Disk::Old, Disk::Empty, Disk::Restored];
/// Batch 0's shuffle at this step falls to the server of the same number. It ends the first phase, so
/// its writes are the journal and a part for each of two batches, and then the journal and the proof.
const STEP: u16 = 2;
const SERVER: usize = STEP as usize;
const WRITES: [(Point, usize); 2] = [(Point::Permuted, 3), (Point::Computed, 2)];

/// Every way to die, and whether a digest of the shuffle is in the journal by then.
pub(super) fn deaths(restart: Restart) -> Vec<(Point, Harm, bool)> {
    use Point::*;
    let early = [Started, Permuted, OutputStored, OutputAnnounced];
    let points = early.into_iter().chain([Computed, Stored, Posted, OnBoard, Vouched]);
    let mut deaths =
        Vec::from_iter(points.map(|point| (point, Harm::Kill(restart), point >= OutputStored)));
    for (point, count) in WRITES {
        for writes in 0..count {
            for (leaves, kills) in [
                (Leaves::Nothing, true),
                (Leaves::Half, true),
                (Leaves::Nothing, false),
                (Leaves::All, false),
            ] {
                let journalled = point == Computed || writes > 0 || leaves == Leaves::All;
                let harm = Harm::BadWrite(writes, Mishap { leaves, kills }, restart);
                deaths.push((point, harm, journalled));
            }
        }
    }
    deaths
}

fn raced(seed: usize, point: Point, harm: Harm) -> Scenario {
    let death = Strike::for_good(SERVER, Cue::Shuffle(SERVER, STEP, point), 0, harm).lasting(10);
    Scenario::calm(seed as u64, 5, 2, 2).with_strikes([death])
}

fn alone(seed: usize, point: Point, harm: Harm) -> Scenario {
    let away =
        |node| Strike::for_good(node, Cue::Start, CUTOFF_MS - 5000, Harm::Pause).lasting(25_000);
    raced(seed, point, harm).with_strikes([away(3), away(4)])
}

#[test]
fn a_server_that_dies_at_any_point_of_a_shuffle_and_has_any_disk_computes_the_same_one_again() {
    let deaths =
        DISKS.into_iter().flat_map(|disk| deaths(Restart { threads: 3, ..Restart::with(disk) }));
    let scenarios: Vec<_> =
        deaths.enumerate().map(|(seed, (point, harm, _))| alone(seed, point, harm)).collect();
    for (scenario, report) in scenarios.iter().zip(publish_all(&scenarios)) {
        let Strike { cue, harm, .. } = &scenario.strikes[0];
        assert!(
            report.seen.keys().any(|what| what.ends_with("disk")),
            "no death by {harm:?} at {cue:?}"
        );
        let Cue::Shuffle(.., point) = *cue else { panic!("{cue:?} is not of a shuffle") };
        let has_written = matches!(harm, Harm::BadWrite(..)) || point >= Point::OutputStored;
        if has_written && point < Point::Posted {
            // A server that died before its proof has run only the job that sends the output.
            let runs = if point < Point::Computed { &report.sent } else { &report.computed };
            let is_proof_lost = point == Point::Computed && matches!(harm, Harm::Kill(_));
            assert!(
                is_proof_lost || runs[&(SERVER, 0, STEP)] >= 2,
                "nothing was redone after {harm:?} at {cue:?}"
            );
        }
    }
}

#[test]
fn a_server_that_dies_at_any_point_of_a_shuffle_and_is_taken_over_lets_out_no_second_one() {
    let restarts = DISKS
        .into_iter()
        .map(|disk| Restart { bad_memory: disk != Disk::Restored, ..Restart::with(disk) });
    let deaths = restarts.flat_map(deaths).enumerate();
    let reports = publish_all(&Vec::from_iter(
        deaths.map(|(seed, (point, harm, _))| raced(seed, point, harm)),
    ));
    assert!(reports.iter().all(|report| report.seen.keys().any(|what| what.ends_with("disk"))));
    assert!(reports.iter().any(|report| report.authors[&(0, STEP)] != SERVER), "nobody took over");
}

#[test]
fn a_server_that_would_now_compute_another_shuffle_is_held_back_by_its_journal() {
    let with_journal = DISKS.into_iter().filter(|&disk| disk != Disk::Restored);
    let deaths: Vec<_> = with_journal
        .flat_map(|disk| deaths(Restart { bad_memory: true, ..Restart::with(disk) }))
        .collect();
    let scenarios =
        deaths.iter().enumerate().map(|(seed, (point, harm, _))| alone(seed, *point, harm.clone()));
    for ((point, harm, journalled), report) in
        deaths.iter().zip(publish_all(&Vec::from_iter(scenarios)))
    {
        if *journalled && *point < Point::Posted {
            assert!(
                report.saw("second shuffle held back"),
                "not put to the test by {harm:?} at {point:?}"
            );
        }
    }
}

#[test]
fn a_batch_that_is_split_among_threads_comes_out_the_same_on_another_number_of_cores() {
    let restart = Restart { threads: 5, ..Restart::with(Disk::Restored) };
    let scenario = Scenario { members: 1000, ..alone(0, Point::Stored, Harm::Kill(restart)) };
    assert_eq!(publish_all(&[scenario])[0].computed[&(SERVER, 0, STEP)], 2);
}
