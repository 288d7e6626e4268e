//! Every holder of an accepted output loses it.

use parmix_lab::{lies::Name, workload::Disk};

use super::publish_all;
use crate::{
    model::Report,
    scenario::{CUTOFF_MS, Cue, Harm, Restart, Scenario, Strike},
};

/// Long after the round has ended.
const LOSS_MS: u64 = 40_000;
const WITNESS: usize = 10;

/// The run fails unless the whole record comes back, and every honest server is ready again.
fn lose_every_honest_disk(scenario: Scenario) -> Report {
    let wipe = Harm::Kill(Restart::with(Disk::Empty));
    let wiped = |node| Strike::for_good(node, Cue::Start, CUTOFF_MS + LOSS_MS, wipe.clone());
    let honest = (0..scenario.servers).filter(|&node| !scenario.is_liar(node));
    let mut strikes = Vec::from_iter(honest.map(|node| wiped(node).lasting(500)));
    // A run is over once every node has seen the ending, so one has to see it late.
    strikes.push(Strike::for_good(WITNESS, Cue::Decrypt, 0, Harm::Pause).lasting(LOSS_MS));
    let report = publish_all(&[scenario.with_strikes(strikes)]).remove(0);
    assert!(report.saw("empty disk") && report.took_ms < LOSS_MS, "{report:?}");
    report
}

#[test]
fn an_output_that_every_holder_has_lost_is_computed_again() {
    lose_every_honest_disk(Scenario::calm(0, 9, 2, 3));
}

/// The liar stops between offering its share and serving it, and wakes as the only holder of anything.
/// That moment is a few messages long, so the pause comes at each time around it.
#[test]
fn a_false_share_that_was_never_named_does_not_keep_a_lost_output_from_coming_back() {
    let one_batch = Scenario { batches: 1, ..Scenario::calm(0, 9, 2, 3) };
    let reports = [0, 20, 40, 60, 80, 100].map(|after_ms| {
        let pause = Strike::for_good(0, Cue::Decrypt, after_ms, Harm::Pause).lasting(LOSS_MS);
        lose_every_honest_disk(one_batch.clone().with_lie(0, Name::BadShare).with_strikes([pause]))
    });
    assert!(reports.iter().any(|it| it.told.contains(&Name::BadShare) && it.blamed.is_empty()));
}
