//! An embargo. The watch fails any run in which a final block ends it early, or in which an honest server makes a
//! share, or endorses an output, before such a block.

use parmix_lab::{lies::Name, workload::Disk};
use parmix_protocol::ballot::Comments;

use super::publish_all;
use crate::{
    model::Report,
    scenario::{CUTOFF_MS, Cue, DRIFT_MS, Demand, Harm, Restart, Scenario, Strike},
};

/// Far longer than the mix, and than any timeout of the scheduler.
const EMBARGO_MS: u64 = 120_000;

fn round(seed: u64) -> Scenario {
    Scenario { embargo_ms: Some(EMBARGO_MS), ..Scenario::calm(seed, 9, 2, 3) }
}

fn assert_published_on_time(report: &Report) {
    let on_time = EMBARGO_MS - DRIFT_MS..EMBARGO_MS + 15_000;
    assert!(on_time.contains(&report.took_ms), "the result took {} ms", report.took_ms);
}

#[test]
fn the_board_rests_through_an_embargo_and_nobody_is_replaced_or_blamed_for_waiting() {
    let reports = publish_all(&[
        round(0),
        Scenario { strict_secrecy: true, ..round(1) },
        Scenario { comments: Comments::Apart, ..round(2) },
        Scenario { embargo_ms: None, ..round(0) },
    ]);
    for report in &reports[..3] {
        assert_published_on_time(report);
        let gaps =
            report.headers.windows(2).map(|pair| pair[1].time_ms.saturating_sub(pair[0].time_ms));
        assert!(gaps.max() > Some(EMBARGO_MS - 20_000), "the board made blocks while it waited");
        assert!(report.blamed.is_empty() && report.wasted() == 0, "{report:?}");
    }
    let work = |report: &Report| (report.shared, report.combined, report.sharers.clone());
    assert_eq!(work(&reports[0]), work(&reports[3]), "the wait changed who decrypts");
}

#[test]
fn the_comments_are_shuffled_during_an_embargo() {
    let mut round = Scenario { comments: Comments::Apart, batches: 1, ..round(0) };
    // Eight such shuffles, one after another, would not fit in the time that is allowed after the embargo.
    for machine in &mut round.machines {
        machine.shuffle_ms = 2000;
    }
    assert_published_on_time(&publish_all(&[round])[0]);
}

#[test]
fn three_liars_and_both_witnesses_cannot_end_an_embargo_by_their_clocks() {
    let ahead = |seed, cue| {
        let mut round = Scenario { demand: Demand::Ending, ..round(seed) };
        for node in [0, 4, 8, 9, 10] {
            round.strikes.push(Strike::for_good(node, cue, 0, Harm::Skew(2 * EMBARGO_MS as i64)));
        }
        [0, 4, 8].into_iter().fold(round, |it, liar| it.with_lie(liar, Name::AdmitLate))
    };
    for report in publish_all(&[ahead(0, Cue::Accepted(0)), ahead(1, Cue::Decrypt)]) {
        assert!(report.saw("refused block"), "nobody tried to end it");
        assert_published_on_time(&report);
    }
}

#[test]
fn an_embargo_holds_through_restarts_an_extension_and_a_remix() {
    let mid_embargo = |node, harm| Strike::for_good(node, Cue::Start, CUTOFF_MS + 30_000, harm);
    let restart = |node, disk| mid_embargo(node, Harm::Kill(Restart::with(disk))).lasting(2000);
    let all_restart = round(0).with_strikes((0..11).map(|node| restart(node, Disk::Kept)));
    let consent = Harm::Consent(CUTOFF_MS + 30_000);
    let sign =
        |node| Strike::for_good(node, Cue::Start, CUTOFF_MS - 3000, consent.clone()).lasting(0);
    let extended = Scenario { demand: Demand::Ending, ..round(1) }.with_strikes((0..5).map(sign));
    // Only servers 0 to 3 hold the first shuffles.
    let remixed = Scenario { batches: 1, remix_after_ms: 20_000, ..round(2) }
        .with_strikes((0..3).map(|node| mid_embargo(node, Harm::Withhold)))
        .with_strikes([restart(3, Disk::Empty)]);

    let reports = publish_all(&[all_restart, extended, remixed]);
    reports.iter().for_each(assert_published_on_time);
    assert!(reports[1].seal_ms + DRIFT_MS >= 30_000, "it was not extended");
    let remixes = Vec::from_iter(reports[2].remixes.iter().map(|remix| remix.decrypted));
    assert_eq!(remixes, [false], "one remix, of an attempt that was never decrypted");
}
